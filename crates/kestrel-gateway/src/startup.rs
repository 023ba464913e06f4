//! Opens a state directory, and converts it if it is of another key.

use std::sync::Arc;

use kestrel_client::ClientId;
use kestrel_protocol::crypto::Digest;
use kestrel_storage::{Disk, StorageError};

use crate::handover::move_to_client;
use crate::journal::{Journal, JournalOptions, OpenedJournal};
use crate::link::ClusterLink;
use crate::{GatewayConfig, GatewayError};

/// Locks `disk` and recovers its state, without the cluster.
pub fn open_state(
    disk: &Arc<dyn Disk>,
    cluster_id: Digest,
    options: JournalOptions,
) -> Result<OpenedJournal, GatewayError> {
    Journal::open(disk.clone(), cluster_id, options).map_err(|error| match error {
        StorageError::Locked { path } => {
            GatewayError::from_problem(path.as_ref(), "another gateway is using it")
        }
        error => error.into(),
    })
}

/// Makes the state that of `config.client`, durably. `connect` returns a link with the key of a client.
///
/// It blocks until the cluster answers if the state needs a conversion, and otherwise does nothing.
pub fn convert_state<L: ClusterLink>(
    opened: &mut OpenedJournal,
    config: &GatewayConfig,
    connect: impl FnMut(ClientId) -> Result<L, GatewayError>,
) -> Result<(), GatewayError> {
    let OpenedJournal { journal, store, .. } = opened;
    let client = config.client;
    if let Some(old_client) = store
        .header
        .client
        .filter(|old_client| *old_client != client)
    {
        tracing::info!(%old_client, %client, "moving to another key; this cancels the orders of the old one");
        move_to_client(store, connect, config)?;
        journal.append_changes(store);
        journal.sync_records()?;
    }
    Ok(())
}
