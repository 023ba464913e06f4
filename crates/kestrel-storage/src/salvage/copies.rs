//! Restores bytes from copies that are each damaged at different offsets.

/// Triples of copies that are tried. It covers every triple of 9 copies.
const TRIPLE_COUNT_MAX: usize = 84;

/// Returns the most frequent byte at each offset of `copies`, which have one length.
fn select_most_frequent_bytes(copies: &[&[u8]]) -> Vec<u8> {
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

/// Returns the first result of `accept` for a byte-wise majority of `copies`, which have one length. After all copies it
/// tries triples of them, which leave out those of lying replicas.
pub(super) fn merge_copies<T>(
    copies: &[&[u8]],
    mut accept: impl FnMut(Vec<u8>) -> Option<T>,
) -> Option<T> {
    if copies.len() < 3 {
        return None;
    }
    let triples = (0..copies.len()).flat_map(|third| {
        (0..third).flat_map(move |second| (0..second).map(move |first| [first, second, third]))
    });
    let subsets = triples
        .take(TRIPLE_COUNT_MAX)
        .map(|indexes| indexes.map(|index| copies[index]).to_vec());
    std::iter::once(copies.to_vec())
        .chain(subsets)
        .find_map(|subset| accept(select_most_frequent_bytes(&subset)))
}
