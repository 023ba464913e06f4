//! A disk whose every sync takes longer. The replicas of a cluster use it if its directory holds a marker file.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io, thread};

use kestrel_storage::{Disk, DiskFile, DiskLock, OpenMode};

pub const SYNC_DELAY: Duration = Duration::from_millis(10);
const MARKER_NAME: &str = "slow-sync";

/// Takes effect at each replica's next start.
pub fn enable_slow_sync(cluster_directory: &Path) -> io::Result<()> {
    fs::write(cluster_directory.join(MARKER_NAME), [])
}

/// Returns `disk` itself unless [`enable_slow_sync`] was called, so that other runs use the disk of a deployed replica.
pub fn wrap_disk(disk: Arc<dyn Disk>, cluster_directory: &Path) -> Arc<dyn Disk> {
    if cluster_directory.join(MARKER_NAME).exists() {
        Arc::new(SlowDisk(disk))
    } else {
        disk
    }
}

struct SlowDisk(Arc<dyn Disk>);

struct SlowFile(Box<dyn DiskFile>);

// A provided method that is not forwarded would replace the real disk's own.
#[deny(clippy::missing_trait_methods)]
impl Disk for SlowDisk {
    fn describe_path(&self, path: &str) -> String {
        self.0.describe_path(path)
    }

    fn lock(&self) -> io::Result<DiskLock> {
        self.0.lock()
    }

    fn open_file(&self, path: &str, mode: OpenMode) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(SlowFile(self.0.open_file(path, mode)?)))
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        self.0.create_directory(path)
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<String>> {
        self.0.list_directory(path)
    }

    fn sync_directory(&self, path: &str) -> io::Result<()> {
        thread::sleep(SYNC_DELAY);
        self.0.sync_directory(path)
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        self.0.rename_file(source, target)
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.0.remove_file(path)
    }

    fn remove_file_gradually(&self, path: &str) -> io::Result<()> {
        self.0.remove_file_gradually(path)
    }

    fn link_file(&self, source: &str, target: &str) -> io::Result<()> {
        self.0.link_file(source, target)
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        self.0.get_free_bytes()
    }

    fn is_volatile(&self) -> io::Result<bool> {
        self.0.is_volatile()
    }
}

#[deny(clippy::missing_trait_methods)]
impl DiskFile for SlowFile {
    fn get_length(&self) -> io::Result<u64> {
        self.0.get_length()
    }

    fn get_link_count(&self) -> io::Result<u64> {
        self.0.get_link_count()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer)
    }

    fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.0.write_at(offset, data)
    }

    fn sync(&mut self) -> io::Result<()> {
        thread::sleep(SYNC_DELAY);
        self.0.sync()
    }

    fn drop_cache(&mut self) -> io::Result<()> {
        self.0.drop_cache()
    }
}
