//! Freezes the stored formats with a committed data directory.
//!
//! After a deliberate change, raise `FORMAT_VERSION` and run this test with `KESTREL_UPDATE_GOLDEN=1`.

use std::fs;
use std::path::{Path, PathBuf};

use kestrel_lab::simulator::disk::SimulatedDisk;
use kestrel_protocol::ids::Sequence;
use kestrel_storage::{FORMAT_VERSION, RealDisk, StorageOptions};

use crate::fixture::{
    BATCH_COUNT, Node, Promises, check_final_runs, create_filled_disk, create_options,
    create_store, create_store_with_options,
};

const LAST_SEQUENCE: u64 = 24;

fn get_sample_directory(version: u16) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/sample-data/version-{version}"))
}

fn read_sample_files(version: u16) -> Vec<(String, Vec<u8>)> {
    let root = get_sample_directory(version);
    let directories = fs::read_dir(&root)
        .unwrap()
        .map(|entry| fs::read_dir(entry.unwrap().path()).unwrap());
    let read_file = |path: PathBuf| {
        (
            path.strip_prefix(&root).unwrap().display().to_string(),
            fs::read(path).unwrap(),
        )
    };
    let mut files: Vec<_> = directories
        .flatten()
        .map(|entry| read_file(entry.unwrap().path()))
        .collect();
    files.sort();
    files
}

fn write_files(root: &Path, files: &[(String, Vec<u8>)]) {
    for (path, contents) in files {
        fs::create_dir_all(root.join(path).parent().unwrap()).unwrap();
        fs::write(root.join(path), contents).unwrap();
    }
}

#[test]
fn sample_data_directory_opens_and_matches_what_is_written() {
    // The sample's segments were released by checkpoints only.
    let disk = SimulatedDisk::new(0);
    create_store(&disk, 0).initialize().unwrap();
    let options = StorageOptions {
        retained_log_bytes: u64::MAX,
        ..create_options(1)
    };
    let mut node = Node::open(create_store_with_options(&disk, options)).unwrap();
    node.append_through(LAST_SEQUENCE, &mut Promises::default())
        .unwrap();
    node.shut_down();
    let base = create_store(&disk, 2)
        .prune(Sequence(LAST_SEQUENCE))
        .unwrap()
        .unwrap()
        .base_sequence;
    let written_files = disk.read_files();
    if std::env::var_os("KESTREL_UPDATE_GOLDEN").is_some() {
        fs::remove_dir_all(get_sample_directory(FORMAT_VERSION)).ok();
        write_files(&get_sample_directory(FORMAT_VERSION), &written_files);
    }
    let sample_files = read_sample_files(FORMAT_VERSION);
    assert_eq!(sample_files.len(), written_files.len());
    for (sample, written) in sample_files.iter().zip(&written_files) {
        // Another zstd version may compress differently, so archive files only have to be readable.
        let is_equal =
            sample.0 == written.0 && (sample.1 == written.1 || sample.0.ends_with(".runs"));
        assert!(
            is_equal,
            "{} has changed; if that is intended, run with KESTREL_UPDATE_GOLDEN=1",
            sample.0
        );
    }

    for version in 1..=FORMAT_VERSION {
        let directory = tempfile::tempdir().unwrap();
        write_files(directory.path(), &read_sample_files(version));
        let node = Node::open(create_store(&RealDisk::new(directory.path()), 3)).unwrap();
        assert!(!node.is_fenced());
        assert_eq!(
            (node.get_voted_sequence(), node.get_final_sequence()),
            (LAST_SEQUENCE, LAST_SEQUENCE)
        );
        assert_eq!(
            check_final_runs(&node.store).unwrap(),
            (base.0, LAST_SEQUENCE)
        );
    }
}

#[test]
fn checkpoint_with_many_chunks_is_restored() {
    let node = Node::open(create_store(&create_filled_disk(BATCH_COUNT), 2)).unwrap();
    assert!(!node.is_fenced() && node.opened.report.checkpoint_sequence.0 > BATCH_COUNT - 20);
}
