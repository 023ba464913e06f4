//! Edits the snapshot of an engine with an order book, and restores it. What restores must snapshot and restore again.
#![no_main]

mod edit;
mod venue;

use std::sync::LazyLock;

use kestrel_engine::Engine;
use kestrel_protocol::state_machine::Mode;

static ORIGINAL: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let engine = venue::execute_operations(&venue::OPERATIONS);
    assert!(engine.get_next_position().0 >= venue::OPERATIONS.trading.len() as u64);
    venue::write_snapshot(&engine)
});

libfuzzer_sys::fuzz_target!(|edits: Vec<edit::Edit>| {
    let mut snapshot = ORIGINAL.clone();
    for edit in edits {
        edit::apply_edit(&mut snapshot, edit);
    }
    if let Ok(engine) = Engine::restore(venue::CLUSTER.clone(), &snapshot, Mode::Final) {
        venue::check_snapshot(&engine);
    }
});
