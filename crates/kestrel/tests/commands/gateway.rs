//! `kestrel gateway` on real processes.

mod logons;
mod operation;
mod protections;
mod quickfix;
pub mod socket_trader;
mod upgrade;
mod upgrade_directories;

use std::fs::{self, Permissions};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};
use std::time::SystemTime;

use kestrel_config::find_free_ports;
use kestrel_gateway::message::{Fields, Header};
use kestrel_protocol::ids::Timestamp;

use self::socket_trader::SocketTrader;
use crate::fixture::{Fixture, PROGRAM, Process, assert_contains, join_output, wait_until};

const COMP_IDS: [&str; 2] = ["ALPHA", "BETA"];

fn write_private_file(fixture: &Fixture, name: &str, content: &str) {
    fs::write(fixture.get_path(name), content).unwrap();
    fs::set_permissions(fixture.get_path(name), Permissions::from_mode(0o600)).unwrap();
}

/// Writes the configuration `name` with some of [`COMP_IDS`], whose ids count from 1. Returns its port.
fn write_sessions(fixture: &Fixture, name: &str, settings: &str, comp_ids: &[&str]) -> u16 {
    let port = find_free_ports(1).unwrap();
    let mut config = format!("listen_address = '127.0.0.1:{port}'\n{settings}\n");
    for (id, comp_id) in (1..)
        .zip(COMP_IDS)
        .filter(|(_, comp_id)| comp_ids.contains(comp_id))
    {
        config += &format!("[[session]]\ncomp_id = '{comp_id}'\nid = {id}\npassword = 'secret'\n");
    }
    write_private_file(fixture, name, &config);
    port
}

/// Writes a `gateway.toml` with the sessions `ALPHA` and `BETA`, and returns its port.
pub fn write_config(fixture: &Fixture, settings: &str) -> u16 {
    write_sessions(fixture, "gateway.toml", settings, &COMP_IDS)
}

pub fn start_gateway(fixture: &Fixture, arguments: &str, port: u16) -> Process {
    let mut gateway = fixture.spawn(arguments, "gateway.log");
    wait_until("the gateway listens", || {
        assert!(
            gateway.0.try_wait().unwrap().is_none(),
            "{}",
            fixture.read_file("gateway.log")
        );
        TcpStream::connect(("127.0.0.1", port)).is_ok()
    });
    gateway
}

/// Returns a running cluster, and the port in its `gateway.toml`.
fn start_cluster() -> (Fixture, u16) {
    let fixture = Fixture::create_cluster(4).start();
    let port = write_config(&fixture, "");
    (fixture, port)
}

const SELL: &str = "55=KES|54=2|40=2|44=5|38=10";

#[test]
fn termination_logs_the_traders_out_and_keeps_their_numbers() {
    let (fixture, port) = start_cluster();
    let mut gateway = start_gateway(&fixture, "gateway", port);
    let mut trader = SocketTrader::log_on(port, "ALPHA", 1);
    trader.expect_message("35=A|34=1");
    trader
        .send_message(&format!("D 11=a|{SELL}"))
        .expect_message("150=0|34=2");

    gateway.send_signal(libc::SIGTERM);
    trader.expect_message("35=5|58=The gateway is stopping|34=4");
    trader.send_message("5");
    assert!(gateway.0.wait().unwrap().success());
    assert_contains(&fixture.read_file("gateway.log"), "stopped");

    let _gateway = start_gateway(&fixture, "gateway", port);
    SocketTrader::log_on(port, "ALPHA", trader.get_next_number()).expect_message("35=A|34=5");
}

#[test]
fn gateway_moves_to_a_replacement_key() {
    let (fixture, port) = start_cluster();
    let gateway = start_gateway(&fixture, "gateway", port);
    let mut trader = SocketTrader::log_on(port, "ALPHA", 1);
    trader.expect_message("35=A");
    trader
        .send_message(&format!("D 11=a|{SELL}"))
        .expect_message("150=0");
    drop(gateway);
    fixture.run("order buy KES 4 --price 5 --client 1");

    let port = write_config(&fixture, "client = 2");
    let mut gateway = start_gateway(&fixture, "gateway", port);
    let mut trader = SocketTrader::log_on(port, "ALPHA", trader.get_next_number());
    trader.expect_message("35=A");
    trader.expect_message("150=F|11=a|14=4");
    trader.expect_message("150=4|11=a|14=4");
    trader
        .send_message(&format!("D 11=b|{SELL}"))
        .expect_message("150=0");
    assert_eq!(
        fixture.read_json("order list --client 2 --session 1")[0]["cl_ord_id"],
        "b"
    );

    // A revoked key ends the gateway, and only a named successor reads its last events.
    fixture.run("firm revoke 2 --firm 2 --keep-orders");
    trader.expect_message("35=5");
    assert!(!gateway.0.wait().unwrap().success());
    fixture.run("keys client --id 3000001");
    fixture.run("firm register 3000001 --firm 2");
    let port = write_config(&fixture, "client = 3000001");
    fixture.run("order buy KES 6 --price 5 --client 1");
    fixture.expect_failure("gateway", "kestrel firm revoke 2 --successor 3000001");
    fixture.expect_failure("firm revoke 2 --firm 2 --successor 2", "another client");
    fixture.run("firm revoke 2 --firm 2 --keep-orders --successor 3000001");
    fixture.expect_failure("gateway", "kestrel firm cancel-orders 2");
    fixture.run("firm cancel-orders 2 --firm 2");

    let _gateway = start_gateway(&fixture, "gateway", port);
    let mut trader = SocketTrader::log_on(port, "ALPHA", trader.get_next_number());
    trader.expect_message("35=A");
    trader.expect_message("150=F|11=b|14=6");
    trader.expect_message("150=4|11=b|14=6|151=0");

    let watch = "watch executions --from-start --count 1";
    assert_contains(
        &fixture.run(&format!("{watch} --client 3000001 --predecessor 2")),
        "KES",
    );
    fixture.expect_failure(
        &format!("{watch} --client 1 --predecessor 2"),
        "not the successor",
    );
    fixture.expect_failure(&format!("{watch} --client 2"), "revoked");
}

#[test]
fn running_gateway_reconciles_with_a_cluster_that_has_lost_its_last_batches() {
    let (mut fixture, port) = start_cluster();
    let _gateway = start_gateway(&fixture, "gateway", port);
    let mut trader = SocketTrader::log_on(port, "ALPHA", 1);
    trader.expect_message("35=A");
    trader
        .send_message(&format!("D 11=kept|{SELL}"))
        .expect_message("150=0");

    restart_cluster(&mut fixture, &mut trader, "cp --archive data old-data");
    trader
        .send_message(&format!("D 11=lost|{SELL}"))
        .expect_message("150=0");
    fixture.run("order buy KES 4 --price 5 --client 1");
    trader.expect_message("150=F|11=kept|14=4");

    restart_cluster(&mut fixture, &mut trader, "rm -r data && mv old-data data");
    trader.expect_message("35=B|148=Reported orders and fills may have been lost");
    trader.expect_message("150=I|11=kept|14=0|151=10");
    trader.expect_message("150=3|11=lost");
    fixture.run("order buy KES 1 --price 5 --client 1");
    trader.expect_message("150=F|11=kept|14=1");
}

/// Stops all replicas, runs the shell `script` in the directory of each, and starts them again.
fn restart_cluster(fixture: &mut Fixture, trader: &mut SocketTrader, script: &str) {
    (0..4).for_each(|id| fixture.stop_replica(id));
    trader.expect_notice("35=h|340=1");
    for id in 0..4 {
        let mut command = Command::new("sh");
        command
            .args(["-c", script])
            .current_dir(fixture.get_path(&format!("replica-{id}")));
        assert!(command.status().unwrap().success());
    }
    (0..4).for_each(|id| fixture.start_replica(id));
    trader.expect_notice("35=h|340=2");
}

#[test]
fn idle_connections_shut_out_no_trader() {
    const DESCRIPTOR_LIMIT: usize = 128;
    let fixture = Fixture::create_empty();
    let port = write_config(&fixture, "");
    let script = format!(
        "ulimit -n {DESCRIPTOR_LIMIT}; exec {PROGRAM} gateway --dir . --echo 2>gateway.log"
    );
    let mut command = Command::new("bash");
    command
        .args(["-c", &script])
        .current_dir(fixture.get_root());
    let gateway = Process(command.spawn().unwrap());
    wait_until("the gateway listens", || {
        TcpStream::connect(("127.0.0.1", port)).is_ok()
    });

    let mut alpha = SocketTrader::log_on(port, "ALPHA", 1);
    alpha.expect_message("35=A");
    let connect = |_| TcpStream::connect(("127.0.0.1", port)).unwrap();
    let _idle_sockets: Vec<_> = (0..3 * DESCRIPTOR_LIMIT).map(connect).collect();
    let mut beta = SocketTrader::log_on(port, "BETA", 1);
    beta.expect_message("35=A");
    alpha.send_message("1 112=T").expect_message("35=0|112=T");

    assert!(
        !fixture
            .read_file("gateway.log")
            .contains("Too many open files")
    );
    drop(gateway);

    let format_session =
        |id| format!("[[session]]\ncomp_id = 'T{id}'\nid = {id}\nallow_unauthenticated = true\n");
    let sessions: String = (0..DESCRIPTOR_LIMIT).map(format_session).collect();
    write_private_file(&fixture, "gateway.toml", &sessions);
    assert!(!command.status().unwrap().success());
    assert_contains(&fixture.read_file("gateway.log"), "has 128 sessions");
}

#[test]
fn invalid_logon_is_logged_with_its_tag() {
    let fixture = Fixture::create_empty();
    let port = write_config(&fixture, "");
    let _gateway = start_gateway(&fixture, "gateway --echo", port);
    let mut trader = SocketTrader::connect(port, "ALPHA", 1);
    trader.send_message("A 98=0|108=30|554=secret|5001=X");
    wait_until("the refusal is logged", || {
        fixture
            .read_file("gateway.log")
            .contains("tag 5001 of the Logon of ALPHA")
    });
}

#[test]
#[ignore = "needs openssl"]
fn tls_logon_is_accepted_and_plaintext_is_not() {
    let fixture = Fixture::create_empty();
    let create_openssl = |arguments: &str| {
        let mut command = Command::new("openssl");
        command
            .args(arguments.split(' '))
            .current_dir(fixture.get_root())
            .stderr(Stdio::null());
        command
    };
    let request = "req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -keyout key.pem -out certificate.pem";
    assert!(create_openssl(request).status().unwrap().success());
    let port = write_config(
        &fixture,
        "[tls]\ncertificate = 'certificate.pem'\nprivate_key = 'key.pem'",
    );
    let _gateway = start_gateway(&fixture, "gateway --echo", port);
    let time = Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64);
    let header = Header {
        message_type: b'A',
        number: 1,
        sender: "ALPHA",
        target: "KESTREL",
        time,
        original_time: None,
    };
    let mut input = Vec::new();
    header.write_message(
        &Fields::default()
            .add_value(98, 0)
            .add_value(108, 30)
            .add_value(554, "secret")
            .0,
        &mut input,
    );
    Header {
        message_type: b'5',
        number: 2,
        ..header
    }
    .write_message(&[], &mut input);

    let (mut socket, mut answer) = (TcpStream::connect(("127.0.0.1", port)).unwrap(), Vec::new());
    _ = socket
        .write_all(&input)
        .and_then(|()| socket.read_to_end(&mut answer));
    assert!(!answer.starts_with(b"8=FIX"));
    fs::write(fixture.get_path("input"), input).unwrap();
    let mut client = create_openssl(&format!(
        "s_client -quiet -verify_return_error -CAfile certificate.pem -connect 127.0.0.1:{port}"
    ));
    let output = join_output(
        &client
            .stdin(fs::File::open(fixture.get_path("input")).unwrap())
            .output()
            .unwrap(),
    );
    assert_contains(&output, "\x0135=A\x01");
    assert_contains(&output, "\x0135=5\x01");
}

#[test]
fn unsafe_configuration_is_refused() {
    let fixture = Fixture::create_empty();
    let session = "[[session]]\ncomp_id = 'A'\nid = 1\n";
    for (config, expected) in [
        (session.to_owned(), "needs a password"),
        (
            format!("listen_address = '0.0.0.0:9878'\n{session}"),
            "needs [tls]",
        ),
        (
            format!("{session}password = 'p'\n{session}"),
            "repeats the comp_id",
        ),
        (
            format!("takeover_seconds = 1\n{session}"),
            "takeover_seconds is 1",
        ),
        (
            format!("{session}password = 'p'\nschedule.time_zone = 'UTC+9'"),
            "UTC+9 means UTC-09",
        ),
    ] {
        fs::write(fixture.get_path("gateway.toml"), config).unwrap();
        fixture.expect_failure("gateway", expected);
    }

    write_config(&fixture, "");
    fs::set_permissions(
        fixture.get_path("gateway.toml"),
        Permissions::from_mode(0o644),
    )
    .unwrap();
    fixture.expect_failure("gateway", "mode 0644");
}
