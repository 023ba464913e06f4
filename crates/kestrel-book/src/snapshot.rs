//! The snapshot format.
//!
//! Writing is one linear scan of the order slab, so the snapshot keeps slot numbers and the free list. They depend
//! only on the history, which makes the bytes equal on all replicas. In order:
//!
//! 1. A [`Header`].
//! 2. One record per slot: a `u16` descriptor (the byte lengths of the id, the open and the cumulative quantity in four
//!    bits each, then post-only and self-trade prevention), the successors in both lists as `u32`, and those three
//!    values. Integers are little-endian. A free slot is the descriptor 0 alone. From version 4 on, the order's
//!    [`crate::OrderSummary`] follows its record.
//! 3. The free slots, the first order and key of each level, and the first order and owner of each session.
//! 4. From version 2 on: the leases, the notes, the session names (from version 3 on), the annotations and the short
//!    sales by ascending slot, the lists of expiries, and the state of the venue.
//! 5. From version 3 on: the band histories and the expiry cutoff.
//! 6. From version 4 on: the count of issued cursors, and the cursors by ascending slot. Each list of expiries names its client.
//!
//! The version is the book's rules version. The bytes of a released version never change, because quorums have signed them.
//! Version 1 has the listings in order of creation, and later versions, in which they can be removed, by symbol.
//!
//! Reading walks the lists, which restores the backward links and the totals and validates the structure.

use kestrel_memory::{NO_SLOT, Slot, SlotIndex};
use kestrel_protocol::cluster::REPLICA_COUNT_MAX;
use kestrel_protocol::codec::{self, DecodeError};
use kestrel_protocol::ids::{ClientId, RulesVersion, SessionId};
use kestrel_protocol::state_machine::FindFirm;
use serde::{Deserialize, Serialize};

use crate::leases::NoteKey;
use crate::market::Market;
use crate::quotas::to_firm_index;
use crate::snapshot_scan::{EncodedParts, SnapshotScan};
use crate::store::{
    Ends, LEVEL_LIST, LevelKey, Links, Order, OrderFlags, Owner, SESSION_LIST, Store,
};
use crate::{
    Annotation, BookConfiguration, ClientLimits, ClientOrderId, ClientTag, OrderSummary, Price,
    SelfTradePrevention, Side, Symbol,
};

pub const RECORD_BYTES_MAX: usize = 2 + 2 * 4 + 3 * 8;
/// Independent loads that are kept in flight while reading or writing.
pub const PREFETCH_DISTANCE: usize = 32;

#[derive(Serialize, Deserialize)]
struct Header {
    configuration: Vec<u8>,
    /// Each symbol and whether it is halted.
    listings: Vec<(Symbol, bool)>,
    limits: Vec<(ClientId, ClientLimits)>,
    slot_count: u32,
}

fn require(condition: bool, problem: &'static str) -> Result<(), DecodeError> {
    if condition {
        Ok(())
    } else {
        Err(DecodeError::Invalid(problem))
    }
}

/// Appends the header, and returns the scan that appends the rest.
pub fn begin_snapshot(
    configuration: &BookConfiguration,
    store: &Store,
    output: &mut Vec<u8>,
) -> SnapshotScan {
    let mut limits: Vec<_> = store
        .accounts
        .clients
        .iter()
        .filter_map(|account| Some((account.client?, account.limits?)))
        .collect();
    limits.sort_by_key(|&(client, _)| client);

    let is_basic = store.has_initial_rules();
    let mut listings: Vec<_> = store
        .listings
        .iter()
        .filter(|listing| listing.is_listed)
        .map(|listing| (listing.symbol, listing.is_halted))
        .collect();
    if !is_basic {
        listings.sort_unstable_by_key(|(symbol, _)| u64::from_le_bytes(symbol.to_bytes()));
    }

    let header = Header {
        configuration: configuration.encode(),
        listings,
        limits,
        slot_count: store.orders.get_length() as u32,
    };
    let version = store.rules_version.max(RulesVersion::INITIAL);
    codec::encode_into(&(version, header), output);

    SnapshotScan::new(store.orders.get_length() as u32, encode_parts(store))
}

fn encode_parts(store: &Store) -> EncodedParts {
    let mut parts = EncodedParts::default();
    for slot in store.orders.free_slots.iter() {
        parts.free_slots.extend_from_slice(&slot.to_le_bytes());
    }
    if store.has_initial_rules() {
        return parts;
    }

    parts.has_extension = true;
    parts.has_summaries = store.has_summaries();
    parts.leases = codec::encode(&(&store.leases.leases, &store.leases.notes));
    if store.rules_version >= RulesVersion::V3 {
        codec::encode_into(&store.session_names.list_claims(), &mut parts.leases);
    }
    store.write_expiry_heads(&mut parts.expiry_heads);
    store
        .market
        .write_snapshot(store.rules_version, &mut parts.market);
    parts.cursor_count =
        (store.rules_version >= RulesVersion::V4).then_some(store.cursors.issued_count);
    parts
}

fn read_extension(store: &mut Store, input: &mut &[u8]) -> Result<(), DecodeError> {
    store.leases.leases = codec::decode_prefix(input)?;
    let notes: Vec<(NoteKey, ClientTag)> = codec::decode_prefix(input)?;
    for (key, note) in notes {
        require(
            key.0.to_index() < REPLICA_COUNT_MAX,
            "a note's firm is out of range",
        )?;
        store.set_note(key, Some(note));
    }
    if store.rules_version >= RulesVersion::V3 {
        for (key, claim) in codec::decode_prefix::<Vec<_>>(input)? {
            store.session_names.set_claim(key, Some(claim));
        }
    }

    for _ in 0..codec::decode_prefix::<usize>(input)? {
        let (slot, annotation): (Slot, Annotation) = codec::decode_prefix(input)?;
        let order = store.orders.get(slot);
        require(
            order.is_some_and(|order| order.open_quantity > 0 && !order.has_tag),
            "an annotation has a free, repeated or unknown slot",
        )?;
        store.set_annotation(slot, Some(annotation));
    }

    for slot in codec::decode_prefix::<Vec<Slot>>(input)? {
        let order = store.orders.get_mut(slot);
        let order = order.ok_or(DecodeError::Invalid("a short sale has an unknown slot"))?;
        order.flags.set(OrderFlags::SHORT_SALE, true);
    }
    store.read_expiries(input)?;
    store.market = Market::read_snapshot(store.rules_version, input)?;
    if store.rules_version >= RulesVersion::V4 {
        store.read_cursors(input)?;
    }
    Ok(())
}

/// Returns the record's length. It writes whole words, so that no branch depends on a value's length.
#[inline(always)]
pub fn encode_record(order: &Order, record: &mut [u8; RECORD_BYTES_MAX]) -> usize {
    if order.open_quantity == 0 {
        record[..2].fill(0);
        return 2;
    }
    record[2..6].copy_from_slice(&order.links[LEVEL_LIST].next.to_le_bytes());
    record[6..10].copy_from_slice(&order.links[SESSION_LIST].next.to_le_bytes());
    let mut descriptor = u16::from(order.flags.contains(OrderFlags::POST_ONLY)) << 12
        | (order.self_trade_prevention as u16) << 13;
    let mut length = 10;
    for (index, value) in [
        order.client_order_id.0,
        order.open_quantity,
        order.cumulative_quantity,
    ]
    .iter()
    .enumerate()
    {
        record[length..length + 8].copy_from_slice(&value.to_le_bytes());
        let byte_count = 8 - value.leading_zeros() as usize / 8;
        descriptor |= (byte_count as u16) << (4 * index);
        length += byte_count;
    }
    record[..2].copy_from_slice(&descriptor.to_le_bytes());
    length
}

/// Removes a little-endian integer of `byte_count` bytes from the front of `input`.
#[inline(always)]
fn take_integer(input: &mut &[u8], byte_count: usize) -> Result<u64, DecodeError> {
    require(
        byte_count <= input.len().min(8),
        "the book snapshot is truncated or has an oversized integer",
    )?;
    let word = match input.first_chunk() {
        Some(bytes) => u64::from_le_bytes(*bytes),
        None => input
            .iter()
            .rev()
            .fold(0, |word, &byte| word << 8 | u64::from(byte)),
    };
    *input = &input[byte_count..];
    Ok(word & u64::MAX.unbounded_shr(64 - 8 * byte_count as u32))
}

#[inline(always)]
fn decode_record(input: &mut &[u8]) -> Result<Order, DecodeError> {
    let descriptor = take_integer(input, 2)? as usize;
    let mut order = Order::UNLINKED;
    if descriptor != 0 {
        for links in &mut order.links {
            *links = Links {
                previous: NO_SLOT,
                next: take_integer(input, 4)? as Slot,
            };
        }
        order.client_order_id = ClientOrderId(take_integer(input, descriptor & 15)?);
        order.open_quantity = take_integer(input, descriptor >> 4 & 15)?;
        order.cumulative_quantity = take_integer(input, descriptor >> 8 & 15)?;
        order.flags = OrderFlags::new(descriptor >> 12 & 1 == 1, false);
        order.self_trade_prevention = *SelfTradePrevention::ALL
            .get(descriptor >> 13)
            .ok_or(DecodeError::Invalid("unknown self-trade prevention"))?;
        let is_valid = (1..=u64::MAX - order.cumulative_quantity).contains(&order.open_quantity);
        require(is_valid, "an order's quantity is out of range")?;
    }
    Ok(order)
}

pub fn read_snapshot(
    mut input: &[u8],
    find_firm: &FindFirm<'_>,
) -> Result<(BookConfiguration, Store), DecodeError> {
    let version = codec::decode_prefix::<RulesVersion>(&mut input)?;
    require(
        (RulesVersion::INITIAL..=RulesVersion::CURRENT).contains(&version),
        "unsupported version of the book snapshot",
    )?;
    let header: Header = codec::decode_prefix(&mut input)?;
    let configuration = BookConfiguration::decode(&header.configuration)?;
    require(
        header.slot_count <= configuration.orders_max,
        "the slot count exceeds orders_max",
    )?;
    let mut store = Store::new(configuration.market.clone().unwrap_or_default());
    for (symbol, is_halted) in header.listings {
        require(
            store.find_listing(symbol).is_none(),
            "a symbol is listed twice",
        )?;
        let listing = store.add_listing(symbol);
        store.listings[listing].is_halted = is_halted;
    }
    for (client, limits) in header.limits {
        store
            .accounts
            .update_account(client, |account| account.limits = Some(limits));
    }
    read_orders(&mut store, version, header.slot_count, &mut input)?;
    let (level_heads, session_heads) = codec::decode_prefix(&mut input)?;
    read_sessions(&mut store, session_heads, find_firm)?;
    read_levels(&mut store, level_heads)?;
    if version > RulesVersion::INITIAL {
        store.rules_version = version;
        read_extension(&mut store, &mut input)?;
    }
    codec::decode::<()>(input)?;
    index_orders(&mut store)?;
    store.note_backlog();
    store.mark_ended_orders();
    Ok((configuration, store))
}

fn read_orders(
    store: &mut Store,
    version: RulesVersion,
    slot_count: u32,
    input: &mut &[u8],
) -> Result<(), DecodeError> {
    let mut free_count = 0;
    for slot in 0..slot_count {
        let order = decode_record(input)?;
        free_count += usize::from(order.open_quantity == 0);
        store.orders.elements.push(order);
        if version >= RulesVersion::V4 && order.open_quantity > 0 {
            store.set_summary(slot, codec::decode_prefix::<OrderSummary>(input)?.into());
        }
    }
    for _ in 0..free_count {
        let slot = take_integer(input, 4)? as Slot;
        // The unused hash of a free slot marks it as listed.
        let order = store
            .orders
            .get_mut(slot)
            .filter(|order| order.open_quantity == 0 && order.hash == 0);
        order
            .ok_or(DecodeError::Invalid(
                "the free list has a used or repeated slot",
            ))?
            .hash = 1;
        store.orders.release(slot);
    }
    Ok(())
}

fn read_levels(
    store: &mut Store,
    mut heads: Vec<(Slot, Symbol, Price, Side)>,
) -> Result<(), DecodeError> {
    // Sorted insertions into the ladders stay in the cache.
    heads.sort_unstable_by_key(|&(_, symbol, price, side)| {
        (u64::from_le_bytes(symbol.to_bytes()), side, price)
    });
    store.level_index = SlotIndex::with_capacity(heads.len());
    for &(_, symbol, price, side) in &heads {
        let key = LevelKey {
            symbol,
            price,
            side,
        };
        require(
            store.find_listing(symbol).is_some(),
            "a level's symbol is not listed",
        )?;
        require(store.find_level(key).is_none(), "a level is repeated")?;
        store.add_level(key);
    }
    walk_lists(
        store,
        LEVEL_LIST,
        heads.iter().map(|head| head.0),
        |store, level, slot, ends| {
            store.count_order(level, store.orders[slot].firm);
            let level = &mut store.levels[level];
            let session = store.orders[slot].containers[SESSION_LIST];
            store.sessions[session].order_counts[level.side as usize] += 1;
            level.queue = ends;
            level.quantity += u128::from(store.orders[slot].open_quantity);
        },
    )
}

fn read_sessions(
    store: &mut Store,
    heads: Vec<(Slot, ClientId, SessionId)>,
    find_firm: &FindFirm<'_>,
) -> Result<(), DecodeError> {
    let mut firms = Vec::with_capacity(heads.len());
    for &(_, client, session) in &heads {
        let firm =
            find_firm(client).ok_or(DecodeError::Invalid("a session's client is unknown"))?;
        firms.push(to_firm_index(firm));
        require(
            store.find_session(Owner { client, session }).is_none(),
            "a session is repeated",
        )?;
        store.add_session(Owner { client, session });
    }
    walk_lists(
        store,
        SESSION_LIST,
        heads.iter().map(|head| head.0),
        |store, session, slot, ends| {
            store.orders[slot].firm = firms[session as usize];
            let session = &mut store.sessions[session];
            session.orders = ends;
            store.accounts.clients[session.account].order_count += 1;
            store.orders[slot].owner = session.owner;
        },
    )
}

/// Walks the list of each container from its head, and checks that the lists hold every order exactly once.
///
/// It calls `visit_order` with the container, the order and the ends of the list so far. Several lists advance in turn,
/// so that their cache misses overlap.
fn walk_lists(
    store: &mut Store,
    list: usize,
    heads: impl Iterator<Item = Slot>,
    visit_order: impl Fn(&mut Store, Slot, Slot, Ends),
) -> Result<(), DecodeError> {
    let mut unstarted = (0..).zip(heads).map(|(container, first)| {
        (
            container,
            first,
            Ends {
                first,
                last: NO_SLOT,
            },
        )
    });
    let mut walks: Vec<_> = unstarted.by_ref().take(PREFETCH_DISTANCE).collect();
    let (mut index, mut order_count) = (0, 0);
    while let Some(&(container, slot, ends)) = walks.get(index) {
        let order = store.orders.get_mut(slot);
        let order =
            order.filter(|order| order.open_quantity > 0 && order.containers[list] == NO_SLOT);
        let order = order.ok_or(DecodeError::Invalid(
            "a list has a free, repeated or unknown slot",
        ))?;
        order.containers[list] = container;
        order.links[list].previous = ends.last;
        let (next, ends) = (order.links[list].next, Ends { last: slot, ..ends });
        visit_order(store, container, slot, ends);
        order_count += 1;
        match if next == NO_SLOT {
            unstarted.next()
        } else {
            Some((container, next, ends))
        } {
            Some(walk) => {
                store.orders.prefetch(walk.1);
                walks[index] = walk;
            }
            None => drop(walks.swap_remove(index)),
        }
        index = if index + 1 < walks.len() {
            index + 1
        } else {
            0
        };
    }
    require(
        order_count == store.orders.get_count(),
        "an order is in no list",
    )
}

fn index_orders(store: &mut Store) -> Result<(), DecodeError> {
    store.order_index = SlotIndex::with_capacity(store.orders.get_count());
    for slot in 0..store.orders.get_length() as Slot {
        if let Some(upcoming) = store.orders.get(slot + PREFETCH_DISTANCE as Slot) {
            store
                .order_index
                .prefetch(store.hash_order(upcoming.owner, upcoming.client_order_id));
        }
        let Order {
            owner,
            client_order_id,
            open_quantity,
            ..
        } = store.orders[slot];
        if open_quantity > 0 {
            require(
                store.find_order(owner, client_order_id).is_none(),
                "a client order id is repeated",
            )?;
            let hash = store.hash_order(owner, client_order_id);
            store.orders[slot].hash = hash;
            store.order_index.insert(hash, slot);
        }
    }
    Ok(())
}
