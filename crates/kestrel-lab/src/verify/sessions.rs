//! Which requests of the final batches execute, and at which positions.

use std::sync::Arc;

use kestrel_book::{
    BookConfiguration, EventKind, Operation, OperationResult, RejectReason, Request as BookRequest,
};
use kestrel_protocol::batch::Batch;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec;
use kestrel_protocol::ids::{ClientId, Epoch, Position, RulesVersion, SessionId};
use kestrel_protocol::quota::{QuotaHolder, Quotas};
use kestrel_protocol::request::{Action, Request};
use kestrel_protocol::state_machine::{Audience, Authority, Context};
use serde::{Deserialize, Serialize};

use super::registry::{BookChange, Registry};
use crate::reference_book::{EventHandler, ReferenceBook};

/// One request that consumed a position.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Execution {
    pub position: u64,
    pub client: ClientId,
    pub session: SessionId,
    pub epoch: Epoch,
    /// Without its tag. `None` if the operation is malformed, or is an extended one that enters no order.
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

/// A request that has been given a position.
#[derive(Clone)]
pub(super) struct AdmittedRequest {
    pub context: Context,
    pub epoch: Epoch,
    /// `None` if the operation is malformed.
    pub request: Option<BookRequest>,
}

impl AdmittedRequest {
    pub fn execute_on(
        &self,
        book: &mut ReferenceBook,
        emit: &mut impl EventHandler,
    ) -> OperationResult {
        match &self.request {
            Some(BookRequest::Basic(operation)) => book.execute(&self.context, operation, emit),
            Some(BookRequest::Extended(operation)) => {
                book.execute_extended(&self.context, operation, emit)
            }
            None => OperationResult::Rejected(RejectReason::Malformed),
        }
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
            operation: self.request.as_ref().and_then(BookRequest::get_operation),
            result,
        }
    }
}

/// Work for the book.
pub(super) enum Step<'a> {
    Request(AdmittedRequest),
    /// An encoded operation that a firm or a quorum of firms has triggered. It has no position.
    Administration(Context, &'a [u8]),
    Change(BookChange),
}

/// Returns an empty book with the quotas of the genesis.
pub(super) fn create_book(cluster: &Cluster, configuration: BookConfiguration) -> ReferenceBook {
    let mut book = ReferenceBook::new(configuration);
    let quotas = cluster.genesis.quotas.unwrap_or(Quotas::UNLIMITED);
    for firm in cluster.iter_replicas() {
        book.set_quotas(QuotaHolder::Firm(firm), quotas);
    }
    book
}

pub(super) struct SessionRules {
    cluster: Arc<Cluster>,
    rules_version: RulesVersion,
    registry: Registry,
    next_position: u64,
}

impl SessionRules {
    pub fn new(cluster: &Arc<Cluster>) -> Self {
        Self {
            cluster: Arc::clone(cluster),
            rules_version: RulesVersion::INITIAL,
            registry: Registry::new(cluster),
            next_position: 0,
        }
    }

    pub fn admit_batch(&mut self, batch: &Batch, handle_step: &mut impl FnMut(Step<'_>)) {
        let rules_version = batch
            .kind
            .get_rules_version()
            .unwrap_or_default()
            .max(self.rules_version);
        if self.rules_version == RulesVersion::INITIAL && rules_version > RulesVersion::INITIAL {
            self.registry.leave_initial_rules(&self.cluster);
        }
        self.rules_version = rules_version;
        self.registry.approvals.set_time(batch.timestamp);

        for envelope in &batch.envelopes {
            let is_known =
                |request: &Request<'_>| request.action.get_first_rules_version() <= rules_version;
            for request in envelope.iter_requests().take_while(is_known) {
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
        let context = Context {
            firm: self.registry.clients.get(&client)?.firm,
            rules_version: self.rules_version,
            client,
            session: request.session,
            authority: Authority::Client,
            position: Position(self.next_position),
            timestamp: batch.timestamp,
        };
        let is_admitted = self.registry.admit_request(&context, request);
        if !is_admitted
            || request
                .expiry
                .is_some_and(|expiry| batch.timestamp > expiry)
        {
            return None;
        }

        match request.action {
            Action::Execute(bytes) => {
                self.next_position += 1;

                Some(Step::Request(AdmittedRequest {
                    context,
                    epoch: request.epoch,
                    request: BookRequest::decode(bytes, self.rules_version),
                }))
            }
            Action::Administer(bytes) => {
                let triggered = self.registry.administer(
                    &self.cluster,
                    batch.get_sequence(),
                    &context,
                    codec::decode(bytes).ok()?,
                );
                let step = triggered.map(|(context, bytes)| Step::Administration(context, bytes));
                step.or(self.registry.book_change.take().map(Step::Change))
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
    pub fn new(cluster: &Arc<Cluster>, configuration: BookConfiguration) -> Self {
        Self {
            rules: SessionRules::new(cluster),
            book: create_book(cluster, configuration),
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
            Step::Change(BookChange::SetQuotas(holder, quotas)) => book.set_quotas(holder, quotas),
            Step::Change(BookChange::ReleaseClient(firm, client)) => {
                book.release_client(firm, client)
            }
        });
    }
}
