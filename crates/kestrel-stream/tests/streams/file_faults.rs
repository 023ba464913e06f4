//! Lost event files, and disks whose reads, writes or syncs fail for a while.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::{fs, io};

use kestrel_protocol::stream::Topic;
use kestrel_storage::{Disk, DiskFile, DiskLock, OpenMode, RealDisk};

use crate::backfill::{create_fixture, wait_for_backfill};
use crate::fixture::{Fixture, create_small_options, wait_until};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Operation {
    Read,
    Write,
    Sync,
}

#[derive(Default)]
struct DiskState {
    /// The operation that fails, and the start of the paths on which it does.
    fault: Option<(Operation, &'static str)>,
    failure_count: usize,
    synced_paths: BTreeSet<String>,
}

type SharedState = Arc<Mutex<DiskState>>;

struct FaultyDisk(RealDisk, SharedState);

struct FaultyFile {
    file: Box<dyn DiskFile>,
    path: String,
    state: SharedState,
}

impl Disk for FaultyDisk {
    fn open_file(&self, path: &str, mode: OpenMode) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(FaultyFile {
            file: self.0.open_file(path, mode)?,
            path: path.into(),
            state: self.1.clone(),
        }))
    }

    fn sync_directory(&self, path: &str) -> io::Result<()> {
        self.1.lock().unwrap().synced_paths.insert(path.into());
        self.0.sync_directory(path)
    }

    fn lock(&self) -> io::Result<DiskLock> {
        self.0.lock()
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        self.0.create_directory(path)
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<String>> {
        self.0.list_directory(path)
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        self.0.rename_file(source, target)
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.0.remove_file(path)
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        self.0.get_free_bytes()
    }
}

impl FaultyFile {
    fn check_fault(&self, operation: Operation) -> io::Result<()> {
        let mut state = self.state.lock().unwrap();
        if state
            .fault
            .is_some_and(|(failing, prefix)| failing == operation && self.path.starts_with(prefix))
        {
            state.failure_count += 1;
            return Err(io::Error::other("injected disk fault"));
        }
        Ok(())
    }
}

impl DiskFile for FaultyFile {
    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.check_fault(Operation::Read)?;
        self.file.read_at(offset, buffer)
    }

    fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.check_fault(Operation::Write)?;
        self.file.write_at(offset, data)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.check_fault(Operation::Sync)?;
        self.state
            .lock()
            .unwrap()
            .synced_paths
            .insert(self.path.clone());
        self.file.sync()
    }

    fn drop_cache(&mut self) -> io::Result<()> {
        self.file.drop_cache()
    }
}

/// Gives a faulty disk to each replica that starts from now on.
fn install_faulty_disks(fixture: &mut Fixture) -> SharedState {
    let state = SharedState::default();
    let shared_state = state.clone();
    fixture.wrap_disk = Box::new(move |disk| Arc::new(FaultyDisk(disk, shared_state.clone())));
    state
}

/// Asserts that replicas 4 to 6, which a subscriber then all needs, have the events through batch 101 on disk.
fn assert_events_are_stored(fixture: &mut Fixture) {
    (0..4).for_each(|index| fixture.stop_replica(index));
    (4..7).for_each(|index| fixture.restart_replica_alone(index));
    fixture.record_batches(4..7, 101..=101);
    fixture.assert_stream(Topic::Private, 1..=101);
    fixture.assert_stream(Topic::Public, 1..=101);
}

#[test]
fn lost_or_zeroed_block_file_is_fetched_again_without_a_reader() {
    for is_removed in [true, false] {
        let mut fixture = create_fixture(create_small_options());
        fixture.record_batches(0..7, 1..=101);
        for index in 0..7 {
            fixture.restart_replica(index);
            let path = fixture.get_file_path(index, "blocks");
            if is_removed {
                fs::remove_file(path).unwrap();
            } else {
                fs::write(path, vec![0; fixture.get_block_file_bytes(index) as usize]).unwrap();
            }
            fixture.record_batches([index], 101..=101);
            wait_for_backfill(&fixture, index);
        }
        assert_events_are_stored(&mut fixture);
    }
}

#[test]
fn failed_writes_and_syncs_are_reported_and_repeated_even_if_no_peer_has_succeeded() {
    for fault in [
        (Operation::Write, "streams/blocks"),
        (Operation::Sync, "streams/blocks"),
        (Operation::Write, "streams/manifest"),
    ] {
        let mut fixture = create_fixture(create_small_options());
        let state = install_faulty_disks(&mut fixture);
        (0..7).for_each(|index| fixture.restart_replica(index));
        fixture.record_batches(0..7, 1..=1);
        (0..7).for_each(|index| wait_for_backfill(&fixture, index));

        state.lock().unwrap().fault = Some(fault);
        fixture.record_batches(0..7, 2..=100);
        wait_until("every replica reports the failure", || {
            (0..7).all(|index| !fixture.get_service(index).is_backfilled())
        });

        state.lock().unwrap().fault = None;
        (0..7).for_each(|index| wait_for_backfill(&fixture, index));
        assert_events_are_stored(&mut fixture);
    }
}

#[test]
fn temporary_read_errors_on_all_disks_discard_no_block() {
    let mut fixture = create_fixture(create_small_options());
    fixture.record_batches(0..7, 1..=100);
    let state = install_faulty_disks(&mut fixture);
    state.lock().unwrap().fault = Some((Operation::Read, "streams/blocks"));
    (0..7).for_each(|index| fixture.restart_replica(index));
    fixture.record_batches(0..7, 101..=101);
    wait_until("the verifications have failed", || {
        state.lock().unwrap().failure_count > 500
    });

    state.lock().unwrap().fault = None;
    (0..7).for_each(|index| wait_for_backfill(&fixture, index));
    assert_events_are_stored(&mut fixture);
}

#[test]
fn manifest_of_an_earlier_process_is_synced_before_a_checkpoint_relies_on_it() {
    let mut fixture = Fixture::new(create_small_options());
    fixture.record_batches([0], 1..=50);
    let state = install_faulty_disks(&mut fixture);
    fixture.restart_replica(0);

    fixture.record_batches([0], 1..=50);

    let synced_paths = state.lock().unwrap().synced_paths.clone();
    for path in ["streams/manifest-0", "streams", ""] {
        assert!(
            synced_paths.contains(path),
            "{path:?} is not in {synced_paths:?}"
        );
    }
}
