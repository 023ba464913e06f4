//! Converts the state of release 0.1.0.
//!
//! That release kept ClOrdIDs only on its disk, and matched results to requests by their number. So the conversion first
//! collects the results and events that it had not handled. It acknowledges nothing and changes no file, so it can be
//! repeated after a crash. The converted orders get their tags when their session is opened.

mod files;
mod session;

use std::collections::BTreeMap;

use kestrel_client::{Acknowledgement, ClientId};
use kestrel_protocol::crypto::Digest;
use kestrel_storage::Disk;

use self::files::{JOURNAL_NAMES, SNAPSHOT_NAMES, read_state};
use self::session::SessionUpgrade;
use crate::blocking::{BlockingLink, CaughtUpEvents};
use crate::link::ClusterLink;
use crate::trading::get_event_session;
use crate::{GatewayError, Store};

/// Fills the empty `store` from the release's files on `disk`. Returns whether there was a state to convert.
pub fn convert_released_state<L: ClusterLink>(
    disk: &dyn Disk,
    identity: (Digest, ClientId),
    store: &mut Store,
    connect: impl FnOnce() -> Result<L, GatewayError>,
) -> Result<bool, GatewayError> {
    let path = disk.describe_path("");
    let state = read_state(disk).map_err(GatewayError::from_action(format!("read {path}")))?;
    let Some(state) = state.filter(|state| state.identity.is_some()) else {
        return Ok(false);
    };
    if state.identity != Some(identity) {
        let problem = "it belongs to another cluster or client; upgrade it with the client that it was used with";
        return Err(GatewayError::from_problem(path.as_ref(), problem));
    }

    tracing::info!(
        path,
        "converting the state of release 0.1.0; this needs a quorum"
    );
    let mut link = BlockingLink::open(connect()?)?;
    if link.read_lease()?.term > 0 {
        tracing::warn!(
            path,
            "another gateway has used the key since; ignoring the state"
        );
        return Ok(false);
    }

    let ids: Vec<_> = state.sessions.iter().map(|session| session.id).collect();
    let mut opened_sessions = link.open_sessions(&ids, Acknowledgement::Explicit)?;
    let caught_up = match state.cursor {
        Some(cursor) => link.read_events(cursor)?,
        None => CaughtUpEvents::default(),
    };

    let mut events = BTreeMap::<_, Vec<_>>::new();
    for (_, event) in caught_up.events {
        if let Some(id) = get_event_session(&event) {
            events.entry(id).or_default().push(event);
        }
    }
    for session in state.sessions {
        let id = session.id;
        let opened = opened_sessions.remove(&id).expect("the session was opened");
        let upgrade = SessionUpgrade::new(session, store.change_session(id));
        let now = link.get_link().get_wall_time();
        upgrade.convert_session(opened, events.remove(&id).unwrap_or_default(), now);
        if caught_up.has_gap {
            store.change_session(id).declare_events_missed();
        }
    }

    store.header.client = Some(identity.1);
    store.header.cursor = state.cursor.map(|_| caught_up.end_cursor);
    Ok(true)
}

/// Call it once the converted state is durable.
pub fn remove_released_files(disk: &dyn Disk) -> Result<(), GatewayError> {
    for name in JOURNAL_NAMES.into_iter().chain(SNAPSHOT_NAMES) {
        match disk.remove_file(name) {
            Err(error) if error.kind() != std::io::ErrorKind::NotFound => {
                let action = format!("remove {}", disk.describe_path(name));
                return Err(GatewayError::from_action(action)(error));
            }
            _ => {}
        }
    }
    Ok(())
}
