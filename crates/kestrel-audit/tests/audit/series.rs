//! A series of incremental exports verifies file by file, as a whole, and from a state file.

use std::time::Duration;
use std::{fs, thread};

use kestrel_audit::{LogInputs, PruneScope, verify_logs};
use kestrel_protocol::batch::BatchKind;

use crate::fixture::{Venue, assert_error};

const NAMES: [&str; 5] = ["a", "b", "c", "d", "e"];
const TRADE_COUNTS: [u64; 5] = [6, 9, 0, 3, 6];

/// Exports each of [`NAMES`], and prunes after all but the second. The rules change after the first.
fn create_series() -> Venue {
    let mut venue = Venue::create(BatchKind::InitialRequests);
    for (name, trade_count) in NAMES.into_iter().zip(TRADE_COUNTS) {
        venue.trade_past_checkpoints(trade_count as usize / 3);
        let report = venue.export_history(name, true);
        assert_eq!(report.counts.trade_count, trade_count);
        assert_eq!(report.warnings, [""; 0]);
        if name != "b" {
            venue
                .get_record()
                .prune_history(&PruneScope::Exported)
                .unwrap();
        }
        venue.kind = BatchKind::PROPOSED;
    }
    venue
}

fn create_resumed_inputs(venue: &Venue, names: &str) -> LogInputs {
    LogInputs {
        state: Some(venue.get_path("state")),
        ..venue.create_inputs(names)
    }
}

#[test]
fn incremental_exports_hold_each_row_once_and_verify_in_every_way() {
    let venue = create_series();
    let positions = NAMES.map(|name| venue.read_column(&format!("{name}.orders"), "position"));
    assert_eq!(
        positions.concat(),
        (0..48)
            .map(|position| position.to_string())
            .collect::<Vec<_>>()
    );

    let whole = venue
        .verify_inputs(&venue.create_inputs(&NAMES.join(" ")))
        .unwrap();
    assert!(whole.start.is_genesis());
    assert_eq!(whole.counts.trade_count, 24);

    let mut envelope_count = 0;
    let mut end = None;
    for (name, trade_count) in NAMES.into_iter().zip(TRADE_COUNTS) {
        let single = venue.verify_inputs(&venue.create_inputs(name)).unwrap();
        let resumed = venue
            .verify_inputs(&create_resumed_inputs(&venue, name))
            .unwrap();
        assert_eq!(
            [single.counts.trade_count, resumed.counts.trade_count],
            [trade_count; 2]
        );
        assert_eq!(single.row_start, resumed.new_start);
        assert!(resumed.start.is_genesis());
        envelope_count += resumed.envelope_count;
        end = Some(resumed.end);
    }
    assert_eq!(
        (envelope_count, end),
        (whole.envelope_count, Some(whole.end))
    );
}

#[test]
fn logs_are_verified_oldest_first_with_their_csv_files_in_any_order_of_arguments() {
    let venue = create_series();
    let verify = |names| venue.verify_inputs(&venue.create_inputs(names)).unwrap();
    for (names, sorted_names) in [
        ("e d c b a", "a b c d e"),
        ("c e a d b", "a b c d e"),
        ("c b", "b c"),
    ] {
        assert_eq!(verify(names), verify(sorted_names));
    }
}

#[test]
fn omitted_export_is_refused() {
    let venue = create_series();
    assert_error(
        venue.verify_inputs(&venue.create_inputs("a d")),
        "continues only after batch",
    );

    let mut inputs = venue.create_inputs("a b c");
    inputs.trades.swap(1, 2);
    assert_error(venue.verify_inputs(&inputs), "c.trades is missing");
    inputs.trades.pop();
    assert_error(venue.verify_inputs(&inputs), "one for each of the 3 logs");

    venue
        .verify_inputs(&create_resumed_inputs(&venue, "a"))
        .unwrap();
    let state = fs::read(venue.get_path("state")).unwrap();
    assert_error(
        venue.verify_inputs(&create_resumed_inputs(&venue, "d")),
        "continues only after batch",
    );
    fs::copy(venue.get_path("a.trades"), venue.get_path("b.trades")).unwrap();
    assert_error(
        venue.verify_inputs(&create_resumed_inputs(&venue, "b")),
        "line 2 of",
    );
    assert_eq!(fs::read(venue.get_path("state")).unwrap(), state);
}

#[test]
fn altered_byte_of_a_later_log_is_refused_even_where_it_overlaps() {
    let venue = create_series();
    let bytes = fs::read(venue.get_path("d.log")).unwrap();
    let truncations = (0..bytes.len())
        .step_by(97)
        .map(|length| bytes[..length].to_vec());
    let flips = (0..bytes.len()).step_by(11).map(|offset| {
        let mut altered = bytes.clone();
        altered[offset] ^= 1;
        altered
    });
    for (index, altered) in truncations.chain(flips).enumerate() {
        fs::write(venue.get_path("altered"), altered).unwrap();
        for logs in ["altered", "c.log altered"] {
            assert!(
                venue.verify_with_logs(logs, &mut []).is_err(),
                "alteration {index}"
            );
        }
    }
}

#[test]
fn damaged_or_unrelated_state_file_is_refused_and_kept() {
    let venue = create_series();
    let inputs = create_resumed_inputs(&venue, "a");
    venue.verify_inputs(&inputs).unwrap();
    let mut state = fs::read(venue.get_path("state")).unwrap();
    let middle = state.len() / 2;
    state[middle] ^= 1;

    let log = fs::read(venue.get_path("b.log")).unwrap();
    for (content, expected) in [(state, "it is damaged"), (log, "not a state file")] {
        fs::write(venue.get_path("state"), &content).unwrap();
        assert_error(venue.verify_inputs(&inputs), expected);
        assert_eq!(fs::read(venue.get_path("state")).unwrap(), content);
    }
}

#[test]
fn log_that_lies_within_another_adds_and_removes_no_row() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    for name in ["a", "b", "c", "d"] {
        venue.trade_past_checkpoints(1);
        venue.export_history(name, true);
    }
    venue.append_trade();
    venue.export_history("day", false);

    let mut inputs = venue.create_inputs("day");
    for logs in ["b.log day.log", "day.log b.log", "a.log d.log day.log"] {
        inputs.logs = venue.list_paths(logs);
        assert_eq!(venue.verify_inputs(&inputs).unwrap().counts.trade_count, 13);
    }

    venue.restart_history();
    venue.trade_past_checkpoints(1);
    venue.export_history("other-a", false);
    venue.append_trade();
    venue.export_history("other-b", true);
    assert_error(
        venue.verify_with_logs("day.log other-b.log", &mut []),
        "different histories",
    );
}

#[test]
fn incremental_export_is_refused_while_the_replica_is_behind_the_series() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    venue.append_trade();
    venue.export_history("a", true);
    let marker = fs::read(venue.get_path("replica-0/exported.toml")).unwrap();

    venue.restart_history();
    let result = venue
        .get_record()
        .export_history(&venue.create_options("b", true), |_| {});
    assert_error(result, "does not hold yet");
    assert_eq!(
        fs::read(venue.get_path("replica-0/exported.toml")).unwrap(),
        marker
    );
}

#[test]
fn overlapping_exports_hold_each_row_once() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    venue.append_trade();
    let mut second = Some((venue.get_record(), venue.create_options("b", true)));
    let mut second_thread = None;
    let first = venue
        .get_record()
        .export_history(&venue.create_options("a", true), |_| {
            if let Some((record, options)) = second.take() {
                second_thread = Some(thread::spawn(move || {
                    record.export_history(&options, |_| {})
                }));
                thread::sleep(Duration::from_millis(300));
            }
        });
    let reports = [first, second_thread.unwrap().join().unwrap()];
    assert_eq!(
        reports.map(|report| report.unwrap().counts.trade_count),
        [1, 0]
    );
}

#[test]
fn export_that_publishes_only_some_files_lets_no_later_one_repeat_their_rows() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    venue.append_trade();
    let record = venue.get_record();
    // The directory keeps the last file from getting its name.
    let create_obstacle = |_| fs::create_dir_all(venue.get_path("a.trades")).unwrap();
    assert_error(
        record.export_history(&venue.create_options("a", true), create_obstacle),
        "cannot write",
    );

    assert_error(
        record.export_history(&venue.create_options("b", true), |_| {}),
        "a.orders",
    );
    fs::remove_file(venue.get_path("a.orders")).unwrap();
    assert_eq!(venue.export_history("b", true).counts.trade_count, 1);
}

#[test]
fn export_fails_if_a_completed_batch_does_not_reach_the_disk() {
    let venue = Venue::create(BatchKind::PROPOSED);
    let mut options = venue.create_options("a", false);
    options.awaited_sequence = Some(venue.get_sequence().next());
    assert_error(
        venue.get_record().export_history(&options, |_| {}),
        "only through batch 1",
    );
    assert!(options.targets.iter_paths().all(|path| !path.exists()));
}

#[test]
fn overlapping_exports_verify_together_with_their_own_csv_files() {
    let mut venue = Venue::create(BatchKind::InitialRequests);
    venue.trade_past_checkpoints(1);
    venue.export_and_prune("a");
    venue.append_trade();
    assert_eq!(venue.export_history("b", false).counts.trade_count, 2);
    venue.append_trade();
    venue.export_history("c", true);
    let inputs = venue.create_inputs("c b a");
    assert_eq!(venue.verify_inputs(&inputs).unwrap().counts.trade_count, 5);

    // The first row is the repeated one.
    let text = fs::read_to_string(venue.get_path("b.trades")).unwrap();
    let (head, tail) = text.rsplit_once("buy").unwrap();
    for (edited, expected) in [
        (text.replacen("buy", "sell", 1), "line 2 of"),
        (format!("{head}sell{tail}"), "line 3 of"),
    ] {
        fs::write(venue.get_path("b.trades"), edited).unwrap();
        assert_error(venue.verify_inputs(&inputs), expected);
    }
}

#[test]
fn verification_keeps_only_the_current_files_of_a_series_open() {
    const LOG_COUNT: usize = 300;
    let mut venue = Venue::create(BatchKind::PROPOSED);
    venue.append_trade();
    venue.export_history("a", true);
    venue.export_history("b", true);
    let inputs = LogInputs {
        thread_count: Some(1.try_into().unwrap()),
        ..venue.create_inputs(&format!("a{}", " b".repeat(LOG_COUNT)))
    };
    let stem = venue
        .get_path("b.log")
        .canonicalize()
        .unwrap()
        .with_extension("");
    let mut open_counts = Vec::new();
    verify_logs(&venue.config.cluster, &inputs, &mut [], |_| {
        let entries = fs::read_dir("/proc/self/fd").unwrap().flatten();
        let paths = entries.flat_map(|entry| entry.path().read_link());
        open_counts.push(paths.filter(|path| path.with_extension("") == stem).count());
    })
    .unwrap();
    assert!(
        *open_counts.iter().max().unwrap() < LOG_COUNT / 10,
        "{open_counts:?}"
    );
}
