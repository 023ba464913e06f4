//! Ordering, completion and the view change at n = 4.
//!
//! Three replicas are correct. The fourth signs anything, and every primary proposes anything. The start history
//! comes from the production `select_start_base`, and a certificate is applied by the production `DurableState`.
//!
//! A replica uses only messages of its current view, so every execution can be reordered to run one view after
//! another. The model does that, which keeps only the current view's messages in the state. A replica confirms once
//! per view, so at most one start history is certified, and the model branches over which one.

use std::collections::BTreeSet;

use foldhash::HashMap;
use kestrel_protocol::node::selection::select_start_base;
use kestrel_protocol::record::{DurableState, Record};

use super::Model;
use super::histories::{Certified, Chain, Entry, GENESIS, Histories, HistoryId, VALUES};

const CORRECT_COUNT: usize = 3;
/// Correct replicas in a quorum that includes the liar.
const CORRECT_QUORUM_SIZE: usize = 2;
const GENESIS_CHAIN: Chain = Chain {
    certified: Certified {
        view: 0,
        history: GENESIS,
    },
    tip: GENESIS,
};

#[derive(Clone, Copy)]
pub struct Bounds {
    pub view_count: u8,
    pub slot_count: u8,
    pub may_lose_disk: bool,
}

/// A deliberately wrong rule, to show that the check can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    AnswerBeforeCertificate,
    RankByLength,
    CompleteOnCertificate,
    TruncateOnCertificate,
    RejoinWithoutFence,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct ReplicaState {
    chain: Chain,
    /// The view in which it lost its disk. It signs nothing until it holds a certificate of a later view, which
    /// `RejoinModel` shows that the rejoin rule ensures.
    fenced_in: Option<u8>,
    /// What it has sent in the current view.
    confirmed: Option<HistoryId>,
    votes: BTreeSet<HistoryId>,
    local_commit: Option<HistoryId>,
}

impl ReplicaState {
    fn new(chain: Chain, fenced_in: Option<u8>) -> Self {
        Self {
            chain,
            fenced_in,
            confirmed: None,
            votes: BTreeSet::new(),
            local_commit: None,
        }
    }
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct State {
    view: u8,
    /// Sorted, because the correct replicas are interchangeable.
    replicas: [ReplicaState; CORRECT_COUNT],
    start_history: HistoryId,
    /// Every certificate that the liar can assemble.
    certificates: BTreeSet<Certified>,
    /// The longest history that a client can have completed.
    completed: HistoryId,
    has_lost_disk: bool,
    has_conflict: bool,
}

pub struct ViewChangeModel {
    bounds: Bounds,
    flaw: Option<Flaw>,
    histories: Histories,
    selections: HashMap<[Chain; 3], HistoryId>,
}

impl ViewChangeModel {
    pub fn new(bounds: Bounds, flaw: Option<Flaw>) -> Self {
        Self {
            bounds,
            flaw,
            histories: Histories::new(),
            selections: HashMap::default(),
        }
    }

    fn list_children(&mut self, history: HistoryId) -> Vec<HistoryId> {
        let has_room = self.histories.count_values(history) < self.bounds.slot_count.into();
        VALUES
            .iter()
            .filter(|_| has_room)
            .map(|value| self.histories.extend(history, *value))
            .collect()
    }

    /// Returns the states that `replica` can reach in one step.
    fn list_replica_steps(&mut self, state: &State, replica: &ReplicaState) -> Vec<ReplicaState> {
        if replica.fenced_in == Some(state.view) {
            return Vec::new();
        }
        let mut steps = Vec::new();
        let is_active = replica.chain.certified.view == state.view;
        if is_active {
            for tip in self.list_children(replica.chain.tip) {
                let mut next = replica.clone();
                next.chain.tip = tip;
                next.votes.insert(tip);
                steps.push(next);
            }
        } else if replica.confirmed.is_none() && replica.fenced_in.is_none() {
            steps.push(ReplicaState {
                confirmed: Some(state.start_history),
                ..replica.clone()
            });
        }
        for certified in state
            .certificates
            .iter()
            .filter(|certified| certified.view == state.view)
        {
            let (held, histories) = (replica.chain, &self.histories);
            let is_higher = held.certified != *certified
                && histories.is_prefix(held.certified.history, certified.history);
            let is_on_chain = histories.is_prefix(certified.history, held.tip)
                || histories.is_prefix(held.tip, certified.history);
            if !is_active || (is_higher && is_on_chain) {
                let mut next = ReplicaState {
                    fenced_in: None,
                    local_commit: Some(certified.history),
                    ..replica.clone()
                };
                next.chain = self.apply_certificate(held, *certified);
                next.votes.insert(certified.history);
                steps.push(next);
            }
        }
        steps
    }

    fn apply_certificate(&self, chain: Chain, certified: Certified) -> Chain {
        if self.flaw == Some(Flaw::TruncateOnCertificate) {
            return Chain {
                certified,
                tip: certified.history,
            };
        }
        let (report, tip) = (
            self.histories.to_report(chain),
            self.histories.get_point(chain.tip),
        );
        let mut durable = DurableState {
            timeout_certificate: None,
            report,
            tip,
            confirmed: None,
            is_fenced: false,
        };
        durable.apply(&Record::Certificate(
            self.histories.to_certificate(certified),
        ));
        let applied = Chain {
            certified,
            tip: self.histories.get_id(&durable.tip),
        };
        assert_eq!(
            durable.report,
            self.histories.to_report(applied),
            "the report describes the voted chain"
        );
        applied
    }

    /// Adds the certificates and the completions that the messages of the current view allow.
    fn derive_consequences(&self, state: &mut State) {
        let candidates: BTreeSet<_> = state
            .replicas
            .iter()
            .flat_map(|it| it.votes.iter().chain(&it.confirmed))
            .copied()
            .collect();
        for history in candidates {
            let count = |predicate: &dyn Fn(&ReplicaState) -> bool| {
                state.replicas.iter().filter(|it| predicate(it)).count()
            };
            let vote_count =
                count(&|it| it.votes.contains(&history) || it.confirmed == Some(history));
            let reply_count = if self.flaw == Some(Flaw::AnswerBeforeCertificate) {
                vote_count
            } else {
                count(&|it| it.votes.contains(&history))
            };
            let commit_count = count(&|it| {
                it.local_commit
                    .is_some_and(|covering| self.histories.is_prefix(history, covering))
            });
            if vote_count >= CORRECT_QUORUM_SIZE {
                state.certificates.insert(Certified {
                    view: state.view,
                    history,
                });
            }
            let is_completed = reply_count == CORRECT_COUNT
                || commit_count >= CORRECT_QUORUM_SIZE
                || (self.flaw == Some(Flaw::CompleteOnCertificate)
                    && reply_count >= CORRECT_QUORUM_SIZE);
            if is_completed && self.histories.is_prefix(state.completed, history) {
                state.completed = history;
            } else if is_completed && !self.histories.is_prefix(history, state.completed) {
                state.has_conflict = true;
            }
        }
        state.replicas.sort();
    }

    /// Returns one state for each start history that a valid `NewView` can give.
    fn enter_next_view(&mut self, state: &State) -> Vec<State> {
        let view = state.view + 1;
        let reports: Vec<_> = state
            .replicas
            .iter()
            .filter(|it| it.fenced_in.is_none())
            .map(|it| it.chain)
            .collect();
        let mut lies: Vec<_> = state
            .certificates
            .iter()
            .map(|it| Chain {
                certified: *it,
                tip: it.history,
            })
            .collect();
        let mut index = 0;
        while let Some(&lie) = lies.get(index) {
            lies.extend(
                self.list_children(lie.tip)
                    .into_iter()
                    .map(|tip| Chain { tip, ..lie }),
            );
            index += 1;
        }
        let mut quorums = Vec::from_iter(<[Chain; 3]>::try_from(&reports[..]));
        for (index, first) in reports.iter().enumerate() {
            for second in &reports[index + 1..] {
                quorums.extend(lies.iter().map(|lie| [*first, *second, *lie]));
            }
        }
        let start_histories: BTreeSet<_> = quorums
            .into_iter()
            .map(|quorum| self.select_start_history(quorum, view))
            .collect();
        let mut replicas = state
            .replicas
            .clone()
            .map(|it| ReplicaState::new(it.chain, it.fenced_in));
        replicas.sort();
        // A certificate of a lower view than every correct report's counts for as little as the genesis certificate.
        let lowest_view = reports
            .iter()
            .map(|report| report.certified.view)
            .min()
            .filter(|_| self.flaw.is_none());
        let mut certificates = state.certificates.clone();
        certificates.retain(|it| {
            it.history == GENESIS || lowest_view.is_none_or(|lowest| it.view >= lowest)
        });
        let next = State {
            view,
            replicas,
            certificates,
            ..state.clone()
        };
        start_histories
            .into_iter()
            .map(|start_history| State {
                start_history,
                ..next.clone()
            })
            .collect()
    }

    fn select_start_history(&mut self, quorum: [Chain; 3], view: u8) -> HistoryId {
        let histories = &self.histories;
        let base = *self.selections.entry(quorum).or_insert_with(|| {
            let mut reports = quorum.map(|chain| histories.to_report(chain)).to_vec();
            if self.flaw == Some(Flaw::RankByLength) {
                let longest = reports
                    .iter()
                    .map(|it| it.certificate.body.0)
                    .max_by_key(|it| (it.point.sequence, it.view));
                reports.retain(|it| {
                    longest.is_some_and(|longest| longest.view == it.certificate.body.0.view)
                });
            }
            histories.get_id(&select_start_base(&reports.iter().collect::<Vec<_>>(), 1))
        });
        self.histories.extend(base, Entry::ViewStart(view))
    }
}

impl Model for ViewChangeModel {
    type State = State;

    fn get_initial_state(&mut self) -> State {
        State {
            view: 0,
            replicas: std::array::from_fn(|_| ReplicaState::new(GENESIS_CHAIN, None)),
            start_history: GENESIS,
            certificates: BTreeSet::from([GENESIS_CHAIN.certified]),
            completed: GENESIS,
            has_lost_disk: false,
            has_conflict: false,
        }
    }

    fn list_successors(&mut self, state: &State) -> Vec<State> {
        let mut successors = Vec::new();
        let mut push_successor =
            |model: &Self, index: usize, replica: ReplicaState, has_lost_disk: bool| {
                let mut next = State {
                    has_lost_disk,
                    ..state.clone()
                };
                next.replicas[index] = replica;
                model.derive_consequences(&mut next);
                successors.push(next);
            };
        for (index, replica) in state.replicas.iter().enumerate() {
            for step in self.list_replica_steps(state, replica) {
                push_successor(self, index, step, state.has_lost_disk);
            }
            if self.bounds.may_lose_disk && !state.has_lost_disk {
                let fenced_in = (self.flaw != Some(Flaw::RejoinWithoutFence)).then_some(state.view);
                push_successor(
                    self,
                    index,
                    ReplicaState {
                        chain: GENESIS_CHAIN,
                        fenced_in,
                        ..replica.clone()
                    },
                    true,
                );
            }
        }
        if state.view + 1 < self.bounds.view_count {
            successors.extend(self.enter_next_view(state));
        }
        successors
    }

    /// No two completed histories conflict.
    fn is_safe(&self, state: &State) -> bool {
        !state.has_conflict
    }

    fn describe_state(&self, state: &State) -> String {
        let describe_replica = |replica: &ReplicaState| {
            let Chain { certified, tip } = replica.chain;
            let (certified_history, tip) = (
                self.histories.describe(certified.history),
                self.histories.describe(tip),
            );
            let confirmed = replica.confirmed.map_or(String::new(), |it| {
                format!(" confirmed {}", self.histories.describe(it))
            });
            format!(
                "certificate {certified_history} of view {}, tip {tip}{confirmed}",
                certified.view
            )
        };
        let replicas: Vec<_> = state.replicas.iter().map(describe_replica).collect();
        format!(
            "view {}, completed {}: {}",
            state.view,
            self.histories.describe(state.completed),
            replicas.join("; ")
        )
    }
}
