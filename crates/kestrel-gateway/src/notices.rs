//! The state of the venue, as TradingSessionStatus and SecurityStatus messages for every trader who is logged on.
//!
//! Only the latest notice of a subject is true, so a ResendRequest gap-fills notices. A session stores the subjects that
//! its trader may believe to be halted or closed. Each Logon is followed by their current status, and by every status
//! that differs from normal trading.

use std::collections::BTreeMap;

use kestrel_book::Symbol;
use serde::{Deserialize, Serialize};

use crate::message::Fields;
use crate::store::{Row, SessionStore, Table};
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

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Subject {
    /// Stands for every subject in a session whose state was lost. It has no notice.
    All,
    Venue,
    Symbol(Symbol),
}

/// A subject whose halt or closure the trader has been sent. Keyed by [`Subject::to_key`].
#[derive(Serialize, Deserialize)]
struct Announcement {
    subject: Subject,
    /// The session's `reset_count` when the resumption was sent. Within that sequence, the trader detects its loss.
    resumption_reset_count: Option<u32>,
}

impl Row for Announcement {
    const TABLE: Table = Table::Announcements;
}

impl Subject {
    fn get_symbol(self) -> Option<Symbol> {
        match self {
            Self::Symbol(symbol) => Some(symbol),
            Self::All | Self::Venue => None,
        }
    }

    fn to_key(self) -> u64 {
        match self {
            Self::All => 0,
            Self::Venue => 1,
            Self::Symbol(symbol) => u64::from_be_bytes(symbol.to_bytes()),
        }
    }
}

pub struct Notice {
    pub message_type: u8,
    pub fields: Fields,
    subject: Subject,
    is_normal: bool,
}

impl SessionStore {
    pub(crate) fn declare_notices_unknown(&mut self) {
        self.put_announcement(Subject::All, None);
    }

    fn put_announcement(&mut self, subject: Subject, resumption_reset_count: Option<u32>) {
        self.put_row(
            subject.to_key(),
            &Announcement {
                subject,
                resumption_reset_count,
            },
        );
    }

    /// Returns whether `notice` must be sent, and records it. `has_gap_filled` tells that a sent notice may be lost.
    pub(crate) fn record_notice(&mut self, notice: &Notice, has_gap_filled: bool) -> bool {
        if !notice.is_normal {
            self.put_announcement(notice.subject, None);
            return true;
        }
        let Some(announcement) = self.find_row::<Announcement>(notice.subject.to_key()) else {
            return self
                .find_row::<Announcement>(Subject::All.to_key())
                .is_some();
        };
        let reset_count = Some(self.counters.decisions.reset_count);
        self.put_announcement(notice.subject, reset_count);
        has_gap_filled || announcement.resumption_reset_count != reset_count
    }

    /// Removes the subjects that trade normally. The trader must have received all notices.
    pub(crate) fn forget_resumed_subjects(&mut self) {
        for (key, announcement) in Vec::from_iter(self.iter_rows::<Announcement>(..)) {
            if announcement.subject == Subject::All || announcement.resumption_reset_count.is_some()
            {
                self.remove_row(Table::Announcements, key);
            }
        }
    }

    pub(crate) fn iter_announced_symbols(&self) -> impl Iterator<Item = Symbol> {
        self.iter_rows::<Announcement>(..)
            .filter_map(|(_, announcement)| announcement.subject.get_symbol())
    }
}

#[derive(Default)]
pub struct Notices {
    /// The latest notice of each subject, by its version.
    notices: BTreeMap<u64, Notice>,
    versions: BTreeMap<Subject, u64>,
}

impl Notices {
    /// Returns the version of the latest change, or 0 before the first.
    pub(crate) fn get_version(&self) -> u64 {
        self.notices
            .last_key_value()
            .map_or(0, |(version, _)| *version)
    }

    /// Iterates over the notices that have changed after `known_version`.
    pub(crate) fn iter_notices(&self, known_version: u64) -> impl Iterator<Item = &Notice> {
        self.notices
            .range(known_version + 1..)
            .map(|(_, notice)| notice)
    }

    pub(crate) fn iter_symbols(&self) -> impl Iterator<Item = Symbol> {
        self.versions
            .keys()
            .filter_map(|subject| subject.get_symbol())
    }

    fn find_notice(&self, subject: Subject) -> Option<&Notice> {
        self.notices.get(self.versions.get(&subject)?)
    }

    pub(crate) fn remove_symbol(&mut self, symbol: Symbol) {
        if let Some(version) = self.versions.remove(&Subject::Symbol(symbol)) {
            self.notices.remove(&version);
        }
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
        if self
            .find_notice(subject)
            .is_some_and(|notice| notice.fields.0 == fields.0)
        {
            return;
        }
        let version = self.get_version() + 1;
        if let Some(previous_version) = self.versions.insert(subject, version) {
            self.notices.remove(&previous_version);
        }
        let notice = Notice {
            message_type,
            fields,
            subject,
            is_normal,
        };
        self.notices.insert(version, notice);
    }
}
