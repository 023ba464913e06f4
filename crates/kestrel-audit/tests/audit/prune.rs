//! A prune removes what a durable signed log holds, and nothing else.

use std::fs;
use std::os::fd::AsRawFd;

use kestrel_audit::{AuditError, ExportOptions, ExportTargets, PruneScope};
use kestrel_protocol::batch::BatchKind;
use kestrel_protocol::ids::Sequence;

use crate::fixture::{Venue, assert_error, get_sample_path};

/// Returns the archive's new base.
fn prune_exported(venue: &Venue) -> Result<Option<Sequence>, AuditError> {
    let report = venue.get_record().prune_history(&PruneScope::Exported)?;
    Ok(report.map(|report| report.base_sequence))
}

#[test]
fn prune_drops_the_export_however_many_checkpoints_have_passed() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    let checkpoint = venue.trade_past_checkpoints(2);
    let exported = venue.export_history("first", false).last_sequence;
    venue.trade_past_checkpoints(5);

    let report = venue
        .get_record()
        .prune_history(&PruneScope::Exported)
        .unwrap()
        .unwrap();
    assert_eq!(
        (report.base_sequence, report.removed_file_count),
        (checkpoint, 2)
    );
    assert_eq!(prune_exported(&venue).unwrap(), None);

    assert!(venue.export_history("second", false).after_sequence <= exported);
    let report = venue
        .verify_with_logs("first.log second.log", &mut [])
        .unwrap();
    assert!(report.start.is_genesis());
    assert_eq!(report.counts.trade_count, 21);
}

#[test]
fn only_a_durable_signed_log_permits_a_prune() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    venue.trade_past_checkpoints(2);
    for log in [None, Some("/dev/null".into())] {
        let mut options = venue.create_options("day", false);
        options.targets.log = log;
        venue.get_record().export_history(&options, |_| {}).unwrap();
        assert_error(prune_exported(&venue), "nothing has been exported");
    }
}

#[test]
fn signed_log_in_memory_permits_no_prune() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    venue.trade_past_checkpoints(2);
    let memory_directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let path = memory_directory.path().join("day.log");
    let mut options = venue.create_options("day", false);
    options.targets.log = Some(path.clone());

    let report = venue.get_record().export_history(&options, |_| {}).unwrap();
    assert!(report.warnings[0].contains("not a file of its own on a disk"));
    assert_error(prune_exported(&venue), "nothing has been exported");
    assert_error(
        venue
            .get_record()
            .prune_history(&PruneScope::Logs(vec![path])),
        "not on a disk",
    );
}

#[test]
fn export_that_fails_or_is_interrupted_permits_no_prune() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    let checkpoint = venue.trade_past_checkpoints(1);
    venue.export_history("first", true);
    venue.trade_past_checkpoints(3);

    let mut options = venue.create_options("second", true);
    options.targets.csv.trades = Some("/dev/full".into());
    assert_error(
        venue.get_record().export_history(&options, |_| {}),
        "cannot write /dev/full",
    );
    assert!(!venue.get_path("second.log").exists());

    // A prune during an export sees the files that a kill at that moment would leave.
    let mut bases = Vec::new();
    let options = venue.create_options("third", true);
    let result = venue
        .get_record()
        .export_history(&options, |_| bases.extend(prune_exported(&venue).unwrap()));
    assert_eq!(bases, [checkpoint]);
    assert_eq!(result.unwrap().last_sequence, venue.get_sequence());
    venue
        .verify_inputs(&venue.create_inputs("first third"))
        .unwrap();
}

#[test]
fn export_of_an_abandoned_history_permits_no_prune() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    venue.trade_past_checkpoints(3);
    venue.export_history("abandoned", false);
    venue.restart_history();
    let checkpoint = venue.trade_past_checkpoints(3);

    assert_error(prune_exported(&venue), "that this replica does not hold");
    let scope = PruneScope::Logs(venue.list_paths("abandoned.log"));
    assert_error(venue.get_record().prune_history(&scope), "does not hold");

    let report = venue.export_history("current", true);
    assert_eq!(report.after_sequence, Sequence(0));
    assert!(report.warnings[0].contains("begins a new series"));
    assert_eq!(prune_exported(&venue).unwrap(), Some(checkpoint));
    assert_error(
        venue.verify_with_logs("abandoned.log current.log", &mut []),
        "different histories",
    );
}

#[test]
fn marker_of_the_release_permits_a_prune_only_with_its_log() {
    let mut venue = Venue::create(BatchKind::InitialRequests);
    let checkpoint = venue.trade_past_checkpoints(2);
    venue.export_history("day", false);
    fs::remove_dir_all(venue.get_path("replica-0/data/pinned")).unwrap();
    let marker = format!(
        "version = 1\ncluster_id = \"{}\"\n\n[range]\nafter_sequence = 0\nlast_sequence = {}\n",
        venue.config.cluster.id,
        venue.get_sequence()
    );
    fs::write(venue.get_path("replica-0/exported.toml"), marker).unwrap();
    assert_error(
        prune_exported(&venue),
        "does not say whether the last export was a signed log",
    );

    let record = venue.get_record();
    let scope = PruneScope::Logs(venue.list_paths("day.orders"));
    assert_error(record.prune_history(&scope), "was not written by");
    let report = record.prune_history(&PruneScope::Logs(venue.list_paths("day.log")));
    assert_eq!(report.unwrap().unwrap().base_sequence, checkpoint);
}

#[test]
fn log_that_begins_after_the_archive_permits_no_prune() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    venue.trade_past_checkpoints(2);
    venue.export_history("first", true);
    venue.trade_past_checkpoints(2);
    venue.export_history("second", true);

    let scope = PruneScope::Logs(venue.list_paths("second.log"));
    assert_error(
        venue.get_record().prune_history(&scope),
        "have not been exported",
    );
}

#[test]
fn export_replaces_no_log_that_a_prune_relies_on() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    venue.trade_past_checkpoints(1);
    venue.export_history("day", true);
    let log = fs::read(venue.get_path("day.log")).unwrap();

    let path = Some(venue.get_path("day.log"));
    let mut replacements = [(); 3].map(|()| ExportOptions::default());
    replacements[0].targets.csv.orders.clone_from(&path);
    replacements[1].targets.evidence.clone_from(&path);
    replacements[2].is_incremental = true;
    replacements[2].targets = ExportTargets {
        log: path,
        ..ExportTargets::default()
    };
    for options in replacements {
        assert_error(
            venue.get_record().export_history(&options, |_| {}),
            "--overwrite",
        );
        assert_eq!(fs::read(venue.get_path("day.log")).unwrap(), log);
    }
}

#[test]
fn incremental_export_after_a_discard_begins_a_new_series() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    venue.trade_past_checkpoints(1);
    venue.export_history("first", true);
    let checkpoint = venue.trade_past_checkpoints(1);
    venue.get_record().prune_history(&PruneScope::All).unwrap();

    let report = venue.export_history("second", true);
    assert_eq!(
        (report.after_sequence, report.warnings.len()),
        (checkpoint, 1)
    );
    assert_error(
        venue.verify_with_logs("first.log second.log", &mut []),
        "continues only after",
    );
}

#[test]
fn complete_export_replaces_only_a_log_that_it_contains() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    venue.export_history("day", false);
    venue.append_trade();
    venue.export_history("day", false);
    let log = fs::read(venue.get_path("day.log")).unwrap();
    let other_cluster_log = fs::read(get_sample_path("day.log")).unwrap();

    // The history is first shorter than the log, and then differs from it.
    venue.restart_history();
    for content in [&log, &log, &other_cluster_log] {
        fs::write(venue.get_path("day.log"), content).unwrap();
        let options = venue.create_options("day", false);
        assert_error(
            venue.get_record().export_history(&options, |_| {}),
            "may be the only copy",
        );
        assert_eq!(fs::read(venue.get_path("day.log")).unwrap(), *content);
        venue.append_trade();
    }
}

#[test]
fn export_to_an_open_descriptor_keeps_the_content_of_its_file() {
    let venue = Venue::create(BatchKind::PROPOSED);
    fs::write(venue.get_path("all"), "earlier rows\n").unwrap();
    let file = fs::File::open(venue.get_path("all")).unwrap();
    let mut options = ExportOptions::default();
    options.targets.csv.orders = Some(format!("/dev/fd/{}", file.as_raw_fd()).into());
    venue.get_record().export_history(&options, |_| {}).unwrap();
    let text = fs::read_to_string(venue.get_path("all")).unwrap();
    assert!(text.starts_with("earlier rows\ntime_us"), "{text}");
}

/// Returns a venue whose archive begins after the end of its series, as after the replacement of its disk. Another
/// firm's `peer.log` holds the gap.
fn create_venue_with_gap() -> Venue {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    venue.trade_past_checkpoints(1);
    venue.export_history("first", true);
    let marker_path = venue.get_path("replica-0/exported.toml");
    let marker = fs::read(&marker_path).unwrap();
    venue.trade_past_checkpoints(1);
    venue.export_and_prune("peer");
    fs::write(marker_path, marker).unwrap();
    venue
}

#[test]
fn incremental_export_over_a_gap_is_refused_until_a_new_series_begins() {
    let venue = create_venue_with_gap();
    let result = venue
        .get_record()
        .export_history(&venue.create_options("second", true), |_| {});
    assert_error(result, "batches 5 through 6");
    assert!(venue.export_history("second", false).warnings[0].contains("batches 5 through 6"));
    assert_eq!(venue.export_history("third", true).warnings, [""; 0]);
}

#[test]
fn incremental_export_over_a_gap_is_accepted_after_a_prune_with_the_logs_of_that_gap() {
    let venue = create_venue_with_gap();
    let scope = PruneScope::Logs(venue.list_paths("peer.log"));
    venue.get_record().prune_history(&scope).unwrap();
    venue.export_history("second", true);
    let report = venue.verify_inputs(&venue.create_inputs("first peer second"));
    assert_eq!(report.unwrap().counts.trade_count, 6);
}
