//! Tests of the replica's pure parts. The simulator in `kestrel-lab` tests the whole state machine.

use std::sync::Arc;
use std::time::Duration;

use super::consensus::Collector;
use super::forward::{ExclusionReason, ForwardedEnvelope};
use super::ordered::OrderedEnvelopes;
use super::outbox::Outbox;
use super::pacing::BATCH_BYTES_TARGET;
use super::proposer::Proposer;
use super::queue::FairQueue;
use super::selection::select_start_base;
use crate::admission::{AdmittedSubmission, LogAccount};
use kestrel_protocol::batch::{Batch, BatchContent, BatchKind, HistoryPoint};
use kestrel_protocol::cluster::{Cluster, Genesis, Limits, Member};
use kestrel_protocol::codec;
use kestrel_protocol::crypto::{Digest, Ed25519Verifier, SecretKey, Signature, Signer};
use kestrel_protocol::envelope::{ENVELOPE_OVERHEAD_BYTES, Envelope, EnvelopeHeader, Submission};
use kestrel_protocol::identity::Identity;
use kestrel_protocol::ids::{ClientId, ReplicaId, Sequence, Timestamp, View};
use kestrel_protocol::message::consensus::{
    Certificate, NewView, ProposalHeader, Report, Statement, Timeout, ViewChange, Vote,
};
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::signed::{Quorum, Signed};

const GENESIS: HistoryPoint = HistoryPoint {
    sequence: Sequence(0),
    digest: Digest([0; 32]),
};

fn create_key(index: u16) -> SecretKey {
    SecretKey::from_seed(&[index as u8; 32])
}

fn create_cluster(name: &str) -> Cluster {
    let keys = (0..4).map(|index| create_key(index).get_public_key());
    let members = keys
        .map(|key| Member {
            replica_key: key,
            firm_key: key,
        })
        .collect();
    let genesis = Genesis {
        name: name.into(),
        members,
        clients: Vec::new(),
        limits: Limits::default(),
        application: Vec::new(),
        quotas: None,
    };
    Cluster::new(genesis, Arc::new(Ed25519Verifier)).unwrap()
}

/// Each letter is one batch.
fn to_digests(letters: &str) -> Vec<Digest> {
    letters.bytes().map(|letter| Digest([letter; 32])).collect()
}

fn to_point(letters: &str) -> HistoryPoint {
    to_digests(letters)
        .iter()
        .fold(GENESIS, |point, digest| point.extend(digest))
}

fn create_vote(view: u64, letters: &str) -> Vote {
    Vote(Statement {
        view: View(view),
        point: to_point(letters),
        results_digest: Digest::default(),
    })
}

fn create_report(view: u64, certified: &str, voted: &str) -> Report {
    let certificate = Certificate {
        body: create_vote(view, certified),
        signatures: Vec::new(),
    };
    Report {
        certificate,
        batch_digests: to_digests(voted),
    }
}

fn select(reports: [Report; 3]) -> HistoryPoint {
    select_start_base(&reports.each_ref(), 1)
}

#[test]
fn selection_prefers_a_later_certificate_to_a_longer_one() {
    let reports = [
        create_report(0, "aaaa", ""),
        create_report(1, "b1", ""),
        create_report(0, "", "aaaaa"),
    ];
    assert_eq!(select(reports), to_point("b1"));
}

#[test]
fn selection_takes_the_longest_history_in_a_majority_of_reports() {
    let reports = [
        create_report(0, "a", "bcd"),
        create_report(0, "", "abc"),
        create_report(0, "ab", "x"),
    ];
    assert_eq!(select(reports), to_point("abc"));
}

#[test]
fn selection_ignores_votes_that_do_not_extend_the_certificate() {
    let reports = [
        create_report(0, "a", ""),
        create_report(0, "", "xyz"),
        create_report(0, "", "xyz"),
    ];
    assert_eq!(select(reports), to_point("a"));
}

#[test]
fn selection_ignores_votes_of_an_earlier_view() {
    let reports = [
        create_report(1, "1", "a"),
        create_report(0, "", "1a"),
        create_report(0, "", "1a"),
    ];
    assert_eq!(select(reports), to_point("1"));
}

#[test]
fn orders_conflict_at_the_same_and_at_adjacent_sequences() {
    let create_header = |view, parent, letter| ProposalHeader {
        view: View(view),
        parent: to_point(parent),
        batch_digest: to_digests(letter)[0],
    };
    assert!(create_header(0, "a", "b").conflicts_with(&create_header(0, "a", "c")));
    assert!(create_header(0, "a", "b").conflicts_with(&create_header(0, "ax", "c")));
    assert!(!create_header(0, "a", "b").conflicts_with(&create_header(0, "ab", "c")));
    assert!(!create_header(0, "a", "b").conflicts_with(&create_header(1, "a", "c")));
}

#[test]
fn largest_new_view_of_seven_replicas_is_under_48_kib() {
    let signatures = vec![(ReplicaId(6), Signature([0; 64])); 5];
    let report = Report {
        certificate: Quorum {
            body: create_vote(u64::MAX, "a"),
            signatures: signatures.clone(),
        },
        batch_digests: vec![Digest::default(); Limits::default().speculation_window as usize],
    };
    let view_change = Signed {
        body: ViewChange {
            view: View(u64::MAX),
            report,
        },
        signer: ReplicaId(6),
        signature: Signature([0; 64]),
    };
    let timeout_certificate = Quorum {
        body: Timeout(View(u64::MAX)),
        signatures,
    };
    let message = PeerMessage::NewView(Arc::new(NewView {
        timeout_certificate,
        view_changes: vec![view_change; 5],
    }));
    assert!(codec::encode(&message).len() < 48 << 10);
}

#[test]
fn collector_replaces_a_vote_that_was_signed_for_another_cluster() {
    let (cluster, other_cluster) = (create_cluster("first"), create_cluster("second"));
    let mut collector = Collector::default();
    let insert_vote = |collector: &mut Collector<Vote>, signing_cluster, index| {
        let vote = Signed::sign(
            create_vote(0, "a"),
            signing_cluster,
            ReplicaId(index),
            &create_key(index),
        );
        collector.insert(&cluster, Sequence(1), vote);
    };
    insert_vote(&mut collector, &cluster, 0);
    insert_vote(&mut collector, &other_cluster, 1);
    insert_vote(&mut collector, &cluster, 2);
    assert_eq!(
        collector.take_quorum(&cluster, ReplicaId(0), |_| true),
        None
    );
    insert_vote(&mut collector, &cluster, 3);
    let certificate = collector
        .take_quorum(&cluster, ReplicaId(0), |_| true)
        .unwrap();
    assert!(certificate.is_valid(&cluster) && !certificate.has_signer(ReplicaId(1)));
}

#[test]
fn quorum_with_a_repeated_signer_is_invalid() {
    let (cluster, body) = (create_cluster("first"), create_vote(0, "a"));
    let sign = |index| {
        (
            ReplicaId(index),
            Signed::sign(body, &cluster, ReplicaId(index), &create_key(index)).signature,
        )
    };
    assert!(
        Quorum {
            body,
            signatures: [0, 1, 2].map(sign).to_vec()
        }
        .is_valid(&cluster)
    );
    assert!(
        !Quorum {
            body,
            signatures: [0, 1, 1].map(sign).to_vec()
        }
        .is_valid(&cluster)
    );
    assert!(
        !Quorum {
            body,
            signatures: [0, 1].map(sign).to_vec()
        }
        .is_valid(&cluster)
    );
}

/// Client `N` belongs to firm `N / 100`.
fn create_submission(client: u32, nonce: u64, size: usize) -> AdmittedSubmission {
    let header = EnvelopeHeader {
        client: ClientId(client),
        nonce,
        needs_receipt: false,
    };
    let body = vec![0; size - ENVELOPE_OVERHEAD_BYTES].into();
    let envelope = Envelope::from((header, body, Signature([0; 64])));
    AdmittedSubmission {
        view: View(0),
        submission: Submission::new(envelope, Default::default()),
        account: LogAccount {
            firm: ReplicaId((client / 100) as u16),
            client_bytes_per_second: u64::MAX,
            firm_bytes_per_second: None,
            is_replay: false,
        },
        is_copied: false,
        trace: None,
    }
}

fn list_nonces(batch: &[AdmittedSubmission], client: u32) -> Vec<u64> {
    let headers = batch
        .iter()
        .map(|admitted| admitted.submission.envelope.get_header());
    headers
        .filter(|header| header.client.0 == client)
        .map(|header| header.nonce)
        .collect()
}

#[test]
fn queue_refuses_a_flooding_client_and_gives_the_others_an_equal_share() {
    let mut queue = FairQueue::new(&create_cluster("first"));
    let mut flood_count = 0;
    let account = create_submission(0, 0, 1 << 10).account;
    while queue.has_capacity(ClientId(0), &account) {
        queue.push(create_submission(0, flood_count, 8 << 10));
        flood_count += 1;
    }
    assert_eq!(flood_count, 256);
    assert!(queue.has_capacity(ClientId(1), &account));
    (0..64).for_each(|nonce| queue.push(create_submission(1, nonce, 1 << 10)));

    let batch = queue.take_batch(BATCH_BYTES_TARGET);
    for (client, expected_counts) in [(0, 3..=4), (1, 28..=36)] {
        let nonces = list_nonces(&batch, client);
        assert!(
            expected_counts.contains(&nonces.len()),
            "client {client} has {} envelopes",
            nonces.len()
        );
        assert!(nonces.iter().copied().eq(0..nonces.len() as u64));
    }
}

#[test]
fn firm_with_a_backlog_gets_the_same_excess_rate_from_any_number_of_keys() {
    const QUIET_CLIENT: u32 = 99;
    const OTHER_FIRM_CLIENT: u32 = 100;
    for key_count in [1, 3, 90] {
        let mut queue = FairQueue::new(&create_cluster("first"));
        let submissions =
            Vec::from_iter((0..key_count).map(|client| create_submission(client, 0, 8 << 10)));
        let (mut flood_bytes, mut quiet_count) = (0, 0);
        for step in 0..2000 {
            let now = Duration::from_millis(1000 + step);
            for submission in &submissions {
                while queue.get_client_bytes(submission.get_client())
                    < (1 << 20) / submissions.len()
                {
                    queue.push(submission.clone());
                }
            }
            queue.push(create_submission(OTHER_FIRM_CLIENT, step, 200));
            if step % 200 == 0 {
                queue.push(create_submission(QUIET_CLIENT, step, 200));
            }

            queue.resume_clients(now);
            let batch = queue.take_batch(BATCH_BYTES_TARGET);
            queue.limit_flood(&batch, now);
            assert_eq!(list_nonces(&batch, OTHER_FIRM_CLIENT), [step]);
            assert_eq!(
                queue.get_queued_bytes() == 0,
                queue.get_resume_deadline().is_some()
            );
            quiet_count += list_nonces(&batch, QUIET_CLIENT).len();
            let flood = batch
                .iter()
                .filter(|admitted| admitted.get_client().0 < key_count);
            flood_bytes += flood.map(AdmittedSubmission::get_size).sum::<usize>();
        }
        assert_eq!(
            ((flood_bytes / 2) >> 20, quiet_count),
            (8, 10),
            "{key_count} keys"
        );
    }
}

/// Returns the queued bytes of a client that sends `burst_count` envelopes of 8 KiB at once, and then two per
/// millisecond for 500 ms. That is a quarter of the batches' capacity. Another firm is active meanwhile.
fn measure_backlog_after_burst(burst_count: usize) -> usize {
    let mut queue = FairQueue::new(&create_cluster("first"));
    let submission = create_submission(0, 0, 8 << 10);
    (0..burst_count).for_each(|_| queue.push(submission.clone()));
    for step in 0..500 {
        let now = Duration::from_millis(1000 + step);
        (0..2).for_each(|_| queue.push(submission.clone()));
        queue.push(create_submission(100, step, 200));
        queue.resume_clients(now);
        let batch = queue.take_batch(BATCH_BYTES_TARGET);
        queue.limit_flood(&batch, now);
    }
    queue.get_client_bytes(submission.get_client())
}

#[test]
#[should_panic(expected = "known issue: the backlog of one burst never drains")]
fn known_issue_flood_limit_keeps_a_busy_firm_behind_after_one_burst() {
    assert_eq!(measure_backlog_after_burst(0), 0);
    assert_eq!(
        measure_backlog_after_burst(256),
        0,
        "known issue: the backlog of one burst never drains"
    );
}

#[test]
fn batches_grow_only_while_more_than_f_firms_have_a_backlog() {
    let cluster = create_cluster("first");
    let fault_limit = cluster.get_fault_limit();
    let mut queue = FairQueue::new(&cluster);
    for firm in 0..=fault_limit as u32 {
        assert_eq!(
            queue.compute_batch_bytes_max(fault_limit),
            BATCH_BYTES_TARGET
        );
        (0..100).for_each(|nonce| queue.push(create_submission(100 * firm, nonce, 8 << 10)));
    }
    assert_eq!(queue.compute_batch_bytes_max(fault_limit), 256 << 10);
}

#[test]
fn backlogged_client_fills_a_batch_and_never_delays_a_low_rate_client_by_one() {
    let mut queue = FairQueue::new(&create_cluster("first"));
    (0..200).for_each(|nonce| queue.push(create_submission(0, nonce, 8 << 10)));
    assert_eq!(queue.take_batch(BATCH_BYTES_TARGET).len(), 8);

    for (nonce, client) in (0..20).zip([1, 100].into_iter().cycle()) {
        queue.push(create_submission(client, nonce, 1 << 10));
        let batch = queue.take_batch(BATCH_BYTES_TARGET);
        assert_eq!(list_nonces(&batch, client), [nonce]);
        assert_eq!(list_nonces(&batch, 0).len(), 7);
    }
    assert_eq!(queue.take_batch(BATCH_BYTES_TARGET).len(), 8);
}

#[test]
fn firm_with_many_clients_gets_the_same_share_as_a_firm_with_one() {
    let mut queue = FairQueue::new(&create_cluster("first"));
    for client in 0..=100 {
        (0..64).for_each(|nonce| queue.push(create_submission(client, nonce, 1 << 10)));
    }
    assert_eq!(
        list_nonces(&queue.take_batch(BATCH_BYTES_TARGET), 100).len(),
        32
    );
}

#[test]
fn envelopes_whose_digests_share_64_bits_are_told_apart() {
    let [ordered_envelope, other_envelope] =
        [15271682911084092000, 6538818670769274616].map(|nonce| {
            create_submission(1, nonce, ENVELOPE_OVERHEAD_BYTES)
                .submission
                .envelope
        });
    let digests = [ordered_envelope.get_digest(), other_envelope.get_digest()];
    assert_eq!(digests[0].0[..8], digests[1].0[..8]);

    let mut ordered = OrderedEnvelopes::default();
    ordered.insert_batch(&Batch::from(BatchContent {
        parent: GENESIS,
        timestamp: Timestamp(0),
        kind: BatchKind::PROPOSED,
        envelopes: vec![ordered_envelope],
    }));
    assert_eq!(
        digests.map(|digest| ordered.find_sequence(&digest)),
        [Some(Sequence(1)), None]
    );
}

#[test]
fn forwarded_envelopes_leave_one_batch_in_three_to_the_other_clients() {
    let mut queue = FairQueue::new(&create_cluster("first"));
    let mut forward_count = 0;
    while queue.can_promote(ReplicaId(1)) {
        queue.push_promoted(ReplicaId(1), create_submission(0, forward_count, 32 << 10));
        forward_count += 1;
    }
    assert_eq!(forward_count, 16);
    assert!(queue.can_promote(ReplicaId(2)));

    queue.push(create_submission(100, 0, 1 << 10));
    let counts = [(); 3].map(|()| list_nonces(&queue.take_batch(BATCH_BYTES_TARGET), 100).len());
    assert_eq!(counts, [0, 0, 1]);
}

/// Returns whether `submissions`, as the first batch of view 0, answer the forward of `forwarded`.
fn is_forward_answered(
    forwarded: &AdmittedSubmission,
    submissions: Vec<AdmittedSubmission>,
) -> bool {
    let batch = Batch::from(BatchContent {
        parent: GENESIS,
        timestamp: Timestamp(0),
        kind: BatchKind::PROPOSED,
        envelopes: Vec::from_iter(
            submissions
                .into_iter()
                .map(|admitted| admitted.submission.envelope),
        ),
    });
    let envelopes = OrderedEnvelopes::default().insert_batch(&batch);
    let mut watch = ForwardedEnvelope::new(forwarded.clone(), Duration::ZERO);
    watch.note_batch(&envelopes, batch.get_size(), Duration::MAX, 0);
    watch.is_answered
}

#[test]
fn only_distinct_earlier_envelopes_answer_a_forward() {
    let forwarded = create_submission(0, 10, 1 << 10);
    for (nonces, expected) in [([8, 9], true), ([9, 9], false), ([11, 12], false)] {
        let submissions = nonces.map(|nonce| create_submission(0, nonce, 16 << 10));
        assert_eq!(
            is_forward_answered(&forwarded, submissions.into()),
            expected,
            "{nonces:?}"
        );
    }
}

#[test]
fn promotion_answers_a_forward_whatever_nonces_the_client_has_queued() {
    let forwarded = create_submission(0, 100, 1 << 10);
    let stale_nonce = u64::MAX - 100;
    for (first_nonce, step) in [(0, 1), (0, 0), (101, 1), (stale_nonce, 1)] {
        let mut queue = FairQueue::new(&create_cluster("first"));
        queue.pause_client(ClientId(0), Duration::from_secs(1), Duration::ZERO);
        (0..64).for_each(|index| {
            queue.push(create_submission(0, first_nonce + index * step, 8 << 10))
        });
        queue.push(forwarded.clone());

        queue.promote(
            ReplicaId(1),
            &forwarded.submission.envelope,
            false,
            &OrderedEnvelopes::default(),
        );
        let batch = queue.take_batch(BATCH_BYTES_TARGET);
        assert!(
            is_forward_answered(&forwarded, batch),
            "{first_nonce} + {step}"
        );
        assert_eq!(queue.get_queued_bytes(), 0);
    }
}

#[test]
fn overdue_envelope_overtakes_only_other_processes_and_a_long_backlog() {
    for (predecessor_count, expected_index) in [(20, 20), (200, 0)] {
        let mut queue = FairQueue::new(&create_cluster("first"));
        for nonce in 0..=predecessor_count {
            queue.push(create_submission(0, (1 << 30) + nonce, 1 << 10));
            queue.push(create_submission(0, nonce, 8 << 10));
        }
        let forwarded = create_submission(0, predecessor_count, 8 << 10).submission;
        queue.promote(
            ReplicaId(1),
            &forwarded.envelope,
            true,
            &OrderedEnvelopes::default(),
        );

        let nonces = list_nonces(&queue.take_batch(4 << 20), 0);
        assert_eq!(nonces[expected_index], predecessor_count);
        assert_eq!(nonces.len() as u64, 2 * (predecessor_count + 1));
    }
}

#[test]
fn promotion_answers_a_forward_behind_decreasing_nonces_after_many_gaps() {
    let forwarded = create_submission(0, 2000, 1 << 10);
    let mut queue = FairQueue::new(&create_cluster("first"));
    queue.pause_client(ClientId(0), Duration::from_secs(1), Duration::ZERO);
    for nonce in (1000..1064).rev() {
        queue.push(create_submission(0, nonce, 8 << 10));
    }
    queue.push(forwarded.clone());
    let envelope = &forwarded.submission.envelope;
    queue.promote(ReplicaId(1), envelope, false, &OrderedEnvelopes::default());

    let mut ordered = Vec::from_iter((0..128).map(|index| create_submission(0, 2 * index, 128)));
    ordered.extend(queue.take_batch(BATCH_BYTES_TARGET));
    assert!(is_forward_answered(&forwarded, ordered));
}

#[test]
fn repeated_nonces_do_not_overtake_the_answer_to_a_forward() {
    let forwarded = create_submission(0, 100, 1 << 10);
    let mut queue = FairQueue::new(&create_cluster("first"));
    for index in 0..24 {
        queue.push_promoted(ReplicaId(2), create_submission(1, index, 8 << 10));
    }
    (0..4).for_each(|nonce| queue.push(create_submission(0, nonce, 8 << 10)));
    (0..512).for_each(|index| queue.push(create_submission(0, index % 4, 1 << 10)));
    queue.push(forwarded.clone());
    let envelope = &forwarded.submission.envelope;
    queue.promote(ReplicaId(1), envelope, false, &OrderedEnvelopes::default());

    let ordered = (0..5).flat_map(|_| queue.take_batch(BATCH_BYTES_TARGET));
    assert!(is_forward_answered(&forwarded, ordered.collect()));
}

#[test]
fn primary_that_keeps_a_backup_lagging_cannot_hide_censorship() {
    let timeout = Duration::from_millis(400);
    for exclusion_reason in [ExclusionReason::FullWindow, ExclusionReason::BehindQuorum] {
        let submission = create_submission(0, 0, 1 << 10);
        let mut watch = ForwardedEnvelope::new(submission, Duration::ZERO);
        watch.add_wait(timeout, Some(exclusion_reason));
        assert!(watch.find_lateness(timeout / 50).is_none());
        assert!(watch.is_censored(timeout, Some(ExclusionReason::FullWindow)));
        assert!(!watch.is_censored(timeout, Some(ExclusionReason::BehindQuorum)));
    }
}

#[test]
fn throttled_replay_pauses_only_the_replays_of_its_client() {
    let identity = Identity {
        cluster: Arc::new(create_cluster("first")),
        id: ReplicaId(0),
        key: Arc::new(create_key(0)),
    };
    let mut replay = create_submission(0, 0, 1 << 10);
    replay.account.is_replay = true;
    let envelope = replay.submission.envelope.clone();
    let mut ordered = OrderedEnvelopes::default();
    ordered.insert_batch(&Batch::from(BatchContent {
        parent: GENESIS,
        timestamp: Timestamp(0),
        kind: BatchKind::PROPOSED,
        envelopes: vec![envelope.clone(); 2],
    }));
    let mut proposer = Proposer::new(&identity.cluster);
    proposer.pause_clients(&[envelope], &ordered, Duration::ZERO);

    let outbox = &mut Outbox::new(identity);
    let results = [replay, create_submission(0, 1, 1 << 10)].map(|submission| {
        proposer
            .enqueue_submission(submission, View(0), outbox)
            .is_ok()
    });
    let batch = proposer.take_batch(BATCH_BYTES_TARGET, Duration::ZERO);
    assert_eq!(list_nonces(&batch, 0), [1]);
    assert_eq!(results, [false, true]);
}
