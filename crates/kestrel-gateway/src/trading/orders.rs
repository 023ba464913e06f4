//! One session's requests and orders, and the ClOrdIDs that name them.
//!
//! An order keeps its client order id in the book through all replaces. Any ClOrdID of its chain therefore resolves to
//! the same order, whichever of the pending replaces the book accepts.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use kestrel_book::{ClientOrderId, ClientTag, Operation};
use kestrel_protocol::ids::{Position, Timestamp};
use serde::{Deserialize, Serialize};

use super::mass_cancel::is_own_mass_cancel;
use crate::HistoryLimits;
use crate::reports::fix_tag::FixTag;
use crate::reports::format::ABSENT_ORDER_ID;
use crate::reports::order_entry::OrderEntry;
use crate::reports::update_key::get_subject_id;
use crate::store::{Row, SessionStore, Table, UseTime};

/// ClOrdIDs beyond `retired_names_max` that are forgotten together, so that their pages are freed whole.
const FORGOTTEN_NAME_COUNT: usize = 64;
/// The gateway's ids continue after those of its orders up to this one. A higher id is another program's.
const ADOPTED_ID_MAX: u64 = 1 << 62;

/// Stands for a ClOrdID. Unlike the text, it keeps a search within the tree's nodes.
///
/// ClOrdIDs that end in a counter get ascending keys, so their searches stay in cached nodes. Two ClOrdIDs with one key
/// count as the same, which takes a collision of 128 bits of BLAKE3 between equal suffixes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NameHash {
    /// The last eight bytes, big-endian. It is compared first, because it usually decides.
    suffix: u64,
    /// The length and the bytes of a short prefix, or a hash of a longer one.
    prefix_key: [u64; 2],
}

fn compute_prefix_key(prefix: &[u8], name_length: usize) -> [u64; 2] {
    let mut bytes = [0; 16];
    if prefix.len() < bytes.len() {
        bytes[0] = name_length as u8;
        bytes[1..=prefix.len()].copy_from_slice(prefix);
    } else {
        bytes.copy_from_slice(&blake3::hash(prefix).as_bytes()[..16]);
    }

    let key = u128::from_le_bytes(bytes);
    [key as u64, (key >> u64::BITS) as u64]
}

impl NameHash {
    pub fn from_name(name: &[u8]) -> Self {
        let (prefix, suffix) = name.split_at(name.len().saturating_sub(size_of::<u64>()));
        Self {
            prefix_key: compute_prefix_key(prefix, name.len()),
            suffix: match suffix.try_into() {
                Ok(bytes) => u64::from_be_bytes(bytes),
                Err(_) => suffix
                    .iter()
                    .fold(0, |word, &byte| word << u8::BITS | u64::from(byte)),
            },
        }
    }

    pub fn from_tag(tag: &ClientTag) -> Self {
        Self::from_name(FixTag::from_tag(tag).get_name())
    }
}

/// A request without a reported outcome. Keyed by an id that ascends in the order of arrival, which for a new order is
/// also its client order id.
#[derive(Clone, Serialize, Deserialize)]
pub struct PendingRequest {
    pub operation: Operation,
    pub replaces_as_post_only: bool,
    pub tag: ClientTag,
    /// The cluster does not execute it after this time.
    pub expiry: Option<Timestamp>,
}

impl Row for PendingRequest {
    const TABLE: Table = Table::Requests;
}

impl Row for OrderEntry {
    const TABLE: Table = Table::Orders;
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Retirement {
    /// An accepted replace or cancel has given the order another ClOrdID.
    Superseded,
    /// It is the last ClOrdID of a closed order, whose entry is removed with it.
    Closed,
    /// Its request has been answered without becoming the name of an order.
    Answered,
    /// The gateway itself has refused its request, so a new request may take it, but no resend.
    Refused,
}

/// Keyed by a number that ascends in the order of retirement.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RetiredName {
    hash: NameHash,
    pub retirement: Retirement,
    pub order_id: Option<ClientOrderId>,
    time: Timestamp,
    /// The session's `reset_count` when the order was retired.
    pub reset_count: u32,
    position: Position,
}

impl RetiredName {
    /// The ClOrdID is taken on the day of this time.
    pub fn get_use_time(&self) -> UseTime {
        let Self { time, position, .. } = *self;
        UseTime { time, position }
    }
}

impl Row for RetiredName {
    const TABLE: Table = Table::RetiredNames;
}

/// What a ClOrdID names.
pub enum NameUse {
    Pending(PendingRequest),
    Open(ClientOrderId),
    Retired(RetiredName),
}

impl NameUse {
    /// Returns the order that the ClOrdID enters or names.
    pub fn get_order_id(&self) -> Option<ClientOrderId> {
        match self {
            Self::Pending(request) => get_subject_id(&request.operation),
            Self::Open(id) => Some(*id),
            Self::Retired(name) => name.order_id,
        }
    }

    pub fn is_retired_as(&self, retirement: Retirement) -> bool {
        matches!(self, Self::Retired(name) if name.retirement == retirement)
    }
}

/// A new ClOrdID that ends in a counter follows all keys, which is the slowest case of `BTreeMap::get`.
fn find_by_name<T: Copy>(map: &BTreeMap<NameHash, T>, hash: NameHash) -> Option<T> {
    map.last_key_value().filter(|(last, _)| hash <= **last)?;
    map.get(&hash).copied()
}

/// The keys of a session's rows by ClOrdID. It is derived from the rows, and is not stored.
#[derive(Default)]
pub struct OrderIndex {
    pub limits: HistoryLimits,
    pending: BTreeMap<NameHash, u64>,
    open: BTreeMap<NameHash, ClientOrderId>,
    retired: BTreeMap<NameHash, u64>,
    /// The stored orders by OrderID.
    order_ids: BTreeMap<u64, ClientOrderId>,
    /// For each pending replace with an Account: its order and its key, and the length of the Account.
    account_changes: BTreeMap<(ClientOrderId, u64), usize>,
    /// The key of the latest mass cancel that the gateway itself has requested, or 0.
    pub own_mass_cancel_key: u64,
    /// The key of the latest one that this term has requested. No later request is submitted while it is pending, so it
    /// is repeated instead of being rejected or abandoned.
    pub required_mass_cancel_key: Option<u64>,
    /// The open orders with `is_untagged`.
    pub untagged_ids: BTreeSet<ClientOrderId>,
    /// For each order, the key of its latest request whose result was left to the event stream.
    pub deferred_requests: BTreeMap<ClientOrderId, u64>,
    /// The position of the session's latest event.
    pub stream_position: Option<Position>,
}

impl OrderIndex {
    pub fn build(store: &SessionStore) -> Self {
        let mut index = Self::default();
        for (key, request) in store.iter_rows::<PendingRequest>(..) {
            index.add_request(key, &request);
        }
        for (key, name) in store.iter_rows::<RetiredName>(..) {
            index.retired.insert(name.hash, key);
        }

        for (key, entry) in store.iter_rows::<OrderEntry>(..) {
            index
                .order_ids
                .insert(entry.order.annotation.order_id, ClientOrderId(key));
            if !entry.is_open() {
                continue;
            }
            let hash = NameHash::from_tag(&entry.order.annotation.tag);
            index.open.insert(hash, ClientOrderId(key));
            if entry.is_untagged {
                index.untagged_ids.insert(ClientOrderId(key));
            }
        }
        index
    }

    fn add_request(&mut self, key: u64, request: &PendingRequest) {
        self.pending.insert(NameHash::from_tag(&request.tag), key);
        let tag = FixTag::from_tag(&request.tag);
        match request.operation {
            Operation::Replace(replacement) if !tag.get_account().is_empty() => {
                let id = replacement.original_client_order_id;
                self.account_changes
                    .insert((id, key), tag.get_account().len());
            }
            Operation::MassCancel { .. } if is_own_mass_cancel(tag.get_name(), key) => {
                self.own_mass_cancel_key = self.own_mass_cancel_key.max(key);
            }
            _ => {}
        }
    }

    /// Iterates over the lengths of the Accounts that the pending replaces before `end_key` give order `id`.
    pub fn iter_account_lengths(
        &self,
        id: ClientOrderId,
        end_key: u64,
    ) -> impl Iterator<Item = usize> {
        let changes = self.account_changes.range((id, 0)..(id, end_key));
        changes.map(|(_, length)| *length)
    }

    fn remove_order_id(&mut self, entry: &OrderEntry) {
        // An OrderID can recur after a loss of history.
        if let Entry::Occupied(indexed) = self.order_ids.entry(entry.order.annotation.order_id)
            && *indexed.get() == entry.order.state.client_order_id
        {
            indexed.remove();
        }
    }

    pub fn has_open_orders(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn list_open_ids(&self) -> BTreeSet<ClientOrderId> {
        self.open.values().copied().collect()
    }
}

/// The rows of one session with their index.
pub struct SessionOrders<'a> {
    pub store: &'a mut SessionStore,
    pub index: &'a mut OrderIndex,
}

impl SessionOrders<'_> {
    /// Returns the next id that no stored order has. Another program may have given its order any id.
    pub fn allocate_id(&mut self) -> u64 {
        loop {
            let id = self.store.counters.last_id.wrapping_add(1);
            self.store.counters.last_id = id;
            if self.find_order(ClientOrderId(id)).is_none() {
                return id;
            }
        }
    }

    /// Continues the ids after `position`. Each request consumes a position, so they are new even after the loss of the
    /// state.
    pub fn advance_ids(&mut self, position: Position) {
        // A release before 0.4.0 adopted any id.
        if self.store.counters.last_id > 2 * ADOPTED_ID_MAX && self.index.pending.is_empty() {
            self.store.counters.last_id = 0;
            self.index.own_mass_cancel_key = 0;
        }
        self.store.counters.last_id = self.store.counters.last_id.max(position.0);
    }

    pub fn find_name(&self, name: &[u8]) -> Option<NameUse> {
        let hash = NameHash::from_name(name);
        if let Some(key) = find_by_name(&self.index.pending, hash) {
            return self.store.find_row(key).map(NameUse::Pending);
        } else if let Some(id) = find_by_name(&self.index.open, hash) {
            return Some(NameUse::Open(id));
        }

        let key = find_by_name(&self.index.retired, hash)?;
        self.store.find_row(key).map(NameUse::Retired)
    }

    pub fn find_order(&self, id: ClientOrderId) -> Option<OrderEntry> {
        self.store.find_row(id.0)
    }

    pub fn find_order_by_order_id(&self, order_id: u64) -> Option<OrderEntry> {
        self.find_order(*self.index.order_ids.get(&order_id)?)
            .filter(|entry| {
                entry.is_open() || order_id >= self.store.counters.trader_start_position.0
            })
    }

    pub fn find_request_key(&self, hash: NameHash) -> Option<u64> {
        self.index.pending.get(&hash).copied()
    }

    pub fn put_request(&mut self, key: u64, request: &PendingRequest) {
        self.store.put_row(key, request);
        self.index.add_request(key, request);
    }

    /// Removes the pending request with the ClOrdID of `tag`. After a lost log there is none.
    pub fn remove_request(&mut self, tag: &ClientTag, subject_id: Option<ClientOrderId>) {
        let Some(key) = self.index.pending.remove(&NameHash::from_tag(tag)) else {
            return;
        };
        // A replayed update can have the ClOrdID of a request for another order.
        if !self.index.account_changes.is_empty()
            && let Some(request) = self.store.find_row::<PendingRequest>(key)
            && let Some(id) = request.operation.get_target_id()
        {
            self.index.account_changes.remove(&(id, key));
        }
        self.store.remove_row(Table::Requests, key);
        let running_mass_cancel = &mut self.store.counters.running_mass_cancel;
        running_mass_cancel.take_if(|running| running.request_key == key);

        let deferred_requests = &mut self.index.deferred_requests;
        if let Some(id) = subject_id.filter(|id| deferred_requests.get(id) == Some(&key)) {
            deferred_requests.remove(&id);
        }
    }

    /// Stores `entry`, and retires the ClOrdID that it replaces or closes.
    pub fn put_order(&mut self, entry: &OrderEntry) {
        let id = entry.order.state.client_order_id;
        let hash = NameHash::from_tag(&entry.order.annotation.tag);
        let order_id = entry.order.annotation.order_id;
        let previous = self.find_order(id);
        if previous
            .as_ref()
            .is_none_or(|previous| previous.order.annotation.order_id != order_id)
        {
            if let Some(previous) = &previous {
                self.index.remove_order_id(previous);
            }
            self.index.order_ids.insert(order_id, id);
        }
        if let Some(previous) = previous.filter(OrderEntry::is_open) {
            let previous_hash = NameHash::from_tag(&previous.order.annotation.tag);
            self.index.open.remove(&previous_hash);
            self.index.untagged_ids.remove(&id);
            if previous_hash != hash {
                self.retire_name(previous_hash, Retirement::Superseded, Some(id));
            }
        }

        self.store.put_row(id.0, entry);
        if id.0 <= ADOPTED_ID_MAX {
            self.store.counters.last_id = self.store.counters.last_id.max(id.0);
        }
        if !entry.is_open() {
            return self.retire_name(hash, Retirement::Closed, Some(id));
        }
        self.index.open.insert(hash, id);
        if entry.is_untagged {
            self.index.untagged_ids.insert(id);
        }
    }

    pub fn retire_name(
        &mut self,
        hash: NameHash,
        retirement: Retirement,
        order_id: Option<ClientOrderId>,
    ) {
        let last_key = self.store.find_last_key(Table::RetiredNames, u64::MAX);
        let key = last_key.map_or(0, |key| key + 1);
        let name = RetiredName {
            hash,
            retirement,
            order_id,
            time: self.store.counters.activity_time,
            position: self.store.counters.activity_position,
            reset_count: self.store.counters.decisions.reset_count,
        };
        self.store.put_row(key, &name);
        self.index.retired.insert(hash, key);

        if self.store.count_rows(Table::RetiredNames)
            >= self.index.limits.retired_names_max + FORGOTTEN_NAME_COUNT
        {
            self.forget_oldest_names();
        }
    }

    fn forget_oldest_names(&mut self) {
        let names = Vec::from_iter(
            self.store
                .iter_rows::<RetiredName>(..)
                .take(FORGOTTEN_NAME_COUNT),
        );
        let &(last_key, _) = names.last().expect("the table is full");
        self.store
            .remove_rows_before(Table::RetiredNames, last_key + 1);
        for (key, name) in names {
            self.store.declare_uses_forgotten(name.get_use_time());
            self.forget_name(key, name);
        }
    }

    fn forget_name(&mut self, key: u64, name: RetiredName) {
        if let Entry::Occupied(entry) = self.index.retired.entry(name.hash)
            && *entry.get() == key
        {
            entry.remove();
        }

        if matches!(name.retirement, Retirement::Closed | Retirement::Refused)
            && let Some(id) = name.order_id
            && let Some(entry) = self.find_order(id).filter(|entry| !entry.is_open())
            && (name.retirement == Retirement::Closed
                || entry.order.annotation.order_id == ABSENT_ORDER_ID)
        {
            self.index.remove_order_id(&entry);
            self.store.remove_row(Table::Orders, id.0);
        }
    }
}
