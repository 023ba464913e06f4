//! Whether the limits and the quotas leave room for a session or for a cached outcome.
//!
//! A session's requests execute in order, so a request that waits for room would block the cancels behind it. It
//! therefore waits only for acknowledgements that are under way, and is then refused. A refusal must be cached like any
//! outcome, so refusals and cancels may use a reserve beyond each limit.

use super::State;
use super::clients::ClientIndex;
use super::execution::BatchExecution;
use super::sessions::SessionIndex;
use kestrel_protocol::admin::REFUSAL_DELAY_US;
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::quota::{QuotaHolder, Quotas, ReachedLimit, Resource, Usage};
use kestrel_protocol::request::{Action, Request, SessionError};
use kestrel_protocol::session_key::{SessionKey, SessionSpace};
use kestrel_protocol::state_machine::{EventSink, StateMachine};

/// The reserve is each limit divided by this number.
pub const RESERVE_DIVISOR: u64 = 4;
/// The sessions of a firm's key with a lower id need no room in the firm's quotas, so that it can always free them.
pub const RESERVED_SESSION_COUNT: u32 = 16;
/// The sessions of `SessionSpace::Lease` over all clients of one firm. They count toward no other limit on sessions.
pub const LEASE_SESSIONS_PER_FIRM_MAX: u64 = 1 << 16;

/// Mean size of a client's cached outcomes at `results_per_client_max`. With the count limit alone, one client could
/// fill 256 MiB with unacknowledged 1 KiB results.
const CACHED_OUTCOME_MEAN_BYTES: u64 = 64;
/// Added to the byte limit, so that a small `results_per_client_max` is reached before it.
const CACHED_BYTES_MIN: u64 = 64 << 10;

/// What happens to a session's next request.
pub(super) enum RequestDecision {
    Execute,
    Defer,
    Throttle,
    Refuse(ReachedLimit),
}

impl<S: StateMachine> State<S> {
    /// Passes every firm's quotas to the state machine.
    pub(super) fn apply_firm_quotas(&mut self) {
        for (index, firm) in (0..).zip(&self.configuration.firms) {
            let holder = QuotaHolder::Firm(ReplicaId(index));
            self.state_machine.set_quotas(holder, &firm.quotas);
        }
    }

    /// Passes a client's quotas to the state machine. A revoked client needs none.
    pub(super) fn apply_client_quotas(&mut self, index: ClientIndex) {
        let client = &self.clients[index];
        let quotas = if client.registration.is_revoked {
            &Quotas::UNLIMITED
        } else {
            &client.state.quotas
        };
        self.state_machine
            .set_quotas(client.registration.to_holder(), quotas);
    }

    fn is_reserved_session(&self, client: ClientIndex, key: SessionKey) -> bool {
        key.to_bits() < RESERVED_SESSION_COUNT.into()
            && self.clients[client].registration.is_firm_key()
    }

    /// Fails if `client` may not create the session `key`.
    pub(super) fn check_session_capacity(
        &self,
        client: ClientIndex,
        key: SessionKey,
    ) -> Result<(), SessionError> {
        if key.space == SessionSpace::Lease {
            let firm = self.clients[client].registration.firm;
            let limit = ReachedLimit::LeaseSessions(LEASE_SESSIONS_PER_FIRM_MAX);
            return (self.clients.get_lease_session_count(firm) < LEASE_SESSIONS_PER_FIRM_MAX)
                .then_some(())
                .ok_or(SessionError::OverQuota(limit));
        }
        if self.clients[client].usage.sessions
            >= self.configuration.limits.sessions_per_client_max.into()
        {
            return Err(SessionError::TooManySessions);
        }
        if self.is_reserved_session(client, key) {
            return Ok(());
        }
        let reached = self.find_reached_quota(client, Resource::Sessions, |quota| quota);
        reached.map_or(Ok(()), |limit| Err(SessionError::OverQuota(limit)))
    }

    /// Returns the quota of `client` or of its firm that is reached, after `scale` is applied to it.
    #[inline(always)]
    fn find_reached_quota(
        &self,
        client: ClientIndex,
        resource: Resource,
        scale: impl Fn(u64) -> u64,
    ) -> Option<ReachedLimit> {
        let is_reached = |usage: &Usage, quotas: &Quotas| {
            usage.get_amount(resource) >= Some(scale(quotas[resource]))
        };
        let client = &self.clients[client];
        let firm = client.registration.firm;
        let firm_quotas = self.configuration.get_quotas(firm);

        if self.configuration.has_initial_rules() {
            None
        } else if is_reached(&client.usage, &client.state.quotas) {
            Some(ReachedLimit::ClientQuota(
                resource,
                client.state.quotas[resource],
            ))
        } else if is_reached(self.clients.get_firm_usage(firm), firm_quotas) {
            Some(ReachedLimit::FirmQuota(resource, firm_quotas[resource]))
        } else {
            None
        }
    }

    /// Returns a limit or a quota on the cached outcomes of `client` that is reached, after `scale` is applied to it.
    #[inline(always)]
    fn find_reached_cache_limit(
        &self,
        client: ClientIndex,
        scale: impl Fn(u64) -> u64,
    ) -> Option<ReachedLimit> {
        let count_max = u64::from(self.configuration.limits.results_per_client_max);
        let bytes_max = count_max * CACHED_OUTCOME_MEAN_BYTES + CACHED_BYTES_MIN;
        if self.clients[client].usage.cached_results >= scale(count_max) {
            return Some(ReachedLimit::ResultCount(count_max));
        }
        if self.clients[client].cached_outcome_bytes >= scale(bytes_max) {
            return Some(ReachedLimit::ResultBytes(bytes_max));
        }
        if let Some(limit) = self.find_reached_quota(client, Resource::CachedResults, &scale) {
            return Some(limit);
        }
        self.find_reached_quota(client, Resource::CachedResultBytes, &scale)
    }
}

impl<S: StateMachine, E: EventSink> BatchExecution<'_, S, E> {
    /// Decides on `request`, which is the next of `session`.
    #[inline(always)]
    pub(super) fn admit_request(
        &mut self,
        client: ClientIndex,
        session: SessionIndex,
        request: &Request<'_>,
    ) -> RequestDecision {
        let state = &self.state;
        let session_window = state.configuration.limits.session_window as usize;
        if state.sessions[session].get_cached_count() >= session_window
            || !self.replies.has_budget()
        {
            return RequestDecision::Defer;
        }
        if let Some(limit) = state.find_reached_cache_limit(client, |limit| limit) {
            return self.admit_at_limit(client, session, request, limit);
        }
        if state.clients[client].state.blocked_since.is_some() {
            self.update_client(client, |state| state.blocked_since = None);
        }
        self.admit_work(client, request)
    }

    #[cold]
    fn admit_at_limit(
        &mut self,
        client: ClientIndex,
        session: SessionIndex,
        request: &Request<'_>,
        limit: ReachedLimit,
    ) -> RequestDecision {
        if self.state.configuration.has_initial_rules() {
            return RequestDecision::Defer;
        }

        let now = self.state.counters.timestamp;
        let is_exempt = match request.action {
            _ if self.state.is_reserved_session(client, request.session) => true,
            Action::Execute(operation) => {
                S::is_cancellation(operation, self.state.configuration.rules_version)
            }
            action => action == Action::Void,
        };
        let blocked_since = self.state.clients[client].state.blocked_since;
        if blocked_since.is_none() && !is_exempt {
            self.update_client(client, |state| state.blocked_since = Some(now));
        }

        // Other sessions may have filled the reserve too, so a session without cached outcomes always has room for one.
        let add_reserve = |limit: u64| limit + limit / RESERVE_DIVISOR;
        let has_reserve = self.state.sessions[session].get_cached_count() == 0
            || self
                .state
                .find_reached_cache_limit(client, add_reserve)
                .is_none();
        let is_overdue =
            blocked_since.is_some_and(|since| now.0.abs_diff(since.0) >= REFUSAL_DELAY_US);
        if has_reserve && is_exempt {
            self.admit_work(client, request)
        } else if has_reserve && is_overdue {
            RequestDecision::Refuse(limit)
        } else {
            RequestDecision::Defer
        }
    }
}
