//! `order`, `book` and `firm`, and the CSV that `audit export` writes for them.

use std::fs::File;
use std::io::Read;
use std::process::Stdio;
use std::thread;

use kestrel_book::{ClientOrderId, NewOrder, Operation, Price, Quantity, Side};
use kestrel_client::{Acknowledgement, ClientId, SessionId};
use serde_json::json;

use crate::fixture::{Fixture, Process, assert_contains, wait_until};

#[test]
fn orders_trade_and_are_exported_in_order() {
    let mut fixture = Fixture::create_cluster(4).start();
    assert_contains(
        &fixture.run("order sell ACME 100 --price 10.5 --id 7"),
        "filled 0, open 100",
    );
    assert_contains(
        &fixture.run("order buy ACME 30 --market --client 1 --session 5 --id 1"),
        "filled 30, open 0",
    );
    assert_contains(
        &fixture.run("order replace 7 50 --price 10.05 --id 8"),
        "open 50",
    );
    fixture.expect_failure(
        "order buy ACME 1 --price 11 --post-only --id 9",
        "would trade",
    );
    assert_contains(
        &fixture.run("order buy ACME 5 --price 11 --stp cancel-incoming --id 10"),
        "canceled 5",
    );
    assert_contains(
        &fixture.run("order buy ACME 51 --price 11 --tif FOK --id 11"),
        "filled 0",
    );
    assert_eq!(
        fixture.read_json("book ACME")["asks"],
        json!([{ "price": "10.0500", "quantity": 50, "order_count": 1 }])
    );
    assert_contains(
        &fixture.run("order list"),
        "8  ACME    sell  10.0500    50      30",
    );
    fixture.run("order cancel 8 --id 12");
    assert_eq!(
        fixture.read_json("order cancel 8 --id 13")["reject_reason"],
        "unknown_order"
    );
    fixture.run("order buy =A1,\"B\" 1 --price 0.0001 --id 14");
    assert_contains(
        &fixture.run("order mass-cancel --side buy"),
        "canceled 1 order",
    );

    fixture.run("audit export --replica 2 --orders orders.csv --trades trades.csv");
    let columns = "session,action,client_order_id,symbol,side,price,quantity,time_in_force,original_client_order_id,\
        position,status,options";
    let expected = [
        "1000000000,new,7,ACME,sell,10.5000,100,gtc,,0,accepted,",
        "5,new,1,ACME,buy,,30,gtc,,1,accepted,",
        "1000000000,replace,8,ACME,sell,10.0500,50,,7,2,accepted,",
        "1000000000,new,9,ACME,buy,11.0000,1,gtc,,3,rejected,post-only",
        "1000000000,new,10,ACME,buy,11.0000,5,gtc,,4,accepted,cancel-incoming",
        "1000000000,new,11,ACME,buy,11.0000,51,fok,,5,accepted,",
        "1000000000,cancel,12,ACME,sell,,,,8,9,accepted,",
        "1000000000,cancel,13,,,,,,8,10,rejected,",
        "1000000000,new,14,'=A1,\"B\",buy,0.0001,1,gtc,,11,accepted,",
        "1000000000,mass_cancel,,,buy,,,,,12,accepted,",
    ];
    assert_eq!(fixture.read_columns("orders.csv", columns), expected);
    let columns = "symbol,price,quantity,taker_side,taker_session,taker_id,maker_session,maker_id";
    assert_eq!(
        fixture.read_columns("trades.csv", columns),
        ["ACME,10.5000,30,buy,5,1,1000000000,7"]
    );

    fixture.stop_replica(2);
    fixture.run("audit export --replica 2 --orders stopped.csv");
    assert_eq!(
        fixture.read_file("stopped.csv"),
        fixture.read_file("orders.csv")
    );
}

#[test]
fn concurrent_commands_share_the_session_and_reads_span_pages() {
    let fixture = Fixture::create_cluster(4).start();
    thread::scope(|scope| {
        for price in 1..=25 {
            let fixture = &fixture;
            scope.spawn(move || fixture.run(&format!("order buy ACME 1 --price {price}")));
        }
    });
    assert_eq!(
        fixture.read_json("order list").as_array().unwrap().len(),
        25
    );
    let book = fixture.read_json("book ACME --levels 24");
    assert_eq!(
        (&book["bids"][23]["price"], &book["has_more_bids"]),
        (&json!("2.0000"), &json!(true))
    );
    assert_eq!(fixture.read_json("order mass-cancel")["canceled_count"], 25);
    assert_contains(&fixture.run("book ACME"), "No resting orders");
}

#[test]
fn reads_leave_a_session_to_its_process() {
    const ORDER_COUNT: u64 = 3000;
    let fixture = Fixture::create_cluster(4).start();
    let client = fixture.connect_client(ClientId(0));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let session = runtime
        .block_on(client.open_session(SessionId(5), Acknowledgement::OnDelivery))
        .unwrap();
    let create_order = |id| {
        let symbol = "ACME".parse().unwrap();
        Operation::New(NewOrder::new(
            ClientOrderId(id),
            symbol,
            Side::Buy,
            Some(Price(1)),
            Quantity(1),
        ))
    };
    for id in 1..ORDER_COUNT {
        session.submit(&create_order(id)).unwrap().discard();
    }
    runtime
        .block_on(session.execute(&create_order(ORDER_COUNT)))
        .unwrap();

    let orders = fixture.read_json("order list --session 5");
    let ids = orders
        .as_array()
        .unwrap()
        .iter()
        .map(|order| order["client_order_id"].as_u64().unwrap());
    assert!(ids.eq(1..=ORDER_COUNT));
    assert_eq!(fixture.read_json("order get 7 --session 5"), orders[6]);
    fixture.expect_failure(
        "order get 0 --session 5",
        "no order with this client order id",
    );
    fixture.run("book ACME --session 5");
    runtime.block_on(session.execute(&create_order(0))).unwrap();

    fixture.run("order resume --session 5");
    assert!(runtime.block_on(session.execute(&create_order(0))).is_err());
}

#[test]
fn misspelled_symbol_is_pointed_out() {
    let fixture = Fixture::create_cluster(4).start();
    fixture.run("order buy ACME 1 --price 1");
    fixture.expect_failure("order mass-cancel --symbol acme", "has orders of \"ACME\"");
    assert_contains(&fixture.run("book acme"), "did you mean ACME?");
    assert_contains(
        &fixture.run("order mass-cancel --symbol OTHER"),
        "canceled 0 orders",
    );
    assert_contains(
        &fixture.run("order mass-cancel --symbol ACME"),
        "canceled 1 order",
    );
}

#[test]
fn firm_registers_limits_and_revokes_only_its_own_client() {
    let fixture = Fixture::create_cluster(4).start();
    fixture.run("keys client --id 2000001");
    fixture.expect_failure("keys client --id 2000001", "already exists");
    fixture.expect_failure("order list --client 2000001 --timeout 1", "client 2000001");
    fixture.expect_failure("firm register 2000001 --firm 0", "outside the firm's range");
    fixture.expect_failure(
        "firm register 2000001 --firm 1 --public-key clients/client-2000001.key",
        "public key",
    );
    fixture.run("firm register 2000001 --firm 1");
    fixture.run("firm set-limits 2000001 --firm 1 --order-quantity-max 10 --open-orders-max 1");
    fixture.expect_failure(
        "order buy ACME 11 --price 1 --client 2000001",
        "order_quantity_max",
    );
    fixture.run("order buy ACME 10 --price 1 --client 2000001");
    fixture.expect_failure(
        "order buy ACME 1 --price 1 --client 2000001",
        "open_orders_max",
    );
    fixture.expect_failure(
        "firm revoke 2000001 --firm 0",
        "not one of the firm's clients",
    );
    assert_contains(
        &fixture.run("firm revoke 2000001 --firm 1"),
        "canceled 1 order",
    );
    fixture.expect_failure("order buy ACME 1 --price 1 --client 2000001", "revoked");
    assert_contains(&fixture.run("book ACME"), "No resting orders");
}

#[test]
fn halt_takes_five_firms_and_a_late_approval_does_not_carry_over() {
    let fixture = Fixture::create_cluster(7).start();
    for firm in [0, 1, 2, 3, 3] {
        assert_contains(
            &fixture.run(&format!("firm approve halt ACME --firm {firm}")),
            "pending",
        );
    }
    fixture.run("firm withdraw halt ACME --firm 0");
    assert_contains(
        &fixture.run("firm approve halt ACME --firm 4"),
        "4 of 5 approvals, from firms [1, 2, 3, 4]",
    );
    fixture.run("order buy ACME 1 --price 1");
    assert_contains(&fixture.run("firm approve halt ACME --firm 5"), "applied");
    fixture.expect_failure("order buy ACME 1 --price 1", "halted");
    assert_contains(
        &fixture.run("firm approve halt ACME --firm 6"),
        "already in effect",
    );
    assert_contains(&fixture.run("firm approvals halt ACME --firm 6"), "0 of 5");
    for firm in 0..5 {
        fixture.run(&format!("firm approve resume ACME --firm {firm}"));
    }
    fixture.run("order buy ACME 1 --price 1");
}

#[test]
fn firms_assemble_identical_cluster_files() {
    let fixture = Fixture::create_empty();
    for id in 0..4 {
        fixture.run(&format!(
            "keys firm --dir {id} --id {id} --address 127.0.0.1:{}",
            7400 + id
        ));
    }
    let assemble = |directory: &str, symbols: &str, ids: &[u16]| {
        let files: Vec<_> = ids
            .iter()
            .map(|id| format!("{id}/public/firm-{id}.toml"))
            .collect();
        format!(
            "cluster assemble --dir {directory} --name venue --symbols {symbols} {}",
            files.join(" ")
        )
    };
    fixture.run(&assemble("0", "A,B", &[0, 1, 2, 3]));
    fixture.run(&assemble("1", "B,A", &[3, 1, 0, 2]));
    fixture.run(&assemble("2", "A,C", &[0, 1, 2, 3]));
    fixture.expect_failure(&assemble("3", "A,B", &[0, 1, 1, 3]), "expected id 2");
    fixture.expect_failure(&assemble("3", "A,B", &[0, 1, 2]), "3f + 1");
    assert_eq!(
        fixture.read_file("0/cluster.toml"),
        fixture.read_file("1/cluster.toml")
    );
    let mut with_spaces = fixture.create_command(&assemble("spaces", "B", &[0, 1, 2, 3]));
    let output = with_spaces.args(["--symbols", " B, A "]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(
        fixture.read_file("0/cluster.toml"),
        fixture.read_file("spaces/cluster.toml")
    );

    let digest = fixture.run("cluster digest --dir 0");
    fixture.run(&format!(
        "cluster digest --dir 1 --expect {}",
        digest.trim()
    ));
    fixture.expect_failure(
        &format!("cluster digest --dir 2 --expect {}", digest.trim()),
        "has digest",
    );

    fixture.run("data init --dir 0 --replica 0");
    std::fs::remove_dir_all(fixture.get_path("0/replica-0/data")).unwrap();
    fixture.expect_failure("data init --dir 0 --replica 0", "already initialized");
    fixture.expect_failure("data init --dir 0 --replica 1", "replica.key");
}

#[test]
fn reads_leave_the_note_of_an_unknown_outcome() {
    let fixture = Fixture::create_cluster(4).start();
    enter_unacknowledged_orders(&fixture, 1);

    for read in [
        "book ACME",
        "order list",
        "order list --session 7",
        "order get 1",
        "market",
        "symbols",
    ] {
        fixture.run(read);
    }
    let mut resume = fixture.create_command("order resume");
    assert!(
        !resume
            .stderr(open_full_device())
            .output()
            .unwrap()
            .status
            .success()
    );

    assert_contains(&fixture.run("order resume"), "note: the earlier request 1");
    assert!(!fixture.run("order resume").contains("note:"));
}

fn open_full_device() -> File {
    File::options().write(true).open("/dev/full").unwrap()
}

/// Enters orders in the commands' default session.
fn enter_unacknowledged_orders(fixture: &Fixture, order_count: u64) {
    let client = fixture.connect_client(ClientId(0));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let session = client
            .open_session(SessionId(1_000_000_000), Acknowledgement::Explicit)
            .await
            .unwrap();
        let submit_order = |id| {
            let order = NewOrder::new(
                ClientOrderId(id),
                "ACME".parse().unwrap(),
                Side::Buy,
                Some(Price(1)),
                Quantity(1),
            );
            session.submit(&Operation::New(order)).unwrap()
        };
        for pending in Vec::from_iter((1..=order_count).map(submit_order)) {
            pending.await.unwrap();
        }
    });
}

#[test]
fn result_that_cannot_be_written_has_an_unknown_outcome_and_a_note() {
    let fixture = Fixture::create_cluster(4).start();
    let mut command = fixture.create_command("order buy ACME 1 --price 1");

    let output = command.stdout(open_full_device()).output().unwrap();

    assert_eq!(output.status.code(), Some(3));
    assert_contains(&fixture.run("order resume"), "note: the earlier request 1");
}

#[test]
fn unread_listing_blocks_no_other_command_of_its_key() {
    let fixture = Fixture::create_cluster(4).start();
    enter_unacknowledged_orders(&fixture, 3000);
    for (listing, other) in [
        ("order list", "order buy ACME 1 --price 1 --session 7"),
        ("firm orders --firm 0", "firm kill-switch engage 0 --firm 0"),
    ] {
        let mut command = fixture.create_command(listing);
        let mut listing = Process(
            command
                .stdout(Stdio::piped())
                .stderr(Stdio::null())
                .spawn()
                .unwrap(),
        );
        listing
            .0
            .stdout
            .as_mut()
            .unwrap()
            .read_exact(&mut [0])
            .unwrap();

        let mut other = fixture.spawn(other, "other.log");
        wait_until("the other command has ended", || {
            other.0.try_wait().unwrap().is_some()
        });
        assert!(other.0.wait().unwrap().success());
    }
}

#[test]
fn result_and_note_that_wait_for_a_full_pipe_are_kept() {
    let fixture = Fixture::create_cluster(4).start();
    let (_reader, mut full_pipe) = std::io::pipe().unwrap();
    // SAFETY: the command takes no pointer.
    let capacity = unsafe {
        libc::fcntl(
            std::os::fd::AsRawFd::as_raw_fd(&full_pipe),
            libc::F_GETPIPE_SZ,
        )
    };
    std::io::Write::write_all(&mut full_pipe, &vec![0; capacity as usize]).unwrap();

    for id in 1..=2 {
        let mut command = fixture.create_command("order buy ACME 1 --price 1");
        command
            .stdout(full_pipe.try_clone().unwrap())
            .stderr(full_pipe.try_clone().unwrap());
        let _killed_process = Process(command.spawn().unwrap());
        // The read waits for the key's lock, so the command has closed its session.
        wait_until("the order rests", || {
            let mut read = fixture.create_command(&format!("order get {id}"));
            read.output().unwrap().status.success()
        });
    }

    let notes = fixture.run("order resume");
    assert_contains(&notes, "note: the earlier request 1 ");
    assert_contains(&notes, "note: the earlier request 2 ");
}

#[test]
fn resume_waits_for_a_slow_reader_of_its_notes() {
    let fixture = start_cluster_with_notes();
    let (mut reader, writer) = std::io::pipe().unwrap();
    let mut process = Process(
        fixture
            .create_command("order resume")
            .stderr(writer)
            .spawn()
            .unwrap(),
    );
    std::io::Read::read_exact(&mut reader, &mut [0]).unwrap();
    // The read waits for the key's lock, so the notes have filled the pipe.
    fixture.run("market");

    let notes = std::io::read_to_string(reader).unwrap();
    assert_contains(&notes, "note: the earlier request 2101 ");
    assert!(process.0.wait().unwrap().success());
}

#[test]
fn max_age_includes_the_wait_for_the_session() {
    let fixture = Fixture::create_cluster(4).start();
    let key_lock = File::open(fixture.get_path("clients/client-0.key")).unwrap();
    key_lock.lock().unwrap();
    let mut order = fixture.spawn("order buy ACME 1 --price 1 --max-age 1", "order.log");
    wait_until("the order has waited for 2 s", || {
        fixture
            .read_file("order.log")
            .contains("waiting for another command")
    });

    key_lock.unlock().unwrap();

    assert_eq!(order.0.wait().unwrap().code(), Some(1));
    assert_contains(&fixture.read_file("order.log"), "expired");
}

#[test]
fn closed_pipe_skips_no_approval() {
    let fixture = Fixture::create_cluster(4).start();
    let (_, closed_pipe) = std::io::pipe().unwrap();
    let mut command = fixture.create_command("firm approve halt FIRST LAST --firm 0");

    assert!(command.stdout(closed_pipe).status().unwrap().success());

    assert_contains(&fixture.run("firm approvals halt LAST --firm 0"), "1 of 3");
}

#[test]
fn command_does_not_run_if_it_could_not_store_an_eviction() {
    let fixture = Fixture::create_cluster(4).start();
    let path = fixture.get_path("configurations");
    std::os::unix::fs::symlink("missing/directory", &path).unwrap();

    let output = fixture
        .create_command("book ACME")
        .env("XDG_STATE_HOME", path)
        .output()
        .unwrap();

    assert_eq!(output.status.code(), Some(1));
    assert_contains(
        &String::from_utf8_lossy(&output.stderr),
        "would trust evicted keys",
    );
}

#[test]
fn firm_command_shows_the_undelivered_result_of_the_previous_one() {
    let fixture = Fixture::create_cluster(4).start();
    let mut command = fixture.create_command("firm kill-switch engage 0 --firm 0");
    let output = command.stdout(open_full_device()).output().unwrap();
    assert_eq!(output.status.code(), Some(3));

    assert_contains(
        &fixture.run("firm clients --firm 0"),
        "note: the earlier request 1 completed",
    );
}

#[test]
fn mass_cancel_without_a_match_succeeds_at_a_full_cache() {
    let fixture = Fixture::create_cluster(4).start();
    fixture.run("firm set-quotas 0 cached_results=20 --firm 0");
    enter_unacknowledged_orders(&fixture, 20);

    assert_contains(
        &fixture.run("order mass-cancel --symbol ACME --session 7"),
        "canceled 0 orders",
    );
}

#[test]
fn reads_work_at_a_full_session_quota_and_leave_the_note() {
    let fixture = Fixture::create_cluster(4).start();
    fixture.run("firm set-quotas 0 sessions=1 --firm 0");
    let mut order = fixture.create_command("order buy ACME 1 --price 1");
    order.stdout(open_full_device()).output().unwrap();

    for command in [
        "order list",
        "order get 1",
        "book ACME",
        "book ACME --snapshot",
        "market",
        "symbols",
    ] {
        fixture.run(command);
    }

    assert_contains(&fixture.run("order resume"), "note: the earlier request 1 ");
}

#[test]
fn note_that_cannot_be_written_blocks_no_request_and_is_kept() {
    let fixture = Fixture::create_cluster(4).start();

    for command in [
        "order buy ACME 1 --price 1",
        "order mass-cancel",
        "order resume",
    ] {
        let status = fixture
            .create_command(command)
            .stdout(open_full_device())
            .stderr(open_full_device())
            .status();
        assert!(!status.unwrap().success(), "{command}");
    }

    assert!(!fixture.run("order list").contains("ACME"));
    let notes = fixture.run("order resume");
    assert_contains(&notes, "note: the earlier request 1 ");
    assert_contains(&notes, "note: the earlier request 2 ");
    assert!(!fixture.run("order resume").contains("note:"));
}

#[test]
fn reads_take_no_session_of_the_quota() {
    let fixture = Fixture::create_cluster(4).start();
    fixture.run("firm set-quotas 0 sessions=1 --firm 0");
    fixture.run("market");

    fixture.run("order buy ACME 1 --price 1");

    assert_contains(&fixture.run("order list"), "ACME");
}

/// Client 0 is at its `sessions` quota, and notes take half of its default session's window.
fn start_cluster_with_notes() -> Fixture {
    let fixture = Fixture::create_cluster(4).start();
    fixture.run("firm set-quotas 0 sessions=1 --firm 0");
    let key = kestrel_config::load_key_file(&fixture.get_path("clients/client-0.key")).unwrap();
    let client = fixture.connect_with_key(kestrel_client::ClientId(0), std::sync::Arc::new(key));
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .build();
    runtime.unwrap().block_on(async {
        let id = kestrel_client::SessionId(1_000_000_000);
        let session = client
            .open_session(id, kestrel_client::Acknowledgement::Explicit)
            .await
            .unwrap();
        let operation = kestrel_book::Operation::MassCancel {
            symbol: None,
            side: None,
            start: None,
        };
        (0..2100).for_each(|_| session.submit(&operation).unwrap().discard());
        session.execute(&operation).await.unwrap();
        client.close().await;
    });

    fixture
}

#[test]
fn reads_continue_behind_notes_at_a_full_quota() {
    let fixture = start_cluster_with_notes();

    fixture.run("market");

    assert_contains(&fixture.run("order resume"), "note: the earlier request 1 ");
}
