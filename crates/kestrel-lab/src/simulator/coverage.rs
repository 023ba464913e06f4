//! Counts the paths that runs have reached.

use std::collections::BTreeMap;

use kestrel_node::effect::{Event, Suspicion};
use kestrel_node::node::RejectionKind;
use kestrel_protocol::status::Impairment;

use super::faults::Fault;
use super::lying_client::ClientMisbehaviour;
use crate::byzantine::Misbehaviour;

/// Something that happened in a run. Replica events are counted at correct replicas only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Counter {
    Started,
    EnteredView,
    Activated,
    RolledBack,
    FetchedBatches,
    Impaired(Impairment),
    Repaired,
    ForwardedEnvelope,
    RefusedEnvelope,
    CheckpointStable,
    StateTransferStarted,
    StateTransferFinished,
    Fenced,
    Rejoined,
    EnteredConfiguration,
    /// A subscriber has received events, and was required to reach the end without a gap.
    CompleteStream,
    FalsifiedStreamPage,
    RelayedReply,
    Evicted,
    Suspected(Suspicion),
    Halted,
    Rejected(RejectionKind),
    Congested,
    FullSpeculationWindow,
    CompleteBatch,
    StoredEvidence,
    Backfilled,
    ReadBackfilledArchive,
    CrashWithUnsyncedRecords,
    CrashInViewChange,
    CrashInStateTransfer,
    CrashInRecovery,
    StoppedOnDiskError,
    OldDiskDetected,
    OldDiskUndetected,
    CompletedOnFastPath,
    CompletedOnCommitPath,
    CompletedWithReceipt,
    CompletedAsExpired,
    CompletedAsVoided,
    RecoveredResult,
    LateClientCompleted,
    /// A retry passed through the log and returned the cached outcome.
    CachedOutcome,
    OutOfOrder,
    /// A `Void` returned the result of a request that had executed.
    UnboundOutcome,
    RetryLaterOutcome,
    RefusedOutcome,
    Twins,
    HealedWithByzantine,
    /// More than `f` replicas were fenced or faulty, so the healed phase was allowed to stall.
    StalledBeyondFaultLimit,
    Fault(Fault),
    ByzantineFilter(Misbehaviour),
    ByzantineClient(ClientMisbehaviour),
}

impl Counter {
    pub(super) fn from_event(event: &Event) -> Option<Self> {
        Some(match event {
            Event::Started => Self::Started,
            Event::Suspected { reason, .. } => Self::Suspected(*reason),
            Event::Halted { .. } => Self::Halted,
            Event::EnteredView(_) => Self::EnteredView,
            Event::Activated(_) => Self::Activated,
            Event::RolledBack { .. } => Self::RolledBack,
            Event::FetchedBatches { .. } => Self::FetchedBatches,
            Event::Impaired(impairment) => Self::Impaired(*impairment),
            Event::Repaired => Self::Repaired,
            Event::ForwardedEnvelope => Self::ForwardedEnvelope,
            Event::RefusedEnvelope => Self::RefusedEnvelope,
            Event::CheckpointStable(_) => Self::CheckpointStable,
            Event::StateTransferStarted(_) => Self::StateTransferStarted,
            Event::StateTransferFinished(_) => Self::StateTransferFinished,
            Event::Fenced => Self::Fenced,
            Event::Rejoined(_) => Self::Rejoined,
            Event::EnteredConfiguration(_) => Self::EnteredConfiguration,
            Event::Evicted(_) => Self::Evicted,
            _ => return None,
        })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage(BTreeMap<Counter, u64>);

impl Coverage {
    pub fn increment(&mut self, counter: Counter) {
        *self.0.entry(counter).or_default() += 1;
    }

    pub fn get_count(&self, counter: Counter) -> u64 {
        self.0.get(&counter).copied().unwrap_or(0)
    }

    /// Adds 1 for each counter that `run` reached, so that the totals count runs.
    pub fn add_run(&mut self, run: &Self) {
        run.0.keys().for_each(|counter| self.increment(*counter));
    }

    pub fn iter_counts(&self) -> impl Iterator<Item = (Counter, u64)> {
        self.0.iter().map(|(counter, count)| (*counter, *count))
    }
}
