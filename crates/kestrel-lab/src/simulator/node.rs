//! One machine: its disk, its clocks, and the life cycle of its replica process.

use std::sync::Arc;
use std::time::Duration;

use kestrel_node::node::NodeOptions;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::directory::ClientDirectory;
use kestrel_protocol::identity::Identity;
use kestrel_protocol::ids::{ClientId, ReplicaId};
use kestrel_protocol::status::{ReplicaState, ReplicaStatus};
use kestrel_storage::{StorageError, StorageOptions, Store};
use rand::Rng;

use super::check::promises::PromiseChecker;
use super::check::{CheckResult, Violation, require};
use super::context::Context;
use super::coverage::Counter;
use super::disk::SimulatedDisk;
use super::driver::Driver;
use super::members::{copy_chain, copy_genesis};
use super::network::Packet;
use super::process::{Process, TimerKind};
use super::streams::StreamHost;
use crate::byzantine::ByzantineReplica;

/// Packets that a paused process's socket buffers hold. Further ones are dropped.
const PAUSED_INPUT_COUNT_MAX: usize = 2048;

#[derive(Debug)]
pub(super) enum NodeInput {
    Start,
    Packet(Packet),
    /// A packet that the node's liar has held.
    FilteredPacket(Packet),
    PeerLink {
        peer: ReplicaId,
        is_connected: bool,
    },
    ClientLink {
        client: ClientId,
        index: usize,
        is_connected: bool,
    },
    Timer(TimerKind),
    SyncFinished,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crash {
    /// The page cache survives.
    Kill,
    PowerLoss,
}

/// Why a process cannot continue.
pub(super) enum Stop {
    Storage(StorageError),
    Violation(Violation),
}

impl From<StorageError> for Stop {
    fn from(error: StorageError) -> Self {
        Self::Storage(error)
    }
}

impl From<Violation> for Stop {
    fn from(violation: Violation) -> Self {
        Self::Violation(violation)
    }
}

/// Everything of a node that outlasts its processes.
pub(super) struct Machine {
    pub index: usize,
    pub id: ReplicaId,
    /// The configuration in which its key gets the replica id.
    pub joining_number: u64,
    /// What its latest process knows.
    pub cluster: Arc<Cluster>,
    /// It has joined later and has signed from an old disk. The faults of its replica id's earlier holders are not its own.
    pub has_lied_after_joining: bool,
    pub disk: SimulatedDisk,
    /// Holds the event files. It shares the crashes and wipes of `disk`.
    pub stream_disk: SimulatedDisk,
    pub clock_offset_us: i64,
    /// Speed of the monotonic clock.
    pub clock_rate_percent: u32,
    pub extra_sync_delay: Duration,
    pub liar: Option<ByzantineReplica>,
    pub promises: PromiseChecker,
    pub process_number: u64,
    /// What a halt of the disk stands for.
    pub halt_crash: Crash,
    pub expects_disk_error: bool,
    /// A bit has been flipped or the disk rolled back, at any time. Recovery may then lose promises or fence.
    pub is_disk_damaged: bool,
    /// The disk was wiped, and the replica has not durably rejoined yet.
    pub is_wiped: bool,
    /// Recovery has lost promises, and the replica has not noticed yet. If it signs anything now, it is faulty.
    pub is_stale: bool,
    pub is_transferring: bool,
    pub has_installed_checkpoint: bool,
}

pub(super) struct Node {
    pub machine: Machine,
    pub process: Option<Box<Process>>,
}

impl Node {
    /// Creates a stopped node with an initialized disk, or with an empty one if it joins later.
    pub fn new(index: usize, context: &mut Context) -> Self {
        let initial_count = context.configuration.replica_count + context.configuration.twins.len();
        let joining_number = (index + 1).saturating_sub(initial_count) as u64;
        let machine = Machine {
            index,
            id: context.get_replica_id(index),
            joining_number,
            cluster: copy_genesis(&context.cluster),
            has_lied_after_joining: false,
            disk: SimulatedDisk::new(context.random.r#gen()),
            stream_disk: SimulatedDisk::new(context.configuration.seed ^ index as u64),
            clock_offset_us: 0,
            clock_rate_percent: 100,
            extra_sync_delay: Duration::ZERO,
            liar: None,
            promises: PromiseChecker::new(&context.cluster),
            process_number: 0,
            halt_crash: Crash::PowerLoss,
            expects_disk_error: false,
            is_disk_damaged: false,
            is_wiped: joining_number > 0,
            is_stale: false,
            is_transferring: false,
            has_installed_checkpoint: false,
        };
        let node = Self {
            machine,
            process: None,
        };
        if joining_number == 0 {
            node.create_store(context)
                .initialize()
                .expect("an empty disk can be initialized");
        }
        node
    }

    pub fn create_store(&self, context: &mut Context) -> Store {
        let options = StorageOptions::create_small(context.random.r#gen());
        Store::new(
            Arc::new(self.machine.disk.clone()),
            Arc::clone(&self.machine.cluster),
            self.machine.id,
            options,
        )
    }

    pub fn get_status(&self) -> Option<ReplicaStatus> {
        self.process
            .as_ref()
            .map(|process| process.node.get_status())
    }

    pub fn start_process(&mut self, context: &mut Context) -> CheckResult {
        let joining_number = self.machine.joining_number;
        if self.process.is_some() || joining_number > context.cluster.get_configuration_number() {
            return Ok(());
        }
        copy_chain(&self.machine.cluster, &context.cluster, u64::MAX)?;
        self.machine.cluster = copy_genesis(&context.cluster);
        copy_chain(&context.cluster, &self.machine.cluster, joining_number)?;

        context.write_trace(format_args!("node {}: start", self.machine.index));
        self.machine.process_number += 1;
        let result = self.recover_process(context);
        if result.is_err() && self.machine.disk.is_halted() {
            context.coverage.increment(Counter::CrashInRecovery);
        }
        self.handle_result(result, context)?;
        self.handle_input(NodeInput::Start, context)
    }

    fn recover_process(&mut self, context: &mut Context) -> Result<(), Stop> {
        let (store, machine) = (self.create_store(context), &mut self.machine);
        let options = NodeOptions {
            identity: Identity {
                cluster: Arc::clone(&machine.cluster),
                id: machine.id,
                key: Arc::new(machine.create_key()),
            },
            timing: context.configuration.timing,
            capacity: context.configuration.capacity,
            directory: ClientDirectory::default(),
            nonce: context.random.r#gen(),
        };
        let mut streams = StreamHost::new(machine, options.directory.clone());
        let opened = store.open(&mut streams)?;
        let report = opened.report.clone();
        // A salvage ends the voted chain with a batch that no simulated node has appended.
        if let Some(batch) = opened.state.batches.get_batch(&opened.state.durable.tip) {
            context.agreement.record_batch(batch);
        }
        let process = Process::new(opened, options, streams, context.now);
        let state = process.log.get_state();
        let status = process.node.get_status();
        context.write_trace(format_args!(
            "node {}: recovered {:?} {status:?}",
            machine.index, report
        ));
        let was_fenced = machine.promises.get_synced_state().is_fenced;
        machine.is_stale = match machine
            .promises
            .record_recovery(state, status.final_sequence)
        {
            Err(_) if machine.is_disk_damaged => true,
            result => result.map(|()| false)?,
        };
        if state.is_fenced && !was_fenced {
            machine.check_fence(&format!("{:?}", report.fence_reason), context)?;
        }
        self.process = Some(Box::new(process));
        Ok(())
    }

    pub fn crash_process(&mut self, crash: Crash, context: &mut Context) {
        context.write_trace(format_args!("node {}: {crash:?}", self.machine.index));
        let conditions = [
            (
                self.machine.promises.has_unsynced_records(),
                Counter::CrashWithUnsyncedRecords,
            ),
            (
                self.get_status()
                    .is_some_and(|status| status.state == ReplicaState::ChangingView),
                Counter::CrashInViewChange,
            ),
            (
                std::mem::take(&mut self.machine.is_transferring),
                Counter::CrashInStateTransfer,
            ),
        ];
        for (_, counter) in conditions
            .into_iter()
            .filter(|(is_met, _)| *is_met && self.process.is_some())
        {
            context.coverage.increment(counter);
        }
        for disk in [&self.machine.disk, &self.machine.stream_disk] {
            match crash {
                Crash::Kill => disk.kill_process(),
                Crash::PowerLoss => disk.lose_power(),
            }
        }
        self.process = None;
    }

    pub fn handle_input(&mut self, input: NodeInput, context: &mut Context) -> CheckResult {
        let Some(process) = &mut self.process else {
            return Ok(());
        };
        if let Some(paused_input) = &mut process.paused_input {
            if paused_input.len() < PAUSED_INPUT_COUNT_MAX || !matches!(input, NodeInput::Packet(_))
            {
                paused_input.push_back(input);
            }
            return Ok(());
        }
        let result = Driver {
            machine: &mut self.machine,
            process,
            context,
        }
        .handle_input(input);
        self.handle_result(result, context)
    }

    fn handle_result(&mut self, result: Result<(), Stop>, context: &mut Context) -> CheckResult {
        let index = self.machine.index;
        match result {
            Ok(()) => {}
            Err(Stop::Violation(Violation { property, message })) => {
                return Err(Violation {
                    property,
                    message: format!("node {index}: {message}"),
                });
            }
            Err(Stop::Storage(_)) if self.machine.disk.is_halted() => {
                self.crash_process(self.machine.halt_crash, context)
            }
            Err(Stop::Storage(error)) => {
                require!(
                    self.machine.expects_disk_error,
                    NoCrash,
                    "node {index} stopped on a healthy disk: {error}"
                );
                context.write_trace(format_args!("node {index}: {error}"));
                context.coverage.increment(Counter::StoppedOnDiskError);
                self.crash_process(Crash::Kill, context);
            }
        }
        Ok(())
    }
}

impl Machine {
    pub fn is_faulty(&self, context: &Context) -> bool {
        if self.joining_number > 0 {
            self.has_lied_after_joining
        } else {
            context.agreement.get_faulty_replicas().contains(self.id)
        }
    }

    /// Requires a cause for a new fence.
    pub fn check_fence(&mut self, reason: &str, context: &mut Context) -> CheckResult {
        let has_cause = self.is_wiped
            || self.is_disk_damaged
            || self.is_faulty(context)
            || !self.is_member_of(&self.cluster);
        require!(has_cause, Fencing, "fenced with an intact disk: {reason}");
        if std::mem::take(&mut self.is_stale) {
            context.coverage.increment(Counter::OldDiskDetected);
        }
        Ok(())
    }
}
