//! A client thread: serves a share of the links from clients and relays.

mod assignment;
mod budget;
mod connections;
mod frames;
mod queues;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use kestrel_protocol::codec;
use kestrel_protocol::ids::View;
use kestrel_protocol::message::client::ToClient;
use mio::event::Event;
use mio::{Events, Poll, Registry, Token};
use parking_lot::MutexGuard;
pub use queues::ClientQueues;

use self::connections::{Connections, split_link_id};
use self::queues::Command;
use crate::consensus::Input;
use crate::error::ServerError;
use crate::shared::Shared;

/// Frames that one link may deliver before the next link's turn.
const FRAMES_PER_TURN_MAX: usize = 8;
/// Frames per iteration. Verifying them takes about 0.5 ms, which bounds the delay of a reply.
const FRAMES_PER_ITERATION_MAX: usize = 24;
/// How long a client's submissions are refused unverified after the primary's queue has refused one.
const THROTTLE_DURATION: Duration = Duration::from_millis(1);
const SWEEP_INTERVAL: Duration = Duration::from_secs(5);

struct ClientThread<'a> {
    shared: &'a Shared,
    connections: MutexGuard<'a, Connections>,
    /// The links that may have frames to read, next first.
    readable: VecDeque<Token>,
    /// The view that this thread has announced to its clients.
    view: Option<View>,
    /// Input for the consensus thread, in order of arrival. Signatures are not yet verified.
    admitted: Vec<Input>,
}

pub fn run(shared: &Shared, thread_index: usize, mut poll: Poll) -> Result<(), ServerError> {
    let queue = &shared.clients.threads[thread_index];
    let connections = queue.connections.lock();
    let mut thread = ClientThread {
        shared,
        connections,
        readable: VecDeque::new(),
        view: None,
        admitted: vec![],
    };
    let mut events = Events::with_capacity(1024);
    let mut sweep_at = Instant::now() + SWEEP_INTERVAL;
    while !shared.is_stopping() {
        let deadline = if thread.readable.is_empty() {
            sweep_at
        } else {
            shared.start_time
        };
        MutexGuard::unlocked(&mut thread.connections, || {
            queue.mailbox.wait(&mut poll, &mut events, Some(deadline))
        })?;
        let now = Instant::now();
        events.iter().for_each(|event| thread.handle_event(event));
        for command in queue.mailbox.take_all() {
            thread.handle_command(command, poll.registry(), now);
        }
        thread.announce_view();
        queue.send_durable_messages(&mut thread.connections, shared.log.get_synced_position());
        thread.receive_frames();
        thread.connections.flush();
        if now >= sweep_at {
            thread.connections.sweep(now);
            sweep_at = now + SWEEP_INTERVAL;
        }
    }
    Ok(())
}

impl ClientThread<'_> {
    fn handle_event(&mut self, event: &Event) {
        let Some(connection) = self.connections.links.get_mut(&event.token()) else {
            return;
        };
        // A link is in `readable` exactly while it has input.
        let had_input = connection.link.has_input();
        connection.link.handle_event(event);
        if !had_input && connection.link.has_input() {
            self.readable.push_back(event.token());
        }
        if connection.link.get_unsent_bytes() > 0 {
            self.connections.unflushed.insert(event.token());
        }
    }

    fn handle_command(&mut self, command: Command, registry: &Registry, now: Instant) {
        match command {
            Command::Link(link) => self
                .readable
                .push_back(self.connections.insert(*link, registry, now)),
            Command::Stream(messages) => {
                for message in messages {
                    let (_, token) = split_link_id(message.link);
                    self.connections.queue_for_client(
                        message.client,
                        &ToClient::Stream(message.payload),
                        Some(token),
                    );
                }
            }
            Command::Throttle(client) => {
                self.connections
                    .clients
                    .entry(client)
                    .and_modify(|it| it.throttled_until = now + THROTTLE_DURATION);
            }
        }
    }

    fn announce_view(&mut self) {
        let announced = *self.shared.announced_view.lock();
        if let Some(view) = announced.filter(|_| announced != self.view) {
            self.view = announced;
            for client in self.connections.clients.keys().copied().collect::<Vec<_>>() {
                self.connections
                    .queue_for_client(client, &ToClient::View(view), None);
            }
        }
    }

    fn receive_frames(&mut self) {
        let now = Instant::now();
        let mut frame_count = 0;
        while frame_count < FRAMES_PER_ITERATION_MAX
            && let Some(token) = self.readable.pop_front()
        {
            let turn_frame_count = (0..FRAMES_PER_TURN_MAX)
                .take_while(|_| self.receive_frame(token, now))
                .count();
            if turn_frame_count == FRAMES_PER_TURN_MAX {
                self.readable.push_back(token);
            }
            frame_count += turn_frame_count;
        }
        self.forward_admitted(now);
    }

    /// Handles the next frame of the link `token`, and returns whether there was one.
    fn receive_frame(&mut self, token: Token, now: Instant) -> bool {
        let Some(connection) = self.connections.links.get_mut(&token) else {
            return false;
        };
        match connection
            .link
            .receive_frame()
            .map(|frame| frame.map(codec::decode))
        {
            Ok(None) => {}
            Ok(Some(Ok(frame))) => {
                let result = self.handle_frame(token, frame, now);
                self.shared.metrics.record_result("client", result);
                return true;
            }
            Ok(Some(Err(error))) => self.connections.close(token, &error),
            Err(error) => self.connections.close(token, &error),
        }
        false
    }
}
