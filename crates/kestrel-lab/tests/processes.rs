//! Faults on real replica processes under load. Every history is verified.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use clap::Parser;
use kestrel_config::{DevelopmentOptions, find_free_ports};
use kestrel_lab::bench::{BenchArguments, Control, Report, RunArguments};
use kestrel_lab::byzantine::Misbehaviour;
use kestrel_lab::chaos::cluster::LocalCluster;
use kestrel_lab::chaos::filter::Faults;
use kestrel_lab::chaos::{self, Outcome, run_chaos};
use kestrel_node::effect::Suspicion;
use kestrel_protocol::status::{ReplicaState, ReplicaStatus};

const PROGRAM: &str = env!("CARGO_BIN_EXE_kestrel-lab");
const WORK_DIRECTORY: &str = env!("CARGO_TARGET_TMPDIR");

/// Calls `inject_faults` with the primary's index during the load, and expects every request to complete.
fn run_with_faults(
    inject_faults: impl FnOnce(&mut LocalCluster, usize) -> anyhow::Result<()>,
) -> Report {
    run_with_preparation(|_| Ok(()), inject_faults)
}

/// Also calls `prepare` before the load.
fn run_with_preparation(
    prepare: impl FnOnce(&mut LocalCluster) -> anyhow::Result<()>,
    inject_faults: impl FnOnce(&mut LocalCluster, usize) -> anyhow::Result<()>,
) -> Report {
    let (program, parent) = (Path::new(PROGRAM), Path::new(WORK_DIRECTORY));
    let mut cluster = LocalCluster::start(
        program,
        parent,
        DevelopmentOptions::default(),
        (0..7).collect(),
    )
    .unwrap();
    prepare(&mut cluster).unwrap();
    let bench = BenchArguments {
        rate: Some(1000.0),
        seconds: 4.0,
        sessions: Some(64),
        resting_orders: 2000,
        run: RunArguments {
            threads: Some(1),
            timeout: 60.0,
            ..RunArguments::default()
        },
        ..BenchArguments::new(cluster.get_path())
    };
    let inject_after_delay = |cluster: &mut LocalCluster, _: &Control| {
        sleep(Duration::from_millis(500));
        let primary = cluster.query_newest_status()?.primary.to_index();
        inject_faults(cluster, primary)
    };
    let report = cluster
        .run_verified_load(bench, inject_after_delay)
        .unwrap();
    assert!(
        report.sent > 3000 && report.completed == report.sent,
        "{report}"
    );
    report
}

/// Calls `inject_fault` with the primary's index, and waits for a later view. Returns the reasons for
/// which the backups have timed its view out or halted it.
fn end_view_with_fault(
    cluster: &mut LocalCluster,
    inject_fault: impl FnOnce(&mut LocalCluster, usize) -> anyhow::Result<()>,
) -> anyhow::Result<Vec<String>> {
    let ReplicaStatus { view, primary, .. } = cluster.query_newest_status()?;
    inject_fault(cluster, primary.to_index())?;
    cluster.wait_until("a later view is active", |cluster| {
        cluster
            .query_statuses()
            .iter()
            .any(|status| status.view > view && status.state == ReplicaState::Active)
    })?;
    let backups = (0..7).filter(|index| *index != primary.to_index());
    let logs: String = backups
        .map(|index| fs::read_to_string(cluster.get_log_path(index)).unwrap())
        .collect();
    let prefix = format!(r#" view={view} reason=""#);
    let entries = logs.split(&prefix).skip(1);
    let reasons =
        Vec::from_iter(entries.filter_map(|entry| Some(entry.split_once('"')?.0.to_owned())));
    println!("view {view} has ended for {reasons:?}");
    Ok(reasons)
}

fn contains_reason(actual: &[String], expected: &[Suspicion]) -> bool {
    expected
        .iter()
        .any(|reason| actual.contains(&<&str>::from(reason).to_owned()))
}

/// Returns whether a backup timed a lying primary's view out for one of `expected_reasons`. If a stall of the machine
/// or the rotation ends the view before they could, the next primary lies too, up to `f` in all.
fn run_with_lying_primary(
    misbehaviour: Misbehaviour,
    expected_reasons: &[Suspicion],
) -> (bool, Report) {
    const LIAR_COUNT_MAX: usize = 2;
    const DETECTION_TIME_MAX: Duration = Duration::from_secs(3);
    let faults = Faults {
        misbehaviours: vec![misbehaviour],
        ..Faults::default()
    };
    let mut is_suspected = false;
    let report = run_with_faults(|cluster, _| {
        for _ in 0..LIAR_COUNT_MAX {
            let start = Instant::now();
            let reasons = end_view_with_fault(cluster, |cluster, primary| {
                cluster.set_faults(primary, &faults)
            })?;
            is_suspected = contains_reason(&reasons, expected_reasons);
            if is_suspected || start.elapsed() > DETECTION_TIME_MAX {
                break;
            }
        }
        Ok(())
    });
    (is_suspected, report)
}

#[test]
fn healthy_cluster_completes_every_request_on_the_fast_path_alone() {
    let faults = Faults {
        blocks_local_commits: true,
        ..Faults::default()
    };
    let block_local_commits = |cluster: &mut LocalCluster| {
        (0..7).try_for_each(|index| cluster.set_faults(index, &faults))
    };
    assert_eq!(
        run_with_preparation(block_local_commits, |_, _| Ok(())).fast_path_share,
        1.0
    );
}

#[test]
fn two_killed_backups_leave_the_commit_path() {
    // One is killed before the load, which excludes the fast path throughout, and one during it.
    let report = run_with_preparation(
        |cluster| {
            let primary = cluster.query_newest_status()?.primary.to_index();
            cluster.kill_replicas(&[(primary + 6) % 7])
        },
        |cluster, primary| cluster.kill_replicas(&[(primary + 1) % 7]),
    );
    assert_eq!(report.fast_path_share, 0.0);
}

#[test]
fn log_names_a_wrong_clock_and_a_hung_disk() {
    let wrong_clock = Faults {
        clock_offset_us: 5_000_000,
        ..Faults::default()
    };
    let hung_disk = Faults {
        sync_delay: Duration::from_secs(3600),
        ..Faults::default()
    };
    run_with_faults(|cluster, primary| {
        let cases = [
            (primary, hung_disk, "hung_disk"),
            ((primary + 3) % 7, wrong_clock, "wrong_clock"),
        ];
        for (index, faults, cause) in cases {
            cluster.set_faults(index, &faults)?;
            cluster.wait_until("the log names the cause", |cluster| {
                let log = fs::read_to_string(cluster.get_log_path(index)).unwrap();
                log.contains(&format!(r#"event="impaired" cause="{cause}""#))
            })?;
        }
        Ok(())
    });
}

#[test]
fn killed_primary_is_replaced() {
    run_with_faults(|cluster, _| {
        let reasons = end_view_with_fault(cluster, |cluster, primary| {
            cluster.kill_replicas(&[primary])
        })?;
        anyhow::ensure!(
            contains_reason(&reasons, &[Suspicion::Unreachable]),
            "{reasons:?}"
        );
        Ok(())
    });
}

#[test]
fn all_replicas_restart_without_loss() {
    run_with_faults(|cluster, _| {
        cluster.kill_replicas(&[0, 1, 2, 3, 4, 5, 6])?;
        cluster.heal()
    });
}

#[test]
fn service_stalls_with_three_replicas_down_and_resumes_by_itself() {
    let report = run_with_faults(|cluster, _| {
        cluster.kill_replicas(&[2, 3, 4])?;
        sleep(Duration::from_secs(2));
        cluster.heal()
    });
    assert!(report.longest_gap_us > 1_000_000, "{report}");
}

#[test]
fn replica_with_a_wiped_disk_rejoins_and_is_needed_for_the_quorum() {
    run_with_faults(|cluster, _| {
        cluster.wipe_disk(4)?;
        cluster.heal()?;
        cluster.wait_until_active()?;
        cluster.kill_replicas(&[5, 6])
    });
}

#[test]
fn lying_primaries_lose_no_request() {
    assert!(run_with_lying_primary(Misbehaviour::Equivocation, &[Suspicion::Equivocation]).0);
    assert!(
        run_with_lying_primary(
            Misbehaviour::Censorship,
            &[Suspicion::Censorship, Suspicion::Delay]
        )
        .0
    );
    assert!(run_with_lying_primary(Misbehaviour::AlteredRequest, &[Suspicion::InvalidProposal]).0);
}

/// Rule F3 tolerates 11 ms plus three round trips, so 20 ms is a fault only while a round trip is under 3 ms.
#[test]
#[ignore = "needs CPUs that no other test uses; .ci/run runs it alone"]
fn primary_that_delays_one_client_by_20_ms_is_replaced() {
    let (is_suspected, report) =
        run_with_lying_primary(Misbehaviour::SelectiveDelay, &[Suspicion::Delay]);
    assert!(is_suspected, "{report}");
}

/// Returns the most bytes that wait for peers' sockets at one of the replicas with these metrics ports.
fn read_unsent_bytes_max(ports: &[u16]) -> u64 {
    let read_gauge = |port: &u16| {
        let (mut socket, mut text) = (
            TcpStream::connect(("127.0.0.1", *port)).unwrap(),
            String::new(),
        );
        socket
            .write_all(b"GET /metrics HTTP/1.0\r\n\r\n")
            .and_then(|()| socket.read_to_string(&mut text))
            .unwrap();
        let value = text
            .lines()
            .find_map(|line| line.strip_prefix("kestrel_queued_bytes{queue=\"peers\"} "));
        value.unwrap().parse::<f64>().unwrap() as u64
    };
    ports.iter().map(read_gauge).max().unwrap()
}

#[test]
#[ignore = "offers 150,000 requests/s for 75 s"]
fn replica_paused_for_a_minute_at_full_load_leaves_the_queues_bounded_and_catches_up() {
    let base_port = find_free_ports(7).unwrap();
    let options = DevelopmentOptions {
        metrics_base_port: Some(base_port),
        ..DevelopmentOptions::default()
    };
    let mut cluster = LocalCluster::start(
        Path::new(PROGRAM),
        Path::new(WORK_DIRECTORY),
        options,
        Vec::new(),
    )
    .unwrap();
    let bench = BenchArguments {
        seconds: 75.0,
        run: RunArguments {
            timeout: 60.0,
            ..RunArguments::default()
        },
        ..BenchArguments::new(cluster.get_path())
    };
    let mut unsent_bytes = 0;
    let pause_replica = |cluster: &mut LocalCluster, control: &Control| {
        cluster.set_paused(6, true);
        for _ in 0..300 {
            sleep(Duration::from_millis(200));
            unsent_bytes = unsent_bytes.max(read_unsent_bytes_max(&Vec::from_iter(
                base_port..base_port + 6,
            )));
        }
        cluster.set_paused(6, false);
        // The quorum now needs the resumed replica.
        cluster.kill_replicas(&[4, 5])?;
        cluster.wait_for_completion(control)
    };
    let report = cluster.run_verified_load(bench, pause_replica).unwrap();
    println!("{report}\nat most {unsent_bytes} unsent bytes");
    assert!(
        report.unanswered == 0 && report.completed > 9_000_000,
        "{report}"
    );
    // A link holds at most 24 MiB. Besides the paused peer, one more can lag without stopping the quorum.
    assert!(
        (1 << 20..50 << 20).contains(&unsent_bytes),
        "{unsent_bytes} unsent bytes"
    );
}

fn run_chaos_with(options: &str) -> Outcome {
    let words = [
        "chaos",
        "--rate",
        "1000",
        "--work-directory",
        WORK_DIRECTORY,
    ];
    let arguments = chaos::Arguments::parse_from(words.into_iter().chain(options.split(' ')));
    run_chaos(Path::new(PROGRAM), &arguments).unwrap()
}

#[test]
fn chaos_run_passes() {
    let outcome = run_chaos_with("--seed 1 --seconds 20");
    assert!(
        outcome.reports[0].completed > 15_000 && outcome.coverage.round_count > 0,
        "{outcome}"
    );
    assert!(outcome.assembled_proposal_count > 0, "{outcome}");
}

#[test]
fn lying_client_is_refused_while_clocks_and_syncs_fail() {
    // The first round of this seed has all four faults and two liars, and begins with the hung sync.
    let faults = "quota-flood,reply-amplification,wrong-clock,hung-sync";
    let outcome = run_chaos_with(&format!(
        "--seed 25 --seconds 15 --resting-orders 2000 --faults {faults}"
    ));
    assert!(
        outcome.reports[0].completed > 12_000 && outcome.coverage.refusal_count > 0,
        "{outcome}"
    );
    assert_eq!(outcome.coverage.fault_counts.len(), 4, "{outcome}");
}

#[test]
fn records_through_a_killed_relay_and_gateway_equal_the_pruned_final_order() {
    // The first round of this seed has all three faults and two liars.
    let faults = "kill-relay,kill-gateway,kill-all";
    let options = "--seed 5 --seconds 20 --resting-orders 2000 --relay --fix-rate 200 --prune";
    let outcome = run_chaos_with(&format!("{options} --faults {faults}"));
    assert!(
        outcome.reports[1].completed > 7500 && outcome.fix_request_count > 3000,
        "{outcome}"
    );
    assert!(
        outcome.prune_count > 0 && outcome.coverage.fault_counts.len() == 3,
        "{outcome}"
    );
}
