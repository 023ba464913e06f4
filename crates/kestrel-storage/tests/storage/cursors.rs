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
fn deserialized_cursor_is_checked_for_a_lost_history() {
    let recovered_text = format!("6:2:{}", u32::MAX);
    for (text, is_lost) in [("6:0", false), ("6:2", true), (&recovered_text, false)] {
        let cursor: Cursor = text.parse().unwrap();
        let (binary, next_value): (Cursor, u8) =
            codec::decode(&codec::encode(&(cursor, 7u8))).unwrap();
        assert_eq!(next_value, 7);
        let json = serde_json::from_str(&serde_json::to_string(&cursor).unwrap()).unwrap();
        for deserialized in [binary, json] {
            assert_eq!(is_loss_reported(deserialized), is_lost, "{text}");
            assert_eq!(deserialized.to_string(), text);
        }
    }
}

#[test]
fn cursor_that_an_earlier_release_has_serialized_is_of_the_initial_history() {
    let json = serde_json::from_str(r#"{"sequence":6,"index":2}"#).unwrap();
    for cursor in [codec::decode::<Cursor>(&[6, 2]).unwrap(), json] {
        assert!(is_loss_reported(cursor));
        assert_eq!(codec::encode(&cursor), [6, 2]);
    }
}
