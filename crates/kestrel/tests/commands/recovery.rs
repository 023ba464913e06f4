//! Damage on every disk of a cluster of processes, repaired with the commands of `docs/operations.md`.

use std::fs;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use kestrel_client::Cursor;
use serde_json::Value;

use crate::audit::trade_past_checkpoint;
use crate::fixture::{Fixture, assert_contains, join_output, wait_until};

const MANUAL: &str = include_str!("../../../../docs/operations.md");
/// The replica and the directory in the manual's commands.
const MANUAL_REPLICA: &str = "--replica 3";
const MANUAL_DIRECTORY: &str = "/var/tmp/salvage";

/// Returns the arguments of the manual's three recovery commands, for the firm of replica `id`.
fn read_manual_commands(id: usize) -> [String; 3] {
    let lines = MANUAL
        .lines()
        .map(str::trim)
        .filter(|line| line.contains(MANUAL_DIRECTORY));
    let commands = lines
        .filter_map(|line| line.strip_prefix("kestrel "))
        .map(|arguments| {
            let arguments = arguments.replace(MANUAL_REPLICA, &format!("--replica {id}"));
            arguments.replace(MANUAL_DIRECTORY, &format!("firm-{id}"))
        });
    commands.collect::<Vec<_>>().try_into().unwrap()
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).unwrap();
    let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths
}

fn list_data_files(fixture: &Fixture, id: usize, directory: &str) -> Vec<PathBuf> {
    list_files(&fixture.get_path(&format!("replica-{id}/data/{directory}")))
}

fn count_replicas(fixture: &Fixture) -> usize {
    fixture.load_config().replica_addresses.len()
}

fn stop_all_replicas(fixture: &mut Fixture) {
    (0..count_replicas(fixture)).for_each(|id| fixture.stop_replica(id));
}

/// Copies each firm's own files to the directories of all others.
fn exchange_files(fixture: &Fixture) {
    let replica_count = count_replicas(fixture);
    for sender in 0..replica_count {
        for path in list_files(&fixture.get_path(&format!("firm-{sender}"))) {
            let name = path.file_name().unwrap().to_str().unwrap();
            for receiver in (0..replica_count).filter(|id| *id != sender) {
                if name.ends_with(&format!("-{sender}.salvage")) {
                    fs::copy(&path, fixture.get_path(&format!("firm-{receiver}/{name}"))).unwrap();
                }
            }
        }
    }
}

fn write_salvage_files(fixture: &Fixture) {
    for id in 0..count_replicas(fixture) {
        fixture.run(&read_manual_commands(id)[0]);
    }
}

/// Runs the last two commands for every firm, and returns the report, on whose history they must agree.
fn recover_all_replicas(fixture: &Fixture) -> String {
    exchange_files(fixture);
    let mut reports = Vec::new();
    for id in 0..count_replicas(fixture) {
        let [_, check, recover] = read_manual_commands(id);
        fixture.expect_failure(&check, "nothing was changed");
        reports.push(fixture.run(&recover));
    }

    let digest_line = reports[0]
        .lines()
        .find(|line| line.starts_with("history digest"))
        .unwrap();
    reports
        .iter()
        .for_each(|report| assert_contains(report, digest_line));
    reports.remove(0)
}

/// Flips a bit at `offset` from the first `marker` in the log of replica `id`.
fn damage_log(fixture: &Fixture, id: usize, marker: &str, offset: usize) {
    for path in list_data_files(fixture, id, "log") {
        let mut contents = fs::read(&path).unwrap();
        if let Some(start) = contents
            .windows(marker.len())
            .position(|window| window == marker.as_bytes())
        {
            contents[start + offset] ^= 1;
            return fs::write(path, contents).unwrap();
        }
    }
    panic!("the log of replica {id} lacks {marker}");
}

fn remove_data_files(fixture: &Fixture, id: usize, directory: &str) {
    list_data_files(fixture, id, directory)
        .into_iter()
        .for_each(|path| fs::remove_file(path).unwrap());
}

/// Returns the symbol of each order in the verified export of replica `id`, once it has `expected_count` rows.
fn export_symbols(fixture: &Fixture, id: usize, expected_count: usize) -> Vec<String> {
    let export = format!("audit export --replica {id} --orders orders.csv --log log --overwrite");
    wait_until("the export is complete", || {
        fixture.collect_output(&export).status.success()
            && fixture.read_file("orders.csv").lines().count() > expected_count
    });
    fixture.run("audit verify --log log --orders orders.csv");
    fixture.read_columns("orders.csv", "symbol")
}

/// Returns seven stopped replicas with a sell order for each of the `symbols`, which all have made final.
fn create_stopped_cluster(symbols: &[&str]) -> Fixture {
    let mut fixture = Fixture::create_cluster(7).start();
    for symbol in symbols {
        fixture.run(&format!("order sell {symbol} 10 --price 5"));
    }
    (0..7).for_each(|id| drop(export_symbols(&fixture, id, symbols.len())));
    stop_all_replicas(&mut fixture);
    fixture
}

fn trade_until_all_are_stable(fixture: &Fixture) {
    trade_past_checkpoint(fixture, 0);
    wait_until("every replica has a stable checkpoint", || {
        let inspect = |id| fixture.read_json(&format!("data inspect --replica {id}"));
        (0..4).all(|id| inspect(id)["stable_sequence"].is_u64())
    });
}

#[test]
fn event_streams_of_a_lost_history_are_moved_aside() {
    let mut fixture = Fixture::create_cluster_with_checkpoints().start();
    trade_until_all_are_stable(&fixture);
    stop_all_replicas(&mut fixture);
    for id in 0..4 {
        for directory in ["log", "checkpoints", "archive"] {
            remove_data_files(&fixture, id, directory);
        }
    }
    write_salvage_files(&fixture);
    let report = recover_all_replicas(&fixture);
    assert_contains(&report, "any request after batch 0 ");
    assert_contains(&report, "Moved the event streams");
    assert!(!fixture.get_path("replica-0/data/streams").exists());
}

#[test]
fn damage_in_every_checkpoint_needs_no_operator() {
    let mut fixture = Fixture::create_cluster_with_checkpoints().start();
    fixture.run("order sell FIRST 10 --price 5");
    trade_until_all_are_stable(&fixture);
    stop_all_replicas(&mut fixture);
    for id in 0..4 {
        for path in list_data_files(&fixture, id, "checkpoints") {
            let mut contents = fs::read(&path).unwrap();
            contents[60] ^= 1;
            fs::write(path, contents).unwrap();
        }
        fixture.expect_failure(&format!("data inspect --replica {id}"), "is damaged");
    }

    let fixture = fixture.start();
    assert_contains(
        &fixture.run("order buy FIRST 4 --price 5 --client 1"),
        "filled 4",
    );
    assert_contains(
        &fixture.read_file("replica-0/test.log"),
        "it was moved aside",
    );
    assert_eq!(export_symbols(&fixture, 0, 2)[0], "FIRST");
}

#[test]
fn orders_that_remain_only_in_seven_damaged_logs_survive() {
    let symbols = [
        "AAAAAA", "BBBBBB", "CCCCCC", "DDDDDD", "EEEEEE", "FFFFFF", "GGGGGG",
    ];
    let mut fixture = create_stopped_cluster(&symbols);
    for (id, symbol) in symbols.iter().enumerate() {
        damage_log(&fixture, id, symbol, 0);
        remove_data_files(&fixture, id, "archive");
        fixture.start_replica(id);
    }
    wait_until("all replicas are fenced", || {
        let status = fixture.read_json("status");
        (0..7).all(|id| status["replicas"][id]["state"] == "fenced")
    });
    fixture.expect_failure(&read_manual_commands(0)[0], "locked");
    fixture.stop_replica(0);
    fixture.expect_failure(
        "data recover --replica 0 --accept-data-loss --ignore-peers",
        "kestrel data salvage",
    );
    (1..7).for_each(|id| fixture.stop_replica(id));

    write_salvage_files(&fixture);
    fixture.expect_failure(&read_manual_commands(0)[2], "of replica 1, 2, 3, 4, 5, 6");
    assert_contains(&recover_all_replicas(&fixture), "none that a file shows");

    let fixture = fixture.start();
    assert_contains(
        &fixture.run("order buy GGGGGG 4 --price 5 --client 1"),
        "filled 4",
    );
    assert_eq!(export_symbols(&fixture, 2, 8)[..7], symbols);
}

#[test]
fn order_that_no_disk_holds_is_named_and_leaves_the_export() {
    let fixture = create_stopped_cluster(&["AAAAAA", "BBBBBB", "CCCCCC"]);
    for id in 0..7 {
        damage_log(&fixture, id, "BBBBBB", 0);
        remove_data_files(&fixture, id, "archive");
    }
    write_salvage_files(&fixture);
    assert_contains(&recover_all_replicas(&fixture), "were final and ARE LOST");

    let fixture = fixture.start();
    fixture.run("order sell DDDDDD 10 --price 5");
    assert_eq!(export_symbols(&fixture, 5, 2), ["AAAAAA", "DDDDDD"]);
}

#[test]
fn archives_alone_restore_the_cluster_after_a_round_of_endorsements() {
    let fixture = create_stopped_cluster(&["AAAAAA"]);
    (0..7).for_each(|id| remove_data_files(&fixture, id, "log"));
    write_salvage_files(&fixture);
    exchange_files(&fixture);
    for id in 0..7 {
        fixture.expect_failure(&read_manual_commands(id)[2], "5 firms must endorse it");
    }
    recover_all_replicas(&fixture);

    let fixture = fixture.start();
    assert_contains(
        &fixture.run("order buy AAAAAA 4 --price 5 --client 1"),
        "filled 4",
    );
}

#[test]
fn firm_without_any_record_accepts_earlier_files_with_their_confirmations() {
    let fixture = create_stopped_cluster(&["AAAAAA"]);
    write_salvage_files(&fixture);
    // More than `clock_skew_max_us`.
    thread::sleep(Duration::from_secs(3));
    for id in 0..3 {
        fixture.remove_data(id);
        fs::remove_file(fixture.get_path(&format!("replica-{id}/progress"))).ok();
        fixture.run(&read_manual_commands(id)[0]);
    }
    exchange_files(&fixture);
    fixture.expect_failure(&read_manual_commands(0)[2], "of replica ");
    for id in 0..7 {
        fixture.collect_output(&read_manual_commands(id)[1]);
    }
    recover_all_replicas(&fixture);

    let fixture = fixture.start();
    assert_contains(
        &fixture.run("order buy AAAAAA 4 --price 5 --client 1"),
        "filled 4",
    );
}

#[test]
fn backup_supplies_what_all_disks_have_lost() {
    let fixture = create_stopped_cluster(&["AAAAAA"]);
    fixture.run("data backup --replica 2 --to backup");
    (0..7).for_each(|id| fixture.remove_data(id));
    write_salvage_files(&fixture);
    fixture.run(&format!("{} --backup backup", read_manual_commands(2)[0]));
    recover_all_replicas(&fixture);

    let fixture = fixture.start();
    assert_contains(
        &fixture.run("order buy AAAAAA 4 --price 5 --client 1"),
        "filled 4",
    );
}

#[test]
#[ignore = "needs a writable /dev/shm"]
fn data_directory_in_memory_is_refused_except_for_development() {
    let memory = tempfile::tempdir_in("/dev/shm").unwrap();
    let fixture = Fixture::create_empty();
    let run_in_memory = |arguments: &str, directory: &str| {
        let mut command = fixture.create_command(arguments);
        command
            .env_remove("KESTREL_ALLOW_VOLATILE_DATA")
            .env("KESTREL_DIR", memory.path().join(directory));
        command.current_dir(memory.path()).output().unwrap()
    };
    assert!(
        run_in_memory("cluster init --replicas 4", "development")
            .status
            .success()
    );

    let mut assemble = "cluster assemble --name development --symbols ACME".to_owned();
    for id in 0..4 {
        assert!(
            run_in_memory(
                &format!("keys firm --id {id} --address 127.0.0.1:{}", 7400 + id),
                "."
            )
            .status
            .success()
        );
        assemble += &format!(" public/firm-{id}.toml");
    }
    let output = run_in_memory(&assemble, ".");
    assert!(output.status.success(), "{}", join_output(&output));
    for arguments in ["data init --replica 0", "replica --id 0"] {
        let output = run_in_memory(arguments, ".");
        assert!(!output.status.success());
        assert_contains(&join_output(&output), "it is on tmpfs or ramfs");
    }
}

/// `--after` begins at the `next()` of its cursor, which must be where the new history begins.
fn assert_after_option_reaches_resume_cursor(error: &str) {
    let parse_cursor = |prefix: &str| -> Cursor {
        let (_, text) = error.split_once(prefix).expect(error);
        text.split([';', '`', '\n'])
            .next()
            .unwrap()
            .parse()
            .unwrap()
    };
    assert_eq!(
        parse_cursor("--after ").next().to_string(),
        parse_cursor("begins at ").to_string()
    );
}

#[test]
fn cursor_of_a_lost_history_is_refused_and_the_others_resume() {
    let watch_fill = |fixture: &Fixture, cursor: &str| {
        let line = fixture.run(&format!("watch executions --after {cursor} --count 1"));
        let event: Value = serde_json::from_str(&line).unwrap();
        (
            event["kind"]["execution"]["quantity"].as_u64().unwrap(),
            event["cursor"].as_str().unwrap().to_owned(),
        )
    };
    let mut fixture = Fixture::create_cluster(4).start();
    fixture.run("order sell ACME 100 --price 5");
    fixture.run("order buy ACME 1 --price 5 --client 1");
    let (_, kept_cursor) = watch_fill(&fixture, "1:0");
    export_symbols(&fixture, 0, 2);
    fixture.run("data backup --replica 0 --to backup");
    fixture.run("order buy ACME 2 --price 5 --client 1");
    let (_, mut lost_cursor) = watch_fill(&fixture, &kept_cursor);

    // The second recovery from the same backup loses the history that the first has begun.
    for quantity in [3, 5] {
        stop_all_replicas(&mut fixture);
        (0..4).for_each(|id| fixture.remove_data(id));
        write_salvage_files(&fixture);
        fixture.run(&format!("{} --backup backup", read_manual_commands(0)[0]));
        recover_all_replicas(&fixture);
        // A history is named by the second in which it begins.
        thread::sleep(Duration::from_secs(1));
        fixture = fixture.start();
        for quantity in [quantity, quantity + 1] {
            fixture.run(&format!("order buy ACME {quantity} --price 5 --client 1"));
        }

        let _watch = fixture.spawn(
            &format!("watch executions --after {lost_cursor}"),
            &format!("watch-{quantity}.log"),
        );
        wait_until("the lost cursor is refused", || {
            fixture
                .read_file(&format!("watch-{quantity}.log"))
                .contains("has given up the history")
        });
        let read_error = || fixture.read_file(&format!("watch-{quantity}.log"));
        wait_until("the error is complete", || read_error().ends_with('\n'));
        assert_after_option_reaches_resume_cursor(&read_error());
        let (first_quantity, new_cursor) = watch_fill(&fixture, &kept_cursor);
        assert_eq!(
            [first_quantity, watch_fill(&fixture, &new_cursor).0],
            [quantity, quantity + 1]
        );
        lost_cursor = new_cursor;
    }

    let _watch = fixture.spawn("watch executions --after 1:0:4000000000", "watch.log");
    wait_until("the cursor of an unknown history is refused", || {
        fixture
            .read_file("watch.log")
            .contains("has given up the history")
    });
}
