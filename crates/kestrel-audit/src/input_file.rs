//! Reads a large file once, without filling the page cache that a replica on this machine shares.

use std::fs::File;
use std::io::{self, Read};
use std::num::NonZeroU64;
use std::path::Path;

use rustix::fs::{Advice, fadvise};

use crate::error::{AuditError, Result};

/// Bytes that are evicted together. It is a multiple of the largest folio, since the kernel evicts only whole ones.
const EVICTION_BYTES: u64 = 16 << 20;

pub(crate) struct InputFile {
    file: File,
    offset: u64,
    evicted_offset: u64,
}

impl InputFile {
    pub fn open(path: &Path) -> Result<Self> {
        let file = File::open(path).map_err(AuditError::wrap_io("read", path))?;
        Ok(Self {
            file,
            offset: 0,
            evicted_offset: 0,
        })
    }

    /// Returns the length of the file, or 0 for a pipe.
    pub fn get_length(&self) -> u64 {
        self.file.metadata().map_or(0, |metadata| metadata.len())
    }
}

impl Read for InputFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.file.read(buffer)?;
        self.offset += length as u64;
        while self.evicted_offset + EVICTION_BYTES <= self.offset {
            let range_bytes = NonZeroU64::new(EVICTION_BYTES);
            // A pipe refuses the advice, and has no cached pages.
            _ = fadvise(
                &self.file,
                self.evicted_offset,
                range_bytes,
                Advice::DontNeed,
            );
            self.evicted_offset += EVICTION_BYTES;
        }
        Ok(length)
    }
}
