//! Reloads, readiness and metrics of the gateway and the relay.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::process::{Command, Stdio};
use std::time::Duration;

use kestrel_config::find_free_ports;

use super::socket_trader::SocketTrader;
use super::{COMP_IDS, SELL, start_cluster, start_gateway, write_private_file, write_sessions};
use crate::fixture::{Fixture, Process, assert_contains, wait_until};

/// Returns an empty response while nothing listens on `port`.
fn send_http_request(port: u16, path: &str) -> String {
    let mut response = String::new();
    if let Ok(mut socket) = TcpStream::connect(("127.0.0.1", port)) {
        write!(socket, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
        socket.read_to_string(&mut response).unwrap();
    }
    response
}

fn wait_for_response(port: u16, path: &str, status: u16, expected: &str) {
    wait_until(&format!("{path} has {expected}"), || {
        let response = send_http_request(port, path);
        response.starts_with(&format!("HTTP/1.0 {status}")) && response.contains(expected)
    });
}

#[test]
fn hangup_reloads_the_sessions_and_an_invalid_file_changes_nothing() {
    let fixture = Fixture::create_cluster(4).start();
    let port = write_sessions(&fixture, "gateway.toml", "", &["ALPHA"]);
    let gateway = start_gateway(&fixture, "gateway", port);
    let mut alpha = SocketTrader::log_on(port, "ALPHA", 1);
    alpha.expect_message("35=A");
    let wait_for_log = |expected: &str| {
        wait_until(expected, || {
            fixture.read_file("gateway.log").contains(expected)
        });
    };

    write_private_file(&fixture, "gateway.toml", "[[session]]");
    gateway.send_signal(libc::SIGHUP);
    wait_for_log("cannot reload the sessions");

    write_sessions(&fixture, "gateway.toml", "", &COMP_IDS);
    gateway.send_signal(libc::SIGHUP);
    wait_for_log("need a restart");
    let mut beta = SocketTrader::log_on(port, "BETA", 1);
    beta.expect_message("35=A");
    for trader in [&mut alpha, &mut beta] {
        trader
            .send_message(&format!("D 11=a|{SELL}"))
            .expect_message("150=0");
        trader.assert_consecutive_numbers();
    }

    write_sessions(&fixture, "gateway.toml", "", &["BETA"]);
    gateway.send_signal(libc::SIGHUP);
    alpha.expect_message("35=5|58=The session has been removed or reconfigured");
    beta.send_message(&format!("D 11=b|{SELL}"))
        .expect_message("150=0");
}

#[test]
fn termination_releases_the_lease_although_a_trader_does_not_read() {
    let (fixture, port) = start_cluster();
    let mut gateway = start_gateway(&fixture, "gateway", port);
    let [mut alpha, mut beta] = COMP_IDS.map(|comp_id| SocketTrader::log_on(port, comp_id, 1));
    alpha.expect_message("35=A");
    beta.expect_message("35=A");
    // The Heartbeats exceed the socket's buffers.
    let request = format!("1 112={}", "x".repeat(15_000));
    (0..1000).for_each(|_| _ = beta.send_message(&request));

    gateway.send_signal(libc::SIGTERM);
    alpha.expect_message("35=5");
    assert!(gateway.0.wait().unwrap().success());
    let port = write_sessions(
        &fixture,
        "gateway.toml",
        "state_directory = 'standby'\ntakeover_seconds = 600",
        &COMP_IDS,
    );
    let _standby = start_gateway(&fixture, "gateway", port);
    SocketTrader::log_on(port, "ALPHA", 1).expect_message("35=A");
}

#[test]
fn hangup_does_not_end_a_gateway_whose_start_waits_for_a_quorum() {
    let (mut fixture, port) = start_cluster();
    let gateway = start_gateway(&fixture, "gateway", port);
    SocketTrader::log_on(port, "ALPHA", 1).expect_message("35=A");
    drop(gateway);

    (2..4).for_each(|id| fixture.stop_replica(id));
    let port = write_sessions(&fixture, "gateway.toml", "client = 2", &COMP_IDS);
    let gateway = start_gateway(&fixture, "gateway", port);
    gateway.send_signal(libc::SIGHUP);
    (2..4).for_each(|id| fixture.start_replica(id));
    SocketTrader::log_on(port, "ALPHA", 2).expect_message("35=A");
}

#[test]
fn readiness_follows_the_lease_and_the_quorum() {
    let mut fixture = Fixture::create_cluster(4).start();
    let start_monitored = |name: &str| {
        let metrics_port = find_free_ports(1).unwrap();
        let settings =
            format!("state_directory = '{name}'\nmetrics_address = '127.0.0.1:{metrics_port}'");
        let port = write_sessions(&fixture, &format!("{name}.toml"), &settings, &COMP_IDS);
        let gateway = start_gateway(&fixture, &format!("gateway --config {name}.toml"), port);
        (gateway, port, metrics_port)
    };

    let (first, port, first_metrics_port) = start_monitored("first");
    wait_for_response(first_metrics_port, "/ready", 200, "ready");
    let mut trader = SocketTrader::log_on(port, "ALPHA", 1);
    trader.expect_message("35=A");
    let expected = "kestrel_gateway_logged_on_sessions 1";
    wait_for_response(first_metrics_port, "/metrics", 200, expected);

    let (_second, _, metrics_port) = start_monitored("second");
    wait_for_response(metrics_port, "/ready", 503, "standby");
    drop(first);
    wait_for_response(metrics_port, "/ready", 200, "ready");

    (2..4).for_each(|id| fixture.stop_replica(id));
    wait_for_response(metrics_port, "/ready", 503, "no_quorum");
    let metrics = send_http_request(metrics_port, "/metrics");
    assert_contains(&metrics, "kestrel_gateway_state{state=\"no_quorum\"} 1");
}

#[test]
fn relay_is_ready_while_it_reaches_a_quorum() {
    let mut fixture = Fixture::create_cluster(4).start();
    let port = find_free_ports(2).unwrap();
    let metrics_port = port + 1;
    let arguments = format!(
        "relay --listen-address 127.0.0.1:{port} --metrics-address 127.0.0.1:{metrics_port}"
    );
    let _relay = fixture.spawn(&arguments, "relay.log");
    wait_for_response(
        metrics_port,
        "/metrics",
        200,
        "kestrel_relay_connected_replicas 4",
    );
    wait_for_response(metrics_port, "/ready", 200, "ready");

    (2..4).for_each(|id| fixture.stop_replica(id));
    wait_for_response(metrics_port, "/ready", 503, "connected to 2 replicas");
    wait_for_response(metrics_port, "/metrics", 200, "kestrel_relay_quorum_size 3");
}

fn log_on(port: u16, comp_id: &'static str, number: u64) -> SocketTrader {
    let mut trader = SocketTrader::log_on(port, comp_id, number);
    trader.expect_message("35=A");
    trader
}

#[test]
fn gateway_whose_standard_error_is_full_serves_its_traders() {
    let (fixture, port) = start_cluster();
    let (_reader, mut writer) = std::io::pipe().unwrap();
    // SAFETY: `F_GETPIPE_SZ` takes no pointer.
    let capacity = unsafe { libc::fcntl(writer.as_raw_fd(), libc::F_GETPIPE_SZ) };
    writer.write_all(&vec![0; capacity as usize]).unwrap();
    let mut command = fixture.create_command("gateway");
    let _gateway = Process(command.stderr(writer).spawn().unwrap());
    // The end of this connection is logged by the network thread.
    wait_until("the gateway listens", || {
        TcpStream::connect(("127.0.0.1", port)).is_ok()
    });

    log_on(port, "ALPHA", 1)
        .send_message(&format!("D 11=a|{SELL}"))
        .expect_message("150=0");
}

#[test]
fn backlog_of_other_sessions_does_not_cancel_the_orders_of_an_idle_trader() {
    const TRADER_COUNT: usize = 100;
    const ORDER_COUNT: usize = 128;

    let (fixture, port) = start_cluster();
    let comp_ids = Vec::from_iter((0..TRADER_COUNT).map(|index| &*format!("T{index}").leak()));
    let mut config = fixture.read_file("gateway.toml");
    config = config.replacen("password", "cancel_on_disconnect = true\npassword", 1);
    for (id, comp_id) in (10..).zip(&comp_ids) {
        config += &format!("[[session]]\ncomp_id = '{comp_id}'\nid = {id}\npassword = 'secret'\n");
    }
    write_private_file(&fixture, "gateway.toml", &config);
    let _gateway = start_gateway(&fixture, "gateway", port);
    let mut idle_trader = log_on(port, "ALPHA", 1);
    let mut traders = Vec::from_iter(comp_ids.iter().map(|comp_id| log_on(port, comp_id, 1)));
    idle_trader
        .send_message(&format!("D 11=a|{SELL}|59=1"))
        .expect_message("150=0");

    // At this rate the backlog lasts for about twice the 7 s of a session's lease.
    fixture.run("firm set-quotas 0 log_bytes_per_second=32768 --firm 0");
    for index in 0..ORDER_COUNT {
        for trader in &mut traders {
            trader.send_message(&format!("D 11={index}|{SELL}|59=1"));
        }
    }
    for _ in 0..ORDER_COUNT {
        for trader in &mut traders {
            trader.expect_message("150=0");
        }
    }
    idle_trader
        .send_message("F 11=cancel|41=a|55=KES|54=2")
        .expect_message("150=4|11=cancel");
}

/// Blocks the writes of the process while the file `is-frozen` exists in its working directory.
const FROZEN_DISK_SOURCE: &str = r#"
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite64(int descriptor, const void *bytes, size_t length, off64_t offset) {
    while (access("is-frozen", F_OK) == 0) usleep(10000);
    return syscall(SYS_pwrite64, descriptor, bytes, length, offset);
}
"#;

#[test]
fn trader_is_logged_out_while_a_write_hangs_and_logs_on_after_it() {
    let (fixture, port) = start_cluster();
    write_private_file(&fixture, "frozen.c", FROZEN_DISK_SOURCE);
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "frozen.c", "-o", "frozen.so"]);
    assert!(
        compiler
            .current_dir(fixture.get_root())
            .status()
            .unwrap()
            .success()
    );
    let mut command = fixture.create_command("gateway");
    command.env("LD_PRELOAD", fixture.get_path("frozen.so"));
    let _gateway = Process(command.stderr(Stdio::null()).spawn().unwrap());
    wait_until("the gateway listens", || {
        TcpStream::connect(("127.0.0.1", port)).is_ok()
    });
    let mut trader = log_on(port, "ALPHA", 1);
    trader
        .send_message(&format!("D 11=a|{SELL}"))
        .expect_message("150=0");

    write_private_file(&fixture, "is-frozen", "");
    trader.expect_message("35=5|34=3|58=The gateway's disk does not respond");
    std::fs::remove_file(fixture.get_path("is-frozen")).unwrap();
    let mut answer = Vec::new();
    // The gateway closes new connections until its next check of the write.
    wait_until("the gateway accepts a connection", || {
        let mut socket = TcpStream::connect(("127.0.0.1", port)).unwrap();
        socket
            .set_read_timeout(Some(Duration::from_secs(1)))
            .unwrap();
        socket
            .read_to_end(&mut answer)
            .is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    });
    let logon = SocketTrader::log_on(port, "ALPHA", trader.get_next_number()).read_answer();
    assert_contains(&logon, "|35=A|");
    assert!(!logon.contains("|34=3|"), "{logon}");
}
