//! Moves a state directory to a replacement key.
//!
//! Orders belong to their key, so those of the old key are canceled and reported first. Sequence numbers, ClOrdIDs,
//! unsent reports and the requests that have not executed all carry over.

use std::collections::BTreeMap;

use kestrel_book::{ExtendedOperation, Operation, OperationResult};
use kestrel_client::{Acknowledgement, ClientId, Cursor, SessionId};
use kestrel_protocol::codec;

use crate::blocking::BlockingLink;
use crate::link::ClusterLink;
use crate::store::{Header, Table};
use crate::trading::{
    OrderIndex, SessionNote, SessionOrders, create_acquisition, create_term_marker,
    get_event_session, is_own_lease, is_retired_lease,
};
use crate::{GatewayError, Store};

type Indexes = BTreeMap<SessionId, OrderIndex>;

/// Changes `store` to `new_client`. `old_link` has the key of the client that `store` names.
pub fn move_to_client(
    store: &mut Store,
    old_link: impl ClusterLink,
    new_client: ClientId,
) -> Result<(), GatewayError> {
    let mut indexes = Indexes::new();
    for id in store.list_sessions() {
        indexes.insert(id, OrderIndex::build(store.change_session(id)));
    }

    match close_old_orders(store, &mut indexes, old_link, new_client) {
        Ok(()) => {}
        Err(GatewayError::Key(error)) => {
            tracing::warn!(%error, "cannot read the last events of the old key");
            for (&id, index) in &indexes {
                let session = store.change_session(id);
                let may_have_orders = index.has_open_orders()
                    || session.count_rows(Table::Requests) > 0
                    || session.counters.reserved_outgoing > session.counters.last_outgoing;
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

    for id in store.list_sessions() {
        let session = store.change_session(id);
        session.counters.is_tracked = true;
        session.counters.irreplaceable_end_index = session.counters.next_message_index;
        session.counters.applied_cursor = Cursor::default();
        session.counters.reported_cursor = Cursor::default();
        session.remove_rows_before(Table::EarlyUpdates, u64::MAX);
    }
    store.header = Header {
        client: Some(new_client),
        is_moved: true,
        ..Header::default()
    };
    Ok(())
}

fn close_old_orders(
    store: &mut Store,
    indexes: &mut Indexes,
    link: impl ClusterLink,
    new_client: ClientId,
) -> Result<(), GatewayError> {
    let mut link = BlockingLink::open(link)?;
    retire_old_key(store, &mut link, new_client)?;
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
    apply_events(store, indexes, &mut link)
}

/// Ends the term of the old key's gateway, keeps its standbys from taking over, and applies its notes.
fn retire_old_key(
    store: &mut Store,
    link: &mut BlockingLink<impl ClusterLink>,
    new_client: ClientId,
) -> Result<(), GatewayError> {
    // An acquisition of the previous process may still execute, and then this one is refused.
    let term = loop {
        let lease = link.read_lease()?;
        if !is_own_lease(&lease, &store.header) {
            if is_retired_lease(&lease) {
                return Err(GatewayError::StaleState);
            }
            let old_client = store.header.client.expect("the state has a client");
            return Err(GatewayError::OldKeyInUse(old_client));
        }
        let acquisition = create_acquisition(&lease, store.header.lineage, Some(new_client));
        if let OperationResult::Lease(lease) = link.execute_control(&acquisition)? {
            break lease.term;
        }
    };
    link.execute_control(&create_term_marker(term))?;

    for id in store.list_sessions() {
        if let OperationResult::Note(tag) = link.execute_control(&ExtendedOperation::GetNote(id))?
            && let Some(note) = SessionNote::from_tag(&tag)
        {
            store.change_session(id).apply_note(&note);
        }
    }
    Ok(())
}

fn apply_events(
    store: &mut Store,
    indexes: &mut Indexes,
    link: &mut BlockingLink<impl ClusterLink>,
) -> Result<(), GatewayError> {
    // Without a cursor, no order has been sent.
    let Some(cursor) = store.header.cursor else {
        return Ok(());
    };
    let caught_up = link.read_events(cursor)?;
    store.header.cursor = Some(caught_up.end_cursor);

    for (cursor, event) in caught_up.events {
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
    Ok(())
}
