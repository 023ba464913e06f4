//! Rules version 1 is frozen: signed history must replay to the same bytes.

use super::*;

/// Computed by release 0.1.0.
const EXPECTED_DIGEST: &str = "ea2daf21b3e1a84aafe867535b564a680052eaa760ae33ae4dcaae8d6fa081f6";

pub struct EventBytes(pub Vec<u8>);

impl EventSink for EventBytes {
    fn emit_event(&mut self, audience: Audience, event: &[u8]) {
        codec::encode_into(&(audience, event), &mut self.0);
    }
}

#[test]
fn results_events_and_snapshots_equal_those_of_the_release() {
    let mut random = SmallRng::seed_from_u64(1);
    let mut book = Book::create(&BookConfiguration::default().encode(), Mode::Final).unwrap();
    let mut output = EventBytes(Vec::new());
    for index in 0..200_000 {
        let operation = generate_operation(&mut random, 64);
        let context = Context {
            rules_version: RulesVersion::INITIAL,
            position: Position(index),
            ..create_context(random.gen_range(0..4), Some(&operation))
        };

        // The later rules give a meaning to this prefix.
        let mut bytes = codec::encode(&operation);
        if index % 100 == 0 {
            bytes = vec![0x7f, random.gen_range(0..12)];
        }

        let mut result = Vec::new();
        book.execute(&context, &bytes, &mut result, &mut output);
        output.0.extend(result);
        if index % 1000 == 0 {
            book.write_snapshot(&mut output.0);
        }
    }
    assert_eq!(blake3::hash(&output.0).to_string(), EXPECTED_DIGEST);
}
