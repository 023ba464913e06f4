//! The server answers only after its log's sync has returned.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kestrel_book::Side;
use kestrel_protocol::ids::Position;
use kestrel_replica::{MessageFilter, Traffic};
use kestrel_storage::{Disk, DiskFile, DiskLock, OpenMode};
use parking_lot::{Condvar, Mutex};

use crate::fixture::{Fixture, send_order};

/// A server that does not wait for its sync answers within a few milliseconds.
const OBSERVATION_DURATION: Duration = Duration::from_secs(1);

/// While it is closed, every sync of a log segment blocks before it reaches the disk.
#[derive(Default)]
pub struct SyncBarrier {
    is_closed: Mutex<bool>,
    condition: Condvar,
}

/// Opens the barrier when dropped, so that the servers can stop after a failed assertion.
pub struct ClosedBarrier<'a>(&'a SyncBarrier);

impl SyncBarrier {
    pub fn close(&self) -> ClosedBarrier<'_> {
        *self.is_closed.lock() = true;
        ClosedBarrier(self)
    }

    pub fn wrap_disk(self: &Arc<Self>, disk: Arc<dyn Disk>) -> Arc<dyn Disk> {
        Arc::new(BarrierDisk {
            disk,
            barrier: Arc::clone(self),
        })
    }
}

impl Drop for ClosedBarrier<'_> {
    fn drop(&mut self) {
        *self.0.is_closed.lock() = false;
        self.0.condition.notify_all();
    }
}

struct BarrierDisk {
    disk: Arc<dyn Disk>,
    barrier: Arc<SyncBarrier>,
}

struct BarrierFile {
    file: Box<dyn DiskFile>,
    barrier: Arc<SyncBarrier>,
}

impl Disk for BarrierDisk {
    fn lock(&self) -> io::Result<DiskLock> {
        self.disk.lock()
    }

    fn open_file(&self, path: &str, mode: OpenMode) -> io::Result<Box<dyn DiskFile>> {
        let file = self.disk.open_file(path, mode)?;
        if !path.starts_with("log/") {
            return Ok(file);
        }
        Ok(Box::new(BarrierFile {
            file,
            barrier: Arc::clone(&self.barrier),
        }))
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        self.disk.create_directory(path)
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<String>> {
        self.disk.list_directory(path)
    }

    fn sync_directory(&self, path: &str) -> io::Result<()> {
        self.disk.sync_directory(path)
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        self.disk.rename_file(source, target)
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.disk.remove_file(path)
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        self.disk.get_free_bytes()
    }
}

impl DiskFile for BarrierFile {
    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_at(offset, buffer)
    }

    fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.file.write_at(offset, data)
    }

    fn sync(&mut self) -> io::Result<()> {
        let mut is_closed = self.barrier.is_closed.lock();
        self.barrier
            .condition
            .wait_while(&mut is_closed, |is_closed| *is_closed);
        drop(is_closed);
        self.file.sync()
    }

    fn drop_cache(&mut self) -> io::Result<()> {
        self.file.drop_cache()
    }
}

struct TransparentFilter;

impl MessageFilter for TransparentFilter {
    fn filter_traffic(&mut self, _: Instant, traffic: Traffic, output: &mut Vec<Traffic>) {
        output.push(traffic);
    }
}

/// Blocks the syncs of the replicas from `first_blocked_id`, which leaves fewer than a quorum.
async fn check_answer_waits_for_syncs(first_blocked_id: u16, has_filter: bool) {
    let barrier = Arc::new(SyncBarrier::default());
    let fixture = Fixture::start(|options| {
        if options.id.0 >= first_blocked_id {
            options.disk = barrier.wrap_disk(Arc::clone(&options.disk));
        }
        if has_filter {
            options.filter = Some(Box::new(TransparentFilter));
        }
    });
    let (_client, session) = fixture.open_session().await;
    send_order(&session, Side::Sell).await;

    let closed_barrier = barrier.close();
    let mut order = Box::pin(send_order(&session, Side::Buy));
    let early_response = tokio::time::timeout(OBSERVATION_DURATION, &mut order).await;
    assert!(
        early_response.is_err(),
        "the order completed before a quorum had synced it"
    );

    drop(closed_barrier);
    assert_eq!(order.await.position, Some(Position(1)));
}

#[tokio::test]
async fn order_does_not_complete_while_every_sync_is_blocked() {
    check_answer_waits_for_syncs(0, false).await;
}

#[tokio::test]
async fn order_does_not_complete_while_two_of_four_syncs_are_blocked() {
    check_answer_waits_for_syncs(2, false).await;
}

#[tokio::test]
async fn replica_with_a_fault_filter_also_waits_for_its_sync() {
    check_answer_waits_for_syncs(0, true).await;
}
