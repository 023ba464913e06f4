//! A replica process on its host: signals, core dumps, addresses and containers.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Stdio};

use kestrel_config::{Address, ClusterFile, find_free_ports};
use signal_hook::consts::{SIGABRT, SIGHUP};

use crate::fixture::{
    Fixture, PROGRAM, Process, assert_contains, join_output, send_signal, wait_until,
};

fn set_replica_address(fixture: &Fixture, id: usize, host: &str, port: u16) {
    let path = fixture.get_directory().get_cluster_path();
    let mut file = ClusterFile::read(&path).unwrap();
    file.replicas[id].address = Address::new(host, port).unwrap();
    fs::write(path, file.to_toml().unwrap()).unwrap();
}

/// Returns a command that runs `script` through `launcher`, with the program as `$0`.
fn create_script(fixture: &Fixture, launcher: &str, script: &str) -> Command {
    let mut command = Command::new("env");
    command
        .args(launcher.split_whitespace())
        .args(["sh", "-c", script, PROGRAM])
        .current_dir(fixture.get_root())
        .env("KESTREL_DIR", ".")
        .stdin(Stdio::null());
    command
}

/// Starts replica 0 with `script`, and waits until its threads are running.
fn start_first_replica(fixture: &Fixture, launcher: &str, script: &str) -> Process {
    let mut command = create_script(fixture, launcher, script);
    let process = Process(command.stderr(Stdio::null()).spawn().unwrap());
    wait_until("the replica has started", || {
        let text = fs::read_to_string(fixture.get_path("replica-0/pid"));
        text.is_ok_and(|text| text.trim() == process.0.id().to_string())
    });
    process
}

#[test]
fn sighup_makes_running_peers_dial_a_moved_replica() {
    let mut fixture = Fixture::create_cluster(4).start();
    let process_ids = [1, 2, 3].map(|id| fixture.read_process_id(id));
    let reload_peers = || process_ids.iter().for_each(|id| send_signal(*id, SIGHUP));

    let original = fixture.read_file("cluster.toml");
    let other_cluster = Fixture::create_cluster(4).read_file("cluster.toml");
    for (count, contents) in (1..).zip(["not TOML", &other_cluster]) {
        fs::write(fixture.get_path("cluster.toml"), contents).unwrap();
        send_signal(process_ids[0], SIGHUP);
        wait_until("the file is refused", || {
            fixture
                .read_file("replica-1/test.log")
                .matches("keeping the addresses")
                .count()
                == count
        });
    }
    fs::write(fixture.get_path("cluster.toml"), original).unwrap();

    // Replica 0 dials nobody, so it rejoins only if its peers use the new address.
    fixture.stop_replica(0);
    set_replica_address(&fixture, 0, "127.0.0.1", find_free_ports(1).unwrap());
    fixture.start_replica(0);
    reload_peers();

    fixture.wait_for_all();
    assert_eq!([1, 2, 3].map(|id| fixture.read_process_id(id)), process_ids);
}

#[test]
fn crashed_replica_leaves_no_core_dump() {
    let fixture = Fixture::create_cluster(4);
    let script = "ulimit -c $(ulimit -H -c); exec \"$0\" replica --id 0";
    let mut replica = start_first_replica(&fixture, "", script);

    replica.send_signal(SIGABRT);

    let status = replica.0.wait().unwrap();
    assert_eq!(
        (status.signal(), status.core_dumped()),
        (Some(SIGABRT), false)
    );
}

/// Returns the distinct CPU sets of the threads of `process`.
fn list_cpu_sets(process: &Process) -> BTreeSet<String> {
    let threads = fs::read_dir(format!("/proc/{}/task", process.0.id())).unwrap();
    let statuses =
        threads.filter_map(|thread| fs::read_to_string(thread.unwrap().path().join("status")).ok());
    let find_line = |status: String| {
        status
            .lines()
            .find(|line| line.starts_with("Cpus_allowed_list"))
            .map(str::to_owned)
    };
    statuses.filter_map(find_line).collect()
}

#[test]
#[ignore = "needs user namespaces; .ci/run includes it"]
fn replica_in_a_container_pins_its_threads_only_on_request() {
    let fixture = Fixture::create_cluster(4);
    let launcher = "unshare --map-root-user --net";
    let script = "exec \"$0\" replica --id 0 --listen-address 0.0.0.0:7400";

    let replica = start_first_replica(&fixture, launcher, script);
    assert_eq!(list_cpu_sets(&replica).len(), 1);
    drop(replica);

    // Pinning needs three CPUs.
    if std::thread::available_parallelism().unwrap().get() >= 3 {
        fs::write(
            fixture.get_path("replica-0/replica.toml"),
            "pin_threads = true",
        )
        .unwrap();
        let replica = start_first_replica(&fixture, launcher, script);
        wait_until("threads are pinned", || list_cpu_sets(&replica).len() > 1);
    }
}

#[test]
#[ignore = "needs user namespaces and an IPv6 loopback address; .ci/run includes it"]
fn cluster_runs_on_names_with_only_ipv6_or_with_a_dead_first_address() {
    let fixture = Fixture::create_cluster(4);
    for (id, host) in ["only-ipv6", "two-addresses", "only-ipv6", "only-ipv6"]
        .into_iter()
        .enumerate()
    {
        set_replica_address(&fixture, id, host, 7400 + id as u16);
    }
    let hosts = "::1 only-ipv6\n127.0.0.2 two-addresses\n::1 two-addresses\n";
    fs::write(fixture.get_path("hosts"), hosts).unwrap();
    fs::write(
        fixture.get_path("replica-1/replica.toml"),
        "listen_address = '[::1]:7401'",
    )
    .unwrap();

    let script = "ip link set lo up && mount --bind hosts /etc/hosts || exit 1
        for id in 0 1 2 3; do \"$0\" replica --id $id 2>/dev/null & done
        \"$0\" status --all --wait 30 && \"$0\" order buy ACME 1 --price 5";
    let launcher = "unshare --map-root-user --net --mount --pid --fork";
    let output = create_script(&fixture, launcher, script).output().unwrap();

    assert!(output.status.success(), "{}", join_output(&output));
    assert_contains(&join_output(&output), "4 of 4 replicas are active");
}
