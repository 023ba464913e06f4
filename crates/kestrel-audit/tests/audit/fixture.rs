//! A cluster whose quorum the test plays, with the real storage of replica 0.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use kestrel_audit::{
    AuditError, CsvTargets, ExportOptions, ExportReport, ExportTargets, LogInputs, LogReport,
    Notice, PruneScope, ReceiptReport, ReplicaRecord, verify_logs,
};
use kestrel_book::{Book, ClientOrderId, NewOrder, Operation, Quantity, Side};
use kestrel_config::{ClusterConfig, ClusterDirectory, DevelopmentOptions};
use kestrel_engine::{Engine, Execution};
use kestrel_node::effect::LedgerTask;
use kestrel_protocol::admin::AdminOperation;
use kestrel_protocol::batch::{Batch, BatchContent, BatchKind, FinalRun};
use kestrel_protocol::checkpoint::StableCheckpoint;
use kestrel_protocol::client::Receipt;
use kestrel_protocol::cluster::{Cluster, Limits};
use kestrel_protocol::codec;
use kestrel_protocol::crypto::{Digest, Signer};
use kestrel_protocol::envelope::{Envelope, EnvelopeHeader};
use kestrel_protocol::ids::{
    ClientId, Epoch, ReplicaId, RequestNumber, Sequence, SessionId, Timestamp, View,
};
use kestrel_protocol::membership::{ConfigurationProof, Membership};
use kestrel_protocol::message::consensus::{
    CommitProof, Equivocation, LocalCommit, ProposalHeader, Statement,
};
use kestrel_protocol::record::Record;
use kestrel_protocol::request::{Action, Request};
use kestrel_protocol::signed::{Quorum, Signable, Signed};
use kestrel_protocol::state_machine::{Mode, NoEvents};
use kestrel_storage::{Opened, Output, RealDisk, StorageOptions, Store};
use tempfile::TempDir;

pub const CHECKPOINT_INTERVAL_US: u64 = 1_000_000;
pub const FIRM_CLIENT: ClientId = ClientId::from_firm(ReplicaId(0));
const START_TIME: Timestamp = Timestamp(1_799_363_747_142_632);
const QUORUM_SIZE: u16 = 3;
const CLIENT_COUNT: u32 = 3;
/// Enough for the background work to store a small checkpoint.
const POLL_COUNT: usize = 20;
const POLL_INTERVAL: Duration = Duration::from_millis(5);

pub struct Venue {
    pub config: ClusterConfig,
    /// The timestamp of the next batch.
    pub timestamp: Timestamp,
    /// The kind of the next batch.
    pub kind: BatchKind,
    /// The configuration that signs the next batch. Configuration `N` has replaced the keys of the first `N` replica ids.
    pub configuration_number: u64,
    engine: Engine<Book>,
    storage: Opened<Book>,
    storage_time: Duration,
    last_result: Option<(Execution, CommitProof)>,
    /// The last request number of each client that trades.
    numbers: [u64; CLIENT_COUNT as usize],
    root: TempDir,
}

fn create_store(cluster: &Arc<Cluster>, replica: ReplicaId, path: &Path) -> Store {
    let options = StorageOptions {
        segment_bytes_min: 256 << 10,
        free_bytes_min: 0,
        ..StorageOptions::default()
    };
    Store::new(
        Arc::new(RealDisk::new(path)),
        cluster.clone(),
        replica,
        options,
    )
}

/// Returns the request `number` of session 1, which acknowledges nothing.
pub fn encode_request(number: u64, action: Action<'_>) -> Vec<u8> {
    codec::encode(&Request {
        session: SessionId(1).into(),
        epoch: Epoch(1),
        number: RequestNumber(number),
        acknowledged_through: RequestNumber(0),
        expiry: None,
        action,
    })
}

pub fn encode_order(id: u64, side: Side, price: &str) -> Vec<u8> {
    let symbol = "ACME".parse().unwrap();
    let price = Some(price.parse().unwrap());
    let order = NewOrder::new(ClientOrderId(id), symbol, side, price, Quantity(1000));
    codec::encode(&Operation::New(order))
}

#[track_caller]
pub fn assert_error<T: std::fmt::Debug>(result: Result<T, AuditError>, expected: &str) {
    let text = result.unwrap_err().to_string();
    assert!(text.contains(expected), "expected {expected:?} in {text:?}");
}

/// Returns the path of a file that release 0.1.0 wrote. These files never change.
pub fn get_sample_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("tests/released-samples")
        .join(name)
}

pub fn load_sample_cluster() -> Arc<Cluster> {
    ClusterConfig::load(&get_sample_path("cluster.toml"))
        .unwrap()
        .cluster
}

impl Venue {
    /// Creates a cluster whose first batch, of `kind`, opens session 1 of each client and of firm 0.
    pub fn create(kind: BatchKind) -> Self {
        let root = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let options = DevelopmentOptions {
            replica_count: 4,
            client_count: CLIENT_COUNT,
            limits: Limits {
                checkpoint_interval_us: CHECKPOINT_INTERVAL_US,
                ..Limits::default()
            },
            ..DevelopmentOptions::default()
        };
        let directory = ClusterDirectory::new(root.path());
        let config =
            kestrel_config::create_development_cluster(&directory, &options, |_, _, _| Ok(()))
                .unwrap();

        let mut venue = Self {
            timestamp: START_TIME,
            kind,
            configuration_number: 0,
            engine: Engine::create(config.cluster.clone(), Mode::Final).unwrap(),
            storage: Self::initialize_storage(&directory, &config),
            storage_time: Duration::ZERO,
            last_result: None,
            numbers: Default::default(),
            config,
            root,
        };
        venue.open_sessions();
        venue
    }

    fn initialize_storage(directory: &ClusterDirectory, config: &ClusterConfig) -> Opened<Book> {
        let store = create_store(
            &config.cluster,
            ReplicaId(0),
            &directory.get_data_directory(ReplicaId(0)),
        );
        store.initialize().unwrap();
        store.open(&mut NoEvents).unwrap()
    }

    fn open_sessions(&mut self) {
        let body = encode_request(0, Action::Open { nonce: 1 });
        let clients = (0..CLIENT_COUNT).map(ClientId).chain([FIRM_CLIENT]);
        let envelopes = clients.map(|client| self.sign_envelope(client, &body, false));
        self.append_batch(envelopes.collect());
    }

    /// Begins another history from the genesis state on a new disk, as a recovery after the loss of all disks would.
    pub fn restart_history(&mut self) {
        fs::remove_dir_all(self.get_path("replica-0/data")).unwrap();
        self.storage = Self::initialize_storage(&self.get_directory(), &self.config);
        self.engine = Engine::create(self.config.cluster.clone(), Mode::Final).unwrap();
        self.numbers = Default::default();
        self.open_sessions();
    }

    pub fn get_directory(&self) -> ClusterDirectory {
        ClusterDirectory::new(self.root.path())
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    /// Returns the paths of the space-separated `names`.
    pub fn list_paths(&self, names: &str) -> Vec<PathBuf> {
        names
            .split_whitespace()
            .map(|name| self.get_path(name))
            .collect()
    }

    pub fn get_sequence(&self) -> Sequence {
        self.engine.get_point().sequence
    }

    pub fn get_record(&self) -> ReplicaRecord {
        ReplicaRecord::new(
            &self.get_directory(),
            self.config.cluster.clone(),
            ReplicaId(0),
        )
    }

    pub fn sign_envelope(&self, client: ClientId, body: &[u8], needs_receipt: bool) -> Envelope {
        let mut firms = self.config.cluster.iter_replicas();
        let key_path = match firms.find(|firm| ClientId::from_firm(*firm) == client) {
            Some(firm) => self.get_directory().get_firm_key_path(firm),
            None => self.get_directory().get_client_key_path(client),
        };
        let header = EnvelopeHeader {
            client,
            nonce: self.get_sequence().0,
            needs_receipt,
        };
        let key = kestrel_config::load_key_file(&key_path).unwrap();
        Envelope::sign(header, body.to_vec().into(), &self.config.cluster, &key)
    }

    /// Returns the next request of `client`: an order for 1000 ACME at 10.25, whose id has 16 digits.
    pub fn sign_order(&mut self, client: u32, side: Side) -> Envelope {
        const FIRST_ID: u64 = 1_234_567_890_123_450;
        let id = FIRST_ID + self.numbers[client as usize] + 1;
        self.sign_operation(client, &encode_order(id, side, "10.25"))
    }

    /// Returns the next request of `client`.
    pub fn sign_operation(&mut self, client: u32, operation: &[u8]) -> Envelope {
        let number = &mut self.numbers[client as usize];
        *number += 1;
        let body = encode_request(*number, Action::Execute(operation));
        self.sign_envelope(ClientId(client), &body, false)
    }

    /// Returns a quorum's envelopes with `approval`, which is the request `number` of each of those firms.
    pub fn sign_approvals(&self, number: u64, approval: &AdminOperation<'_>) -> Vec<Envelope> {
        let mut body = encode_request(0, Action::Open { nonce: 1 });
        body.extend(encode_request(
            number,
            Action::Administer(&codec::encode(approval)),
        ));
        let firms = (1..=QUORUM_SIZE).map(ReplicaId).map(ClientId::from_firm);
        firms
            .map(|firm| self.sign_envelope(firm, &body, false))
            .collect()
    }

    fn sign_quorum<T: Signable + Copy>(&self, body: T) -> Quorum<T> {
        let sign = |id: ReplicaId| {
            let path = if u64::from(id.0) < self.configuration_number {
                self.get_path(&format!("new-{id}.key"))
            } else {
                self.get_directory().get_replica_key_path(id)
            };
            let key = kestrel_config::load_key_file(&path).unwrap();
            (
                id,
                Signed::sign(body, &self.config.cluster, id, &key).signature,
            )
        };
        let signatures = (0..QUORUM_SIZE).map(ReplicaId).map(sign).collect();
        Quorum { body, signatures }
    }

    /// Replaces the key of the next replica id in the chain of configurations.
    pub fn evict_member(&mut self) {
        let (cluster, replica_id) = (&self.config.cluster, self.configuration_number as usize);
        let key =
            kestrel_config::generate_key_file(&self.get_path(&format!("new-{replica_id}.key")));
        let mut membership = Membership::clone(&cluster.get_latest_membership());
        membership.number += 1;
        membership.entries[replica_id].member.replica_key = key.unwrap().get_public_key();
        let proof = ConfigurationProof {
            votes: self.sign_quorum(membership.to_vote()),
            membership: Arc::new(membership),
        };
        cluster.add_configuration(&proof).unwrap();
        self.configuration_number += 1;
    }

    /// Makes a batch final, and stores it with any checkpoint that it causes.
    pub fn append_batch(&mut self, envelopes: Vec<Envelope>) {
        self.append_run(vec![envelopes]);
    }

    fn execute_batch(&mut self, envelopes: Vec<Envelope>) -> (Arc<Batch>, Execution) {
        let batch = Arc::new(Batch::from(BatchContent {
            parent: self.engine.get_point(),
            timestamp: self.timestamp,
            kind: self.kind,
            envelopes,
        }));
        self.timestamp.0 += 10;
        let execution = self
            .engine
            .execute_with_outcomes(&batch, &mut NoEvents, |_| {});
        self.storage.log.append(&Record::Batch(batch.clone()));
        (batch, execution)
    }

    /// Makes a batch for each entry of `contents` final, with one proof. Only the last one may cause a checkpoint.
    pub fn append_run(&mut self, contents: Vec<Vec<Envelope>>) {
        let results = contents
            .into_iter()
            .map(|envelopes| self.execute_batch(envelopes));
        let (batches, mut executions): (Vec<_>, Vec<_>) = results.unzip();
        let execution = executions.pop().unwrap();
        let proof = self.sign_quorum(LocalCommit(Statement {
            view: View::from_configuration(self.configuration_number),
            point: self.engine.get_point(),
            results_digest: execution.results_digest,
        }));

        self.storage.log.append(&Record::Committed(proof.clone()));
        self.storage.log.sync().unwrap();
        let run = FinalRun {
            batches,
            proof: proof.clone(),
        };
        self.run_task(LedgerTask::Finalize(Arc::new(run)));
        if execution.is_checkpoint {
            (0..POLL_COUNT).for_each(|_| self.poll_storage());
        }
        self.last_result = Some((execution, proof));
    }

    /// Stores two conflicting proposals of the primary of `view`.
    pub fn store_equivocation(&mut self, view: View) {
        let cluster = &self.config.cluster;
        let primary = cluster.get_primary(view);
        let key_path = self.get_directory().get_replica_key_path(primary);
        let key = kestrel_config::load_key_file(&key_path).unwrap();
        let [first, second] = [1, 2].map(|byte| {
            let header = ProposalHeader {
                view,
                parent: cluster.get_genesis_point(),
                batch_digest: Digest([byte; 32]),
            };
            Signed::sign(header, cluster, primary, &key)
        });
        self.run_task(LedgerTask::StoreEvidence(Box::new(Equivocation {
            first,
            second,
        })));
        (0..POLL_COUNT).for_each(|_| self.poll_storage());
    }

    /// Returns the cluster of a party that has only `cluster.toml`, and so knows no later configuration.
    pub fn load_initial_cluster(&self) -> Arc<Cluster> {
        let cluster = self.get_directory().load_config().unwrap().cluster;
        assert_eq!(cluster.get_configuration_number(), 0);
        cluster
    }

    fn run_task(&mut self, task: LedgerTask) {
        self.storage.ledger.run_task(task, &mut NoEvents).unwrap();
    }

    fn poll_storage(&mut self) {
        self.storage_time += POLL_INTERVAL;
        for output in self.storage.background.poll(self.storage_time).unwrap() {
            if let Output::CheckpointStored(manifest) = output {
                let proof = self.sign_quorum(manifest.to_vote());
                self.run_task(LedgerTask::MarkStable(Arc::new(StableCheckpoint {
                    manifest,
                    proof,
                })));
            }
        }
    }

    /// Appends a batch in which client 1 buys from client 0.
    pub fn append_trade(&mut self) {
        let envelopes = vec![
            self.sign_order(0, Side::Sell),
            self.sign_order(1, Side::Buy),
        ];
        self.append_batch(envelopes);
    }

    /// Appends three trades per checkpoint, and returns the last checkpoint's sequence. One trade follows it.
    pub fn trade_past_checkpoints(&mut self, checkpoint_count: usize) -> Sequence {
        for _ in 0..checkpoint_count {
            self.append_trade();
            self.timestamp.0 += CHECKPOINT_INTERVAL_US;
            self.append_trade();
            self.append_trade();
        }
        Sequence(self.get_sequence().0 - 1)
    }

    /// Writes the receipt of `envelope`, which is in the last batch, as any holder of that batch's proof can.
    pub fn write_receipt(&self, name: &str, envelope: &Envelope) -> PathBuf {
        let (execution, proof) = self.last_result.as_ref().unwrap();
        let replies = &execution.replies;
        let reply = replies
            .iter()
            .find(|reply| reply.client == envelope.get_client());
        let receipt = Receipt {
            configurations: Vec::new(),
            envelope: envelope.clone(),
            body: reply.unwrap().body.clone(),
            reply_digests: replies
                .iter()
                .map(|reply| (reply.client, reply.digest))
                .collect(),
            proof: proof.clone(),
        };
        fs::write(self.get_path(name), receipt.encode()).unwrap();
        self.get_path(name)
    }

    /// Returns the options that export `NAME.log`, `NAME.orders` and `NAME.trades`.
    pub fn create_options(&self, name: &str, is_incremental: bool) -> ExportOptions {
        let get_target = |extension| Some(self.get_path(&format!("{name}.{extension}")));
        ExportOptions {
            targets: ExportTargets {
                csv: CsvTargets {
                    orders: get_target("orders"),
                    trades: get_target("trades"),
                    ..CsvTargets::default()
                },
                log: get_target("log"),
                evidence: None,
            },
            is_incremental,
            now: Some(self.timestamp),
            ..ExportOptions::default()
        }
    }

    #[track_caller]
    pub fn export_history(&self, name: &str, is_incremental: bool) -> ExportReport {
        let options = self.create_options(name, is_incremental);
        self.get_record().export_history(&options, |_| {}).unwrap()
    }

    pub fn export_and_prune(&self, name: &str) {
        self.export_history(name, true);
        self.get_record()
            .prune_history(&PruneScope::Exported)
            .unwrap();
    }

    /// Returns the inputs with the three files of each of the space-separated exports `names`.
    pub fn create_inputs(&self, names: &str) -> LogInputs {
        let list_files = |extension| {
            let paths = self.list_paths(names).into_iter();
            paths.map(|path| path.with_extension(extension)).collect()
        };
        LogInputs {
            logs: list_files("log"),
            orders: list_files("orders"),
            trades: list_files("trades"),
            now: Some(self.timestamp),
            ..LogInputs::default()
        }
    }

    pub fn verify_inputs(&self, inputs: &LogInputs) -> Result<LogReport, AuditError> {
        verify_logs(&self.config.cluster, inputs, &mut [], |_| {})
    }

    /// Verifies the space-separated `logs` and `receipts`.
    pub fn verify_with_logs(
        &self,
        logs: &str,
        receipts: &mut [ReceiptReport],
    ) -> Result<LogReport, AuditError> {
        let inputs = LogInputs {
            logs: self.list_paths(logs),
            ..LogInputs::default()
        };
        verify_logs(&self.config.cluster, &inputs, receipts, |_| {})
    }

    /// Verifies the exports `names`, and also returns the notices other than progress.
    pub fn collect_notices(&self, names: &str) -> (LogReport, Vec<Notice>) {
        let mut notices = Vec::new();
        let inputs = self.create_inputs(names);
        let report = verify_logs(&self.config.cluster, &inputs, &mut [], |notice| {
            notices.push(notice)
        });
        notices.retain(|notice| !matches!(notice, Notice::Progress(_)));
        (report.unwrap(), notices)
    }

    pub fn read_column(&self, name: &str, column: &str) -> Vec<String> {
        let mut reader = csv::Reader::from_path(self.get_path(name)).unwrap();
        let index = reader
            .headers()
            .unwrap()
            .iter()
            .position(|title| title == column);
        let records = reader.records();
        records
            .map(|record| record.unwrap()[index.unwrap()].to_owned())
            .collect()
    }
}
