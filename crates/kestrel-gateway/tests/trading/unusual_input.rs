//! Extreme values in a trader's messages, and in the orders that another program has left in its session.

use kestrel_book::{
    ClientOrderId, ClientTag, ExtendedOperation, NewOrder, Operation, Price, Quantity, Side,
    TaggedOperation,
};
use kestrel_gateway::message::Header;
use kestrel_protocol::state_machine::Authority;

use crate::recovery::{BUY, lose_directory};
use crate::world::{ALPHA, CLIENT, World, get_session_id};

/// Enters an order in ALPHA's session without a gateway.
pub fn enter_labeled_order(world: &World, id: u64, labels: &str) {
    let symbol = "Y".parse().unwrap();
    let order = NewOrder::new(
        ClientOrderId(id),
        symbol,
        Side::Buy,
        Some(Price(1)),
        Quantity(1),
    );
    let operation = ExtendedOperation::Tagged(TaggedOperation {
        term: 0,
        operation: Operation::New(order),
        replaces_as_post_only: false,
        tag: ClientTag::new(labels.replace('|', "\x01").as_bytes()).unwrap(),
    });
    let owner = (CLIENT, get_session_id(ALPHA));
    world
        .get_cluster()
        .execute_operation(owner, Authority::Client, &operation.encode());
}

/// Returns a world in which a library client has entered an order in ALPHA's session before the gateway's start.
fn start_with_labeled_order(id: u64, labels: &str) -> World {
    let mut world = World::new(0);
    enter_labeled_order(&world, id, labels);
    world.start_gateway(0).unwrap();
    world.log_on(ALPHA, true);
    world
}

/// Returns an order with ALPHA's second MsgSeqNum.
fn encode_order(world: &World, fields: &str) -> String {
    let header = Header {
        message_type: b'D',
        number: 2,
        sender: "ALPHA",
        target: "KESTREL",
        time: world.traders[ALPHA].now,
        original_time: None,
    };
    let fields = format!("{BUY}|38=1|60=20270115-08:00:00|{fields}|").replace('|', "\x01");
    let mut bytes = Vec::new();
    header.write_message(fields.as_bytes(), &mut bytes);
    String::from_utf8(bytes).unwrap()
}

/// Returns an order whose EncodedText quotes another order twice, with `padding_bytes` between the two.
fn encode_quoting_order(world: &World, padding_bytes: usize) -> String {
    let quoted = encode_order(world, "11=quoted");
    let text = format!("{quoted}{}{quoted}", "x".repeat(padding_bytes));
    encode_order(world, &format!("11=real|354={}|355={text}", text.len()))
}

fn send_in_chunks(world: &mut World, input: &str, chunk_bytes: usize) {
    for chunk in input.as_bytes().chunks(chunk_bytes) {
        world.traders[ALPHA].output.extend(chunk);
        world.step_host(0).unwrap();
    }
}

#[test]
fn order_executes_once_whichever_client_order_id_rests_in_its_session() {
    for id in [u64::MAX - 1, u64::MAX, 1 << 62, (1 << 62) - 1] {
        let mut world = start_with_labeled_order(id, "11=foreign|");
        for name in ["a", "b", "c"] {
            world.traders[ALPHA].inbox.clear();
            world.send_message(&format!("D 11={name}|{BUY}|38=1"));
            world.expect_message(&format!("150=0|11={name}"));
            lose_directory(&mut world);
            world.log_on(ALPHA, true);
        }
        assert_eq!(world.count_entries(), 4);
    }
}

#[test]
fn order_whose_account_leaves_no_room_for_the_name_of_its_cancel_is_canceled() {
    let mut world = start_with_labeled_order(1, &format!("11=P|1={}|", "A".repeat(140)));
    let name = "c".repeat(64);
    world.send_message(&format!("F 11={name}|41=P|55=Y|54=1"));
    world.expect_message(&format!("150=4|11={name}|41=P"));
    world.send_message(&format!("H 11={name}|54=1"));
    world.expect_message("150=I|39=4");
}

#[test]
fn oversized_value_gets_a_session_level_reject_instead_of_a_stored_answer() {
    let mut world = World::start();
    let value = "1".repeat(1000);
    for (request, tag) in [
        (format!("D 11={value}|{BUY}|38=1"), 11),
        (format!("D 11=a|1={value}|{BUY}|38=1"), 1),
        (format!("D 11=a|{BUY}|38={value}"), 38),
        (format!("F 11=a|41={value}|55=X|54=1"), 41),
        (format!("H 11=a|54=1|790={value}"), 790),
        (format!("q 11=a|530=1|55={value}"), 55),
        (format!("E 50={value}|66=list"), 50),
    ] {
        world.send_message(&request);
        world.expect_message(&format!("35=3|371={tag}|373=5"));
    }
}

#[test]
fn oversized_message_is_ignored_with_the_message_in_its_data_field() {
    for chunk_bytes in [1, 5000, usize::MAX] {
        for padding_bytes in [15_990, 17_000, 100_000] {
            let mut world = World::start();
            let input = encode_quoting_order(&world, padding_bytes);
            assert!(input.len() > 16 << 10);
            send_in_chunks(&mut world, &input, chunk_bytes);
            world.expect_silence();
            world.send_message(&format!("D 11=next|{BUY}|38=1"));
            world.expect_message("150=0|11=next");
        }
    }
}

#[test]
fn garbled_message_with_a_data_field_ends_the_connection() {
    for chunk_bytes in [1, usize::MAX] {
        for (length, padding_bytes) in [("x", 0), ("20", 0), ("17000", 20_000)] {
            let mut world = World::start();
            let order = encode_quoting_order(&world, padding_bytes);
            let body = &order[order.find("\x0135=").unwrap()..];
            send_in_chunks(
                &mut world,
                &format!("8=FIX.4.4\x019={length}{body}"),
                chunk_bytes,
            );
            world.expect_silence();
            assert!(!world.traders[ALPHA].is_connected);
            assert_eq!(world.count_entries(), 0);
        }
    }
}

#[test]
fn message_that_ends_before_its_oversized_body_length_ends_the_connection() {
    for fields in ["11=a", "11=a|354=1|355=x"] {
        let mut world = World::start();
        let input = encode_order(&world, fields).replacen("\x019=", "\x019=999", 1);
        send_in_chunks(&mut world, &input, usize::MAX);
        world.expect_silence();
        assert!(!world.traders[ALPHA].is_connected);
    }
}

#[test]
fn replace_may_repeat_the_sent_or_the_reported_expire_time() {
    let mut world = World::start();
    let terms = format!("{BUY}|38=1|59=6|126=20270120-10:00:00.123");
    world.send_message(&format!("D 11=a|{terms}456"));
    world.expect_message("150=0|126=20270120-10:00:00.123");
    world
        .send_message(&format!("G 11=b|41=a|{terms}"))
        .expect_message("150=5");
    world
        .send_message(&format!("G 11=c|41=b|{terms}456"))
        .expect_message("150=5");
}
