//! The quantities that a run measures.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Figure {
    /// The name in a run's line. It is short, because lines are copied between machines.
    pub key: &'static str,
    pub label: &'static str,
    /// Follows the value in the table.
    pub unit: &'static str,
    pub is_lower_worse: bool,
}

impl Figure {
    const fn new(key: &'static str, label: &'static str, unit: &'static str) -> Self {
        Self {
            key,
            label,
            unit,
            is_lower_worse: false,
        }
    }

    const fn invert_order(self) -> Self {
        Self {
            is_lower_worse: true,
            ..self
        }
    }
}

pub const P50: Figure = Figure::new("p50", "p50", " ms");
pub const P99: Figure = Figure::new("p99", "p99", " ms");
pub const P999: Figure = Figure::new("p999", "p99.9", " ms");
/// Present only if `--load-scale` is not 1.
pub const LOAD_SCALE: Figure = Figure::new("scale", "load scale", "");
pub const SECONDS: Figure = Figure::new("s", "duration", " s").invert_order();
pub const MISSES: Figure = Figure::new("miss", "refused or unanswered", "");
pub const OFFERED_RATE: Figure = Figure::new("offer", "offered", "k/s").invert_order();
/// Counts the completions before the end of the schedule.
pub const COMPLETED_RATE: Figure = Figure::new("done", "completed", "k/s").invert_order();
pub const FAST_SHARE: Figure = Figure::new("fast", "fast path", "%").invert_order();
pub const GENERATOR_LAG: Figure = Figure::new("lag", "generator lag p99", " ms");
pub const REFUSAL_LATENCY: Figure = Figure::new("refuse", "refusal p99", " ms");
pub const CHECKPOINTS: Figure = Figure::new("ckpt", "checkpoints", "").invert_order();
pub const VIEWS: Figure = Figure::new("views", "views", "").invert_order();
pub const VIEW_CHANGES: Figure = Figure::new("vc", "view changes other than rotations", "");
pub const FILL_LATENCY: Figure = Figure::new("fill", "fill at the maker p99", " ms");
pub const EVENT_MISSES: Figure = Figure::new("lost", "stream gaps and misses", "");
pub const GAP: Figure = Figure::new("gap", "longest gap", " ms");
pub const DRAIN_TIME: Figure = Figure::new("drain", "backlog drained after", " ms");
pub const REPLACEMENT_TIME: Figure = Figure::new("repl", "replaced after", " ms");
/// A scheduled rotation is no suspicion.
pub const SUSPICIONS: Figure = Figure::new("susp", "replicas that suspected it", "").invert_order();
pub const MESSAGE_SIZE: Figure = Figure::new("msg", "largest view-change message", " KiB");
pub const ROLLBACK_DEPTH: Figure = Figure::new("undo", "deepest rollback", " batches");
pub const TRANSMISSIONS: Figure = Figure::new("tx", "transmissions per request", "");
pub const RECOVERY_TIME: Figure = Figure::new("full", "full rate after", " ms");
pub const VOTING_TIME: Figure = Figure::new("vote", "voting after", " s");
pub const CORES: Figure = Figure::new("cores", "cores per replica", "");
pub const MEMORY: Figure = Figure::new("mib", "peak memory", " MiB");
pub const MEMORY_GROWTH: Figure = Figure::new("mem", "memory growth", "%");
pub const DISK: Figure = Figure::new("dmib", "peak disk without the archive", " MiB");
pub const DISK_GROWTH: Figure = Figure::new("disk", "disk growth", "%");

/// Formats `value` with three significant digits, or as an integer from 100, without trailing zeros.
pub fn format_value(value: f64) -> String {
    let decimal_count = [100.0, 10.0, 1.0]
        .iter()
        .filter(|bound| value.abs() < **bound)
        .count();
    let factor = 10f64.powi(decimal_count as i32);
    ((value * factor).round() / factor + 0.0).to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_keep_three_significant_digits() {
        let values = [0.0, -0.0001, 0.4567, 1.234, 12.34, 123.4, 12345.6, 7.0];
        assert_eq!(
            values.map(format_value),
            ["0", "0", "0.457", "1.23", "12.3", "123", "12346", "7"]
        );
    }
}
