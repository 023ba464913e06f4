//! Writes the encoding of `kestrel_protocol::codec` for values that consist of many small integers.

use postcard::ser_flavors::Flavor;
use serde::Serialize;

/// The longest varint of a `u64`.
const SHORT_SLICE_BYTES: usize = 10;

/// Appends a varint byte by byte. A `memcpy` of it is a call, and waits until the bytes have left the store buffer.
struct ShortSliceWriter<'a>(&'a mut Vec<u8>);

impl Flavor for ShortSliceWriter<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if bytes.len() <= SHORT_SLICE_BYTES {
            return bytes.iter().try_for_each(|&byte| self.try_push(byte));
        }
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Appends the same bytes as `codec::encode_into`.
#[inline]
pub fn encode_into(value: &impl Serialize, output: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, ShortSliceWriter(output))
        .expect("a write to a Vec succeeds");
}
