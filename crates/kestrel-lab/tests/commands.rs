//! The measuring commands and `verify` through the command line, against real processes.

#[path = "commands/floor.rs"]
mod floor;
#[path = "commands/targets.rs"]
mod targets;
#[path = "commands/workloads.rs"]
mod workloads;

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::time::SystemTime;

use kestrel_config::{ClusterDirectory, DevelopmentOptions};
use kestrel_lab::chaos::cluster::LocalCluster;
use kestrel_lab::verify::{Verifier, VerifyArguments, Violation};
use kestrel_protocol::ids::ClientId;
use serde_json::Value;
use tempfile::TempDir;

const PROGRAM: &str = env!("CARGO_BIN_EXE_kestrel-lab");

const TRACE: &str = "\
time_us,session,action,client_order_id,symbol,side,price,quantity,time_in_force,original_client_order_id
,17,new,1,ACME,sell,10.25,15,gtc,
0,17,replace,2,,,10.25,10,,1
0,17,new,3,ACME,buy,,4,ioc,
0,17,cancel,2,,,,,,2
0,17,cancel,2,,,,,,2
";

fn create_directory() -> TempDir {
    tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

fn start_cluster() -> LocalCluster {
    let options = DevelopmentOptions {
        replica_count: 4,
        ..DevelopmentOptions::default()
    };
    LocalCluster::start(
        Path::new(PROGRAM),
        Path::new(env!("CARGO_TARGET_TMPDIR")),
        options,
        Vec::new(),
    )
    .unwrap()
}

fn spawn_command(directory: &Path, line: &str) -> Child {
    let mut command = Command::new(PROGRAM);
    command
        .args(line.split(' '))
        .current_dir(directory)
        .stdout(Stdio::piped())
        .stderr(Stdio::piped());
    command.spawn().unwrap()
}

/// Returns standard output followed by standard error.
#[track_caller]
fn wait_for_exit(child: Child, expects_success: bool) -> String {
    let Output {
        status,
        stdout,
        stderr,
    } = child.wait_with_output().unwrap();
    let text = String::from_utf8([stdout, stderr].concat()).unwrap();
    assert_eq!(status.success(), expects_success, "{text}");
    text
}

#[track_caller]
fn run_command(directory: &Path, line: &str, expects_success: bool) -> String {
    wait_for_exit(spawn_command(directory, line), expects_success)
}

fn read_file(cluster: &LocalCluster, name: &str) -> String {
    fs::read_to_string(cluster.get_path().join(name)).unwrap()
}

fn read_report(cluster: &LocalCluster, name: &str) -> Value {
    serde_json::from_str(&read_file(cluster, name)).unwrap()
}

#[test]
fn trace_runs_twice_and_an_altered_history_fails() {
    let mut cluster = start_cluster();
    fs::write(cluster.get_path().join("trace.csv"), TRACE).unwrap();
    for name in ["first", "second"] {
        let line =
            format!("bench --dir . --trace trace.csv --history {name}.csv --report {name}.json");
        assert!(
            run_command(cluster.get_path(), &line, true)
                .lines()
                .any(|line| line.starts_with("measuring"))
        );
    }
    let history = read_file(&cluster, "second.csv");
    let results: Vec<_> = history
        .lines()
        .skip(1)
        .filter_map(|line| line.splitn(6, ',').last())
        .collect();
    assert_eq!(
        results,
        [
            "5,accepted,0,15",
            "6,accepted,0,10",
            "7,accepted,4,0",
            "8,accepted,0,0",
            "9,rejected,0,0"
        ]
    );
    let report = read_report(&cluster, "second.json");
    assert_eq!(
        ["sent", "completed", "refused", "unanswered"].map(|name| report[name].as_u64().unwrap()),
        [4, 4, 0, 0]
    );

    cluster.wipe_disk(0).unwrap();
    let verdict = run_command(
        cluster.get_path(),
        "verify --dir . --history first.csv second.csv --wait-seconds 60",
        true,
    );
    assert!(
        verdict.contains("10 completed") && verdict.contains("warning: replica 0"),
        "{verdict}"
    );
    fs::write(
        cluster.get_path().join("altered.csv"),
        history.replace("accepted,4,0", "accepted,3,0"),
    )
    .unwrap();
    assert!(
        run_command(
            cluster.get_path(),
            "verify --dir . --history altered.csv",
            false
        )
        .contains("wrong result (P2): 1")
    );
}

#[test]
fn shards_together_send_the_load_of_one_process() {
    let cluster = start_cluster();
    let load =
        "bench --dir . --rate 500 --seconds 1 --sessions 40 --resting-orders 100 --threads 1";
    run_command(
        cluster.get_path(),
        &format!("{load} --history all.csv --report all.json"),
        true,
    );
    let start_seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 2;
    let shards = [0, 1, 2].map(|index| {
        let shard = format!("--shard-index {index} --shard-count 3 --start-at {start_seconds}");
        spawn_command(
            cluster.get_path(),
            &format!("{load} {shard} --history {index}.khist --report {index}.json"),
        )
    });
    shards
        .into_iter()
        .for_each(|shard| drop(wait_for_exit(shard, true)));
    run_command(
        cluster.get_path(),
        "merge 0.json 1.json 2.json --report merged.json",
        true,
    );
    let (merged, whole) = (
        read_report(&cluster, "merged.json"),
        read_report(&cluster, "all.json"),
    );
    assert!(
        merged["completed"] == whole["sent"] && whole["sent"].as_u64() > Some(400),
        "{merged}\n{whole}"
    );
    assert!(
        run_command(cluster.get_path(), "merge 0.json 2.json", false)
            .contains("only 2 of the 3 shards")
    );
    run_command(
        cluster.get_path(),
        "verify --dir . --history all.csv 0.khist 1.khist 2.khist --wait-seconds 60",
        true,
    );
}

#[test]
fn bench_stops_by_itself_without_a_quorum() {
    let mut cluster = start_cluster();
    cluster.kill_replicas(&[0, 1]).unwrap();
    let output = run_command(
        cluster.get_path(),
        "bench --dir . --sessions 1 --timeout 0.5 --report report.json",
        false,
    );
    assert!(output.contains("while opening the sessions"), "{output}");
    assert_eq!(read_report(&cluster, "report.json")["completed"], 0);
}

#[test]
fn replay_ahead_verifies_an_order_that_no_replica_holds_any_more() {
    let mut cluster = start_cluster();
    fs::write(cluster.get_path().join("trace.csv"), TRACE).unwrap();
    run_command(
        cluster.get_path(),
        "bench --dir . --trace trace.csv --history correct.csv",
        true,
    );
    let altered = read_file(&cluster, "correct.csv").replace("accepted,4,0", "accepted,3,0");
    fs::write(cluster.get_path().join("altered.csv"), altered).unwrap();
    let verifiers = ["correct.csv", "altered.csv"].map(|name| {
        let mut verifier = Verifier::new(&ClusterDirectory::new(cluster.get_path())).unwrap();
        verifier.start_client_log(vec![ClientId(1)]);
        cluster
            .wait_until("the trace is replayed", |_| {
                verifier.replay_ahead(|_| Ok(())).unwrap();
                verifier.get_client_log().unwrap().executions.len() == 5
            })
            .unwrap();
        (
            verifier,
            VerifyArguments::new(cluster.get_path(), vec![cluster.get_path().join(name)]),
        )
    });
    // The replicas restart with empty archives.
    (0..4).for_each(|index| cluster.wipe_disk(index).unwrap());
    cluster.heal().unwrap();
    cluster
        .wait_until("all have started", |cluster| {
            cluster.query_statuses().len() == 4
        })
        .unwrap();
    let [correct, altered] =
        verifiers.map(|(verifier, arguments)| verifier.check_histories(&arguments).unwrap());
    assert!(
        correct.is_valid() && correct.executed_count == 5,
        "{correct}"
    );
    assert_eq!(
        Vec::from_iter(altered.violations.into_keys()),
        [Violation::WrongResult]
    );
}
