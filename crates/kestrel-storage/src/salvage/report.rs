//! What a recovery would keep, and what it may lose.

use kestrel_protocol::batch::HistoryPoint;
use kestrel_protocol::ids::{Position, ReplicaId, Sequence, Timestamp};

pub(super) fn format_replicas(ids: &[ReplicaId]) -> String {
    let ids: Vec<_> = ids.iter().map(ReplicaId::to_string).collect();
    match &ids[..] {
        [] => "no replica".to_owned(),
        [id] => format!("replica {id}"),
        _ => format!("replicas {}", ids.join(", ")),
    }
}

/// A difference between the recovered history and what some salvage file shows.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PossibleLoss {
    #[error(
        "batches {first} to {last} were final and ARE LOST, because no file holds batch {first} intact"
    )]
    FinalBatches { first: Sequence, last: Sequence },
    #[error(
        "a quorum voted for a history through batch {last}, of which a batch is in no file; its requests may have \
         completed, and are lost"
    )]
    CertifiedBatches { last: Sequence },
    #[error(
        "{} claimed a batch {last} that does not continue the recovered history; its requests may have completed, and \
         are lost", format_replicas(.holders)
    )]
    VotedBatches {
        last: Sequence,
        holders: Vec<ReplicaId>,
    },
    #[error(
        "batches {first} to {last} are kept, but only {} claimed to have stored them intact; their requests are \
         signed by the clients, and may never have been ordered", format_replicas(.holders)
    )]
    UnvouchedBatches {
        first: Sequence,
        last: Sequence,
        holders: Vec<ReplicaId>,
    },
    #[error(
        "the files disagree on batch {sequence}: the version of {} is kept, and that of {} may have completed and is \
         lost; --trust selects a version", format_replicas(.selected_holders), format_replicas(.other_holders)
    )]
    Fork {
        sequence: Sequence,
        selected_holders: Vec<ReplicaId>,
        other_holders: Vec<ReplicaId>,
    },
    #[error(
        "{} claimed a checkpoint at batch {sequence} without a proof; it is not used, unless --trust names that \
         replica", format_replicas(.holders)
    )]
    UnvouchedCheckpoint {
        sequence: Sequence,
        holders: Vec<ReplicaId>,
    },
    #[error(
        "the history ends before the approval of configuration {number}; the latest members and limits stay in force, \
         and every other change since then must be repeated"
    )]
    ConfigurationApproval { number: u64 },
}

/// What [`super::RecoveryPlan::apply`] does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryAction {
    /// Imports the history. The replica still holds its votes.
    Import,
    /// Imports the history. The replica has lost its votes and stays fenced, because a quorum of others has not.
    ImportFenced,
    /// Imports the history and lifts the fence.
    LiftFence,
    /// Changes no data, and writes this replica's endorsement to the salvage directory. No certificate or timeout
    /// certificate of the recovered history survives, and a quorum of endorsements replaces them.
    Endorse { endorsement_count: usize },
}

#[derive(Clone, Debug)]
pub struct SalvageReport {
    /// The replicas without a valid and current salvage file. They may hold later history.
    pub missing_replicas: Vec<ReplicaId>,
    /// Why files are invalid or outdated. An outdated file still supplies the batches of the recovered history.
    pub file_problems: Vec<String>,
    /// The replicas that claim an intact and unfenced log.
    pub intact_replicas: Vec<ReplicaId>,
    /// The checkpoint from which the state is rebuilt, or 0 for the genesis state.
    pub checkpoint_sequence: Sequence,
    pub final_sequence: Sequence,
    /// The recovered history. Firms with the same files compute the same one.
    pub tip: HistoryPoint,
    /// The timestamp of the last recovered batch.
    pub timestamp: Timestamp,
    /// The position that the next request receives.
    pub next_position: Position,
    pub losses: Vec<PossibleLoss>,
    /// Set if this replica holds an abandoned history. Its files after this batch are moved aside.
    pub fork_sequence: Option<Sequence>,
    pub action: RecoveryAction,
}

impl SalvageReport {
    pub(super) fn has_lost_final_batches(&self) -> bool {
        self.losses
            .iter()
            .any(|loss| matches!(loss, PossibleLoss::FinalBatches { .. }))
    }

    /// Returns the sequence through which the recovered history equals every history that was final before.
    pub fn get_certain_sequence(&self) -> Sequence {
        let first_doubtful = self.losses.iter().filter_map(|loss| match loss {
            PossibleLoss::FinalBatches { first, .. }
            | PossibleLoss::UnvouchedBatches { first, .. } => Some(*first),
            _ => None,
        });
        let last_certain = first_doubtful.map(|first| Sequence(first.0 - 1));
        last_certain
            .chain(self.fork_sequence)
            .fold(self.tip.sequence, Sequence::min)
    }
}
