//! Replacing members of a running cluster. Each new member has a directory of its own, with the first `cluster.toml`.

use std::fs;
use std::net::TcpListener;

use kestrel_client::ClientId;
use kestrel_config::{ClusterDirectory, ClusterFile, find_free_ports};
use kestrel_protocol::ids::ReplicaId;

use crate::audit::trade_past_checkpoint;
use crate::fixture::{Fixture, Process, TIMEOUT, assert_contains, is_running, wait_until};
use crate::gateway::socket_trader::SocketTrader;
use crate::gateway::{start_gateway, write_config};
use crate::operations::Load;

/// A cluster whose members change.
struct Venue {
    /// Indexed by replica id: the directory that holds the replica's current keys.
    directories: Vec<String>,
    joined_replicas: Vec<Process>,
    fixture: Fixture,
}

impl Venue {
    fn new(fixture: Fixture) -> Self {
        let replica_count = fixture.load_config().replica_addresses.len();
        Self {
            directories: vec![".".to_owned(); replica_count],
            joined_replicas: Vec::new(),
            fixture,
        }
    }

    /// Creates `directory` with the first `cluster.toml`, and nothing that has been learned since.
    fn copy_cluster_file(&self, directory: &str) {
        let path = self.fixture.get_path(directory);
        fs::create_dir(&path).unwrap();
        fs::copy(
            self.fixture.get_path("cluster.toml"),
            path.join("cluster.toml"),
        )
        .unwrap();
    }

    /// Generates new keys for `id`, and returns their directory.
    fn create_member(&self, id: usize, address: &str) -> String {
        let directory = format!("new-{id}");
        self.copy_cluster_file(&directory);
        self.fixture.run(&format!(
            "keys firm --dir {directory} --id {id} --address {address}"
        ));
        directory
    }

    fn start_member(&mut self, id: usize, directory: &str) {
        let arguments = format!("replica --dir {directory} --id {id}");
        self.joined_replicas.push(
            self.fixture
                .spawn(&arguments, &format!("{directory}/test.log")),
        );
    }

    /// Approves `change` as a quorum of the firms other than `excluded_id`.
    fn approve_change(&self, change: &str, excluded_id: usize) {
        let replica_count = self.directories.len();
        let firms = (0..replica_count).filter(|firm| *firm != excluded_id);
        let mut output = String::new();
        for firm in firms.take(2 * replica_count / 3 + 1) {
            let directory = &self.directories[firm];
            output = self.fixture.run(&format!(
                "firm approve {change} --firm {firm} --dir {directory} --timeout 90"
            ));
        }
        assert_contains(&output, ": applied");
    }

    /// Gives replica id `id` to new keys at `address`, and waits until the new member votes.
    fn replace_member(&mut self, id: usize, address: &str) {
        let directory = self.create_member(id, address);
        let evicted_process_id = self.fixture.read_process_id(id as u16);
        self.approve_change(&format!("member {directory}/public/firm-{id}.toml"), id);
        wait_until("the evicted replica exits", || {
            !is_running(evicted_process_id)
        });

        self.start_member(id, &directory);
        self.directories[id] = directory;
        self.fixture.wait_for_all();
    }

    /// Approves `address` for replica `id` as the firms other than 0, and waits for the new configuration.
    fn move_replica(&self, id: u16, address: &str) {
        let file = ClusterFile::read(&self.fixture.get_path("cluster.toml")).unwrap();
        let mut entry = file.replicas[usize::from(id)].clone();
        entry.address = address.parse().unwrap();
        let text = format!(
            "version = 1\n[replica]\n{}",
            toml::to_string(&entry).unwrap()
        );
        fs::write(self.fixture.get_path("moved.toml"), text).unwrap();

        let read_number = || {
            self.fixture
                .load_config()
                .cluster
                .get_configuration_number()
        };
        let previous_number = read_number();
        self.approve_change("member moved.toml", 0);
        wait_until("the configuration changes", || {
            self.fixture.collect_output("status");
            read_number() > previous_number
        });
    }

    /// Every replica moves except the first. A party with the first file needs one address at which a member answers.
    fn choose_address(&self, id: usize) -> String {
        if id == 0 {
            self.get_address(id)
        } else {
            find_free_address()
        }
    }

    fn get_address(&self, id: usize) -> String {
        self.fixture.load_config().replica_addresses[id].to_string()
    }
}

fn find_free_address() -> String {
    format!("127.0.0.1:{}", find_free_ports(1).unwrap())
}

#[test]
fn all_seven_members_are_replaced_under_load_and_the_record_verifies_from_the_first_file() {
    let mut venue = Venue::new(Fixture::create_cluster(7).start());
    let load = Load::start(&venue.fixture);
    for id in 0..7 {
        venue.replace_member(id, &venue.choose_address(id));
        load.wait_for_completions();
    }
    assert_eq!(venue.fixture.read_json("status")["configuration_number"], 7);
    venue.joined_replicas.truncate(5);
    load.wait_for_completions();
    let expected = load.finish();

    let fixture = &venue.fixture;
    venue.copy_cluster_file("trader");
    fs::create_dir(fixture.get_path("trader/clients")).unwrap();
    let key_name = "clients/client-0.key";
    fs::copy(
        fixture.get_path(key_name),
        fixture.get_path(&format!("trader/{key_name}")),
    )
    .unwrap();
    fixture.run("order buy OTHER 1 --price 1 --dir trader --receipt receipt --timeout 90");

    let export = "audit export --dir new-4 --replica 4 --orders orders.csv --log log";
    wait_until("the archive is complete", || {
        fixture.collect_output(export).status.success()
            && fixture.read_file("orders.csv").contains("OTHER")
    });
    let actual = fixture.read_columns("orders.csv", "client_order_id,position,filled_quantity");
    assert_eq!(actual[..expected.len()], expected);
    for (directory, arguments) in [
        ("auditor", "--log log --orders orders.csv"),
        ("court", "--receipt receipt"),
    ] {
        venue.copy_cluster_file(directory);
        fixture.run(&format!("audit verify --dir {directory} {arguments}"));
    }
}

#[test]
fn evicted_keys_can_neither_run_nor_administer() {
    let mut venue = Venue::new(Fixture::create_cluster(4).start());
    venue.copy_cluster_file("thief");
    for name in ["replica-2/replica.key", "firms/firm-2.key"] {
        let target = venue.fixture.get_path(&format!("thief/{name}"));
        fs::create_dir(target.parent().unwrap()).unwrap();
        fs::copy(venue.fixture.get_path(name), target).unwrap();
    }
    let config = venue.fixture.load_config();
    let old_key = venue
        .fixture
        .get_directory()
        .load_firm_key(&config, ReplicaId(2))
        .unwrap();
    venue.replace_member(2, &find_free_address());

    let fixture = &venue.fixture;
    assert_contains(&fixture.read_file("replica-2/test.log"), "has been evicted");
    fixture.expect_failure("replica --id 2", "has been evicted");
    fixture.expect_failure("replica --id 2 --dir thief", "has been evicted");
    fixture.expect_failure("firm quotas --firm 2", "does not match");
    fixture.run("firm quotas --firm 2 --dir new-2 --timeout 90");

    let client = fixture.connect_with_key(
        ClientId::from_firm(ReplicaId(2)),
        std::sync::Arc::new(old_key),
    );
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .build()
        .unwrap();
    let opening = client.open_session(
        kestrel_client::SessionId(0),
        kestrel_client::Acknowledgement::OnDelivery,
    );
    let error = runtime.block_on(opening).err().unwrap();
    assert_contains(&error.to_string(), "not registered");
}

#[test]
fn envelopes_of_a_replaced_firm_key_are_no_evidence_against_the_new_key() {
    let venue = Venue::new(Fixture::create_cluster(4).start());
    venue.create_member(3, &find_free_address());
    let fixture = &venue.fixture;
    for firm in [0, 1, 3] {
        fixture.run(&format!(
            "firm approve member new-3/public/firm-3.toml --firm {firm} --timeout 90"
        ));
    }
    wait_until("the new key is in force", || {
        fixture
            .collect_output("firm quotas --firm 3 --dir new-3")
            .status
            .success()
    });

    fixture.expect_failure(
        "firm approve suspend 4000000 --firm 0 --timeout 90",
        "holds no final envelope",
    );
    for id in 0..3 {
        let log = fixture.read_file(&format!("replica-{id}/test.log"));
        assert!(!log.contains("invalid signature"), "{log}");
    }
}

#[test]
fn client_that_cannot_write_beside_its_cluster_file_remembers_an_eviction() {
    let mut venue = Venue::new(Fixture::create_cluster(4).start());
    venue.copy_cluster_file("trader");
    let path = venue.fixture.get_path("trader/configurations");
    std::os::unix::fs::symlink("missing/directory", path).unwrap();
    let address = find_free_address();
    venue.replace_member(3, &address);

    let read_status = |fixture: &Fixture| {
        let mut command = fixture.create_command("status --dir trader");
        let output = command
            .env("XDG_STATE_HOME", fixture.get_path("state"))
            .output();
        String::from_utf8(output.unwrap().stdout).unwrap()
    };
    assert_contains(&read_status(&venue.fixture), &address);
    venue.joined_replicas.clear();
    (0..3).for_each(|id| venue.fixture.stop_replica(id));
    assert_contains(&read_status(&venue.fixture), &address);
}

#[test]
fn command_does_not_trust_keys_whose_eviction_a_full_disk_has_refused() {
    let mut venue = Venue::new(Fixture::create_cluster(4).start());
    venue.copy_cluster_file("trader");
    let clients = venue.fixture.get_path("clients");
    std::os::unix::fs::symlink(clients, venue.fixture.get_path("trader/clients")).unwrap();
    venue.replace_member(3, &find_free_address());
    // Like a full disk, this limit allows only empty files.
    let read_market = |fixture: &Fixture| {
        let script = "trap '' XFSZ; ulimit -f 0; exec \"$0\" market --timeout 30 --dir \"$1\"";
        let mut command = std::process::Command::new("sh");
        command
            .args(["-c", script, crate::fixture::PROGRAM])
            .arg(fixture.get_path("trader"));
        command
            .env("XDG_STATE_HOME", fixture.get_path("state"))
            .output()
            .unwrap()
    };
    for _ in 0..2 {
        assert!(read_market(&venue.fixture).status.success());
    }

    venue.joined_replicas.clear();
    (0..3).for_each(|id| venue.fixture.stop_replica(id));

    let error = String::from_utf8(read_market(&venue.fixture).stderr).unwrap();
    assert_contains(&error, "names a change of members that could not be stored");
}

#[test]
fn relay_and_gateway_do_not_start_if_they_could_not_store_an_eviction() {
    let fixture = Fixture::create_cluster(4);
    std::os::unix::fs::symlink("missing/directory", fixture.get_path("configurations")).unwrap();
    let settings = "listen_address = '127.0.0.1:0'\n[[session]]\ncomp_id = 'A'\nid = 1\nallow_unauthenticated = true\n";
    std::fs::write(fixture.get_path("gateway.toml"), settings).unwrap();

    for arguments in ["relay --listen-address 127.0.0.1:0", "gateway"] {
        let log = std::fs::File::create(fixture.get_path("test.log")).unwrap();
        let mut command = fixture.create_command(arguments);
        command.env("XDG_STATE_HOME", fixture.get_path("configurations"));
        let mut process = Process(command.stderr(log).spawn().unwrap());
        wait_until("the process exits", || {
            process.0.try_wait().unwrap().is_some()
        });
        assert_contains(&fixture.read_file("test.log"), "would trust evicted keys");
    }
}

#[test]
fn member_that_starts_before_its_approval_joins_by_state_transfer() {
    let mut venue = Venue::new(Fixture::create_cluster_with_checkpoints().start());
    trade_past_checkpoint(&venue.fixture, 0);
    let directory = venue.create_member(3, &find_free_address());
    venue.start_member(3, &directory);
    wait_until("the new member waits", || {
        venue
            .fixture
            .read_file("new-3/test.log")
            .contains("waiting until a quorum")
    });

    venue.approve_change("member new-3/public/firm-3.toml", 3);
    wait_until("the configuration changes", || {
        venue.fixture.read_json("status")["configuration_number"] == 1
    });
    venue.fixture.wait_for_all();
    venue.fixture.stop_replica(0);
    venue.fixture.run("order buy ACME 1 --price 1 --timeout 90");
}

#[test]
fn change_that_would_leave_no_quorum_is_refused() {
    let mut venue = Venue::new(Fixture::create_cluster(4).start());
    venue.create_member(3, &find_free_address());
    venue.create_member(2, &venue.get_address(1));
    venue.fixture.stop_replica(0);

    let fixture = &venue.fixture;
    fixture.expect_failure(
        "firm approve member new-3/public/firm-3.toml --firm 1 --timeout 90",
        "the cluster would stall",
    );
    fixture.expect_failure(
        "firm approve member new-2/public/firm-2.toml --firm 1 --timeout 90",
        "is the address of replica 1",
    );
    fixture.expect_failure(
        "firm approve member new-3/firms/firm-3.key --firm 1",
        "is a private key",
    );
    fixture.expect_failure(
        "firm approve limits batch_bytes_max=65536 --firm 1",
        "unknown field",
    );
    fixture.expect_failure(
        "firm approve limits session_window=1 --firm 1 --timeout 90",
        "would decrease",
    );
}

#[test]
fn moved_replicas_keep_the_quorum_until_they_restart_and_a_move_can_be_undone() {
    let mut venue = Venue::new(Fixture::create_cluster(4).start());
    let first_address = venue.get_address(2);
    venue.fixture.stop_replica(0);
    for id in [2, 3, 3] {
        venue.move_replica(id, &find_free_address());
        venue.fixture.run("order buy ACME 1 --price 1 --timeout 20");
    }
    venue.move_replica(2, &first_address);

    for id in [1, 3] {
        venue.fixture.stop_replica(id);
        venue.fixture.start_replica(id);
        venue.fixture.run("order buy ACME 1 --price 1 --timeout 90");
    }
}

#[test]
fn client_behind_a_relay_follows_the_replacement_of_a_quorum() {
    let mut venue = Venue::new(Fixture::create_cluster(4).start());
    let relay_address = find_free_address();
    venue.copy_cluster_file("relay");
    let _relay = venue.fixture.spawn(
        &format!("relay --dir relay --listen-address {relay_address}"),
        "relay/test.log",
    );

    // The client's file names addresses at which no replica answers, so it can learn only from the relay.
    let unanswered_listeners = [(); 4].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let mut config = ClusterDirectory::new(venue.fixture.get_root())
        .load_config()
        .unwrap();
    config.replica_addresses = Vec::from_iter(
        unanswered_listeners
            .iter()
            .map(|listener| listener.local_addr().unwrap().into()),
    );
    config.relay_addresses = vec![relay_address.parse().unwrap()];
    config.configuration_files = None;
    let load = Load::start_with_config(&venue.fixture, &config);

    for id in 0..3 {
        load.wait_for_completions();
        venue.replace_member(id, &find_free_address());
    }
    venue.fixture.stop_replica(3);
    load.wait_for_completions();
    assert_eq!(config.cluster.get_configuration_number(), 3);
    assert_contains(
        &venue.fixture.read_file("relay/test.log"),
        "its key has been evicted",
    );
}

#[test]
fn gateway_reports_a_fill_after_the_replacement_of_every_member() {
    let mut venue = Venue::new(Fixture::create_cluster(4).start());
    let port = write_config(&venue.fixture, "");
    let _gateway = start_gateway(&venue.fixture, "gateway", port);
    let mut trader = SocketTrader::log_on(port, "ALPHA", 1);
    trader.expect_message("35=A");
    trader
        .send_message("D 11=a|55=KES|54=2|40=2|44=5|38=10")
        .expect_message("150=0");
    let next_number = trader.get_next_number();
    drop(trader);

    for id in 0..4 {
        venue.replace_member(id, &venue.choose_address(id));
    }
    let mut trader = SocketTrader::log_on(port, "ALPHA", next_number);
    trader.expect_message("35=A");
    venue
        .fixture
        .run("order buy KES 4 --price 5 --client 1 --timeout 90");
    trader.expect_message("150=F|11=a|14=4");
}

#[test]
fn salvage_recovers_a_cluster_whose_members_have_changed() {
    let mut venue = Venue::new(Fixture::create_cluster(4).start());
    venue.fixture.run("order buy ACME 1 --price 1 --timeout 90");
    venue.replace_member(3, &find_free_address());
    venue.fixture.run("order buy ACME 2 --price 1 --timeout 90");
    venue.joined_replicas.clear();
    (0..3).for_each(|id| venue.fixture.stop_replica(id));
    for id in [0, 1] {
        venue.fixture.remove_data(id);
    }
    fs::remove_dir_all(venue.fixture.get_path("configurations")).unwrap();

    for command in [
        "salvage --to salvage",
        "recover --salvage salvage --accept-data-loss",
    ] {
        for (id, directory) in venue.directories.iter().enumerate() {
            venue
                .fixture
                .run(&format!("data {command} --replica {id} --dir {directory}"));
        }
    }
    (0..3).for_each(|id| venue.fixture.start_replica(id));
    venue.start_member(3, "new-3");
    venue.fixture.wait_for_all();
    let timeout = TIMEOUT.as_secs();
    assert_contains(
        &venue.fixture.run(&format!(
            "order sell ACME 3 --price 1 --client 1 --timeout {timeout}"
        )),
        "filled 3",
    );
}

#[test]
fn replica_that_was_down_during_its_move_listens_at_the_new_address() {
    let mut venue = Venue::new(Fixture::create_cluster(4).start());
    venue.fixture.stop_replica(3);
    let _occupied_port = TcpListener::bind(venue.get_address(3)).unwrap();
    venue.copy_cluster_file("host-3");
    let [source, target] =
        ["replica-3", "host-3/replica-3"].map(|name| venue.fixture.get_path(name));
    fs::rename(source, target).unwrap();

    venue.move_replica(3, &find_free_address());
    venue.start_member(3, "host-3");
    venue.fixture.wait_for_all();
}

#[test]
fn replica_that_waits_for_its_approval_survives_a_hangup() {
    let mut venue = Venue::new(Fixture::create_cluster(4).start());
    let directory = venue.create_member(3, &find_free_address());
    venue.start_member(3, &directory);
    wait_until("the new replica waits", || {
        venue
            .fixture
            .read_file("new-3/test.log")
            .contains("not a member's key")
    });
    venue.joined_replicas[0].send_signal(libc::SIGHUP);

    let evicted_process_id = venue.fixture.read_process_id(3);
    venue.approve_change("member new-3/public/firm-3.toml", 3);
    wait_until("the evicted replica exits", || {
        !is_running(evicted_process_id)
    });
    assert_eq!(venue.joined_replicas[0].0.try_wait().unwrap(), None);
    venue.fixture.wait_for_all();
}
