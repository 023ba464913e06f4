//! Turns results and events into reports, in the order in which they happened to each order.
//!
//! Results and events arrive separately. An event waits for the result that created its ClOrdID, and the result of a
//! cancel or replace waits for the fills that its cumulative quantity counts. Each waits only for something earlier in
//! the total order, so they cannot wait for each other.

use kestrel_book::{
    ClientOrderId, Event, EventKind, Liquidity, Operation, OperationResult, OrderResult, Quantity,
    RejectReason, Replacement,
};
use kestrel_client::SessionId;

use super::order::{Desk, ExecutionType, Order, Refusal, Status};
use crate::tag;

impl From<RejectReason> for Refusal {
    fn from(reason: RejectReason) -> Self {
        let (order_code, cancel_code) = match reason {
            RejectReason::UnknownOrder => (5, 0),
            RejectReason::UnknownSymbol => (1, 99),
            RejectReason::SymbolHalted => (2, 2),
            RejectReason::OrderQuantityLimit | RejectReason::OpenOrderLimit => (3, 2),
            RejectReason::DuplicateClientOrderId => (6, 6),
            RejectReason::InvalidQuantity => (13, 99),
            _ => (99, 99),
        };
        Self::new(reason, order_code, cancel_code)
    }
}

pub fn get_event_order(event: &Event) -> Option<(SessionId, ClientOrderId)> {
    match event.kind {
        EventKind::Execution(execution) => Some((execution.session, execution.client_order_id)),
        EventKind::Cancellation(cancellation) => {
            Some((cancellation.session, cancellation.client_order_id))
        }
        _ => None,
    }
}

impl Desk<'_> {
    /// Reports the result of the oldest pending request. It returns false, and changes nothing, if it must wait.
    pub fn report_result(&mut self, result: &OperationResult) -> bool {
        let session = self.store.get_session(self.index);
        let id = session.pending_ids[0];
        let mut order = Order::clone(&session.orders[&id]);
        let operation = order.get_operation().expect("the entry is pending");
        let target_id = match operation {
            Operation::Cancel {
                original_client_order_id: id,
                ..
            }
            | Operation::Replace(Replacement {
                original_client_order_id: id,
                ..
            }) => Some(id.0),
            _ => None,
        };
        let is_replace = matches!(operation, Operation::Replace(_));
        match (operation, result, target_id) {
            (Operation::MassCancel { .. }, ..) => self.continue_mass_cancel(&mut order, result),
            (_, OperationResult::Accepted(quantities), None) => {
                self.report_acceptance(&mut order, ExecutionType::New, quantities);
            }
            (_, OperationResult::Accepted(quantities), Some(target_id)) => {
                let target = Order::clone(&session.orders[&target_id]);
                if target.cumulative_quantity.0
                    < quantities.cumulative_quantity.0 - quantities.filled_quantity.0
                {
                    return false;
                }
                (order.cumulative_quantity, order.notional) =
                    (target.cumulative_quantity, target.notional);
                self.put_order(
                    target_id,
                    Order {
                        status: Status::Superseded(id),
                        ..target
                    },
                );
                if is_replace {
                    self.report_acceptance(&mut order, ExecutionType::Replaced, quantities);
                } else {
                    order.status = Status::Canceled;
                    self.queue_report(&order, ExecutionType::Canceled, |fields| fields);
                }
            }
            (_, &OperationResult::Rejected(reason), None) => {
                order.status = Status::Rejected;
                self.queue_order_rejection(&order, &reason.into());
            }
            (_, &OperationResult::Rejected(reason), Some(target_id)) => {
                order.status = Status::Superseded(target_id);
                self.queue_cancel_rejection(&order, target_id, is_replace, &reason.into());
            }
            _ => unreachable!("the result of an order, cancel or replace is accepted or rejected"),
        }
        self.put_order(id, order);
        self.store.change_counters(self.index).last_completed += 1;
        true
    }

    fn report_acceptance(
        &mut self,
        order: &mut Order,
        kind: ExecutionType,
        quantities: &OrderResult,
    ) {
        let has_remainder = quantities.canceled_quantity.0 > 0;
        order.status = if has_remainder {
            Status::Discarding(quantities.cumulative_quantity)
        } else {
            Status::Working
        };
        self.queue_report(order, kind, |fields| fields);
        order.original_name.clear();
        self.report_remainder(order);
    }

    fn report_remainder(&mut self, order: &mut Order) {
        if order.status == Status::Discarding(order.cumulative_quantity) {
            order.status = Status::Canceled;
            self.queue_report(order, ExecutionType::Canceled, |fields| fields);
        }
    }

    /// Leaves `request` pending until the book has examined all orders of the session.
    fn continue_mass_cancel(&mut self, request: &mut Order, result: &OperationResult) {
        let Some(Operation::MassCancel { symbol, side, .. }) = request.get_operation() else {
            return;
        };
        // A refusal means that the order at `start` has left the book, and the scan starts again.
        let mut start = None;
        if let OperationResult::MassCanceled {
            canceled_count,
            next,
        } = *result
        {
            request.cumulative_quantity =
                Quantity(request.cumulative_quantity.0 + u64::from(canceled_count));
            if next.is_none() {
                request.status = Status::Canceled;
                return self.queue_mass_cancel_report(
                    request,
                    if symbol.is_some() { b'1' } else { b'7' },
                    None,
                );
            }
            start = next;
        }
        request.status = Status::Pending(Operation::MassCancel {
            symbol,
            side,
            start,
        });
    }

    /// Reports a fill or an unrequested cancellation. It returns false, and changes nothing, if it must wait.
    pub fn report_event(&mut self, event: &Event) -> bool {
        let Some((_, ClientOrderId(id))) = get_event_order(event) else {
            return true;
        };
        let Some(mut order) = self.get_order(id).cloned() else {
            tracing::warn!(
                ?event,
                "cannot report an event of an order that state_directory does not know"
            );
            return true;
        };
        match event.kind {
            _ if order.is_pending() => return false,
            EventKind::Execution(execution) => {
                self.now = execution.timestamp;
                order.cumulative_quantity = execution.cumulative_quantity;
                order.notional += execution.price.compute_notional(execution.quantity);
                if execution.leaves_quantity.0 == 0 {
                    order.status = Status::Filled;
                }
                self.queue_report(&order, ExecutionType::Trade, |fields| {
                    let liquidity_code = if execution.liquidity == Liquidity::Maker {
                        1
                    } else {
                        2
                    };
                    let fields = fields.add_value(tag::LAST_QTY, execution.quantity);
                    fields
                        .add_value(tag::LAST_PX, execution.price)
                        .add_value(tag::LAST_LIQUIDITY_IND, liquidity_code)
                });
            }
            _ => order.status = Status::Discarding(order.cumulative_quantity),
        }
        self.report_remainder(&mut order);
        self.put_order(id, order);
        true
    }
}
