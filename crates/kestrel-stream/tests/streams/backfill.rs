//! Replicas that fetch missing events from correct and faulty peers.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec;
use kestrel_protocol::crypto::{Digest, SecretKey, Signer};
use kestrel_protocol::ids::{ClientId, ReplicaId};
use kestrel_protocol::membership::{ConfigurationProof, Membership};
use kestrel_protocol::signed::{Quorum, Signed};
use kestrel_protocol::state_machine::Audience;
use kestrel_protocol::stream::{Cursor, Start, Topic};
use kestrel_stream::{StreamOptions, StreamService};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::fixture::{
    Fixture, create_small_options, generate_incompressible_payload, get_cursor, wait_until,
};

#[derive(Clone, Serialize, Deserialize)]
struct Request {
    partition_index: usize,
    range: std::ops::Range<Cursor>,
    is_confirmation: bool,
}

#[derive(Serialize, Deserialize)]
enum Answer {
    Records { start: Cursor, records: Bytes },
    Digest(Digest),
    Missing { held_end: Cursor },
}

type Lie = fn(&StreamService, Request) -> Option<Vec<u8>>;

fn answer_truthfully(service: &StreamService, request: &Request) -> Option<Vec<u8>> {
    service.answer_backfill_request(&codec::encode(request))
}

fn get_previous_batch(cursor: Cursor) -> Cursor {
    get_cursor(cursor.sequence.0 - 1)
}

/// Two such liars confirm each other.
fn claim_no_events(service: &StreamService, mut request: Request) -> Option<Vec<u8>> {
    if request.is_confirmation {
        request.range.start = request.range.end;
        return answer_truthfully(service, &request);
    }
    Some(codec::encode(&Answer::Records {
        start: request.range.start,
        records: Bytes::new(),
    }))
}

fn claim_missing_events(_: &StreamService, _: Request) -> Option<Vec<u8>> {
    Some(codec::encode(&Answer::Missing {
        held_end: Cursor::GENESIS,
    }))
}

fn send_one_batch_at_a_time(service: &StreamService, mut request: Request) -> Option<Vec<u8>> {
    if !request.is_confirmation {
        request.range.start = request
            .range
            .start
            .max(get_previous_batch(request.range.end));
    }
    answer_truthfully(service, &request)
}

fn stay_silent(_: &StreamService, _: Request) -> Option<Vec<u8>> {
    None
}

/// Makes replicas 0 and 1 tell `lie`. Returns the count of their lies.
fn install_liars(fixture: &mut Fixture, lie: Lie) -> Arc<AtomicUsize> {
    let lie_count = Arc::new(AtomicUsize::new(0));
    let counter = lie_count.clone();
    fixture.answer_backfill = Some(Arc::new(move |index, service, request| {
        if index >= 2 {
            return service.answer_backfill_request(request);
        }
        counter.fetch_add(1, Ordering::Relaxed);
        lie(service, codec::decode(request).unwrap())
    }));
    lie_count
}

pub fn create_fixture(options: StreamOptions) -> Fixture {
    let mut fixture = Fixture::new(options);
    fixture.answer_backfill = Some(Arc::new(|_, service, request| {
        service.answer_backfill_request(request)
    }));
    fixture
}

pub fn wait_for_backfill(fixture: &Fixture, index: usize) {
    wait_until("the backfill has finished", || {
        fixture.get_service(index).is_backfilled()
    });
}

#[test]
fn replacing_all_seven_disks_in_turn_loses_no_event() {
    let mut fixture = create_fixture(create_small_options());
    let mut sequence = 210;
    fixture.record_batches(0..7, 1..=sequence);

    for index in 0..7 {
        fixture.replace_disk(index);
        fixture.record_batches(0..7, sequence + 1..=sequence + 1);
        wait_for_backfill(&fixture, index);

        // No checkpoint has followed the backfill, so it must have made its blocks durable itself.
        fixture.restart_replica_alone(index);
        fixture.record_batches(0..7, sequence + 1..=sequence + 30);
        sequence += 30;
    }

    (3..7).for_each(|index| fixture.stop_replica(index));
    fixture.assert_stream(Topic::Private, 1..=sequence);
    fixture.assert_stream(Topic::Public, 1..=sequence);
}

#[test]
fn two_lying_peers_cannot_alter_omit_or_inflate_the_fetched_events() {
    let mut file_sizes = Vec::new();
    for lie in [
        stay_silent,
        claim_no_events,
        claim_missing_events,
        send_one_batch_at_a_time,
    ] {
        let mut fixture = Fixture::new(create_small_options());
        let lie_count = install_liars(&mut fixture, lie);
        fixture.record_batches(0..6, 1..=401);
        fixture.replace_disk(6);
        fixture.record_batches([6], 401..=401);
        wait_for_backfill(&fixture, 6);

        (0..4).for_each(|index| fixture.stop_replica(index));
        fixture.assert_stream(Topic::Private, 1..=401);
        assert!(lie_count.load(Ordering::Relaxed) > 0);
        file_sizes.push(fixture.get_block_file_bytes(6));
    }

    assert!(
        file_sizes.iter().all(|size| *size < file_sizes[0] * 5 / 4),
        "{file_sizes:?}"
    );
}

#[test]
fn backfill_continues_before_a_range_that_no_peer_holds() {
    let mut fixture = Fixture::new(create_small_options());
    let lie_count = install_liars(&mut fixture, |_, request| {
        Some(codec::encode(&Answer::Missing {
            held_end: get_previous_batch(request.range.end),
        }))
    });
    let far_sequence = 1 << 40;
    fixture.record_batches(0..6, 1..=100);
    fixture.record_batches(0..6, far_sequence..=far_sequence + 20);
    fixture.replace_disk(6);
    fixture.record_batches([6], far_sequence + 20..=far_sequence + 20);
    wait_for_backfill(&fixture, 6);

    (0..4).for_each(|index| fixture.stop_replica(index));
    let mut subscriber = fixture.create_subscriber(Topic::Private, Start::At(Cursor::GENESIS));
    let expected = fixture.list_expected_events(Topic::Private, 1..=100);
    assert_eq!(
        fixture.read_event_count(&mut subscriber, expected.len()),
        expected
    );
    assert!(lie_count.load(Ordering::Relaxed) > 0);
}

#[test]
fn backfill_is_unfinished_until_enough_peers_have_answered() {
    let mut fixture = create_fixture(create_small_options());
    fixture.record_batches(0..4, 1..=100);
    (2..4).for_each(|index| fixture.stop_replica(index));
    fixture.record_batches(0..6, 101..=101);

    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = request_count.clone();
    fixture.answer_backfill = Some(Arc::new(move |_, service, request| {
        counter.fetch_add(1, Ordering::Relaxed);
        service.answer_backfill_request(request)
    }));
    fixture.replace_disk(6);
    fixture.record_batches([6], 101..=101);
    wait_until("several passes have ended", || {
        request_count.load(Ordering::Relaxed) > 1500
    });
    assert!(!fixture.get_service(6).is_backfilled());

    fixture.restart_replica_alone(2);
    fixture.record_batches([2], 101..=101);
    wait_for_backfill(&fixture, 6);
    fixture.stop_replica(0);
    fixture.assert_stream(Topic::Private, 1..=101);
}

#[test]
fn damaged_block_is_fetched_again_once_it_is_read() {
    let mut fixture = create_fixture(create_small_options());
    fixture.record_batches(0..7, 1..=100);
    fixture.restart_replica(6);
    let length = fixture.get_block_file_bytes(6) as usize;
    std::fs::write(fixture.get_file_path(6, "blocks"), vec![0; length]).unwrap();
    fixture.record_batches(0..7, 101..=101);

    // The subscriber hears only replicas 4 to 6, so it needs every damaged block.
    fixture.filter = Box::new(|index, response| Vec::from_iter((index >= 4).then_some(response)));
    fixture.clock_rate = 20;
    fixture.assert_stream(Topic::Private, 1..=101);
}

#[test]
fn backfill_into_a_smaller_file_keeps_the_newest_events() {
    let mut fixture = create_fixture(create_small_options());
    fixture.generate_events =
        |sequence| vec![(Audience::Public, generate_incompressible_payload(sequence))];
    fixture.record_batches(0..6, 1..=301);

    let disk_bytes_max = 64 << 10;
    fixture.options.disk_bytes_max = disk_bytes_max;
    fixture.replace_disk(6);
    fixture.record_batches([6], 301..=301);
    wait_for_backfill(&fixture, 6);

    assert!(fixture.get_block_file_bytes(6) <= disk_bytes_max);
    (0..4).for_each(|index| fixture.stop_replica(index));
    fixture.assert_stream(Topic::Public, 270..=301);
}

#[test]
fn arbitrary_requests_get_a_bounded_answer() {
    let mut fixture = Fixture::new(create_small_options());
    fixture.record_batches([0], 20..=400);
    let mut random = StdRng::seed_from_u64(3);
    let mut answer_count = 0;

    for _ in 0..500 {
        let mut draw_cursor = || Cursor {
            index: random.gen_range(0..3),
            ..get_cursor(random.gen_range(0..420))
        };
        let range = draw_cursor()..draw_cursor();
        let request = Request {
            partition_index: random.gen_range(0..32),
            range,
            is_confirmation: random.r#gen(),
        };
        if let Some(answer) = answer_truthfully(&fixture.get_service(0), &request) {
            assert!(answer.len() < 2 * create_small_options().block_bytes);
            answer_count += 1;
        }
    }
    assert!(answer_count > 400);
}

fn evict_first_replica(cluster: &Cluster) {
    let create_key = |index| SecretKey::from_seed(&[index; 32]);
    let mut membership = Membership::from_genesis(&cluster.genesis);
    membership.number = 1;
    membership.entries[0].member.replica_key = create_key(8).get_public_key();
    let body = membership.to_vote();
    let signatures = (cluster.iter_replicas().take(cluster.get_quorum_size()))
        .map(|id| {
            (
                id,
                Signed::sign(body, cluster, id, &create_key(id.0 as u8)).signature,
            )
        })
        .collect();
    let proof = ConfigurationProof {
        membership: Arc::new(membership),
        votes: Quorum { body, signatures },
    };
    cluster.add_configuration(&proof).unwrap();
}

#[test]
fn two_later_liars_cannot_confirm_the_answer_of_an_evicted_one() {
    let mut fixture = create_fixture(create_small_options());
    // The backfill begins with the last partition of the last firm.
    fixture.generate_events = |_| {
        let first_id = ClientId::from_firm(ReplicaId(6)).0;
        Vec::from_iter(
            (first_id..first_id + 16).map(|id| (Audience::Client(ClientId(id)), vec![1])),
        )
    };
    fixture.record_batches(0..7, 1..=100);
    let cluster = fixture.cluster.clone();
    fixture.answer_backfill = Some(Arc::new(move |index, service, request| {
        let is_evicted_now = index == 0 && cluster.get_configuration_number() == 0;
        if is_evicted_now {
            evict_first_replica(&cluster);
        }
        if is_evicted_now || matches!(index, 1 | 2) {
            return claim_no_events(service, codec::decode(request).unwrap());
        }
        service.answer_backfill_request(request)
    }));
    fixture.replace_disk(6);
    fixture.record_batches(0..7, 101..=110);
    wait_for_backfill(&fixture, 6);
    assert_eq!(fixture.cluster.get_configuration_number(), 1);

    let list_digests = |index| {
        let create_request = |partition_index| Request {
            partition_index,
            range: get_cursor(1)..get_cursor(101),
            is_confirmation: true,
        };
        let service = fixture.get_service(index);
        Vec::from_iter((0..).map_while(|index| answer_truthfully(&service, &create_request(index))))
    };
    assert_eq!(
        list_digests(6).last().unwrap(),
        list_digests(3).last().unwrap()
    );
}

#[test]
fn fast_liar_that_offers_one_cursor_at_a_time_does_not_stall_the_backfill() {
    let mut fixture = Fixture::new(create_small_options());
    fixture.answer_backfill = Some(Arc::new(|index, service, request| {
        if index > 0 {
            std::thread::sleep(std::time::Duration::from_millis(1));
            return service.answer_backfill_request(request);
        }
        let end = codec::decode::<Request>(request).unwrap().range.end;
        let batch = if end.index == 0 {
            get_previous_batch(end)
        } else {
            end
        };
        let start = Cursor {
            index: end.index.wrapping_sub(1),
            ..batch
        };
        Some(codec::encode(&Answer::Records {
            start,
            records: Bytes::new(),
        }))
    }));
    fixture.record_batches(0..6, 1..=101);
    fixture.replace_disk(6);
    fixture.record_batches([6], 101..=101);
    wait_for_backfill(&fixture, 6);

    (0..4).for_each(|index| fixture.stop_replica(index));
    fixture.assert_stream(Topic::Private, 1..=101);
}
