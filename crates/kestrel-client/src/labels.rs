//! Applies the rules of FIX to the labels of a session's orders: no two resting orders share a `cl_ord_id`, and a
//! replace keeps the account.
//!
//! The book does not interpret tags, so the client decides from a [`LabelIndex`]. Where that is not certain, the request
//! and its successors are *deferred* while a task reads the book. They have their numbers meanwhile.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use kestrel_book::{
    ClientOrderId, ClientTag, ExtendedOperation, ListedOrder, Operation, OperationResult,
    RejectReason, TaggedOperation,
};
use kestrel_protocol::codec;
use tokio::sync::Notify;

use crate::label_index::{LabelIndex, Lookup};

use crate::results::Results;
use crate::{
    Error, NotSent, Pending, RawOperation, Rejection, RequestNumber, RequestOptions, Session,
    SessionId,
};

const LOOKUP_RETRY_DELAY: Duration = Duration::from_millis(100);

pub enum DeferredOperation {
    Encoded(Vec<u8>),
    /// The entry of a [`crate::barrier::Barrier`]. Its number is that of the next request.
    Barrier(Arc<Notify>),
    Labeled {
        request: TaggedOperation,
        keeps_account: bool,
    },
}

impl DeferredOperation {
    fn find_lookup(&self, index: &LabelIndex) -> Option<Lookup> {
        match self {
            Self::Encoded(_) | Self::Barrier(_) => None,
            Self::Labeled {
                request,
                keeps_account,
            } => index.find_lookup(request, *keeps_account),
        }
    }
}

pub struct DeferredRequest {
    pub number: RequestNumber,
    pub operation: DeferredOperation,
    pub options: RequestOptions,
}

impl Session {
    /// Like [`Self::submit_with`], for a request whose tag holds [`kestrel_book::OrderLabels`]. All labeled orders of
    /// the session must use it.
    ///
    /// A new order or a replace completes as [`Rejection::DuplicateClOrdId`] if another order of the session rests
    /// with its `cl_ord_id`. With `keeps_account`, a replace gets the account of its order.
    pub fn submit_labeled(
        &self,
        mut request: TaggedOperation,
        keeps_account: bool,
        options: RequestOptions,
    ) -> Result<Pending, Error> {
        if let Operation::New(order) = &mut request.operation {
            order.needs_lease |= self.client.get_leases().has_lease(self.get_id());
        }
        let extended = ExtendedOperation::Tagged(request.clone());
        if !matches!(request.operation, Operation::New(_) | Operation::Replace(_)) {
            return self.submit_with(&extended, options);
        }

        let mut results = self.admit_submission(&extended)?;
        let request = DeferredRequest {
            number: results.get_next_number(),
            operation: DeferredOperation::Labeled {
                request,
                keeps_account,
            },
            options,
        };
        let is_first = results.deferred.is_empty();
        let lookup = is_first
            .then(|| request.operation.find_lookup(&results.labels))
            .flatten();
        if is_first && lookup.is_none() {
            let rejection = self.send_request(&mut results.labels, request, None)?;
            return Ok(self.add_pending(&mut results, rejection));
        }

        self.client
            .get_mailbox()
            .encode_operation(&extended, &mut Vec::new())?;
        results.deferred.push_back(request);
        if let Some(lookup) = lookup {
            self.client
                .get_tasks()
                .spawn_task(self.clone().run_lookups(lookup));
        }
        Ok(self.add_pending(&mut results, None))
    }

    /// Queues `request`, and returns `rejection` or that of `index`. A rejected request must consume its number and
    /// have no effect, so its reason is sent instead.
    fn send_request(
        &self,
        index: &mut LabelIndex,
        mut request: DeferredRequest,
        mut rejection: Option<Rejection>,
    ) -> Result<Option<Rejection>, NotSent> {
        let mut bytes = match request.operation {
            DeferredOperation::Encoded(bytes) => bytes,
            DeferredOperation::Barrier(_) => unreachable!("a barrier is not sent"),
            DeferredOperation::Labeled {
                mut request,
                keeps_account,
            } => {
                rejection =
                    rejection.or_else(|| index.admit_request(&mut request, keeps_account).err());
                ExtendedOperation::Tagged(request).encode()
            }
        };
        if let Some(rejection) = &rejection {
            let reason = ClientTag::new(&codec::encode(rejection))
                .expect("a rejection is shorter than a tag");
            bytes = ExtendedOperation::RecordRejection(reason).encode();
            request.options = RequestOptions::default();
        }
        self.client.get_mailbox().queue_submission(
            &self.shared,
            &RawOperation(&bytes),
            request.options,
        )?;
        Ok(rejection)
    }

    /// Sends the deferred requests up to a barrier or to one that needs a lookup, and returns that lookup. The lookup of
    /// `resolved_number` has been applied.
    fn send_deferred(
        &self,
        results: &mut Results,
        resolved_number: Option<RequestNumber>,
    ) -> Option<Lookup> {
        let is_ready = |request: &mut DeferredRequest| {
            !matches!(request.operation, DeferredOperation::Barrier(_))
        };
        while let Some(request) = results.deferred.pop_front_if(is_ready) {
            let number = request.number;
            let rejection = results.get_rejection(number);
            if Some(number) != resolved_number
                && rejection.is_none()
                && let Some(lookup) = request.operation.find_lookup(&results.labels)
            {
                results.deferred.push_front(request);
                return Some(lookup);
            }
            // It fails only if the client is closed, which resolves every request.
            if let Ok(Some(rejection)) = self.send_request(&mut results.labels, request, rejection)
            {
                results.set_rejection(number, rejection);
            }
        }
        results.wake_tasks();
        self.close_if_idle(results);
        None
    }

    /// Sends the requests that have waited only for the barrier that was first.
    pub(crate) fn resume_deferred(&self, results: &mut Results) {
        if let Some(lookup) = self.send_deferred(results, None) {
            self.client
                .get_tasks()
                .spawn_task(self.clone().run_lookups(lookup));
        }
    }

    /// Runs until no request is deferred. The first one needs `lookup`.
    async fn run_lookups(self, mut lookup: Lookup) {
        while let Some(number) =
            poll_fn(|context| self.shared.lock_results().poll_deferred(context.waker())).await
        {
            match self.read_orders(&lookup).await {
                Ok(orders) => self
                    .shared
                    .lock_results()
                    .labels
                    .apply_lookup(lookup, orders),
                Err(Error::Rejected(rejection)) => {
                    self.shared.lock_results().set_rejection(number, rejection)
                }
                Err(_) => {
                    tokio::time::sleep(LOOKUP_RETRY_DELAY).await;
                    continue;
                }
            }
            match self.send_deferred(&mut self.shared.lock_results(), Some(number)) {
                Some(next_lookup) => lookup = next_lookup,
                None => return,
            }
        }
    }

    async fn read_orders(&self, lookup: &Lookup) -> Result<Vec<ListedOrder>, Error> {
        // The application's timeout ends only its own wait.
        let reader = self.client.open_reader(Duration::MAX).await?;
        match lookup {
            Lookup::AllOrders => reader.list_orders(self.get_id()).await,
            Lookup::Orders(ids) => reader.find_orders(self.get_id(), ids).await,
        }
    }

    /// Returns the orders with `ids` that rest in `session`.
    async fn find_orders(
        &self,
        session: SessionId,
        ids: &[ClientOrderId],
    ) -> Result<Vec<ListedOrder>, Error> {
        let mut found_orders = Vec::new();
        for &id in ids {
            let operation = ExtendedOperation::FindOrder {
                session,
                client_order_id: id,
            };
            let response = self.execute_query(&operation).await?;
            match response.decode()? {
                OperationResult::Page { orders, .. } => {
                    found_orders.extend(orders.into_iter().next())
                }
                OperationResult::Rejected(RejectReason::UnknownOrder) => {}
                result => return Err(response.convert_to_error(&result)),
            }
        }
        Ok(found_orders)
    }
}
