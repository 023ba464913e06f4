//! The changes that need the approval of a quorum of firms.

use serde::{Deserialize, Serialize};

use super::AdminError;
use crate::cluster::{Limits, check_limits};
use crate::crypto::{Digest, Domain, Signature};
use crate::envelope::Envelope;
use crate::ids::{ClientId, ReplicaId, Sequence};
use crate::membership::MemberEntry;
use crate::quota::Resource;

/// The order of the variants is part of the stored formats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QuorumChange {
    /// Replaces one quota of `firm`. State above the new quota is kept.
    SetQuota {
        firm: ReplicaId,
        resource: Resource,
        value: u64,
    },
    /// Refuses the new requests of a client. Each approval needs [`SignatureEvidence`].
    Suspend(ClientId),
    /// Ends a suspension. The client must resume its sessions, so that no request from before executes late.
    Reinstate(ClientId),
    /// Replaces the keys and the addresses of `firm`, in a new configuration.
    SetMember {
        firm: ReplicaId,
        member_entry: MemberEntry,
    },
    /// Replaces limits, in a new configuration.
    SetLimits(LimitChanges),
    /// Suspends a firm's key, withdraws its approvals, revokes all its clients and atomically cancels their orders.
    /// `Reinstate` or a new key ends the suspension.
    SuspendFirm(ReplicaId),
}

impl QuorumChange {
    pub fn compute_digest(&self) -> Digest {
        Digest::from_value(Domain::QuorumChange, self)
    }

    /// Returns whether this change alters the state to which `pending` applies. From rules version 4 on, its execution then
    /// discards the approvals of `pending`.
    pub fn supersedes(&self, pending: &Self) -> bool {
        match (*self, *pending) {
            (
                Self::SetQuota { firm, resource, .. },
                Self::SetQuota {
                    firm: pending_firm,
                    resource: pending_resource,
                    ..
                },
            ) => (firm, resource) == (pending_firm, pending_resource),
            (
                Self::SetMember { firm, .. },
                Self::SetMember {
                    firm: pending_firm, ..
                },
            ) => firm == pending_firm,
            (Self::SetLimits(changes), Self::SetLimits(pending_changes)) => {
                let mut pairs = changes
                    .list_set_fields()
                    .into_iter()
                    .zip(pending_changes.list_set_fields());
                pairs.any(|pair| pair == (true, true))
            }
            (Self::SuspendFirm(firm), _) => pending.changes_firm_status(firm),
            _ => false,
        }
    }

    /// Returns whether it changes the member `firm` or the status of its key.
    pub fn concerns_member(&self, firm: ReplicaId) -> bool {
        matches!(*self, Self::SetMember { firm: member, .. } if member == firm)
            || self.changes_firm_status(firm)
    }

    /// Returns whether it suspends or reinstates the key of `firm`.
    pub fn changes_firm_status(&self, firm: ReplicaId) -> bool {
        let key = ClientId::from_firm(firm);
        [
            Self::Suspend(key),
            Self::Reinstate(key),
            Self::SuspendFirm(firm),
        ]
        .contains(self)
    }
}

/// An envelope with an invalid signature, which the approving firm has found in the final batch at `sequence`.
///
/// Anyone can make up an invalid signature, and the engine holds no history. What protects a correct client is that a
/// quorum includes correct firms, each of which has read the envelope from its own replica's final history. An
/// envelope gets there only with valid MACs over its signature, which only its client can compute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignatureEvidence {
    pub sequence: Sequence,
    pub envelope_digest: Digest,
    pub signature: Signature,
}

impl SignatureEvidence {
    pub fn new(sequence: Sequence, envelope: &Envelope) -> Self {
        Self {
            sequence,
            envelope_digest: envelope.get_digest(),
            signature: *envelope.get_signature(),
        }
    }
}

/// New values of the [`Limits`] that only execution reads. `None` keeps a limit. The other limits size messages and
/// stored files, and are fixed for the lifetime of the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LimitChanges {
    pub checkpoint_interval_us: Option<u64>,
    pub checkpoint_log_bytes: Option<u64>,
    pub session_window: Option<u32>,
    pub results_per_client_max: Option<u32>,
    pub sessions_per_client_max: Option<u32>,
    pub clients_per_firm_max: Option<u32>,
}

impl LimitChanges {
    /// A checkpoint after each batch would keep the ledger from ever catching up.
    const CHECKPOINT_INTERVAL_US_MIN: u64 = 1_000_000;
    const CHECKPOINT_LOG_BYTES_MIN: u64 = 1 << 20;

    /// Returns whether each field has a value.
    fn list_set_fields(&self) -> [bool; 6] {
        [
            self.checkpoint_interval_us.is_some(),
            self.checkpoint_log_bytes.is_some(),
            self.session_window.is_some(),
            self.results_per_client_max.is_some(),
            self.sessions_per_client_max.is_some(),
            self.clients_per_firm_max.is_some(),
        ]
    }

    /// Returns `current` with these values. Clients size their requests in flight by `session_window` and
    /// `results_per_client_max`, and learn of a change only later, so those two may not decrease.
    pub fn apply_to(&self, current: &Limits) -> Result<Limits, AdminError> {
        let limits = Limits {
            checkpoint_interval_us: self
                .checkpoint_interval_us
                .unwrap_or(current.checkpoint_interval_us),
            checkpoint_log_bytes: self
                .checkpoint_log_bytes
                .unwrap_or(current.checkpoint_log_bytes),
            session_window: self.session_window.unwrap_or(current.session_window),
            results_per_client_max: self
                .results_per_client_max
                .unwrap_or(current.results_per_client_max),
            sessions_per_client_max: self
                .sessions_per_client_max
                .unwrap_or(current.sessions_per_client_max),
            clients_per_firm_max: self
                .clients_per_firm_max
                .unwrap_or(current.clients_per_firm_max),
            ..*current
        };

        let is_below = |value: Option<u64>, minimum| value.is_some_and(|value| value < minimum);
        let is_invalid = check_limits(&limits).is_err()
            || limits.session_window < current.session_window
            || limits.results_per_client_max < current.results_per_client_max
            || is_below(
                self.checkpoint_interval_us,
                Self::CHECKPOINT_INTERVAL_US_MIN,
            )
            || is_below(self.checkpoint_log_bytes, Self::CHECKPOINT_LOG_BYTES_MIN);
        if is_invalid {
            Err(AdminError::InvalidLimits)
        } else {
            Ok(limits)
        }
    }
}
