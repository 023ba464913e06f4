//! Damage to the checkpoints that exports begin from costs no batch, and ends with the next prune.

use std::fs;

use kestrel_audit::{CsvTargets, PruneScope};
use kestrel_protocol::batch::BatchKind;

use crate::fixture::{Venue, assert_error};

/// The extension of a file, and a distance from its end: in the snapshot, the manifest, the footer and the proof.
const DAMAGES: [(&str, usize); 4] = [
    ("checkpoint", 500),
    ("checkpoint", 30),
    ("checkpoint", 8),
    ("proof", 30),
];

fn flip_bit(venue: &Venue, directory: &str, (extension, distance): (&str, usize)) {
    let entries = fs::read_dir(venue.get_path("replica-0/data").join(directory)).unwrap();
    let mut paths = entries.map(|entry| entry.unwrap().path());
    let path = paths
        .find(|path| path.extension().unwrap() == extension)
        .unwrap();
    let mut bytes = fs::read(&path).unwrap();
    let offset = bytes.len() - distance;
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
}

fn prune_exported(venue: &Venue) {
    let report = venue.get_record().prune_history(&PruneScope::Exported);
    assert!(report.unwrap().unwrap().removed_file_count > 0);
}

#[test]
fn damaged_base_is_replaced_by_an_export_and_a_prune() {
    for damage in DAMAGES {
        let mut venue = Venue::create(BatchKind::PROPOSED);
        venue.trade_past_checkpoints(1);
        venue.export_history("a", true);
        prune_exported(&venue);
        venue.trade_past_checkpoints(1);
        flip_bit(&venue, "archive", damage);

        let mut options = venue.create_options("b", true);
        assert_error(
            venue.get_record().export_history(&options, |_| {}),
            "without CSV files",
        );
        options.targets.csv = CsvTargets::default();
        let report = venue.get_record().export_history(&options, |_| {}).unwrap();
        assert!(report.warnings.concat().contains("is damaged"));
        assert_error(
            venue.verify_with_logs("b.log", &mut []),
            "add the earlier logs",
        );

        prune_exported(&venue);
        venue.append_trade();
        assert_eq!(venue.export_history("c", true).warnings, [""; 0]);
        let report = venue
            .verify_with_logs("a.log b.log c.log", &mut [])
            .unwrap();
        assert_eq!(report.counts.trade_count, 7);
    }
}

#[test]
fn export_with_a_damaged_pin_begins_at_the_base() {
    for damage in DAMAGES {
        let mut venue = Venue::create(BatchKind::PROPOSED);
        venue.trade_past_checkpoints(1);
        venue.export_history("a", true);
        venue.trade_past_checkpoints(1);
        flip_bit(&venue, "pinned", damage);

        assert_eq!(venue.export_history("b", true).counts.trade_count, 3);
        venue.verify_inputs(&venue.create_inputs("b")).unwrap();
        prune_exported(&venue);
    }
}
