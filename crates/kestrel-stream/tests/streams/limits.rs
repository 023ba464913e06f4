//! What slow, numerous and malformed subscriptions cost a replica.

use std::time::Duration;

use kestrel_protocol::codec;
use kestrel_protocol::state_machine::Audience;
use kestrel_protocol::stream::{
    Cursor, PAGE_BYTES, Start, StreamError, StreamRequest, StreamResponse, SubscriptionId, Topic,
    WINDOW_BYTES,
};
use kestrel_stream::StreamOptions;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::fixture::{CLIENT, Fixture, TEST_TIMEOUT, create_small_options};

#[test]
fn a_subscriber_that_acknowledges_nothing_gets_one_window() {
    let mut fixture = Fixture::new(StreamOptions::default());
    // One batch spans several pages, windows and blocks.
    fixture.generate_events = |_| {
        (0..30_000u32)
            .map(|index| (Audience::Public, index.to_le_bytes().repeat(25)))
            .collect()
    };
    fixture.record_batches(0..3, 50..=50);
    let cursor = crate::fixture::get_cursor(50);
    let request = StreamRequest::Subscribe {
        topic: Topic::Public,
        cursor,
        attempt: 0,
    };
    let mut received_bytes = 0;
    for _ in 0..20 {
        fixture.send_request(
            0,
            CLIENT,
            &codec::encode(&(SubscriptionId(u64::MAX), request)),
        );
        let get_timeout = |bytes| {
            if bytes < WINDOW_BYTES {
                TEST_TIMEOUT
            } else {
                Duration::from_millis(10)
            }
        };
        while let Ok((_, _, payload)) = fixture.responses.recv_timeout(get_timeout(received_bytes))
        {
            if let (_, StreamResponse::Page(page)) =
                codec::decode::<(SubscriptionId, _)>(&payload).unwrap()
            {
                received_bytes += page.get_cost();
            }
        }
    }
    assert!(
        (WINDOW_BYTES..WINDOW_BYTES + 2 * PAGE_BYTES).contains(&received_bytes),
        "{received_bytes} bytes"
    );
    fixture.assert_stream(Topic::Public, 50..=50);
}

#[test]
fn subscriptions_beyond_the_limit_are_refused_until_one_ends() {
    let mut fixture = Fixture::new(StreamOptions {
        subscriptions_per_client_max: 1,
        ..create_small_options()
    });
    fixture.record_batches(0..7, 1..=50);
    let mut first = fixture.create_subscriber(Topic::Public, Start::At(Cursor::GENESIS));
    fixture.read_events(&mut first, 50).unwrap();
    let mut second = fixture.create_subscriber(Topic::Private, Start::At(Cursor::GENESIS));
    assert_eq!(
        fixture.read_events(&mut second, 50),
        Err(StreamError::TooManySubscriptions)
    );
    first.send_unsubscribe(|replica, request| {
        fixture.send_request(replica.to_index(), CLIENT, &request)
    });
    second.send_unsubscribe(|replica, request| {
        fixture.send_request(replica.to_index(), CLIENT, &request)
    });
    fixture.assert_stream(Topic::Private, 1..=50);
}

#[test]
fn malformed_requests_do_not_disturb_the_service() {
    let options = StreamOptions {
        subscriptions_per_client_max: 1024,
        ..create_small_options()
    };
    let mut fixture = Fixture::new(options);
    (3..7).for_each(|index| fixture.replicas[index] = None);
    fixture.record_batches(0..3, 1..=60);
    let mut random = StdRng::seed_from_u64(2);
    for _ in 0..3000 {
        let request: Vec<u8> = (0..random.gen_range(0..9))
            .map(|_| [0, 1, 2, 99, 255][random.gen_range(0..5)])
            .collect();
        fixture.send_request(0, CLIENT, &[&[100], &request[..]].concat());
    }
    fixture.assert_stream(Topic::Private, 1..=60);
}
