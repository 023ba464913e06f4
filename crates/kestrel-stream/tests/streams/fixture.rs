//! Seven stream services, a generated event history, and a network that tests can alter.

use std::ops::RangeInclusive;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use kestrel_protocol::cluster::{Cluster, Genesis, GenesisClient, Limits, Member};
use kestrel_protocol::codec;
use kestrel_protocol::crypto::{Ed25519Verifier, PublicKey};
use kestrel_protocol::ids::{ClientId, ReplicaId, Sequence, Timestamp};
use kestrel_protocol::state_machine::{Audience, EventSink};
use kestrel_protocol::stream::{
    Cursor, Start, StreamError, StreamEvent, StreamResponse, Subscriber, SubscriptionId, Topic,
    Update,
};
use kestrel_storage::RealDisk;
use kestrel_stream::{EventRecorder, LinkId, StreamMessage, StreamOptions, StreamService};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

pub const CLIENT: ClientId = ClientId(0);
/// A client of the same firm and the same partition as [`CLIENT`].
pub const PARTITION_PEER: ClientId = ClientId(4);
/// A client of another firm.
pub const RIVAL: ClientId = ClientId(1);
pub const CHECKPOINT_INTERVAL: u64 = 50;
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the responses that a subscriber receives instead of one that a replica sent.
pub type Filter = Box<dyn FnMut(usize, StreamResponse) -> Vec<StreamResponse>>;

pub struct Fixture {
    pub cluster: Cluster,
    pub replicas: Vec<Option<(EventRecorder, StreamService)>>,
    pub directories: Vec<TempDir>,
    pub responses: mpsc::Receiver<(usize, ClientId, Bytes)>,
    pub filter: Filter,
    /// The events of each batch.
    pub generate_events: fn(u64) -> Vec<(Audience, Vec<u8>)>,
    options: StreamOptions,
    response_sender: mpsc::Sender<(usize, ClientId, Bytes)>,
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
        let create_key = |index| PublicKey {
            signing: [index; 32],
            exchange: [index; 32],
        };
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
            cluster: Cluster::new(genesis, Arc::new(Ed25519Verifier)).unwrap(),
            replicas: (0..7).map(|_| None).collect(),
            directories: (0..7).map(|_| tempfile::tempdir().unwrap()).collect(),
            responses,
            filter: Box::new(|_, response| vec![response]),
            generate_events: generate_mixed_events,
            options,
            response_sender,
            start_time: Instant::now(),
            subscription_count: 0,
        };
        (0..7).for_each(|index| fixture.restart_replica(index));
        fixture
    }

    pub fn restart_replica(&mut self, index: usize) {
        self.replicas[index] = None;
        let disk = Arc::new(RealDisk::new(self.directories[index].path()));
        let sender = self.response_sender.clone();
        let send = move |messages: Vec<StreamMessage>| {
            for message in messages {
                _ = sender.send((index, message.client, message.payload));
            }
        };
        let (service, recorder) = StreamService::start(
            disk,
            &self.cluster,
            Default::default(),
            self.options.clone(),
            send,
        )
        .unwrap();
        self.replicas[index] = Some((recorder, service));
    }

    /// Records the batches with `sequences` at each running replica of `indexes`. A batch's timestamp is its sequence.
    pub fn record_batches(
        &mut self,
        indexes: impl IntoIterator<Item = usize>,
        sequences: RangeInclusive<u64>,
    ) {
        for index in indexes {
            let Some((recorder, _)) = &mut self.replicas[index] else {
                continue;
            };
            for sequence in sequences.clone() {
                recorder.begin_batch(Sequence(sequence));
                for (audience, payload) in (self.generate_events)(sequence) {
                    recorder.emit_event(audience, &payload);
                }
                recorder.end_batch(Timestamp(sequence), sequence % CHECKPOINT_INTERVAL == 0);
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
        if let Some((_, service)) = &self.replicas[index] {
            service.handle_request(client, LinkId(0), request);
        }
    }

    /// Exchanges the messages of one subscriber of [`CLIENT`] for up to 10 ms.
    pub fn poll_subscriber(
        &mut self,
        subscriber: &mut Subscriber,
    ) -> Result<Option<Update>, StreamError> {
        let now = self.start_time.elapsed();
        subscriber.send_requests(now, |replica, request| {
            self.send_request(replica.to_index(), CLIENT, &request)
        });
        if let Some(update) = subscriber.poll_update(now)? {
            return Ok(Some(update));
        }
        if let Ok((index, client, payload)) = self.responses.recv_timeout(Duration::from_millis(10))
        {
            assert_eq!(client, CLIENT);
            let (id, response): (SubscriptionId, StreamResponse) = codec::decode(&payload).unwrap();
            for response in (self.filter)(index, response) {
                subscriber
                    .handle_response(ReplicaId(index as u16), &codec::encode(&(id, response)));
            }
        }
        Ok(None)
    }

    /// Returns the events that `subscriber` delivers until its timestamp reaches that of `last_sequence`.
    pub fn read_events(
        &mut self,
        subscriber: &mut Subscriber,
        last_sequence: u64,
    ) -> Result<Vec<StreamEvent>, StreamError> {
        let (mut events, deadline) = (Vec::new(), Instant::now() + TEST_TIMEOUT);
        loop {
            assert!(
                Instant::now() < deadline,
                "the stream stalled at {:?}",
                subscriber.get_cursor()
            );
            if let Some(update) = self.poll_subscriber(subscriber)? {
                events.extend(update.events);
                if update.timestamp >= Timestamp(last_sequence) {
                    assert_eq!(
                        (update.cursor, update.timestamp),
                        (get_cursor(last_sequence + 1), Timestamp(last_sequence))
                    );
                    return Ok(events);
                }
            }
        }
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
