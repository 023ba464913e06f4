//! Runs a [`ClusterLink`] on its own thread, which takes the sockets, the cryptography and the decoding off the main one.
//!
//! The caller sees what a slower network would show it. Commands and events cross in flight, so each side discards what
//! the other has made obsolete: the commands of a failed session, and the events of a replaced subscription.

mod mailbox;
#[cfg(test)]
mod tests;
mod worker;

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use kestrel_client::{Acknowledgement, ClientId, Command, Cursor, SessionId, Start};
use kestrel_protocol::ids::Timestamp;
use smallvec::SmallVec;

use self::mailbox::{LinkCommand, Mailbox, lock_mailbox, move_commands};
use self::worker::Worker;
use crate::GatewayError;
use crate::link::read_wall_clock;
use crate::link::{ClusterLink, LinkEvent};
use crate::threads::{PlaceThread, spawn_placed_thread};

/// The thread ends when this is dropped.
pub struct ThreadedLink {
    mailbox: Arc<Mutex<Mailbox>>,
    wake_worker: Box<dyn Fn() + Send + Sync>,
    /// The commands since the latest poll.
    commands: VecDeque<LinkCommand>,
    open_sessions: BTreeSet<SessionId>,
    reply_cursor: Cursor,
    start_time: Instant,
}

impl ThreadedLink {
    pub fn spawn(
        link: impl ClusterLink + Send + 'static,
        place_thread: &PlaceThread,
    ) -> Result<Self, GatewayError> {
        let (threaded_link, mut worker) = Self::create_pair(link);
        spawn_placed_thread(
            "gateway-cluster",
            place_thread,
            move || while worker.run_round() {},
        )
        .map_err(GatewayError::from_action("start the cluster thread"))?;
        Ok(threaded_link)
    }

    fn create_pair<L: ClusterLink>(link: L) -> (Self, Worker<L>) {
        let mailbox = Arc::<Mutex<Mailbox>>::default();
        let threaded_link = Self {
            mailbox: mailbox.clone(),
            wake_worker: link.get_waker(),
            commands: VecDeque::new(),
            open_sessions: BTreeSet::new(),
            reply_cursor: Cursor::GENESIS,
            start_time: Instant::now(),
        };
        (threaded_link, Worker::new(link, mailbox))
    }

    fn replace_private_subscription(&mut self, command: LinkCommand) {
        let mut mailbox = lock_mailbox(&self.mailbox);
        mailbox.private_events.clear();
        mailbox.pending_private_count += 1;
        self.commands.push_back(command);
    }

    fn take_events(&mut self, reads_events: bool) -> Result<Vec<LinkEvent>, GatewayError> {
        let mut mailbox = lock_mailbox(&self.mailbox);
        mailbox.caller = None;
        if let Some(error) = mailbox.error.take() {
            return Err(error);
        }

        self.reply_cursor = mailbox.reply_cursor.take().unwrap_or(self.reply_cursor);
        let mut events = std::mem::take(&mut mailbox.session_events);
        events.extend(mailbox.private_events.pop_front_if(|_| reads_events));
        events.append(&mut mailbox.public_events);
        if !events.is_empty() && std::mem::take(&mut mailbox.is_full) {
            (self.wake_worker)();
        }
        Ok(events)
    }
}

impl Drop for ThreadedLink {
    fn drop(&mut self) {
        lock_mailbox(&self.mailbox).is_closed = true;
        (self.wake_worker)();
    }
}

impl ClusterLink for ThreadedLink {
    fn get_time(&self) -> Duration {
        self.start_time.elapsed()
    }

    fn get_wall_time(&self) -> Timestamp {
        read_wall_clock()
    }

    fn open_session(&mut self, session: SessionId, acknowledgement: Acknowledgement) {
        self.commands
            .push_back(LinkCommand::Open(session, acknowledgement));
    }

    fn submit_command(&mut self, session: SessionId, command: Command<'_>) -> bool {
        let is_open = self.open_sessions.contains(&session);
        if is_open {
            self.commands.push_back(LinkCommand::Submit {
                session,
                operation: SmallVec::from_slice(command.operation),
                token: command.token,
                options: command.options,
            });
        }
        is_open
    }

    fn void_request(&mut self, session: SessionId, later_count: u64) {
        self.commands
            .push_back(LinkCommand::Void(session, later_count));
    }

    fn set_public_subscription(&mut self, is_enabled: bool) {
        let mut mailbox = lock_mailbox(&self.mailbox);
        mailbox.public_events.clear();
        mailbox.pending_public_count += 1;
        self.commands
            .push_back(LinkCommand::SubscribeToPublic(is_enabled));
    }

    fn get_reply_cursor(&self) -> Cursor {
        self.reply_cursor
    }

    fn set_subscription(&mut self, start: Option<Start>) {
        self.replace_private_subscription(LinkCommand::Subscribe(start));
    }

    fn subscribe_to_predecessor(&mut self, predecessor: ClientId, cursor: Cursor) {
        self.replace_private_subscription(LinkCommand::SubscribeToPredecessor(predecessor, cursor));
    }

    fn poll_events(
        &mut self,
        timeout: Duration,
        reads_events: bool,
    ) -> Result<Vec<LinkEvent>, GatewayError> {
        let has_commands = !self.commands.is_empty();
        let mut mailbox = lock_mailbox(&self.mailbox);
        move_commands(&mut self.commands, &mut mailbox.commands);
        let must_wait = !timeout.is_zero() && !mailbox.has_events(reads_events);
        mailbox.caller = must_wait.then(thread::current);
        drop(mailbox);

        if has_commands {
            (self.wake_worker)();
        }
        if must_wait {
            thread::park_timeout(timeout);
        }

        let events = self.take_events(reads_events)?;
        for event in &events {
            match *event {
                LinkEvent::Opened { session, .. } => _ = self.open_sessions.insert(session),
                LinkEvent::Failed { session, .. } => {
                    self.open_sessions.remove(&session);
                    self.commands
                        .push_back(LinkCommand::ConfirmFailure(session));
                }
                _ => {}
            }
        }
        Ok(events)
    }

    fn get_waker(&self) -> Box<dyn Fn() + Send + Sync> {
        let thread = thread::current();
        Box::new(move || thread.unpark())
    }
}
