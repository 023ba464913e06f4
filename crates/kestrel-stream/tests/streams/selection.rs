//! A subscriber's choice of replicas, on a simulated clock, while replicas are distant, silent or lying.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_protocol::codec;
use kestrel_protocol::ids::{ReplicaId, Timestamp};
use kestrel_protocol::stream::{
    Cursor, PAGE_BYTES, Page, PageEvent, Segment, SegmentContent, Start, StreamRequest,
    StreamResponse, Subscriber, SubscriptionId, Topic, WINDOW_BYTES,
};

use crate::fixture::{Fixture, create_small_options, get_cursor};

const BATCH_INTERVAL_MS: u64 = 10;
const FAULT_TIME_MS: u64 = 2_500;
const END_TIME_MS: u64 = 30_000;
/// Three replicas are near, and four distant.
const MIXED_DELAYS_MS: [u64; 7] = [1, 1, 1, 130, 130, 130, 130];

#[derive(Clone, Copy, Debug)]
enum Fault {
    Silence,
    /// Each page covers one more cursor and one more microsecond.
    TinyProgress,
    /// Each page covers all cursors, and has no timestamp.
    NoTimestamp,
}

#[derive(Clone, Copy)]
struct Subscription {
    attempt: u32,
    sent_end: Cursor,
    needs_answer: bool,
}

struct Scenario {
    topic: Topic,
    delays_ms: [u64; 7],
    /// From [`FAULT_TIME_MS`] on, the replicas below this index have `fault`.
    faulty_count: usize,
    fault: Fault,
    /// One batch in this many has an event.
    event_period: u64,
}

#[derive(Debug, Default)]
struct Outcome {
    cursor_lag_ms: u64,
    timestamp_lag_ms: u64,
    has_reported_stall: bool,
}

/// Answers a `GetRange` or a `Drain`.
pub fn create_answer(request: StreamRequest) -> StreamResponse {
    if let StreamRequest::Drain { number } = request {
        return StreamResponse::Drained { number };
    }
    StreamResponse::Range {
        first: Cursor::GENESIS,
        end: Cursor::GENESIS,
    }
}

impl Scenario {
    fn create_page(
        &self,
        index: usize,
        subscription: &mut Subscription,
        time_ms: u64,
    ) -> Option<Page> {
        let start = subscription.sent_end;
        let mut page = Page {
            attempt: subscription.attempt,
            start,
            end: start.max(get_cursor(time_ms / BATCH_INTERVAL_MS)),
            timestamp: Timestamp(time_ms * 1000),
            segments: Vec::new(),
            trace: None,
        };
        let needs_answer = std::mem::take(&mut subscription.needs_answer);
        let is_due =
            match (index < self.faulty_count && time_ms >= FAULT_TIME_MS).then_some(self.fault) {
                Some(Fault::Silence) => false,
                Some(Fault::TinyProgress) => {
                    (page.end, page.timestamp) =
                        (start.next(), Timestamp(FAULT_TIME_MS * 1000 + time_ms));
                    true
                }
                Some(Fault::NoTimestamp) => {
                    (page.end, page.timestamp) = (get_cursor(u64::MAX), Timestamp(0));
                    needs_answer
                }
                None => {
                    for sequence in start.sequence.0..page.end.sequence.0 {
                        let cursor = get_cursor(sequence);
                        if sequence % self.event_period == 0 && cursor >= start {
                            let event = codec::encode(&PageEvent {
                                cursor,
                                payload: b"fill",
                            });
                            page.segments.push(Segment {
                                first: cursor,
                                content: SegmentContent::Events(event.into()),
                            });
                        }
                    }
                    needs_answer || !page.segments.is_empty()
                }
            };
        is_due.then(|| {
            subscription.sent_end = page.end;
            page
        })
    }

    fn run_subscriber(&self, mut subscriber: Subscriber) -> Outcome {
        let mut subscriptions = [None; 7];
        let mut responses_in_flight = BTreeMap::new();
        let mut outcome = Outcome::default();
        let mut timestamp = Timestamp(0);
        for time_ms in 1..=END_TIME_MS {
            for (index, subscription) in subscriptions.iter_mut().enumerate() {
                if let Some(subscription) = subscription
                    && let Some(page) = self.create_page(index, subscription, time_ms)
                {
                    responses_in_flight.insert(
                        (time_ms + self.delays_ms[index], index),
                        StreamResponse::Page(page),
                    );
                }
                if let Some(response) = responses_in_flight.remove(&(time_ms, index)) {
                    let response = codec::encode(&(subscriber.get_id(), response));
                    subscriber.handle_response(ReplicaId(index as u16), &response);
                }
            }

            let now = Duration::from_millis(time_ms);
            while let Some(update) = subscriber.poll_update(now).unwrap() {
                timestamp = update.timestamp;
            }
            outcome.has_reported_stall |= subscriber.send_requests(now, |replica, request| {
                let (SubscriptionId(_), request) = codec::decode(&request).unwrap();
                let subscription = &mut subscriptions[replica.to_index()];
                *subscription = match request {
                    StreamRequest::Subscribe {
                        cursor, attempt, ..
                    } => {
                        let previous = subscription.filter(|previous| previous.attempt == attempt);
                        let sent_end =
                            previous.map_or(cursor, |previous| previous.sent_end.max(cursor));
                        Some(Subscription {
                            attempt,
                            sent_end,
                            needs_answer: true,
                        })
                    }
                    StreamRequest::Unsubscribe { .. } => None,
                    request @ (StreamRequest::GetRange(_) | StreamRequest::Drain { .. }) => {
                        let index = replica.to_index();
                        responses_in_flight.insert(
                            (time_ms + 1 + self.delays_ms[index], index),
                            create_answer(request),
                        );
                        *subscription
                    }
                };
            });
        }
        outcome.cursor_lag_ms =
            END_TIME_MS - subscriber.get_cursor().unwrap().sequence.0 * BATCH_INTERVAL_MS;
        outcome.timestamp_lag_ms = END_TIME_MS - timestamp.0 / 1000;
        outcome
    }

    /// Returns one outcome for each replica that a subscriber can prefer.
    fn run_subscribers(&self) -> Vec<Outcome> {
        let mut fixture = Fixture::new(create_small_options());
        (0..7)
            .map(|_| {
                self.run_subscriber(
                    fixture.create_subscriber(self.topic, Start::At(Cursor::GENESIS)),
                )
            })
            .collect()
    }

    fn assert_streams_keep_up(&self) {
        for outcome in self.run_subscribers() {
            assert!(
                outcome.cursor_lag_ms.max(outcome.timestamp_lag_ms) < 5_000
                    && !outcome.has_reported_stall,
                "{:?}, {:?}: {outcome:?}",
                self.topic,
                self.fault
            );
        }
    }
}

#[test]
fn distant_replicas_replace_silent_and_trickling_sources() {
    for fault in [Fault::Silence, Fault::TinyProgress] {
        for topic in [Topic::Private, Topic::Public] {
            for (delays_ms, faulty_count) in
                [([130; 7], 1), (MIXED_DELAYS_MS, 1), (MIXED_DELAYS_MS, 2)]
            {
                Scenario {
                    topic,
                    delays_ms,
                    faulty_count,
                    fault,
                    event_period: 20,
                }
                .assert_streams_keep_up();
            }
        }
    }
}

#[test]
fn liar_freezes_neither_the_timestamp_nor_the_cursor_of_an_idle_stream() {
    for fault in [Fault::NoTimestamp, Fault::TinyProgress] {
        Scenario {
            topic: Topic::Public,
            delays_ms: [1; 7],
            faulty_count: 1,
            fault,
            event_period: u64::MAX,
        }
        .assert_streams_keep_up();
    }
}

#[test]
fn subscriber_reports_a_stall_if_its_route_reaches_only_two_replicas() {
    let scenario = Scenario {
        topic: Topic::Public,
        delays_ms: [1; 7],
        faulty_count: 5,
        fault: Fault::Silence,
        event_period: 20,
    };
    let outcomes = scenario.run_subscribers();
    assert!(
        outcomes.iter().all(|outcome| outcome.has_reported_stall),
        "{outcomes:?}"
    );
}

#[test]
fn slow_link_holds_at_most_one_window_of_each_replica() {
    const WINDOW_PAGE_COUNT: u64 = (WINDOW_BYTES / PAGE_BYTES) as u64;
    const PAGE_DURATION_MS: u64 = 26;
    let mut subscriber = Fixture::new(create_small_options())
        .create_subscriber(Topic::Public, Start::At(Cursor::GENESIS));
    let create_page = |attempt, sequence| {
        let cursor = get_cursor(sequence);
        let event = codec::encode(&PageEvent {
            cursor,
            payload: &[0; PAGE_BYTES],
        });
        let segment = Segment {
            first: cursor,
            content: SegmentContent::Events(event.into()),
        };
        StreamResponse::Page(Page {
            attempt,
            start: cursor,
            end: get_cursor(sequence + 1),
            timestamp: Timestamp(0),
            segments: vec![segment],
            trace: None,
        })
    };
    // For each replica, the attempt that it serves and its next batch.
    let mut positions = [None; 7];
    let mut link = VecDeque::new();

    for step in 0..2000 {
        if let Some((replica, response)) = link.pop_front() {
            subscriber.handle_response(replica, &codec::encode(&(subscriber.get_id(), response)));
        }
        let now = Duration::from_millis(step * PAGE_DURATION_MS);
        while subscriber.poll_update(now).unwrap().is_some() {}
        subscriber.send_requests(now, |replica, request| {
            match codec::decode(&request).unwrap() {
                (
                    SubscriptionId(_),
                    StreamRequest::Subscribe {
                        cursor, attempt, ..
                    },
                ) => {
                    let end = cursor.sequence.0 + WINDOW_PAGE_COUNT;
                    let start = match positions[replica.to_index()].replace((attempt, end)) {
                        Some((previous, start)) if previous == attempt => start,
                        _ => cursor.sequence.0,
                    };
                    link.extend(
                        (start..end).map(|sequence| (replica, create_page(attempt, sequence))),
                    );
                }
                (_, request @ (StreamRequest::GetRange(_) | StreamRequest::Drain { .. })) => {
                    link.push_back((replica, create_answer(request)))
                }
                (_, StreamRequest::Unsubscribe { .. }) => {}
            }
        });

        let pages = link
            .iter()
            .filter(|(_, response)| matches!(response, StreamResponse::Page(_)));
        let page_count = pages.count() as u64;
        assert!(
            page_count <= 8 * WINDOW_PAGE_COUNT,
            "{page_count} pages are in transit"
        );
    }
    assert!(subscriber.get_cursor() > Some(get_cursor(100)));
}

#[test]
fn requests_lost_in_one_outage_do_not_delay_the_subscription_after_the_next() {
    const RETURN_TIME_MS: u64 = 90_000;
    let mut subscriber = Fixture::new(create_small_options())
        .create_subscriber(Topic::Public, Start::At(Cursor::GENESIS));
    let mut has_answered = [false; 7];
    let mut is_subscribed = [false; 7];

    for time_ms in (0..RETURN_TIME_MS + 2_000).step_by(10) {
        let now = Duration::from_millis(time_ms);
        let mut responses = Vec::new();
        subscriber.poll_update(now).unwrap();
        subscriber.send_requests(now, |replica, request| {
            let index = replica.to_index();
            // After 60 s, each link is up for one answer.
            if time_ms >= RETURN_TIME_MS || time_ms >= 60_000 && !has_answered[index] {
                has_answered[index] = true;
                let (SubscriptionId(_), request) = codec::decode(&request).unwrap();
                match request {
                    request @ (StreamRequest::GetRange(_) | StreamRequest::Drain { .. }) => {
                        responses.push((replica, create_answer(request)))
                    }
                    StreamRequest::Subscribe { .. } => {
                        is_subscribed[index] = time_ms >= RETURN_TIME_MS
                    }
                    _ => {}
                }
            }
        });
        for (replica, response) in responses {
            subscriber.handle_response(replica, &codec::encode(&(subscriber.get_id(), response)));
        }
    }

    assert!(is_subscribed.iter().filter(|flag| **flag).count() >= 3);
}
