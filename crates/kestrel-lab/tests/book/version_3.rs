//! Rules version 3 is frozen: signed history must replay to the same bytes.

use super::version_2::assert_histories_replay;

/// Release 0.3.0 wrote it, from the batches of a `BatchGenerator`. Never change it.
const SAMPLE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/book/version_3.xz");

#[test]
fn results_events_and_snapshots_equal_those_of_the_release() {
    assert_histories_replay(SAMPLE_PATH);
}
