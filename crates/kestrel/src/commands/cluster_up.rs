//! `kestrel cluster up`: every replica as a child process, until a signal.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use kestrel_protocol::status::ReplicaState;

use crate::arguments::DirectoryArgument;
use crate::cluster_status::{ClusterStatus, STATUS_TIMEOUT};
use crate::processes::{POLL_INTERVAL, ReplicaProcesses, StopSignal};

/// Pause between two notices that the cluster is not ready.
const NOTICE_INTERVAL: Duration = Duration::from_secs(10);
/// Pause between two status queries, each of which costs every replica a handshake.
const QUERY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    directory: DirectoryArgument,
}

/// Its messages are notices, so that a closed standard output does not stop the cluster.
pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let (directory, config) = arguments.directory.load()?;
    let (cluster, root) = (&config.cluster, directory.get_root().display());
    let signal = StopSignal::register()?;
    let mut processes = ReplicaProcesses::start(&directory, cluster.iter_replicas())?;
    print_notice!(
        "Started {} replicas. Their logs are {root}/replica-N/replica.log.",
        cluster.get_replica_count()
    );

    let mut next_notice_time = Instant::now() + NOTICE_INTERVAL;
    let mut is_ready = false;
    let mut failure_count = 0;
    while !signal.is_received() {
        for exit in processes.collect_exits() {
            print_notice!("{}", processes.describe_exit(&exit));
            failure_count += usize::from(exit.status.code().is_some_and(|code| code != 0));
        }
        if !is_ready {
            ensure!(
                failure_count <= cluster.get_fault_limit(),
                "{failure_count} replicas failed to start, for the reasons above, so no quorum is possible"
            );
            let status = ClusterStatus::query_replicas(&config, STATUS_TIMEOUT);
            // The replicas of another `cluster up` of this directory answer at the same addresses.
            let own_replicas = status
                .iter_replicas_in(ReplicaState::Active)
                .filter(|id| processes.has_started(*id));
            is_ready = own_replicas.count() >= status.quorum_size;
            if is_ready {
                print_notice!(
                    "The cluster is ready; Ctrl-C stops it. In another terminal: kestrel status --dir {root}"
                );
            } else if Instant::now() >= next_notice_time {
                print_notice!(
                    "Not ready: {}. See: kestrel status --dir {root}",
                    status.describe_quorum()
                );
                next_notice_time = Instant::now() + NOTICE_INTERVAL;
            }
        }
        thread::sleep(if is_ready {
            POLL_INTERVAL
        } else {
            QUERY_INTERVAL
        });
    }
    drop(processes);
    print_notice!("Stopped the replicas.");
    Ok(())
}
