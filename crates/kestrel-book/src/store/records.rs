//! The records of orders, price levels, sessions and symbols, laid out by cache line.

use kestrel_memory::{NO_SLOT, Slot, Tree};
use kestrel_protocol::ids::{ClientId, SessionId};

use crate::firm_counts::{FirmCounts, FirmIndex};
use crate::{ClientOrderId, DepthLevel, Price, SelfTradePrevention, Side, Symbol};

/// A session, named across clients.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Owner {
    pub client: ClientId,
    pub session: SessionId,
}

impl Owner {
    #[inline]
    pub fn to_word(self) -> u64 {
        u64::from(self.client.0) << 32 | u64::from(self.session.0)
    }
}

/// The neighbours of an order in one list.
#[derive(Clone, Copy)]
pub struct Links {
    pub previous: Slot,
    pub next: Slot,
}

/// The first and last order of one list.
#[derive(Clone, Copy)]
pub struct Ends {
    pub first: Slot,
    pub last: Slot,
}

pub(super) const NO_ENDS: Ends = Ends {
    first: NO_SLOT,
    last: NO_SLOT,
};

/// Selects the queue of an order's level in [`Order::links`] and [`Order::containers`].
pub const LEVEL_LIST: usize = 0;
/// Selects the list of an order's session.
pub const SESSION_LIST: usize = 1;

/// The attributes of an order that take one bit each.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct OrderFlags(u8);

impl OrderFlags {
    pub const POST_ONLY: Self = Self(1);
    pub const SHORT_SALE: Self = Self(2);
    /// [`super::Store::expiries`] has an entry for its slot.
    pub const HAS_EXPIRY: Self = Self(4);
    /// [`super::Store::cursors`] has an entry for its slot.
    pub const HAS_CURSOR: Self = Self(8);
    /// It awaits removal, and [`super::Store::ended_totals`] includes it.
    pub const IS_ENDED: Self = Self(16);

    #[inline(always)]
    pub const fn new(is_post_only: bool, is_short_sale: bool) -> Self {
        Self((is_post_only as u8 * Self::POST_ONLY.0) | (is_short_sale as u8 * Self::SHORT_SALE.0))
    }

    #[inline(always)]
    pub const fn contains(self, flag: Self) -> bool {
        self.0 & flag.0 != 0
    }

    #[inline(always)]
    pub fn set(&mut self, flag: Self, is_set: bool) {
        self.0 = self.0 & !flag.0 | (u8::from(is_set) * flag.0);
    }
}

/// A resting order, in one cache line.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub struct Order {
    pub client_order_id: ClientOrderId,
    /// 0 marks a free slot.
    pub open_quantity: u64,
    pub cumulative_quantity: u64,
    pub owner: Owner,
    pub links: [Links; 2],
    /// The slots of its level and its session.
    pub containers: [Slot; 2],
    /// The hash of `owner` and `client_order_id`.
    pub hash: u32,
    pub flags: OrderFlags,
    pub self_trade_prevention: SelfTradePrevention,
    /// Whether [`super::Store::annotations`] has an entry for its slot.
    pub has_tag: bool,
    pub firm: FirmIndex,
}

const _: () = assert!(size_of::<Order>() == 64);

impl Order {
    /// An order without quantity that is in no list.
    pub const UNLINKED: Self = Self {
        client_order_id: ClientOrderId(0),
        open_quantity: 0,
        cumulative_quantity: 0,
        owner: Owner {
            client: ClientId(0),
            session: SessionId(0),
        },
        links: [Links {
            previous: NO_SLOT,
            next: NO_SLOT,
        }; 2],
        containers: [NO_SLOT; 2],
        hash: 0,
        flags: OrderFlags::new(false, false),
        self_trade_prevention: SelfTradePrevention::Off,
        has_tag: false,
        firm: 0,
    };
}

/// Identifies a price level.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct LevelKey {
    pub symbol: Symbol,
    pub price: Price,
    pub side: Side,
}

/// It holds the fields of its [`LevelKey`] without that type's padding.
#[repr(align(64))]
pub struct Level {
    pub quantity: u128,
    pub symbol: Symbol,
    pub price: Price,
    pub side: Side,
    pub listing: Slot,
    pub order_count: u32,
    pub queue: Ends,
    pub(super) firm_order_counts: FirmCounts,
}

const _: () = assert!(size_of::<Level>() == 64);

impl Level {
    #[inline(always)]
    pub fn get_key(&self) -> LevelKey {
        LevelKey {
            symbol: self.symbol,
            price: self.price,
            side: self.side,
        }
    }

    pub fn get_totals(&self) -> DepthLevel {
        DepthLevel {
            price: self.price,
            quantity: self.quantity,
            order_count: self.order_count,
        }
    }
}

#[repr(align(32))]
pub struct Session {
    pub owner: Owner,
    pub account: Slot,
    pub orders: Ends,
    /// Indexed by [`Side`].
    pub order_counts: [u32; 2],
}

/// A listed symbol. The fields before `ladders` are all that most orders read, and share the first cache line.
#[repr(C, align(128))]
pub struct Listing {
    /// For each [`Side`], the rank and the slot of the first entry of its ladder, or `u64::MAX` and [`NO_SLOT`].
    pub(super) best_ranks: [u64; 2],
    pub(super) best_levels: [Slot; 2],
    pub symbol: Symbol,
    /// For each [`Side`], the levels at which each firm has an order.
    pub(super) firm_level_counts: [FirmCounts; 2],
    pub is_halted: bool,
    /// False for a free slot.
    pub is_listed: bool,
    /// For each [`Side`], the level slots by rank. They are used only when a level is created or removed, and by reads.
    pub ladders: [Tree; 2],
}

const _: () = assert!(std::mem::offset_of!(Listing, ladders) == 64);

impl Listing {
    /// Returns the best level of `side` if its rank is at most `limit_rank`.
    #[inline(always)]
    pub fn get_best_within(&self, side: Side, limit_rank: u64) -> Option<Slot> {
        let slot = self.best_levels[side as usize];
        (self.best_ranks[side as usize] <= limit_rank && slot != NO_SLOT).then_some(slot)
    }

    pub(super) fn has_levels(&self) -> bool {
        self.best_levels != [NO_SLOT; 2]
    }

    /// Returns whether the symbol is listed, and behaves like one that is accepted without a listing.
    pub fn is_unused(&self) -> bool {
        self.is_listed && !self.is_halted && !self.has_levels()
    }
}
