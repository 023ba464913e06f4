//! The state of the venue, as TradingSessionStatus and SecurityStatus messages for every trader who is logged on.
//!
//! A notice is not stored, because only the latest one of a subject is true. A ResendRequest gap-fills it, and each
//! Logon is followed by those that differ from normal trading.

use std::collections::BTreeMap;

use kestrel_book::Symbol;

use crate::message::Fields;
use crate::tag;

const SECURITY_STATUS: u8 = b'f';
const TRADING_SESSION_STATUS: u8 = b'h';
/// The venue has one trading session a day, for which FIX 5.0 has this TradingSessionID.
const DAY_SESSION_ID: &[u8] = b"1";

/// A TradSesStatus.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum VenueStatus {
    Halted = 1,
    Open = 2,
    Closed = 3,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Venue,
    Symbol(Symbol),
}

pub struct Notice {
    pub message_type: u8,
    pub fields: Fields,
    version: u64,
    is_normal: bool,
}

#[derive(Default)]
pub struct Notices {
    notices: BTreeMap<Subject, Notice>,
    /// That of the latest change.
    version: u64,
}

impl Notices {
    pub(crate) fn get_version(&self) -> u64 {
        self.version
    }

    /// Iterates over the notices for a trader who knows those through `known_version`, or who has just logged on.
    pub(crate) fn iter_notices(&self, known_version: Option<u64>) -> impl Iterator<Item = &Notice> {
        self.notices
            .values()
            .filter(move |notice| match known_version {
                Some(version) => notice.version > version,
                None => !notice.is_normal,
            })
    }

    pub(crate) fn set_venue_status(&mut self, status: VenueStatus, text: &str) {
        let fields = Fields::default()
            .add_bytes(tag::TRADING_SESSION_ID, DAY_SESSION_ID)
            .add_value(tag::UNSOLICITED_INDICATOR, 'Y')
            .add_number(tag::TRAD_SES_STATUS, status as u64)
            .add_bytes(tag::TEXT, text.as_bytes());
        self.set_notice(
            Subject::Venue,
            TRADING_SESSION_STATUS,
            fields,
            status == VenueStatus::Open,
        );
    }

    pub(crate) fn set_symbol_status(&mut self, symbol: Symbol, is_halted: bool) {
        const TRADING_HALT: u64 = 2;
        const RESUME: u64 = 3;

        let fields = Fields::default()
            .add_value(tag::SYMBOL, symbol)
            .add_value(tag::UNSOLICITED_INDICATOR, 'Y')
            .add_number(
                tag::SECURITY_TRADING_STATUS,
                if is_halted { TRADING_HALT } else { RESUME },
            );
        self.set_notice(Subject::Symbol(symbol), SECURITY_STATUS, fields, !is_halted);
    }

    fn set_notice(&mut self, subject: Subject, message_type: u8, fields: Fields, is_normal: bool) {
        let current = self.notices.get(&subject);
        if current.map_or(is_normal, |notice| notice.fields.0 == fields.0) {
            return;
        }
        self.version += 1;
        let version = self.version;
        self.notices.insert(
            subject,
            Notice {
                message_type,
                fields,
                version,
                is_normal,
            },
        );
    }
}
