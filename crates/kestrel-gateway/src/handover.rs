//! Moves a state directory to a replacement key.
//!
//! Orders belong to their key, so those of the old key are canceled and reported first. Sequence numbers, ClOrdIDs,
//! unsent reports and the requests that have not executed all carry over.

use std::collections::BTreeMap;

use kestrel_book::{EventKind, ExtendedOperation, MarketOperation, Operation, OperationResult};
use kestrel_client::{Acknowledgement, ClientId, Cursor, SessionId};
use kestrel_protocol::codec;
use kestrel_protocol::request::SessionError;

use crate::blocking::{BlockingLink, CaughtUpEvents};
use crate::link::ClusterLink;
use crate::store::{Header, SessionStore, Table};
use crate::trading::{
    CONTROL_SESSION, OrderIndex, SessionNote, SessionOrders, create_acquisition,
    create_name_lookups, create_term_marker, get_event_session, is_marker_of_later_term,
    is_other_trader, is_own_lease, is_retired_lease,
};
use crate::{GatewayConfig, GatewayError, SessionConfig, Store};

type Indexes = BTreeMap<SessionId, OrderIndex>;

pub fn build_indexes(store: &Store) -> Indexes {
    let sessions = store.iter_sessions();
    sessions
        .map(|session| (session.id, OrderIndex::build(session)))
        .collect()
}

/// Returns whether the configuration has the trader of `session` under the same id, or `None` if the session's release
/// has not recorded its trader.
fn find_continuation(
    session: &SessionStore,
    config: &GatewayConfig,
    link: &mut BlockingLink<impl ClusterLink>,
) -> Result<Option<bool>, GatewayError> {
    let is_same_kind = |other: &&SessionConfig| {
        other.id == session.id && other.drop_copy == session.counters.is_drop_copy
    };
    let Some(session_config) = config.sessions.iter().find(is_same_kind) else {
        return Ok(Some(false));
    };
    if !is_other_trader(session_config, session) {
        let is_recorded = session_config.drop_copy || session.counters.trader_hash.is_some();
        return Ok(is_recorded.then_some(true));
    } else if session.is_unidentified() {
        for lookup in create_name_lookups(&config.comp_id, session_config) {
            if let OperationResult::FoundNameClaim(Some(claim)) = link.execute_control(&lookup)?
                && session.is_identified_by(&claim)
            {
                return Ok(Some(true));
            }
        }
    }
    Ok(Some(false))
}

/// Fails if `config` continues no session of `store`, or its key cannot serve that. Nothing has been canceled yet.
///
/// Returns false if only the ids of the sessions show a continuation.
fn check_replacement(
    store: &Store,
    config: &GatewayConfig,
    new_link: &mut BlockingLink<impl ClusterLink>,
) -> Result<bool, GatewayError> {
    let is_used = |session: &&SessionStore| {
        session.counters.is_tracked && session.counters.may_have_reports()
    };
    let (mut is_proven, mut has_used_session) = (false, false);
    let mut continued_sessions = Vec::new();
    for session in store.iter_sessions().filter(is_used) {
        let continuation = find_continuation(session, config, new_link)?;
        has_used_session = true;
        is_proven |= continuation == Some(true);
        continued_sessions.extend((continuation != Some(false)).then_some(session));
    }
    if has_used_session && continued_sessions.is_empty() {
        let old_client = store.header.client.expect("the state has a client");
        return Err(GatewayError::OtherGatewayState(old_client));
    }

    let result =
        new_link.execute_control(&ExtendedOperation::Market(MarketOperation::GetClient))?;
    if matches!(result, OperationResult::Client(client) if client.is_drop_copy)
        && continued_sessions
            .iter()
            .any(|session| !session.counters.is_drop_copy)
    {
        return Err(GatewayError::ReadOnlyReplacement(config.client));
    }
    Ok(is_proven || !has_used_session)
}

pub fn connect_old_client<L: ClusterLink>(
    mut connect: impl FnMut(ClientId) -> Result<L, GatewayError>,
    old_client: ClientId,
) -> Result<BlockingLink<L>, GatewayError> {
    let link = connect(old_client).map_err(|error| GatewayError::OldKey {
        client: old_client,
        error: error.into(),
    })?;
    BlockingLink::open(link, old_client)
}

/// Returns whether `error` of [`connect_old_client`] allows that the key is revoked. The file of a revoked key is not needed.
pub fn may_be_revoked(error: &GatewayError) -> bool {
    matches!(
        error,
        GatewayError::Key(SessionError::Revoked) | GatewayError::OldKey { .. }
    )
}

/// Returns the error to report if the old key has failed with `key_error`, and its successor with `error`.
pub fn select_error(key_error: GatewayError, error: GatewayError) -> GatewayError {
    match (&key_error, &error) {
        (GatewayError::OldKey { .. }, GatewayError::NotSuccessor { .. }) => key_error,
        _ => error,
    }
}

/// Changes `store` to `config.client`. `connect` returns a link with the key of a client.
pub fn move_to_client<L: ClusterLink>(
    store: &mut Store,
    mut connect: impl FnMut(ClientId) -> Result<L, GatewayError>,
    config: &GatewayConfig,
) -> Result<(), GatewayError> {
    let new_client = config.client;
    let mut new_link = BlockingLink::open(connect(new_client)?, new_client)?;
    let is_proven = check_replacement(store, config, &mut new_link)?;

    let mut indexes = build_indexes(store);
    for id in store.list_sessions() {
        store.rewind_to_backlog(id);
        store.change_session(id).counters.is_move_stale = false;
    }

    let old_client = store.header.client.expect("the state has a client");
    let has_drop_copy = store
        .iter_sessions()
        .any(|session| session.counters.is_drop_copy);
    let old_link = connect_old_client(connect, old_client);
    // Only a revocation that names the successor then shows that this is not another desk with the same ids.
    if old_link.is_ok() && !is_proven {
        return Err(GatewayError::UnrecordedTraders {
            old_client,
            new_client,
        });
    }
    match old_link.and_then(|link| close_old_orders(store, &mut indexes, link, new_client)) {
        Ok(()) => {}
        Err(key_error) if may_be_revoked(&key_error) => {
            let last_cursor = succeed_revoked_key(store, &mut indexes, &mut new_link)
                .map_err(|error| select_error(key_error, error))?;
            if let Some(cursor) = last_cursor.filter(|_| has_drop_copy) {
                store.header.cursor = Some(new_link.find_next_copy(old_client, cursor)?);
            }
        }
        // The cluster has lost the key's registration, and so all of its events.
        Err(GatewayError::Key(error)) => {
            tracing::warn!(%error, "cannot read the last events of the old key");
            for (&id, index) in &indexes {
                let session = store.change_session(id);
                let may_have_orders = index.has_open_orders()
                    || session.count_rows(Table::Requests) > 0
                    || session.may_lack_records();
                if may_have_orders {
                    session.declare_events_missed();
                }
            }
        }
        Err(GatewayError::StaleState) => {
            tracing::warn!("another gateway has moved the sessions; discarding the state");
            store.clear_state();
            return Ok(());
        }
        Err(error) => return Err(error),
    }

    // The new key's copies continue where those of the old key end.
    let cursor = store.header.cursor.filter(|_| has_drop_copy);
    assign_client(store, new_client, cursor);
    Ok(())
}

/// `cursor` is where the events of `new_client` begin to matter, or `None` for their current end.
pub fn assign_client(store: &mut Store, new_client: ClientId, cursor: Option<Cursor>) {
    let old_client = store.header.client;
    let end_cursor = store.header.cursor.unwrap_or_default();
    for id in store.list_sessions() {
        let session = store.change_session(id);
        session.counters.move_cursor = session.counters.move_cursor.max(end_cursor);
        session.counters.is_tracked = true;
        session.counters.predecessor = old_client;
        session.counters.irreplaceable_end_index = session.counters.next_message_index;
        session.counters.applied_cursor = Cursor::default();
        session.counters.reported_cursor = Cursor::default();
        session.remove_rows_before(Table::EarlyUpdates, u64::MAX);
    }
    store.header = Header {
        client: Some(new_client),
        is_moved: true,
        cursor,
        ..Header::default()
    };
}

/// Returns whether the state has acquired its key's lease, and has not begun to read the key's events.
fn is_takeover_unfinished(header: &Header) -> bool {
    header.cursor.is_none() && !header.is_moved
}

/// Applies the last events of the revoked key that `store` names. Returns the cursor of that key's last event.
fn succeed_revoked_key(
    store: &mut Store,
    indexes: &mut Indexes,
    new_link: &mut BlockingLink<impl ClusterLink>,
) -> Result<Option<Cursor>, GatewayError> {
    if store.header.cursor.is_none() {
        // The notes that give the start of the unconfirmed reports are gone, so all retained events are reported.
        store.header.cursor = Some(Cursor::GENESIS);
        // A moved state may be an older copy of the one that has held an earlier term.
        if !store.header.is_moved || store.header.term > 1 {
            for id in store.list_sessions() {
                store.change_session(id).declare_state_lost();
            }
        }
    }
    let Header {
        client: Some(old_client),
        cursor: Some(cursor),
        term,
        ..
    } = store.header
    else {
        return Ok(None);
    };
    let now = new_link.get_link().get_wall_time();
    let caught_up = new_link.read_predecessor_events(old_client, cursor)?;
    let last_cursor = caught_up.events.last().map(|(cursor, _)| *cursor);
    let last_cursor = last_cursor.or(store.header.anchor.map(|anchor| anchor.cursor));

    // The revocation has removed the lease and the notes, so only a marker shows that a standby has taken over.
    let has_later_term = caught_up.events.iter().any(|(_, event)| matches!(event.kind, EventKind::Marker(value) if is_marker_of_later_term(value, term)));
    apply_caught_up_events(store, indexes, caught_up);
    for (&id, index) in indexes.iter() {
        let session = store.change_session(id);
        if index.has_open_orders() && !session.counters.needs_listing {
            return Err(GatewayError::RevokedOrdersRest(old_client));
        }
        session.skip_unrecorded_reservation();
        session.counters.is_move_stale = has_later_term;
        if has_later_term {
            // The standby may have begun a day, which the next reset must not begin again.
            session.counters.decisions.sequence_day = None;
            session.declare_state_lost();
        }
        if has_later_term || session.may_lack_records() {
            session.declare_refusals_lost(now);
        }
    }
    Ok(last_cursor)
}

fn close_old_orders(
    store: &mut Store,
    indexes: &mut Indexes,
    mut link: BlockingLink<impl ClusterLink>,
    new_client: ClientId,
) -> Result<(), GatewayError> {
    let term = retire_old_key(store, &mut link, new_client)?;
    apply_events(store, indexes, &mut link)?;

    let mut ids = store.list_sessions();
    ids.retain(|id| {
        indexes[id].has_open_orders() || store.change_session(*id).counters.needs_listing
    });
    link.open_sessions(&ids, Acknowledgement::OnDelivery)?;
    let cancel = codec::encode(&Operation::MassCancel {
        symbol: None,
        side: None,
        start: None,
    });
    for id in ids {
        while let OperationResult::MassCanceled { next: Some(_), .. } =
            link.execute_operation(id, &cancel)?
        {}
    }
    apply_events(store, indexes, &mut link)?;

    let create_release = |session| {
        ExtendedOperation::SetSessionName {
            term,
            session,
            name: None,
        }
        .encode()
    };
    let releases = Vec::from_iter(store.list_sessions().into_iter().map(create_release));
    link.execute_operations(CONTROL_SESSION, &releases)
        .map(drop)
}

/// Ends the term of the old key's gateway, keeps its standbys from taking over, and applies its notes. Returns the new term.
fn retire_old_key(
    store: &mut Store,
    link: &mut BlockingLink<impl ClusterLink>,
    new_client: ClientId,
) -> Result<u64, GatewayError> {
    // An acquisition of the previous process may still execute, and then this one is refused.
    let term = loop {
        let lease = link.read_lease()?;
        if !is_own_lease(&lease, &store.header)
            || is_takeover_unfinished(&store.header) && lease.term > 1 && !is_retired_lease(&lease)
        {
            if is_retired_lease(&lease) {
                return Err(GatewayError::StaleState);
            }
            let old_client = store.header.client.expect("the state has a client");
            return Err(GatewayError::OldKeyInUse(old_client));
        }
        let acquisition = create_acquisition(&lease, &store.header, Some(new_client));
        if let OperationResult::Lease(lease) = link.execute_control(&acquisition)? {
            break lease.term;
        }
    };
    link.execute_control(&create_term_marker(term))?;

    let sessions = link.open_sessions(&[CONTROL_SESSION], Acknowledgement::OnDelivery)?;
    let control_epoch = Some(sessions[&CONTROL_SESSION].epoch);
    let now = link.get_link().get_wall_time();
    for id in store.list_sessions() {
        if let OperationResult::Note(tag) = link.execute_control(&ExtendedOperation::GetNote(id))? {
            let note = SessionNote::from_tag(&tag);
            store
                .change_session(id)
                .apply_note(note.as_ref(), control_epoch, now);
        }
    }
    Ok(term)
}

pub fn apply_events(
    store: &mut Store,
    indexes: &mut Indexes,
    link: &mut BlockingLink<impl ClusterLink>,
) -> Result<(), GatewayError> {
    // Without a cursor, no order has been sent.
    let Some(cursor) = store.header.cursor else {
        return Ok(());
    };
    apply_caught_up_events(store, indexes, link.read_events(cursor)?);
    Ok(())
}

fn apply_caught_up_events(store: &mut Store, indexes: &mut Indexes, caught_up: CaughtUpEvents) {
    let drop_copies = store
        .iter_sessions()
        .filter(|session| session.counters.is_drop_copy);
    let drop_copy_ids = Vec::from_iter(drop_copies.map(|session| session.id));
    store.header.cursor = Some(caught_up.end_cursor);

    for (cursor, event) in caught_up.events {
        for &id in &drop_copy_ids {
            store.change_session(id).apply_copy(cursor, &event);
        }
        if let Some(id) = get_event_session(&event)
            && let Some(index) = indexes.get_mut(&id)
        {
            let store = store.change_session(id);
            SessionOrders { store, index }.apply_event(cursor, event);
        }
    }
    if caught_up.has_gap {
        for id in store.list_sessions() {
            store.change_session(id).declare_events_missed();
        }
    }
}
