//! A fixed history, and a driver that feeds it to one replica's storage.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use kestrel_engine::Engine;
use kestrel_lab::simulator::disk::SimulatedDisk;
use kestrel_lab::simulator::signature::{SimulatedKey, SimulatedVerifier};
use kestrel_node::effect::LedgerTask;
use kestrel_protocol::batch::{Batch, BatchContent, BatchKind, FinalRun, HistoryPoint};
use kestrel_protocol::checkpoint::{Manifest, StableCheckpoint};
use kestrel_protocol::cluster::{Cluster, Genesis, GenesisClient, Limits, Member};
use kestrel_protocol::codec::{self, DecodeError};
use kestrel_protocol::crypto::Signer;
use kestrel_protocol::envelope::{Envelope, EnvelopeHeader};
use kestrel_protocol::ids::{
    ClientId, Epoch, ReplicaId, RequestNumber, RulesVersion, Sequence, SessionId, Timestamp, View,
};
use kestrel_protocol::message::consensus::{LocalCommit, Statement, Vote};
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::record::Record;

use kestrel_protocol::request::{Action, Request};
use kestrel_protocol::signed::{Quorum, Signable, Signed};
use kestrel_protocol::state_machine::{
    Context, EventSink, FindFirm, Mode, NoEvents, StateMachine, UndoMark,
};
use kestrel_storage::{Disk, Opened, Output, StorageError, StorageOptions, Store};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub const BATCH_COUNT: u64 = 600;
/// Batches per commit proof. Most checkpoints fall inside a run.
const RUN_LENGTH: u64 = 3;
const CLIENT_KEY_INDEX: u64 = 100;
/// Virtual time between two polls of the background work.
const POLL_INTERVAL: Duration = Duration::from_millis(1);

pub static CLUSTER: LazyLock<Arc<Cluster>> = LazyLock::new(|| create_cluster("storage"));
/// Each batch from sequence 1, with the statement that votes for it.
static HISTORY: LazyLock<Vec<(Arc<Batch>, Statement)>> = LazyLock::new(create_history);

/// Keeps the first bytes of every operation.
pub struct Recorder(Vec<u8>);

impl StateMachine for Recorder {
    type Prepared = ();

    fn is_cancellation(_: &[u8], _: RulesVersion) -> bool {
        false
    }

    fn create(_: &[u8], _: Mode) -> Result<Self, DecodeError> {
        Ok(Self(Vec::new()))
    }

    fn execute(&mut self, _: &Context, operation: &[u8], _: &mut Vec<u8>, _: &mut impl EventSink) {
        self.0.extend(operation.iter().take(32));
    }

    fn get_undo_mark(&self) -> UndoMark {
        UndoMark(self.0.len() as u64)
    }

    fn roll_back(&mut self, mark: UndoMark) {
        self.0.truncate(mark.0 as usize);
    }

    fn discard_undo(&mut self, _: UndoMark) {}

    fn write_snapshot(&self, output: &mut Vec<u8>) {
        output.extend(&self.0);
    }

    fn restore(snapshot: &[u8], _: Mode, _: &FindFirm<'_>) -> Result<Self, DecodeError> {
        Ok(Self(snapshot.to_vec()))
    }
}

pub fn create_cluster(name: &str) -> Arc<Cluster> {
    let get_key = |index| SimulatedKey::new(index).get_public_key();
    let genesis = Genesis {
        name: name.to_owned(),
        members: (0..4)
            .map(|index| Member {
                replica_key: get_key(index),
                firm_key: get_key(10 + index),
            })
            .collect(),
        clients: vec![GenesisClient {
            id: ClientId(0),
            firm: ReplicaId(0),
            key: get_key(CLIENT_KEY_INDEX),
        }],
        limits: Limits {
            checkpoint_log_bytes: 8000,
            checkpoint_chunk_bytes: 200,
            ..Limits::default()
        },
        application: Vec::new(),
        quotas: None,
    };
    Arc::new(Cluster::new(genesis, Arc::new(SimulatedVerifier)).unwrap())
}

pub fn create_batch(parent: HistoryPoint, body: Vec<u8>) -> Arc<Batch> {
    let header = EnvelopeHeader {
        client: ClientId(0),
        nonce: parent.sequence.0,
        needs_receipt: false,
    };
    let envelopes = vec![Envelope::sign(
        header,
        body.into(),
        &CLUSTER,
        &SimulatedKey::new(CLIENT_KEY_INDEX),
    )];
    Arc::new(
        BatchContent {
            parent,
            timestamp: Timestamp(1 + parent.sequence.0),
            kind: BatchKind::InitialRequests,
            envelopes,
        }
        .into(),
    )
}

fn create_history() -> Vec<(Arc<Batch>, Statement)> {
    let mut engine = Engine::<Recorder>::create(CLUSTER.clone(), Mode::Speculative).unwrap();
    let mut random = StdRng::seed_from_u64(0);
    let execute_next = |index: u64| {
        let operation: Vec<u8> = (0..random.gen_range(1..256))
            .map(|_| random.gen_range(b'a'..b'q'))
            .collect();
        let request = Request {
            session: SessionId(0).into(),
            epoch: Epoch(1),
            number: RequestNumber(index),
            acknowledged_through: RequestNumber(index.saturating_sub(1)),
            expiry: None,
            action: if index == 0 {
                Action::Open { nonce: 1 }
            } else {
                Action::Execute(&operation)
            },
        };
        let batch = create_batch(
            engine.get_point(),
            codec::encode(&request).repeat(random.gen_range(1..5)),
        );
        let results_digest = engine.execute(&batch, &mut NoEvents).results_digest;
        (
            batch,
            Statement {
                view: View(0),
                point: engine.get_point(),
                results_digest,
            },
        )
    };
    (0..BATCH_COUNT).map(execute_next).collect()
}

pub fn sign_quorum<T: Signable + Copy>(body: T) -> Quorum<T> {
    let sign = |id| {
        (
            id,
            Signed::sign(body, &CLUSTER, id, &SimulatedKey::new(id.0.into())).signature,
        )
    };
    Quorum {
        body,
        signatures: (0..3).map(ReplicaId).map(sign).collect(),
    }
}

pub fn get_point(sequence: u64) -> HistoryPoint {
    sequence
        .checked_sub(1)
        .map_or(CLUSTER.get_genesis_point(), |index| {
            HISTORY[index as usize].1.point
        })
}

pub fn create_run(first: u64, last: u64) -> FinalRun {
    let entries = &HISTORY[first as usize - 1..last as usize];
    let proof = sign_quorum(LocalCommit(entries.last().unwrap().1));
    FinalRun {
        batches: entries.iter().map(|(batch, _)| batch.clone()).collect(),
        proof,
    }
}

/// Returns small sizes, at which a checkpoint takes several slices.
pub fn create_options(seed: u64) -> StorageOptions {
    StorageOptions {
        slice_bytes: 1024,
        ..StorageOptions::create_small(StdRng::seed_from_u64(seed).r#gen())
    }
}

pub fn create_store(disk: &(impl Disk + Clone + 'static), seed: u64) -> Store {
    create_store_with_options(disk, create_options(seed))
}

pub fn create_store_with_options(
    disk: &(impl Disk + Clone + 'static),
    options: StorageOptions,
) -> Store {
    Store::new(
        Arc::new(disk.clone()),
        CLUSTER.clone(),
        ReplicaId(0),
        options,
    )
}

/// Returns a disk that holds `batch_count` batches and has been shut down cleanly.
pub fn create_filled_disk(batch_count: u64) -> SimulatedDisk {
    let disk = SimulatedDisk::new(0);
    let mut node = Node::create(&disk);
    node.append_through(batch_count, &mut Promises::default())
        .unwrap();
    node.shut_down();
    disk
}

pub fn copy_disk(source: &SimulatedDisk, seed: u64) -> SimulatedDisk {
    let disk = SimulatedDisk::new(seed);
    disk.restore_image(source.copy_image());
    disk
}

/// Returns the sorted paths that end in `suffix`.
pub fn list_paths(disk: &SimulatedDisk, suffix: &str) -> Vec<String> {
    let paths = disk.read_files().into_iter().map(|(path, _)| path);
    paths.filter(|path| path.ends_with(suffix)).collect()
}

/// Reads all final runs, checks them against the history, and returns the sequences of the base and the last batch.
pub fn check_final_runs(store: &Store) -> Result<(u64, u64), StorageError> {
    let reader = store.read_final_runs()?;
    let base = reader
        .base
        .as_ref()
        .map_or(0, |base| base.manifest.point.sequence.0);
    let (expected_last, mut last) = (reader.last_sequence.0, base);
    for run in reader {
        let run = run?;
        assert_eq!(run, create_run(last + 1, run.get_last_sequence().0));
        last = run.get_last_sequence().0;
    }
    assert_eq!(last, expected_last);
    Ok((base, last))
}

/// What storage has reported as durable, and the most that it may recover.
#[derive(Clone, Copy, Debug, Default)]
pub struct Promises {
    pub voted: u64,
    pub committed: u64,
    pub checkpoint: u64,
    pub appended: u64,
}

pub struct Node {
    pub store: Store,
    pub opened: Opened<Recorder>,
    pub now: Duration,
    pub stable: Option<Arc<StableCheckpoint>>,
    pub sent: Vec<(ReplicaId, PeerMessage)>,
    pub warnings: Vec<String>,
    checkpoint: u64,
}

impl Node {
    pub fn create(disk: &(impl Disk + Clone + 'static)) -> Self {
        create_store(disk, 0).initialize().unwrap();
        Self::open(create_store(disk, 1)).unwrap()
    }

    pub fn open(store: Store) -> Result<Self, StorageError> {
        let opened = store.open(&mut NoEvents)?;
        let checkpoint = opened.report.checkpoint_sequence.0;
        let (sent, warnings) = Default::default();
        Ok(Self {
            store,
            opened,
            now: Duration::ZERO,
            stable: None,
            sent,
            warnings,
            checkpoint,
        })
    }

    pub fn is_fenced(&self) -> bool {
        assert_eq!(
            self.opened.state.durable.is_fenced,
            self.opened.log.get_state().is_fenced
        );
        self.opened.log.get_state().is_fenced
    }

    pub fn get_voted_sequence(&self) -> u64 {
        self.opened.log.get_state().tip.sequence.0
    }

    pub fn get_final_sequence(&self) -> u64 {
        self.opened.ledger.get_engine().get_point().sequence.0
    }

    pub fn run_task(&mut self, task: LedgerTask) {
        self.opened.ledger.run_task(task, &mut NoEvents).unwrap();
    }

    /// Polls the background work once. Every stored checkpoint becomes stable.
    pub fn poll(&mut self) -> Result<(), StorageError> {
        self.now += POLL_INTERVAL;
        for output in self.opened.background.poll(self.now)? {
            match output {
                Output::Send(peer, message) => self.sent.push((peer, message)),
                Output::Warning(warning) => self.warnings.push(warning),
                Output::CheckpointStored(manifest) => self.mark_stable(manifest),
            }
        }
        Ok(())
    }

    fn mark_stable(&mut self, manifest: Manifest) {
        self.checkpoint = manifest.point.sequence.0;
        let stable = Arc::new(StableCheckpoint {
            proof: sign_quorum(manifest.to_vote()),
            manifest,
        });
        self.run_task(LedgerTask::MarkStable(stable.clone()));
        self.stable = Some(stable);
    }

    pub fn poll_until_idle(&mut self) {
        while self.opened.background.get_next_deadline() <= self.now + POLL_INTERVAL {
            self.poll().unwrap();
        }
    }

    pub fn shut_down(mut self) {
        self.poll_until_idle();
        self.opened.log.mark_synced().unwrap();
        self.opened.background.flush().unwrap();
    }

    /// Votes for the batches through `last`. As in a replica, the ledger gets a run before the log has synced it, and
    /// several frames can be written before a sync.
    pub fn append_through(
        &mut self,
        last: u64,
        promises: &mut Promises,
    ) -> Result<(), StorageError> {
        let mut committed = promises.committed;
        for sequence in self.get_voted_sequence() + 1..=last {
            let (batch, statement) = &HISTORY[sequence as usize - 1];
            promises.appended = sequence;
            self.opened.log.append(&Record::Batch(batch.clone()));
            self.opened.log.append(&Record::Voted {
                batch_digest: batch.get_digest(),
            });
            if sequence % RUN_LENGTH == 0 {
                self.opened
                    .log
                    .append(&Record::Certificate(sign_quorum(Vote(*statement))));
                self.opened
                    .log
                    .append(&Record::Committed(sign_quorum(LocalCommit(*statement))));
                committed = sequence;
                let first = sequence.min(self.get_final_sequence() + 1);
                self.run_task(LedgerTask::Finalize(Arc::new(create_run(first, sequence))));
            }
            self.opened.log.write()?;
            if sequence % 7 < 3 || sequence == last {
                self.opened.log.sync()?;
                (promises.voted, promises.committed) = (sequence, committed);
            }
            (0..3).try_for_each(|_| self.poll())?;
            promises.checkpoint = self.checkpoint;
        }
        Ok(())
    }

    /// Checks a recovered node against `promises`, and then adds to them what the recovery has shown.
    pub fn check_recovery(&self, promises: &mut Promises) {
        assert!(!self.is_fenced(), "{:?}", self.opened.report.fence_reason);
        let (voted, committed) = (self.get_voted_sequence(), self.get_final_sequence());
        assert!(
            (promises.voted..=promises.appended).contains(&voted),
            "recovered vote {voted}, {promises:?}"
        );
        assert!(
            committed >= promises.committed,
            "recovered final sequence {committed}, {promises:?}"
        );
        assert!(self.opened.report.checkpoint_sequence >= Sequence(promises.checkpoint));
        assert_eq!(&self.opened.state.durable, self.opened.log.get_state());
        assert_eq!(self.opened.log.get_state().tip, get_point(voted));
        assert_eq!(
            self.opened.ledger.get_engine().get_point(),
            get_point(committed)
        );
        assert_eq!(self.opened.state.get_final_sequence().0, committed);
        assert!(check_final_runs(&self.store).unwrap().1 >= committed);
        *promises = Promises {
            voted,
            committed,
            checkpoint: self.checkpoint,
            appended: voted,
        };
    }
}

/// Returns `batch_count` batches with `body_bytes` each that follow `parent` and are later than the fixed history.
pub fn create_forked_run(
    mut parent: HistoryPoint,
    batch_count: u64,
    body_bytes: usize,
) -> FinalRun {
    let mut batches = Vec::new();
    for _ in 0..batch_count {
        let batch = Batch::from(BatchContent {
            timestamp: Timestamp(2 * BATCH_COUNT + parent.sequence.0),
            ..BatchContent::clone(&create_batch(parent, vec![0xff; body_bytes]))
        });
        parent = batch.get_point();
        batches.push(Arc::new(batch));
    }
    let statement = Statement {
        point: parent,
        ..HISTORY[0].1
    };
    FinalRun {
        batches,
        proof: sign_quorum(LocalCommit(statement)),
    }
}
