//! The record has what a firm needs to reconcile it with its own: ids, labels, expiries, filters and positions.

use std::fs;

use kestrel_audit::{CsvTargets, ExtractOptions, LogInputs, RowCounts, RowFilter, extract_rows};
use kestrel_book::{
    ClientOrderId, ExtendedOperation, NewOrder, Operation, OrderLabels, Quantity, Side,
    TaggedOperation, TimeInForce, parse_timestamp,
};
use kestrel_protocol::batch::BatchKind;
use kestrel_protocol::codec;
use kestrel_protocol::ids::ReplicaId;

use crate::fixture::{Venue, assert_error, get_sample_path, load_sample_cluster};

const SECOND_DAY_START: &str = "2027-01-08T00:00:00Z";
const TABLE_NAMES: [&str; 4] = ["orders", "trades", "cancellations", "positions"];

fn create_order(id: u64, symbol: &str, side: Side, quantity: u64, price: &str) -> NewOrder {
    let symbol = symbol.parse().unwrap();
    let price = Some(price.parse().unwrap());
    NewOrder::new(ClientOrderId(id), symbol, side, price, Quantity(quantity))
}

pub fn encode_labeled(order: NewOrder, cl_ord_id: &[u8], account: &[u8]) -> Vec<u8> {
    let tagged = TaggedOperation {
        term: 0,
        operation: Operation::New(order),
        replaces_as_post_only: false,
        tag: OrderLabels { cl_ord_id, account }.to_tag().unwrap(),
    };
    ExtendedOperation::Tagged(tagged).encode()
}

fn append_requests(venue: &mut Venue, requests: &[(u32, Vec<u8>)]) {
    let sign = |(client, operation): &(u32, Vec<u8>)| venue.sign_operation(*client, operation);
    let envelopes = requests.iter().map(sign).collect();
    venue.append_batch(envelopes);
}

/// Client `n` belongs to firm `n`. On the first day, firm 1 buys from the other two.
fn trade_first_day(venue: &mut Venue) {
    let short_sale = NewOrder {
        is_short_sale: true,
        ..create_order(1, "ACME", Side::Sell, 10, "5")
    };
    let day_order = NewOrder {
        time_in_force: TimeInForce::Day,
        ..create_order(1, "ACME", Side::Sell, 30, "6")
    };
    let dated_order = NewOrder {
        time_in_force: "gtd:2027-02-01".parse().unwrap(),
        ..create_order(2, "GLOBEX", Side::Buy, 7, "2")
    };
    let purchase = create_order(1, "ACME", Side::Buy, 25, "6");
    let requests = [
        (0, encode_labeled(short_sale, b"s1", b"HEDGE")),
        (2, encode_labeled(day_order, b"d1", b"")),
        (0, codec::encode(&Operation::New(dated_order))),
        (1, encode_labeled(purchase, b"b1", b"FUND")),
    ];
    append_requests(venue, &requests);
}

/// The day order expires. Firm 0 buys from firm 1, and cancels its remainder.
fn trade_second_day(venue: &mut Venue) {
    venue.timestamp = parse_timestamp(SECOND_DAY_START).unwrap();
    let sale = create_order(2, "GLOBEX", Side::Sell, 4, "2");
    let cancel = Operation::Cancel {
        client_order_id: ClientOrderId(3),
        original_client_order_id: ClientOrderId(2),
    };
    append_requests(venue, &[(1, encode_labeled(sale, b"b2", b"FUND"))]);
    append_requests(venue, &[(0, codec::encode(&cancel))]);
}

fn create_venue() -> Venue {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    trade_first_day(&mut venue);
    trade_second_day(&mut venue);
    venue
}

fn create_targets(venue: &Venue, name: &str) -> CsvTargets {
    let [orders, trades, cancellations, positions] =
        TABLE_NAMES.map(|table| Some(venue.get_path(&format!("{name}.{table}"))));
    CsvTargets {
        orders,
        trades,
        cancellations,
        positions,
    }
}

fn create_inputs(venue: &Venue, name: &str, filter: &RowFilter) -> LogInputs {
    let targets = create_targets(venue, name);
    LogInputs {
        cancellations: targets.cancellations.into_iter().collect(),
        positions: targets.positions,
        filter: filter.clone(),
        ..venue.create_inputs(name)
    }
}

/// Exports all tables as `day`, and checks that they verify.
fn export_rows(venue: &Venue, filter: &RowFilter) -> RowCounts {
    let mut options = venue.create_options("day", false);
    options.targets.csv = create_targets(venue, "day");
    options.filter = filter.clone();
    let export = venue.get_record().export_history(&options, |_| {}).unwrap();

    let report = venue.verify_inputs(&create_inputs(venue, "day", filter));
    assert_eq!(report.unwrap().counts, export.counts);
    export.counts
}

/// Returns each row's values of the space-separated `columns`, joined with commas.
fn read_rows(venue: &Venue, file_name: &str, columns: &str) -> Vec<String> {
    let columns: Vec<_> = (columns.split(' '))
        .map(|column| venue.read_column(file_name, column))
        .collect();
    let join_row = |index: usize| {
        let fields: Vec<_> = columns.iter().map(|column| &column[index][..]).collect();
        fields.join(",")
    };
    (0..columns[0].len()).map(join_row).collect()
}

fn read_text(venue: &Venue, name: &str) -> String {
    fs::read_to_string(venue.get_path(name)).unwrap()
}

#[test]
fn rows_have_trade_ids_labels_short_sales_and_expiries() {
    let venue = create_venue();
    export_rows(&venue, &RowFilter::default());

    let columns = "firm cl_ord_id account short_sale time_in_force symbol";
    assert_eq!(
        read_rows(&venue, "day.orders", columns),
        [
            "0,s1,HEDGE,short,gtc,ACME",
            "2,d1,,,day,ACME",
            "0,,,,gtd:2027-02-01,GLOBEX",
            "1,b1,FUND,,gtc,ACME",
            "1,b2,FUND,,gtc,GLOBEX",
            "0,,,,,GLOBEX",
        ]
    );
    let columns = "trade_id trading_date taker_firm taker_cl_ord_id taker_account \
                   maker_firm maker_cl_ord_id maker_account short_sale";
    assert_eq!(
        read_rows(&venue, "day.trades", columns),
        [
            "T3-1,2027-01-07,1,b1,FUND,0,s1,HEDGE,short",
            "T3-2,2027-01-07,1,b1,FUND,2,d1,,",
            "T4-1,2027-01-08,1,b2,FUND,0,,,",
        ]
    );
    let columns = "reason firm cl_ord_id canceled_quantity cumulative_quantity";
    assert_eq!(
        read_rows(&venue, "day.cancellations", columns),
        ["expired,2,d1,15,15"]
    );
}

#[test]
fn cancel_after_an_expiry_in_its_batch_names_its_own_symbol() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    trade_first_day(&mut venue);
    venue.timestamp = parse_timestamp(SECOND_DAY_START).unwrap();
    let cancel = Operation::Cancel {
        client_order_id: ClientOrderId(3),
        original_client_order_id: ClientOrderId(2),
    };
    append_requests(&mut venue, &[(0, codec::encode(&cancel))]);

    assert_eq!(
        export_rows(&venue, &RowFilter::default()).cancellation_count,
        1
    );
    let rows = read_rows(&venue, "day.orders", "action symbol side");
    assert_eq!(rows.last().unwrap(), "cancel,GLOBEX,buy");
}

#[test]
fn cancel_after_more_expiries_than_its_batch_removes_names_its_own_symbol() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    trade_first_day(&mut venue);
    for first_id in (100..1200).step_by(100) {
        let requests = (first_id..first_id + 100).map(|id| {
            let order = NewOrder {
                time_in_force: TimeInForce::Day,
                ..create_order(id, "ACME", Side::Sell, 1, "9")
            };
            (2, codec::encode(&Operation::New(order)))
        });
        append_requests(&mut venue, &Vec::from_iter(requests));
    }
    venue.timestamp = parse_timestamp(SECOND_DAY_START).unwrap();
    let cancel = Operation::Cancel {
        client_order_id: ClientOrderId(3),
        original_client_order_id: ClientOrderId(2),
    };
    append_requests(&mut venue, &[(0, codec::encode(&cancel))]);

    export_rows(&venue, &RowFilter::default());
    let rows = read_rows(&venue, "day.orders", "action symbol side");
    assert_eq!(rows.last().unwrap(), "cancel,GLOBEX,buy");
}

#[test]
fn positions_sum_each_day_and_an_edit_is_found() {
    let venue = create_venue();
    export_rows(&venue, &RowFilter::default());
    let text = read_text(&venue, "day.positions");
    assert_eq!(
        text,
        "trading_date,firm,account,symbol,bought_quantity,sold_quantity,net_quantity,bought_value,sold_value\n\
         2027-01-07,0,HEDGE,ACME,0,10,-10,0.0000,50.0000\n\
         2027-01-07,1,FUND,ACME,25,0,25,140.0000,0.0000\n\
         2027-01-07,2,,ACME,0,15,-15,0.0000,90.0000\n\
         2027-01-08,0,,GLOBEX,4,0,4,8.0000,0.0000\n\
         2027-01-08,1,FUND,GLOBEX,0,4,-4,0.0000,8.0000\n"
    );

    let inputs = create_inputs(&venue, "day", &RowFilter::default());
    for (name, old, new, expected) in [
        ("day.positions", ",-15,", ",15,", "has net_quantity \"15\""),
        ("day.cancellations", "expired", "firm", "has reason"),
        ("day.trades", "HEDGE", "hedge", "has maker_account"),
    ] {
        let original = read_text(&venue, name);
        fs::write(venue.get_path(name), original.replace(old, new)).unwrap();
        assert_error(venue.verify_inputs(&inputs), expected);
        fs::write(venue.get_path(name), original).unwrap();
    }
}

#[test]
fn export_of_one_firm_shows_nothing_of_its_counterparties() {
    let venue = create_venue();
    let filter = RowFilter {
        firm: Some(ReplicaId(1)),
        ..RowFilter::default()
    };
    export_rows(&venue, &filter);

    assert_eq!(read_rows(&venue, "day.orders", "cl_ord_id"), ["b1", "b2"]);
    let columns = "trade_id maker_firm maker_client maker_session maker_id maker_id_text \
                   maker_cl_ord_id maker_account short_sale";
    assert_eq!(
        read_rows(&venue, "day.trades", columns),
        ["T3-1,,,,,,,,", "T3-2,,,,,,,,", "T4-1,,,,,,,,"]
    );
    assert_eq!(read_rows(&venue, "day.positions", "firm"), ["1", "1"]);
    assert!(read_rows(&venue, "day.cancellations", "firm").is_empty());

    let unfiltered = create_inputs(&venue, "day", &RowFilter::default());
    assert_error(venue.verify_inputs(&unfiltered), "line 2");
}

#[test]
fn symbol_time_and_date_select_rows() {
    let venue = create_venue();
    let midnight = Some(parse_timestamp(SECOND_DAY_START).unwrap());
    let mut filters: [RowFilter; 4] = Default::default();
    filters[0].symbols = vec!["GLOBEX".parse().unwrap()];
    filters[1].start_time = midnight;
    filters[2].end_time = midnight;
    filters[3].trading_date = Some("2027-01-08".parse().unwrap());

    let expected_counts = [[3, 1, 0, 2], [2, 1, 1, 2], [4, 2, 0, 3], [2, 1, 0, 2]];
    for (filter, expected) in filters.iter().zip(expected_counts) {
        let counts = export_rows(&venue, filter);
        let actual = [
            counts.request_count,
            counts.trade_count,
            counts.cancellation_count,
            counts.position_count,
        ];
        assert_eq!(actual, expected, "{filter:?}");
        assert_eq!(venue.read_column("day.orders", "time_us")[0], "0");
    }
}

#[test]
fn labels_stay_text() {
    let cases: [(&[u8], &str); 6] = [
        (b"=1+2", "'=1+2"),
        (b"a,\"b\";c d", "a,\"b\";c d"),
        (b"line\r\nbreak\t", r"line\x0d\x0abreak\x09"),
        (br"\x0d", r"\x5cx0d"),
        (b"Z\xfcrich", r"Z\xfcrich"),
        ("Zürich".as_bytes(), "Zürich"),
    ];
    let mut venue = Venue::create(BatchKind::PROPOSED);
    for (id, (label, _)) in (1..).zip(cases) {
        let order = create_order(id, "ACME", Side::Buy, 1, "1");
        append_requests(&mut venue, &[(0, encode_labeled(order, label, label))]);
    }
    export_rows(&venue, &RowFilter::default());

    for column in ["cl_ord_id", "account"] {
        let fields = venue.read_column("day.orders", column);
        assert_eq!(fields, cases.map(|(_, field)| field));
    }
}

#[test]
fn extraction_from_a_series_equals_one_export_and_replaces_no_log() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    trade_first_day(&mut venue);
    venue.export_history("first", true);
    trade_second_day(&mut venue);
    venue.export_history("second", true);
    export_rows(&venue, &RowFilter::default());

    let mut options = ExtractOptions {
        logs: venue.list_paths("first.log second.log"),
        now: Some(venue.timestamp),
        targets: create_targets(&venue, "copy"),
        ..ExtractOptions::default()
    };
    let extract = |options: &ExtractOptions| extract_rows(&venue.config.cluster, options, |_| {});
    extract(&options).unwrap();
    for table in TABLE_NAMES {
        let [copy, day] = ["copy", "day"].map(|name| read_text(&venue, &format!("{name}.{table}")));
        assert_eq!(copy, day);
    }

    assert_error(extract(&options), "exists; use another name or --overwrite");
    options.can_overwrite = true;
    options.targets.trades = Some(venue.get_path("first.log"));
    assert_error(extract(&options), "is a signed log");
}

#[test]
fn altered_log_gives_no_file() {
    let venue = create_venue();
    venue.export_history("day", false);
    let mut log = fs::read(venue.get_path("day.log")).unwrap();
    let offset = log.windows(4).rposition(|bytes| bytes == b"FUND").unwrap();
    log[offset] = b'R';
    fs::write(venue.get_path("day.log"), log).unwrap();

    let options = ExtractOptions {
        logs: venue.list_paths("day.log"),
        targets: create_targets(&venue, "copy"),
        ..ExtractOptions::default()
    };
    let result = extract_rows(&venue.config.cluster, &options, |_| {});
    assert_error(result, "altered");
    assert!(options.targets.iter_paths().all(|path| !path.exists()));
}

#[test]
fn trades_of_the_first_rules_get_ids_and_dates() {
    let venue = Venue::create(BatchKind::PROPOSED);
    let options = ExtractOptions {
        logs: vec![get_sample_path("day.log")],
        targets: create_targets(&venue, "old"),
        now: kestrel_book::parse_timestamp("2027-01-07T23:30:00Z").ok(),
        ..ExtractOptions::default()
    };
    extract_rows(&load_sample_cluster(), &options, |_| {}).unwrap();

    let rows = read_rows(&venue, "old.trades", "trade_id trading_date");
    let expected: Vec<_> = (venue.read_column("old.trades", "position").iter())
        .zip(venue.read_column("old.trades", "time_utc"))
        .map(|(position, time)| format!("T{position}-1,{}", &time[..10]))
        .collect();
    assert_eq!((rows.len(), rows), (2, expected));
}
