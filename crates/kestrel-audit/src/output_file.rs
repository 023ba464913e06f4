//! Export targets. A regular file appears complete and durable, or not at all.
//!
//! It is written in small direct writes, one at a time. Cached writes would reach the disk in bursts, which delay the
//! syncs of a replica's log; see `journal/audit-export.md`.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, Mode, OFlags};
use tempfile::TempPath;

use crate::error::{AuditError, Result};

/// Bytes per write.
const SLICE_BYTES: usize = 256 << 10;
/// Alignment of the offset, length and buffer of a direct write. It covers 512-byte and 4 KiB sectors.
const DIRECT_ALIGNMENT: usize = 4096;
/// An export holds the orders of all firms, so only its owner may read it.
const FILE_MODE: u32 = 0o600;
const TEMPORARY_PREFIX: &str = ".kestrel-export-";
/// Names the open files of this process.
const DESCRIPTOR_DIRECTORY: &str = "/proc/self/fd";

/// How the content gets its name.
enum Destination {
    /// Standard output, a pipe or a device, which has its name already.
    Stream,
    /// A file without a name, which the kernel frees if this process is killed.
    Unnamed { target: PathBuf },
    /// A hidden file, for a file system without unnamed ones.
    Temporary { path: TempPath, target: PathBuf },
}

pub(crate) struct OutputFile {
    pub path: PathBuf,
    file: File,
    destination: Destination,
    /// The next slice begins at `slice_offset`, which is aligned for a direct write.
    buffer: Vec<u8>,
    slice_offset: usize,
    byte_count: u64,
}

/// Returns the absolute path of the regular file that an export to `path` creates or replaces, with symbolic links
/// resolved. It is `None` for standard output, a pipe or a device.
pub(crate) fn resolve_target(path: &Path) -> io::Result<Option<PathBuf>> {
    // `/dev/stdout` may lead to a file that the shell has opened, and that must not be replaced under it.
    let descriptor_prefixes = ["/dev/stdout", "/dev/stderr", "/dev/fd", "/proc"];
    if path == Path::new("-")
        || descriptor_prefixes
            .iter()
            .any(|prefix| path.starts_with(prefix))
    {
        return Ok(None);
    }

    match path.metadata() {
        Ok(metadata) => metadata.is_file().then(|| path.canonicalize()).transpose(),
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            let path = std::path::absolute(path)?;
            let (directory, name) = path.parent().zip(path.file_name()).ok_or(error)?;
            match path.read_link() {
                Ok(link_target) => resolve_target(&directory.join(link_target)),
                Err(_) => Ok(Some(directory.canonicalize()?.join(name))),
            }
        }
        Err(error) => Err(error),
    }
}

pub(crate) fn resolve_standard_output(path: &Path) -> &Path {
    if path == Path::new("-") {
        Path::new("/dev/stdout")
    } else {
        path
    }
}

fn get_directory(target: &Path) -> &Path {
    target
        .parent()
        .expect("the absolute path of a file has a parent")
}

fn open_destination(path: &Path) -> io::Result<(File, Destination)> {
    if path == Path::new("-") {
        let descriptor = io::stdout().as_fd().try_clone_to_owned()?;
        return Ok((descriptor.into(), Destination::Stream));
    }
    let Some(target) = resolve_target(path)? else {
        // `/dev/stdout` opens the shell's file anew, which must keep its content.
        let file = File::options().append(true).open(path)?;
        return Ok((file, Destination::Stream));
    };

    let directory = get_directory(&target);
    let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
    if Path::new(DESCRIPTOR_DIRECTORY).exists()
        && let Ok(descriptor) = rustix::fs::open(directory, flags, Mode::from(FILE_MODE))
    {
        return Ok((descriptor.into(), Destination::Unnamed { target }));
    }

    let (file, path) = tempfile::Builder::new()
        .prefix(TEMPORARY_PREFIX)
        .permissions(Permissions::from_mode(FILE_MODE))
        .tempfile_in(directory)?
        .into_parts();
    Ok((file, Destination::Temporary { path, target }))
}

/// Gives the unnamed `file` a temporary name beside `target`. A link cannot replace an existing file.
fn link_unnamed_file(file: &File, target: &Path) -> io::Result<TempPath> {
    let source = format!("{DESCRIPTOR_DIRECTORY}/{}", file.as_raw_fd());
    let create_link = |path: &Path| {
        Ok(rustix::fs::linkat(
            CWD,
            &source,
            CWD,
            path,
            AtFlags::SYMLINK_FOLLOW,
        )?)
    };
    let link = tempfile::Builder::new()
        .prefix(TEMPORARY_PREFIX)
        .make_in(get_directory(target), create_link)?;
    Ok(link.into_temp_path())
}

impl OutputFile {
    /// Opens `path`, or standard output for `-`.
    pub fn create(path: &Path) -> Result<Self> {
        let (file, destination) =
            open_destination(path).map_err(AuditError::wrap_io("create", path))?;
        if !matches!(destination, Destination::Stream) {
            // A file system without direct I/O refuses the flag, and gets cached writes.
            _ = rustix::fs::fcntl_setfl(&file, OFlags::DIRECT);
        }

        let mut buffer = Vec::<u8>::with_capacity(DIRECT_ALIGNMENT + SLICE_BYTES);
        let slice_offset = buffer.as_ptr().addr().wrapping_neg() % DIRECT_ALIGNMENT;
        buffer.resize(slice_offset, 0);
        Ok(Self {
            path: path.to_owned(),
            file,
            destination,
            buffer,
            slice_offset,
            byte_count: 0,
        })
    }

    /// Lets every user read the file. It must hold nothing of the record.
    pub fn make_public(&self) -> Result<()> {
        let result = self.file.set_permissions(Permissions::from_mode(0o644));
        result.map_err(AuditError::wrap_io("create", &self.path))
    }

    pub fn write_bytes(&mut self, mut bytes: &[u8]) -> Result<()> {
        self.byte_count += bytes.len() as u64;
        loop {
            let free_bytes = self.slice_offset + SLICE_BYTES - self.buffer.len();
            let Some((head, remainder)) = bytes.split_at_checked(free_bytes) else {
                self.buffer.extend_from_slice(bytes);
                return Ok(());
            };
            self.buffer.extend_from_slice(head);
            self.write_slice()
                .map_err(AuditError::wrap_io("write", &self.path))?;
            bytes = remainder;
        }
    }

    fn write_slice(&mut self) -> io::Result<()> {
        self.file.write_all(&self.buffer[self.slice_offset..])?;
        self.buffer.truncate(self.slice_offset);
        Ok(())
    }

    /// Completes the file.
    pub fn finish(self) -> Result<()> {
        self.sync_content()?.publish_content()
    }

    /// Does all of [`Self::finish`] that needs time or disk space.
    pub fn sync_content(mut self) -> Result<SyncedFile> {
        let result = self.write_last_slice();
        let is_durable = result.map_err(AuditError::wrap_io("write", &self.path))?;
        Ok(SyncedFile {
            output: self,
            is_durable,
        })
    }

    /// Returns [`SyncedFile::is_durable`].
    fn write_last_slice(&mut self) -> io::Result<bool> {
        let is_stream = matches!(self.destination, Destination::Stream);
        if !is_stream {
            // The last slice has any length, which a direct write does not allow.
            rustix::fs::fcntl_setfl(&self.file, OFlags::empty())?;
        }
        self.write_slice()?;
        let metadata = self.file.metadata()?;
        if !metadata.is_file() {
            return Ok(false);
        }
        self.file.sync_all()?;

        // The shell that has created a stream's file has not synced its name.
        let sync_name = || {
            let path = format!("{DESCRIPTOR_DIRECTORY}/{}", self.file.as_raw_fd());
            kestrel_config::sync_parent_directory(&Path::new(&path).read_link()?)
        };
        let is_whole_file = metadata.nlink() > 0 && metadata.len() == self.byte_count;
        Ok(!is_stream || is_whole_file && sync_name().is_ok())
    }
}

/// A complete file that lacks only its name.
pub(crate) struct SyncedFile {
    output: OutputFile,
    /// Whether a synced file holds the written bytes and nothing else.
    pub is_durable: bool,
}

impl SyncedFile {
    pub fn get_path(&self) -> &Path {
        &self.output.path
    }

    /// Returns the absolute path and the length that the file will have, unless it is a stream.
    pub fn find_target(&self) -> Option<(&Path, u64)> {
        match &self.output.destination {
            Destination::Stream => None,
            Destination::Unnamed { target } | Destination::Temporary { target, .. } => {
                Some((target, self.output.byte_count))
            }
        }
    }

    pub fn publish_content(self) -> Result<()> {
        let OutputFile {
            path,
            file,
            destination,
            ..
        } = self.output;
        link_destination(&file, destination).map_err(AuditError::wrap_io("write", &path))
    }
}

fn link_destination(file: &File, destination: Destination) -> io::Result<()> {
    let (temporary_path, target) = match destination {
        Destination::Stream => return Ok(()),
        Destination::Unnamed { target } => (link_unnamed_file(file, &target)?, target),
        Destination::Temporary { path, target } => (path, target),
    };
    temporary_path.persist(&target)?;
    kestrel_config::sync_parent_directory(&target)
}
