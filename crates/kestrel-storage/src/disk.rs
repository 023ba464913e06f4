//! The file operations that storage needs. The server uses [`crate::RealDisk`], and the simulator has its own.

use std::any::Any;
use std::io;

/// Bytes per read and write when a file is copied.
pub(crate) const COPY_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMode {
    /// Opens an existing file for reading.
    Read,
    /// Opens an existing file for reading and writing.
    Write,
    /// Creates a file, or empties an existing one, for reading and writing.
    Create,
}

/// Holds the lock of a data directory until it is dropped.
pub type DiskLock = Box<dyn Any + Send + Sync>;

/// One data directory. Paths are relative to it and separated by `/`; the empty path is the directory itself.
///
/// After a power loss, each creation, rename and removal since the last [`Self::sync_directory`] of its directory may
/// be lost, in any order. A rename is atomic. A missing file or directory gives [`io::ErrorKind::NotFound`].
pub trait Disk: Send + Sync {
    /// Returns `path` as an error message should name it.
    fn describe_path(&self, path: &str) -> String {
        path.to_owned()
    }

    /// Creates the data directory if it is missing, and locks it. Gives [`io::ErrorKind::WouldBlock`] if it is locked.
    fn lock(&self) -> io::Result<DiskLock>;

    fn open_file(&self, path: &str, mode: OpenMode) -> io::Result<Box<dyn DiskFile>>;

    /// Creates a directory whose parent exists. It succeeds if the directory exists.
    fn create_directory(&self, path: &str) -> io::Result<()>;

    /// Returns the names of the files and directories in a directory, in any order.
    fn list_directory(&self, path: &str) -> io::Result<Vec<String>>;

    fn sync_directory(&self, path: &str) -> io::Result<()>;

    /// Renames a file within its directory, replacing any file at `target`.
    fn rename_file(&self, source: &str, target: &str) -> io::Result<()>;

    /// Removes a file. Open handles can still read it.
    fn remove_file(&self, path: &str) -> io::Result<()>;

    /// Like [`Self::remove_file`], but it may block in order to free the blocks at a rate that does not delay the log.
    fn remove_file_gradually(&self, path: &str) -> io::Result<()> {
        self.remove_file(path)
    }

    /// Creates `target` with the synced contents of `source`. It may be a hard link.
    fn link_file(&self, source: &str, target: &str) -> io::Result<()> {
        copy_contents(
            &*self.open_file(source, OpenMode::Read)?,
            &mut *self.open_file(target, OpenMode::Create)?,
        )
    }

    fn get_free_bytes(&self) -> io::Result<u64>;

    /// Returns whether the files are only in memory, so that a sync makes nothing durable.
    fn is_volatile(&self) -> io::Result<bool> {
        Ok(false)
    }
}

/// An open file.
///
/// After a power loss, each block and the length may have any value that it had since the last [`Self::sync`].
pub trait DiskFile: Send {
    fn get_length(&self) -> io::Result<u64>;

    /// Returns the number of names that the file has. It exceeds 1 only if [`Disk::link_file`] makes hard links.
    fn get_link_count(&self) -> io::Result<u64> {
        Ok(1)
    }

    /// Fills `buffer`, or gives [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Writes all of `data`, and extends the file if necessary.
    fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<()>;

    /// Makes the contents and the length durable, whichever process or handle wrote them.
    fn sync(&mut self) -> io::Result<()>;

    /// Evicts the cached pages of a file that has just been synced, so that reads return what the disk holds. Linux
    /// keeps pages readable after their writeback has failed, and no later sync writes them.
    fn drop_cache(&mut self) -> io::Result<()>;
}

/// Writes the contents of `source` to `target`, and syncs `target`.
fn copy_contents(source: &dyn DiskFile, target: &mut dyn DiskFile) -> io::Result<()> {
    let length = source.get_length()?;
    let mut buffer = Vec::new();
    for offset in (0..length).step_by(COPY_BYTES) {
        buffer.resize((length - offset).min(COPY_BYTES as u64) as usize, 0);
        source.read_at(offset, &mut buffer)?;
        target.write_at(offset, &buffer)?;
    }
    target.sync()
}
