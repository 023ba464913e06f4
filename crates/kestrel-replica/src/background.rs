//! The background thread: all disk I/O other than the log's.

use kestrel_storage::{Background, Output};

use crate::consensus::Input;
use crate::error::ServerError;
use crate::shared::Shared;

pub fn run(shared: &Shared, mut background: Background) -> Result<(), ServerError> {
    while !shared.is_stopping() {
        for output in background.poll(shared.start_time.elapsed())? {
            match output {
                Output::Send(peer, message) => shared
                    .consensus
                    .mailbox
                    .send(Input::SendToPeer(peer, message)),
                Output::CheckpointStored(manifest) => shared
                    .consensus
                    .mailbox
                    .send(Input::CheckpointStored(manifest)),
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
