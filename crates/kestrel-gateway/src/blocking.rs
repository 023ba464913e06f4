//! Blocking calls on a [`ClusterLink`], for the work that precedes the first logon: an upgrade or a change of key.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_book::{
    ClientTag, Event, EventKind, ExtendedOperation, Lease, OperationResult, RejectReason,
};
use kestrel_client::{Acknowledgement, ClientId, Cursor, RequestNumber, SessionId, Start};
use kestrel_protocol::ids::Epoch;
use kestrel_protocol::request::SessionError;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::GatewayError;
use crate::encoded::Answer;
use crate::link::{ClusterLink, LinkEvent};
use crate::trading::CandidateSession;

/// The link wakes by itself for its own deadlines.
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
const IN_FLIGHT_OPERATIONS_MAX: usize = 256;

/// What a session held when it was opened.
#[derive(Default)]
pub struct OpenedSession {
    /// The results that no process had acknowledged.
    pub recovered: BTreeMap<RequestNumber, Option<Answer>>,
    pub next_number: RequestNumber,
    pub epoch: Epoch,
}

/// The client's events from a cursor until now.
#[derive(Default)]
pub struct CaughtUpEvents {
    pub events: Vec<(Cursor, Event)>,
    pub end_cursor: Cursor,
    /// Some of the events were not available.
    pub has_gap: bool,
}

/// Its calls wait for as long as the cluster has no quorum.
pub struct BlockingLink<L> {
    link: L,
    pub client: ClientId,
    control_session: SessionId,
    random: StdRng,
}

impl<L: ClusterLink> BlockingLink<L> {
    /// `link` has the key of `client`.
    pub fn open(link: L, client: ClientId) -> Result<Self, GatewayError> {
        // The clock gives each process other values, and a simulated one makes them repeatable.
        let mut random = StdRng::seed_from_u64(link.get_wall_time().0);
        let mut session = CandidateSession::draw(&mut random);
        let mut link = Self {
            link,
            client,
            control_session: session.id,
            random,
        };
        loop {
            match link.open_sessions(&[session.id], Acknowledgement::OnDelivery) {
                Err(GatewayError::Session { error, .. })
                    if let Some(next) = session.find_next(error) =>
                {
                    session = next
                }
                result => return result.map(|_| link),
            }
            link.control_session = session.id;
        }
    }

    pub fn get_link(&self) -> &L {
        &self.link
    }

    fn poll_events(&mut self) -> Result<Vec<LinkEvent>, GatewayError> {
        let events = self.link.poll_events(POLL_TIMEOUT, true)?;
        for event in &events {
            if let LinkEvent::Failed { session, error } = *event {
                GatewayError::check_key(error)?;
                return Err(GatewayError::Session { session, error });
            } else if let LinkEvent::Refused { session, limit, .. } = *event {
                let error = SessionError::OverQuota(limit);
                return Err(GatewayError::Session { session, error });
            } else if let LinkEvent::PredecessorRefused {
                client,
                lacks_label_key,
            } = *event
            {
                return Err(if lacks_label_key {
                    GatewayError::MissingLabelKey(client)
                } else {
                    GatewayError::NotSuccessor {
                        old_client: client,
                        new_client: self.client,
                    }
                });
            }
        }
        Ok(events)
    }

    pub fn open_sessions(
        &mut self,
        ids: &[SessionId],
        acknowledgement: Acknowledgement,
    ) -> Result<BTreeMap<SessionId, OpenedSession>, GatewayError> {
        for &id in ids {
            self.link.open_session(id, acknowledgement);
        }

        let mut sessions = BTreeMap::<SessionId, OpenedSession>::new();
        let mut opened_count = 0;
        while opened_count < ids.len() {
            for event in self.poll_events()? {
                match event {
                    LinkEvent::Recovered {
                        session,
                        number,
                        answer,
                    } => {
                        sessions
                            .entry(session)
                            .or_default()
                            .recovered
                            .insert(number, answer);
                    }
                    LinkEvent::Opened {
                        session,
                        next_number,
                        epoch,
                    } => {
                        let opened = sessions.entry(session).or_default();
                        opened.next_number = next_number;
                        opened.epoch = epoch;
                        opened_count += 1;
                    }
                    _ => {}
                }
            }
        }
        Ok(sessions)
    }

    /// `session` must be open.
    pub fn execute_operation(
        &mut self,
        session: SessionId,
        operation: &[u8],
    ) -> Result<OperationResult, GatewayError> {
        Ok(self.execute_operations(session, &[operation])?.remove(0))
    }

    /// Returns the results in the order of `operations`.
    pub fn execute_operations(
        &mut self,
        session: SessionId,
        operations: &[impl AsRef<[u8]>],
    ) -> Result<Vec<OperationResult>, GatewayError> {
        let mut results = Vec::new();
        for chunk in operations.chunks(IN_FLIGHT_OPERATIONS_MAX) {
            for operation in chunk {
                let is_submitted = self.link.submit_operation(session, operation.as_ref(), 0);
                assert!(is_submitted, "the session is open, and has few requests");
            }
            let expected_count = results.len() + chunk.len();
            while results.len() < expected_count {
                for event in self.poll_events()? {
                    if let LinkEvent::Completed { answer, .. } = event {
                        results.push(answer.decode_answer().result);
                    }
                }
            }
        }
        Ok(results)
    }

    pub fn execute_control(
        &mut self,
        operation: &ExtendedOperation,
    ) -> Result<OperationResult, GatewayError> {
        self.execute_operation(self.control_session, &operation.encode())
    }

    pub fn read_lease(&mut self) -> Result<Lease, GatewayError> {
        match self.execute_control(&ExtendedOperation::GetLease)? {
            OperationResult::Lease(lease) => Ok(*lease),
            result => unreachable!("GetLease got {result:?}"),
        }
    }

    /// Writes the note of `session` in whichever term the lease has.
    pub fn write_note(
        &mut self,
        session: SessionId,
        note: &ClientTag,
    ) -> Result<OperationResult, GatewayError> {
        loop {
            let (term, note) = (self.read_lease()?.term, note.clone());
            match self.execute_control(&ExtendedOperation::SetNote {
                term,
                session,
                note,
            })? {
                OperationResult::Rejected(RejectReason::StaleLease) => {}
                result => return Ok(result),
            }
        }
    }

    /// Returns the events of the revoked client `predecessor` from `cursor` until now.
    pub fn read_predecessor_events(
        &mut self,
        predecessor: ClientId,
        cursor: Cursor,
    ) -> Result<CaughtUpEvents, GatewayError> {
        // A revoked client can send no marker, so the reply to this client's marker gives the end.
        self.send_marker()?;
        let reply_cursor = self.link.get_reply_cursor();
        self.link.subscribe_to_predecessor(predecessor, cursor);
        let mut caught_up = self.read_subscription(cursor, |cursor| cursor >= reply_cursor)?;
        let last_cursor = caught_up.events.last().map(|(cursor, _)| cursor);
        caught_up.end_cursor = last_cursor.map_or(cursor, |cursor| cursor.next());
        Ok(caught_up)
    }

    /// Returns where this client's copies continue those of the revoked client `predecessor`, whose last event is at
    /// `last_cursor`. The revocation can lie within that batch, and the events of each client have their own indexes.
    pub fn find_next_copy(
        &mut self,
        predecessor: ClientId,
        last_cursor: Cursor,
    ) -> Result<Cursor, GatewayError> {
        let start = Cursor {
            index: 0,
            ..last_cursor
        };
        let is_later_batch = |cursor: Cursor| cursor.sequence > start.sequence;
        self.link.subscribe_to_predecessor(predecessor, start);
        let old_events = self.read_subscription(start, is_later_batch)?.events;
        self.link.set_subscription(Some(Start::At(start)));
        let new_events = self.read_subscription(start, is_later_batch)?.events;

        let mut old_events = old_events.iter().map(|(_, event)| event);
        let last_copy = old_events.rfind(|event| matches!(event.kind, EventKind::DropCopy(_)));
        let shared = new_events
            .iter()
            .find(|(_, event)| Some(event) == last_copy);
        Ok(shared.map_or(start, |(cursor, _)| cursor.next()))
    }

    /// Reads the subscription from `start` until `is_end` holds for its cursor, and ends it.
    fn read_subscription(
        &mut self,
        start: Cursor,
        is_end: impl Fn(Cursor) -> bool,
    ) -> Result<CaughtUpEvents, GatewayError> {
        let mut caught_up = CaughtUpEvents {
            end_cursor: start,
            ..CaughtUpEvents::default()
        };
        while !is_end(caught_up.end_cursor) {
            for event in self.poll_events()? {
                caught_up.has_gap |= matches!(event, LinkEvent::Gap { .. });
                if let LinkEvent::Events { events, cursor } = event {
                    caught_up.events.extend(events.iter_events());
                    caught_up.end_cursor = cursor;
                }
            }
        }
        self.link.set_subscription(None);
        Ok(caught_up)
    }

    /// Returns the events from `cursor` through those of every request that has completed.
    pub fn read_events(&mut self, cursor: Cursor) -> Result<CaughtUpEvents, GatewayError> {
        let mut marker = self.send_marker()?;
        let mut caught_up = CaughtUpEvents::default();
        self.link.set_subscription(Some(Start::At(cursor)));
        loop {
            for event in self.poll_events()? {
                match event {
                    LinkEvent::Events { events, .. } => {
                        for (cursor, event) in events.iter_events() {
                            if event.kind == EventKind::Marker(marker) {
                                self.link.set_subscription(None);
                                caught_up.end_cursor = cursor;
                                return Ok(caught_up);
                            }
                            caught_up.events.push((cursor, event));
                        }
                    }
                    // The gap may hold the marker.
                    LinkEvent::Gap { resume } => {
                        caught_up.has_gap = true;
                        self.link.set_subscription(None);
                        marker = self.send_marker()?;
                        self.link.set_subscription(Some(Start::At(resume)));
                    }
                    _ => {}
                }
            }
        }
    }

    fn send_marker(&mut self) -> Result<u64, GatewayError> {
        let value = self.random.r#gen();
        self.execute_control(&ExtendedOperation::Mark(value))?;
        Ok(value)
    }
}
