//! Symbols, prices, quantities and order attributes, with their text forms.

use std::fmt;
use std::str::FromStr;

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Text that is not a valid value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid {name} {text:?}: expected {expected}")]
pub struct ParseError {
    name: &'static str,
    text: String,
    expected: &'static str,
}

impl ParseError {
    pub(crate) fn new(name: &'static str, text: &str, expected: &'static str) -> Self {
        Self {
            name,
            text: text.to_owned(),
            expected,
        }
    }
}

/// One to eight printable ASCII characters. Letter case is significant.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Symbol([u8; 8]);

impl Symbol {
    /// Accepts the characters followed by zero bytes.
    #[inline]
    pub fn from_bytes(bytes: [u8; 8]) -> Option<Self> {
        const ONES: u64 = u64::MAX / 0xff;
        const HIGH_BITS: u64 = ONES << 7;
        let word = u64::from_le_bytes(bytes);
        if word == 0 || word & HIGH_BITS != 0 {
            return None;
        }
        // Adding 0x60 sets the high bit of a byte from 0x20 up, and adding 1 sets that of 0x7f.
        let printable_bits = (word + 0x60 * ONES) & !(word + ONES) & HIGH_BITS;
        (printable_bits == HIGH_BITS >> (word.leading_zeros() & !7)).then_some(Self(bytes))
    }

    /// Returns the characters followed by zero bytes.
    pub const fn to_bytes(self) -> [u8; 8] {
        self.0
    }

    pub(crate) fn to_uppercase(self) -> Self {
        Self(self.0.map(|byte| byte.to_ascii_uppercase()))
    }

    /// Returns whether `other` differs only in letter case and by at most one inserted, removed, changed or transposed character.
    pub fn is_similar_to(self, other: Self) -> bool {
        let [own, other] = [self, other].map(Self::to_uppercase);
        let (mut own, mut other) = (own.as_str().as_bytes(), other.as_str().as_bytes());
        while !own.is_empty() && own.first() == other.first() {
            (own, other) = (&own[1..], &other[1..]);
        }
        while !own.is_empty() && own.last() == other.last() {
            (own, other) = (&own[..own.len() - 1], &other[..other.len() - 1]);
        }
        match (own, other) {
            ([first, second], _) => other == [*second, *first],
            _ => own.len().max(other.len()) <= 1,
        }
    }

    pub fn as_str(&self) -> &str {
        std::str::from_utf8(&self.0)
            .expect("a symbol is ASCII")
            .trim_end_matches('\0')
    }
}

impl FromStr for Symbol {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let mut bytes = [0; 8];
        if text.len() <= bytes.len() && !text.contains('\0') {
            bytes[..text.len()].copy_from_slice(text.as_bytes());
        }
        Self::from_bytes(bytes)
            .ok_or_else(|| ParseError::new("symbol", text, "1 to 8 printable ASCII characters"))
    }
}

impl fmt::Display for Symbol {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl fmt::Debug for Symbol {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(formatter)
    }
}

impl Serialize for Symbol {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            self.as_str().serialize(serializer)
        } else {
            self.0.serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Symbol {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return String::deserialize(deserializer)?
                .parse()
                .map_err(D::Error::custom);
        }
        Self::from_bytes(Deserialize::deserialize(deserializer)?)
            .ok_or_else(|| D::Error::custom("invalid symbol"))
    }
}

/// A price in units of 0.0001. The book refuses 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Price(pub u64);

impl Price {
    /// Units in a price of 1.
    pub const SCALE: u64 = 10_000;
    pub const MAX: Self = Self(u64::MAX);

    /// Returns the price times `quantity`, in units of 0.0001. It cannot overflow.
    pub const fn compute_notional(self, quantity: Quantity) -> u128 {
        self.0 as u128 * quantity.0 as u128
    }
}

/// Parses an unsigned decimal into units of `10^-places`. Further places must be zeros.
fn parse_decimal(text: &str, places: usize) -> Option<u64> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    if whole.is_empty() && fraction.is_empty()
        || fraction.bytes().skip(places).any(|digit| digit != b'0')
    {
        return None;
    }
    let mut digits = whole
        .bytes()
        .chain(fraction.bytes().chain(std::iter::repeat(b'0')).take(places));
    digits.try_fold(0u64, |value, digit| {
        value
            .checked_mul(10)?
            .checked_add(char::from(digit).to_digit(10)?.into())
    })
}

impl FromStr for Price {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let expected = "a decimal with up to 4 places, from 0 to 1844674407370955.1615";
        parse_decimal(text, 4)
            .map(Self)
            .ok_or_else(|| ParseError::new("price", text, expected))
    }
}

/// Always writes four places.
impl fmt::Display for Price {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (whole, fraction) = (self.0 / Self::SCALE, self.0 % Self::SCALE);
        match formatter.width() {
            None => write!(formatter, "{whole}.{fraction:04}"),
            Some(_) => formatter.pad_integral(true, "", &format!("{whole}.{fraction:04}")),
        }
    }
}

/// Text formats hold the value as a string, and binary ones as its integer.
macro_rules! serialize_as_text {
    ($name:ident, $integer:ty) => {
        impl serde::Serialize for $name {
            #[inline]
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    self.0.serialize(serializer)
                }
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            #[inline]
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    let text = String::deserialize(deserializer)?;
                    return text.parse().map_err(serde::de::Error::custom);
                }
                <$integer>::deserialize(deserializer).map(Self)
            }
        }
    };
}
pub(crate) use serialize_as_text;

serialize_as_text!(Price, u64);

macro_rules! define_integer {
    ($(#[$documentation:meta])* $name:ident, $label:literal) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl FromStr for $name {
            type Err = ParseError;

            fn from_str(text: &str) -> Result<Self, ParseError> {
                let expected = "an integer from 0 to 18446744073709551615";
                parse_decimal(text, 0).map(Self).ok_or_else(|| ParseError::new($label, text, expected))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_integer!(
    /// A number of units. The book refuses an order for 0.
    Quantity,
    "quantity"
);
define_integer!(
    /// The name that a session gives to an order, cancel or replace.
    ClientOrderId,
    "client order id"
);

impl Quantity {
    pub const MAX: Self = Self(u64::MAX);
}

macro_rules! define_keywords {
    ($(#[$documentation:meta])* $name:ident, $label:literal, $expected:literal,
     { $($(#[$variant_documentation:meta])* $variant:ident = $text:literal,)* }) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub enum $name {
            $($(#[$variant_documentation])* #[serde(rename = $text)] $variant,)*
        }

        impl $name {
            /// The variants in the order of their encoding.
            pub const ALL: [Self; [$($text),*].len()] = [$(Self::$variant),*];

            pub const fn as_str(self) -> &'static str {
                match self {
                    $(Self::$variant => $text,)*
                }
            }
        }

        /// Ignores letter case.
        impl FromStr for $name {
            type Err = ParseError;

            fn from_str(text: &str) -> Result<Self, ParseError> {
                let keyword = Self::ALL.into_iter().find(|value| value.as_str().eq_ignore_ascii_case(text));
                keyword.ok_or_else(|| ParseError::new($label, text, $expected))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(self.as_str())
            }
        }
    };
}

pub(crate) use define_keywords;

define_keywords!(
    /// The direction of an order.
    Side, "side", "buy or sell", {
        Buy = "buy",
        Sell = "sell",
    }
);

impl Side {
    pub const fn get_opposite(self) -> Self {
        match self {
            Self::Buy => Self::Sell,
            Self::Sell => Self::Buy,
        }
    }
}

define_keywords!(
    /// What an incoming order does when it reaches a resting order of its own session or firm.
    SelfTradePrevention, "self-trade prevention",
    "off, cancel-incoming, cancel-resting, cancel-incoming-firm or cancel-resting-firm", {
        /// The two orders trade with each other.
        Off = "off",
        /// Its remainder is discarded. Its earlier fills stand.
        CancelIncoming = "cancel-incoming",
        /// The resting order is canceled, and matching continues.
        CancelResting = "cancel-resting",
        /// As `CancelIncoming`, for an order of any client of the firm. It needs rules version 2.
        CancelIncomingFirm = "cancel-incoming-firm",
        /// As `CancelResting`, for an order of any client of the firm. It needs rules version 2.
        CancelRestingFirm = "cancel-resting-firm",
    }
);

impl SelfTradePrevention {
    #[inline(always)]
    pub const fn covers_firm(self) -> bool {
        matches!(self, Self::CancelIncomingFirm | Self::CancelRestingFirm)
    }

    #[inline(always)]
    pub const fn cancels_resting(self) -> bool {
        matches!(self, Self::CancelResting | Self::CancelRestingFirm)
    }
}
