//! Each test alters a correct record or final order in one way, and expects the check to name it.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use kestrel_book::{
    BookConfiguration, ClientOrderId, ClientTag, ExtendedOperation, NewOrder, Quantity,
    TaggedOperation,
};
use kestrel_gateway::message::Header;
use kestrel_protocol::ids::{Epoch, Position, ReplicaId, RulesVersion, Timestamp};
use kestrel_protocol::state_machine::{Audience, Authority, Context};

use super::*;
use crate::bench::Clock;
use crate::reference_book::ReferenceBook;
use crate::verify::{ClientLog, Execution};

pub const PRICE: Price = Price(100);
const FIRST_ID: u64 = 500;

/// Sells 10, buys 4 and cancels the rest. The gateway's ids are the ClOrdIDs plus `first_id`.
pub fn create_operations(first_id: u64) -> [Operation; 3] {
    let [sell_id, buy_id, cancel_id] = [0, 1, 2].map(|index| ClientOrderId(first_id + index));
    let create_order = |id, side, quantity| {
        Operation::New(NewOrder::new(
            id,
            "ACME".parse().unwrap(),
            side,
            Some(PRICE),
            Quantity(quantity),
        ))
    };
    let cancel = Operation::Cancel {
        client_order_id: cancel_id,
        original_client_order_id: sell_id,
    };
    [
        create_order(sell_id, Side::Sell, 10),
        create_order(buy_id, Side::Buy, 4),
        cancel,
    ]
}

fn execute_operations(operations: &[Operation]) -> ClientLog {
    execute_in_session(SessionId(1), operations, 0)
}

/// The first `untagged_count` operations carry no ClOrdID.
pub fn execute_in_session(
    session: SessionId,
    operations: &[Operation],
    untagged_count: usize,
) -> ClientLog {
    let (client, mut book) = (
        ClientId(0),
        ReferenceBook::new(BookConfiguration::default()),
    );
    let mut log = ClientLog {
        clients: vec![client],
        executions: Vec::new(),
        events: Vec::new(),
    };
    for (position, operation) in (0..).zip(operations) {
        let (authority, timestamp) = (Authority::Client, Timestamp(1));
        let context = Context {
            firm: ReplicaId(0),
            rules_version: RulesVersion::CURRENT,
            client,
            session,
            authority,
            position: Position(position),
            timestamp,
        };
        let mut log_event = |audience, event| {
            log.events
                .extend((audience != Audience::Public).then_some(event))
        };
        let name = operation.get_client_order_id().unwrap().0 % FIRST_ID;
        let tagged = ExtendedOperation::Tagged(TaggedOperation {
            term: 0,
            operation: *operation,
            replaces_as_post_only: false,
            tag: ClientTag::new(format!("11={name}\x01").as_bytes()).unwrap(),
        });
        let result = if position < untagged_count as u64 {
            book.execute(&context, operation, &mut log_event)
        } else {
            book.execute_extended(&context, &tagged, &mut log_event)
        };
        let operation = Some(*operation);
        log.executions.push(Execution {
            position,
            client,
            session,
            epoch: Epoch(1),
            operation,
            result,
        });
    }
    log
}

fn create_fill(price: Price, leaves_quantity: u64) -> Report {
    Report::Trade {
        price,
        quantity: 4,
        cumulative_quantity: 4,
        leaves_quantity,
    }
}

fn create_record() -> Record {
    let reports = [
        (
            0,
            Report::New {
                leaves_quantity: 10,
            },
        ),
        (1, Report::New { leaves_quantity: 4 }),
        (1, create_fill(PRICE, 0)),
        (0, create_fill(PRICE, 6)),
        (
            2,
            Report::Canceled {
                cumulative_quantity: 4,
            },
        ),
    ];
    Record {
        session: SessionId(1),
        requests: create_operations(0)
            .map(|operation| Request {
                operation,
                side: Side::Sell,
                sent_ns: 1,
            })
            .into(),
        reports: reports
            .map(|(request_index, report)| ReceivedReport {
                request_index,
                report,
                execution_id: format!("{report:?}").into_bytes(),
                is_resend: false,
                received_ns: 2,
            })
            .into(),
        reset_indexes: Vec::new(),
        allows_resends: false,
    }
}

#[track_caller]
fn expect_error(alter: impl FnOnce(&mut Record, &mut Vec<Operation>), expected: &str) {
    let (mut record, mut operations) = (create_record(), create_operations(FIRST_ID).to_vec());
    alter(&mut record, &mut operations);
    let error = check_record(&record, &execute_operations(&operations))
        .unwrap_err()
        .to_string();
    assert!(error.starts_with(expected), "{error}");
}

#[test]
fn correct_record_yields_one_row_per_request() {
    let rows = check_record(
        &create_record(),
        &execute_operations(&create_operations(FIRST_ID)),
    )
    .unwrap();
    assert_eq!(
        Vec::from_iter(rows.iter().map(|row| row.client_order_id)),
        [500, 501, 502]
    );
}

#[test]
fn lost_doubled_reordered_and_altered_requests_are_caught() {
    expect_error(
        |_, operations| operations.truncate(2),
        "2 requests executed; expected 3",
    );
    expect_error(
        |_, operations| operations.push(operations[2]),
        "position 3 executes ClOrdID 2; expected 3",
    );
    expect_error(
        |_, operations| operations.insert(1, operations[0]),
        "position 1 executes",
    );
    expect_error(|_, operations| operations.swap(0, 1), "position 0 executes");
    let [_, buy_id, client_order_id] = [500, 501, 502].map(ClientOrderId);
    let wrong_cancel = Operation::Cancel {
        client_order_id,
        original_client_order_id: buy_id,
    };
    expect_error(
        |_, operations| operations[2] = wrong_cancel,
        "position 2 executes",
    );
}

#[test]
fn lost_doubled_reordered_and_wrong_reports_are_caught() {
    expect_error(
        |record, _| _ = record.reports.remove(3),
        "ClOrdID 0 has the reports",
    );
    expect_error(
        |record, _| record.reports.push(record.reports[2].clone()),
        "ClOrdID 1 has the reports",
    );
    expect_error(
        |record, _| record.reports.swap(1, 2),
        "ClOrdID 1 has the reports",
    );
    expect_error(
        |record, _| record.reports[3].report = create_fill(Price(101), 6),
        "ClOrdID 0 has the reports",
    );
    expect_error(
        |record, _| record.reports[4].report = Report::CancelRejected,
        "ClOrdID 2 has the reports",
    );
    expect_error(
        |record, _| record.reports[4].request_index = 3,
        "ClOrdID 3 has a report and was never sent",
    );
}

#[test]
fn reset_may_repeat_flagged_reports_and_drop_only_the_last_requests() {
    fn repeat_report(record: &mut Record) -> &mut ReceivedReport {
        record.reset_indexes.push(3);
        record.reports.push(ReceivedReport {
            is_resend: true,
            ..record.reports[2].clone()
        });
        record.reports.last_mut().unwrap()
    }

    let mut record = create_record();
    record.reports.pop();
    repeat_report(&mut record);
    let log = execute_operations(&create_operations(FIRST_ID)[..2]);
    assert_eq!(check_record(&record, &log).unwrap().len(), 2);

    let problem = "ClOrdID 1 has the reports";
    expect_error(|record, _| repeat_report(record).is_resend = false, problem);
    expect_error(
        |record, _| repeat_report(record).execution_id.clear(),
        problem,
    );
    expect_error(
        |record, _| {
            repeat_report(record);
            record.reset_indexes.clear();
        },
        problem,
    );
    expect_error(
        |record, operations| {
            repeat_report(record);
            operations.remove(1);
        },
        "position 1 executes ClOrdID 2; expected 1",
    );
}

#[test]
fn lost_writes_allow_only_flagged_repetitions() {
    let (mut record, log) = (
        create_record(),
        execute_operations(&create_operations(FIRST_ID)),
    );
    record.allows_resends = true;
    record.reports.push(record.reports[2].clone());
    assert!(check_record(&record, &log).is_err());
    record.reports.last_mut().unwrap().is_resend = true;
    assert_eq!(check_record(&record, &log).unwrap().len(), 3);
}

#[test]
fn request_that_an_upgrade_loses_or_repeats_is_caught() {
    let [sell, buy, _] = create_operations(FIRST_ID);
    let mut record = create_record();
    record.requests.pop();
    record.reports.pop();
    let check_upgrade = |operations: &[Operation]| {
        check_record(&record, &execute_in_session(SessionId(1), operations, 1))
    };
    assert_eq!(check_upgrade(&[sell, buy]).unwrap().len(), 2);
    assert!(check_upgrade(&[sell, sell, buy]).is_err());
    assert!(check_upgrade(&[sell]).is_err());
    assert!(check_upgrade(&[buy]).is_err());
}

/// Returns the error of a trader whose gateway sends these MsgTypes and MsgSeqNums.
fn run_trader_against(messages: &[(u8, u64)]) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (trader, address, mut output) = (
        Trader::new(SessionId(1)),
        listener.local_addr().unwrap(),
        Vec::new(),
    );
    for &(message_type, number) in messages {
        let (sender, target, time) = ("KESTREL", "1", Timestamp(0));
        Header {
            message_type,
            number,
            sender,
            target,
            time,
            original_time: None,
        }
        .write_message(&[], &mut output);
    }
    thread::scope(|scope| {
        let session =
            scope.spawn(|| trader.run_session(address, Clock::default(), 0, std::iter::empty()));
        let (mut socket, _) = listener.accept().unwrap();
        socket.write_all(&output).unwrap();
        // The trader closes the connection when it fails.
        socket
            .set_read_timeout(Some(Duration::from_secs(20)))
            .unwrap();
        socket.read_to_end(&mut Vec::new()).ok();
        trader.is_stopped.store(true, Relaxed);
        session
            .join()
            .unwrap()
            .unwrap_err()
            .root_cause()
            .to_string()
    })
}

#[test]
fn broken_session_rules_are_caught() {
    assert_eq!(
        run_trader_against(&[(b'A', 1), (b'0', 2), (b'0', 2)]),
        "MsgSeqNum is reused; expected 3"
    );
    assert_eq!(
        run_trader_against(&[(b'0', 1)]),
        "the first message must be a Logon"
    );
    assert_eq!(
        run_trader_against(&[(b'A', 1), (b'3', 2)]),
        "a Reject or Logout is unexpected"
    );
    assert_eq!(
        run_trader_against(&[(b'A', 1), (b'j', 2)]),
        "expected an ExecutionReport or an OrderCancelReject"
    );
}
