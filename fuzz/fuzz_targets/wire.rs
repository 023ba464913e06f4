//! Edits a sample message or record, and runs every wire decoder on it.
#![no_main]

#[path = "../../crates/kestrel-protocol/tests/wire/decoders.rs"]
mod decoders;
mod edit;
#[path = "../../crates/kestrel-protocol/tests/wire/samples.rs"]
mod samples;

use std::sync::LazyLock;

static SAMPLES: LazyLock<Vec<(String, Vec<u8>)>> = LazyLock::new(samples::encode_samples);

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<edit::Edit>)| {
    let mut bytes = SAMPLES[usize::from(input.0) % SAMPLES.len()].1.clone();
    input
        .1
        .into_iter()
        .for_each(|edit| edit::apply_edit(&mut bytes, edit));
    decoders::count_accepting_decoders(&bytes);
});
