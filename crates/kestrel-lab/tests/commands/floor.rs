//! `floor` in one process and as separate processes.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Child;
use std::time::SystemTime;

use kestrel_config::find_free_ports;
use kestrel_lab::bench::Report;

use super::{create_directory, run_command, spawn_command, wait_for_exit};

const LOAD: &str = "--rate 2000 --seconds 0.5 --warmup-ms 50 --trace-one-in 1 --threads 2 --relay-interval-us 2000";
const DIRECT_STAGES: [&str; 4] = ["client_queue", "network", "sync_wait", "sync"];

/// Checks the counts of a run of [`LOAD`], and that the stages of its median request add up to its latency.
#[track_caller]
fn check_report(path: &Path, expected_stages: &[&str]) -> Report {
    let report = Report::read(path).unwrap();
    assert!((800..1200).contains(&report.sent), "{report}");
    assert_eq!(report.completed, report.sent);

    let stages = report.stages.as_ref().unwrap();
    let table = stages.format_table(None);
    let ratio = stages.p50.get_total_us() as f64 / report.latency_us.p50 as f64;
    assert!((0.8..1.2).contains(&ratio), "{report}\n{table}");
    let measured = stages
        .p50
        .stages_us
        .iter()
        .filter(|(_, duration_us)| *duration_us > 0);
    let mut measured = BTreeSet::from_iter(measured.map(|(name, _)| name.as_str()));
    measured.remove("batch_wait");
    assert_eq!(
        measured,
        expected_stages.iter().copied().collect(),
        "{table}"
    );
    report
}

fn list_relayed_stages() -> Vec<&'static str> {
    [&DIRECT_STAGES[..], &["relay_network", "relay_forward"]].concat()
}

#[test]
fn stages_add_up_directly_and_through_relays() {
    let directory = create_directory();
    let path = directory.path();
    let floor = format!("floor --log-mib 1 --clients 8 {LOAD}");
    run_command(path, &format!("{floor} --report direct.json"), true);
    check_report(&path.join("direct.json"), &DIRECT_STAGES);

    let line = format!(
        "{floor} --relay-count 2 --batch-interval-us 10000 --report relayed.json \
         --floor direct.json"
    );
    let output = run_command(path, &line, true);
    let report = check_report(&path.join("relayed.json"), &list_relayed_stages());
    assert!(
        report.stages.unwrap().p50.get_stage_us("batch_wait") > 0,
        "{output}"
    );
    assert!(
        output.contains("p50 us    floor   p99 us    floor"),
        "{output}"
    );
    assert_eq!(std::fs::read_dir(path).unwrap().count(), 2);
}

/// Four replicas and a relay. Dropping it kills them.
struct Servers {
    children: Vec<Child>,
    replicas: String,
    relay: String,
}

impl Servers {
    fn start(path: &Path, seconds: f64) -> Self {
        let base_port = find_free_ports(5).unwrap();
        let addresses =
            Vec::from_iter((base_port..base_port + 5).map(|port| format!("127.0.0.1:{port}")));
        let replicas = addresses[..4].join(",");
        let relay = addresses[4].clone();
        let roles = (0..4).map(|id| format!("replica --id {id} --log-mib 1"));
        let spawn_server = |role| {
            let line = format!("floor {role} --replica-addresses {replicas} --seconds {seconds}");
            spawn_command(path, &line)
        };
        let roles = roles.chain([format!("relay --listen-address {relay}")]);
        Self {
            children: roles.map(spawn_server).collect(),
            replicas,
            relay,
        }
    }

    fn send_signal(&self, index: usize, signal: libc::c_int) {
        // SAFETY: the call takes only integers. The child has not been reaped, so the id is still its own.
        let result = unsafe { libc::kill(self.children[index].id() as i32, signal) };
        assert_eq!(result, 0);
    }
}

impl Drop for Servers {
    fn drop(&mut self) {
        for child in &mut self.children {
            child.kill().and_then(|()| child.wait()).unwrap();
        }
    }
}

#[test]
fn servers_serve_consecutive_runs_and_shards_merge() {
    let directory = create_directory();
    let path = directory.path();
    let servers = Servers::start(path, 120.0);
    let client = format!("floor client --clients 6 {LOAD}");
    let line = format!(
        "{client} --replica-addresses {} --report direct.json",
        servers.replicas
    );
    run_command(path, &line, true);
    check_report(&path.join("direct.json"), &DIRECT_STAGES);

    let start_seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64() + 1.0;
    let shards = [0, 1].map(|index| {
        let shard = format!("--shard-index {index} --shard-count 2 --start-at {start_seconds}");
        let line = format!(
            "{client} --relays {} {shard} --report {index}.json",
            servers.relay
        );
        spawn_command(path, &line)
    });
    for shard in shards {
        wait_for_exit(shard, true);
    }
    let output = run_command(
        path,
        "merge 0.json 1.json --report all.json --floor direct.json",
        true,
    );
    let merged = check_report(&path.join("all.json"), &list_relayed_stages());
    assert!(
        merged.median_shard_gap_us.is_some() && output.contains("ratio:"),
        "{output}"
    );
}

#[test]
fn paused_replica_stalls_all_replies_but_not_the_quorum() {
    let directory = create_directory();
    let path = directory.path();
    let servers = Servers::start(path, 120.0);
    let client = format!(
        "floor client --relays {} {LOAD} --report report.json",
        servers.relay
    );
    run_command(path, &client, true);

    servers.send_signal(3, libc::SIGSTOP);
    run_command(path, &format!("{client} --replies quorum"), true);
    check_report(&path.join("report.json"), &list_relayed_stages());
    run_command(path, &format!("{client} --replies all --timeout 0.3"), true);
    let report = Report::read(&path.join("report.json")).unwrap();
    assert!(
        report.sent > 0 && report.unanswered == report.sent,
        "{report}"
    );
}

#[test]
fn servers_end_by_themselves_and_a_client_then_fails() {
    let directory = create_directory();
    let mut servers = Servers::start(directory.path(), 2.0);
    for child in std::mem::take(&mut servers.children) {
        wait_for_exit(child, true);
    }
    let line = format!("floor client --relays {} --timeout 0.1", servers.relay);
    let output = run_command(directory.path(), &line, false);
    assert!(
        output.contains(&format!("cannot connect to {}", servers.relay)),
        "{output}"
    );
}
