//! What a firm's own key and a drop copy client may execute, from rules version 4 on.

use kestrel_protocol::ids::{ClientId, RulesVersion};
use kestrel_protocol::state_machine::{Authority, Context};

use crate::book::Book;
use crate::{ExtendedOperation, MarketOperation, Operation, RejectReason};

/// What an operation can change. An operation that no other variant lists is `Trade`.
#[derive(Clone, Copy)]
pub(crate) enum Access {
    Read,
    /// The client's own lease and notes, and the release of a session name.
    Bookkeeping,
    Cancel,
    Trade,
}

impl From<&Operation> for Access {
    fn from(operation: &Operation) -> Self {
        match operation {
            Operation::GetOrder(_) | Operation::ListOrders { .. } | Operation::GetDepth { .. } => {
                Self::Read
            }
            Operation::Cancel { .. }
            | Operation::MassCancel { .. }
            | Operation::CancelClientOrders => Self::Cancel,
            _ => Self::Trade,
        }
    }
}

impl From<&ExtendedOperation> for Access {
    fn from(operation: &ExtendedOperation) -> Self {
        match operation {
            ExtendedOperation::ListPage { .. }
            | ExtendedOperation::ListPageStarts { .. }
            | ExtendedOperation::FindOrder { .. }
            | ExtendedOperation::RecordRejection(_)
            | ExtendedOperation::FindSessionName(_)
            | ExtendedOperation::ListNamedSessions { .. }
            | ExtendedOperation::GetFirstOpening
            | ExtendedOperation::GetLease
            | ExtendedOperation::GetNote(_)
            | ExtendedOperation::Mark(_)
            | ExtendedOperation::Market(
                MarketOperation::GetMarket
                | MarketOperation::ListSymbols { .. }
                | MarketOperation::GetClient
                | MarketOperation::ListSessions { .. },
            ) => Self::Read,
            ExtendedOperation::AcquireLease { .. }
            | ExtendedOperation::RenewLease { .. }
            | ExtendedOperation::SetNote { .. }
            | ExtendedOperation::SetSessionName { name: None, .. } => Self::Bookkeeping,
            _ => Self::Trade,
        }
    }
}

impl Book {
    /// Fails if the role of the sender does not allow `operation`.
    #[inline(always)]
    pub(crate) fn check_role(
        &self,
        context: &Context,
        operation: impl Into<Access>,
    ) -> Result<(), RejectReason> {
        let drop_copies = &self.store.market.drop_copies;
        if context.rules_version < RulesVersion::V4 || context.authority == Authority::Quorum {
            Ok(())
        } else if context.client == ClientId::from_firm(context.firm) {
            // The key may have entered orders under earlier rules.
            match operation.into() {
                Access::Read | Access::Cancel => Ok(()),
                _ => Err(RejectReason::FirmKey),
            }
        } else if !drop_copies.is_empty()
            && context.authority == Authority::Client
            && drop_copies.contains(&(context.firm, context.client))
        {
            match operation.into() {
                Access::Read | Access::Bookkeeping => Ok(()),
                _ => Err(RejectReason::ReadOnly),
            }
        } else {
            Ok(())
        }
    }
}
