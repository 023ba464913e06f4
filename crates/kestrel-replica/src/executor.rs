//! The executor thread: runs the speculative engine.

use std::time::Instant;

use kestrel_node::executor::Executor;
use kestrel_protocol::state_machine::StateMachine;

use crate::node_runner::ClientWrites;
use crate::shared::Shared;

pub fn run<S: StateMachine>(shared: &Shared, mut executor: Executor<S>) {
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
}
