//! What a subscriber believes, with silent and lying replicas and a lossy network.

use std::time::{Duration, Instant};

use kestrel_protocol::codec;
use kestrel_protocol::ids::Timestamp;
use kestrel_protocol::stream::{
    Cursor, Page, PageEvent, Segment, SegmentContent, Start, StreamResponse, Subscriber,
    SubscriptionId, Topic,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::fixture::{Fixture, POLL_TIMEOUT, TEST_TIMEOUT, create_small_options, get_cursor};

fn create_recorded_fixture() -> Fixture {
    let mut fixture = Fixture::new(create_small_options());
    fixture.record_batches(0..7, 1..=220);
    fixture
}

/// Replaces the events of each segment.
fn map_events(mut page: Page, replace: impl Fn(Cursor, &[u8]) -> Vec<u8>) -> StreamResponse {
    for segment in &mut page.segments {
        if let SegmentContent::Events(events) = &mut segment.content {
            *events = replace(segment.first, events).into();
        }
    }
    StreamResponse::Page(page)
}

fn alter_last_byte(page: Page) -> StreamResponse {
    map_events(page, |_, events| {
        let (last, others) = events.split_last().unwrap();
        [others, &[last ^ 1]].concat()
    })
}

fn omit_events(page: Page) -> StreamResponse {
    StreamResponse::Page(Page {
        segments: Vec::new(),
        ..page
    })
}

fn insert_event(page: Page) -> StreamResponse {
    map_events(page, |cursor, events| {
        [
            &codec::encode(&PageEvent {
                cursor,
                payload: b"forged",
            }),
            events,
        ]
        .concat()
    })
}

fn withhold_events(page: Page) -> StreamResponse {
    let segments = page.segments.iter().map(Segment::summarize).collect();
    StreamResponse::Page(Page { segments, ..page })
}

fn claim_empty_future(page: Page) -> StreamResponse {
    StreamResponse::Page(Page {
        start: Cursor::GENESIS,
        end: get_cursor(u64::MAX),
        timestamp: Timestamp(u64::MAX),
        segments: Vec::new(),
        ..page
    })
}

fn claim_revocation(_: Page) -> StreamResponse {
    StreamResponse::Revoked
}

fn claim_gap(_: Page) -> StreamResponse {
    StreamResponse::Gap {
        start: Cursor::GENESIS,
        end: get_cursor(u64::MAX),
    }
}

fn send_garbage(page: Page) -> StreamResponse {
    map_events(page, |_, _| vec![0xff; 100])
}

fn install_liars(fixture: &mut Fixture, liar_count: usize, lie: fn(Page) -> StreamResponse) {
    fixture.filter = Box::new(move |index, response| match response {
        StreamResponse::Page(page) if index < liar_count => vec![lie(page)],
        response => vec![response],
    });
}

#[test]
fn each_topic_delivers_exactly_its_events() {
    let mut fixture = create_recorded_fixture();
    for topic in [Topic::Private, Topic::Public, Topic::PublicState] {
        fixture.assert_stream(topic, 1..=220);
    }
}

#[test]
fn resuming_within_a_batch_repeats_and_skips_nothing() {
    let mut fixture = create_recorded_fixture();
    let expected = fixture.list_expected_events(Topic::Private, 1..=220);
    let index = expected
        .windows(2)
        .position(|pair| pair[0].cursor.sequence == pair[1].cursor.sequence)
        .unwrap();
    let cursor = expected[index].cursor.next().to_string().parse().unwrap();
    let mut subscriber = fixture.create_subscriber(Topic::Private, Start::At(cursor));
    assert_eq!(
        fixture.read_events(&mut subscriber, 220).unwrap(),
        expected[index + 1..]
    );
}

#[test]
fn two_colluding_liars_and_two_dead_replicas_change_nothing() {
    let mut fixture = create_recorded_fixture();
    (5..7).for_each(|index| fixture.stop_replica(index));
    for lie in [
        alter_last_byte,
        omit_events,
        insert_event,
        claim_empty_future,
        claim_gap,
        claim_revocation,
        withhold_events,
        send_garbage,
    ] {
        install_liars(&mut fixture, 2, lie);
        fixture.assert_stream(Topic::Private, 1..=220);
    }
}

#[test]
#[should_panic(expected = "events differ")]
fn the_check_detects_the_omissions_of_three_liars() {
    let mut fixture = create_recorded_fixture();
    (3..7).for_each(|index| fixture.stop_replica(index));
    install_liars(&mut fixture, 3, omit_events);
    fixture.assert_stream(Topic::Private, 1..=220);
}

#[test]
fn two_replicas_prove_neither_events_nor_progress() {
    let mut fixture = create_recorded_fixture();
    (2..7).for_each(|index| fixture.stop_replica(index));
    let mut subscriber = fixture.create_subscriber(Topic::Public, Start::At(Cursor::GENESIS));
    let deadline = Instant::now() + Duration::from_millis(500);
    while Instant::now() < deadline {
        assert_eq!(
            fixture.poll_subscriber(&mut subscriber, POLL_TIMEOUT),
            Ok(None)
        );
    }
    fixture.restart_replica(2);
    fixture.record_batches([2], 201..=220);
    assert_eq!(
        fixture.read_events(&mut subscriber, 220),
        Ok(fixture.list_expected_events(Topic::Public, 1..=220))
    );
}

#[test]
fn lost_repeated_and_reordered_pages_cost_only_time() {
    let mut fixture = create_recorded_fixture();
    (3..7).for_each(|index| fixture.stop_replica(index));
    let (mut random, mut delayed) = (StdRng::seed_from_u64(1), [None, None, None]);
    fixture.filter = Box::new(move |index, response| match random.gen_range(0..8) {
        0 => Vec::new(),
        1 => vec![response.clone(), response],
        2 => delayed[index].replace(response).into_iter().collect(),
        _ => vec![response],
    });
    fixture.assert_stream(Topic::Private, 1..=220);
}

#[test]
fn liars_cannot_move_the_start_and_an_idle_stream_advances() {
    let mut fixture = create_recorded_fixture();
    let lie = StreamResponse::Range {
        first: get_cursor(u64::MAX),
        end: get_cursor(u64::MAX),
    };
    fixture.filter =
        Box::new(move |index, response| vec![if index < 2 { lie.clone() } else { response }]);
    let mut subscriber = fixture.create_subscriber(Topic::Private, Start::Earliest);
    assert_eq!(
        fixture.read_events(&mut subscriber, 220),
        Ok(fixture.list_expected_events(Topic::Private, 1..=220))
    );

    let mut subscriber = fixture.create_subscriber(Topic::Private, Start::Latest);
    let deadline = Instant::now() + TEST_TIMEOUT;
    while subscriber.get_cursor().is_none() {
        assert!(Instant::now() < deadline, "the start was not found");
        fixture
            .poll_subscriber(&mut subscriber, POLL_TIMEOUT)
            .unwrap();
    }
    assert!((get_cursor(201)..=get_cursor(221)).contains(&subscriber.get_cursor().unwrap()));
    fixture.read_events(&mut subscriber, 220).unwrap();
    fixture.generate_events = |_| Vec::new();
    fixture.record_batches(0..7, 221..=221);
    assert_eq!(fixture.read_events(&mut subscriber, 221), Ok(Vec::new()));
}

#[test]
fn subscribers_with_equal_ids_get_only_the_events_of_their_topics() {
    let mut fixture = create_recorded_fixture();
    let [mut public, mut private] = [Topic::Public, Topic::Private].map(|topic| {
        Subscriber::new(
            &fixture.cluster,
            SubscriptionId(1),
            topic,
            Start::At(get_cursor(221)),
        )
    });
    fixture.finish_exchange(&mut public);
    fixture.record_batches(0..7, 221..=240);

    let expected = fixture.list_expected_events(Topic::Private, 221..=240);
    assert!(fixture.read_events(&mut private, 240) == Ok(expected));
}
