//! The executor thread: runs the speculative engine.

use std::time::Instant;
use std::{io, thread};

use kestrel_protocol::engine::{ExecutionPipeline, PIPELINED_BYTES_MIN};
use kestrel_protocol::executor::Executor;
use kestrel_protocol::state_machine::StateMachine;

use crate::node_runner::ClientWrites;
use crate::shared::Shared;

/// Both engines with their session threads need four CPUs, and the other threads about two.
const PIPELINE_CPU_COUNT_MIN: usize = 6;

/// Starts a session thread on the CPUs of the calling thread, unless those are too few, as for a pinned executor.
pub fn start_pipeline<S: StateMachine>(
    shared: &Shared,
    thread_name: &str,
) -> io::Result<Option<ExecutionPipeline<S>>> {
    if thread::available_parallelism()?.get() < PIPELINE_CPU_COUNT_MIN {
        return Ok(None);
    }
    let regular_batches = shared.ledger.regular_batches.clone();
    ExecutionPipeline::start(thread_name, regular_batches, PIPELINED_BYTES_MIN).map(Some)
}

pub fn run<S: StateMachine>(shared: &Shared, mut executor: Executor<S>) -> io::Result<()> {
    executor.pipeline = start_pipeline(shared, "sessions")?;

    while let Some(task) = shared.executor.wait_for_item(None) {
        let started_at = Instant::now();
        let Some(result) = executor.run_task(task) else {
            continue;
        };
        let duration = started_at.elapsed();
        shared
            .metrics
            .execution_seconds
            .observe(duration.as_secs_f64());
        *shared.execution_time.lock() += duration;

        // Results pass through the inbox in either case, which keeps their order.
        shared.node.defer_result(result);
        if shared.executor.is_empty() {
            shared.run_node(ClientWrites::Delegated, |_| ());
        } else {
            // Execution limits the rate, so this thread leaves the node's work to another.
            shared.peers.mailbox.wake();
        }
    }
    Ok(())
}
