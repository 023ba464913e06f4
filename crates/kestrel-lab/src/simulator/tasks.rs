//! Runs a replica's mempool and its signatures. They lag the node, as they do on the server's threads.

use kestrel_node::admission::AdmittedSubmission;
use kestrel_node::node::{MempoolTask, Rejection};

use super::driver::Driver;
use super::process::TimerKind;

impl Driver<'_> {
    pub(super) fn start_tasks(&mut self) {
        self.process
            .mempool_tasks
            .extend(self.process.node.drain_mempool_tasks());
        if self
            .process
            .mempool_tasks
            .iter()
            .any(MempoolTask::is_urgent)
        {
            self.run_mempool();
        }

        self.process
            .signing_tasks
            .extend(self.process.node.drain_signing_tasks());
        if !self.process.mempool_tasks.is_empty() || !self.process.signing_tasks.is_empty() {
            self.arm_timer(TimerKind::Tasks, self.context.configuration.poll_delay / 4);
        }
    }

    pub(super) fn finish_tasks(&mut self) {
        self.run_mempool();
        let node = &mut self.process.node;
        while let Some(task) = self.process.signing_tasks.pop() {
            node.handle_signed(task.sign(node.get_identity()));
        }
    }

    pub(super) fn submit_envelope(
        &mut self,
        admitted: AdmittedSubmission,
    ) -> Result<(), Rejection> {
        self.run_mempool();
        let result = self.process.mempool.handle_submission(admitted);
        self.run_mempool();
        result
    }

    fn run_mempool(&mut self) {
        let now = self.read_clocks();
        self.process.mempool.set_time(now);
        for task in std::mem::take(&mut self.process.mempool_tasks) {
            let result = self.process.mempool.run_task(task);
            self.record_result(result);
        }
        if let Some(report) = self.process.mempool.take_report() {
            self.process.node.handle_mempool_report(report);
        }
    }
}
