//! The gateway's durable state. Every change is a [`Record`], so that recovery repeats exactly what happened.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use kestrel_client::{ClientId, Cursor, SessionId};
use kestrel_protocol::codec::{self, DecodeError};
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::ids::Timestamp;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::message::Fields;
use crate::trading::Order;

/// Sent application messages per session that a ResendRequest can get. Older ones are gap-filled.
const SENT_MESSAGES_MAX: usize = 250_000;
/// Finished ClOrdIDs per session that are kept for status requests and duplicate detection.
const CLOSED_ORDERS_MAX: usize = 250_000;

/// An index into [`State::sessions`].
pub type SessionIndex = usize;

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// The last MsgSeqNum that was consumed.
    pub last_incoming: u64,
    /// The last MsgSeqNum that was sent.
    pub last_outgoing: u64,
    /// The last number that was used as an order id or ExecID.
    pub last_id: u64,
    /// The last request number of the cluster session whose result has been handled.
    pub last_completed: u64,
    /// Whether `last_completed` has been taken from the cluster.
    pub has_opened: bool,
}

/// An application message without its header.
#[derive(Clone, Serialize, Deserialize)]
pub struct Outgoing {
    pub message_type: u8,
    pub fields: Bytes,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Sent {
    pub number: u64,
    pub time: Timestamp,
    pub message: Outgoing,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SessionState {
    pub id: SessionId,
    pub counters: Counters,
    /// Messages that have no MsgSeqNum yet. They wait here while the trader is offline, and survive a reset.
    pub unsent: VecDeque<Outgoing>,
    pub sent: VecDeque<Sent>,
    /// One entry per ClOrdID, by the id that the book knows it under.
    pub orders: BTreeMap<u64, Box<Order>>,
    /// By the ClOrdID's 128-bit hash, which keeps a search within the nodes. A hash table would pause to grow.
    order_ids: BTreeMap<u128, u64>,
    /// The entries whose requests have no result yet, in the order of their request numbers.
    pub pending_ids: VecDeque<u64>,
    closed_ids: VecDeque<u64>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct State {
    /// The cluster and the client that the state belongs to.
    pub identity: Option<(Digest, ClientId)>,
    /// The events before it have been reported.
    pub cursor: Option<Cursor>,
    pub sessions: Vec<SessionState>,
}

#[expect(
    clippy::large_enum_variant,
    reason = "a record is applied as soon as it is built"
)]
#[derive(Serialize, Deserialize)]
pub enum Record {
    SetIdentity(Digest, ClientId),
    SetCursor(Cursor),
    AddSession(SessionId),
    SetCounters(SessionIndex, Counters),
    QueueMessage(SessionIndex, Outgoing),
    /// Moves the first unsent message to the sent ones.
    SendMessage(SessionIndex, u64, Timestamp),
    ClearSent(SessionIndex),
    PutOrder(SessionIndex, u64, Order),
}

impl State {
    pub fn apply_records(&mut self, mut records: &[u8]) -> Result<(), DecodeError> {
        while !records.is_empty() {
            self.apply_record(codec::decode_prefix(&mut records)?);
        }
        Ok(())
    }

    fn apply_record(&mut self, record: Record) {
        match record {
            Record::SetIdentity(cluster, client) => self.identity = Some((cluster, client)),
            Record::SetCursor(cursor) => self.cursor = Some(cursor),
            Record::AddSession(id) => self.sessions.push(SessionState {
                id,
                ..Default::default()
            }),
            Record::SetCounters(index, counters) => self.sessions[index].counters = counters,
            Record::QueueMessage(index, message) => self.sessions[index].unsent.push_back(message),
            Record::SendMessage(index, number, time) => {
                let session = &mut self.sessions[index];
                if session.sent.len() == SENT_MESSAGES_MAX {
                    session.sent.pop_front();
                }
                session
                    .sent
                    .extend(session.unsent.pop_front().map(|message| Sent {
                        number,
                        time,
                        message,
                    }));
            }
            Record::ClearSent(index) => self.sessions[index].sent.clear(),
            Record::PutOrder(index, id, order) => self.sessions[index].put_order(id, order),
        }
    }
}

impl SessionState {
    pub fn find_order_id(&self, name: &[u8]) -> Option<u64> {
        self.order_ids.get(&xxh3_128(name)).copied()
    }

    fn put_order(&mut self, id: u64, order: Order) {
        let (is_pending, is_closed) = (order.is_pending(), order.is_closed());
        if !self.orders.contains_key(&id) {
            self.order_ids.insert(xxh3_128(&order.name), id);
            self.pending_ids.extend(is_pending.then_some(id));
        }
        let previous = self.orders.insert(id, Box::new(order));
        if !is_pending {
            self.pending_ids.pop_front_if(|first| *first == id);
        }
        if is_closed && previous.is_none_or(|previous| !previous.is_closed()) {
            self.closed_ids.push_back(id);
        }
        if self.closed_ids.len() > CLOSED_ORDERS_MAX
            && let Some(oldest) = self
                .closed_ids
                .pop_front()
                .and_then(|id| self.orders.remove(&id))
        {
            self.order_ids.remove(&xxh3_128(&oldest.name));
        }
    }
}

/// The state, and the records that the journal does not hold yet.
#[derive(Default)]
pub struct Store {
    state: State,
    records: Vec<u8>,
    /// The sessions whose counters have changed. They change with every message, so each round records them once.
    changed_sessions: Vec<SessionIndex>,
}

impl Store {
    pub(crate) fn from_state(state: State) -> Self {
        Self {
            state,
            ..Self::default()
        }
    }

    pub(crate) fn get_state(&self) -> &State {
        &self.state
    }

    pub(crate) fn get_session(&self, index: SessionIndex) -> &SessionState {
        &self.state.sessions[index]
    }

    pub(crate) fn add_record(&mut self, record: Record) {
        codec::encode_into(&record, &mut self.records);
        self.state.apply_record(record);
    }

    pub(crate) fn find_or_add_session(&mut self, id: SessionId) -> SessionIndex {
        self.state
            .sessions
            .iter()
            .position(|session| session.id == id)
            .unwrap_or_else(|| {
                self.add_record(Record::AddSession(id));
                self.state.sessions.len() - 1
            })
    }

    pub(crate) fn change_counters(&mut self, index: SessionIndex) -> &mut Counters {
        if !self.changed_sessions.contains(&index) {
            self.changed_sessions.push(index);
        }
        &mut self.state.sessions[index].counters
    }

    /// Queues an application message. It is sent as soon as the trader is logged on.
    pub(crate) fn queue_message(&mut self, index: SessionIndex, message_type: u8, fields: Fields) {
        let fields = Bytes::copy_from_slice(&fields.0);
        self.add_record(Record::QueueMessage(
            index,
            Outgoing {
                message_type,
                fields,
            },
        ));
    }

    /// Returns the encoded records since the previous call. They must become durable together or not at all.
    pub(crate) fn take_records(&mut self) -> Vec<u8> {
        for index in std::mem::take(&mut self.changed_sessions) {
            self.add_record(Record::SetCounters(
                index,
                self.state.sessions[index].counters,
            ));
        }
        std::mem::take(&mut self.records)
    }
}
