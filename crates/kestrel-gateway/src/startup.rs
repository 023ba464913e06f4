//! Opens a state directory, and converts it if it is from the previous release or of another key.

use std::sync::Arc;

use kestrel_client::ClientId;
use kestrel_protocol::crypto::Digest;
use kestrel_storage::{Disk, StorageError};

use crate::GatewayError;
use crate::handover::move_to_client;
use crate::link::ClusterLink;
use crate::store::{Journal, JournalOptions, OpenedJournal};
use crate::upgrade::{convert_released_state, remove_released_files};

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

/// Makes the state that of `client`, durably. `connect` returns a link with the key of a client.
///
/// It blocks until the cluster answers if the state needs a conversion, and otherwise does nothing.
pub fn convert_state<L: ClusterLink>(
    opened: &mut OpenedJournal,
    disk: &dyn Disk,
    (cluster_id, client): (Digest, ClientId),
    mut connect: impl FnMut(ClientId) -> Result<L, GatewayError>,
) -> Result<(), GatewayError> {
    let OpenedJournal { journal, store, .. } = opened;
    match store.header.client {
        None if journal.get_record_count() == 0 => {
            let is_converted =
                convert_released_state(disk, (cluster_id, client), store, || connect(client))?;
            if is_converted {
                journal.append_changes(store);
                journal.sync_records()?;
                remove_released_files(disk)?;
            }
        }
        Some(old_client) if old_client != client => {
            tracing::info!(%old_client, %client, "moving to another key; this cancels the orders of the old one");
            let old_link = connect(old_client).map_err(|error| GatewayError::OldKey {
                client: old_client,
                error: error.into(),
            })?;
            move_to_client(store, old_link, client)?;
            journal.append_changes(store);
            journal.sync_records()?;
        }
        _ => {}
    }
    Ok(())
}
