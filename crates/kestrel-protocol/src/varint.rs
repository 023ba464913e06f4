//! Reads and writes the integers of [`crate::codec`] inline, for the few types that every request passes through. The
//! derived encoding makes a call for each field (`journal/session-table.md`).

const CONTINUATION_BIT: u8 = 0x80;

/// Appends the encoding of an unsigned integer of 16 bits or more.
#[inline(always)]
pub fn write_varint(mut value: u64, output: &mut Vec<u8>) {
    while value >= CONTINUATION_BIT.into() {
        output.push(value as u8 | CONTINUATION_BIT);
        value >>= 7;
    }
    output.push(value as u8);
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
    fn read_varint<const BITS: u32>(&mut self) -> Option<u64> {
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
