//! Moves a converted state and its resting orders to another key. The old key's lease stays with the gateway that has
//! shared it.

use kestrel_book::{
    ClientTag, ExtendedOperation, OperationResult, RejectReason, create_transfer_note,
};
use kestrel_client::{Acknowledgement, ClientId, Cursor};
use kestrel_protocol::codec;

use crate::blocking::BlockingLink;
use crate::handover::{apply_events, assign_client, build_indexes};
use crate::link::ClusterLink;
use crate::{GatewayError, Store};

/// It can be repeated with the same `store` after a crash or a refusal, which `is_resumed` states. `store` has
/// the events of `new_client` before `start_cursor`.
pub fn transfer_orders<L: ClusterLink>(
    store: &mut Store,
    old_link: &mut BlockingLink<L>,
    new_link: L,
    new_client: ClientId,
    start_cursor: Option<Cursor>,
    is_resumed: bool,
) -> Result<(), GatewayError> {
    let mut new_link = BlockingLink::open(new_link, new_client)?;
    new_link.open_sessions(&store.list_sessions(), Acknowledgement::OnDelivery)?;
    let previous_client = store.header.client.expect("the state has a client");
    let mut indexes = build_indexes(store);
    let mut may_have_moved = is_resumed;

    for (&session, index) in &indexes {
        let transfers = Vec::from_iter(index.list_open_ids().into_iter().map(|client_order_id| {
            ExtendedOperation::TransferOrder {
                previous_client,
                client_order_id,
            }
            .encode()
        }));
        let note_result = old_link.write_note(session, &create_transfer_note(new_client))?;
        let mut results = new_link.execute_operations(session, &transfers)?;
        may_have_moved |= results.iter().any(OperationResult::is_accepted);
        results.insert(0, note_result);

        // An unknown order has left the book, or an interrupted start has moved it.
        let mut reasons = results
            .iter()
            .filter_map(OperationResult::get_reject_reason);
        if let Some(reason) = reasons.find(|reason| *reason != RejectReason::UnknownOrder) {
            // The notes keep a start with another client from leaving the moved orders behind.
            if !may_have_moved {
                write_notes(store, old_link, &ClientTag::default())?;
            }
            return Err(GatewayError::Transfer {
                session,
                new_client,
                reason,
            });
        }
    }

    // Each later fill is an event of one of the two keys.
    apply_events(store, &mut indexes, old_link)?;
    assign_client(store, new_client, start_cursor);
    Ok(())
}

/// Ends the permission once `store` is durable. The sessions then count as served, so that the old key's gateway converts
/// no backup of them.
pub fn finish_transfer(
    store: &Store,
    old_link: &mut BlockingLink<impl ClusterLink>,
) -> Result<(), GatewayError> {
    let cursor = codec::encode(&store.header.cursor.unwrap_or_default());
    write_notes(
        store,
        old_link,
        &ClientTag::new(&cursor).expect("a cursor is short"),
    )
}

fn write_notes(
    store: &Store,
    link: &mut BlockingLink<impl ClusterLink>,
    note: &ClientTag,
) -> Result<(), GatewayError> {
    let mut sessions = store.iter_sessions();
    sessions.try_for_each(|session| link.write_note(session.id, note).map(drop))
}
