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

use kestrel_book::{Event, EventKind, ExtendedOperation, OperationResult, parse_transfer_note};
use kestrel_client::{Acknowledgement, ClientId, Cursor, SessionId};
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
use crate::handover::{build_indexes, connect_old_client, may_be_revoked, select_error};
use crate::journal::OpenedJournal;
use crate::link::ClusterLink;
use crate::store::{Header, SessionStore};
use crate::trading::{
    OrderIndex, SessionNote, SessionOrders, create_acquisition, get_event_session,
    is_lease_of_new_state, is_own_lease, is_unused_lease,
};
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
    let (released_client, own_state) = match journal.get_record_count() {
        0 => read_own_state(disk, cluster_id)?.unzip(),
        _ => (None, None),
    };
    let Some(client) = released_client.or(store.header.client) else {
        return Ok(());
    };

    let mut missing_ids = config.list_session_ids();
    if let Some(state) = own_state
        .as_ref()
        .filter(|state| client != config.client && !state.sessions.is_empty())
        && !state.sessions.iter().any(|session| {
            config
                .sessions
                .iter()
                .any(|config| config.id == session.id && !config.drop_copy)
        })
    {
        return Err(GatewayError::OtherGatewayState(client));
    }
    missing_ids.retain(|id| {
        store
            .find_session(*id)
            .is_none_or(|session| session.counters.is_unused() && !session.counters.is_drop_copy)
    });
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
    let link = if client == config.client {
        BlockingLink::open(connect(client)?, client)
    } else {
        connect_old_client(&connect, client)
    };
    let mut link = match link {
        Err(key_error) if client != config.client && may_be_revoked(&key_error) => {
            // The revocation has removed the notes, which tell a sibling directory from a backup.
            let Some(state) = own_state else {
                return Ok(());
            };
            let mut link = BlockingLink::open(connect(config.client)?, config.client)?;
            convert_revoked_state(state, client, store, &mut link)
                .map_err(|error| select_error(key_error, error))?;
            journal.append_changes(store);
            journal.sync_records()?;
            return remove_released_files(disk);
        }
        result => result?,
    };
    let needs_transfer = own_state.is_some() && client != config.client;
    let may_merge =
        own_state.is_some() && !needs_transfer && is_lease_of_new_state(&link.read_lease()?);
    for state in &mut states {
        remove_served_sessions(state, config.client, may_merge, &mut link)?;
    }
    let mut is_transfer_resumed = false;
    if let Some(state) = own_state {
        if state.sessions.is_empty() {
            return Ok(());
        }
        let later_uses = check_state_is_current(&state, config, may_merge, &mut link)?;
        is_transfer_resumed = later_uses.contains(&LaterUse::Transfer(config.client));
        check_sessions_are_unused(&missing_ids, config, &mut link)?;
        if !needs_transfer {
            let has_standby = later_uses
                .iter()
                .any(|later_use| matches!(later_use, LaterUse::Standby(_)));
            acquire_first_lease(&state, &mut store.header, config, has_standby, &mut link)?;
        }
        states.push(state);
    }

    store.header.client = Some(client);
    // The orders that an earlier start has moved have their events under the new key.
    let mut moved = CaughtUpEvents::default();
    let stored_cursor = states.iter().filter_map(|state| state.cursor).min();
    let resumed_cursor = stored_cursor.filter(|_| is_transfer_resumed);
    if let Some(cursor) = resumed_cursor {
        moved = BlockingLink::open(connect(config.client)?, config.client)?.read_events(cursor)?;
    }
    for state in states {
        convert_sessions(state, store, &mut link, &moved, may_merge)?;
    }
    let start_cursor = resumed_cursor
        .map(|_| moved.end_cursor)
        .or(store.header.cursor);
    if needs_transfer {
        transfer_orders(
            store,
            &mut link,
            connect(config.client)?,
            config.client,
            start_cursor,
            is_transfer_resumed,
        )?;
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

/// What a later release has done with a session.
#[derive(PartialEq, Eq)]
enum LaterUse {
    None,
    /// It has begun to move the orders to this client.
    Transfer(ClientId),
    /// It has served the trader without this state. The trader has confirmed its reports before the cursor.
    Standby(Cursor),
    Served,
}

impl LaterUse {
    fn permits_conversion(&self, client: ClientId) -> bool {
        matches!(self, Self::None | Self::Standby(_)) || *self == Self::Transfer(client)
    }
}

/// `may_merge` states that no converted state has held the key's lease.
fn read_later_use(
    id: SessionId,
    may_merge: bool,
    link: &mut BlockingLink<impl ClusterLink>,
) -> Result<LaterUse, GatewayError> {
    let OperationResult::Note(tag) = link.execute_control(&ExtendedOperation::GetNote(id))? else {
        unreachable!("the book never rejects GetNote");
    };
    let note = SessionNote::from_tag(&tag).filter(|note| !note.is_unused);
    Ok(match (parse_transfer_note(&tag), note) {
        (Some(client), _) => LaterUse::Transfer(client),
        (None, None) => LaterUse::None,
        (None, Some(note)) if may_merge && note.may_precede_conversion() => {
            LaterUse::Standby(note.cursor)
        }
        (None, Some(_)) => LaterUse::Served,
    })
}

/// Removes the sessions of a sibling directory that another gateway than that of `client` has taken since.
fn remove_served_sessions(
    state: &mut State,
    client: ClientId,
    may_merge: bool,
    link: &mut BlockingLink<impl ClusterLink>,
) -> Result<(), GatewayError> {
    for session in std::mem::take(&mut state.sessions) {
        if read_later_use(session.id, may_merge, link)?.permits_conversion(client) {
            state.sessions.push(session);
        } else {
            tracing::warn!(session = %session.id, "another gateway has served the session since; ignoring its state of release 0.1.0");
        }
    }
    Ok(())
}

/// Fails if another gateway has taken a session of `state`. Returns the later use of each session.
fn check_state_is_current(
    state: &State,
    config: &GatewayConfig,
    may_merge: bool,
    link: &mut BlockingLink<impl ClusterLink>,
) -> Result<Vec<LaterUse>, GatewayError> {
    let mut later_uses = Vec::new();
    for id in state.sessions.iter().map(|session| session.id) {
        let problem = match read_later_use(id, may_merge, link)? {
            later_use if later_use.permits_conversion(config.client) => {
                later_uses.push(later_use);
                continue;
            }
            LaterUse::Transfer(client) => format!(
                "some orders of session {id} may have moved to client {client}; start the gateway with client = {client}"
            ),
            _ => format!(
                "another gateway has served session {id} since release 0.1.0 wrote this state; reconcile its fills with `kestrel audit export`, and start this gateway with an empty state_directory"
            ),
        };
        return Err(GatewayError::from_problem(&config.state_directory, problem));
    }
    Ok(later_uses)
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

/// The holder follows from the sessions, so a conversion that is repeated after a crash recognizes its lease. Release 0.3.0
/// included the cursor, which a power loss can move back.
fn set_first_holder(state: &State, header: &mut Header) {
    let ids = Vec::from_iter(state.sessions.iter().map(|session| session.id));
    header.lineage.holder = xxh3_64(&codec::encode(&ids)).max(1);
    header.previous_holder = xxh3_64(&codec::encode(&(ids, state.cursor))).max(1);
}

/// Of several gateways that have shared the key, one gets its lease. The others stop before they change a file.
///
/// `has_standby` states that the holder has served a session of `state` without it, and so yields.
fn acquire_first_lease(
    state: &State,
    header: &mut Header,
    config: &GatewayConfig,
    has_standby: bool,
    link: &mut BlockingLink<impl ClusterLink>,
) -> Result<(), GatewayError> {
    set_first_holder(state, header);
    loop {
        let lease = link.read_lease()?;
        let yields = is_unused_lease(&lease) || has_standby && is_lease_of_new_state(&lease);
        if !is_own_lease(&lease, header) && !yields {
            let problem = format!(
                "another gateway now trades as client {}; add these sessions to that gateway, or give this one its own client",
                config.client
            );
            return Err(GatewayError::from_problem(&config.state_directory, problem));
        }
        if link
            .execute_control(&create_acquisition(&lease, header, None))?
            .is_accepted()
        {
            return Ok(());
        }
    }
}

/// Converts the state of the revoked `client`. `link` has the key of its successor, to which the state then moves.
fn convert_revoked_state(
    state: State,
    client: ClientId,
    store: &mut Store,
    link: &mut BlockingLink<impl ClusterLink>,
) -> Result<(), GatewayError> {
    store.header.client = Some(client);
    convert_sessions(state, store, link, &CaughtUpEvents::default(), false)?;
    for (id, index) in build_indexes(store) {
        if index.has_open_orders() && !store.change_session(id).counters.has_missed_events {
            return Err(GatewayError::RevokedOrdersRest(client));
        }
    }
    Ok(())
}

/// Merges the events of two clients into the order of their execution.
fn merge_events(left: Vec<(Cursor, Event)>, right: &[(Cursor, Event)]) -> Vec<Event> {
    let get_rank = |event: &Event| match &event.kind {
        EventKind::Execution(fill) => (event.position, fill.trade_id),
        _ => (event.position, None),
    };
    let mut right = right.iter().map(|(_, event)| event.clone()).peekable();
    let mut events = Vec::new();
    for (_, event) in left {
        events.extend(std::iter::from_fn(|| {
            right.next_if(|other| get_rank(other) < get_rank(&event))
        }));
        events.push(event);
    }
    events.extend(right);
    events
}

/// `link` has the key that `store` names, or that of its successor. `moved` has the events of the orders that have moved.
fn convert_sessions(
    state: State,
    store: &mut Store,
    link: &mut BlockingLink<impl ClusterLink>,
    moved: &CaughtUpEvents,
    may_merge: bool,
) -> Result<(), GatewayError> {
    let ids: Vec<_> = state.sessions.iter().map(|session| session.id).collect();
    let predecessor = store.header.client.filter(|client| *client != link.client);
    let mut opened_sessions = match predecessor {
        Some(_) => BTreeMap::new(),
        None => link.open_sessions(&ids, Acknowledgement::Explicit)?,
    };
    let mut caught_up = CaughtUpEvents::default();
    if let Some(cursor) = state.cursor.filter(|_| !ids.is_empty()) {
        caught_up = match predecessor {
            Some(client) => link.read_predecessor_events(client, cursor)?,
            None => link.read_events(cursor)?,
        };
        store.header.cursor.get_or_insert(caught_up.end_cursor);
    }

    let mut standby_sessions = BTreeMap::new();
    for &id in ids.iter().filter(|_| may_merge) {
        if let LaterUse::Standby(cursor) = read_later_use(id, may_merge, link)? {
            standby_sessions.insert(id, (cursor, Vec::new()));
        }
    }
    // Like a moved state, it then learns the standby's decisions from the notes, and demands a sequence reset.
    store.header.is_moved |= !standby_sessions.is_empty();
    for (cursor, event) in &caught_up.events {
        if let EventKind::OrderUpdate(update) = &event.kind
            && let Some((_, updates)) = standby_sessions.get_mut(&update.session)
        {
            updates.push((*cursor, event.clone()));
        }
    }

    let mut events = BTreeMap::<_, Vec<_>>::new();
    for event in merge_events(caught_up.events, &moved.events) {
        if let Some(id) = get_event_session(&event) {
            events.entry(id).or_default().push(event);
        }
    }
    for session in state.sessions {
        let id = session.id;
        let opened = opened_sessions.remove(&id);
        let store = store.change_session(id);
        store.clear_session();
        let now = link.get_link().get_wall_time();
        SessionUpgrade::new(session, store).convert_session(
            opened,
            events.remove(&id).unwrap_or_default(),
            now,
        );
        // The events of that release have no ClOrdIDs, so no other gateway can rebuild these reports and orders.
        store.counters.irreplaceable_end_index = store.counters.next_message_index;
        store.counters.key_change_time = Some(now);
        if let Some((reported_cursor, updates)) = standby_sessions.remove(&id) {
            apply_standby_updates(store, reported_cursor, updates);
        }
        store.counters.applied_cursor = caught_up.end_cursor;
        if caught_up.has_gap || moved.has_gap {
            store.declare_events_missed();
        }
    }
    Ok(())
}

/// Adds the orders that a standby has entered, and reports their updates from `reported_cursor` on.
fn apply_standby_updates(
    store: &mut SessionStore,
    reported_cursor: Cursor,
    updates: Vec<(Cursor, Event)>,
) {
    store.counters.reported_cursor = reported_cursor;
    let index = &mut OrderIndex::build(store);
    let mut orders = SessionOrders { store, index };
    for (cursor, event) in updates {
        orders.apply_event(cursor, event);
    }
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

#[cfg(test)]
mod tests {
    use kestrel_book::Lease;

    use super::*;

    #[test]
    fn repeated_conversion_recognizes_its_lease_with_an_earlier_cursor() {
        let [first, repeated] = [Cursor::GENESIS.next(), Cursor::GENESIS].map(|cursor| {
            let state = State {
                cursor: Some(cursor),
                ..State::default()
            };
            let mut header = Header::default();
            set_first_holder(&state, &mut header);
            header
        });
        let ExtendedOperation::AcquireLease { note, .. } =
            create_acquisition(&Lease::default(), &first, None)
        else {
            panic!("expected AcquireLease");
        };
        assert!(is_own_lease(
            &Lease {
                term: 1,
                renewal_count: 0,
                note
            },
            &repeated
        ));
    }
}
