//! The trading day, the protections and a firm's listings, through the commands and the library.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use kestrel_book::{
    ClientOrderId, NewOrder, Operation, Price, Quantity, Side, TimeOfDay, format_timestamp,
};
use kestrel_client::{Acknowledgement, ClientId, DepthFeed, SessionId, SessionLease};
use kestrel_protocol::ids::Timestamp;
use serde_json::{Value, json};

use crate::administration::approve_as_quorum;
use crate::fixture::{Fixture, TIMEOUT, assert_contains, wait_until};

const DAY_SECONDS: u64 = 86_400;

fn get_unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs()
}

/// Returns the first `count` events of `arguments`, which name a stream.
fn read_events(fixture: &Fixture, arguments: &str, count: usize) -> Vec<Value> {
    let output = fixture.run(&format!("watch {arguments} --from-start --count {count}"));
    let parse_kind = |line| serde_json::from_str::<Value>(line).unwrap()["kind"].take();
    output.lines().map(parse_kind).collect()
}

fn count_orders(fixture: &Fixture, arguments: &str) -> usize {
    let orders = fixture.read_json(&format!("firm orders {arguments}"));
    orders.as_array().unwrap().len()
}

fn create_bid(id: u64, price: u64) -> Operation {
    let symbol = "ACME".parse().unwrap();
    let price = Some(Price(price));
    Operation::New(NewOrder::new(
        ClientOrderId(id),
        symbol,
        Side::Buy,
        price,
        Quantity(1),
    ))
}

#[test]
fn close_expires_day_orders_and_a_halt_is_announced() {
    let fixture = Fixture::create_cluster(4).start();
    // It is noon in this zone, so no midnight passes during the test.
    let offset = TimeOfDay(((get_unix_seconds() + DAY_SECONDS / 2) % DAY_SECONDS) as u32);
    let set_hours = |hours: &str| {
        approve_as_quorum(
            &fixture,
            &format!("schedule --hours {hours} --time-zone NOON{offset}"),
        )
    };
    set_hours("09:00-17:00");

    fixture.run("order sell ACME 1 --price 5 --tif day --short");
    fixture.run("order sell ACME 2 --price 5 --tif gtd:2149-01-01");
    fixture.expect_failure(
        "order sell ACME 1 --price 5 --tif gtd:2020-01-01",
        "has passed",
    );
    let orders = fixture.read_json("order list");
    assert_eq!(
        [&orders[0]["time_in_force"], &orders[0]["is_short_sale"]],
        [&json!("day"), &json!(true)]
    );

    approve_as_quorum(&fixture, "halt-market");
    fixture.expect_failure("order buy ACME 1 --market", "the venue is halted");
    assert_contains(
        &fixture.run("firm approve halt-market --firm 3"),
        "already in effect",
    );
    approve_as_quorum(&fixture, "resume-market");

    set_hours("09:00-10:00");
    fixture.expect_failure("order buy ACME 1 --market", "the venue is closed");
    assert_contains(&fixture.run("market"), "closed");
    assert_eq!(
        read_events(&fixture, "executions", 1)[0]["cancellation"]["reason"],
        "expired"
    );
    assert_eq!(count_orders(&fixture, "--firm 0"), 1);

    let events = read_events(&fixture, "trades", 4);
    let phases = events
        .iter()
        .map(|event| ["is_open", "is_halted"].map(|field| event["market_status"][field] == true));
    let expected = [[true, false], [true, true], [true, false], [false, false]];
    assert_eq!(Vec::from_iter(phases), expected);
}

#[test]
fn order_expires_in_an_idle_cluster_and_the_export_attributes_the_next_cancel() {
    let fixture = Fixture::create_cluster(4).start();
    fixture.run("order buy GLOBEX 1 --price 4 --id 1");
    // A slow start of the command can pass the expiry.
    wait_until("an order with a near expiry is accepted", || {
        let expiry = format_timestamp(Timestamp((get_unix_seconds() + 2) * 1_000_000));
        let command = format!("order sell ACME 1 --price 5 --tif gtt:{expiry}");
        fixture.read_json(&command)["status"] == "accepted"
    });
    assert_eq!(
        read_events(&fixture, "executions", 1)[0]["cancellation"]["reason"],
        "expired"
    );

    fixture.run("order cancel 1 --max-age 600");
    fixture.expect_failure("order buy ACME 1 --price 5 --max-age 0.000001", "expired");
    wait_until("the cancel is exported", || {
        _ = std::fs::remove_file(fixture.get_path("orders.csv"));
        fixture.run("audit export --replica 0 --orders orders.csv");
        (fixture.read_columns("orders.csv", "action,symbol,side"))
            .contains(&"cancel,GLOBEX,buy".to_owned())
    });
}

#[test]
fn quorum_and_firm_set_protections_and_list_them() {
    let fixture = Fixture::create_cluster(4).start();
    fixture.run("firm approve holiday 2100-12-24 2100-12-25 2100-12-26 2100-12-31 --firm 1");
    fixture.run("firm approve quotas sessions=500 --of-firms 2 --firm 3");
    approve_as_quorum(
        &fixture,
        "symbol-rules ACME --tick-size 0.05 --band-percent 20",
    );
    let pending = fixture.run("firm approvals --firm 0");
    assert_eq!(pending.lines().count(), 5, "{pending}");
    assert_contains(
        &pending,
        "holiday 2100-12-24: pending, 1 of 3 approvals, from firms [1]",
    );
    assert_contains(&pending, "quota sessions=500 of firm 2: pending");

    fixture.expect_failure("order sell ACME 1 --price 5.01", "tick size");
    fixture.run("order sell ACME 1 --price 5");
    fixture.run("order sell ACME 1 --price 1025000");
    fixture.expect_failure("order buy ACME 2 --market --client 1", "no reference price");
    approve_as_quorum(&fixture, "reference-price ACME=5");
    assert_contains(
        &fixture.run("order buy ACME 2 --market --client 1"),
        "filled 1, open 0, canceled 1",
    );
    fixture.expect_failure(
        "order buy ACME 1 --market --client 1",
        "outside the symbol's band",
    );
    approve_as_quorum(&fixture, "reference-price ACME=7");
    assert_eq!(fixture.read_json("symbols")[0]["reference_price"], "7.0000");
    assert_contains(&fixture.run("firm symbols --firm 2"), "0.0500  20.00%");

    fixture.run("firm set-rules 0 --order-notional-max 100 --firm 0");
    fixture.expect_failure("order buy ACME 21 --price 5", "order_notional_max");
    fixture.expect_failure(
        "firm set-rules 1 --stp off --firm 0",
        "not one of the firm's clients",
    );
    let clients = fixture.read_json("firm clients --firm 0");
    assert_eq!(clients.as_array().unwrap().len(), 1);
    assert_eq!(clients[0]["rules"]["order_notional_max"], "100.0000");
    assert_contains(&fixture.run("firm orders 0 --firm 0"), "1025000.0000");

    fixture.run("firm kill-switch engage 0 --session 1000000000 --firm 0");
    fixture.expect_failure("order buy ACME 1 --price 5", "kill switch");
    fixture.run("order buy ACME 1 --price 5 --session 7");
    let sessions = fixture.read_json("firm sessions 0 --firm 0");
    let summarize = |row: &Value| json!([row["session"], row["order_count"], row["kill_switch"]]);
    assert_eq!(
        [&sessions[0], &sessions[1]].map(summarize),
        [json!([7, 1, "released"]), json!([1_000_000_000, 0, "firm"])]
    );
    fixture.run("firm kill-switch release 0 --session 1000000000 --firm 0");
    fixture.run("order buy ACME 1 --price 5");
}

#[test]
fn drop_copy_key_reads_its_firms_orders_and_fills_with_the_public_trade_id() {
    let fixture = Fixture::create_cluster(4).start();
    fixture.run("keys client --id 1000001");
    fixture.run("firm register 1000001 --firm 0");
    fixture.run("firm drop-copy 1000001 --firm 0");
    fixture.run("order buy ACME 5 --price 5 --client 1");
    fixture.run("order sell ACME 2 --price 5 --short --client 0");
    fixture.expect_failure("order sell ACME 1 --price 5 --client 1000001", "read-only");

    let trade_id = read_events(&fixture, "trades", 1)[0]["trade"]["trade_id"].take();
    assert_eq!(trade_id, "T1-1");
    assert_eq!(
        read_events(&fixture, "executions --client 1", 1)[0]["execution"]["trade_id"],
        trade_id
    );

    let copies = read_events(&fixture, "executions --client 1000001", 2);
    assert!(copies.iter().all(|copy| copy["drop_copy"]["client"] == 0));
    let execution = &copies[0]["drop_copy"]["change"]["execution"];
    assert_eq!(
        [&execution["trade_id"], &execution["is_short_sale"]],
        [&trade_id, &json!(true)]
    );
    assert_eq!(
        copies[1]["drop_copy"]["change"]["request"]["outcome"]["Ok"]["filled_quantity"],
        2
    );
}

#[tokio::test]
async fn lease_survives_a_lost_quorum_and_lapses_without_its_process() {
    let mut fixture = Fixture::create_cluster(4).start();
    let client = fixture.connect_client(ClientId(0));
    let open_session = |id| client.open_session(SessionId(id), Acknowledgement::OnDelivery);
    let renewal_session = open_session(0).await.unwrap();
    let mut leases = Vec::new();
    for id in 1..=2 {
        let lease = SessionLease::start(renewal_session.clone(), SessionId(id), Duration::ZERO);
        leases.push(lease.await.unwrap());
        let session = open_session(id).await.unwrap();
        session.execute(&create_bid(id.into(), 1)).await.unwrap();
    }

    // The primary stays, and the outage is longer than the lease.
    let primary = fixture.read_json("status")["primary"].as_u64().unwrap() as usize;
    let stopped_ids = [2, 3].map(|offset| (primary + offset) % 4);
    stopped_ids.iter().for_each(|&id| fixture.stop_replica(id));
    tokio::time::sleep(Duration::from_secs(10)).await;
    stopped_ids.iter().for_each(|&id| fixture.start_replica(id));
    fixture.wait_for_all();
    assert_eq!(count_orders(&fixture, "--firm 0"), 2);

    leases.remove(0).end(false).await.unwrap();
    client.close().await;
    let cancellation = read_events(&fixture, "executions", 1)[0]["cancellation"].take();
    assert_eq!(
        [&cancellation["session"], &cancellation["reason"]],
        [&json!(2), &json!("disconnect")]
    );
    assert_eq!(count_orders(&fixture, "--firm 0"), 1);
}

#[tokio::test]
async fn depth_snapshot_is_atomic_while_orders_arrive_and_joins_the_feed() {
    const LEVEL_COUNT: u64 = 400;
    let fixture = Fixture::create_cluster(4).start();
    let client = fixture.connect_client(ClientId(0));
    let open_session = |id| client.open_session(SessionId(id), Acknowledgement::OnDelivery);
    let [trader, reader] = [
        open_session(0).await.unwrap(),
        open_session(1).await.unwrap(),
    ];
    let compute_price = |id| id * 151 % LEVEL_COUNT + 1;
    (0..LEVEL_COUNT).for_each(|id| {
        trader
            .submit(&create_bid(id, compute_price(id)))
            .unwrap()
            .discard()
    });

    // The position of each order. Every page of the snapshot changes while the others are read.
    let mut positions = BTreeMap::new();
    let mut enter_orders = async |ids: std::ops::Range<u64>| {
        for id in ids {
            let response = trader.execute(&create_bid(id, compute_price(id))).await;
            positions.insert(id, response.unwrap().position.unwrap());
        }
    };
    enter_orders(LEVEL_COUNT..LEVEL_COUNT + 1).await;
    let join = DepthFeed::join(&reader, "ACME".parse().unwrap());
    let (feed, ()) = tokio::join!(join, enter_orders(LEVEL_COUNT + 1..2 * LEVEL_COUNT));
    let mut feed = feed.unwrap();

    loop {
        let later_ids = positions
            .iter()
            .filter(|(_, position)| **position <= feed.get_position());
        let doubled_prices = Vec::from_iter(later_ids.map(|(id, _)| compute_price(*id)));
        let expected = (1..=LEVEL_COUNT)
            .rev()
            .map(|price| (price, 1 + u32::from(doubled_prices.contains(&price))));
        let levels = feed.list_levels(Side::Buy);
        assert!(
            levels
                .iter()
                .map(|level| (level.price.0, level.order_count))
                .eq(expected)
        );
        if doubled_prices.len() == positions.len() {
            break;
        }
        tokio::time::timeout(TIMEOUT, feed.next())
            .await
            .unwrap()
            .unwrap();
    }

    let snapshot = fixture.read_json("book ACME --snapshot --client 1");
    assert_eq!(
        snapshot["bids"].as_array().unwrap().len(),
        LEVEL_COUNT as usize
    );
    fixture.run("order sell ACME 3 --price 9 --client 1");
    let cursor = snapshot["cursor"].as_str().unwrap();
    assert_contains(
        &fixture.run(&format!("watch depth --after {cursor} --count 1")),
        "9.0000",
    );
}

#[tokio::test]
async fn listings_continue_over_several_pages() {
    const COUNT: u32 = 70;
    let fixture = Fixture::create_cluster(4).start();
    let client = fixture.connect_client(ClientId(0));
    for id in 0..COUNT {
        let session = client
            .open_session(SessionId(id), Acknowledgement::OnDelivery)
            .await;
        let symbol = format!("S{id}").parse().unwrap();
        let order = NewOrder::new(
            ClientOrderId(1),
            symbol,
            Side::Buy,
            Some(Price(1)),
            Quantity(1),
        );
        session
            .unwrap()
            .execute(&Operation::New(order))
            .await
            .unwrap();
    }

    for listing in ["sessions 0", "orders", "symbols"] {
        let rows = fixture.read_json(&format!("firm {listing} --firm 0"));
        assert_eq!(rows.as_array().unwrap().len(), COUNT as usize, "{listing}");
    }
}

#[test]
fn pending_approval_reverts_no_later_change() {
    let fixture = Fixture::create_cluster(4).start();
    let run_as_firm =
        |firm: u16, command: &str| fixture.run(&format!("firm {command} --firm {firm}"));
    for firm in 0..2 {
        run_as_firm(firm, "approve symbol-rules --tick-size 0.05");
        run_as_firm(firm, "approve symbol-rules --band-percent 30");
    }
    assert_contains(
        &approve_as_quorum(&fixture, "symbol-rules --band-percent 2"),
        "applied",
    );
    assert_eq!(
        run_as_firm(0, "approvals").trim(),
        "symbol-rules (tick size 0.0500): pending, 2 of 3 approvals, from firms [0, 1]"
    );

    assert_contains(
        &run_as_firm(0, "withdraw symbol-rules --tick-size 0.05"),
        "withdrawn",
    );
    for (firm, expected) in [(2, "pending"), (3, "applied")] {
        assert_contains(
            &run_as_firm(firm, "approve symbol-rules --tick-size 0.05"),
            expected,
        );
    }
    let expected_rules = json!({"tick_size": "0.0500", "band_basis_points": 200});
    assert_eq!(
        fixture.read_json("market")["rules"]["symbols"],
        expected_rules
    );
}

#[test]
fn omitted_options_keep_their_values() {
    let fixture = Fixture::create_cluster(4).start();
    for change in [
        "schedule --hours 09:30-16:00 --time-zone JST-9 --weekdays mon,tue",
        "schedule --hours 09:30-13:00",
        "symbol-rules --band-percent 5",
        "symbol-rules ACME --tick-size 0.05 --band-percent 20",
        "symbol-rules ACME,GLOBEX --tick-size 0.25",
        "client-rules --order-notional-max 500",
        "client-rules --stp cancel-resting",
    ] {
        assert_contains(&approve_as_quorum(&fixture, change), "applied");
    }
    assert_contains(
        &fixture.run("firm approve schedule --firm 0"),
        "already in effect",
    );

    let expected_rules = json!({
        "holidays": [],
        "schedule": {"time_zone": "JST-9", "open": "09:30:00", "close": "13:00:00", "weekdays": ["mon", "tue"]},
        "symbols": {"tick_size": "0.0001", "band_basis_points": 500},
        "clients": {"order_notional_max": "500.0000", "self_trade_prevention": "cancel-resting"},
    });
    assert_eq!(fixture.read_json("market")["rules"], expected_rules);
    let symbols = fixture.read_json("symbols");
    for (index, basis_points) in [2000, 500].into_iter().enumerate() {
        let expected = json!({"tick_size": "0.2500", "band_basis_points": basis_points});
        assert_eq!(symbols[index]["rules"], expected);
    }

    fixture.run("firm set-limits 0 --order-quantity-max 70 --firm 0");
    assert_contains(
        &fixture.run("firm set-limits 0 --open-orders-max 8 --firm 0"),
        "order_quantity_max 70, open_orders_max 8",
    );
}

/// Writes the TZif file of a zone that changes from UTC to CET at `transition_seconds`, and then follows `rule`.
fn write_zone_file(fixture: &Fixture, name: &str, transition_seconds: u64, rule: &str) {
    let mut content = Vec::new();
    for transition in [
        &[][..],
        &[&transition_seconds.to_be_bytes()[..], &[1]].concat(),
    ] {
        let counts = [0, 0, 0, u32::from(!transition.is_empty()), 2, 8];
        content.extend(b"TZif2".iter().chain(&[0; 15]));
        content.extend(counts.map(u32::to_be_bytes).concat());
        content.extend(transition);
        content.extend(b"\0\0\0\0\0\0\0\0\x0e\x10\0\x04UTC\0CET\0");
    }
    content.extend(format!("\n{rule}\n").bytes());
    std::fs::write(fixture.get_path(name), content).unwrap();
}

#[test]
fn time_zone_that_would_give_other_hours_is_refused() {
    let fixture = Fixture::create_empty();
    write_zone_file(
        &fixture,
        "Irregular",
        get_unix_seconds() + 30 * DAY_SECONDS,
        "CET-1",
    );
    for (zone, expected) in [
        ("UTC+9", "UTC+9 means UTC-09"),
        ("Etc/GMT+9", "the reverse of its offset"),
        (
            "Irregular",
            "its offset is UTC+00, which its rule CET-1 does not give",
        ),
    ] {
        let mut command = fixture.create_command(&format!(
            "firm approve schedule --time-zone {zone} --firm 0"
        ));
        let output = command.env("TZDIR", ".").output().unwrap();
        assert!(!output.status.success());
        assert_contains(&String::from_utf8_lossy(&output.stderr), expected);
    }
}

#[test]
fn new_hours_are_refused_in_a_stored_time_zone_with_a_misleading_sign() {
    let fixture = Fixture::create_cluster(4);
    let path = fixture.get_directory().get_cluster_path();
    let text = std::fs::read_to_string(&path).unwrap();
    let text = text.replace("version = 3", "version = 2");
    std::fs::write(
        path,
        text + "[book.market.schedule]\ntime_zone = \"UTC+9\"\n",
    )
    .unwrap();
    for id in 0..4 {
        fixture.remove_data(id);
        std::fs::remove_file(fixture.get_path(&format!("replica-{id}/initialized"))).unwrap();
        fixture.run(&format!("data init --id {id}"));
    }

    let fixture = fixture.start();
    let change = "schedule --hours 09:00-15:00";
    fixture.expect_failure(
        &format!("firm approve {change} --firm 0"),
        "UTC+9 means UTC-09",
    );
    let output = approve_as_quorum(&fixture, &format!("{change} --time-zone JST-9"));
    assert_contains(&output, "applied");
}

#[test]
fn oversized_file_of_another_firm_is_refused_before_it_is_parsed() {
    let fixture = Fixture::create_empty();
    std::fs::write(fixture.get_path("firm.toml"), "[[a]]\n".repeat(20_000)).unwrap();
    fixture.expect_failure(
        "cluster assemble --name venue firm.toml",
        "larger than 65536 bytes",
    );
}

#[test]
fn assembled_cluster_has_protections_and_trimmed_symbols() {
    let fixture = Fixture::create_empty();
    for id in 0..4 {
        fixture.run(&format!(
            "keys firm --id {id} --address 127.0.0.1:{}",
            7400 + id
        ));
    }
    let files = [0, 1, 2, 3]
        .map(|id| format!("public/firm-{id}.toml"))
        .join(" ");
    let command =
        format!("cluster assemble --name venue {files} --hours 09:30-16:00 --holidays 2027-12-24");
    fixture.expect_failure(
        &format!("{command} --time-zone Mars/Olympus"),
        "POSIX TZ rule",
    );

    write_zone_file(&fixture, "Berlin", 0, "CET-1CEST,M3.5.0,M10.5.0/3");
    let mut command = fixture.create_command(&format!("{command} --time-zone Berlin"));
    command
        .args(["--symbols", "ACME, GLOBEX"])
        .env("TZDIR", ".");
    assert!(command.output().unwrap().status.success());

    let book = fixture.load_config().book;
    assert_eq!(
        book.symbols,
        ["ACME", "GLOBEX"].map(|text| text.parse().unwrap())
    );
    let rules = book.market.unwrap();
    assert_eq!(rules.schedule.time_zone, "CET-1CEST,M3.5.0,M10.5.0/3");
    assert_eq!(rules.holidays.len(), 1);
    assert_eq!(rules.symbols, kestrel_book::SymbolRules::STANDARD);
    assert_eq!(rules.clients, kestrel_book::ClientRules::STANDARD);
}

#[tokio::test]
async fn firm_lists_large_and_small_sessions_in_order() {
    let fixture = Fixture::create_cluster(4).start();
    let client = fixture.connect_client(ClientId(0));
    let mut expected = Vec::new();
    for (session_id, order_count) in [(0, 2500), (1, 1), (2, 2500), (3, 40)] {
        let session = client.open_session(SessionId(session_id), Acknowledgement::OnDelivery);
        let orders = Vec::from_iter((0..order_count).map(|id| create_bid(id, id + 1)));
        session
            .await
            .unwrap()
            .execute_queries(&orders)
            .await
            .unwrap();
        expected.extend((0..order_count).map(|id| json!([session_id, id])));
    }

    let orders = fixture.read_json("firm orders --firm 0");
    let orders = orders.as_array().unwrap().iter();
    let listed =
        Vec::from_iter(orders.map(|order| json!([order["session"], order["client_order_id"]])));
    assert!(listed == expected, "the first order is {}", listed[0]);
    let depth = fixture.read_json("book ACME --levels 2000 --client 1");
    assert_eq!(depth["bids"].as_array().unwrap().len(), 2000);
    assert_eq!(depth["has_more_bids"], true);
}
