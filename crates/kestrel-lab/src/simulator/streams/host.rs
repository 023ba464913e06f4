//! The stream service of one replica process.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use kestrel_protocol::directory::ClientDirectory;
use kestrel_protocol::ids::{ClientId, Sequence, Timestamp};
use kestrel_protocol::state_machine::{Audience, EventSink};
use kestrel_protocol::stream::HistoryStart;
use kestrel_stream::{EventRecorder, StreamMessage, StreamOptions, StreamService, StreamWorkers};

use crate::simulator::node::Machine;

/// A few events fill a block, so that short runs read stored blocks.
const BLOCK_BYTES: usize = 256;
/// The clock advances by this much with each reading, so a scan takes several turns.
const CLOCK_STEP: Duration = Duration::from_micros(100);
/// File jobs run at least once in this many batches, because a full queue would block the only thread.
const FILE_JOB_PERIOD: u64 = 8;

pub(in crate::simulator) struct StreamHost {
    pub service: StreamService,
    pub workers: StreamWorkers,
    /// The latest batch that this process has passed to the recorder.
    pub recorded_sequence: Sequence,
    recorder: EventRecorder,
    messages: mpsc::Receiver<Vec<StreamMessage>>,
    /// The `Instant` of simulated time zero. Only differences from it have an effect.
    clock_origin: Instant,
}

impl StreamHost {
    pub fn new(machine: &Machine, directory: ClientDirectory) -> Self {
        let (sender, messages) = mpsc::channel();
        let clock_origin = Instant::now();
        let (service, recorder, workers) = StreamService::create_without_threads(
            Arc::new(machine.stream_disk.clone()),
            &machine.cluster,
            directory,
            StreamOptions {
                block_bytes: BLOCK_BYTES,
                ..StreamOptions::default()
            },
            move |messages| _ = sender.send(messages),
            clock_origin,
        );
        Self {
            service,
            workers,
            recorded_sequence: Sequence(0),
            recorder,
            messages,
            clock_origin,
        }
    }

    /// Runs one pass of the service thread, and returns all messages since the previous call.
    pub fn poll_messages(&mut self, now: Duration) -> Vec<StreamMessage> {
        let mut time = self.clock_origin + now;
        self.workers.run_service_pass(|| {
            time += CLOCK_STEP;
            time
        });
        self.messages.try_iter().flatten().collect()
    }
}

impl EventSink for StreamHost {
    fn begin_batch(&mut self, sequence: Sequence) {
        self.recorded_sequence = sequence;
        self.recorder.begin_batch(sequence);
    }

    fn emit_event(&mut self, audience: Audience, event: &[u8]) {
        self.recorder.emit_event(audience, event);
    }

    fn note_history_starts(&mut self, starts: Option<&[HistoryStart]>) {
        self.recorder.note_history_starts(starts);
    }

    fn note_revocation(&mut self, client: ClientId) {
        self.recorder.note_revocation(client);
    }

    /// The index of a checkpoint is written here, so the ledger has no pending write to wait for.
    fn end_batch(&mut self, timestamp: Timestamp, is_checkpoint: bool) {
        self.recorder.end_batch(timestamp, is_checkpoint);
        if is_checkpoint || self.recorded_sequence.0.is_multiple_of(FILE_JOB_PERIOD) {
            self.workers.run_file_jobs();
        }
    }
}
