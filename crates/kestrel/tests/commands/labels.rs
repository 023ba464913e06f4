//! Only the owning firm reads ClOrdID and Account. Each party has a directory with only its own files.

use std::fs;
use std::path::Path;

use kestrel_book::{
    ClientOrderId, ClientTag, CopiedChange, Event, EventKind, ExtendedOperation, LabelError,
    NewOrder, Operation, OperationResult, OrderLabels, Quantity, Side, TaggedOperation,
};
use kestrel_client::{
    Acknowledgement, ClientId, Cursor, EventStream, NotSent, SessionId, Start, StreamError, Topic,
};
use kestrel_config::{find_free_ports, load_key_file};

use crate::fixture::{Fixture, Process, TIMEOUT, assert_contains, wait_until};
use crate::gateway::socket_trader::SocketTrader;
use crate::gateway::start_gateway;

const GATEWAY: u32 = 1_000_001;
const DROP_COPY: u32 = 1_000_002;
const PROGRAM: u32 = 1_000_003;

fn copy_files(source: &Path, target: &Path) {
    if source.is_dir() {
        for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
            copy_files(&entry.path(), &target.join(entry.file_name()));
        }
    } else {
        fs::create_dir_all(target.parent().unwrap()).unwrap();
        fs::copy(source, target).unwrap();
    }
}

fn distribute_file(fixture: &Fixture, name: &str, source: &str, target: &str) {
    copy_files(
        &fixture.get_path(source).join(name),
        &fixture.get_path(target).join(name),
    );
}

/// Firm 0 keeps its key in `firm`, and each of its clients in a directory that is named by its id. The root holds the
/// replicas, and the keys of the other firms.
fn start_venue() -> Fixture {
    let fixture = Fixture::create_cluster(4).start();
    distribute_file(&fixture, "cluster.toml", ".", "firm");
    distribute_file(&fixture, "firms/firm-0.key", ".", "firm");
    fs::remove_file(fixture.get_path("firms/firm-0.key")).unwrap();

    for id in [GATEWAY, DROP_COPY, PROGRAM] {
        distribute_file(&fixture, "cluster.toml", ".", &id.to_string());
        fixture.run(&format!("keys client --dir {id} --id {id}"));
        fixture.run(&format!(
            "firm register {id} --dir firm --firm 0 --public-key {id}/public/client-{id}.pub"
        ));
    }
    fixture
}

/// Returns the port of the gateway.
fn write_gateway_config(fixture: &Fixture, id: u32, settings: &str) -> u16 {
    let port = find_free_ports(1).unwrap();
    let config = format!(
        "client = {id}\nlisten_address = \"127.0.0.1:{port}\"\nstate_directory = \"state\"\n\
         [[session]]\ncomp_id = \"ALPHA\"\nid = 1\nallow_unauthenticated = true\n{settings}\n"
    );
    fs::write(fixture.get_path(&format!("{id}/gateway.toml")), config).unwrap();
    port
}

fn start_trader(
    fixture: &Fixture,
    id: u32,
    settings: &str,
    next_number: u64,
) -> (Process, SocketTrader) {
    let port = write_gateway_config(fixture, id, settings);
    let process = start_gateway(fixture, &format!("gateway --dir {id}"), port);
    let mut trader = SocketTrader::log_on(port, "ALPHA", next_number);
    trader.expect_message("35=A");
    (process, trader)
}

fn create_order(id: u64, side: Side, tag: ClientTag) -> TaggedOperation {
    let order = NewOrder::new(
        ClientOrderId(id),
        "KES".parse().unwrap(),
        side,
        "5".parse().ok(),
        Quantity(4),
    );
    TaggedOperation {
        term: 0,
        operation: Operation::New(order),
        replaces_as_post_only: false,
        tag,
    }
}

/// Sends an order through the client library, and checks that its result and its event have the labels.
async fn send_order(fixture: &Fixture, id: u64, side: Side, account: &str) {
    let labels = OrderLabels {
        cl_ord_id: b"SECRET-P",
        account: account.as_bytes(),
    };
    let tag = labels.to_tag().unwrap();
    let operation = ExtendedOperation::Tagged(create_order(id, side, tag.clone()));

    let key = load_key_file(&fixture.get_path(&format!("{PROGRAM}/clients/client-{PROGRAM}.key")));
    let client = fixture.connect_with_key(ClientId(PROGRAM), std::sync::Arc::new(key.unwrap()));
    let session = client
        .open_session(SessionId(1), Acknowledgement::OnDelivery)
        .await
        .unwrap();
    let mut stream = client
        .subscribe(Topic::Private, Start::Latest)
        .await
        .unwrap();
    let result = session.execute(&operation).await.unwrap().get_book_result();
    let Ok(OperationResult::Tagged(result)) = result else {
        panic!("{result:?}")
    };
    assert_eq!(
        result.updates[0].change.get_order().unwrap().annotation.tag,
        tag
    );

    loop {
        for event in stream.next().await.unwrap().events {
            if let EventKind::OrderUpdate(update) = event.decode::<Event>().unwrap().kind {
                assert_eq!(*update, result.updates[0]);
                return client.close().await;
            }
        }
    }
}

fn format_tables(name: &str) -> String {
    format!("--orders {name}.orders --trades {name}.trades --positions {name}.positions")
}

#[tokio::test]
async fn labels_reach_their_firms_drop_copy_and_exports_and_no_rival() {
    let fixture = start_venue();
    fixture.run(&format!("firm drop-copy {DROP_COPY} --dir firm --firm 0"));
    distribute_file(&fixture, "labels", "firm", &DROP_COPY.to_string());
    let (_copy_gateway, mut copy) = start_trader(&fixture, DROP_COPY, "drop_copy = true", 1);
    let (_gateway, mut trader) = start_trader(&fixture, GATEWAY, "", 1);

    trader.send_message("D 11=SECRET-F|1=SECRET-FUND|55=KES|54=2|40=2|44=5|38=10");
    trader.expect_message("150=0|11=SECRET-F|1=SECRET-FUND");
    copy.expect_message("150=0|11=SECRET-F|1=SECRET-FUND");
    send_order(&fixture, 1, Side::Buy, "SECRET-BANK").await;
    trader.expect_message("150=F|11=SECRET-F|1=SECRET-FUND");
    copy.expect_message("150=F|11=SECRET-F|1=SECRET-FUND");
    copy.expect_message("150=0|11=SECRET-P|1=SECRET-BANK");
    assert_contains(
        &fixture.run(&format!(
            "order list --dir {GATEWAY} --client {GATEWAY} --session 1"
        )),
        "SECRET-F",
    );

    fixture.run(&format!(
        "audit export --replica 1 --log day.log {}",
        format_tables("rival")
    ));
    for name in ["day.log", "rival.orders", "rival.trades", "rival.positions"] {
        let content = fs::read(fixture.get_path(name)).unwrap();
        assert!(
            !String::from_utf8_lossy(&content).contains("SECRET"),
            "{name}"
        );
    }
    assert_eq!(
        fixture.read_columns("rival.positions", "account"),
        ["\\encrypted"]
    );
    fixture.run(&format!(
        "audit extract --dir firm --log day.log {}",
        format_tables("own")
    ));
    assert_eq!(
        fixture.read_columns("own.orders", "cl_ord_id"),
        ["SECRET-F", "SECRET-P"]
    );
    assert_eq!(
        fixture.read_columns("own.trades", "maker_account"),
        ["SECRET-FUND"]
    );
    assert_eq!(
        fixture.read_columns("own.positions", "account"),
        ["SECRET-BANK", "SECRET-FUND"]
    );

    let format_verification = |directory, name| {
        format!(
            "audit verify --dir {directory} --log day.log {}",
            format_tables(name)
        )
    };
    for (directory, name, expected_count) in [
        (".", "rival", None),
        ("firm", "own", None),
        (".", "own", Some(5)),
        ("firm", "rival", Some(4)),
    ] {
        let output = fixture.run(&format_verification(directory, name));
        match expected_count {
            Some(count) => assert_contains(
                &output,
                &format!("labels of {count} rows were not compared"),
            ),
            None => assert!(!output.contains("not compared"), "{output}"),
        }
    }
    for (directory, name, original, replacement) in [
        ("firm", "own.orders", "SECRET-FUND", "OTHER"),
        ("firm", "own.positions", "SECRET-FUND", "SECRET-OTHER"),
        (
            ".",
            "own.positions",
            "KES,4,0,4,20.0000",
            "KES,5,0,5,25.0000",
        ),
        (".", "own.positions", "KES,4,0,4,", "KES,4,0,3,"),
        (".", "own.positions", "BANK,KES", "BANK,ACME"),
    ] {
        let text = fixture.read_file(name);
        fs::write(fixture.get_path(name), text.replace(original, replacement)).unwrap();
        fixture.expect_failure(&format_verification(directory, "own"), name);
        fs::write(fixture.get_path(name), text).unwrap();
    }
}

#[tokio::test]
async fn labels_survive_a_new_firm_key_and_a_revocation_and_exclude_the_evicted_key() {
    let fixture = start_venue();
    send_order(&fixture, 1, Side::Sell, "EARLIER").await;

    distribute_file(&fixture, "cluster.toml", ".", "successor");
    distribute_file(&fixture, "labels", "firm", "successor");
    let port = find_free_ports(1).unwrap();
    fixture.run(&format!(
        "keys firm --dir successor --id 0 --address 127.0.0.1:{port}"
    ));
    assert_contains(&fixture.run("keys labels --dir successor"), "4 label keys");
    for firm in 1..4 {
        fixture.run(&format!(
            "firm approve member successor/public/firm-0.toml --firm {firm} --timeout 90"
        ));
    }

    send_order(&fixture, 2, Side::Sell, "LATER").await;
    let listing = fixture.run(&format!(
        "order list --dir {PROGRAM} --client {PROGRAM} --session 1"
    ));
    assert_eq!(listing.matches("SECRET-P").count(), 2, "{listing}");
    fixture.run(&format!("firm revoke {PROGRAM} --dir successor --firm 0"));

    fixture.run("audit export --replica 1 --log day.log");
    for (directory, expected) in [
        ("successor", ["EARLIER", "LATER"]),
        ("firm", ["EARLIER", "\\encrypted"]),
    ] {
        let name = format!("{directory}.csv");
        fixture.run(&format!(
            "audit extract --dir {directory} --log day.log --cancellations {name}"
        ));
        let mut accounts = fixture.read_columns(&name, "account");
        accounts.sort();
        assert_eq!(accounts, expected);
    }
}

#[test]
fn successor_without_the_revoked_clients_label_key_stops_and_loses_no_fill() {
    let fixture = start_venue();
    let (mut gateway, mut trader) = start_trader(&fixture, GATEWAY, "", 1);
    trader
        .send_message("D 11=a|1=FUND|55=KES|54=2|40=2|44=5|38=10")
        .expect_message("150=0");
    let next_number = trader.get_next_number();
    drop(trader);
    gateway.send_signal(libc::SIGTERM);
    gateway.0.wait().unwrap();

    fixture.run("order buy KES 6 --price 5 --client 1");
    fixture.run(&format!(
        "firm revoke {GATEWAY} --successor {PROGRAM} --dir firm --firm 0"
    ));
    distribute_file(
        &fixture,
        "state",
        &GATEWAY.to_string(),
        &PROGRAM.to_string(),
    );
    write_gateway_config(&fixture, PROGRAM, "");
    fixture.expect_failure(&format!("gateway --dir {PROGRAM}"), "without its label key");

    distribute_file(
        &fixture,
        "labels",
        &GATEWAY.to_string(),
        &PROGRAM.to_string(),
    );
    let (_gateway, mut trader) = start_trader(&fixture, PROGRAM, "", next_number);
    trader.expect_message("150=F|11=a|1=FUND|14=6");
}

#[tokio::test]
async fn labels_too_long_to_encrypt_are_refused_before_they_get_a_number() {
    let fixture = Fixture::create_cluster(4).start();
    fixture.run("order buy KES 1 --price 1 --session 1");
    let client = fixture.connect_client(ClientId(0));
    let session = client.open_session(SessionId(1), Acknowledgement::OnDelivery);
    let session = session.await.unwrap();
    let [longest, too_long] = [155, 156].map(|length| {
        let text = format!("11={}\x01", "a".repeat(length - 4));
        create_order(
            length as u64,
            Side::Buy,
            ClientTag::new(text.as_bytes()).unwrap(),
        )
    });

    // A resumed session defers its requests until it has listed its orders.
    let pending = session.submit_labeled(longest, false, Default::default());
    for result in [
        session.submit_labeled(too_long.clone(), false, Default::default()),
        session.submit(&ExtendedOperation::Tagged(too_long)),
    ] {
        assert_eq!(
            result.err(),
            Some(NotSent::Labels(LabelError::TooLong(156)).into())
        );
    }
    pending.unwrap().await.unwrap().get_order_result().unwrap();
}

/// Replaces the keys of firm 0 with new ones in the directory `new`.
fn replace_firm_key(fixture: &Fixture) {
    distribute_file(fixture, "cluster.toml", ".", "new");
    distribute_file(fixture, "labels", "firm", "new");
    let address = &fixture.load_config().replica_addresses[0];
    fixture.run(&format!("keys firm --dir new --id 0 --address {address}"));
    for firm in 1..4 {
        fixture.run(&format!(
            "firm approve member new/public/firm-0.toml --firm {firm} --timeout 90"
        ));
    }
    wait_until("the configuration changes", || {
        fixture.collect_output("status");
        fixture.load_config().cluster.get_configuration_number() == 1
    });
}

#[tokio::test]
async fn drop_copy_waits_for_the_label_keys_of_a_new_firm_key() {
    let fixture = start_venue();
    fixture.run(&format!("firm drop-copy {DROP_COPY} --dir firm --firm 0"));
    distribute_file(&fixture, "labels", "firm", &DROP_COPY.to_string());
    let (_copy_gateway, mut copy) = start_trader(&fixture, DROP_COPY, "drop_copy = true", 1);
    replace_firm_key(&fixture);

    send_order(&fixture, 1, Side::Buy, "SECRET-BANK").await;
    // The drop copy reads the order meanwhile.
    std::thread::sleep(std::time::Duration::from_secs(2));
    fixture.run("keys labels --dir new");
    distribute_file(&fixture, "labels", "new", &DROP_COPY.to_string());

    copy.expect_message("150=0|11=SECRET-P|1=SECRET-BANK");
}

/// Returns the account in the next order on the stream of a drop copy.
async fn read_copied_account(stream: &mut EventStream) -> Result<Vec<u8>, StreamError> {
    loop {
        let update = tokio::time::timeout(TIMEOUT, stream.next()).await.unwrap();
        for event in update?.events {
            if let EventKind::DropCopy(copy) = event.decode::<Event>().unwrap().kind
                && let CopiedChange::Request { tag: Some(tag), .. } = copy.change
            {
                return Ok(OrderLabels::from_tag(&tag).account.to_vec());
            }
        }
    }
}

#[tokio::test]
async fn library_drop_copy_waits_for_the_label_keys_of_a_new_firm_key() {
    let fixture = start_venue();
    fixture.run(&format!("firm drop-copy {DROP_COPY} --dir firm --firm 0"));
    distribute_file(&fixture, "labels", "firm", ".");
    let key =
        load_key_file(&fixture.get_path(&format!("{DROP_COPY}/clients/client-{DROP_COPY}.key")));
    let client = fixture.connect_with_key(ClientId(DROP_COPY), std::sync::Arc::new(key.unwrap()));
    let stream = client.subscribe(Topic::Private, Start::At(Cursor::GENESIS));
    let mut stream = stream.await.unwrap();
    send_order(&fixture, 1, Side::Buy, "EARLIER").await;
    assert_eq!(read_copied_account(&mut stream).await.unwrap(), b"EARLIER");

    replace_firm_key(&fixture);
    send_order(&fixture, 2, Side::Buy, "LATER").await;
    assert_eq!(
        read_copied_account(&mut stream).await,
        Err(StreamError::MissingLabelKey(ClientId(PROGRAM)))
    );
    let resumed = client.subscribe(Topic::Private, Start::At(stream.get_cursor()));
    let mut resumed = resumed.await.unwrap();

    fixture.run("keys labels --dir new");
    distribute_file(&fixture, "labels", "new", ".");
    assert_eq!(read_copied_account(&mut stream).await.unwrap(), b"LATER");
    assert_eq!(read_copied_account(&mut resumed).await.unwrap(), b"LATER");
}
