//! Reads the state of release 0.1.0, which is format version 2: two snapshots and two journals, overwritten in turn.
//!
//! The types here repeat that release's encoding, and must not change.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use bytes::Bytes;
use kestrel_book::{Operation, Price, Quantity};
use kestrel_client::{ClientId, Cursor, SessionId};
use kestrel_protocol::codec;
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::ids::Timestamp;
use kestrel_storage::{Disk, OpenMode};
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_64;

const FORMAT_VERSION: u8 = 2;
pub const JOURNAL_NAMES: [&str; 2] = ["journal-0", "journal-1"];
pub const SNAPSHOT_NAMES: [&str; 2] = ["snapshot-0", "snapshot-1"];
/// The checksum of the rest and the content; the generation; the content's length; and the frame's length.
const FRAME_HEADER_BYTES: usize = 32;
const CHECKSUM_BYTES: usize = 8;
/// Synced frames begin at multiples of this size.
const BLOCK_BYTES: usize = 4096;

#[derive(Clone, Copy, Default, Deserialize)]
pub struct Counters {
    pub last_incoming: u64,
    pub last_outgoing: u64,
    pub last_id: u64,
    /// The last request number of the cluster session whose result has been handled.
    pub last_completed: u64,
    /// Whether `last_completed` has been taken from the cluster.
    pub has_opened: bool,
}

#[derive(Deserialize)]
pub struct Outgoing {
    pub message_type: u8,
    pub fields: Bytes,
}

#[derive(Deserialize)]
pub struct Sent {
    pub number: u64,
    pub time: Timestamp,
    pub message: Outgoing,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub enum Status {
    Pending(Operation),
    Working,
    /// The book has discarded the remainder. It is reported once the fills have reached this cumulative quantity.
    Discarding(Quantity),
    Filled,
    Canceled,
    Rejected,
    /// The ClOrdID no longer names the order, or never did. The order continues in the entry with this id.
    Superseded(u64),
}

/// One ClOrdID: a new order, a replace or cancel with a copy of its target, or a mass cancel.
#[derive(Clone, Deserialize)]
pub struct Order {
    pub status: Status,
    /// 0 for a mass cancel.
    pub order_id: u64,
    pub name: Bytes,
    _original_name: Bytes,
    pub account: Bytes,
    pub symbol: Bytes,
    pub side: u8,
    pub price: Option<Price>,
    pub is_post_only: bool,
    /// Fills included.
    pub quantity: Quantity,
    /// For a mass cancel, the number of canceled orders.
    pub cumulative_quantity: Quantity,
    pub notional: u128,
}

#[derive(Default, Deserialize)]
pub struct Session {
    pub id: SessionId,
    pub counters: Counters,
    pub unsent: VecDeque<Outgoing>,
    pub sent: VecDeque<Sent>,
    /// By the id that the book knows the entry under.
    pub orders: BTreeMap<u64, Order>,
    _order_ids: BTreeMap<u128, u64>,
    /// In the order of their request numbers.
    pub pending_ids: VecDeque<u64>,
    _closed_ids: VecDeque<u64>,
}

#[derive(Default, Deserialize)]
pub struct State {
    pub identity: Option<(Digest, ClientId)>,
    pub cursor: Option<Cursor>,
    pub sessions: Vec<Session>,
}

#[derive(Deserialize)]
enum Record {
    SetIdentity(Digest, ClientId),
    SetCursor(Cursor),
    AddSession(SessionId),
    SetCounters(usize, Counters),
    QueueMessage(usize, Outgoing),
    /// Moves the first unsent message to the sent ones.
    SendMessage(usize, u64, Timestamp),
    ClearSent(usize),
    PutOrder(usize, u64, Box<Order>),
}

impl State {
    fn apply_record(&mut self, record: Record) -> Option<()> {
        match record {
            Record::SetIdentity(cluster, client) => self.identity = Some((cluster, client)),
            Record::SetCursor(cursor) => self.cursor = Some(cursor),
            Record::AddSession(id) => self.sessions.push(Session {
                id,
                ..Session::default()
            }),
            Record::SetCounters(index, counters) => {
                self.sessions.get_mut(index)?.counters = counters
            }
            Record::QueueMessage(index, message) => {
                self.sessions.get_mut(index)?.unsent.push_back(message)
            }
            Record::SendMessage(index, number, time) => {
                let session = self.sessions.get_mut(index)?;
                let message = session.unsent.pop_front()?;
                session.sent.push_back(Sent {
                    number,
                    time,
                    message,
                });
            }
            Record::ClearSent(index) => self.sessions.get_mut(index)?.sent.clear(),
            Record::PutOrder(index, id, order) => {
                let session = self.sessions.get_mut(index)?;
                let is_pending = matches!(order.status, Status::Pending(_));
                let is_new = session.orders.insert(id, *order).is_none();
                if is_pending && is_new {
                    session.pending_ids.push_back(id);
                } else if !is_pending {
                    session.pending_ids.pop_front_if(|first| *first == id);
                }
            }
        }
        Some(())
    }
}

struct Frame<'a> {
    generation: u64,
    content: &'a [u8],
    /// With the header and the padding.
    length: usize,
}

/// Returns the frame at the front of `input`, if it is intact.
fn parse_frame(input: &[u8]) -> Option<Frame<'_>> {
    let (header, rest) = input.split_first_chunk::<FRAME_HEADER_BYTES>()?;
    let [checksum, generation, content_bytes, frame_bytes] =
        std::array::from_fn(|index| u64::from_le_bytes(header.as_chunks().0[index]));
    let content = rest.get(..content_bytes as usize)?;
    let end = FRAME_HEADER_BYTES + content.len();

    let is_intact = xxh3_64(&input[CHECKSUM_BYTES..end]) == checksum && frame_bytes as usize >= end;
    is_intact.then_some(Frame {
        generation,
        content,
        length: frame_bytes as usize,
    })
}

/// Returns no bytes for a missing file.
fn read_file(disk: &dyn Disk, name: &str) -> io::Result<Vec<u8>> {
    let file = match disk.open_file(name, OpenMode::Read) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result?,
    };
    let mut bytes = vec![0; file.get_length()? as usize];
    file.read_at(0, &mut bytes)?;
    Ok(bytes)
}

fn describe_damage(name: &str) -> io::Error {
    io::Error::other(format!("{name} is damaged, missing or of another version"))
}

/// Returns the generation and the state of the newer snapshot.
fn read_snapshot(disk: &dyn Disk) -> io::Result<Option<(u64, State)>> {
    let files = [
        read_file(disk, SNAPSHOT_NAMES[0])?,
        read_file(disk, SNAPSHOT_NAMES[1])?,
    ];
    let frames = files.iter().filter_map(|bytes| parse_frame(bytes));
    let Some(frame) = frames.max_by_key(|frame| frame.generation) else {
        return Ok(None);
    };

    match codec::decode(frame.content) {
        Ok((FORMAT_VERSION, state)) => Ok(Some((frame.generation, state))),
        _ => Err(describe_damage("the newer snapshot")),
    }
}

/// Returns `None` if `disk` has no such state.
pub fn read_state(disk: &dyn Disk) -> io::Result<Option<State>> {
    let Some((first_generation, mut state)) = read_snapshot(disk)? else {
        // The journals are extended only after the first snapshot is durable.
        if read_file(disk, JOURNAL_NAMES[0])?.is_empty() {
            return Ok(None);
        }
        return Err(describe_damage("the newer snapshot"));
    };

    let mut is_previous_complete = true;
    for generation in first_generation..first_generation + 2 {
        let name = JOURNAL_NAMES[generation as usize % 2];
        let input = read_file(disk, name)?;
        match parse_frame(&input) {
            Some(frame) if frame.generation > generation => {
                return Err(describe_damage("the newer snapshot"));
            }
            Some(frame) if frame.generation == generation && !is_previous_complete => {
                return Err(describe_damage(
                    JOURNAL_NAMES[(generation as usize + 1) % 2],
                ));
            }
            None if input.is_empty() && state.identity.is_some() => {
                return Err(describe_damage(name));
            }
            _ => {}
        }
        is_previous_complete =
            replay_journal(&input, generation, &mut state).ok_or_else(|| describe_damage(name))?;
    }
    Ok(Some(state))
}

/// Applies the frames of `generation` up to a torn tail, and returns whether they include the final, empty one.
///
/// It returns `None` if a synced frame follows a damaged one. It looks only for whole, aligned frames with content,
/// because the release took a ClOrdID that imitates a header for such a frame.
fn replay_journal(input: &[u8], generation: u64, state: &mut State) -> Option<bool> {
    let parse_own_frame = |offset: usize| {
        parse_frame(input.get(offset..)?).filter(|frame| frame.generation == generation)
    };

    let mut offset = 0;
    while let Some(frame) = parse_own_frame(offset) {
        let mut records = frame.content;
        if records.is_empty() {
            return Some(true);
        }
        while !records.is_empty() {
            state.apply_record(codec::decode_prefix(&mut records).ok()?)?;
        }
        offset = offset.checked_add(frame.length)?;
    }

    let later_offsets = (offset.next_multiple_of(BLOCK_BYTES)..input.len()).step_by(BLOCK_BYTES);
    let mut later_frames = later_offsets.filter_map(parse_own_frame);
    let is_damaged =
        later_frames.any(|frame| frame.length % BLOCK_BYTES == 0 && !frame.content.is_empty());
    (!is_damaged).then_some(false)
}
