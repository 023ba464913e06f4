//! Encodes the replies and local commits of a whole batch in one pass, and sends each kind when the node allows it.

use std::mem;
use std::time::Duration;

use kestrel_node::effect::{AnswerStep, BatchReplies};
use kestrel_protocol::message::client::{FromReplica, ReplyHeader, ToClient};
use kestrel_transport::FrameBuffer;
use mio::Token;

use super::budget::{CopyCost, TrafficClass};
use super::connections::Connections;
use super::recipients::{Recipients, select_attachments};

/// Encoded batches per thread: twice the largest speculation window. The oldest is dropped for a further one.
const ENCODED_BATCH_COUNT_MAX: usize = 1024;
/// What a reply's frame and its local commit add to its body.
const ANSWER_OVERHEAD_BYTES: usize = 56;
/// Initial room for a link's reply header and further replies.
const SPARE_BYTES: usize = 512;

pub struct EncodedBatch {
    header: ReplyHeader,
    links: Vec<LinkAnswers>,
}

struct LinkAnswers {
    token: Token,
    replies: FrameBuffer,
    local_commits: FrameBuffer,
}

impl Connections {
    pub fn handle_answer_step(&mut self, step: AnswerStep, batch: &BatchReplies, now: Duration) {
        let is_same = |encoded: &EncodedBatch| encoded.header == batch.header;
        let index = self
            .encoded_batches
            .iter()
            .position(is_same)
            .unwrap_or_else(|| {
                if self.encoded_batches.len() == ENCODED_BATCH_COUNT_MAX {
                    self.encoded_batches.pop_front();
                }
                let encoded = self.encode_batch(batch, now);
                self.encoded_batches.push_back(encoded);
                self.encoded_batches.len() - 1
            });

        match step {
            AnswerStep::SendReplies => {
                let mut links = mem::take(&mut self.encoded_batches[index].links);
                for link in &mut links {
                    self.queue_frames(link.token, &mem::take(&mut link.replies));
                }
                self.encoded_batches[index].links = links;
            }
            AnswerStep::SendLocalCommits => {
                for link in mem::take(&mut self.encoded_batches[index].links) {
                    self.queue_frames(link.token, &link.local_commits);
                }
                // The node has discarded the earlier batches.
                self.encoded_batches.drain(..=index);
            }
        }
    }

    fn encode_batch(&mut self, batch: &BatchReplies, now: Duration) -> EncodedBatch {
        let header = batch.header;
        let mut links: Vec<LinkAnswers> = Vec::new();
        for reply in &batch.replies {
            let (client, body) = (reply.client, &reply.body.0[..]);
            let Some(attached) = self.clients.get_mut(&client) else {
                continue;
            };
            let mac = header.compute_mac(&reply.digest, &attached.mac_key);
            let reply_frame = FromReplica::Reply { client, body, mac };
            let message = ToClient::LocalCommit(header.get_rank());
            let mac = message.compute_mac(&attached.mac_key);
            let commit_frame = FromReplica::Message {
                client,
                message,
                mac,
            };

            let recipients = Recipients::Processes(reply.processes);
            for (token, mut kind) in select_attachments(&attached.links, recipients) {
                let connection = self
                    .links
                    .get_mut(&token)
                    .expect("closing a link detaches its clients");
                let is_first = links
                    .get(connection.answers_index)
                    .is_none_or(|link| link.token != token);
                let byte_count = ANSWER_OVERHEAD_BYTES + body.len();
                let is_socket_full = self.blocked.contains(&token);
                let is_blocked = connection.is_blocked_for(kind, is_socket_full);
                // Otherwise a key could fill one unread link after another at its firm's whole rate.
                kind.is_duplicate |=
                    attached.links.len() > 1 && connection.has_backlog(is_socket_full);
                let cost = CopyCost::new(TrafficClass::Answers, kind, byte_count, is_first);
                if is_blocked || !self.budgets.try_charge(&mut attached.usage, cost, now) {
                    continue;
                }

                if is_first {
                    connection.answers_index = links.len();
                    let mut replies = FrameBuffer::default();
                    replies.reserve_bytes(byte_count + SPARE_BYTES);
                    replies.push_message(&FromReplica::ReplyHeader(header));
                    links.push(LinkAnswers {
                        token,
                        replies,
                        local_commits: FrameBuffer::default(),
                    });
                }
                let link = &mut links[connection.answers_index];
                link.replies.push_message(&reply_frame);
                link.local_commits.push_message(&commit_frame);
            }
        }
        EncodedBatch { header, links }
    }
}

#[cfg(test)]
mod tests;
