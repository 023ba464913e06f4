//! Where the time of one sampled envelope went.
//!
//! A trace travels with the envelope and with the reply that completes it. Each process adds the durations that it
//! measures on its own clock, and the process before it attributes the remainder of its own wait to the network. So the
//! stages add up to the client's latency without synchronized clocks. A trace is not authenticated and decides nothing.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use strum::EnumCount;

/// The stages of a request, in order.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, strum::EnumCount, strum::IntoStaticStr, strum::VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub enum Stage {
    /// From the submit until the envelope is signed: coalescing, and waiting for the client's thread.
    ClientQueue,
    /// Between the client and its relay, both ways.
    RelayNetwork,
    /// In the relay, until the write to the primary.
    RelayForward,
    /// From the primary's read until the signature is verified.
    Authentication,
    /// In the primary's queue, until the batch closes.
    BatchWait,
    /// Until the proposal is encoded for the replica whose reply completes the request.
    ProposalSend,
    /// To the primary, from there to that replica, and back to the relay or the client, with the readers' wake-ups.
    Network,
    /// From that replica's read until its vote.
    Vote,
    /// Until the sync that covers the batch is requested.
    SyncWait,
    Sync,
    /// The part of the execution that the sync does not hide.
    Execution,
    /// On the commit path, until the certificate is durable too.
    Commit,
    /// From the release of the reply until it is encoded.
    ReplySend,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trace {
    /// The nonce of the traced envelope.
    pub nonce: u64,
    durations_us: [u32; Stage::COUNT],
}

impl Trace {
    pub fn new(nonce: u64) -> Self {
        Self {
            nonce,
            durations_us: [0; Stage::COUNT],
        }
    }

    pub fn get_duration(&self, stage: Stage) -> Duration {
        Duration::from_micros(self.durations_us[stage as usize].into())
    }

    pub fn get_total(&self) -> Duration {
        Duration::from_micros(self.durations_us.iter().copied().map(u64::from).sum())
    }

    pub fn set_duration(&mut self, stage: Stage, duration: Duration) {
        self.durations_us[stage as usize] = u32::try_from(duration.as_micros()).unwrap_or(u32::MAX);
    }

    /// Sets `stage` to the time from `start` to `end`.
    pub fn set_interval(&mut self, stage: Stage, start: Duration, end: Duration) {
        self.set_duration(stage, end.saturating_sub(start));
    }

    /// Sets `stage` to the part of `total` that the other stages leave.
    pub fn set_remainder(&mut self, stage: Stage, total: Duration) {
        self.set_duration(stage, Duration::ZERO);
        self.set_duration(stage, total.saturating_sub(self.get_total()));
    }
}
