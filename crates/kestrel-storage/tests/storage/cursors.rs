//! What a subscriber concludes from the recoveries that the replicas name.

use std::num::NonZeroU32;
use std::time::Duration;

use kestrel_protocol::codec;
use kestrel_protocol::stream::{
    Cursor, HistoryId, HistoryStart, Start, StreamError, StreamResponse, Subscriber,
    SubscriptionId, Topic,
};

use crate::fixture::CLUSTER;

/// Returns whether a subscriber that has consumed `cursor` fails if a recovery has replaced that batch.
fn is_loss_reported(cursor: Cursor) -> bool {
    let (id, start) = (SubscriptionId(1), Start::At(cursor.to_batch_start()));
    let mut subscriber = Subscriber::new(&CLUSTER, id, Topic::Private, start);
    subscriber.set_consumed_cursor(cursor);

    let starts = vec![HistoryStart {
        id: HistoryId(NonZeroU32::MAX),
        sequence: cursor.sequence,
    }];
    let payload = codec::encode(&(id, StreamResponse::TooManySubscriptions, starts));
    for replica in CLUSTER.iter_replicas() {
        subscriber.handle_response(replica, &payload);
    }
    let result = subscriber.poll_update(Duration::ZERO);
    matches!(result, Err(StreamError::HistoryLost { .. }))
}

#[test]
fn subscriber_that_reads_a_lost_batch_again_learns_of_the_loss() {
    for (text, is_lost) in [("6:0", false), ("6:2", true)] {
        assert_eq!(is_loss_reported(text.parse().unwrap()), is_lost);
    }
}

#[test]
#[should_panic(expected = "known issue: a cursor of a lost history is accepted")]
fn known_issue_deserialized_cursor_is_not_checked_for_a_lost_history() {
    let cursor: Cursor = "6:2".parse().unwrap();
    assert!(is_loss_reported(cursor));
    let deserialized = codec::decode(&codec::encode(&cursor)).unwrap();
    assert!(
        is_loss_reported(deserialized),
        "known issue: a cursor of a lost history is accepted"
    );
}
