//! The two completion rules, and receipts.

use kestrel_protocol::client::{
    InvalidMac, Path, Receipt, ReceiptError, Replies, ReplyLimits, RequestOptions,
};
use kestrel_protocol::crypto::Mac;
use kestrel_protocol::ids::{ReplicaId, Sequence, View};
use kestrel_protocol::message::client::{ReplyBody, ToClient};
use kestrel_protocol::message::consensus::{Rank, Statement};
use kestrel_protocol::request::{Action, Outcome};

use crate::harness::{Harness, MILLISECOND, Ordered, SESSION};

fn start_one_request() -> (Harness, Ordered) {
    let mut harness = Harness::start();
    let envelopes = harness.send_requests(1);
    let ordered = harness.order(envelopes);
    (harness, ordered)
}

fn list_paths(harness: &Harness) -> Vec<Path> {
    harness
        .output
        .deliveries
        .iter()
        .filter_map(|delivery| delivery.path)
        .collect()
}

fn alter_result(ordered: &Ordered) -> Ordered {
    let mut altered = ordered.clone();
    let mut body = altered.reply.body.0.to_vec();
    *body.last_mut().unwrap() ^= 1;
    altered.reply.body = ReplyBody(body.into());
    altered
}

#[test]
fn fast_path_needs_a_reply_from_every_replica() {
    let (mut harness, ordered) = start_one_request();
    harness.send_replies(0..6, &ordered);
    harness.send_replies(0..6, &ordered);
    assert_eq!(list_paths(&harness), []);
    harness.send_replies(6..7, &ordered);
    harness.send_replies(0..7, &ordered);
    assert_eq!(list_paths(&harness), [Path::Fast]);
}

#[test]
fn commit_path_needs_reply_and_local_commit_from_the_same_quorum() {
    let (mut harness, ordered) = start_one_request();
    harness.send_replies(0..5, &ordered);
    harness.send_local_commits(1..7, &ordered);
    assert_eq!(list_paths(&harness), []);
    harness.send_replies(5..6, &ordered);
    assert_eq!(list_paths(&harness), [Path::Commit]);
}

#[test]
fn local_commit_counts_only_for_its_view_and_prefix() {
    let (mut harness, ordered) = start_one_request();
    let Rank { view, sequence } = ordered.statement.get_rank();
    harness.send_replies(0..5, &ordered);
    harness.send_local_commits(0..4, &ordered);
    for (view, sequence) in [
        (view, Sequence(sequence.0 - 1)),
        (View(0), sequence),
        (view.next(), sequence),
    ] {
        harness.send(4, ToClient::LocalCommit(Rank { view, sequence }));
        assert_eq!(list_paths(&harness), []);
    }
    harness.send(
        4,
        ToClient::LocalCommit(Rank {
            view,
            sequence: sequence.next(),
        }),
    );
    assert_eq!(list_paths(&harness), [Path::Commit]);
}

#[test]
fn replies_that_differ_in_view_history_or_result_do_not_match() {
    let (mut harness, ordered) = start_one_request();
    let Statement { view, point, .. } = ordered.statement;
    harness.send_replies(0..6, &ordered);
    for statement in [
        Statement {
            view: view.next(),
            ..ordered.statement
        },
        Statement {
            point: point.extend(&point.digest),
            ..ordered.statement
        },
    ] {
        harness.send_replies(
            6..7,
            &Ordered {
                statement,
                ..ordered.clone()
            },
        );
    }
    harness.send_replies(6..7, &alter_result(&ordered));
    assert_eq!(list_paths(&harness), []);
}

#[test]
fn reply_needs_the_mac_of_its_sender() {
    let (mut harness, ordered) = start_one_request();
    harness.send_replies(0..6, &ordered);
    let reply = ToClient::Reply(ordered.create_reply());
    harness.send(5, reply.clone());
    let mac_of_other = reply.compute_mac(harness.client.get_mac_key(ReplicaId(5)));
    for (replica, mac) in [
        (ReplicaId(6), Mac::default()),
        (ReplicaId(6), mac_of_other),
        (ReplicaId(99), mac_of_other),
    ] {
        let result = harness.client.handle_message(
            harness.now,
            replica,
            reply.clone(),
            mac,
            &mut harness.output,
        );
        assert_eq!(result, Err(InvalidMac(replica)));
    }
    assert_eq!(list_paths(&harness), []);
}

#[test]
fn mac_of_a_reply_covers_its_view_history_and_result() {
    let (mut harness, ordered) = start_one_request();
    harness.send_replies(0..6, &ordered);
    let reply = ordered.create_reply();
    let mut other_replies = [
        reply.clone(),
        reply.clone(),
        reply.clone(),
        alter_result(&ordered).create_reply(),
    ];
    other_replies[0].header.view = View(2);
    other_replies[1].header.point.sequence = Sequence(99);
    other_replies[2].header.point.digest.0[0] ^= 1;

    for other in other_replies {
        let mac = ToClient::Reply(other).compute_mac(harness.client.get_mac_key(ReplicaId(6)));
        let result = harness.client.handle_reply(
            harness.now,
            reply.header,
            &reply.body.0,
            &[(ReplicaId(6), mac)],
            &mut harness.output,
        );
        assert_eq!(result, Err(InvalidMac(ReplicaId(6))));
    }
    assert_eq!(list_paths(&harness), []);
}

#[test]
fn quorum_of_replies_completes_nothing_without_local_commits() {
    let (mut harness, ordered) = start_one_request();
    harness.send_replies(0..6, &ordered);
    harness.advance(20 * MILLISECOND);
    harness.send_local_commits(2..6, &ordered);
    assert_eq!(list_paths(&harness), []);

    harness.send_local_commits(1..2, &ordered);
    assert_eq!(list_paths(&harness), [Path::Commit]);
}

#[test]
fn flooding_replica_evicts_only_its_own_replies() {
    let (harness, ordered) = start_one_request();
    let limits = ReplyLimits {
        reply_count_max: 8,
        reply_bytes_max: 1 << 20,
    };
    let mut replies = Replies::new(&harness.cluster, limits);
    let add_reply = |replies: &mut Replies<()>, replica, ordered: &Ordered| {
        let reply = ordered.create_reply();
        replies.add_reply(ReplicaId(replica), reply.header, &reply.body.0, ());
    };
    [6, 0, 1]
        .into_iter()
        .for_each(|replica| add_reply(&mut replies, replica, &ordered));
    for view in 2..100 {
        let statement = Statement {
            view: View(view),
            ..ordered.statement
        };
        add_reply(
            &mut replies,
            6,
            &Ordered {
                statement,
                ..ordered.clone()
            },
        );
    }
    let group_count = std::cell::Cell::new(0);
    replies.retain_groups(|_| group_count.replace(group_count.get() + 1) < usize::MAX);
    assert_eq!(group_count.get(), 9);
    (2..5).for_each(|replica| add_reply(&mut replies, replica, &ordered));
    (0..5).for_each(|replica| {
        replies.add_local_commit(ReplicaId(replica), ordered.statement.get_rank(), ())
    });
    assert_eq!(
        replies.take_complete(&harness.cluster).unwrap().0.header,
        ordered.create_reply().header
    );
}

#[test]
fn replica_holds_one_reply_per_batch() {
    let (harness, ordered) = start_one_request();
    let limits = ReplyLimits {
        reply_count_max: 1024,
        reply_bytes_max: 1 << 20,
    };
    let mut replies = Replies::new(&harness.cluster, limits);
    for body in 0..100 {
        replies.add_reply(ReplicaId(6), ordered.create_reply().header, &[body], ());
    }
    assert_eq!(replies.get_reply_count(ReplicaId(6)), 1);
}

#[test]
fn outcomes_are_delivered_in_session_order() {
    let (mut harness, first) = start_one_request();
    let envelopes = harness.send_requests(2);
    harness.complete(envelopes);
    assert_eq!(harness.list_positions(), []);
    harness.send_replies(0..7, &first);
    harness.assert_executed_once(3);
}

fn obtain_receipt() -> (Harness, Receipt) {
    let mut harness = Harness::start();
    harness.submit(1);
    harness.submit_with(
        SESSION,
        RequestOptions {
            needs_receipt: true,
            ..RequestOptions::default()
        },
    );
    let envelopes = harness.send_requests(1);
    assert_eq!(
        envelopes.len(),
        3,
        "the request with a receipt has an envelope of its own"
    );
    let ordered = harness.order(envelopes);
    harness.send_replies(0..7, &ordered);
    harness.send_receipt_parts(3..7, &ordered);
    harness.assert_executed_once(1);
    harness.send_receipt_parts(0..1, &ordered);
    harness.assert_executed_once(3);
    let receipt = *harness.output.deliveries[1].receipt.take().unwrap();
    (harness, receipt)
}

#[test]
fn receipt_proves_request_and_outcome_with_public_keys_alone() {
    let (harness, receipt) = obtain_receipt();
    let receipt = Receipt::decode(&receipt.encode()).unwrap();
    let verified = receipt.verify(&harness.cluster).unwrap();
    assert_eq!(
        (verified.request.number.0, verified.request.action),
        (2, Action::Execute(b"operation"))
    );
    assert!(
        matches!(verified.outcome, Outcome::Executed { position, result: b"operation" } if position.0 == 1)
    );
}

#[test]
fn altering_any_byte_of_a_receipt_outside_the_client_signature_is_detected() {
    let (harness, receipt) = obtain_receipt();
    let encoded = receipt.encode();
    let signature_start = encoded
        .windows(64)
        .position(|window| window == receipt.envelope.get_signature().0)
        .unwrap();
    for index in
        (0..encoded.len()).filter(|index| !(signature_start..signature_start + 64).contains(index))
    {
        let mut altered = encoded.clone();
        altered[index] ^= 1;
        assert!(
            Receipt::decode(&altered)
                .and_then(|receipt| receipt.verify(&harness.cluster).map(drop))
                .is_err(),
            "byte {index}"
        );
    }
    assert_eq!(
        Receipt::decode(b"other data"),
        Err(ReceiptError::UnknownFormat)
    );
}
