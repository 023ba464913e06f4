//! Rules version 2 is frozen: signed history must replay to the same bytes.

use std::process::Command;

use kestrel_engine::Engine;
use kestrel_protocol::batch::{Batch, BatchContent, BatchKind};
use kestrel_protocol::cluster::Limits;
use kestrel_protocol::envelope::Envelope;

use super::histories::{create_cluster, write_snapshot};
use super::market::{Venue, execute_random_batch};
use super::version_1::EventBytes;
use super::*;

/// Release 0.2.0 wrote it, from the batches of a `BatchGenerator`. Never change it.
const SAMPLE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/book/version_2.xz");

/// The content of a batch, and the first bytes of the hashes of its results, its events and the snapshot after it.
type RecordedBatch = (Timestamp, BatchKind, Vec<Envelope>, [[u8; 4]; 3]);

#[test]
fn results_events_and_snapshots_equal_those_of_the_release() {
    assert_histories_replay(SAMPLE_PATH);
}

pub fn assert_histories_replay(sample_path: &str) {
    let output = Command::new("xz").args(["-dc", sample_path]).output();
    let histories: Vec<(Limits, Vec<RecordedBatch>)> =
        codec::decode(&output.expect("xz is installed").stdout).unwrap();
    assert_eq!(histories.len(), 8);

    for (history_index, (limits, batches)) in histories.into_iter().enumerate() {
        let cluster = create_cluster(limits);
        let mut engine = Engine::<Book>::create(cluster.clone(), Mode::Final).unwrap();
        for (index, (timestamp, kind, envelopes, expected)) in batches.into_iter().enumerate() {
            let batch = Batch::from(BatchContent {
                parent: engine.get_point(),
                timestamp,
                kind,
                envelopes,
            });
            let mut events = EventBytes(Vec::new());
            let execution = engine.execute_with_outcomes(&batch, &mut events, |_| {});
            let snapshot = write_snapshot(&engine);

            let hashes = [&execution.results_digest.0[..], &events.0, &snapshot]
                .map(|bytes| *blake3::hash(bytes).as_bytes().first_chunk::<4>().unwrap());
            assert_eq!(hashes, expected, "history {history_index}, batch {index}");
            if index % 10 == 0 {
                engine = Engine::restore(cluster.clone(), &snapshot, Mode::Final).unwrap();
            }
        }
    }
}

/// Computed by release 0.2.0. It depends on `execute_random_batch`, which must keep its operations for this version.
const RANDOM_DAYS_DIGEST: &str = "005f9a4c5468ddba53aac2244012d83bb913c7f872163ea569cd2a10661b119f";

#[test]
fn random_days_match_the_reference_and_the_snapshots_of_the_release() {
    let mut hasher = blake3::Hasher::new();
    for seed in 0..40 {
        let mut random = SmallRng::seed_from_u64(seed);
        let rules = MarketRules::default();
        let mut venue = Venue::create_with_version(rules, Mode::Final, RulesVersion::V2);
        for _ in 0..120 {
            execute_random_batch(&mut venue, &mut random, &mut Default::default());
            hasher.update(&venue.books.write_snapshot());
        }
    }
    assert_eq!(hasher.finalize().to_string(), RANDOM_DAYS_DIGEST);
}
