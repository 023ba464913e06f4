//! `kestrel watch`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kestrel_client::{Driver, Endpoints, Event, Start, StreamError, Subscriptions, Topic};
use kestrel_config::ClusterFile;
use kestrel_protocol::ids::{ClientId, ReplicaId};
use serde_json::Value;

use crate::fixture::{Fixture, Process, assert_contains, join_output, wait_until};

fn parse_lines(output: &str) -> Vec<Value> {
    output
        .lines()
        .filter(|line| line.starts_with('{'))
        .map(|line| serde_json::from_str(line).unwrap())
        .collect()
}

#[test]
fn watch_resumes_filters_and_shows_only_own_executions() {
    let mut fixture = Fixture::create_cluster(4).start();
    for symbol in ["FIRST", "SECOND"] {
        fixture.run(&format!("order sell {symbol} 10 --price 5 --client 0"));
        fixture.run(&format!("order buy {symbol} 4 --price 5 --client 1"));
    }
    // Restarted replicas compute the same events again.
    (2..4).for_each(|id| fixture.stop_replica(id));
    (2..4).for_each(|id| fixture.start_replica(id));
    for (client, liquidity) in [(0, "maker"), (1, "taker")] {
        let lines = parse_lines(&fixture.run(&format!(
            "watch executions --client {client} --from-start --count 2"
        )));
        let roles: Vec<_> = lines
            .iter()
            .map(|line| line["kind"]["execution"]["liquidity"].as_str())
            .collect();
        assert_eq!(roles, [Some(liquidity); 2], "{lines:?}");
    }
    let trades = parse_lines(&fixture.run("watch trades --from-start --count 2"));
    let cursor = trades[0]["cursor"].as_str().unwrap();
    assert_eq!(
        parse_lines(&fixture.run(&format!("watch trades --after {cursor} --count 1"))),
        trades[1..]
    );
    assert_eq!(
        parse_lines(&fixture.run("watch trades --from-start --symbol SECOND --count 1")),
        trades[1..]
    );
    let depth = parse_lines(&fixture.run("watch depth --from-start --symbol FIRST --count 2"));
    let quantities: Vec<_> = depth
        .iter()
        .map(|line| line["kind"]["depth"]["level"]["quantity"].as_u64())
        .collect();
    assert_eq!(quantities, [Some(10), Some(6)], "{depth:?}");

    // A running subscriber gets the next event, and none of the earlier ones of other clients.
    let _watch = fixture.spawn("watch executions --client 2 --from-start", "watch.log");
    fixture.run("order buy FIRST 1 --price 5 --client 2");
    wait_until("the execution is printed", || {
        fixture.read_file("watch.log").ends_with("}\n")
    });
    let lines = parse_lines(&fixture.read_file("watch.log"));
    assert!(
        lines.len() == 1 && lines[0]["kind"]["execution"]["quantity"] == 1,
        "{lines:?}"
    );
}

/// Waits for `process` to fail, and returns its output, which it wrote to `log_name`.
fn wait_for_failure(fixture: &Fixture, mut process: Process, log_name: &str) -> String {
    wait_until("the command has ended", || {
        process.0.try_wait().unwrap().is_some()
    });
    let output = fixture.read_file(log_name);
    assert_eq!(process.0.wait().unwrap().code(), Some(1), "{output}");
    output
}

#[test]
fn revoked_key_reads_no_stream_and_its_open_subscriptions_end() {
    let fixture = Fixture::create_cluster(4).start();
    fixture.run("order sell ACME 10 --price 5 --client 1");
    fixture.run("order buy ACME 3 --price 5 --client 0");
    let topics = ["executions", "trades", "depth"];
    let watches = topics.map(|topic| {
        let watch = fixture.spawn(&format!("watch {topic} --client 1 --from-start"), topic);
        wait_until("an event is printed", || {
            fixture.read_file(topic).ends_with("}\n")
        });
        watch
    });

    fixture.run("firm revoke 1 --firm 1 --keep-orders");
    fixture.run("order buy ACME 7 --price 5 --client 0");

    for (topic, watch) in topics.into_iter().zip(watches) {
        let output = wait_for_failure(&fixture, watch, topic);
        assert_contains(&output, "revoked");
        let expected_count = if topic == "depth" { 2 } else { 1 };
        assert!(parse_lines(&output).len() <= expected_count, "{output}");

        for start in ["--from-start", "--after 1:0"] {
            let arguments = format!("watch {topic} --client 1 --count 1 {start}");
            fixture.expect_failure(&arguments, "client-1.key");
            fixture.expect_failure(&arguments, "revoked");
        }
    }
}

#[test]
fn watch_with_an_unregistered_key_names_the_key() {
    let fixture = Fixture::create_cluster(4).start();
    let key = fixture.get_directory().get_client_key_path(ClientId(2));
    let unregistered_id = ClientId::from_firm(ReplicaId(0)).next();
    let unregistered_key = fixture.get_directory().get_client_key_path(unregistered_id);
    std::fs::copy(key, unregistered_key).unwrap();

    for start in ["--from-start", "--after 1:0"] {
        let arguments = format!("watch trades --client {unregistered_id} {start}");
        let output = wait_for_failure(&fixture, fixture.spawn(&arguments, start), start);
        assert_contains(&output, &format!("client-{unregistered_id}.key"));
        assert_contains(&output, "not registered");
        assert!(!output.contains("kestrel status"), "{output}");
    }
}

/// Trades `count` times, and then until a later checkpoint is stable, so that no replay computes the fills again.
fn trade_before_checkpoint(fixture: &Fixture, count: usize) {
    for _ in 0..count {
        fixture.run("order sell ACME 1 --price 5 --client 1");
        fixture.run("order buy ACME 1 --price 5 --client 0");
    }

    let get_sequence = |name: &str| fixture.read_json("status")["replicas"][0][name].as_u64();
    for _ in 0..2 {
        let executed_sequence = get_sequence("executed_sequence");
        wait_until("a later checkpoint is stable", || {
            fixture.run("order sell OTHER 1 --price 5 --client 2");
            get_sequence("stable_sequence") > executed_sequence
        });
    }
}

#[test]
fn replacing_every_disk_in_turn_loses_no_fill() {
    let mut fixture = Fixture::create_cluster_with_checkpoints().start();
    for id in 0..4 {
        trade_before_checkpoint(&fixture, 2);
        // Restarted peers hold no old batches in memory, so the replaced replica fetches a checkpoint.
        (0..4).for_each(|id| fixture.stop_replica(id));
        fixture.remove_data(id);
        (0..4).for_each(|id| fixture.start_replica(id));
        fixture.wait_for_all();
        let log_name = format!("replica-{id}/test.log");
        assert_contains(&fixture.read_file(&log_name), "fetched events from peers");
    }

    for topic in ["executions", "trades"] {
        let arguments = format!("watch {topic} --client 1 --after 1:0 --count 8");
        assert_eq!(parse_lines(&fixture.run(&arguments)).len(), 8);
    }
}

#[test]
fn one_driver_follows_the_streams_of_several_clients() {
    let fixture = Fixture::create_cluster(4).start();
    let config = fixture.load_config();
    let mut driver = Driver::new(Endpoints::from_config(&config)).unwrap();
    let mut subscriptions = Subscriptions::default();
    for id in (0..3).map(ClientId) {
        let key = fixture
            .get_directory()
            .load_client_key(&config, id)
            .unwrap();
        driver.add_client(id, Arc::new(key), Default::default());
    }
    let topics = [
        (0, Topic::Private),
        (1, Topic::Private),
        (1, Topic::Public),
        (2, Topic::Private),
    ];
    let handles = topics
        .map(|(index, topic)| subscriptions.subscribe(&driver, index, topic, Start::Earliest));

    fixture.run("order sell ACME 10 --price 5 --client 0");
    fixture.run("order sell ACME 10 --price 5 --client 1");
    fixture.run("order buy ACME 15 --price 5 --client 1");
    fixture.run("firm revoke 2 --firm 2");

    let mut results = BTreeMap::from(handles.map(|handle| (handle, Ok(0))));
    let expected = [Ok(1), Ok(3), Ok(2), Err(true)];
    wait_until("each subscription has its result", || {
        let timeout = subscriptions.get_timeout().min(Duration::from_millis(100));
        let handle_event = |index, event: Event<'_>| {
            if let Event::Stream { replica, payload } = event {
                subscriptions.handle_message(index, replica, &payload);
            }
        };
        driver.poll(timeout, handle_event).unwrap();

        subscriptions.poll_updates(&mut driver, |handle, update| {
            let count = results[&handle].unwrap();
            let is_key_error =
                |error| matches!(error, StreamError::Revoked | StreamError::UnknownKey);
            results.insert(
                handle,
                update
                    .map(|update| count + update.events.len())
                    .map_err(is_key_error),
            );
        });
        handles.map(|handle| results[&handle]) == expected
    });
}

#[test]
fn watch_takes_a_list_of_symbols_and_refuses_unlisted_ones() {
    let fixture = Fixture::create_cluster(4);
    let path = fixture.get_directory().get_cluster_path();
    let mut file = ClusterFile::read(&path).unwrap();
    file.book.accepts_any_symbol = false;
    file.book.symbols = vec!["ACME".parse().unwrap(), "OTHER".parse().unwrap()];
    std::fs::write(path, file.to_toml().unwrap()).unwrap();
    for id in 0..4 {
        fixture.remove_data(id);
        std::fs::remove_file(fixture.get_path(&format!("replica-{id}/initialized"))).unwrap();
        fixture.run(&format!("data init --replica {id}"));
    }

    let fixture = fixture.start();
    for firm in 0..3 {
        fixture.run(&format!("firm approve list LATER --firm {firm}"));
    }
    for symbol in ["ACME", "OTHER", "LATER"] {
        fixture.run(&format!("order sell {symbol} 1 --price 5"));
    }

    let mut command = fixture.create_command("watch depth --from-start --count 2 --symbol");
    let output = join_output(&command.arg("ACME, LATER").output().unwrap());
    let lines = parse_lines(&output);
    let symbols: Vec<_> = lines
        .iter()
        .map(|line| &line["kind"]["depth"]["symbol"])
        .collect();
    assert_eq!(symbols, ["ACME", "LATER"], "{output}");

    for (symbols, expected) in [
        ("ACME,NONE", "NONE is not listed"),
        ("acme", "did you mean ACME"),
        ("Later", "did you mean LATER"),
    ] {
        let watch = fixture.spawn(&format!("watch trades --symbol {symbols}"), symbols);
        assert_contains(&wait_for_failure(&fixture, watch, symbols), expected);
    }
}

#[test]
fn watch_warns_of_a_symbol_without_orders_where_any_symbol_is_accepted() {
    let fixture = Fixture::create_cluster(4).start();
    fixture.run("order sell ACME 1 --price 5");

    let output = fixture.run("watch depth --from-start --count 1 --symbol ACME --symbol acme");

    assert_contains(
        &output,
        "warning: acme has no resting orders; did you mean ACME",
    );
    assert_eq!(output.matches("warning").count(), 1, "{output}");
}
