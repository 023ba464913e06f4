//! The link to one client, and the decision when to write to it.

use std::time::{Duration, Instant};

use kestrel_protocol::client::{ReplicaSet, Replies};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::{ClientId, ReplicaId};
use kestrel_protocol::message::client::{ReplyBody, ToClient};
use kestrel_protocol::message::consensus::Rank;
use kestrel_transport::Link;

/// Incomplete replies tracked per replica. Losing track of one only leaves it to the hold timeout.
const REPLIES_PER_REPLICA_MAX: usize = 64;
/// Held bytes that fill several packets, so that holding more saves none.
const HELD_BYTES_MAX: usize = 32 << 10;

pub struct Downstream {
    pub link: Link,
    /// The only client that this link may name, once it has named one.
    pub client: Option<ClientId>,
    /// When the link was accepted, until a replica has authenticated its client.
    pub anonymous_since: Option<Instant>,
    /// Replicas whose messages the client could not authenticate.
    pub distrusted: ReplicaSet,
    /// When the oldest submission since the last completion arrived.
    pub submitted_at: Option<Instant>,
    /// When the oldest queued frame must be written.
    pub hold_deadline: Option<Instant>,
    /// The socket was full at the last write.
    pub is_blocked: bool,
    /// The replies so far, with each body replaced by its digest.
    replies: Replies,
    completed: Rank,
}

/// What a message means for the frames that are held for its client.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Release {
    Hold,
    /// The client can complete a request with them.
    Complete,
    /// The message is not part of a completion, or too much is held.
    Now,
}

impl Downstream {
    pub fn new(link: Link, cluster: &Cluster, now: Instant) -> Self {
        Self {
            link,
            client: None,
            anonymous_since: Some(now),
            distrusted: ReplicaSet::default(),
            submitted_at: None,
            hold_deadline: None,
            is_blocked: false,
            replies: Replies::new(cluster, REPLIES_PER_REPLICA_MAX),
            completed: Rank::default(),
        }
    }

    /// Applies the client's own completion rules to `message`. The relay cannot check MACs, so this only predicts.
    pub fn classify_message(
        &mut self,
        cluster: &Cluster,
        replica: ReplicaId,
        message: &ToClient,
    ) -> Release {
        let is_trusted = !self.distrusted.contains(replica);
        match message {
            ToClient::Reply { vote, body } => {
                if is_trusted && vote.signer == replica && vote.body.0.get_rank() > self.completed {
                    let digest = ReplyBody(body.compute_digest().0.to_vec().into());
                    self.replies
                        .add_reply(cluster, vote, digest, Duration::ZERO);
                }
            }
            ToClient::LocalCommit(rank) if is_trusted => {
                self.replies.add_local_commit(replica, *rank)
            }
            ToClient::LocalCommit(_) => {}
            _ => return Release::Now,
        }
        let previous = self.completed;
        while let Some((group, _)) = self.replies.take_complete(cluster) {
            self.completed = self.completed.max(group.statement.get_rank());
        }
        if self.completed > previous {
            self.replies
                .retain_groups(|group| group.statement.get_rank() > self.completed);
            return Release::Complete;
        }
        if self.link.get_unsent_bytes() > HELD_BYTES_MAX {
            Release::Now
        } else {
            Release::Hold
        }
    }
}
