//! Compares the checker's session and administration rules with the engine's, on the engine's random histories.

#[expect(dead_code, reason = "the engine's own tests use the rest")]
#[path = "../../../kestrel-engine/tests/engine/fixture.rs"]
mod fixture;
#[path = "../../../kestrel-engine/tests/engine/generator.rs"]
mod generator;

use kestrel_engine::Engine;
use kestrel_protocol::quota::UNLIMITED;
use kestrel_protocol::state_machine::{Mode, NoEvents};

use self::generator::{Generator, create_small_cluster};
use super::sessions::{BookEffect, SessionRules, Step};

#[test]
fn checker_and_engine_execute_the_same_requests_under_both_rules_versions() {
    let cluster = create_small_cluster(UNLIMITED);
    for seed in 0..100 {
        let mut engine = Engine::create(cluster.clone(), Mode::Final).unwrap();
        let mut rules = SessionRules::new(&cluster);
        let mut generator = Generator::new(seed);
        for index in 0..250 {
            generator.has_initial_rules = index < seed;
            let batch = generator.generate_batch(&engine);

            let mut expected = Vec::new();
            engine.execute_with_outcomes(&batch, &mut NoEvents, |observed| {
                generator.observe_outcome(observed);
                expected.extend(observed.applied.map(|applied| applied.context));
            });
            let mut actual = Vec::new();
            let mut collect_context = |step: Step<'_>, effect: Option<BookEffect<'_>>| {
                actual.extend(match (step, effect) {
                    (Step::Request(request), _) => Some(request.context),
                    (_, Some(BookEffect::Operation(context, _))) => Some(context),
                    _ => None,
                });
            };
            rules.admit_batch(&batch, &mut collect_context);
            assert_eq!(actual, expected, "seed {seed}, batch {index}");
        }
    }
}
