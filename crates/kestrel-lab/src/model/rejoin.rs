//! The bound behind the rejoin rule: a replica that loses its disk rejoins only in a view that it never entered.

use kestrel_node::node::REJOIN_VIEW_DISTANCE;

use super::Model;

/// The view that a correct replica has entered, and one bit for each view that it has timed out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReplicaState {
    view: u8,
    timed_out_views: u16,
}

/// The `f` liars time out every view, and answer a startup query with view 0.
pub struct RejoinModel {
    fault_limit: usize,
    view_count: u8,
    pub rejoin_view_distance: u64,
    /// A deliberately wrong rule, to show that the check can fail.
    pub may_time_out_next_view: bool,
}

impl RejoinModel {
    pub fn new(fault_limit: usize, view_count: u8) -> Self {
        Self {
            fault_limit,
            view_count,
            rejoin_view_distance: REJOIN_VIEW_DISTANCE,
            may_time_out_next_view: false,
        }
    }
}

impl Model for RejoinModel {
    /// The correct replicas, sorted by view.
    type State = Vec<ReplicaState>;

    fn get_initial_state(&mut self) -> Self::State {
        vec![ReplicaState::default(); 2 * self.fault_limit + 1]
    }

    fn list_successors(&mut self, state: &Self::State) -> Vec<Self::State> {
        let has_certificate = |view: &u8| {
            state
                .iter()
                .filter(|replica| replica.timed_out_views >> view & 1 == 1)
                .count()
                > self.fault_limit
        };
        let mut successors = Vec::new();
        for (index, replica) in state.iter().enumerate() {
            let timeouts = (replica.view..=replica.view + u8::from(self.may_time_out_next_view))
                .map(|view| ReplicaState {
                    timed_out_views: replica.timed_out_views | 1 << view,
                    ..*replica
                });
            let entries = (replica.view..self.view_count - 1)
                .filter(has_certificate)
                .map(|view| ReplicaState {
                    view: view + 1,
                    ..*replica
                });
            for step in timeouts.chain(entries) {
                let mut next = state.clone();
                next[index] = step;
                next.sort();
                successors.push(next);
            }
        }
        successors
    }

    /// In the worst case the replica in the highest view loses its disk now, and its `2f + 1` answers come from the
    /// liars and the `f + 1` correct replicas in the lowest views.
    fn is_safe(&self, state: &Self::State) -> bool {
        let (proven_view, lost_view) = (
            state[self.fault_limit].view,
            state[2 * self.fault_limit].view,
        );
        u64::from(lost_view) < u64::from(proven_view) + self.rejoin_view_distance
    }

    fn describe_state(&self, state: &Self::State) -> String {
        format!("{state:?}")
    }
}
