//! What a replica reports about itself.

use serde::{Deserialize, Serialize};

use crate::ids::{ReplicaId, Sequence, View};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaState {
    /// Waiting for its peers' startup answers, or fetching what they proved.
    Starting,
    /// Following the log without voting, after a lost, old or damaged disk.
    Fenced,
    /// In a view for which it holds no certificate yet.
    ChangingView,
    Active,
    /// Unable to vote, for the cause in [`ReplicaStatus::impairment`].
    Impaired,
    /// Able to vote, but it hears too few voting peers for a quorum.
    NoQuorum,
}

/// A fault of the replica's own machine.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::IntoStaticStr,
    strum::VariantArray,
    thiserror::Error,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Impairment {
    #[error("its clock differs from those of most peers by more than clock_skew_max_us")]
    WrongClock,
    #[error("a sync of its log has not returned")]
    HungDisk,
    #[error("its checkpoint or archive writes make no progress")]
    HungLedger,
    #[error("it has stopped handling its peers' messages")]
    HungNode,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub id: ReplicaId,
    pub state: ReplicaState,
    /// What the replica needs in order to become active or to make progress.
    pub waiting_for: Option<String>,
    pub impairment: Option<Impairment>,
    /// The configuration of `view`: 0 at first, and one more after each change of members or limits.
    pub configuration_number: u64,
    pub view: View,
    pub primary: ReplicaId,
    pub executed_sequence: Sequence,
    pub certified_sequence: Sequence,
    pub final_sequence: Sequence,
    pub stable_sequence: Sequence,
    /// Peers may hold events that the replica lacks, so no other disk should be replaced yet. The server sets it.
    pub is_fetching_events: bool,
    /// The same for the batches and the base of the archive.
    pub is_fetching_archive: bool,
}
