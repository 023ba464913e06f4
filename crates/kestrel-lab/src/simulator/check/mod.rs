//! The checkers. They observe records, messages and completions, and never ask a replica whether it is right.

pub mod agreement;
pub mod history;
pub mod promises;

/// The property that a run broke.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Property {
    /// Final histories, and histories that a client could have completed, form one chain.
    Agreement,
    /// Checkpoints of one history are identical, and no replica's results differ from a quorum's.
    StateAgreement,
    /// No message leaves before the records that it promises are durable.
    DurableBeforeSend,
    /// Recovery from an undamaged disk returns every synced promise.
    Recovery,
    /// A correct replica's statements do not contradict each other.
    NoEquivocation,
    /// Only a lost, old or damaged disk fences a correct replica, and a fenced replica signs nothing.
    Fencing,
    /// Speculation and view-change messages stay within their limits.
    Bounds,
    /// P1: a completed request is in the history, at the position that its client saw.
    NothingLost,
    /// P2: a request that completed before another was submitted precedes it.
    RealTimeOrder,
    /// P2 and P4: each result equals the reference book's.
    CorrectResults,
    /// P3: each request number takes effect at most once, in session order.
    AtMostOnce,
    /// Every executed request was submitted by its client, and had not expired.
    NoForgery,
    /// Each subscriber receives exactly the events of the history, in order, and misses none that is retained.
    ExactEvents,
    /// The healed cluster completes every request, and every correct replica catches up.
    Progress,
    /// No code panics, spins or fails without an injected cause.
    NoCrash,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{property:?}: {message}")]
pub struct Violation {
    pub property: Property,
    pub message: String,
}

pub type CheckResult = Result<(), Violation>;

/// Returns a [`Violation`] of the named property from the enclosing function, unless the condition holds.
macro_rules! require {
    ($condition:expr, $property:ident, $($message:tt)+) => {
        if !$condition {
            let property = $crate::simulator::check::Property::$property;
            return Err($crate::simulator::check::Violation { property, message: format!($($message)+) });
        }
    };
}
pub(super) use require;
