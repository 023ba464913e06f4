//! The requests of a FIX trader, and the FIX form of requests and reports.

use anyhow::{Context, bail};
use kestrel_book::{
    ClientOrderId, NewOrder, Operation, Price, Quantity, Replacement, Side, TimeInForce,
};
use kestrel_gateway::message::{Fields, FixTime, Message};
use kestrel_gateway::tag;
use kestrel_protocol::ids::Timestamp;
use rand::Rng;

use super::{ReceivedReport, Report, Request};

/// The busiest symbol of the generated load and its mid price, so that FIX orders also trade with the other clients.
const SYMBOL: &str = "S0000";
const MID_PRICE: u64 = 20 * Price::SCALE;
const TICK: u64 = 100;
/// A cancel or replace names one of this many latest requests, so it often races with its target's result and fills.
const TARGET_DISTANCE_MAX: usize = 8;

/// Returns the latest ClOrdID in the chain of replaces that begins at `index`, which is what FIX has a request name.
fn find_latest_name(earlier: &[Request], index: usize) -> usize {
    (index + 1..earlier.len()).fold(index, |latest, next| match earlier[next].operation {
        Operation::Replace(replacement)
            if replacement.original_client_order_id.0 == latest as u64 =>
        {
            next
        }
        _ => latest,
    })
}

/// Returns the request that follows `earlier`. It names no request before `first_target_index`.
pub(in crate::chaos) fn generate_request(
    earlier: &[Request],
    first_target_index: usize,
    random: &mut impl Rng,
    sent_ns: u64,
) -> Request {
    let client_order_id = ClientOrderId(earlier.len() as u64);
    let is_order = |index: &usize| !matches!(earlier[*index].operation, Operation::Cancel { .. });
    let target = earlier
        .len()
        .checked_sub(random.gen_range(1..=TARGET_DISTANCE_MAX))
        .filter(|index| *index >= first_target_index && is_order(index));
    let target = target
        .filter(|_| random.gen_bool(0.6))
        .map(|index| find_latest_name(earlier, index));
    let side = target.map_or(
        if random.r#gen() {
            Side::Buy
        } else {
            Side::Sell
        },
        |index| earlier[index].side,
    );
    let distance = random.gen_range(-1..=1) * TICK as i64;
    let price = Price(MID_PRICE.saturating_add_signed(if side == Side::Buy {
        -distance
    } else {
        distance
    }));
    let quantity = Quantity(random.gen_range(1..=1000));
    let operation = match target.map(|index| ClientOrderId(index as u64)) {
        Some(original_client_order_id) if random.r#gen() => Operation::Cancel {
            client_order_id,
            original_client_order_id,
        },
        Some(original_client_order_id) => Operation::Replace(Replacement {
            client_order_id,
            original_client_order_id,
            price,
            quantity,
            includes_fills: true,
        }),
        None => {
            let symbol = SYMBOL.parse().expect("the symbol is valid");
            let time_in_force = if random.gen_ratio(1, 4) {
                TimeInForce::Ioc
            } else {
                TimeInForce::Gtc
            };
            let order = NewOrder::new(client_order_id, symbol, side, Some(price), quantity);
            Operation::New(NewOrder {
                time_in_force,
                ..order
            })
        }
    };
    Request {
        operation,
        side,
        sent_ns,
    }
}

/// Returns the MsgType and the body.
pub(super) fn encode_request(request: &Request) -> (u8, Fields) {
    let fields = Fields::default()
        .add_optional(
            tag::CL_ORD_ID,
            request.operation.get_client_order_id().map(|id| id.0),
        )
        .add_value(tag::SYMBOL, SYMBOL)
        .add_value(tag::SIDE, if request.side == Side::Buy { 1 } else { 2 })
        .add_value(
            tag::TRANSACT_TIME,
            FixTime(Timestamp(request.sent_ns / 1000)),
        );
    let add_terms = |fields: Fields, price, quantity| {
        fields
            .add_value(tag::ORD_TYPE, 2)
            .add_optional(tag::PRICE, price)
            .add_value(tag::ORDER_QTY, quantity)
    };
    match request.operation {
        Operation::New(order) => {
            let time_in_force = if order.time_in_force == TimeInForce::Ioc {
                3
            } else {
                1
            };
            (
                b'D',
                add_terms(fields, order.price, order.quantity)
                    .add_value(tag::TIME_IN_FORCE, time_in_force),
            )
        }
        Operation::Cancel {
            original_client_order_id: id,
            ..
        } => (b'F', fields.add_value(tag::ORIG_CL_ORD_ID, id.0)),
        Operation::Replace(Replacement {
            original_client_order_id: id,
            price,
            quantity,
            ..
        }) => (
            b'G',
            add_terms(fields, Some(price), quantity).add_value(tag::ORIG_CL_ORD_ID, id.0),
        ),
        _ => unreachable!("generate_request returns only orders, cancels and replaces"),
    }
}

pub(super) fn decode_report(
    message: &Message<'_>,
    received_ns: u64,
) -> anyhow::Result<ReceivedReport> {
    let get_number = |tag| {
        message
            .get_number(tag)
            .with_context(|| format!("tag {tag} is missing or is not a number"))
    };
    let report = match (message.get_type(), message.get_value(tag::EXEC_TYPE)) {
        (b"9", _) => Report::CancelRejected,
        (b"8", Some(execution_type)) => {
            let (cumulative_quantity, leaves_quantity) =
                (get_number(tag::CUM_QTY)?, get_number(tag::LEAVES_QTY)?);
            match execution_type {
                b"0" if cumulative_quantity == 0 => Report::New { leaves_quantity },
                b"4" if leaves_quantity == 0 => Report::Canceled {
                    cumulative_quantity,
                },
                b"5" => Report::Replaced {
                    cumulative_quantity,
                    leaves_quantity,
                },
                b"8" => Report::Rejected,
                b"F" => {
                    let price =
                        str::from_utf8(message.get_value(tag::LAST_PX).unwrap_or_default())?
                            .parse()?;
                    Report::Trade {
                        price,
                        quantity: get_number(tag::LAST_QTY)?,
                        cumulative_quantity,
                        leaves_quantity,
                    }
                }
                _ => bail!("ExecType is unexpected, or contradicts CumQty or LeavesQty"),
            }
        }
        _ => bail!("expected an ExecutionReport or an OrderCancelReject"),
    };
    Ok(ReceivedReport {
        request_index: get_number(tag::CL_ORD_ID)? as usize,
        report,
        execution_id: message.get_value(tag::EXEC_ID).unwrap_or_default().to_vec(),
        is_resend: message.is_flag_set(tag::POSS_RESEND),
        received_ns,
    })
}
