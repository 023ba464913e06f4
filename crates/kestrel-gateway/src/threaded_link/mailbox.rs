//! The commands and events that are on their way between the caller and the worker.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};
use std::thread::Thread;

use kestrel_client::{Acknowledgement, ClientId, Cursor, RequestOptions, SessionId, Start};
use smallvec::SmallVec;

use crate::GatewayError;
use crate::link::LinkEvent;

/// An order with usual labels fits without an allocation.
const INLINE_OPERATION_BYTES: usize = 96;

pub enum LinkCommand {
    Open(SessionId, Acknowledgement),
    Submit {
        session: SessionId,
        operation: SmallVec<[u8; INLINE_OPERATION_BYTES]>,
        token: u64,
        options: RequestOptions,
    },
    /// The caller has received the session's `Failed` before it has issued any later command.
    ConfirmFailure(SessionId),
    /// See [`crate::ClusterLink::void_request`].
    Void(SessionId, u64),
    Subscribe(Option<Start>),
    SubscribeToPredecessor(ClientId, Cursor),
    SubscribeToPublic(bool),
}

/// What the two threads pass to each other.
#[derive(Default)]
pub struct Mailbox {
    /// The caller's limits on requests in flight bound it, and `session_events`.
    pub commands: VecDeque<LinkCommand>,
    pub session_events: Vec<LinkEvent>,
    /// The highest reply cursor of `session_events`.
    pub reply_cursor: Option<Cursor>,
    /// The events of the latest subscriptions in `commands`, or before it.
    pub private_events: VecDeque<LinkEvent>,
    pub public_events: Vec<LinkEvent>,
    /// The subscription commands that the worker has not executed. While there is one, it discards that stream's events.
    pub pending_private_count: usize,
    pub pending_public_count: usize,
    /// The worker has reached a limit on the stream events, and must be woken when they are taken.
    pub is_full: bool,
    pub error: Option<GatewayError>,
    /// The thread that waits for events.
    pub caller: Option<Thread>,
    pub is_closed: bool,
}

impl Mailbox {
    pub fn has_events(&self, reads_events: bool) -> bool {
        !self.session_events.is_empty()
            || !self.public_events.is_empty()
            || reads_events && !self.private_events.is_empty()
            || self.error.is_some()
    }
}

/// Appends `source` to `target`, without a copy if that is empty.
pub fn move_commands(source: &mut VecDeque<LinkCommand>, target: &mut VecDeque<LinkCommand>) {
    if target.is_empty() {
        std::mem::swap(source, target);
    } else {
        target.append(source);
    }
}

pub fn lock_mailbox(mailbox: &Mutex<Mailbox>) -> MutexGuard<'_, Mailbox> {
    mailbox.lock().expect("no holder panics")
}
