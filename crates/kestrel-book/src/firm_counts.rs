//! A count for each firm that fits the spare bytes of a level or a listing, so that it costs no cache miss.

use std::collections::BTreeMap;

use kestrel_memory::Slot;

use crate::Side;

/// The index of a firm, which is below `REPLICA_COUNT_MAX`.
pub type FirmIndex = u8;

const INLINE_FIRM_COUNT: usize = 7;

/// The record that holds a [`FirmCounts`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Container {
    Level(Slot),
    Ladder(Slot, Side),
}

/// The part of each count that exceeds `u16::MAX`, and the counts of the firms from [`INLINE_FIRM_COUNT`] on.
#[derive(Default)]
pub struct OverflowCounts(BTreeMap<(Container, FirmIndex), u32>);

impl OverflowCounts {
    /// Returns the new count.
    #[cold]
    fn increment_count(&mut self, key: (Container, FirmIndex)) -> u32 {
        let count = self.0.entry(key).or_default();
        *count += 1;
        *count
    }

    /// Returns the new count, or `None` if it was 0.
    #[cold]
    fn decrement_count(&mut self, key: (Container, FirmIndex)) -> Option<u32> {
        let count = self.0.remove(&key)? - 1;
        self.0.extend((count > 0).then_some((key, count)));
        Some(count)
    }
}

#[derive(Clone, Copy, Default)]
pub struct FirmCounts([u16; INLINE_FIRM_COUNT]);

impl FirmCounts {
    #[inline(always)]
    pub fn has_firm(&self, key: (Container, FirmIndex), overflow: &OverflowCounts) -> bool {
        match self.0.get(usize::from(key.1)) {
            Some(count) => *count > 0,
            None => overflow.0.contains_key(&key),
        }
    }

    pub fn get_count(&self, key: (Container, FirmIndex), overflow: &OverflowCounts) -> u32 {
        let inline_count = self.0.get(usize::from(key.1)).copied().unwrap_or(0);
        u32::from(inline_count) + overflow.0.get(&key).unwrap_or(&0)
    }

    /// Returns whether the count was 0.
    #[inline(always)]
    pub fn increment_count(
        &mut self,
        key: (Container, FirmIndex),
        overflow: &mut OverflowCounts,
    ) -> bool {
        match self.0.get_mut(usize::from(key.1)) {
            Some(&mut u16::MAX) => {
                overflow.increment_count(key);
                false
            }
            Some(count) => {
                *count += 1;
                *count == 1
            }
            None => overflow.increment_count(key) == 1,
        }
    }

    /// Returns whether the count has become 0.
    #[inline(always)]
    pub fn decrement_count(
        &mut self,
        key: (Container, FirmIndex),
        overflow: &mut OverflowCounts,
    ) -> bool {
        match self.0.get_mut(usize::from(key.1)) {
            Some(&mut u16::MAX) if overflow.decrement_count(key).is_some() => false,
            Some(count) => {
                *count -= 1;
                *count == 0
            }
            None => overflow.decrement_count(key) == Some(0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_increment_and_the_last_decrement_are_reported() {
        let mut counts = FirmCounts::default();
        let mut overflow = OverflowCounts::default();
        let count_max = u32::from(u16::MAX) + 3;
        for firm in [0, 6, 7, 30] {
            let key = (Container::Level(5), firm);
            for count in 1..=count_max {
                assert_eq!(counts.increment_count(key, &mut overflow), count == 1);
            }
            for count in (0..count_max).rev() {
                assert_eq!(counts.decrement_count(key, &mut overflow), count == 0);
                assert_eq!(counts.has_firm(key, &overflow), count > 0);
                assert_eq!(counts.get_count(key, &overflow), count);
            }
        }
        assert!(overflow.0.is_empty());
    }
}
