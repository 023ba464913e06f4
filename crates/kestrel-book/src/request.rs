//! The operations that rules version 2 adds: tagged orders, leases, notes, and reads of any session of the client.

use kestrel_protocol::codec;
use kestrel_protocol::ids::{ClientId, RulesVersion, SessionId};
use serde::{Deserialize, Serialize};

use crate::{
    Annotation, ClientOrderId, ClientTag, MarketOperation, Operation, OrderCursor, Quantity,
    SessionName,
};

/// Resting orders with a tag, over all clients of one firm. Each takes 64 bytes, plus its tag above 24 bytes.
pub const TAGGED_ORDERS_PER_FIRM_MAX: u32 = 3_000_000;
/// Notes over all clients of one firm.
pub const NOTES_PER_FIRM_MAX: u32 = 16_384;
/// Notes of one drop copy client, so that a read-only key cannot use up its firm's.
pub const DROP_COPY_NOTES_MAX: usize = 1024;
/// The first byte of an encoded [`ExtendedOperation`]. No variant of [`Operation`] has this index.
const EXTENSION_PREFIX: u8 = 0x7f;

/// Anything that the book executes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    Basic(Operation),
    Extended(Box<ExtendedOperation>),
}

impl Request {
    /// Returns `None` if `bytes` are malformed under `rules_version`.
    pub fn decode(bytes: &[u8], rules_version: RulesVersion) -> Option<Self> {
        let Some(extension) = bytes.strip_prefix(&[EXTENSION_PREFIX]) else {
            let operation = codec::decode::<Operation>(bytes).ok()?;
            let is_known = operation.get_first_rules_version() <= rules_version;
            return is_known.then_some(Self::Basic(operation));
        };
        let operation = codec::decode(extension).ok()?;
        if let ExtendedOperation::Tagged(tagged) = &operation
            && !tagged.is_well_formed()
        {
            return None;
        }
        let is_known = operation.get_first_rules_version() <= rules_version;
        is_known.then(|| Self::Extended(Box::new(operation)))
    }

    pub fn encode(&self) -> Vec<u8> {
        match self {
            Self::Basic(operation) => codec::encode(operation),
            Self::Extended(operation) => operation.encode(),
        }
    }

    /// Returns the basic operation, or the one that carries the tag.
    pub fn get_operation(&self) -> Option<Operation> {
        match self {
            Self::Basic(operation) => Some(*operation),
            Self::Extended(extended) => match &**extended {
                ExtendedOperation::Tagged(tagged) => Some(tagged.operation),
                _ => None,
            },
        }
    }
}

/// These need `Authority::Client`, except `Market`, and a firm may also send `Mark` and the listings. Under rules
/// version 1 they are malformed.
///
/// An operation with a `term` is refused with `StaleLease` unless that is the term of the client's [`Lease`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExtendedOperation {
    Tagged(TaggedOperation),
    /// Gives an annotation to a resting order of the session that has none.
    AttachTag {
        term: u64,
        client_order_id: ClientOrderId,
        /// The quantity that `annotation.notional` covers. The book adds later fills at the order's price.
        cumulative_quantity: Quantity,
        annotation: Annotation,
    },
    /// Reads one page of the resting orders of `session`, oldest first, from `start` or from the oldest.
    ListPage {
        session: SessionId,
        start: Option<OrderCursor>,
    },
    /// Reads the start of up to [`crate::PAGE_STARTS_MAX`] pages after the page at `start`, so that those pages can
    /// be requested together.
    ListPageStarts {
        session: SessionId,
        start: Option<OrderCursor>,
    },
    GetLease,
    /// Begins the next term, provided that the lease still has this `term` and `renewal_count`.
    AcquireLease {
        term: u64,
        renewal_count: u64,
        note: ClientTag,
    },
    RenewLease {
        term: u64,
        note: ClientTag,
    },
    /// Reads the note of one of the client's sessions. An absent note is empty.
    GetNote(SessionId),
    /// An empty `note` removes the session's note.
    SetNote {
        term: u64,
        session: SessionId,
        note: ClientTag,
    },
    /// Emits [`crate::EventKind::Marker`] with this value to the client.
    Mark(u64),
    Market(MarketOperation),
    /// Moves a resting `gtc` order without a tag from the same session of `previous_client`, and keeps its priority. That
    /// client must be of the same firm, and its session's note must be [`crate::create_transfer_note`] of the sender.
    /// It needs rules version 3.
    TransferOrder {
        previous_client: ClientId,
        client_order_id: ClientOrderId,
    },
    /// Claims `name` for `session` instead of its previous name, unless another client of the firm holds it. The result is
    /// the name's [`crate::NameClaim`] in both cases. `None` releases the session's name. It needs rules version 3.
    SetSessionName {
        term: u64,
        session: SessionId,
        name: Option<SessionName>,
    },
    /// Reads one resting order of `session`, as a page with only that order. It needs rules version 4.
    FindOrder {
        session: SessionId,
        client_order_id: ClientOrderId,
    },
    /// Takes the number of a request that the client itself has rejected, and returns its opaque reason, which a later
    /// process can then recover. It needs rules version 4.
    RecordRejection(ClientTag),
    /// Reads the latest claim of a name within the firm. This and the following variants need rules version 4.
    FindSessionName(SessionName),
    /// Reads up to [`crate::SESSION_PAGE_SIZE`] of the client's sessions that hold a name, from `start` on.
    ListNamedSessions {
        start: SessionId,
    },
    /// Reads the latest trading date on which the venue has been open, and its opening by the schedule of that time.
    GetFirstOpening,
}

impl ExtendedOperation {
    /// Returns the bytes to submit.
    pub fn encode(&self) -> Vec<u8> {
        codec::encode(&(EXTENSION_PREFIX, self))
    }

    fn get_first_rules_version(&self) -> RulesVersion {
        match self {
            Self::FindOrder { .. }
            | Self::RecordRejection(_)
            | Self::FindSessionName(_)
            | Self::ListNamedSessions { .. }
            | Self::GetFirstOpening
            | Self::Market(
                MarketOperation::ExtendSessionLease { .. }
                | MarketOperation::ArmSessionLease { .. }
                | MarketOperation::BeginLeaseEnding { .. }
                | MarketOperation::ChangeRules(_),
            ) => RulesVersion::V4,
            Self::TransferOrder { .. } | Self::SetSessionName { .. } => RulesVersion::V3,
            _ => RulesVersion::V2,
        }
    }

    /// Returns the term that the client's lease must have.
    pub fn get_term(&self) -> Option<u64> {
        match *self {
            Self::Tagged(TaggedOperation { term, .. })
            | Self::AttachTag { term, .. }
            | Self::AcquireLease { term, .. }
            | Self::RenewLease { term, .. }
            | Self::SetSessionName { term, .. }
            | Self::SetNote { term, .. } => Some(term),
            _ => None,
        }
    }
}

/// A new order, cancel, replace or mass cancel with a tag. Its outcome is also an [`crate::OrderUpdate`].
///
/// A new order or replace stores the tag with the order. A replace may keep the order's `client_order_id`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaggedOperation {
    pub term: u64,
    pub operation: Operation,
    /// Whether the order is post-only after a replace. It must be false for the other operations.
    pub replaces_as_post_only: bool,
    pub tag: ClientTag,
}

impl TaggedOperation {
    fn is_well_formed(&self) -> bool {
        match self.operation {
            Operation::Replace(_) => true,
            Operation::New(_) | Operation::Cancel { .. } | Operation::MassCancel { .. } => {
                !self.replaces_as_post_only
            }
            _ => false,
        }
    }
}

/// Selects the one process of a client that may send tagged operations. It never expires: the client's processes
/// decide when to begin a new term. A client that has never acquired it has the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    pub term: u64,
    /// Renewals in this term.
    pub renewal_count: u64,
    pub note: ClientTag,
}
