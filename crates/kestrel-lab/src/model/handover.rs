//! The change of configuration at n = 4 (rules M2 to M4).
//!
//! `ViewChangeModel` covers the change itself, because a replaced member acts like a replica that loses its disk between
//! two views. That model assumes that a replica which has reported in a view never votes in an earlier one. This one checks
//! the assumption where the views jump: a replica enters the new configuration, loses its disk and rejoins.

use kestrel_node::node::REJOIN_VIEW_DISTANCE;

use super::Model;

const CORRECT_COUNT: usize = 3;
/// Correct replicas in a quorum that includes the liar.
const CORRECT_QUORUM_SIZE: usize = 2;
/// The first view of the new configuration.
const NEW_VIEW: u8 = 100;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Fence {
    #[default]
    None,
    Querying,
    WaitingFor(u8),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReplicaState {
    view: u8,
    fence: Fence,
    /// What it has sent, from any disk: a bit for each view that it has timed out, its vote for the configuration, and
    /// its report in `NEW_VIEW`.
    timed_out_views: u16,
    has_voted: bool,
    has_reported: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// Sorted, because the correct replicas are interchangeable.
    replicas: [ReplicaState; CORRECT_COUNT],
    /// The latest view of the old configuration that has a certificate.
    certified_view: u8,
    /// The view in which the approval became final. The start history of each later view holds it.
    approval_view: Option<u8>,
    has_lost_disk: bool,
}

/// The liar signs everything, and answers a startup query with view 0.
pub struct HandoverModel {
    view_count: u8,
    /// Deliberately wrong rules, to show that the check can fail.
    pub may_rejoin_after_approval: bool,
    pub may_vote_before_finality: bool,
}

impl State {
    fn has_quorum(&self, predicate: impl Fn(&ReplicaState) -> bool) -> bool {
        self.replicas
            .iter()
            .filter(|replica| predicate(replica))
            .count()
            >= CORRECT_QUORUM_SIZE
    }

    fn has_quorum_in(&self, view: u8) -> bool {
        self.has_quorum(|replica| replica.view == view && replica.fence == Fence::None)
    }
}

impl HandoverModel {
    pub fn new(view_count: u8) -> Self {
        Self {
            view_count,
            may_rejoin_after_approval: false,
            may_vote_before_finality: false,
        }
    }

    fn list_replica_steps(&self, state: &State, index: usize) -> Vec<ReplicaState> {
        let replica = state.replicas[index];
        let is_fenced = replica.fence != Fence::None;
        let mut steps = Vec::new();
        if replica.view == NEW_VIEW {
            return steps;
        }

        for view in replica.view..self.view_count - 1 {
            if state.has_quorum(|other| other.timed_out_views >> view & 1 == 1) {
                steps.push(ReplicaState {
                    view: view + 1,
                    ..replica
                });
            }
        }
        if !is_fenced {
            let timed_out_views = replica.timed_out_views | 1 << replica.view;
            steps.push(ReplicaState {
                timed_out_views,
                ..replica
            });
        }
        if state.approval_view.is_some() || self.may_vote_before_finality {
            steps.push(ReplicaState {
                has_voted: true,
                ..replica
            });
        }
        if state.has_quorum(|other| other.has_voted) {
            let has_reported = replica.has_reported || !is_fenced;
            steps.push(ReplicaState {
                view: NEW_VIEW,
                has_reported,
                ..replica
            });
        }

        let fence = self.advance_fence(state, index);
        steps.push(ReplicaState { fence, ..replica });
        steps
    }

    /// Rules R3 and M4. The `2f + 1` answers are those of all three peers.
    fn advance_fence(&self, state: &State, index: usize) -> Fence {
        let replica = state.replicas[index];
        let holds_approval = state.approval_view.is_some_and(|view| view < replica.view);
        match replica.fence {
            Fence::Querying => {
                let peers = (0..CORRECT_COUNT).filter(|peer| *peer != index);
                let proven_view = peers.map(|peer| state.replicas[peer].view).max();
                Fence::WaitingFor(proven_view.unwrap_or_default() + REJOIN_VIEW_DISTANCE as u8)
            }
            Fence::WaitingFor(view)
                if (view..=state.certified_view).contains(&replica.view)
                    && (!holds_approval || self.may_rejoin_after_approval) =>
            {
                Fence::None
            }
            fence => fence,
        }
    }
}

impl Model for HandoverModel {
    type State = State;

    fn get_initial_state(&mut self) -> State {
        State::default()
    }

    fn list_successors(&mut self, state: &State) -> Vec<State> {
        let mut successors = Vec::new();
        let mut push_successor = |index: usize, replica, has_lost_disk| {
            let mut next = State {
                has_lost_disk,
                ..state.clone()
            };
            next.replicas[index] = replica;
            next.replicas.sort();
            successors.push(next);
        };
        for (index, replica) in state.replicas.iter().enumerate() {
            for step in self.list_replica_steps(state, index) {
                push_successor(index, step, state.has_lost_disk);
            }
            if !state.has_lost_disk {
                let wiped = ReplicaState {
                    view: 0,
                    fence: Fence::Querying,
                    ..*replica
                };
                push_successor(index, wiped, true);
            }
        }

        for view in state.certified_view..self.view_count {
            if state.has_quorum_in(view) {
                let certified = State {
                    certified_view: view,
                    ..state.clone()
                };
                let approval_view = state.approval_view.or(Some(view));
                successors.push(State {
                    approval_view,
                    ..certified.clone()
                });
                successors.push(certified);
            }
        }
        successors
    }

    /// No replica that has reported in the new configuration can vote in the old one.
    fn is_safe(&self, state: &State) -> bool {
        let mut replicas = state.replicas.iter();
        !replicas.any(|replica| {
            replica.has_reported && replica.view < NEW_VIEW && replica.fence == Fence::None
        })
    }

    fn describe_state(&self, state: &State) -> String {
        format!("{state:?}")
    }
}
