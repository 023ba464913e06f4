//! Plain session rules: which requests of the final batches execute, and at which positions.
//!
//! Two limits on the bytes of replies are not modelled. Only a client that leaves megabytes of large query results
//! unacknowledged, or asks for them in one batch, reaches them.

use foldhash::HashMap;
use kestrel_book::{BookConfiguration, EventKind, Operation, OperationResult, RejectReason};
use kestrel_protocol::batch::Batch;
use kestrel_protocol::cluster::{Cluster, Limits};
use kestrel_protocol::codec;
use kestrel_protocol::ids::{ClientId, Epoch, Position, SessionId};
use kestrel_protocol::request::{Action, OPERATION_BYTES_MAX, Request};
use kestrel_protocol::state_machine::{Audience, Authority, Context};
use serde::{Deserialize, Serialize};

use super::administration::Registry;
use crate::reference_book::{EventHandler, ReferenceBook};

/// One request that consumed a position.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Execution {
    pub position: u64,
    pub client: ClientId,
    pub session: SessionId,
    pub epoch: Epoch,
    /// `None` if the operation is malformed.
    pub operation: Option<Operation>,
    pub result: OperationResult,
}

/// The executions and the private events of one client, in final order.
#[derive(Clone, Debug)]
pub struct ClientLog {
    pub client: ClientId,
    pub executions: Vec<Execution>,
    pub events: Vec<EventKind>,
}

#[derive(Default)]
struct Session {
    epoch: Epoch,
    /// The highest request number that has been consumed.
    last_number: u64,
    acknowledged_number: u64,
}

#[derive(Default)]
struct ClientSessions {
    sessions: HashMap<SessionId, Session>,
    unacknowledged_count: u64,
}

impl ClientSessions {
    /// Applies `request`, and returns whether it consumes its request number.
    fn admit_request(&mut self, request: &Request<'_>, is_revoked: bool, limits: &Limits) -> bool {
        if let Action::Open { .. } = request.action {
            let current = self
                .sessions
                .get(&request.session)
                .map(|session| session.epoch);
            let has_capacity =
                current.is_some() || self.sessions.len() < limits.sessions_per_client_max as usize;
            if !is_revoked
                && has_capacity
                && current.unwrap_or_default().0.checked_add(1) == Some(request.epoch.0)
            {
                self.sessions.entry(request.session).or_default().epoch = request.epoch;
            }
            return false;
        }
        let Some(session) = self
            .sessions
            .get_mut(&request.session)
            .filter(|it| it.epoch == request.epoch)
        else {
            return false;
        };
        if (session.acknowledged_number..=session.last_number)
            .contains(&request.acknowledged_through.0)
        {
            self.unacknowledged_count -=
                request.acknowledged_through.0 - session.acknowledged_number;
            session.acknowledged_number = request.acknowledged_through.0;
        }
        let is_numbered = match request.action {
            Action::Execute(operation) | Action::Administer(operation) => {
                operation.len() <= OPERATION_BYTES_MAX
            }
            action => action == Action::Void,
        };
        let is_admitted = is_numbered
            && !is_revoked
            && request.number.0 == session.last_number + 1
            && session.last_number - session.acknowledged_number < u64::from(limits.session_window)
            && self.unacknowledged_count < u64::from(limits.results_per_client_max);
        session.last_number += u64::from(is_admitted);
        self.unacknowledged_count += u64::from(is_admitted);
        is_admitted
    }
}

/// A request that has been given a position.
#[derive(Clone)]
pub(super) struct AdmittedRequest {
    pub context: Context,
    pub epoch: Epoch,
    /// `None` if the operation is malformed.
    pub operation: Option<Operation>,
}

impl AdmittedRequest {
    pub fn execute_on(
        &self,
        book: &mut ReferenceBook,
        emit: &mut impl EventHandler,
    ) -> OperationResult {
        let result = self
            .operation
            .as_ref()
            .map(|operation| book.execute(&self.context, operation, emit));
        result.unwrap_or(OperationResult::Rejected(RejectReason::Malformed))
    }

    pub fn to_execution(&self, result: OperationResult) -> Execution {
        let Context {
            client,
            session,
            position,
            ..
        } = self.context;
        Execution {
            position: position.0,
            client,
            session,
            epoch: self.epoch,
            operation: self.operation,
            result,
        }
    }
}

/// Work for the book.
pub(super) enum Step<'a> {
    Request(AdmittedRequest),
    /// An encoded operation that a firm or a quorum of firms has triggered. It has no position.
    Administration(Context, &'a [u8]),
}

pub(super) struct SessionRules {
    limits: Limits,
    registry: Registry,
    clients: HashMap<ClientId, ClientSessions>,
    next_position: u64,
}

impl SessionRules {
    pub fn new(cluster: &Cluster) -> Self {
        let (limits, registry) = (*cluster.get_limits(), Registry::new(cluster));
        Self {
            limits,
            registry,
            clients: HashMap::default(),
            next_position: 0,
        }
    }

    pub fn admit_batch(&mut self, batch: &Batch, handle_step: &mut impl FnMut(Step<'_>)) {
        for envelope in &batch.envelopes {
            for request in envelope.iter_requests() {
                if let Some(step) = self.admit_request(envelope.get_client(), &request, batch) {
                    handle_step(step);
                }
            }
        }
    }

    fn admit_request<'a>(
        &mut self,
        client: ClientId,
        request: &Request<'a>,
        batch: &Batch,
    ) -> Option<Step<'a>> {
        let timestamp = batch.timestamp;
        let registration = self.registry.find_client(client)?;
        let firm = registration.firm;
        let is_revoked = registration.is_revoked;
        let is_admitted = self.clients.entry(client).or_default().admit_request(
            request,
            is_revoked,
            &self.limits,
        );
        if !is_admitted || request.expiry.is_some_and(|expiry| timestamp > expiry) {
            return None;
        }
        let position = Position(self.next_position);
        let context = Context {
            firm,
            rules_version: batch.kind.get_rules_version()?,
            client,
            session: request.session,
            authority: Authority::Client,
            position,
            timestamp,
        };
        match request.action {
            Action::Execute(bytes) => {
                self.next_position += 1;
                let operation = codec::decode(bytes).ok();
                Some(Step::Request(AdmittedRequest {
                    context,
                    epoch: request.epoch,
                    operation,
                }))
            }
            Action::Administer(bytes) => {
                let (context, operation) = self
                    .registry
                    .administer(&context, codec::decode(bytes).ok()?)?;
                Some(Step::Administration(context, operation))
            }
            _ => None,
        }
    }
}

/// The session rules and one reference book.
pub(super) struct ReferenceEngine {
    rules: SessionRules,
    book: ReferenceBook,
    pub client_log: Option<ClientLog>,
}

impl ReferenceEngine {
    pub fn new(cluster: &Cluster, configuration: BookConfiguration) -> Self {
        Self {
            rules: SessionRules::new(cluster),
            book: ReferenceBook::new(configuration),
            client_log: None,
        }
    }

    pub fn get_book(&self) -> &ReferenceBook {
        &self.book
    }

    pub fn execute_batch(&mut self, batch: &Batch, handle_execution: &mut impl FnMut(&Execution)) {
        let Self {
            rules,
            book,
            client_log,
        } = self;
        rules.admit_batch(batch, &mut |step| match step {
            Step::Request(request) => {
                let mut log_event = |audience, event| {
                    if let Some(log) = client_log
                        .as_mut()
                        .filter(|log| audience == Audience::Client(log.client))
                    {
                        log.events.push(event);
                    }
                };
                let execution = request.to_execution(request.execute_on(book, &mut log_event));
                handle_execution(&execution);
                if let Some(log) = client_log
                    .as_mut()
                    .filter(|log| log.client == execution.client)
                {
                    log.executions.push(execution);
                }
            }
            Step::Administration(context, operation) => {
                drop(book.execute_encoded(&context, operation, &mut |_, _| {}))
            }
        });
    }
}
