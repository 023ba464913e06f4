//! A simulated cluster that has lost power under load, and the operators' steps on its disks.

use std::sync::Arc;
use std::time::Duration;

use kestrel_book::Book;
use kestrel_lab::simulator::disk::{DiskFailure, DiskImage, SimulatedDisk};
use kestrel_lab::simulator::{Configuration, Crash, World, create_replica_key};
use kestrel_protocol::batch::{Batch, FinalRun};
use kestrel_protocol::codec;
use kestrel_protocol::ids::{ReplicaId, Sequence, Timestamp};
use kestrel_storage::{
    Disk, RecoveryAction, RecoveryOptions, RecoveryPlan, SalvageReport, StorageError, Store,
};

use crate::fixture::create_options;

pub const REPLICA_COUNT: usize = 7;
const IDLE_DURATION: Duration = Duration::from_millis(100);
const IDLE_CHECK_COUNT: u32 = 10;
const LOAD_INTERVAL: Duration = Duration::from_millis(2);

pub struct Venue {
    pub world: World,
    /// The directory that holds every firm's salvage file.
    pub salvage_disk: SimulatedDisk,
    pub trusted_replica: Option<ReplicaId>,
    /// What each replica has recorded as the time of its last final batch.
    pub progress_time: Option<Timestamp>,
    seed: u64,
}

impl Venue {
    /// Trades until every replica has had three stable checkpoints.
    pub fn start(seed: u64) -> Self {
        let mut configuration = Configuration::new(REPLICA_COUNT);
        configuration.seed = seed;
        configuration.limits.checkpoint_log_bytes = 6000;
        configuration.limits.checkpoint_chunk_bytes = 256;
        let mut venue = Self {
            world: World::start(configuration).unwrap(),
            salvage_disk: SimulatedDisk::new(seed),
            trusted_replica: None,
            progress_time: None,
            seed,
        };

        venue.world.set_load(Some(LOAD_INTERVAL));
        venue
            .world
            .run_for(Duration::from_millis(250 + seed % 100))
            .unwrap();
        venue.world.set_load(None);
        for node in 0..REPLICA_COUNT {
            assert!(
                venue.create_store(node).inspect().unwrap().stable_sequence > Some(Sequence(40))
            );
        }
        venue
    }

    /// Returns a cluster whose replicas have all lost power while requests were in flight.
    pub fn create_crashed(seed: u64) -> Self {
        let mut venue = Self::start(seed);
        venue.cut_power();
        venue
    }

    /// Returns a stopped cluster in which every request is final. The last three batches are only in the logs.
    pub fn create_idle(seed: u64) -> Self {
        let mut venue = Self::start(seed);
        loop {
            let request = venue.world.submit_request(0);
            venue.world.wait_for_completion(request).unwrap();

            let has_settled = |venue: &Self, node| {
                let store = venue.create_store(node);
                let inspection = store.inspect().unwrap();
                let archived_sequence = inspection.archived_ranges.last().unwrap().last;
                store.read_final_runs().unwrap().last_sequence == inspection.voted_sequence
                    && archived_sequence.0 + 3 <= inspection.voted_sequence.0
            };
            // The client's acknowledgement adds a batch near the end of `IDLE_DURATION`.
            for _ in 0..IDLE_CHECK_COUNT {
                venue
                    .world
                    .run_for(IDLE_DURATION / IDLE_CHECK_COUNT)
                    .unwrap();
                if (0..REPLICA_COUNT).all(|node| has_settled(&venue, node)) {
                    venue.cut_power();
                    return venue;
                }
            }
            assert!(venue.world.get_time() < 100 * IDLE_DURATION);
        }
    }

    pub fn cut_power(&mut self) {
        for node in 0..REPLICA_COUNT {
            self.world.crash_node(node, Crash::PowerLoss).unwrap();
        }
    }

    pub fn get_disk(&self, node: usize) -> &SimulatedDisk {
        self.world.get_disk(node)
    }

    pub fn create_store(&self, node: usize) -> Store {
        let disk = self.get_disk(node).clone();
        let options = create_options(self.seed << 32 | disk.get_operation_count());
        Store::new(
            Arc::new(disk),
            self.world.get_cluster().clone(),
            ReplicaId(node as u16),
            options,
        )
    }

    /// Returns the files of `node` whose path begins with `prefix`.
    pub fn read_files(&self, node: usize, prefix: &str) -> Vec<(String, Vec<u8>)> {
        let mut files = self.get_disk(node).read_files();
        files.retain(|(path, contents)| path.starts_with(prefix) && !contents.is_empty());
        files
    }

    pub fn remove_files(&mut self, node: usize, prefix: &str) {
        self.declare_damage(node);
        for (path, _) in self.read_files(node, prefix) {
            self.get_disk(node).remove_file(&path).unwrap();
        }
        self.get_disk(node)
            .sync_directory(prefix.trim_end_matches('/'))
            .unwrap();
    }

    /// Tells the checkers that the disk of `node` is damaged, which allows a fence.
    pub fn declare_damage(&mut self, node: usize) {
        let image = self.get_disk(node).copy_image();
        self.world.roll_back_disk(node, image).unwrap();
    }

    pub fn read_final_runs(&self, node: usize) -> Vec<FinalRun> {
        self.create_store(node)
            .read_final_runs()
            .unwrap()
            .map(Result::unwrap)
            .collect()
    }

    pub fn read_final_batches(&self, node: usize) -> Vec<Arc<Batch>> {
        self.read_final_runs(node)
            .into_iter()
            .flat_map(|run| run.batches)
            .collect()
    }

    /// Flips a bit at `offset` within each copy of `batch` in the log of `node`. Returns the number of copies.
    pub fn damage_logged_batch(&mut self, node: usize, batch: &Batch, offset: usize) -> usize {
        let encoded = codec::encode(batch);
        let mut copy_count = 0;
        for (path, contents) in self.read_files(node, "log/") {
            for start in
                (0..contents.len()).filter(|start| contents[*start..].starts_with(&encoded))
            {
                self.world.flip_bit(node, &path, 8 * (start + offset));
                copy_count += 1;
            }
        }
        copy_count
    }

    pub fn write_salvage_file(&self, node: usize) {
        let key = create_replica_key(ReplicaId(node as u16));
        let target = Arc::new(self.salvage_disk.clone());
        self.create_store(node)
            .write_salvage_file(target, &[], &key, self.world.get_wall_time())
            .unwrap();
    }

    pub fn write_salvage_files(&self) {
        (0..REPLICA_COUNT).for_each(|node| self.write_salvage_file(node));
    }

    pub fn plan_recovery(&self, node: usize) -> Result<RecoveryPlan, StorageError> {
        self.create_store(node)
            .plan_recovery::<Book>(RecoveryOptions {
                salvage_directory: Arc::new(self.salvage_disk.clone()),
                key: Arc::new(create_replica_key(ReplicaId(node as u16))),
                now: self.world.get_wall_time(),
                last_progress_time: self.progress_time,
                trusted_replica: self.trusted_replica,
                ignores_intact_peers: false,
            })
    }

    /// Recovers each of `nodes`, again if it had to endorse first. They must agree on the history.
    pub fn recover_nodes(&self, nodes: impl IntoIterator<Item = usize>) -> Vec<SalvageReport> {
        let recover_node = |node| {
            let plan = self.plan_recovery(node).unwrap();
            let report = plan.report.clone();
            plan.apply().unwrap();
            (node, report)
        };
        let first_round: Vec<_> = nodes.into_iter().map(recover_node).collect();

        let mut reports = Vec::new();
        for (node, mut report) in first_round {
            if let RecoveryAction::Endorse { .. } = report.action {
                report = recover_node(node).1;
            }
            assert!(
                !matches!(report.action, RecoveryAction::Endorse { .. }),
                "{report:?}"
            );
            assert!(
                reports
                    .iter()
                    .all(|other: &SalvageReport| other.tip == report.tip),
                "{report:?}"
            );
            reports.push(report);
        }
        reports
    }

    /// Recovers node 0 from `image`, and cuts its power after `success_count` disk operations. Returns whether the recovery
    /// had finished.
    pub fn interrupt_recovery(&self, image: &DiskImage, success_count: u64) -> bool {
        let disk = self.get_disk(0);
        disk.restore_image(image.clone());
        let plan = self.plan_recovery(0).unwrap();
        disk.schedule_failure(DiskFailure::Halt, success_count);
        let is_finished = plan.apply().is_ok();

        disk.cancel_failure();
        disk.lose_power();
        is_finished
    }

    pub fn recover_all_nodes(&self) -> Vec<SalvageReport> {
        self.write_salvage_files();
        self.recover_nodes(0..REPLICA_COUNT)
    }

    /// Restarts the cluster, and checks that it completes new requests and has kept every completed one.
    pub fn check_restart(&mut self) {
        let seed = self.seed;
        self.cut_power();
        let result = self.world.start_all_nodes().and_then(|()| {
            self.world.check_progress()?;
            let request = self.world.submit_request(0);
            self.world.wait_for_completion(request)?;
            self.world.check_history()
        });
        result.unwrap_or_else(|violation| {
            panic!("seed {seed}: {violation}\n{}", self.world.describe_nodes())
        });
    }
}
