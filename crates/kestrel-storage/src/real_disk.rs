//! A data directory on the local file system.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use crate::disk::{Disk, DiskFile, DiskLock, OpenMode};

/// Alignment of the offset, length and buffer of a direct write. It covers 512-byte and 4 KiB sectors.
const DIRECT_ALIGNMENT: usize = 4096;
/// A data directory holds the orders of all firms, so other users have no access to it.
const DIRECTORY_MODE: u32 = 0o750;
/// A killed process holds its lock until the kernel has released its memory, so a restart retries for 2 s.
const LOCK_RETRY_COUNT: usize = 100;
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// A gradual removal frees this many bytes per [`RELEASE_INTERVAL`] (about 50 MB/s). See `journal/log-writes.md`.
const RELEASE_BYTES: u64 = 256 << 10;
const RELEASE_INTERVAL: Duration = Duration::from_millis(5);

/// The `statfs` types of tmpfs and ramfs.
const VOLATILE_FILE_SYSTEM_TYPES: [u32; 2] = [0x0102_1994, 0x8584_58f6];

#[derive(Clone, Debug)]
pub struct RealDisk {
    root: PathBuf,
    has_direct_writes: bool,
    /// The mode of a new directory. A new file has it without the execute bits.
    mode: u32,
}

impl RealDisk {
    /// Names the data directory `root`, without accessing it.
    pub fn new(root: impl Into<PathBuf>) -> Self {
        Self {
            root: root.into(),
            has_direct_writes: true,
            mode: DIRECTORY_MODE,
        }
    }

    /// Like [`Self::new`], for a copy of the record: only the owner can access what is created.
    pub fn create_private(root: impl Into<PathBuf>) -> Self {
        Self {
            mode: 0o700,
            ..Self::new(root)
        }
    }

    /// Makes every write go to the page cache. A write then does not wait for the disk, and a sync takes longer.
    #[must_use]
    pub fn with_page_cache(self) -> Self {
        Self {
            has_direct_writes: false,
            ..self
        }
    }
}

/// If root has created `file` at `path`, gives it to the owner of its directory, whose replica could not use it otherwise.
fn inherit_owner(file: &File, path: &Path) -> io::Result<()> {
    if file.metadata()?.uid() == 0
        && let Some(Ok(directory)) = path.parent().map(Path::metadata)
        && directory.uid() != 0
    {
        // Some file systems have no owners, and the file is usable as it is.
        _ = fchown(file, Some(directory.uid()), Some(directory.gid()));
    }
    Ok(())
}

/// Creates `path` and its missing ancestors durably.
fn create_directories(path: &Path, mode: u32) -> io::Result<()> {
    if let (false, Some(parent)) = (path.is_dir(), path.parent()) {
        create_directories(parent, mode)?;
        fs::DirBuilder::new()
            .recursive(true)
            .mode(mode)
            .create(path)?;
        inherit_owner(
            &File::options()
                .read(true)
                .custom_flags(libc::O_NOFOLLOW)
                .open(path)?,
            path,
        )?;
        File::open(parent)?.sync_all()?;
    }
    Ok(())
}

/// Returns whether `file` has no name and no other handle in any process. Linux grants a write lease only on a file that
/// is open once.
fn is_last_reference(file: &File) -> io::Result<bool> {
    // SAFETY: the descriptor is open, and the call accesses no memory of this process.
    let set_lease =
        |lease: libc::c_int| unsafe { libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, lease) == 0 };
    Ok(file.metadata()?.nlink() == 0 && set_lease(libc::F_WRLCK) && set_lease(libc::F_UNLCK))
}

impl Disk for RealDisk {
    fn describe_path(&self, path: &str) -> String {
        if path.is_empty() {
            self.root.clone()
        } else {
            self.root.join(path)
        }
        .display()
        .to_string()
    }

    fn lock(&self) -> io::Result<DiskLock> {
        create_directories(&std::path::absolute(&self.root)?, self.mode)?;
        let directory = File::open(&self.root)?;
        let mut result = directory.try_lock();
        for _ in 0..LOCK_RETRY_COUNT {
            let Err(TryLockError::WouldBlock) = result else {
                break;
            };
            thread::sleep(LOCK_RETRY_INTERVAL);
            result = directory.try_lock();
        }
        result?;
        Ok(Box::new(directory))
    }

    fn open_file(&self, path: &str, mode: OpenMode) -> io::Result<Box<dyn DiskFile>> {
        let path = self.root.join(path);
        let (is_writable, is_new) = (mode != OpenMode::Read, mode == OpenMode::Create);
        let buffered = OpenOptions::new()
            .read(true)
            .write(is_writable)
            .create(is_new)
            .truncate(is_new)
            .custom_flags(if is_new { libc::O_NOFOLLOW } else { 0 })
            .mode(self.mode & 0o666)
            .open(&path)?;
        if is_new {
            inherit_owner(&buffered, &path)?;
        }
        let direct = match (is_writable && self.has_direct_writes).then(|| {
            OpenOptions::new()
                .write(true)
                .custom_flags(libc::O_DIRECT)
                .open(&path)
        }) {
            // The file system has no direct I/O.
            Some(Err(error)) if error.kind() == io::ErrorKind::InvalidInput => None,
            result => result.transpose()?,
        };
        Ok(Box::new(RealFile {
            buffered,
            direct,
            sector_bytes: DIRECT_ALIGNMENT,
            aligned_buffer: Vec::new(),
        }))
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        create_directories(&std::path::absolute(self.root.join(path))?, self.mode)
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<String>> {
        fs::read_dir(self.root.join(path))?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    fn sync_directory(&self, path: &str) -> io::Result<()> {
        File::open(self.root.join(path))?.sync_all()
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        fs::rename(self.root.join(source), self.root.join(target))
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        fs::remove_file(self.root.join(path))
    }

    fn remove_file_gradually(&self, path: &str) -> io::Result<()> {
        let Ok(file) = OpenOptions::new().write(true).open(self.root.join(path)) else {
            return self.remove_file(path);
        };
        self.remove_file(path)?;
        let mut length = file.metadata()?.len();
        while length > RELEASE_BYTES {
            // The first pause also lets an `open` end that found the name before the removal.
            thread::sleep(RELEASE_INTERVAL);
            if !is_last_reference(&file)? {
                break;
            }
            length -= RELEASE_BYTES;
            file.set_len(length)?;
        }
        Ok(())
    }

    fn link_file(&self, source: &str, target: &str) -> io::Result<()> {
        fs::hard_link(self.root.join(source), self.root.join(target))
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::statvfs(&self.root)?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }

    fn is_volatile(&self) -> io::Result<bool> {
        let file_system_type = rustix::fs::statfs(&self.root)?.f_type;
        Ok(VOLATILE_FILE_SYSTEM_TYPES.contains(&(file_system_type as u32)))
    }
}

/// Aligned writes bypass the page cache. [`DiskFile::sync`] flushes the device's cache in either case.
struct RealFile {
    buffered: File,
    direct: Option<File>,
    /// A write is direct if its offset and length are multiples of this.
    sector_bytes: usize,
    aligned_buffer: Vec<u8>,
}

impl DiskFile for RealFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.buffered.metadata()?.len())
    }

    fn get_link_count(&self) -> io::Result<u64> {
        Ok(self.buffered.metadata()?.nlink())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.buffered.read_exact_at(buffer, offset)
    }

    fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        let is_aligned = (offset as usize | data.len()).is_multiple_of(self.sector_bytes);
        let Some(direct) = self.direct.as_ref().filter(|_| is_aligned) else {
            return self.buffered.write_all_at(data, offset);
        };
        if self.aligned_buffer.len() < data.len() + DIRECT_ALIGNMENT {
            self.aligned_buffer = vec![0; (data.len() + DIRECT_ALIGNMENT).next_power_of_two()];
        }
        let start = self.aligned_buffer.as_ptr().addr().wrapping_neg() % DIRECT_ALIGNMENT;
        let aligned = &mut self.aligned_buffer[start..start + data.len()];
        aligned.copy_from_slice(data);
        match direct.write_all_at(aligned, offset) {
            // The device's sectors are larger than `sector_bytes`.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                self.direct = None;
                self.buffered.write_all_at(data, offset)
            }
            result => result,
        }
    }

    fn sync(&mut self) -> io::Result<()> {
        self.buffered.sync_data()
    }

    fn drop_cache(&mut self) -> io::Result<()> {
        // SAFETY: the descriptor is open, and the call accesses no memory of this process.
        match unsafe {
            libc::posix_fadvise(self.buffered.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED)
        } {
            0 => Ok(()),
            code => Err(io::Error::from_raw_os_error(code)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gradual_removal_leaves_open_and_linked_files_whole() {
        let (directory, contents) = (
            tempfile::tempdir().unwrap(),
            vec![7; 3 * RELEASE_BYTES as usize],
        );
        let disk = RealDisk::new(directory.path());
        let names = ["open", "linked", "unused"];
        names
            .iter()
            .for_each(|name| fs::write(directory.path().join(name), &contents).unwrap());
        let reader = disk.open_file("open", OpenMode::Read).unwrap();
        disk.link_file("linked", "link").unwrap();
        // A path handle does not count as open, and shows the length of the removed file.
        let observer = OpenOptions::new()
            .read(true)
            .custom_flags(libc::O_PATH)
            .open(directory.path().join("unused"));
        names
            .iter()
            .for_each(|name| disk.remove_file_gradually(name).unwrap());
        assert_eq!(disk.list_directory("").unwrap(), ["link"]);
        assert_eq!(reader.get_length().unwrap(), contents.len() as u64);
        assert_eq!(fs::read(directory.path().join("link")).unwrap(), contents);
        assert_eq!(observer.unwrap().metadata().unwrap().len(), RELEASE_BYTES);
    }

    #[test]
    fn write_is_buffered_if_the_direct_one_is_invalid() {
        const SECTOR_BYTES: usize = 64;
        let buffered = tempfile::NamedTempFile::new().unwrap();
        let mut options = OpenOptions::new();
        options.write(true).custom_flags(libc::O_DIRECT);
        let mut file = RealFile {
            direct: options.open(buffered.path()).ok(),
            buffered: buffered.into_file(),
            sector_bytes: SECTOR_BYTES,
            aligned_buffer: Vec::new(),
        };
        let expected = [b'x'; SECTOR_BYTES];
        file.write_at(0, &expected).unwrap();
        let mut actual = [0; SECTOR_BYTES];
        file.read_at(0, &mut actual).unwrap();
        assert_eq!(actual, expected);
    }

    #[test]
    fn lock_waits_for_a_holder_that_is_exiting() {
        let directory = tempfile::tempdir().unwrap();
        let disk = RealDisk::new(directory.path());
        let lock = disk.lock().unwrap();
        thread::spawn(move || {
            thread::sleep(2 * LOCK_RETRY_INTERVAL);
            drop(lock);
        });
        assert!(disk.lock().is_ok());
    }
}
