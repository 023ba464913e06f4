//! Damage on every disk loses nothing that is intact on one, or whose copies are damaged at different offsets.

use std::time::Duration;

use kestrel_book::Book;
use kestrel_lab::simulator::Counter;
use kestrel_protocol::codec;
use kestrel_protocol::ids::Sequence;
use kestrel_protocol::state_machine::NoEvents;
use kestrel_storage::{PossibleLoss, RecoveryAction, SalvageReport};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::venue::{REPLICA_COUNT, Venue};

/// Seeds of the random damage, unless `KESTREL_SALVAGE_SEEDS` gives another count.
const SEED_COUNT: u64 = 24;

fn assert_no_final_loss(reports: &[SalvageReport]) {
    let is_final_loss = |loss: &PossibleLoss| matches!(loss, PossibleLoss::FinalBatches { .. });
    for report in reports {
        assert!(
            report.missing_replicas.is_empty() && report.file_problems.is_empty(),
            "{report:?}"
        );
        assert!(!report.losses.iter().any(is_final_loss), "{report:?}");
    }
}

/// Flips a bit in the first frame of the oldest segment of every replica.
fn damage_all_logs(venue: &mut Venue) {
    for node in 0..REPLICA_COUNT {
        let files = venue.read_files(node, "log/");
        let (path, _) = files
            .iter()
            .find(|(path, _)| path.ends_with(".wal"))
            .unwrap();
        venue.world.flip_bit(node, path, 8 * (512 + 110 + 9 * node));
    }
}

fn damage_random_file(venue: &mut Venue, node: usize, random: &mut StdRng) {
    let prefix = ["log/", "log/", "checkpoints/", "archive/"]
        .choose(random)
        .unwrap();
    let files = venue.read_files(node, prefix);
    let Some((path, contents)) = files.choose(random) else {
        return;
    };
    let offset = random.gen_range(0..contents.len());
    let disk = venue.get_disk(node);
    match random.gen_range(0..6) {
        0 => disk.fail_reads(path, offset..offset + 1).unwrap(),
        // The last replica keeps the ends of its files, so that every request stays intact somewhere.
        1 if node < REPLICA_COUNT - 1 => disk.truncate_file(path, offset).unwrap(),
        _ => disk
            .flip_bit(path, 8 * offset + random.gen_range(0..8))
            .unwrap(),
    }
}

#[test]
fn random_damage_on_all_disks_loses_no_completed_request() {
    let seed_count =
        std::env::var("KESTREL_SALVAGE_SEEDS").map_or(SEED_COUNT, |text| text.parse().unwrap());
    let mut lifted_count = 0;
    for seed in 0..seed_count {
        let mut random = StdRng::seed_from_u64(seed);
        let mut venue = Venue::create_crashed(seed);
        damage_all_logs(&mut venue);
        for node in 0..REPLICA_COUNT {
            for _ in 0..random.gen_range(0..8) {
                damage_random_file(&mut venue, node, &mut random);
            }
        }
        for node in 0..random.gen_range(0..3) {
            venue.get_disk(node).wipe();
        }
        // A start moves the damaged files aside, and the fenced replicas then exchange what they have recovered.
        if seed % 2 == 0 {
            venue.world.start_all_nodes().unwrap();
            venue.world.run_for(Duration::from_millis(100)).unwrap();
            venue.cut_power();
        }

        let reports = venue.recover_all_nodes();
        assert_no_final_loss(&reports);
        lifted_count += reports
            .iter()
            .filter(|report| report.action == RecoveryAction::LiftFence)
            .count();
        venue.check_restart();
    }
    assert!(lifted_count as u64 > 6 * seed_count);
}

#[test]
fn one_remaining_disk_restores_all_replicas() {
    let mut venue = Venue::create_idle(1);
    let expected = venue.read_final_batches(4);
    for node in (0..REPLICA_COUNT).filter(|node| *node != 4) {
        venue.remove_files(node, "");
    }

    let reports = venue.recover_all_nodes();
    assert_no_final_loss(&reports);
    assert_eq!(reports[4].action, RecoveryAction::Import);
    venue.check_restart();
    venue.world.run_for(Duration::from_secs(2)).unwrap();
    assert!(venue.read_final_batches(0).starts_with(&expected));
}

#[test]
fn batch_that_is_damaged_at_another_offset_in_each_log_is_restored() {
    let mut venue = Venue::create_idle(2);
    let batches = venue.read_final_batches(0);
    let batch = batches
        .iter()
        .rfind(|batch| !batch.envelopes.is_empty())
        .unwrap();
    let batch_bytes = codec::encode(batch).len();
    for node in 0..REPLICA_COUNT {
        assert!(venue.damage_logged_batch(node, batch, batch_bytes - 1 - 3 * node) > 0);
        let inspection = venue.create_store(node).inspect().unwrap();
        assert!(
            inspection
                .archived_ranges
                .iter()
                .all(|range| range.last < batch.get_sequence())
        );
    }

    let reports = venue.recover_all_nodes();
    assert_eq!(reports[0].losses, []);
    assert_eq!(venue.read_final_batches(3), batches);
    venue.check_restart();
}

#[test]
fn checkpoint_is_assembled_from_damaged_copies_after_a_prune() {
    // All copies are damaged in different chunks, or in one chunk at different offsets.
    for offset_step in [256, 5] {
        let mut venue = Venue::create_idle(3);
        for node in 0..REPLICA_COUNT {
            venue
                .create_store(node)
                .prune(Sequence(u64::MAX))
                .unwrap()
                .unwrap();
            for (path, _) in venue.read_files(node, "") {
                if path.ends_with(".checkpoint") {
                    venue
                        .world
                        .flip_bit(node, &path, 8 * (node * offset_step % 1500));
                }
            }
        }
        venue.world.start_all_nodes().unwrap();
        venue.world.run_for(Duration::from_millis(500)).unwrap();
        let request = venue.world.submit_request(0);
        venue.world.run_for(Duration::from_millis(500)).unwrap();
        assert!(venue.world.get_completion(request).is_none());
        venue.cut_power();

        let reports = venue.recover_all_nodes();
        assert!(
            reports
                .iter()
                .all(|report| report.action == RecoveryAction::Import && report.losses.is_empty())
        );
        assert!(
            venue
                .create_store(0)
                .read_final_runs()
                .unwrap()
                .base
                .is_some()
        );
        venue.check_restart();
    }
}

#[test]
fn replicas_that_hold_only_their_logs_fetch_the_state_and_keep_their_votes() {
    let mut venue = Venue::create_crashed(7);
    for node in 0..4 {
        venue.remove_files(node, "checkpoints/");
        venue.remove_files(node, "archive/");
    }
    venue.check_restart();
    assert_eq!(venue.world.get_count(Counter::Rejoined), 0);
}

#[test]
fn endorsements_replace_the_certificates_when_every_log_is_gone() {
    let mut venue = Venue::create_idle(4);
    let expected = venue.read_final_batches(0);
    for node in 0..REPLICA_COUNT {
        // A start and a clean stop put every final batch into the archive.
        let mut opened = venue
            .create_store(node)
            .open::<Book>(&mut NoEvents)
            .unwrap();
        opened.background.flush().unwrap();
        drop(opened);
        venue.remove_files(node, "log/");
    }
    venue.write_salvage_files();

    for node in 0..5 {
        let files = venue.get_disk(node).read_files();
        let plan = venue.plan_recovery(node).unwrap();
        assert_eq!(
            plan.report.action,
            RecoveryAction::Endorse {
                endorsement_count: node
            }
        );
        plan.apply().unwrap();
        assert!(venue.get_disk(node).read_files() == files);
    }
    let reports = venue.recover_nodes(0..REPLICA_COUNT);
    assert_eq!(reports[0].tip, expected.last().unwrap().get_point());
    venue.check_restart();
}

#[test]
fn replica_stays_fenced_if_a_quorum_has_kept_its_votes() {
    let mut venue = Venue::create_crashed(5);
    venue.remove_files(1, "");
    venue.remove_files(2, "log/");
    let reports = venue.recover_all_nodes();
    for (node, report) in reports.iter().enumerate() {
        let has_lost_votes = [1, 2].contains(&node);
        assert_eq!(
            report.action == RecoveryAction::ImportFenced,
            has_lost_votes
        );
        assert_eq!(
            venue.create_store(node).inspect().unwrap().is_fenced,
            has_lost_votes
        );
    }
    venue.check_restart();
}

#[test]
fn crash_at_every_operation_of_a_recovery_leaves_it_fenced_or_complete() {
    let mut venue = Venue::create_crashed(6);
    damage_all_logs(&mut venue);
    for prefix in ["checkpoints/", "archive/"] {
        for (path, _) in venue.read_files(0, prefix) {
            venue.world.flip_bit(0, &path, 8 * 150);
        }
    }
    venue.write_salvage_files();
    let expected = venue.recover_nodes(1..REPLICA_COUNT).remove(0);
    let image = venue.get_disk(0).copy_image();

    for success_count in 0.. {
        let is_finished = venue.interrupt_recovery(&image, success_count);

        let inspection = venue.create_store(0).inspect().unwrap();
        let recovery_batch_sequence = expected.tip.sequence.next();
        assert!(inspection.is_fenced || inspection.voted_sequence == recovery_batch_sequence);
        assert_eq!(venue.recover_nodes([0])[0].tip, expected.tip);
        let inspection = venue.create_store(0).inspect().unwrap();
        assert!(
            !inspection.is_fenced && inspection.problems.is_empty(),
            "{inspection:?}"
        );
        if is_finished {
            assert!(success_count > 40);
            break;
        }
    }
    venue.check_restart();
}
