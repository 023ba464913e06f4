//! What a subscriber concludes from the recoveries that the replicas name.

use std::num::NonZeroU32;
use std::time::Duration;

use kestrel_protocol::codec;
use kestrel_protocol::stream::{
    Cursor, HistoryId, HistoryStart, Start, StreamError, StreamResponse, Subscriber,
    SubscriptionId, Topic,
};

use crate::fixture::CLUSTER;

#[test]
fn subscriber_that_reads_a_lost_batch_again_learns_of_the_loss() {
    for (text, is_lost) in [("6:0", false), ("6:2", true)] {
        let (id, cursor) = (SubscriptionId(1), text.parse::<Cursor>().unwrap());
        let mut subscriber = Subscriber::new(
            &CLUSTER,
            id,
            Topic::Private,
            Start::At(cursor.to_batch_start()),
        );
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
        assert_eq!(
            matches!(result, Err(StreamError::HistoryLost { .. })),
            is_lost
        );
    }
}
