//! Writes the orders of a snapshot in steps, between which operations may execute (journal/checkpoints.md).
//!
//! Before the store changes an order that the scan has yet to reach, it saves an image of it. The scan then writes the
//! image, so the bytes are those of the state at its start. [`crate::snapshot`] describes the format.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use kestrel_memory::{NO_SLOT, SegmentedArray, Slot};
use kestrel_protocol::codec;
use serde::Serialize;

use crate::snapshot::{PREFETCH_DISTANCE, RECORD_BYTES_MAX, encode_record};
use crate::store::{LEVEL_LIST, LevelKey, Order, OrderFlags, SESSION_LIST, Store};
use crate::summaries::SummaryRecord;
use crate::{Annotation, OrderCursor};

/// Records are assembled in a buffer of this size, which stays in the L1 cache.
const BUFFER_BYTES: usize = 8192;
/// The longest encoding of an [`crate::OrderSummary`].
const SUMMARY_BYTES_MAX: usize = 1 + 10 + 1 + 19;

/// What a snapshot stores about an order outside its record.
struct OrderDetails {
    /// Set for the first order of a level.
    level: Option<LevelKey>,
    annotation: Option<Annotation>,
    expiry_successor: Option<Slot>,
    cursor: Option<OrderCursor>,
}

/// Orders as they were at the start of the scan. Nearly every request adds three, so that takes no search or allocation.
#[derive(Default)]
struct OrderImages {
    /// One bit per slot.
    saved_slots: Vec<u64>,
    /// The slot of each image that has not been written, and its index in the following arrays.
    unwritten: BinaryHeap<Reverse<(Slot, u32)>>,
    orders: SegmentedArray<Order>,
    summaries: SegmentedArray<SummaryRecord>,
    details: SegmentedArray<Option<Box<OrderDetails>>>,
}

/// The encoding of a sequence whose length is not yet known.
#[derive(Default)]
struct EncodedList {
    element_count: usize,
    bytes: Vec<u8>,
}

impl EncodedList {
    fn push_element(&mut self, element: &impl Serialize) {
        self.element_count += 1;
        codec::encode_into(element, &mut self.bytes);
    }

    fn write_to(&self, output: &mut Vec<u8>) {
        codec::encode_into(&self.element_count, output);
        output.extend_from_slice(&self.bytes);
    }
}

/// The parts of a snapshot that follow the records and depend on no order. They are encoded at its start.
#[derive(Default)]
pub struct EncodedParts {
    /// Whether the version has a summary after each record.
    pub has_summaries: bool,
    pub free_slots: Vec<u8>,
    /// Whether the version has the following parts.
    pub has_extension: bool,
    pub leases: Vec<u8>,
    pub expiry_heads: Vec<u8>,
    pub market: Vec<u8>,
    /// `None` if the version has no cursors.
    pub cursor_count: Option<u64>,
}

#[derive(Default)]
pub struct SnapshotScan {
    remaining_slots: std::ops::Range<Slot>,
    /// At most one for each of `remaining_slots`.
    images: OrderImages,
    parts: EncodedParts,
    level_heads: EncodedList,
    session_heads: EncodedList,
    annotations: EncodedList,
    short_sales: EncodedList,
    expiry_successors: EncodedList,
    cursors: EncodedList,
}

impl SnapshotScan {
    pub fn new(slot_count: u32, parts: EncodedParts) -> Self {
        Self {
            remaining_slots: 0..slot_count,
            parts,
            images: OrderImages {
                saved_slots: vec![0; slot_count.div_ceil(u64::BITS) as usize],
                ..OrderImages::default()
            },
            ..Self::default()
        }
    }

    /// Writes the slots before `end`, none of which has an image.
    fn write_unchanged_orders(&mut self, store: &Store, end: Slot, output: &mut RecordWriter<'_>) {
        for slot in std::mem::replace(&mut self.remaining_slots.start, end)..end {
            store.orders.prefetch(slot + 2 * PREFETCH_DISTANCE as Slot);
            if let Some(upcoming) = store.orders.get(slot + PREFETCH_DISTANCE as Slot)
                && upcoming.links[LEVEL_LIST].previous == NO_SLOT
            {
                store.levels.prefetch(upcoming.containers[LEVEL_LIST]);
            }

            let order = &store.orders[slot];
            output.write_record(order, store.summaries.get_record(slot));
            if has_details(order) {
                self.add_details(slot, order, store.read_details(slot));
            }
        }
    }

    fn add_details(&mut self, slot: Slot, order: &Order, details: OrderDetails) {
        if let Some(key) = details.level {
            self.level_heads
                .push_element(&(slot, key.symbol, key.price, key.side));
        }
        if order.links[SESSION_LIST].previous == NO_SLOT {
            self.session_heads
                .push_element(&(slot, order.owner.client, order.owner.session));
        }
        if let Some(annotation) = details.annotation {
            self.annotations.push_element(&(slot, annotation));
        }
        if order.flags.contains(OrderFlags::SHORT_SALE) {
            self.short_sales.push_element(&slot);
        }
        if let Some(successor) = details.expiry_successor {
            self.expiry_successors.push_element(&(slot, successor));
        }
        if let Some(cursor) = details.cursor {
            self.cursors.push_element(&(slot, cursor));
        }
    }

    fn write_trailer(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.parts.free_slots);
        self.level_heads.write_to(output);
        self.session_heads.write_to(output);
        if self.parts.has_extension {
            output.extend_from_slice(&self.parts.leases);
            self.annotations.write_to(output);
            self.short_sales.write_to(output);
            output.extend_from_slice(&self.parts.expiry_heads);
            self.expiry_successors.write_to(output);
            output.extend_from_slice(&self.parts.market);
        }
        if let Some(cursor_count) = self.parts.cursor_count {
            codec::encode_into(&cursor_count, output);
            self.cursors.write_to(output);
        }
    }
}

#[inline(always)]
fn has_details(order: &Order) -> bool {
    (order.open_quantity > 0)
        & ((order.links[LEVEL_LIST].previous == NO_SLOT)
            | (order.links[SESSION_LIST].previous == NO_SLOT)
            | order.has_tag
            | order.flags.contains(OrderFlags::SHORT_SALE)
            | order.flags.contains(OrderFlags::HAS_CURSOR)
            | order.flags.contains(OrderFlags::HAS_EXPIRY))
}

struct RecordWriter<'a> {
    buffer: [u8; BUFFER_BYTES + RECORD_BYTES_MAX + SUMMARY_BYTES_MAX],
    length: usize,
    has_summaries: bool,
    output: &'a mut Vec<u8>,
}

impl RecordWriter<'_> {
    #[inline(always)]
    fn write_record(&mut self, order: &Order, summary: SummaryRecord) {
        let record = self.buffer[self.length..].first_chunk_mut();
        self.length += encode_record(order, record.expect("the buffer has room for a record"));
        if self.has_summaries && order.open_quantity > 0 {
            let bytes =
                postcard::to_slice(&summary.to_summary(order), &mut self.buffer[self.length..]);
            self.length += bytes.expect("the buffer has room for a summary").len();
        }
        if self.length >= BUFFER_BYTES {
            self.flush_buffer();
        }
    }

    fn flush_buffer(&mut self) {
        let length = std::mem::take(&mut self.length);
        self.output.extend_from_slice(&self.buffer[..length]);
    }
}

impl Store {
    /// Appends up to `slot_count_max` further records, and after the last one the rest of the snapshot. Returns whether
    /// the snapshot is complete.
    pub fn continue_snapshot(&mut self, slot_count_max: u32, output: &mut Vec<u8>) -> bool {
        if let Some(mut scan) = self.snapshot_scan.take()
            && !self.advance_scan(&mut scan, slot_count_max, output)
        {
            self.snapshot_scan = Some(scan);
        }
        self.snapshot_scan.is_none()
    }

    /// Like [`Self::continue_snapshot`], for a `scan` that the caller holds.
    pub fn advance_scan(
        &self,
        scan: &mut SnapshotScan,
        slot_count_max: u32,
        output: &mut Vec<u8>,
    ) -> bool {
        let slots = &scan.remaining_slots;
        let end = slots.start.saturating_add(slot_count_max).min(slots.end);
        let mut writer = RecordWriter {
            buffer: [0; _],
            length: 0,
            has_summaries: scan.parts.has_summaries,
            output,
        };
        while let Some(&Reverse((slot, index))) = scan.images.unwritten.peek()
            && slot < end
        {
            scan.images.unwritten.pop();
            let (order, details) = (scan.images.orders[index], scan.images.details[index].take());
            scan.write_unchanged_orders(self, slot, &mut writer);
            writer.write_record(&order, scan.images.summaries[index]);
            if let Some(details) = details {
                scan.add_details(slot, &order, *details);
            }
            scan.remaining_slots.start += 1;
        }
        scan.write_unchanged_orders(self, end, &mut writer);
        writer.flush_buffer();

        let is_complete = scan.remaining_slots.is_empty();
        if is_complete {
            scan.write_trailer(output);
        }
        is_complete
    }

    fn read_details(&self, slot: Slot) -> OrderDetails {
        let order = &self.orders[slot];
        let is_level_head = order.links[LEVEL_LIST].previous == NO_SLOT;
        OrderDetails {
            level: is_level_head.then(|| self.levels[order.containers[LEVEL_LIST]].get_key()),
            annotation: order.has_tag.then(|| {
                let annotation = self.annotations.find_annotation(slot);
                annotation.expect("an order with has_tag has an annotation")
            }),
            expiry_successor: self.find_expiry_links(slot).map(|links| links.next),
            cursor: self.find_cursor(slot),
        }
    }

    /// Must precede every change of the record, the summary, the annotation or the expiry successor of the slots that `list_slots`
    /// returns. Those may be free, new or [`NO_SLOT`].
    #[inline(always)]
    pub fn save_images<const COUNT: usize>(
        &mut self,
        list_slots: impl FnOnce(&Self) -> [Slot; COUNT],
    ) {
        if self.snapshot_scan.is_some() {
            self.save_missing_images(&list_slots(self));
        }
    }

    #[cold]
    fn save_missing_images(&mut self, slots: &[Slot]) {
        let Some(mut scan) = self.snapshot_scan.take() else {
            return;
        };
        for &slot in slots
            .iter()
            .filter(|slot| scan.remaining_slots.contains(slot))
        {
            let images = &mut scan.images;
            let (word, bit) = (
                &mut images.saved_slots[(slot / u64::BITS) as usize],
                1 << (slot % u64::BITS),
            );
            if *word & bit == 0 {
                *word |= bit;
                let order = self.orders[slot];
                images
                    .unwritten
                    .push(Reverse((slot, images.orders.get_length() as u32)));
                images.orders.push(order);
                images.summaries.push(self.summaries.get_record(slot));
                images
                    .details
                    .push(has_details(&order).then(|| Box::new(self.read_details(slot))));
            }
        }
        self.snapshot_scan = Some(scan);
    }
}
