//! Rule M5 must hold for a recovery as it does for a running replica.

use std::sync::Arc;
use std::time::Duration;

use kestrel_book::Book;
use kestrel_lab::simulator::disk::SimulatedDisk;
use kestrel_lab::simulator::signature::SimulatedKey;
use kestrel_lab::simulator::{Configuration, Crash, World};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::{ReplicaId, Sequence, Timestamp};
use kestrel_storage::{Disk, RecoveryOptions, RecoveryPlan, StorageError, Store};

use crate::fixture::create_options;

const EVICTED_IDS: [u16; 3] = [4, 5, 6];
const LOAD_INTERVAL: Option<Duration> = Some(Duration::from_millis(2));

fn start_world(seed: u64, replaced_ids: &[u16]) -> World {
    let mut configuration = Configuration::new(7);
    configuration.seed = seed;
    configuration.limits.checkpoint_chunk_bytes = 256;
    configuration.replacements = replaced_ids.iter().copied().map(ReplicaId).collect();
    World::start(configuration).unwrap()
}

fn run_load_and_cut_power(world: &mut World, duration: Duration) {
    world.set_load(LOAD_INTERVAL);
    world.run_for(duration).unwrap();
    world.set_load(None);
    world.run_for(Duration::from_millis(100)).unwrap();
    for node in 0..world.get_node_count() {
        world.crash_node(node, Crash::PowerLoss).unwrap();
    }
}

/// Returns the node and the key that hold `replica_id` in the latest configuration.
fn get_member(world: &World, replica_id: u16) -> (usize, SimulatedKey) {
    let index = EVICTED_IDS.iter().position(|other| *other == replica_id);
    let number = index.map_or(0, |index| index as u64 + 1);
    let node = index.map_or(replica_id.into(), |_| world.get_joining_node(number));
    let key = SimulatedKey::new(1 << 40 | number << 16 | u64::from(replica_id));
    (node, key)
}

/// Returns a store that knows only the genesis, like a new process.
fn create_store(world: &World, disk: &SimulatedDisk, replica_id: u16) -> Store {
    let known = world.get_cluster();
    let cluster = Cluster::new(known.genesis.clone(), known.verifier.clone()).unwrap();
    Store::new(
        Arc::new(disk.clone()),
        Arc::new(cluster),
        ReplicaId(replica_id),
        create_options(disk.get_operation_count()),
    )
}

fn replace_members(world: &mut World, member_count: u64) {
    for number in 1..=member_count {
        world.approve_replacement();
        let node = world.get_joining_node(number);
        world
            .wait_until("the new member is active", |world| world.is_active(node))
            .unwrap();
    }
}

fn remove_files(disk: &SimulatedDisk, prefix: &str) {
    for (path, _) in disk.read_files() {
        if path.starts_with(prefix) {
            disk.remove_file(&path).unwrap();
        }
    }
}

/// Returns a longer history of configuration 0, which the correct replicas 2 and 3 have not signed.
fn forge_history() -> World {
    let mut world = start_world(2, &[]);
    for node in [2, 3] {
        world.crash_node(node, Crash::PowerLoss).unwrap();
    }
    run_load_and_cut_power(&mut world, Duration::from_millis(2000));
    world
}

/// A stopped cluster in configuration 3. Replicas 0 and 1 lie, and hold the three evicted keys.
struct Venue {
    world: World,
    salvage_disk: Arc<SimulatedDisk>,
}

impl Venue {
    fn create() -> Self {
        let mut world = start_world(1, &EVICTED_IDS);
        replace_members(&mut world, EVICTED_IDS.len() as u64);
        run_load_and_cut_power(&mut world, Duration::from_millis(300));
        Self {
            world,
            salvage_disk: Arc::new(SimulatedDisk::new(0)),
        }
    }

    fn get_disk(&self, replica_id: u16) -> &SimulatedDisk {
        self.world.get_disk(get_member(&self.world, replica_id).0)
    }

    /// Returns a time after the end of every history.
    fn get_time(&self) -> Timestamp {
        Timestamp(self.world.get_wall_time().0 + 10_000_000)
    }

    fn write_salvage_file(&self, disk: &SimulatedDisk, replica_id: u16) {
        let key = get_member(&self.world, replica_id).1;
        create_store(&self.world, disk, replica_id)
            .write_salvage_file(self.salvage_disk.clone(), &[], &key, self.get_time())
            .unwrap();
    }

    fn plan_recovery(&self) -> Result<RecoveryPlan, StorageError> {
        create_store(&self.world, self.get_disk(2), 2).plan_recovery::<Book>(RecoveryOptions {
            last_progress_time: None,
            salvage_directory: self.salvage_disk.clone(),
            key: Arc::new(get_member(&self.world, 2).1),
            now: self.get_time(),
            trusted_replica: None,
            ignores_intact_peers: false,
        })
    }

    /// Checks that replica 2 recovers the same history after replica 0 has submitted its disk of `forged_world`.
    fn check_forgery(&self, forged_world: &World) {
        let store = create_store(&self.world, self.get_disk(3), 3);
        let final_sequence = store.read_final_runs().unwrap().last_sequence;
        assert!(final_sequence > Sequence(100));
        (0..7)
            .for_each(|replica_id| self.write_salvage_file(self.get_disk(replica_id), replica_id));
        let expected = self.plan_recovery().unwrap().report;
        assert_eq!(expected.losses, []);
        assert!(expected.final_sequence >= final_sequence);

        self.write_salvage_file(forged_world.get_disk(0), 0);
        let plan = self.plan_recovery().unwrap();
        assert_eq!(plan.report.tip, expected.tip, "{:?}", plan.report);
        assert_eq!(plan.report.get_certain_sequence(), expected.tip.sequence);
        plan.apply().unwrap();
        let recovered = create_store(&self.world, self.get_disk(2), 2);
        assert_eq!(
            recovered.inspect().unwrap().voted_sequence,
            expected.tip.sequence
        );
    }
}

#[test]
fn checkpoint_of_evicted_keys_does_not_replace_the_final_history() {
    Venue::create().check_forgery(&forge_history());
}

#[test]
fn commit_proofs_of_evicted_keys_do_not_replace_a_history_that_is_replayed_from_genesis() {
    let (venue, forged_world) = (Venue::create(), forge_history());
    remove_files(forged_world.get_disk(0), "checkpoints/");
    (0..7).for_each(|replica_id| remove_files(venue.get_disk(replica_id), "checkpoints/"));
    venue.check_forgery(&forged_world);
}

#[test]
fn configuration_of_evicted_keys_neither_blocks_nor_misleads_a_recovery() {
    let mut forged_world = start_world(2, &[3]);
    replace_members(&mut forged_world, 1);
    run_load_and_cut_power(&mut forged_world, Duration::from_millis(50));

    let venue = Venue::create();
    venue.check_forgery(&forged_world);
    remove_files(venue.get_disk(2), "");
    venue.check_forgery(&forged_world);
}

#[test]
fn backup_of_evicted_keys_is_not_restored() {
    let (venue, forged_world) = (Venue::create(), forge_history());
    let known = venue.world.get_cluster();
    let cluster = Arc::new(Cluster::new(known.genesis.clone(), known.verifier.clone()).unwrap());
    let open_store = |disk: &SimulatedDisk| {
        Store::new(
            Arc::new(disk.clone()),
            cluster.clone(),
            ReplicaId(0),
            create_options(0),
        )
    };
    assert_eq!(
        open_store(venue.get_disk(0)).load_configurations().unwrap(),
        3
    );

    let disk = SimulatedDisk::new(0);
    let result = open_store(&disk).restore(Arc::new(forged_world.get_disk(0).clone()));
    assert!(result.unwrap_err().to_string().contains("evicted keys"));
    assert_eq!(disk.read_files(), []);
    open_store(&disk)
        .restore(Arc::new(venue.get_disk(0).clone()))
        .unwrap();
}
