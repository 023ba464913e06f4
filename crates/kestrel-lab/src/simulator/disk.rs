//! An in-memory [`Disk`] that keeps only what was synced when it loses power.
//!
//! Every write needs a sync, so direct I/O gets no exemption. A killed process keeps the page cache.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use kestrel_storage::{Disk, DiskFile, DiskLock, OpenMode};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

/// Units in which an unsynced write tears. The small one is stricter than any real device.
const TEAR_BYTES: [usize; 2] = [16, 512];
/// Probabilities that an unsynced block or directory change survives. Each power loss draws one.
const SURVIVAL_PROBABILITIES: [f64; 5] = [0.0, 0.2, 0.5, 0.9, 1.0];

/// A failure that strikes at one write, sync, creation, rename or removal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFailure {
    /// The operation reaches the page cache at most. It and all later ones fail, until
    /// [`SimulatedDisk::lose_power`] or [`SimulatedDisk::kill_process`].
    Halt,
    /// The next file sync fails. As on Linux, its pages stay readable and no later sync writes them.
    SyncError,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Entry {
    Directory,
    File { inode: usize },
}

#[derive(Clone)]
enum Change {
    Write { offset: usize, data: Vec<u8> },
    Truncate,
}

#[derive(Clone, Default)]
struct Inode {
    cached: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<Change>,
    /// Byte ranges whose reads fail with `EIO` until they are overwritten.
    unreadable_ranges: Vec<Range<usize>>,
}

/// An atomic change of one directory. `None` removes the path.
type EntryChange = Vec<(String, Option<Entry>)>;

/// A copy of a disk's contents, for [`SimulatedDisk::restore_image`].
#[derive(Clone, Default)]
pub struct DiskImage {
    inodes: Vec<Inode>,
    cached_entries: BTreeMap<String, Entry>,
    durable_entries: BTreeMap<String, Entry>,
    unsynced_entries: Vec<EntryChange>,
}

struct State {
    image: DiskImage,
    random: SmallRng,
    /// Handles and locks of an earlier generation belong to a dead process.
    generation: u64,
    is_locked: bool,
    is_halted: bool,
    operation_count: u64,
    /// The failure, and the `operation_count` from which it is due.
    scheduled_failure: Option<(DiskFailure, u64)>,
    capacity_bytes: u64,
}

/// One data directory. Clones share it.
#[derive(Clone)]
pub struct SimulatedDisk(Arc<Mutex<State>>);

impl SimulatedDisk {
    /// Creates an empty disk. `seed` decides what each power loss keeps.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            image: DiskImage::default(),
            random: SmallRng::seed_from_u64(seed),
            generation: 0,
            is_locked: false,
            is_halted: false,
            operation_count: 0,
            scheduled_failure: None,
            capacity_bytes: 1 << 50,
        })))
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0
            .lock()
            .unwrap_or_else(std::sync::PoisonError::into_inner)
    }

    /// Returns the number of writes, syncs, creations, renames and removals so far.
    pub fn get_operation_count(&self) -> u64 {
        self.lock_state().operation_count
    }

    /// Lets `success_count` more operations succeed before `failure`.
    pub fn schedule_failure(&self, failure: DiskFailure, success_count: u64) {
        let mut state = self.lock_state();
        state.scheduled_failure = Some((failure, state.operation_count + success_count));
    }

    pub fn cancel_failure(&self) {
        self.lock_state().scheduled_failure = None;
    }

    /// Returns whether a [`DiskFailure::Halt`] has struck.
    pub fn is_halted(&self) -> bool {
        self.lock_state().is_halted
    }

    /// Makes writes that would grow the files past `capacity_bytes` fail with [`ErrorKind::StorageFull`].
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.lock_state().capacity_bytes = capacity_bytes;
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.lock_state().image.get_used_bytes()
    }

    /// Invalidates every handle and the lock. Unsynced data stays readable and unsynced.
    pub fn kill_process(&self) {
        let mut state = self.lock_state();
        state.generation += 1;
        (state.is_locked, state.is_halted) = (false, false);
    }

    /// Kills the process, and keeps a random subset of the unsynced blocks and directory changes.
    pub fn lose_power(&self) {
        self.kill_process();
        let State { image, random, .. } = &mut *self.lock_state();
        let probability = *SURVIVAL_PROBABILITIES
            .choose(random)
            .expect("the array is not empty");
        for change in std::mem::take(&mut image.unsynced_entries) {
            if random.gen_bool(probability) {
                apply_entry_change(&mut image.durable_entries, &change);
            }
        }
        // A parent sorts before its children, so one pass drops everything under a lost directory.
        let mut entries = BTreeMap::new();
        for (path, entry) in std::mem::take(&mut image.durable_entries) {
            if is_directory(&entries, get_parent(&path)) {
                entries.insert(path, entry);
            }
        }
        (image.cached_entries, image.durable_entries) = (entries.clone(), entries);
        for (index, inode) in image.inodes.iter_mut().enumerate() {
            if image
                .durable_entries
                .values()
                .any(|entry| *entry == Entry::File { inode: index })
            {
                inode.write_back_partially(random);
                inode.cached.clone_from(&inode.durable);
            } else {
                *inode = Inode::default();
            }
        }
    }

    pub fn copy_image(&self) -> DiskImage {
        self.lock_state().image.clone()
    }

    /// Kills the process, and rolls the disk back to `image`.
    pub fn restore_image(&self, image: DiskImage) {
        self.kill_process();
        self.lock_state().image = image;
    }

    /// Kills the process, and removes every file.
    pub fn wipe(&self) {
        self.restore_image(DiskImage::default());
    }

    /// Returns the path and the contents of every file, in path order.
    pub fn read_files(&self) -> Vec<(String, Vec<u8>)> {
        let image = &self.lock_state().image;
        image
            .iter_files()
            .map(|(path, inode)| (path.clone(), image.inodes[inode].cached.clone()))
            .collect()
    }

    /// Flips the bit with index `bit_index` of the file at `path`, in the page cache and on the device.
    pub fn flip_bit(&self, path: &str, bit_index: usize) -> io::Result<()> {
        let image = &mut self.lock_state().image;
        let index = image.find_inode(path)?;
        let inode = &mut image.inodes[index];
        for byte in [&mut inode.cached, &mut inode.durable]
            .into_iter()
            .filter_map(|data| data.get_mut(bit_index / 8))
        {
            *byte ^= 1 << (bit_index % 8);
        }
        Ok(())
    }

    /// Makes every read of the file at `path` that overlaps `range` fail with `EIO`, as a bad sector does.
    pub fn fail_reads(&self, path: &str, range: Range<usize>) -> io::Result<()> {
        let image = &mut self.lock_state().image;
        let index = image.find_inode(path)?;
        image.inodes[index].unreadable_ranges.push(range);
        Ok(())
    }

    /// Shortens the file at `path` to `length` bytes, in the page cache and on the device.
    pub fn truncate_file(&self, path: &str, length: usize) -> io::Result<()> {
        let image = &mut self.lock_state().image;
        let index = image.find_inode(path)?;
        let inode = &mut image.inodes[index];
        inode.write_back();
        inode.cached.truncate(length);
        inode.durable.truncate(length);
        Ok(())
    }

    fn change_entries(
        &self,
        plan: impl FnOnce(&mut DiskImage) -> io::Result<EntryChange>,
    ) -> io::Result<()> {
        let mut state = self.lock_state();
        state.begin_operation()?;
        let change = plan(&mut state.image)?;
        if change
            .iter()
            .any(|(path, _)| !is_directory(&state.image.cached_entries, get_parent(path)))
        {
            return Err(ErrorKind::NotFound.into());
        }
        apply_entry_change(&mut state.image.cached_entries, &change);
        state.image.unsynced_entries.push(change);
        state.check_power()
    }
}

impl State {
    fn check_power(&self) -> io::Result<()> {
        if self.is_halted {
            Err(io::Error::other("simulated crash"))
        } else {
            Ok(())
        }
    }

    /// Counts an operation. If a halt strikes, the caller still changes the page cache before `check_power`.
    fn begin_operation(&mut self) -> io::Result<()> {
        self.check_power()?;
        self.operation_count += 1;
        self.is_halted = self.take_failure(DiskFailure::Halt);
        Ok(())
    }

    fn take_failure(&mut self, expected: DiskFailure) -> bool {
        let count = self.operation_count;
        self.scheduled_failure
            .take_if(|(failure, due_count)| *failure == expected && *due_count < count)
            .is_some()
    }
}

impl DiskImage {
    fn iter_files(&self) -> impl Iterator<Item = (&String, usize)> {
        self.cached_entries
            .iter()
            .filter_map(|(path, entry)| match entry {
                Entry::File { inode } => Some((path, *inode)),
                Entry::Directory => None,
            })
    }

    fn get_used_bytes(&self) -> u64 {
        self.iter_files()
            .map(|(_, inode)| self.inodes[inode].cached.len() as u64)
            .sum()
    }

    fn find_inode(&self, path: &str) -> io::Result<usize> {
        match self.cached_entries.get(path) {
            Some(Entry::File { inode }) => Ok(*inode),
            Some(Entry::Directory) => Err(ErrorKind::IsADirectory.into()),
            None => Err(ErrorKind::NotFound.into()),
        }
    }
}

impl Inode {
    fn apply_change(&mut self, change: Change) {
        match &change {
            Change::Write { offset, data } => {
                write_bytes(&mut self.cached, *offset, data);
                let end = offset + data.len();
                self.unreadable_ranges
                    .retain(|range| range.start < *offset || range.end > end);
            }
            Change::Truncate => {
                self.cached.clear();
                self.unreadable_ranges.clear();
            }
        }
        self.unsynced.push(change);
    }

    fn write_back(&mut self) {
        for change in self.unsynced.drain(..) {
            match change {
                Change::Write { offset, data } => write_bytes(&mut self.durable, offset, &data),
                Change::Truncate => self.durable.clear(),
            }
        }
    }

    /// Writes back a random subset of the unsynced blocks, and forgets the rest.
    fn write_back_partially(&mut self, random: &mut SmallRng) {
        let probability = *SURVIVAL_PROBABILITIES
            .choose(random)
            .expect("the array is not empty");
        let tear_bytes = *TEAR_BYTES.choose(random).expect("the array is not empty");
        for change in self.unsynced.drain(..) {
            match change {
                Change::Truncate if random.gen_bool(probability) => self.durable.clear(),
                Change::Truncate => {}
                Change::Write { offset, data } => {
                    // The new length can reach the device without the data.
                    if self.durable.len() < offset + data.len() && random.gen_bool(0.5) {
                        self.durable.resize(offset + data.len(), 0);
                    }
                    let mut start = 0;
                    while start < data.len() {
                        let end = data
                            .len()
                            .min(start + tear_bytes - (offset + start) % tear_bytes);
                        if random.gen_bool(probability) {
                            write_bytes(&mut self.durable, offset + start, &data[start..end]);
                        }
                        start = end;
                    }
                }
            }
        }
    }
}

fn write_bytes(contents: &mut Vec<u8>, offset: usize, data: &[u8]) {
    contents.resize(contents.len().max(offset + data.len()), 0);
    contents[offset..offset + data.len()].copy_from_slice(data);
}

fn get_parent(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(parent, _)| parent)
}

fn is_directory(entries: &BTreeMap<String, Entry>, path: &str) -> bool {
    path.is_empty() || entries.get(path) == Some(&Entry::Directory)
}

fn apply_entry_change(entries: &mut BTreeMap<String, Entry>, change: &EntryChange) {
    for (path, entry) in change {
        match entry {
            Some(entry) => entries.insert(path.clone(), *entry),
            None => entries.remove(path),
        };
    }
}

struct LockGuard {
    disk: SimulatedDisk,
    generation: u64,
}

impl Drop for LockGuard {
    fn drop(&mut self) {
        let mut state = self.disk.lock_state();
        state.is_locked &= state.generation != self.generation;
    }
}

impl Disk for SimulatedDisk {
    fn lock(&self) -> io::Result<DiskLock> {
        let mut state = self.lock_state();
        if std::mem::replace(&mut state.is_locked, true) {
            return Err(ErrorKind::WouldBlock.into());
        }
        Ok(Box::new(LockGuard {
            disk: self.clone(),
            generation: state.generation,
        }))
    }

    fn open_file(&self, path: &str, mode: OpenMode) -> io::Result<Box<dyn DiskFile>> {
        if mode == OpenMode::Create {
            self.change_entries(|image| {
                if let Ok(inode) = image.find_inode(path) {
                    image.inodes[inode].apply_change(Change::Truncate);
                    return Ok(Vec::new());
                }
                image.inodes.push(Inode::default());
                Ok(vec![(
                    path.to_owned(),
                    Some(Entry::File {
                        inode: image.inodes.len() - 1,
                    }),
                )])
            })?;
        }
        let state = self.lock_state();
        state.check_power()?;
        let inode = state.image.find_inode(path)?;
        Ok(Box::new(SimulatedFile {
            disk: self.clone(),
            generation: state.generation,
            inode,
            mode,
        }))
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        self.change_entries(|image| {
            let is_new = !is_directory(&image.cached_entries, path);
            Ok(is_new
                .then(|| (path.to_owned(), Some(Entry::Directory)))
                .into_iter()
                .collect())
        })
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<String>> {
        let State { image, random, .. } = &mut *self.lock_state();
        if !is_directory(&image.cached_entries, path) {
            return Err(ErrorKind::NotFound.into());
        }
        let children = image
            .cached_entries
            .keys()
            .filter(|child| get_parent(child) == path);
        let mut names: Vec<_> = children
            .map(|child| child[path.len()..].trim_start_matches('/').to_owned())
            .collect();
        names.shuffle(random);
        Ok(names)
    }

    fn sync_directory(&self, path: &str) -> io::Result<()> {
        let mut state = self.lock_state();
        state.begin_operation()?;
        state.check_power()?;
        let image = &mut state.image;
        if !is_directory(&image.cached_entries, path) {
            return Err(ErrorKind::NotFound.into());
        }
        let is_covered =
            |change: &mut EntryChange| change.iter().all(|(child, _)| get_parent(child) == path);
        for change in image.unsynced_entries.extract_if(.., is_covered) {
            apply_entry_change(&mut image.durable_entries, &change);
        }
        Ok(())
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        assert_eq!(
            get_parent(source),
            get_parent(target),
            "a rename stays within one directory"
        );
        self.change_entries(|image| {
            let inode = image.find_inode(source)?;
            Ok(vec![
                (source.to_owned(), None),
                (target.to_owned(), Some(Entry::File { inode })),
            ])
        })
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.change_entries(|image| {
            image
                .find_inode(path)
                .map(|_| vec![(path.to_owned(), None)])
        })
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        let state = self.lock_state();
        Ok(state
            .capacity_bytes
            .saturating_sub(state.image.get_used_bytes()))
    }
}

struct SimulatedFile {
    disk: SimulatedDisk,
    generation: u64,
    inode: usize,
    mode: OpenMode,
}

impl SimulatedFile {
    fn lock_state(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.disk.lock_state();
        if state.generation == self.generation {
            Ok(state)
        } else {
            Err(io::Error::other("handle of a dead process"))
        }
    }
}

impl DiskFile for SimulatedFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.lock_state()?.image.inodes[self.inode].cached.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let state = self.lock_state()?;
        let inode = &state.image.inodes[self.inode];
        let start = offset as usize;
        let overlaps =
            |range: &Range<usize>| range.start < start + buffer.len() && start < range.end;
        if inode.unreadable_ranges.iter().any(overlaps) {
            return Err(io::Error::from_raw_os_error(libc::EIO));
        }

        let remainder = inode.cached.get(start..).unwrap_or_default();
        buffer.copy_from_slice(
            remainder
                .get(..buffer.len())
                .ok_or(ErrorKind::UnexpectedEof)?,
        );
        Ok(())
    }

    fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        if self.mode == OpenMode::Read {
            return Err(ErrorKind::PermissionDenied.into());
        }
        let mut state = self.lock_state()?;
        state.begin_operation()?;
        let (offset, length) = (offset as usize, state.image.inodes[self.inode].cached.len());
        let mut written_bytes = data.len();
        if offset + data.len() > length {
            let free_bytes = state
                .capacity_bytes
                .saturating_sub(state.image.get_used_bytes()) as usize;
            written_bytes = written_bytes.min((length + free_bytes).saturating_sub(offset));
        }
        if written_bytes > 0 {
            state.image.inodes[self.inode].apply_change(Change::Write {
                offset,
                data: data[..written_bytes].to_vec(),
            });
        }
        state.check_power()?;
        if written_bytes < data.len() {
            Err(ErrorKind::StorageFull.into())
        } else {
            Ok(())
        }
    }

    fn sync(&mut self) -> io::Result<()> {
        let mut state = self.lock_state()?;
        state.begin_operation()?;
        state.check_power()?;
        if state.take_failure(DiskFailure::SyncError) {
            let State { image, random, .. } = &mut *state;
            image.inodes[self.inode].write_back_partially(random);
            return Err(io::Error::other("simulated fsync error"));
        }
        state.image.inodes[self.inode].write_back();
        Ok(())
    }

    fn drop_cache(&mut self) -> io::Result<()> {
        let inode = &mut self.lock_state()?.image.inodes[self.inode];
        if inode.unsynced.is_empty() {
            inode.cached.clone_from(&inode.durable);
        }
        Ok(())
    }
}

#[cfg(test)]
#[path = "disk_tests.rs"]
mod tests;
