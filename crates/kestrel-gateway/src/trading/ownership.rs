//! Which key of a firm serves a pair of CompIDs.
//!
//! The lease selects one gateway of a key. Between keys, each session that can trade claims its pair as a session name
//! of the book. The claim outlives the gateway's process, and tells each later holder that there was an earlier one.

use std::time::Duration;

use kestrel_book::{ExtendedOperation, NameClaim, OperationResult, SessionName};
use kestrel_client::{ClientId, SessionId};
use kestrel_protocol::codec;
use kestrel_protocol::ids::{Position, Timestamp};
use xxhash_rust::xxh3::xxh3_64;

use super::channel::Channel;
use crate::SessionConfig;
use crate::store::{SessionStore, Table};

/// A drop copy enters no order, so it needs no name.
pub fn compute_session_name(gateway_comp_id: &str, config: &SessionConfig) -> Option<SessionName> {
    let comp_ids = codec::encode(&(gateway_comp_id, &config.comp_id));
    (!config.drop_copy).then(|| SessionName(xxh3_64(&comp_ids)))
}

/// Returns the claim if `result` grants it to `client`.
fn find_granted_claim(result: &OperationResult, client: ClientId) -> Option<&NameClaim> {
    match result {
        OperationResult::NameClaim(claim) if claim.client == client => Some(claim),
        _ => None,
    }
}

fn log_denial(session: SessionId, result: &OperationResult) {
    match result {
        OperationResult::NameClaim(claim) => {
            tracing::error!(%session, owner_client = %claim.client, owner_session = %claim.session, "the gateway of owner_client owns the session's CompIDs, so its logons are refused; replace the key in that gateway, remove the session there, or revoke owner_client");
        }
        _ => {
            tracing::error!(%session, ?result, "cannot claim the session's CompIDs, so its logons are refused")
        }
    }
}

/// The name of one session during a term.
#[derive(Default)]
pub struct Ownership {
    /// `None` for a drop copy, and for a session that the configuration no longer has.
    pub configured_name: Option<SessionName>,
    /// The session's name in the book, if this term has set it and has no request in flight.
    stored_name: Option<Option<SessionName>>,
    is_in_flight: bool,
    /// The name of the latest claim, if that was denied.
    denied_name: Option<SessionName>,
    /// [`Channel::assign_trader`] has found orders or reports of another trader.
    pub is_trader_refused: bool,
    /// The position of the claim, if it shows that a state of release 0.3.0 has served another name.
    renaming_position: Option<Position>,
}

impl Ownership {
    /// Returns whether the session must not be served yet.
    pub fn lacks_name(&self) -> bool {
        self.configured_name.is_some() && self.stored_name != Some(self.configured_name)
    }

    pub fn may_hold_name(&self) -> bool {
        self.stored_name != Some(None) && !self.is_denied()
    }

    pub fn is_denied(&self) -> bool {
        self.lacks_name() && self.denied_name == self.configured_name
    }

    /// Returns the operation that claims `configured_name`, or that releases the name if `may_release`.
    pub fn take_due_operation(
        &mut self,
        term: u64,
        session: SessionId,
        may_release: bool,
    ) -> Option<ExtendedOperation> {
        let name = self.configured_name;
        if self.is_in_flight || self.stored_name == Some(name) || name.is_none() && !may_release {
            return None;
        }
        self.is_in_flight = true;
        self.stored_name = None;
        Some(ExtendedOperation::SetSessionName {
            term,
            session,
            name,
        })
    }

    /// Handles the result of the operation with `name`. Returns whether the session must be recovered again.
    pub fn handle_result(
        &mut self,
        name: Option<SessionName>,
        result: &OperationResult,
        client: ClientId,
        store: &mut SessionStore,
        now: Timestamp,
    ) -> bool {
        self.is_in_flight = false;
        let claim = find_granted_claim(result, client);
        if name.is_some() && claim.is_none() {
            if std::mem::replace(&mut self.denied_name, name) != name {
                log_denial(store.id, result);
            }
            return false;
        }
        self.stored_name = Some(name);
        self.denied_name = None;
        self.renaming_position = claim
            .filter(|claim| store.is_renamed_by(claim))
            .map(|claim| claim.position);
        self.renaming_position.is_none() && claim.is_some_and(|claim| store.apply_claim(claim, now))
    }
}

fn compute_trader_hash(config: &SessionConfig) -> Option<u64> {
    (!config.drop_copy).then(|| xxh3_64(config.comp_id.as_bytes()))
}

/// Returns whether `store` is known to belong to another trader than that of `config`.
pub fn is_other_trader(config: &SessionConfig, store: &SessionStore) -> bool {
    let hashes = store.counters.trader_hash.zip(compute_trader_hash(config));
    hashes.is_some_and(|(stored, configured)| stored != configured)
}

impl Channel {
    /// Returns whether the session's `id` is configured for another trader than the one whose orders and reports it has.
    pub fn is_owned_by_other_trader(&self, store: &SessionStore) -> bool {
        (self.config.as_ref()).is_some_and(|config| {
            is_other_trader(config, store) || self.ownership.renaming_position.is_some()
        })
    }

    /// Gives the session to the configured trader, unless another one has an order or an unconfirmed report in it.
    pub fn assign_trader(&mut self, store: &mut SessionStore, now: Timestamp) {
        let has_other_trader = self.is_owned_by_other_trader(store)
            && (!self.is_verified
                || self.index.has_open_orders()
                || store.count_rows(Table::Requests) > 0
                || store.counters.first_unconfirmed_index < store.counters.next_message_index);
        if !has_other_trader
            && !self.ownership.lacks_name()
            && let hash @ Some(_) = self.config.as_ref().and_then(compute_trader_hash)
        {
            if self.is_owned_by_other_trader(store) {
                store.hide_previous_trader(now);
            }
            let counters = &mut store.counters;
            let renaming_position = self.ownership.renaming_position.take();
            counters.decisions.claim_position =
                renaming_position.or(counters.decisions.claim_position);
            counters.decisions.revision +=
                u64::from(std::mem::replace(&mut counters.trader_hash, hash) != hash);
        }

        let is_refused = has_other_trader && self.is_verified;
        if !std::mem::replace(&mut self.ownership.is_trader_refused, is_refused) && is_refused {
            tracing::error!(session = %store.id, "the session's id has orders or unconfirmed reports of its previous comp_id, so its logons are refused; give the new comp_id an unused id, or if only the gateway's own comp_id has changed at the upgrade, start once with the previous one");
        }
    }
}

impl SessionStore {
    /// Ends the sequences and the ClOrdIDs of the previous trader. It may be the same one under a new `comp_id`, so none
    /// of its orders is called unknown on this day.
    fn hide_previous_trader(&mut self, now: Timestamp) {
        self.counters.first_unconfirmed_index = self.counters.next_message_index;
        self.reset_sequences();
        let counters = &mut self.counters;
        counters.needs_reset = counters.has_logged_on || counters.has_logged_on_elsewhere;
        counters.trader_start_position = counters.end_position;
        counters.day_start_position = Some(counters.end_position);
        counters.missed_report_time = Some(now);
    }

    /// Returns whether the state, which has no `trader_hash` yet, has served another name than the new one of `claim`.
    fn is_renamed_by(&self, claim: &NameClaim) -> bool {
        let known_position = self.counters.decisions.claim_position;
        self.counters.trader_hash.is_none()
            && claim.previous_position.is_none()
            && known_position.is_some_and(|position| position != claim.position)
    }

    /// Call it before a claim's result is applied. A first claim does not show that the trader is new, because a gateway
    /// that has claimed no name may have served it.
    pub(super) fn allow_for_unnamed_gateway(&mut self, now: Timestamp) {
        let counters = &mut self.counters;
        if counters.decisions.claim_position.is_none() && !counters.has_logged_on {
            counters.has_incomplete_history = true;
            counters.missed_report_time = Some(now);
        }
    }

    /// Returns whether the name has had a holder whose orders the state does not know.
    fn apply_claim(&mut self, claim: &NameClaim, now: Timestamp) -> bool {
        let decisions = &mut self.counters.decisions;
        let known_position = decisions.claim_position.replace(claim.position);
        if known_position == Some(claim.position) {
            return false;
        }
        decisions.revision += 1;
        if claim.previous_position.is_some() {
            self.counters.key_change_time = Some(now);
        }

        // A state that has moved to another key was the previous holder itself.
        let has_unknown_holder = ![None, known_position].contains(&claim.previous_position);
        if has_unknown_holder {
            self.declare_state_lost();
            self.declare_events_missed();
        }
        has_unknown_holder
    }
}

/// Keeps an empty directory from the first lease of a key while other keys own all its sessions. The directory that has
/// served them can then move to this key, and finds the lease free.
#[derive(Default)]
pub struct OwnershipProbe {
    names: Vec<(SessionId, SessionName)>,
    /// The count of the denied claims. They cycle through `names`.
    denial_count: usize,
    /// When the lease may be acquired. It is set by the first granted claim.
    acquisition_time: Option<Duration>,
}

impl OwnershipProbe {
    pub fn new(gateway_comp_id: &str, configs: &[SessionConfig]) -> Self {
        let find_name = |config| compute_session_name(gateway_comp_id, config);
        let names = configs
            .iter()
            .map(|config| Some((config.id, find_name(config)?)));
        Self {
            // A drop copy can always be served, so a gateway with one needs no probe.
            names: names.collect::<Option<_>>().unwrap_or_default(),
            ..Self::default()
        }
    }

    pub fn is_every_name_denied(&self) -> bool {
        self.denial_count >= self.names.len().max(1)
    }

    /// Returns the next claim, unless one has been granted or `names` is empty.
    pub fn create_claim(&self) -> Option<ExtendedOperation> {
        let (session, name) = self.get_next_name()?;
        Some(ExtendedOperation::SetSessionName {
            term: 0,
            session,
            name: Some(name),
        })
    }

    fn get_next_name(&self) -> Option<(SessionId, SessionName)> {
        let index = self.denial_count.checked_rem(self.names.len())?;
        self.acquisition_time.is_none().then_some(self.names[index])
    }

    pub fn delays_acquisition(&self, now: Duration) -> bool {
        self.acquisition_time.is_some_and(|time| now < time)
    }

    /// A name that has become free may have been released by a move to this key, which has precedence until `takeover_time`.
    pub fn handle_result(
        &mut self,
        result: &OperationResult,
        client: ClientId,
        takeover_time: Duration,
    ) {
        if find_granted_claim(result, client).is_some() {
            let delayed_time = self.is_every_name_denied().then_some(takeover_time);
            self.acquisition_time = Some(delayed_time.unwrap_or_default());
        } else if let Some((session, _)) = self.get_next_name() {
            if !self.is_every_name_denied() {
                log_denial(session, result);
            }
            self.denial_count += 1;
        }
    }
}
