use std::collections::{HashMap, HashSet};

use kestrel_book::{BookConfiguration, ClientOrderId, EventKind, Price, TimeInForce};
use kestrel_protocol::ids::{ClientId, Position, ReplicaId, RulesVersion, SessionId, Timestamp};
use kestrel_protocol::state_machine::{Authority, Context};

use super::*;
use crate::reference_book::ReferenceBook;

const RESTING_ORDER_COUNT: u64 = 200_000;

/// Returns the preload and the timed requests of one key with 2,500 sessions at its share of the reference rate.
fn generate_requests(
    workload: Workload,
    epoch: u32,
    seconds: u64,
) -> (Vec<ScheduledRequest>, Vec<ScheduledRequest>) {
    let options = GeneratorOptions::new(
        workload,
        7,
        (1, 2500),
        RESTING_ORDER_COUNT,
        seconds * 1_000_000_000,
        &[],
    );
    let mut generator = Generator::new(&options, 0, 9375.0);
    generator
        .list_sessions()
        .into_iter()
        .for_each(|session| generator.set_epoch(session, epoch));
    let preload = std::iter::from_fn(|| generator.take_preload()).collect();
    (
        preload,
        std::iter::from_fn(|| generator.take_timed()).collect(),
    )
}

fn get_share(
    requests: &[ScheduledRequest],
    mut predicate: impl FnMut(&ScheduledRequest) -> bool,
) -> f64 {
    requests.iter().filter(|request| predicate(request)).count() as f64 / requests.len() as f64
}

#[track_caller]
fn assert_near(actual: f64, expected: f64, tolerance: f64) {
    assert!(
        (actual - expected).abs() <= tolerance,
        "expected {expected} within {tolerance}, got {actual}"
    );
}

#[test]
fn reference_flow_has_the_documented_mix() {
    let (_, timed) = generate_requests(Workload::Reference, 1, 20);
    assert_near(timed.len() as f64, 20.0 * 9375.0, 2000.0);
    assert!(timed.is_sorted_by_key(|request| request.time_ns));
    let is_resting = |it: &ScheduledRequest| matches!(it.operation, Operation::New(new) if new.time_in_force == TimeInForce::Gtc);
    assert_near(get_share(&timed, is_resting), 0.45, 0.01);
    assert_near(
        get_share(&timed, |it| {
            matches!(it.operation, Operation::Cancel { .. })
        }),
        0.43,
        0.01,
    );
    assert_near(
        get_share(&timed, |it| matches!(it.operation, Operation::Replace(_))),
        0.10,
        0.01,
    );
    assert_near(get_share(&timed, |it| it.session < 2), 0.6, 0.01);
    let times: HashMap<_, _> = timed
        .iter()
        .map(|it| (it.operation.get_client_order_id(), it.time_ns))
        .collect();
    let quick_cancel_share = get_share(&timed, |it| match it.operation {
        Operation::Cancel {
            original_client_order_id: id,
            ..
        } => times
            .get(&Some(id))
            .is_some_and(|time_ns| it.time_ns - time_ns < 1_000_000),
        _ => false,
    });
    assert_near(quick_cancel_share, 0.19, 0.03);
}

#[test]
fn book_stays_near_its_preloaded_size_and_sweeps_fill_thousands() {
    for workload in [Workload::Reference, Workload::Sweeps] {
        let (preload, timed) = generate_requests(workload, 1, 60);
        let mut book = ReferenceBook::new(BookConfiguration::default());
        let (mut rejected_count, mut fill_count_max) = (0, 0);
        for request in preload.iter().chain(&timed) {
            let context = Context {
                firm: ReplicaId(0),
                rules_version: RulesVersion::CURRENT,
                client: ClientId(0),
                session: SessionId(request.session),
                authority: Authority::Client,
                position: Position(0),
                timestamp: Timestamp(0),
            };
            let mut fill_count = 0;
            let mut count_fill =
                |_, event| fill_count += u32::from(matches!(event, EventKind::Trade(_)));
            rejected_count += usize::from(
                !book
                    .execute(&context, &request.operation, &mut count_fill)
                    .is_accepted(),
            );
            fill_count_max = fill_count_max.max(fill_count);
        }
        let tolerance = if workload == Workload::Sweeps {
            0.2
        } else {
            0.03
        };
        assert_near(
            f64::from(book.get_order_count()) / RESTING_ORDER_COUNT as f64,
            1.0,
            tolerance,
        );
        assert!(
            fill_count_max >= 1000,
            "the largest sweep has {fill_count_max} fills"
        );
        assert!(
            rejected_count < timed.len() / 100,
            "{rejected_count} requests were rejected"
        );
    }
}

#[test]
fn bursts_have_ten_times_the_rate() {
    let (_, timed) = generate_requests(Workload::Bursts, 1, 10);
    let burst_share = get_share(&timed, |it| {
        it.time_ns % BURST_PERIOD_NS >= BURST_PERIOD_NS - BURST_DURATION_NS
    });
    assert_near(burst_share, 200.0 / 1180.0, 0.01);
}

#[test]
fn later_epoch_uses_other_ids_and_the_same_flow() {
    let [first, repeated, second] =
        [1, 1, 2].map(|epoch| generate_requests(Workload::Reference, epoch, 1));
    assert!(first == repeated);
    let requests = || {
        [&first.0, &first.1, &second.0, &second.1]
            .into_iter()
            .flatten()
    };
    let ids: HashSet<_> = requests()
        .map(|request| request.operation.get_client_order_id())
        .collect();
    assert_eq!(ids.len(), requests().count());
}

const TRACE: &str = "\
time_us,session,action,client_order_id,symbol,side,price,quantity,time_in_force,original_client_order_id
20,2,cancel,,,,,,,7
,2,new,7,ACME,buy,10.25,5,gtc,
10,2,replace,8,,,10.5,4,,7
10,1,new,7,ACME,sell,,3,ioc,
";

#[test]
fn trace_is_split_by_key_and_sorted_by_time() {
    let traces = read_trace(TRACE.as_bytes(), 2).unwrap();
    assert!(
        matches!(traces[0].preload[0].operation, Operation::New(new) if new.price == Some(Price(102_500)))
    );
    let timed: Vec<_> = traces[0]
        .timed
        .iter()
        .map(|it| (it.time_ns, it.operation.get_client_order_id()))
        .collect();
    assert_eq!(
        timed,
        [
            (10_000, Some(ClientOrderId(8))),
            (20_000, Some(ClientOrderId(1_000_000_000_000_000_002)))
        ]
    );
    assert!(matches!(traces[1].timed[0].operation, Operation::New(new) if new.price.is_none()));
}

#[test]
fn trace_reads_the_same_as_spreadsheets_save_it() {
    let expected = read_trace(TRACE.as_bytes(), 2).unwrap();
    let variants = [
        format!("\u{feff}{TRACE}"),
        TRACE.to_uppercase(),
        TRACE.replace(',', ";"),
        TRACE.replace(',', "\t"),
        TRACE.replace(',', " , "),
        TRACE.replace('\n', ",note\n"),
        format!("{TRACE}\n,,,\n"),
    ];
    for variant in variants {
        assert_eq!(
            read_trace(variant.as_bytes(), 2).unwrap(),
            expected,
            "{variant}"
        );
    }
}

#[test]
fn trace_errors_name_the_line_and_the_column() {
    let cases = [
        ("10.25", "10.12345", "line 3, column price"),
        ("10.25", "10,25", "line 3"),
        ("cancel", "amend", "line 2, column action"),
        ("20,2", "-1,2", "line 2, column time_us"),
        (
            ",7\n,2",
            ",\n,2",
            "line 2: original_client_order_id is missing",
        ),
        ("side,", "direction,", "column side"),
        ("time_in_force", "tif", "column time_in_force"),
    ];
    for (original, replacement, expected) in cases {
        let error = read_trace(TRACE.replacen(original, replacement, 1).as_bytes(), 2)
            .unwrap_err()
            .to_string();
        assert!(error.contains(expected), "{error}");
    }
}
