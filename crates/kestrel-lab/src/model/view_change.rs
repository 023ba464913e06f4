//! Ordering, completion and the view change at n = 4.
//!
//! Three replicas are correct. The fourth signs anything, and every primary proposes anything. The start history
//! comes from the production `select_start_base`, and a certificate is applied by the production `DurableState`.
//!
//! A replica uses only messages of its current view, so every execution can be reordered to run one view after
//! another. The model does that, which keeps only the current view's messages in the state. A replica confirms once
//! per view, so at most one start history is certified, and the model branches over which one.
//!
//! A vote leaves before it is durable. If its sync follows, the step equals one that is durable at once. So a power
//! loss is one step: the replica sends the votes for any extension of its chain, forgets them, and restarts.

use std::collections::BTreeSet;

use foldhash::HashMap;
use kestrel_node::node::selection::select_start_base;
use kestrel_protocol::record::{DurableState, Record};

use super::Model;
use super::histories::{Certified, Chain, Entry, GENESIS, Histories, HistoryId, VALUES};
use super::state::{CORRECT_COUNT, ReplicaState, State};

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
    /// Each correct replica may lose power once per view.
    pub may_lose_power: bool,
}

/// A deliberately wrong rule, to show that the check can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    AnswerBeforeCertificate,
    RankByLength,
    CompleteOnCertificate,
    TruncateOnCertificate,
    RejoinWithoutFence,
    VoteInStartView,
    ReplyBeforeSync,
    UseUnavailableReport,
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
        let has_capacity = self.histories.count_values(history) < self.bounds.slot_count.into();
        VALUES
            .iter()
            .filter(|_| has_capacity)
            .map(|value| self.histories.extend(history, *value))
            .collect()
    }

    /// Returns `history` and all its extensions.
    fn list_extensions(&mut self, history: HistoryId) -> Vec<HistoryId> {
        let mut extensions = vec![history];
        let mut index = 0;
        while let Some(&parent) = extensions.get(index) {
            extensions.extend(self.list_children(parent));
            index += 1;
        }
        extensions
    }

    /// Returns the states after a power loss. The certificate that made the replica active can be lost too.
    fn list_power_losses(&mut self, state: &State, replica: &ReplicaState) -> Vec<ReplicaState> {
        let start = Certified {
            view: state.view,
            history: state.start_history,
        };
        let base = if replica.chain.certified.view == state.view {
            replica.chain.tip
        } else if state.certificates.contains(&start) && replica.fenced_in.is_none() {
            state.start_history
        } else {
            return Vec::new();
        };

        let tips = self.list_extensions(base).into_iter().skip(1);
        tips.map(|tip| ReplicaState {
            forgotten_tip: Some(tip),
            ..replica.clone()
        })
        .collect()
    }

    /// Returns the states that `replica` can reach in one step.
    fn list_replica_steps(&mut self, state: &State, replica: &ReplicaState) -> Vec<ReplicaState> {
        if replica.fenced_in == Some(state.view) {
            return Vec::new();
        }
        let mut steps = Vec::new();
        let is_active = replica.chain.certified.view == state.view;
        let has_restarted = replica.forgotten_tip.is_some();
        if self.bounds.may_lose_power && !has_restarted {
            steps = self.list_power_losses(state, replica);
        }

        if is_active {
            let has_left_chain = (replica.votes.iter())
                .any(|vote| !self.histories.is_prefix(*vote, replica.chain.tip));
            let needs_certificate = (has_restarted && self.flaw != Some(Flaw::VoteInStartView))
                || (has_left_chain && self.flaw.is_none());
            for tip in self.list_children(replica.chain.tip) {
                let is_certified = state.certificates.contains(&Certified {
                    view: state.view,
                    history: tip,
                });
                if needs_certificate && !is_certified {
                    continue;
                }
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
            if !is_active || is_higher {
                let mut next = ReplicaState {
                    fenced_in: None,
                    local_commit: Some(certified.history),
                    ..replica.clone()
                };
                next.chain = self.apply_certificate(held, *certified);
                next.votes.insert(certified.history);
                if is_active {
                    // It also replies for the batches that it adopts.
                    let adopted = self
                        .list_extensions(held.certified.history)
                        .into_iter()
                        .skip(1);
                    next.votes.extend(
                        adopted.filter(|history| {
                            self.histories.is_prefix(*history, certified.history)
                        }),
                    );
                }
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

    fn list_voted_histories(&mut self, state: &State) -> BTreeSet<HistoryId> {
        let mut histories = BTreeSet::new();
        for replica in &state.replicas {
            histories.extend(replica.votes.iter().chain(&replica.confirmed));
            if let Some(tip) = replica.forgotten_tip {
                let extensions = self
                    .list_extensions(state.start_history)
                    .into_iter()
                    .skip(1);
                histories
                    .extend(extensions.filter(|history| self.histories.is_prefix(*history, tip)));
            }
        }
        histories
    }

    /// Adds the certificates and the completions that the messages of the current view allow.
    fn derive_consequences(&mut self, state: &mut State) {
        for history in self.list_voted_histories(state) {
            let count = |predicate: &dyn Fn(&ReplicaState) -> bool| {
                state
                    .replicas
                    .iter()
                    .filter(|replica| predicate(replica))
                    .count()
            };
            let has_replied = |replica: &ReplicaState| replica.votes.contains(&history);
            let has_stored =
                |replica: &ReplicaState| has_replied(replica) || replica.confirmed == Some(history);
            let has_forgotten = |replica: &ReplicaState| {
                history != state.start_history
                    && replica
                        .forgotten_tip
                        .is_some_and(|tip| self.histories.is_prefix(history, tip))
            };

            let vote_count = count(&|replica| has_stored(replica) || has_forgotten(replica));
            let reply_count = count(&|replica| {
                has_replied(replica)
                    || (self.flaw == Some(Flaw::AnswerBeforeCertificate) && has_stored(replica))
                    || (self.flaw == Some(Flaw::ReplyBeforeSync) && has_forgotten(replica))
            });
            let is_stored = count(&|replica| {
                has_stored(replica) || self.histories.is_prefix(history, replica.chain.tip)
            }) > 0;
            // A client's local commit names only a sequence, so it also covers a reply on a chain that its sender has left.
            let get_sequence = |history| self.histories.get_point(history).sequence;
            let commit_count = count(&|replica| {
                replica.local_commit.is_some_and(|covering| {
                    self.histories.is_prefix(history, covering)
                        || (has_replied(replica) && get_sequence(covering) >= get_sequence(history))
                })
            });

            let certified = Certified {
                view: state.view,
                history,
            };
            if vote_count >= CORRECT_QUORUM_SIZE
                && state.certificates.insert(certified)
                && !is_stored
            {
                state.unavailable_certificates.insert(certified);
            } else if is_stored {
                state.unavailable_certificates.remove(&certified);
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

    /// Returns every quorum of the correct `reports` and of the liar's.
    fn list_quorums(&mut self, state: &State, reports: &[Chain]) -> Vec<[Chain; 3]> {
        let mut lies = Vec::new();
        for &certified in &state.certificates {
            let tips = self.list_extensions(certified.history).into_iter();
            lies.extend(tips.map(|tip| Chain { certified, tip }));
        }

        let mut quorums = Vec::from_iter(<[Chain; 3]>::try_from(reports));
        for (index, first) in reports.iter().enumerate() {
            for second in &reports[index + 1..] {
                quorums.extend(lies.iter().map(|lie| [*first, *second, *lie]));
            }
        }
        quorums
    }

    /// Returns whether a correct primary can use `quorum` although the liar sends it no batch.
    fn is_usable(&self, state: &State, quorum: &[Chain; 3]) -> bool {
        let is_held = |report: &Chain| !state.unavailable_certificates.contains(&report.certified);
        self.flaw == Some(Flaw::UseUnavailableReport) || quorum.iter().all(is_held)
    }

    /// Returns whether a correct replica has stored `history`.
    fn is_available(&self, state: &State, history: HistoryId) -> bool {
        let certificates = state
            .certificates
            .difference(&state.unavailable_certificates);
        let tips = state.replicas.iter().map(|replica| replica.chain.tip);
        tips.chain(certificates.map(|certified| certified.history))
            .any(|stored| self.histories.is_prefix(history, stored))
    }

    /// Returns one state for each start history that a valid `NewView` can give.
    fn enter_next_view(&mut self, state: &State) -> Vec<State> {
        let view = state.view + 1;
        let reports: Vec<_> = state
            .replicas
            .iter()
            .filter(|replica| replica.fenced_in.is_none())
            .map(|replica| replica.chain)
            .collect();
        let mut start_histories = BTreeSet::new();
        let mut has_unavailable_start = false;
        for quorum in self.list_quorums(state, &reports) {
            let base = self.select_start_base(quorum);
            start_histories.insert(self.histories.extend(base, Entry::ViewStart(view)));
            has_unavailable_start |=
                self.is_usable(state, &quorum) && !self.is_available(state, base);
        }

        let mut replicas = state
            .replicas
            .clone()
            .map(|replica| ReplicaState::new(replica.chain, replica.fenced_in));
        replicas.sort();
        // A certificate of a lower view than every correct report's counts for as little as the genesis certificate.
        let lowest_view = reports
            .iter()
            .map(|report| report.certified.view)
            .min()
            .filter(|_| self.flaw.is_none());
        let mut certificates = state.certificates.clone();
        certificates.retain(|certificate| {
            certificate.history == GENESIS
                || lowest_view.is_none_or(|lowest| certificate.view >= lowest)
        });
        let next = State {
            view,
            replicas,
            unavailable_certificates: &state.unavailable_certificates & &certificates,
            certificates,
            has_unavailable_start,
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

    fn select_start_base(&mut self, quorum: [Chain; 3]) -> HistoryId {
        let histories = &self.histories;
        *self.selections.entry(quorum).or_insert_with(|| {
            let mut reports = quorum.map(|chain| histories.to_report(chain)).to_vec();
            if self.flaw == Some(Flaw::RankByLength) {
                let longest = reports
                    .iter()
                    .map(|report| report.certificate.body.0)
                    .max_by_key(|statement| (statement.point.sequence, statement.view));
                reports.retain(|report| {
                    longest.is_some_and(|longest| longest.view == report.certificate.body.0.view)
                });
            }
            histories.get_id(&select_start_base(&reports.iter().collect::<Vec<_>>(), 1))
        })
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
            unavailable_certificates: BTreeSet::new(),
            completed: GENESIS,
            has_unavailable_start: false,
            has_lost_disk: false,
            has_conflict: false,
        }
    }

    fn list_successors(&mut self, state: &State) -> Vec<State> {
        let mut successors = Vec::new();
        let mut push_successor =
            |model: &mut Self, index: usize, replica: ReplicaState, has_lost_disk: bool| {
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

    /// No two completed histories conflict, and a correct primary starts its view from a history that can be fetched.
    fn is_safe(&self, state: &State) -> bool {
        !state.has_conflict && !state.has_unavailable_start
    }

    fn describe_state(&self, state: &State) -> String {
        state.describe(&self.histories)
    }
}
