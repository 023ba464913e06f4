//! Converts the state of release 0.1.0.
//!
//! That release kept ClOrdIDs only on its disk, and matched results to requests by their number. So the conversion first
//! collects the results and events that it had not handled. It acknowledges nothing and changes no file, so it can be
//! repeated after a crash. The converted orders get their tags when their session is opened.
//!
//! Several gateways of that release could share a key. One gateway can now serve all their sessions: it converts those
//! that its own directory lacks from the directories beside it.

mod files;
mod session;
mod siblings;
mod transfer;

use std::collections::{BTreeMap, BTreeSet};

use kestrel_book::{ClientTag, ExtendedOperation, OperationResult};
use kestrel_client::{Acknowledgement, ClientId, SessionId};
use kestrel_protocol::codec;
use kestrel_protocol::crypto::Digest;
use kestrel_storage::Disk;
use xxhash_rust::xxh3::xxh3_64;

use self::files::{JOURNAL_NAMES, SNAPSHOT_NAMES, State, read_state};
use self::session::SessionUpgrade;
pub use self::siblings::check_added_sessions;
use self::siblings::read_sibling_states;
use self::transfer::{finish_transfer, transfer_orders};
use crate::blocking::{BlockingLink, CaughtUpEvents};
use crate::journal::OpenedJournal;
use crate::link::ClusterLink;
use crate::store::Header;
use crate::trading::{create_acquisition, get_event_session, is_own_lease};
use crate::{GatewayConfig, GatewayError, Store};

/// Converts the release's files on `disk`, and the configured sessions that only a sibling directory has, durably.
///
/// It blocks until the cluster answers if there is anything to convert.
pub fn convert_released_states<L: ClusterLink>(
    opened: &mut OpenedJournal,
    disk: &dyn Disk,
    cluster_id: Digest,
    config: &GatewayConfig,
    connect: impl Fn(ClientId) -> Result<L, GatewayError>,
) -> Result<(), GatewayError> {
    let OpenedJournal { journal, store, .. } = opened;
    let path = &config.state_directory;
    let (released_client, mut own_state) = match journal.get_record_count() {
        0 => read_own_state(disk, cluster_id)?.unzip(),
        _ => (None, None),
    };
    let Some(client) = released_client.or(store.header.client) else {
        return Ok(());
    };

    let mut missing_ids = config.list_session_ids();
    missing_ids.retain(|id| store.find_session(*id).is_none());
    for session in own_state.iter().flat_map(|state| &state.sessions) {
        missing_ids.remove(&session.id);
    }
    let mut states = read_sibling_states(
        path,
        |identity| identity == (cluster_id, client),
        &mut missing_ids,
    );
    if own_state.is_none() && states.is_empty() {
        return Ok(());
    }

    tracing::info!(path = %path.display(), "converting the state of release 0.1.0; this needs a quorum");
    let mut link = BlockingLink::open(connect(client)?)?;
    for state in states.iter_mut().chain(&mut own_state) {
        remove_served_sessions(state, &mut link)?;
    }
    let needs_transfer = own_state.is_some() && client != config.client;
    if let Some(state) = own_state {
        if state.sessions.is_empty() {
            return Ok(());
        }
        check_sessions_are_unused(&missing_ids, config, &mut link)?;
        if !needs_transfer {
            acquire_first_lease(&state, &mut store.header, config, &mut link)?;
        }
        states.push(state);
    }

    store.header.client = Some(client);
    for state in states {
        convert_sessions(state, store, &mut link)?;
    }
    if needs_transfer {
        transfer_orders(store, &mut link, connect(config.client)?, config.client)?;
    }
    journal.append_changes(store);
    journal.sync_records()?;
    if needs_transfer {
        finish_transfer(store, &mut link)?;
    }
    remove_released_files(disk)
}

/// Returns `None` unless `disk` has a state that has been used with a cluster.
fn read_own_state(
    disk: &dyn Disk,
    cluster_id: Digest,
) -> Result<Option<(ClientId, State)>, GatewayError> {
    let path = disk.describe_path("");
    let state = read_state(disk).map_err(GatewayError::from_action(format!("read {path}")))?;
    match state.and_then(|state| Some((state.identity?, state))) {
        Some(((id, _), _)) if id != cluster_id => Err(GatewayError::from_problem(
            path.as_ref(),
            "it belongs to another cluster",
        )),
        state => Ok(state.map(|((_, client), state)| (client, state))),
    }
}

/// Removes the sessions that a later release has served since `state` was written.
fn remove_served_sessions(
    state: &mut State,
    link: &mut BlockingLink<impl ClusterLink>,
) -> Result<(), GatewayError> {
    for session in std::mem::take(&mut state.sessions) {
        let note = link.execute_control(&ExtendedOperation::GetNote(session.id))?;
        if note == OperationResult::Note(ClientTag::default()) {
            state.sessions.push(session);
        } else {
            tracing::warn!(session = %session.id, "another gateway has served the session since; ignoring its state of release 0.1.0");
        }
    }
    Ok(())
}

/// Refuses to serve a session without its state, because no report could name its orders.
fn check_sessions_are_unused(
    ids: &BTreeSet<SessionId>,
    config: &GatewayConfig,
    link: &mut BlockingLink<impl ClusterLink>,
) -> Result<(), GatewayError> {
    let ids = Vec::from_iter(ids.iter().copied());
    let sessions = link.open_sessions(&ids, Acknowledgement::Explicit)?;
    match sessions
        .iter()
        .find(|(_, session)| session.next_number.0 > 1)
    {
        None => Ok(()),
        Some((id, _)) => Err(GatewayError::from_problem(
            &config.state_directory,
            format!(
                "session {id} has been used, and neither this directory nor one beside it has its state; copy its gateway's state_directory there, or if that is lost, add the session after the first start"
            ),
        )),
    }
}

/// Of several gateways that have shared the key, one gets its lease. The others stop before they change a file.
fn acquire_first_lease(
    state: &State,
    header: &mut Header,
    config: &GatewayConfig,
    link: &mut BlockingLink<impl ClusterLink>,
) -> Result<(), GatewayError> {
    // The holder follows from `state`, so a conversion that is repeated after a crash recognizes its lease.
    let ids = Vec::from_iter(state.sessions.iter().map(|session| session.id));
    header.lineage.holder = xxh3_64(&codec::encode(&(ids, state.cursor))).max(1);
    loop {
        let lease = link.read_lease()?;
        if !is_own_lease(&lease, header) {
            let problem = format!(
                "another gateway now trades as client {}; add these sessions to that gateway, or give this one its own client",
                config.client
            );
            return Err(GatewayError::from_problem(&config.state_directory, problem));
        }
        if link
            .execute_control(&create_acquisition(&lease, header.lineage, None))?
            .is_accepted()
        {
            return Ok(());
        }
    }
}

fn convert_sessions(
    state: State,
    store: &mut Store,
    link: &mut BlockingLink<impl ClusterLink>,
) -> Result<(), GatewayError> {
    let ids: Vec<_> = state.sessions.iter().map(|session| session.id).collect();
    let mut opened_sessions = link.open_sessions(&ids, Acknowledgement::Explicit)?;
    let mut caught_up = CaughtUpEvents::default();
    if let Some(cursor) = state.cursor.filter(|_| !ids.is_empty()) {
        caught_up = link.read_events(cursor)?;
        store.header.cursor.get_or_insert(caught_up.end_cursor);
    }

    let mut events = BTreeMap::<_, Vec<_>>::new();
    for (_, event) in caught_up.events {
        if let Some(id) = get_event_session(&event) {
            events.entry(id).or_default().push(event);
        }
    }
    for session in state.sessions {
        let id = session.id;
        let opened = opened_sessions.remove(&id).expect("the session was opened");
        let store = store.change_session(id);
        let now = link.get_link().get_wall_time();
        SessionUpgrade::new(session, store).convert_session(
            opened,
            events.remove(&id).unwrap_or_default(),
            now,
        );
        store.counters.applied_cursor = caught_up.end_cursor;
        if caught_up.has_gap {
            store.declare_events_missed();
        }
    }
    Ok(())
}

/// Call it once the converted state is durable.
fn remove_released_files(disk: &dyn Disk) -> Result<(), GatewayError> {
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
