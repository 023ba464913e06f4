//! Operations and results of the book, as sentences.

use kestrel_book::{Operation, OperationResult, Replacement, SelfTradePrevention, TaggedOperation};

use crate::output::format_count;

pub fn describe_operation(operation: &Operation) -> String {
    match operation {
        Operation::New(order) => {
            let price = order
                .price
                .map_or("market".to_owned(), |price| price.to_string());
            let post_only = if order.is_post_only {
                ", post-only"
            } else {
                ""
            };
            let short_sale = if order.is_short_sale {
                ", short sale"
            } else {
                ""
            };
            let lease = if order.needs_lease {
                ", needs a lease"
            } else {
                ""
            };
            let prevention = match order.self_trade_prevention {
                SelfTradePrevention::Off => String::new(),
                mode => format!(", {mode}"),
            };
            let (id, side, quantity, symbol) = (
                order.client_order_id,
                order.side,
                order.quantity,
                order.symbol,
            );
            format!(
                "order {id} ({side} {quantity} {symbol} at {price}, {}{post_only}{short_sale}{lease}{prevention})",
                order.time_in_force
            )
        }
        Operation::Cancel {
            original_client_order_id,
            ..
        } => format!("cancel of order {original_client_order_id}"),
        Operation::Replace(replacement) => describe_replacement(replacement, ""),
        _ => format!("{operation:?}"),
    }
}

/// Omits the tag and the term.
pub fn describe_tagged_operation(tagged: &TaggedOperation) -> String {
    match (&tagged.operation, tagged.replaces_as_post_only) {
        (Operation::Replace(replacement), true) => describe_replacement(replacement, ", post-only"),
        (Operation::Replace(replacement), false) => {
            describe_replacement(replacement, ", not post-only")
        }
        (operation, _) => describe_operation(operation),
    }
}

fn describe_replacement(replacement: &Replacement, suffix: &str) -> String {
    let fills = if replacement.includes_fills {
        " including its fills"
    } else {
        ""
    };
    format!(
        "order {} (replaces order {} with {}{fills} at {}{suffix})",
        replacement.client_order_id,
        replacement.original_client_order_id,
        replacement.quantity,
        replacement.price
    )
}

pub fn describe_result(result: &OperationResult) -> String {
    if let Some(reason) = result.get_reject_reason() {
        return format!("rejected: {reason}");
    }

    let quantities = result.get_quantities();
    match result {
        OperationResult::Accepted(_) | OperationResult::Tagged(_) => format!(
            "accepted: filled {}, open {}, canceled {}",
            quantities.filled_quantity, quantities.open_quantity, quantities.canceled_quantity
        ),

        OperationResult::MassCanceled { canceled_count, .. } => {
            format!(
                "canceled {}",
                format_count((*canceled_count).into(), "order")
            )
        }
        OperationResult::Applied => "applied".to_owned(),
        _ => "read".to_owned(),
    }
}
