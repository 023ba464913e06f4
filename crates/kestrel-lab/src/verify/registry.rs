//! Plain rules for clients and sessions: which requests consume their numbers, and which of those execute.
//!
//! The limits on bytes of results are not modelled, because the book runs later and in parallel. Only a client or a
//! firm that leaves megabytes of results unacknowledged reaches them.

use foldhash::HashMap;
use kestrel_book::{Book, ExtendedOperation, MarketOperation, Operation};
use kestrel_protocol::batch::RecoveryPoint;
use kestrel_protocol::cluster::{Cluster, Limits};

use kestrel_engine::{
    LEASE_SESSIONS_PER_FIRM_MAX, RECENT_CLOSINGS_MAX, RESERVE_DIVISOR, RESERVED_SESSION_COUNT,
};
use kestrel_protocol::admin::REFUSAL_DELAY_US;
use kestrel_protocol::crypto::PublicKey;
use kestrel_protocol::ids::{ClientId, Epoch, ReplicaId, RulesVersion, Sequence, Timestamp};
use kestrel_protocol::quota::{BookUsage, QuotaHolder, Quotas, Resource, UNLIMITED};
use kestrel_protocol::request::{Action, OPERATION_BYTES_MAX, Request};
use kestrel_protocol::session_key::{SessionKey, SessionSpace};
use kestrel_protocol::state_machine::{Context, StateMachine};

use super::approvals::Approvals;
use super::members::Members;

#[derive(Clone, Copy, Default)]
pub(super) struct Session {
    pub epoch: Epoch,
    /// The highest request number that has been consumed.
    last_number: u64,
    acknowledged_number: u64,
}

impl Session {
    /// Returns the epoch that the next opening must exceed.
    pub fn get_current_epoch(&self, floor: Epoch) -> Epoch {
        if self.epoch >= floor {
            return self.epoch;
        }
        Epoch(floor.0 + self.epoch.0 % RecoveryPoint::EPOCH_STRIDE)
    }
}

pub(super) struct Client {
    pub firm: ReplicaId,
    pub key: PublicKey,
    pub is_revoked: bool,
    pub is_suspended: bool,
    pub reinstated_sequence: Sequence,
    pub quotas: Quotas,
    pub sessions: HashMap<SessionKey, Session>,
    /// The state from which a new session is opened.
    closed_session: Session,
    /// The latest closings, each with its epoch and the highest epoch of those before it.
    closings: Vec<(SessionKey, Epoch, Epoch)>,
    lease_session_count: u64,
    unacknowledged_count: u64,
    blocked_since: Option<Timestamp>,
}

impl Client {
    pub fn new(firm: ReplicaId, key: PublicKey) -> Self {
        Self {
            firm,
            key,
            is_revoked: false,
            is_suspended: false,
            reinstated_sequence: Sequence(0),
            quotas: Quotas::UNLIMITED,
            sessions: HashMap::default(),
            closed_session: Session::default(),
            closings: Vec::new(),
            lease_session_count: 0,
            unacknowledged_count: 0,
            blocked_since: None,
        }
    }

    fn is_active(&self) -> bool {
        !self.is_revoked && !self.is_suspended
    }
}

#[derive(Clone)]
pub(super) struct Firm {
    pub quotas: Quotas,
    session_count: u64,
    lease_session_count: u64,
    unacknowledged_count: u64,
}

pub(super) struct Registry {
    pub limits: Limits,
    pub clients: HashMap<ClientId, Client>,
    pub firms: Vec<Firm>,
    pub approvals: Approvals,
    pub members: Members,
    /// It is set from rules version 4 on.
    pub keeps_closings: bool,
    /// It is raised by each recovery (rule R5).
    pub epoch_floor: Epoch,
    /// What the latest administrative operation has changed for the book.
    pub book_changes: Vec<BookChange>,
}

#[derive(Clone, Copy)]
pub(super) enum BookChange {
    SetQuotas(QuotaHolder, Quotas),
    ReleaseClient(ReplicaId, ClientId),
    CancelAllOrders(ClientId),
}

fn is_reserved_session(context: &Context, key: SessionKey) -> bool {
    context.client == ClientId::from_firm(context.firm)
        && key.space == SessionSpace::Application
        && key.id.0 < RESERVED_SESSION_COUNT
}

/// Returns whether the space of `request` takes its action, which is numbered.
fn is_allowed_in_space(request: &Request<'_>, rules_version: RulesVersion) -> bool {
    match (request.session.space, request.action) {
        (SessionSpace::Application, _) | (SessionSpace::Lease, Action::Void) => true,
        (SessionSpace::Read, Action::Execute(bytes)) => Book::is_read(bytes, rules_version),
        (_, Action::Execute(bytes)) => Book::is_cancellation(bytes, rules_version),
        _ => false,
    }
}

impl Registry {
    /// Returns the state under the initial rules, which have no quotas.
    pub fn new(cluster: &Cluster) -> Self {
        let mut clients = HashMap::default();
        for (firm, member) in cluster.iter_replicas().zip(&cluster.genesis.members) {
            clients.insert(
                ClientId::from_firm(firm),
                Client::new(firm, member.firm_key),
            );
        }
        for client in &cluster.genesis.clients {
            clients.insert(client.id, Client::new(client.firm, client.key));
        }
        let firm = Firm {
            quotas: Quotas::UNLIMITED,
            session_count: 0,
            lease_session_count: 0,
            unacknowledged_count: 0,
        };
        Self {
            limits: *cluster.get_limits(),
            clients,
            firms: vec![firm; cluster.get_replica_count()],
            approvals: Approvals::new(cluster),
            members: Members::new(cluster),
            keeps_closings: false,
            epoch_floor: Epoch(0),
            book_changes: Vec::new(),
        }
    }

    pub fn leave_initial_rules(&mut self, cluster: &Cluster) {
        for firm in &mut self.firms {
            firm.quotas = cluster.genesis.quotas.unwrap_or(Quotas::UNLIMITED);
        }
        for (id, client) in &mut self.clients {
            let is_registered = id.0 > ClientId::from_firm(client.firm).0;
            client.is_revoked |= is_registered && client.key.has_small_order();
        }
    }

    /// Limits the unlimited resources of `firm`, and returns its quotas.
    pub fn set_default_quotas(
        &mut self,
        firm: ReplicaId,
        defaults: &Quotas,
        book_usage: BookUsage,
    ) -> Quotas {
        let clients = self.clients.iter().filter(|(id, client)| {
            client.firm == firm && !client.is_revoked && **id != ClientId::from_firm(firm)
        });
        let client_count = clients.count() as u64;

        let firm = &mut self.firms[firm.to_index()];
        for resource in Resource::ALL {
            let amount = match resource {
                Resource::Clients => client_count,
                Resource::Sessions => firm.session_count,
                Resource::CachedResults => firm.unacknowledged_count,
                _ => book_usage.get_amount(resource).unwrap_or(0),
            };
            if firm.quotas[resource] == UNLIMITED {
                firm.quotas[resource] = defaults[resource].max(amount * 5 / 4);
            }
        }
        firm.quotas
    }

    pub fn get_client(&mut self, id: ClientId) -> &mut Client {
        self.clients.get_mut(&id).expect("the client is registered")
    }

    fn get_client_and_firm(&mut self, id: ClientId) -> (&mut Client, &mut Firm) {
        let client = self.clients.get_mut(&id).expect("the client is registered");
        let firm = &mut self.firms[client.firm.to_index()];
        (client, firm)
    }

    pub fn record_recovery(&mut self) {
        let mut epoch_max = self.epoch_floor;
        for client in self.clients.values() {
            for session in client.sessions.values().chain([&client.closed_session]) {
                epoch_max = epoch_max.max(session.epoch);
            }
        }
        let stride = u64::from(RecoveryPoint::EPOCH_STRIDE);
        let floor = (u64::from(epoch_max.0) / stride + 2) * stride;
        self.epoch_floor = Epoch(floor.min(1 << 31) as u32);
    }

    fn open_session(&mut self, context: &Context, key: SessionKey, epoch: Epoch) {
        let floor = self.epoch_floor;
        let session_count_max = u64::from(self.limits.sessions_per_client_max);
        let (client, firm) = self.get_client_and_firm(context.client);
        let existing = client.sessions.get(&key).copied();
        let mut previous = existing.unwrap_or(client.closed_session);
        previous.epoch = match existing {
            Some(session) => session.get_current_epoch(floor),
            None => previous.epoch.max(floor),
        };
        let session_count = client.sessions.len() as u64 - client.lease_session_count;
        let has_quota =
            session_count < client.quotas.sessions && firm.session_count < firm.quotas.sessions;
        let has_capacity = match key.space {
            SessionSpace::Lease => firm.lease_session_count < LEASE_SESSIONS_PER_FIRM_MAX,
            _ => {
                session_count < session_count_max
                    && (has_quota || is_reserved_session(context, key))
            }
        };
        let is_overtaken = existing.is_none()
            && epoch > floor
            && (2..=previous.epoch.0).contains(&epoch.0)
            && client
                .closings
                .first()
                .is_some_and(|oldest| oldest.2 < epoch)
            && (client.closings.iter()).all(|closing| closing.0 != key || closing.1 < epoch);

        if client.is_active()
            && (existing.is_some() || has_capacity)
            && let Some(next) = previous.epoch.0.checked_add(1).map(Epoch)
            && (next == epoch || is_overtaken)
        {
            client.sessions.insert(
                key,
                Session {
                    epoch: next,
                    ..previous
                },
            );
            let added_count = u64::from(existing.is_none());
            if key.space == SessionSpace::Lease {
                client.lease_session_count += added_count;
                firm.lease_session_count += added_count;
            } else {
                firm.session_count += added_count;
            }
        }
    }

    pub fn close_session(&mut self, client: ClientId, key: SessionKey) {
        let (keeps_closing, floor) = (self.keeps_closings, self.epoch_floor);
        let (client, firm) = self.get_client_and_firm(client);
        let session = client.sessions.remove(&key).expect("the session exists");
        if key.space == SessionSpace::Lease {
            client.lease_session_count -= 1;
            firm.lease_session_count -= 1;
        } else {
            firm.session_count -= 1;
        }
        if keeps_closing {
            client
                .closings
                .push((key, session.epoch, client.closed_session.epoch));
            client
                .closings
                .drain(..client.closings.len().saturating_sub(RECENT_CLOSINGS_MAX));
        }
        firm.unacknowledged_count -= session.last_number - session.acknowledged_number;
        client.unacknowledged_count -= session.last_number - session.acknowledged_number;

        let last_number = session.last_number.max(client.closed_session.last_number);
        client.closed_session = Session {
            epoch: session
                .get_current_epoch(floor)
                .max(client.closed_session.epoch),
            last_number,
            acknowledged_number: last_number,
        };
    }

    /// Applies `request`, and returns whether it consumes its request number without being refused. `admit_work` decides
    /// on a request for whose outcome there is room.
    pub fn admit_request(
        &mut self,
        context: &Context,
        request: &Request<'_>,
        admit_work: impl FnOnce() -> RequestDecision,
    ) -> bool {
        let is_allowed = is_allowed_in_space(request, context.rules_version);
        if !request.session.space.has_state() {
            let client = &self.clients[&context.client];
            let session = client.sessions.get(&request.session.id.into());
            let is_current = session.is_some_and(|session| {
                (session.epoch, session.last_number + 1) == (request.epoch, request.number.0)
            });
            return is_allowed
                && matches!(request.action, Action::Execute(bytes) if bytes.len() <= OPERATION_BYTES_MAX)
                && client.is_active()
                && (is_current || request.session.space == SessionSpace::Read)
                && admit_work() == RequestDecision::Admitted;
        }
        if let Action::Open { .. } = request.action {
            self.open_session(context, request.session, request.epoch);
            return false;
        }
        let limits = self.limits;
        let (client, firm) = self.get_client_and_firm(context.client);
        let is_active = client.is_active();
        let session = client.sessions.get_mut(&request.session);
        let Some(session) = session.filter(|session| session.epoch == request.epoch) else {
            return false;
        };

        let acknowledged_number = request.acknowledged_through.0;
        if (session.acknowledged_number..=session.last_number).contains(&acknowledged_number) {
            client.unacknowledged_count -= acknowledged_number - session.acknowledged_number;
            firm.unacknowledged_count -= acknowledged_number - session.acknowledged_number;
            session.acknowledged_number = acknowledged_number;
        }
        let is_numbered = match request.action {
            Action::Execute(operation) | Action::Administer(operation) => {
                operation.len() <= OPERATION_BYTES_MAX
            }
            Action::Close => {
                self.close_session(context.client, request.session);
                return false;
            }
            action => action == Action::Void,
        };
        let cached_count = session.last_number - session.acknowledged_number;
        if !is_numbered
            || !is_allowed
            || !is_active
            || request.number.0 != session.last_number + 1
            || cached_count >= limits.session_window.into()
        {
            return false;
        }

        let client_limit = client
            .quotas
            .cached_results
            .min(limits.results_per_client_max.into());
        let caches = [
            (client.unacknowledged_count, client_limit),
            (firm.unacknowledged_count, firm.quotas.cached_results),
        ];
        let mut admission = decide_admission(
            context,
            request,
            caches,
            cached_count,
            &mut client.blocked_since,
        );
        if admission == RequestDecision::Admitted {
            admission = admit_work();
        }
        if admission != RequestDecision::Deferred {
            session.last_number += 1;
            client.unacknowledged_count += 1;
            firm.unacknowledged_count += 1;
        }
        admission == RequestDecision::Admitted
    }
}

#[derive(PartialEq)]
pub(super) enum RequestDecision {
    Admitted,
    Deferred,
    Refused,
}

/// `caches` holds the unacknowledged results and their limit, for the client and for its firm. `session_cached_count`
/// is the session's own.
fn decide_admission(
    context: &Context,
    request: &Request<'_>,
    caches: [(u64, u64); 2],
    session_cached_count: u64,
    blocked_since: &mut Option<Timestamp>,
) -> RequestDecision {
    if caches.iter().all(|(count, limit)| count < limit) {
        *blocked_since = None;
        return RequestDecision::Admitted;
    }
    if context.rules_version == RulesVersion::INITIAL {
        return RequestDecision::Deferred;
    }

    let is_cancellation = |bytes| match kestrel_book::Request::decode(bytes, context.rules_version)
    {
        Some(kestrel_book::Request::Extended(ref extended))
            if let ExtendedOperation::Market(operation) = &**extended =>
        {
            matches!(
                operation,
                MarketOperation::ArmSessionLease { .. }
                    | MarketOperation::RenewSessionLease { .. }
                    | MarketOperation::ExtendSessionLease { .. }
                    | MarketOperation::EndSessionLease { .. }
                    | MarketOperation::BeginLeaseEnding { .. }
                    | MarketOperation::SetKillSwitch {
                        is_engaged: true,
                        ..
                    }
            )
        }
        request => matches!(
            request.and_then(|request| request.get_operation()),
            Some(Operation::Cancel { .. } | Operation::MassCancel { .. })
        ),
    };
    let is_exempt = is_reserved_session(context, request.session)
        || request.action == Action::Void
        || matches!(request.action, Action::Execute(bytes) if is_cancellation(bytes));
    let admission = if is_exempt {
        RequestDecision::Admitted
    } else if blocked_since
        .get_or_insert(context.timestamp)
        .0
        .abs_diff(context.timestamp.0)
        >= REFUSAL_DELAY_US
    {
        RequestDecision::Refused
    } else {
        RequestDecision::Deferred
    };

    let has_reserve = caches
        .iter()
        .all(|(count, limit)| *count < limit + limit / RESERVE_DIVISOR);
    if has_reserve || session_cached_count == 0 {
        admission
    } else {
        RequestDecision::Deferred
    }
}
