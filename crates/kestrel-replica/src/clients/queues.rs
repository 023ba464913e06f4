//! The input of the client threads from the other threads, and the sending of durable messages.

use std::io;
use std::sync::Arc;

use kestrel_protocol::directory::ClientDirectory;
use kestrel_protocol::gate::{Gate, Gated};
use kestrel_protocol::ids::{ClientId, WritePosition};
use kestrel_protocol::message::client::ToClient;
use kestrel_stream::StreamMessage;
use kestrel_transport::Link;
use mio::Poll;
use parking_lot::Mutex;

use super::assignment::Assignment;
use super::connections::{Connections, split_link_id};
use crate::log_writer::LogQueue;
use crate::mailbox::Mailbox;
use crate::metrics::Metrics;

/// Links that the log thread writes to after a sync. With more, the client threads are faster in spite of their
/// wake-ups, because they write in parallel. A relay's link counts once per client, because each gets its own reply.
const LOG_THREAD_LINK_COUNT_MAX: usize = 24;

type Messages = Arc<Vec<(ClientId, ToClient)>>;

pub(super) enum Command {
    Link(Box<Link>),
    /// The primary's queue has no room for this client.
    Throttle(ClientId),
    Stream(Vec<StreamMessage>),
}

pub(super) struct ThreadQueue {
    pub mailbox: Mailbox<Command>,
    /// The thread sends those of the messages that are for its own clients. The speculation window bounds them.
    gate: Mutex<Gate<Messages>>,
    /// The thread holds this lock except while it waits or verifies signatures.
    pub connections: Mutex<Connections>,
}

impl ThreadQueue {
    fn has_durable_messages(&self, synced: WritePosition) -> bool {
        self.gate
            .lock()
            .get_first_position()
            .is_some_and(|position| position <= synced)
    }

    /// Sends the messages whose writes `synced` covers. `connections` are those of this thread.
    pub fn send_durable_messages(&self, connections: &mut Connections, synced: WritePosition) {
        while let Some(messages) = { self.gate.lock().pop(synced) } {
            for (client, message) in messages.iter() {
                connections.queue_for_client(*client, message, None);
            }
        }
        connections.flush();
    }
}

pub struct ClientQueues {
    pub(super) threads: Vec<ThreadQueue>,
    assignment: Arc<Assignment>,
}

impl ClientQueues {
    /// Creates the queues of one thread per element of `polls`.
    pub fn new(
        polls: &[Poll],
        directory: &ClientDirectory,
        metrics: &Arc<Metrics>,
    ) -> io::Result<Self> {
        let assignment = Arc::new(Assignment::new(polls.len()));
        let create_queue = |(thread_index, poll)| {
            let connections = Connections::new(
                thread_index,
                assignment.clone(),
                directory.clone(),
                metrics.clone(),
            );
            Ok(ThreadQueue {
                mailbox: Mailbox::new(poll)?,
                gate: Mutex::default(),
                connections: connections.into(),
            })
        };
        Ok(Self {
            threads: polls
                .iter()
                .enumerate()
                .map(create_queue)
                .collect::<io::Result<_>>()?,
            assignment,
        })
    }

    pub fn send_link(&self, link: Link) {
        self.threads[self.assignment.add_link()]
            .mailbox
            .send(Command::Link(Box::new(link)));
    }

    /// Queues `messages`. No thread is woken before their write is durable.
    pub fn send_messages(&self, messages: Gated<Vec<(ClientId, ToClient)>>, log: &LogQueue) {
        let mut thread_mask = 0;
        let messages = messages.map(|messages| {
            thread_mask = self
                .assignment
                .compute_thread_mask(messages.iter().map(|(client, _)| *client));
            Arc::new(messages)
        });
        self.iter_threads(thread_mask)
            .for_each(|thread| thread.gate.lock().push(messages.clone()));
        let synced = log.get_synced_position();
        if thread_mask != 0
            && messages.get_position() <= synced
            && !(self.has_few_links() && log.wake_if_idle())
        {
            self.wake_senders(synced);
        }
    }

    /// Wakes each thread that holds a message whose write `synced` covers.
    pub fn wake_senders(&self, synced: WritePosition) {
        self.threads
            .iter()
            .filter(|it| it.has_durable_messages(synced))
            .for_each(|thread| thread.mailbox.wake());
    }

    /// Sends the messages whose writes `synced` covers from the calling thread, which saves the client threads'
    /// wake-ups. It never waits for a client thread.
    pub fn send_durable_messages(&self, synced: WritePosition) {
        let has_few_links = self.has_few_links();
        for thread in self
            .threads
            .iter()
            .filter(|thread| thread.has_durable_messages(synced))
        {
            match has_few_links
                .then(|| thread.connections.try_lock())
                .flatten()
            {
                Some(mut connections) => thread.send_durable_messages(&mut connections, synced),
                None => thread.mailbox.wake(),
            }
        }
    }

    /// Passes each message to the thread that serves its link. The subscriptions' windows bound them.
    pub fn send_stream_messages(&self, mut messages: Vec<StreamMessage>) {
        for (thread_index, thread) in self.threads.iter().enumerate() {
            let is_own =
                |message: &mut StreamMessage| split_link_id(message.link).0 == thread_index;
            let own_messages: Vec<_> = messages.extract_if(.., is_own).collect();
            if !own_messages.is_empty() {
                thread.mailbox.send(Command::Stream(own_messages));
            }
        }
    }

    /// Makes the threads refuse `client`'s submissions for a short time, without verifying them.
    pub fn throttle(&self, client: ClientId) {
        self.iter_threads(self.assignment.compute_thread_mask([client]))
            .for_each(|thread| thread.mailbox.send(Command::Throttle(client)));
    }

    pub fn wake_all(&self) {
        self.threads.iter().for_each(|thread| thread.mailbox.wake());
    }

    fn has_few_links(&self) -> bool {
        let link_counts = (0..self.threads.len())
            .map(|thread_index| self.assignment.get_link_count(thread_index));
        link_counts
            .sum::<usize>()
            .max(self.assignment.get_client_count())
            <= LOG_THREAD_LINK_COUNT_MAX
    }

    fn iter_threads(&self, mask: u32) -> impl Iterator<Item = &ThreadQueue> {
        self.threads
            .iter()
            .enumerate()
            .filter(move |(index, _)| mask >> index & 1 == 1)
            .map(|(_, thread)| thread)
    }
}
