//! Encodes the messages for the clients of one thread, within each client's budget, and writes them.

use std::mem;
use std::time::{Duration, Instant};

use kestrel_node::effect::ClientMessages;
use kestrel_protocol::codec;
use kestrel_protocol::ids::{ClientId, View};
use kestrel_protocol::message::client::{FromReplica, ReplyHeader, ToClient};

use kestrel_protocol::trace::Stage;
use mio::Token;

use super::budget::{TrafficClass, select_links_to_close};
use super::connections::Connections;

/// The links are flushed, and their unsent bytes are limited, at the latest when this much has been queued.
const UNFLUSHED_BYTES_MAX: usize = 4 << 20;

impl Connections {
    pub fn queue_messages(&mut self, output: &ClientMessages, now: Duration) {
        for (client, trace) in &output.traces {
            let mut trace = Box::new(trace.clone());
            trace.set_interval(Stage::ReplySend, output.released_at, now);
            self.queue_frame(
                *client,
                &FromReplica::Trace {
                    client: *client,
                    trace,
                },
                None,
                None,
                now,
            );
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

    /// Queues the node's or the streams' `message` on the link `only_token`, or on every link that `client` is attached to.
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

        if let ToClient::Reply(reply) = message {
            let frame = FromReplica::Reply {
                client,
                body: &reply.body.0,
                mac,
            };
            self.queue_frame(client, &frame, Some(reply.header), only_token, now);
        } else {
            self.queue_frame(
                client,
                &FromReplica::Message {
                    client,
                    message: message.clone(),
                    mac,
                },
                None,
                only_token,
                now,
            );
        }
    }

    fn queue_frame(
        &mut self,
        client: ClientId,
        frame: &FromReplica<'_>,
        header: Option<ReplyHeader>,
        only_token: Option<Token>,
        now: Duration,
    ) {
        let class = match frame {
            FromReplica::Message {
                message: ToClient::Stream(_),
                ..
            } => TrafficClass::Streams,
            _ => TrafficClass::Answers,
        };
        let attached = self.clients.get_mut(&client);
        let Some(attached) =
            attached.filter(|attached| self.budgets.has_credit(&attached.usage, class, now))
        else {
            return;
        };
        self.frame.clear();
        codec::encode_into(frame, &mut self.frame);

        let mut failures = Vec::new();
        let tokens = attached.links.iter().map(|(token, _)| *token);
        for token in tokens.filter(|token| only_token.is_none_or(|only| only == *token)) {
            if !self
                .budgets
                .try_charge(&mut attached.usage, class, self.frame.len(), now)
            {
                break;
            }
            let connection = self
                .links
                .get_mut(&token)
                .expect("closing a link detaches its clients");
            let mut result = Ok(());
            if let Some(header) = header.filter(|header| connection.reply_header != Some(*header)) {
                connection.reply_header = Some(header);
                result = connection
                    .link
                    .queue_message(&FromReplica::ReplyHeader(header));
            }
            failures.extend(
                result
                    .and_then(|()| connection.link.queue_frame(&self.frame))
                    .err()
                    .map(|error| (token, error)),
            );

            self.unflushed_bytes += self.frame.len();
            if !mem::replace(&mut connection.is_unflushed, true) {
                self.unflushed.push(token);
            }
        }

        for (token, error) in failures {
            self.close(token, &error);
        }
        if self.unflushed_bytes >= UNFLUSHED_BYTES_MAX {
            self.frame = Vec::new();
            self.flush();
        }
    }

    pub fn queue_for_link(&mut self, token: Token, message: &FromReplica<'_>) {
        self.mark_unflushed(token);
        if let Some(Err(error)) = self
            .links
            .get_mut(&token)
            .map(|connection| connection.link.queue_message(message))
        {
            self.close(token, &error);
        }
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
