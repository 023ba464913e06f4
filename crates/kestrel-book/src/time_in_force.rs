//! How long an order may rest.

use std::fmt;
use std::str::FromStr;

use kestrel_protocol::ids::Timestamp;
use serde::{Deserialize, Serialize};

use crate::{Date, ParseError, format_timestamp, parse_timestamp};

/// What happens to the quantity that does not trade on arrival. The variants from `Day` on need rules version 2.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TimeInForce {
    /// Good till canceled: the remainder of a limit order rests.
    Gtc,
    /// Immediate or cancel: the remainder is discarded.
    Ioc,
    /// Fill or kill: the order trades in full, or is accepted and discarded in full.
    Fok,
    /// It rests until the current trading day closes.
    Day,
    /// Good till date: it rests until the last trading day on or before this date closes.
    Gtd(Date),
    /// Good till time: it rests until batch time reaches this timestamp.
    Gtt(Timestamp),
}

impl TimeInForce {
    /// The variants without a value, in the order of their encoding.
    pub const ALL: [Self; 4] = [Self::Gtc, Self::Ioc, Self::Fok, Self::Day];

    /// Returns the keyword, without the date or time.
    pub const fn as_str(self) -> &'static str {
        match self {
            Self::Gtc => "gtc",
            Self::Ioc => "ioc",
            Self::Fok => "fok",
            Self::Day => "day",
            Self::Gtd(_) => "gtd",
            Self::Gtt(_) => "gtt",
        }
    }

    /// Returns whether the remainder of a limit order rests.
    #[inline(always)]
    pub const fn is_resting(self) -> bool {
        !matches!(self, Self::Ioc | Self::Fok)
    }

    #[inline(always)]
    pub const fn has_expiry(self) -> bool {
        matches!(self, Self::Day | Self::Gtd(_) | Self::Gtt(_))
    }
}

/// Ignores letter case.
impl FromStr for TimeInForce {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        match text.split_once(':') {
            Some((keyword, date)) if keyword.eq_ignore_ascii_case("gtd") => {
                date.parse().map(Self::Gtd)
            }
            Some((keyword, time)) if keyword.eq_ignore_ascii_case("gtt") => {
                parse_timestamp(time).map(Self::Gtt)
            }
            _ => {
                let expected = "gtc, ioc, fok, day, gtd:YYYY-MM-DD or gtt:YYYY-MM-DDTHH:MM:SSZ";
                (Self::ALL.into_iter())
                    .find(|value| value.as_str().eq_ignore_ascii_case(text))
                    .ok_or_else(|| ParseError::new("time in force", text, expected))
            }
        }
    }
}

impl fmt::Display for TimeInForce {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Gtd(date) => formatter.pad(&format!("gtd:{date}")),
            Self::Gtt(time) => formatter.pad(&format!("gtt:{}", format_timestamp(time))),
            _ => formatter.pad(self.as_str()),
        }
    }
}
