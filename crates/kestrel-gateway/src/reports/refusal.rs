//! The reasons for which a request is refused, as FIX codes with a text.

use kestrel_book::RejectReason;

use super::order_entry::OrderStatus;
use crate::message::Fields;
use crate::tag;

/// An OrdRejReason.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OrderRejectCode {
    ExchangeOption = 0,
    UnknownSymbol = 1,
    ExchangeClosed = 2,
    ExceedsLimit = 3,
    TooLateToEnter = 4,
    UnknownOrder = 5,
    Duplicate = 6,
    Stale = 8,
    Unsupported = 11,
    IncorrectQuantity = 13,
    Other = 99,
}

/// Why a request was refused.
pub struct Refusal {
    pub code: OrderRejectCode,
    pub text: String,
}

impl Refusal {
    pub fn new(code: OrderRejectCode, text: impl ToString) -> Self {
        let text = text.to_string();
        Self { code, text }
    }

    /// Returns the CxlRejReason, for a request that names an order with `target_status`.
    pub fn get_cancel_code(&self, target_status: Option<OrderStatus>) -> u64 {
        const TOO_LATE: u64 = 0;
        const UNKNOWN_ORDER: u64 = 1;
        const EXCHANGE_OPTION: u64 = 2;
        match (self.code, target_status) {
            (
                OrderRejectCode::UnknownOrder,
                None | Some(OrderStatus::Rejected | OrderStatus::Open),
            ) => UNKNOWN_ORDER,
            (OrderRejectCode::UnknownOrder, Some(_)) => TOO_LATE,
            (
                OrderRejectCode::ExchangeOption
                | OrderRejectCode::ExchangeClosed
                | OrderRejectCode::ExceedsLimit,
                _,
            ) => EXCHANGE_OPTION,
            (OrderRejectCode::Duplicate, _) => OrderRejectCode::Duplicate as u64,
            _ => OrderRejectCode::Other as u64,
        }
    }

    pub fn add_fields(&self, fields: Fields) -> Fields {
        fields
            .add_number(tag::ORD_REJ_REASON, self.code as u64)
            .add_value(tag::TEXT, &self.text)
    }
}

impl From<RejectReason> for Refusal {
    fn from(reason: RejectReason) -> Self {
        let code = match reason {
            RejectReason::UnknownOrder => OrderRejectCode::UnknownOrder,
            RejectReason::UnknownSymbol => OrderRejectCode::UnknownSymbol,
            RejectReason::SymbolHalted
            | RejectReason::MarketClosed
            | RejectReason::MarketHalted => OrderRejectCode::ExchangeClosed,
            RejectReason::KillSwitch
            | RejectReason::ReadOnly
            | RejectReason::FirmKey
            | RejectReason::LeaseLapsed
            | RejectReason::RemovalInProgress => OrderRejectCode::ExchangeOption,
            RejectReason::InvalidExpiry => OrderRejectCode::TooLateToEnter,
            RejectReason::OrderQuantityLimit
            | RejectReason::NotionalLimit
            | RejectReason::PriceBand
            | RejectReason::NoReferencePrice
            | RejectReason::OpenOrderLimit
            | RejectReason::TaggedOrderLimit
            | RejectReason::ClientOrderQuota
            | RejectReason::FirmOrderQuota
            | RejectReason::FirmLevelQuota
            | RejectReason::FirmSymbolQuota
            | RejectReason::ClientTagQuota
            | RejectReason::FirmTagQuota
            | RejectReason::FillQuota => OrderRejectCode::ExceedsLimit,
            RejectReason::InvalidQuantity => OrderRejectCode::IncorrectQuantity,
            _ => OrderRejectCode::Other,
        };
        Self::new(code, reason)
    }
}
