//! `kestrel status` on replicas whose machines keep them from voting.

use std::sync::atomic::Ordering::Relaxed;

use kestrel_book::Book;
use kestrel_protocol::ids::ReplicaId;
use kestrel_replica::{Server, ServerOptions};

use crate::fixture::{Fixture, assert_contains, join_output, wait_until};

#[test]
fn status_names_the_wrong_clock_and_the_hung_disk_behind_an_outage() {
    let fixture = Fixture::create_cluster(4);
    let mut machines = Vec::new();
    let _servers = Vec::from_iter((0..4).map(|id| {
        let options =
            ServerOptions::load(&fixture.get_directory(), ReplicaId(id), &Default::default())
                .unwrap();
        machines.push(options.machine_faults.clone());
        Server::start::<Book>(options).unwrap()
    }));
    fixture.wait_for_all();

    machines[1].clock_offset_us.store(-5_000_000, Relaxed);
    machines[2].sync_delay_us.store(u64::MAX, Relaxed);
    wait_until("the status names both causes", || {
        let output = join_output(&fixture.collect_output("status --json"));
        output.contains(r#""impairment":"wrong_clock""#)
            && output.contains(r#""impairment":"hung_disk""#)
    });

    let output = fixture.collect_output("status");
    assert!(!output.status.success());
    for expected in [
        "its clock differs",
        "a sync of its log has not returned",
        "no quorum",
    ] {
        assert_contains(&join_output(&output), expected);
    }
}
