//! The gateway's view of an order, and the FIX reports that describe it.

use bytes::Bytes;
use kestrel_book::{Operation, Price, Quantity};
use kestrel_protocol::ids::Timestamp;
use serde::{Deserialize, Serialize};

use crate::Store;
use crate::message::{Fields, FixTime};
use crate::store::{Record, SessionIndex};
use crate::tag;

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Status {
    /// The request has no result yet.
    Pending(Operation),
    Working,
    /// The book has discarded the remainder. It is reported once the fills have reached this cumulative quantity.
    Discarding(Quantity),
    Filled,
    Canceled,
    #[default]
    Rejected,
    /// The ClOrdID no longer names the order, or never did. The order continues in the entry with this id.
    Superseded(u64),
}

/// One ClOrdID: a new order, a replace or cancel with a copy of its target, or a mass cancel. The fields of type
/// `Bytes` hold the trader's values as received, and are empty where there was none.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Order {
    pub status: Status,
    /// The id of the entry of the NewOrderSingle, or 0 for an order that was never sent to the book.
    pub order_id: u64,
    /// ClOrdID.
    pub name: Bytes,
    /// OrigClOrdID.
    pub original_name: Bytes,
    pub account: Bytes,
    pub symbol: Bytes,
    /// The character of tag 54.
    pub side: u8,
    pub price: Option<Price>,
    pub is_post_only: bool,
    /// Fills included.
    pub quantity: Quantity,
    /// For a mass cancel, the number of canceled orders.
    pub cumulative_quantity: Quantity,
    /// The sum of price times quantity over the fills.
    pub notional: u128,
}

/// An ExecType.
#[derive(Clone, Copy)]
#[repr(u8)]
pub enum ExecutionType {
    New = b'0',
    Canceled = b'4',
    Replaced = b'5',
    Rejected = b'8',
    Trade = b'F',
    Status = b'I',
}

/// Why a request was refused, with its OrdRejReason and its CxlRejReason.
pub struct Refusal {
    pub text: String,
    pub order_code: u8,
    pub cancel_code: u8,
}

impl Refusal {
    pub fn new(text: impl ToString, order_code: u8, cancel_code: u8) -> Self {
        Self {
            text: text.to_string(),
            order_code,
            cancel_code,
        }
    }
}

impl Order {
    pub fn get_operation(&self) -> Option<Operation> {
        if let Status::Pending(operation) = self.status {
            Some(operation)
        } else {
            None
        }
    }

    pub fn is_pending(&self) -> bool {
        matches!(self.status, Status::Pending(_))
    }

    pub fn is_closed(&self) -> bool {
        !matches!(
            self.status,
            Status::Pending(_) | Status::Working | Status::Discarding(_)
        )
    }

    /// Returns the OrdStatus.
    fn get_status_code(&self) -> char {
        match self.status {
            Status::Pending(Operation::Cancel { .. }) => '6',
            Status::Pending(Operation::Replace(_)) => 'E',
            Status::Pending(_) => 'A',
            Status::Working | Status::Discarding(_) if self.cumulative_quantity.0 == 0 => '0',
            Status::Working | Status::Discarding(_) => '1',
            Status::Filled => '2',
            Status::Canceled => '4',
            Status::Rejected | Status::Superseded(_) => '8',
        }
    }

    /// Returns the AvgPx, cut to eight places.
    fn format_average_price(&self) -> String {
        let quantity = u128::from(self.cumulative_quantity.0.max(1));
        let price = Price((self.notional / quantity) as u64);
        match self.notional % quantity * u128::from(Price::SCALE) / quantity {
            0 => price.to_string(),
            further_places => format!("{price}{further_places:04}"),
        }
    }

    /// Returns the fields that an ExecutionReport and an OrderCancelReject share.
    fn format_identity(&self) -> Fields {
        match self.order_id {
            0 => Fields::default().add_value(tag::ORDER_ID, "NONE"),
            order_id => Fields::default().add_number(tag::ORDER_ID, order_id),
        }
        .add_bytes(tag::CL_ORD_ID, &self.name)
        .add_bytes(tag::ORIG_CL_ORD_ID, &self.original_name)
        .add_value(tag::ORD_STATUS, self.get_status_code())
        .add_bytes(tag::ACCOUNT, &self.account)
    }
}

/// The orders of one session.
pub struct Desk<'a> {
    pub store: &'a mut Store,
    pub index: SessionIndex,
    /// The TransactTime of reports.
    pub now: Timestamp,
}

impl Desk<'_> {
    /// Returns a new id. Ids start at the clock, so that they are also new after the loss of the state directory.
    pub fn allocate_id(&mut self) -> u64 {
        let counters = self.store.change_counters(self.index);
        counters.last_id = if counters.last_id == 0 {
            self.now.0
        } else {
            counters.last_id + 1
        };
        counters.last_id
    }

    pub fn get_order(&self, id: u64) -> Option<&Order> {
        self.store
            .get_session(self.index)
            .orders
            .get(&id)
            .map(Box::as_ref)
    }

    /// Returns the entry that now describes the order of the entry with `id`.
    pub fn find_current_order(&self, id: u64) -> Option<&Order> {
        let get_successor = |order: &&Order| {
            if let Status::Superseded(id) = order.status {
                self.get_order(id)
            } else {
                None
            }
        };
        std::iter::successors(self.get_order(id), get_successor).last()
    }

    pub fn put_order(&mut self, id: u64, order: Order) {
        self.store
            .add_record(Record::PutOrder(self.index, id, order));
    }

    pub fn queue_report(
        &mut self,
        order: &Order,
        kind: ExecutionType,
        add_fields: impl FnOnce(Fields) -> Fields,
    ) {
        let leaves_quantity = order.quantity.0.saturating_sub(order.cumulative_quantity.0);
        let (session, id) = (self.store.get_session(self.index).id, self.allocate_id());
        let fields = order
            .format_identity()
            .add_value(tag::EXEC_ID, format_args!("{session}-{id}"))
            .add_bytes(tag::EXEC_TYPE, &[kind as u8])
            .add_bytes(
                tag::SYMBOL,
                if order.symbol.is_empty() {
                    b"[N/A]"
                } else {
                    &order.symbol
                },
            )
            .add_bytes(tag::SIDE, &[order.side])
            .add_number(tag::ORDER_QTY, order.quantity.0)
            .add_optional(tag::PRICE, order.price)
            .add_number(
                tag::LEAVES_QTY,
                if order.is_closed() {
                    0
                } else {
                    leaves_quantity
                },
            )
            .add_number(tag::CUM_QTY, order.cumulative_quantity.0)
            .add_value(tag::AVG_PX, order.format_average_price())
            .add_value(tag::TRANSACT_TIME, FixTime(self.now));
        self.store
            .queue_message(self.index, b'8', add_fields(fields));
    }

    pub fn queue_order_rejection(&mut self, order: &Order, refusal: &Refusal) {
        self.queue_report(order, ExecutionType::Rejected, |fields| {
            fields
                .add_value(tag::ORD_REJ_REASON, refusal.order_code)
                .add_value(tag::TEXT, &refusal.text)
        });
    }

    /// Refuses a cancel or replace, with the status of the order of the entry with `target_id`.
    pub fn queue_cancel_rejection(
        &mut self,
        request: &Order,
        target_id: u64,
        is_replace: bool,
        refusal: &Refusal,
    ) {
        let target = self
            .find_current_order(target_id)
            .cloned()
            .unwrap_or_default();
        let fields = Order {
            name: request.name.clone(),
            original_name: request.original_name.clone(),
            ..target
        }
        .format_identity()
        .add_value(tag::CXL_REJ_RESPONSE_TO, if is_replace { 2 } else { 1 })
        .add_value(tag::CXL_REJ_REASON, refusal.cancel_code)
        .add_value(tag::TEXT, &refusal.text);
        self.store.queue_message(self.index, b'9', fields);
    }

    /// `request_type` is the character of tag 530.
    pub fn queue_mass_cancel_report(
        &mut self,
        request: &Order,
        request_type: u8,
        refusal: Option<&Refusal>,
    ) {
        let fields = Fields::default()
            .add_bytes(tag::CL_ORD_ID, &request.name)
            .add_value(tag::ORDER_ID, self.allocate_id())
            .add_bytes(tag::MASS_CANCEL_REQUEST_TYPE, &[request_type])
            .add_bytes(
                tag::MASS_CANCEL_RESPONSE,
                &[if refusal.is_some() {
                    b'0'
                } else {
                    request_type
                }],
            )
            .add_optional(
                tag::MASS_CANCEL_REJECT_REASON,
                refusal.map(|it| u8::from(it.order_code == 1)),
            )
            .add_value(tag::TOTAL_AFFECTED_ORDERS, request.cumulative_quantity)
            .add_bytes(tag::SYMBOL, &request.symbol)
            .add_optional(tag::TEXT, refusal.map(|refusal| &refusal.text));
        self.store.queue_message(self.index, b'r', fields);
    }
}
