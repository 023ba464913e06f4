//! The gateway's Prometheus metrics and readiness. `docs/metrics.md` lists them.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use kestrel_transport::Monitored;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use strum::{IntoStaticStr, VariantArray};

/// The gateway is not ready if its main thread has published no status for this long, as with a hung disk.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

type Labels = [(&'static str, &'static str); 1];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum GatewayState {
    /// It has not acquired the lease, or has verified no session yet.
    #[default]
    Starting,
    Standby,
    /// The active gateway has stopped. This standby takes over at the first Logon, so it is ready.
    LeaseReleased,
    Active,
    NoQuorum,
    /// The cluster refuses the key, or the gateway's own cluster session.
    Refused,
    /// Another gateway has moved the sessions to a replacement key.
    KeyReplaced,
    /// Other keys of the firm own the CompIDs of all sessions.
    SessionsInUse,
    /// A sync of the journal hangs.
    DiskStalled,
    /// The main thread has published no status for 2 s.
    Stalled,
    Stopping,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GatewayStatus {
    pub state: GatewayState,
    pub logged_on_count: usize,
    pub pending_request_count: usize,
    pub unsent_message_count: u64,
}

/// A part of a request's way through the gateway.
#[derive(Clone, Copy, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Stage {
    /// From the read of a socket until the main thread takes the bytes.
    InputQueue,
    /// From the submission of a request to its result.
    Cluster,
    /// One pass of the main thread over the waiting input and reports, with its write to the journal.
    Round,
    /// How long output has waited for a sync. Other output is not counted.
    SyncWait,
    /// From the release of output until its socket has taken it.
    OutputQueue,
    /// One sync of the journal.
    Sync,
}

pub struct Metrics {
    registry: Registry,
    stage_seconds: Vec<Histogram>,
    state: Family<Labels, Gauge>,
    logged_on_sessions: Gauge,
    pending_requests: Gauge,
    unsent_messages: Gauge,
    latest_state: Mutex<(GatewayState, Instant)>,
}

impl Default for Metrics {
    fn default() -> Self {
        let mut registry = Registry::with_prefix("kestrel_gateway");
        let stages: Family<Labels, Histogram> =
            Family::new_with_constructor(|| Histogram::new(exponential_buckets(8e-6, 2.0, 18)));
        registry.register(
            "stage_seconds",
            "Duration of one pass through a stage",
            stages.clone(),
        );
        let state = Family::default();
        registry.register("state", "1 for the current state", state.clone());

        let mut register_gauge = |name, help| {
            let gauge = Gauge::default();
            registry.register(name, help, gauge.clone());
            gauge
        };
        let create_stage = |stage: &Stage| stages.get_or_create(&[("stage", stage.into())]).clone();
        Self {
            stage_seconds: Stage::VARIANTS.iter().map(create_stage).collect(),
            state,
            logged_on_sessions: register_gauge("logged_on_sessions", "Traders who are logged on"),
            pending_requests: register_gauge("pending_requests", "Requests without an outcome"),
            unsent_messages: register_gauge(
                "unsent_messages",
                "Reports that wait for their trader",
            ),
            latest_state: Mutex::new((GatewayState::Starting, Instant::now())),
            registry,
        }
    }
}

impl Metrics {
    pub fn record_stage(&self, stage: Stage, duration: Duration) {
        self.stage_seconds[stage as usize].observe(duration.as_secs_f64());
    }

    pub fn set_status(&self, status: GatewayStatus) {
        self.logged_on_sessions.set(status.logged_on_count as i64);
        self.pending_requests
            .set(status.pending_request_count as i64);
        self.unsent_messages.set(status.unsent_message_count as i64);
        *self.latest_state.lock().expect("no holder panics") = (status.state, Instant::now());
    }

    fn get_state(&self) -> GatewayState {
        match *self.latest_state.lock().expect("no holder panics") {
            (state, time) if state == GatewayState::Starting || time.elapsed() < STATUS_TIMEOUT => {
                state
            }
            _ => GatewayState::Stalled,
        }
    }
}

impl Monitored for Metrics {
    fn encode_metrics(&self) -> String {
        let current_state = self.get_state();
        for state in GatewayState::VARIANTS {
            let gauge = self.state.get_or_create(&[("state", state.into())]);
            gauge.set((*state == current_state).into());
        }
        let mut text = String::new();
        encode(&mut text, &self.registry).expect("a write to a String succeeds");
        text
    }

    fn check_readiness(&self) -> Result<(), String> {
        match self.get_state() {
            GatewayState::Active | GatewayState::LeaseReleased => Ok(()),
            state => Err(<&str>::from(state).into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scrape_shows_a_gateway_that_is_starting_or_whose_main_thread_hangs() {
        let metrics = Metrics::default();
        let has_state = |state| {
            metrics
                .encode_metrics()
                .contains(&format!("{{state=\"{state}\"}} 1"))
        };
        assert!(has_state("starting"));

        *metrics.latest_state.lock().unwrap() =
            (GatewayState::Active, Instant::now() - STATUS_TIMEOUT);
        assert!(has_state("stalled") && !has_state("active"));
        assert_eq!(metrics.check_readiness(), Err("stalled".into()));
    }
}
