//! An ordered map from a number to bytes, which packs rows with neighbouring keys into one allocation.
//!
//! Keys mostly ascend, so a change usually touches a page that is in the cache. With an allocation for each row, the
//! allocator took a quarter of the main thread's time (journal/fix-gateway.md).

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

/// A page holds the keys that differ only in this many low bits.
const SLOT_BITS: u32 = 4;
const SLOT_COUNT: usize = 1 << SLOT_BITS;
/// A page is compacted when its rows use less than one part in this many of its capacity.
const COMPACTION_RATIO: usize = 4;
/// A page that is no longer the last may keep one part in this many as spare capacity.
const SPARE_RATIO: usize = 8;

/// Rows in the order of their slots. It is never empty.
struct Page {
    /// A removed row stays in it until its slot is used again or the page is compacted.
    bytes: Vec<u8>,
    /// Where each slot ends in `bytes`.
    ends: [u32; SLOT_COUNT],
    /// One bit for each slot with a row.
    slot_mask: u32,
    row_byte_count: u32,
}

fn get_slot(key: u64) -> usize {
    key as usize % SLOT_COUNT
}

fn iter_slots(mut slot_mask: u32) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let slot = slot_mask.trailing_zeros() as usize;
        slot_mask &= slot_mask.checked_sub(1)?;
        Some(slot)
    })
}

impl Page {
    fn with_capacity(byte_count: usize) -> Self {
        Self {
            bytes: Vec::with_capacity(byte_count),
            ends: [0; SLOT_COUNT],
            slot_mask: 0,
            row_byte_count: 0,
        }
    }

    fn get_range(&self, slot: usize) -> Range<usize> {
        let start = slot.checked_sub(1).map_or(0, |slot| self.ends[slot]);
        start as usize..self.ends[slot] as usize
    }

    fn get_value(&self, slot: usize) -> &[u8] {
        &self.bytes[self.get_range(slot)]
    }

    /// `slot` must have no row.
    fn insert_value(&mut self, slot: usize, value: &[u8]) {
        let range = self.get_range(slot);
        let length = u32::try_from(value.len()).expect("a row has a few FIX messages at most");
        for end in &mut self.ends[slot..] {
            *end = *end + length - range.len() as u32;
        }
        self.slot_mask |= 1 << slot;
        self.row_byte_count += length;

        let old_length = self.bytes.len();
        if range.end == old_length {
            self.bytes.truncate(range.start);
            return self.bytes.extend_from_slice(value);
        }
        let end = range.start + value.len();
        if end != range.end {
            let new_length = end + (old_length - range.end);
            self.bytes.resize(old_length.max(new_length), 0);
            self.bytes.copy_within(range.end..old_length, end);
            self.bytes.truncate(new_length);
        }
        self.bytes[range.start..end].copy_from_slice(value);
    }

    /// Returns the count and the bytes of the removed rows.
    fn remove_slots(&mut self, slot_mask: u32) -> (usize, usize) {
        let removed_mask = self.slot_mask & slot_mask;
        let byte_count: usize = iter_slots(removed_mask)
            .map(|slot| self.get_range(slot).len())
            .sum();
        self.slot_mask &= !removed_mask;
        self.row_byte_count -= byte_count as u32;
        (removed_mask.count_ones() as usize, byte_count)
    }

    fn compact_rows(&mut self) {
        let mut page = Self::with_capacity(self.row_byte_count as usize);
        for slot in iter_slots(self.slot_mask) {
            page.insert_value(slot, self.get_value(slot));
        }
        *self = page;
    }
}

#[derive(Default)]
pub struct Rows {
    /// Keyed by the high bits of their keys. A B-tree never pauses to grow, and a sweep can resume at any key.
    pages: BTreeMap<u64, Page>,
    row_count: usize,
    byte_count: usize,
}

impl Rows {
    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    /// Returns the bytes of all values.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn find_value(&self, key: u64) -> Option<&[u8]> {
        let page = match self.pages.last_key_value()? {
            (&page_key, _) if page_key < key >> SLOT_BITS => return None,
            (&page_key, page) if page_key == key >> SLOT_BITS => page,
            _ => self.pages.get(&(key >> SLOT_BITS))?,
        };
        let slot = get_slot(key);
        (page.slot_mask & 1 << slot != 0).then(|| page.get_value(slot))
    }

    /// Iterates over the rows from `first_key` on.
    pub fn iter_rows(&self, first_key: u64) -> impl Iterator<Item = (u64, &[u8])> {
        let pages = self.pages.range(first_key >> SLOT_BITS..);
        pages.flat_map(move |(&page_key, page)| {
            let base_key = page_key << SLOT_BITS;
            let slots = iter_slots(page.slot_mask & u32::MAX << first_key.saturating_sub(base_key));
            slots.map(move |slot| (base_key | slot as u64, page.get_value(slot)))
        })
    }

    pub fn find_first_key(&self) -> Option<u64> {
        let (page_key, page) = self.pages.first_key_value()?;
        Some(page_key << SLOT_BITS | u64::from(page.slot_mask.trailing_zeros()))
    }

    /// Returns the highest key that is at most `key_max`.
    pub fn find_last_key(&self, key_max: u64) -> Option<u64> {
        let (page_key, page) = self.pages.last_key_value()?;
        let last_key = page_key << SLOT_BITS | u64::from(page.slot_mask.ilog2());
        if last_key <= key_max {
            return Some(last_key);
        }

        let mut pages = self.pages.range(..=key_max >> SLOT_BITS).rev();
        pages.find_map(|(page_key, page)| {
            let keys = iter_slots(page.slot_mask).map(|slot| page_key << SLOT_BITS | slot as u64);
            keys.take_while(|key| *key <= key_max).last()
        })
    }

    pub fn put_row(&mut self, key: u64, value: &[u8]) {
        let page_key = key >> SLOT_BITS;
        let page = match self.pages.last_entry() {
            Some(entry) if *entry.key() == page_key => entry.into_mut(),
            last_entry => {
                let mut capacity = SLOT_COUNT * value.len();
                // A page is usually as long as the previous one, and then needs one allocation.
                if let Some(entry) = last_entry.filter(|entry| *entry.key() < page_key) {
                    let bytes = &mut entry.into_mut().bytes;
                    capacity = bytes.len() + bytes.len() / (2 * SPARE_RATIO);
                    if bytes.capacity() > bytes.len() + bytes.len() / SPARE_RATIO {
                        bytes.shrink_to_fit();
                    }
                }
                let entry = self.pages.entry(page_key);
                entry.or_insert_with(|| Page::with_capacity(capacity))
            }
        };

        let (old_row_count, old_byte_count) = page.remove_slots(1 << get_slot(key));
        page.insert_value(get_slot(key), value);
        self.row_count = self.row_count + 1 - old_row_count;
        self.byte_count = self.byte_count + value.len() - old_byte_count;
    }

    pub fn remove_row(&mut self, key: u64) {
        self.remove_slots(key >> SLOT_BITS, 1 << get_slot(key));
    }

    pub fn remove_rows_before(&mut self, end_key: u64) {
        while let Some(key) = self.find_first_key().filter(|key| *key < end_key) {
            let page_key = key >> SLOT_BITS;
            let slot_count = (end_key - (page_key << SLOT_BITS)).min(SLOT_COUNT as u64);
            self.remove_slots(page_key, (1 << slot_count) - 1);
        }
    }

    fn remove_slots(&mut self, page_key: u64, slot_mask: u32) {
        // In a table that is used as a queue, the first page is about to become empty, so it is not compacted.
        let is_first_page = self
            .pages
            .first_key_value()
            .is_some_and(|(key, _)| *key == page_key);
        let Entry::Occupied(mut entry) = self.pages.entry(page_key) else {
            return;
        };
        let page = entry.get_mut();
        let (row_count, byte_count) = page.remove_slots(slot_mask);
        self.row_count -= row_count;
        self.byte_count -= byte_count;

        if page.slot_mask == 0 {
            entry.remove();
        } else if !is_first_page
            && (page.row_byte_count as usize) < page.bytes.capacity() / COMPACTION_RATIO
        {
            page.compact_rows();
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn rows_behave_like_a_tree_of_values() {
        for seed in 0..20 {
            let mut random = StdRng::seed_from_u64(seed);
            let first_key = [0, u64::MAX - 199][seed as usize % 2];
            let mut rows = Rows::default();
            let mut expected = BTreeMap::<u64, Vec<u8>>::new();
            for _ in 0..1000 {
                let key = first_key + random.gen_range(0..200);
                match random.gen_range(0..100) {
                    0 => {
                        rows.remove_rows_before(key);
                        expected = expected.split_off(&key);
                    }
                    1..45 => {
                        rows.remove_row(key);
                        expected.remove(&key);
                    }
                    _ => {
                        let value = vec![random.r#gen(); random.gen_range(0..40)];
                        rows.put_row(key, &value);
                        expected.insert(key, value);
                    }
                }

                let key = first_key + random.gen_range(0..200);
                let expected_rows = expected.range(key..).map(|(key, value)| (*key, &value[..]));
                assert!(rows.iter_rows(key).eq(expected_rows));
                assert_eq!(rows.find_value(key), expected.get(&key).map(Vec::as_slice));
                assert_eq!(rows.find_first_key(), expected.keys().next().copied());
                assert_eq!(
                    rows.find_last_key(key),
                    expected.range(..=key).next_back().map(|row| *row.0)
                );
                assert_eq!(rows.get_row_count(), expected.len());
                let byte_count = expected.values().map(Vec::len).sum();
                assert_eq!(rows.get_byte_count(), byte_count);
            }
        }
    }
}
