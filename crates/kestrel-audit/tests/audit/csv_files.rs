//! CSV files that another program has saved verify, or fail with the cause.

use std::fs;

use kestrel_audit::{AuditError, LogInputs, LogReport, verify_logs};
use kestrel_book::{
    ClientOrderId, ClientTag, ExtendedOperation, Operation, Quantity, Replacement, Side,
    TaggedOperation,
};
use kestrel_protocol::batch::BatchKind;
use kestrel_protocol::codec;
use kestrel_protocol::ids::ClientId;
use kestrel_protocol::request::Action;

use crate::fixture::{
    Venue, assert_error, encode_order, encode_request, get_sample_path, load_sample_cluster,
};

/// Returns a venue with two trades, and the text of its orders file.
fn export_orders() -> (Venue, String) {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    venue.append_trade();
    venue.append_trade();
    venue.export_history("day", false);
    let text = fs::read_to_string(venue.get_path("day.orders")).unwrap();
    (venue, text)
}

fn verify_orders(venue: &Venue, content: impl AsRef<[u8]>) -> Result<LogReport, AuditError> {
    fs::write(venue.get_path("day.orders"), content).unwrap();
    venue.verify_inputs(&venue.create_inputs("day"))
}

fn remove_columns(text: &str, names: &[&str]) -> String {
    let header: Vec<_> = text.lines().next().unwrap().split(',').collect();
    let filter_line = |line: &str| {
        let fields = line.split(',').zip(&header);
        let kept = fields.filter(|(_, name)| !names.contains(name));
        kept.map(|(field, _)| field).collect::<Vec<_>>().join(",") + "\n"
    };
    text.lines().map(filter_line).collect()
}

#[test]
fn files_of_the_release_verify() {
    let inputs = LogInputs {
        logs: vec![get_sample_path("day.log")],
        orders: vec![get_sample_path("orders.csv")],
        trades: vec![get_sample_path("trades.csv")],
        ..LogInputs::default()
    };
    let report = verify_logs(&load_sample_cluster(), &inputs, &mut [], |_| {}).unwrap();
    assert_eq!(
        [report.counts.request_count, report.counts.trade_count],
        [5, 2]
    );
}

#[test]
fn other_spellings_of_the_same_rows_verify_and_still_show_an_edit() {
    let (venue, text) = export_orders();
    let convert_to_utf16 = |text: &str| {
        let text = format!("\u{feff}{}", text.replace(',', "\t"));
        text.encode_utf16().flat_map(u16::to_le_bytes).collect()
    };
    let conversions: [fn(&str) -> Vec<u8>; 15] = [
        |text| text.replace("-07T", "-07 ").replace("Z,", "+00:00,").into(),
        |text| {
            text.replace("-07T23", "-07T18")
                .replace("Z,", "-05:00,")
                .into()
        },
        |text| text.replace(",1000,", ",1000.0,").into(),
        |text| text.replace(',', ";").into(),
        |text| text.replace(',', ";").replace("10.2500", "10,25").into(),
        |text| text.replace(',', "\t").into(),
        convert_to_utf16,
        |text| format!("\u{feff}{text}").into(),
        |text| text.replace('\n', "\r\n").into(),
        |text| text.replace('\n', "\r").into(),
        |text| text.to_uppercase().into(),
        |text| format!("\n,,\n{}", text.replace('\n', "\n\n , ,\n")).into(),
        |text| text.replace('\n', ",,\n").into(),
        |text| text.trim_end().into(),
        |text| remove_columns(text, &["timestamp_us", "client_order_id"]).into(),
    ];

    let (head, tail) = text.rsplit_once("buy").unwrap();
    let edited = format!("{head}sell{tail}");
    for (index, convert) in conversions.into_iter().enumerate() {
        let result = verify_orders(&venue, convert(&text));
        assert!(result.is_ok(), "conversion {index}: {result:?}");
        // One conversion puts two blank lines before each of the five lines.
        let line = if convert(&text).starts_with(b"\n") {
            15
        } else {
            5
        };
        assert_error(
            verify_orders(&venue, convert(&edited)),
            &format!("position 3: line {line} of"),
        );
    }
}

#[test]
fn mismatch_names_its_line_after_blank_lines_with_any_line_ending() {
    let (venue, text) = export_orders();
    let lines = Vec::from_iter(text.lines());
    let edited = lines[4].replace("buy", "sell");
    let multiline = lines[4].replace("buy", "\"b\nuy\"");
    for ending in ["\n", "\r\n", "\r"] {
        for (tail, expected) in [
            (&["", lines[3], "", "", &edited][..], "line 8 of"),
            (&["", lines[3], "", "", &edited, "", ""], "line 8 of"),
            (&[lines[3], "", &multiline, ""], "line 6 of"),
            (&["", lines[3], "", ""], "line 6 of"),
            (&[lines[3], lines[4], "", &edited], "line 7 of"),
        ] {
            assert_error(
                verify_orders(&venue, [&lines[..3], tail].concat().join(ending)),
                expected,
            );
        }
    }
}

#[test]
fn change_that_loses_or_obscures_a_value_fails_with_its_cause() {
    let (venue, text) = export_orders();
    let edit = |from: &str, to: &str| text.replacen(from, to, 1);
    for (content, expected) in [
        (
            edit(",1234567890123451", ",1234567890123450"),
            "or delete it and keep client_order_id_text",
        ),
        (
            edit(",1799363747142642", ",1799363747142640"),
            "rounds a number to 15 digits",
        ),
        (
            edit(",1799363747142642", ",1.79936E+15"),
            "or delete it and keep time_utc",
        ),
        (
            edit("10.2500", "\"10,250\""),
            "Save prices with a decimal point",
        ),
        (edit(",1000,", ",\"1,000\","), "without separators"),
        (
            edit("ACME", "acme"),
            "Letter case and spaces are part of a symbol",
        ),
        (
            edit("#1234567890123451", "#1234567890123452"),
            "has client_order_id_text",
        ),
        (
            edit(
                "Z,#1234567890123451,,0,,,",
                "Z,#1234567890123451,,0,,,,note",
            ),
            "outside the columns",
        ),
        (edit("Z,", "+01:00,"), "has time_utc"),
        (
            edit("options", "options,note"),
            "added or repeated column \"note\"",
        ),
        (
            format!("Orders of today\n{text}"),
            "must be a header with the column time_us",
        ),
        (
            remove_columns(&text, &["timestamp_us", "time_utc"]),
            "column timestamp_us",
        ),
        (text.clone() + &"x".repeat(2 << 20), "is longer than"),
        (String::new(), "it is empty"),
    ] {
        assert_error(verify_orders(&venue, content), expected);
    }

    let error = verify_orders(&venue, edit(",1234567890123451", ",2234567890123450"));
    assert!(!error.unwrap_err().to_string().contains("spreadsheet"));
}

#[test]
fn export_of_many_slices_verifies_and_an_edit_of_its_last_row_does_not() {
    const BATCH_COUNT: u64 = 30;
    const BATCH_LENGTH: u64 = 100;
    let mut venue = Venue::create(BatchKind::PROPOSED);
    for _ in 0..BATCH_COUNT {
        let envelopes = (0..BATCH_LENGTH)
            .map(|_| venue.sign_order(0, Side::Sell))
            .collect();
        venue.append_batch(envelopes);
    }
    venue.export_history("day", false);
    let text = fs::read_to_string(venue.get_path("day.orders")).unwrap();
    assert!(text.len() > 400_000);
    let row_count = BATCH_COUNT * BATCH_LENGTH;
    assert_eq!(
        verify_orders(&venue, &text).unwrap().counts.request_count,
        row_count
    );

    let (head, tail) = text.rsplit_once("sell").unwrap();
    verify_orders(&venue, format!("{head}SELL{tail}")).unwrap();
    let expected = format!("position {}: line {} of", row_count - 1, row_count + 1);
    assert_error(verify_orders(&venue, format!("{head}buy{tail}")), &expected);
}

/// Exports a tagged sell order of client 2 that trades 1000 of 3000, two replaces of it, and a cancel.
fn export_tagged_flow(kind: BatchKind) -> Venue {
    let mut venue = Venue::create(kind);
    let id = ClientOrderId(1);
    let create_replace = |quantity| {
        Operation::Replace(Replacement {
            client_order_id: id,
            original_client_order_id: id,
            price: "10.25".parse().unwrap(),
            quantity: Quantity(quantity),
            includes_fills: true,
        })
    };
    let cancel = Operation::Cancel {
        client_order_id: id,
        original_client_order_id: id,
    };
    let entry = codec::decode(&encode_order(id.0, Side::Sell, "10.25")).unwrap();

    for (number, operation) in (1..).zip([entry, create_replace(3000), create_replace(600), cancel])
    {
        let tagged = ExtendedOperation::Tagged(TaggedOperation {
            term: 0,
            operation,
            replaces_as_post_only: number == 2,
            tag: ClientTag::default(),
        });
        let body = encode_request(number, Action::Execute(&tagged.encode()));
        let mut envelopes = vec![venue.sign_envelope(ClientId(2), &body, false)];
        envelopes.extend((number == 2).then(|| venue.sign_order(1, Side::Buy)));
        venue.append_batch(envelopes);
    }
    venue.export_history("day", false);
    venue
}

#[test]
fn tagged_operations_have_rows_under_the_rules_that_know_them() {
    let venue = export_tagged_flow(BatchKind::PROPOSED);
    let read_column = |column| venue.read_column("day.orders", column);
    assert_eq!(
        read_column("action"),
        ["new", "replace", "new", "replace", "cancel"]
    );
    assert_eq!(read_column("quantity"), ["1000", "3000", "1000", "600", ""]);
    assert_eq!(
        read_column("options"),
        ["", "post-only", "", "includes-fills", ""]
    );
    assert_eq!(
        read_column("reject_reason"),
        ["", "", "", "", "unknown_order"]
    );

    let venue = export_tagged_flow(BatchKind::InitialRequests);
    assert_eq!(venue.read_column("day.orders", "client"), ["1"]);
}
