//! A ledger that executes batches before their commit proof.

use std::sync::Arc;

use kestrel_lab::simulator::disk::SimulatedDisk;
use kestrel_node::effect::LedgerTask;
use kestrel_protocol::state_machine::NoEvents;

use crate::fixture::{Node, check_final_runs, create_run, get_point};
use crate::peers::{LAST_SEQUENCE, create_source};

#[test]
fn nothing_is_stored_before_it_is_final() {
    let (_, source) = create_source();
    let mut node = Node::create(&SimulatedDisk::new(1));
    for batch in create_run(1, LAST_SEQUENCE).batches {
        node.run_task(LedgerTask::ApplyComplete(batch));
    }
    node.poll_until_idle();
    assert_eq!(
        node.opened.ledger.get_engine().get_point(),
        get_point(LAST_SEQUENCE)
    );
    assert_eq!(node.stable, None);

    for first in (1..LAST_SEQUENCE).step_by(3) {
        node.run_task(LedgerTask::Finalize(Arc::new(create_run(first, first + 2))));
        node.poll_until_idle();
        let checkpoint = node
            .stable
            .as_ref()
            .map(|stable| stable.manifest.point.sequence.0);
        assert!(checkpoint <= Some(first + 2));
    }
    assert!(source.stable.is_some());
    assert_eq!(node.stable, source.stable);

    let store = node.store.clone();
    node.shut_down();
    assert_eq!(check_final_runs(&store).unwrap(), (0, LAST_SEQUENCE));
}

#[test]
fn batches_just_after_a_checkpoint_leave_its_snapshot_to_idle_time() {
    let create_task = |sequence| LedgerTask::Finalize(Arc::new(create_run(sequence, sequence)));
    let mut reference = Node::create(&SimulatedDisk::new(0));
    while reference.stable.is_none() {
        reference.run_task(create_task(reference.get_final_sequence() + 1));
        reference.poll_until_idle();
    }
    let checkpoint = reference.stable.as_ref().unwrap().manifest.point;

    let mut node = Node::create(&SimulatedDisk::new(1));
    for task in (1..=checkpoint.sequence.0 + 3).map(create_task) {
        node.opened.ledger.start_task(task, &mut NoEvents).unwrap();
    }
    node.poll_until_idle();
    assert_eq!(node.stable, None);

    while node.opened.ledger.advance_snapshot() {}
    node.poll_until_idle();
    assert_eq!(node.stable, reference.stable);
}
