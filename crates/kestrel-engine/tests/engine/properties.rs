//! Seeded random histories: rollback, snapshots, at-most-once execution and malformed input.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_engine::Engine;
use kestrel_protocol::cluster::Limits;
use kestrel_protocol::codec;
use kestrel_protocol::crypto::{Digest, Domain};
use kestrel_protocol::ids::{Position, RequestNumber, Sequence};
use kestrel_protocol::request::{Action, Outcome};
use kestrel_protocol::state_machine::{Mode, NoEvents};
use rand::Rng;

use crate::fixture::*;
use crate::generator::*;

const SEED_COUNT: u64 = 60;
const CACHED_RESULT_BYTES: u64 = 4000;

#[test]
fn rollback_and_restore_equal_straight_execution() {
    for seed in 0..SEED_COUNT {
        let cluster = create_small_cluster(CACHED_RESULT_BYTES);
        let create_engine = |mode| Engine::<Recorder>::create(cluster.clone(), mode).unwrap();
        let (mut speculative, mut straight) =
            (create_engine(Mode::Speculative), create_engine(Mode::Final));
        let mut restored = create_engine(Mode::Final);
        let (mut generator, mut uncommitted) = (Generator::new(seed), Vec::new());
        for index in 0..150 {
            generator.has_initial_rules =
                index < seed && speculative.get_configuration().has_initial_rules();
            let (batch, snapshot) = (
                generator.generate_batch(&speculative),
                create_snapshot(&speculative),
            );
            let execution = speculative.execute_with_outcomes(&batch, &mut NoEvents, |outcome| {
                generator.observe_outcome(outcome)
            });
            uncommitted.push((batch, execution, snapshot));
            let index = generator.random.gen_range(0..uncommitted.len());
            match generator.random.gen_range(0..6) {
                0 => {
                    speculative.roll_back(uncommitted[index].0.parent.sequence);
                    assert!(
                        create_snapshot(&speculative) == uncommitted[index].2,
                        "seed {seed}: rollback"
                    );
                    uncommitted.truncate(index);
                }
                1 | 2 => {
                    speculative.commit(uncommitted[index].0.get_sequence());
                    for (batch, execution, _) in uncommitted.drain(..=index) {
                        assert_eq!(
                            straight.execute(&batch, &mut NoEvents).is_checkpoint,
                            execution.is_checkpoint
                        );
                        assert_eq!(
                            restored.execute_with_outcomes(&batch, &mut NoEvents, |_| ()),
                            execution,
                            "seed {seed}"
                        );
                    }
                    let snapshot = create_snapshot(&restored);
                    assert!(
                        snapshot == create_snapshot(&straight),
                        "seed {seed}: restore"
                    );
                    restored = Engine::restore(cluster.clone(), &snapshot, Mode::Final).unwrap();

                    // A restored engine has leaked no outcome.
                    let expected_count = restored.get_stored_outcome_count();
                    assert_eq!(straight.get_stored_outcome_count(), expected_count);
                    if uncommitted.is_empty() {
                        assert_eq!(speculative.get_stored_outcome_count(), expected_count);
                    }
                }
                _ => {}
            }
        }
    }
}

#[test]
fn each_request_takes_effect_at_most_once_and_in_order() {
    let mut reached = BTreeSet::new();
    for seed in 0..SEED_COUNT {
        let mut engine =
            Engine::<Recorder>::create(create_small_cluster(CACHED_RESULT_BYTES), Mode::Final)
                .unwrap();
        let (mut generator, mut next_position, mut call_count) =
            (Generator::new(seed), Position(0), 0);
        let mut outcomes_by_session = BTreeMap::<_, BTreeMap<RequestNumber, Vec<u8>>>::new();
        let mut next_numbers = BTreeMap::new();
        for _ in 0..150 {
            let batch = generator.generate_batch(&engine);
            engine.execute_with_outcomes(&batch, &mut NoEvents, |observed| {
                generator.observe_outcome(observed);
                let encoded = codec::encode(&observed.outcome);
                reached.insert((
                    encoded[0],
                    matches!(observed.outcome, Outcome::Refused(_)).then(|| encoded[1]),
                ));
                let key = (observed.client, observed.request.session);
                let number = observed.request.number;
                let outcomes = outcomes_by_session.entry(key).or_default();
                if let Outcome::Opened { next_number, .. } | Outcome::Created { next_number, .. } =
                    observed.outcome
                {
                    // Only a new session may skip numbers, and none is used twice.
                    let previous = next_numbers.insert(key, next_number);
                    assert!(previous <= Some(next_number), "seed {seed}: {observed:?}");
                } else if let Outcome::Unbound(outcome) = observed.outcome {
                    assert!(
                        outcomes[&number] == outcome && observed.applied.is_none(),
                        "seed {seed}: {observed:?}"
                    );
                } else if !observed.outcome.is_final() {
                    assert!(observed.applied.is_none(), "seed {seed}: {observed:?}");
                } else if let Some(original) = outcomes.get(&number) {
                    assert!(
                        *original == encoded && observed.applied.is_none(),
                        "seed {seed}: {observed:?}"
                    );
                } else {
                    outcomes.insert(number, encoded);
                    assert_eq!(
                        next_numbers.insert(key, number.next()),
                        Some(number),
                        "seed {seed}"
                    );
                    call_count += usize::from(observed.applied.is_some());
                    if let Outcome::Executed { position, .. } = observed.outcome {
                        assert_eq!(position, next_position, "seed {seed}");
                        next_position = position.next();
                    }
                }
            });
        }
        assert_eq!(
            engine.get_state_machine().calls.len(),
            call_count,
            "seed {seed}"
        );
    }
    // Eleven kinds of outcome, and every refusal of the engine but `Malformed`.
    assert!(
        reached.len() >= 20,
        "the histories reached only {reached:?}"
    );
}

#[test]
fn damaged_snapshots_never_panic() {
    let cluster = create_small_cluster(CACHED_RESULT_BYTES);
    let (mut engine, mut generator) = (
        Engine::create(cluster.clone(), Mode::Final).unwrap(),
        Generator::new(0),
    );
    for _ in 0..20 {
        engine.execute_with_outcomes(
            &generator.generate_batch(&engine),
            &mut NoEvents,
            |outcome| generator.observe_outcome(outcome),
        );
    }
    let snapshot = create_snapshot(&engine);
    assert!(
        Engine::<Recorder>::restore(create_cluster(Limits::default()), &snapshot, Mode::Final)
            .is_err()
    );
    for _ in 0..2000 {
        let (mut damaged, offset) = (
            snapshot.clone(),
            generator.random.gen_range(0..snapshot.len()),
        );
        assert!(
            Engine::<Recorder>::restore(cluster.clone(), &snapshot[..offset], Mode::Final).is_err()
        );
        damaged[offset] = generator.random.r#gen();
        if let Ok(mut engine) = Engine::restore(cluster.clone(), &damaged, Mode::Final) {
            engine.execute(&generator.generate_batch(&engine), &mut NoEvents);
        }
    }
}

/// The expected digest was computed while the engine had only the rules of release 0.1.0.
#[test]
fn histories_under_the_initial_rules_keep_their_results_and_snapshots() {
    let mut digest = Digest::default();
    for seed in 0..SEED_COUNT {
        let mut engine =
            Engine::create(create_cluster(create_small_limits()), Mode::Final).unwrap();
        let mut generator = Generator::new(seed);
        for _ in 0..150 {
            generator.has_initial_rules = true;
            let batch = generator.generate_batch(&engine);
            let execution = engine.execute_with_outcomes(&batch, &mut NoEvents, |outcome| {
                generator.observe_outcome(outcome)
            });
            let state = (
                digest,
                execution.results_digest,
                execution.is_checkpoint,
                create_snapshot(&engine),
            );
            digest = Digest::from_value(Domain::Results, &state);
        }
    }
    assert_eq!(
        digest.to_string(),
        "76bb8fba15a786196c225a661063142f9f31e28a5cd4e14d22f069ee6b067676"
    );
}

#[test]
fn the_initial_snapshot_format_is_frozen() {
    let mut fixture = Fixture::create_with_initial_rules(Limits::default());
    fixture.assert_outcome(
        create_request(1, Action::Execute(b"order")),
        create_executed(0, b"order"),
    );
    // The header holds digests of other formats, so only the last session and the state machine are compared.
    let snapshot = hex::encode(create_snapshot(&fixture.engine));
    assert!(
        snapshot.starts_with("01")
            && snapshot.ends_with(
                "0400010700017996607bb550d7510000056f72646572010006436c69656e74056f72646572"
            ),
        "{snapshot}"
    );
}

#[test]
#[should_panic(expected = "a later batch is final")]
fn a_committed_batch_cannot_be_rolled_back() {
    let mut fixture = Fixture::new(Limits::default());
    fixture.execute_envelopes(Vec::new());
    fixture.engine.commit(Sequence(1));
    fixture.engine.roll_back(Sequence(0));
}
