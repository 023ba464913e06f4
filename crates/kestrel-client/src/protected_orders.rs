//! Sets and clears `needs_lease` in encoded orders.

use kestrel_book::{ExtendedOperation, Operation, Request};
use kestrel_protocol::ids::{RulesVersion, Timestamp};

use crate::background::Task;
use crate::labels::DeferredOperation;
use crate::results::SharedSession;
use crate::{Client, RequestNumber, RequestOptions};

/// Returns whether `bytes` are a new order or a replace.
pub fn is_order_entry(bytes: &[u8]) -> bool {
    matches!(
        Request::decode(bytes, RulesVersion::CURRENT).and_then(|request| request.get_operation()),
        Some(Operation::New(_) | Operation::Replace(_))
    )
}

/// Returns the canonical encoding of the new order in `bytes` with `needs_lease`, or `None` for any other operation.
pub fn encode_with_lease_flag(bytes: &[u8], needs_lease: bool) -> Option<Vec<u8>> {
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
    order.needs_lease = needs_lease;
    Some(request.encode())
}

fn clear_lease_flag(bytes: &mut [u8], _: &mut RequestOptions) {
    if let Some(cleared) =
        encode_with_lease_flag(bytes, false).filter(|cleared| cleared.len() == bytes.len())
    {
        bytes.copy_from_slice(&cleared);
    }
}

fn expire_order(bytes: &mut [u8], options: &mut RequestOptions) {
    if is_order_entry(bytes) {
        options.expiry = Some(Timestamp(0));
    }
}

impl Client {
    /// Returns the end of the requests of `session` for which the ending of its lease must wait. The later ones wait for the
    /// application to make room in the window, so their orders get the ending's effect now: they expire, or need no lease.
    pub(crate) fn prepare_lease_ending(
        &self,
        session: &SharedSession,
        cancels_orders: bool,
    ) -> RequestNumber {
        let session_window = self
            .get_cluster()
            .get_latest_membership()
            .limits
            .session_window;
        let mut results = session.lock_results();
        let end = results.get_window_end(session_window, session.acknowledgement);
        let rewrite = if cancels_orders {
            expire_order
        } else {
            clear_lease_flag
        };
        self.get_mailbox()
            .queue_task(Task::Rewrite(session.id, end, rewrite));

        for deferred in results
            .deferred
            .iter_mut()
            .filter(|request| request.number >= end)
        {
            match &mut deferred.operation {
                DeferredOperation::Encoded(bytes) => rewrite(bytes, &mut deferred.options),
                DeferredOperation::Labeled { .. } if cancels_orders => {
                    deferred.options.expiry = Some(Timestamp(0))
                }
                DeferredOperation::Labeled { request, .. } => {
                    if let Operation::New(order) = &mut request.operation {
                        order.needs_lease = false;
                    }
                }
                _ => {}
            }
        }
        end.min(results.get_next_number())
    }
}
