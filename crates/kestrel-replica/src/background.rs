//! The background thread: all disk I/O other than the log's.

use kestrel_storage::{Background, Output};

use crate::error::ServerError;
use crate::node_runner::ClientWrites;
use crate::shared::Shared;

pub fn run(shared: &Shared, mut background: Background) -> Result<(), ServerError> {
    while !shared.is_stopping() {
        for output in background.poll(shared.start_time.elapsed())? {
            match output {
                Output::Send(peer, message) => shared.run_node(ClientWrites::Delegated, |access| {
                    access.get_node().send_ledger_message(peer, message)
                }),
                Output::CheckpointStored(manifest) => shared
                    .run_node(ClientWrites::Delegated, |access| {
                        access.get_node().handle_checkpoint_stored(manifest)
                    }),
                Output::Warning(warning) => tracing::warn!("{warning}"),
            }
        }
        shared
            .metrics
            .record_storage_status(&background.get_status());
        background.wait(shared.start_time.elapsed());
    }
    Ok(background.flush()?)
}
