//! The input of the client threads from the other threads.

use std::io;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use kestrel_node::effect::{BatchReplies, ClientMessages};
use kestrel_protocol::directory::ClientDirectory;
use kestrel_protocol::identity::Identity;
use kestrel_protocol::ids::View;
use kestrel_protocol::message::client::ToClient;
use kestrel_stream::StreamMessage;
use kestrel_transport::Link;
use mio::Poll;
use parking_lot::Mutex;

use super::connections::{Connections, split_link_id};
use crate::mailbox::Mailbox;
use crate::metrics::Metrics;

/// Links and bytes up to which the log thread writes the replies itself. With more, the client threads are faster in
/// spite of their wake-ups, because they write in parallel.
const INLINE_LINK_COUNT_MAX: usize = 24;
const INLINE_BYTES_MAX: usize = 128 << 10;
/// What a message other than a reply counts as.
const MESSAGE_BYTES_MIN: usize = 64;
/// Bytes of messages that may wait for one thread. Further ones are dropped, and their clients retry.
const OUTPUT_BYTES_MAX: usize = 32 << 20;

pub enum ClientOutput {
    Messages(ClientMessages),
    View(View),
    /// For the links of one thread. The subscriptions' windows bound them.
    Stream(Vec<StreamMessage>),
}

pub(super) enum Command {
    Link(Box<Link>),
}

#[derive(Default)]
struct OutputQueue {
    entries: Vec<Arc<ClientOutput>>,
    byte_count: usize,
}

pub(super) struct ThreadQueue {
    pub mailbox: Mailbox<Command>,
    /// The thread sends those of the messages that are for its own clients.
    output: Mutex<OutputQueue>,
    link_count: Arc<AtomicUsize>,
    /// The thread holds this lock except while it waits, verifies signatures or runs the node.
    pub connections: Mutex<Connections>,
}

impl ThreadQueue {
    /// Sends the queued output. `connections` are those of this thread.
    pub fn send_output(&self, connections: &mut Connections, start_time: Instant) {
        let output = mem::take(&mut *self.output.lock());
        for entry in output.entries {
            match &*entry {
                ClientOutput::Messages(messages) => {
                    connections.queue_messages(messages, start_time.elapsed())
                }
                ClientOutput::Stream(messages) => {
                    for message in messages {
                        let (_, token) = split_link_id(message.link);
                        let payload = ToClient::Stream(message.payload.clone());
                        connections.queue_for_client(
                            message.client,
                            &payload,
                            Some(token),
                            start_time.elapsed(),
                        );
                    }
                }
                ClientOutput::View(view) => connections.announce_view(*view, start_time.elapsed()),
            }
        }
        connections.flush();
    }
}

pub struct ClientQueues {
    pub(super) threads: Vec<ThreadQueue>,
}

impl ClientOutput {
    fn get_size(&self) -> usize {
        let Self::Messages(output) = self else {
            return 0;
        };
        let get_message_size = |message: &ToClient| match message {
            ToClient::Reply(reply) => MESSAGE_BYTES_MIN + reply.body.0.len(),
            _ => MESSAGE_BYTES_MIN,
        };
        let get_step_size =
            |(_, batch): &(_, Arc<BatchReplies>)| MESSAGE_BYTES_MIN + batch.byte_count;
        let message_sizes = output
            .messages
            .iter()
            .map(|(_, message)| get_message_size(message));
        message_sizes
            .chain(output.steps.iter().map(get_step_size))
            .sum()
    }
}

impl ClientQueues {
    /// Creates the queues of one thread per element of `polls`.
    pub fn new(
        polls: &[Poll],
        identity: &Identity,
        directory: &ClientDirectory,
        metrics: &Arc<Metrics>,
    ) -> io::Result<Self> {
        let create_queue = |(thread_index, poll)| {
            let link_count = Arc::new(AtomicUsize::new(0));
            let connections = Connections::new(
                thread_index,
                Arc::clone(&link_count),
                identity,
                directory,
                Arc::clone(metrics),
            );
            Ok(ThreadQueue {
                mailbox: Mailbox::new(poll)?,
                output: Mutex::default(),
                link_count,
                connections: Mutex::new(connections),
            })
        };
        Ok(Self {
            threads: polls
                .iter()
                .enumerate()
                .map(create_queue)
                .collect::<io::Result<_>>()?,
        })
    }

    /// Passes a new link to the thread with the fewest links.
    pub fn send_link(&self, link: Link) {
        let thread = self
            .threads
            .iter()
            .min_by_key(|thread| thread.link_count.load(Ordering::Relaxed));
        let thread = thread.expect("there is at least one client thread");
        thread.link_count.fetch_add(1, Ordering::Relaxed);
        thread.mailbox.send(Command::Link(Box::new(link)));
    }

    /// Queues `output` for the next [`Self::send_output`].
    pub fn queue_output(&self, output: ClientOutput) {
        let size = output.get_size();
        let is_view = matches!(output, ClientOutput::View(_));
        let output = Arc::new(output);
        for thread in &self.threads {
            let mut queue = thread.output.lock();
            if is_view
                || (queue.byte_count < OUTPUT_BYTES_MAX
                    && thread.link_count.load(Ordering::Relaxed) > 0)
            {
                queue.entries.push(Arc::clone(&output));
                queue.byte_count += size;
            }
        }
    }

    /// Has the queued output sent. While `is_idle` holds and there is little, the calling thread does that, which saves the
    /// client threads' wake-ups. It never waits for a client thread.
    pub fn send_output(&self, is_idle: impl Fn() -> bool, start_time: Instant) {
        let link_counts = self
            .threads
            .iter()
            .map(|thread| thread.link_count.load(Ordering::Relaxed));
        let has_few_links = link_counts.sum::<usize>() <= INLINE_LINK_COUNT_MAX;
        for thread in &self.threads {
            let output = thread.output.lock();
            if output.entries.is_empty() {
                continue;
            }
            let is_inline = has_few_links && output.byte_count <= INLINE_BYTES_MAX && is_idle();
            drop(output);

            match is_inline.then(|| thread.connections.try_lock()).flatten() {
                Some(mut connections) => thread.send_output(&mut connections, start_time),
                None => thread.mailbox.wake(),
            }
        }
    }

    /// Writes a few messages from the calling thread, which saves the client threads' wake-ups. It never waits for a
    /// client thread.
    pub fn send_stream_messages(&self, mut messages: Vec<StreamMessage>, start_time: Instant) {
        let byte_count: usize = messages.iter().map(|message| message.payload.len()).sum();
        let is_inline = messages.len() <= INLINE_LINK_COUNT_MAX && byte_count <= INLINE_BYTES_MAX;

        for (thread_index, thread) in self.threads.iter().enumerate() {
            let is_own =
                |message: &mut StreamMessage| split_link_id(message.link).0 == thread_index;
            let own_messages: Vec<_> = messages.extract_if(.., is_own).collect();
            if own_messages.is_empty() {
                continue;
            }

            thread
                .output
                .lock()
                .entries
                .push(Arc::new(ClientOutput::Stream(own_messages)));
            match is_inline.then(|| thread.connections.try_lock()).flatten() {
                Some(mut connections) => thread.send_output(&mut connections, start_time),
                None => thread.mailbox.wake(),
            }
        }
    }

    pub fn wake_all(&self) {
        for thread in &self.threads {
            thread.mailbox.wake();
        }
    }
}
