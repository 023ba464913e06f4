//! The parameters of one simulated cluster.

use std::time::Duration;

use kestrel_node::node::{Capacity, Timing};
use kestrel_protocol::client::Tuning;
use kestrel_protocol::cluster::Limits;
use kestrel_protocol::envelope::ENVELOPE_BYTES_MAX;
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::quota::UNLIMITED;
use rand::Rng;
use rand::rngs::SmallRng;

/// A few batches or ledger tasks congest a node with this capacity.
const SMALL_CAPACITY: Capacity = Capacity {
    unsynced_bytes_max: 600,
    unexecuted_bytes_max: 600,
    ledger_bytes_max: 6000,
};

/// A deliberate defect of the replica's driver, to show that the checkers can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DriverDefect {
    /// Releases messages without waiting for their records.
    ReleaseBeforeSync,
    /// Reports records as durable after writing them without a sync.
    SkipSync,
}

#[derive(Clone, Debug)]
pub struct Configuration {
    pub seed: u64,
    pub replica_count: usize,
    pub limits: Limits,
    /// Each firm's `log_bytes_per_second`.
    pub log_quota: u64,
    pub timing: Timing,
    pub tuning: Tuning,
    /// Clients in the genesis state. Client index `N` has id `N`, and belongs to firm `N % replica_count`.
    pub client_count: usize,
    pub sessions_per_client: usize,
    /// Adds two clients: firm 0, and a client that it registers through the log.
    pub has_late_client: bool,
    /// Each gets a second node with its own disk, after the first `replica_count` nodes, and counts as faulty.
    pub twins: Vec<ReplicaId>,
    /// The replica id that each configuration after the first gives to a new node, which follows the twins. It adds a quorum
    /// of firms as the last clients.
    pub replacements: Vec<ReplicaId>,
    /// Makes a random run draw `replacements`.
    pub draws_replacements: bool,
    /// Passes each client's replies through a relay's `ReplyCollector`.
    pub has_relays: bool,
    /// A healthy link takes from half of this to all of it.
    pub network_delay: Duration,
    /// A log sync takes from half of this to all of it.
    pub sync_delay: Duration,
    /// Longest wait of a ledger task.
    pub ledger_delay: Duration,
    /// Longest time for which a replica handles input before it polls.
    pub poll_delay: Duration,
    /// Longest duration of one execution task.
    pub execution_delay: Duration,
    /// Added to that for each KiB of a batch.
    pub execution_delay_per_kib: Duration,
    pub capacity: Capacity,
    pub defect: Option<DriverDefect>,
    /// Prints every packet, record, event and fault.
    pub is_traced: bool,
}

/// Returns one of `choices`.
pub(super) fn choose_value<T: Copy>(random: &mut SmallRng, choices: &[T]) -> T {
    choices[random.gen_range(0..choices.len())]
}

fn choose_milliseconds(random: &mut SmallRng, choices: &[u64]) -> Duration {
    Duration::from_millis(choose_value(random, choices))
}

fn choose_microseconds(random: &mut SmallRng, choices: &[u64]) -> Duration {
    Duration::from_micros(choose_value(random, choices))
}

impl Configuration {
    /// Returns the production timers with a small window and frequent checkpoints, for scripted scenarios.
    pub fn new(replica_count: usize) -> Self {
        let limits = Limits {
            speculation_window: 8,
            checkpoint_log_bytes: 4096,
            checkpoint_chunk_bytes: 64,
            ..Limits::default()
        };
        Self {
            seed: 0,
            replica_count,
            limits,
            log_quota: UNLIMITED,
            timing: Timing::default(),
            tuning: Tuning::default(),
            client_count: 2,
            sessions_per_client: 2,
            has_late_client: false,
            twins: Vec::new(),
            replacements: Vec::new(),
            draws_replacements: false,
            has_relays: false,
            network_delay: Duration::from_micros(200),
            sync_delay: Duration::from_micros(500),
            ledger_delay: Duration::from_micros(500),
            poll_delay: Duration::from_micros(50),
            execution_delay: Duration::from_micros(100),
            execution_delay_per_kib: Duration::ZERO,
            capacity: Capacity::default(),
            defect: None,
            is_traced: false,
        }
    }

    /// Draws every parameter from a few extreme and ordinary values.
    pub fn generate(seed: u64, replica_count: usize, random: &mut SmallRng) -> Self {
        let session_window = choose_value(random, &[1, 2, 4, 64]);
        let limits = Limits {
            speculation_window: choose_value(random, &[2, 2, 3, 4, 8, 32]),
            speculation_bytes_max: ENVELOPE_BYTES_MAX,
            batch_bytes_max: ENVELOPE_BYTES_MAX,
            clock_skew_max_us: choose_value(random, &[100_000, 2_000_000]),
            checkpoint_interval_us: choose_value(random, &[50_000, 300_000, 25_000_000]),
            checkpoint_log_bytes: choose_value(random, &[600, 2_000, 8_000, 1 << 30]),
            checkpoint_chunk_bytes: choose_value(random, &[16, 64, 256, 4096]),
            session_window,
            results_per_client_max: session_window * choose_value(random, &[1, 2, 16]),
            ..Limits::default()
        };
        let timing = Timing {
            silence_timeout: choose_milliseconds(random, &[60, 120]),
            progress_timeout: choose_milliseconds(random, &[40, 100, 200]),
            rotation_interval: choose_milliseconds(random, &[100, 300, 1000, 8000]),
            idle_batch_interval: choose_milliseconds(random, &[50, 1000]),
            startup_timeout: choose_milliseconds(random, &[10, 100, 500]),
            delay_evidence_duration: choose_milliseconds(random, &[20, 60, 300]),
            rejoin_interval: choose_milliseconds(random, &[200, 2000]),
            batch_interval_max: choose_microseconds(random, &[0, 2000, 2000]),
            mute_duration: choose_milliseconds(random, &[50, 1000]),
            ..Timing::default()
        };
        let tuning = Tuning {
            in_flight_bytes_max: choose_value(random, &[200, 1 << 20]),
            coalescing_max: Duration::from_millis(choose_value(random, &[0, 10])),

            timeout_min: choose_milliseconds(random, &[15, 50]),
            probe_interval_max: choose_milliseconds(random, &[100, 400]),
            watch_one_in: choose_value(random, &[1, 8, 64]),
            acknowledgement_delay: choose_milliseconds(random, &[20, 10_000]),
            ..Tuning::default()
        };
        Self {
            seed,
            limits,
            log_quota: choose_value(random, &[128 << 10, UNLIMITED]),
            timing,
            tuning,
            client_count: random.gen_range(1..=3),
            sessions_per_client: random.gen_range(1..=3),
            has_late_client: random.gen_ratio(1, 6),
            network_delay: choose_microseconds(random, &[100, 100, 1000, 4000]),
            sync_delay: choose_microseconds(random, &[200, 1000, 4000]),
            ledger_delay: choose_microseconds(random, &[200, 5000, 50_000]),
            poll_delay: choose_microseconds(random, &[0, 100, 500]),
            execution_delay: choose_microseconds(random, &[0, 100, 100, 2000]),
            capacity: choose_value(
                random,
                &[SMALL_CAPACITY, Capacity::default(), Capacity::default()],
            ),
            ..Self::new(replica_count)
        }
    }
}
