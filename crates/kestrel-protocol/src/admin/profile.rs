//! A registered client, as the code outside the engine sees it.

use serde::{Deserialize, Serialize};

use crate::crypto::PublicKey;
use crate::ids::{ClientId, ReplicaId};

/// What the code outside the engine needs in order to authenticate and admit a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClientProfile {
    pub id: ClientId,
    pub firm: ReplicaId,
    pub key: PublicKey,
    pub status: ClientStatus,
    /// The client of the same firm that may read this one's events after its revocation.
    pub successor: Option<ClientId>,
    /// The client's quota, which is at most its firm's. `None` is unlimited.
    pub log_bytes_per_second: Option<u64>,
    /// The quota that all clients of `firm` share, the firm's own key included. `None` is unlimited.
    pub firm_log_bytes_per_second: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClientStatus {
    Active,
    /// Its firm has revoked the key. It can still read the cached outcomes of its earlier requests.
    Revoked,
    /// Like `Revoked`, until a quorum of firms reinstates it. It had an invalid signature in a final batch.
    Suspended,
}
