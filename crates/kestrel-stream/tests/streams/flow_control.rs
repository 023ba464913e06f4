//! Streams that catch up over one link with a limited bandwidth, on a simulated clock.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_protocol::codec;
use kestrel_protocol::ids::{ReplicaId, Timestamp};
use kestrel_protocol::stream::{
    Cursor, Detail, Page, PageEvent, Segment, SegmentContent, Start, StreamRequest, StreamResponse,
    Subscriber, SubscriptionId, Topic, WINDOW_BYTES,
};

use crate::fixture::{Fixture, create_small_options, get_cursor};
use crate::selection::create_answer;

/// The size of a segment of trades. Each batch has one.
const BATCH_BYTES: usize = 10_000;
const RUN_DURATION: Duration = Duration::from_secs(60);
const STEP_DURATION: Duration = Duration::from_millis(10);

struct Scenario {
    bytes_per_second: u32,
    round_trip: Duration,
    stream_count: usize,
    /// The application reads its streams at this interval.
    poll_interval: Duration,
    /// In each second, another replica delays its responses until the end of that second, which causes hedges.
    has_stalls: bool,
}

struct Outcome {
    /// The longest time that a reply would have waited for the link.
    queue_duration_max: Duration,
    /// The batches that the slowest stream has delivered.
    batch_count: u64,
}

fn create_page(attempt: u32, sequence: u64, detail: Detail) -> StreamResponse {
    let cursor = get_cursor(sequence);
    let payload = &[0; BATCH_BYTES];
    let segment = Segment {
        first: cursor,
        content: SegmentContent::Events(codec::encode(&PageEvent { cursor, payload }).into()),
    };
    StreamResponse::Page(Page {
        attempt,
        start: cursor,
        end: get_cursor(sequence + 1),
        timestamp: Timestamp(0),
        segments: vec![match detail {
            Detail::Events => segment,
            Detail::Digests => segment.summarize(),
        }],
        trace: None,
    })
}

/// Answers as a replica with an endless history. `position` is the attempt that it serves, and its next batch.
fn list_responses(
    request: StreamRequest,
    position: &mut Option<(u32, u64)>,
) -> Vec<StreamResponse> {
    match request {
        StreamRequest::Subscribe {
            cursor,
            attempt,
            detail,
            window_bytes,
            ..
        } => {
            let start = match *position {
                Some((previous, start)) if previous == attempt => start,
                _ => cursor.sequence.0,
            };
            let page_count = WINDOW_BYTES
                .min(window_bytes as usize)
                .div_ceil(BATCH_BYTES);
            let end = start.max(cursor.sequence.0 + page_count as u64);
            *position = Some((attempt, end));
            let pages = (start..end).map(|sequence| create_page(attempt, sequence, detail));
            pages.collect()
        }
        StreamRequest::Unsubscribe { .. } => Vec::new(),
        request => vec![create_answer(request)],
    }
}

impl Scenario {
    fn run_streams(&self) -> Outcome {
        let mut fixture = Fixture::new(create_small_options());
        let mut subscribers: Vec<Subscriber> = (0..self.stream_count)
            .map(|_| fixture.create_subscriber(Topic::Public, Start::At(Cursor::GENESIS)))
            .collect();
        let mut positions = vec![[None; 7]; self.stream_count];
        let mut link: VecDeque<(Duration, usize, ReplicaId, Vec<u8>)> = VecDeque::new();
        let (mut now, mut idle_time, mut queue_duration_max) =
            (Duration::ZERO, Duration::ZERO, Duration::ZERO);

        while now < RUN_DURATION {
            while let Some((time, index, replica, payload)) =
                link.pop_front_if(|(time, ..)| *time <= now)
            {
                subscribers[index].handle_queued_response(replica, &payload, Some(time));
            }
            for (index, subscriber) in subscribers.iter_mut().enumerate() {
                while subscriber.poll_update(now).unwrap().is_some() {}
                subscriber.send_requests(now, |replica, request| {
                    let (id, request): (SubscriptionId, _) = codec::decode(&request).unwrap();
                    let position = &mut positions[index][replica.to_index()];
                    for response in list_responses(request, position) {
                        let payload = codec::encode(&(id, response));
                        let duration =
                            Duration::from_secs(payload.len() as u64) / self.bytes_per_second;
                        idle_time = idle_time.max(now) + duration;
                        let is_stalled =
                            self.has_stalls && now.as_secs() % 7 == u64::from(replica.0);
                        let stall_end =
                            Duration::from_secs((now.as_secs() + 1) * u64::from(is_stalled));
                        let time = idle_time.max(stall_end) + self.round_trip;
                        let link_index = link.partition_point(|(other, ..)| *other <= time);
                        link.insert(link_index, (time, index, replica, payload));
                    }
                });
            }
            queue_duration_max = queue_duration_max.max(idle_time.saturating_sub(now));
            now += self.poll_interval;
        }

        let cursors = subscribers.iter().filter_map(Subscriber::get_cursor);
        Outcome {
            queue_duration_max,
            batch_count: cursors.min().unwrap().sequence.0 - 1,
        }
    }
}

#[test]
fn pages_in_transit_delay_a_reply_by_less_than_a_lease_on_a_slow_link() {
    for (bytes_per_second, stream_count) in [(250_000, 1), (250_000, 4), (100_000, 1), (25_000, 1)]
    {
        for poll_interval in [STEP_DURATION, Duration::from_secs(3)] {
            let outcome = Scenario {
                bytes_per_second,
                round_trip: Duration::from_millis(20),
                stream_count,
                poll_interval,
                has_stalls: false,
            }
            .run_streams();
            let case = format!("{bytes_per_second} B/s, {stream_count} streams, {poll_interval:?}");
            // The shortest lease, less the interval of its renewals.
            assert!(
                outcome.queue_duration_max < Duration::from_secs(6),
                "{case}: {:?}",
                outcome.queue_duration_max
            );
            assert!(outcome.batch_count >= 10, "{case}: {}", outcome.batch_count);
        }
    }
}

/// `journal/bug-stream-window-stays-small-over-long-round-trip.md`.
#[test]
#[should_panic(expected = "known issue: the window does not grow")]
fn known_issue_stream_window_stays_small_over_a_long_round_trip() {
    let round_trip = Duration::from_secs(2);
    let outcome = Scenario {
        bytes_per_second: 100_000_000,
        round_trip,
        stream_count: 1,
        poll_interval: STEP_DURATION,
        has_stalls: false,
    }
    .run_streams();
    let cycle_count = (RUN_DURATION.as_millis() / (round_trip + STEP_DURATION).as_millis()) as u64;
    let batch_count_max = cycle_count * (WINDOW_BYTES / BATCH_BYTES) as u64;
    assert!(outcome.batch_count > 0);
    assert!(
        outcome.batch_count > batch_count_max / 2,
        "known issue: the window does not grow: {} of {batch_count_max} batches",
        outcome.batch_count
    );
}

#[test]
fn distant_or_rarely_polled_stream_reaches_the_largest_window() {
    for (round_trip_ms, poll_interval_ms) in [(300, 10), (2, 3000)] {
        let outcome = Scenario {
            bytes_per_second: 100_000_000,
            round_trip: Duration::from_millis(round_trip_ms),
            stream_count: 1,
            poll_interval: Duration::from_millis(poll_interval_ms),
            has_stalls: false,
        }
        .run_streams();
        let cycle_count = RUN_DURATION.as_millis() as u64 / (round_trip_ms + poll_interval_ms);
        let batch_count_max = cycle_count * (WINDOW_BYTES / BATCH_BYTES) as u64;
        assert!(
            outcome.batch_count > batch_count_max / 2,
            "{round_trip_ms} ms: {} of {batch_count_max} batches",
            outcome.batch_count
        );
    }
}

#[test]
fn distant_stream_keeps_its_window_across_hedges() {
    for round_trip_ms in [250, 300, 400, 500] {
        let outcome = Scenario {
            bytes_per_second: 100_000_000,
            round_trip: Duration::from_millis(round_trip_ms),
            stream_count: 1,
            poll_interval: STEP_DURATION,
            has_stalls: true,
        }
        .run_streams();
        let cycle_count = RUN_DURATION.as_millis() as u64 / round_trip_ms;
        let batch_count_max = cycle_count * (WINDOW_BYTES / BATCH_BYTES) as u64;
        assert!(
            outcome.batch_count > batch_count_max / 3,
            "{round_trip_ms} ms: {} of {batch_count_max} batches",
            outcome.batch_count
        );
    }
}
