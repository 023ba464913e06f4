//! Compares the events that subscribers received with those that the requests' results imply, and times the fills.

use foldhash::HashMap;
use kestrel_client::Topic;

use super::StreamMeasurement;
use super::fill_trace::create_fill_trace;
use super::records::{ExpectedEvents, FillGroup, StreamLog, Taker};

#[derive(Clone, Copy, Default)]
struct FillTotal {
    fill_count: u64,
    quantity: u64,
}

/// The fills of some streams, by position.
struct FillTotals(HashMap<u64, FillTotal>);

impl FillTotals {
    fn new<'a>(groups: impl IntoIterator<Item = &'a FillGroup>) -> Self {
        let mut totals: HashMap<u64, FillTotal> = HashMap::default();
        for group in groups {
            let total = totals.entry(group.position).or_default();
            total.fill_count += group.fill_count;
            total.quantity = total.quantity.saturating_add(group.quantity);
        }
        Self(totals)
    }

    fn get_total(&self, taker: &Taker) -> FillTotal {
        self.0.get(&taker.position).copied().unwrap_or_default()
    }

    fn count_mismatches(&self, takers: &HashMap<u64, Taker>) -> u64 {
        let differs = |taker: &&Taker| self.get_total(taker).quantity != taker.filled_quantity;
        takers.values().filter(differs).count() as u64
    }
}

/// `follows_all_makers` says whether every key that can own a resting order has its private stream in `logs`. Otherwise
/// a maker's execution may be absent, and only those that are present are timed.
pub fn compare_events(
    expected: &[ExpectedEvents],
    logs: &[StreamLog],
    follows_all_makers: bool,
) -> StreamMeasurement {
    let takers = expected.iter().flat_map(|thread| &thread.takers);
    let takers: HashMap<u64, Taker> = takers.map(|taker| (taker.position, *taker)).collect();
    let mut measurement = StreamMeasurement::default();
    let counts = &mut measurement.counts;
    for log in logs {
        counts.gaps += log.gap_count;
        match log.topic {
            Topic::Private | Topic::Predecessor(_) => counts.executions += log.event_count,
            Topic::Public => {
                counts.trades += log.event_count;
                counts.misses += FillTotals::new(&log.taker_fills).count_mismatches(&takers);
            }
            Topic::PublicState => {
                counts.depth_updates += log.event_count;
                for thread in expected {
                    counts.misses += thread
                        .depth_positions
                        .count_difference(&log.depth_positions);
                }
            }
        }
    }

    let private_logs = logs.iter().filter(|log| log.topic == Topic::Private);
    let taker_totals = FillTotals::new(private_logs.clone().flat_map(|log| &log.taker_fills));
    counts.misses += taker_totals.count_mismatches(&takers);

    let maker_fills = private_logs.flat_map(|log| &log.maker_fills);
    for group in maker_fills.clone() {
        if let Some(taker) = takers.get(&group.position) {
            let latency_ns = group.received_ns.saturating_sub(taker.scheduled_ns);
            measurement
                .fill_latencies
                .record_repeatedly(latency_ns, group.fill_count);
            if let Some(page) = group.trace {
                let trace = create_fill_trace(page, taker.scheduled_ns, latency_ns);
                (0..group.fill_count).for_each(|_| measurement.fill_stages.record_trace(&trace));
            }
        }
    }
    if follows_all_makers {
        let maker_totals = FillTotals::new(maker_fills);
        counts.misses += maker_totals.count_mismatches(&takers);
        for taker in takers.values() {
            let received = maker_totals.get_total(taker);
            if received.quantity < taker.filled_quantity {
                let fill_count = taker_totals.get_total(taker).fill_count;
                measurement.lost_fill_count +=
                    fill_count.saturating_sub(received.fill_count).max(1);
            }
        }
    }
    measurement
}

#[cfg(test)]
mod tests {
    use kestrel_book::{
        BookConfiguration, ClientOrderId, Event, NewOrder, Operation, Price, Quantity, Side,
    };
    use kestrel_protocol::ids::{
        ClientId, Position, ReplicaId, RulesVersion, SessionId, Timestamp,
    };
    use kestrel_protocol::state_machine::{Authority, Context};

    use super::super::StreamReport;
    use super::*;
    use crate::history::Completion;
    use crate::reference_book::ReferenceBook;

    const TOPICS: [Topic; 3] = [Topic::Private, Topic::Public, Topic::PublicState];
    const MISS_LATENCY_US: u64 = 20_000_000;

    /// Three orders rest, one order that is scheduled at 1 ms fills two of them, and the third is canceled. Returns the
    /// events of each of [`TOPICS`].
    fn execute_requests() -> (ExpectedEvents, [Vec<Event>; 3]) {
        let create_order = |id, side, quantity| {
            let symbol = "ACME".parse().unwrap();
            Operation::New(NewOrder::new(
                ClientOrderId(id),
                symbol,
                side,
                Some(Price(1)),
                Quantity(quantity),
            ))
        };
        let operations = [
            create_order(1, Side::Sell, 5),
            create_order(2, Side::Sell, 5),
            create_order(3, Side::Sell, 5),
            create_order(4, Side::Buy, 10),
            Operation::Cancel {
                client_order_id: ClientOrderId(5),
                original_client_order_id: ClientOrderId(3),
            },
        ];
        let mut book = ReferenceBook::new(BookConfiguration::default());
        let mut expected = ExpectedEvents::default();
        let mut events: [Vec<Event>; 3] = Default::default();
        for (position, operation) in (1_000_000..).step_by(10_000).zip(operations) {
            let context = Context {
                firm: ReplicaId(0),
                rules_version: RulesVersion::CURRENT,
                client: ClientId(0),
                session: SessionId(0),
                authority: Authority::Client,
                position: Position(position),
                timestamp: Timestamp(0),
            };
            let result = book.execute(&context, &operation, &mut |audience, kind| {
                let index = TOPICS
                    .iter()
                    .position(|topic| topic.to_audience(ClientId(0)) == audience);
                events[index.unwrap()].push(Event {
                    position: context.position,
                    kind,
                });
            });
            let completion = Completion {
                completed_ns: 0,
                is_fast: true,
                position,
                is_accepted: result.is_accepted(),
                filled_quantity: result.get_quantities().filled_quantity.0,
                open_quantity: result.get_quantities().open_quantity.0,
            };
            expected.record_request(
                &completion,
                1_000_000,
                matches!(operation, Operation::Cancel { .. }),
            );
        }
        (expected, events)
    }

    /// Every event is received at 3 ms.
    fn compare_altered_events(
        follows_all_makers: bool,
        alter: impl FnOnce(&mut [Vec<Event>; 3]),
    ) -> StreamReport {
        let (expected, mut events) = execute_requests();
        alter(&mut events);
        let mut logs = TOPICS.map(StreamLog::new);
        for (log, events) in logs.iter_mut().zip(&events) {
            events
                .iter()
                .for_each(|event| log.record_event(event, 3_000_000, || None));
        }
        compare_events(&[expected], &logs, follows_all_makers).to_report(MISS_LATENCY_US)
    }

    #[test]
    fn complete_streams_have_no_miss_and_time_each_fill() {
        let report = compare_altered_events(true, |_| {});
        let counts = report.counts;
        assert_eq!(
            [
                counts.executions,
                counts.trades,
                counts.depth_updates,
                counts.misses
            ],
            [4, 2, 5, 0]
        );
        assert_eq!((report.timed_fills, report.fill_latency_us.max), (2, 2000));
    }

    #[test]
    fn each_lost_event_and_each_repeated_fill_is_a_miss() {
        let (_, events) = execute_requests();
        for (topic_index, topic) in TOPICS.into_iter().enumerate() {
            for (index, event) in events[topic_index].iter().enumerate() {
                let report =
                    compare_altered_events(true, |events| drop(events[topic_index].remove(index)));
                assert_eq!(report.counts.misses, 1, "{event:?}");
                let report =
                    compare_altered_events(true, |events| events[topic_index].push(event.clone()));
                assert_eq!(
                    report.counts.misses,
                    u64::from(topic != Topic::PublicState),
                    "{event:?}"
                );
            }
        }
    }

    #[test]
    fn lost_fill_ranks_highest_unless_its_maker_may_be_elsewhere() {
        let remove_maker_fill = |events: &mut [Vec<Event>; 3]| drop(events[0].remove(1));
        let report = compare_altered_events(true, remove_maker_fill);
        assert_eq!(
            (report.fill_latency_us.p50, report.fill_latency_us.p99),
            (2000, MISS_LATENCY_US)
        );
        let report = compare_altered_events(false, remove_maker_fill);
        assert_eq!(
            (report.counts.misses, report.fill_latency_us.p99),
            (0, 2000)
        );
    }
}
