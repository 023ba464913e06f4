//! Execution on two threads has the results, the events and the snapshots of serial execution.

use std::sync::Arc;

use kestrel_engine::{Engine, ExecutionPipeline, RegularBatches, RequestOutcome};
use kestrel_lab::engine_bench::{self, BatchSource};
use kestrel_lab::workload::Workload;
use kestrel_protocol::batch::{Batch, BatchContent, BatchKind};
use kestrel_protocol::cluster::{Cluster, Limits};
use kestrel_protocol::request::Outcome;
use kestrel_protocol::state_machine::NoEvents;

use super::histories::{BatchGenerator, create_cluster, write_snapshot};
use super::*;

#[derive(Default, PartialEq)]
struct SinkCalls(Vec<u8>);

impl EventSink for SinkCalls {
    fn begin_batch(&mut self, sequence: kestrel_protocol::ids::Sequence) {
        codec::encode_into(&sequence, &mut self.0);
    }

    fn emit_event(&mut self, audience: Audience, event: &[u8]) {
        codec::encode_into(&(audience, event), &mut self.0);
    }

    fn end_batch(&mut self, timestamp: Timestamp, is_checkpoint: bool) {
        codec::encode_into(&(timestamp, is_checkpoint), &mut self.0);
    }
}

struct Engines {
    serial: Engine<Book>,
    speculative: Engine<Book>,
    ledger: Engine<Book>,
    speculative_pipeline: ExecutionPipeline<Book>,
    ledger_pipeline: ExecutionPipeline<Book>,
    regular_batches: RegularBatches,
}

fn start_pipeline(regular_batches: &RegularBatches) -> ExecutionPipeline<Book> {
    ExecutionPipeline::start("sessions", regular_batches.clone(), 0).unwrap()
}

impl Engines {
    fn new(cluster: &Arc<Cluster>) -> Self {
        let create_engine = |mode| Engine::create(cluster.clone(), mode).unwrap();
        let regular_batches = RegularBatches::default();
        Self {
            serial: create_engine(Mode::Final),
            speculative: create_engine(Mode::Speculative),
            ledger: create_engine(Mode::Final),
            speculative_pipeline: start_pipeline(&regular_batches),
            ledger_pipeline: start_pipeline(&regular_batches),
            regular_batches,
        }
    }

    /// Asserts that all engines agree on `batch`, and returns whether two threads have executed it.
    fn compare_batch(&mut self, batch: Batch, observer: impl FnMut(&RequestOutcome<'_>)) -> bool {
        let batch = Arc::new(batch);
        let (mut expected_events, mut events) = <(SinkCalls, SinkCalls)>::default();
        let expected = self
            .serial
            .execute_with_outcomes(&batch, &mut expected_events, observer);

        let execution =
            self.speculative_pipeline
                .execute_batch(&mut self.speculative, &batch, &mut NoEvents);
        self.ledger_pipeline
            .execute_batch(&mut self.ledger, &batch, &mut events);

        let sequence = batch.get_sequence();
        assert!(execution == expected, "results of batch {sequence}");
        assert!(events == expected_events, "events of batch {sequence}");
        assert!(
            write_snapshot(&self.ledger) == write_snapshot(&self.serial),
            "snapshot after batch {sequence}"
        );

        if sequence.0.is_multiple_of(7) {
            self.speculative.commit(batch.parent.sequence);
            self.speculative.roll_back(batch.parent.sequence);
            assert!(
                self.speculative.execute(&batch, &mut NoEvents) == expected,
                "rollback of batch {sequence}"
            );
        }
        self.regular_batches.contains_point(batch.get_point())
    }

    fn end_backoff(&mut self) {
        self.speculative_pipeline = start_pipeline(&self.regular_batches);
    }
}

fn prepare_workload(workload: Workload) -> (Engines, BatchSource) {
    let cluster = engine_bench::create_cluster(Limits::default());
    let mut engines = Engines::new(&cluster);
    let mut source = BatchSource::new(&cluster, workload, 1, 256, 2000);
    while let Some(batch) = source.take_setup_batch() {
        engines.compare_batch(batch, |_| {});
    }
    (engines, source)
}

#[test]
fn random_histories_agree_on_regular_and_irregular_batches() {
    let mut batch_counts = [0; 2];
    for seed in 0..4 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut engines = Engines::new(&create_cluster(Limits {
            session_window: 8 << seed,
            results_per_client_max: 16 << seed,
            ..Limits::default()
        }));
        let mut generator = BatchGenerator::default();

        for index in 0..120 {
            let kind = match index {
                0..5 => BatchKind::InitialRequests,
                5..40 => BatchKind::Requests(RulesVersion::V2),
                _ => BatchKind::PROPOSED,
            };
            // Nearly every generated batch has a replayed envelope, so only its parts can be regular.
            let generated = generator.generate_batch(random, &engines.serial, kind);
            for envelopes in generated.envelopes.chunks(random.gen_range(1..3)) {
                let batch = Batch::from(BatchContent {
                    parent: engines.serial.get_point(),
                    timestamp: generated.timestamp,
                    kind,
                    envelopes: envelopes.to_vec(),
                });
                let is_regular =
                    engines.compare_batch(batch, |outcome| generator.observe_outcome(outcome));
                batch_counts[usize::from(is_regular)] += 1;
                if !is_regular {
                    engines.end_backoff();
                }
            }
        }
    }
    assert!(
        batch_counts.iter().all(|count| *count > 200),
        "{batch_counts:?}"
    );
}

#[test]
fn every_batch_of_a_trading_flow_uses_two_threads() {
    for workload in [Workload::Reference, Workload::HotSymbol, Workload::Sweeps] {
        let (mut engines, mut source) = prepare_workload(workload);
        source.sends_acknowledgements = true;
        for index in 0..40 {
            let is_regular = engines.compare_batch(source.take_timed_batch(2000, 2000), |_| {});
            assert!(is_regular, "{workload:?}, batch {index}");
        }
    }
}

#[test]
fn throttled_floods_agree() {
    for workload in [Workload::FloodFok, Workload::FloodQueries] {
        let (mut engines, mut source) = prepare_workload(workload);
        let mut throttled_count = 0;
        for _ in 0..50 {
            engines.end_backoff();
            engines.compare_batch(source.take_timed_batch(2000, 100), |observed| {
                if let Outcome::Throttled | Outcome::OutOfOrder { .. } = observed.outcome {
                    source.drop_request(observed.request.session.id, observed.request.number);
                    throttled_count += 1;
                }
            });
        }
        assert!(throttled_count > 0, "{workload:?}");
    }
}

#[test]
fn retry_suspends_the_pipeline_for_four_batches() {
    let (mut engines, mut source) = prepare_workload(Workload::Reference);
    let mut regular_flags = Vec::new();
    for index in 0..7 {
        let generated = source.take_timed_batch(500, 500);
        let mut envelopes = generated.envelopes.clone();
        envelopes.extend((index == 0).then(|| envelopes[0].clone()));
        let batch = Batch::from(BatchContent {
            parent: engines.serial.get_point(),
            timestamp: generated.timestamp,
            kind: generated.kind,
            envelopes,
        });
        regular_flags.push(engines.compare_batch(batch, |_| {}));
    }
    assert_eq!(
        regular_flags,
        [false, false, false, false, false, true, true]
    );
}
