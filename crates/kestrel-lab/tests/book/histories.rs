//! Seeded random histories for `Engine<Book>`: trading, retries, administration and steps of batch time.

use std::collections::BTreeMap;
use std::sync::Arc;

use kestrel_engine::{Engine, RequestOutcome};
use kestrel_lab::simulator::create_client_key;
use kestrel_protocol::admin::{AdminOperation, QuorumChange};
use kestrel_protocol::batch::{Batch, BatchContent, BatchKind};
use kestrel_protocol::cluster::{Cluster, Genesis, GenesisClient, Limits, Member};
use kestrel_protocol::crypto::{Ed25519Verifier, Signature, Signer};
use kestrel_protocol::envelope::{Envelope, EnvelopeHeader};
use kestrel_protocol::ids::{Epoch, RequestNumber, View};
use kestrel_protocol::quota::Resource;
use kestrel_protocol::request::{self, Action, Outcome, SessionError};

use super::market::{SECOND_US, START, generate_control, vary_order};
use super::*;

const DAY_US: u64 = 86_400 * SECOND_US;
/// Clients 0 and 1 belong to firm 0, and client 2 to firm 1.
const CLIENT_COUNT: u32 = 3;
const FIRM_COUNT: u16 = 4;

/// The stored histories depend on the id of this cluster, so its genesis must not change.
pub fn create_cluster(limits: Limits) -> Arc<Cluster> {
    let create_key = |id| create_client_key(ClientId(id)).get_public_key();
    let members = (0..u32::from(FIRM_COUNT)).map(|index| Member {
        replica_key: create_key(10 + index),
        firm_key: create_key(20 + index),
    });
    let clients = (0..CLIENT_COUNT).map(|id| GenesisClient {
        id: ClientId(id),
        firm: ReplicaId(id as u16 / 2),
        key: create_key(id),
    });
    let genesis = Genesis {
        name: "histories".to_owned(),
        members: members.collect(),
        clients: clients.collect(),
        limits,
        application: BookConfiguration::default().encode(),
        quotas: None,
    };
    Arc::new(Cluster::new(genesis, Arc::new(Ed25519Verifier)).unwrap())
}

pub fn write_snapshot(engine: &Engine<Book>) -> Vec<u8> {
    let mut snapshot = Vec::new();
    engine.write_snapshot(&mut snapshot);
    snapshot
}

fn generate_client_operation(random: &mut SmallRng, now: Timestamp) -> Vec<u8> {
    let today = Date((now.0 / DAY_US) as u16);
    match random.gen_range(0..10) {
        0 => generate_control(random, today).1.encode(),
        1..4 => extended::generate_request(random, 64, 0).encode(),
        _ => {
            let mut operation = generate_operation(random, 64);
            if let Operation::New(order) = &mut operation {
                vary_order(random, order, now, today);
            }
            codec::encode(&operation)
        }
    }
}

fn generate_firm_operation(random: &mut SmallRng, now: Timestamp) -> Vec<u8> {
    let (authority, control) = generate_control(random, Date((now.0 / DAY_US) as u16));
    let operation = &control.encode()[..];
    let client = ClientId(random.gen_range(0..CLIENT_COUNT));
    let session = SessionId(random.gen_range(0..3));
    let resource = *Resource::ALL.choose(random).unwrap();
    let value = *[5, 20, 1 << 17, 1 << 30, 1 << 30].choose(random).unwrap();
    let round = u64::from(random.gen_bool(0.2));
    let approve_change = |change| AdminOperation::ApproveChange {
        round,
        change,
        evidence: None,
    };

    codec::encode(&match random.gen_range(0..200) {
        0 => AdminOperation::RevokeClient { client },
        1 => approve_change(QuorumChange::SuspendFirm(ReplicaId(1))),
        2..6 => approve_change(QuorumChange::Reinstate(ClientId::from_firm(ReplicaId(1)))),
        6..12 => AdminOperation::CloseSessions {
            client,
            first: session,
            last: SessionId(2),
        },
        12..25 => AdminOperation::SetClientQuota {
            client,
            resource,
            value,
        },
        25..40 => approve_change(QuorumChange::SetQuota {
            firm: ReplicaId(0),
            resource,
            value,
        }),
        40..45 => {
            let client = ClientId(ClientId::from_firm(ReplicaId(0)).0 + random.gen_range(1..50));
            let key = create_client_key(client).get_public_key();
            AdminOperation::RegisterClient { client, key }
        }
        _ if authority == Authority::Quorum => AdminOperation::Approve { round, operation },
        _ => AdminOperation::ExecuteForClient {
            client,
            session,
            operation,
        },
    })
}

#[derive(Clone, Copy, Default)]
struct SessionState {
    epoch: Epoch,
    /// `None` while the session is closed.
    next_number: Option<RequestNumber>,
}

/// Follows the outcomes of its batches, so that most of its requests have a valid epoch and number.
#[derive(Clone, Default)]
pub struct BatchGenerator {
    sessions: BTreeMap<(ClientId, SessionId), SessionState>,
    earlier_envelopes: Vec<Envelope>,
}

impl BatchGenerator {
    /// Returns a batch that extends the history of `engine`.
    pub fn generate_batch(
        &mut self,
        random: &mut SmallRng,
        engine: &Engine<Book>,
        kind: BatchKind,
    ) -> Batch {
        let parent = engine.get_point();
        if random.gen_ratio(1, 30) {
            return Batch::from(BatchContent {
                parent,
                timestamp: engine.get_timestamp(),
                kind: BatchKind::ViewStart(View(parent.sequence.0 + 1)),
                envelopes: Vec::new(),
            });
        }

        let previous = engine.get_timestamp().max(parse_timestamp(START).unwrap());
        let timestamp = Timestamp(match random.gen_range(0..100) {
            0 => previous.0 - random.gen_range(0..DAY_US),
            1..3 => previous.0 + random.gen_range(0..DAY_US),
            3..60 => previous.0 + random.gen_range(0..OUTAGE_GAP_US),
            _ => previous.0 + random.gen_range(0..100),
        });

        let mut envelopes = Vec::new();
        for client in (0..CLIENT_COUNT).map(ClientId) {
            let indexes = 0..random.gen_range(1..8);
            let operations =
                Vec::from_iter(indexes.map(|_| generate_client_operation(random, timestamp)));
            let actions = operations
                .iter()
                .map(|operation| match random.gen_range(0..200) {
                    0 => Action::Close,
                    1 => Action::Open { nonce: timestamp.0 },
                    2..6 => Action::Void,
                    _ => Action::Execute(operation),
                });
            let actions = actions.collect();
            envelopes.push(self.generate_envelope(random, client, actions));
        }
        let operation = generate_firm_operation(random, timestamp);
        for firm in (0..*[0, 1, FIRM_COUNT, FIRM_COUNT].choose(random).unwrap()).map(ReplicaId) {
            let actions = vec![Action::Administer(&operation)];
            envelopes.push(self.generate_envelope(random, ClientId::from_firm(firm), actions));
        }

        let recent_start = self.earlier_envelopes.len().saturating_sub(20);
        let start = *[0, recent_start].choose(random).unwrap();
        envelopes.extend(self.earlier_envelopes[start..].choose(random).cloned());
        envelopes.shuffle(random);
        self.earlier_envelopes.extend_from_slice(&envelopes);
        Batch::from(BatchContent {
            parent,
            timestamp,
            kind,
            envelopes,
        })
    }

    /// The envelope is unsigned, because the engine checks no signature.
    fn generate_envelope(
        &mut self,
        random: &mut SmallRng,
        client: ClientId,
        mut actions: Vec<Action<'_>>,
    ) -> Envelope {
        let session = SessionId(random.gen_range(0..3));
        let state = *self.sessions.entry((client, session)).or_default();
        let nonce = random.gen_range(0..100);
        if state.next_number.is_none() {
            actions = vec![Action::Open { nonce }];
        }

        let first_number = state.next_number.map_or(1, |number| number.0);
        let acknowledged_through = (first_number - 1) * u64::from(random.gen_bool(0.7));
        let mut body = Vec::new();
        for (number, action) in (first_number..).zip(actions) {
            let request = request::Request {
                session: session.into(),
                epoch: match action {
                    Action::Open { .. } => state.epoch.next(),
                    _ => state.epoch,
                },
                number: RequestNumber(number),
                acknowledged_through: RequestNumber(acknowledged_through),
                expiry: random.gen_ratio(1, 50).then_some(Timestamp(1)),
                action,
            };
            codec::encode_into(&request, &mut body);
        }
        let header = EnvelopeHeader {
            client,
            nonce,
            needs_receipt: false,
        };
        Envelope::from((header, body.into(), Signature([0; 64])))
    }

    pub fn observe_outcome(&mut self, outcome: &RequestOutcome<'_>) {
        let request = outcome.request;
        let state = (self.sessions.entry((outcome.client, request.session.id))).or_default();
        (state.epoch, state.next_number) = match outcome.outcome {
            Outcome::Opened { next_number, .. } | Outcome::OutOfOrder { next_number } => {
                (request.epoch, Some(next_number))
            }
            Outcome::Closed | Outcome::Refused(SessionError::Closed)
                if request.epoch >= state.epoch =>
            {
                (request.epoch, None)
            }
            Outcome::Refused(SessionError::WrongEpoch { current }) if current != state.epoch => {
                (current, None)
            }
            other if other.is_final() => (
                state.epoch,
                state.next_number.max(Some(request.number.next())),
            ),
            _ => return,
        };
    }
}
