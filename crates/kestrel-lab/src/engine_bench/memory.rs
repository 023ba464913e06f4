//! `kestrel-lab bench-memory`: the peak memory of a replica's state, with every quota of `cluster assemble` full.
//!
//! It holds what a replica holds at worst: both engines, the snapshots that wait for the disk, and during a state
//! transfer the fetched snapshot and the engine that is restored from it. Each engine has its own thread, as in a
//! replica, because memory that one thread frees may not serve another.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};

use anyhow::{Context as _, ensure};
use kestrel_book::Book;
use kestrel_engine::Engine;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::quota::{Quotas, Resource};
use kestrel_protocol::state_machine::Mode;

use super::full_quotas::{create_full_cluster, fill_quotas};

/// Fills all quotas of seven firms, and prints the peak resident memory after each phase.
#[derive(Clone, Debug, clap::Args)]
pub struct MemoryBenchArguments {
    /// Divides each quota on the state, for a smaller machine
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=1024))]
    quota_divisor: u64,
    /// Fail once the peak resident memory exceeds this many MiB
    #[arg(long, default_value_t = 20 << 10)]
    memory_max_mib: u64,
}

/// The snapshots of the ledger: one that is being written, and one that waits.
const OWN_SNAPSHOT_COUNT: usize = 2;

/// What an engine's thread does next. It answers with a snapshot, which is empty unless one was asked for.
enum Task {
    FillQuotas,
    WriteSnapshot,
    Restore(Arc<Vec<u8>>),
}

struct EngineThread {
    tasks: Sender<Task>,
    results: Receiver<anyhow::Result<Vec<u8>>>,
}

impl EngineThread {
    /// The thread ends when this is dropped.
    fn start_thread(cluster: Arc<Cluster>, quotas: Quotas, mode: Mode) -> anyhow::Result<Self> {
        let (tasks, task_receiver) = mpsc::channel();
        let (result_sender, results) = mpsc::channel();
        let mut engine = Engine::<Book>::create(cluster.clone(), mode)?;
        let mut run_task = move |task| {
            let mut snapshot = Vec::new();
            match task {
                Task::FillQuotas => fill_quotas(&mut engine, quotas)?,
                Task::WriteSnapshot => engine.write_snapshot(&mut snapshot),
                Task::Restore(bytes) => engine.replace_state(&bytes)?,
            }
            Ok(snapshot)
        };
        std::thread::spawn(move || {
            (task_receiver.iter()).try_for_each(|task| result_sender.send(run_task(task)).ok())
        });
        Ok(Self { tasks, results })
    }

    fn run_task(&self, task: Task) -> anyhow::Result<Vec<u8>> {
        (self.tasks.send(task).ok()).context("the engine's thread has ended")?;
        self.results.recv()?
    }
}

pub fn run_command(arguments: MemoryBenchArguments) -> anyhow::Result<()> {
    let mut quotas = Quotas::STANDARD;
    for resource in Resource::ALL {
        if !matches!(
            resource,
            Resource::LogBytesPerSecond | Resource::FillsPerOrder
        ) {
            quotas[resource] /= arguments.quota_divisor;
        }
    }
    let check_peak = |phase: &str| {
        let peak_mib = read_peak_resident_mib()?;
        println!(
            "{}",
            serde_json::json!({"phase": phase, "peak_mib": peak_mib})
        );
        ensure!(
            peak_mib <= arguments.memory_max_mib,
            "the peak of {peak_mib} MiB exceeds --memory-max-mib {}",
            arguments.memory_max_mib
        );
        Ok(())
    };

    let cluster = create_full_cluster(quotas);
    let executor = EngineThread::start_thread(cluster.clone(), quotas, Mode::Speculative)?;
    let ledger = EngineThread::start_thread(cluster, quotas, Mode::Final)?;
    executor.run_task(Task::FillQuotas)?;
    ledger.run_task(Task::FillQuotas)?;
    check_peak("engines")?;

    let mut snapshots = Vec::new();
    for _ in 0..OWN_SNAPSHOT_COUNT {
        snapshots.push(ledger.run_task(Task::WriteSnapshot)?);
        check_peak("snapshot")?;
    }

    let fetched_snapshot = Arc::new(snapshots[0].clone());
    executor.run_task(Task::Restore(fetched_snapshot.clone()))?;
    ledger.run_task(Task::Restore(fetched_snapshot))?;
    check_peak("state_transfer")
}

fn read_peak_resident_mib() -> anyhow::Result<u64> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let kib =
        (status.lines()).find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next());
    Ok(kib
        .context("/proc/self/status has no VmHWM")?
        .parse::<u64>()?
        >> 10)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scaled_quotas_are_filled_and_a_low_memory_limit_fails() {
        let run_with_limit = |memory_max_mib| {
            run_command(MemoryBenchArguments {
                quota_divisor: 512,
                memory_max_mib,
            })
        };
        run_with_limit(u64::MAX).unwrap();
        let error = run_with_limit(1).unwrap_err().to_string();
        assert!(error.contains("exceeds --memory-max-mib 1"), "{error}");
    }
}
