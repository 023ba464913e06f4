//! What a faulty replica can make a correct one read.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kestrel_book::Side;
use kestrel_protocol::batch::{Batch, BatchContent, BatchKind};
use kestrel_protocol::codec;
use kestrel_protocol::ids::{ReplicaId, Sequence, Timestamp};
use kestrel_protocol::message::peer::{Heartbeat, History, PeerMessage};
use kestrel_transport::{BlockingLink, LinkError, Target};

use crate::fixture::{Fixture, TIMEOUT, send_order};

const FAULTY: ReplicaId = ReplicaId(3);
const VICTIM: ReplicaId = ReplicaId(0);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(10);
const FLOOD_DURATION: Duration = Duration::from_secs(2);
/// A peer's answers are read at 64 MiB/s. Its burst and the sockets' buffers add to that.
const FLOOD_BYTES_MAX: usize = 200 << 20;

fn start_without_faulty_replica() -> Fixture {
    let mut fixture = Fixture::start(|_| ());
    fixture.servers[FAULTY.to_index()] = None;
    fixture
}

fn connect_as_faulty_replica(fixture: &Fixture) -> BlockingLink {
    let config = &fixture.config;
    let target = Target::Peer {
        key: config.cluster.get_replica_key(VICTIM).unwrap(),
        local_id: FAULTY,
        local_key: Arc::new(fixture.directory.load_replica_key(config, FAULTY).unwrap()),
    };
    let address = config.replica_addresses[VICTIM.to_index()].clone();
    BlockingLink::connect(
        address.into(),
        target,
        config.cluster.id,
        Instant::now() + TIMEOUT,
    )
    .unwrap()
}

/// Empty batches are the costliest to decode per byte.
fn encode_empty_batches(fixture: &Fixture, byte_count: usize) -> Vec<u8> {
    let batch = Arc::new(Batch::from(BatchContent {
        parent: fixture.config.cluster.get_genesis_point(),
        timestamp: Timestamp(0),
        kind: BatchKind::PROPOSED,
        envelopes: Vec::new(),
    }));
    let batches = vec![Arc::clone(&batch); byte_count / codec::encode(&batch).len()];
    codec::encode(&PeerMessage::History(Box::new(History {
        batches,
        ..History::default()
    })))
}

/// Returns the next message, or `None` after a heartbeat interval. It fails once the link is closed.
fn receive_message(link: &mut BlockingLink) -> Result<Option<PeerMessage>, LinkError> {
    match link.receive_frame(Instant::now() + HEARTBEAT_INTERVAL) {
        Ok(frame) => Ok(Some(codec::decode(&frame).unwrap())),
        Err(LinkError::Io(error)) if error.kind() == ErrorKind::TimedOut => Ok(None),
        Err(error) => Err(error),
    }
}

/// Claims to be ahead, and answers each fetch with `answer`, until the link closes or `end`. Returns the
/// answers' size, and whether the link is still open.
fn answer_fetches(link: &mut BlockingLink, answer: &[u8], end: Instant) -> (usize, bool) {
    let heartbeat = codec::encode(&PeerMessage::Heartbeat(Heartbeat {
        final_sequence: Sequence(u64::MAX),
        ..Heartbeat::default()
    }));
    let mut byte_count = 0;
    while Instant::now() < end {
        _ = link.queue_frame(&heartbeat);
        match receive_message(link) {
            Ok(Some(PeerMessage::Fetch { .. })) if link.queue_frame(answer).is_ok() => {
                byte_count += answer.len()
            }
            Ok(_) => {}
            Err(_) => return (byte_count, false),
        }
    }
    (byte_count, true)
}

#[tokio::test]
async fn large_frame_that_answers_no_request_closes_its_link_undecoded() {
    let fixture = start_without_faulty_replica();
    let (_client, session) = fixture.open_session().await;
    let mut link = connect_as_faulty_replica(&fixture);
    link.queue_frame(&encode_empty_batches(&fixture, 47 << 20))
        .unwrap();

    let deadline = Instant::now() + Duration::from_secs(10);
    while receive_message(&mut link).is_ok() {
        assert!(Instant::now() < deadline, "the link is still open");
    }
    let metrics = fixture.get_server(VICTIM.0).encode_metrics();
    assert!(!metrics.contains("reason=\"unsolicited\""));
    send_order(&session, Side::Sell).await;
}

#[tokio::test]
async fn answer_with_more_batches_than_any_correct_one_closes_its_link() {
    let fixture = start_without_faulty_replica();
    let (_client, _session) = fixture.open_session().await;
    let mut link = connect_as_faulty_replica(&fixture);
    let answer = encode_empty_batches(&fixture, 3 << 20);
    let (byte_count, is_open) =
        answer_fetches(&mut link, &answer, Instant::now() + Duration::from_secs(10));
    assert!(byte_count > 0 && !is_open);
}

#[tokio::test]
async fn peer_that_provokes_fetches_gets_a_limited_rate_of_answers() {
    let fixture = start_without_faulty_replica();
    let (_client, session) = fixture.open_session().await;
    let mut link = connect_as_faulty_replica(&fixture);
    let chunk = PeerMessage::Chunk {
        sequence: Sequence(1),
        index: 0,
        data: vec![0; 4_000_000].into(),
    };

    let (byte_count, _) = answer_fetches(
        &mut link,
        &codec::encode(&chunk),
        Instant::now() + FLOOD_DURATION,
    );
    assert!((1..FLOOD_BYTES_MAX).contains(&byte_count), "{byte_count}");
    send_order(&session, Side::Sell).await;
}
