//! Edits the log, checkpoint and archive files of a data directory, then inspects, reads and recovers it.
//!
//! Storage's checksums are constant under `cfg(fuzzing)`, so the edits reach the decoders behind them.
#![no_main]

mod edit;
#[expect(dead_code, reason = "the tests use the rest of the fixture")]
#[path = "../../crates/kestrel-storage/tests/storage/fixture.rs"]
mod fixture;

use std::sync::LazyLock;

use kestrel_lab::simulator::disk::SimulatedDisk;
use kestrel_storage::{Disk, OpenMode};

static ORIGINAL: LazyLock<SimulatedDisk> = LazyLock::new(|| fixture::create_filled_disk(24));

libfuzzer_sys::fuzz_target!(|edits: Vec<(u8, edit::Edit)>| {
    let disk = SimulatedDisk::new(0);
    disk.restore_image(ORIGINAL.copy_image());
    let mut files = disk.read_files();
    for (file_index, edit) in edits {
        let index = usize::from(file_index) % files.len();
        let (path, contents) = &mut files[index];
        edit::apply_edit(contents, edit);
        disk.open_file(path, OpenMode::Create)
            .unwrap()
            .write_at(0, contents)
            .unwrap();
    }
    let store = fixture::create_store(&disk, 2);
    store.inspect().ok();
    store.read_final_runs().into_iter().flatten().for_each(drop);
    if let Ok(mut node) = fixture::Node::open(store) {
        node.poll().ok();
    }
});
