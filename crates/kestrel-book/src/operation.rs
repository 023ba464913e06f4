//! The operations of the book.

use kestrel_protocol::ids::RulesVersion;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    ClientLimits, ClientOrderId, OrderCursor, Price, Quantity, SelfTradePrevention, Side, Symbol,
    TimeInForce,
};

/// Orders that one mass cancel examines. It keeps the request near 0.1 ms.
pub const MASS_CANCEL_ORDERS_MAX: usize = 1024;
/// Orders in one page of [`Operation::ListOrders`]. A page of the largest values fits in `RESULT_BYTES_MAX`.
pub const ORDER_PAGE_SIZE: usize = 20;
/// Levels per side in one page of [`Operation::GetDepth`]. A page of the largest values fits in `RESULT_BYTES_MAX`.
pub const DEPTH_PAGE_LEVELS: usize = 16;
/// Resting orders that a fill-or-kill order with self-trade prevention may examine. Such a check can fail without
/// consuming anything, so its cost needs a bound.
pub const FOK_SCAN_ORDERS_MAX: usize = 4096;

/// One request to the book. Orders belong to the session that entered them, and no other session can change them.
///
/// The variants through `GetDepth` need `Authority::Client`; the others say what they need.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    New(NewOrder),
    /// `client_order_id` only labels the request.
    Cancel {
        client_order_id: ClientOrderId,
        original_client_order_id: ClientOrderId,
    },
    Replace(Replacement),
    /// Examines up to [`MASS_CANCEL_ORDERS_MAX`] of the session's orders, oldest first, and cancels those that match
    /// `symbol` and `side`. `start` is `None`, or the `next` of the previous result.
    MassCancel {
        symbol: Option<Symbol>,
        side: Option<Side>,
        start: Option<OrderCursor>,
    },
    /// Reads one resting order.
    GetOrder(ClientOrderId),
    /// Reads the session's resting orders, oldest first. A replace does not move an order in this list. `start` is
    /// `None`, or the `next` of the previous page; if that order has left the book, the result is `UnknownOrder`.
    ListOrders {
        start: Option<OrderCursor>,
    },
    /// Reads the price levels of `symbol`, best first, strictly beyond the given prices.
    GetDepth {
        symbol: Symbol,
        bids_below: Option<Price>,
        asks_above: Option<Price>,
    },
    /// `Authority::Firm`: sets the limits of `Context::client`. Resting orders stay.
    SetClientLimits(ClientLimits),
    /// `Authority::Firm`: cancels up to [`MASS_CANCEL_ORDERS_MAX`] orders of `Context::client`, by ascending session
    /// and then oldest first. Repeat it until `next` is `None`.
    CancelClientOrders,
    /// `Authority::Quorum`: admits a symbol. It changes nothing if the symbol is known.
    ListSymbol(Symbol),
    /// `Authority::Quorum`: refuses new orders and replaces. Resting orders stay, and can be canceled.
    HaltSymbol(Symbol),
    /// `Authority::Quorum`: ends a halt.
    ResumeSymbol(Symbol),
}

impl Operation {
    /// Returns the id of a new order, cancel or replace.
    pub fn get_client_order_id(&self) -> Option<ClientOrderId> {
        match *self {
            Self::New(NewOrder {
                client_order_id, ..
            })
            | Self::Cancel {
                client_order_id, ..
            }
            | Self::Replace(Replacement {
                client_order_id, ..
            }) => Some(client_order_id),
            _ => None,
        }
    }

    /// Returns the first rules that have this operation. Under earlier ones it is malformed.
    #[inline(always)]
    pub fn get_first_rules_version(&self) -> RulesVersion {
        match self {
            Self::New(order) if order.needs_lease => RulesVersion::V4,
            Self::New(order)
                if order.time_in_force.has_expiry()
                    || order.is_short_sale
                    || order.self_trade_prevention.covers_firm() =>
            {
                RulesVersion::V2
            }
            _ => RulesVersion::INITIAL,
        }
    }

    /// Returns the order that a cancel or replace names.
    pub fn get_target_id(&self) -> Option<ClientOrderId> {
        match *self {
            Self::Cancel {
                original_client_order_id,
                ..
            }
            | Self::Replace(Replacement {
                original_client_order_id,
                ..
            }) => Some(original_client_order_id),
            _ => None,
        }
    }
}

/// A limit or market order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct NewOrder {
    pub client_order_id: ClientOrderId,
    pub symbol: Symbol,
    pub side: Side,
    /// `None` for a market order, whose remainder is discarded.
    pub price: Option<Price>,
    pub quantity: Quantity,
    pub time_in_force: TimeInForce,
    /// Refuses the order if it would trade. It needs a price and a time in force that rests.
    pub is_post_only: bool,
    pub self_trade_prevention: SelfTradePrevention,
    /// Marks a sell order as a short sale in the record. It does not affect matching.
    #[serde(default)]
    pub is_short_sale: bool,
    /// Refuses the order with `LeaseLapsed` unless its session has a lease. The client library and the gateway set it for
    /// cancel on disconnect, so that an order that was delayed in the network cannot outlive its sender.
    /// It is no term of the order, so JSON and Python omit it.
    #[serde(skip)]
    pub needs_lease: bool,
}

/// The bits of the byte that holds only `is_post_only` under rules version 1.
pub(crate) const POST_ONLY_BIT: u8 = 1;
pub(crate) const SHORT_SALE_BIT: u8 = 2;
pub(crate) const NEEDS_LEASE_BIT: u8 = 4;
pub(crate) const ORDER_FLAGS_MAX: u8 = POST_ONLY_BIT | SHORT_SALE_BIT | NEEDS_LEASE_BIT;

impl Serialize for NewOrder {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }

        let flags = (u8::from(self.is_post_only) * POST_ONLY_BIT)
            | (u8::from(self.is_short_sale) * SHORT_SALE_BIT)
            | (u8::from(self.needs_lease) * NEEDS_LEASE_BIT);
        let fields = (
            self.client_order_id,
            self.symbol,
            self.side,
            self.price,
            self.quantity,
            self.time_in_force,
            flags,
            self.self_trade_prevention,
        );
        fields.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for NewOrder {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }

        let (
            client_order_id,
            symbol,
            side,
            price,
            quantity,
            time_in_force,
            flags,
            self_trade_prevention,
        ) = <(_, _, _, _, _, _, u8, _)>::deserialize(deserializer)?;
        if flags > ORDER_FLAGS_MAX {
            return Err(D::Error::custom("unknown order flags"));
        }
        Ok(Self {
            time_in_force,
            is_post_only: flags & POST_ONLY_BIT != 0,
            self_trade_prevention,
            is_short_sale: flags & SHORT_SALE_BIT != 0,
            needs_lease: flags & NEEDS_LEASE_BIT != 0,
            ..Self::new(client_order_id, symbol, side, price, quantity)
        })
    }
}

impl NewOrder {
    /// Returns a good-till-canceled order without post-only or self-trade prevention.
    pub const fn new(
        client_order_id: ClientOrderId,
        symbol: Symbol,
        side: Side,
        price: Option<Price>,
        quantity: Quantity,
    ) -> Self {
        Self {
            client_order_id,
            symbol,
            side,
            price,
            quantity,
            time_in_force: TimeInForce::Gtc,
            is_post_only: false,
            self_trade_prevention: SelfTradePrevention::Off,
            is_short_sale: false,
            needs_lease: false,
        }
    }
}

/// Gives a resting order a new id, price and quantity. Its other attributes and its cumulative quantity stay.
///
/// The order keeps its priority only if the price is unchanged and the open quantity does not grow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replacement {
    /// Must not be resting in the session. Only a tagged replace may keep `original_client_order_id`.
    pub client_order_id: ClientOrderId,
    pub original_client_order_id: ClientOrderId,
    pub price: Price,
    /// The new open quantity, unless `includes_fills` is set.
    pub quantity: Quantity,
    /// The book subtracts the order's cumulative quantity from `quantity`, as for FIX tag 38. If that leaves
    /// nothing of a positive `quantity`, the replace removes the order; rules version 1 refuses it.
    pub includes_fills: bool,
}

impl Replacement {
    /// Returns the new open quantity of an order that has traded `cumulative_quantity`.
    #[inline]
    pub fn compute_open_quantity(&self, cumulative_quantity: Quantity) -> Quantity {
        if self.includes_fills {
            Quantity(self.quantity.0.saturating_sub(cumulative_quantity.0))
        } else {
            self.quantity
        }
    }
}
