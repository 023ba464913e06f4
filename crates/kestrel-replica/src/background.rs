//! The background thread: all disk I/O other than the log's.

use std::sync::Arc;
use std::time::Instant;

use kestrel_storage::{Background, Output};

use crate::error::ServerError;
use crate::metrics::Metrics;
use crate::node_runner::{ClientWrites, NodeRunner};
use crate::shutdown::Shutdown;

pub struct BackgroundThread {
    pub node: Arc<NodeRunner>,
    pub metrics: Arc<Metrics>,
    pub shutdown: Arc<Shutdown>,
    pub start_time: Instant,
}

impl BackgroundThread {
    pub fn run(self, mut background: Background) -> Result<(), ServerError> {
        while !self.shutdown.is_requested() {
            for output in background.poll(self.start_time.elapsed())? {
                match output {
                    Output::Send(peer, message) => {
                        self.node.run_node(ClientWrites::Delegated, |access| {
                            access.get_node().send_ledger_message(peer, message)
                        })
                    }
                    Output::CheckpointStored(manifest) => {
                        self.node.run_node(ClientWrites::Delegated, |access| {
                            access.get_node().handle_checkpoint_stored(manifest)
                        })
                    }
                    Output::Warning(warning) => tracing::warn!("{warning}"),
                }
            }
            self.metrics.record_storage_status(&background.get_status());
            background.wait(self.start_time.elapsed());
        }
        Ok(background.flush()?)
    }
}
