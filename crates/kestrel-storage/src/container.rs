//! The checksummed, versioned wrapper of every header and small file.
//!
//! Layout: an 8-byte magic, the format version (`u16`), the cluster id, the payload length (`u32`), the payload and a
//! 16-byte checksum of all that. Integers are little-endian.

use kestrel_protocol::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::directory::{DataDirectory, File};
use crate::disk::OpenMode;
use crate::error::{Result, StorageError};

/// Version of all stored formats.
pub const FORMAT_VERSION: u16 = 1;
/// Upper bound of a container of a segment header, an archive block header, or a manifest without its digests.
pub(crate) const HEADER_BYTES_MAX: u64 = 192;
const PREFIX_BYTES: usize = 8 + 2 + 32 + 4;

/// A BLAKE3 hash, truncated to 128 bits.
pub(crate) type Checksum = [u8; 16];

/// A value that is stored in a container.
pub(crate) trait Stored: Serialize + DeserializeOwned {
    const MAGIC: &'static [u8; 8];
}

pub(crate) fn truncate_hash(hash: blake3::Hash) -> Checksum {
    // A fuzzer cannot forge checksums, so it would never reach the decoders behind them.
    if cfg!(fuzzing) {
        return Checksum::default();
    }
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}

pub(crate) fn compute_checksum(data: &[u8]) -> Checksum {
    truncate_hash(blake3::hash(data))
}

/// Returns the checksummed part of the container at the front of `input`, if the checksum matches.
fn verify_container(input: &[u8]) -> Option<&[u8]> {
    let payload_bytes = u32::from_le_bytes(*input.get(..PREFIX_BYTES)?.last_chunk()?);
    let (content, remainder) = input.split_at_checked(PREFIX_BYTES + payload_bytes as usize)?;
    (remainder.first_chunk() == Some(&compute_checksum(content))).then_some(content)
}

impl DataDirectory {
    pub(crate) fn encode_container<T: Stored>(&self, value: &T) -> Vec<u8> {
        let payload = codec::encode(value);
        let length = u32::try_from(payload.len())
            .expect("a header is far smaller than 4 GiB")
            .to_le_bytes();
        let mut output = [
            &T::MAGIC[..],
            &FORMAT_VERSION.to_le_bytes(),
            &self.cluster_id.0,
            &length,
            &payload,
        ]
        .concat();
        output.extend(compute_checksum(&output));
        output
    }

    /// Decodes the container at `offset`, reading at most `length_max` bytes. Also returns the offset of its end.
    pub(crate) fn read_container<T: Stored>(
        &self,
        file: &File,
        offset: u64,
        length_max: u64,
    ) -> Result<(T, u64)> {
        let input = file.read_range(offset, length_max)?;
        let content = verify_container(&input)
            .filter(|content| content.starts_with(T::MAGIC))
            .ok_or_else(|| {
                file.report_damage(format!("the header at offset {offset} fails its checksum"))
            })?;
        let refuse = |detail| StorageError::Unusable {
            path: file.get_description().to_owned(),
            detail,
        };
        let version = u16::from_le_bytes([content[8], content[9]]);
        if version != FORMAT_VERSION {
            return Err(refuse(format!(
                "it has format version {version}, and this program reads {FORMAT_VERSION}"
            )));
        }
        if content[10..42] != self.cluster_id.0 {
            return Err(refuse(format!(
                "it does not belong to cluster {}",
                self.cluster_id
            )));
        }
        let value =
            codec::decode(&content[PREFIX_BYTES..]).map_err(|error| file.report_damage(error))?;
        Ok((
            value,
            offset + (content.len() + size_of::<Checksum>()) as u64,
        ))
    }

    /// Reads a file that holds one container.
    pub(crate) fn read_container_file<T: Stored>(&self, path: &str) -> Result<T> {
        Ok(self
            .read_container(&self.open_file(path, OpenMode::Read)?, 0, u64::MAX)?
            .0)
    }
}
