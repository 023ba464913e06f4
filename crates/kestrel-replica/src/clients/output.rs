//! Encodes the messages for the clients of one thread, within each client's budget, and writes them.

use std::mem;
use std::time::{Duration, Instant};

use kestrel_node::effect::ClientMessages;

use kestrel_protocol::ids::{ClientId, View};
use kestrel_protocol::message::client::{FromReplica, ToClient};
use kestrel_protocol::nonce::ProcessSet;
use kestrel_protocol::trace::Stage;
use kestrel_transport::FrameBuffer;
use mio::Token;
use smallvec::SmallVec;

use super::budget::{CopyCost, TrafficClass, select_links_to_close};
use super::connections::Connections;
use super::recipients::{Recipients, select_attachments};

/// The links are flushed, and their unsent bytes are limited, at the latest when this much has been queued.
const UNFLUSHED_BYTES_MAX: usize = 4 << 20;

impl Connections {
    pub fn queue_messages(&mut self, output: &ClientMessages, now: Duration) {
        for (client, trace) in &output.traces {
            let processes = ProcessSet::from_nonce(trace.nonce);
            let mut trace = Box::new(trace.clone());
            trace.set_interval(Stage::ReplySend, output.released_at, now);
            let mut frames = FrameBuffer::default();
            frames.push_message(&FromReplica::Trace {
                client: *client,
                trace,
            });
            self.queue_copies(
                *client,
                &frames,
                TrafficClass::Answers,
                Recipients::Processes(processes),
                now,
            );
        }
        for (step, batch) in &output.steps {
            self.handle_answer_step(*step, batch, now);
        }
        for (client, message) in &output.messages {
            self.queue_for_client(*client, message, None, now);
        }
    }

    pub fn announce_view(&mut self, view: View, now: Duration) {
        self.admission.set_view(view);
        let clients: Vec<_> = self.clients.keys().copied().collect();
        for client in clients {
            self.close_replaced_client(client);
            self.queue_for_client(client, &ToClient::View(view), None, now);
        }
    }

    /// Queues the node's or the streams' `message` on the link `only_token`, or on those links of `client` that it is for.
    pub fn queue_for_client(
        &mut self,
        client: ClientId,
        message: &ToClient,
        only_token: Option<Token>,
        now: Duration,
    ) {
        let Some(attached) = self.clients.get(&client) else {
            return;
        };
        let mac = message.compute_mac(&attached.mac_key);
        if only_token.is_none() {
            self.admission.note_message(client, message, now);
        }
        let recipients = match (only_token, message) {
            (Some(token), _) => Recipients::Link(token),
            (None, ToClient::Reply(reply)) => Recipients::Processes(reply.processes),

            (None, ToClient::View(_)) => Recipients::All,
            (None, _) => Recipients::Processes(ProcessSet::ALL),
        };

        let class = match message {
            ToClient::Stream(_) => TrafficClass::Streams,
            _ => TrafficClass::Answers,
        };

        let mut frames = FrameBuffer::default();
        if let ToClient::Reply(reply) = message {
            let body = &reply.body.0;
            frames.push_message(&FromReplica::ReplyHeader(reply.header));
            frames.push_message(&FromReplica::Reply { client, body, mac });
        } else {
            let message = message.clone();
            frames.push_message(&FromReplica::Message {
                client,
                message,
                mac,
            });
        }
        self.queue_copies(client, &frames, class, recipients, now);
    }

    fn queue_copies(
        &mut self,
        client: ClientId,
        frames: &FrameBuffer,
        class: TrafficClass,
        recipients: Recipients,
        now: Duration,
    ) {
        let Some(attached) = self.clients.get_mut(&client) else {
            return;
        };
        let mut tokens = SmallVec::<[Token; 1]>::new();
        for (token, kind) in select_attachments(&attached.links, recipients) {
            let connection = &self.links[&token];
            let cost = CopyCost::new(class, kind, frames.get_size(), !connection.is_unflushed);
            // The rate of views bounds their announcements, so those are free.
            if matches!(recipients, Recipients::All)
                || (!connection.is_blocked_for(kind, self.blocked.contains(&token))
                    && self.budgets.try_charge(&mut attached.usage, cost, now))
            {
                tokens.push(token);
            }
        }
        for token in tokens {
            self.queue_frames(token, frames);
        }
    }

    /// Does nothing if the link has been closed.
    pub fn queue_frames(&mut self, token: Token, frames: &FrameBuffer) {
        self.mark_unflushed(token);
        if let Some(connection) = self.links.get_mut(&token)
            && let Err(error) = connection.link.queue_frames(frames)
        {
            self.close(token, &error);
        }
        self.unflushed_bytes += frames.get_size();
        if self.unflushed_bytes >= UNFLUSHED_BYTES_MAX {
            self.flush();
        }
    }

    pub fn queue_for_link(&mut self, token: Token, message: &FromReplica<'_>) {
        let mut frames = FrameBuffer::default();
        frames.push_message(message);
        self.queue_frames(token, &frames);
    }

    pub fn mark_unflushed(&mut self, token: Token) {
        if self
            .links
            .get_mut(&token)
            .is_some_and(|connection| !mem::replace(&mut connection.is_unflushed, true))
        {
            self.unflushed.push(token);
        }
    }

    /// Writes once to each link that has queued frames.
    pub fn flush(&mut self) {
        if self.unflushed.is_empty() {
            return;
        }
        let started_at = Instant::now();
        let mut has_backlog = false;
        self.unflushed_bytes = 0;
        for token in mem::take(&mut self.unflushed) {
            let Some(connection) = self.links.get_mut(&token) else {
                continue;
            };
            connection.is_unflushed = false;
            match connection.link.flush() {
                Err(error) => self.close(token, &error),
                Ok(()) if connection.link.get_unsent_bytes() == 0 => {
                    _ = self.blocked.remove(&token)
                }
                Ok(()) => {
                    self.blocked.insert(token);
                    has_backlog = true;
                }
            }
        }
        self.metrics
            .reply_seconds
            .observe(started_at.elapsed().as_secs_f64());

        if has_backlog {
            let backlogs = self.blocked.iter().map(|token| {
                let connection = &self.links[token];
                (connection.link.get_unsent_bytes(), connection.firm, *token)
            });
            for token in select_links_to_close(backlogs.collect()) {
                self.close(
                    token,
                    &"the links of this thread have exceeded their unsent bytes",
                );
            }
        }
    }
}
