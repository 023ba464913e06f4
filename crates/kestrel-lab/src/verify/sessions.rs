//! Which requests of the final batches execute, and at which positions.

use std::sync::Arc;

use kestrel_book::{
    BookConfiguration, EventKind, Operation, OperationResult, RejectReason, Request as BookRequest,
};
use kestrel_protocol::admin::AdminOperation;
use kestrel_protocol::batch::{Batch, BatchKind};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec;
use kestrel_protocol::ids::{ClientId, Epoch, Position, RulesVersion, SessionId};
use kestrel_protocol::quota::{BookUsage, QuotaHolder, Quotas};
use kestrel_protocol::request::{Action, Request};
use kestrel_protocol::state_machine::{Audience, Authority, BatchContext, Context, WorkClass};
use serde::{Deserialize, Serialize};

use super::registry::{BookChange, Registry, RequestDecision};
use super::work::{BatchConditions, Classification, ContentionTracker, WorkRules};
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

/// The executions and the private events of some clients, in final order.
#[derive(Clone, Debug)]
pub struct ClientLog {
    pub clients: Vec<ClientId>,
    pub executions: Vec<Execution>,
    pub events: Vec<EventKind>,
}

/// A request that has been given a position.
#[derive(Clone)]
pub(super) struct AdmittedRequest {
    pub context: Context,
    pub epoch: Epoch,
    pub conditions: BatchConditions,
    /// `None` if the operation is malformed.
    pub request: Option<BookRequest>,
}

impl AdmittedRequest {
    pub fn classify_work(&self, book: &ReferenceBook) -> Classification {
        let (context, request) = (&self.context, self.request.as_ref());
        let class = request.map_or(WorkClass::Ordinary, |request| {
            book.classify_work(context, request)
        });
        let is_stall = class == WorkClass::Stalling
            && request.is_some_and(|request| book.confirm_stall(context, request));
        Classification { class, is_stall }
    }

    /// Returns the result and the work units.
    pub fn execute_on(
        &self,
        book: &mut ReferenceBook,
        emit: &mut impl EventHandler,
    ) -> (OperationResult, u64) {
        let result = match &self.request {
            Some(BookRequest::Basic(operation)) => book.execute(&self.context, operation, emit),
            Some(BookRequest::Extended(operation)) => {
                book.execute_extended(&self.context, operation, emit)
            }
            None => return (OperationResult::Rejected(RejectReason::Malformed), 0),
        };
        (result, book.get_work_units())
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

/// A request that executes if its share of work allows it.
pub(super) enum Step<'a> {
    Request(AdmittedRequest),
    Administration {
        sender: Context,
        conditions: BatchConditions,
        encoded: &'a [u8],
    },
}

/// What an administrative operation does to the book.
pub(super) enum BookEffect<'a> {
    /// An encoded operation that a firm or a quorum of firms has triggered. It has no position.
    Operation(Context, &'a [u8]),
    Changes(Vec<BookChange>),
}

/// The book and the shares of work.
pub(super) trait StepHandler {
    fn get_book_mut(&mut self) -> Option<&mut ReferenceBook> {
        None
    }

    fn begin_batch(&mut self, _batch: &BatchContext) {}

    fn admit_step(&mut self, _step: &Step<'_>) -> RequestDecision {
        RequestDecision::Admitted
    }

    fn execute_step(&mut self, step: Step<'_>, effect: Option<BookEffect<'_>>);
}

/// A function throttles nothing, and ignores the passage of time.
impl<F: FnMut(Step<'_>, Option<BookEffect<'_>>)> StepHandler for F {
    fn execute_step(&mut self, step: Step<'_>, effect: Option<BookEffect<'_>>) {
        self(step, effect);
    }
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
    contention: ContentionTracker,
    next_position: u64,
}

impl SessionRules {
    pub fn new(cluster: &Arc<Cluster>) -> Self {
        Self {
            cluster: Arc::clone(cluster),
            rules_version: RulesVersion::INITIAL,
            registry: Registry::new(cluster),
            contention: ContentionTracker::default(),
            next_position: 0,
        }
    }

    pub fn admit_batch(&mut self, batch: &Batch, handler: &mut impl StepHandler) {
        let rules_version = batch
            .kind
            .get_rules_version()
            .unwrap_or_default()
            .max(self.rules_version);
        if self.rules_version == RulesVersion::INITIAL && rules_version > RulesVersion::INITIAL {
            self.registry.leave_initial_rules(&self.cluster);
        }
        if self.rules_version < RulesVersion::V3
            && rules_version >= RulesVersion::V3
            && self.cluster.genesis.quotas.is_none()
        {
            self.set_default_quotas(rules_version, handler.get_book_mut());
        }
        if self.rules_version < RulesVersion::V4 && rules_version >= RulesVersion::V4 {
            self.registry.keeps_closings = true;
            self.registry.discard_earlier_approvals(&self.cluster);
            if let Some(book) = handler.get_book_mut() {
                apply_changes(book, self.registry.list_upgrade_changes());
            }
        }
        self.rules_version = rules_version;
        self.registry.approvals.set_time(batch.timestamp);
        if matches!(batch.kind, BatchKind::Recovery(version) if version >= RulesVersion::V4) {
            self.registry.record_recovery();
        }
        if let BatchKind::ViewStart(view) = batch.kind {
            self.registry
                .start_view(view, batch.parent.sequence, rules_version);
        }
        if rules_version > RulesVersion::INITIAL {
            self.contention.note_batch(batch);
            handler.begin_batch(&BatchContext {
                position: Position(self.next_position),
                timestamp: batch.timestamp,
                rules_version,
                clock_skew_max_us: self.registry.limits.clock_skew_max_us,
            });
        }

        for envelope in &batch.envelopes {
            let is_known =
                |request: &Request<'_>| request.get_first_rules_version() <= rules_version;
            for request in envelope.iter_requests().take_while(is_known) {
                self.admit_request(envelope.get_client(), &request, batch, handler);
            }
        }
    }

    fn set_default_quotas(&mut self, version: RulesVersion, mut book: Option<&mut ReferenceBook>) {
        let defaults = Quotas::get_upgrade_defaults(&self.cluster.genesis);
        for firm in self.cluster.iter_replicas() {
            let holder = QuotaHolder::Firm(firm);
            let usage = (book.as_ref()).map_or(BookUsage::default(), |book| book.get_usage(holder));
            let quotas = self.registry.set_default_quotas(
                firm,
                &defaults,
                usage.add_upgrade_reserve(version),
            );
            if let Some(book) = &mut book {
                book.set_quotas(holder, quotas);
            }
        }
    }

    fn admit_request(
        &mut self,
        client: ClientId,
        request: &Request<'_>,
        batch: &Batch,
        handler: &mut impl StepHandler,
    ) {
        let Some(firm) = self.registry.clients.get(&client).map(|client| client.firm) else {
            return;
        };
        let context = Context {
            firm,
            rules_version: self.rules_version,
            client,
            session: request.session.id,
            authority: Authority::Client,
            position: Position(self.next_position),
            timestamp: batch.timestamp,
        };

        let conditions = self.contention.conditions;
        let is_expired = (request.expiry).is_some_and(|expiry| batch.timestamp > expiry);
        let step = match request.action {
            _ if is_expired => None,
            Action::Execute(bytes) => Some(Step::Request(AdmittedRequest {
                context,
                epoch: request.epoch,
                conditions,
                request: BookRequest::decode(bytes, self.rules_version),
            })),
            Action::Administer(encoded) => Some(Step::Administration {
                sender: context,
                conditions,
                encoded,
            }),
            _ => None,
        };
        let admit_work =
            || (step.as_ref()).map_or(RequestDecision::Admitted, |step| handler.admit_step(step));
        if !self.registry.admit_request(&context, request, admit_work) {
            return;
        }

        match step {
            Some(step @ Step::Request(_)) => {
                self.next_position += 1;
                handler.execute_step(step, None);
            }
            Some(step @ Step::Administration { encoded, .. }) => {
                handler.execute_step(step, self.administer(&context, batch, encoded));
            }
            None => {}
        }
    }

    fn administer<'a>(
        &mut self,
        sender: &Context,
        batch: &Batch,
        encoded: &'a [u8],
    ) -> Option<BookEffect<'a>> {
        let operation = codec::decode(encoded).ok()?;
        let registry = &mut self.registry;
        let triggered = registry.administer(&self.cluster, batch.get_sequence(), sender, operation);
        let effect = triggered.map(|(context, bytes)| BookEffect::Operation(context, bytes));
        effect.or(Some(BookEffect::Changes(std::mem::take(
            &mut registry.book_changes,
        ))))
    }
}

/// The session rules and one reference book.
pub(super) struct ReferenceEngine {
    rules: SessionRules,
    book: ReferenceBook,
    work_rules: WorkRules,
    pub client_log: Option<ClientLog>,
}

impl ReferenceEngine {
    pub fn new(cluster: &Arc<Cluster>, configuration: BookConfiguration) -> Self {
        Self {
            rules: SessionRules::new(cluster),
            book: create_book(cluster, configuration),
            work_rules: WorkRules::default(),
            client_log: None,
        }
    }

    pub fn get_book(&self) -> &ReferenceBook {
        &self.book
    }

    pub fn execute_batch(&mut self, batch: &Batch, handle_execution: &mut impl FnMut(&Execution)) {
        let mut handler = BookHandler {
            book: &mut self.book,
            work_rules: &mut self.work_rules,
            client_log: self.client_log.as_mut(),
            handle_execution,
        };
        self.rules.admit_batch(batch, &mut handler);
    }
}

struct BookHandler<'a> {
    book: &'a mut ReferenceBook,
    work_rules: &'a mut WorkRules,
    client_log: Option<&'a mut ClientLog>,
    handle_execution: &'a mut dyn FnMut(&Execution),
}

fn create_event_logger(log: &mut Option<&mut ClientLog>) -> impl EventHandler {
    |audience, event| {
        if let Some(log) = log.as_mut().filter(
            |log| matches!(audience, Audience::Client(client) if log.clients.contains(&client)),
        ) {
            log.events.push(event);
        }
    }
}

impl BookHandler<'_> {
    fn execute_request(&mut self, request: &AdmittedRequest) {
        let (result, work_units) =
            request.execute_on(self.book, &mut create_event_logger(&mut self.client_log));
        self.work_rules.charge_work(&request.context, work_units);

        let execution = request.to_execution(result);
        (self.handle_execution)(&execution);
        let log = self.client_log.as_mut();
        if let Some(log) = log.filter(|log| log.clients.contains(&execution.client)) {
            log.executions.push(execution);
        }
    }

    /// Returns the work units.
    fn apply_effect(&mut self, effect: BookEffect<'_>) -> u64 {
        match effect {
            BookEffect::Operation(context, operation) => {
                (self.book).execute_encoded(&context, operation, &mut |_, _| {});
                self.book.get_work_units()
            }
            BookEffect::Changes(changes) => {
                apply_changes(self.book, changes);
                0
            }
        }
    }
}

fn apply_changes(book: &mut ReferenceBook, changes: Vec<BookChange>) {
    for change in changes {
        match change {
            BookChange::SetQuotas(holder, quotas) => book.set_quotas(holder, quotas),
            BookChange::ReleaseClient(firm, client) => book.release_client(firm, client),
            BookChange::CancelAllOrders(client) => book.cancel_all_orders(client),
        }
    }
}

impl StepHandler for BookHandler<'_> {
    fn get_book_mut(&mut self) -> Option<&mut ReferenceBook> {
        Some(self.book)
    }

    fn begin_batch(&mut self, batch: &BatchContext) {
        self.book
            .begin_batch(batch, &mut create_event_logger(&mut self.client_log));
    }

    fn admit_step(&mut self, step: &Step<'_>) -> RequestDecision {
        let (conditions, context, class) = match step {
            Step::Request(request) => (
                request.conditions,
                &request.context,
                request.classify_work(self.book),
            ),
            Step::Administration {
                sender, conditions, ..
            } => (
                *conditions,
                sender,
                Classification {
                    class: WorkClass::Costly,
                    is_stall: false,
                },
            ),
        };
        self.work_rules.decide_admission(conditions, context, class)
    }

    fn execute_step(&mut self, step: Step<'_>, effect: Option<BookEffect<'_>>) {
        match step {
            Step::Request(request) => self.execute_request(&request),
            Step::Administration {
                sender, encoded, ..
            } => {
                let book_units = effect.map_or(0, |effect| self.apply_effect(effect));
                let work_units = AdminOperation::compute_work_units(encoded) + book_units;
                self.work_rules.charge_work(&sender, work_units);
            }
        }
    }
}
