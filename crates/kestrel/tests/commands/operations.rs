//! Rolling restarts, backup and restore, inspection, and recovery from more than `f` lost disks.

use std::fs;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use kestrel_book::{ClientOrderId, NewOrder, Operation, Price, Quantity, Side};
use kestrel_client::{Acknowledgement, Client, ClientId, Endpoints, Options, SessionId};
use kestrel_config::ClusterConfig;

use crate::audit::trade_past_checkpoint;
use crate::fixture::{Fixture, Process, TIMEOUT, assert_contains, wait_until};

const ORDERS_IN_FLIGHT: u64 = 20;
const LOAD_PAUSE: Duration = Duration::from_millis(10);

/// A thread that trades through the client library until it is finished or dropped.
pub struct Load {
    is_stopped: Arc<AtomicBool>,
    completed_count: Arc<AtomicU64>,
    thread: Option<JoinHandle<Vec<String>>>,
}

impl Load {
    pub fn start(fixture: &Fixture) -> Self {
        Self::start_with_config(fixture, &fixture.load_config())
    }

    pub fn start_with_config(fixture: &Fixture, config: &ClusterConfig) -> Self {
        let key = Arc::new(
            fixture
                .get_directory()
                .load_client_key(config, ClientId(2))
                .unwrap(),
        );
        let options = Options {
            request_timeout: TIMEOUT,
            ..Default::default()
        };
        let client =
            Client::connect(Endpoints::from_config(config), ClientId(2), key, options).unwrap();
        let mut load = Self {
            is_stopped: Arc::default(),
            completed_count: Arc::default(),
            thread: None,
        };
        let trading = send_orders(
            client,
            load.is_stopped.clone(),
            load.completed_count.clone(),
        );
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_time()
            .build()
            .unwrap();
        load.thread = Some(thread::spawn(move || runtime.block_on(trading)));
        load
    }

    pub fn wait_for_completions(&self) {
        let expected = self.completed_count.load(Ordering::Relaxed) + 5 * ORDERS_IN_FLIGHT;
        wait_until("more orders complete", || {
            self.completed_count.load(Ordering::Relaxed) >= expected
        });
    }

    /// Stops the load, and returns what [`send_orders`] has recorded.
    pub fn finish(mut self) -> Vec<String> {
        self.is_stopped.store(true, Ordering::Relaxed);
        self.thread.take().unwrap().join().unwrap()
    }

    /// Stops the load, and checks that the export of `replica` holds exactly its completed orders and their results.
    fn compare_with_export(self, fixture: &Fixture, replica: usize) {
        let expected = self.finish();
        let export = format!("audit export --replica {replica} --orders orders.csv --log log");
        wait_until("the archive is complete", || {
            fixture.collect_output(&export).status.success()
                && fixture.read_file("orders.csv").lines().count() > expected.len()
        });
        assert_eq!(
            fixture.read_columns("orders.csv", "client_order_id,position,filled_quantity"),
            expected
        );
        fixture.run("audit verify --log log --orders orders.csv");
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.is_stopped.store(true, Ordering::Relaxed);
    }
}

/// Returns `client_order_id,position,filled_quantity` for each order.
async fn send_orders(
    client: Client,
    is_stopped: Arc<AtomicBool>,
    completed_count: Arc<AtomicU64>,
) -> Vec<String> {
    let session = client
        .open_session(SessionId(0), Acknowledgement::OnDelivery)
        .await
        .unwrap();
    let mut results = Vec::new();
    while !is_stopped.load(Ordering::Relaxed) {
        let submit_order = |id| {
            let side = if id % 2 == 0 { Side::Buy } else { Side::Sell };
            let (symbol, price) = ("ACME".parse().unwrap(), Some(Price(100 + id % 5)));
            let order = NewOrder::new(ClientOrderId(id), symbol, side, price, Quantity(1 + id % 7));
            (id, session.submit(&Operation::New(order)).unwrap())
        };
        let first_id = results.len() as u64;
        for (id, mut pending) in (first_id..first_id + ORDERS_IN_FLIGHT)
            .map(submit_order)
            .collect::<Vec<_>>()
        {
            let response = pending.wait(TIMEOUT).await.unwrap();
            let filled_quantity = response.get_order_result().unwrap().filled_quantity;
            results.push(format!(
                "{id},{},{filled_quantity}",
                response.position.unwrap()
            ));
        }
        completed_count.store(results.len() as u64, Ordering::Relaxed);
        tokio::time::sleep(LOAD_PAUSE).await;
    }
    results
}

#[test]
fn rolling_restart_under_load_completes_every_order_once() {
    let mut fixture = Fixture::create_cluster(7).start();
    let load = Load::start(&fixture);
    for id in 0..7 {
        fixture.stop_replica(id);
        load.wait_for_completions();
        fixture.start_replica(id);
        fixture.wait_for_all();
    }
    load.compare_with_export(&fixture, 3);
}

#[test]
fn backup_of_a_running_replica_restores_fenced_and_catches_up() {
    let mut fixture = Fixture::create_cluster_with_checkpoints().start();
    let load = Load::start(&fixture);
    load.wait_for_completions();
    fixture.run("data backup --replica 1 --to backup");
    fixture.expect_failure("data backup --replica 1 --to backup", "already holds");
    for name in ["backup", "replica-1/data"] {
        assert_eq!(
            fixture.get_path(name).metadata().unwrap().mode() & 0o007,
            0,
            "other users can access {name}"
        );
    }
    fixture.expect_failure("data restore --replica 1 --from backup", "locked");
    load.wait_for_completions();
    fixture.stop_replica(1);
    assert_eq!(
        fixture.read_json("data inspect --replica 1")["is_fenced"],
        false
    );
    fixture.expect_failure("data restore --replica 1 --from backup", "already holds");
    fixture.remove_data(1);
    fixture.run("data restore --replica 1 --from backup");
    assert_eq!(
        fixture.read_json("data inspect --replica 1")["is_fenced"],
        true
    );
    fixture.expect_failure(
        "data recover --replica 1 --accept-data-loss",
        "rejoins safely",
    );
    fixture.start_replica(1);
    fixture.wait_for_all();
    load.compare_with_export(&fixture, 1);
}

#[test]
fn inspect_reports_a_damaged_log() {
    let mut fixture = Fixture::create_cluster(4).start();
    fixture.run("order buy FINDME 1 --price 1");
    fixture.run("order buy ACME 1 --price 1");
    fixture.stop_replica(0);
    assert_contains(
        &fixture.run("data inspect --replica 0"),
        "problems           none",
    );
    for entry in fs::read_dir(fixture.get_path("replica-0/data/log")).unwrap() {
        let path = entry.unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        if let Some(offset) = bytes.windows(6).position(|window| window == b"FINDME") {
            bytes[offset] ^= 1;
            fs::write(&path, bytes).unwrap();
        }
    }
    fixture.expect_failure("data inspect --replica 0", "is damaged");
}

#[test]
fn three_lost_disks_stall_until_an_operator_recovers_one() {
    let mut fixture = Fixture::create_cluster(7).start();
    fixture.run("order sell ACME 10 --price 5");
    for id in [1, 3, 5] {
        fixture.stop_replica(id);
    }
    for id in [1, 3, 5] {
        fixture.remove_data(id);
    }
    fixture.expect_failure(
        "data recover --replica 1 --accept-data-loss",
        "start the replica once",
    );
    for id in [1, 3, 5] {
        fixture.start_replica(id);
    }
    wait_until("the fenced replicas hold the highest certificate", || {
        let replicas = fixture.read_json("status")["replicas"].clone();
        let has_caught_up =
            |id: usize| replicas[id]["certified_sequence"] == replicas[1]["certified_sequence"];
        [1, 3, 5]
            .iter()
            .all(|&id| replicas[id]["state"] == "fenced")
            && (0..7).all(has_caught_up)
    });
    fixture.expect_failure("order list --timeout 1", "a quorum is 5");
    fixture.expect_failure(
        "data recover --replica 1 --accept-data-loss",
        "stop it first",
    );

    fixture.stop_replica(1);
    fixture.expect_failure("data recover --replica 1", "cannot guarantee");
    assert_eq!(
        fixture.read_json("data inspect --replica 1")["is_fenced"],
        true
    );
    fixture.run("data recover --replica 1 --accept-data-loss");
    fixture.start_replica(1);
    fixture.wait_for_all();
    assert_contains(
        &fixture.run("order buy ACME 4 --price 5 --client 1"),
        "filled 4",
    );
}

#[test]
fn damaged_archive_is_reported_and_fetched_again_after_a_repair() {
    let mut fixture = Fixture::create_cluster_with_checkpoints().start();
    trade_past_checkpoint(&fixture, 0);
    fixture.stop_replica(0);
    fixture.run("data inspect --replica 0 --archive");
    let paths = fs::read_dir(fixture.get_path("replica-0/data/archive"))
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let path = paths.min().unwrap();
    let mut bytes = fs::read(&path).unwrap();
    bytes[200] ^= 1;
    fs::write(&path, bytes).unwrap();
    let name = path.file_name().unwrap().to_str().unwrap();
    fixture.expect_failure("data inspect --replica 0 --archive", name);
    fixture.expect_failure("data backup --replica 0 --to backup", name);

    assert_contains(&fixture.run("data repair --replica 0"), name);
    fixture.start_replica(0);
    wait_until("the archive is complete", || {
        fixture
            .collect_output("audit export --replica 0 --log log")
            .status
            .success()
    });
    assert_contains(
        &fixture.run("audit verify --log log"),
        "valid from batch 1 ",
    );
}

#[test]
fn replica_whose_standard_error_is_full_votes_and_stops() {
    let mut fixture = Fixture::create_cluster(4);
    let (_reader, mut writer) = std::io::pipe().unwrap();
    // SAFETY: the descriptor is open, and the call accesses no memory of this process.
    let capacity = unsafe { libc::fcntl(writer.as_raw_fd(), libc::F_GETPIPE_SZ) };
    writer.write_all(&vec![0; capacity as usize]).unwrap();
    let mut replica = Process(
        fixture
            .create_command("replica --id 0")
            .stderr(writer)
            .spawn()
            .unwrap(),
    );
    (1..4).for_each(|id| fixture.start_replica(id));
    fixture.wait_for_all();

    replica.send_signal(libc::SIGTERM);
    wait_until("the replica exits", || {
        replica.0.try_wait().unwrap().is_some()
    });
}

#[test]
fn fatal_error_is_a_line_of_the_json_log() {
    let output = Fixture::create_empty().collect_output("replica --id 0 --log-format json");
    let line: serde_json::Value = serde_json::from_slice(&output.stderr).unwrap();
    assert_eq!(
        (output.status.code(), line["level"].as_str()),
        (Some(1), Some("ERROR"))
    );
}

#[test]
fn registration_replaces_the_label_key_of_another_client_key_and_allows_its_restoration() {
    const CLIENT: u32 = 1_000_001;
    let fixture = Fixture::create_cluster(4).start();
    let public_name = format!("public/client-{CLIENT}.pub");
    let read_label_key = || {
        let paths = fs::read_dir(fixture.get_path("labels"))
            .unwrap()
            .map(|entry| entry.unwrap().path());
        let mut names = paths.map(|path| path.to_str().unwrap().to_owned());
        let name = names
            .find(|name| name.contains(&format!("client-{CLIENT}-")) && name.ends_with(".key"));
        fs::read_to_string(name.unwrap()).unwrap()
    };
    for directory in ["first", "second"] {
        fixture.run(&format!("keys client --id {CLIENT} --dir {directory}"));
    }
    fs::create_dir_all(fixture.get_path("public")).unwrap();
    fs::copy(
        fixture.get_path(&format!("first/{public_name}")),
        fixture.get_path(&public_name),
    )
    .unwrap();
    fixture.run("keys labels");
    let unregistered_key = read_label_key();

    fixture.run(&format!(
        "firm register {CLIENT} --firm 0 --public-key second/{public_name}"
    ));
    let expected = read_label_key();
    assert_ne!(expected, unregistered_key);
    fs::remove_dir_all(fixture.get_path("labels")).unwrap();
    fixture.run("keys labels");
    assert_eq!(read_label_key(), expected);
}
