//! The annotations of the tagged orders, outside the order records so that other orders pay nothing for them.

use kestrel_memory::{Slab, Slot, SlotIndex};
use kestrel_protocol::ids::ReplicaId;

use crate::Annotation;

/// A count for each firm.
#[derive(Default)]
pub struct FirmCounts(Vec<u32>);

impl FirmCounts {
    pub fn get_count(&self, firm: ReplicaId) -> u32 {
        self.0.get(firm.to_index()).copied().unwrap_or(0)
    }

    pub fn add_count(&mut self, firm: ReplicaId, change: i32) {
        if self.0.len() <= firm.to_index() {
            self.0.resize(firm.to_index() + 1, 0);
        }
        let count = &mut self.0[firm.to_index()];
        *count = count
            .checked_add_signed(change)
            .expect("a count equals the number of the firm's entries");
    }
}

/// The annotation of one order, in one cache line. The fields are those of [`Annotation`], whose padding would not fit.
#[derive(Default)]
#[repr(align(64))]
struct Record {
    order_slot: Slot,
    firm: ReplicaId,
    order_id: u64,
    notional: u128,
    tag: crate::ClientTag,
}

/// An annotation with the firm whose limit it counts against.
pub type FirmAnnotation = (ReplicaId, Annotation);

/// Maps order slots to annotations. Its own slots are not replicated state.
#[derive(Default)]
pub struct Annotations {
    records: Slab<Record>,
    index: SlotIndex,
    pub counts: FirmCounts,
}

impl Annotations {
    pub fn is_empty(&self) -> bool {
        self.records.get_count() == 0
    }

    fn hash_slot(&self, order_slot: Slot) -> u32 {
        self.index.compute_hash(order_slot.into(), 0)
    }

    fn find_slot(&self, order_slot: Slot) -> Option<Slot> {
        self.index.find(self.hash_slot(order_slot), |slot| {
            self.records[slot].order_slot == order_slot
        })
    }

    pub fn find_annotation(&self, order_slot: Slot) -> Option<FirmAnnotation> {
        let record = &self.records[self.find_slot(order_slot)?];
        let annotation = Annotation {
            order_id: record.order_id,
            notional: record.notional,
            tag: record.tag.clone(),
        };
        Some((record.firm, annotation))
    }

    pub fn find_tag_length(&self, order_slot: Slot) -> Option<usize> {
        let record = &self.records[self.find_slot(order_slot)?];
        Some(record.tag.as_bytes().len())
    }

    pub fn remove_annotation(&mut self, order_slot: Slot) -> Option<FirmAnnotation> {
        let slot = self.find_slot(order_slot)?;
        let record = std::mem::take(&mut self.records[slot]);
        self.records.release(slot);
        self.index.remove(self.hash_slot(order_slot), slot);
        self.counts.add_count(record.firm, -1);

        let annotation = Annotation {
            order_id: record.order_id,
            notional: record.notional,
            tag: record.tag,
        };
        Some((record.firm, annotation))
    }

    /// `order_slot` must have no annotation.
    pub fn insert_annotation(&mut self, order_slot: Slot, (firm, annotation): FirmAnnotation) {
        let slot = self.records.insert(Record {
            order_slot,
            firm,
            order_id: annotation.order_id,
            notional: annotation.notional,
            tag: annotation.tag,
        });
        self.index.insert(self.hash_slot(order_slot), slot);
        self.counts.add_count(firm, 1);
    }
}

const _: () = assert!(size_of::<Record>() == 64);
