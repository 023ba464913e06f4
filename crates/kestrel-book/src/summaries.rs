//! The OrderID and the notional of every resting order, from rules version 4 on. Drop copies need them.
//!
//! They are outside the order records, which have one cache line each.

use kestrel_memory::{SegmentedArray, Slot};
use kestrel_protocol::ids::RulesVersion;
use serde::{Deserialize, Serialize};

use crate::store::{Order, Store};

/// What an order without a tag has instead of an [`crate::Annotation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderSummary {
    /// The position of the order's entry. `None` if it has entered under the rules before version 4.
    pub order_id: Option<u64>,
    /// The sum of price times quantity over the fills, in units of 0.0001. `None` if it has traded under those rules.
    pub notional: Option<u128>,
}

impl OrderSummary {
    pub(crate) fn add_notional(mut self, notional: u128) -> Self {
        // Only the value from a damaged snapshot can saturate.
        self.notional = self.notional.map(|sum| sum.saturating_add(notional));
        self
    }
}

/// The stored form of an [`OrderSummary`]. The default is that of an order of earlier rules.
#[derive(Clone, Copy, Default)]
#[repr(C, packed(8))]
pub struct SummaryRecord {
    notional: u128,
    order_id: u64,
    is_set: bool,
    has_order_id: bool,
    has_notional: bool,
}

impl From<OrderSummary> for SummaryRecord {
    fn from(summary: OrderSummary) -> Self {
        Self {
            notional: summary.notional.unwrap_or_default(),
            order_id: summary.order_id.unwrap_or_default(),
            is_set: true,
            has_order_id: summary.order_id.is_some(),
            has_notional: summary.notional.is_some(),
        }
    }
}

impl SummaryRecord {
    pub fn to_summary(self, order: &Order) -> OrderSummary {
        let has_notional = self.has_notional || !self.is_set && order.cumulative_quantity == 0;
        OrderSummary {
            order_id: self.has_order_id.then_some(self.order_id),
            notional: has_notional.then_some(self.notional),
        }
    }
}

/// Indexed by order slot. A free slot keeps its last record, so the undo of a removal restores nothing here.
#[derive(Default)]
pub struct Summaries(SegmentedArray<SummaryRecord>);

impl Summaries {
    #[inline(always)]
    pub fn get_record(&self, slot: Slot) -> SummaryRecord {
        self.0.get(slot).copied().unwrap_or_default()
    }
}

impl Store {
    #[inline(always)]
    pub fn has_summaries(&self) -> bool {
        self.rules_version >= RulesVersion::V4
    }

    /// Returns the summary of the resting order at `slot`, if the rules have summaries.
    #[inline(always)]
    pub fn find_summary(&self, slot: Slot) -> Option<OrderSummary> {
        self.has_summaries().then(|| {
            self.summaries
                .get_record(slot)
                .to_summary(&self.orders[slot])
        })
    }

    /// Returns the previous record.
    #[inline]
    pub fn set_summary(&mut self, slot: Slot, record: SummaryRecord) -> SummaryRecord {
        self.save_images(|_| [slot]);
        let records = &mut self.summaries.0;
        while records.get_length() <= slot as usize {
            records.push(SummaryRecord::default());
        }
        std::mem::replace(&mut records[slot], record)
    }
}
