//! Batch time that steps back after a clock fault.

use kestrel_audit::{AuditError, ClockStep, Notice, RowFilter};
use kestrel_book::parse_timestamp;
use kestrel_protocol::batch::BatchKind;
use kestrel_protocol::ids::{Position, Timestamp};

use crate::coverage::select_date;
use crate::fixture::{Venue, assert_error};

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

/// Returns a venue that has pruned a trade of 2027-01-10, which it made while its clocks were three days ahead.
fn create_corrected_venue() -> Venue {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    venue.timestamp.0 += 3 * DAY_US;
    venue.append_trade();
    venue.timestamp.0 -= 3 * DAY_US;
    venue.trade_past_checkpoints(2);
    venue.export_and_prune("first");
    venue
}

fn trade_at(venue: &mut Venue, time: &str) {
    venue.timestamp = parse_timestamp(time).unwrap();
    venue.append_trade();
}

fn count_exported_trades(venue: &Venue, filter: RowFilter) -> Result<u64, AuditError> {
    let mut options = venue.create_options("day", false);
    (options.filter, options.can_overwrite) = (filter, true);
    options.targets.csv.positions = Some(venue.get_path("positions"));
    let report = venue.get_record().export_history(&options, |_| {})?;
    Ok(report.counts.trade_count)
}

#[test]
fn only_the_day_that_has_pruned_rows_from_wrong_clocks_is_refused() {
    let mut venue = create_corrected_venue();
    trade_at(&mut venue, "2027-01-08T12:00:00Z");
    trade_at(&mut venue, "2027-01-10T12:00:00Z");
    assert_eq!(
        count_exported_trades(&venue, select_date("2027-01-08")).unwrap(),
        1
    );
    assert_error(
        count_exported_trades(&venue, select_date("2027-01-10")),
        "would lack rows",
    );
}

#[test]
fn period_that_has_pruned_rows_from_wrong_clocks_is_refused() {
    let mut venue = create_corrected_venue();
    trade_at(&mut venue, "2027-01-08T12:00:00Z");
    let mut options = venue.create_options("period", false);
    options.filter.start_time = parse_timestamp("2027-01-08T00:00:00Z").ok();
    assert_error(
        venue.get_record().export_history(&options, |_| {}),
        "would lack rows",
    );

    options.filter.end_time = parse_timestamp("2027-01-09T00:00:00Z").ok();
    let report = venue.get_record().export_history(&options, |_| {}).unwrap();
    assert_eq!(report.counts.trade_count, 1);
}

#[test]
fn cancellations_of_a_day_that_wrong_clocks_have_skipped_are_refused() {
    let mut venue = create_corrected_venue();
    trade_at(&mut venue, "2027-01-08T12:00:00Z");
    let mut options = venue.create_options("day", false);
    options.filter = select_date("2027-01-08");
    options.targets.csv.cancellations = Some(venue.get_path("cancellations"));
    assert_error(
        venue.get_record().export_history(&options, |_| {}),
        "would lack rows",
    );
}

#[test]
fn every_day_of_a_long_clock_fault_is_refused_after_a_prune() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    let correct_time = venue.timestamp;
    let dates = Vec::from_iter((10..30).map(|day| format!("2027-01-{day}")));
    for date in &dates {
        trade_at(&mut venue, &format!("{date}T12:00:00Z"));
    }
    venue.timestamp = correct_time;
    venue.trade_past_checkpoints(2);
    venue.export_and_prune("first");
    for date in &dates {
        assert_error(
            count_exported_trades(&venue, select_date(date)),
            "would lack rows",
        );
    }
    assert_eq!(
        count_exported_trades(&venue, select_date("2027-01-30")).unwrap(),
        0
    );
}
