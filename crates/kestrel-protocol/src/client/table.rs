//! All sessions of one client, and the order in which they transmit.

mod confirmation;
mod outcomes;

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;

use super::flight::EnvelopeIndex;
use super::session::{Entry, Phase, Session, Slot};
use super::{Acknowledgement, Command, Path, Receipt, RequestOptions, SubmitError};
use crate::cluster::Limits;
use crate::envelope::{ENVELOPE_BYTES_MAX, ENVELOPE_OVERHEAD_BYTES};
use crate::ids::{Epoch, RequestNumber, SessionId};
use crate::request::OPERATION_BYTES_MAX;
use crate::session_key::{SessionKey, SessionSpace};

/// An envelope takes no further request at this size. 64 bytes cover a request's fields other than its operation.
const BODY_BYTES_FULL: usize =
    ENVELOPE_BYTES_MAX - ENVELOPE_OVERHEAD_BYTES - OPERATION_BYTES_MAX - 64;
/// Requests that a session sends before the next session's turn, so that a busy one cannot starve the others.
const REQUESTS_PER_TURN: usize = 128;
/// Sessions with priority that add a request to one probe.
const PROBED_PRIORITY_SESSIONS_MAX: usize = 64;

/// The content of an envelope under construction.
#[derive(Default)]
pub(super) struct Draft {
    pub index: EnvelopeIndex,
    pub body: Vec<u8>,
    /// It takes no further request at this size, even if an envelope could hold more.
    pub body_bytes_max: usize,
    /// The same, once it has a request that the backups must get too.
    pub watched_bytes_max: usize,
    pub entries: Vec<Entry>,
    pub needs_receipt: bool,
    pub needs_watch: bool,
}

/// The evidence with which an envelope completed.
pub(super) struct Evidence {
    pub envelope: EnvelopeIndex,
    pub path: Path,
    pub receipt: Option<Box<Receipt>>,
}

pub(super) struct SessionTable {
    limits: Limits,
    /// The nonce of the latest attempt to open a session. It begins at a random value.
    open_nonce: u64,
    sessions: Vec<Session>,
    /// The sessions that are not closed. Used for lookups only, so its order has no effect.
    indexes: HashMap<SessionKey, u32>,
    /// The records of closed sessions, which the next ones reuse.
    free_indexes: Vec<u32>,
    send_queue: VecDeque<u32>,
    /// The send queue of the sessions with priority.
    priority_queue: VecDeque<u32>,
    /// Sessions whose next request would exceed `results_per_client_max`.
    capped_queue: Vec<u32>,
    /// Sessions with an untransmitted acknowledgement, and since when.
    acknowledgement_queue: VecDeque<(Duration, u32)>,
    /// The time of the latest input, for `acknowledgement_queue`.
    pub now: Duration,
    /// Slots of all sessions.
    backlog: usize,
    /// Sum of [`Session::get_cached_count`].
    cached_count: u64,
    /// Sum of [`Session::get_held_count`].
    held_count: u64,
    /// The replicas have deferred a request since the cap was reached, so the requests in flight may never complete.
    is_deferred_at_cap: bool,
}

impl SessionTable {
    pub fn new(limits: Limits, open_nonce: u64) -> Self {
        Self {
            limits,
            open_nonce,
            sessions: Vec::new(),
            indexes: HashMap::default(),
            free_indexes: Vec::new(),
            send_queue: VecDeque::new(),
            priority_queue: VecDeque::new(),
            capped_queue: Vec::new(),
            acknowledgement_queue: VecDeque::new(),
            now: Duration::ZERO,
            backlog: 0,
            cached_count: 0,
            held_count: 0,
            is_deferred_at_cap: false,
        }
    }

    /// Returns the token of an unfinished request.
    pub fn find_token(&mut self, entry: Entry) -> Option<u64> {
        let slot = self.sessions[entry.session_index as usize].get_slot(entry.number)?;
        Some(slot.token)
    }

    pub fn get_backlog(&self) -> usize {
        self.backlog
    }

    /// Applies the limits of a later configuration, whose windows are at least as large.
    pub fn set_limits(&mut self, limits: Limits) {
        self.limits = limits;
    }

    pub fn has_queued_sessions(&self) -> bool {
        !self.send_queue.is_empty() || !self.priority_queue.is_empty()
    }

    fn enqueue_session(&mut self, index: u32) {
        if self.sessions[index as usize].has_priority {
            self.priority_queue.push_back(index);
        } else {
            self.send_queue.push_back(index);
        }
    }

    pub fn prioritize_session(&mut self, key: SessionKey) {
        let Some(&index) = self.indexes.get(&key) else {
            return;
        };
        self.sessions[index as usize].has_priority = true;
        if self.send_queue.pop_back_if(|last| *last == index).is_some() {
            self.enqueue_session(index);
        }
    }

    /// Puts the session into the queues that its state calls for.
    fn schedule_session(&mut self, index: u32) {
        let session = &mut self.sessions[index as usize];
        if !session.is_queued
            && (session.needs_control || session.has_sendable_request(self.limits.session_window))
        {
            session.is_queued = true;
            self.enqueue_session(index);
        }
        let session = &mut self.sessions[index as usize];
        let is_unscheduled = session.scheduled_acknowledgement.is_none() && !session.needs_control;
        if is_unscheduled && session.has_unsent_acknowledgement() {
            session.scheduled_acknowledgement = Some(session.acknowledged);
            self.acknowledgement_queue.push_back((self.now, index));
        }
    }

    /// Like [`Self::schedule_session`], for a session whose next transmission the per-client cap does not restrict.
    fn schedule_uncapped(&mut self, index: u32) {
        if let Some(position) = self.capped_queue.iter().position(|capped| *capped == index) {
            self.capped_queue.remove(position);
            self.enqueue_session(index);
        }
        self.schedule_session(index);
    }

    /// Returns the index of a new record for `key`, unless the session exists.
    fn add_session(&mut self, key: SessionKey, acknowledgement: Acknowledgement) -> Option<u32> {
        if self.indexes.contains_key(&key) {
            return None;
        }
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            self.sessions.push(Session::new(key));
            self.sessions.len() as u32 - 1
        });
        self.indexes.insert(key, index);

        let session = &mut self.sessions[index as usize];
        session.key = key;
        // A space without state holds no results, so none must count toward a window.
        session.acknowledgement = if key.space.has_state() {
            acknowledgement
        } else {
            Acknowledgement::OnDelivery
        };
        session.has_priority = key.space == SessionSpace::Lease;
        Some(index)
    }

    pub fn open_session(&mut self, key: SessionKey, acknowledgement: Acknowledgement) {
        let Some(index) = self.add_session(key, acknowledgement) else {
            return;
        };
        self.open_nonce = self.open_nonce.wrapping_add(1);

        let session = &mut self.sessions[index as usize];
        session.nonce = self.open_nonce;
        session.request_open(Epoch(0), 0);
        self.schedule_uncapped(index);
    }

    pub fn open_continuation(&mut self, id: SessionId) -> Result<(), SubmitError> {
        let not_open = SubmitError::SessionNotOpen(id);
        let (_, continued) = self.find_open(id.into()).ok_or(not_open)?;
        let (epoch, number) = (continued.epoch, continued.get_next_number());

        let key = SessionSpace::Continuation.to_key(id);
        self.add_session(key, Acknowledgement::OnDelivery);
        let session = &mut self.sessions[self.indexes[&key] as usize];
        session.phase = Phase::Open;
        session.epoch = epoch;
        session.continued_number = Some(number);
        session.generation = session.generation.wrapping_add(1);
        Ok(())
    }

    pub fn close_session(&mut self, key: SessionKey) -> Result<(), SubmitError> {
        let (index, session) = self
            .find_open(key)
            .ok_or(SubmitError::SessionNotOpen(key.id))?;
        session.phase = Phase::Closing;
        session.needs_control |= session.slots.is_empty();
        self.schedule_uncapped(index);
        Ok(())
    }

    /// Returns the session if it is open or closing.
    fn find_open(&mut self, key: SessionKey) -> Option<(u32, &mut Session)> {
        let index = *self.indexes.get(&key)?;
        Some((index, &mut self.sessions[index as usize]))
            .filter(|(_, session)| matches!(session.phase, Phase::Open | Phase::Closing))
    }

    pub fn submit(
        &mut self,
        key: SessionKey,
        command: Command<'_>,
    ) -> Result<RequestNumber, SubmitError> {
        let open = self
            .find_open(key)
            .filter(|(_, session)| session.phase == Phase::Open);
        let (index, session) = open.ok_or(SubmitError::SessionNotOpen(key.id))?;
        let number = RequestNumber(session.get_next_number());
        let Command {
            operation,
            token,
            options,
        } = command;
        session.slots.push_back(Slot {
            operation: smallvec::SmallVec::from_slice(operation),
            token,
            options,
            ..Slot::default()
        });
        self.backlog += 1;
        self.schedule_session(index);
        Ok(number)
    }

    pub fn void(&mut self, key: SessionKey, number: RequestNumber) {
        if let Some((index, session)) = self.find_open(key)
            && let Some(slot) = session.get_slot(number.0).filter(|slot| !slot.is_void)
        {
            slot.is_void = true;
            session.rewind_to(number.0);
            self.schedule_uncapped(index);
        }
    }

    pub fn rewrite_unsent_requests(
        &mut self,
        key: SessionKey,
        first: RequestNumber,
        rewrite: impl Fn(&mut [u8], &mut RequestOptions),
    ) {
        if let Some((_, session)) = self.find_open(key) {
            let skipped_count = first.0.saturating_sub(session.first_number) as usize;
            for slot in session
                .slots
                .iter_mut()
                .skip(skipped_count)
                .filter(|slot| slot.envelope == 0)
            {
                rewrite(&mut slot.operation, &mut slot.options);
            }
        }
    }

    pub fn acknowledge(&mut self, key: SessionKey, through: RequestNumber) {
        if let Some((index, session)) = self.find_open(key) {
            let through = through.0.min(session.first_number - 1);
            let released_count = through.saturating_sub(session.acknowledged);
            session.acknowledged += released_count;
            self.held_count -= released_count;
            self.schedule_session(index);
        }
    }

    pub fn stop_implicit_acknowledgement(&mut self) {
        self.sessions
            .iter_mut()
            .for_each(|session| session.acknowledgement = Acknowledgement::Explicit);
    }

    /// Returns when the oldest untransmitted acknowledgement was queued.
    pub fn get_oldest_acknowledgement(&self) -> Option<Duration> {
        self.acknowledgement_queue
            .front()
            .map(|(queued_at, _)| *queued_at)
    }

    /// Returns whether the replicas' cache is so full that acknowledgements must not wait.
    pub fn is_near_cap(&self) -> bool {
        self.cached_count * 4 >= u64::from(self.limits.results_per_client_max) * 3
    }

    /// Sends the acknowledgements that were queued by `cutoff` and that no request has carried since. Without a
    /// `cutoff`, it sends all.
    pub fn flush_acknowledgements(&mut self, cutoff: Option<Duration>) {
        for _ in 0..self.acknowledgement_queue.len() {
            let is_due = |(queued_at, _): &mut (Duration, u32)| {
                cutoff.is_none_or(|cutoff| *queued_at <= cutoff)
            };
            let Some((_, index)) = self.acknowledgement_queue.pop_front_if(is_due) else {
                return;
            };
            let session = &mut self.sessions[index as usize];
            let scheduled = session
                .scheduled_acknowledgement
                .take()
                .filter(|_| cutoff.is_some());
            if session.acknowledged_sent < scheduled.unwrap_or(u64::MAX).min(session.acknowledged) {
                session.needs_control = true;
                self.schedule_uncapped(index);
            } else {
                self.schedule_session(index);
            }
        }
    }

    fn append_request(&mut self, index: u32, number: u64, draft: &mut Draft) {
        let session = &mut self.sessions[index as usize];
        self.cached_count -= session.get_cached_count();
        session.encode_request(number, draft.index, &mut draft.body);
        self.cached_count += session.get_cached_count();
        draft.needs_watch |= std::mem::take(&mut session.needs_watch);
        if session
            .get_slot(number)
            .is_some_and(|slot| slot.needs_receipt())
        {
            draft.needs_receipt = true;
            Receipt::append_rules_probe(&mut draft.body);
        }
        draft.entries.push(Entry {
            session_index: index,
            generation: session.generation,
            number,
            first_number: session.first_number,
        });
    }

    /// Returns whether requests must wait while the replicas hold `cached_count` results. If the application holds
    /// all of `results_per_client_max`, no completion makes room. Requests are then sent, and the replicas execute the
    /// cancels and refuse the others.
    fn is_capped(&self, cached_count: u64) -> bool {
        let count_max = u64::from(self.limits.results_per_client_max);
        cached_count >= count_max && self.held_count < count_max
    }

    /// Returns whether request `number` of the session must wait for the per-client cap.
    fn exceeds_cap(&self, session: &Session, number: u64) -> bool {
        if !session.key.space.has_state() {
            return false;
        }
        // The replicas always have room for one result of a session that has none.
        if number == session.acknowledged + 1 && (session.has_priority || self.is_deferred_at_cap) {
            return false;
        }
        let released_count = session.acknowledged - session.acknowledged_sent;
        number > session.sent_through && self.is_capped(self.cached_count - released_count)
    }

    /// Fills `draft` from the queued sessions in turn. A request that needs a receipt gets an envelope of its own,
    /// because a receipt discloses its whole envelope.
    pub fn fill_envelope(&mut self, draft: &mut Draft) {
        let bytes_max = BODY_BYTES_FULL.min(draft.body_bytes_max);
        // The other sessions keep half, because their acknowledgements may have to make room for the sessions with priority.
        let priority_bytes_max = if self.send_queue.is_empty() {
            bytes_max
        } else {
            bytes_max.div_ceil(2)
        };
        while let Some(&index) = self.priority_queue.front()
            && self.append_turn(index, priority_bytes_max, draft)
        {
            self.priority_queue.pop_front();
            self.end_turn(index);
        }
        while let Some(&index) = self.send_queue.front()
            && self.append_turn(index, bytes_max, draft)
        {
            self.send_queue.pop_front();
            self.end_turn(index);
        }
    }

    /// Appends requests of one session until `draft` has `bytes_max`. Returns false if the session keeps its turn for the next
    /// envelope.
    fn append_turn(&mut self, index: u32, bytes_max: usize, draft: &mut Draft) -> bool {
        for request_count in 0..REQUESTS_PER_TURN {
            // A full envelope ends the turn. Otherwise a request that gets "retry later" stays first for ever,
            // ahead of the acknowledgements that would make room for it.
            let session = &self.sessions[index as usize];
            let is_watched = draft.needs_watch || session.needs_watch;
            if draft.needs_receipt
                || draft.body.len() >= bytes_max
                || (is_watched && draft.body.len() >= draft.watched_bytes_max)
            {
                return request_count > 0;
            }
            let cursor = session.cursor;
            if session.has_sendable_request(self.limits.session_window)
                && !self.exceeds_cap(session, cursor)
            {
                let slot = &session.slots[(cursor - session.first_number) as usize];
                if slot.needs_receipt() && !draft.entries.is_empty() {
                    return false;
                }
                self.append_request(index, cursor, draft);
            } else if session.needs_control {
                self.append_request(index, Entry::CONTROL, draft);
            } else {
                break;
            }
        }
        true
    }

    fn end_turn(&mut self, index: u32) {
        let session = &self.sessions[index as usize];
        if !session.has_sendable_request(self.limits.session_window) {
            self.sessions[index as usize].is_queued = false;
        } else if self.exceeds_cap(session, session.cursor) {
            self.capped_queue.push(index);
        } else {
            self.enqueue_session(index);
        }
    }

    /// Lets the sessions that wait for the per-client cap send again, if there is room.
    pub fn release_capped(&mut self) {
        if !self.is_capped(self.cached_count) {
            self.is_deferred_at_cap = false;
            self.enqueue_capped();
        }
    }

    /// Handles "retry later" in the log. A quota below `results_per_client_max` can defer requests without end.
    fn note_deferral(&mut self) {
        if !std::mem::replace(&mut self.is_deferred_at_cap, true) {
            self.enqueue_capped();
        }
    }

    fn enqueue_capped(&mut self) {
        for index in std::mem::take(&mut self.capped_queue) {
            self.enqueue_session(index);
        }
    }

    /// Puts one request into `draft`: the first unfinished one of the session of `entry`, or else of the session that
    /// is next to send. It is next in its session, so the backups can time the primary on it. One request of each
    /// queued session with priority follows it.
    pub fn fill_probe(&mut self, entry: Option<Entry>, draft: &mut Draft) {
        let probed_index = entry
            .map(|entry| entry.session_index)
            .or(self.send_queue.front().copied());
        if let Some(index) = probed_index {
            self.append_first_request(index, draft);
        }

        let session_count = self.priority_queue.len().min(PROBED_PRIORITY_SESSIONS_MAX);
        for _ in 0..session_count {
            let index = self.priority_queue[0];
            self.priority_queue.rotate_left(1);
            let first_slot = self.sessions[index as usize].slots.front();
            let is_exclusive = draft.needs_receipt || first_slot.is_some_and(Slot::needs_receipt);
            if Some(index) != probed_index && (draft.entries.is_empty() || !is_exclusive) {
                self.append_first_request(index, draft);
            }
        }
    }

    fn append_first_request(&mut self, index: u32, draft: &mut Draft) {
        let session = &self.sessions[index as usize];
        let number = session.first_number;
        let is_sendable =
            number < session.cursor || session.has_sendable_request(self.limits.session_window);
        let number = if is_sendable && !self.exceeds_cap(session, number) {
            number
        } else {
            Entry::CONTROL
        };
        self.append_request(index, number, draft);
    }

    /// Schedules a request of `envelope`, and those after it, for retransmission, unless a later envelope holds it.
    pub fn handle_loss(&mut self, entry: Entry, envelope: EnvelopeIndex, needs_watch: bool) {
        self.go_back(entry, envelope, entry.number, needs_watch);
    }

    fn go_back(&mut self, entry: Entry, envelope: EnvelopeIndex, number: u64, needs_watch: bool) {
        let session = &mut self.sessions[entry.session_index as usize];
        if !session.is_current(entry) {
            return;
        }
        if entry.number == Entry::CONTROL {
            session.needs_control = true;
        } else if entry.number < session.cursor
            && session.get_slot(entry.number).is_some_and(|pending| {
                pending.envelope == envelope && pending.early_result.is_none()
            })
        {
            session.rewind_to(number);
        } else {
            return;
        }
        session.needs_watch |= needs_watch;
        self.schedule_uncapped(entry.session_index);
    }
}
