//! The days of a session. On a new one, the trader's Logon may start the sequences again without ResetSeqNumFlag.
//!
//! No timer resets a sequence. So a wrong clock cannot, and an engine without a schedule keeps its numbers.

use std::collections::BTreeSet;

use kestrel_book::{Date, Schedule, format_timestamp};
use kestrel_protocol::ids::Timestamp;
use serde::{Deserialize, Serialize};

use crate::SessionConfig;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SequenceDay {
    /// The date by the session's schedule, or in UTC if it has none.
    date: Date,
    /// The venue's trading date, if it is known and the session has no schedule.
    trading_date: Option<Date>,
}

impl SequenceDay {
    pub fn is_after(self, other: Self) -> bool {
        let trading_dates = self.trading_date.zip(other.trading_date);
        self.date > other.date || trading_dates.is_some_and(|(left, right)| left > right)
    }

    pub fn differs_from(self, other: Self) -> bool {
        self.is_after(other) || other.is_after(self)
    }
}

pub struct SessionHours {
    pub day: SequenceDay,
    /// When the trader is logged out.
    pub end_time: Option<Timestamp>,
}

/// Returns the hours that contain `now`, or the text of the Logout outside them.
pub fn find_session_hours(
    config: &SessionConfig,
    trading_date: Option<Date>,
    now: Timestamp,
) -> Result<SessionHours, String> {
    let find_day = |schedule: &Schedule| schedule.find_trading_day(&BTreeSet::new(), now);
    let Some(day) = config.schedule.as_ref().map(find_day) else {
        let date = find_day(&Schedule::default()).date;
        return Ok(SessionHours {
            day: SequenceDay { date, trading_date },
            end_time: None,
        });
    };

    if now < day.opens_at {
        return Err(format!(
            "The session opens at {}",
            format_timestamp(day.opens_at)
        ));
    }
    Ok(SessionHours {
        day: SequenceDay {
            date: day.date,
            trading_date: None,
        },
        end_time: Some(day.closes_at),
    })
}
