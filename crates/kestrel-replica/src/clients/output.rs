//! Encodes the messages for the clients of one thread, within each client's budget, and writes them.

use std::mem;
use std::time::{Duration, Instant};

use kestrel_node::effect::ClientMessages;
use kestrel_protocol::codec;
use kestrel_protocol::ids::{ClientId, View};
use kestrel_protocol::message::client::{FromReplica, ReplyHeader, ToClient};
use kestrel_protocol::nonce::ProcessSet;
use kestrel_protocol::trace::Stage;
use mio::Token;

use super::budget::{CopyCost, DUPLICATE_UNSENT_BYTES_MAX, TrafficClass, select_links_to_close};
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
            self.queue_frame(
                *client,
                &FromReplica::Trace {
                    client: *client,
                    trace,
                },
                None,
                Recipients::Processes(processes),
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
            (None, ToClient::LocalCommit(_)) => Recipients::Uncommitted,
            (None, ToClient::View(_)) => Recipients::All,
            (None, _) => Recipients::Processes(ProcessSet::ALL),
        };

        if let ToClient::Reply(reply) = message {
            let frame = FromReplica::Reply {
                client,
                body: &reply.body.0,
                mac,
            };
            self.queue_frame(client, &frame, Some(reply.header), recipients, now);
        } else {
            self.queue_frame(
                client,
                &FromReplica::Message {
                    client,
                    message: message.clone(),
                    mac,
                },
                None,
                recipients,
                now,
            );
        }
    }

    fn queue_frame(
        &mut self,
        client: ClientId,
        frame: &FromReplica<'_>,
        header: Option<ReplyHeader>,
        recipients: Recipients,
        now: Duration,
    ) {
        let class = match frame {
            FromReplica::Message {
                message: ToClient::Stream(_),
                ..
            } => TrafficClass::Streams,
            _ => TrafficClass::Answers,
        };
        let Some(attached) = self.clients.get_mut(&client) else {
            return;
        };
        self.frame.clear();
        codec::encode_into(frame, &mut self.frame);

        let mut failures = Vec::new();
        for (attachment, kind) in select_attachments(&mut attached.links, recipients) {
            let token = attachment.token;
            let connection = self
                .links
                .get_mut(&token)
                .expect("closing a link detaches its clients");
            let is_blocked = (kind.is_duplicate || !kind.is_requested)
                && connection.link.get_unsent_bytes() > DUPLICATE_UNSENT_BYTES_MAX
                && self.blocked.contains(&token);
            let cost = CopyCost::new(class, kind, self.frame.len(), !connection.is_unflushed);
            // The rate of views bounds their announcements, and each local commit follows a reply that has been charged.
            let is_free = matches!(recipients, Recipients::All | Recipients::Uncommitted);
            if !is_free && (is_blocked || !self.budgets.try_charge(&mut attached.usage, cost, now))
            {
                continue;
            }

            if let Some(header) = header {
                attachment.uncommitted_rank = Some(header.get_rank());
            } else if let FromReplica::Message {
                message: ToClient::LocalCommit(rank),
                ..
            } = frame
            {
                attachment
                    .uncommitted_rank
                    .take_if(|reply_rank| *reply_rank <= *rank);
            }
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
