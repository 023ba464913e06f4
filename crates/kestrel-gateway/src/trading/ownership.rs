//! Which key of a firm serves a pair of CompIDs.
//!
//! The lease selects one gateway of a key. Between keys, each session that can trade claims its pair as a session name
//! of the book. The claim outlives the gateway's process, and tells each later holder that there was an earlier one.

use std::time::Duration;

use kestrel_book::{ExtendedOperation, NameClaim, OperationResult, SessionName};
use kestrel_client::{ClientId, SessionId};
use kestrel_protocol::codec;
use kestrel_protocol::ids::Timestamp;
use xxhash_rust::xxh3::xxh3_64;

use super::channel::Channel;
use super::control::ControlSession;
use super::identity::{compute_trader_hash, is_other_trader};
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
    configured_name: Option<SessionName>,
    /// The session may have orders or messages of another trader, so it counts as removed.
    is_claim_withheld: bool,
    /// The session's name in the book, if this term has set it and has no request in flight.
    stored_name: Option<Option<SessionName>>,
    is_in_flight: bool,
    /// The name of the latest claim, if that was denied.
    denied_name: Option<SessionName>,
    /// The recovery has confirmed the cause of `is_claim_withheld`.
    pub is_trader_refused: bool,
}

impl Ownership {
    pub fn set_configured_name(&mut self, name: Option<SessionName>) {
        self.configured_name = name;
        self.is_claim_withheld = false;
    }

    fn get_due_name(&self) -> Option<SessionName> {
        self.configured_name.filter(|_| !self.is_claim_withheld)
    }

    /// Returns whether the session must not be served yet.
    pub fn lacks_name(&self) -> bool {
        let name = self.get_due_name();
        name.is_some() && self.stored_name != Some(name)
    }

    pub fn is_denied(&self) -> bool {
        self.lacks_name() && self.denied_name == self.configured_name
    }

    /// Returns the operation that claims the due name, or that releases the name if `may_release`.
    fn take_due_operation(
        &mut self,
        term: u64,
        session: SessionId,
        may_release: bool,
    ) -> Option<ExtendedOperation> {
        let name = self.get_due_name();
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

    /// Handles the result of the operation with `name`. Returns the claim if it grants the name that is still due.
    pub fn handle_result<'a>(
        &mut self,
        name: Option<SessionName>,
        result: &'a OperationResult,
        client: ClientId,
        session: SessionId,
    ) -> Option<&'a NameClaim> {
        self.is_in_flight = false;
        let claim = find_granted_claim(result, client);
        if name.is_some() && claim.is_none() {
            if std::mem::replace(&mut self.denied_name, name) != name {
                log_denial(session, result);
            }
            return None;
        }
        self.denied_name = None;
        self.stored_name = (name == self.get_due_name()).then_some(name);
        self.stored_name.and(claim)
    }
}

impl Channel {
    /// Returns whether the session's `id` is configured for another trader than the one whose orders and reports it has.
    pub fn is_owned_by_other_trader(&self, store: &SessionStore) -> bool {
        (self.config.as_ref()).is_some_and(|config| is_other_trader(config, store))
    }

    /// Claims the session's name if it lacks it, unless another trader has an order or an unconfirmed message in it.
    ///
    /// With `is_periodic`, it also repeats a denied claim, and releases the name of a removed trader once no order of it
    /// can trade.
    pub fn maintain_name(
        &mut self,
        store: &SessionStore,
        control: &mut ControlSession,
        term: u64,
        is_periodic: bool,
    ) {
        let has_orders = self.index.has_open_orders() || store.count_rows(Table::Requests) > 0;
        let has_messages =
            store.counters.first_unconfirmed_index < store.counters.next_message_index;
        let is_withheld = self.is_owned_by_other_trader(store)
            && (!self.is_verified || has_orders || has_messages);
        self.ownership.is_claim_withheld = is_withheld;

        let is_refused = is_withheld && self.is_verified;
        if !std::mem::replace(&mut self.ownership.is_trader_refused, is_refused) && is_refused {
            log_trader_refusal(store);
        }

        let may_release = is_periodic && self.is_ready() && !has_orders;
        if (is_periodic || !self.ownership.is_denied())
            && let Some(operation) = self
                .ownership
                .take_due_operation(term, store.id, may_release)
        {
            control.queue_operation(operation);
        }
    }

    /// Gives the session to the configured trader, whose name `claim` has granted.
    pub fn assign_trader(
        &mut self,
        store: &mut SessionStore,
        claim: &NameClaim,
        may_follow_unnamed_gateway: bool,
        now: Timestamp,
    ) {
        let has_other_trader = self.is_owned_by_other_trader(store);
        if has_other_trader {
            store.hide_previous_trader(now);
        }
        let counters = &mut store.counters;
        let is_new_trader = has_other_trader
            || counters.decisions.claim_position.is_none() && !counters.has_logged_on;
        // Such a gateway may have served the trader, although the name has had no holder.
        if is_new_trader && may_follow_unnamed_gateway {
            counters.has_incomplete_history = true;
            counters.missed_report_time = Some(now);
        }

        store.set_trader_hash(self.config.as_ref().and_then(compute_trader_hash));
        if store.apply_claim(claim, now) {
            self.is_verified = false;
            self.restart_recovery();
        }
    }
}

fn log_trader_refusal(store: &SessionStore) {
    let session = store.id;
    if store.counters.trader_hash.is_some() {
        tracing::error!(%session, "the session's id has orders or unconfirmed reports of its previous comp_id, so its logons are refused; give the new comp_id an unused id");
    } else {
        tracing::error!(%session, "the session's id has orders or unconfirmed reports from release 0.3.0 under other CompIDs, so its logons are refused; give a new trader an unused id, or if only the gateway's own comp_id has changed, start once with the previous one");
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
