//! The direct links that a driver's keys share while their relays fail. A failover thus costs one handshake per
//! replica, whatever the number of keys.

use std::collections::VecDeque;
use std::time::Instant;

use kestrel_protocol::client::ReplicaSet;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec::{self, DecodeError};
use kestrel_protocol::ids::{ClientId, ReplicaId};
use kestrel_protocol::message::client::{FromReplica, ReplyHeader};
use kestrel_transport::{DialEvent, Dialer, LinkError, Mismatch, Target};
use mio::{Registry, Token};

use crate::endpoints::ResolvedEndpoints;
use crate::route::TOKENS_PER_ROUTE;

/// The links' tokens are above those of every client, and below the driver's own.
const FIRST_TOKEN: usize = usize::MAX - 2 * TOKENS_PER_ROUTE;
/// Bytes after which a round stops reading a link. The round empties the inboxes, so this also bounds them.
const BYTES_PER_ROUND_MAX: usize = 1 << 20;

/// A `FromReplica` for one client, and the reply header that preceded it on its link.
pub type SharedFrame = (Option<ReplyHeader>, Vec<u8>);

/// What the driver moves between one client's route and the [`SharedLinks`], within one round.
pub struct SharedQueues {
    /// Indexed by replica id.
    pub inboxes: Vec<VecDeque<SharedFrame>>,
    pub outbox: Vec<(ReplicaSet, Vec<u8>)>,
}

pub struct SharedLinks {
    /// These three are indexed by replica id.
    dialers: Vec<Dialer>,
    reply_headers: Vec<Option<ReplyHeader>>,
    pub link_ids: Vec<Option<[u8; 32]>>,
    /// The configuration whose keys the dialers expect.
    configuration_number: u64,
    /// The routes have not seen the current `link_ids`.
    pub has_changed: bool,
    /// A dial has failed in a way that a change of members would explain.
    pub may_be_outdated: bool,
}

impl SharedLinks {
    pub fn new(endpoints: &ResolvedEndpoints) -> Self {
        let cluster = &endpoints.cluster;
        let replica_count = cluster.get_replica_count();
        Self {
            configuration_number: cluster.get_configuration_number(),
            dialers: create_replica_dialers(endpoints, FIRST_TOKEN),
            reply_headers: vec![None; replica_count],
            link_ids: vec![None; replica_count],
            has_changed: false,
            may_be_outdated: false,
        }
    }

    pub fn handle_event(&mut self, event: &mio::event::Event) {
        let index = event.token().0.wrapping_sub(FIRST_TOKEN);
        if let Some(dialer) = self.dialers.get_mut(index) {
            dialer.handle_event(event);
        }
    }

    /// Returns when the next round must begin.
    pub fn get_deadline(&mut self, now: Instant) -> Option<Instant> {
        let dialers = self.dialers.iter_mut();
        let deadlines = dialers.filter_map(|dialer| get_dialer_deadline(dialer, now));
        deadlines.chain(self.has_changed.then_some(now)).min()
    }

    /// Continues the connection attempts, to the members of the latest configuration.
    pub fn connect_links(&mut self, cluster: &Cluster, registry: &Registry, now: Instant) {
        let number = cluster.get_configuration_number();
        let previous_number = std::mem::replace(&mut self.configuration_number, number);
        for index in 0..self.dialers.len() {
            let find_member = |number| Some(cluster.get_membership(number)?.entries[index].member);
            if number != previous_number && find_member(number) != find_member(previous_number) {
                self.dialers[index]
                    .set_target(Target::from_replica(cluster, ReplicaId(index as u16)));
                self.set_link_id(index, None);
            }

            let dialer = &mut self.dialers[index];
            match dialer.poll(registry, now) {
                Some(DialEvent::Connected) => {
                    let link_id = dialer.get_link().map(|link| *link.get_id());
                    self.set_link_id(index, link_id);
                }
                Some(DialEvent::Failed(error)) => {
                    tracing::debug!(address = %dialer.get_address(), %error, "cannot connect");
                    self.may_be_outdated |= matches!(error, LinkError::Mismatch(Mismatch::Key))
                        || self.link_ids.iter().flatten().count() < cluster.get_quorum_size();
                }
                None => {}
            }
        }
    }

    /// Passes the frames from `replica` to `deliver_frame`, until that returns false because an inbox is full.
    pub fn receive_frames(
        &mut self,
        replica: ReplicaId,
        now: Instant,
        mut deliver_frame: impl FnMut(ClientId, Option<ReplyHeader>, &[u8]) -> bool,
    ) {
        let index = replica.to_index();
        let mut byte_count = 0;
        while byte_count < BYTES_PER_ROUND_MAX
            && let Some(link) = self.dialers[index]
                .get_link()
                .filter(|link| link.has_input())
        {
            let frame = match link.receive_frame() {
                Ok(Some(frame)) => frame,
                Ok(None) => return,
                Err(error) => return self.disconnect_link(index, &error, now),
            };
            byte_count += frame.len();
            let header = &mut self.reply_headers[index];
            match find_recipient(frame, header) {
                Ok(Some(client)) if !deliver_frame(client, *header, frame) => return,
                Ok(_) => {}
                Err(error) => return self.disconnect_link(index, &error, now),
            }
        }
    }

    /// Queues an encoded `ToReplica`. A link that is down or full drops it, and the client's retries cover that.
    pub fn send_frame(&mut self, recipients: ReplicaSet, frame: &[u8]) {
        for replica in recipients.iter() {
            if let Some(link) = self.dialers[replica.to_index()].get_link() {
                _ = link.queue_frame(frame);
            }
        }
    }

    pub fn flush_links(&mut self, now: Instant) {
        for index in 0..self.dialers.len() {
            if let Err(error) = flush_dialer(&mut self.dialers[index]) {
                self.disconnect_link(index, &error, now);
            }
        }
    }

    fn disconnect_link(&mut self, index: usize, error: &dyn std::fmt::Display, now: Instant) {
        tracing::debug!(address = %self.dialers[index].get_address(), %error, "lost a link");
        self.dialers[index].disconnect(now);
        self.set_link_id(index, None);
    }

    fn set_link_id(&mut self, index: usize, link_id: Option<[u8; 32]>) {
        self.link_ids[index] = link_id;
        self.reply_headers[index] = None;
        self.has_changed = true;
    }
}

/// Returns the client that `frame` names. A reply header names none, and replaces `reply_header`.
fn find_recipient(
    frame: &[u8],
    reply_header: &mut Option<ReplyHeader>,
) -> Result<Option<ClientId>, DecodeError> {
    Ok(match codec::decode(frame)? {
        FromReplica::ReplyHeader(header) => {
            *reply_header = Some(header);
            None
        }
        FromReplica::Reply { client, .. }
        | FromReplica::Message { client, .. }
        | FromReplica::Trace { client, .. } => Some(client),
        FromReplica::AttachAnswer { attach, .. } => Some(attach.client),
        FromReplica::Status(_) => None,
    })
}

/// Returns one dialer per replica, with the tokens from `first_token`.
pub fn create_replica_dialers(endpoints: &ResolvedEndpoints, first_token: usize) -> Vec<Dialer> {
    let cluster = &endpoints.cluster;
    let create_dialer = |index: usize| {
        Dialer::new(
            endpoints.replicas[index].clone(),
            Target::from_replica(cluster, ReplicaId(index as u16)),
            cluster.id,
            Token(first_token + index),
        )
    };
    (0..cluster.get_replica_count())
        .map(create_dialer)
        .collect()
}

/// It is `now` if the link holds unread input.
pub fn get_dialer_deadline(dialer: &mut Dialer, now: Instant) -> Option<Instant> {
    match dialer.get_link() {
        Some(link) => link.has_input().then_some(now),
        None => dialer.get_deadline(),
    }
}

pub fn flush_dialer(dialer: &mut Dialer) -> Result<(), LinkError> {
    if let Some(link) = dialer.get_link().filter(|link| link.get_unsent_bytes() > 0) {
        link.flush()?;
    }
    Ok(())
}
