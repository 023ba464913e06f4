//! The result of a verification.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

/// Descriptions kept per kind of violation.
const EXAMPLES_MAX: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Violation {
    /// P1: two replicas hold different histories, each with a valid commit proof.
    ConflictingFinalOrders,
    /// P1: the final order ends before a completed request.
    MissingRequest,
    /// P1: the final order has another request at a completed request's position.
    WrongPosition,
    /// P2: a recorded result differs from that of the reference book.
    WrongResult,
    /// P2: a request precedes one that had completed before it was sent.
    RealTimeOrder,
    /// P2: two requests of one session executed in another order than they were sent.
    SessionOrder,
    /// P3: two completed rows claim one execution.
    SharedPosition,
    /// P3: a session executed a request more often than it was sent.
    ExtraExecution,
    /// P4: a request executed although it was refused.
    RefusedButExecuted,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::ConflictingFinalOrders => "conflicting final orders (P1)",
            Self::MissingRequest => "completed request is missing (P1)",
            Self::WrongPosition => "wrong position (P1)",
            Self::WrongResult => "wrong result (P2)",
            Self::RealTimeOrder => "real-time order (P2)",
            Self::SessionOrder => "session order (P2)",
            Self::SharedPosition => "position claimed twice (P3)",
            Self::ExtraExecution => "executed more often than sent (P3)",
            Self::RefusedButExecuted => "refused request executed (P4)",
        })
    }
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Findings {
    pub count: u64,
    pub examples: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Verdict {
    pub violations: BTreeMap<Violation, Findings>,
    pub completed_count: u64,
    pub refused_count: u64,
    pub unanswered_count: u64,
    /// Unanswered requests that are in the final order.
    pub executed_unanswered_count: u64,
    /// Requests in the final order, including those of other clients and runs.
    pub executed_count: u64,
    pub final_sequence: u64,
    pub resting_order_count: u32,
    pub clock_error_us: u64,
    /// Replicas whose proven history was compared.
    pub compared_replica_count: usize,
    /// Replicas whose data is absent, damaged or not proven.
    pub warnings: Vec<String>,
}

impl Verdict {
    pub fn is_valid(&self) -> bool {
        self.violations.is_empty()
    }

    /// Returns the count of each kind of violation, on one line.
    pub fn summarize_violations(&self) -> String {
        let parts: Vec<_> = self
            .violations
            .iter()
            .map(|(kind, findings)| format!("{kind}: {}", findings.count))
            .collect();
        parts.join(", ")
    }

    pub(super) fn add_violation(&mut self, kind: Violation, describe: impl FnOnce() -> String) {
        let findings = self.violations.entry(kind).or_default();
        findings.count += 1;
        if findings.examples.len() < EXAMPLES_MAX {
            findings.examples.push(describe());
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.warnings
            .iter()
            .try_for_each(|warning| writeln!(formatter, "warning: {warning}"))?;
        writeln!(
            formatter,
            "final order: {} requests in {} batches, compared on {} replicas; {} orders rest",
            self.executed_count,
            self.final_sequence,
            self.compared_replica_count,
            self.resting_order_count
        )?;
        writeln!(
            formatter,
            "histories: {} completed, {} refused, {} unanswered ({} of them executed); clock error between files {} us",
            self.completed_count,
            self.refused_count,
            self.unanswered_count,
            self.executed_unanswered_count,
            self.clock_error_us
        )?;
        for (kind, findings) in &self.violations {
            writeln!(formatter, "VIOLATION {kind}: {}", findings.count)?;
            findings
                .examples
                .iter()
                .try_for_each(|example| writeln!(formatter, "  {example}"))?;
        }
        formatter.write_str(if self.is_valid() {
            "PASSED: no violation"
        } else {
            "FAILED"
        })
    }
}
