//! The annotations of the tagged orders, outside the order records so that other orders pay nothing for them.

use kestrel_memory::{Slab, Slot, SlotIndex};

use crate::Annotation;

/// The annotation of one order, in one cache line. The fields are those of [`Annotation`], whose padding would not fit.
#[derive(Default)]
#[repr(align(64))]
struct Record {
    order_slot: Slot,
    order_id: u64,
    notional: u128,
    tag: crate::ClientTag,
}

/// Maps order slots to annotations. Its own slots are not replicated state.
#[derive(Default)]
pub struct Annotations {
    records: Slab<Record>,
    index: SlotIndex,
}

impl Annotations {
    fn hash_slot(&self, order_slot: Slot) -> u32 {
        self.index.compute_hash(order_slot.into(), 0)
    }

    fn find_slot(&self, order_slot: Slot) -> Option<Slot> {
        self.index.find(self.hash_slot(order_slot), |slot| {
            self.records[slot].order_slot == order_slot
        })
    }

    pub fn find_annotation(&self, order_slot: Slot) -> Option<Annotation> {
        let record = &self.records[self.find_slot(order_slot)?];
        Some(Annotation {
            order_id: record.order_id,
            notional: record.notional,
            tag: record.tag.clone(),
        })
    }

    pub fn find_tag_length(&self, order_slot: Slot) -> Option<usize> {
        let record = &self.records[self.find_slot(order_slot)?];
        Some(record.tag.as_bytes().len())
    }

    pub fn remove_annotation(&mut self, order_slot: Slot) -> Option<Annotation> {
        let slot = self.find_slot(order_slot)?;
        let record = std::mem::take(&mut self.records[slot]);
        self.records.release(slot);
        self.index.remove(self.hash_slot(order_slot), slot);

        Some(Annotation {
            order_id: record.order_id,
            notional: record.notional,
            tag: record.tag,
        })
    }

    /// `order_slot` must have no annotation.
    pub fn insert_annotation(&mut self, order_slot: Slot, annotation: Annotation) {
        let slot = self.records.insert(Record {
            order_slot,
            order_id: annotation.order_id,
            notional: annotation.notional,
            tag: annotation.tag,
        });
        self.index.insert(self.hash_slot(order_slot), slot);
    }
}

const _: () = assert!(size_of::<Record>() == 64);
