//! Seeded random histories, which `kestrel-lab` also runs through its independent rules.

use std::collections::BTreeMap;
use std::sync::Arc;

use kestrel_engine::{APPROVAL_LIFETIME_US, Engine, RequestOutcome};
use kestrel_protocol::admin::{AdminOperation, QuorumChange, REFUSAL_DELAY_US, SignatureEvidence};
use kestrel_protocol::batch::{Batch, BatchContent, BatchKind};
use kestrel_protocol::cluster::{Cluster, Limits};
use kestrel_protocol::codec;
use kestrel_protocol::crypto::{Digest, Signature};
use kestrel_protocol::envelope::Envelope;
use kestrel_protocol::ids::{
    ClientId, Epoch, ReplicaId, RequestNumber, Sequence, SessionId, Timestamp,
};
use kestrel_protocol::quota::{Quotas, Resource, UNLIMITED};
use kestrel_protocol::request::{Action, Outcome, Request};
use kestrel_protocol::session_key::{SessionKey, SessionSpace};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::fixture::*;

const CLIENTS: [u32; 8] = [
    0, 1, 1_000_000, 2_000_000, 3_000_000, 4_000_000, 1_000_001, 2_000_001,
];

pub fn create_small_limits() -> Limits {
    Limits {
        session_window: 5,
        results_per_client_max: 8,
        sessions_per_client_max: 2,
        checkpoint_interval_us: 20,
        ..Limits::default()
    }
}

/// Returns a cluster whose quotas random histories reach.
pub fn create_small_cluster(cached_result_bytes: u64) -> Arc<Cluster> {
    let quotas = Quotas {
        clients: 2,
        sessions: 3,
        cached_results: 12,
        cached_result_bytes,
        ..Quotas::UNLIMITED
    };
    create_cluster_with_quotas(create_small_limits(), Some(quotas))
}

/// Generates requests near each session's current epoch and number, replays and corrupted envelopes.
pub struct Generator {
    pub random: StdRng,
    /// The epoch and the next number of each session, as of the latest outcome.
    sessions: BTreeMap<(ClientId, SessionKey), (u32, u64)>,
    envelopes: Vec<Envelope>,
    /// While it is set, the batches have the initial rules, and the requests are those that they know.
    pub has_initial_rules: bool,
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        Self {
            random: StdRng::seed_from_u64(seed),
            sessions: BTreeMap::new(),
            envelopes: Vec::new(),
            has_initial_rules: false,
        }
    }

    pub fn observe_outcome(&mut self, observed: &RequestOutcome<'_>) {
        use kestrel_protocol::request::SessionError::{Closed, WrongEpoch};
        let (epoch, number) = self
            .sessions
            .entry((observed.client, observed.request.session))
            .or_insert((0, 1));
        match observed.outcome {
            Outcome::Opened { next_number, .. } => {
                (*epoch, *number) = (observed.request.epoch.0, next_number.0)
            }
            Outcome::Created {
                epoch: created,
                next_number,
            } => (*epoch, *number) = (created.0, next_number.0),
            Outcome::OutOfOrder { next_number } => *number = next_number.0,
            Outcome::Refused(Closed) => *epoch += 1,
            Outcome::Refused(WrongEpoch { current }) => *epoch = current.0,
            _ if observed.outcome.is_final() => {
                *number = (*number).max(observed.request.number.0 + 1)
            }
            _ => {}
        }
    }

    fn generate_current_operation(&mut self, client: ClientId) -> AdminOperation<'static> {
        let resources = [
            Resource::Clients,
            Resource::Sessions,
            Resource::CachedResults,
            Resource::LogBytesPerSecond,
        ];
        let resource = *resources.choose(&mut self.random).unwrap();
        let value = *[1, 6, 1 << 20, UNLIMITED].choose(&mut self.random).unwrap();
        let quota_change = QuorumChange::SetQuota {
            firm: ReplicaId(0),
            resource: Resource::CachedResults,
            value: value.min(6),
        };
        let changes = [
            quota_change,
            QuorumChange::Suspend(CLIENT),
            QuorumChange::Reinstate(CLIENT),
        ];
        let change = *changes.choose(&mut self.random).unwrap();
        let evidence = SignatureEvidence {
            sequence: Sequence(self.random.gen_range(0..30)),
            envelope_digest: Digest::default(),
            signature: Signature([0xff; 64]),
        };
        let [first, last] = [(); 2].map(|()| SessionId(self.random.gen_range(0..3)));
        match self.random.gen_range(0..12) {
            0 => AdminOperation::SetClientQuota {
                client,
                resource,
                value,
            },
            1 => AdminOperation::CloseSessions {
                client,
                first,
                last,
            },
            2 => AdminOperation::GetQuotas(None),
            3 => AdminOperation::WithdrawChange(change),
            _ => AdminOperation::ApproveChange {
                round: self.random.gen_range(0..2),
                change,
                evidence: Some(evidence),
            },
        }
    }

    fn generate_admin_operation(&mut self) -> Vec<u8> {
        let client = ClientId(*CLIENTS.choose(&mut self.random).unwrap());
        if !self.has_initial_rules && self.random.gen_bool(0.6) {
            return codec::encode(&self.generate_current_operation(client));
        }
        let operation = &[self.random.gen_range(0..2)];
        codec::encode(&match self.random.gen_range(0..20) {
            0 => AdminOperation::RevokeClient { client },
            1..=5 => AdminOperation::RegisterClient {
                client,
                key: create_key(self.random.r#gen()),
            },
            6..=8 => AdminOperation::ExecuteForClient {
                client,
                session: SessionId(0),
                operation,
            },
            9 => AdminOperation::Withdraw { operation },
            _ => AdminOperation::Approve {
                round: self.random.gen_range(0..2),
                operation,
            },
        })
    }

    fn generate_request(&mut self, client: ClientId, timestamp: u64) -> Vec<u8> {
        let mut session = SessionKey::from(SessionId(self.random.gen_range(0..3)));
        if !self.has_initial_rules && self.random.gen_bool(0.1) {
            session.space = SessionSpace::Lease;
        }
        let (mut epoch, next_number) = self
            .sessions
            .get(&(client, session))
            .copied()
            .unwrap_or((0, 1));
        let number = (next_number + 1)
            .saturating_sub(*[0, 1, 1, 1, 1, 2, 4].choose(&mut self.random).unwrap());
        let admin_operation = self.generate_admin_operation();
        let operation = vec![
            [number as u8, 0, LARGE_RESULT_TAG][self.random.gen_range(0..3)];
            number as usize % 50
        ];
        let action = match self.random.gen_range(0..16) {
            0 | 1 => {
                epoch += self.random.gen_range(0..2);
                Action::Open {
                    nonce: self.random.gen_range(0..2),
                }
            }
            2 => Action::Void,
            3 if !self.has_initial_rules && self.random.gen_bool(0.15) => Action::Close,
            3 => Action::Acknowledge,
            4..=10 if client.0 >= ClientId::RANGE_SIZE => Action::Administer(&admin_operation),
            11 if !self.has_initial_rules => Action::Execute(CANCELLATION),
            _ => Action::Execute(&operation),
        };
        let acknowledged_through =
            RequestNumber(next_number.saturating_sub(self.random.gen_range(0..9)));
        let expiry = self
            .random
            .gen_bool(0.1)
            .then_some(Timestamp(timestamp - self.random.gen_range(0..2)));
        let (epoch, number) = (Epoch(epoch), RequestNumber(number));
        codec::encode(&Request {
            session,
            epoch,
            number,
            acknowledged_through,
            expiry,
            action,
        })
    }

    fn generate_envelope(&mut self, timestamp: u64) -> Envelope {
        if self.random.gen_bool(0.2) && !self.envelopes.is_empty() {
            return self.envelopes.choose(&mut self.random).unwrap().clone();
        }
        let client = ClientId(*CLIENTS.choose(&mut self.random).unwrap());
        let request_count = self.random.gen_range(0..16);
        let mut body: Vec<u8> = (0..request_count)
            .flat_map(|_| self.generate_request(client, timestamp))
            .collect();
        if self.random.gen_bool(0.1) && !body.is_empty() {
            *body.choose_mut(&mut self.random).unwrap() = self.random.r#gen();
        }
        self.envelopes.push(create_raw_envelope(client, body));
        self.envelopes[self.envelopes.len() - 1].clone()
    }

    pub fn generate_batch(&mut self, engine: &Engine<Recorder>) -> Batch {
        let mut timestamp = engine.get_timestamp().0 + self.random.gen_range(1..5);
        if !self.has_initial_rules && self.random.gen_bool(0.3) {
            let scale_us = *[REFUSAL_DELAY_US, REFUSAL_DELAY_US, APPROVAL_LIFETIME_US]
                .choose(&mut self.random)
                .unwrap();
            timestamp = self.random.gen_range(1..2 * scale_us);
        }
        let envelopes = (0..self.random.gen_range(0..12))
            .map(|_| self.generate_envelope(timestamp))
            .collect();
        let kind = if self.has_initial_rules {
            BatchKind::InitialRequests
        } else {
            BatchKind::PROPOSED
        };
        Batch::from(BatchContent {
            parent: engine.get_point(),
            timestamp: Timestamp(timestamp),
            kind,
            envelopes,
        })
    }
}
