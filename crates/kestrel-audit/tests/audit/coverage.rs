//! A file of one trading day holds the whole day, or is refused.

use std::fs;

use kestrel_audit::{AuditError, ExtractOptions, LogInputs, RowFilter, extract_rows};
use kestrel_book::{ClientOrderId, NewOrder, Operation, Quantity, Side, parse_timestamp};
use kestrel_protocol::batch::BatchKind;
use kestrel_protocol::codec;
use kestrel_protocol::ids::RulesVersion;

use crate::fixture::{Venue, assert_error};

pub const FIRST_DATE: &str = "2027-01-07";
pub const SECOND_DATE: &str = "2027-01-08";
const FIRST_CLOSE: &str = "2027-01-08T00:00:00Z";

pub fn select_date(date: &str) -> RowFilter {
    RowFilter {
        trading_date: Some(date.parse().unwrap()),
        ..RowFilter::default()
    }
}

/// Exports three trades as `first`, prunes, and exports a fourth trade as `second`.
fn create_pruned_venue() -> Venue {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    venue.trade_past_checkpoints(1);
    venue.export_and_prune("first");
    venue.append_trade();
    venue.export_history("second", true);
    venue
}

/// Appends empty batches at intervals of 1 s, until just before the first close.
pub fn approach_close(venue: &mut Venue) {
    let close = parse_timestamp(FIRST_CLOSE).unwrap();
    for remaining_us in [2_000_010, 1_000_010, 10] {
        venue.timestamp.0 = close.0 - remaining_us;
        venue.append_batch(Vec::new());
    }
}

fn extract_positions(
    venue: &Venue,
    logs: &str,
    filter: RowFilter,
) -> Result<Vec<String>, AuditError> {
    let mut options = ExtractOptions {
        logs: venue.list_paths(logs),
        filter,
        can_overwrite: true,
        now: Some(venue.timestamp),
        ..ExtractOptions::default()
    };
    options.targets.positions = Some(venue.get_path("positions"));
    extract_rows(&venue.config.cluster, &options, |_| {})?;
    Ok(venue.read_column("positions", "net_quantity"))
}

#[test]
fn export_of_a_partly_pruned_period_is_refused_and_writes_no_file() {
    let venue = create_pruned_venue();
    let mut exports = [(); 3].map(|()| venue.create_options("day", false));
    exports[0].filter = select_date(FIRST_DATE);
    exports[1].filter.start_time = Some(parse_timestamp("2027-01-07T09:00:00Z").unwrap());
    exports[2].targets.csv.positions = Some(venue.get_path("positions"));
    for options in exports {
        let result = venue.get_record().export_history(&options, |_| {});
        assert_error(result, "the logs through batch 3 ");
        assert!(options.targets.iter_paths().all(|path| !path.exists()));
    }
}

#[test]
fn positions_of_a_day_are_refused_if_all_its_trades_precede_an_incremental_export() {
    let venue = create_pruned_venue();
    let mut options = venue.create_options("third", true);
    options.targets.csv.positions = Some(venue.get_path("positions"));
    options.filter = select_date(FIRST_DATE);
    let result = venue.get_record().export_history(&options, |_| {});
    assert_error(result, "would lack rows");
}

#[test]
fn extract_needs_every_log_of_the_day() {
    let mut venue = create_pruned_venue();
    let extract = |venue: &Venue, logs, date| extract_positions(venue, logs, select_date(date));
    assert_error(
        extract(&venue, "second.log", FIRST_DATE),
        "the logs through batch 4 ",
    );
    let result = extract_positions(&venue, "second.log", RowFilter::default());
    assert_error(result, "the logs through batch 4 ");
    assert_eq!(
        extract(&venue, "first.log second.log", FIRST_DATE).unwrap(),
        ["-4000", "4000"]
    );

    venue.append_trade();
    approach_close(&mut venue);
    venue.append_trade();
    venue.export_history("third", true);
    assert_error(
        extract(&venue, "first.log second.log", FIRST_DATE),
        "the logs after batch 5 ",
    );
    assert_eq!(
        extract(&venue, "third.log first.log second.log", FIRST_DATE).unwrap(),
        ["-5000", "5000"]
    );
    assert_eq!(
        extract(&venue, "third.log", SECOND_DATE).unwrap(),
        ["-1000", "1000"]
    );
}

#[test]
fn expiries_at_a_close_belong_to_the_closing_day_in_every_batch() {
    for rules_version in [RulesVersion::V2, RulesVersion::V3, RulesVersion::CURRENT] {
        check_expiries_at_close(rules_version);
    }
}

fn check_expiries_at_close(rules_version: RulesVersion) {
    const DAY_ORDER_COUNT: u64 = 1500;
    let mut venue = Venue::create(BatchKind::Requests(rules_version));
    approach_close(&mut venue);
    venue.timestamp.0 -= 5;
    let sign_order = |id| {
        let price = Some("5".parse().unwrap());
        let mut order = NewOrder::new(
            ClientOrderId(id + 1),
            "ACME".parse().unwrap(),
            Side::Buy,
            price,
            Quantity(1),
        );
        let time_in_force = if id == 0 {
            "gtt:2027-01-08T00:00:01Z"
        } else {
            "day"
        };
        order.time_in_force = time_in_force.parse().unwrap();
        venue.sign_operation(0, &codec::encode(&Operation::New(order)))
    };
    let envelopes = (0..=DAY_ORDER_COUNT).map(sign_order).collect();
    venue.append_batch(envelopes);
    for _ in 0..20 {
        venue.append_batch(Vec::new());
        venue.timestamp.0 += 100_000;
    }

    for (date, expected_count) in [(FIRST_DATE, DAY_ORDER_COUNT), (SECOND_DATE, 1)] {
        let mut options = venue.create_options("day", false);
        options.targets.csv.cancellations = Some(venue.get_path(date));
        options.filter = select_date(date);
        venue.get_record().export_history(&options, |_| {}).unwrap();
        assert_eq!(
            venue.read_column(date, "trading_date"),
            vec![date; expected_count as usize]
        );
    }
    let times = venue.read_column(FIRST_DATE, "timestamp_us");
    assert_ne!(times.first(), times.last());

    // Release 0.2.0 wrote no trading_date, and listed all these rows under the second day.
    let [first, second] =
        [FIRST_DATE, SECOND_DATE].map(|date| fs::read_to_string(venue.get_path(date)).unwrap());
    let lines = first.lines().chain(second.lines().skip(1));
    let released = Vec::from_iter(lines.map(|line| line.rsplit_once(',').unwrap().0));
    fs::write(venue.get_path("released"), released.join("\n")).unwrap();
    for (name, date) in [(FIRST_DATE, FIRST_DATE), ("released", SECOND_DATE)] {
        let inputs = LogInputs {
            logs: venue.list_paths("day.log"),
            cancellations: venue.list_paths(name),
            filter: select_date(date),
            ..LogInputs::default()
        };
        let is_valid = name != "released" || rules_version == RulesVersion::V2;
        assert_eq!(venue.verify_inputs(&inputs).is_ok(), is_valid, "{name}");
    }
}

#[test]
fn export_and_verify_refuse_a_history_that_stops_within_a_past_day() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    venue.append_trade();
    let mut options = venue.create_options("day", false);
    options.filter = select_date(FIRST_DATE);
    let mut inputs = venue.create_inputs("day");
    inputs.filter = select_date(FIRST_DATE);
    venue.get_record().export_history(&options, |_| {}).unwrap();
    venue.verify_inputs(&inputs).unwrap();

    options.now = parse_timestamp(FIRST_CLOSE).ok();
    inputs.now = options.now;
    let result = venue.get_record().export_history(&options, |_| {});
    assert_error(result, "the logs after batch 2 ");
    assert_error(venue.verify_inputs(&inputs), "the logs after batch 2 ");
}

#[test]
fn verify_refuses_positions_from_logs_that_begin_within_their_day() {
    let venue = create_pruned_venue();
    let header = "trading_date,firm,account,symbol,bought_quantity,sold_quantity,net_quantity,bought_value,sold_value";
    let rows = "2027-01-07,0,,ACME,0,1000,-1000,0,10250\n2027-01-07,1,,ACME,1000,0,1000,10250,0";
    fs::write(venue.get_path("positions"), format!("{header}\n{rows}\n")).unwrap();
    let mut inputs = venue.create_inputs("second");
    inputs.positions = Some(venue.get_path("positions"));
    assert_error(venue.verify_inputs(&inputs), "the logs through batch 4 ");
}

#[test]
fn positions_without_a_date_are_refused_if_the_logs_stop_within_a_past_day() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    venue.append_trade();
    venue.export_history("first", true);
    let extract = |venue: &Venue, logs| extract_positions(venue, logs, RowFilter::default());
    assert_eq!(extract(&venue, "first.log").unwrap(), ["-1000", "1000"]);

    venue.append_trade();
    approach_close(&mut venue);
    venue.append_batch(Vec::new());
    venue.export_history("second", true);
    venue.timestamp = parse_timestamp("2027-01-20T00:00:00Z").unwrap();
    assert_error(extract(&venue, "first.log"), "the logs after batch 2 ");
    assert_eq!(
        extract(&venue, "first.log second.log").unwrap(),
        ["-2000", "2000"]
    );
}

#[test]
fn extract_that_cannot_write_or_name_its_last_file_leaves_no_file() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    venue.append_trade();
    venue.export_history("day", false);
    let mut options = ExtractOptions {
        logs: venue.list_paths("day.log"),
        ..ExtractOptions::default()
    };
    options.targets.orders = Some(venue.get_path("orders"));
    for path in ["/dev/full".into(), venue.get_path("trades")] {
        options.targets.trades = Some(path.clone());
        // A directory keeps the file from getting its name.
        let result = extract_rows(&venue.config.cluster, &options, |_| {
            _ = fs::create_dir(&path)
        });
        assert_error(result, "cannot write");
        assert!(!venue.get_path("orders").exists(), "{path:?}");
    }
}

#[test]
#[should_panic(expected = "known issue: a part of the day is accepted as the whole day")]
fn known_issue_logs_that_end_while_clocks_are_ahead_pass_for_the_whole_day() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    venue.append_trade();
    let correct_time = venue.timestamp;
    venue.timestamp = parse_timestamp("2027-01-08T09:00:00Z").unwrap();
    venue.append_trade();
    venue.export_history("first", false);
    venue.timestamp = correct_time;
    venue.append_trade();
    venue.timestamp = parse_timestamp("2027-01-09T09:00:00Z").unwrap();
    venue.append_trade();
    venue.export_history("second", true);

    let extract_day = |logs| extract_positions(&venue, logs, select_date(FIRST_DATE));
    assert_eq!(
        extract_day("first.log second.log").unwrap(),
        ["-2000", "2000"]
    );
    assert!(
        !extract_day("first.log").is_ok_and(|positions| positions == ["-1000", "1000"]),
        "known issue: a part of the day is accepted as the whole day"
    );
}

#[test]
fn verify_names_the_missing_part_of_a_day_of_an_earlier_release() {
    let mut venue = Venue::create(BatchKind::Requests(RulesVersion::V3));
    venue.append_trade();
    venue.export_history("day", false);
    let mut inputs = venue.create_inputs("day");
    inputs.filter = select_date(FIRST_DATE);
    inputs.now = Some(venue.timestamp);
    assert_eq!(venue.verify_inputs(&inputs).unwrap().coverage_problem, None);

    inputs.now = parse_timestamp(FIRST_CLOSE).ok();
    let problem = venue.verify_inputs(&inputs).unwrap().coverage_problem;
    assert!(problem.is_some_and(|text| text.contains("the logs after batch 2 ")));
}
