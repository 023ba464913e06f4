//! Dates, trading hours and trading days.
//!
//! The time zone is a POSIX TZ rule that is part of the replicated state, so no replica reads a time zone database.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use jiff::tz::{Offset, TimeZone};
use jiff::{SignedDuration, civil};
use kestrel_protocol::ids::Timestamp;
use serde::{Deserialize, Serialize};

use crate::ParseError;
use crate::values::{define_keywords, serialize_as_text};

/// Holidays that the book keeps. With the rest of [`crate::MarketInfo`] they fit one result.
pub const HOLIDAYS_MAX: usize = 256;
/// The length of [`Schedule::time_zone`], with which a schedule fits one operation.
pub const TIME_ZONE_BYTES_MAX: usize = 64;
const DAY_SECONDS: u32 = 24 * 3600;
const DAY_US: u64 = DAY_SECONDS as u64 * 1_000_000;
/// The largest difference between the two offsets of a zone in the time zone database.
const DAYLIGHT_SHIFT_MAX: SignedDuration = SignedDuration::from_hours(2);
const EPOCH: civil::Date = civil::date(1970, 1, 1);

/// Days since 1970-01-01.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Date(pub u16);

impl Date {
    /// 2149-06-06.
    pub const MAX: Self = Self(u16::MAX);

    pub fn get_weekday(self) -> Weekday {
        Weekday::ALL[self.to_civil().weekday().to_monday_zero_offset() as usize]
    }

    fn to_civil(self) -> civil::Date {
        EPOCH + SignedDuration::from_hours(24 * i64::from(self.0))
    }
}

impl FromStr for Date {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let has_only_date = text.len() <= "1970-01-01".len();
        let date = text.parse::<civil::Date>().ok().filter(|_| has_only_date);
        date.and_then(|date| u16::try_from(date.duration_since(EPOCH).as_hours() / 24).ok())
            .map(Self)
            .ok_or_else(|| ParseError::new("date", text, "YYYY-MM-DD, from 1970 to 2149-06-06"))
    }
}

impl fmt::Display for Date {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.to_civil().to_string())
    }
}

serialize_as_text!(Date, u16);

/// Seconds since midnight on the local clock, through 24:00:00.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TimeOfDay(pub u32);

impl FromStr for TimeOfDay {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let parse_field = |field: &str| {
            let is_valid = field.len() <= 2 && field.bytes().all(|byte| byte.is_ascii_digit());
            field.parse().ok().filter(|value| is_valid && *value < 60)
        };
        let fields: Option<Vec<u32>> = text.split(':').map(parse_field).collect();
        let seconds = match fields.as_deref() {
            Some([hours, minutes]) => Some(3600 * hours + 60 * minutes),
            Some([hours, minutes, seconds]) => Some(3600 * hours + 60 * minutes + seconds),
            _ => None,
        };
        (seconds.filter(|seconds| *seconds <= DAY_SECONDS))
            .map(Self)
            .ok_or_else(|| ParseError::new("time", text, "HH:MM or HH:MM:SS, through 24:00"))
    }
}

impl fmt::Display for TimeOfDay {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let minutes = self.0 / 60;
        write!(
            formatter,
            "{:02}:{:02}:{:02}",
            minutes / 60,
            minutes % 60,
            self.0 % 60
        )
    }
}

serialize_as_text!(TimeOfDay, u32);

define_keywords!(
    /// A day of the week.
    Weekday, "weekday", "mon, tue, wed, thu, fri, sat or sun", {
        Monday = "mon",
        Tuesday = "tue",
        Wednesday = "wed",
        Thursday = "thu",
        Friday = "fri",
        Saturday = "sat",
        Sunday = "sun",
    }
);

/// The weekly trading hours. The default is always open, with days that end at midnight UTC.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Schedule {
    /// A POSIX TZ rule, such as `EST5EDT,M3.2.0,M11.1.0`.
    pub time_zone: String,
    /// If it is not before `close`, a trading day opens on the previous date.
    pub open: TimeOfDay,
    pub close: TimeOfDay,
    /// The days on which a trading day closes.
    pub weekdays: BTreeSet<Weekday>,
}

impl Default for Schedule {
    fn default() -> Self {
        Self {
            time_zone: "UTC0".to_owned(),
            open: TimeOfDay(0),
            close: TimeOfDay(DAY_SECONDS),
            weekdays: Weekday::ALL.into(),
        }
    }
}

/// The hours of one trading date. `closes_at` is the first instant after them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TradingDay {
    pub date: Date,
    pub opens_at: Timestamp,
    pub closes_at: Timestamp,
}

impl Schedule {
    /// Returns the problem of an invalid schedule.
    pub fn validate(&self) -> Result<(), &'static str> {
        if self.time_zone.len() > TIME_ZONE_BYTES_MAX || TimeZone::posix(&self.time_zone).is_err() {
            Err("time_zone must be a POSIX TZ rule of at most 64 bytes")
        } else if self.open.0 >= DAY_SECONDS || !(1..=DAY_SECONDS).contains(&self.close.0) {
            Err("open must be before 24:00, and close after 00:00 and at most 24:00")
        } else if self.weekdays.is_empty() {
            Err("weekdays must not be empty")
        } else {
            Ok(())
        }
    }

    /// Returns the first trading day that closes after `now`. After [`Date::MAX`] only the default schedule is open.
    ///
    /// # Panics
    /// If the schedule is invalid.
    pub fn find_trading_day(&self, holidays: &BTreeSet<Date>, now: Timestamp) -> TradingDay {
        let time_zone = TimeZone::posix(&self.time_zone).expect("the schedule was validated");
        // A time that a change of the clock skips or repeats has the offset from before the change.
        let to_timestamp = |date: Date, seconds: i64| {
            let midnight = date.to_civil().to_datetime(civil::Time::midnight());
            let instant = time_zone.to_timestamp(midnight + SignedDuration::from_secs(seconds));
            let instant = instant.expect("every Date is far from the limits of jiff");
            Timestamp(instant.as_microsecond().max(0) as u64)
        };
        let opens_on_previous_date = self.open >= self.close;
        let open_seconds =
            i64::from(self.open.0) - i64::from(opens_on_previous_date) * i64::from(DAY_SECONDS);

        // An offset from UTC is under 26 hours.
        let first_date = u16::try_from(now.0 / DAY_US)
            .unwrap_or(u16::MAX)
            .saturating_sub(2);
        let mut days = (first_date..=u16::MAX)
            .map(Date)
            .filter(|date| self.weekdays.contains(&date.get_weekday()) && !holidays.contains(date))
            .map(|date| TradingDay {
                date,
                opens_at: to_timestamp(date, open_seconds),
                closes_at: to_timestamp(date, self.close.0.into()),
            });
        days.find(|day| day.closes_at > now).unwrap_or(TradingDay {
            date: Date::MAX,
            opens_at: Timestamp(if *self == Self::default() {
                0
            } else {
                u64::MAX
            }),
            closes_at: Timestamp(u64::MAX),
        })
    }
}

/// Common abbreviations, with their offsets east of UTC in minutes.
const ABBREVIATIONS: [(&[&str], i32); 26] = [
    (&["HST"], -600),
    (&["AKST"], -540),
    (&["PST"], -480),
    (&["MST", "PDT"], -420),
    (&["CST", "MDT"], -360),
    (&["EST", "CDT"], -300),
    (&["AST", "EDT"], -240),
    (&["NST"], -210),
    (&["BRT", "ART"], -180),
    (&["CET", "BST", "WAT"], 60),
    (&["EET", "CEST", "SAST", "CAT", "IST"], 120),
    (&["MSK", "EEST", "EAT", "AST", "TRT"], 180),
    (&["IRST"], 210),
    (&["GST"], 240),
    (&["PKT"], 300),
    (&["IST"], 330),
    (&["NPT"], 345),
    (&["BDT"], 360),
    (&["ICT", "WIB"], 420),
    (&["CST", "HKT", "SGT", "AWST", "MYT", "PHT"], 480),
    (&["JST", "KST"], 540),
    (&["ACST"], 570),
    (&["AEST"], 600),
    (&["AEDT"], 660),
    (&["NZST"], 720),
    (&["NZDT"], 780),
];

/// Refuses a POSIX TZ rule whose author has probably counted its offset eastward, as in `UTC+9` or `EST-5`. It is for
/// new input only: [`Schedule::validate`] decides replicated results, and accepts such rules.
pub fn check_offset_sign(rule: &str) -> Result<(), String> {
    let (name, remainder) = match rule.strip_prefix('<') {
        Some(quoted) => quoted.split_once('>').unwrap_or_default(),
        None => rule.split_at(rule.bytes().take_while(u8::is_ascii_alphabetic).count()),
    };
    let mut offsets =
        remainder.split(|character| !matches!(character, '0'..='9' | '+' | '-' | ':'));
    let standard_rule = format!("STD{}", offsets.next().unwrap_or_default());
    let zone = TimeZone::posix(&standard_rule).map_err(|error| error.to_string())?;
    let offset = zone.to_offset(jiff::Timestamp::UNIX_EPOCH);

    let name = name.to_ascii_uppercase();
    let is_name_of = |seconds: i32| {
        (ABBREVIATIONS.iter())
            .any(|(names, minutes)| names.contains(&&*name) && 60 * minutes == seconds)
    };
    let is_misleading = if name.contains(['+', '-']) {
        name.contains('-') != offset.is_negative()
    } else {
        name.starts_with("UTC")
            || name.starts_with("GMT")
            || is_name_of(-offset.seconds())
            || (remainder.starts_with('+') && !is_name_of(offset.seconds()))
    };
    if is_misleading && offset.seconds() != 0 {
        return Err(format!(
            "{rule} means UTC{offset}, because a POSIX TZ rule counts hours west of Greenwich; \
             for UTC+09 write JST-9 or <+09>-9, and for UTC-05 write EST5 or <-05>5"
        ));
    }
    check_daylight_offset(rule, offset)
}

/// Refuses a rule whose daylight saving time has the wrong sign, as in `EST5EDT-4`.
fn check_daylight_offset(rule: &str, standard_offset: Offset) -> Result<(), String> {
    let zone = TimeZone::posix(rule).map_err(|error| error.to_string())?;
    for transition in zone.following(jiff::Timestamp::UNIX_EPOCH).take(2) {
        let offset = transition.offset();
        if offset.duration_since(standard_offset).abs() > DAYLIGHT_SHIFT_MAX {
            return Err(format!(
                "{rule} changes from UTC{standard_offset} to UTC{offset}, because a POSIX TZ rule counts hours west of \
                 Greenwich; omit the second offset for a change of one hour"
            ));
        }
    }
    Ok(())
}

/// Parses an RFC 3339 time with an offset, such as `2027-01-08T15:00:00Z`.
pub fn parse_timestamp(text: &str) -> Result<Timestamp, ParseError> {
    let instant = text.parse::<jiff::Timestamp>().ok();
    (instant.and_then(|instant| u64::try_from(instant.as_microsecond()).ok()))
        .map(Timestamp)
        .ok_or_else(|| ParseError::new("time", text, "a time like 2027-01-08T15:00:00Z"))
}

/// Returns the RFC 3339 text in UTC. A time after the year 9999 is written as the last one of that range.
pub fn format_timestamp(timestamp: Timestamp) -> String {
    let microseconds = i64::try_from(timestamp.0).unwrap_or(i64::MAX);
    let instant = jiff::Timestamp::from_microsecond(microseconds);
    instant.unwrap_or(jiff::Timestamp::MAX).to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn describe_day(schedule: &Schedule, holidays: &[&str], now: &str) -> String {
        let holidays = holidays.iter().map(|date| date.parse().unwrap()).collect();
        let day = schedule.find_trading_day(&holidays, parse_timestamp(now).unwrap());
        let [opens_at, closes_at] = [day.opens_at, day.closes_at].map(format_timestamp);
        format!("{} {opens_at} {closes_at}", day.date)
    }

    fn create_schedule(time_zone: &str, open: &str, close: &str) -> Schedule {
        Schedule {
            time_zone: time_zone.to_owned(),
            open: open.parse().unwrap(),
            close: close.parse().unwrap(),
            weekdays: Weekday::ALL[..5].iter().copied().collect(),
        }
    }

    #[test]
    fn default_day_ends_at_midnight_utc() {
        let describe = |now| describe_day(&Schedule::default(), &[], now);
        assert_eq!(
            describe("2027-01-09T23:59:59.999999Z"),
            "2027-01-09 2027-01-09T00:00:00Z 2027-01-10T00:00:00Z"
        );
        assert!(describe("2027-01-10T00:00:00Z").starts_with("2027-01-10"));
    }

    #[test]
    fn hours_follow_daylight_saving_time_and_skip_weekends_and_holidays() {
        let schedule = create_schedule("EST5EDT,M3.2.0,M11.1.0", "09:30", "16:00");
        assert_eq!(
            describe_day(&schedule, &[], "2027-03-12T20:59:59Z"),
            "2027-03-12 2027-03-12T14:30:00Z 2027-03-12T21:00:00Z"
        );
        assert_eq!(
            describe_day(&schedule, &["2027-03-15"], "2027-03-12T21:00:00Z"),
            "2027-03-16 2027-03-16T13:30:00Z 2027-03-16T20:00:00Z"
        );
    }

    #[test]
    fn overnight_day_opens_on_the_previous_date() {
        let schedule = create_schedule("NZST-12NZDT,M9.5.0,M4.1.0/3", "18:00", "17:00");
        assert_eq!(
            describe_day(&schedule, &[], "2027-01-08T04:00:00Z"),
            "2027-01-11 2027-01-10T05:00:00Z 2027-01-11T04:00:00Z"
        );
    }

    #[test]
    fn extreme_timestamps_have_a_trading_day() {
        let find_day = |now| Schedule::default().find_trading_day(&BTreeSet::new(), Timestamp(now));
        assert_eq!(find_day(0).date, Date(0));
        assert_eq!(find_day(u64::MAX).date.to_string(), "2149-06-06");
    }

    #[test]
    fn rule_with_a_misleading_sign_is_refused() {
        let misleading = "UTC+9 UTC-5 utc9 GMT+1 UTC+05:30 JST9 EST-5 TOKYO+9 <+09>9 <UTC-5>-5 CET+1CEST,M3.5.0,M10.5.0 \
                          CET-1CEST2,M3.5.0,M10.5.0 EST5EDT-4,M3.2.0,M11.1.0 <UTC9>9 AEDT11 PKT5 HST-10";
        for rule in misleading.split(' ') {
            let message = check_offset_sign(rule).unwrap_err();
            assert!(message.contains("west of Greenwich"), "{message}");
        }
        let plain = "UTC0 UTC+0 JST-9 <+09>-9 <-03>+3 IST-5:30 CST6 CST-8 LOCAL3 EST+5EDT,M3.2.0,M11.1.0 GMT0BST,M3.5.0/1,M10.5.0 \
                     IST-1GMT0,M10.5.0,M3.5.0/1 <+00>0<+02>-2,M3.5.0/1,M10.5.0/3 EST5EDT4,M3.2.0,M11.1.0";
        for rule in plain.split(' ') {
            assert_eq!(check_offset_sign(rule), Ok(()));
        }
    }

    #[test]
    fn invalid_texts_and_schedules_are_refused() {
        assert_eq!("20270108".parse::<Date>(), "2027-01-08".parse());
        for text in ["2027-02-30", "1969-12-31", "2150-01-01", "2027-01-08T10:00"] {
            assert!(text.parse::<Date>().is_err(), "{text}");
        }
        for text in ["9", "24:01", "10:60", "+1:00", "1:2:3:4"] {
            assert!(text.parse::<TimeOfDay>().is_err(), "{text}");
        }
        assert!(
            create_schedule("America/New_York", "09:30", "16:00")
                .validate()
                .is_err()
        );
        assert!(
            create_schedule("UTC0", "24:00", "16:00")
                .validate()
                .is_err()
        );
    }
}
