//! Edits the log, checkpoint and archive files of a data directory, then inspects, reads and recovers it.
//!
//! Storage's checksums are constant under `cfg(fuzzing)`, so the edits reach the decoders behind them.
#![no_main]

mod disk_edit;
mod edit;
#[expect(dead_code, reason = "the tests use the rest of the fixture")]
#[path = "../../crates/kestrel-storage/tests/storage/fixture.rs"]
mod fixture;

use std::sync::LazyLock;

use kestrel_lab::simulator::disk::SimulatedDisk;

static ORIGINAL: LazyLock<SimulatedDisk> = LazyLock::new(|| fixture::create_filled_disk(24));

libfuzzer_sys::fuzz_target!(|edits: Vec<disk_edit::FileEdit>| {
    let disk = SimulatedDisk::new(0);
    disk.restore_image(ORIGINAL.copy_image());
    disk_edit::edit_files(&disk, edits);

    let store = fixture::create_store(&disk, 2);
    store.inspect().ok();
    store.read_final_runs().into_iter().flatten().for_each(drop);
    if let Ok(mut node) = fixture::Node::open(store) {
        node.poll().ok();
    }
});
