use std::collections::{HashMap, HashSet};

use kestrel_book::{
    BookConfiguration, ClientOrderId, DEPTH_PAGE_LEVELS, EventKind, MASS_CANCEL_ORDERS_MAX,
    ORDER_PAGE_SIZE, OperationResult, Price, TimeInForce,
};
use kestrel_protocol::ids::{ClientId, Position, ReplicaId, RulesVersion, SessionId, Timestamp};
use kestrel_protocol::state_machine::{Authority, Context};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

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

fn get_share<T>(items: &[T], mut predicate: impl FnMut(&T) -> bool) -> f64 {
    items.iter().filter(|item| predicate(item)).count() as f64 / items.len() as f64
}

fn is_resting(request: &ScheduledRequest) -> bool {
    matches!(request.operation, Operation::New(order) if order.price.is_some() && order.time_in_force == TimeInForce::Gtc)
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
    assert_near(get_share(&timed, is_resting), 0.45, 0.01);
    assert_near(
        get_share(&timed, |request| {
            matches!(request.operation, Operation::Cancel { .. })
        }),
        0.43,
        0.01,
    );
    assert_near(
        get_share(&timed, |request| {
            matches!(request.operation, Operation::Replace(_))
        }),
        0.10,
        0.01,
    );
    assert_near(get_share(&timed, |request| request.session < 2), 0.6, 0.01);
    let ages_ns = list_cancel_ages_ns(&timed).into_iter().flatten();
    let quick_cancel_share =
        ages_ns.filter(|age_ns| *age_ns < 1_000_000).count() as f64 / timed.len() as f64;
    assert_near(quick_cancel_share, 0.19, 0.03);
}

/// Executes the requests of one key.
struct Replay {
    book: ReferenceBook,
    rejected_count: usize,
    fill_count_max: u32,
}

impl Replay {
    fn new() -> Self {
        Self {
            book: ReferenceBook::new(BookConfiguration::default()),
            rejected_count: 0,
            fill_count_max: 0,
        }
    }

    fn execute_request(&mut self, request: &ScheduledRequest) -> OperationResult {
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
        let result = self
            .book
            .execute(&context, &request.operation, &mut count_fill);
        self.rejected_count += usize::from(!result.is_accepted());
        self.fill_count_max = self.fill_count_max.max(fill_count);
        result
    }
}

#[test]
fn book_stays_near_its_preloaded_size_and_sweeps_fill_thousands() {
    let cases = [
        (Workload::Reference, 0.03),
        (Workload::Sweeps, 0.2),
        (Workload::OldCancels, 0.03),
        (Workload::HotSymbol, 0.03),
        (Workload::CancelBursts, 0.03),
        (Workload::LongLived, 0.03),
    ];
    for (workload, tolerance) in cases {
        let (preload, timed) = generate_requests(workload, 1, 60);
        let mut replay = Replay::new();
        for request in preload.iter().chain(&timed) {
            replay.execute_request(request);
        }
        let size_ratio = f64::from(replay.book.get_order_count()) / RESTING_ORDER_COUNT as f64;
        assert_near(size_ratio, 1.0, tolerance);
        // In a hot symbol, the first sweeps spend their quantity on the larger orders that were preloaded at the best price.
        let expected_fill_count = if workload == Workload::HotSymbol {
            500
        } else {
            1000
        };
        assert!(
            replay.fill_count_max >= expected_fill_count,
            "{workload:?}: {}",
            replay.fill_count_max
        );
        assert!(
            replay.rejected_count < timed.len() / 100,
            "{workload:?}: {}",
            replay.rejected_count
        );
    }
}

/// Returns the age of the target of each cancel, or `None` for a preloaded one.
fn list_cancel_ages_ns(timed: &[ScheduledRequest]) -> Vec<Option<u64>> {
    let times_ns: HashMap<_, _> = timed
        .iter()
        .map(|request| (request.operation.get_client_order_id(), request.time_ns))
        .collect();
    let get_age_ns = |request: &ScheduledRequest| {
        Some(request.time_ns - times_ns.get(&request.operation.get_target_id())?)
    };
    timed
        .iter()
        .filter(|request| is_cancel(request))
        .map(get_age_ns)
        .collect()
}

fn is_cancel(request: &ScheduledRequest) -> bool {
    matches!(request.operation, Operation::Cancel { .. })
}

#[test]
fn old_cancels_name_orders_of_the_whole_book() {
    let (preload, timed) = generate_requests(Workload::OldCancels, 1, 2);
    let ages_ns = list_cancel_ages_ns(&timed);
    assert!(get_share(&ages_ns, Option::is_none) > 0.95);

    let middle_id = preload[preload.len() / 2].operation.get_client_order_id();
    let targets = Vec::from_iter(
        timed
            .iter()
            .filter_map(|request| request.operation.get_target_id()),
    );
    assert_near(get_share(&targets, |id| Some(*id) < middle_id), 0.5, 0.03);
}

#[test]
fn hot_symbol_has_sixty_percent_of_the_requests() {
    let (preload, timed) = generate_requests(Workload::HotSymbol, 1, 5);
    let mut symbols = HashMap::new();
    let mut find_symbol = |request: &ScheduledRequest| {
        let symbol = match request.operation {
            Operation::New(order) => order.symbol,
            operation => symbols[&operation.get_target_id()],
        };
        symbols.insert(request.operation.get_client_order_id(), symbol);
        symbol
    };
    let all = Vec::from_iter(preload.iter().chain(&timed).map(&mut find_symbol));
    let hot_symbol = "S0000".parse().unwrap();
    assert_near(
        get_share(&all[preload.len()..], |symbol| *symbol == hot_symbol),
        0.6,
        0.015,
    );
}

#[test]
fn cancel_bursts_hold_only_cancels_and_keep_the_mean_rate() {
    let (_, timed) = generate_requests(Workload::CancelBursts, 1, 10);
    assert_near(timed.len() as f64, 10.0 * 9375.0, 1500.0);
    let is_in_burst = |request: &ScheduledRequest| request.time_ns % 250_000_000 > 230_000_000;
    assert_near(get_share(&timed, is_in_burst), 60.0 / 290.0, 0.01);
    assert!(
        timed
            .iter()
            .filter(|request| is_in_burst(request))
            .all(is_cancel)
    );
}

#[test]
fn over_a_third_of_the_long_lived_flow_rests_for_seconds() {
    let (preload, timed) = generate_requests(Workload::LongLived, 1, 90);
    let get_symbol = |request: &ScheduledRequest| match request.operation {
        Operation::New(order) => Some(order.symbol),
        _ => None,
    };
    let symbols: HashSet<_> = preload
        .iter()
        .chain(&timed)
        .filter_map(get_symbol)
        .collect();
    assert_near(symbols.len() as f64, 8000.0, 10.0);

    let order_count = timed.iter().filter_map(get_symbol).count();
    let ages_ns = list_cancel_ages_ns(&timed).into_iter().flatten();
    let count = ages_ns
        .filter(|age_ns| (1_000_000_000..5_100_000_000).contains(age_ns))
        .count();
    assert!(3 * count > order_count, "{count} of {order_count}");
}

#[test]
fn costly_floods_do_their_full_work_and_leave_the_book_unchanged() {
    for workload in [
        Workload::FloodMassCancels,
        Workload::FloodFok,
        Workload::FloodQueries,
    ] {
        let (_, timed) = generate_requests(workload, 1, 1);
        let (earlier, later) = timed.split_at(8300);
        let mut replay = Replay::new();
        for request in earlier.iter().take_while(|request| is_resting(request)) {
            replay.execute_request(request);
        }
        let order_count = replay.book.get_order_count();
        for request in &later[..32] {
            let is_costly = match replay.execute_request(request) {
                OperationResult::Accepted(result) => {
                    result.filled_quantity.0 == 0 && replay.book.get_work_units() > 3900
                }
                OperationResult::MassCanceled { canceled_count, .. } => {
                    canceled_count == 0 && order_count as usize == 8 * MASS_CANCEL_ORDERS_MAX
                }
                OperationResult::Orders { orders, .. } => orders.len() == ORDER_PAGE_SIZE,
                OperationResult::Depth(depth) => {
                    depth.bids.len() + depth.asks.len() == 2 * DEPTH_PAGE_LEVELS
                }
                _ => false,
            };
            assert!(is_costly, "{request:?}");
        }
        assert_eq!(replay.book.get_order_count(), order_count);
    }
}

#[test]
fn each_sweep_of_a_flood_fills_a_whole_queue_despite_refusals() {
    let options = GeneratorOptions::new(Workload::FloodSweeps, 7, (1, 100), 0, 10_000_000_000, &[]);
    let mut generator = Generator::new(&options, 0, 400.0);
    let mut random = SmallRng::seed_from_u64(1);
    let mut replay = Replay::new();
    let mut filled_quantities = Vec::new();
    while let Some(request) = generator.take_timed() {
        if random.gen_bool(0.7) {
            generator.handle_refusal(&request);
            continue;
        }
        let result = replay.execute_request(&request);
        filled_quantities
            .extend((!is_resting(&request)).then(|| result.get_quantities().filled_quantity.0));
    }
    assert_eq!(filled_quantities[..10], [100; 10]);
}

#[test]
fn bursts_have_ten_times_the_rate() {
    let (_, timed) = generate_requests(Workload::Bursts, 1, 10);
    let burst_share = get_share(&timed, |request| {
        request.time_ns % BURST_PERIOD_NS >= BURST_PERIOD_NS - BURST_DURATION_NS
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
        .map(|request| (request.time_ns, request.operation.get_client_order_id()))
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
