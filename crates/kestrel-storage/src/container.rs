//! The checksummed, versioned wrapper of every header and small file.
//!
//! Layout: an 8-byte magic, the format version (`u16`), the cluster id, the payload length (`u32`), the payload and a
//! 16-byte checksum of all that. Integers are little-endian.

use kestrel_protocol::codec::{self, DecodeError};
use kestrel_protocol::crypto::Digest;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

use crate::directory::{DataDirectory, File};
use crate::disk::OpenMode;
use crate::error::{Result, StorageError};

/// The version of every written container. All have one layout. Version 2 adds clock checks, and 3 recovery batches
/// and parity.
pub const FORMAT_VERSION: u16 = 3;
const INITIAL_FORMAT_VERSION: u16 = 1;
/// Upper bound of a container of a segment header, an archive block header, or a manifest without its digests.
pub(crate) const HEADER_BYTES_MAX: u64 = 192;
/// Upper bound of a file of one container: a proof, a configuration or evidence.
const FILE_BYTES_MAX: u64 = 1 << 20;
const PREFIX_BYTES: usize = 8 + 2 + 32 + 4;

/// A BLAKE3 hash, truncated to 128 bits.
pub(crate) type Checksum = [u8; 16];

/// Why bytes are no usable container. Each message continues a subject.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ContainerError {
    #[error("fails its checksum")]
    Checksum,
    #[error("cannot be decoded: {0}")]
    Payload(#[from] DecodeError),
    #[error(
        "has format version {0}, and this program reads {INITIAL_FORMAT_VERSION} to {FORMAT_VERSION}"
    )]
    Version(u16),
    #[error("does not belong to cluster {0}")]
    Cluster(Digest),
}

/// A value that is stored in a container.
pub(crate) trait Stored: Serialize + DeserializeOwned {
    const MAGIC: &'static [u8; 8];
}

/// Decodes a last field of a header, which is false in the versions that end before it.
pub(crate) fn decode_added_flag<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> std::result::Result<bool, D::Error> {
    Ok(bool::deserialize(deserializer).unwrap_or(false))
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

    /// Decodes the container at the front of `input`. Also returns its length.
    pub(crate) fn parse_container<T: Stored>(
        &self,
        input: &[u8],
    ) -> std::result::Result<(T, usize), ContainerError> {
        let content = Some(input)
            .filter(|input| input.starts_with(T::MAGIC))
            .and_then(verify_container)
            .ok_or(ContainerError::Checksum)?;

        let version = u16::from_le_bytes([content[8], content[9]]);
        if !(INITIAL_FORMAT_VERSION..=FORMAT_VERSION).contains(&version) {
            return Err(ContainerError::Version(version));
        }
        if content[10..42] != self.cluster_id.0 {
            return Err(ContainerError::Cluster(self.cluster_id));
        }
        let value = codec::decode(&content[PREFIX_BYTES..])?;
        Ok((value, content.len() + size_of::<Checksum>()))
    }

    /// Decodes the container at `offset`, reading at most `length_max` bytes. Also returns the offset of its end.
    pub(crate) fn read_container<T: Stored>(
        &self,
        file: &File,
        offset: u64,
        length_max: u64,
    ) -> Result<(T, u64)> {
        match self.parse_container(&file.read_range(offset, length_max)?) {
            Ok((value, length)) => Ok((value, offset + length as u64)),
            Err(error @ (ContainerError::Checksum | ContainerError::Payload(_))) => {
                Err(file.report_damage(format!("the header at offset {offset} {error}")))
            }
            Err(error) => Err(StorageError::Unusable {
                path: file.get_description().to_owned(),
                detail: format!("it {error}"),
            }),
        }
    }

    /// Fails if the file at `path` begins with an intact header of another cluster or format version.
    pub(crate) fn check_first_header<T: Stored>(&self, path: &str) -> Result<()> {
        let file = self.open_file(path, OpenMode::Read);
        match file.and_then(|file| self.read_container::<T>(&file, 0, HEADER_BYTES_MAX)) {
            Err(error) if !error.is_damage() => Err(error),
            _ => Ok(()),
        }
    }

    /// Reads a file that holds one container.
    pub(crate) fn read_container_file<T: Stored>(&self, path: &str) -> Result<T> {
        Ok(self
            .read_container(&self.open_file(path, OpenMode::Read)?, 0, FILE_BYTES_MAX)?
            .0)
    }
}
