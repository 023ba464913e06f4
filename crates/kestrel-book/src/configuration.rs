//! The configuration of the book, which is part of the cluster's genesis.

use kestrel_protocol::codec::{self, DecodeError};
use serde::{Deserialize, Serialize};

use crate::{MarketRules, Quantity, Symbol};

/// The versions of the encoded configuration: without and with `market`.
const BASIC_VERSION: u8 = 1;
const MARKET_VERSION: u8 = 2;
/// Upper bound of `orders_max` and `symbols_max`, so that a 32-bit hash still separates the entries of an index.
const CAPACITY_MAX: u32 = 1 << 28;

/// The contents of `Genesis::application`. The default suits a development cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BookConfiguration {
    /// When set, a symbol is listed by its first resting order, or by a halt or resumption.
    pub accepts_any_symbol: bool,
    /// The symbols that are listed at genesis.
    pub symbols: Vec<Symbol>,
    /// Listed symbols.
    pub symbols_max: u32,
    /// Resting orders of all clients.
    pub orders_max: u32,
    /// The limits of a client until its firm sets others.
    pub default_limits: ClientLimits,
    /// The initial rules of the venue. Without them it is always open and accepts any price.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub market: Option<MarketRules>,
}

impl Default for BookConfiguration {
    fn default() -> Self {
        Self {
            accepts_any_symbol: true,
            symbols: Vec::new(),
            symbols_max: 1 << 20,
            orders_max: 50_000_000,
            default_limits: ClientLimits::default(),
            market: None,
        }
    }
}

impl BookConfiguration {
    /// Returns the value of `Genesis::application`.
    pub fn encode(&self) -> Vec<u8> {
        let version = if self.market.is_some() {
            MARKET_VERSION
        } else {
            BASIC_VERSION
        };
        codec::encode(&(version, self))
    }

    /// Decodes and validates `Genesis::application`.
    pub fn decode(mut bytes: &[u8]) -> Result<Self, DecodeError> {
        let version = codec::decode_prefix::<u8>(&mut bytes)?;
        let configuration: Self = match version {
            // The added byte is the encoding of `market: None`.
            BASIC_VERSION => codec::decode(&[bytes, &[0]].concat())?,
            MARKET_VERSION => codec::decode(bytes)?,
            _ => {
                return Err(DecodeError::Invalid(
                    "unsupported version of the book configuration",
                ));
            }
        };
        if let Some(rules) = &configuration.market {
            rules.validate().map_err(DecodeError::Invalid)?;
        }
        if configuration.orders_max > CAPACITY_MAX || configuration.symbols_max > CAPACITY_MAX {
            return Err(DecodeError::Invalid(
                "orders_max or symbols_max exceeds 2^28",
            ));
        }
        if configuration.symbols.len() > configuration.symbols_max as usize {
            return Err(DecodeError::Invalid(
                "symbols has more than symbols_max entries",
            ));
        }
        Ok(configuration)
    }
}

/// The trading limits of one client, over all its sessions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClientLimits {
    /// The largest quantity of a new order, and the largest open quantity after a replace.
    pub order_quantity_max: Quantity,
    /// Resting orders.
    pub open_orders_max: u32,
}

impl Default for ClientLimits {
    /// The quantity is the largest TOML integer. One client may hold half of the default `orders_max`.
    fn default() -> Self {
        Self {
            order_quantity_max: Quantity(i64::MAX as u64),
            open_orders_max: 25_000_000,
        }
    }
}
