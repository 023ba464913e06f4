//! The FIX messages that describe orders.
//!
//! The report of an update depends on nothing but the update, so any gateway formats it identically, ExecID included.

use kestrel_book::{
    CancelCause, CancelReason, Liquidity, Operation, OrderChange, OrderUpdate, Price, RejectReason,
    Side, Symbol, TaggedOrder, TimeInForce, TradeId,
};
use kestrel_client::Cursor;
use kestrel_protocol::ids::{Position, Timestamp};

use super::fix_tag::FixTag;
use super::order_entry::{OrderEntry, OrderStatus, describe_new_order};
use super::refusal::{OrderRejectCode, Refusal};
use crate::message::{Fields, write_number};
use crate::tag;

pub const EXECUTION_REPORT: u8 = b'8';
pub const ORDER_CANCEL_REJECT: u8 = b'9';
pub const MASS_CANCEL_REPORT: u8 = b'r';
/// The OrderID where there is no order.
pub const NO_ORDER_ID: &str = "NONE";
/// An `order_id` that is reported as [`NO_ORDER_ID`]. No position is this high.
pub const ABSENT_ORDER_ID: u64 = u64::MAX;
/// The `notional` of an order with fills at unknown prices. Its AvgPx is 0.
pub const UNKNOWN_NOTIONAL: u128 = u128::MAX;

/// Values of ExecType and of OrdStatus, which share most of their codes.
pub mod code {
    pub const NEW: u8 = b'0';
    pub const PARTIALLY_FILLED: u8 = b'1';
    pub const FILLED: u8 = b'2';
    pub const DONE_FOR_DAY: u8 = b'3';
    pub const CANCELED: u8 = b'4';
    pub const REPLACED: u8 = b'5';
    pub const PENDING_CANCEL: u8 = b'6';
    pub const REJECTED: u8 = b'8';
    pub const PENDING_NEW: u8 = b'A';
    pub const EXPIRED: u8 = b'C';
    pub const PENDING_REPLACE: u8 = b'E';
    pub const TRADE: u8 = b'F';
    pub const ORDER_STATUS: u8 = b'I';
}

/// An ExecID. Those of updates are unique in the cluster, because positions and OrderIDs are.
#[derive(Clone, Copy)]
pub enum ExecutionId {
    /// The outcome of the new order or replace at this position.
    Outcome(Position),
    /// An order has one fill with each cumulative quantity.
    Fill {
        order_id: u64,
        cumulative_quantity: u64,
    },
    /// An order leaves the book once.
    Removal { order_id: u64 },
    /// The listing before the marker at `position` lacked the order. Another gateway may have reported its removal.
    Disappearance { order_id: u64, position: Position },
    /// A refusal by the gateway itself.
    Local {
        term_position: Position,
        session: u32,
        number: u64,
    },
    /// In a drop copy, whose orders may have no known OrderID: one side of a trade.
    CopiedFill(TradeId, Liquidity),
    /// In a drop copy: another change, with the cursor of its event.
    CopiedChange(Cursor),
    /// FIX prescribes 0 for a status report.
    Status,
}

impl ExecutionId {
    pub fn format_bytes(self) -> Vec<u8> {
        /// Two numbers of 20 digits with their separator fit.
        const CAPACITY: usize = 48;

        let parts: &[(&str, Option<u64>)] = match self {
            Self::Outcome(position) => &[("", Some(position.0)), ("-A", None)],
            Self::Fill {
                order_id,
                cumulative_quantity,
            } => &[("", Some(order_id)), ("-F", Some(cumulative_quantity))],
            Self::Removal { order_id } => &[("", Some(order_id)), ("-C", None)],
            Self::Disappearance { order_id, position } => {
                &[("", Some(order_id)), ("-D", Some(position.0))]
            }
            Self::Local {
                term_position,
                session,
                number,
            } => &[
                ("G", Some(term_position.0)),
                ("-", Some(session.into())),
                ("-", Some(number)),
            ],
            Self::CopiedFill(TradeId { position, index }, liquidity) => &[
                ("T", Some(position.0)),
                ("-", Some(index.into())),
                (
                    if liquidity == Liquidity::Maker {
                        "-M"
                    } else {
                        "-T"
                    },
                    None,
                ),
            ],
            Self::CopiedChange(cursor) => &[
                ("E", Some(cursor.sequence.0)),
                ("-", Some(cursor.index.into())),
            ],
            Self::Status => &[("0", None)],
        };
        let mut bytes = Vec::with_capacity(CAPACITY);
        for &(text, number) in parts {
            bytes.extend_from_slice(text.as_bytes());
            if let Some(number) = number {
                write_number(number, &mut bytes);
            }
        }
        bytes
    }
}

impl OrderStatus {
    pub fn from_quantities(order: &TaggedOrder) -> Self {
        match (
            order.state.open_quantity.0,
            order.state.cumulative_quantity.0,
        ) {
            (0, 0) => Self::Canceled,
            (0, _) => Self::Filled,
            _ => Self::Open,
        }
    }

    pub fn from_cause(cause: &CancelCause) -> Self {
        match cause {
            CancelCause::Unsolicited(CancelReason::Expired) => Self::Expired,
            _ => Self::Canceled,
        }
    }

    /// Returns the OrdStatus of `order` in this status.
    fn get_code(self, order: &TaggedOrder) -> u8 {
        match self {
            Self::Open if order.state.cumulative_quantity.0 == 0 => code::NEW,
            Self::Open => code::PARTIALLY_FILLED,
            Self::Filled => code::FILLED,
            Self::Canceled => code::CANCELED,
            Self::Rejected => code::REJECTED,
            Self::Vanished => code::DONE_FOR_DAY,
            Self::Expired => code::EXPIRED,
        }
    }
}

/// Adds the AvgPx of `order`, cut to eight places.
fn add_average_price(fields: Fields, order: &TaggedOrder) -> Fields {
    let notional = match order.annotation.notional {
        UNKNOWN_NOTIONAL => 0,
        notional => notional,
    };
    let quantity = u128::from(order.state.cumulative_quantity.0.max(1));
    let price = Price((notional / quantity) as u64);
    match notional % quantity * u128::from(Price::SCALE) / quantity {
        0 => fields.add_price(tag::AVG_PX, price),
        further_places => fields.add_value(tag::AVG_PX, format_args!("{price}{further_places:04}")),
    }
}

/// The fields that all ExecutionReports of an order have.
pub struct ExecutionReport<'a> {
    pub order: &'a TaggedOrder,
    pub status: OrderStatus,
    /// The OrdStatus while a request is pending, which takes precedence.
    pub pending_code: Option<u8>,
    pub execution_type: u8,
    pub execution_id: ExecutionId,
    pub name: &'a [u8],
    pub original_name: &'a [u8],
    pub time: Timestamp,
}

impl<'a> ExecutionReport<'a> {
    /// Returns the status report of `order`, under its own ClOrdID.
    pub fn from_order(order: &'a TaggedOrder, status: OrderStatus, time: Timestamp) -> Self {
        Self {
            order,
            status,
            pending_code: None,
            execution_type: code::ORDER_STATUS,
            execution_id: ExecutionId::Status,
            name: FixTag::from_tag(&order.annotation.tag).get_name(),
            original_name: b"",
            time,
        }
    }

    /// Appends the report's fields to those of `route`.
    pub fn format_fields(&self, route: Fields) -> Fields {
        let TaggedOrder { state, annotation } = self.order;
        let status_code = self
            .pending_code
            .unwrap_or(self.status.get_code(self.order));
        let leaves_quantity = match self.status {
            OrderStatus::Open => state.open_quantity.0,
            _ => 0,
        };
        let side = match state.side {
            Side::Buy => b"1",
            Side::Sell if state.is_short_sale => b"5",
            Side::Sell => b"2",
        };

        let fields = match status_code {
            code::PENDING_NEW => route.add_value(tag::ORDER_ID, NO_ORDER_ID),
            _ if annotation.order_id == ABSENT_ORDER_ID => {
                route.add_value(tag::ORDER_ID, NO_ORDER_ID)
            }
            _ => route.add_number(tag::ORDER_ID, annotation.order_id),
        };
        let fields = fields
            .add_bytes(tag::CL_ORD_ID, self.name)
            .add_bytes(tag::ORIG_CL_ORD_ID, self.original_name)
            .add_bytes(tag::ORD_STATUS, &[status_code])
            .add_bytes(
                tag::ACCOUNT,
                FixTag::from_tag(&annotation.tag).get_account(),
            )
            .add_bytes(tag::EXEC_ID, &self.execution_id.format_bytes())
            .add_bytes(tag::EXEC_TYPE, &[self.execution_type])
            .add_bytes(tag::SYMBOL, state.symbol.as_str().as_bytes())
            .add_bytes(tag::SIDE, side)
            .add_number(
                tag::ORDER_QTY,
                state.open_quantity.0 + state.cumulative_quantity.0,
            );
        let fields = state
            .price
            .into_iter()
            .fold(fields, |fields, price| fields.add_price(tag::PRICE, price))
            .add_number(tag::LEAVES_QTY, leaves_quantity)
            .add_number(tag::CUM_QTY, state.cumulative_quantity.0);
        let fields = add_average_price(fields, self.order).add_time(tag::TRANSACT_TIME, self.time);
        self.add_terms(fields)
    }

    /// Adds OrdType, TimeInForce and ExecInst as the book applies them, which may differ from the request's.
    fn add_terms(&self, fields: Fields) -> Fields {
        let state = &self.order.state;
        let order_type = if state.price.is_some() { b"2" } else { b"1" };
        let time_in_force = match state.time_in_force {
            TimeInForce::Fok => b"4",
            _ if state.price.is_none() => b"3",
            TimeInForce::Day => b"0",
            TimeInForce::Gtc => b"1",
            TimeInForce::Ioc => b"3",
            TimeInForce::Gtd(_) | TimeInForce::Gtt(_) => b"6",
        };
        let fields = match state.time_in_force {
            _ if state.price.is_none() => fields,
            TimeInForce::Gtd(date) => {
                fields.add_value(tag::EXPIRE_DATE, date.to_string().replace('-', ""))
            }
            TimeInForce::Gtt(time) => fields.add_time(tag::EXPIRE_TIME, time),
            _ => fields,
        };
        fields
            .add_bytes(tag::ORD_TYPE, order_type)
            .add_bytes(tag::TIME_IN_FORCE, time_in_force)
            .add_optional(tag::EXEC_INST, state.is_post_only.then_some('6'))
    }
}

/// Returns the MsgType and the fields of the report of `update`.
///
/// # Panics
/// For an update without a report, and for a rejected cancel or replace, whose report needs the order's last state.
pub fn format_update(position: Position, update: &OrderUpdate) -> (u8, Fields) {
    let time = update.timestamp;
    let fields = match &update.change {
        OrderChange::MassCanceled {
            operation,
            tag,
            canceled_count,
            ..
        } => {
            let fields =
                format_mass_cancel(position, operation, FixTag::from_tag(tag), *canceled_count);
            return (MASS_CANCEL_REPORT, fields);
        }
        OrderChange::Rejected {
            operation: Operation::MassCancel { symbol, .. },
            tag,
            reason,
            ..
        } => {
            let tag = FixTag::from_tag(tag);
            let request_fields = tag
                .format_route()
                .add_bytes(tag::CL_ORD_ID, tag.get_name())
                .add_bytes(tag::MASS_CANCEL_REQUEST_TYPE, get_mass_cancel_type(*symbol))
                .add_optional(tag::SYMBOL, *symbol);
            return (
                MASS_CANCEL_REPORT,
                add_mass_cancel_refusal(request_fields, &(*reason).into()),
            );
        }
        OrderChange::Rejected {
            operation: Operation::New(order),
            tag,
            reason,
            ..
        } => {
            let order = describe_new_order(order, tag, position.0);
            let report = ExecutionReport {
                execution_type: code::REJECTED,
                execution_id: ExecutionId::Outcome(position),
                ..ExecutionReport::from_order(&order, OrderStatus::Rejected, time)
            };
            let fields = report.format_fields(FixTag::from_tag(tag).format_route());
            Refusal::from(*reason).add_fields(fields)
        }
        change => format_order_change(position, change, time, None),
    };
    (EXECUTION_REPORT, fields)
}

/// Returns the ExecutionReport of a change that has an order. `execution_id` replaces the usual one.
pub fn format_order_change(
    position: Position,
    change: &OrderChange,
    time: Timestamp,
    execution_id: Option<ExecutionId>,
) -> Fields {
    let order = change.get_order().expect("the change has a report");
    let order_id = order.annotation.order_id;
    let status = OrderStatus::from_quantities(order);
    let mut report = ExecutionReport::from_order(order, status, time);
    report.execution_id = ExecutionId::Outcome(position);
    let mut route_tag = FixTag::from_tag(&order.annotation.tag);

    match change {
        OrderChange::Entered(_) => report.execution_type = code::NEW,
        OrderChange::Replaced { previous_tag, .. } => {
            report.execution_type = code::REPLACED;
            report.original_name = FixTag::from_tag(previous_tag).get_name();
        }
        OrderChange::Filled { .. } => {
            let cumulative_quantity = order.state.cumulative_quantity.0;
            report.execution_type = code::TRADE;
            report.execution_id = ExecutionId::Fill {
                order_id,
                cumulative_quantity,
            };
        }
        OrderChange::Canceled { cause, .. } => {
            report.status = OrderStatus::from_cause(cause);
            report.execution_type = report.status.get_code(order);
            report.execution_id = ExecutionId::Removal { order_id };
            if let CancelCause::TaggedRequest(tag) = cause {
                route_tag = FixTag::from_tag(tag);
                report.original_name = report.name;
                report.name = route_tag.get_name();
            }
        }
        _ => unreachable!("apply_update queues no other update"),
    }
    report.execution_id = execution_id.unwrap_or(report.execution_id);
    add_change_details(report.format_fields(route_tag.format_route()), change)
}

fn add_change_details(fields: Fields, change: &OrderChange) -> Fields {
    match change {
        OrderChange::Filled {
            price,
            quantity,
            liquidity,
            trade_id,
            ..
        } => {
            let liquidity_code = match liquidity {
                Liquidity::Maker => b"1",
                Liquidity::Taker => b"2",
            };
            fields
                .add_number(tag::LAST_QTY, quantity.0)
                .add_price(tag::LAST_PX, *price)
                .add_bytes(tag::LAST_LIQUIDITY_IND, liquidity_code)
                .add_optional(tag::SECONDARY_EXEC_ID, *trade_id)
        }
        OrderChange::Canceled { cause, .. } => {
            let text = match cause {
                CancelCause::TaggedRequest(_) | CancelCause::Remainder => "",
                CancelCause::UntaggedRequest => "canceled outside the gateway",
                CancelCause::Unsolicited(CancelReason::MassCancel) => "mass cancel",
                CancelCause::Unsolicited(CancelReason::SelfTradePrevention) => {
                    "self-trade prevention"
                }
                CancelCause::Unsolicited(CancelReason::Firm) => "canceled by the firm",
                CancelCause::Unsolicited(CancelReason::Expired) => "expired",
                CancelCause::Unsolicited(CancelReason::Disconnect) => "canceled on disconnect",
                CancelCause::Unsolicited(CancelReason::KillSwitch) => "kill switch",
            };
            fields.add_bytes(tag::TEXT, text.as_bytes())
        }
        _ => fields,
    }
}

fn get_mass_cancel_type(symbol: Option<Symbol>) -> &'static [u8] {
    if symbol.is_some() { b"1" } else { b"7" }
}

/// Completes the OrderMassCancelReport that repeats `request_fields`.
pub fn add_mass_cancel_refusal(request_fields: Fields, refusal: &Refusal) -> Fields {
    let reason = match refusal.code {
        OrderRejectCode::UnknownSymbol => b"1",
        _ => b"0",
    };
    request_fields
        .add_value(tag::ORDER_ID, NO_ORDER_ID)
        .add_bytes(tag::MASS_CANCEL_RESPONSE, b"0")
        .add_bytes(tag::MASS_CANCEL_REJECT_REASON, reason)
        .add_number(tag::TOTAL_AFFECTED_ORDERS, 0)
        .add_value(tag::TEXT, &refusal.text)
}

fn format_mass_cancel(
    position: Position,
    operation: &Operation,
    tag: FixTag<'_>,
    last_page_count: u32,
) -> Fields {
    let (symbol, side) = match *operation {
        Operation::MassCancel { symbol, side, .. } => (symbol, side),
        _ => (None, None),
    };
    let side = side.map(|side| if side == Side::Buy { '1' } else { '2' });
    let request_type = get_mass_cancel_type(symbol);
    let canceled_count = tag.get_canceled_count() + u64::from(last_page_count);

    tag.format_route()
        .add_bytes(tag::CL_ORD_ID, tag.get_name())
        .add_number(tag::ORDER_ID, position.0)
        .add_bytes(tag::MASS_CANCEL_REQUEST_TYPE, request_type)
        .add_bytes(tag::MASS_CANCEL_RESPONSE, request_type)
        .add_number(tag::TOTAL_AFFECTED_ORDERS, canceled_count)
        .add_optional(tag::SYMBOL, symbol)
        .add_optional(tag::SIDE, side)
}

/// An OrderCancelReject.
pub struct CancelRejection<'a> {
    pub route: Fields,
    pub name: &'a [u8],
    /// The request's OrigClOrdID. The report has the last accepted ClOrdID instead, if there is a `target`.
    pub original_name: &'a [u8],
    pub is_replace: bool,
    pub refusal: Refusal,
    pub target: Option<OrderEntry>,
    /// The target's own entry is not answered yet.
    pub is_target_pending: bool,
}

impl<'a> CancelRejection<'a> {
    pub fn from_book(
        tag: FixTag<'a>,
        is_replace: bool,
        reason: RejectReason,
        target: Option<OrderEntry>,
    ) -> Self {
        Self {
            route: tag.format_route(),
            name: tag.get_name(),
            original_name: NO_ORDER_ID.as_bytes(),
            is_replace,
            refusal: reason.into(),
            target,
            is_target_pending: false,
        }
    }

    pub fn format_fields(self, time: Timestamp) -> Fields {
        let target = self.target.as_ref();
        let target_tag = target.map(|entry| FixTag::from_tag(&entry.order.annotation.tag));
        let order_id = target.filter(|entry| {
            !self.is_target_pending && entry.order.annotation.order_id != ABSENT_ORDER_ID
        });
        let status_code = match target {
            _ if self.is_target_pending => code::PENDING_NEW,
            Some(entry) => entry.status.get_code(&entry.order),
            None => code::REJECTED,
        };
        let cancel_code = self
            .refusal
            .get_cancel_code(target.map(|entry| entry.status));

        let fields = match order_id {
            Some(entry) => self
                .route
                .add_number(tag::ORDER_ID, entry.order.annotation.order_id),
            None => self.route.add_value(tag::ORDER_ID, NO_ORDER_ID),
        };
        fields
            .add_bytes(tag::CL_ORD_ID, self.name)
            .add_bytes(
                tag::ORIG_CL_ORD_ID,
                target_tag.map_or(self.original_name, FixTag::get_name),
            )
            .add_bytes(tag::ORD_STATUS, &[status_code])
            .add_bytes(tag::ACCOUNT, target_tag.map_or(b"", FixTag::get_account))
            .add_time(tag::TRANSACT_TIME, time)
            .add_number(tag::CXL_REJ_RESPONSE_TO, 1 + u64::from(self.is_replace))
            .add_number(tag::CXL_REJ_REASON, cancel_code)
            .add_value(tag::TEXT, self.refusal.text)
    }
}
