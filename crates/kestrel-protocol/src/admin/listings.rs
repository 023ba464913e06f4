//! The entries of a firm's paged reads.

use serde::{Deserialize, Serialize};

use super::ClientStatus;
use crate::ids::{ClientId, Epoch, ReplicaId, RequestNumber, SessionId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedClient {
    pub client: ClientId,
    pub status: ClientStatus,
    pub session_count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedSession {
    pub session: SessionId,
    pub epoch: Epoch,
    pub next_number: RequestNumber,
    pub unacknowledged_count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedApproval {
    /// The encoded `Withdraw` or `WithdrawChange` of the approval. It is empty if only rules version 1 has seen it.
    pub withdrawal: Vec<u8>,
    pub firms: Vec<ReplicaId>,
}
