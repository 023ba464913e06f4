//! Injects random faults. Each run enables its own subset of them, so that one kind does not mask another.

use std::collections::BTreeMap;
use std::time::Duration;

use clap::ValueEnum;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IteratorRandom, SliceRandom};

use super::check::CheckResult;
use super::configuration::choose_value;
use super::coverage::Counter;
use super::disk::DiskImage;
use super::network::{Endpoint, LinkFaults, MessageKind, generate_delay};
use super::node::Crash;
use super::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Fault {
    /// Two sides cannot reach each other. In one case of three their links close.
    Partition,
    OneWayPartition,
    IsolatedNode,
    /// Some links lose, duplicate, delay and reorder packets.
    NoisyLinks,
    /// Everything reaches one node 20 ms late.
    SlowNode,
    /// Envelopes reach the primary 20 ms late, under a load that is dense enough to show it.
    SlowSubmissions,
    /// One kind of message does not reach some endpoints.
    BlockedMessageKind,
    /// A client reaches only some replicas.
    PartialClient,
    Crash,
    /// A random subset of the nodes, or all, crash at once.
    MassCrash,
    /// A crash inside a disk operation, which may be one of recovery.
    CrashInDiskOperation,
    Pause,
    ClockJump,
    /// A clock is a minute off for long enough that its replica notices.
    WrongClock,
    /// Each sync of one node takes 10 ms longer.
    SlowSync,
    /// One node's next sync takes long enough that its replica notices.
    HungSync,
    ClientRestart,
    SyncError,
    FullDisk,
    WipedDisk,
    OldDisk,
    FlippedBit,
}

const BLOCKABLE_KINDS: [MessageKind; 16] = {
    use MessageKind::*;
    [
        Proposal,
        Proposal,
        Vote,
        Vote,
        LocalCommit,
        LocalCommit,
        Timeout,
        ViewChange,
        NewView,
        Heartbeat,
        History,
        Checkpoint,
        Chunk,
        Startup,
        Submission,
        Reply,
    ]
};
/// Longest wait for a view change or a state transfer, to inject a fault in the middle of it.
const TRIGGER_TIMEOUT: Duration = Duration::from_millis(100);
/// Longer than a replica takes to report an impairment.
const IMPAIRMENT_DURATION: Duration = Duration::from_millis(1200);
const DENSE_LOAD_INTERVAL: Duration = Duration::from_millis(2);
const DENSE_LOAD_DURATION: Duration = Duration::from_millis(250);

enum Repair {
    Links(Vec<(Endpoint, Endpoint)>),
    Start(usize),
    Resume(usize),
    Disk(usize),
    Clock(usize, i64),
    SyncDelay(usize),
}

pub(super) struct FaultInjector {
    random: SmallRng,
    enabled_faults: Vec<Fault>,
    mean_interval: Duration,
    duration_max: Duration,
    /// Whether fenced replicas may add to the faulty ones beyond `f`, which allows a stall and must stay safe.
    may_exceed_fault_limit: bool,
    repairs: BTreeMap<(Duration, u64), Repair>,
    repair_count: u64,
    old_images: BTreeMap<usize, DiskImage>,
}

impl FaultInjector {
    pub fn new(mut random: SmallRng) -> Self {
        let share = choose_value(&mut random, &[0.15, 0.3, 0.6]);
        Self {
            enabled_faults: Fault::value_variants()
                .iter()
                .copied()
                .filter(|_| random.gen_bool(share))
                .collect(),
            mean_interval: Duration::from_millis(choose_value(&mut random, &[10, 30, 100])),
            duration_max: Duration::from_millis(choose_value(&mut random, &[20, 100, 300, 600])),
            may_exceed_fault_limit: random.gen_ratio(1, 8),
            repairs: BTreeMap::new(),
            repair_count: 0,
            old_images: BTreeMap::new(),
            random,
        }
    }

    pub fn run_faults(&mut self, world: &mut World, duration: Duration) -> CheckResult {
        let end = world.get_time() + duration;
        while world.get_time() < end {
            let fault_time =
                world.get_time() + generate_delay(&mut self.random, 2 * self.mean_interval);
            while let Some(entry) = self
                .repairs
                .first_entry()
                .filter(|entry| entry.key().0 <= fault_time)
            {
                let ((time, _), repair) = entry.remove_entry();
                world.run_for(time.saturating_sub(world.get_time()))?;
                apply_repair(world, repair)?;
            }
            world.run_for(fault_time.saturating_sub(world.get_time()))?;
            if self.random.gen_ratio(1, 4) {
                self.wait_for_trigger(world)?;
            }
            if let Some(fault) = self.enabled_faults.choose(&mut self.random).copied() {
                world.context.write_trace(format_args!("fault: {fault:?}"));
                self.inject_fault(world, fault)?;
            }
            // This covers the nodes that have stopped on their own, after a disk failure.
            for node in (0..world.get_node_count()).filter(|node| !world.is_running(*node)) {
                if !self
                    .repairs
                    .values()
                    .any(|repair| matches!(repair, Repair::Start(it) if *it == node))
                {
                    self.schedule_repair(world, Repair::Start(node));
                }
            }
        }
        Ok(())
    }

    fn wait_for_trigger(&mut self, world: &mut World) -> CheckResult {
        let triggers = [
            Counter::EnteredView,
            Counter::Activated,
            Counter::StateTransferStarted,
            Counter::RolledBack,
        ];
        let trigger = choose_value(&mut self.random, &triggers);
        let count = world.get_count(trigger);
        world.run_until(TRIGGER_TIMEOUT, |world| world.get_count(trigger) > count)?;
        let configuration = &world.context.configuration;
        world.run_for(generate_delay(
            &mut self.random,
            2 * (configuration.network_delay + configuration.sync_delay),
        ))
    }

    fn schedule_repair(&mut self, world: &World, repair: Repair) {
        let duration_max = self.duration_max / choose_value(&mut self.random, &[1, 1, 8]);
        let time = world.get_time() + generate_delay(&mut self.random, duration_max);
        self.schedule_repair_at(time, repair);
    }

    fn schedule_repair_at(&mut self, time: Duration, repair: Repair) {
        self.repair_count += 1;
        self.repairs.insert((time, self.repair_count), repair);
    }

    fn inject_fault(&mut self, world: &mut World, fault: Fault) -> CheckResult {
        let is_primary_hit = self.random.gen_ratio(1, 3);
        let node = if is_primary_hit {
            world.get_primary()
        } else {
            self.random.gen_range(0..world.get_node_count())
        };
        let crash = choose_value(
            &mut self.random,
            &[Crash::Kill, Crash::PowerLoss, Crash::PowerLoss],
        );
        match fault {
            Fault::Crash => world.crash_node(node, crash)?,
            Fault::MassCrash => {
                let share = choose_value(&mut self.random, &[0.5, 1.0]);
                let mut victims =
                    (0..world.get_node_count()).filter(|_| self.random.gen_bool(share));
                victims.try_for_each(|node| world.crash_node(node, crash))?;
            }
            Fault::CrashInDiskOperation => {
                if self.random.gen_ratio(1, 3) {
                    world.crash_node(node, Crash::Kill)?;
                }
                world.schedule_crash(node, crash, self.random.gen_range(0..30));
            }
            Fault::Pause => {
                world.pause_node(node);
                self.schedule_repair(world, Repair::Resume(node));
            }
            Fault::SlowSubmissions if is_primary_hit => delay_submissions(world, node)?,
            Fault::SlowSubmissions => return Ok(()),
            Fault::ClockJump => {
                let limit_us = 3 * world.context.configuration.limits.clock_skew_max_us as i64;
                self.schedule_repair(
                    world,
                    Repair::Clock(node, world.nodes[node].machine.clock_offset_us % 1000),
                );
                world.set_clock_offset(node, self.random.gen_range(-limit_us..limit_us));
            }
            Fault::WrongClock => {
                self.schedule_repair_at(
                    world.get_time() + IMPAIRMENT_DURATION,
                    Repair::Clock(node, 0),
                );
                world.set_clock_offset(
                    node,
                    choose_value(&mut self.random, &[-60_000_000, 60_000_000]),
                );
            }
            Fault::SlowSync | Fault::HungSync => {
                let delay = if fault == Fault::HungSync {
                    IMPAIRMENT_DURATION
                } else {
                    Duration::from_millis(10)
                };
                world.set_extra_sync_delay(node, delay);
                self.schedule_repair(world, Repair::SyncDelay(node));
            }
            Fault::ClientRestart => {
                world.restart_client(self.random.gen_range(0..world.clients.len()))?
            }
            Fault::SyncError => world.schedule_sync_error(node, self.random.gen_range(0..10)),
            Fault::FullDisk => {
                world.fill_disk(node, choose_value(&mut self.random, &[0, 100, 20_000]));
                self.schedule_repair(world, Repair::Disk(node));
            }
            Fault::WipedDisk | Fault::OldDisk | Fault::FlippedBit => {
                return self.damage_disk(world, fault);
            }
            _ => self.disturb_links(world, fault, Endpoint::Node(node)),
        }
        world.context.coverage.increment(Counter::Fault(fault));
        Ok(())
    }

    fn disturb_links(&mut self, world: &mut World, fault: Fault, victim: Endpoint) {
        let (random, endpoints) = (&mut self.random, world.list_endpoints());
        let share = choose_value(random, &[0.3, 0.5, 0.8]);
        let side: Vec<_> = endpoints
            .iter()
            .copied()
            .filter(|_| random.gen_bool(share))
            .collect();
        let client = Endpoint::Client(random.gen_range(0..world.clients.len()));
        let is_affected = |(source, target): &(Endpoint, Endpoint)| match fault {
            Fault::Partition => side.contains(source) != side.contains(target),
            Fault::OneWayPartition => !side.contains(source) && side.contains(target),
            Fault::IsolatedNode => [*source, *target].contains(&victim),
            Fault::SlowNode => *target == victim,
            Fault::PartialClient => [(source, target), (target, source)]
                .iter()
                .any(|link| *link.0 == client && side.contains(link.1)),
            _ => side.contains(target),
        };
        let pairs = endpoints
            .iter()
            .flat_map(|source| endpoints.iter().map(|target| (*source, *target)));
        let links: Vec<_> = pairs.filter(is_affected).collect();
        let faults = match fault {
            Fault::NoisyLinks => LinkFaults {
                loss_probability: choose_value(random, &[0.0, 0.02, 0.2, 0.5]),
                duplication_probability: choose_value(random, &[0.0, 0.2]),
                delay: Duration::from_millis(choose_value(random, &[0, 0, 20])),
                jitter: Duration::from_millis(choose_value(random, &[0, 2, 20, 300])),
                ..LinkFaults::default()
            },
            Fault::SlowNode => LinkFaults {
                delay: Duration::from_millis(20),
                ..LinkFaults::default()
            },
            Fault::BlockedMessageKind => LinkFaults {
                blocked_kind: BLOCKABLE_KINDS.choose(random).copied(),
                ..LinkFaults::default()
            },
            _ => {
                let is_severed = fault != Fault::OneWayPartition && random.gen_ratio(1, 3);
                LinkFaults {
                    is_blocked: true,
                    is_severed,
                    ..LinkFaults::default()
                }
            }
        };
        world.context.write_trace(format_args!(
            "fault: {faults:?}, side {side:?}, victim {victim:?}, {client:?}"
        ));
        links
            .iter()
            .for_each(|(source, target)| *world.get_link_faults(*source, *target) = faults);
        self.schedule_repair(world, Repair::Links(links));
    }

    /// Damages a disk if the fault model allows it. A flipped bit or an old disk can go undetected and so counts as
    /// faulty for ever. A wiped disk counts only until its replica has rejoined.
    fn damage_disk(&mut self, world: &mut World, fault: Fault) -> CheckResult {
        let is_allowed = |node: &usize| {
            let counts_faulty = fault != Fault::WipedDisk || !self.may_exceed_fault_limit;
            let count_with = |is_counted: &dyn Fn(&super::node::Machine) -> bool| {
                let machines = world.nodes.iter().map(|node| &node.machine);
                let ids = machines
                    .filter(|machine| machine.index == *node || is_counted(machine))
                    .map(|machine| machine.id);
                std::collections::BTreeSet::from_iter(ids).len()
            };
            let lost_count = count_with(&|machine| {
                machine.is_wiped
                    || machine.is_disk_damaged
                    || (counts_faulty && machine.is_faulty(&world.context))
            });
            lost_count <= world.context.cluster.get_fault_limit()
        };
        let Some(node) = (0..world.get_node_count())
            .filter(is_allowed)
            .choose(&mut self.random)
        else {
            return Ok(());
        };
        match fault {
            Fault::WipedDisk => world.wipe_disk(node)?,
            Fault::OldDisk => {
                let Some(image) = self.old_images.remove(&node) else {
                    self.old_images.extend(
                        (0..world.get_node_count())
                            .map(|node| (node, world.get_disk(node).copy_image())),
                    );
                    return Ok(());
                };
                world.roll_back_disk(node, image)?;
            }
            _ => {
                let files = world.get_disk(node).read_files();
                let bytes = files.iter().flat_map(|(path, contents)| {
                    contents
                        .iter()
                        .enumerate()
                        .filter(|(_, byte)| **byte != 0)
                        .map(move |(offset, _)| (path, offset))
                });
                let Some((path, offset)) = bytes.choose(&mut self.random) else {
                    return Ok(());
                };
                world.flip_bit(node, path, 8 * offset + self.random.gen_range(0..8));
                if self.random.gen_ratio(3, 4) {
                    world.crash_node(node, Crash::Kill)?;
                }
            }
        }
        world.context.coverage.increment(Counter::Fault(fault));
        Ok(())
    }
}

fn delay_submissions(world: &mut World, primary: usize) -> CheckResult {
    let set_delay = |world: &mut World, delay| {
        for source in world.list_endpoints() {
            world
                .get_link_faults(source, Endpoint::Node(primary))
                .submission_delay = delay;
        }
    };
    let load_interval = world.load_interval;

    set_delay(world, Duration::from_millis(20));
    world.set_load(Some(DENSE_LOAD_INTERVAL));
    world.run_for(DENSE_LOAD_DURATION)?;
    world.set_load(load_interval);
    set_delay(world, Duration::ZERO);
    Ok(())
}

fn apply_repair(world: &mut World, repair: Repair) -> CheckResult {
    match repair {
        Repair::Links(links) => {
            links.into_iter().for_each(|(source, target)| {
                *world.get_link_faults(source, target) = LinkFaults::default()
            });
        }
        Repair::Start(node) => world.start_node(node)?,
        Repair::Resume(node) => world.resume_node(node)?,
        Repair::SyncDelay(node) => world.set_extra_sync_delay(node, Duration::ZERO),
        Repair::Disk(node) => world.repair_disk(node),
        Repair::Clock(node, offset_us) => world.set_clock_offset(node, offset_us),
    }
    Ok(())
}
