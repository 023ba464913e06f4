//! The relay's event loop.

use std::collections::VecDeque;
use std::fmt::Display;
use std::io;
use std::mem;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use kestrel_config::Address;
use kestrel_protocol::cluster::{Cluster, REPLICA_COUNT_MAX};
use kestrel_protocol::codec;
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::message::client::{FromReplica, ToReplica};
use kestrel_protocol::message::relay::{FromRelay, ToRelay};
use kestrel_transport::{
    ConnectionOwner, DialEvent, Dialer, Identity, Link, LinkLimits, Listener, Poller, Target,
};
use mio::{Events, Token};

use crate::downstream::{Downstream, Release};
use crate::upstream::Upstream;

/// Replica links use their ids as tokens, and client links the tokens above this one.
const TIMER_TOKEN: Token = Token(REPLICA_COUNT_MAX);
const LISTENER_TOKEN: Token = Token(1 << 62);
/// A client link is closed when this much is unsent. Only an authenticated client receives more than a few bytes.
const CLIENT_LIMITS: LinkLimits = LinkLimits {
    unsent_bytes_max: 8 << 20,
    ..LinkLimits::SERVER_END
};
/// Unsent bytes on all client links whose sockets are full. Past this, the link with the largest backlog is closed.
const BLOCKED_BYTES_MAX: usize = 128 << 20;
/// Frames that one client link may deliver before the next link's turn.
const CLIENT_FRAMES_PER_ROUND_MAX: usize = 32;
/// Frames that one replica link may deliver before the next link's turn.
const REPLICA_FRAMES_PER_ROUND_MAX: usize = 1024;
/// How long replies that complete nothing wait for a packet. It is below the client's `timeout_min`, and long enough
/// that the local commits after a fast completion usually travel with the next completion.
const HOLD_TIMEOUT: Duration = Duration::from_millis(20);
/// Writes to the replicas are this share of the smoothed latency apart, and at most [`COALESCING_MAX`].
const COALESCING_PERCENT: u32 = 15;
const COALESCING_MAX: Duration = Duration::from_millis(2);
/// A link on which no replica has accepted a client is closed after one to two of these.
const ANONYMOUS_TIMEOUT: Duration = Duration::from_secs(15);

pub struct RelayOptions {
    pub cluster: Arc<Cluster>,
    /// Indexed by replica id.
    pub replica_addresses: Vec<Address>,
    pub listen_address: SocketAddr,
}

/// Counters since the relay started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RelayStatistics {
    pub frames_to_replicas: u64,
    pub writes_to_replicas: u64,
    pub frames_to_clients: u64,
    pub writes_to_clients: u64,
    /// Frames for a replica whose link was down or full, or that had not accepted their client.
    pub dropped_frames: u64,
}

pub struct Relay {
    cluster: Arc<Cluster>,
    poller: Poller,
    listener: Listener,
    upstreams: Vec<Upstream>,
    downstreams: HashMap<Token, Downstream>,
    last_token: Token,
    /// Client links that may have input.
    readable: Vec<Token>,
    /// Client links to write to at the end of this round.
    released: Vec<Token>,
    /// Client links with held frames, by deadline. An entry is obsolete if the link has another deadline.
    held: VecDeque<(Instant, Token)>,
    /// The smoothed time from a client's submission to its completion.
    latency: Duration,
    /// No replica link is written before this time.
    next_write_time: Instant,
    sweep_time: Instant,
    statistics: RelayStatistics,
}

impl Relay {
    /// Starts to listen. [`Self::run`] does the rest.
    pub fn bind(options: RelayOptions) -> io::Result<Self> {
        let RelayOptions {
            cluster,
            replica_addresses,
            listen_address,
        } = options;
        assert_eq!(
            replica_addresses.len(),
            cluster.get_replica_count(),
            "each replica needs one address"
        );
        let poller = Poller::new(TIMER_TOKEN)?;
        let listener = Listener::bind(
            listen_address,
            Identity::Relay,
            cluster.id,
            poller.get_registry(),
            LISTENER_TOKEN,
        )?;
        let dial_replica = |(index, address): (usize, Address)| {
            let target = Target::Replica {
                key: cluster.genesis.members[index].replica_key,
            };
            Upstream::new(Dialer::new(address, target, cluster.id, Token(index)))
        };
        Ok(Self {
            upstreams: replica_addresses
                .into_iter()
                .enumerate()
                .map(dial_replica)
                .collect(),
            cluster,
            poller,
            listener,
            downstreams: HashMap::default(),
            last_token: TIMER_TOKEN,
            readable: Vec::new(),
            released: Vec::new(),
            held: VecDeque::new(),
            latency: Duration::ZERO,
            next_write_time: Instant::now(),
            sweep_time: Instant::now() + ANONYMOUS_TIMEOUT,
            statistics: RelayStatistics::default(),
        })
    }

    pub fn get_address(&self) -> io::Result<SocketAddr> {
        self.listener.get_address()
    }

    pub fn get_statistics(&self) -> RelayStatistics {
        self.statistics
    }

    pub fn get_client_link_count(&self) -> usize {
        self.downstreams.len()
    }

    /// Serves for `duration`. Links stay open between calls.
    pub fn run(&mut self, duration: Duration) -> io::Result<()> {
        let end_time = Instant::now() + duration;
        let mut events = Events::with_capacity(1024);
        loop {
            let deadline = self.get_deadline().min(end_time);
            self.poller.wait(&mut events, deadline)?;
            let now = Instant::now();
            events
                .iter()
                .for_each(|event| self.handle_event(event, now));
            self.listener.expire(self.poller.get_registry(), now);
            for token in mem::take(&mut self.readable) {
                self.receive_from_client(token, now);
            }
            self.write_to_replicas(now);
            for replica in self.cluster.iter_replicas() {
                self.receive_from_replica(replica, now);
            }
            self.write_to_clients(now);
            self.close_anonymous_links(now);
            if now >= end_time {
                return Ok(());
            }
        }
    }

    fn get_deadline(&mut self) -> Instant {
        let (past, next_write_time) = (Instant::now(), self.next_write_time);
        let get_upstream_deadline = |upstream: &mut Upstream| match upstream.dialer.get_link() {
            Some(link) if link.has_input() => Some(past),
            Some(_) => upstream.has_unwritten_frames.then_some(next_write_time),
            None => upstream.dialer.get_deadline(),
        };
        let deadlines = [
            self.upstreams
                .iter_mut()
                .filter_map(get_upstream_deadline)
                .min(),
            (!self.readable.is_empty()).then_some(past),
            self.held.front().map(|(deadline, _)| *deadline),
            self.listener.get_deadline(),
        ];
        deadlines
            .into_iter()
            .flatten()
            .fold(self.sweep_time, Instant::min)
    }

    fn handle_event(&mut self, event: &mio::event::Event, now: Instant) {
        let token = event.token();
        if self.listener.owns(token) {
            let mut links = Vec::new();
            self.listener
                .handle_event(self.poller.get_registry(), event, now, &mut links);
            links
                .into_iter()
                .for_each(|link| self.add_client_link(link, now));
        } else if let Some(upstream) = self.upstreams.get_mut(token.0) {
            upstream.dialer.handle_event(event);
            upstream.has_unwritten_frames |= upstream
                .dialer
                .get_link()
                .is_some_and(|it| it.get_unsent_bytes() > 0);
        } else if let Some(downstream) = self.downstreams.get_mut(&token) {
            let had_input = downstream.link.has_input();
            downstream.link.handle_event(event);
            if !had_input && downstream.link.has_input() {
                self.readable.push(token);
            }
            if downstream.is_blocked {
                self.released.push(token);
            }
        }
    }

    fn add_client_link(&mut self, mut link: Link, now: Instant) {
        self.last_token.0 += 1;
        let token = self.last_token;
        link.set_limits(CLIENT_LIMITS);
        if let Err(error) = link.register(self.poller.get_registry(), token) {
            return tracing::warn!(%error, "cannot register a client link");
        }
        self.downstreams
            .insert(token, Downstream::new(link, &self.cluster, now));
        self.readable.push(token);
        for replica in self.cluster.iter_replicas() {
            if let Some(link) = self.upstreams[replica.to_index()].dialer.get_link() {
                let message = FromRelay::Connected {
                    replica,
                    link_id: *link.get_id(),
                };
                self.send_to_client(token, &message, Release::Now, now);
            }
        }
    }

    fn close_client_link(&mut self, token: Token, reason: &dyn Display) {
        if let Some(client) = self
            .downstreams
            .remove(&token)
            .and_then(|downstream| downstream.client)
        {
            tracing::debug!(%client, %reason, "closed a client link");
            self.upstreams
                .iter_mut()
                .for_each(|upstream| upstream.detach(token, client));
        }
    }

    fn close_anonymous_links(&mut self, now: Instant) {
        if now >= self.sweep_time {
            self.sweep_time = now + ANONYMOUS_TIMEOUT;
            let is_expired = |it: &Downstream| {
                it.anonymous_since
                    .is_some_and(|since| now >= since + ANONYMOUS_TIMEOUT)
            };
            let expired: Vec<_> = self
                .downstreams
                .iter()
                .filter(|(_, it)| is_expired(it))
                .map(|(it, _)| *it)
                .collect();
            expired.into_iter().for_each(|token| {
                self.close_client_link(token, &"no replica has accepted its client")
            });
        }
    }

    fn receive_from_client(&mut self, token: Token, now: Instant) {
        let mut frame = Vec::new();
        for _ in 0..CLIENT_FRAMES_PER_ROUND_MAX {
            let Some(downstream) = self.downstreams.get_mut(&token) else {
                return;
            };
            match downstream.link.receive_frame() {
                Ok(Some(received)) => received.clone_into(&mut frame),
                Ok(None) => return,
                Err(error) => return self.close_client_link(token, &error),
            }
            if let Err(error) = self.handle_client_frame(token, &frame, now) {
                return self.close_client_link(token, &error);
            }
        }
        self.readable.push(token);
    }

    /// Only well-formed frames are forwarded, because a replica closes the shared link on any other.
    fn handle_client_frame(
        &mut self,
        token: Token,
        frame: &[u8],
        now: Instant,
    ) -> Result<(), codec::DecodeError> {
        let downstream = self
            .downstreams
            .get_mut(&token)
            .expect("the caller has read from this link");
        let (recipients, frame) = match codec::decode(frame)? {
            ToRelay::Forward { recipients, frame } => (recipients, frame),
            ToRelay::Distrust(replica) if replica.to_index() < self.upstreams.len() => {
                downstream.distrusted.insert(replica);
                self.released.push(token);
                return Ok(());
            }
            ToRelay::Distrust(_) => return Err(codec::DecodeError::Invalid("unknown replica id")),
        };
        let (client, attach_mac) = match codec::decode(frame)? {
            ToReplica::Attach { client, mac } => (client, Some(mac)),
            ToReplica::Submit { submission, .. } => {
                downstream.submitted_at.get_or_insert(now);
                (submission.envelope.get_client(), None)
            }
            ToReplica::Certificate { client, .. } | ToReplica::Stream { client, .. } => {
                (client, None)
            }
            _ => {
                return Err(codec::DecodeError::Invalid(
                    "a relay does not forward this message type",
                ));
            }
        };
        if *downstream.client.get_or_insert(client) != client {
            return Err(codec::DecodeError::Invalid(
                "a link to a relay serves one client",
            ));
        }
        for replica in self
            .cluster
            .iter_replicas()
            .filter(|replica| recipients.contains(*replica))
        {
            let upstream = &mut self.upstreams[replica.to_index()];
            let is_forwarded = match attach_mac {
                Some(mac) => upstream.attach(token, client, mac),
                None => upstream.forward_frame(token, client, frame),
            };
            self.statistics.frames_to_replicas += u64::from(is_forwarded);
            self.statistics.dropped_frames += u64::from(!is_forwarded);
            if !is_forwarded && attach_mac.is_some() {
                let frame = &codec::encode(&FromReplica::AttachRefused { client });
                self.send_to_client(
                    token,
                    &FromRelay::Deliver { replica, frame },
                    Release::Now,
                    now,
                );
            }
        }
        Ok(())
    }

    fn write_to_replicas(&mut self, now: Instant) {
        if now < self.next_write_time {
            return;
        }
        for replica in self.cluster.iter_replicas() {
            let upstream = &mut self.upstreams[replica.to_index()];
            if mem::take(&mut upstream.has_unwritten_frames)
                && let Some(link) = upstream.dialer.get_link()
            {
                self.statistics.writes_to_replicas += 1;
                self.next_write_time =
                    now + COALESCING_MAX.min(self.latency * COALESCING_PERCENT / 100);
                if let Err(error) = link.flush() {
                    self.close_replica_link(replica, &error, now);
                }
            }
        }
    }

    fn close_replica_link(&mut self, replica: ReplicaId, reason: &dyn Display, now: Instant) {
        tracing::warn!(%replica, %reason, "lost the link to a replica");
        let upstream = &mut self.upstreams[replica.to_index()];
        upstream.dialer.disconnect(now);
        upstream.clear_attachments();
        self.send_to_all_clients(&FromRelay::Disconnected(replica), now);
    }

    fn receive_from_replica(&mut self, replica: ReplicaId, now: Instant) {
        let dialer = &mut self.upstreams[replica.to_index()].dialer;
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
        let (mut frame, mut tokens) = (Vec::new(), Vec::new());
        for _ in 0..REPLICA_FRAMES_PER_ROUND_MAX {
            let upstream = &mut self.upstreams[replica.to_index()];
            let Some(link) = upstream.dialer.get_link().filter(|link| link.has_input()) else {
                return;
            };
            match link.receive_frame() {
                Ok(Some(received)) => received.clone_into(&mut frame),
                Ok(None) => return,
                Err(error) => return self.close_replica_link(replica, &error, now),
            }
            let message = codec::decode(&frame);
            match &message {
                Ok(FromReplica::Message { client, .. }) => {
                    upstream.handle_message(*client, &mut tokens)
                }
                Ok(FromReplica::AttachRefused { client }) => {
                    upstream.handle_refusal(*client, &mut tokens)
                }
                Ok(_) => {}
                Err(error) => return self.close_replica_link(replica, error, now),
            }
            for token in tokens.drain(..) {
                let mut release = Release::Now;
                if let (
                    Ok(FromReplica::Message {
                        client, message, ..
                    }),
                    Some(to),
                ) = (&message, self.downstreams.get_mut(&token))
                {
                    if to.anonymous_since.take().is_some() {
                        to.link.mark_authenticated(ConnectionOwner::Client(*client));
                    }
                    release = to.classify_message(&self.cluster, replica, message);
                }
                self.send_to_client(
                    token,
                    &FromRelay::Deliver {
                        replica,
                        frame: &frame,
                    },
                    release,
                    now,
                );
            }
        }
    }

    fn send_to_all_clients(&mut self, message: &FromRelay<'_>, now: Instant) {
        for token in self.downstreams.keys().copied().collect::<Vec<_>>() {
            self.send_to_client(token, message, Release::Now, now);
        }
    }

    fn send_to_client(
        &mut self,
        token: Token,
        message: &FromRelay<'_>,
        release: Release,
        now: Instant,
    ) {
        let Some(downstream) = self.downstreams.get_mut(&token) else {
            return;
        };
        if let Err(error) = downstream.link.queue_message(message) {
            return self.close_client_link(token, &error);
        }
        self.statistics.frames_to_clients += 1;
        if let Some(submitted_at) = downstream
            .submitted_at
            .take_if(|_| release == Release::Complete)
        {
            self.latency = (self.latency * 63 + (now - submitted_at).min(HOLD_TIMEOUT)) / 64;
        }
        if release != Release::Hold {
            self.released.push(token);
        } else if downstream.hold_deadline.is_none() {
            downstream.hold_deadline = Some(now + HOLD_TIMEOUT);
            self.held.push_back((now + HOLD_TIMEOUT, token));
        }
    }

    fn write_to_clients(&mut self, now: Instant) {
        while let Some(&(deadline, token)) = self.held.front() {
            if self
                .downstreams
                .get(&token)
                .is_some_and(|downstream| downstream.hold_deadline == Some(deadline))
            {
                if deadline > now {
                    break;
                }
                self.released.push(token);
            }
            self.held.pop_front();
        }
        let mut has_blocked_link = false;
        for token in mem::take(&mut self.released) {
            let Some(downstream) = self
                .downstreams
                .get_mut(&token)
                .filter(|it| it.link.get_unsent_bytes() > 0)
            else {
                continue;
            };
            self.statistics.writes_to_clients += 1;
            downstream.hold_deadline = None;
            match downstream.link.flush() {
                Ok(()) => {
                    downstream.is_blocked = downstream.link.get_unsent_bytes() > 0;
                    has_blocked_link |= downstream.is_blocked;
                }
                Err(error) => self.close_client_link(token, &error),
            }
        }
        if has_blocked_link {
            let blocked = self
                .downstreams
                .iter()
                .filter(|(_, downstream)| downstream.is_blocked);
            let backlogs = blocked
                .map(|(token, downstream)| (downstream.link.get_unsent_bytes(), *token))
                .collect();
            for token in select_links_to_close(backlogs, BLOCKED_BYTES_MAX) {
                self.close_client_link(
                    token,
                    &"the client links have exceeded their total of unsent bytes",
                );
            }
        }
    }
}

/// Returns the links with the largest backlogs, without which the others total at most `total_bytes_max`.
fn select_links_to_close(mut backlogs: Vec<(usize, Token)>, total_bytes_max: usize) -> Vec<Token> {
    backlogs.sort_unstable();
    let mut total_bytes = 0;
    let is_over_limit = |(bytes, token)| {
        total_bytes += bytes;
        (total_bytes > total_bytes_max).then_some(token)
    };
    backlogs.into_iter().filter_map(is_over_limit).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn largest_backlogs_are_closed_until_the_total_fits() {
        let backlogs = vec![
            (50, Token(1)),
            (10, Token(2)),
            (70, Token(3)),
            (30, Token(4)),
        ];
        assert_eq!(select_links_to_close(backlogs.clone(), 160), []);
        assert_eq!(select_links_to_close(backlogs.clone(), 159), [Token(3)]);
        assert_eq!(select_links_to_close(backlogs, 40), [Token(1), Token(3)]);
    }
}
