//! Freezes the encoding of every message and log record, and feeds mutations of them to the decoders.
//!
//! After a deliberate change, raise `WIRE_VERSION` (for records, storage's `FORMAT_VERSION`) and run this test with
//! `KESTREL_UPDATE_GOLDEN=1`.

mod decoders;
mod samples;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

const GOLDEN_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/wire/golden.txt");

#[test]
fn encodings_match_the_golden_bytes() {
    let format_line = |(name, bytes): (String, Vec<u8>)| format!("{name} {}\n", hex::encode(bytes));
    let actual: String = samples::encode_samples()
        .into_iter()
        .map(format_line)
        .collect();
    if std::env::var_os("KESTREL_UPDATE_GOLDEN").is_some() {
        std::fs::write(GOLDEN_PATH, &actual).unwrap();
    }
    let expected = std::fs::read_to_string(GOLDEN_PATH).unwrap();
    for (actual, expected) in actual.lines().zip(expected.lines()) {
        assert_eq!(
            actual, expected,
            "if the change is intended, run with KESTREL_UPDATE_GOLDEN=1"
        );
    }
    assert_eq!(actual.lines().count(), expected.lines().count());
}

#[test]
fn every_sample_decodes() {
    for (name, bytes) in samples::encode_samples() {
        assert!(decoders::count_accepting_decoders(&bytes) > 0, "{name}");
    }
}

#[test]
fn mutated_samples_are_refused_or_survive_a_round_trip() {
    const MUTATION_COUNT: usize = 100_000;
    let (samples, mut random) = (samples::encode_samples(), StdRng::seed_from_u64(0));
    let mut accepted_count = 0;
    for _ in 0..MUTATION_COUNT {
        let mut bytes = samples.choose(&mut random).unwrap().1.clone();
        let index = random.gen_range(0..bytes.len());
        match random.gen_range(0..5) {
            0 => bytes[index] = random.r#gen(),
            1 => bytes[index] = random.gen_range(0..24),
            2 => bytes.truncate(index),
            // The largest varint, which a decoder must not take as a capacity.
            3 => drop(bytes.splice(index..=index, [0xff; 9].into_iter().chain([1]))),
            _ => drop(bytes.splice(
                index..,
                samples.choose(&mut random).unwrap().1.iter().copied(),
            )),
        }
        accepted_count += usize::from(decoders::count_accepting_decoders(&bytes) > 0);
    }
    assert!(
        (MUTATION_COUNT / 10..MUTATION_COUNT * 9 / 10).contains(&accepted_count),
        "{accepted_count} accepted"
    );
}
