//! Edits one replica's data directory and then the salvage files of all, and plans a recovery from them.
#![no_main]

mod disk_edit;
mod edit;
#[expect(dead_code, reason = "the tests use the rest of the fixture")]
#[path = "../../crates/kestrel-storage/tests/storage/fixture.rs"]
mod fixture;
#[expect(dead_code, reason = "the tests use the rest of the fixture")]
#[path = "../../crates/kestrel-storage/tests/storage/salvage/venue.rs"]
mod venue;

use disk_edit::{FileEdit, edit_files};
use kestrel_lab::simulator::disk::DiskImage;
use kestrel_lab::simulator::{Crash, create_replica_key};
use kestrel_protocol::ids::ReplicaId;
use std::sync::Arc;
use venue::Venue;

const DAMAGED_NODE: usize = 1;

thread_local! {
    /// A killed cluster, with the images of the damaged node's disk and of the salvage files.
    static ORIGINAL: (Venue, DiskImage, DiskImage) = {
        let mut venue = Venue::start(0);
        // With constant checksums, a frame that a power loss has torn would pass as intact.
        for node in 0..venue.world.get_cluster().get_replica_count() {
            venue.world.crash_node(node, Crash::Kill).unwrap();
        }
        venue.write_salvage_files();
        let data_image = venue.get_disk(DAMAGED_NODE).copy_image();
        let salvage_image = venue.salvage_disk.copy_image();
        (venue, data_image, salvage_image)
    };
}

libfuzzer_sys::fuzz_target!(|edits: (Vec<FileEdit>, Vec<FileEdit>)| {
    let (data_edits, salvage_edits) = edits;
    ORIGINAL.with(|(venue, data_image, salvage_image)| {
        let disk = venue.get_disk(DAMAGED_NODE);
        disk.restore_image(data_image.clone());
        venue.salvage_disk.restore_image(salvage_image.clone());

        edit_files(disk, data_edits);
        let key = create_replica_key(ReplicaId(DAMAGED_NODE as u16));
        let target = Arc::new(venue.salvage_disk.clone());
        let store = venue.create_store(DAMAGED_NODE);
        store
            .write_salvage_file(target, &[], &key, venue.world.get_wall_time())
            .ok();

        edit_files(&venue.salvage_disk, salvage_edits);
        venue.plan_recovery(0).ok();
    });
});
