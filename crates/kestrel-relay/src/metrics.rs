//! The relay's Prometheus metrics and readiness. `docs/metrics.md` lists them.

use kestrel_transport::Monitored;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::Relay;

type Counters = Family<[(&'static str, &'static str); 1], Counter>;

/// The values of a [`Relay`] at its latest [`Self::copy_values`], for another thread to serve.
pub struct RelayMetrics {
    registry: Registry,
    client_links: Gauge,
    connected_replicas: Gauge,
    quorum_size: Gauge,
    frames: Counters,
    writes: Counters,
    dropped_frames: Counter,
}

impl RelayMetrics {
    pub fn new(relay: &mut Relay) -> Self {
        let mut metrics = Self {
            registry: Registry::with_prefix("kestrel_relay"),
            client_links: Gauge::default(),
            connected_replicas: Gauge::default(),
            quorum_size: Gauge::default(),
            frames: Family::default(),
            writes: Family::default(),
            dropped_frames: Counter::default(),
        };

        let registry = &mut metrics.registry;
        for (name, help, gauge) in [
            (
                "client_links",
                "Open links from clients",
                &metrics.client_links,
            ),
            (
                "connected_replicas",
                "Replicas with an open link",
                &metrics.connected_replicas,
            ),
            (
                "quorum_size",
                "Replicas that a request needs",
                &metrics.quorum_size,
            ),
        ] {
            registry.register(name, help, gauge.clone());
        }
        registry.register("frames", "Forwarded frames", metrics.frames.clone());
        registry.register("writes", "Writes to sockets", metrics.writes.clone());
        let help = "Frames for a link that was down or full";
        registry.register("dropped_frames", help, metrics.dropped_frames.clone());

        metrics.copy_values(relay);
        metrics
    }

    pub fn copy_values(&self, relay: &mut Relay) {
        let upstreams = relay.upstreams.iter_mut();
        let connected_count = upstreams
            .filter_map(|upstream| upstream.dialer.get_link())
            .count();
        self.connected_replicas.set(connected_count as i64);
        self.quorum_size.set(relay.cluster.get_quorum_size() as i64);
        self.client_links.set(relay.get_client_link_count() as i64);

        let statistics = relay.get_statistics();
        let set_total = |counter: &Counter, total: u64| counter.inc_by(total - counter.get());
        set_total(&self.dropped_frames, statistics.dropped_frames);
        for (family, receiver, total) in [
            (&self.frames, "replica", statistics.frames_to_replicas),
            (&self.frames, "client", statistics.frames_to_clients),
            (&self.writes, "replica", statistics.writes_to_replicas),
            (&self.writes, "client", statistics.writes_to_clients),
        ] {
            set_total(&family.get_or_create(&[("receiver", receiver)]), total);
        }
    }
}

impl Monitored for RelayMetrics {
    fn encode_metrics(&self) -> String {
        let mut text = String::new();
        encode(&mut text, &self.registry).expect("a write to a String succeeds");
        text
    }

    fn check_readiness(&self) -> Result<(), String> {
        let connected_count = self.connected_replicas.get();
        let quorum_size = self.quorum_size.get();
        if connected_count < quorum_size {
            return Err(format!(
                "connected to {connected_count} replicas; a quorum is {quorum_size}"
            ));
        }
        Ok(())
    }
}
