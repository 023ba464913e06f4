//! Each row belongs to the trading day in which it happened, also if a quorum changes the schedule.

use std::fs;

use kestrel_audit::{AuditError, ExportReport, Notice, verify_logs};
use kestrel_book::{
    ClientOrderId, MarketOperation, NewOrder, Operation, Quantity, Schedule, Side, parse_timestamp,
};
use kestrel_protocol::admin::AdminOperation;
use kestrel_protocol::batch::BatchKind;
use kestrel_protocol::codec;
use kestrel_protocol::envelope::Envelope;
use kestrel_protocol::ids::{ClientId, Epoch, RequestNumber, RulesVersion, SessionId};
use kestrel_protocol::request::{Action, Request};

use crate::coverage::{FIRST_DATE, SECOND_DATE, approach_close, select_date};
use crate::fixture::{Venue, assert_error};

fn sign_change(venue: &Venue, change: MarketOperation) -> Vec<Envelope> {
    let operation = &change.encode();
    venue.sign_approvals(
        1,
        &AdminOperation::Approve {
            round: 0,
            operation,
        },
    )
}

fn sign_emergency_close(venue: &Venue) -> Vec<Envelope> {
    let date = FIRST_DATE.parse().unwrap();
    sign_change(
        venue,
        MarketOperation::SetHoliday {
            date,
            is_holiday: true,
        },
    )
}

/// Appends a batch with a resting order for each of `times_in_force`. Their ids count from 1.
fn append_orders(venue: &mut Venue, times_in_force: &[&str]) {
    let sign_order = |(id, time_in_force): (u64, &&str)| {
        let (symbol, price) = ("ACME".parse().unwrap(), "5".parse().ok());
        let mut order = NewOrder::new(ClientOrderId(id), symbol, Side::Buy, price, Quantity(1));
        order.time_in_force = time_in_force.parse().unwrap();
        venue.sign_operation(2, &codec::encode(&Operation::New(order)))
    };
    let envelopes = (1..).zip(times_in_force).map(sign_order).collect();
    venue.append_batch(envelopes);
}

/// Exports `NAME.cancellations` too.
fn export_day(
    venue: &Venue,
    name: &str,
    date: Option<&str>,
    is_incremental: bool,
) -> Result<ExportReport, AuditError> {
    let mut options = venue.create_options(name, is_incremental);
    options.targets.csv.cancellations = Some(venue.get_path(&format!("{name}.cancellations")));
    options.filter = date.map(select_date).unwrap_or_default();
    venue.get_record().export_history(&options, |_| {})
}

/// Returns the trading date of each expiry, in the order of the ids.
fn list_expiry_dates(venue: &Venue) -> Vec<String> {
    export_day(venue, "all", None, false).unwrap();
    let [ids, dates] = ["client_order_id", "trading_date"]
        .map(|column| venue.read_column("all.cancellations", column));
    let mut rows = Vec::from_iter(ids.iter().map(|id| id.parse::<u64>().unwrap()).zip(dates));
    rows.sort();
    rows.into_iter().map(|(_, date)| date).collect()
}

#[test]
fn trade_before_an_emergency_close_in_its_batch_belongs_to_the_closing_day() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    let mut envelopes = vec![
        venue.sign_order(0, Side::Sell),
        venue.sign_order(1, Side::Buy),
    ];
    envelopes.extend(sign_emergency_close(&venue));
    envelopes.push(venue.sign_order(0, Side::Sell));
    venue.append_batch(envelopes);

    for (date, expected) in [(SECOND_DATE, (1, 0)), (FIRST_DATE, (2, 1))] {
        let counts = export_day(&venue, "day", Some(date), false).unwrap().counts;
        assert_eq!((counts.request_count, counts.trade_count), expected);
    }
    assert_eq!(
        venue.read_column("day.trades", "trading_date"),
        [FIRST_DATE]
    );
}

#[test]
fn expiries_at_an_emergency_close_belong_to_the_closing_day() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    append_orders(&mut venue, &["day", "gtd:2027-01-07"]);
    venue.append_batch(sign_emergency_close(&venue));
    venue.append_batch(Vec::new());
    assert_eq!(list_expiry_dates(&venue), [FIRST_DATE; 2]);
}

#[test]
fn expiries_after_an_outage_over_two_closes_belong_to_their_own_days() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    append_orders(
        &mut venue,
        &[
            "day",
            "gtd:2027-01-08",
            "gtt:2027-01-08T12:00:00Z",
            "gtt:2027-01-09T01:00:00Z",
        ],
    );
    venue.timestamp = parse_timestamp("2027-01-09T02:00:00Z").unwrap();
    venue.append_batch(Vec::new());
    assert_eq!(
        list_expiry_dates(&venue),
        [FIRST_DATE, SECOND_DATE, SECOND_DATE, "2027-01-09"]
    );
}

/// Returns a venue whose last batch is the first after the close, and has removed 64 of 200 day orders.
fn create_closing_venue() -> Venue {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    let mut times_in_force = vec!["gtt:2027-01-08T00:00:00.000005Z"];
    times_in_force.extend(["day"; 200]);
    append_orders(&mut venue, &times_in_force);
    approach_close(&mut venue);
    venue.append_batch(Vec::new());
    venue
}

#[test]
fn order_that_expires_during_the_removal_of_a_close_belongs_to_the_next_day() {
    let mut venue = create_closing_venue();
    venue.append_batch(Vec::new());
    assert_eq!(list_expiry_dates(&venue)[..2], [SECOND_DATE, FIRST_DATE]);
}

#[test]
fn cancellations_of_a_day_are_refused_until_its_last_expiry() {
    let mut venue = create_closing_venue();
    assert_error(
        export_day(&venue, "day", Some(FIRST_DATE), false),
        "would lack rows of the logs after",
    );

    (0..3).for_each(|_| venue.append_batch(Vec::new()));
    let report = export_day(&venue, "day", Some(FIRST_DATE), false).unwrap();
    assert_eq!(report.counts.cancellation_count, 200);
}

#[test]
fn positions_after_a_closed_phase_are_refused_only_if_the_day_has_traded_before_it() {
    // Each change closes the venue at 23:15. The first reopens the same trading day.
    for (open, close, time, is_complete) in [
        ("23:30", "23:50", "2027-01-07T23:40:00Z", false),
        ("09:30", "16:00", "2027-01-08T10:00:00Z", true),
    ] {
        let mut venue = Venue::create(BatchKind::PROPOSED);
        venue.append_trade();
        let schedule = Schedule {
            open: open.parse().unwrap(),
            close: close.parse().unwrap(),
            ..Schedule::default()
        };
        venue.append_batch(sign_change(&venue, MarketOperation::SetSchedule(schedule)));
        venue.export_history("first", true);
        venue.timestamp = parse_timestamp(time).unwrap();
        venue.append_trade();

        let mut options = venue.create_options("second", true);
        options.targets.csv.positions = Some(venue.get_path("positions"));
        let result = venue.get_record().export_history(&options, |_| {});
        if is_complete {
            assert_eq!(result.unwrap().counts.position_count, 2);
        } else {
            assert_error(result, "would lack rows of the logs through");
        }
    }
}

#[test]
fn series_of_cancellations_verifies_with_and_without_trading_dates() {
    let mut venue = Venue::create(BatchKind::Requests(RulesVersion::V2));
    append_orders(&mut venue, &["day"]);
    export_day(&venue, "old", None, true).unwrap();
    let header = fs::read_to_string(venue.get_path("old.cancellations")).unwrap();
    fs::write(
        venue.get_path("old.cancellations"),
        header.replace(",trading_date", ""),
    )
    .unwrap();
    approach_close(&mut venue);
    venue.append_batch(Vec::new());
    export_day(&venue, "new", None, true).unwrap();

    let mut inputs = venue.create_inputs("old new");
    inputs.cancellations = venue.list_paths("old.cancellations new.cancellations");
    assert_eq!(
        venue
            .verify_inputs(&inputs)
            .unwrap()
            .counts
            .cancellation_count,
        1
    );
}

#[test]
fn expiries_of_one_run_pass_through_the_stages_in_parts() {
    const ORDER_COUNT: u64 = 60_000;
    let mut venue = Venue::create(BatchKind::PROPOSED);
    let encode_order = |number| {
        let (symbol, price) = ("ACME".parse().unwrap(), "5".parse().ok());
        let mut order = NewOrder::new(ClientOrderId(number), symbol, Side::Buy, price, Quantity(1));
        order.time_in_force = "day".parse().unwrap();
        codec::encode(&Request {
            session: SessionId(1).into(),
            epoch: Epoch(1),
            number: RequestNumber(number),
            acknowledged_through: RequestNumber(number - 1),
            expiry: None,
            action: Action::Execute(&codec::encode(&Operation::New(order))),
        })
    };
    let requests = Vec::from_iter((1..=ORDER_COUNT).map(encode_order));
    for chunk in requests.chunks(10_000) {
        let bodies = chunk.chunks(200).map(<[_]>::concat);
        venue.append_batch(
            bodies
                .map(|body| venue.sign_envelope(ClientId(0), &body, false))
                .collect(),
        );
    }
    approach_close(&mut venue);
    venue.export_history("open", true);
    venue.append_run(vec![Vec::new(); 1000]);

    // Each part gives one notice of progress. The run's batches together are smaller than one part.
    let mut options = venue.create_options("close", true);
    options.targets.csv.cancellations = Some(venue.get_path("cancellations"));
    let mut notices = Vec::new();
    let report = venue
        .get_record()
        .export_history(&options, |notice| notices.push(notice));
    assert_eq!(report.unwrap().counts.cancellation_count, ORDER_COUNT);
    let is_within_run = |notice: &Notice| matches!(notice, Notice::Progress(progress) if (100..900).contains(&progress.completed));
    assert!(notices.iter().any(is_within_run), "{notices:?}");

    // A verification reports the bytes that it has read, which are equal for the parts of one run.
    notices.clear();
    let inputs = venue.create_inputs("close");
    verify_logs(&venue.config.cluster, &inputs, &mut [], |notice| {
        notices.push(notice)
    })
    .unwrap();
    assert!(
        notices.windows(2).any(|pair| pair[0] == pair[1]),
        "{notices:?}"
    );
}

/// Returns a venue under rules version 3 that has traded, has closed at 23:15 for a day that opens at `open`, and has
/// traded again at `time` after the export `first`.
fn trade_after_earlier_close(open: &str, close: &str, time: &str) -> Venue {
    let mut venue = Venue::create(BatchKind::Requests(RulesVersion::V3));
    venue.append_trade();
    let schedule = Schedule {
        open: open.parse().unwrap(),
        close: close.parse().unwrap(),
        ..Schedule::default()
    };
    venue.append_batch(sign_change(&venue, MarketOperation::SetSchedule(schedule)));
    venue.export_history("first", true);
    venue.timestamp = parse_timestamp(time).unwrap();
    venue.append_trade();
    venue
}

fn export_second_positions(venue: &Venue) -> Result<u64, AuditError> {
    let mut options = venue.create_options("second", true);
    options.targets.csv.positions = Some(venue.get_path("positions"));
    let report = venue.get_record().export_history(&options, |_| {})?;
    Ok(report.counts.position_count)
}

#[test]
fn positions_of_an_earlier_release_are_written_if_the_replay_shows_the_previous_close() {
    let venue = trade_after_earlier_close("09:30", "16:00", "2027-01-08T10:00:00Z");
    assert_eq!(export_second_positions(&venue).unwrap(), 2);

    let venue = trade_after_earlier_close("23:30", "23:50", "2027-01-07T23:40:00Z");
    assert_error(export_second_positions(&venue), "would lack rows");
}

#[test]
#[should_panic(expected = "known issue: a complete day is refused")]
fn known_issue_day_of_an_earlier_release_needs_the_logs_from_the_previous_close() {
    let mut venue = Venue::create(BatchKind::Requests(RulesVersion::V3));
    let schedule = Schedule {
        open: "09:30".parse().unwrap(),
        close: "16:00".parse().unwrap(),
        ..Schedule::default()
    };
    venue.append_batch(sign_change(&venue, MarketOperation::SetSchedule(schedule)));
    venue.trade_past_checkpoints(1);
    venue.export_and_prune("first");
    venue.timestamp = parse_timestamp("2027-01-08T10:00:00Z").unwrap();
    venue.append_trade();
    assert!(
        !matches!(export_second_positions(&venue), Err(AuditError::Refused(_))),
        "known issue: a complete day is refused"
    );
}
