//! Turns a generated order flow into the batches that a primary would order.

use std::collections::VecDeque;
use std::sync::Arc;

use kestrel_book::BookConfiguration;
use kestrel_protocol::batch::{Batch, BatchContent, BatchKind, HistoryPoint};
use kestrel_protocol::cluster::{Cluster, Genesis, GenesisClient, Limits, Member};
use kestrel_protocol::codec;
use kestrel_protocol::crypto::{Ed25519Verifier, PublicKey, Signature};
use kestrel_protocol::envelope::{Envelope, EnvelopeHeader};
use kestrel_protocol::ids::{ClientId, Epoch, ReplicaId, RequestNumber, SessionId, Timestamp};
use kestrel_protocol::quota::Quotas;
use kestrel_protocol::request::{Action, Request};

use crate::workload::{Generator, GeneratorOptions, RequestSource, ScheduledRequest, Workload};

pub(super) const CLIENT_COUNT: u32 = 16;
/// Requests per second of all keys. It decides how many requests an order with a lifetime in seconds outlives.
const RATE: f64 = 1e6;
pub(super) const REPLICA_COUNT: u8 = 7;
/// A request is acknowledged by its session's first request at least this many batches later.
const ACKNOWLEDGEMENT_LAG_BATCHES: usize = 4;
const SETUP_BATCH_REQUEST_COUNT: usize = 4096;
/// A time in 2027, so that timestamps have their real encoded size.
pub(super) const FIRST_TIMESTAMP: Timestamp = Timestamp(1_800_000_000_000_000);

/// Returns a cluster whose keys are placeholders, because an engine verifies no signature.
pub fn create_cluster(limits: Limits) -> Arc<Cluster> {
    create_cluster_with_quotas(limits, Quotas::DEVELOPMENT, CLIENT_COUNT)
}

/// Client `i` belongs to firm `i % REPLICA_COUNT`.
pub(super) fn create_cluster_with_quotas(
    limits: Limits,
    quotas: Quotas,
    client_count: u32,
) -> Arc<Cluster> {
    let create_key = |byte| PublicKey {
        signing: [byte; 32],
        exchange: [byte; 32],
    };
    let create_member = |index| Member {
        replica_key: create_key(index),
        firm_key: create_key(index),
    };
    let create_client = |index: u32| GenesisClient {
        id: ClientId(index),
        firm: ReplicaId(index as u16 % u16::from(REPLICA_COUNT)),
        key: create_key(0),
    };
    let genesis = Genesis {
        name: "engine benchmark".into(),
        members: (0..REPLICA_COUNT).map(create_member).collect(),
        clients: (0..client_count).map(create_client).collect(),
        limits,
        application: BookConfiguration::default().encode(),
        quotas: Some(quotas),
    };
    Arc::new(Cluster::new(genesis, Arc::new(Ed25519Verifier)).expect("the genesis is valid"))
}

pub(super) fn create_envelope(client: ClientId, body: Vec<u8>) -> Envelope {
    let header = EnvelopeHeader {
        client,
        nonce: 0,
        needs_receipt: false,
    };
    Envelope::from((header, body.into_boxed_slice().into(), Signature([0; 64])))
}

/// One chain of batches: the sessions' opening, the preload, and then the timed flow.
pub struct BatchSource {
    /// The keys that the sessions are divided among.
    client_count: usize,
    /// A session without a further request sends an `Action::Acknowledge`.
    pub sends_acknowledgements: bool,
    generators: Vec<Generator>,
    next_client_index: usize,
    point: HistoryPoint,
    timestamp: Timestamp,
    opened_count: u32,
    /// For each session, its last request number and the last one that has completed.
    sessions: Vec<(RequestNumber, RequestNumber)>,
    /// The session and the number of each request of the latest batches.
    in_flight: VecDeque<Vec<(u32, RequestNumber)>>,
}

impl BatchSource {
    pub fn new(
        cluster: &Cluster,
        workload: Workload,
        seed: u64,
        session_count: u32,
        resting_order_count: u64,
    ) -> Self {
        let options = GeneratorOptions::new(
            workload,
            seed,
            (CLIENT_COUNT, session_count),
            resting_order_count,
            u64::MAX,
            &[],
        );
        let create_generator = |client_index| {
            let mut generator =
                Generator::new(&options, client_index, RATE / f64::from(CLIENT_COUNT));
            generator
                .list_sessions()
                .into_iter()
                .for_each(|session| generator.set_epoch(session, 1));
            generator
        };
        Self {
            client_count: cluster.genesis.clients.len(),
            sends_acknowledgements: false,
            generators: (0..CLIENT_COUNT.min(session_count))
                .map(create_generator)
                .collect(),
            next_client_index: 0,
            point: cluster.get_genesis_point(),
            timestamp: FIRST_TIMESTAMP,
            opened_count: 0,
            sessions: vec![Default::default(); session_count as usize],
            in_flight: VecDeque::new(),
        }
    }

    /// Returns the next batch that opens sessions or preloads the book.
    pub fn take_setup_batch(&mut self) -> Option<Batch> {
        let sessions =
            (self.opened_count..self.sessions.len() as u32).take(SETUP_BATCH_REQUEST_COUNT);
        let mut bodies = vec![Vec::new(); self.client_count];
        for session in sessions {
            self.opened_count += 1;
            self.encode_request(session, Action::Open { nonce: 0 }, &mut bodies);
        }
        if bodies.iter().any(|body| !body.is_empty()) {
            return Some(self.create_batch(bodies));
        }
        let has_preload = self
            .generators
            .iter()
            .any(|generator| generator.count_preload() > 0);
        has_preload.then(|| self.take_batch(SETUP_BATCH_REQUEST_COUNT, Generator::take_preload))
    }

    /// Returns the next batch of the timed flow, `interval_us` after the previous one.
    pub fn take_timed_batch(&mut self, request_count: usize, interval_us: u64) -> Batch {
        self.timestamp.0 += interval_us;
        self.take_batch(request_count, Generator::take_timed)
    }

    /// Drops a request of the latest batch that did not execute, so that the session's next request takes its number.
    pub fn drop_request(&mut self, session: SessionId, number: RequestNumber) {
        let last_number = &mut self.sessions[session.0 as usize].0;
        *last_number = (*last_number).min(RequestNumber(number.0 - 1));
        if let Some(numbers) = self.in_flight.back_mut() {
            numbers.retain(|entry| *entry != (session.0, number));
        }
    }

    fn take_batch(
        &mut self,
        request_count: usize,
        take: fn(&mut Generator) -> Option<ScheduledRequest>,
    ) -> Batch {
        let mut bodies = vec![Vec::new(); self.client_count];
        let mut completed = Vec::new();
        if self.in_flight.len() == ACKNOWLEDGEMENT_LAG_BATCHES {
            completed = self.in_flight.pop_front().unwrap_or_default();
        }
        for &(session, number) in &completed {
            self.sessions[session as usize].1 = number;
        }

        let mut numbers = Vec::with_capacity(request_count);
        for _ in 0..request_count {
            self.next_client_index = (self.next_client_index + 1) % self.generators.len();
            let Some(request) = take(&mut self.generators[self.next_client_index]) else {
                continue;
            };
            let number = &mut self.sessions[request.session as usize].0;
            *number = number.next();
            numbers.push((request.session, *number));
            self.encode_request(
                request.session,
                Action::Execute(&codec::encode(&request.operation)),
                &mut bodies,
            );
        }
        for (session, number) in completed {
            if self.sends_acknowledgements && self.sessions[session as usize].0 == number {
                self.encode_request(session, Action::Acknowledge, &mut bodies);
            }
        }
        self.in_flight.push_back(numbers);
        self.create_batch(bodies)
    }

    fn encode_request(&self, session: u32, action: Action<'_>, bodies: &mut [Vec<u8>]) {
        let (number, acknowledged_through) = self.sessions[session as usize];
        let request = Request {
            session: SessionId(session).into(),
            epoch: Epoch(1),
            number,
            acknowledged_through,
            expiry: None,
            action,
        };
        codec::encode_into(&request, &mut bodies[session as usize % self.client_count]);
    }

    fn create_batch(&mut self, bodies: Vec<Vec<u8>>) -> Batch {
        let envelopes = (0..)
            .zip(bodies)
            .filter(|(_, body)| !body.is_empty())
            .map(|(client, body)| create_envelope(ClientId(client), body))
            .collect();
        let batch = Batch::from(BatchContent {
            parent: self.point,
            timestamp: self.timestamp,
            kind: BatchKind::PROPOSED,
            envelopes,
        });
        self.point = batch.get_point();
        batch
    }
}
