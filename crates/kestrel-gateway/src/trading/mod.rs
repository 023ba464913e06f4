//! The trading application: it submits the journaled requests, and merges their results with the execution stream.
//!
//! A request is in the journal before it is sent, and its result is acknowledged only after the report is. So after a
//! restart, the cluster returns the results of exactly those pending requests that have executed, and the rest are
//! sent again.

mod order;
mod outcomes;
mod requests;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use kestrel_book::{Operation, OperationResult};
use kestrel_client::{
    Acknowledgement, Command, Cursor, Driver, Endpoints, Event, RequestNumber, SessionId, Start,
    Topic,
};
use kestrel_protocol::codec;
use kestrel_protocol::crypto::Signer;
use kestrel_protocol::ids::Timestamp;
use kestrel_protocol::request::Outcome;
use kestrel_protocol::stream::{Subscriber, SubscriptionId};

use self::order::Desk;
pub use self::order::Order;
use crate::message::Message;
use crate::server::read_wall_clock;
use crate::store::{Record, SessionIndex};
use crate::{Application, GatewayError, Server, SessionConfig, Store};

/// Requests per session that are in the client library at once. The others wait in the store.
const SUBMITTED_REQUESTS_MAX: usize = 4096;
/// While this many events wait for results, the stream is not read.
const WAITING_EVENTS_MAX: usize = 65_536;
/// How often the cursor is stored while there are no events, so that it stays within what the replicas retain.
const CURSOR_INTERVAL: Duration = Duration::from_secs(10);

/// One cluster session.
struct Channel {
    index: SessionIndex,
    config: SessionConfig,
    /// The orders have been canceled because `unsent_reports_max` reports are waiting.
    is_overflowed: bool,
    is_open: bool,
    /// The leading pending requests that have been submitted, or have a result in `results`.
    submitted_count: usize,
    results: VecDeque<OperationResult>,
    acknowledged_through: u64,
}

pub struct Trading {
    driver: Driver,
    subscriber: Subscriber,
    channels: BTreeMap<SessionId, Channel>,
    events: VecDeque<(Cursor, kestrel_book::Event)>,
    start_time: Instant,
    cursor_time: Instant,
    /// Set when the last poll left work that needs no further input.
    is_busy: bool,
}

impl Trading {
    /// Starts to open the cluster session of each of the server's FIX sessions.
    pub fn connect(
        server: &mut Server,
        endpoints: Endpoints,
        key: Arc<dyn Signer>,
    ) -> Result<Self, GatewayError> {
        let Server { config, store, .. } = server;
        let start = store.get_state().cursor.map_or(Start::Latest, Start::At);
        let subscriber = Subscriber::new(
            &endpoints.cluster,
            SubscriptionId(rand::random()),
            Topic::Private,
            start,
        );
        let mut driver = Driver::new(endpoints)
            .map_err(GatewayError::from_action("start the cluster client"))?;
        driver.add_client(config.client, key, Default::default());
        let mut channels = BTreeMap::new();
        for session in &config.sessions {
            driver
                .get_client(0)
                .open_session(session.id, Acknowledgement::Explicit);
            let channel = Channel {
                index: store.find_or_add_session(session.id),
                config: session.clone(),
                is_overflowed: false,
                is_open: false,
                submitted_count: 0,
                results: VecDeque::new(),
                acknowledged_through: 0,
            };
            channels.insert(session.id, channel);
        }
        let (events, now) = (VecDeque::new(), Instant::now());
        Ok(Self {
            driver,
            subscriber,
            channels,
            events,
            start_time: now,
            cursor_time: now,
            is_busy: false,
        })
    }

    /// Acknowledges the reported results, and submits the pending requests.
    fn submit_requests(&mut self, store: &Store) {
        // The stream must start before the first order, and the start must be durable.
        let is_ready = |channel: &Channel| channel.is_open && store.get_state().cursor.is_some();
        for (&id, channel) in self
            .channels
            .iter_mut()
            .filter(|(_, channel)| is_ready(channel))
        {
            let session = store.get_session(channel.index);
            let last_completed = session.counters.last_completed;
            if std::mem::replace(&mut channel.acknowledged_through, last_completed)
                != last_completed
            {
                self.driver
                    .get_client(0)
                    .acknowledge(id, RequestNumber(last_completed));
            }
            let get_operation =
                |index: usize| session.orders[session.pending_ids.get(index)?].get_operation();
            // A mass cancel may need several requests, and later orders must not overtake them.
            while channel.submitted_count < SUBMITTED_REQUESTS_MAX
                && let Some(operation) = get_operation(channel.submitted_count)
                && !matches!(
                    channel
                        .submitted_count
                        .checked_sub(1)
                        .and_then(get_operation),
                    Some(Operation::MassCancel { .. })
                )
                && let command = (Command {
                    operation: &codec::encode(&operation),
                    token: 0,
                    options: Default::default(),
                })
                && self.driver.get_client(0).submit(id, command).is_ok()
            {
                channel.submitted_count += 1;
            }
        }
    }

    fn receive_input(&mut self, store: &mut Store, timeout: Duration) -> Result<(), GatewayError> {
        let (channels, subscriber, mut result) = (&mut self.channels, &mut self.subscriber, Ok(()));
        let handle_event = |_, event: Event<'_>| match event {
            Event::Stream { replica, payload } => subscriber.handle_response(replica, &payload),
            _ if result.is_ok() => result = handle_session_event(channels, store, event),
            _ => {}
        };
        self.driver
            .poll(timeout, handle_event)
            .map_err(GatewayError::from_action("wait for the cluster"))?;
        result?;
        let now = self.start_time.elapsed();
        while self.events.len() < WAITING_EVENTS_MAX
            && let Some(update) = self.subscriber.poll_update(now)?
        {
            let decode = |event: &kestrel_client::StreamEvent| {
                (
                    event.cursor,
                    event.decode().expect("f + 1 replicas sent it"),
                )
            };
            self.events.extend(update.events.iter().map(decode));
        }
        self.subscriber.send_requests(now, |replica, request| {
            self.driver.send_stream_request(0, replica, request)
        });
        Ok(())
    }

    /// Other clients decide how many fills a resting order gets, so only its cancellation bounds the unsent reports.
    fn limit_unsent_reports(&mut self, store: &mut Store) {
        for channel in self.channels.values_mut() {
            let unsent_count = store.get_session(channel.index).unsent.len();
            let is_overflowed = unsent_count >= channel.config.unsent_reports_max.get();
            if !std::mem::replace(&mut channel.is_overflowed, is_overflowed) && is_overflowed {
                tracing::warn!(
                    session = channel.config.comp_id,
                    unsent_count,
                    "canceling all orders of the session"
                );
                Desk {
                    store,
                    index: channel.index,
                    now: read_wall_clock(),
                }
                .cancel_all_orders();
            }
        }
    }

    /// Reports results and events until each queue is empty or waits for the other's input.
    fn report_outcomes(&mut self, store: &mut Store) {
        let (now, event_count) = (read_wall_clock(), self.events.len());
        loop {
            for channel in self.channels.values_mut().filter(|channel| channel.is_open) {
                let mut desk = Desk {
                    store,
                    index: channel.index,
                    now,
                };
                while channel
                    .results
                    .pop_front_if(|result| desk.report_result(result))
                    .is_some()
                {
                    channel.submitted_count -= 1;
                }
            }
            let waiting_count = self.events.len();
            let mut report_event = |event: &kestrel_book::Event| {
                let channel = outcomes::get_event_order(event)
                    .and_then(|(session, _)| self.channels.get(&session));
                channel.is_none_or(|channel| {
                    Desk {
                        store,
                        index: channel.index,
                        now,
                    }
                    .report_event(event)
                })
            };
            while self
                .events
                .pop_front_if(|(_, event)| report_event(event))
                .is_some()
            {}
            if self.events.len() == waiting_count {
                break;
            }
        }
        self.is_busy = event_count >= WAITING_EVENTS_MAX && self.events.len() < event_count;
        let stored_cursor = store.get_state().cursor;
        let is_due =
            self.events.len() < event_count || self.cursor_time.elapsed() >= CURSOR_INTERVAL;
        if let Some(cursor) = self
            .events
            .front()
            .map(|event| event.0)
            .or(self.subscriber.get_cursor())
            && stored_cursor.is_none_or(|stored| is_due && stored != cursor)
        {
            store.add_record(Record::SetCursor(cursor));
            self.cursor_time = Instant::now();
        }
    }
}

fn handle_session_event(
    channels: &mut BTreeMap<SessionId, Channel>,
    store: &mut Store,
    event: Event<'_>,
) -> Result<(), GatewayError> {
    let (session, number, outcome) = match event {
        Event::Recovered {
            session,
            number,
            outcome,
        } => (session, number, Some(outcome)),
        Event::Completed(completion) => (
            completion.session,
            completion.number,
            Some(completion.outcome),
        ),
        Event::Opened {
            session,
            next_number,
            ..
        } => (session, next_number, None),
        Event::SessionFailed { session, error } => {
            return Err(GatewayError::Session { session, error });
        }
        Event::Abandoned { .. } | Event::Stream { .. } => return Ok(()),
    };
    let channel = channels
        .get_mut(&session)
        .expect("the gateway opened the session");
    let stored = store.get_session(channel.index);
    // A session that has never been open here is adopted as it is: none of its requests came from this state.
    let is_new = !stored.counters.has_opened;
    let expected_number = stored.counters.last_completed + channel.results.len() as u64 + 1;
    match outcome {
        None if is_new || number.0 == expected_number => {
            let counters = store.change_counters(channel.index);
            (counters.has_opened, counters.last_completed) =
                (true, number.0 - 1 - channel.results.len() as u64);
            (channel.is_open, channel.submitted_count) = (true, channel.results.len());
            tracing::info!(%session, recovered_count = channel.results.len(), "opened a cluster session");
        }
        Some(_) if is_new || number.0 < expected_number => {}
        Some(Outcome::Executed { result, .. })
            if number.0 == expected_number && channel.results.len() < stored.pending_ids.len() =>
        {
            channel
                .results
                .push_back(codec::decode(result).expect("a completed result is the book's"));
        }
        _ => return Err(GatewayError::ForeignRequests(session)),
    }
    Ok(())
}

impl Application for Trading {
    fn handle_message(
        &mut self,
        store: &mut Store,
        index: SessionIndex,
        message: &Message<'_>,
        now: Timestamp,
    ) {
        let config = &self.channels[&store.get_session(index).id].config;
        Desk { store, index, now }.handle_request(message, config);
    }

    fn poll(&mut self, store: &mut Store, timeout: Duration) -> Result<(), GatewayError> {
        self.submit_requests(store);
        let stream_timeout = self
            .subscriber
            .get_next_deadline()
            .saturating_sub(self.start_time.elapsed());
        self.receive_input(
            store,
            if self.is_busy {
                Duration::ZERO
            } else {
                timeout.min(stream_timeout)
            },
        )?;
        self.report_outcomes(store);
        self.limit_unsent_reports(store);
        Ok(())
    }

    fn get_waker(&self) -> Box<dyn Fn() + Send + Sync> {
        let waker = self.driver.get_waker();
        Box::new(move || waker.wake())
    }
}
