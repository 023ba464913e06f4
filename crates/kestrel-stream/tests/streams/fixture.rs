//! Seven stream services, a generated event history, and a network that tests can alter.

use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use kestrel_protocol::cluster::{Cluster, Genesis, GenesisClient, Limits, Member};
use kestrel_protocol::codec;
use kestrel_protocol::crypto::{Ed25519Verifier, SecretKey, Signer};
use kestrel_protocol::directory::ClientDirectory;
use kestrel_protocol::ids::{ClientId, ReplicaId, Sequence, Timestamp};
use kestrel_protocol::state_machine::{Audience, EventSink};
use kestrel_protocol::stream::{
    Cursor, Start, StreamError, StreamEvent, StreamRequest, StreamResponse, Subscriber,
    SubscriptionId, Topic, Update,
};
use kestrel_storage::{Disk, RealDisk};
use kestrel_stream::{EventRecorder, LinkId, StreamMessage, StreamOptions, StreamService};
use rand::rngs::StdRng;
use rand::{Rng, RngCore, SeedableRng};
use tempfile::TempDir;

pub const CLIENT: ClientId = ClientId(0);
/// A client of the same firm and the same partition as [`CLIENT`].
pub const PARTITION_PEER: ClientId = ClientId(4);
/// A client of another firm.
pub const RIVAL: ClientId = ClientId(1);
pub const CHECKPOINT_INTERVAL: u64 = 50;
pub const POLL_TIMEOUT: Duration = Duration::from_millis(2);
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the responses that a subscriber receives instead of one that a replica sent.
pub type Filter = Box<dyn FnMut(usize, StreamResponse) -> Vec<StreamResponse>>;

/// Returns the answer of the replica with the given index and service to a backfill request.
pub type AnswerBackfill =
    Arc<dyn Fn(usize, &StreamService, &[u8]) -> Option<Vec<u8>> + Send + Sync>;

/// Returns the disk of a replica that starts.
pub type WrapDisk = Box<dyn Fn(RealDisk) -> Arc<dyn Disk>>;

pub struct Fixture {
    pub wrap_disk: WrapDisk,
    pub cluster: Arc<Cluster>,
    recorders: Vec<Option<EventRecorder>>,
    services: Arc<Mutex<Vec<Option<StreamService>>>>,
    pub directories: Vec<TempDir>,
    pub responses: mpsc::Receiver<(usize, StreamMessage)>,
    pub filter: Filter,
    pub client_directory: ClientDirectory,
    /// The events of each batch.
    pub generate_events: fn(u64) -> Vec<(Audience, Vec<u8>)>,
    pub get_timestamp: fn(u64) -> Timestamp,
    /// Replicas that start while it is set run a backfill.
    pub answer_backfill: Option<AnswerBackfill>,
    /// The subscribers' clock is the elapsed time times `clock_rate`, plus `clock_offset`.
    pub clock_rate: u32,
    pub clock_offset: Duration,
    pub options: StreamOptions,
    response_sender: mpsc::Sender<(usize, StreamMessage)>,
    start_time: Instant,
    subscription_count: u64,
}

fn generate_mixed_events(sequence: u64) -> Vec<(Audience, Vec<u8>)> {
    let clients = [CLIENT, PARTITION_PEER, RIVAL].map(Audience::Client);
    let audiences = [&clients[..], &[Audience::Public, Audience::PublicState]].concat();
    let mut random = StdRng::seed_from_u64(sequence);
    let count = random.gen_range(0..12);
    let generate_event = |_| {
        let payload = (0..random.gen_range(0..60))
            .map(|_| random.r#gen())
            .collect();
        (audiences[random.gen_range(0..audiences.len())], payload)
    };
    (0..count).map(generate_event).collect()
}

pub fn generate_incompressible_payload(seed: u64) -> Vec<u8> {
    let mut payload = vec![0; 1024];
    StdRng::seed_from_u64(seed).fill_bytes(&mut payload);
    payload
}

#[track_caller]
pub fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + TEST_TIMEOUT;
    while !is_done() {
        assert!(
            Instant::now() < deadline,
            "timeout while waiting until {description}"
        );
        thread::sleep(Duration::from_millis(1));
    }
}

pub fn create_small_options() -> StreamOptions {
    StreamOptions {
        block_bytes: 2 << 10,
        ..StreamOptions::default()
    }
}

pub fn get_cursor(sequence: u64) -> Cursor {
    Cursor::from_sequence(Sequence(sequence))
}

impl Fixture {
    pub fn new(options: StreamOptions) -> Self {
        let create_key = |index| SecretKey::from_seed(&[index; 32]).get_public_key();
        let members = (0..7).map(|index| Member {
            replica_key: create_key(index),
            firm_key: create_key(index),
        });
        let clients =
            [(CLIENT, 0), (PARTITION_PEER, 0), (RIVAL, 1)].map(|(id, firm)| GenesisClient {
                id,
                firm: ReplicaId(firm),
                key: create_key(9),
            });
        let genesis = Genesis {
            name: "streams".into(),
            members: members.collect(),
            clients: clients.into(),
            limits: Limits::default(),
            application: Vec::new(),
            quotas: None,
        };
        let (response_sender, responses) = mpsc::channel();
        let mut fixture = Self {
            wrap_disk: Box::new(|disk| Arc::new(disk)),
            cluster: Cluster::new(genesis, Arc::new(Ed25519Verifier))
                .unwrap()
                .into(),
            recorders: (0..7).map(|_| None).collect(),
            services: Arc::new(Mutex::new(vec![None; 7])),
            directories: (0..7).map(|_| tempfile::tempdir().unwrap()).collect(),
            responses,
            filter: Box::new(|_, response| vec![response]),
            generate_events: generate_mixed_events,
            get_timestamp: Timestamp,
            answer_backfill: None,
            client_directory: ClientDirectory::default(),
            clock_rate: 1,
            clock_offset: Duration::ZERO,
            options,
            response_sender,
            start_time: Instant::now(),
            subscription_count: 0,
        };
        (0..7).for_each(|index| fixture.restart_replica(index));
        fixture
    }

    pub fn get_service(&self, index: usize) -> StreamService {
        self.services.lock().unwrap()[index].clone().unwrap()
    }

    pub fn set_backlog(&mut self, has_backlog: bool) {
        for recorder in self.recorders.iter_mut().flatten() {
            recorder.set_backlog(has_backlog);
        }
    }

    pub fn note_revocation(&mut self, client: ClientId) {
        for recorder in self.recorders.iter_mut().flatten() {
            recorder.note_revocation(client);
        }
    }

    pub fn stop_replica(&mut self, index: usize) {
        self.recorders[index] = None;
        self.services.lock().unwrap()[index] = None;
    }

    pub fn replace_disk(&mut self, index: usize) {
        self.stop_replica(index);
        self.directories[index] = tempfile::tempdir().unwrap();
        self.restart_replica(index);
    }

    pub fn restart_replica(&mut self, index: usize) {
        self.restart_replica_alone(index);
        let Some(answer_backfill) = self.answer_backfill.clone() else {
            return;
        };

        let services = self.services.clone();
        let exchange = move |peer: ReplicaId, request: &[u8]| {
            let service = services.lock().unwrap()[peer.to_index()].clone()?;
            answer_backfill(peer.to_index(), &service, request)
        };
        let service = self.get_service(index);
        let cluster = self.cluster.clone();
        thread::spawn(move || service.run_backfill(&cluster, ReplicaId(index as u16), exchange));
    }

    /// Restarts a replica without a backfill.
    pub fn restart_replica_alone(&mut self, index: usize) {
        self.stop_replica(index);
        let disk = (self.wrap_disk)(RealDisk::new(self.directories[index].path()));
        let sender = self.response_sender.clone();
        let send = move |messages: Vec<StreamMessage>| {
            for message in messages {
                _ = sender.send((index, message));
            }
        };

        let (service, recorder) = StreamService::start(
            disk,
            &self.cluster,
            self.client_directory.clone(),
            self.options.clone(),
            send,
        )
        .unwrap();
        self.recorders[index] = Some(recorder);
        self.services.lock().unwrap()[index] = Some(service);
    }

    /// Records the batches with `sequences` at each running replica of `indexes`.
    pub fn record_batches(
        &mut self,
        indexes: impl IntoIterator<Item = usize>,
        sequences: RangeInclusive<u64>,
    ) {
        for index in indexes {
            let Some(recorder) = &mut self.recorders[index] else {
                continue;
            };
            for sequence in sequences.clone() {
                recorder.begin_batch(Sequence(sequence));
                for (audience, payload) in (self.generate_events)(sequence) {
                    recorder.emit_event(audience, &payload);
                }
                recorder.end_batch(
                    (self.get_timestamp)(sequence),
                    sequence % CHECKPOINT_INTERVAL == 0,
                );
                if let Some(wait_for_write) = recorder.take_pending_write() {
                    wait_for_write();
                }
            }
        }
    }

    pub fn list_expected_events(
        &self,
        topic: Topic,
        sequences: RangeInclusive<u64>,
    ) -> Vec<StreamEvent> {
        let mut events = Vec::new();
        for sequence in sequences {
            for (index, (audience, payload)) in
                (self.generate_events)(sequence).into_iter().enumerate()
            {
                if audience == topic.to_audience(CLIENT) {
                    let cursor = Cursor {
                        sequence: Sequence(sequence),
                        index: index as u32,
                        ..Cursor::default()
                    };
                    events.push(StreamEvent {
                        cursor,
                        payload: payload.into(),
                    });
                }
            }
        }
        events
    }

    pub fn create_subscriber(&mut self, topic: Topic, start: Start) -> Subscriber {
        self.subscription_count += 1;
        Subscriber::new(
            &self.cluster,
            SubscriptionId(self.subscription_count),
            topic,
            start,
        )
    }

    pub fn send_request(&self, index: usize, client: ClientId, request: &[u8]) {
        if let Some(service) = &self.services.lock().unwrap()[index] {
            service.handle_request(client, LinkId(0), request);
        }
    }

    /// Waits up to `timeout` for a message to a subscriber of [`CLIENT`], passes it those that have arrived, and polls it.
    pub fn poll_subscriber(
        &mut self,
        subscriber: &mut Subscriber,
        timeout: Duration,
    ) -> Result<Option<Update>, StreamError> {
        let first = self.responses.recv_timeout(timeout).ok();
        let responses: Vec<_> = first.into_iter().chain(self.responses.try_iter()).collect();
        self.deliver_responses(subscriber, responses);

        let now = self.start_time.elapsed() * self.clock_rate + self.clock_offset;
        let update = subscriber.poll_update(now)?;
        subscriber.send_requests(now, |replica, request| {
            self.send_request(replica.to_index(), CLIENT, &request)
        });
        Ok(update)
    }

    fn deliver_responses(
        &mut self,
        subscriber: &mut Subscriber,
        responses: Vec<(usize, StreamMessage)>,
    ) {
        for (index, message) in responses {
            assert_eq!(message.client, CLIENT);
            let (id, response): (SubscriptionId, StreamResponse) =
                codec::decode(&message.payload).unwrap();
            for response in (self.filter)(index, response) {
                subscriber
                    .handle_response(ReplicaId(index as u16), &codec::encode(&(id, response)));
            }
        }
    }

    /// Polls `subscriber` until the replicas have handled its requests and it has their answers. Returns its events.
    pub fn finish_exchange(&mut self, subscriber: &mut Subscriber) -> Vec<StreamEvent> {
        let mut events = Vec::new();
        // A scan that a request starts can end one pass after the marker's answer.
        for _ in 0..4 {
            let update = self.poll_subscriber(subscriber, POLL_TIMEOUT).unwrap();
            events.extend(update.into_iter().flat_map(|update| update.events));
            let responses = self.wait_for_services();
            self.deliver_responses(subscriber, responses);
        }
        events
    }

    /// Sends each replica a marker request, and returns the responses that precede the answers.
    fn wait_for_services(&self) -> Vec<(usize, StreamMessage)> {
        let marker = codec::encode(&(SubscriptionId(0), StreamRequest::GetRange(Topic::Public)));
        let mut responses = Vec::new();
        for index in (0..7).filter(|index| self.recorders[*index].is_some()) {
            self.send_request(index, RIVAL, &marker);
            let received =
                std::iter::repeat_with(|| self.responses.recv_timeout(TEST_TIMEOUT).unwrap());
            responses.extend(received.take_while(|(_, message)| message.client != RIVAL));
        }

        responses
    }

    /// Returns the events that `subscriber` delivers, up to the update that satisfies `is_last`.
    pub fn read_updates(
        &mut self,
        subscriber: &mut Subscriber,
        mut is_last: impl FnMut(&Update) -> bool,
    ) -> Result<Vec<StreamEvent>, StreamError> {
        let deadline = Instant::now() + TEST_TIMEOUT;
        let mut events = Vec::new();
        loop {
            assert!(
                Instant::now() < deadline,
                "the stream stalled at {:?}",
                subscriber.get_cursor()
            );
            if let Some(update) = self.poll_subscriber(subscriber, POLL_TIMEOUT)? {
                let is_last = is_last(&update);
                events.extend(update.events);
                if is_last {
                    return Ok(events);
                }
            }
        }
    }

    /// Returns the events that `subscriber` delivers until its timestamp reaches that of `last_sequence`.
    pub fn read_events(
        &mut self,
        subscriber: &mut Subscriber,
        last_sequence: u64,
    ) -> Result<Vec<StreamEvent>, StreamError> {
        self.read_updates(subscriber, |update| {
            let is_last = update.timestamp >= Timestamp(last_sequence);
            let expected = (get_cursor(last_sequence + 1), Timestamp(last_sequence));
            assert!(
                !is_last || (update.cursor, update.timestamp) == expected,
                "{update:?}"
            );
            is_last
        })
    }

    /// Returns the next events that `subscriber` delivers, at least `count` of them.
    pub fn read_event_count(
        &mut self,
        subscriber: &mut Subscriber,
        mut count: usize,
    ) -> Vec<StreamEvent> {
        if count == 0 {
            return Vec::new();
        }
        let is_last = |update: &Update| {
            count = count.saturating_sub(update.events.len());
            count == 0
        };
        self.read_updates(subscriber, is_last).unwrap()
    }

    /// Asserts that a new subscriber from the first of `sequences` receives exactly their events.
    pub fn assert_stream(&mut self, topic: Topic, sequences: RangeInclusive<u64>) {
        let mut subscriber =
            self.create_subscriber(topic, Start::At(get_cursor(*sequences.start())));
        let events = self.read_events(&mut subscriber, *sequences.end()).unwrap();
        let expected = self.list_expected_events(topic, sequences);
        assert!(!expected.is_empty());
        assert!(
            events == expected,
            "{topic:?}: {} events differ from the {} expected",
            events.len(),
            expected.len()
        );
        subscriber.send_unsubscribe(|replica, request| {
            self.send_request(replica.to_index(), CLIENT, &request)
        });
    }

    pub fn get_file_path(&self, index: usize, name: &str) -> std::path::PathBuf {
        self.directories[index].path().join("streams").join(name)
    }

    pub fn get_block_file_bytes(&self, index: usize) -> u64 {
        self.get_file_path(index, "blocks")
            .metadata()
            .unwrap()
            .len()
    }
}
