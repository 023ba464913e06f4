//! The way from the replicas to the clients.

use std::fmt::Display;
use std::mem;
use std::time::{Duration, Instant};

use kestrel_protocol::codec::{self, DecodeError};
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::message::client::{FromReplica, ToClient};
use kestrel_protocol::message::relay::FromRelay;
use kestrel_protocol::token_bucket::compute_byte_cost;
use kestrel_transport::{ConnectionOwner, DialEvent, select_largest_backlogs};
use mio::Token;

use crate::collector::REPLY_OVERHEAD_BYTES;
use crate::downstream::Downstream;
use crate::relay::Relay;

/// Frames and bytes that one replica link may deliver before the next link's turn.
const FRAMES_PER_ROUND_MAX: usize = 1024;
const BYTES_PER_ROUND_MAX: usize = 1 << 20;
/// A liar's frames can cost more than their size, so a turn also ends after this long. The clock is read once per
/// `FRAMES_PER_CLOCK_READ`.
const TURN_DURATION_MAX: Duration = Duration::from_micros(500);
const FRAMES_PER_CLOCK_READ: usize = 16;
/// What one replica's incomplete replies may count as over all clients, from one to two times this. Past it, those of
/// the clients with the most are dropped, and the clients retry.
const HELD_BYTES_MAX: usize = 32 << 20;
/// A frame over `BYTES_PER_ROUND_MAX` delays every client. Correct replicas send the same ones, so a replica is charged
/// for them at this rate, and is not read while it is further than the burst ahead of all but `f` others.
const LARGE_FRAME_BYTES_PER_SECOND: u64 = 16 << 20;
const LARGE_FRAME_BURST: Duration = Duration::from_secs(4);

impl Relay {
    pub(crate) fn close_replica_link(
        &mut self,
        replica: ReplicaId,
        reason: &dyn Display,
        now: Instant,
    ) {
        tracing::warn!(%replica, %reason, "lost the link to a replica");
        self.statistics.closed_replica_links += 1;
        let link = self.upstreams[replica.to_index()].dialer.get_link();
        let unfinished_bytes = link.map_or(0, |link| link.get_buffered_bytes());
        self.charge_frame(replica, unfinished_bytes, now);
        self.upstreams[replica.to_index()].disconnect(now);
        for downstream in self.downstreams.values_mut() {
            downstream.attached.remove(replica);
            downstream.pending_attaches[replica.to_index()] = None;
        }
        self.send_to_all_clients(&FromRelay::Disconnected(replica), now);
    }

    fn send_to_all_clients(&mut self, message: &FromRelay<'_>, now: Instant) {
        let tokens: Vec<_> = self.downstreams.keys().copied().collect();
        for token in tokens {
            self.send_to_client(token, message, now);
        }
    }

    pub(crate) fn receive_from_replica(&mut self, replica: ReplicaId) {
        let dialer = &mut self.upstreams[replica.to_index()].dialer;
        if dialer.get_link().is_some_and(|link| !link.has_input()) {
            return;
        }
        let now = Instant::now();
        if let Some(DialEvent::Connected) = dialer.poll(self.poller.get_registry(), now)
            && let Some(link) = dialer.get_link()
        {
            tracing::info!(%replica, "connected to a replica");
            let message = FromRelay::Connected {
                replica,
                link_id: *link.get_id(),
            };
            self.send_to_all_clients(&message, now);
        }

        if now < self.upstreams[replica.to_index()].paused_until {
            return;
        }

        let mut frame = mem::take(&mut self.frame);
        if let Err(error) = self.receive_frames(replica, &mut frame, now) {
            self.close_replica_link(replica, &error, now);
        }
        frame.shrink_to(BYTES_PER_ROUND_MAX);
        self.frame = frame;
        self.limit_held_replies(replica);
    }

    fn receive_frames(
        &mut self,
        replica: ReplicaId,
        frame: &mut Vec<u8>,
        now: Instant,
    ) -> Result<(), String> {
        let mut byte_count = 0;
        for frame_count in 1..=FRAMES_PER_ROUND_MAX {
            let Some(link) = self.upstreams[replica.to_index()].dialer.get_link() else {
                break;
            };
            let Some(received) = link.receive_frame().map_err(|error| error.to_string())? else {
                break;
            };
            received.clone_into(frame);
            self.charge_frame(replica, frame.len(), now);
            self.handle_replica_frame(replica, frame, now)
                .map_err(|error| error.to_string())?;

            byte_count += frame.len();
            frame.clear();
            if byte_count >= BYTES_PER_ROUND_MAX
                || (frame_count % FRAMES_PER_CLOCK_READ == 0 && now.elapsed() >= TURN_DURATION_MAX)
            {
                break;
            }
        }
        Ok(())
    }

    fn charge_frame(&mut self, replica: ReplicaId, byte_count: usize, now: Instant) {
        if byte_count <= BYTES_PER_ROUND_MAX {
            return;
        }
        let upstream = &mut self.upstreams[replica.to_index()];
        let refill_deadline = now.max(upstream.large_frame_deadline)
            + compute_byte_cost(byte_count, LARGE_FRAME_BYTES_PER_SECOND);
        upstream.large_frame_deadline = refill_deadline;

        let mut deadlines: Vec<_> = self
            .upstreams
            .iter()
            .map(|upstream| now.max(upstream.large_frame_deadline))
            .collect();
        deadlines.sort_by(|left, right| right.cmp(left));
        let lead =
            refill_deadline.saturating_duration_since(deadlines[self.cluster.get_fault_limit()]);
        self.upstreams[replica.to_index()].paused_until =
            now + lead.saturating_sub(LARGE_FRAME_BURST);
    }

    fn handle_replica_frame(
        &mut self,
        replica: ReplicaId,
        frame: &[u8],
        now: Instant,
    ) -> Result<(), DecodeError> {
        let upstream = &mut self.upstreams[replica.to_index()];
        let message = codec::decode(frame)?;
        let client = match &message {
            FromReplica::ReplyHeader(header) => {
                upstream.reply_header = Some(*header);
                return Ok(());
            }
            FromReplica::Reply { .. } if upstream.reply_header.is_none() => {
                return Err(DecodeError::Invalid("a reply precedes its header"));
            }
            FromReplica::Reply { client, .. }
            | FromReplica::Message { client, .. }
            | FromReplica::Trace { client, .. } => *client,
            FromReplica::AttachAnswer { attach, .. } => attach.client,
            FromReplica::Status(_) => return Ok(()),
        };

        let is_local_commit = matches!(
            message,
            FromReplica::Message {
                message: ToClient::LocalCommit(_),
                ..
            }
        );
        let links = self.clients.get_links(client);
        let Some(links) = links.filter(|links| links.has_incomplete_replies || !is_local_commit)
        else {
            return Ok(());
        };

        let mut has_incomplete_replies = false;
        // Closing a link changes the list.
        for token in links.tokens.clone() {
            self.pass_to_client(token, replica, &message, frame, now);
            has_incomplete_replies |= self
                .downstreams
                .get(&token)
                .is_some_and(|downstream| downstream.replies.has_incomplete_replies());
        }
        if let Some(links) = self.clients.get_links(client) {
            links.has_incomplete_replies = has_incomplete_replies;
        }
        Ok(())
    }

    fn pass_to_client(
        &mut self,
        token: Token,
        replica: ReplicaId,
        message: &FromReplica<'_>,
        frame: &[u8],
        now: Instant,
    ) {
        let upstream = &mut self.upstreams[replica.to_index()];
        let downstream = self
            .downstreams
            .get_mut(&token)
            .expect("closing a link removes its token");
        let frame_count = match (message, upstream.reply_header) {
            (
                FromReplica::AttachAnswer {
                    attach,
                    result,
                    is_revoked,
                },
                _,
            ) => {
                if downstream.pending_attaches[replica.to_index()]
                    .take_if(|pending| pending == attach)
                    .is_none()
                {
                    return;
                }
                if result.is_ok() {
                    downstream.attached.insert(replica);
                    if !is_revoked {
                        downstream.authenticators.insert(replica);
                    }
                }
                // Up to `f` replicas can accept a link without a key.
                if downstream.authenticators.get_count() > self.cluster.get_fault_limit()
                    && downstream.anonymous_since.take().is_some()
                {
                    downstream
                        .link
                        .lock()
                        .mark_authenticated(ConnectionOwner::Client(attach.client));
                }
                u64::from(downstream.deliver_frame(replica, frame))
            }
            _ if !downstream.attached.contains(replica) => return,
            (FromReplica::Trace { trace, .. }, _) => return downstream.add_trace(trace),
            (FromReplica::Reply { body, mac, .. }, Some(header)) => {
                upstream.uncounted_bytes += REPLY_OVERHEAD_BYTES + body.len();
                downstream.replies.add_reply(replica, header, body, *mac);
                0
            }
            (
                FromReplica::Message {
                    message: ToClient::LocalCommit(rank),
                    mac,
                    ..
                },
                _,
            ) => {
                downstream.replies.add_local_commit(replica, *rank, *mac);
                0
            }
            _ => {
                let is_delivered = downstream.deliver_frame(replica, frame);
                self.statistics.dropped_frames += u64::from(!is_delivered);
                u64::from(is_delivered)
            }
        };

        let reply_count = match downstream.deliver_complete_replies(&self.cluster, now) {
            Ok(reply_count) => reply_count,
            Err(error) => return self.close_overflowed_link(token, &error, now),
        };
        if reply_count > 0
            && let Some(bundle_number) = downstream.take_answered_bundle()
        {
            self.bundle.note_answer(bundle_number);
        }
        self.statistics.frames_to_clients += frame_count + reply_count;
        if frame_count + reply_count > 0 && self.writer.queue_link(&downstream.link) {
            self.statistics.writes_to_clients += 1;
        }
    }

    fn limit_held_replies(&mut self, replica: ReplicaId) {
        let upstream = &mut self.upstreams[replica.to_index()];
        if upstream.uncounted_bytes < HELD_BYTES_MAX {
            return;
        }
        upstream.uncounted_bytes = 0;

        let get_held_bytes = |(token, downstream): (&Token, &Downstream)| {
            (downstream.replies.get_held_bytes(replica), *token)
        };
        let backlogs = self.downstreams.iter().map(get_held_bytes).collect();
        for token in select_largest_backlogs(backlogs, HELD_BYTES_MAX) {
            self.downstreams
                .get_mut(&token)
                .expect("the token has just been listed")
                .replies
                .drop_replies(replica);
        }
    }
}
