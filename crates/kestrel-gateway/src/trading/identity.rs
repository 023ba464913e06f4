//! Which trader owns the orders and reports of a session.
//!
//! A state has a hash of its trader's `comp_id`. One of release 0.3.0 has only the position at which it has claimed its
//! name, so the claims of the configured traders identify it. Earlier releases left no record of their traders.

use kestrel_book::{ExtendedOperation, NameClaim};
use xxhash_rust::xxh3::xxh3_64;

use super::ownership::compute_session_name;
use crate::store::SessionStore;
use crate::{GatewayConfig, SessionConfig};

pub fn compute_trader_hash(config: &SessionConfig) -> Option<u64> {
    (!config.drop_copy).then(|| xxh3_64(config.comp_id.as_bytes()))
}

/// Returns whether `store` has served a trader, and nothing has shown that to be the one of `config`.
pub fn is_other_trader(config: &SessionConfig, store: &SessionStore) -> bool {
    compute_trader_hash(config).is_some_and(|hash| {
        store.is_unidentified() || store.counters.trader_hash.is_some_and(|own| own != hash)
    })
}

/// Returns the lookups of the names under which release 0.3.0 may have served the trader of `config`.
///
/// A name is a hash of both CompIDs. If that of the gateway has changed, only the default can be tried in its place.
pub fn create_name_lookups(
    gateway_comp_id: &str,
    config: &SessionConfig,
) -> Vec<ExtendedOperation> {
    let default_comp_id = GatewayConfig::default().comp_id;
    let mut comp_ids = vec![gateway_comp_id, &default_comp_id];
    comp_ids.dedup();
    let names = (comp_ids.iter()).filter_map(|comp_id| compute_session_name(comp_id, config));
    names.map(ExtendedOperation::FindSessionName).collect()
}

impl SessionStore {
    /// Returns whether only the position of its claim identifies the session's trader.
    pub(crate) fn is_unidentified(&self) -> bool {
        self.counters.trader_hash.is_none() && self.counters.decisions.claim_position.is_some()
    }

    /// Returns whether `claim` shows that the unidentified session has held its name.
    pub(crate) fn is_identified_by(&self, claim: &NameClaim) -> bool {
        self.is_unidentified()
            && [Some(claim.position), claim.previous_position]
                .contains(&self.counters.decisions.claim_position)
    }

    pub(super) fn set_trader_hash(&mut self, hash: Option<u64>) {
        let counters = &mut self.counters;
        counters.decisions.revision +=
            u64::from(std::mem::replace(&mut counters.trader_hash, hash) != hash);
    }
}
