//! The cluster session in which the holder of the lease sends everything but orders.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_book::ExtendedOperation;
use kestrel_client::{Acknowledgement, Cursor, SessionId};
use kestrel_protocol::ids::Epoch;
use kestrel_protocol::request::SessionError;

use super::election::CONTROL_SESSION;
use crate::link::ClusterLink;

/// It leaves most of the library's backlog to the orders.
const SUBMITTED_OPERATIONS_MAX: usize = 4096;
const RETRY_DELAY_MIN: Duration = Duration::from_millis(50);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(10);
/// After a refusal at a limit. A longer silence of the control session would count as an outage of the cluster.
const LIMIT_RETRY_DELAY_MAX: Duration = Duration::from_secs(1);

/// Returns whether `error` refuses a session until an operator acts.
pub fn is_lasting_refusal(error: SessionError) -> bool {
    matches!(
        error,
        SessionError::Suspended | SessionError::OverQuota(_) | SessionError::TooManySessions
    )
}

/// Keeps one cluster session open, and backs off while it keeps failing.
pub struct SessionOpener {
    id: SessionId,
    state: OpenerState,
    retry_delay: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum OpenerState {
    Closed { open_time: Duration },
    Opening,
    Open { since: Duration },
}

impl SessionOpener {
    pub fn new(id: SessionId) -> Self {
        Self {
            id,
            state: OpenerState::Closed {
                open_time: Duration::ZERO,
            },
            retry_delay: RETRY_DELAY_MIN,
        }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.state, OpenerState::Open { .. })
    }

    pub fn open_if_due(&mut self, link: &mut impl ClusterLink) {
        if matches!(self.state, OpenerState::Closed { open_time } if link.get_time() >= open_time) {
            link.open_session(self.id, Acknowledgement::OnDelivery);
            self.state = OpenerState::Opening;
        }
    }

    pub fn handle_opened(&mut self, now: Duration) {
        self.state = OpenerState::Open { since: now };
    }

    pub fn handle_failure(&mut self, now: Duration) {
        if matches!(self.state, OpenerState::Open { since } if now >= since + RETRY_DELAY_MAX) {
            self.retry_delay = RETRY_DELAY_MIN;
        }
        let open_time = now + self.retry_delay;
        self.state = OpenerState::Closed { open_time };
        self.retry_delay = RETRY_DELAY_MAX.min(2 * self.retry_delay);
    }
}

/// Every operation of this session may be repeated, so after a failure the unanswered ones are sent again.
pub struct ControlSession {
    pub opener: SessionOpener,
    /// The epoch of the latest opening.
    pub epoch: Option<Epoch>,
    /// The unanswered operations, oldest first. Each FIX session adds a bounded number.
    operations: VecDeque<ExtendedOperation>,
    submitted_count: usize,
    /// The outcomes that are still due for operations behind a refused one. Those operations are sent again.
    obsolete_count: usize,
    /// The cluster has refused the session or an operation, and has completed none since.
    pub is_refused: bool,
    /// The latest attempt to open or use the session has found the key suspended.
    pub is_suspended: bool,
}

impl Default for ControlSession {
    fn default() -> Self {
        Self {
            opener: SessionOpener::new(CONTROL_SESSION),
            epoch: None,
            operations: VecDeque::new(),
            submitted_count: 0,
            obsolete_count: 0,
            is_refused: false,
            is_suspended: false,
        }
    }
}

impl ControlSession {
    pub fn queue_operation(&mut self, operation: ExtendedOperation) {
        self.operations.push_back(operation);
    }

    /// Returns the marker's value. It holds `session`, and `marker_count` makes it differ from recent values.
    pub fn queue_marker(&mut self, session: SessionId, marker_count: u32) -> u64 {
        let value = u64::from(marker_count) << u32::BITS | u64::from(session.0);
        self.queue_operation(ExtendedOperation::Mark(value));
        value
    }

    pub fn send_requests(&mut self, link: &mut impl ClusterLink, term: u64) {
        self.opener.open_if_due(link);
        while self.opener.is_open()
            && self.submitted_count < SUBMITTED_OPERATIONS_MAX
            && let Some(operation) = self.operations.get(self.submitted_count)
            && link.submit_operation(CONTROL_SESSION, &operation.encode(), term)
        {
            self.submitted_count += 1;
        }
    }

    pub fn handle_opened(&mut self, epoch: Epoch, now: Duration) {
        self.opener.handle_opened(now);
        self.epoch = Some(epoch);
        self.is_suspended = false;
    }

    /// Returns the operation that has just completed.
    pub fn take_completed(&mut self) -> ExtendedOperation {
        self.submitted_count -= 1;
        self.is_refused = false;
        self.operations.pop_front().expect("it was submitted")
    }

    pub fn handle_failure(&mut self, error: SessionError, now: Duration) {
        self.opener.handle_failure(now);
        self.is_refused = is_lasting_refusal(error);
        self.is_suspended = error == SessionError::Suspended;
        self.submitted_count = 0;
        self.obsolete_count = 0;
    }

    /// Returns whether the outcome that has just arrived must be ignored.
    pub fn skip_obsolete_outcome(&mut self) -> bool {
        let is_obsolete = self.obsolete_count > 0;
        self.obsolete_count -= usize::from(is_obsolete);
        is_obsolete
    }

    /// Sends the refused operation and all later ones again after a delay, so that their results stay in order.
    pub fn handle_refusal(&mut self, now: Duration) {
        if !self.skip_obsolete_outcome() {
            self.is_refused = true;
            self.opener.retry_delay = self.opener.retry_delay.min(LIMIT_RETRY_DELAY_MAX);
            self.opener.handle_failure(now);
            self.obsolete_count = std::mem::take(&mut self.submitted_count) - 1;
        }
    }
}

/// What the channels share for their requests in the control session.
pub struct RecoveryContext<'a> {
    pub control: &'a mut ControlSession,
    pub term: u64,
    /// The cursor of the event stream.
    pub cursor: Cursor,
    pub marker_count: &'a mut u32,
}

impl RecoveryContext<'_> {
    /// Returns the marker's value. It holds the session, and differs from the values of all recent markers.
    pub fn send_marker(&mut self, session: SessionId) -> u64 {
        *self.marker_count = self.marker_count.wrapping_add(1);
        self.control.queue_marker(session, *self.marker_count)
    }
}

/// Returns the session of the channel that may have sent the marker with `value`.
pub fn get_marker_session(value: u64) -> SessionId {
    SessionId(value as u32)
}
