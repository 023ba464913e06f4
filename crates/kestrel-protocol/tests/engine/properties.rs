//! Seeded random histories: rollback, snapshots, at-most-once execution and malformed input.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_protocol::batch::{Batch, BatchContent, BatchKind};
use kestrel_protocol::cluster::Limits;
use kestrel_protocol::codec;
use kestrel_protocol::crypto::{Digest, Domain};
use kestrel_protocol::engine::{AdminOperation, Engine, RequestOutcome};
use kestrel_protocol::envelope::Envelope;
use kestrel_protocol::ids::{
    ClientId, Epoch, Position, RequestNumber, Sequence, SessionId, Timestamp,
};
use kestrel_protocol::request::{Action, Outcome, Request};
use kestrel_protocol::state_machine::{Mode, NoEvents};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::fixture::*;

const CLIENTS: [u32; 8] = [
    0, 1, 1_000_000, 2_000_000, 3_000_000, 4_000_000, 1_000_001, 2_000_001,
];
const SEED_COUNT: u64 = 60;

fn create_small_limits() -> Limits {
    Limits {
        session_window: 5,
        results_per_client_max: 8,
        sessions_per_client_max: 2,
        checkpoint_interval_us: 20,
        ..Limits::default()
    }
}

/// Generates requests near each session's current epoch and number, replays and corrupted envelopes.
struct Generator {
    random: StdRng,
    /// The epoch and the next number of each session, as of the latest outcome.
    sessions: BTreeMap<(ClientId, SessionId), (u32, u64)>,
    envelopes: Vec<Envelope>,
}

impl Generator {
    fn new(seed: u64) -> Self {
        Self {
            random: StdRng::seed_from_u64(seed),
            sessions: BTreeMap::new(),
            envelopes: Vec::new(),
        }
    }

    fn observe_outcome(&mut self, observed: &RequestOutcome<'_>) {
        use kestrel_protocol::request::SessionError::WrongEpoch;
        let (epoch, number) = self
            .sessions
            .entry((observed.client, observed.request.session))
            .or_insert((0, 1));
        match observed.outcome {
            Outcome::Opened { next_number, .. } => {
                (*epoch, *number) = (observed.request.epoch.0, next_number.0)
            }
            Outcome::AheadOfTurn { next_number } => *number = next_number.0,
            Outcome::Refused(WrongEpoch { current }) => *epoch = current.0,
            _ if is_cached(&observed.outcome) => {
                *number = (*number).max(observed.request.number.0 + 1)
            }
            _ => {}
        }
    }

    fn generate_admin_operation(&mut self) -> Vec<u8> {
        let client = ClientId(*CLIENTS.choose(&mut self.random).unwrap());
        let operation = &[self.random.gen_range(0..2)];
        codec::encode(&match self.random.gen_range(0..20) {
            0 => AdminOperation::RevokeClient { client },
            1..=5 => AdminOperation::RegisterClient {
                client,
                key: create_key(self.random.r#gen()),
            },
            6..=8 => AdminOperation::ExecuteForClient {
                client,
                session: SessionId(0),
                operation,
            },
            9 => AdminOperation::Withdraw { operation },
            _ => AdminOperation::Approve {
                round: self.random.gen_range(0..2),
                operation,
            },
        })
    }

    fn generate_request(&mut self, client: ClientId, timestamp: u64) -> Vec<u8> {
        let session = SessionId(self.random.gen_range(0..3));
        let (mut epoch, next_number) = self
            .sessions
            .get(&(client, session))
            .copied()
            .unwrap_or((0, 1));
        let number = (next_number + 1)
            .saturating_sub(*[0, 1, 1, 1, 1, 2, 4].choose(&mut self.random).unwrap());
        let admin_operation = self.generate_admin_operation();
        let operation = vec![
            [number as u8, 0, LARGE_RESULT_TAG][self.random.gen_range(0..3)];
            number as usize % 50
        ];
        let action = match self.random.gen_range(0..16) {
            0 | 1 => {
                epoch += self.random.gen_range(0..2);
                Action::Open {
                    nonce: self.random.gen_range(0..2),
                }
            }
            2 => Action::Void,
            3 => Action::Acknowledge,
            4..=10 if client.0 >= ClientId::RANGE_SIZE => Action::Administer(&admin_operation),
            _ => Action::Execute(&operation),
        };
        let acknowledged_through =
            RequestNumber(next_number.saturating_sub(self.random.gen_range(0..9)));
        let expiry = self
            .random
            .gen_bool(0.1)
            .then_some(Timestamp(timestamp - self.random.gen_range(0..2)));
        let (epoch, number) = (Epoch(epoch), RequestNumber(number));
        codec::encode(&Request {
            session,
            epoch,
            number,
            acknowledged_through,
            expiry,
            action,
        })
    }

    fn generate_envelope(&mut self, timestamp: u64) -> Envelope {
        if self.random.gen_bool(0.2) && !self.envelopes.is_empty() {
            return self.envelopes.choose(&mut self.random).unwrap().clone();
        }
        let client = ClientId(*CLIENTS.choose(&mut self.random).unwrap());
        let request_count = self.random.gen_range(0..16);
        let mut body: Vec<u8> = (0..request_count)
            .flat_map(|_| self.generate_request(client, timestamp))
            .collect();
        if self.random.gen_bool(0.1) && !body.is_empty() {
            *body.choose_mut(&mut self.random).unwrap() = self.random.r#gen();
        }
        self.envelopes.push(create_raw_envelope(client, body));
        self.envelopes[self.envelopes.len() - 1].clone()
    }

    fn generate_batch(&mut self, engine: &Engine<Recorder>) -> Batch {
        let timestamp = engine.get_timestamp().0 + self.random.gen_range(1..5);
        let envelopes = (0..self.random.gen_range(0..12))
            .map(|_| self.generate_envelope(timestamp))
            .collect();
        create_batch(engine.get_point(), timestamp, envelopes)
    }
}

fn is_cached(outcome: &Outcome<'_>) -> bool {
    matches!(
        outcome,
        Outcome::Executed { .. } | Outcome::Administered(_) | Outcome::Expired | Outcome::Voided
    )
}

#[test]
fn rollback_and_restore_equal_straight_execution() {
    for seed in 0..SEED_COUNT {
        let cluster = create_cluster(create_small_limits());
        let create_engine = |mode| Engine::<Recorder>::create(cluster.clone(), mode).unwrap();
        let (mut speculative, mut straight) =
            (create_engine(Mode::Speculative), create_engine(Mode::Final));
        let mut restored = create_engine(Mode::Final);
        let (mut generator, mut uncommitted) = (Generator::new(seed), Vec::new());
        for _ in 0..150 {
            let (batch, snapshot) = (
                generator.generate_batch(&speculative),
                create_snapshot(&speculative),
            );
            let execution = speculative
                .execute_with_outcomes(&batch, &mut NoEvents, |it| generator.observe_outcome(it));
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
            Engine::<Recorder>::create(create_cluster(create_small_limits()), Mode::Final).unwrap();
        let (mut generator, mut next_position, mut call_count) =
            (Generator::new(seed), Position(0), 0);
        let mut outcomes_by_session = BTreeMap::<_, Vec<Vec<u8>>>::new();
        for _ in 0..150 {
            let batch = generator.generate_batch(&engine);
            engine.execute_with_outcomes(&batch, &mut NoEvents, |observed| {
                generator.observe_outcome(observed);
                let encoded = codec::encode(&observed.outcome);
                reached.insert((
                    encoded[0],
                    matches!(observed.outcome, Outcome::Refused(_)).then(|| encoded[1]),
                ));
                let outcomes = outcomes_by_session
                    .entry((observed.client, observed.request.session))
                    .or_default();
                if !is_cached(&observed.outcome) {
                    assert!(observed.applied.is_none(), "seed {seed}: {observed:?}");
                } else if let Some(original) = outcomes.get(observed.request.number.0 as usize - 1)
                {
                    assert!(
                        *original == encoded && observed.applied.is_none(),
                        "seed {seed}: {observed:?}"
                    );
                } else {
                    outcomes.push(encoded);
                    assert_eq!(
                        outcomes.len() as u64,
                        observed.request.number.0,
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
    // Eight kinds of outcome, and every refusal but `Malformed`.
    assert!(
        reached.len() >= 14,
        "the histories reached only {reached:?}"
    );
}

#[test]
fn damaged_snapshots_never_panic() {
    let cluster = create_cluster(create_small_limits());
    let (mut engine, mut generator) = (
        Engine::create(cluster.clone(), Mode::Final).unwrap(),
        Generator::new(0),
    );
    for _ in 0..20 {
        engine.execute_with_outcomes(&generator.generate_batch(&engine), &mut NoEvents, |it| {
            generator.observe_outcome(it)
        });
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
            let batch = Batch::from(BatchContent {
                kind: BatchKind::InitialRequests,
                ..BatchContent::clone(&generator.generate_batch(&engine))
            });
            let execution = engine
                .execute_with_outcomes(&batch, &mut NoEvents, |it| generator.observe_outcome(it));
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
