//! The executor thread: runs the speculative engine.

use std::sync::Arc;
use std::time::Instant;

use kestrel_node::executor::{ExecutionTask, Executor};
use kestrel_protocol::state_machine::StateMachine;

use crate::metrics::Metrics;
use crate::node_runner::{ClientWrites, NodeRunner};
use crate::work_queue::WorkQueue;

pub struct ExecutorThread {
    pub tasks: Arc<WorkQueue<ExecutionTask>>,
    pub node: Arc<NodeRunner>,
    pub metrics: Arc<Metrics>,
}

impl ExecutorThread {
    pub fn run<S: StateMachine>(self, mut executor: Executor<S>) {
        while let Some(task) = self.tasks.wait_for_item(None) {
            let started_at = Instant::now();
            let Some(result) = executor.run_task(task) else {
                continue;
            };
            self.metrics.record_execution(started_at.elapsed());

            // Results pass through the inbox in either case, which keeps their order.
            self.node.defer_result(result);
            if self.tasks.is_empty() {
                self.node.run_node(ClientWrites::Delegated, |_| ());
            } else {
                // Execution limits the rate, so this thread leaves the node's work to another.
                self.node.delegate_run();
            }
        }
    }
}
