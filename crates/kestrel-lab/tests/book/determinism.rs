//! `Engine<Book>` reaches one state by final execution, by speculation with rollbacks, and through restores.

use std::collections::BTreeMap;

use kestrel_engine::{Engine, RequestOutcome};
use kestrel_protocol::batch::BatchKind;
use kestrel_protocol::cluster::Limits;
use kestrel_protocol::state_machine::NoEvents;

use super::histories::{BatchGenerator, create_cluster, write_snapshot};
use super::*;

/// Executes batches of the current rules, and rolls them back.
fn execute_abandoned_branch(
    engine: &mut Engine<Book>,
    mut generator: BatchGenerator,
    random: &mut SmallRng,
) {
    let sequence = engine.get_point().sequence;
    for _ in 0..random.gen_range(1..8) {
        let batch = generator.generate_batch(random, engine, BatchKind::PROPOSED);
        engine.execute_with_outcomes(&batch, &mut NoEvents, |outcome| {
            generator.observe_outcome(outcome);
        });
    }
    engine.roll_back(sequence);
}

fn compare_engines(seed: u64) {
    let random = &mut SmallRng::seed_from_u64(seed);
    let session_window = *[8, 64].choose(random).unwrap();
    let cluster = create_cluster(Limits {
        session_window,
        results_per_client_max: 2 * session_window,
        ..Limits::default()
    });
    let [mut reference, mut speculative, mut restored] =
        [Mode::Final, Mode::Speculative, Mode::Final]
            .map(|mode| Engine::<Book>::create(cluster.clone(), mode).unwrap());
    let mut generator = BatchGenerator::default();
    let mut final_outcomes = BTreeMap::new();

    for index in 0..300 {
        let kind = match index {
            0..20 => BatchKind::InitialRequests,
            20..100 => BatchKind::Requests(RulesVersion::V2),
            _ => BatchKind::PROPOSED,
        };
        if random.gen_bool(0.2) {
            execute_abandoned_branch(&mut speculative, generator.clone(), random);
        }

        let batch = generator.generate_batch(random, &reference, kind);
        let check_outcome = |outcome: &RequestOutcome<'_>| {
            generator.observe_outcome(outcome);
            let (request, encoded) = (outcome.request, codec::encode(&outcome.outcome));
            let key = (
                outcome.client,
                request.session,
                request.epoch,
                request.number,
            );
            if outcome.outcome.is_final()
                && let Some(previous) = final_outcomes.insert(key, encoded.clone())
            {
                let is_cached = previous == encoded && outcome.applied.is_none();
                assert!(is_cached, "seed {seed}: {request:?} has two outcomes");
            }
        };
        let (mut expected_events, mut events) = <(Events, Events)>::default();
        let expected = reference.execute_with_outcomes(&batch, &mut expected_events, check_outcome);
        let snapshot = write_snapshot(&reference);

        let label = format!("seed {seed}, batch {index}");
        assert_eq!(
            speculative.execute(&batch, &mut NoEvents),
            expected,
            "{label}"
        );
        let execution = restored.execute_with_outcomes(&batch, &mut events, |_| {});
        assert_eq!((execution, events), (expected, expected_events), "{label}");
        assert!(write_snapshot(&restored) == snapshot, "{label}");

        if random.gen_bool(0.3) {
            restored = Engine::restore(cluster.clone(), &snapshot, Mode::Final).expect(&label);
            speculative.commit(batch.get_sequence());
        }
    }
}

#[test]
fn final_speculative_and_restored_engines_agree_across_rules_versions() {
    (0..12).for_each(compare_engines);
}
