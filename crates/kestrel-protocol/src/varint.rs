//! Reads and writes the integers of [`crate::codec`] inline, for the few types that every request passes through. The
//! derived encoding makes a call for each field (`journal/session-table.md`).

const CONTINUATION_BIT: u8 = 0x80;

/// The continuation bits of the eight bytes of a word.
const CONTINUATION_BITS: u64 = u64::from_le_bytes([CONTINUATION_BIT; 8]);

/// Appends the encoding of an unsigned integer of 16 bits or more. Values of two to eight bytes take no loop, whose
/// end the processor would mispredict.
#[inline(always)]
pub fn write_varint(value: u64, output: &mut Vec<u8>) {
    if value < CONTINUATION_BIT.into() {
        return output.push(value as u8);
    }
    if value >> 56 != 0 {
        output.extend_from_slice(&(spread_groups(value) | CONTINUATION_BITS).to_le_bytes());
        output.push((value >> 56) as u8);
        return output.extend((value >> 63 == 1).then_some(1));
    }

    let groups = spread_groups(value);
    let unused_bit_count = groups.leading_zeros() & !7;
    let word = groups | CONTINUATION_BITS >> 8 >> unused_bit_count;
    let length = output.len() + 8 - unused_bit_count as usize / 8;
    output.extend_from_slice(&word.to_le_bytes());
    output.truncate(length);
}

/// Moves each seven of the low 56 bits to a byte of their own.
#[inline(always)]
fn spread_groups(value: u64) -> u64 {
    let value = value & 0x0fff_ffff | (value << 4) & 0x0fff_ffff_0000_0000;
    let value = value & 0x0000_3fff_0000_3fff | (value << 2) & 0x3fff_0000_3fff_0000;
    value & 0x007f_007f_007f_007f | (value << 1) & 0x7f00_7f00_7f00_7f00
}

/// Reverts [`spread_groups`], and ignores the continuation bits.
#[inline(always)]
fn gather_groups(word: u64) -> u64 {
    let word = word & 0x007f_007f_007f_007f | (word & 0x7f00_7f00_7f00_7f00) >> 1;
    let word = word & 0x0000_3fff_0000_3fff | (word & 0x3fff_0000_3fff_0000) >> 2;
    word & 0x0fff_ffff | (word & 0x0fff_ffff_0000_0000) >> 4
}

/// Holds the unread bytes. Each method returns `None` for malformed input.
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    #[inline(always)]
    pub fn read_bytes(&mut self, length: usize) -> Option<&'a [u8]> {
        self.0.split_off(..length)
    }

    /// Reads a `bool`, or the tag of an `Option` or of an enum with at most 128 variants.
    #[inline(always)]
    pub fn read_byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    #[inline(always)]
    pub fn read_u64(&mut self) -> Option<u64> {
        self.read_varint::<{ u64::BITS }>()
    }

    #[inline(always)]
    pub fn read_u32(&mut self) -> Option<u32> {
        self.read_varint::<{ u32::BITS }>()
            .map(|value| value as u32)
    }

    #[inline(always)]
    pub(crate) fn read_varint<const BITS: u32>(&mut self) -> Option<u64> {
        if let Some(word) = self.0.first_chunk().copied().map(u64::from_le_bytes)
            && BITS == u64::BITS
            && word as u8 >= CONTINUATION_BIT
            && let last_bits @ 1.. = !word & CONTINUATION_BITS
        {
            self.0 = &self.0[last_bits.trailing_zeros() as usize / 8 + 1..];
            return Some(gather_groups(word & (last_bits ^ (last_bits - 1))));
        }

        let mut value = 0;
        for index in 0..BITS.div_ceil(7) {
            let byte = *self.0.get(index as usize)?;
            value |= u64::from(byte & !CONTINUATION_BIT) << (7 * index);
            if byte < CONTINUATION_BIT {
                self.0 = &self.0[index as usize + 1..];
                return (index < BITS / 7 || byte >> (BITS % 7) == 0).then_some(value);
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::codec;

    #[test]
    fn written_integers_equal_those_of_the_codec() {
        let mut random = StdRng::seed_from_u64(0);
        for shift in 0..64 {
            for value in [(1 << shift) - 1, 1 << shift, random.r#gen::<u64>() >> shift] {
                let mut output = vec![7];
                write_varint(value, &mut output);
                assert_eq!(output, codec::encode(&(7u8, value)));
            }
        }
    }

    #[test]
    fn read_integers_equal_those_of_the_codec() {
        let (mut random, mut accepted_count) = (StdRng::seed_from_u64(0), 0);
        for _ in 0..200_000 {
            let (length, continuation_percent) =
                (random.gen_range(3..24), random.gen_range(30..95));
            let generate_byte = |_| {
                let is_continued = random.gen_ratio(continuation_percent, 100);
                random.r#gen::<u8>() >> random.gen_range(1..8) | u8::from(is_continued) << 7
            };
            let input: Vec<u8> = (0..length).map(generate_byte).collect();
            let mut reader = Reader(&input);
            let mut read_all = || {
                Some((
                    (reader.read_u64()?, reader.read_u32()?, reader.read_u64()?),
                    reader.0,
                ))
            };
            let expected = postcard::take_from_bytes::<(u64, u32, u64)>(&input).ok();
            assert_eq!(read_all(), expected, "{input:x?}");
            accepted_count += usize::from(expected.is_some());
        }
        assert!(
            (20_000..180_000).contains(&accepted_count),
            "{accepted_count} accepted"
        );
    }
}
