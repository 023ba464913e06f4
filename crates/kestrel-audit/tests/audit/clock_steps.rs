//! Batch time that steps back after a clock fault.

use kestrel_audit::{ClockStep, Notice};
use kestrel_protocol::batch::BatchKind;
use kestrel_protocol::ids::{Position, Timestamp};

use crate::fixture::Venue;

const DAY_US: u64 = 86_400_000_000;

#[test]
fn step_back_is_reported_and_the_trace_keeps_its_order() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    venue.append_trade();
    venue.timestamp.0 += DAY_US;
    let previous = venue.timestamp;
    venue.append_trade();
    venue.timestamp.0 -= DAY_US;
    let timestamp = venue.timestamp;
    venue.append_trade();
    let expected = [Notice::ClockStep(ClockStep {
        sequence: venue.get_sequence(),
        position: Position(4),
        previous,
        timestamp,
    })];
    venue.append_trade();

    let mut export_notices = Vec::new();
    let options = venue.create_options("day", false);
    let observer = |notice| export_notices.push(notice);
    venue
        .get_record()
        .export_history(&options, observer)
        .unwrap();
    export_notices.retain(|notice| !matches!(notice, Notice::Progress(_)));
    assert_eq!(export_notices, expected);
    assert_eq!(venue.collect_notices("day").1, expected);

    let times =
        [0, DAY_US + 10, DAY_US + 10, DAY_US + 20].map(|time| [time.to_string(), time.to_string()]);
    assert_eq!(venue.read_column("day.orders", "time_us"), times.concat());
    assert_eq!(
        venue.read_column("day.trades", "timestamp_us")[2],
        timestamp.to_string()
    );
}

#[test]
fn timestamp_beyond_the_calendar_is_exported_and_verified() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    venue.timestamp = Timestamp(u64::MAX - 100);
    venue.append_trade();
    venue.timestamp = Timestamp(5);
    venue.append_trade();
    venue.export_history("day", false);

    assert_eq!(venue.collect_notices("day").0.counts.trade_count, 2);
    let expected = ["18446744073709551515us", "1970-01-01T00:00:00.000005Z"];
    assert_eq!(venue.read_column("day.trades", "time_utc"), expected);
}
