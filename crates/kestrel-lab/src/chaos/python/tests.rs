//! Each test alters the messages of a correct client, or the final order, and expects the check to name the difference.

use kestrel_book::Side;

use super::SESSION;
use super::record::{Answer, Fill, Message, Record};
use crate::chaos::fix::Request;
use crate::chaos::fix::tests::{PRICE, create_operations, execute_in_session};
use crate::history::Row;

fn create_answer(index: u64, quantities: [u64; 4]) -> Message {
    let answer = Answer {
        position: Some(index),
        quantities: Some(quantities),
    };
    Message::Answered {
        number: index + 1,
        answer,
    }
}

fn create_fill(client_order_id: u64, label: Option<&str>, leaves_quantity: u64) -> Message {
    let fill = Fill {
        client_order_id,
        cl_ord_id: label.map(str::to_owned),
        price: PRICE.0,
        quantity: 4,
        leaves_quantity,
        cumulative_quantity: 4,
    };
    Message::Filled {
        cursor: String::new(),
        fill,
    }
}

/// `alter` gets the three answers and the two fills, and the indexes of the requests in the final order.
fn check_altered(
    alter: impl FnOnce(&mut Vec<Message>, &mut Vec<usize>),
) -> anyhow::Result<Vec<Row>> {
    let (mut record, operations) = (Record::default(), create_operations(0));
    for (index, operation) in operations.into_iter().enumerate() {
        record.add_request(Request {
            operation,
            side: Side::Sell,
            sent_ns: 1,
        });
        let number = index as u64 + 1;
        record.apply_message(Message::Numbered { index, number }, 1)?;
    }
    let mut messages = vec![
        create_answer(0, [0, 10, 0, 0]),
        create_answer(1, [4, 0, 0, 4]),
        create_answer(2, [0, 0, 6, 4]),
        create_fill(1, Some("label-1"), 0),
        create_fill(0, None, 6),
    ];
    let mut order = vec![0, 1, 2];
    alter(&mut messages, &mut order);
    for message in messages {
        record.apply_message(message, 2)?;
    }
    let executed = Vec::from_iter(order.into_iter().map(|index| operations[index]));
    record.check_against(&execute_in_session(SESSION, &executed, executed.len()))
}

#[track_caller]
fn expect_error(alter: impl FnOnce(&mut Vec<Message>, &mut Vec<usize>), expected: &str) {
    let error = check_altered(alter).unwrap_err().to_string();
    assert!(error.starts_with(expected), "{error}");
}

#[test]
fn correct_record_passes_with_a_recovered_result_and_a_dropped_request() {
    assert_eq!(check_altered(|_, _| ()).unwrap().len(), 3);
    let rows = check_altered(|messages, order| {
        messages[2] = messages[1].clone();
        messages.push(Message::Opened { next_number: 3 });
        order.pop();
    });
    assert_eq!(rows.unwrap().len(), 2);
}

#[test]
fn lost_doubled_and_reordered_executions_are_caught() {
    expect_error(
        |_, order| order.truncate(2),
        "request 2 is not in the final order",
    );
    expect_error(|_, order| order.push(2), "no result accounts for");
    expect_error(|_, order| order.swap(0, 1), "position 0 executes");
}

#[test]
fn execution_of_a_voided_or_dropped_request_is_caught() {
    let voided = Message::Answered {
        number: 3,
        answer: Answer::default(),
    };
    for message in [voided, Message::Opened { next_number: 3 }] {
        expect_error(
            |messages, _| messages[2] = message,
            "no result accounts for",
        );
    }
}

#[test]
fn wrong_changed_and_unrecovered_results_are_caught() {
    let wrong_answer = || create_answer(1, [3, 0, 0, 3]);
    expect_error(
        |messages, _| messages[1] = wrong_answer(),
        "request 1 has the result",
    );
    expect_error(
        |messages, _| messages.push(wrong_answer()),
        "request 1 was recovered as",
    );
    expect_error(
        |messages, _| messages[2] = Message::Opened { next_number: 4 },
        "request 2 has no answer",
    );
}

#[test]
fn lost_doubled_reordered_and_mislabeled_fills_are_caught() {
    expect_error(|messages, _| messages.truncate(4), "fill 1 is None");
    expect_error(
        |messages, _| messages.push(messages[4].clone()),
        "fill 2 is Some",
    );
    expect_error(|messages, _| messages.swap(3, 4), "fill 0 is");
    expect_error(
        |messages, _| messages[3] = create_fill(1, None, 0),
        "fill 0 is",
    );
}
