//! Acquires the key's lease: at once if it belongs to this state directory, and otherwise once its holder is silent.
//!
//! Safety does not depend on the timeout. The book refuses every order of an earlier term.

use std::time::Duration;

use kestrel_book::{ClientTag, ExtendedOperation, Lease, OperationResult, RejectReason};
use kestrel_client::{Acknowledgement, ClientId, Cursor, SessionId};
use kestrel_protocol::codec;
use kestrel_protocol::ids::Position;
use kestrel_protocol::request::SessionError;
use rand::Rng;
use rand::rngs::StdRng;
use serde::{Deserialize, Serialize};

use super::ownership::OwnershipProbe;
use crate::config::RESERVED_SESSIONS;
use crate::link::{ClusterLink, LinkEvent};
use crate::store::{Header, Lineage};
use crate::{GatewayError, Store};

pub const CONTROL_SESSION: SessionId = SessionId(*RESERVED_SESSIONS.start());
/// The low half of the marker that begins a term. No FIX session has this id.
const TERM_MARKER_ID: u32 = *RESERVED_SESSIONS.end();
/// Time between two reads of a lease that another gateway holds.
const READ_INTERVAL: Duration = Duration::from_millis(500);

/// The content of the lease's note.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct LeaseNote {
    pub lineage: Lineage,
    /// A gateway without state learns the recent ClOrdIDs from the events after it.
    pub history_cursor: Option<Cursor>,
    /// The client to which the sessions have moved. No gateway takes over under this key any more.
    pub successor: Option<ClientId>,
    /// The holder has stopped, so a standby need not wait for its silence.
    pub is_released: bool,
    /// No trader has logged on to any session of the holder.
    pub is_unused: bool,
    /// No current state from another key, and none of release 0.1.0, has held the lease.
    pub lacks_moved_state: bool,
}

impl LeaseNote {
    /// Another program's note gives the default, which belongs to no state directory.
    fn from_lease(lease: &Lease) -> Self {
        let mut bytes = lease.note.as_bytes();
        let Ok((lineage, history_cursor)) = codec::decode_prefix(&mut bytes) else {
            return Self::default();
        };
        Self {
            lineage,
            history_cursor,
            // A note of release 0.2.0 ends before these.
            successor: codec::decode_prefix(&mut bytes).unwrap_or_default(),
            is_released: codec::decode_prefix(&mut bytes).unwrap_or_default(),
            is_unused: codec::decode_prefix(&mut bytes).unwrap_or_default(),
            lacks_moved_state: codec::decode_prefix(&mut bytes).unwrap_or_default(),
        }
    }

    pub fn to_tag(self) -> ClientTag {
        ClientTag::new(&codec::encode(&self)).expect("the note is shorter than a tag's limit")
    }
}

/// Returns whether no other state directory has held `lease` since `header` was written.
pub fn is_own_lease(lease: &Lease, header: &Header) -> bool {
    let lineage = LeaseNote::from_lease(lease).lineage;
    let is_holder = lineage.holder != 0
        && [header.lineage.holder, header.previous_holder].contains(&lineage.holder);
    // The term decreases only if the cluster has lost the end of its history.
    lease.term == 0
        || lease.term < header.term
        || is_holder && lineage.revision <= header.lineage.revision
}

/// Returns whether the sessions of the key with `lease` have moved to another key.
pub fn is_retired_lease(lease: &Lease) -> bool {
    LeaseNote::from_lease(lease).successor.is_some()
}

/// Returns whether the holder of `lease` has served no trader, so that a converted or moved state may take it at once.
pub fn is_unused_lease(lease: &Lease) -> bool {
    LeaseNote::from_lease(lease).is_unused
}

/// Returns whether only gateways that began with an empty directory have held `lease`, and none has retired its key.
pub fn is_lease_of_new_state(lease: &Lease) -> bool {
    LeaseNote::from_lease(lease).lacks_moved_state && !is_retired_lease(lease)
}

/// Returns the operation that begins the term after `lease`, for the state directory with `header`. With a
/// `successor`, it also retires the key.
pub fn create_acquisition(
    lease: &Lease,
    header: &Header,
    successor: Option<ClientId>,
) -> ExtendedOperation {
    let previous = LeaseNote::from_lease(lease);
    let note = LeaseNote {
        lineage: header.lineage,
        // Without one, every moved state would pass for one that returns to the retired key.
        history_cursor: (previous.history_cursor).or(successor.and(header.cursor)),
        successor,
        is_released: false,
        is_unused: false,
        ..previous
    };
    ExtendedOperation::AcquireLease {
        term: lease.term,
        renewal_count: lease.renewal_count,
        note: note.to_tag(),
    }
}

/// Returns the marker that precedes every event which `term` reports without PossResend. The holder of an earlier term
/// stops reading the stream at it.
pub fn create_term_marker(term: u64) -> ExtendedOperation {
    ExtendedOperation::Mark(term << u32::BITS | u64::from(TERM_MARKER_ID))
}

pub fn is_marker_of_later_term(value: u64, term: u64) -> bool {
    value as u32 == TERM_MARKER_ID && value >> u32::BITS > term
}

/// The candidates' sessions stay open, and an open one passes a full quota. This finds one in at most one round.
pub struct CandidateSession {
    pub id: SessionId,
    untried_count: u32,
}

impl CandidateSession {
    const FIRST_ID: u32 = *RESERVED_SESSIONS.start() + 1;
    const ID_COUNT: u32 = *RESERVED_SESSIONS.end() - *RESERVED_SESSIONS.start();

    pub fn draw(random: &mut impl Rng) -> Self {
        Self {
            id: SessionId(random.gen_range(Self::FIRST_ID..=*RESERVED_SESSIONS.end())),
            untried_count: Self::ID_COUNT - 1,
        }
    }

    /// Returns the session to try at once after this one has failed with `error`.
    pub fn find_next(&self, error: SessionError) -> Option<Self> {
        let is_over_quota = matches!(
            error,
            SessionError::OverQuota(_) | SessionError::TooManySessions
        );
        Some(Self {
            untried_count: self
                .untried_count
                .checked_sub(1)
                .filter(|_| is_over_quota)?,
            id: SessionId(Self::FIRST_ID + (self.id.0 - Self::FIRST_ID + 1) % Self::ID_COUNT),
        })
    }
}

enum Step {
    Closed {
        open_time: Duration,
    },
    Opening,
    Idle {
        read_time: Duration,
    },
    Reading,
    /// The next claim of the [`OwnershipProbe`] is due.
    Probing(ExtendedOperation),
    Claiming,
    /// The lease may be acquired once the header is durable, so that a restart recognizes it.
    Persisting(Lease),
    Acquiring {
        was_retired: bool,
    },
}

/// An acquired lease.
pub struct Term {
    pub number: u64,
    /// The position of the request that acquired the lease. Unlike `number`, it recurs under no other key, so it makes ExecIDs unique.
    pub position: Position,
    /// The key had been retired, so the state that comes back to it has all its reports.
    pub was_retired: bool,
    /// See [`LeaseNote::lacks_moved_state`].
    pub lacks_moved_state: bool,
    pub history_cursor: Option<Cursor>,
}

pub struct Election {
    client: ClientId,
    takeover_timeout: Duration,
    /// `None` between a failure and the next draw.
    session: Option<CandidateSession>,
    step: Step,
    /// The other holder's lease at the latest read.
    observed_lease: Option<Lease>,
    /// Counted in reads, so that an outage of the cluster does not count as the holder's silence.
    silent_time: Duration,
    /// An earlier read, which a Logon has caused, adds nothing to `silent_time`.
    periodic_read_time: Duration,
    has_seen_renewal: bool,
    /// A trader has sent a Logon since `observed_lease` was released.
    has_waiting_logon: bool,
    /// The client that has replaced the key, as of the latest read.
    successor: Option<ClientId>,
    /// The reads of the lease that have been answered.
    pub read_count: u64,
    pub probe: OwnershipProbe,
}

impl Election {
    pub fn new(client: ClientId, takeover_timeout: Duration, probe: OwnershipProbe) -> Self {
        Self {
            client,
            takeover_timeout,
            session: None,
            step: Step::Closed {
                open_time: Duration::ZERO,
            },
            observed_lease: None,
            silent_time: Duration::ZERO,
            periodic_read_time: Duration::ZERO,
            has_seen_renewal: false,
            has_waiting_logon: false,
            successor: None,
            read_count: 0,
            probe,
        }
    }

    /// Returns whether another gateway is known to be running.
    pub fn is_standby(&self) -> bool {
        self.is_key_replaced()
            || self.probe.is_every_name_denied()
            || self.has_seen_renewal
                && self.silent_time < self.takeover_timeout / 2
                && !self.is_lease_released()
    }

    pub fn is_lease_released(&self) -> bool {
        let lease = self.observed_lease.as_ref();
        lease.is_some_and(|lease| LeaseNote::from_lease(lease).is_released)
    }

    /// Reads the lease at once, and takes it if it is released. Without a Logon the timeout still applies, so that a
    /// restart of the holder keeps its sequences.
    pub fn handle_logon(&mut self) {
        self.has_waiting_logon = self.is_lease_released();
        if let Step::Idle { read_time } = &mut self.step {
            *read_time = Duration::ZERO;
        }
    }

    pub fn is_key_replaced(&self) -> bool {
        self.successor.is_some()
    }

    pub fn send_requests(
        &mut self,
        link: &mut impl ClusterLink,
        header: &Header,
        durable_header: &Header,
        random: &mut StdRng,
    ) {
        let (operation, next_step) = match &self.step {
            Step::Closed { open_time } if link.get_time() >= *open_time => {
                let session = self
                    .session
                    .get_or_insert_with(|| CandidateSession::draw(random));
                self.step = Step::Opening;
                return link.open_session(session.id, Acknowledgement::OnDelivery);
            }
            Step::Idle { read_time } if link.get_time() >= *read_time => {
                (ExtendedOperation::GetLease, Step::Reading)
            }
            Step::Probing(claim) => (claim.clone(), Step::Claiming),
            Step::Persisting(lease) if header.lineage == durable_header.lineage => {
                let was_retired = is_retired_lease(lease);
                (
                    create_acquisition(lease, header, None),
                    Step::Acquiring { was_retired },
                )
            }
            _ => return,
        };

        if let Some(session) = &self.session
            && link.submit_operation(session.id, &operation.encode(), 0)
        {
            self.step = next_step;
        }
    }

    /// Returns the session that replaces the current one at once, if `event` is a failure for which there is one.
    pub fn find_next_session(&self, event: &LinkEvent) -> Option<CandidateSession> {
        match (event, &self.session) {
            (&LinkEvent::Failed { session, error }, Some(own)) if session == own.id => {
                own.find_next(error)
            }
            _ => None,
        }
    }

    /// Returns the term once the lease is acquired.
    pub fn handle_event(
        &mut self,
        event: LinkEvent,
        now: Duration,
        store: &mut Store,
        random: &mut StdRng,
    ) -> Result<Option<Term>, GatewayError> {
        if let next @ Some(_) = self.find_next_session(&event) {
            self.session = next;
            self.step = Step::Closed { open_time: now };
            return Ok(None);
        }
        let own_id = self.session.as_ref().map(|session| session.id);
        match event {
            LinkEvent::Opened { session, .. } if Some(session) == own_id => {
                self.step = Step::Idle { read_time: now };
            }
            LinkEvent::Refused { session, limit, .. } if Some(session) == own_id => {
                tracing::warn!(%session, %limit, "cannot read the lease");
                let read_time = now + READ_INTERVAL;
                self.step = Step::Idle { read_time };
            }
            LinkEvent::Failed { session, error } if Some(session) == own_id => {
                GatewayError::check_key(error)?;
                tracing::warn!(%session, %error, "cannot read the lease");
                self.session = None;
                let open_time = now + READ_INTERVAL;
                self.step = Step::Closed { open_time };
            }
            LinkEvent::Completed {
                session, answer, ..
            } if Some(session) == own_id => {
                let step = std::mem::replace(&mut self.step, Step::Idle { read_time: now });
                let answer = answer.decode_answer();
                match (step, answer.result) {
                    (Step::Reading, OperationResult::Lease(lease)) => {
                        self.read_count += 1;
                        self.handle_lease(*lease, now, store, random)?;
                    }
                    (Step::Claiming, OperationResult::Rejected(RejectReason::StaleLease)) => {}
                    (Step::Claiming, result) => self.handle_claim(&result, now),
                    (Step::Acquiring { was_retired }, OperationResult::Lease(lease)) => {
                        return Ok(Some(begin_term(
                            &lease,
                            answer.position,
                            was_retired,
                            store,
                            random,
                        )));
                    }
                    _ => {}
                }
            }
            _ => {}
        }
        Ok(None)
    }

    fn handle_claim(&mut self, result: &OperationResult, now: Duration) {
        self.probe
            .handle_result(result, self.client, now + self.takeover_timeout);
        if self.probe.is_every_name_denied() {
            let read_time = now + READ_INTERVAL;
            self.step = Step::Idle { read_time };
        }
    }

    fn handle_lease(
        &mut self,
        lease: Lease,
        now: Duration,
        store: &mut Store,
        random: &mut StdRng,
    ) -> Result<(), GatewayError> {
        let note = LeaseNote::from_lease(&lease);
        let successor = note.successor.filter(|_| !is_returning_state(store, &note));
        let previous_successor = std::mem::replace(&mut self.successor, successor);
        if let Some(successor) = successor {
            if previous_successor.is_none() {
                tracing::error!(client = %self.client, %successor, "the key has been replaced; this gateway refuses logons until it is restarted with the successor as its client");
            }
            let read_time = now + READ_INTERVAL;
            self.step = Step::Idle { read_time };
            return Ok(());
        }

        if lease.term > 0 || store.header.client.is_some() {
            self.probe = OwnershipProbe::default();
        } else if let Some(claim) = self.probe.create_claim() {
            self.step = Step::Probing(claim);
            return Ok(());
        } else if self.probe.delays_acquisition(now) {
            let read_time = now + READ_INTERVAL;
            self.step = Step::Idle { read_time };
            return Ok(());
        }

        let is_foreign = !is_own_lease(&lease, &store.header);
        if is_foreign
            && store
                .iter_sessions()
                .any(|session| session.counters.has_untagged_orders)
        {
            // Only this state can report those orders. Like a moved one, it learns the rest from the notes.
            store.header.is_moved = true;
        } else if is_foreign && !has_precedence(store, &note) {
            self.observe_lease(&lease, now);
            // A state that has just come from another key knows ClOrdIDs that this key's events lack.
            if store.header.client.is_some() && (!store.header.is_moved || self.has_seen_renewal) {
                return Err(GatewayError::StaleState);
            }
            if self.silent_time < self.takeover_timeout && !self.has_waiting_logon {
                let read_time = self.periodic_read_time;
                self.step = Step::Idle { read_time };
                return Ok(());
            }
            tracing::warn!(
                term = lease.term,
                is_released = self.is_lease_released(),
                "the holder of the lease is silent; taking over"
            );
        }

        store.header.client = Some(self.client);
        if store.header.lineage.holder == 0 {
            store.header.lineage.holder = draw_holder(random);
        }
        self.step = Step::Persisting(lease);
        Ok(())
    }

    fn observe_lease(&mut self, lease: &Lease, now: Duration) {
        match self.observed_lease.replace(lease.clone()) {
            None => tracing::info!(
                term = lease.term,
                "another state directory holds the lease; waiting as a standby"
            ),
            Some(previous) if previous == *lease && now < self.periodic_read_time => return,
            Some(previous) if previous == *lease => self.silent_time += READ_INTERVAL,
            Some(_) => {
                self.silent_time = Duration::ZERO;
                self.has_seen_renewal = true;
                self.has_waiting_logon = false;
            }
        }
        self.periodic_read_time = now + READ_INTERVAL;
    }
}

/// Returns whether `store` has just come from another key, and the holder of `note` has started without it. A stale copy
/// that moves after the current state has no precedence.
fn has_precedence(store: &Store, note: &LeaseNote) -> bool {
    store.header.is_moved
        && (note.is_unused && !is_move_stale(store) || note.lacks_moved_state)
        && store
            .iter_sessions()
            .any(|session| session.counters.may_have_reports())
}

fn is_move_stale(store: &Store) -> bool {
    store
        .iter_sessions()
        .any(|session| session.counters.is_move_stale)
}

/// Returns whether `store` has moved to the key of `note` from a later key. A copy from an earlier key has moved too.
fn is_returning_state(store: &Store, note: &LeaseNote) -> bool {
    let mut sessions = store.iter_sessions();
    store.header.is_moved
        && sessions.any(|session| Some(session.counters.move_cursor) > note.history_cursor)
}

fn draw_holder(random: &mut StdRng) -> u64 {
    random.gen_range(1..=u64::MAX)
}

/// Changes the holder, so that a copy of the directory from before this term no longer passes as its owner.
fn begin_term(
    lease: &Lease,
    position: Position,
    was_retired: bool,
    store: &mut Store,
    random: &mut StdRng,
) -> Term {
    let is_move_stale = is_move_stale(store);
    // A moved or a converted state has had a Logon before its first term.
    let is_imported = store.header.is_moved
        || store.header.term == 0
            && store
                .iter_sessions()
                .any(|session| session.counters.has_logged_on);
    let header = &mut store.header;
    tracing::info!(term = lease.term, "acquired the lease");
    header.term = lease.term;
    header.previous_holder = header.lineage.holder;
    header.lineage.holder = draw_holder(random);
    Term {
        number: lease.term,
        lacks_moved_state: (!is_imported || is_move_stale)
            && (lease.term == 1 || LeaseNote::from_lease(lease).lacks_moved_state),
        position,
        was_retired,
        history_cursor: LeaseNote::from_lease(lease).history_cursor,
    }
}
