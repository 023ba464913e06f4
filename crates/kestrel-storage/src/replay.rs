//! Replays the archive and the log on both engines, at a start.

use std::sync::{Arc, mpsc};
use std::thread;

use kestrel_node::replay::RecoveredState;
use kestrel_protocol::batch::FinalRun;
use kestrel_protocol::record::Record;
use kestrel_protocol::state_machine::{EventSink, StateMachine};

use crate::archive::writer::Archive;
use crate::error::Result;
use crate::ledger::Ledger;
use crate::log::scan::LogSummary;
use crate::store::Store;

/// Decoded archive blocks or log segments that wait for the speculative engine.
const QUEUED_GROUP_COUNT_MAX: usize = 4;
/// Runs that wait for the final engine, which pauses for a snapshot.
const QUEUED_RUN_COUNT_MAX: usize = 128;

pub(crate) fn join_thread<T>(handle: thread::ScopedJoinHandle<'_, T>) -> T {
    handle
        .join()
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Where replayed records come from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    Archive,
    Log,
}

pub(crate) struct Replay<'a, S: StateMachine> {
    pub store: &'a Store,
    pub state: RecoveredState<S>,
    pub ledger: Ledger<S>,
    pub record_count: u64,
}

fn convert_to_records(run: FinalRun) -> Vec<Record> {
    let batches = run.batches.into_iter().map(Record::Batch);
    batches.chain([Record::Committed(run.proof)]).collect()
}

impl<S: StateMachine> Replay<'_, S> {
    /// Executes every final batch that the files connect to the engines' state, and restores the votes.
    pub fn replay_files(
        &mut self,
        archive: &mut Archive,
        summary: &LogSummary,
        events: &mut (impl EventSink + Send),
    ) -> Result<()> {
        self.replay_archive(archive, events)?;

        // The last segment is always read, because it begins with the durable state.
        let final_sequence = self.state.get_final_sequence();
        let mut segments = summary.used.iter();
        let first_segment = segments.find(|segment| segment.end.sequence_max > final_sequence);
        let first_number = first_segment
            .unwrap_or(summary.get_last_used())
            .header
            .number;
        let store = self.store;
        self.replay_records(Origin::Log, events, |emit| {
            let result = store.scan_log(first_number, |segment| {
                let mut records = Vec::new();
                store.visit_records(segment.number, segment.frames, |record| {
                    records.push(record)
                })?;
                emit(records);
                Ok(())
            });
            result.map(drop)
        })?;

        // The log may have bridged a gap in the archive.
        self.replay_archive(archive, events)
    }

    fn replay_archive(
        &mut self,
        archive: &mut Archive,
        events: &mut (impl EventSink + Send),
    ) -> Result<()> {
        let mut point = self.state.engine.get_point();
        self.replay_records(Origin::Archive, events, |emit| {
            while let Some(run) = archive.read_run(point.sequence.next())?
                && run.batches[0].parent == point
            {
                point = run.proof.body.0.point;
                archive.advance_final_sequence(point.sequence);
                emit(convert_to_records(run));
            }
            Ok(())
        })
    }

    /// Applies the groups of records that `read_records` emits. Reading and the two engines may each have a thread.
    fn replay_records(
        &mut self,
        origin: Origin,
        events: &mut (impl EventSink + Send),
        read_records: impl FnOnce(&mut dyn FnMut(Vec<Record>)) -> Result<()>,
    ) -> Result<()> {
        let Self {
            state,
            ledger,
            record_count,
            ..
        } = self;
        let mut apply_record = |record| {
            *record_count += 1;
            state.apply_record(record)
        };
        let mut replay_run = |run: Arc<FinalRun>| ledger.replay_run(run, origin, events);
        if !self.store.options.is_recovery_parallel {
            return read_records(&mut |records| {
                records
                    .into_iter()
                    .filter_map(&mut apply_record)
                    .for_each(&mut replay_run);
            });
        }

        // A send fails only after a panic of the receiver, which the scope passes on.
        thread::scope(|scope| {
            let (group_sender, groups) = mpsc::sync_channel(QUEUED_GROUP_COUNT_MAX);
            let (run_sender, runs) = mpsc::sync_channel(QUEUED_RUN_COUNT_MAX);
            scope.spawn(move || runs.into_iter().for_each(replay_run));
            scope.spawn(move || {
                let runs = groups.into_iter().flatten().filter_map(apply_record);
                runs.for_each(|run| drop(run_sender.send(run)));
            });
            read_records(&mut |records: Vec<Record>| drop(group_sender.send(records)))
        })
    }
}
