//! Restarts, gaps, damaged files and the disk budget.

use std::time::Duration;

use kestrel_protocol::ids::{ClientId, ReplicaId};
use kestrel_protocol::state_machine::Audience;
use kestrel_protocol::stream::{Cursor, Start, StreamError, Topic};
use kestrel_stream::StreamOptions;

use crate::fixture::{
    CLIENT, Fixture, POLL_TIMEOUT, RIVAL, create_small_options, generate_incompressible_payload,
    get_cursor,
};

#[test]
fn a_stream_continues_when_every_replica_restarts() {
    let mut fixture = Fixture::new(create_small_options());
    fixture.record_batches(0..7, 1..=130);
    let mut subscriber = fixture.create_subscriber(Topic::Private, Start::At(Cursor::GENESIS));
    let mut events = fixture.read_events(&mut subscriber, 130).unwrap();
    (0..7).for_each(|index| fixture.restart_replica(index));
    // Replay starts at the newest checkpoint, or at the one before if the newest had not been stored.
    fixture.record_batches(0..2, 101..=180);
    fixture.record_batches(2..7, 51..=180);
    events.extend(fixture.read_events(&mut subscriber, 180).unwrap());
    assert_eq!(
        events,
        fixture.list_expected_events(Topic::Private, 1..=180)
    );
    (3..7).for_each(|index| fixture.stop_replica(index));
    for topic in [Topic::Private, Topic::Public, Topic::PublicState] {
        fixture.assert_stream(topic, 1..=180);
    }
}

#[test]
fn state_transfer_leaves_a_reported_gap() {
    let mut fixture = Fixture::new(create_small_options());
    fixture.record_batches(0..7, 1..=70);
    fixture.record_batches(0..7, 151..=170);
    let mut subscriber = fixture.create_subscriber(Topic::Private, Start::At(Cursor::GENESIS));
    let expected = StreamError::Expired {
        cursor: get_cursor(71),
        resume: get_cursor(151),
    };
    assert_eq!(fixture.read_events(&mut subscriber, 170), Err(expected));
    fixture.assert_stream(Topic::Private, 151..=170);
}

#[test]
fn replicas_with_different_gaps_together_serve_the_whole_stream() {
    let mut fixture = Fixture::new(create_small_options());
    fixture.record_batches(0..3, 1..=100);
    fixture.record_batches(0..3, 201..=260);
    fixture.record_batches(3..7, 101..=260);
    fixture.assert_stream(Topic::Private, 1..=260);
}

#[test]
fn subscriber_waits_for_stopped_replicas_that_may_hold_its_events() {
    for topic in [Topic::Private, Topic::Public] {
        let mut fixture = create_fixture_with_three_gaps();
        let mut subscriber = fixture.create_subscriber(topic, Start::At(Cursor::GENESIS));
        for _ in 0..60 {
            fixture.clock_offset += Duration::from_secs(1);
            assert_eq!(
                fixture.poll_subscriber(&mut subscriber, POLL_TIMEOUT),
                Ok(None)
            );
        }

        fixture.restart_replica(5);
        fixture.record_batches([5], 101..=120);
        assert_eq!(
            fixture.read_events(&mut subscriber, 120),
            Ok(fixture.list_expected_events(topic, 1..=120))
        );
    }
}

/// Replicas 0 and 1 hold every event, 2 to 4 lack the first 100 batches, and 5 and 6 hold them but are stopped.
fn create_fixture_with_three_gaps() -> Fixture {
    let mut fixture = Fixture::new(create_small_options());
    fixture.record_batches([0, 1, 5, 6], 1..=120);
    fixture.record_batches(2..5, 101..=120);
    (5..7).for_each(|index| fixture.stop_replica(index));
    fixture
}

#[test]
fn subscriber_of_the_public_state_does_not_wait_for_stopped_replicas() {
    let mut fixture = create_fixture_with_three_gaps();
    fixture.clock_rate = 10;
    let mut subscriber = fixture.create_subscriber(Topic::PublicState, Start::At(Cursor::GENESIS));
    let expected = StreamError::Expired {
        cursor: Cursor::GENESIS,
        resume: get_cursor(101),
    };
    assert_eq!(fixture.read_events(&mut subscriber, 120), Err(expected));
}

#[test]
fn earliest_start_ignores_that_replaced_disks_answer_first() {
    let mut fixture = create_fixture_with_three_gaps();
    fixture.clock_rate = 0;
    let mut subscriber = fixture.create_subscriber(Topic::Private, Start::Earliest);
    for _ in 0..20 {
        fixture
            .poll_subscriber(&mut subscriber, POLL_TIMEOUT)
            .unwrap();
    }

    fixture.restart_replica(5);
    fixture.record_batches([5], 101..=120);
    fixture.clock_offset += Duration::from_millis(100);

    let expected = fixture.list_expected_events(Topic::Private, 1..=120);
    assert!(fixture.read_events(&mut subscriber, 120) == Ok(expected));
}

#[test]
fn firm_within_its_share_loses_nothing_to_all_rivals_together() {
    let mut fixture = Fixture::new(StreamOptions {
        disk_bytes_max: 1 << 20,
        block_bytes: 8 << 10,
        ..StreamOptions::default()
    });
    (3..7).for_each(|index| fixture.stop_replica(index));
    // The client's 90 KiB are within a ninth of the file, and above a thirtieth.
    fixture.generate_events = |sequence| {
        let rivals = (1..7).flat_map(|firm| {
            (0..4).map(move |index| ClientId(ClientId::from_firm(ReplicaId(firm)).0 + index))
        });
        let clients = rivals.chain((sequence <= 90).then_some(CLIENT));
        clients
            .map(|client| {
                (
                    Audience::Client(client),
                    generate_incompressible_payload(sequence),
                )
            })
            .collect()
    };

    fixture.record_batches(0..3, 1..=100);

    let mut subscriber = fixture.create_subscriber(Topic::Private, Start::At(Cursor::GENESIS));
    assert!(
        fixture.read_events(&mut subscriber, 100)
            == Ok(fixture.list_expected_events(Topic::Private, 1..=100))
    );
}

#[test]
fn frequent_checkpoints_do_not_use_up_the_share_of_a_quiet_firm() {
    let mut fixture = Fixture::new(StreamOptions {
        disk_bytes_max: 32 << 10,
        block_bytes: 8 << 10,
        ..StreamOptions::default()
    });
    (3..7).for_each(|index| fixture.stop_replica(index));
    fixture.generate_events = |sequence| match sequence % 50 {
        1 => vec![(Audience::Client(CLIENT), vec![7])],
        2 => vec![(
            Audience::Client(RIVAL),
            generate_incompressible_payload(sequence),
        )],
        _ => Vec::new(),
    };

    // Each of the 40 checkpoints would take an extent of its own, and the file has 64.
    fixture.record_batches(0..3, 1..=2000);
    (0..3).for_each(|index| fixture.restart_replica(index));
    fixture.record_batches(0..3, 2001..=2001);

    fixture.assert_stream(Topic::Private, 1..=2001);
}

#[test]
fn damaged_files_are_gaps_and_never_silence() {
    let mut fixture = Fixture::new(create_small_options());
    fixture.record_batches(0..7, 1..=100);
    for index in 0..7 {
        fixture.restart_replica(index);
        for name in if index == 0 {
            &["manifest-0", "manifest-1"][..]
        } else {
            &["blocks"]
        } {
            let path = fixture.get_file_path(index, name);
            let mut bytes = std::fs::read(&path).unwrap();
            // The byte at offset 12 of an extent is past the header, and before the padding of a record's first extent.
            bytes
                .iter_mut()
                .skip(12)
                .step_by(128)
                .for_each(|byte| *byte ^= 1);
            std::fs::write(path, bytes).unwrap();
        }
    }
    fixture.record_batches(0..7, 101..=120);
    let mut subscriber = fixture.create_subscriber(Topic::Private, Start::At(Cursor::GENESIS));
    let result = fixture.read_events(&mut subscriber, 120);
    assert!(
        matches!(
                    result,
                    Err(StreamError::Expired {
        cursor, .. }) if cursor == Cursor::GENESIS
                ),
        "{result:?}"
    );
    fixture.assert_stream(Topic::Private, 101..=120);
}

#[test]
fn the_budget_holds_and_a_rival_cannot_evict_a_clients_events() {
    let disk_bytes_max = 64 << 10;
    let mut fixture = Fixture::new(StreamOptions {
        disk_bytes_max,
        block_bytes: 8 << 10,
        ..StreamOptions::default()
    });
    fixture.generate_events = |sequence| {
        let payload = generate_incompressible_payload(sequence);
        vec![
            (Audience::Client(RIVAL), payload.clone()),
            (Audience::Public, payload),
            (Audience::Client(CLIENT), vec![7]),
        ]
    };
    fixture.record_batches(0..7, 1..=200);
    let file_bytes = fixture.get_block_file_bytes(0);
    assert!(
        (disk_bytes_max / 2..=disk_bytes_max).contains(&file_bytes),
        "{file_bytes} bytes of files"
    );
    fixture.assert_stream(Topic::Private, 1..=200);
    let mut subscriber = fixture.create_subscriber(Topic::Public, Start::At(Cursor::GENESIS));
    let Err(StreamError::Expired { resume, .. }) = fixture.read_events(&mut subscriber, 200) else {
        panic!("no error")
    };
    fixture.assert_stream(Topic::Public, resume.sequence.0 + 1..=200);
}

#[test]
fn overwritten_extents_leave_the_stored_index_valid() {
    let options = StreamOptions {
        disk_bytes_max: 64 << 10,
        block_bytes: 2 << 10,
        ..StreamOptions::default()
    };
    let mut fixture = Fixture::new(options);
    fixture.generate_events =
        |sequence| vec![(Audience::Public, generate_incompressible_payload(sequence))];
    // The batches after the checkpoint at 200 evict and overwrite about half of the blocks that it lists.
    fixture.record_batches(0..7, 1..=225);
    fixture.assert_stream(Topic::Public, 220..=225);
    (0..7).for_each(|index| fixture.restart_replica(index));
    fixture.record_batches(0..7, 201..=201);
    let mut subscriber = fixture.create_subscriber(Topic::Public, Start::Earliest);
    let events = fixture.read_events(&mut subscriber, 201).unwrap();
    let first_sequence = events[0].cursor.sequence.0;
    assert!(
        (160..200).contains(&first_sequence),
        "the stream starts at {first_sequence}"
    );
    assert_eq!(
        events,
        fixture.list_expected_events(Topic::Public, first_sequence..=201)
    );
}

#[test]
fn a_torn_manifest_falls_back_to_the_previous_checkpoint() {
    let mut fixture = Fixture::new(create_small_options());
    fixture.record_batches(0..7, 1..=100);
    for index in 0..7 {
        fixture.restart_replica(index);
        std::fs::write(fixture.get_file_path(index, "manifest-1"), [0; 100]).unwrap();
    }
    fixture.record_batches(0..7, 51..=120);
    fixture.assert_stream(Topic::Private, 1..=120);
}

#[test]
fn public_state_beyond_its_memory_is_dropped_and_not_written() {
    let mut fixture = Fixture::new(create_small_options());
    fixture.generate_events = |sequence| {
        vec![
            (
                Audience::PublicState,
                generate_incompressible_payload(sequence)
            );
            2
        ]
    };
    fixture.record_batches(0..7, 1..=100);
    assert_eq!(fixture.get_block_file_bytes(0), 0);
    fixture.assert_stream(Topic::PublicState, 80..=100);
    let mut subscriber = fixture.create_subscriber(Topic::PublicState, Start::At(Cursor::GENESIS));
    assert!(matches!(
        fixture.read_events(&mut subscriber, 100),
        Err(StreamError::Expired { .. })
    ));
}

#[test]
fn earliest_start_skips_no_event_that_follows_the_subscription() {
    let mut fixture = Fixture::new(create_small_options());
    fixture.generate_events =
        |sequence| Vec::from_iter((sequence > 70).then(|| (Audience::Client(CLIENT), vec![1])));
    fixture.record_batches(0..7, 1..=70);
    let mut subscriber = fixture.create_subscriber(Topic::Private, Start::Earliest);
    assert_eq!(fixture.read_events(&mut subscriber, 70), Ok(Vec::new()));

    fixture.record_batches(0..7, 151..=151);

    let expected = StreamError::Expired {
        cursor: get_cursor(71),
        resume: get_cursor(151),
    };
    assert_eq!(fixture.read_events(&mut subscriber, 151), Err(expected));
}

#[test]
fn expired_stream_resumes_at_the_oldest_cursor_that_three_replicas_hold() {
    for first_sequences in [[91, 91, 91, 91, 31, 21, 11], [91, 91, 91, 91, 31, 1, 1]] {
        let mut fixture = Fixture::new(create_small_options());
        fixture.clock_rate = 0;
        for (index, first_sequence) in first_sequences.into_iter().enumerate() {
            fixture.record_batches([index], first_sequence..=99);
        }
        let mut subscriber = fixture.create_subscriber(Topic::Public, Start::At(Cursor::GENESIS));
        let expected = StreamError::Expired {
            cursor: Cursor::GENESIS,
            resume: get_cursor(31),
        };
        assert_eq!(fixture.read_events(&mut subscriber, 99), Err(expected));
    }
}

#[test]
fn public_state_is_stored_again_after_a_burst() {
    let mut fixture = Fixture::new(create_small_options());
    fixture.generate_events = |sequence| match sequence {
        ..=50 => vec![
            (
                Audience::PublicState,
                generate_incompressible_payload(sequence)
            );
            2
        ],
        _ => vec![(Audience::PublicState, vec![1])],
    };
    fixture.record_batches(0..7, 1..=150);
    (0..7).for_each(|index| fixture.restart_replica(index));
    fixture.record_batches(0..7, 151..=151);

    fixture.assert_stream(Topic::PublicState, 51..=151);
}
