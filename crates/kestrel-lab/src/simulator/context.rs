//! What the nodes and the clients of one run share: time, randomness, the event queue and the checkers' records.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use kestrel_book::BookConfiguration;
use kestrel_protocol::cluster::{Cluster, Genesis, GenesisClient, Member};
use kestrel_protocol::crypto::Signer;
use kestrel_protocol::ids::{ClientId, ReplicaId, Timestamp};
use kestrel_protocol::quota::Quotas;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::check::agreement::AgreementChecker;
use super::check::history::ClientHistory;
use super::configuration::Configuration;
use super::coverage::Coverage;
use super::members::create_member_key;
use super::network::{Endpoint, Packet, Payload};
use super::node::NodeInput;
use super::signature::{SimulatedKey, SimulatedVerifier};

/// The true wall-clock time at the start of a run.
const START_TIMESTAMP_US: u64 = 1_800_000_000_000_000;

pub(super) enum Action {
    /// A packet leaves a liar after its delay.
    Send(Packet),
    Deliver(Packet),
    /// Input for one process of a node. It is dropped if that process has ended.
    Node {
        index: usize,
        process_number: u64,
        input: NodeInput,
    },
    PollClient(usize),
    SubmitLoad,
    UpdateLinks,
}

/// Events in order of time and, for one time, of insertion. The heap holds indexes, because actions are large.
#[derive(Default)]
pub(super) struct EventQueue {
    heap: BinaryHeap<Reverse<(u64, u64, usize)>>,
    actions: Vec<Option<Action>>,
    free_indexes: Vec<usize>,
    pushed_count: u64,
}

impl EventQueue {
    pub fn push(&mut self, time: Duration, action: Action) {
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            self.actions.push(None);
            self.actions.len() - 1
        });
        self.actions[index] = Some(action);
        self.pushed_count += 1;
        self.heap
            .push(Reverse((time.as_micros() as u64, self.pushed_count, index)));
    }

    /// Removes the first event, unless it is after `deadline`.
    pub fn pop_through(&mut self, deadline: Duration) -> Option<(Duration, Action)> {
        let Reverse((time_us, _, index)) = *self.heap.peek()?;
        let time = Some(Duration::from_micros(time_us)).filter(|time| *time <= deadline)?;
        self.heap.pop();
        self.free_indexes.push(index);
        Some((time, self.actions[index].take()?))
    }

    pub fn get_pushed_count(&self) -> u64 {
        self.pushed_count
    }
}

/// A deadline with at most one live event. Moving it earlier leaves a stale event, which [`Self::fire`] ignores.
#[derive(Default)]
pub(super) struct Timer(Option<Duration>);

impl Timer {
    /// Returns the time for which the caller must queue an event, unless an earlier one is live.
    pub fn arm(&mut self, deadline: Duration) -> Option<Duration> {
        let deadline = Duration::from_micros(deadline.as_nanos().div_ceil(1000) as u64);
        self.0
            .is_none_or(|armed| deadline < armed)
            .then(|| *self.0.insert(deadline))
    }

    pub fn fire(&mut self, now: Duration) -> bool {
        self.0.take_if(|armed| *armed <= now).is_some()
    }
}

pub(super) struct Context {
    pub configuration: Configuration,
    pub cluster: Arc<Cluster>,
    pub now: Duration,
    pub random: SmallRng,
    pub queue: EventQueue,
    /// The packets that the current event has sent.
    pub outbox: Vec<Packet>,
    pub agreement: AgreementChecker,
    pub history: ClientHistory,
    pub coverage: Coverage,
    /// The firms approve this many of `Configuration::replacements`.
    pub released_replacement_count: u64,
    tick: u64,
}

pub fn create_replica_key(replica: ReplicaId) -> SimulatedKey {
    create_member_key(replica, 0)
}

pub fn create_client_key(client: ClientId) -> SimulatedKey {
    SimulatedKey::new(client.0.into())
}

fn create_cluster(configuration: &Configuration) -> Cluster {
    let create_member = |replica| Member {
        replica_key: create_replica_key(replica).get_public_key(),
        firm_key: create_client_key(ClientId::from_firm(replica)).get_public_key(),
    };
    let create_client = |id: ClientId| GenesisClient {
        id,
        firm: ReplicaId((id.0 as usize % configuration.replica_count) as u16),
        key: create_client_key(id).get_public_key(),
    };
    let genesis = Genesis {
        name: "simulated".to_owned(),
        members: (0..configuration.replica_count as u16)
            .map(ReplicaId)
            .map(create_member)
            .collect(),
        clients: (0..configuration.client_count as u32)
            .map(ClientId)
            .map(create_client)
            .collect(),
        limits: configuration.limits,
        application: BookConfiguration::default().encode(),
        quotas: Some(Quotas {
            log_bytes_per_second: configuration.log_quota,
            ..Quotas::UNLIMITED
        }),
    };
    Cluster::new(genesis, Arc::new(SimulatedVerifier))
        .expect("the configuration defines a valid cluster")
}

impl Context {
    pub fn new(configuration: Configuration) -> Self {
        let cluster = Arc::new(create_cluster(&configuration));
        Self {
            now: Duration::ZERO,
            random: SmallRng::seed_from_u64(!configuration.seed),
            queue: EventQueue::default(),
            outbox: Vec::new(),
            agreement: AgreementChecker::new(Arc::clone(&cluster)),
            history: ClientHistory::default(),
            coverage: Coverage::default(),
            released_replacement_count: 0,
            tick: 0,
            cluster,
            configuration,
        }
    }

    /// Returns the reading of a wall clock that is `offset_us` ahead.
    pub fn get_wall_time(&self, offset_us: i64) -> Timestamp {
        Timestamp(
            (START_TIMESTAMP_US + self.now.as_micros() as u64).saturating_add_signed(offset_us),
        )
    }

    /// Returns a number that is higher than all earlier ones.
    pub fn take_tick(&mut self) -> u64 {
        self.tick += 1;
        self.tick
    }

    /// Iterates over the replicas of the nodes after the first `replica_count`.
    fn iter_further_replicas(&self) -> impl Iterator<Item = ReplicaId> {
        let Configuration {
            twins,
            replacements,
            ..
        } = &self.configuration;
        twins.iter().chain(replacements).copied()
    }

    /// Returns the replica that runs on a node.
    pub fn get_replica_id(&self, node_index: usize) -> ReplicaId {
        let further_index = node_index.checked_sub(self.configuration.replica_count);
        further_index
            .and_then(|index| self.iter_further_replicas().nth(index))
            .unwrap_or(ReplicaId(node_index as u16))
    }

    /// Sends `payload` to each node that runs `replica`.
    pub fn send_to_replica(
        &mut self,
        source: Endpoint,
        replica: ReplicaId,
        payload: Payload,
        delay: Duration,
    ) {
        let further_nodes = (self.configuration.replica_count..).zip(self.iter_further_replicas());
        let hosts = Vec::from_iter(further_nodes.filter(|(_, id)| *id == replica));
        for (index, _) in hosts {
            let packet = Packet {
                source,
                target: Endpoint::Node(index),
                payload: payload.clone(),
            };
            self.send_packet(packet, delay);
        }
        self.send_packet(
            Packet {
                source,
                target: Endpoint::Node(replica.to_index()),
                payload,
            },
            delay,
        );
    }

    pub fn send_packet(&mut self, packet: Packet, delay: Duration) {
        if delay.is_zero() {
            self.outbox.push(packet);
        } else {
            self.queue.push(self.now + delay, Action::Send(packet));
        }
    }

    pub fn write_trace(&self, line: fmt::Arguments<'_>) {
        if self.configuration.is_traced {
            println!("{:>10.6} {line}", self.now.as_secs_f64());
        }
    }
}
