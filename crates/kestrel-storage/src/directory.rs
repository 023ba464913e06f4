//! File operations in one data directory, with errors that name the path.

use std::io;
use std::sync::Arc;

use kestrel_protocol::crypto::Digest;
use kestrel_protocol::ids::ReplicaId;

use crate::disk::{Disk, DiskFile, DiskLock, OpenMode};
use crate::error::{Result, StorageError};
use crate::options::StorageOptions;

pub(crate) const LOG_DIRECTORY: &str = "log";
/// Extension of a file that is not complete yet.
pub(crate) const TEMPORARY_EXTENSION: &str = "tmp";
/// Extension of an obsolete file that is kept to be overwritten. Removing it would stall the log on a file system that
/// discards freed blocks; see `journal/log-writes.md`.
pub(crate) const RETIRED_EXTENSION: &str = "free";
/// Part of the name of a file that was moved aside.
pub(crate) const DAMAGED_INFIX: &str = ".damaged-";

/// The smallest unit in which a disk fails.
pub(crate) const SECTOR_BYTES: usize = 512;

/// A [`Disk`], with the identity that the headers of its files carry.
#[derive(Clone)]
pub struct DataDirectory {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) cluster_id: Digest,
    pub(crate) replica: ReplicaId,
    pub(crate) options: StorageOptions,
}

/// Returns the path of a numbered file. The padding makes names sort by number.
pub(crate) fn format_path(directory: &str, number: u64, extension: &str) -> String {
    format!("{directory}/{number:012}.{extension}")
}

fn get_parent(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(parent, _)| parent)
}

impl DataDirectory {
    pub(crate) fn check_io<T>(
        &self,
        action: &'static str,
        path: &str,
        result: io::Result<T>,
    ) -> Result<T> {
        result.map_err(|cause| StorageError::Io {
            action,
            path: self.disk.describe_path(path),
            cause,
        })
    }

    pub(crate) fn report_damage(&self, path: &str, detail: impl ToString) -> StorageError {
        StorageError::Damaged {
            path: self.disk.describe_path(path),
            detail: detail.to_string(),
        }
    }

    pub(crate) fn report_unusable(&self, path: &str, detail: impl ToString) -> StorageError {
        StorageError::Unusable {
            path: self.disk.describe_path(path),
            detail: detail.to_string(),
        }
    }

    pub(crate) fn lock(&self) -> Result<Arc<DiskLock>> {
        match self.disk.lock() {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Err(StorageError::Locked {
                path: self.disk.describe_path(""),
            }),
            result => self.check_io("lock", "", result).map(Arc::new),
        }
    }

    /// Creates the subdirectories, and makes durable every name that an earlier process left unsynced.
    pub(crate) fn create_directories(&self, directories: &[&str]) -> Result<()> {
        for directory in directories {
            self.check_io("create", directory, self.disk.create_directory(directory))?;
            self.sync_directory(directory)?;
        }
        self.sync_directory("")
    }

    /// Returns the free bytes of the disk, or an error if they are below `free_bytes_min`.
    pub(crate) fn check_free_bytes(&self) -> Result<u64> {
        let free_bytes = self.check_io("read the free space of", "", self.disk.get_free_bytes())?;
        let free_bytes_min = self.options.free_bytes_min;
        if free_bytes < free_bytes_min {
            return Err(StorageError::DiskFull {
                path: self.disk.describe_path(""),
                free_bytes,
                free_bytes_min,
            });
        }
        Ok(free_bytes)
    }

    pub(crate) fn open_file(&self, path: &str, mode: OpenMode) -> Result<File> {
        let description = self.disk.describe_path(path);
        match self.disk.open_file(path, mode) {
            Ok(handle) => Ok(File {
                handle,
                description,
            }),
            Err(cause) => Err(StorageError::from_failed_read("open", description, cause)),
        }
    }

    /// Returns the contents of a file with zeros for the sectors that cannot be read, and whether there were none.
    pub(crate) fn read_readable_bytes(&self, path: &str) -> Result<(Vec<u8>, bool)> {
        let opened = self.open_file(path, OpenMode::Read);
        match opened.and_then(|file| file.read_readable_range(0, u64::MAX)) {
            Err(error) if error.is_damage() => Ok((Vec::new(), false)),
            result => result,
        }
    }

    /// Returns the sorted names in `directory`. A missing directory is empty.
    pub(crate) fn list_names(&self, directory: &str) -> Result<Vec<String>> {
        let mut names = match self.disk.list_directory(directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            result => self.check_io("list", directory, result)?,
        };
        names.sort_unstable();
        Ok(names)
    }

    /// Returns the sorted numbers of the files that [`format_path`] names.
    pub(crate) fn list_numbers(&self, directory: &str, extension: &str) -> Result<Vec<u64>> {
        let parse_number = |name: &String| {
            name.strip_suffix(extension)?
                .strip_suffix('.')?
                .parse()
                .ok()
        };
        let mut numbers: Vec<u64> = self
            .list_names(directory)?
            .iter()
            .filter_map(parse_number)
            .collect();
        numbers.sort_unstable();
        Ok(numbers)
    }

    pub(crate) fn sync_directory(&self, directory: &str) -> Result<()> {
        self.check_io("sync", directory, self.disk.sync_directory(directory))
    }

    pub(crate) fn rename_durably(&self, source: &str, target: &str) -> Result<()> {
        self.check_io("rename", source, self.disk.rename_file(source, target))?;
        self.sync_directory(get_parent(target))
    }

    /// Removes a file if it exists, without a sync.
    pub(crate) fn remove_file(&self, path: &str) -> Result<()> {
        self.check_removal(path, self.disk.remove_file(path))
    }

    /// Like [`Self::remove_file`], for a large file and a caller that may block.
    pub(crate) fn remove_file_gradually(&self, path: &str) -> Result<()> {
        self.check_removal(path, self.disk.remove_file_gradually(path))
    }

    fn check_removal(&self, path: &str, result: io::Result<()>) -> Result<()> {
        match result {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => self.check_io("remove", path, result),
        }
    }

    pub(crate) fn remove_temporary_files(&self, directory: &str) -> Result<()> {
        let names = self.list_names(directory)?;
        let mut temporary_names = names
            .iter()
            .filter(|name| name.ends_with(TEMPORARY_EXTENSION));
        temporary_names.try_for_each(|name| self.remove_file(&format!("{directory}/{name}")))
    }

    /// Creates or replaces a file, so that a crash leaves all of `data` or none.
    pub(crate) fn write_atomically(&self, path: &str, data: &[u8]) -> Result<()> {
        let temporary_path = format!("{path}.{TEMPORARY_EXTENSION}");
        let mut file = self.open_file(&temporary_path, OpenMode::Create)?;
        file.write_at(0, data)?;
        file.sync()?;
        self.rename_durably(&temporary_path, path)
    }

    /// Makes what reads of a file return durable. An earlier process may have been killed before its sync, or may have
    /// stopped after a sync that failed.
    pub(crate) fn sync_before_reading(&self, path: &str) -> Result<()> {
        let mut file = self.open_file(path, OpenMode::Write)?;
        file.sync()?;
        self.check_io("evict", path, file.handle.drop_cache())
    }

    /// Returns whether the empty file `name` exists. It marks an operation that a crash must not leave half done.
    pub(crate) fn has_marker(&self, name: &str) -> Result<bool> {
        Ok(self.list_names("")?.iter().any(|other| other == name))
    }

    pub(crate) fn write_marker(&self, name: &str) -> Result<()> {
        self.open_file(name, OpenMode::Create)?.sync()?;
        self.sync_directory("")
    }

    pub(crate) fn remove_marker(&self, name: &str) -> Result<()> {
        self.remove_file(name)?;
        self.sync_directory("")
    }

    /// Gives a damaged file an unused name that storage ignores.
    pub(crate) fn move_aside(&self, path: &str) -> Result<()> {
        let names = self.list_names(get_parent(path))?;
        let is_unused = |target: &String| {
            let target_name = target.rsplit('/').next().unwrap_or_default();
            names.iter().all(|name| !name.starts_with(target_name))
        };
        let target = (1..)
            .map(|index| format!("{path}{DAMAGED_INFIX}{index}"))
            .find(is_unused);
        self.rename_durably(path, &target.expect("a directory has finitely many names"))
    }
}

/// An open file whose errors name its path.
pub(crate) struct File {
    pub handle: Box<dyn DiskFile>,
    description: String,
}

impl File {
    fn describe_error(&self, action: &'static str, cause: io::Error) -> StorageError {
        StorageError::Io {
            action,
            path: self.description.clone(),
            cause,
        }
    }

    fn describe_read_error(&self, cause: io::Error) -> StorageError {
        StorageError::from_failed_read("read", self.description.clone(), cause)
    }

    pub fn report_damage(&self, detail: impl ToString) -> StorageError {
        StorageError::Damaged {
            path: self.description.clone(),
            detail: detail.to_string(),
        }
    }

    pub fn get_description(&self) -> &str {
        &self.description
    }

    pub fn get_length(&self) -> Result<u64> {
        self.handle
            .get_length()
            .map_err(|cause| self.describe_read_error(cause))
    }

    /// Replaces the contents of `buffer` with `length_max` bytes from `offset`, or with fewer if the file ends.
    pub fn read_into(&self, offset: u64, length_max: u64, buffer: &mut Vec<u8>) -> Result<()> {
        buffer.resize(
            self.get_length()?.saturating_sub(offset).min(length_max) as usize,
            0,
        );
        if buffer.is_empty() {
            return Ok(());
        }
        self.handle
            .read_at(offset, buffer)
            .map_err(|cause| self.describe_read_error(cause))
    }

    /// Returns `length_max` bytes from `offset`, or fewer if the file ends.
    pub fn read_range(&self, offset: u64, length_max: u64) -> Result<Vec<u8>> {
        let mut buffer = Vec::new();
        self.read_into(offset, length_max, &mut buffer)?;
        Ok(buffer)
    }

    /// Like [`Self::read_range`], with zeros for the sectors that cannot be read. Also returns whether there were none.
    pub fn read_readable_range(&self, offset: u64, length_max: u64) -> Result<(Vec<u8>, bool)> {
        let length = self.get_length()?.saturating_sub(offset).min(length_max);
        let mut buffer = vec![0; length as usize];
        let is_readable = self.read_readable_sectors(offset, &mut buffer)?;
        Ok((buffer, is_readable))
    }

    /// Halves a range whose read fails, down to single sectors.
    fn read_readable_sectors(&self, offset: u64, buffer: &mut [u8]) -> Result<bool> {
        let Err(cause) = self.handle.read_at(offset, buffer) else {
            return Ok(true);
        };
        let error = self.describe_read_error(cause);
        if !error.is_damage() {
            return Err(error);
        }

        if buffer.len() <= SECTOR_BYTES {
            buffer.fill(0);
        } else {
            let middle = (buffer.len() / 2).next_multiple_of(SECTOR_BYTES);
            let (front, back) = buffer.split_at_mut(middle);
            self.read_readable_sectors(offset, front)?;
            self.read_readable_sectors(offset + middle as u64, back)?;
        }
        Ok(false)
    }

    pub fn write_at(&mut self, offset: u64, data: &[u8]) -> Result<()> {
        self.handle
            .write_at(offset, data)
            .map_err(|cause| self.describe_error("write", cause))
    }

    pub fn sync(&mut self) -> Result<()> {
        self.handle
            .sync()
            .map_err(|cause| self.describe_error("sync", cause))
    }
}
