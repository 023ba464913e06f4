//! New events on their way to a subscriber: the messages that they cost, and faults during the delivery.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use kestrel_protocol::admin::{ClientProfile, ClientStatus};
use kestrel_protocol::codec;
use kestrel_protocol::crypto::{MacKey, PublicKey};
use kestrel_protocol::directory::ClientEntry;
use kestrel_protocol::ids::{ClientId, ReplicaId, Timestamp};
use kestrel_protocol::state_machine::Audience;
use kestrel_protocol::stream::{
    Cursor, Detail, SEGMENT_EVENT_COUNT, SegmentContent, Start, StreamError, StreamRequest,
    StreamResponse, Subscriber, SubscriptionId, Topic,
};
use kestrel_stream::LinkId;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::fixture::{
    CLIENT, Fixture, PARTITION_PEER, RIVAL, TEST_TIMEOUT, create_small_options, get_cursor,
};

/// Per replica, the segments that it has sent whole and as digests.
type SegmentCounts = Rc<RefCell<[[usize; 2]; 7]>>;

fn count_segments(fixture: &mut Fixture) -> SegmentCounts {
    let counts = SegmentCounts::default();
    let shared_counts = counts.clone();
    fixture.filter = Box::new(move |index, response| {
        if let StreamResponse::Page(page) = &response {
            for segment in &page.segments {
                let is_digest = matches!(segment.content, SegmentContent::Digest { .. });
                shared_counts.borrow_mut()[index][usize::from(is_digest)] += 1;
            }
        }
        vec![response]
    });
    counts
}

/// Returns a fixture whose clock stands still, and a subscriber that has selected its replicas.
fn create_selected_subscriber(topic: Topic) -> (Fixture, Subscriber) {
    let mut fixture = Fixture::new(create_small_options());
    fixture.generate_events = |sequence| {
        [Audience::Client(CLIENT), Audience::Public]
            .map(|audience| (audience, vec![sequence as u8; 200]))
            .into()
    };
    fixture.clock_rate = 0;
    fixture.record_batches(0..7, 1..=1);
    let mut subscriber = fixture.create_subscriber(topic, Start::At(Cursor::GENESIS));
    fixture.read_events(&mut subscriber, 1).unwrap();

    fixture.finish_exchange(&mut subscriber);
    fixture.clock_offset += Duration::from_millis(200);
    fixture.finish_exchange(&mut subscriber);
    (fixture, subscriber)
}

#[test]
fn two_replicas_send_digests_and_only_a_private_stream_has_spare_sources() {
    for (topic, spare) in [(Topic::Private, [40, 0]), (Topic::Public, [0, 0])] {
        let (mut fixture, mut subscriber) = create_selected_subscriber(topic);
        let counts = count_segments(&mut fixture);
        fixture.record_batches(0..7, 2..=41);

        let events = fixture.read_events(&mut subscriber, 41).unwrap();

        assert_eq!(events, fixture.list_expected_events(topic, 2..=41));
        let mut counts = *counts.borrow();
        counts.sort_unstable();
        let mut expected = [[0, 0], [0, 0], spare, spare, [0, 40], [0, 40], [40, 0]];
        expected.sort_unstable();
        assert_eq!(counts, expected);
    }
}

#[test]
fn two_silent_sources_do_not_delay_a_private_event() {
    for silent_counts in [[1, 0], [0, 1]] {
        let (mut fixture, mut subscriber) = create_selected_subscriber(Topic::Private);
        let counts = count_segments(&mut fixture);
        fixture.record_batches(0..7, 2..=2);
        fixture.finish_exchange(&mut subscriber);
        let sources = (0..7).filter(|index| counts.borrow()[*index] == silent_counts);
        for index in sources.take(2) {
            fixture.stop_replica(index);
        }

        fixture.record_batches(0..7, 3..=3);

        assert_eq!(fixture.finish_exchange(&mut subscriber).len(), 1);
    }
}

#[test]
fn private_stream_has_no_spare_sources_while_it_is_busy() {
    let (mut fixture, mut subscriber) = create_selected_subscriber(Topic::Private);
    fixture.generate_events = |sequence| {
        vec![(Audience::Client(CLIENT), vec![1]); if sequence == 2 { 17_000 } else { 1 }]
    };
    fixture.record_batches(0..7, 2..=2);
    fixture.read_events(&mut subscriber, 2).unwrap();

    for (sequence, expected_count) in [(3, 3), (4, 5)] {
        for delay_ms in [1000, 200] {
            fixture.clock_offset += Duration::from_millis(delay_ms);
            fixture.finish_exchange(&mut subscriber);
        }
        let counts = count_segments(&mut fixture);
        fixture.record_batches(0..7, sequence..=sequence);

        assert_eq!(fixture.finish_exchange(&mut subscriber).len(), 1);
        let source_count: usize = counts.borrow().as_flattened().iter().sum();
        assert_eq!(source_count, expected_count);
    }
}

#[test]
fn private_events_are_sent_before_their_batch_returns_and_other_batches_send_nothing() {
    let (mut fixture, _subscriber) = create_selected_subscriber(Topic::Private);
    fixture.record_batches(0..7, 2..=2);
    assert_eq!(fixture.responses.try_iter().count(), 5);

    fixture.generate_events = |_| {
        vec![
            (Audience::Client(RIVAL), vec![1]),
            (Audience::Public, vec![2]),
        ]
    };
    fixture.record_batches(0..7, 3..=200);
    assert!(
        fixture
            .responses
            .recv_timeout(Duration::from_millis(200))
            .is_err()
    );
}

#[test]
fn batches_of_a_backlog_share_their_private_pages() {
    let (mut fixture, mut subscriber) = create_selected_subscriber(Topic::Private);
    let page_count = Rc::new(RefCell::new(0));
    let shared_count = page_count.clone();
    fixture.filter = Box::new(move |_, response| {
        *shared_count.borrow_mut() += 1;
        vec![response]
    });

    fixture.set_backlog(true);
    fixture.record_batches(0..7, 2..=101);
    fixture.set_backlog(false);

    let events = fixture.read_events(&mut subscriber, 101).unwrap();
    assert_eq!(
        events,
        fixture.list_expected_events(Topic::Private, 2..=101)
    );
    assert!(*page_count.borrow() < 3 * 100, "{page_count:?} pages");
}

#[test]
fn silent_sources_delay_one_event_by_the_hedge_timeout_and_are_replaced() {
    let (mut fixture, mut subscriber) = create_selected_subscriber(Topic::Private);
    let counts = count_segments(&mut fixture);
    fixture.record_batches(0..7, 2..=2);
    fixture.finish_exchange(&mut subscriber);
    let list_sources = |expected| {
        (0..7)
            .filter(|index| counts.borrow()[*index] == expected)
            .collect::<Vec<_>>()
    };
    let (event_sources, digest_sources) = (list_sources([1, 0]), list_sources([0, 1]));
    for index in [event_sources[0], event_sources[1], digest_sources[0]] {
        fixture.stop_replica(index);
    }

    fixture.record_batches(0..7, 3..=3);
    assert_eq!(fixture.finish_exchange(&mut subscriber), []);
    fixture.clock_offset += Duration::from_millis(2);
    assert_eq!(fixture.read_events(&mut subscriber, 3).unwrap().len(), 1);

    fixture.finish_exchange(&mut subscriber);
    fixture.clock_offset += Duration::from_millis(200);
    fixture.finish_exchange(&mut subscriber);
    let counts = count_segments(&mut fixture);
    fixture.record_batches(0..7, 4..=4);
    assert_eq!(fixture.read_events(&mut subscriber, 4).unwrap().len(), 1);
    assert_eq!(counts.borrow().as_flattened().iter().sum::<usize>(), 4);
}

#[test]
fn stream_continues_when_all_of_its_sources_stop() {
    let (mut fixture, mut subscriber) = create_selected_subscriber(Topic::Public);
    let counts = count_segments(&mut fixture);
    fixture.record_batches(0..7, 2..=2);
    fixture.read_events(&mut subscriber, 2).unwrap();
    for index in (0..7).filter(|index| counts.borrow()[*index] != [0, 0]) {
        fixture.stop_replica(index);
    }

    fixture.record_batches(0..7, 3..=3);
    fixture.clock_offset += Duration::from_secs(3);

    assert_eq!(fixture.read_events(&mut subscriber, 3).unwrap().len(), 1);
}

#[test]
fn timestamp_steps_back_with_the_cluster_and_not_with_two_liars() {
    let mut fixture = Fixture::new(create_small_options());
    fixture.clock_rate = 10;
    fixture.get_timestamp = |sequence| {
        Timestamp(
            if (11..=20).contains(&sequence) {
                1 << 40
            } else {
                0
            } + sequence,
        )
    };
    fixture.filter = Box::new(|index, mut response| {
        if let (0..2, StreamResponse::Page(page)) = (index, &mut response) {
            page.timestamp = Timestamp(1);
        }
        vec![response]
    });
    let mut subscriber = fixture.create_subscriber(Topic::Public, Start::At(Cursor::GENESIS));
    let mut timestamps = Vec::new();

    for last_sequence in [10, 20, 30] {
        fixture.record_batches(0..7, last_sequence - 9..=last_sequence);
        let expected = (fixture.get_timestamp)(last_sequence);
        fixture
            .read_updates(&mut subscriber, |update| {
                timestamps.push(update.timestamp);
                update.timestamp == expected
            })
            .unwrap();
    }

    let step_back_count = timestamps
        .windows(2)
        .filter(|pair| pair[1] < pair[0])
        .count();
    assert_eq!(step_back_count, 1, "{timestamps:?}");
}

#[test]
fn repeated_requests_neither_divert_nor_end_a_subscription() {
    let mut fixture = Fixture::new(create_small_options());
    fixture.generate_events = |_| vec![(Audience::Client(CLIENT), vec![1])];
    fixture.record_batches([0], 1..=1);
    let create_subscribe = |number| StreamRequest::Subscribe {
        number,
        topic: Topic::Private,
        cursor: get_cursor(2),
        attempt: 0,
        detail: Detail::Events,
        window_bytes: u32::MAX,
    };
    let requests = [
        (1, create_subscribe(5)),
        (2, create_subscribe(5)),
        (2, create_subscribe(4)),
        (2, StreamRequest::Unsubscribe { number: 3 }),
        (3, StreamRequest::GetRange(Topic::Private)),
    ];
    for (link, request) in requests {
        fixture.get_service(0).handle_request(
            CLIENT,
            LinkId(link),
            &codec::encode(&(SubscriptionId(1), request)),
        );
    }
    let receive_link = |fixture: &Fixture| {
        fixture
            .responses
            .recv_timeout(TEST_TIMEOUT)
            .unwrap()
            .1
            .link
            .0
    };
    assert_eq!(receive_link(&fixture) * receive_link(&fixture), 3);

    fixture.record_batches([0], 2..=2);

    assert_eq!(receive_link(&fixture), 1);
}

fn set_client_status(fixture: &Fixture, status: ClientStatus) {
    set_profile(fixture, CLIENT, status, None);
}

fn set_profile(fixture: &Fixture, id: ClientId, status: ClientStatus, successor: Option<ClientId>) {
    let profile = ClientProfile {
        id,
        successor,
        firm: ReplicaId(0),
        key: PublicKey {
            signing: [9; 32],
            exchange: [9; 32],
        },
        status,
        log_bytes_per_second: None,
        firm_log_bytes_per_second: None,
    };
    fixture.client_directory.insert(ClientEntry {
        profile,
        mac_key: MacKey::derive(&[0; 32], &[]),
    });
}

#[test]
fn suspended_key_keeps_its_streams_and_revoked_key_gets_no_further_segment() {
    for topic in [Topic::Private, Topic::Public] {
        let (mut fixture, mut subscriber) = create_selected_subscriber(topic);
        set_client_status(&fixture, ClientStatus::Suspended);
        fixture.record_batches(0..7, 2..=2);
        assert_eq!(fixture.read_events(&mut subscriber, 2).unwrap().len(), 1);

        set_client_status(&fixture, ClientStatus::Revoked);
        let counts = count_segments(&mut fixture);
        fixture.record_batches(0..7, 3..=3);

        assert_eq!(
            fixture.read_events(&mut subscriber, 3),
            Err(StreamError::Revoked)
        );
        assert_eq!(*counts.borrow(), [[0, 0]; 7]);
    }
}

#[test]
fn only_the_named_successor_reads_the_events_of_a_revoked_key() {
    let mut fixture = Fixture::new(create_small_options());
    fixture.record_batches(0..7, 1..=20);
    let topic = Topic::Predecessor(PARTITION_PEER);
    let assert_refusal = |fixture: &mut Fixture| {
        for start in [Start::Earliest, Start::At(Cursor::GENESIS)] {
            let mut subscriber = fixture.create_subscriber(topic, start);
            assert_eq!(
                fixture.read_events(&mut subscriber, 20),
                Err(StreamError::Revoked)
            );
        }
    };
    for (status, successor) in [
        (ClientStatus::Active, Some(CLIENT)),
        (ClientStatus::Revoked, None),
        (ClientStatus::Revoked, Some(RIVAL)),
    ] {
        set_profile(&fixture, PARTITION_PEER, status, successor);
        assert_refusal(&mut fixture);
    }

    set_profile(
        &fixture,
        PARTITION_PEER,
        ClientStatus::Revoked,
        Some(CLIENT),
    );
    fixture.assert_stream(topic, 1..=20);
    set_client_status(&fixture, ClientStatus::Revoked);
    assert_refusal(&mut fixture);
}

#[test]
fn revoked_key_gets_no_later_event_while_the_directory_lags() {
    let (mut fixture, mut subscriber) = create_selected_subscriber(Topic::Private);
    set_client_status(&fixture, ClientStatus::Active);
    let counts = count_segments(&mut fixture);

    fixture.note_revocation(CLIENT);
    fixture.record_batches(0..7, 2..=2);

    assert_eq!(
        fixture.read_events(&mut subscriber, 2),
        Err(StreamError::Revoked)
    );
    assert_eq!(*counts.borrow(), [[0, 0]; 7]);
}

#[test]
fn refusals_of_replicas_that_lag_in_turn_do_not_end_a_successors_stream() {
    let mut fixture = Fixture::new(create_small_options());
    set_profile(
        &fixture,
        PARTITION_PEER,
        ClientStatus::Revoked,
        Some(CLIENT),
    );
    fixture.record_batches(0..7, 1..=20);
    fixture.filter = Box::new(|index, response| match index {
        0..3 => vec![StreamResponse::Revoked],
        _ => vec![StreamResponse::Revoked, response],
    });
    fixture.assert_stream(Topic::Predecessor(PARTITION_PEER), 1..=20);
}

/// Batches of up to three segments, whose blocks end within segments.
fn generate_long_batches(sequence: u64) -> Vec<(Audience, Vec<u8>)> {
    let mut random = StdRng::seed_from_u64(sequence);
    let count_max =
        [3, 40, SEGMENT_EVENT_COUNT + 1, 3 * SEGMENT_EVENT_COUNT][random.gen_range(0..4)];
    let audiences = [
        Audience::Client(CLIENT),
        Audience::Client(RIVAL),
        Audience::Public,
    ];
    let count = random.gen_range(count_max - 3..=count_max);
    (0..count)
        .map(|index| {
            (
                audiences[random.gen_range(0..3)],
                [sequence, index.into()].map(u64::to_le_bytes).concat(),
            )
        })
        .collect()
}

#[test]
fn lagging_restarting_and_lossy_replicas_deliver_exactly_the_events() {
    const LAST_SEQUENCE: u64 = 120;
    for seed in 0..8 {
        let mut random = StdRng::seed_from_u64(seed);
        let topic = [Topic::Private, Topic::Public][seed as usize % 2];
        let mut fixture = Fixture::new(create_small_options());
        fixture.generate_events = generate_long_batches;
        fixture.clock_rate = 10;
        let mut loss = StdRng::seed_from_u64(seed);
        fixture.filter = Box::new(move |_, response| {
            Vec::from_iter((!loss.gen_ratio(1, 40)).then_some(response))
        });

        // The subscriber starts within a segment that the replicas have not reached.
        let mut expected = fixture.list_expected_events(topic, 1..=LAST_SEQUENCE);
        expected.drain(..random.gen_range(0..400));
        let mut subscriber = fixture.create_subscriber(topic, Start::At(expected[0].cursor));
        let mut events = Vec::new();
        let mut sequences = [0; 7];

        while sequences != [LAST_SEQUENCE; 7] {
            let index = random.gen_range(0..7);
            let previous = sequences[index];
            sequences[index] = LAST_SEQUENCE.min(previous + random.gen_range(1..4));
            if random.gen_ratio(1, 50) {
                fixture.restart_replica(index);
                fixture.record_batches([index], 1..=previous);
            }
            fixture.record_batches([index], previous + 1..=sequences[index]);
            fixture.clock_offset += Duration::from_millis(random.gen_range(0..20));
            events.extend(
                fixture
                    .poll_subscriber(&mut subscriber, Duration::ZERO)
                    .unwrap()
                    .into_iter()
                    .flat_map(|update| update.events),
            );
        }

        events.extend(fixture.read_event_count(&mut subscriber, expected.len() - events.len()));
        assert!(events == expected, "seed {seed}: the events differ");
    }
}
