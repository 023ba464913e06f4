//! Freezes every stored format with the files of a small cluster: `cluster.toml`, keys, data directories with their
//! event streams and evidence, a gateway's state, exports and a receipt.
//!
//! After a deliberate change, raise the format's version and run this test with `KESTREL_UPDATE_GOLDEN=1`.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::sync::Arc;
use std::time::SystemTime;

use kestrel_config::{Address, ClusterFile, find_free_ports};
use kestrel_gateway::message::Header;
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::ids::{ReplicaId, Timestamp, View};
use kestrel_protocol::message::consensus::{Equivocation, ProposalHeader};
use kestrel_protocol::signed::Signed;
use kestrel_storage::{RealDisk, StorageOptions, Store};

use crate::audit::trade_past_checkpoint;
use crate::fixture::{Fixture, Process, TIMEOUT, assert_contains, join_output};
use crate::gateway::{start_gateway, write_config};

/// Most of its content is the zeros of prepared log segments. Its private keys protect nothing else.
const SAMPLE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/sample-cluster.tar.gz");
const EXPORT_ARGUMENTS: &str =
    "--log log --orders orders.csv --trades trades.csv --evidence evidence";

fn run_tar(fixture: &Fixture, arguments: &[&str]) {
    let mut command = Command::new("tar");
    command
        .args(["--gzip", "--file", SAMPLE_PATH])
        .args(arguments)
        .current_dir(fixture.get_root());
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", join_output(&output));
}

/// Sends the FIX message `number` of the session `ALPHA`, and reads until the answers contain `expected`.
fn exchange_messages(
    socket: &mut TcpStream,
    (message_type, number): (u8, u64),
    fields: &str,
    expected: &str,
) {
    let time = Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64);
    let header = Header {
        message_type,
        number,
        sender: "ALPHA",
        target: "KESTREL",
        time,
        original_time: None,
    };
    let (mut message, mut answers) = (Vec::new(), String::new());
    header.write_message(fields.replace('|', "\x01").as_bytes(), &mut message);
    socket.write_all(&message).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    while !answers.contains(expected) {
        let mut buffer = [0; 4096];
        let length = socket.read(&mut buffer).unwrap_or(0);
        assert!(length > 0, "expected {expected:?} in {answers}");
        answers += &String::from_utf8_lossy(&buffer[..length]).replace('\x01', "|");
    }
}

/// Starts the gateway, logs on with the message `number`, and reads until the answers contain `expected`.
fn log_on(fixture: &Fixture, number: u64, expected: &str) -> (Process, TcpStream) {
    let port = write_config(fixture, "");
    let gateway = start_gateway(fixture, "gateway", port);
    let mut socket = TcpStream::connect(("127.0.0.1", port)).unwrap();
    exchange_messages(
        &mut socket,
        (b'A', number),
        "98=0|108=300|554=secret|",
        expected,
    );
    (gateway, socket)
}

fn store_evidence(fixture: &Fixture) {
    let (directory, config, primary) =
        (fixture.get_directory(), fixture.load_config(), ReplicaId(1));
    let key = directory.load_replica_key(&config, primary).unwrap();
    let [first, second] = [1, 2].map(|byte| {
        let header = ProposalHeader {
            view: View(1),
            parent: config.cluster.get_genesis_point(),
            batch_digest: Digest([byte; 32]),
        };
        Signed::sign(header, &config.cluster, primary, &key)
    });
    let disk = Arc::new(RealDisk::new(directory.get_data_directory(ReplicaId(0))));
    let store = Store::new(
        disk,
        config.cluster,
        ReplicaId(0),
        StorageOptions::default(),
    );
    store
        .write_evidence(&Equivocation { first, second })
        .unwrap();
}

fn write_sample() {
    let mut fixture = Fixture::create_cluster_with_checkpoints().start();
    let (gateway, mut socket) = log_on(&fixture, 1, "|35=A|");
    let order = "11=sample|55=KES|54=2|60=20270101-00:00:00|38=10|40=2|44=7|";
    exchange_messages(&mut socket, (b'D', 2), order, "|150=0|");
    drop(gateway);
    // A restart moves the order from the gateway's journal into its snapshot.
    drop(log_on(&fixture, 3, "|35=A|"));
    fixture.run("order buy KES 4 --price 7 --client 2 --receipt receipt");
    let executed_sequence = fixture.read_json("status")["replicas"][0]["executed_sequence"]
        .as_u64()
        .unwrap();
    trade_past_checkpoint(&fixture, executed_sequence);
    fixture.run("audit export --replica 0 --log /dev/null");
    (0..4).for_each(|id| fixture.stop_replica(id));
    store_evidence(&fixture);
    fixture.run(&format!("audit export --replica 0 {EXPORT_ARGUMENTS}"));
    run_tar(
        &fixture,
        &[
            "--create",
            "--sort=name",
            "--owner=0",
            "--group=0",
            "--exclude=*.log",
            ".",
        ],
    );
}

/// Returns the sample cluster, stopped and with free ports.
fn extract_sample() -> Fixture {
    let fixture = Fixture::create_empty();
    run_tar(&fixture, &["--extract", "--no-same-owner"]);
    let path = fixture.get_directory().get_cluster_path();
    let (mut file, base_port) = (
        ClusterFile::read(&path).unwrap(),
        find_free_ports(4).unwrap(),
    );
    file.replicas.iter_mut().for_each(|replica| {
        replica.address = Address::new("127.0.0.1", base_port + replica.id.0).unwrap()
    });
    fs::write(path, file.to_toml().unwrap()).unwrap();
    fixture
}

#[test]
fn sample_cluster_verifies_restarts_and_trades() {
    if std::env::var_os("KESTREL_UPDATE_GOLDEN").is_some() {
        write_sample();
    }
    let fixture = extract_sample();
    let report = fixture.run(&format!(
        "audit verify {EXPORT_ARGUMENTS} --receipt receipt"
    ));
    assert_contains(&report, "(buy 4 KES at 7.0000, gtc) accepted: filled 4");
    assert_contains(&report, "Replica 1 equivocated");
    let stored_headers = ["orders.csv", "trades.csv"].map(|name| {
        (
            name,
            fixture.read_file(name).lines().next().unwrap().to_owned(),
        )
    });
    // A CSV file has gained columns after the stored ones.
    let read_exports = || {
        let files = ["log", "evidence"].map(|name| fs::read(fixture.get_path(name)).unwrap());
        let tables = stored_headers
            .each_ref()
            .map(|(name, header)| fixture.read_columns(name, header));
        (files, tables)
    };
    let stored_exports = read_exports();
    fixture.run(&format!("audit export --replica 0 {EXPORT_ARGUMENTS}"));
    assert!(
        read_exports() == stored_exports,
        "the data directory no longer gives the stored exports"
    );
    for id in 0..4 {
        assert_eq!(
            fixture.read_json(&format!("data inspect --replica {id}"))["is_fenced"],
            false
        );
    }

    // A checkpoint covers the first trade, so only the event files hold it.
    let fixture = fixture.start();
    assert_contains(
        &fixture.run("watch trades --from-start --count 1"),
        "\"KES\"",
    );
    assert_contains(
        &fixture.run("order buy KES 9 --price 7 --client 2"),
        "filled 6, open 3",
    );

    // The gateway continues its sequence numbers, and reports both fills of the order that it had stored.
    let (_gateway, mut socket) = log_on(&fixture, 4, "|14=10|");
    exchange_messages(&mut socket, (b'2', 5), "7=2|16=2|", "|11=sample|");
}
