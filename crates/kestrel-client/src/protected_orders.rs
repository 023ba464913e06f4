//! Applies the arming and the ending of a lease to the orders of its session.

use kestrel_book::{ExtendedOperation, Operation, Request};
use kestrel_protocol::ids::{RulesVersion, Timestamp};

use crate::background::Task;
use crate::labels::DeferredOperation;
use crate::{RequestNumber, RequestOptions, Session};

/// Returns whether `bytes` are a new order or a replace.
pub fn is_order_entry(bytes: &[u8]) -> bool {
    matches!(
        Request::decode(bytes, RulesVersion::CURRENT).and_then(|request| request.get_operation()),
        Some(Operation::New(_) | Operation::Replace(_))
    )
}

/// Returns the canonical encoding of the new order in `bytes` with `needs_lease`, or `None` for any other operation.
pub fn encode_with_lease_flag(bytes: &[u8]) -> Option<Vec<u8>> {
    let mut request = Request::decode(bytes, RulesVersion::CURRENT)?;
    let operation = match &mut request {
        Request::Basic(operation) => operation,
        Request::Extended(extended) => match &mut **extended {
            ExtendedOperation::Tagged(tagged) => &mut tagged.operation,
            _ => return None,
        },
    };
    let Operation::New(order) = operation else {
        return None;
    };
    order.needs_lease = true;
    Some(request.encode())
}

fn set_lease_flag(bytes: &mut [u8], _: &mut RequestOptions) {
    if let Some(flagged) =
        encode_with_lease_flag(bytes).filter(|flagged| flagged.len() == bytes.len())
    {
        bytes.copy_from_slice(&flagged);
    }
}

fn expire_order(bytes: &mut [u8], options: &mut RequestOptions) {
    if is_order_entry(bytes) {
        options.expiry = Some(Timestamp(0));
    }
}

impl Session {
    /// Sets `needs_lease` in the orders that have not been sent, and returns the next request number.
    pub(crate) fn protect_unsent_orders(&self) -> RequestNumber {
        let mut results = self.shared.lock_results();
        let task = Task::Rewrite(self.shared.key, RequestNumber(0), set_lease_flag);
        self.client.get_mailbox().queue_task(task);

        for deferred in &mut results.deferred {
            match &mut deferred.operation {
                DeferredOperation::Encoded(bytes) => set_lease_flag(bytes, &mut deferred.options),
                DeferredOperation::Labeled { request, .. } => {
                    if let Operation::New(order) = &mut request.operation {
                        order.needs_lease = true;
                    }
                }
                DeferredOperation::Barrier(_) => {}
            }
        }
        results.get_next_number()
    }

    /// Lets the orders expire that wait for the application to make room in the window. Returns the end of the other
    /// requests, at most `end_max`.
    pub(crate) fn expire_waiting_orders(&self, end_max: RequestNumber) -> RequestNumber {
        let limits = self.client.get_cluster().get_latest_membership().limits;
        let mut results = self.shared.lock_results();
        let end = results.get_window_end(limits.session_window, self.shared.acknowledgement);
        let task = Task::Rewrite(self.shared.key, end, expire_order);
        self.client.get_mailbox().queue_task(task);

        for deferred in (results.deferred.iter_mut()).filter(|request| request.number >= end) {
            match &mut deferred.operation {
                DeferredOperation::Encoded(bytes) => expire_order(bytes, &mut deferred.options),
                _ => deferred.options.expiry = Some(Timestamp(0)),
            }
        }
        end.min(end_max)
    }
}
