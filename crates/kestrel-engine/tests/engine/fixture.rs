//! A state machine that records its operations, and an engine that executes hand-made batches.

use std::cell::Cell;
use std::sync::Arc;

use kestrel_engine::{Engine, Execution};
use kestrel_protocol::admin::{AdminOperation, AdminResult, QuorumChange, SignatureEvidence};
use kestrel_protocol::batch::{Batch, BatchContent, BatchKind};
use kestrel_protocol::cluster::{Cluster, Genesis, GenesisClient, Limits, Member};
use kestrel_protocol::codec::{self, DecodeError};
use kestrel_protocol::crypto::{Ed25519Verifier, PublicKey, Signature};
use kestrel_protocol::envelope::{Envelope, EnvelopeHeader};
use kestrel_protocol::ids::{
    ClientId, Epoch, Position, ReplicaId, RequestNumber, RulesVersion, SessionId, Timestamp,
};
use kestrel_protocol::quota::Quotas;
use kestrel_protocol::request::{Action, Outcome, RESULT_BYTES_MAX, Request};
use kestrel_protocol::state_machine::{
    Audience, Authority, Context, EventSink, FindFirm, Mode, StateMachine, UndoMark,
};
use serde::{Deserialize, Serialize};

/// The clients whose revocation the engine has reported to its event sink.
#[derive(Default)]
pub struct Revocations(pub Vec<ClientId>);

impl EventSink for Revocations {
    fn emit_event(&mut self, _: Audience, _: &[u8]) {}

    fn note_revocation(&mut self, client: ClientId) {
        self.0.push(client);
    }
}

pub const CLIENT: ClientId = ClientId(0);
/// An operation that starts with this byte returns `RESULT_BYTES_MAX` bytes. The others return themselves.
pub const LARGE_RESULT_TAG: u8 = 0xff;
/// The only cancellation. It is also one of the order book.
pub const CANCELLATION: &[u8] = &[1, 1, 1];
/// The only operation that [`Recorder`] takes for a read.
pub const READ: &[u8] = &[2, 2, 2];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    pub client: ClientId,
    pub authority: String,
    pub operation: Vec<u8>,
}

#[derive(Default)]
pub struct Recorder {
    pub calls: Vec<Call>,
    discarded_through: UndoMark,
}

thread_local! {
    /// The calls of all the recorders that this thread has dropped, and that count at its latest `restore`.
    pub static DROPPED_CALL_COUNT: Cell<usize> = const { Cell::new(0) };
    pub static DROPPED_CALL_COUNT_AT_RESTORE: Cell<usize> = const { Cell::new(0) };
}

impl Drop for Recorder {
    fn drop(&mut self) {
        DROPPED_CALL_COUNT.set(DROPPED_CALL_COUNT.get() + self.calls.len());
    }
}

impl Call {
    pub fn new(client: ClientId, authority: Authority, operation: &[u8]) -> Self {
        Self {
            client,
            authority: format!("{authority:?}"),
            operation: operation.to_vec(),
        }
    }
}

impl StateMachine for Recorder {
    type Prepared = ();

    fn is_cancellation(operation: &[u8], _: RulesVersion) -> bool {
        operation == CANCELLATION
    }

    fn is_read(operation: &[u8], _: RulesVersion) -> bool {
        operation == READ
    }

    fn is_client_cancellation(operation: &[u8]) -> bool {
        operation == CANCELLATION
    }

    fn create(_: &[u8], _: Mode) -> Result<Self, DecodeError> {
        Ok(Self::default())
    }

    fn execute(
        &mut self,
        context: &Context,
        operation: &[u8],
        result: &mut Vec<u8>,
        _: &mut impl EventSink,
    ) {
        self.calls
            .push(Call::new(context.client, context.authority, operation));
        result.extend_from_slice(operation);
        if operation.first() == Some(&LARGE_RESULT_TAG) {
            result.resize(result.len() - operation.len() + RESULT_BYTES_MAX, 0);
        }
    }

    fn get_undo_mark(&self) -> UndoMark {
        UndoMark(self.calls.len() as u64)
    }

    fn roll_back(&mut self, mark: UndoMark) {
        assert!(
            mark >= self.discarded_through,
            "the engine rolled back to a discarded mark"
        );
        self.calls.truncate(mark.0 as usize);
    }

    fn discard_undo(&mut self, mark: UndoMark) {
        self.discarded_through = mark;
    }

    fn write_snapshot(&self, output: &mut Vec<u8>) {
        codec::encode_into(&self.calls, output);
    }

    fn restore(snapshot: &[u8], _: Mode, _: &FindFirm<'_>) -> Result<Self, DecodeError> {
        DROPPED_CALL_COUNT_AT_RESTORE.set(DROPPED_CALL_COUNT.get());
        Ok(Self {
            calls: codec::decode(snapshot)?,
            discarded_through: UndoMark::default(),
        })
    }
}

pub fn create_key(byte: u8) -> PublicKey {
    PublicKey {
        signing: [byte; 32],
        exchange: [byte; 32],
    }
}

/// Returns four firms, of which firms 0 and 1 have the genesis clients 0 and 1.
pub fn create_cluster(limits: Limits) -> Arc<Cluster> {
    create_cluster_with_quotas(limits, None)
}

pub fn create_cluster_with_quotas(limits: Limits, quotas: Option<Quotas>) -> Arc<Cluster> {
    let members = (0..4).map(|index| Member {
        replica_key: create_key(index),
        firm_key: create_key(10 + index),
    });
    let clients = (0..2).map(|index| GenesisClient {
        id: ClientId(index.into()),
        firm: ReplicaId(index),
        key: create_key(20),
    });
    let (members, clients) = (members.collect(), clients.collect());
    let genesis = Genesis {
        name: "engine".into(),
        members,
        clients,
        limits,
        application: Vec::new(),
        quotas,
    };
    Arc::new(Cluster::new(genesis, Arc::new(Ed25519Verifier)).unwrap())
}

/// Returns a request of session 0 in epoch 1 that acknowledges nothing.
pub fn create_request(number: u64, action: Action<'_>) -> Request<'_> {
    let (number, acknowledged_through) = (RequestNumber(number), RequestNumber(0));
    Request {
        session: SessionId(0).into(),
        epoch: Epoch(1),
        number,
        acknowledged_through,
        expiry: None,
        action,
    }
}

pub fn create_open_request(session: u32, epoch: u32, nonce: u64) -> Request<'static> {
    Request {
        session: SessionId(session).into(),
        epoch: Epoch(epoch),
        ..create_request(0, Action::Open { nonce })
    }
}

pub fn create_executed(position: u64, result: &[u8]) -> Outcome<'_> {
    Outcome::Executed {
        position: Position(position),
        result,
    }
}

pub fn create_raw_envelope(client: ClientId, body: Vec<u8>) -> Envelope {
    Envelope::from((
        EnvelopeHeader {
            client,
            nonce: 0,
            needs_receipt: false,
        },
        body.into(),
        Signature([0; 64]),
    ))
}

pub fn create_envelope(client: ClientId, requests: &[Request<'_>]) -> Envelope {
    create_raw_envelope(client, requests.iter().flat_map(codec::encode).collect())
}

pub fn decode_outcomes(mut bytes: &[u8]) -> Vec<Outcome<'_>> {
    std::iter::from_fn(|| (!bytes.is_empty()).then(|| codec::decode_prefix(&mut bytes).unwrap()))
        .collect()
}

pub fn create_snapshot(engine: &Engine<Recorder>) -> Vec<u8> {
    let mut snapshot = Vec::new();
    engine.write_snapshot(&mut snapshot);
    snapshot
}

pub struct Fixture {
    pub engine: Engine<Recorder>,
    pub timestamp: u64,
    /// The kind of the following batches.
    pub kind: BatchKind,
    pub execution: Execution,
    pub revocations: Revocations,
}

impl Fixture {
    /// Returns an engine in which session 0 of [`CLIENT`] and of each firm is open.
    pub fn new(limits: Limits) -> Self {
        Self::create(create_cluster(limits), BatchKind::PROPOSED)
    }

    pub fn create_with_initial_rules(limits: Limits) -> Self {
        Self::create(create_cluster(limits), BatchKind::InitialRequests)
    }

    pub fn create(cluster: Arc<Cluster>, kind: BatchKind) -> Self {
        let engine = Engine::create(cluster, Mode::Speculative).unwrap();
        let mut fixture = Self {
            engine,
            timestamp: 1000,
            kind,
            execution: Execution::default(),
            revocations: Revocations::default(),
        };
        let clients = (0..4)
            .map(|firm| ClientId::from_firm(ReplicaId(firm)))
            .chain([CLIENT]);
        fixture.execute_envelopes(
            clients
                .map(|id| create_envelope(id, &[create_open_request(0, 1, 7)]))
                .collect(),
        );
        fixture
    }

    pub fn execute_envelopes(&mut self, envelopes: Vec<Envelope>) -> &Execution {
        let batch = Batch::from(BatchContent {
            parent: self.engine.get_point(),
            timestamp: Timestamp(self.timestamp),
            kind: self.kind,
            envelopes,
        });
        self.execution = self.engine.execute(&batch, &mut self.revocations);
        &self.execution
    }

    pub fn execute_requests(
        &mut self,
        client: ClientId,
        requests: &[Request<'_>],
    ) -> Vec<Outcome<'_>> {
        let execution = self.execute_envelopes(vec![create_envelope(client, requests)]);
        decode_outcomes(execution.replies[0].body.iter_envelopes().next().unwrap().1)
    }

    #[track_caller]
    pub fn assert_outcome(&mut self, request: Request<'_>, expected: Outcome<'_>) {
        assert_eq!(self.execute_requests(CLIENT, &[request]), [expected]);
    }

    pub fn get_calls(&self) -> &[Call] {
        &self.engine.get_state_machine().calls
    }
}

pub const APPROVAL: AdminOperation<'_> = AdminOperation::Approve {
    round: 0,
    operation: b"halt",
};

pub fn get_firm_client(firm: u16) -> ClientId {
    ClientId::from_firm(ReplicaId(firm))
}

/// Batch time after which a throttled request is sent again. It repays the work of any administrative operation.
pub const RETRY_DELAY_US: u64 = 10_000;

/// Sends a throttled `operation` again, as the client library does.
pub fn administer_as_client(
    fixture: &mut Fixture,
    client: ClientId,
    operation: AdminOperation<'_>,
) -> AdminResult {
    let opened = fixture.execute_requests(client, &[create_open_request(0, 1, 7)])[0];
    let Outcome::Opened { next_number, .. } = opened else {
        panic!("unexpected outcome {opened:?}")
    };
    let encoded = codec::encode(&operation);
    let request = create_request(next_number.0, Action::Administer(&encoded));
    let mut outcome = fixture.execute_requests(client, &[request])[0];
    if outcome == Outcome::Throttled {
        fixture.timestamp += RETRY_DELAY_US;
        outcome = fixture.execute_requests(client, &[request])[0];
    }
    match outcome {
        Outcome::Administered(result) => codec::decode(result).unwrap(),
        outcome => panic!("unexpected outcome {outcome:?}"),
    }
}

pub fn administer_as_firm(
    fixture: &mut Fixture,
    firm: u16,
    operation: AdminOperation<'_>,
) -> AdminResult {
    administer_as_client(fixture, get_firm_client(firm), operation)
}

pub fn create_pending(round: u64, firms: &[u16]) -> AdminResult {
    AdminResult::Pending {
        round,
        firms: firms.iter().copied().map(ReplicaId).collect(),
    }
}

/// Approves `change` as firms 1 to 3, which are a quorum, and returns the last result.
pub fn approve_as_quorum(
    fixture: &mut Fixture,
    change: QuorumChange,
    evidence: Option<SignatureEvidence>,
) -> AdminResult {
    let AdminResult::Pending { round, .. } =
        administer_as_firm(fixture, 1, AdminOperation::GetChangeApprovals(change))
    else {
        panic!("expected the pending approvals");
    };
    let approval = AdminOperation::ApproveChange {
        round,
        change,
        evidence,
    };
    let [.., last_result] = [1, 2, 3].map(|firm| administer_as_firm(fixture, firm, approval));
    last_result
}
