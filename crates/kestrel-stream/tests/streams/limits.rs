//! What slow, numerous and malformed subscriptions cost a replica.

use std::time::Duration;

use kestrel_protocol::codec;
use kestrel_protocol::state_machine::Audience;
use kestrel_protocol::stream::{
    Cursor, Detail, PAGE_BYTES, Start, StreamError, StreamRequest, StreamResponse, SubscriptionId,
    Topic, WINDOW_BYTES,
};
use kestrel_stream::{LinkId, StreamOptions};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::fixture::{CLIENT, Fixture, TEST_TIMEOUT, create_small_options};

#[test]
fn a_subscriber_that_acknowledges_nothing_gets_one_window() {
    assert_window_is_sent(u32::MAX, WINDOW_BYTES..WINDOW_BYTES + 2 * PAGE_BYTES);
}

#[test]
fn small_window_gets_one_segment() {
    assert_window_is_sent(4096, 4096..PAGE_BYTES);
}

fn assert_window_is_sent(window_bytes: u32, expected_bytes: std::ops::Range<usize>) {
    let mut fixture = Fixture::new(StreamOptions::default());
    // One batch spans several pages, windows and blocks.
    fixture.generate_events = |_| {
        (0..30_000u32)
            .map(|index| (Audience::Public, index.to_le_bytes().repeat(25)))
            .collect()
    };
    fixture.record_batches(0..3, 50..=50);
    let cursor = crate::fixture::get_cursor(50);
    let create_request = |number| StreamRequest::Subscribe {
        number,
        topic: Topic::Public,
        cursor,
        attempt: 0,
        detail: Detail::Events,
        window_bytes,
    };
    let mut received_bytes = 0;
    for number in 0..20 {
        fixture.send_request(
            0,
            CLIENT,
            &codec::encode(&(SubscriptionId(u64::MAX), create_request(number))),
        );
        let get_timeout = |bytes| {
            if bytes < expected_bytes.start {
                TEST_TIMEOUT
            } else {
                Duration::from_millis(10)
            }
        };
        while let Ok((_, message)) = fixture.responses.recv_timeout(get_timeout(received_bytes)) {
            if let (_, StreamResponse::Page(page)) =
                codec::decode::<(SubscriptionId, _)>(&message.payload).unwrap()
            {
                received_bytes += page.get_cost();
            }
        }
    }
    assert!(
        expected_bytes.contains(&received_bytes),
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
    // No subscriber drops a replica while its clock stands still.
    fixture.clock_rate = 0;
    fixture.record_batches(0..7, 1..=50);
    let mut first = fixture.create_subscriber(Topic::Public, Start::At(Cursor::GENESIS));
    fixture.read_events(&mut first, 50).unwrap();
    fixture.finish_exchange(&mut first);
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
    (3..7).for_each(|index| fixture.stop_replica(index));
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

#[test]
fn subscriber_that_falls_a_window_behind_new_events_misses_none() {
    let mut fixture = Fixture::new(StreamOptions::default());
    fixture.generate_events =
        |sequence| vec![(Audience::Client(CLIENT), vec![sequence as u8; 100]); 100];
    fixture.record_batches(0..7, 1..=1);
    let mut subscriber = fixture.create_subscriber(Topic::Private, Start::At(Cursor::GENESIS));
    fixture.read_events(&mut subscriber, 1).unwrap();
    fixture.finish_exchange(&mut subscriber);

    fixture.record_batches(0..7, 2..=200);
    let unread: Vec<_> = fixture.responses.try_iter().collect();
    let sent_bytes: usize = unread
        .iter()
        .filter(|(index, _)| *index == unread[0].0)
        .map(|(_, message)| message.payload.len())
        .sum();

    assert!(
        sent_bytes < WINDOW_BYTES + 2 * PAGE_BYTES,
        "{sent_bytes} bytes"
    );
    let events = fixture.read_events(&mut subscriber, 200).unwrap();
    assert!(events == fixture.list_expected_events(Topic::Private, 2..=200));
}

#[test]
fn subscriptions_end_with_their_link() {
    let mut fixture = Fixture::new(StreamOptions {
        subscriptions_per_client_max: 1,
        ..create_small_options()
    });
    fixture.record_batches(0..7, 1..=10);
    for _ in 0..3 {
        let mut subscriber = fixture.create_subscriber(Topic::Public, Start::At(Cursor::GENESIS));
        fixture.read_events(&mut subscriber, 10).unwrap();
        (0..7).for_each(|index| fixture.get_service(index).handle_detach(CLIENT, LinkId(0)));
    }
}
