//! Frames between a client and a relay. A link to a relay serves one client and stands for a link to each replica.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::client::ReplyHeader;
use super::consensus::Rank;
use crate::client::ReplicaSet;
use crate::crypto::Mac;
use crate::ids::ReplicaId;
use crate::trace::Trace;

/// One value per replica, stored inline for the default cluster size.
pub type PerReplica<T> = SmallVec<[T; 7]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToRelay<'a> {
    /// `frame` is an encoded `ToReplica`.
    Forward {
        recipients: ReplicaSet,
        #[serde(with = "serde_bytes")]
        frame: &'a [u8],
    },
    /// The replica has sent an invalid MAC, so the relay must not count its replies toward a completion.
    Distrust(ReplicaId),
}

#[expect(
    clippy::large_enum_variant,
    reason = "nearly every frame is the large variant"
)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromRelay<'a> {
    /// The relay has a link to `replica`. The client attaches with a MAC over `link_id`.
    Connected {
        replica: ReplicaId,
        link_id: [u8; 32],
    },
    Disconnected(ReplicaId),
    /// `frame` is an encoded `FromReplica` other than a reply or a local commit.
    Deliver {
        replica: ReplicaId,
        #[serde(with = "serde_bytes")]
        frame: &'a [u8],
    },
    /// Precedes the `Replies` that complete the traced envelope.
    Trace(Box<Trace>),
    /// One reply, with the MACs that complete it. The client checks them all.
    Replies {
        header: ReplyHeader,
        #[serde(with = "serde_bytes")]
        body: &'a [u8],
        reply_macs: PerReplica<(ReplicaId, Mac)>,
        /// Empty on the fast path.
        local_commits: PerReplica<(ReplicaId, Rank, Mac)>,
    },
}
