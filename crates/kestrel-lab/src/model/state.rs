//! One state of the model of the view change.

use std::collections::BTreeSet;

use super::histories::{Certified, Chain, Histories, HistoryId};

pub const CORRECT_COUNT: usize = 3;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReplicaState {
    pub chain: Chain,
    /// The view in which it lost its disk. It signs nothing until it holds a certificate of a later view, which
    /// `RejoinModel` shows that the rejoin rule ensures.
    pub fenced_in: Option<u8>,
    /// What it has sent in the current view.
    pub confirmed: Option<HistoryId>,
    pub votes: BTreeSet<HistoryId>,
    pub local_commit: Option<HistoryId>,
    /// The last of the votes that a power loss has erased in the current view. The replica has restarted since.
    pub forgotten_tip: Option<HistoryId>,
}

impl ReplicaState {
    pub fn new(chain: Chain, fenced_in: Option<u8>) -> Self {
        Self {
            chain,
            fenced_in,
            confirmed: None,
            votes: BTreeSet::new(),
            local_commit: None,
            forgotten_tip: None,
        }
    }
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct State {
    pub view: u8,
    /// Sorted, because the correct replicas are interchangeable.
    pub replicas: [ReplicaState; CORRECT_COUNT],
    pub start_history: HistoryId,
    /// Every certificate that the liar can assemble.
    pub certificates: BTreeSet<Certified>,
    /// The certificates whose history no correct replica has stored.
    pub unavailable_certificates: BTreeSet<Certified>,
    /// The longest history that a client can have completed.
    pub completed: HistoryId,
    pub has_lost_disk: bool,
    pub has_conflict: bool,
    /// A correct primary can have selected a start history that no correct replica holds.
    pub has_unavailable_start: bool,
}

impl State {
    pub fn describe(&self, histories: &Histories) -> String {
        let describe_replica = |replica: &ReplicaState| {
            let Chain { certified, tip } = replica.chain;
            let (certified_history, tip) = (
                histories.describe(certified.history),
                histories.describe(tip),
            );
            let confirmed = replica.confirmed.map_or(String::new(), |statement| {
                format!(" confirmed {}", histories.describe(statement))
            });
            let forgotten = replica.forgotten_tip.map_or(String::new(), |tip| {
                format!(" forgot {}", histories.describe(tip))
            });
            format!(
                "certificate {certified_history} of view {}, tip {tip}{confirmed}{forgotten}",
                certified.view
            )
        };
        let replicas: Vec<_> = self.replicas.iter().map(describe_replica).collect();
        format!(
            "view {}, completed {}: {}",
            self.view,
            histories.describe(self.completed),
            replicas.join("; ")
        )
    }
}
