//! What a firm's own key and a drop copy client may execute, as `docs/trading.md` defines it.

use kestrel_book::{ExtendedOperation, MarketOperation, Operation, RejectReason};
use kestrel_protocol::ids::{ClientId, RulesVersion};
use kestrel_protocol::state_machine::{Authority, Context};

use super::ReferenceBook;

impl ReferenceBook {
    /// Returns the reason with which the sender's role refuses an order.
    fn find_restriction(&self, context: &Context) -> Option<RejectReason> {
        if context.rules_version < RulesVersion::V4 || context.authority == Authority::Quorum {
            None
        } else if context.client == ClientId::from_firm(context.firm) {
            Some(RejectReason::FirmKey)
        } else {
            let is_drop_copy = self
                .venue
                .drop_copies
                .contains(&(context.firm, context.client));
            (is_drop_copy && context.authority == Authority::Client)
                .then_some(RejectReason::ReadOnly)
        }
    }

    pub(super) fn check_basic_role(
        &self,
        context: &Context,
        operation: &Operation,
    ) -> Result<(), RejectReason> {
        use Operation::{Cancel, GetDepth, GetOrder, ListOrders, MassCancel};
        match (self.find_restriction(context), operation) {
            (None, _) | (_, GetOrder(_) | ListOrders { .. } | GetDepth { .. }) => Ok(()),
            (
                Some(RejectReason::FirmKey),
                Cancel { .. } | MassCancel { .. } | Operation::CancelClientOrders,
            ) => Ok(()),
            (Some(reason), _) => Err(reason),
        }
    }

    /// A tagged operation is checked as its basic one.
    pub(super) fn check_extended_role(
        &self,
        context: &Context,
        operation: &ExtendedOperation,
    ) -> Result<(), RejectReason> {
        use ExtendedOperation::*;
        use MarketOperation::{GetClient, GetMarket, ListSessions, ListSymbols};
        match (self.find_restriction(context), operation) {
            (None, _) | (_, Tagged(_) | Mark(_) | GetLease | GetNote(_)) => Ok(()),
            (
                _,
                ListPage { .. } | ListPageStarts { .. } | FindOrder { .. } | RecordRejection(_),
            ) => Ok(()),
            (_, FindSessionName(_) | ListNamedSessions { .. } | GetFirstOpening) => Ok(()),
            (_, Market(GetClient | GetMarket | ListSessions { .. } | ListSymbols { .. })) => Ok(()),
            (
                Some(RejectReason::ReadOnly),
                AcquireLease { .. }
                | RenewLease { .. }
                | SetNote { .. }
                | SetSessionName { name: None, .. },
            ) => Ok(()),
            (Some(reason), _) => Err(reason),
        }
    }
}
