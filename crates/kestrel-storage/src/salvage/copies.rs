//! Restores bytes from copies that are each damaged at different offsets.

use std::collections::BTreeMap;

use kestrel_protocol::ids::ReplicaId;

/// Distinct copies that are kept per replica.
pub(super) const COPY_COUNT_MAX: usize = 4;
/// Subsets of replicas, and triples of copies, that are tried. With seven replicas, it covers all of both.
const SUBSET_COUNT_MAX: usize = 4096;

/// Copies of one length, by the replica that has submitted them.
#[derive(Default)]
pub(super) struct DamagedCopies(BTreeMap<ReplicaId, Vec<Vec<u8>>>);

/// Returns the most frequent byte at each offset of `copies`, which have one length.
pub(super) fn select_most_frequent_bytes(copies: &[&[u8]]) -> Vec<u8> {
    let mut merged = copies[0].to_vec();
    for (offset, byte) in merged.iter_mut().enumerate() {
        let count_copies = |value: &u8| copies.iter().filter(|copy| copy[offset] == *value).count();
        if 2 * count_copies(byte) <= copies.len() {
            let values = copies.iter().map(|copy| copy[offset]);
            *byte = values.max_by_key(count_copies).unwrap_or(*byte);
        }
    }
    merged
}

impl DamagedCopies {
    pub fn add_copy(&mut self, replica: ReplicaId, copy: Vec<u8>) {
        let copies = self.0.entry(replica).or_default();
        // A pin and the archive's base are links to one file, whose damage must count once.
        if copies.len() < COPY_COUNT_MAX && !copies.contains(&copy) {
            copies.push(copy);
        }
    }

    pub fn iter_replicas(&self) -> impl Iterator<Item = ReplicaId> {
        self.0.keys().copied()
    }

    /// Returns the distinct copies of the replicas whose index is not a bit of `excluded_mask`. Each replica's first
    /// copy precedes all second ones, so that further copies of a faulty replica displace none.
    fn list_copies(&self, excluded_mask: usize) -> Vec<&[u8]> {
        let mut selected = Vec::new();
        for copy_index in 0..COPY_COUNT_MAX {
            for (replica_index, copies) in self.0.values().enumerate() {
                if let Some(copy) = copies.get(copy_index).map(Vec::as_slice)
                    && excluded_mask >> replica_index & 1 == 0
                    && !selected.contains(&copy)
                {
                    selected.push(copy);
                }
            }
        }
        selected
    }

    /// Returns the first result of `accept` for a byte-wise majority of the copies. It tries each subset of the
    /// replicas, one of which is exactly the correct ones, and then each triple of copies.
    pub fn merge_copies<T>(&self, mut accept: impl FnMut(Vec<u8>) -> Option<T>) -> Option<T> {
        let subsets = (0..1 << self.0.len()).map(|excluded_mask| self.list_copies(excluded_mask));
        let copies = &self.list_copies(0);
        let triples = (0..copies.len()).flat_map(|third| {
            (0..third).flat_map(move |second| {
                (0..second).map(move |first| vec![copies[first], copies[second], copies[third]])
            })
        });
        (subsets.take(SUBSET_COUNT_MAX))
            .chain(triples.take(SUBSET_COUNT_MAX))
            .filter(|subset| subset.len() >= 3)
            .find_map(|subset| accept(select_most_frequent_bytes(&subset)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each pair of correct copies shares a wrong byte, so only the majority of all five restores the original.
    #[test]
    fn majority_of_the_correct_replicas_is_found_for_every_pair_of_faulty_ones() {
        const LENGTH: usize = 49;
        for faulty in (0..7).flat_map(|second| (0..second).map(move |first| [first, second])) {
            let mut copies = DamagedCopies::default();
            for replica in 0..7 {
                let id = ReplicaId(replica as u16);
                if faulty.contains(&replica) {
                    for index in 0..2 * COPY_COUNT_MAX {
                        let mut copy = vec![1; LENGTH];
                        copy[replica] = 2 + index as u8;
                        copies.add_copy(id, copy);
                    }
                } else {
                    let is_wrong = |offset| offset / 7 == replica || offset % 7 == replica;
                    copies.add_copy(id, (0..LENGTH).map(is_wrong).map(u8::from).collect());
                }
            }
            let merged = copies.merge_copies(|merged| (merged == [0; LENGTH]).then_some(()));
            assert!(merged.is_some(), "faulty replicas {faulty:?}");
        }
    }
}
