//! One parity stripe after a log frame or an archive block, which restores any one damaged stripe of it.
//!
//! The data is padded to whole stripes. Their size follows from the data's length, so only a header has to be found.

use crate::container::HEADER_BYTES_MAX;

/// Larger data gets larger stripes. It bounds the checksums that a restoration computes.
const STRIPE_COUNT_MAX: usize = 64;
/// The initial value of each parity byte. It keeps the parity of one stripe from being a copy that a salvage decodes.
const PARITY_SEED: u8 = 0xA5;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Stripes {
    stripe_bytes: usize,
    /// Without the parity.
    count: usize,
}

fn xor_into(target: &mut [u8], source: &[u8]) {
    for (target, source) in target.iter_mut().zip(source) {
        *target ^= source;
    }
}

impl Stripes {
    /// Returns the stripes of `data_bytes`. Their size is `sector_bytes` times a power of two.
    pub fn from_length(data_bytes: usize, sector_bytes: usize) -> Self {
        let sector_count = data_bytes.div_ceil(STRIPE_COUNT_MAX * sector_bytes);
        let stripe_bytes = sector_bytes * sector_count.next_power_of_two();
        Self {
            stripe_bytes,
            count: data_bytes.div_ceil(stripe_bytes),
        }
    }

    /// Returns the length of the data with its padding and its parity.
    pub fn get_total_bytes(self) -> usize {
        (self.count + 1) * self.stripe_bytes
    }

    /// Pads `data`, and appends its parity.
    pub fn append_parity(self, data: &mut Vec<u8>) {
        let parity_offset = self.count * self.stripe_bytes;
        data.resize(parity_offset, 0);
        data.resize(self.get_total_bytes(), PARITY_SEED);
        let (stripes, parity) = data.split_at_mut(parity_offset);
        for stripe in stripes.chunks(self.stripe_bytes) {
            xor_into(parity, stripe);
        }
    }

    /// Returns what the damage has added to the front of `input`, which is zero for intact stripes.
    fn compute_syndrome(self, input: &[u8]) -> Option<Vec<u8>> {
        let stripes = input.get(..self.get_total_bytes())?;
        let mut syndrome = vec![PARITY_SEED; self.stripe_bytes];
        for stripe in stripes.chunks(self.stripe_bytes) {
            xor_into(&mut syndrome, stripe);
        }
        Some(syndrome)
    }

    /// Returns whether the front of `input` matches its parity.
    pub fn is_consistent(self, input: &[u8]) -> bool {
        self.compute_syndrome(input)
            .is_some_and(|syndrome| syndrome.iter().all(|byte| *byte == 0))
    }

    /// Returns the stripes of the data at the front of `input`. `parse_header` gets its first bytes, as they are and
    /// then as each possible parity restores them.
    pub fn find_in_input(
        input: &[u8],
        sector_bytes: usize,
        parse_header: impl Fn(&[u8]) -> Option<Self>,
    ) -> Option<Self> {
        let restore_header = |stripe_bytes: usize| {
            let mut header = [PARITY_SEED; HEADER_BYTES_MAX as usize];
            let later_stripes = input.chunks_exact(stripe_bytes).skip(1);
            (1..=STRIPE_COUNT_MAX)
                .zip(later_stripes)
                .find_map(|(count, stripe)| {
                    xor_into(&mut header, stripe);
                    let expected = Self {
                        stripe_bytes,
                        count,
                    };
                    parse_header(&header).filter(|stripes| *stripes == expected)
                })
        };
        let sizes = std::iter::successors(Some(sector_bytes), |size| size.checked_mul(2));
        parse_header(input).or_else(|| {
            sizes
                .take_while(|size| *size < input.len())
                .find_map(restore_header)
        })
    }

    /// Returns the front of `input` with the one stripe restored that makes `is_intact` hold.
    pub fn restore_data(self, input: &[u8], is_intact: impl Fn(&[u8]) -> bool) -> Option<Vec<u8>> {
        let syndrome = self.compute_syndrome(input)?;
        let mut data = input[..self.get_total_bytes()].to_vec();
        for offset in (0..self.count).map(|index| index * self.stripe_bytes) {
            xor_into(&mut data[offset..], &syndrome);
            if is_intact(&data) {
                return Some(data);
            }
            xor_into(&mut data[offset..], &syndrome);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECTOR_BYTES: usize = 512;

    #[test]
    fn any_lost_sector_is_restored_and_two_are_not() {
        for length in [16, 512, 513, 64 * 512, 64 * 512 + 1, 100_000] {
            let mut expected = vec![0; length];
            blake3::Hasher::new().finalize_xof().fill(&mut expected);
            let stripes = Stripes::from_length(length, SECTOR_BYTES);
            let mut stored = expected.clone();
            stripes.append_parity(&mut stored);
            assert!(stripes.is_consistent(&stored));

            let restore = |input: &[u8]| {
                let parse_header =
                    |bytes: &[u8]| (bytes[..16] == expected[..16]).then_some(stripes);
                Stripes::find_in_input(input, SECTOR_BYTES, parse_header)?
                    .restore_data(input, |data| data.starts_with(&expected))
            };
            for offset in (0..length).step_by(SECTOR_BYTES) {
                let mut damaged = stored.clone();
                damaged[offset..offset + SECTOR_BYTES].fill(0);
                assert_eq!(restore(&damaged).as_ref(), Some(&stored));
                damaged[stored.len() - stripes.stripe_bytes..].fill(0);
                assert_eq!(restore(&damaged), None);
            }
        }
    }
}
