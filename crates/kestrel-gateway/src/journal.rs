//! The files of the state directory: `journal-0`, `journal-1`, `snapshot-0` and `snapshot-1`.
//!
//! A journal holds one generation: a frame for each round, and an empty frame once the next generation has begun. The
//! newer snapshot holds the state before its generation. A thread applies the records to its own copy of the state, and
//! writes the next snapshot from that. The files are overwritten and never removed, because freeing disk blocks delays
//! every sync on the disk (`journal/fix-gateway.md`).

use std::fs::DirBuilder;
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::thread::JoinHandle;
use std::time::Duration;

use kestrel_protocol::codec;
use kestrel_storage::{Disk, DiskFile, DiskLock, OpenMode, RealDisk};
use xxhash_rust::xxh3::xxh3_64;

use crate::store::State;

const FORMAT_VERSION: u8 = 2;
const JOURNAL_NAMES: [&str; 2] = ["journal-0", "journal-1"];
const SNAPSHOT_NAMES: [&str; 2] = ["snapshot-0", "snapshot-1"];
/// The checksum of the rest and the content; the generation; the content's length; and the frame's length.
const FRAME_HEADER_BYTES: usize = 32;
/// Writes of whole blocks bypass the page cache, and a torn one cannot damage an earlier frame.
const BLOCK_BYTES: usize = 4096;
/// A generation ends at three times the size of the last snapshot, within these limits. The upper one is about 10 s of
/// 50,000 orders a second, and a few seconds of recovery.
const JOURNAL_BYTES_MIN: u64 = if cfg!(test) { 32 << 10 } else { 4 << 20 };
const JOURNAL_BYTES_MAX: u64 = 256 << 20;
/// The size of a background write, and of the records that go to the snapshot thread at once.
const SLICE_BYTES: usize = 128 << 10;
/// The pause after each background write, which leaves the disk to the journal.
const SLICE_INTERVAL: Duration = Duration::from_millis(5);
/// Slices of records that may wait for the snapshot thread. Beyond it the gateway waits.
const QUEUED_SLICES_MAX: usize = 2048;

enum Task {
    ApplyRecords(Vec<u8>),
    /// The records of the generations before this one have been sent.
    WriteSnapshot(u64),
}

pub struct Journal {
    files: [Box<dyn DiskFile>; 2],
    is_synced: bool,
    generation: u64,
    offset: u64,
    /// The offset at which the generation ends. It is `None` until the generation's snapshot is durable.
    end_offset: Option<u64>,
    frame: Vec<u8>,
    unapplied_records: Vec<u8>,
    tasks: Option<SyncSender<Task>>,
    end_offsets: Receiver<u64>,
    snapshot_thread: Option<JoinHandle<io::Result<()>>>,
    _directory_lock: DiskLock,
}

impl Journal {
    /// Locks or creates `directory`, and recovers its state.
    pub fn open(directory: &Path, is_synced: bool) -> io::Result<(Self, State)> {
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(directory)?;
        let disk = RealDisk::new(directory);
        let directory_lock = disk.lock().map_err(|error| match error.kind() {
            io::ErrorKind::WouldBlock => io::Error::other("another gateway is using it"),
            _ => error,
        })?;
        let (generation, snapshot_index, state) = recover_state(&disk)?;
        let (journals, snapshots) = (
            open_files(&disk, JOURNAL_NAMES)?,
            open_files(&disk, SNAPSHOT_NAMES)?,
        );
        let mut writer = SnapshotWriter {
            state: state.clone(),
            journals,
            snapshots,
            snapshot_index,
            is_synced,
            frame: Vec::new(),
        };
        ["", ".."]
            .iter()
            .try_for_each(|path| disk.sync_directory(path))?;
        writer.write_snapshot(generation, Duration::ZERO)?;
        for file in &mut writer.journals {
            extend_file(&mut **file, 2 * JOURNAL_BYTES_MIN, Duration::ZERO)?;
        }
        let ((tasks, queued_tasks), (end_sender, end_offsets)) =
            (mpsc::sync_channel(QUEUED_SLICES_MAX), mpsc::channel());
        let thread = std::thread::Builder::new().name("gateway-snapshot".into());
        let journal = Self {
            files: open_files(&disk, JOURNAL_NAMES)?,
            is_synced,
            generation,
            offset: 0,
            end_offset: Some(JOURNAL_BYTES_MIN),
            frame: Vec::new(),
            unapplied_records: Vec::new(),
            tasks: Some(tasks),
            end_offsets,
            snapshot_thread: Some(
                thread.spawn(move || writer.run_tasks(generation, &queued_tasks, &end_sender))?,
            ),
            _directory_lock: directory_lock,
        };
        Ok((journal, state))
    }

    /// Appends `records` as one frame, and flushes it if so configured.
    pub fn append_records(&mut self, records: &[u8]) -> io::Result<()> {
        if records.is_empty() {
            return Ok(());
        }
        self.write_frame(records, self.is_synced)?;
        self.unapplied_records.extend_from_slice(records);
        self.end_offset = self.end_offset.or_else(|| self.end_offsets.try_recv().ok());
        let is_full = self
            .end_offset
            .is_some_and(|end_offset| self.offset >= end_offset);
        if is_full || self.unapplied_records.len() >= SLICE_BYTES {
            let records = std::mem::take(&mut self.unapplied_records);
            self.send_task(Task::ApplyRecords(records))?;
        }
        if is_full {
            self.write_frame(&[], true)?;
            (self.generation, self.offset, self.end_offset) = (self.generation + 1, 0, None);
            self.send_task(Task::WriteSnapshot(self.generation))?;
        }
        Ok(())
    }

    fn write_frame(&mut self, content: &[u8], is_synced: bool) -> io::Result<()> {
        self.frame.resize(FRAME_HEADER_BYTES, 0);
        self.frame.extend_from_slice(content);
        seal_frame(
            &mut self.frame,
            self.generation,
            if self.is_synced { BLOCK_BYTES } else { 1 },
        );
        let file = &mut self.files[self.generation as usize % 2];
        let (start, end) = (self.offset, self.offset + self.frame.len() as u64);
        // A cached write that ends within a new page would first read that page from the disk.
        self.frame.resize(
            (end.next_multiple_of(BLOCK_BYTES as u64) - start) as usize,
            0,
        );
        file.write_at(start, &self.frame)?;
        self.offset = end;
        if is_synced { file.sync() } else { Ok(()) }
    }

    fn send_task(&mut self, task: Task) -> io::Result<()> {
        match self.tasks.as_ref().map(|tasks| tasks.send(task)) {
            Some(Ok(())) => Ok(()),
            _ => self
                .join_snapshot_thread()
                .and(Err(io::Error::other("the snapshot thread has ended"))),
        }
    }

    fn join_snapshot_thread(&mut self) -> io::Result<()> {
        self.tasks = None;
        self.snapshot_thread.take().map_or(Ok(()), |thread| {
            thread.join().expect("the snapshot thread does not panic")
        })
    }
}

impl Drop for Journal {
    /// The lock must outlast the snapshot thread.
    fn drop(&mut self) {
        _ = self.join_snapshot_thread();
    }
}

struct SnapshotWriter {
    state: State,
    journals: [Box<dyn DiskFile>; 2],
    snapshots: [Box<dyn DiskFile>; 2],
    /// The index of the snapshot that is in force.
    snapshot_index: usize,
    is_synced: bool,
    /// It is kept, because mapping and unmapping this much memory delays the other threads' page faults.
    frame: Vec<u8>,
}

impl SnapshotWriter {
    fn run_tasks(
        mut self,
        mut generation: u64,
        tasks: &Receiver<Task>,
        end_offsets: &Sender<u64>,
    ) -> io::Result<()> {
        for task in tasks {
            match task {
                Task::ApplyRecords(records) => {
                    self.state
                        .apply_records(&records)
                        .expect("the store encoded the records");
                    // Small flushes keep the kernel from writing many megabytes at once.
                    if !self.is_synced {
                        self.journals[generation as usize % 2].sync()?;
                    }
                }
                Task::WriteSnapshot(next_generation) => {
                    generation = next_generation;
                    let snapshot_bytes = self.write_snapshot(generation, SLICE_INTERVAL)?;
                    let journal_bytes =
                        (3 * snapshot_bytes).clamp(JOURNAL_BYTES_MIN, JOURNAL_BYTES_MAX);
                    let current_bytes = self.journals[generation as usize % 2].get_length()?;
                    extend_file(
                        &mut *self.journals[(generation as usize + 1) % 2],
                        journal_bytes,
                        SLICE_INTERVAL,
                    )?;
                    _ = end_offsets.send(journal_bytes.min(current_bytes));
                }
            }
        }
        Ok(())
    }

    /// Overwrites the older snapshot, and returns the new one's size.
    fn write_snapshot(&mut self, generation: u64, slice_interval: Duration) -> io::Result<u64> {
        let frame = &mut self.frame;
        frame.resize(FRAME_HEADER_BYTES, 0);
        codec::encode_into(&(FORMAT_VERSION, &self.state), frame);
        seal_frame(frame, generation, BLOCK_BYTES);
        self.snapshot_index ^= 1;
        write_slices(
            &mut *self.snapshots[self.snapshot_index],
            0,
            frame.chunks(SLICE_BYTES),
            slice_interval,
        )?;
        Ok(frame.len() as u64)
    }
}

fn write_slices<'a>(
    file: &mut dyn DiskFile,
    mut offset: u64,
    slices: impl Iterator<Item = &'a [u8]>,
    slice_interval: Duration,
) -> io::Result<()> {
    for slice in slices {
        file.write_at(offset, slice)?;
        offset += slice.len() as u64;
        std::thread::sleep(slice_interval);
    }
    file.sync()
}

/// Appends zeros up to `length`, so that the sync of a frame needs no update of the file's size.
fn extend_file(file: &mut dyn DiskFile, length: u64, slice_interval: Duration) -> io::Result<()> {
    let (offset, zeros) = (
        file.get_length()?.next_multiple_of(BLOCK_BYTES as u64),
        vec![0; SLICE_BYTES],
    );
    let slice_count = length.saturating_sub(offset).div_ceil(SLICE_BYTES as u64) as usize;
    write_slices(
        file,
        offset,
        std::iter::repeat_n(&zeros[..], slice_count),
        slice_interval,
    )
}

fn open_files(disk: &RealDisk, names: [&str; 2]) -> io::Result<[Box<dyn DiskFile>; 2]> {
    let open_file = |name| match disk.open_file(name, OpenMode::Write) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            disk.open_file(name, OpenMode::Create)
        }
        result => result,
    };
    Ok([open_file(names[0])?, open_file(names[1])?])
}

/// Fills in the header at the front of `frame`, and pads it to a multiple of `alignment`.
fn seal_frame(frame: &mut Vec<u8>, generation: u64, alignment: usize) {
    let frame_bytes = frame.len().next_multiple_of(alignment);
    let fields = [
        generation,
        (frame.len() - FRAME_HEADER_BYTES) as u64,
        frame_bytes as u64,
    ];
    frame[8..FRAME_HEADER_BYTES].copy_from_slice(fields.map(u64::to_le_bytes).as_flattened());
    let checksum = xxh3_64(&frame[8..]);
    frame[..8].copy_from_slice(&checksum.to_le_bytes());
    frame.resize(frame_bytes, 0);
}

/// Returns the generation and the content of an intact frame at the front of `input`, and the rest.
fn split_frame(input: &[u8]) -> Option<(u64, &[u8], &[u8])> {
    let (header, rest) = input.split_first_chunk::<FRAME_HEADER_BYTES>()?;
    let [checksum, generation, content_bytes, frame_bytes] =
        std::array::from_fn(|index| u64::from_le_bytes(header.as_chunks().0[index]));
    let content = rest.get(..content_bytes as usize)?;
    let is_intact = xxh3_64(&input[8..FRAME_HEADER_BYTES + content.len()]) == checksum;
    is_intact.then(|| {
        (
            generation,
            content,
            input.get(frame_bytes as usize..).unwrap_or_default(),
        )
    })
}

/// Returns the next generation, the index of the snapshot in force, and the state.
fn recover_state(disk: &RealDisk) -> io::Result<(u64, usize, State)> {
    let describe_damage =
        |name: &str| io::Error::other(format!("{name} is damaged, missing or of another version"));
    let read_file = |name: &str| match std::fs::read(disk.describe_path(name)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        result => result,
    };
    let snapshots = [read_file(SNAPSHOT_NAMES[0])?, read_file(SNAPSHOT_NAMES[1])?];
    let newest = (0..2)
        .filter_map(|index| Some((split_frame(&snapshots[index])?, index)))
        .max_by_key(|it| it.0.0);
    let (generation, snapshot_index, mut state) = match newest {
        Some(((generation, [FORMAT_VERSION, content @ ..], _), index)) => (
            generation,
            index,
            codec::decode(content).map_err(|_| describe_damage(SNAPSHOT_NAMES[index]))?,
        ),
        // The journals are extended only after the first snapshot is durable.
        None if read_file(JOURNAL_NAMES[0])?.is_empty() => (0, 0, State::default()),
        _ => return Err(describe_damage("the newer snapshot")),
    };
    drop(snapshots);
    let mut is_previous_complete = true;
    for generation in generation..generation + 2 {
        let name = JOURNAL_NAMES[generation as usize % 2];
        let input = read_file(name)?;
        match split_frame(&input) {
            Some((first, ..)) if first > generation => {
                return Err(describe_damage("the newer snapshot"));
            }
            Some((first, ..)) if first == generation && !is_previous_complete => {
                return Err(describe_damage(
                    JOURNAL_NAMES[(generation as usize + 1) % 2],
                ));
            }
            None if input.is_empty() && state.identity.is_some() => {
                return Err(describe_damage(name));
            }
            _ => {}
        }
        is_previous_complete =
            replay_journal(&input, generation, &mut state).ok_or_else(|| describe_damage(name))?;
    }
    Ok((generation + 2, snapshot_index, state))
}

/// Applies the frames of `generation` up to a torn tail, and returns whether they include the final, empty one. It
/// returns `None` if an intact frame follows a damaged one.
fn replay_journal(mut input: &[u8], generation: u64, state: &mut State) -> Option<bool> {
    let split_own_frame = |input| split_frame(input).filter(|frame| frame.0 == generation);
    while let Some((_, records, rest)) = split_own_frame(input) {
        if records.is_empty() {
            return Some(true);
        }
        state.apply_records(records).ok()?;
        input = rest;
    }
    let (field, fields) = (generation.to_le_bytes(), input.get(8..).unwrap_or_default());
    let mut candidates = memchr::memchr_iter(field[0], fields)
        .filter(|&offset| fields[offset..].starts_with(&field));
    (!candidates.any(|offset| split_own_frame(&input[offset..]).is_some())).then_some(false)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use kestrel_client::SessionId;

    use super::*;
    use crate::store::Record;

    fn write_sessions(directory: &Path, ids: std::ops::Range<u32>, is_synced: bool) {
        let (mut journal, state) = Journal::open(directory, is_synced).unwrap();
        assert!(
            state
                .sessions
                .iter()
                .map(|session| session.id.0)
                .eq(0..ids.start)
        );
        for id in ids {
            journal
                .append_records(&codec::encode(&Record::AddSession(SessionId(id))))
                .unwrap();
            journal.end_offset = journal
                .end_offset
                .or_else(|| journal.end_offsets.recv().ok());
        }
        assert!(
            Journal::open(directory, false).is_err(),
            "a second process is refused"
        );
    }

    /// Returns the number of sessions that a copy of `directory` recovers after one bit of file `name` is flipped.
    fn count_sessions_after_damage(directory: &Path, name: &str, offset: usize) -> Option<usize> {
        let copy = tempfile::tempdir().unwrap();
        for file_name in JOURNAL_NAMES.into_iter().chain(SNAPSHOT_NAMES) {
            let mut bytes = fs::read(directory.join(file_name)).unwrap();
            bytes
                .get_mut(offset)
                .filter(|_| file_name == name)
                .into_iter()
                .for_each(|byte| *byte ^= 0x10);
            fs::write(copy.path().join(file_name), bytes).unwrap();
        }
        recover_state(&RealDisk::new(copy.path()))
            .ok()
            .map(|(.., state)| state.sessions.len())
    }

    #[test]
    fn state_survives_restarts_and_the_files_stay_bounded() {
        let directory = tempfile::tempdir().unwrap();
        for (ids, is_synced) in [
            (0..100, true),
            (100..3000, false),
            (3000..3001, true),
            (3001..3001, true),
        ] {
            write_sessions(directory.path(), ids, is_synced);
        }
        let sizes = fs::read_dir(directory.path())
            .unwrap()
            .map(|entry| entry.unwrap().metadata().unwrap().len());
        assert!(sizes.sum::<u64>() < 1 << 20);
    }

    #[test]
    fn torn_tail_is_dropped_and_earlier_damage_is_refused() {
        let (directory, frame_bytes) = (tempfile::tempdir().unwrap(), FRAME_HEADER_BYTES + 2);
        write_sessions(directory.path(), 0..3, false);
        for offset in 0..3 * frame_bytes {
            let session_count = count_sessions_after_damage(directory.path(), "journal-0", offset);
            assert_eq!(
                session_count,
                (offset >= 2 * frame_bytes).then_some(2),
                "offset {offset}"
            );
        }
    }

    #[test]
    fn damaged_snapshot_is_replaced_by_the_journals_or_refused() {
        let directory = tempfile::tempdir().unwrap();
        let count_sessions =
            || SNAPSHOT_NAMES.map(|name| count_sessions_after_damage(directory.path(), name, 20));
        write_sessions(directory.path(), 0..3, true);
        assert_eq!(count_sessions(), [Some(3), None]);
        write_sessions(directory.path(), 3..4, true);
        assert_eq!(count_sessions(), [None, Some(4)]);
        // The second generation of a run has begun, and the first is still in its file.
        write_sessions(directory.path(), 4..14, true);
        assert_eq!(count_sessions(), [Some(14), Some(14)]);
    }
}
