//! Blocking calls on a [`ClusterLink`], for the work that precedes the first logon: an upgrade or a change of key.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_book::{Event, EventKind, ExtendedOperation, Lease, OperationResult};
use kestrel_client::{Acknowledgement, Cursor, RequestNumber, SessionId, Start};
use kestrel_protocol::request::SessionError;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::GatewayError;
use crate::link::{Answer, ClusterLink, LinkEvent};
use crate::trading::draw_candidate_session;

/// The link wakes by itself for its own deadlines.
const POLL_TIMEOUT: Duration = Duration::from_secs(1);

/// What a session held when it was opened.
#[derive(Default)]
pub struct OpenedSession {
    /// The results that no process had acknowledged.
    pub recovered: BTreeMap<RequestNumber, Option<Answer>>,
    pub next_number: RequestNumber,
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
    control_session: SessionId,
    random: StdRng,
}

impl<L: ClusterLink> BlockingLink<L> {
    pub fn open(link: L) -> Result<Self, GatewayError> {
        // The clock gives each process other values, and a simulated one makes them repeatable.
        let mut random = StdRng::seed_from_u64(link.get_wall_time().0);
        let control_session = draw_candidate_session(&mut random);
        let mut link = Self {
            link,
            control_session,
            random,
        };
        link.open_sessions(&[control_session], Acknowledgement::OnDelivery)?;
        Ok(link)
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
                    } => {
                        sessions.entry(session).or_default().next_number = next_number;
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
        let is_submitted = self.link.submit_operation(session, operation, 0);
        assert!(
            is_submitted,
            "the session is open, and has no other request"
        );
        loop {
            for event in self.poll_events()? {
                if let LinkEvent::Completed { answer, .. } = event {
                    return Ok(answer.result);
                }
            }
        }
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

    /// Returns the events from `cursor` through those of every request that has completed.
    pub fn read_events(&mut self, cursor: Cursor) -> Result<CaughtUpEvents, GatewayError> {
        let mut marker = self.send_marker()?;
        let mut caught_up = CaughtUpEvents::default();
        self.link.set_subscription(Some(Start::At(cursor)));
        loop {
            for event in self.poll_events()? {
                match event {
                    LinkEvent::Events { events, .. } => {
                        for (cursor, event) in events {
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
