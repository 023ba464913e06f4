//! The administrative operations with their results, and the limits of the engine that a client must know.

mod changes;
mod listings;
mod operations;
mod profile;

pub use self::changes::{LimitChanges, QuorumChange, SignatureEvidence};
pub use self::listings::{ListedApproval, ListedClient, ListedSession};
pub use self::operations::{AdminError, AdminOperation, AdminResult};
pub use self::profile::{ClientProfile, ClientStatus};

/// Pending approvals of one firm. It allows a bulk listing of symbols, in at most 330 KiB of state per firm.
pub const APPROVALS_PER_FIRM_MAX: usize = 1024;
/// Batch time for which a client's requests are deferred at a full cache before they are refused. It covers the
/// retransmission of a lost acknowledgement.
pub const REFUSAL_DELAY_US: u64 = 250_000;
/// Sessions that one `AdminOperation::CloseSessions` closes at most, which bounds its execution time.
pub const CLOSED_SESSIONS_MAX: usize = 1024;
