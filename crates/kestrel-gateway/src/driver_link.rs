//! The [`ClusterLink`] on the client library. It encrypts and decrypts the labels, and follows the streams.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kestrel_book::{ClientTag, EventKind, LabelError};
use kestrel_client::{
    Acknowledgement, ClientId, Command, Cursor, Driver, Endpoints, Event, RequestNumber, SessionId,
    Start, StreamError, Topic, Tuning,
};
use kestrel_labels::{LabelCipher, visit_event_tags, visit_result_tags};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec;
use kestrel_protocol::crypto::Signer;
use kestrel_protocol::ids::{Epoch, Timestamp};
use kestrel_protocol::request::{Outcome, SessionError};
use kestrel_protocol::stream::{StreamEvent, Subscriber, SubscriptionId};

use crate::config::RESERVED_SESSIONS;
use crate::encoded::Answer;
use crate::label_cache::LabelCache;
use crate::link::{ClusterLink, LinkEvent, read_wall_clock};
use crate::metrics::{Metrics, Stage};
use crate::{EncodedAnswer, EncodedEvents, GatewayError};

/// The driver has one client.
const CLIENT_INDEX: usize = 0;

/// One request in this many is timed.
const SAMPLE_PERIOD: u64 = 16;

/// Order results that are passed on together, while the rest of their reply is decrypted.
const EARLY_RESULT_COUNT: usize = 12;

pub struct DriverLink {
    driver: Driver,
    labels: LabelCipher,
    label_cache: LabelCache,
    /// The next update, while it waits for the label key of a new firm key.
    encrypted_update: Option<kestrel_client::Update>,
    /// A request was not sent, because its labels cannot be encrypted. The next poll fails with it.
    label_error: Option<LabelError>,
    cluster: Arc<Cluster>,
    start_time: Instant,
    open_sessions: BTreeMap<SessionId, Epoch>,
    /// The number of each session's latest request.
    last_numbers: BTreeMap<SessionId, RequestNumber>,
    subscriber: Option<Subscriber>,
    topic: Topic,
    has_reported_start: bool,
    public_subscriber: Option<Subscriber>,
    has_reported_public_start: bool,
    /// The subscriber may hold an update that needs no further input.
    has_buffered_update: bool,
    reply_cursor: Cursor,
    /// The submission times of the unanswered requests that [`Stage::Cluster`] samples.
    sample_times: BTreeMap<(SessionId, RequestNumber), Instant>,
    metrics: Arc<Metrics>,
    events: Vec<LinkEvent>,
}

fn is_tagged_result(event: &LinkEvent) -> bool {
    matches!(event, LinkEvent::Completed { answer, .. } if answer.is_tagged)
}

fn is_sampled(number: RequestNumber) -> bool {
    number.0 % SAMPLE_PERIOD == 1
}

fn create_decrypter(labels: &LabelCipher, cache: &mut LabelCache) -> impl FnMut(&mut ClientTag) {
    |tag| cache.decrypt_tag(tag, |tag| labels.get_keyring().decrypt_tag(tag))
}

fn decode_answer(
    outcome: Outcome<'_>,
    decrypt_tag: &mut impl FnMut(&mut ClientTag),
) -> Option<Answer> {
    let Outcome::Executed { position, result } = outcome else {
        return None;
    };
    let mut result = codec::decode(result).expect("a completed result is the book's");
    visit_result_tags(&mut result, decrypt_tag);
    Some(Answer { position, result })
}

fn decode_symbol_status(event: &StreamEvent) -> Option<LinkEvent> {
    match event.decode::<kestrel_book::Event>().ok()?.kind {
        EventKind::SymbolStatus { symbol, is_halted } => {
            Some(LinkEvent::SymbolStatus { symbol, is_halted })
        }
        _ => None,
    }
}

fn convert_completion(
    session: SessionId,
    token: u64,
    outcome: Outcome<'_>,
    decrypt_tag: &mut impl FnMut(&mut ClientTag),
) -> LinkEvent {
    match outcome {
        Outcome::OverLimit(limit) => LinkEvent::Refused {
            session,
            token,
            limit,
        },
        Outcome::Expired | Outcome::Voided => LinkEvent::Expired { session, token },
        _ => LinkEvent::Completed {
            session,
            token,
            answer: EncodedAnswer::from_answer(
                &decode_answer(outcome, decrypt_tag).expect("the request has executed"),
            ),
        },
    }
}

impl DriverLink {
    pub(crate) fn connect(
        endpoints: Endpoints,
        client: ClientId,
        key: Arc<dyn Signer>,
        metrics: Arc<Metrics>,
    ) -> Result<Self, GatewayError> {
        let cluster = endpoints.cluster.clone();
        let labels = endpoints.create_label_cipher(client, key.clone());
        let mut driver = Driver::new(endpoints)
            .map_err(GatewayError::from_action("start the cluster client"))?;
        driver.add_client(client, key, Tuning::default());

        Ok(Self {
            driver,
            labels,
            label_cache: LabelCache::default(),
            encrypted_update: None,
            label_error: None,
            cluster,
            start_time: Instant::now(),
            open_sessions: BTreeMap::new(),
            last_numbers: BTreeMap::new(),
            subscriber: None,
            topic: Topic::Private,
            has_reported_start: false,
            public_subscriber: None,
            has_reported_public_start: false,
            has_buffered_update: false,
            reply_cursor: Cursor::GENESIS,
            sample_times: BTreeMap::new(),
            metrics,
            events: Vec::new(),
        })
    }

    fn poll_driver(
        &mut self,
        timeout: Duration,
        take_results: &mut dyn FnMut(&mut Vec<LinkEvent>),
    ) -> Result<(), GatewayError> {
        let decrypt_tag = &mut create_decrypter(&self.labels, &mut self.label_cache);
        let handle_event = |_, event: Event<'_>| match event {
            Event::Stream { replica, payload } => {
                for subscriber in self
                    .subscriber
                    .iter_mut()
                    .chain(&mut self.public_subscriber)
                {
                    subscriber.handle_response(replica, &payload);
                }
            }
            Event::Recovered {
                session,
                number,
                outcome,
            } => {
                let answer = decode_answer(outcome, decrypt_tag);
                self.events.push(LinkEvent::Recovered {
                    session,
                    number,
                    answer,
                });
            }
            Event::Opened {
                session,
                epoch,
                next_number,
            } => {
                self.open_sessions.insert(session, epoch);
                self.events.push(LinkEvent::Opened {
                    session,
                    epoch,
                    next_number,
                });
            }
            Event::Completed(completion) => {
                let key = (completion.session, completion.number);
                if is_sampled(completion.number)
                    && let Some(time) = self.sample_times.remove(&key)
                {
                    self.metrics.record_stage(Stage::Cluster, time.elapsed());
                }
                if self.events.len() == EARLY_RESULT_COUNT
                    && self.events.iter().all(is_tagged_result)
                {
                    take_results(&mut self.events);
                }
                self.events.push(convert_completion(
                    completion.session,
                    completion.token,
                    completion.outcome,
                    decrypt_tag,
                ));
            }
            Event::SessionFailed { session, error } => {
                self.open_sessions.remove(&session);
                self.sample_times.retain(|(id, _), _| *id != session);
                self.events.push(LinkEvent::Failed { session, error });
            }
            Event::Abandoned { .. } => {}
        };
        self.driver
            .poll(timeout, handle_event)
            .map_err(GatewayError::from_action("wait for the cluster"))?;

        if !self.events.is_empty()
            && let Some(sequence) = self.driver.get_client(CLIENT_INDEX).take_reply_sequence()
        {
            self.reply_cursor = Cursor::from_sequence(sequence.next());
        }
        Ok(())
    }

    fn refuse_predecessor(&mut self, client: ClientId, lacks_label_key: bool) {
        self.set_subscription(None);
        self.events.push(LinkEvent::PredecessorRefused {
            client,
            lacks_label_key,
        });
    }

    /// Ends `previous`, and returns the subscriber that replaces it.
    fn replace_subscriber(
        &mut self,
        previous: Option<Subscriber>,
        topic: Topic,
        start: Option<Start>,
    ) -> Option<Subscriber> {
        if let Some(subscriber) = previous {
            subscriber.send_unsubscribe(|replica, request| {
                self.driver
                    .send_stream_request(CLIENT_INDEX, replica, request);
            });
        }
        let id = SubscriptionId(kestrel_protocol::crypto::generate_random());
        start.map(|start| Subscriber::new(&self.cluster, id, topic, start))
    }

    fn subscribe_to_topic(&mut self, topic: Topic, start: Option<Start>) {
        let previous = self.subscriber.take();
        self.subscriber = self.replace_subscriber(previous, topic, start);
        self.topic = topic;
        self.encrypted_update = None;
        self.has_reported_start = false;
        self.has_buffered_update = true;
    }

    fn read_public_updates(&mut self) {
        let now = self.get_time();
        while let Some(subscriber) = &mut self.public_subscriber {
            let result = subscriber.poll_update(now);
            if subscriber.get_cursor().is_some()
                && !std::mem::replace(&mut self.has_reported_public_start, true)
            {
                self.events.push(LinkEvent::PublicStreamStarted);
            }

            match result {
                Ok(Some(update)) => self
                    .events
                    .extend(update.events.iter().filter_map(decode_symbol_status)),
                Err(StreamError::Expired { .. } | StreamError::HistoryLost { .. }) => {
                    return self.set_public_subscription(true);
                }
                // The private stream has the other errors too.
                Ok(None) | Err(_) => return,
            }
        }
    }

    /// Reports `update`, or keeps it in `encrypted_update` if its reports would lack their labels.
    fn report_update(&mut self, update: kestrel_client::Update) {
        let is_outdated = self
            .driver
            .inspect_client(CLIENT_INDEX)
            .is_configuration_outdated();
        let mut decrypt_tag = create_decrypter(&self.labels, &mut self.label_cache);
        let events = update.events.iter().map(|event| {
            let mut decoded: kestrel_book::Event = event.decode().expect("f + 1 replicas sent it");
            let mut needs_key = false;
            visit_event_tags(&mut decoded.kind, &mut |tag| {
                decrypt_tag(tag);
                needs_key |= kestrel_labels::find_encrypting_client(tag).is_some()
                    && self.labels.get_keyring().needs_later_key(tag, is_outdated);
            });
            (!needs_key).then_some((event.cursor, decoded))
        });
        match events.collect() {
            Some(events) => self.events.push(LinkEvent::Events {
                events,
                cursor: update.cursor,
            }),
            None => (self.encrypted_update, self.has_buffered_update) = (Some(update), false),
        }
    }

    /// Takes at most one update, so that a long replay does not delay the traders' input.
    fn read_update(&mut self) -> Result<(), GatewayError> {
        let now = self.get_time();
        let Some(subscriber) = &mut self.subscriber else {
            return Ok(());
        };
        if !self.has_reported_start
            && let Some(cursor) = subscriber.get_cursor()
        {
            self.has_reported_start = true;
            let events = EncodedEvents::default();
            self.events.push(LinkEvent::Events { events, cursor });
        }

        let result = match self.encrypted_update.take() {
            Some(update) => Ok(Some(update)),
            None => subscriber.poll_update(now),
        };
        self.has_buffered_update = matches!(result, Ok(Some(_)));
        match result {
            Ok(None) => {}
            Ok(Some(update)) => self.report_update(update),
            Err(StreamError::Expired { resume, .. }) => {
                self.subscribe_to_topic(self.topic, Some(Start::At(resume)));
                self.events.push(LinkEvent::Gap { resume });
            }
            // The gateway finds a lost history by its markers, for which the stream must continue.
            Err(StreamError::HistoryLost { cursor, .. }) => {
                self.subscribe_to_topic(self.topic, Some(Start::At(cursor.with_history(None))));
            }
            // The subscriber keeps asking, and those of ended processes expire.
            Err(StreamError::TooManySubscriptions) => {}
            Err(StreamError::Revoked) => match self.topic {
                Topic::Predecessor(client) => self.refuse_predecessor(client, false),
                _ => return Err(GatewayError::Key(SessionError::Revoked)),
            },
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }
}

impl ClusterLink for DriverLink {
    fn get_time(&self) -> Duration {
        self.start_time.elapsed()
    }

    fn get_wall_time(&self) -> Timestamp {
        read_wall_clock()
    }

    fn open_session(&mut self, session: SessionId, acknowledgement: Acknowledgement) {
        if let Some(&epoch) = self.open_sessions.get(&session) {
            let next_number = RequestNumber(u64::MAX);
            self.events.push(LinkEvent::Opened {
                session,
                epoch,
                next_number,
            });
        } else {
            let client = self.driver.get_client(CLIENT_INDEX);
            client.open_session(session, acknowledgement);
            // The control session extends the traders' leases.
            if RESERVED_SESSIONS.contains(&session.0) {
                client.prioritize_session(session);
            }
        }
    }

    fn submit_command(&mut self, session: SessionId, command: Command<'_>) -> bool {
        let encrypted = match self.labels.encrypt_operation(command.operation) {
            Ok(encrypted) => encrypted,
            Err(error) => {
                self.label_error = Some(error);
                return false;
            }
        };
        let command = Command {
            operation: encrypted.as_deref().unwrap_or(command.operation),
            ..command
        };

        let client = self.driver.get_client(CLIENT_INDEX);
        let result = client.submit(session, command);
        if let Ok(number) = result
            && is_sampled(number)
        {
            self.sample_times.insert((session, number), Instant::now());
        }
        self.last_numbers
            .extend(result.iter().map(|number| (session, *number)));
        result.is_ok()
    }

    fn void_request(&mut self, session: SessionId, later_count: u64) {
        if let Some(last_number) = self.last_numbers.get(&session) {
            let number = RequestNumber(last_number.0 - later_count);
            self.driver.get_client(CLIENT_INDEX).void(session, number);
        }
    }

    fn get_reply_cursor(&self) -> Cursor {
        self.reply_cursor
    }

    fn set_subscription(&mut self, start: Option<Start>) {
        self.subscribe_to_topic(Topic::Private, start);
    }

    fn subscribe_to_predecessor(&mut self, predecessor: ClientId, cursor: Cursor) {
        self.subscribe_to_topic(Topic::Predecessor(predecessor), Some(Start::At(cursor)));
    }

    fn set_public_subscription(&mut self, is_enabled: bool) {
        let previous = self.public_subscriber.take();
        let start = is_enabled.then_some(Start::Latest);
        self.public_subscriber = self.replace_subscriber(previous, Topic::Public, start);
        self.has_reported_public_start = false;
    }

    fn poll_events(
        &mut self,
        timeout: Duration,
        reads_events: bool,
    ) -> Result<Vec<LinkEvent>, GatewayError> {
        self.poll_events_in_parts(timeout, reads_events, &mut |_| {})
    }

    fn poll_events_in_parts(
        &mut self,
        mut timeout: Duration,
        reads_events: bool,
        take_results: &mut dyn FnMut(&mut Vec<LinkEvent>),
    ) -> Result<Vec<LinkEvent>, GatewayError> {
        if let Some(error) = self.label_error {
            return Err(error.into());
        }
        let now = self.get_time();
        for subscriber in self
            .subscriber
            .iter_mut()
            .chain(&mut self.public_subscriber)
        {
            let is_stalled = subscriber.send_requests(now, |replica, request| {
                self.driver
                    .send_stream_request(CLIENT_INDEX, replica, request);
            });
            if is_stalled {
                self.driver.report_stream_stall(CLIENT_INDEX);
            }
            timeout = timeout.min(subscriber.get_next_deadline().saturating_sub(now));
        }
        if self.subscriber.is_some() {
            self.has_buffered_update |= !reads_events;
            if reads_events && self.has_buffered_update {
                timeout = Duration::ZERO;
            }
        }
        if !self.events.is_empty() {
            timeout = Duration::ZERO;
        }

        self.poll_driver(timeout, take_results)?;
        // Results do not wait for the decryption of a new update. The next poll reads it in any case.
        let defers_update =
            !self.events.is_empty() && !std::mem::replace(&mut self.has_buffered_update, true);
        if reads_events && !defers_update {
            self.read_update()?;
        }
        self.read_public_updates();
        // Without the key, the predecessor's orders would pass for those of another program, and get no reports.
        if let Topic::Predecessor(client) = self.topic
            && self.labels.get_keyring().is_missing_key(client)
        {
            self.events
                .retain(|event| !matches!(event, LinkEvent::Events { .. }));
            self.refuse_predecessor(client, true);
        }
        Ok(std::mem::take(&mut self.events))
    }

    fn get_waker(&self) -> Box<dyn Fn() + Send + Sync> {
        let waker = self.driver.get_waker();
        Box::new(move || waker.wake())
    }
}
