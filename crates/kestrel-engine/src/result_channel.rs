//! Passes the results of one batch from the first stage of an [`super::ExecutionPipeline`] to the second.
//!
//! The reader never blocks in the channel, because each wake-up would cost the slower stage a system call.

use std::marker::PhantomData;
use std::sync::mpsc::{self, Receiver, Sender, SyncSender, TryRecvError};
use std::time::Duration;
use std::{hint, mem, thread};

use kestrel_protocol::codec::DecodeError;
use kestrel_protocol::ids::RulesVersion;
use kestrel_protocol::state_machine::{
    BatchContext, Context, EventSink, FindFirm, Mode, StateMachine, UndoMark, WorkClass,
};

/// The reader sleeps for this long whenever it has caught up.
const SLEEP_DURATION: Duration = Duration::from_micros(30);
/// Within this many request bytes of the batch's end it polls instead, because the writer will wait for it.
const POLLED_BYTES_MAX: usize = 24 << 10;
/// About 0.25 ms.
const POLL_COUNT_MAX: usize = 8192;
/// Empty chunks that are kept for reuse. The size of a batch bounds the others.
const SPARE_CHUNK_COUNT_MAX: usize = 32;

/// The results of consecutive operations.
#[derive(Default)]
pub(super) struct ResultChunk {
    pub bytes: Vec<u8>,
    /// For each operation, the end of its result in `bytes`, its class and its work units.
    entries: Vec<(u32, WorkClass, u64)>,
    is_near_end: bool,
}

impl ResultChunk {
    #[inline(always)]
    pub fn end_result(&mut self, class: WorkClass, work_units: u64) {
        self.entries
            .push((self.bytes.len() as u32, class, work_units));
    }
}

pub(super) struct ResultWriter {
    /// `None` ends a batch.
    chunks: Sender<Option<ResultChunk>>,
    spare_chunks: Receiver<ResultChunk>,
}

impl ResultWriter {
    pub fn take_chunk(&mut self) -> ResultChunk {
        let mut chunk = self.spare_chunks.try_recv().unwrap_or_default();
        chunk.bytes.clear();
        chunk.entries.clear();
        chunk
    }

    pub fn send_chunk(&mut self, mut chunk: ResultChunk, remaining_request_bytes: usize) {
        chunk.is_near_end = remaining_request_bytes <= POLLED_BYTES_MAX;
        self.chunks
            .send(Some(chunk))
            .expect("the session thread is running");
    }

    pub fn end_stream(&mut self) {
        self.chunks
            .send(None)
            .expect("the session thread is running");
    }
}

/// A state machine that returns the results of an `S` on another thread.
pub(super) struct ResultReader<S> {
    chunks: Receiver<Option<ResultChunk>>,
    spare_chunks: SyncSender<ResultChunk>,
    chunk: ResultChunk,
    /// The next entry of `chunk`, and the start of its result.
    entry_index: usize,
    offset: usize,
    has_ended: bool,
    work_units: u64,
    /// The undo mark of the state machine `S` before the batch.
    undo_mark: UndoMark,
    /// The engine has asked for a result after the last one.
    has_unanswered_call: bool,
    state_machine_type: PhantomData<fn() -> S>,
}

pub(super) fn create_result_channel<S>() -> (ResultWriter, ResultReader<S>) {
    let (sender, chunks) = mpsc::channel();
    let (spare_chunks, spare_receiver) = mpsc::sync_channel(SPARE_CHUNK_COUNT_MAX);
    let writer = ResultWriter {
        chunks: sender,
        spare_chunks: spare_receiver,
    };
    let reader = ResultReader {
        chunks,
        spare_chunks,
        chunk: ResultChunk::default(),
        entry_index: 0,
        offset: 0,
        has_ended: true,
        work_units: 0,
        undo_mark: UndoMark::default(),
        has_unanswered_call: false,
        state_machine_type: PhantomData,
    };
    (writer, reader)
}

/// Returns the next item if it arrives within [`POLL_COUNT_MAX`] attempts.
pub(super) fn poll_receiver<T>(receiver: &Receiver<T>) -> Option<T> {
    (0..POLL_COUNT_MAX).find_map(|_| receiver.try_recv().inspect_err(|_| hint::spin_loop()).ok())
}

impl<S> ResultReader<S> {
    pub fn reset_stream(&mut self, undo_mark: UndoMark) {
        self.undo_mark = undo_mark;
        self.has_ended = false;
        self.chunk.is_near_end = false;
    }

    /// Discards the rest of the batch's results, and returns whether it has answered every call of the engine.
    pub fn finish_stream(&mut self) -> bool {
        while !self.has_ended {
            self.receive_chunk();
        }
        self.entry_index = self.chunk.entries.len();
        !mem::take(&mut self.has_unanswered_call)
    }

    #[inline(always)]
    fn wait_for_entry(&mut self) {
        while self.entry_index == self.chunk.entries.len() && !self.has_ended {
            self.receive_chunk();
        }
    }

    #[inline(never)]
    fn receive_chunk(&mut self) {
        let mut item = self
            .chunk
            .is_near_end
            .then(|| poll_receiver(&self.chunks))
            .flatten();
        while item.is_none() {
            match self.chunks.try_recv() {
                Err(TryRecvError::Empty) => thread::sleep(SLEEP_DURATION),
                result => item = Some(result.unwrap_or_default()),
            }
        }

        let Some(chunk) = item.flatten() else {
            self.has_ended = true;
            return;
        };
        _ = self
            .spare_chunks
            .try_send(mem::replace(&mut self.chunk, chunk));
        self.entry_index = 0;
        self.offset = 0;
    }
}

/// The engine calls the methods that are left at their defaults only for an administrative operation or a change of
/// the rules, neither of which a regular batch has.
impl<S: StateMachine> StateMachine for ResultReader<S> {
    type Prepared = ();

    fn begin_batch(&mut self, _: &BatchContext, _: &mut impl EventSink) {
        self.wait_for_entry();
    }

    #[inline(always)]
    fn execute(&mut self, _: &Context, _: &[u8], result: &mut Vec<u8>, _: &mut impl EventSink) {
        let Some(&(end, _, work_units)) = self.chunk.entries.get(self.entry_index) else {
            self.has_unanswered_call = true;
            return;
        };
        let start = mem::replace(&mut self.offset, end as usize);
        result.extend_from_slice(&self.chunk.bytes[start..self.offset]);
        self.work_units = work_units;

        self.entry_index += 1;
        self.wait_for_entry();
    }

    fn is_cancellation(operation: &[u8], rules_version: RulesVersion) -> bool {
        S::is_cancellation(operation, rules_version)
    }

    fn is_read(operation: &[u8], rules_version: RulesVersion) -> bool {
        S::is_read(operation, rules_version)
    }

    /// The engine asks this just before it executes the operation. If it then does not, the batch is irregular.
    fn classify_work(&self, _: &Context, _: &[u8]) -> WorkClass {
        let entry = self.chunk.entries.get(self.entry_index);
        entry.map_or(WorkClass::Ordinary, |(_, class, _)| *class)
    }

    #[inline(always)]
    fn get_work_units(&self) -> u64 {
        self.work_units
    }

    fn get_undo_mark(&self) -> UndoMark {
        self.undo_mark
    }

    fn create(_: &[u8], _: Mode) -> Result<Self, DecodeError> {
        unreachable!("create_result_channel creates a ResultReader")
    }

    fn restore(_: &[u8], _: Mode, _: &FindFirm<'_>) -> Result<Self, DecodeError> {
        unreachable!("create_result_channel creates a ResultReader")
    }

    fn roll_back(&mut self, _: UndoMark) {
        unreachable!("the session thread only executes batches")
    }

    fn discard_undo(&mut self, _: UndoMark) {
        unreachable!("the session thread only executes batches")
    }

    fn write_snapshot(&self, _: &mut Vec<u8>) {
        unreachable!("the session thread only executes batches")
    }
}
