//! The ways to write and sync that are compared.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use io_uring::{IoUring, opcode, squeue, types};

pub const BLOCK_BYTES: usize = 4096;
pub const LOG_BYTES: usize = 16 << 20;
const PREWRITE_BYTES: usize = 128 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Method {
    /// `pwrite` into the page cache, then `fdatasync`.
    Buffered,
    /// `pwrite` with `O_DIRECT`, then `fdatasync`.
    Direct,
    /// `pwrite` with `O_DIRECT` and `O_DSYNC`.
    Dsync,
    /// A direct write linked to an `fdatasync`, in one io_uring submission.
    Uring,
    /// An io_uring write with `O_DIRECT` and `O_DSYNC`.
    UringDsync,
}

impl Method {
    pub fn parse(name: &str) -> io::Result<Self> {
        match name {
            "buffered" => Ok(Self::Buffered),
            "direct" => Ok(Self::Direct),
            "dsync" => Ok(Self::Dsync),
            "uring" => Ok(Self::Uring),
            "uring-dsync" => Ok(Self::UringDsync),
            _ => Err(io::Error::other(format!("unknown method {name:?}"))),
        }
    }
}

pub struct Writer {
    pub file: File,
    method: Method,
    ring: Option<IoUring>,
    buffer: Vec<u8>,
}

/// Makes `path` a synced file of `length` bytes whose blocks are written and not cached.
pub fn prewrite_file(path: &Path, length: usize) -> io::Result<()> {
    let mut writer = Writer::open(path, Method::Direct)?;
    writer.file.set_len(length as u64)?;
    (0..length)
        .step_by(PREWRITE_BYTES)
        .try_for_each(|offset| writer.write(offset, PREWRITE_BYTES))?;
    writer.file.sync_all()
}

impl Writer {
    pub fn open(path: &Path, method: Method) -> io::Result<Self> {
        let flags = match method {
            Method::Buffered => 0,
            Method::Direct | Method::Uring => libc::O_DIRECT,
            Method::Dsync | Method::UringDsync => libc::O_DIRECT | libc::O_DSYNC,
        };
        let file = OpenOptions::new()
            .write(true)
            .create(true)
            .truncate(false)
            .custom_flags(flags)
            .open(path)?;
        let ring = matches!(method, Method::Uring | Method::UringDsync)
            .then(|| IoUring::new(2))
            .transpose()?;
        Ok(Self {
            file,
            method,
            ring,
            buffer: vec![1; LOG_BYTES / 2 + BLOCK_BYTES],
        })
    }

    fn get_aligned_bytes(&self, length: usize) -> &[u8] {
        &self.buffer[self.buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES..][..length]
    }

    pub fn write(&mut self, offset: usize, length: usize) -> io::Result<()> {
        self.file
            .write_all_at(self.get_aligned_bytes(length), offset as u64)
    }

    pub fn write_durably(&mut self, offset: usize, length: usize) -> io::Result<()> {
        let (descriptor, data) = (
            types::Fd(self.file.as_raw_fd()),
            self.get_aligned_bytes(length).as_ptr(),
        );
        let Some(ring) = &mut self.ring else {
            self.write(offset, length)?;
            return if self.method == Method::Dsync {
                Ok(())
            } else {
                self.file.sync_data()
            };
        };
        let write = opcode::Write::new(descriptor, data, length as u32)
            .offset(offset as u64)
            .build();
        let entries = if self.method == Method::Uring {
            let sync = opcode::Fsync::new(descriptor)
                .flags(types::FsyncFlags::DATASYNC)
                .build();
            vec![write.flags(squeue::Flags::IO_LINK), sync]
        } else {
            vec![write]
        };
        // SAFETY: the file and the buffer outlive the entries, whose completions are awaited below.
        unsafe { ring.submission().push_multiple(&entries) }.map_err(io::Error::other)?;
        ring.submit_and_wait(entries.len())?;
        let results: Vec<i32> = ring
            .completion()
            .map(|completion| completion.result())
            .collect();
        if results != [length as i32, 0][..entries.len()] {
            return Err(io::Error::other(format!(
                "io_uring returned {results:?} for a write of {length} bytes"
            )));
        }
        Ok(())
    }
}
