//! One session's requests and orders, and the ClOrdIDs that name them.
//!
//! An order keeps its client order id in the book through all replaces. Any ClOrdID of its chain therefore resolves to
//! the same order, whichever of the pending replaces the book accepts.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use kestrel_book::{ClientOrderId, ClientTag, Operation};
use kestrel_protocol::ids::{Position, Timestamp};
use serde::{Deserialize, Serialize};

use crate::HistoryLimits;
use crate::reports::fix_tag::FixTag;
use crate::reports::order_entry::OrderEntry;
use crate::reports::update_key::get_subject_id;
use crate::store::{Row, SessionStore, Table};

/// ClOrdIDs beyond `retired_names_max` that are forgotten together, so that their pages are freed whole.
const FORGOTTEN_NAME_COUNT: usize = 64;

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
    /// The ClOrdID is taken on the day of this time.
    pub use_time: Timestamp,
    /// The session's `reset_count` when the order was retired.
    pub reset_count: u32,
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
    /// The closed orders by OrderID.
    closed: BTreeMap<u64, ClientOrderId>,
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
            index.pending.insert(NameHash::from_tag(&request.tag), key);
        }
        for (key, name) in store.iter_rows::<RetiredName>(..) {
            index.retired.insert(name.hash, key);
        }

        for (key, entry) in store.iter_rows::<OrderEntry>(..) {
            if !entry.is_open() {
                index
                    .closed
                    .insert(entry.order.annotation.order_id, ClientOrderId(key));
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
    pub fn allocate_id(&mut self) -> u64 {
        let last_id = &mut self.store.counters.last_id;
        *last_id = last_id.wrapping_add(1);
        *last_id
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

    pub fn find_closed_order(&self, order_id: u64) -> Option<OrderEntry> {
        self.find_order(*self.index.closed.get(&order_id)?)
    }

    pub fn find_request_key(&self, hash: NameHash) -> Option<u64> {
        self.index.pending.get(&hash).copied()
    }

    pub fn put_request(&mut self, key: u64, request: &PendingRequest) {
        self.store.put_row(key, request);
        let hash = NameHash::from_tag(&request.tag);
        self.index.pending.insert(hash, key);
    }

    /// Removes the pending request with the ClOrdID of `tag`. After a lost log there is none.
    pub fn remove_request(&mut self, tag: &ClientTag, subject_id: Option<ClientOrderId>) {
        let Some(key) = self.index.pending.remove(&NameHash::from_tag(tag)) else {
            return;
        };
        self.store.remove_row(Table::Requests, key);

        let deferred_requests = &mut self.index.deferred_requests;
        if let Some(id) = subject_id.filter(|id| deferred_requests.get(id) == Some(&key)) {
            deferred_requests.remove(&id);
        }
    }

    /// Stores `entry`, and retires the ClOrdID that it replaces or closes.
    pub fn put_order(&mut self, entry: &OrderEntry) {
        let id = entry.order.state.client_order_id;
        let hash = NameHash::from_tag(&entry.order.annotation.tag);
        if let Some(previous) = self.find_order(id).filter(OrderEntry::is_open) {
            let previous_hash = NameHash::from_tag(&previous.order.annotation.tag);
            self.index.open.remove(&previous_hash);
            self.index.untagged_ids.remove(&id);
            if previous_hash != hash {
                self.retire_name(previous_hash, Retirement::Superseded, Some(id));
            }
        }

        self.store.put_row(id.0, entry);
        self.store.counters.last_id = self.store.counters.last_id.max(id.0);
        if !entry.is_open() {
            self.index
                .closed
                .insert(entry.order.annotation.order_id, id);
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
            use_time: self.store.counters.activity_time,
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
        let names = Vec::from_iter(self.store.iter_rows(..).take(FORGOTTEN_NAME_COUNT));
        let &(last_key, _) = names.last().expect("the table is full");
        self.store
            .remove_rows_before(Table::RetiredNames, last_key + 1);
        self.store.counters.has_incomplete_history = true;
        for (key, name) in names {
            self.forget_name(key, name);
        }
    }

    fn forget_name(&mut self, key: u64, name: RetiredName) {
        if let Entry::Occupied(entry) = self.index.retired.entry(name.hash)
            && *entry.get() == key
        {
            entry.remove();
        }

        if name.retirement == Retirement::Closed
            && let Some(id) = name.order_id
            && let Some(entry) = self.find_order(id).filter(|entry| !entry.is_open())
        {
            self.index.closed.remove(&entry.order.annotation.order_id);
            self.store.remove_row(Table::Orders, id.0);
        }
    }
}
