//! The Prometheus metrics. `docs/metrics.md` lists them.

use std::time::Duration;

use kestrel_node::effect::Event;
use kestrel_node::node::{Backlog, Rejection};
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::record::Record;
use kestrel_protocol::status::{Impairment, ReplicaState, ReplicaStatus};
use kestrel_storage::StorageStatus;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};
use strum::VariantArray;

type Label<T = &'static str> = (&'static str, T);

pub struct Metrics {
    registry: Registry,
    pub authentication_seconds: Histogram,
    execution_seconds: Histogram,
    /// The sum of `execution_seconds`, which the histogram does not expose.
    execution_time_ns: Counter,
    pub consensus_iteration_seconds: Histogram,
    sync_seconds: Histogram,
    pub reply_seconds: Histogram,
    pub ledger_task_seconds: Histogram,
    pub client_links: Gauge,
    pub connected_peers: Gauge,
    pub expected_peers: Gauge,
    pub equivocations: Counter,
    pub is_event_history_incomplete: Gauge,
    pub peer_disconnections: Counter,
    pub missing_copies: Counter,
    pub assembled_proposals: Counter,
    refused_connections: Counter,
    batch_bytes: Histogram,
    pub envelopes: Counter,
    pub sampled_signatures: Counter,
    invalid_signatures: Family<[Label<u16>; 1], Counter>,
    impairment: Family<[Label; 1], Gauge>,
    events: Family<[Label; 1], Counter>,
    suspicions: Family<[Label; 1], Counter>,
    rejections: Family<[Label; 2], Counter>,
    state: Family<[Label; 1], Gauge>,
    view: Gauge,
    is_primary: Gauge,
    sequence: Family<[Label; 1], Gauge>,
    queued_bytes: Family<[Label; 1], Gauge>,
    disk_free_bytes: Gauge,
    is_disk_space_low: Gauge,
    archive_missing_batches: Gauge,
    pub is_fetching_archive: Gauge,
}

fn register<M: Metric + Clone + Default>(registry: &mut Registry, name: &str, help: &str) -> M {
    let metric = M::default();
    registry.register(name, help, metric.clone());
    metric
}

impl Metrics {
    pub fn new() -> Self {
        let mut registry = Registry::with_prefix("kestrel");
        let stages: Family<[Label; 1], Histogram> =
            Family::new_with_constructor(|| Histogram::new(list_stage_buckets()));
        registry.register(
            "stage_seconds",
            "Duration of one pass through a pipeline stage",
            stages.clone(),
        );
        let create_stage = |stage| stages.get_or_create(&[("stage", stage)]).clone();
        let batch_bytes = Histogram::new(exponential_buckets(256.0, 2.0, 13));
        registry.register(
            "batch_bytes",
            "Size of each stored batch",
            batch_bytes.clone(),
        );
        let target = &mut registry;
        Self {
            authentication_seconds: create_stage("authentication"),
            execution_seconds: create_stage("execution"),
            execution_time_ns: Counter::default(),
            consensus_iteration_seconds: create_stage("consensus_iteration"),
            sync_seconds: create_stage("sync"),
            reply_seconds: create_stage("reply"),
            ledger_task_seconds: create_stage("ledger_task"),
            client_links: register(target, "client_links", "Open links from clients and relays"),
            connected_peers: register(
                target,
                "connected_peers",
                "Replicas with an open link to this one",
            ),
            expected_peers: register(target, "expected_peers", "Other replicas of the cluster"),
            equivocations: register(
                target,
                "equivocations",
                "Proofs of an equivocating primary that this replica has seen",
            ),
            is_event_history_incomplete: register(
                target,
                "is_event_history_incomplete",
                "1 while peers may hold events that this replica lacks",
            ),
            peer_disconnections: register(
                target,
                "peer_disconnections",
                "Links to replicas that have closed",
            ),
            missing_copies: register(
                target,
                "missing_copies",
                "Requests for a whole proposal, because copies of its envelopes were late or wrong",
            ),
            assembled_proposals: register(
                target,
                "assembled_proposals",
                "Proposals that were assembled from copies of their envelopes",
            ),
            refused_connections: register(
                target,
                "refused_connections",
                "Connections closed in their handshake",
            ),
            batch_bytes,
            envelopes: register(target, "envelopes", "Envelopes in stored batches"),
            sampled_signatures: register(
                target,
                "sampled_signatures",
                "Signatures of final envelopes that this replica has verified",
            ),
            invalid_signatures: register(
                target,
                "invalid_signatures",
                "Sampled signatures that were invalid, by the firm of their client",
            ),
            impairment: register(
                target,
                "impairment",
                "1 for a fault of this machine that keeps the replica from voting",
            ),
            events: register(target, "events", "Protocol events"),
            suspicions: register(
                target,
                "suspicions",
                "Views that this replica has timed out",
            ),
            rejections: register(target, "rejections", "Received messages that were not used"),
            state: register(target, "state", "1 for the replica's current state"),
            view: register(target, "view", "The current view"),
            is_primary: register(
                target,
                "is_primary",
                "1 if this replica is the primary of its view",
            ),
            sequence: register(
                target,
                "sequence",
                "The latest batch that has reached each stage",
            ),
            queued_bytes: register(target, "queued_bytes", "Bytes in each internal queue"),
            disk_free_bytes: register(
                target,
                "disk_free_bytes",
                "Free bytes of the data directory's file system",
            ),
            is_disk_space_low: register(
                target,
                "is_disk_space_low",
                "1 while free space is below free_bytes_warning",
            ),
            is_fetching_archive: register(
                target,
                "is_fetching_archive",
                "1 while a peer may hold batches or a base that the archive lacks",
            ),
            archive_missing_batches: register(
                target,
                "archive_missing_batches",
                "Final batches yet to be backfilled",
            ),
            registry,
        }
    }

    pub fn encode(&self) -> String {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.registry)
            .expect("writing to a String cannot fail");
        text
    }

    pub fn record_sync(&self, records: &[Record], duration: Duration) {
        self.sync_seconds.observe(duration.as_secs_f64());
        for record in records {
            if let Record::Batch(batch) = record {
                self.batch_bytes.observe(batch.get_size() as f64);
                self.envelopes.inc_by(batch.envelopes.len() as u64);
            }
        }
    }

    pub fn record_execution(&self, duration: Duration) {
        self.execution_seconds.observe(duration.as_secs_f64());
        self.execution_time_ns.inc_by(duration.as_nanos() as u64);
    }

    pub fn get_execution_time(&self) -> Duration {
        Duration::from_nanos(self.execution_time_ns.get())
    }

    pub fn record_event(&self, event: &Event) {
        self.events.get_or_create(&[("event", event.into())]).inc();
        if let Event::Suspected { reason, .. } = event {
            self.suspicions
                .get_or_create(&[("reason", reason.into())])
                .inc();
        }
    }

    pub fn record_result(&self, source: &'static str, result: Result<(), Rejection>) {
        if let Err(reason) = result {
            self.rejections
                .get_or_create(&[("source", source), ("reason", reason.into())])
                .inc();
        }
    }

    pub fn record_invalid_signature(&self, firm: ReplicaId) {
        self.invalid_signatures
            .get_or_create(&[("firm", firm.0)])
            .inc();
    }

    pub fn record_refused_connections(&self, total_count: u64) {
        self.refused_connections
            .inc_by(total_count - self.refused_connections.get());
    }

    pub fn record_status(&self, status: &ReplicaStatus) {
        let states = [
            ("starting", ReplicaState::Starting),
            ("fenced", ReplicaState::Fenced),
            ("changing_view", ReplicaState::ChangingView),
            ("active", ReplicaState::Active),
            ("impaired", ReplicaState::Impaired),
            ("no_quorum", ReplicaState::NoQuorum),
        ];
        set_gauges(
            &self.state,
            "state",
            states.map(|(name, state)| (name, u64::from(state == status.state))),
        );
        for impairment in Impairment::VARIANTS {
            let gauge = self
                .impairment
                .get_or_create(&[("cause", impairment.into())]);
            gauge.set(i64::from(status.impairment == Some(*impairment)));
        }
        self.view.set(status.view.0 as i64);
        self.is_primary.set(i64::from(status.primary == status.id));
        let sequences = [
            ("executed", status.executed_sequence.0),
            ("certified", status.certified_sequence.0),
            ("final", status.final_sequence.0),
            ("stable", status.stable_sequence.0),
        ];
        set_gauges(&self.sequence, "stage", sequences);
    }

    pub fn record_backlog(&self, backlog: Backlog, unsent_bytes: usize) {
        let queues = [
            ("primary", backlog.queued_bytes),
            ("log", backlog.unsynced_bytes),
            ("executor", backlog.unexecuted_bytes),
            ("ledger", backlog.ledger_bytes),
            ("peers", unsent_bytes),
        ];
        set_gauges(
            &self.queued_bytes,
            "queue",
            queues.map(|(name, bytes)| (name, bytes as u64)),
        );
    }

    pub fn record_storage_status(&self, status: &StorageStatus) {
        self.disk_free_bytes
            .set(i64::try_from(status.free_bytes).unwrap_or(i64::MAX));
        self.is_disk_space_low.set(i64::from(status.is_space_low));
        self.is_fetching_archive
            .set(i64::from(status.is_fetching_archive));
        self.archive_missing_batches
            .set(status.missing_batch_count as i64);
        set_gauges(
            &self.sequence,
            "stage",
            [("checkpoint", status.checkpoint_sequence.0)],
        );
    }
}

fn list_stage_buckets() -> Vec<f64> {
    /// The threshold of the alert `KestrelSlowDisk`.
    const SLOW_SYNC_SECONDS: f64 = 0.02;

    let mut buckets: Vec<_> = exponential_buckets(16e-6, 2.0, 17)
        .chain([SLOW_SYNC_SECONDS])
        .collect();
    buckets.sort_by(f64::total_cmp);
    buckets
}

fn set_gauges<const N: usize>(
    family: &Family<[Label; 1], Gauge>,
    label: &'static str,
    values: [(&'static str, u64); N],
) {
    for (name, value) in values {
        family.get_or_create(&[(label, name)]).set(value as i64);
    }
}
