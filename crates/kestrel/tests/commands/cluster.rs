//! `demo`, `cluster init`, `cluster up`, `replica` and `status`.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use crate::fixture::{
    Fixture, Process, assert_contains, is_running, join_output, send_signal, wait_until,
};

fn start_cluster_up(fixture: &Fixture, replica_count: u16) -> (Process, Vec<u32>) {
    let supervisor = fixture.spawn("cluster up", "up.log");
    fixture.wait_for_all();
    (
        supervisor,
        (0..replica_count)
            .map(|id| fixture.read_process_id(id))
            .collect(),
    )
}

#[test]
fn demo_completes_every_phase_and_cleans_up() {
    let fixture = Fixture::create_empty();
    let output = fixture
        .create_command("demo")
        .env("TMPDIR", fixture.get_root())
        .output()
        .unwrap();
    let text = join_output(&output);
    assert!(output.status.success(), "{text}");
    for expected in [
        "all seven healthy",
        "backup killed",
        "primary killed",
        "All 3,002 orders completed",
    ] {
        assert_contains(&text, expected);
    }
    assert_eq!(fs::read_dir(fixture.get_root()).unwrap().count(), 0);
}

#[test]
fn interrupted_demo_stops_its_replicas_and_cleans_up() {
    let fixture = Fixture::create_empty();
    let mut command = fixture.create_command("demo");
    let mut demo = Process(
        command
            .env("TMPDIR", fixture.get_root())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .unwrap(),
    );
    let read_process_id = || -> Option<u32> {
        let root = fs::read_dir(fixture.get_root())
            .unwrap()
            .next()?
            .ok()?
            .path();
        fs::read_to_string(root.join("replica-3/pid"))
            .ok()?
            .trim()
            .parse()
            .ok()
    };
    wait_until("replica 3 runs", || read_process_id().is_some());
    let process_id = read_process_id().unwrap();
    demo.send_signal(libc::SIGINT);
    assert_eq!(demo.0.wait().unwrap().code(), Some(1));
    assert!(!is_running(process_id));
    assert_eq!(fs::read_dir(fixture.get_root()).unwrap().count(), 0);
}

#[test]
fn init_writes_private_keys_and_refuses_to_overwrite() {
    let fixture = Fixture::create_cluster(4);
    let original = fixture.read_file("cluster.toml");
    fixture.expect_failure("cluster init", "already exists");
    assert_eq!(fixture.read_file("cluster.toml"), original);
    for name in [
        "replica-3/replica.key",
        "firms/firm-3.key",
        "clients/client-2.key",
    ] {
        assert_eq!(
            fixture
                .get_path(name)
                .metadata()
                .unwrap()
                .permissions()
                .mode()
                & 0o777,
            0o600
        );
        assert!(!original.contains(fixture.read_file(name).trim().rsplit(':').next().unwrap()));
    }
    fs::set_permissions(
        fixture.get_path("replica-0/replica.key"),
        fs::Permissions::from_mode(0o644),
    )
    .unwrap();
    fixture.expect_failure("replica --id 0", "chmod 600");
}

#[test]
fn invalid_arguments_name_their_cause() {
    let fixture = Fixture::create_empty();
    for (arguments, expected) in [
        ("status", "kestrel cluster init"),
        ("cluster init --replicas 6", "3f + 1"),
        ("cluster init --base-port 65533", "base port 65533"),
        (
            "cluster init --hosts a,,b",
            "neither a host name nor an IP address",
        ),
        ("order buy ACME 10", "--price"),
        ("order buy ACME 10 --price 1.00001", "up to 4 places"),
        (
            "order buy TOOLONGNAME 10 --market",
            "1 to 8 printable ASCII characters",
        ),
        ("order list --timeout nan", "expected seconds"),
        ("audit export --replica 0", "--orders"),
    ] {
        fixture.expect_failure(arguments, expected);
    }
    assert_eq!(fs::read_dir(fixture.get_root()).unwrap().count(), 0);
    let fixture = Fixture::create_cluster(4);
    fixture.expect_failure("replica --id 4", "replicas 0 to 3");
    fixture.expect_failure("status", "no replica answers");
    fixture.expect_failure("order list --client 9", "client-9.key");
    fixture.expect_failure("order list --timeout 0.2", "0 of 4 replicas are active");
}

#[test]
fn up_reports_status_restarts_nothing_and_stops_on_sigterm() {
    let fixture = Fixture::create_cluster(7);
    let (mut supervisor, process_ids) = start_cluster_up(&fixture, 7);
    let status = fixture.read_json("status");
    let primary = status["primary"].as_u64().unwrap() as usize;
    assert_eq!(status["replicas"].as_array().unwrap().len(), 7);
    assert_eq!(status["replicas"][primary]["role"], "primary");

    fixture.expect_failure("replica --id 0", "replica 0");
    fixture.expect_failure("cluster up", "no quorum is possible");
    assert_eq!(fixture.read_process_id(0), process_ids[0]);

    for id in [0, 1] {
        send_signal(process_ids[id], libc::SIGKILL);
    }
    wait_until("the exits are reported", || {
        fixture.read_file("up.log").matches("SIGKILL").count() == 2
    });
    fixture.run("status --wait 90");
    assert_eq!(
        fixture.read_json("status")["replicas"][0]["state"],
        "unreachable"
    );
    send_signal(process_ids[2], libc::SIGSTOP);
    fixture.expect_failure("status", "no quorum");

    supervisor.send_signal(libc::SIGTERM);
    assert!(supervisor.0.wait().unwrap().success());
    assert!(!process_ids.into_iter().any(is_running));
}

#[test]
fn replicas_die_with_a_killed_supervisor() {
    let fixture = Fixture::create_cluster(4);
    let (supervisor, process_ids) = start_cluster_up(&fixture, 4);
    supervisor.send_signal(libc::SIGKILL);
    wait_until("no replica runs", || {
        !process_ids.iter().copied().any(is_running)
    });
}

#[test]
fn up_fails_if_the_ports_are_in_use() {
    let fixture = Fixture::create_cluster(4);
    let _listeners: Vec<_> = fixture
        .load_config()
        .replica_addresses
        .iter()
        .map(TcpListener::bind)
        .collect();
    fixture.expect_failure("cluster up", "Address already in use");
}

#[test]
fn closed_pipe_is_neither_a_panic_nor_a_false_success() {
    let fixture = Fixture::create_cluster(4);
    for (arguments, expected_code) in [
        ("cluster digest", 0),
        ("audit export --replica 0 --orders -", 0),
        ("status", 1),
    ] {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let status = fixture
            .create_command(arguments)
            .stdout(writer.try_clone().unwrap())
            .stderr(writer)
            .status();
        assert_eq!(
            status.unwrap().code(),
            Some(expected_code),
            "kestrel {arguments}"
        );
    }
}
