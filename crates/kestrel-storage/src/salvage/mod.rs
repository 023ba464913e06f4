//! Recovery from more than `f` lost or damaged logs, or from a state that no single replica holds.
//!
//! Each firm writes whatever its disk still holds to a signed *salvage file*, and the firms exchange those files. From
//! the same files every firm computes the same [`RecoveryPlan`]:
//!
//! 1. `base`: the newest checkpoint that a proof or `f + 1` firms vouch for, assembled from the chunks of all files.
//! 2. `history`: the batches after it, as far as commit proofs and the hash chain reach. They are final.
//! 3. `chain`: the highest certificate whose batches exist, and then the batches that were only voted for.
//!
//! Steps 1 and 2 and the certificate rest on quorum signatures and digests, so a lying firm can only withhold data
//! (`ancestry` and `configurations` keep that true after keys were evicted). The
//! voted batches rest on the firms' claims, and the plan names those that `f` liars could have added or displaced. The
//! plan becomes the replica's report, and the next view change (rule V3) makes it the start history.

mod ancestry;
mod apply;
mod base;
mod carve;
mod chain;
mod configurations;
mod copies;
mod export;
mod fork;
mod format;
mod fragments;
mod freshness;
mod history;
mod lineage;
mod plan;
mod report;

pub use plan::{RecoveryOptions, RecoveryPlan};
pub use report::{PossibleLoss, RecoveryAction, SalvageReport};

/// Suffix of a moved file whose history a recovery has abandoned. No later salvage reads it.
const ABANDONED_SUFFIX: &str = ".abandoned";

/// Returns the number with which a file name begins.
fn parse_leading_number(name: &str) -> Option<u64> {
    name.split(['.', '-']).next()?.parse().ok()
}
