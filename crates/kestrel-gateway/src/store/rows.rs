//! An ordered map from a number to bytes, which packs rows with neighbouring keys into one allocation.
//!
//! Keys mostly ascend, so a change usually touches a page that is in the cache. With an allocation for each row, the
//! allocator took a quarter of the main thread's time (journal/fix-gateway.md).

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

/// A page holds the keys that differ only in this many low bits.
const SLOT_BITS: u32 = 4;
const SLOT_MASK: u64 = (1 << SLOT_BITS) - 1;
/// A row's header is a `u32` with its length above its slot.
const HEADER_BYTES: usize = size_of::<u32>();
/// A page releases its spare capacity when it uses less than one part in this many.
const SHRINK_RATIO: usize = 4;
/// A new page has room for this many rows like its first.
const INITIAL_ROW_COUNT: usize = 1 << SLOT_BITS;

/// Rows in the order of their slots, each behind its header. It is never empty.
struct Page {
    bytes: Vec<u8>,
    /// One bit for each slot with a row. An append, and a search for an absent key, then read none of `bytes`.
    slot_mask: u32,
}

fn get_slot_bit(key: u64) -> u32 {
    1 << (key & SLOT_MASK)
}

impl Page {
    /// Iterates over the slots, each with the range of its header and value.
    fn iter_ranges(&self) -> impl Iterator<Item = (u64, Range<usize>)> {
        let mut end = 0;
        std::iter::from_fn(move || {
            let header = u32::from_le_bytes(*self.bytes[end..].first_chunk()?);
            let start = end;
            end += HEADER_BYTES + (header >> SLOT_BITS) as usize;
            Some((u64::from(header) & SLOT_MASK, start..end))
        })
    }

    /// Returns the range of the row of `key`, or the empty range where it belongs.
    fn find_range(&self, key: u64) -> Range<usize> {
        if self.slot_mask < get_slot_bit(key) {
            return self.bytes.len()..self.bytes.len();
        }
        let row = self
            .iter_ranges()
            .find(|(slot, _)| *slot >= key & SLOT_MASK);
        match row.expect("slot_mask has this slot or a later one") {
            (slot, range) if slot == key & SLOT_MASK => range,
            (_, range) => range.start..range.start,
        }
    }

    fn get_value(&self, range: Range<usize>) -> &[u8] {
        &self.bytes[range.start + HEADER_BYTES..range.end]
    }

    fn replace_range(&mut self, range: Range<usize>, key: u64, value: &[u8]) {
        let header = u32::try_from((value.len() as u64) << SLOT_BITS | key & SLOT_MASK);
        let header = header.expect("a row is no longer than a few FIX messages");
        self.slot_mask |= get_slot_bit(key);
        let old_length = self.bytes.len();
        if range.start == old_length {
            self.bytes.extend_from_slice(&header.to_le_bytes());
            return self.bytes.extend_from_slice(value);
        }

        let end = range.start + HEADER_BYTES + value.len();
        let new_length = end + (old_length - range.end);

        self.bytes.resize(old_length.max(new_length), 0);
        self.bytes.copy_within(range.end..old_length, end);
        self.bytes.truncate(new_length);
        self.bytes[range.start..][..HEADER_BYTES].copy_from_slice(&header.to_le_bytes());
        self.bytes[range.start + HEADER_BYTES..end].copy_from_slice(value);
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

    /// Returns the bytes of all values and their headers.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn find_value(&self, key: u64) -> Option<&[u8]> {
        let page = match self.pages.last_key_value()? {
            (&page_key, _) if page_key < key >> SLOT_BITS => return None,
            (&page_key, page) if page_key == key >> SLOT_BITS => page,
            _ => self.pages.get(&(key >> SLOT_BITS))?,
        };
        (page.slot_mask & get_slot_bit(key) != 0).then(|| page.get_value(page.find_range(key)))
    }

    /// Iterates over the rows from `first_key` on.
    pub fn iter_rows(&self, first_key: u64) -> impl Iterator<Item = (u64, &[u8])> {
        let pages = self.pages.range(first_key >> SLOT_BITS..);
        let rows = pages.flat_map(|(&page_key, page)| {
            page.iter_ranges()
                .map(move |(slot, range)| (page_key << SLOT_BITS | slot, page.get_value(range)))
        });
        rows.skip_while(move |(key, _)| *key < first_key)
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
            let keys = page
                .iter_ranges()
                .map(|(slot, _)| page_key << SLOT_BITS | slot);
            keys.take_while(|key| *key <= key_max).last()
        })
    }

    pub fn put_row(&mut self, key: u64, value: &[u8]) {
        let row_bytes = HEADER_BYTES + value.len();
        let page_key = key >> SLOT_BITS;
        let page = match self.pages.last_entry() {
            Some(entry) if *entry.key() == page_key => entry.into_mut(),
            last_entry => {
                if let Some(entry) = last_entry.filter(|entry| *entry.key() < page_key) {
                    entry.into_mut().bytes.shrink_to_fit();
                }
                let create_page = || Page {
                    bytes: Vec::with_capacity(INITIAL_ROW_COUNT * row_bytes),
                    slot_mask: 0,
                };
                self.pages.entry(page_key).or_insert_with(create_page)
            }
        };

        let range = page.find_range(key);
        self.row_count += usize::from(range.is_empty());
        self.byte_count = self.byte_count + row_bytes - range.len();
        page.replace_range(range, key, value);
    }

    pub fn remove_row(&mut self, key: u64) {
        self.remove_bytes(key, |page| {
            (page.slot_mask & get_slot_bit(key), page.find_range(key))
        });
    }

    pub fn remove_rows_before(&mut self, end_key: u64) {
        while let Some(key) = self.find_first_key().filter(|key| *key < end_key) {
            self.remove_bytes(key, |page| {
                let rows = page
                    .iter_ranges()
                    .take_while(|(slot, _)| key & !SLOT_MASK | slot < end_key);
                rows.fold((0, 0..0), |(slot_mask, _), (slot, range)| {
                    (slot_mask | get_slot_bit(slot), 0..range.end)
                })
            });
        }
    }

    /// Removes from the page of `key` the rows whose slot mask and range `select_rows` returns.
    fn remove_bytes(&mut self, key: u64, select_rows: impl Fn(&Page) -> (u32, Range<usize>)) {
        // In a table that is used as a queue, the first page is about to become empty, so it is not shrunk.
        let is_first_page = self.pages.keys().next() == Some(&(key >> SLOT_BITS));
        let Entry::Occupied(mut entry) = self.pages.entry(key >> SLOT_BITS) else {
            return;
        };
        let (slot_mask, range) = select_rows(entry.get());
        self.row_count -= slot_mask.count_ones() as usize;
        self.byte_count -= range.len();

        entry.get_mut().slot_mask &= !slot_mask;
        let bytes = &mut entry.get_mut().bytes;
        bytes.drain(range);
        if bytes.is_empty() {
            entry.remove();
        } else if !is_first_page && bytes.len() < bytes.capacity() / SHRINK_RATIO {
            bytes.shrink_to_fit();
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
                let byte_count = expected
                    .values()
                    .map(|value| HEADER_BYTES + value.len())
                    .sum();
                assert_eq!(rows.get_byte_count(), byte_count);
            }
        }
    }
}
