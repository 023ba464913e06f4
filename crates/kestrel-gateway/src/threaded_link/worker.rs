//! The side of a [`super::ThreadedLink`] that owns the real link.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use kestrel_client::{Command, SessionId};

use super::mailbox::{LinkCommand, Mailbox, lock_mailbox, move_commands};
use crate::link::{ClusterLink, LinkEvent};

/// The link wakes by itself for its own deadlines.
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// With this many private events in the mailbox, the stream pauses. It bounds the caller's round during a replay.
pub(super) const PRIVATE_EVENTS_MAX: usize = 4096;
/// With more public events in the mailbox, they are discarded and the stream starts again.
const PUBLIC_EVENTS_MAX: usize = 1 << 16;

pub(super) struct Worker<L> {
    pub(super) link: L,
    mailbox: Arc<Mutex<Mailbox>>,
    /// Between rounds, it begins with a request for which the link has no capacity.
    commands: VecDeque<LinkCommand>,
    /// The sessions whose `Failed` the caller has not confirmed. That event answers all their commands.
    failed_sessions: BTreeSet<SessionId>,
}

fn count_private_events(mailbox: &Mailbox) -> usize {
    let count_events = |event: &LinkEvent| match event {
        LinkEvent::Events { events, .. } => events.get_event_count(),
        _ => 1,
    };
    mailbox.private_events.iter().map(count_events).sum()
}

/// Merges consecutive updates, because the caller takes one in each poll.
fn queue_private_event(queue: &mut VecDeque<LinkEvent>, event: LinkEvent) {
    match (queue.back_mut(), event) {
        (
            Some(LinkEvent::Events { events, cursor }),
            LinkEvent::Events {
                events: later_events,
                cursor: later_cursor,
            },
        ) => {
            events.append_events(&later_events);
            *cursor = later_cursor;
        }
        (_, event) => queue.push_back(event),
    }
}

fn wake_caller(mut mailbox: MutexGuard<'_, Mailbox>) {
    let has_events = mailbox.has_events(true);
    let caller = mailbox.caller.take_if(|_| has_events);
    drop(mailbox);
    if let Some(caller) = caller {
        caller.unpark();
    }
}

impl<L: ClusterLink> Worker<L> {
    pub fn new(link: L, mailbox: Arc<Mutex<Mailbox>>) -> Self {
        Self {
            link,
            mailbox,
            commands: VecDeque::new(),
            failed_sessions: BTreeSet::new(),
        }
    }

    /// Executes the waiting commands, polls the link once, and publishes its events. Returns false when the thread must end.
    pub fn run_round(&mut self) -> bool {
        let mut mailbox = lock_mailbox(&self.mailbox);
        if mailbox.is_closed {
            return false;
        }
        move_commands(&mut mailbox.commands, &mut self.commands);
        mailbox.is_full = count_private_events(&mailbox) >= PRIVATE_EVENTS_MAX;
        let reads_events = !mailbox.is_full;
        if mailbox.public_events.len() > PUBLIC_EVENTS_MAX {
            mailbox.public_events.clear();
            self.link.set_public_subscription(true);
        }
        drop(mailbox);

        while let Some(command) = self.commands.pop_front() {
            if !self.execute_command(&command) {
                self.commands.push_front(command);
                break;
            }
        }

        let mut publish_results = |results: &mut Vec<LinkEvent>| {
            let mut mailbox = lock_mailbox(&self.mailbox);
            mailbox.session_events.append(results);
            wake_caller(mailbox);
        };
        let result =
            self.link
                .poll_events_in_parts(POLL_TIMEOUT, reads_events, &mut publish_results);
        let is_running = result.is_ok();
        let shared_mailbox = self.mailbox.clone();
        let mut mailbox = lock_mailbox(&shared_mailbox);
        match result {
            Ok(events) => self.publish_events(events, &mut mailbox),
            Err(error) => mailbox.error = Some(error),
        }
        wake_caller(mailbox);
        is_running
    }

    /// Returns false if `command` must be repeated after a poll.
    fn execute_command(&mut self, command: &LinkCommand) -> bool {
        match *command {
            LinkCommand::Open(session, _)
            | LinkCommand::Void(session, _)
            | LinkCommand::Submit { session, .. }
                if self.failed_sessions.contains(&session) => {}
            LinkCommand::Open(session, acknowledgement) => {
                self.link.open_session(session, acknowledgement);
            }
            LinkCommand::Submit {
                session,
                ref operation,
                token,
                options,
            } => {
                let command = Command {
                    operation,
                    token,
                    options,
                };
                return self.link.submit_command(session, command);
            }
            LinkCommand::Void(session, later_count) => self.link.void_request(session, later_count),
            LinkCommand::ConfirmFailure(session) => _ = self.failed_sessions.remove(&session),
            LinkCommand::Subscribe(start) => {
                self.link.set_subscription(start);
                lock_mailbox(&self.mailbox).pending_private_count -= 1;
            }
            LinkCommand::SubscribeToPredecessor(predecessor, cursor) => {
                self.link.subscribe_to_predecessor(predecessor, cursor);
                lock_mailbox(&self.mailbox).pending_private_count -= 1;
            }
            LinkCommand::SubscribeToPublic(is_enabled) => {
                self.link.set_public_subscription(is_enabled);
                lock_mailbox(&self.mailbox).pending_public_count -= 1;
            }
        }
        true
    }

    fn publish_events(&mut self, events: Vec<LinkEvent>, mailbox: &mut Mailbox) {
        for event in events {
            if let LinkEvent::Failed { session, .. } = event {
                self.failed_sessions.insert(session);
            }

            match event {
                LinkEvent::Events { .. }
                | LinkEvent::Gap { .. }
                | LinkEvent::PredecessorRefused { .. } => {
                    if mailbox.pending_private_count == 0 {
                        queue_private_event(&mut mailbox.private_events, event);
                    }
                }
                LinkEvent::PublicStreamStarted | LinkEvent::SymbolStatus { .. } => {
                    if mailbox.pending_public_count == 0 {
                        mailbox.public_events.push(event);
                    }
                }
                LinkEvent::Recovered { .. } | LinkEvent::Opened { .. } => {
                    mailbox.session_events.push(event);
                }
                LinkEvent::Completed { .. }
                | LinkEvent::Refused { .. }
                | LinkEvent::Expired { .. }
                | LinkEvent::Failed { .. } => {
                    let reply_cursor = Some(self.link.get_reply_cursor());
                    mailbox.reply_cursor = mailbox.reply_cursor.max(reply_cursor);
                    mailbox.session_events.push(event);
                }
            }
        }
    }
}
