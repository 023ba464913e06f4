//! Prune, backup, restore and lifting the fence.

use std::sync::Arc;

use kestrel_engine::Engine;
use kestrel_lab::simulator::disk::{DiskFailure, SimulatedDisk};
use kestrel_node::effect::LedgerTask;
use kestrel_protocol::ids::{ReplicaId, Sequence};
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::state_machine::Mode;
use kestrel_storage::StorageError;

use crate::fixture::{
    CLUSTER, Node, Promises, Recorder, check_final_runs, create_filled_disk, create_store,
};

const LAST_SEQUENCE: u64 = 90;

#[test]
fn prune_keeps_what_follows_the_stable_checkpoint() {
    let (disk, mut promises) = (SimulatedDisk::new(0), Promises::default());
    let mut node = Node::create(&disk);
    assert_eq!(node.store.prune(Sequence(u64::MAX)).unwrap(), None);
    for last in [LAST_SEQUENCE, 2 * LAST_SEQUENCE] {
        node.append_through(last, &mut promises).unwrap();
        node.poll_until_idle();
        let stable = node.stable.clone().unwrap();
        let sequence = stable.manifest.point.sequence;
        assert_eq!(node.store.prune(Sequence(sequence.0 - 1)).unwrap(), None);
        let report = node.store.prune(Sequence(last)).unwrap().unwrap();
        assert!(report.base_sequence == sequence && report.removed_file_count > 3);
        assert_eq!(
            node.store
                .prune(Sequence(last))
                .unwrap()
                .unwrap()
                .removed_file_count,
            0
        );
        assert_eq!(check_final_runs(&node.store).unwrap(), (sequence.0, last));
        let reader = node.store.read_final_runs().unwrap();
        assert_eq!(reader.base_proof.as_ref(), Some(&stable.proof));
        let engine = Engine::<Recorder>::restore(
            CLUSTER.clone(),
            &reader.base.unwrap().snapshot,
            Mode::Final,
        );
        assert_eq!(engine.unwrap().get_point(), stable.manifest.point);
        for (first_sequence, is_held) in [(Sequence(1), false), (sequence, true)] {
            node.run_task(LedgerTask::SendHistory {
                peer: ReplicaId(1),
                first_sequence,
                progress: Box::default(),
            });
            node.poll().unwrap();
            let Some((_, PeerMessage::History(history))) = node.sent.pop() else {
                panic!("no history")
            };
            assert_eq!(!history.runs.is_empty(), is_held);
        }
    }
    disk.lose_power();
    let node = Node::open(create_store(&disk, 2)).unwrap();
    node.check_recovery(&mut promises);
    assert_eq!(node.opened.background.get_status().missing_batch_count, 0);
}

#[test]
fn power_loss_at_every_operation_of_a_prune_leaves_a_readable_archive() {
    for success_count in 0.. {
        let disk = SimulatedDisk::new(success_count);
        disk.restore_image(create_filled_disk(LAST_SEQUENCE).copy_image());
        disk.schedule_failure(DiskFailure::Halt, success_count);
        let is_finished = create_store(&disk, 2)
            .prune(Sequence(LAST_SEQUENCE))
            .is_ok();
        disk.lose_power();
        let (base, last) = check_final_runs(&create_store(&disk, 3)).unwrap();
        assert_eq!(last, LAST_SEQUENCE);
        if is_finished {
            return assert!(base > 0);
        }
    }
}

#[test]
fn restored_backup_holds_the_history_and_is_fenced_until_the_fence_is_lifted() {
    let [disk, backup, target] = [0, 1, 2].map(SimulatedDisk::new);
    let mut node = Node::create(&disk);
    node.append_through(LAST_SEQUENCE, &mut Promises::default())
        .unwrap();
    node.store.back_up(Arc::new(backup.clone())).unwrap();
    assert!(node.store.back_up(Arc::new(backup.clone())).is_err());
    assert!(matches!(
        node.store.lift_fence(),
        Err(StorageError::Locked { .. })
    ));
    backup.lose_power();
    assert!(create_store(&backup, 2).inspect().unwrap().is_fenced);

    create_store(&target, 3).restore(Arc::new(backup)).unwrap();
    target.lose_power();
    assert!(Node::open(create_store(&target, 4)).unwrap().is_fenced());
    assert!(create_store(&target, 5).lift_fence().unwrap());
    target.lose_power();
    let mut promises = Promises {
        voted: LAST_SEQUENCE,
        committed: LAST_SEQUENCE,
        checkpoint: 1,
        appended: LAST_SEQUENCE,
    };
    let mut node = Node::open(create_store(&target, 6)).unwrap();
    node.check_recovery(&mut promises);
    node.append_through(2 * LAST_SEQUENCE, &mut promises)
        .unwrap();
    assert_eq!(
        check_final_runs(&node.store).unwrap(),
        (0, 2 * LAST_SEQUENCE)
    );
}

#[test]
fn power_loss_at_every_operation_of_a_restore_is_fenced() {
    let source = Arc::new(create_filled_disk(LAST_SEQUENCE));
    for success_count in 0.. {
        let disk = SimulatedDisk::new(success_count);
        disk.schedule_failure(DiskFailure::Halt, success_count);
        let is_finished = create_store(&disk, 2).restore(source.clone()).is_ok();
        disk.cancel_failure();
        disk.lose_power();
        let second_target = create_store(&SimulatedDisk::new(0), 3);
        if second_target.restore(Arc::new(disk.clone())).is_ok() {
            assert_eq!(
                check_final_runs(&second_target).unwrap(),
                (0, LAST_SEQUENCE)
            );
        }
        assert!(Node::open(create_store(&disk, 4)).unwrap().is_fenced());
        if is_finished {
            return;
        }
    }
}

#[test]
fn interrupted_init_or_restore_can_be_repeated_until_the_replica_has_run() {
    let backup = Arc::new(create_filled_disk(LAST_SEQUENCE));
    for is_restore in [false, true] {
        let fill_disk = |disk: &SimulatedDisk| match is_restore {
            true => create_store(disk, 2).restore(backup.clone()),
            false => create_store(disk, 2).initialize(),
        };
        let complete_disk = SimulatedDisk::new(0);
        fill_disk(&complete_disk).unwrap();

        for has_run in [false, true] {
            let disk = SimulatedDisk::new(0);
            disk.schedule_failure(DiskFailure::Halt, complete_disk.get_operation_count() - 5);
            assert!(fill_disk(&disk).is_err());
            disk.cancel_failure();
            disk.lose_power();
            if has_run {
                Node::open(create_store(&disk, 3)).unwrap();
            }
            assert_eq!(fill_disk(&disk).is_err(), has_run);
        }
    }
}
