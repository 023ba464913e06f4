//! Finds sessions of release 0.1.0 in the directories beside `state_directory`, and changes none of them.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::path::Path;

use kestrel_client::{ClientId, SessionId};
use kestrel_protocol::crypto::Digest;
use kestrel_storage::RealDisk;

use super::files::{JOURNAL_NAMES, State, read_state};
use crate::{GatewayConfig, GatewayError};

/// Returns the states that have some of `missing_ids`, each reduced to those sessions, and removes the ids that it finds.
/// Of a directory and its backups, the one that has read the latest events counts.
pub fn read_sibling_states(
    state_directory: &Path,
    accepts_identity: impl Fn((Digest, ClientId)) -> bool,
    missing_ids: &mut BTreeSet<SessionId>,
) -> Vec<State> {
    let entries = state_directory.join("..").read_dir().into_iter().flatten();
    let paths = entries.flatten().map(|entry| entry.path());
    let mut candidates = Vec::new();
    for path in paths.filter(|path| !missing_ids.is_empty() && path.join(JOURNAL_NAMES[0]).exists())
    {
        match read_state(&RealDisk::new(&path).with_page_cache()) {
            Ok(Some(state)) if state.identity.is_some_and(&accepts_identity) => {
                candidates.push((path, state))
            }
            Ok(_) => {}
            Err(error) => {
                tracing::warn!(path = %path.display(), %error, "cannot read a state of release 0.1.0")
            }
        }
    }

    candidates.sort_by_key(|(_, state)| Reverse(state.cursor));
    let mut states = Vec::new();
    for (path, mut state) in candidates {
        state
            .sessions
            .retain(|session| missing_ids.remove(&session.id));
        if let session_count @ 1.. = state.sessions.len() {
            tracing::info!(path = %path.display(), session_count, "found configured sessions in another directory of release 0.1.0");
            states.push(state);
        }
    }
    states
}

/// Refuses a reload from `initial_config` to `config` that adds a session which only a restart can convert.
pub fn check_added_sessions(
    config: &GatewayConfig,
    initial_config: &GatewayConfig,
) -> Result<(), GatewayError> {
    let mut added_ids = &config.list_session_ids() - &initial_config.list_session_ids();
    let path = &initial_config.state_directory;
    if read_sibling_states(
        path,
        |(_, client)| client == initial_config.client,
        &mut added_ids,
    )
    .is_empty()
    {
        return Ok(());
    }
    let problem = "a directory beside it has an added session's state of release 0.1.0; restart the gateway to convert it";
    Err(GatewayError::from_problem(path, problem))
}
