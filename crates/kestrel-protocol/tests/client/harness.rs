//! One client and seven scripted replicas on a virtual clock.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use kestrel_engine::{ClientReply, Engine};
use kestrel_protocol::batch::{Batch, BatchContent, BatchKind};
use kestrel_protocol::client::{
    Acknowledgement, Client, ClientEnvironment, ClientOptions, Command, Event, Path, Receipt,
    ReplicaSet, RequestOptions, Tuning,
};
use kestrel_protocol::cluster::{Cluster, Genesis, GenesisClient, Limits, Member};
use kestrel_protocol::codec::DecodeError;
use kestrel_protocol::crypto::{Ed25519Verifier, SecretKey, Signer};
use kestrel_protocol::envelope::Envelope;
use kestrel_protocol::ids::{
    ClientId, ReplicaId, RequestNumber, RulesVersion, Sequence, SessionId, Timestamp, View,
};
use kestrel_protocol::message::client::{ReceiptPart, Reply, ReplyHeader, ToClient, ToReplica};
use kestrel_protocol::message::consensus::{LocalCommit, Statement};
use kestrel_protocol::quota::Quotas;
use kestrel_protocol::request::{Outcome, SessionError};
use kestrel_protocol::signed::Signed;
use kestrel_protocol::state_machine::{
    Context, EventSink, FindFirm, Mode, NoEvents, StateMachine, UndoMark,
};

pub const SESSION: SessionId = SessionId(5);
pub const MILLISECOND: Duration = Duration::from_millis(1);
pub const CANCELLATION: &[u8] = b"cancel";
const CLIENT_SEED: [u8; 32] = [100; 32];

/// Returns each operation as its result.
pub struct Echo;

impl StateMachine for Echo {
    type Prepared = ();

    fn is_cancellation(operation: &[u8], _: RulesVersion) -> bool {
        operation == CANCELLATION
    }

    fn create(_: &[u8], _: Mode) -> Result<Self, DecodeError> {
        Ok(Self)
    }

    fn execute(
        &mut self,
        _: &Context,
        operation: &[u8],
        result: &mut Vec<u8>,
        _: &mut impl EventSink,
    ) {
        result.extend_from_slice(operation);
    }

    fn get_undo_mark(&self) -> UndoMark {
        UndoMark(0)
    }

    fn roll_back(&mut self, _: UndoMark) {}

    fn discard_undo(&mut self, _: UndoMark) {}

    fn write_snapshot(&self, _: &mut Vec<u8>) {}

    fn restore(_: &[u8], _: Mode, _: &FindFirm<'_>) -> Result<Self, DecodeError> {
        Ok(Self)
    }
}

/// A delivered outcome.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delivery {
    pub session: SessionId,
    pub number: u64,
    /// `None` if the request expired or was voided.
    pub position: Option<u64>,
    /// `None` if it was recovered.
    pub path: Option<Path>,
    pub receipt: Option<Box<Receipt>>,
}

#[derive(Default)]
pub struct Output {
    pub submissions: Vec<(ReplicaSet, Envelope)>,

    pub deliveries: Vec<Delivery>,
    pub opened: Vec<(SessionId, u64)>,
    pub abandoned: Vec<(u64, bool)>,
    pub failures: Vec<SessionError>,
    pub reached_limits: Vec<String>,
}

impl ClientEnvironment for Output {
    fn send_to_replicas(&mut self, recipients: ReplicaSet, message: &ToReplica) {
        match message.clone() {
            ToReplica::Submit { submission, .. } => {
                self.submissions.push((recipients, submission.envelope))
            }
            other => panic!("unexpected message {other:?}"),
        }
    }

    fn handle_event(&mut self, event: Event<'_>) {
        let (session, number, outcome, path, receipt) = match event {
            Event::Completed(it) => (it.session, it.number, it.outcome, Some(it.path), it.receipt),
            Event::Recovered {
                session,
                number,
                outcome,
            } => (session, number, outcome, None, None),
            Event::Opened {
                session,
                next_number,
                ..
            } => return self.opened.push((session, next_number.0)),
            Event::Abandoned {
                number, was_sent, ..
            } => return self.abandoned.push((number.0, was_sent)),
            Event::SessionFailed { error, .. } => return self.failures.push(error),
            Event::Stream { .. } => return,
        };
        if let Outcome::OverLimit(limit) = outcome {
            self.reached_limits.push(limit.to_string());
        }
        let position = if let Outcome::Executed { position, .. } = outcome {
            Some(position.0)
        } else {
            None
        };
        self.deliveries.push(Delivery {
            session,
            number: number.0,
            position,
            path,
            receipt,
        });
    }
}

/// An executed batch.
#[derive(Clone)]
pub struct Ordered {
    pub statement: Statement,
    pub reply: ClientReply,
}

impl Ordered {
    pub fn create_reply(&self) -> Reply {
        let Statement { view, point, .. } = self.statement;
        Reply::new(ReplyHeader { view, point }, self.reply.body.clone())
    }
}

pub struct Harness {
    pub cluster: Arc<Cluster>,
    pub keys: Vec<SecretKey>,
    pub client: Client,
    pub output: Output,
    pub now: Duration,
    pub view: View,
    engine: Engine<Echo>,
    tuning: Tuning,
    seed: u64,
}

fn create_client(cluster: &Arc<Cluster>, seed: u64, tuning: Tuning) -> Client {
    let key = Arc::new(SecretKey::from_seed(&CLIENT_SEED));
    Client::new(ClientOptions {
        cluster: cluster.clone(),
        id: ClientId(0),
        key,
        seed,
        tuning,
    })
}

impl Harness {
    /// Returns a connected client with [`SESSION`] open. It samples no envelope at random.
    pub fn start() -> Self {
        Self::start_with(
            Limits::default(),
            Tuning::default(),
            Acknowledgement::OnDelivery,
        )
    }

    pub fn start_with(limits: Limits, tuning: Tuning, acknowledgement: Acknowledgement) -> Self {
        Self::start_with_quotas(limits, None, tuning, acknowledgement)
    }

    pub fn start_with_quotas(
        limits: Limits,
        quotas: Option<Quotas>,
        tuning: Tuning,
        acknowledgement: Acknowledgement,
    ) -> Self {
        let keys: Vec<_> = (0..7)
            .map(|index| SecretKey::from_seed(&[index; 32]))
            .collect();
        let get_member = |key: &SecretKey| Member {
            replica_key: key.get_public_key(),
            firm_key: key.get_public_key(),
        };
        let key = SecretKey::from_seed(&CLIENT_SEED).get_public_key();
        let genesis = Genesis {
            name: "test".into(),
            members: keys.iter().map(get_member).collect(),
            clients: vec![GenesisClient {
                id: ClientId(0),
                firm: ReplicaId(0),
                key,
            }],
            limits,
            application: Vec::new(),
            quotas,
        };
        let cluster = Arc::new(Cluster::new(genesis, Arc::new(Ed25519Verifier)).unwrap());
        let tuning = Tuning {
            watch_one_in: u32::MAX,
            ..tuning
        };
        let mut harness = Self {
            client: create_client(&cluster, 0, tuning),
            engine: Engine::create(cluster.clone(), Mode::Speculative).unwrap(),
            output: Output::default(),
            now: Duration::from_secs(1),
            view: View(1),
            seed: 0,
            cluster,
            keys,
            tuning,
        };
        harness.replace_client();
        harness.client.open_session(SESSION, acknowledgement);
        harness.settle();
        harness
    }

    /// Starts another process with the same key, and returns the previous one.
    pub fn replace_client(&mut self) -> Client {
        self.seed += 1;
        let previous = std::mem::replace(
            &mut self.client,
            create_client(&self.cluster, self.seed, self.tuning),
        );
        self.output = Output::default();
        for replica in 0..7 {
            self.client
                .handle_link_change(self.now, ReplicaId(replica), true);
            self.send(replica, ToClient::View(self.view));
        }
        previous
    }

    pub fn submit_with(&mut self, session: SessionId, options: RequestOptions) -> RequestNumber {
        self.client
            .submit(
                session,
                Command {
                    operation: b"operation",
                    token: 0,
                    options,
                },
            )
            .unwrap()
    }

    pub fn submit(&mut self, count: usize) {
        (0..count).for_each(|_| _ = self.submit_with(SESSION, RequestOptions::default()));
    }

    /// Advances the clock by `duration`, and polls at each deadline on the way and at the end.
    pub fn advance(&mut self, duration: Duration) {
        let end = self.now + duration;
        for _ in 0..100_000 {
            self.client.poll(self.now, &mut self.output);
            if self.now == end {
                return;
            }
            self.now = self
                .client
                .get_next_deadline()
                .unwrap_or(end)
                .clamp(self.now, end);
        }
        panic!("the client's deadline does not advance");
    }

    pub fn take_envelopes(&mut self) -> Vec<Envelope> {
        self.output
            .submissions
            .drain(..)
            .map(|(_, envelope)| envelope)
            .collect()
    }

    /// Submits `count` requests and returns their envelopes.
    pub fn send_requests(&mut self, count: usize) -> Vec<Envelope> {
        self.submit(count);
        self.advance(MILLISECOND);
        self.take_envelopes()
    }

    pub fn order(&mut self, envelopes: Vec<Envelope>) -> Ordered {
        let timestamp = Timestamp(self.now.as_micros() as u64);
        let batch = Batch::from(BatchContent {
            parent: self.engine.get_point(),
            timestamp,
            kind: BatchKind::PROPOSED,
            envelopes,
        });
        let mut execution = self.engine.execute(&batch, &mut NoEvents);
        let statement = Statement {
            view: self.view,
            point: batch.get_point(),
            results_digest: execution.results_digest,
        };
        Ordered {
            statement,
            reply: execution.replies.remove(0),
        }
    }

    /// Discards the batches after `sequence`, as a recovery from damaged disks can.
    pub fn lose_batches_after(&mut self, sequence: Sequence) {
        self.engine.roll_back(sequence);
        self.view = self.view.next();
    }

    pub fn get_sequence(&self) -> Sequence {
        self.engine.get_point().sequence
    }

    pub fn send(&mut self, replica: u16, message: ToClient) {
        let mac = message.compute_mac(self.client.get_mac_key(ReplicaId(replica)));
        self.client
            .handle_message(self.now, ReplicaId(replica), message, mac, &mut self.output)
            .unwrap();
    }

    pub fn send_replies(&mut self, replicas: Range<u16>, ordered: &Ordered) {
        replicas.for_each(|replica| self.send(replica, ToClient::Reply(ordered.create_reply())));
    }

    pub fn send_local_commits(&mut self, replicas: Range<u16>, ordered: &Ordered) {
        replicas.for_each(|replica| {
            self.send(replica, ToClient::LocalCommit(ordered.statement.get_rank()))
        });
    }

    pub fn send_receipt_parts(&mut self, replicas: Range<u16>, ordered: &Ordered) {
        for replica in replicas {
            let key = &self.keys[replica as usize];
            let local_commit = Signed::sign(
                LocalCommit(ordered.statement),
                &self.cluster,
                ReplicaId(replica),
                key,
            );
            let reply_digests = vec![(ClientId(0), ordered.reply.digest)];
            self.send(
                replica,
                ToClient::ReceiptPart(Arc::new(ReceiptPart {
                    local_commit,
                    reply_digests,
                })),
            );
        }
    }

    /// Orders `envelopes` and completes them on the fast path.
    pub fn complete(&mut self, envelopes: Vec<Envelope>) {
        let ordered = self.order(envelopes);
        self.send_replies(0..7, &ordered);
        if ordered.reply.needs_receipt {
            self.send_receipt_parts(0..7, &ordered);
        }
    }

    /// Completes whatever the client sends, with a latency of 1 ms, until it sends nothing.
    pub fn settle(&mut self) {
        for _ in 0..10_000 {
            self.advance(MILLISECOND);
            match self.take_envelopes() {
                envelopes if envelopes.is_empty() => return,
                envelopes => self.complete(envelopes),
            }
        }
        panic!("the client does not stop sending");
    }

    /// Returns the number and the position of each delivered outcome.
    pub fn list_positions(&self) -> Vec<(u64, Option<u64>)> {
        self.output
            .deliveries
            .iter()
            .map(|delivery| (delivery.number, delivery.position))
            .collect()
    }

    /// Asserts that requests 1 to `count` were delivered in order, and that each executed once.
    pub fn assert_executed_once(&self, count: u64) {
        assert_eq!(
            self.list_positions(),
            (0..count)
                .map(|index| (index + 1, Some(index)))
                .collect::<Vec<_>>()
        );
    }
}
