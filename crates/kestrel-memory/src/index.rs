//! A hash index from keys to slots that grows one page at a time (extendible hashing).
//!
//! The index holds no keys, only their hashes, so the caller confirms a candidate against its record. Nothing
//! iterates over it, so the random hash key cannot influence results.

use std::hash::{BuildHasher, RandomState};

use crate::{NO_SLOT, SegmentedArray, Slot, prefetch_line};

/// Buckets per page. Splitting a page takes about 15 us, and 20 million keys need a directory of 32 KiB.
const PAGE_BUCKETS: usize = 512;
/// Entries per bucket, which is one cache line.
const BUCKET_ENTRIES: usize = 7;
/// A page splits at this entry count. About one entry in twenty then lies outside its first bucket.
const PAGE_LOAD_MAX: u16 = 2560;
/// The directory uses the high bits of a hash, and a page uses the others.
const DEPTH_MAX: u32 = u32::BITS - PAGE_BUCKETS.ilog2();

/// All entries are compared at once, so that no branch depends on where a key lies in its bucket.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
struct Bucket {
    /// The last element is padding.
    hashes: [u32; BUCKET_ENTRIES + 1],
    slots: [Slot; BUCKET_ENTRIES],
    /// Entries in later buckets that found this one full. A probe ends at a bucket without any.
    overflow_count: u16,
    /// Bit `i` is set if entry `i` is in use.
    used_mask: u8,
}

impl Bucket {
    const EMPTY: Self = Self {
        hashes: [0; _],
        slots: [NO_SLOT; _],
        overflow_count: 0,
        used_mask: 0,
    };
    const FULL_MASK: u8 = (1 << BUCKET_ENTRIES) - 1;

    /// Returns the mask of the entries with `hash`.
    #[inline(always)]
    fn match_hash(&self, hash: u32) -> u8 {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: SSE2 is part of x86-64, and `hashes` has the size of two vectors.
        let mask = unsafe {
            use std::arch::x86_64::*;
            let halves: [__m128i; 2] = std::mem::transmute(self.hashes);
            let [low, high] = halves.map(|half| _mm_cmpeq_epi32(half, _mm_set1_epi32(hash as i32)));
            _mm_movemask_epi8(_mm_packs_epi16(
                _mm_packs_epi32(low, high),
                _mm_setzero_si128(),
            )) as u8
        };
        #[cfg(not(target_arch = "x86_64"))]
        let mask = (0..BUCKET_ENTRIES).fold(0, |mask, index| {
            mask | u8::from(self.hashes[index] == hash) << index
        });
        mask & self.used_mask
    }

    /// Returns the index of the entry with `hash` whose slot `is_match` confirms.
    #[inline(always)]
    fn find_entry(&self, hash: u32, is_match: &impl Fn(Slot) -> bool) -> Option<usize> {
        let mut mask = self.match_hash(hash);
        while mask != 0 {
            let index = mask.trailing_zeros() as usize;
            if is_match(self.slots[index]) {
                return Some(index);
            }
            mask &= mask - 1;
        }
        None
    }
}

struct Page([Bucket; PAGE_BUCKETS]);

impl Page {
    const EMPTY: Self = Self([Bucket::EMPTY; _]);

    /// Returns the index of the bucket that a probe for `hash` reads after `distance` others.
    #[inline(always)]
    fn locate_bucket(hash: u32, distance: usize) -> usize {
        (hash as usize ^ distance) % PAGE_BUCKETS
    }

    #[inline(always)]
    fn insert(&mut self, hash: u32, slot: Slot) {
        for distance in 0..PAGE_BUCKETS {
            let bucket = &mut self.0[Self::locate_bucket(hash, distance)];
            if bucket.used_mask != Bucket::FULL_MASK {
                let index = bucket.used_mask.trailing_ones() as usize;
                (bucket.hashes[index], bucket.slots[index]) = (hash, slot);
                bucket.used_mask |= 1 << index;
                return;
            }
            bucket.overflow_count += 1;
        }
        unreachable!("a page splits before it is full");
    }
}

#[derive(Clone, Copy)]
struct PageHeader {
    entry_count: u16,
    /// The number of high bits that the page's hashes share.
    depth: u8,
}

/// A multiset of `(hash, slot)` pairs.
pub struct SlotIndex {
    /// A secret, so that a client cannot choose keys that collide.
    hash_key: [u64; 4],
    /// The page of each value of the high `depth` bits.
    directory: Vec<u32>,
    depth: u32,
    headers: Vec<PageHeader>,
    pages: SegmentedArray<Page>,
}

impl Default for SlotIndex {
    fn default() -> Self {
        Self::with_capacity(0)
    }
}

impl SlotIndex {
    /// Returns an index with the pages that it would have after `entry_count` insertions.
    pub fn with_capacity(entry_count: usize) -> Self {
        let page_count = entry_count
            .div_ceil(PAGE_LOAD_MAX.into())
            .next_power_of_two();
        let depth = page_count.ilog2();
        let mut pages = SegmentedArray::default();
        (0..page_count).for_each(|_| pages.push(Page::EMPTY));
        let random_state = RandomState::new();
        Self {
            hash_key: std::array::from_fn(|index| random_state.hash_one(index)),
            directory: (0..page_count as u32).collect(),
            depth,
            headers: vec![
                PageHeader {
                    entry_count: 0,
                    depth: depth as u8
                };
                page_count
            ],
            pages,
        }
    }

    /// Returns the hash of a key of two words.
    #[inline(always)]
    pub fn compute_hash(&self, first: u64, second: u64) -> u32 {
        let fold = |left: u64, right: u64| {
            let product = u128::from(left) * u128::from(right);
            product as u64 ^ (product >> 64) as u64
        };
        let key = &self.hash_key;
        (fold(fold(first ^ key[0], second ^ key[1]) ^ key[2], key[3] | 1) >> 16) as u32
    }

    #[inline(always)]
    fn select_page(&self, hash: u32) -> u32 {
        self.directory[(u64::from(hash) << self.depth >> u32::BITS) as usize]
    }

    #[inline(always)]
    fn get_bucket(&self, hash: u32, distance: usize) -> &Bucket {
        &self.pages[self.select_page(hash)].0[Page::locate_bucket(hash, distance)]
    }

    /// Starts loading the first bucket of `hash`.
    #[inline(always)]
    pub fn prefetch(&self, hash: u32) {
        prefetch_line(self.get_bucket(hash, 0));
    }

    /// Reads the first bucket of `hash`, and starts loading the second if a probe or an insertion may need it.
    #[inline(always)]
    pub fn prefetch_overflow(&self, hash: u32) {
        let bucket = self.get_bucket(hash, 0);
        let has_overflow = (bucket.overflow_count > 0) | (bucket.used_mask == Bucket::FULL_MASK);
        prefetch_line(self.get_bucket(hash, has_overflow.into()));
    }

    /// Returns the slot that most likely has the key of `hash`, or [`NO_SLOT`].
    #[inline(always)]
    pub fn guess_slot(&self, hash: u32) -> Slot {
        self.find(hash, |_| true).unwrap_or(NO_SLOT)
    }

    /// Returns the slot with `hash` that `is_match` confirms.
    #[inline(always)]
    pub fn find(&self, hash: u32, is_match: impl Fn(Slot) -> bool) -> Option<Slot> {
        let page = &self.pages[self.select_page(hash)];
        for distance in 0..PAGE_BUCKETS {
            let bucket = &page.0[Page::locate_bucket(hash, distance)];
            if let Some(index) = bucket.find_entry(hash, &is_match) {
                return Some(bucket.slots[index]);
            }
            if bucket.overflow_count == 0 {
                break;
            }
        }
        None
    }

    #[inline]
    pub fn insert(&mut self, hash: u32, slot: Slot) {
        let mut page = self.select_page(hash);
        while self.headers[page as usize].entry_count >= PAGE_LOAD_MAX {
            self.split_page(hash);
            page = self.select_page(hash);
        }
        self.headers[page as usize].entry_count += 1;
        self.pages[page].insert(hash, slot);
    }

    /// Removes a pair that is present. It leaves no tombstone.
    #[inline]
    pub fn remove(&mut self, hash: u32, slot: Slot) {
        let page = self.select_page(hash);
        self.headers[page as usize].entry_count -= 1;
        let page = &mut self.pages[page];
        for distance in 0..PAGE_BUCKETS {
            let bucket = &mut page.0[Page::locate_bucket(hash, distance)];
            if let Some(index) = bucket.find_entry(hash, &|candidate| candidate == slot) {
                bucket.used_mask &= !(1 << index);
                return;
            }
            bucket.overflow_count = bucket
                .overflow_count
                .checked_sub(1)
                .expect("the removed slot is in the index");
        }
        unreachable!("the removed slot is in the index");
    }

    /// Divides the page of `hash` by the next bit of its hashes.
    #[cold]
    #[inline(never)]
    fn split_page(&mut self, hash: u32) {
        let lower_page = self.select_page(hash);
        let depth = u32::from(self.headers[lower_page as usize].depth) + 1;
        assert!(depth <= DEPTH_MAX, "keyed hashes are spread over the pages");
        if depth > self.depth {
            self.directory = self
                .directory
                .iter()
                .flat_map(|&page| [page, page])
                .collect();
            self.depth = depth;
        }
        let upper_page = self.pages.get_length() as u32;
        let upper_prefix = (hash >> (u32::BITS - depth) | 1) as usize;
        let shift = self.depth - depth;
        self.directory[upper_prefix << shift..(upper_prefix + 1) << shift].fill(upper_page);

        let header = PageHeader {
            entry_count: 0,
            depth: depth as u8,
        };
        self.headers[lower_page as usize] = header;
        self.headers.push(header);
        self.pages.push(Page::EMPTY);
        for bucket in &std::mem::replace(&mut self.pages[lower_page], Page::EMPTY).0 {
            for index in (0..BUCKET_ENTRIES).filter(|index| bucket.used_mask >> index & 1 == 1) {
                let page = self.select_page(bucket.hashes[index]);
                self.headers[page as usize].entry_count += 1;
                self.pages[page].insert(bucket.hashes[index], bucket.slots[index]);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_are_found_through_splits_and_removals() {
        let mut index = SlotIndex::default();
        // Pairs of slots share a hash.
        let hashes: Vec<u32> = (0..100_000)
            .map(|slot| index.compute_hash(slot / 2, 0))
            .collect();
        (0..)
            .zip(&hashes)
            .for_each(|(slot, &hash)| index.insert(hash, slot));
        (0..)
            .zip(&hashes)
            .step_by(3)
            .for_each(|(slot, &hash)| index.remove(hash, slot));
        for (slot, &hash) in (0..).zip(&hashes) {
            assert_eq!(
                index.find(hash, |candidate| candidate == slot),
                (slot % 3 != 0).then_some(slot)
            );
        }
    }

    #[test]
    fn patterned_keys_spread_evenly() {
        for shift in [0, 12, 32, 47] {
            let mut index = SlotIndex::default();
            for slot in 0..100_000 {
                index.insert(
                    index.compute_hash(u64::from(slot) << shift, u64::from(slot % 16) << 32),
                    slot,
                );
            }
            assert!(index.depth <= 7, "depth {} with shift {shift}", index.depth);
        }
    }
}
