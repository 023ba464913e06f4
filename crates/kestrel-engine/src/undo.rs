//! The undo log, and the rollback of speculative batches.

use std::collections::VecDeque;

use kestrel_memory::UndoQueue;

use super::approvals::ApprovalChange;
use super::cache::{CachedOutcome, OutcomePool};
use super::clients::{ClientIndex, ClientState};
use super::closings::Closing;
use super::sessions::{Session, SessionIndex};
use super::work::WorkShares;
use super::{Configuration, Counters, Engine, State};
use kestrel_protocol::crypto::PublicKey;
use kestrel_protocol::ids::{Epoch, Sequence};
use kestrel_protocol::state_machine::{Mode, StateMachine, UndoMark};

/// One entry of the undo log. Nearly every request adds the first two. They own nothing, so that a commit discards
/// them without reading them.
#[derive(Clone, Copy)]
enum Entry {
    Cached(SessionIndex),
    /// The outcome is in [`UndoLog::released_outcomes`].
    Released(SessionIndex),
    /// The change is in [`UndoLog::changes`].
    Changed,
}

/// One infrequent change of the engine's own state, with what is needed to revert it.
pub(super) enum Change {
    SessionCreated,
    SessionReopened {
        session: SessionIndex,
        previous_epoch: Epoch,
        previous_nonce: u64,
    },
    /// Holds the index that the session had, and the session without its cached outcomes.
    SessionClosed(SessionIndex, Box<Session>),
    /// Holds the entry that the closing has evicted.
    ClosingRecorded(ClientIndex, Option<Box<Closing>>),
    ClientRegistered,
    ClientRevoked(ClientIndex),
    /// Holds the previous key.
    ClientKeyReplaced(ClientIndex, Box<PublicKey>),
    /// Holds the previous state.
    ClientUpdated(ClientIndex, Box<ClientState>),
    Approval(Box<ApprovalChange>),
    /// Holds the previous configuration.
    Configuration(Box<Configuration>),
}

/// The state before one batch.
#[derive(Clone, Copy)]
struct Frame {
    counters: Counters,
    work_shares: WorkShares,
    /// Number of entries recorded before the batch, discarded ones included.
    entry_count: u64,
    change_count: u64,
    released_count: u64,
    state_machine_mark: UndoMark,
}

/// Holds the uncommitted batches only, so the speculation window bounds it. In [`Mode::Final`] it is empty
/// between batches.
pub(super) struct UndoLog {
    is_enabled: bool,
    frames: VecDeque<Frame>,
    entries: UndoQueue<Entry>,
    changes: UndoQueue<Change>,
    /// They stay in the [`OutcomePool`] until their batch is committed.
    released_outcomes: VecDeque<CachedOutcome>,
    /// The number of released outcomes before those.
    freed_count: u64,
}

impl UndoLog {
    pub fn new(mode: Mode) -> Self {
        let is_enabled = mode == Mode::Speculative;
        Self {
            is_enabled,
            frames: VecDeque::new(),
            entries: UndoQueue::default(),
            changes: UndoQueue::default(),
            released_outcomes: VecDeque::new(),
            freed_count: 0,
        }
    }

    fn create_frame<S: StateMachine>(&self, state: &State<S>) -> Frame {
        Frame {
            counters: state.counters,
            work_shares: state.work_shares,
            entry_count: self.entries.get_mark(),
            change_count: self.changes.get_mark(),
            released_count: self.freed_count + self.released_outcomes.len() as u64,
            state_machine_mark: state.state_machine.get_undo_mark(),
        }
    }

    pub fn begin_batch<S: StateMachine>(&mut self, state: &State<S>) {
        if self.is_enabled {
            self.frames.push_back(self.create_frame(state));
        }
    }

    #[inline(always)]
    pub fn record_caching(&mut self, session: SessionIndex) {
        if self.is_enabled {
            self.entries.push(Entry::Cached(session));
        }
    }

    #[inline(always)]
    pub fn record_release(&mut self, session: SessionIndex, outcome: CachedOutcome) {
        self.released_outcomes.push_back(outcome);
        if self.is_enabled {
            self.entries.push(Entry::Released(session));
        }
    }

    /// Frees the batch's released outcomes in [`Mode::Final`]. A block that is reused at once could not be prefetched.
    pub fn end_batch(&mut self, pool: &mut OutcomePool) {
        if !self.is_enabled {
            self.free_outcomes(self.released_outcomes.len(), pool);
        }
    }

    fn free_outcomes(&mut self, count: usize, pool: &mut OutcomePool) {
        self.freed_count += count as u64;
        for outcome in self.released_outcomes.drain(..count) {
            pool.free_outcome(outcome);
        }
    }

    pub fn record_change(&mut self, change: Change) {
        if self.is_enabled {
            self.entries.push(Entry::Changed);
            self.changes.push(change);
        }
    }

    /// Returns the index of the frame of the first batch after `sequence`, or the frame count if there is none.
    fn find_frame_after(&self, sequence: Sequence) -> usize {
        self.frames
            .partition_point(|frame| frame.counters.point.sequence < sequence)
    }
}

impl<S: StateMachine> Engine<S> {
    /// Reverts the batches after `sequence`, if there are any.
    ///
    /// # Panics
    /// If one of them has been committed, or was executed in [`Mode::Final`].
    pub fn roll_back(&mut self, sequence: Sequence) {
        if sequence >= self.get_point().sequence {
            return;
        }
        let frame_index = self.undo.find_frame_after(sequence);
        let frame = self.undo.frames.drain(frame_index..).next();
        let frame = frame.filter(|frame| frame.counters.point.sequence == sequence);
        let frame = frame.unwrap_or_else(|| {
            panic!("cannot roll back to sequence {sequence}: a later batch is final")
        });
        while let Some(entry) = self.undo.entries.pop_after(frame.entry_count) {
            match entry {
                Entry::Cached(session) => self.state.revert_caching(session),
                Entry::Released(session) => {
                    let outcome = self.undo.released_outcomes.pop_back();
                    let outcome = outcome.expect("each release has recorded its outcome");
                    self.state.revert_release(session, outcome);
                }
                Entry::Changed => {
                    let change = self.undo.changes.pop_after(frame.change_count);
                    self.state
                        .revert_change(change.expect("each entry has recorded its change"));
                }
            }
        }
        self.state.state_machine.roll_back(frame.state_machine_mark);
        self.state.counters = frame.counters;
        self.state.work_shares = frame.work_shares;
    }

    /// Discards the undo entries of the executed batches through `sequence`.
    pub fn commit(&mut self, sequence: Sequence) {
        let frame_count = self.undo.find_frame_after(sequence);
        if frame_count == 0 {
            return;
        }
        self.undo.frames.drain(..frame_count);
        let frame = self
            .undo
            .frames
            .front()
            .copied()
            .unwrap_or_else(|| self.undo.create_frame(&self.state));
        self.undo.entries.discard_before(frame.entry_count);
        self.undo.changes.discard_before(frame.change_count);
        let final_count = (frame.released_count - self.undo.freed_count) as usize;
        self.undo
            .free_outcomes(final_count, &mut self.state.sessions.outcomes);
        self.state
            .state_machine
            .discard_undo(frame.state_machine_mark);
    }
}

impl<S: StateMachine> State<S> {
    fn revert_caching(&mut self, session: SessionIndex) {
        let outcome = self.sessions.pop_newest(session);
        self.clients
            .remove_cached(self.sessions[session].client, outcome);
        self.sessions.outcomes.free_outcome(outcome);
    }

    fn revert_release(&mut self, session: SessionIndex, outcome: CachedOutcome) {
        self.clients
            .add_cached(self.sessions[session].client, outcome);
        self.sessions.push_oldest(session, outcome);
    }

    fn revert_change(&mut self, change: Change) {
        match change {
            Change::SessionCreated => drop(self.pop_session()),
            Change::SessionClosed(index, session) => {
                self.push_session(*session);
                self.sessions.swap_with_last(index);
            }
            Change::SessionReopened {
                session,
                previous_epoch,
                previous_nonce,
            } => {
                self.sessions[session].epoch = previous_epoch;
                self.sessions[session].nonce = previous_nonce;
            }
            Change::ClosingRecorded(client, evicted) => {
                let closings = &mut self.clients[client].closings;
                closings.pop_closing(evicted.map(|closing| *closing));
            }
            Change::ClientRegistered => self.clients.pop_client(),
            Change::ClientRevoked(client) => {
                self.clients.set_revoked(client, false);
                self.apply_client_quotas(client);
            }
            Change::ClientKeyReplaced(client, previous) => {
                self.clients[client].registration.key = *previous
            }
            Change::ClientUpdated(client, previous) => {
                self.clients[client].state = *previous;
                self.apply_client_quotas(client);
            }
            Change::Configuration(previous) => {
                self.configuration = *previous;
                self.apply_firm_quotas();
            }
            Change::Approval(change) => self.approvals.revert_change(*change),
        }
    }
}
