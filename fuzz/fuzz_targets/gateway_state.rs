//! Edits the record log and the snapshot of a gateway that has traded, and opens them.
#![no_main]

#[expect(dead_code, reason = "the tests use the rest of the fixture")]
#[path = "../../crates/kestrel-gateway/tests/trading/cluster.rs"]
mod cluster;
mod disk_edit;
mod edit;
#[expect(dead_code, reason = "the tests use the rest of the fixture")]
#[path = "../../crates/kestrel-gateway/tests/trading/trader.rs"]
mod trader;
#[expect(dead_code, reason = "the tests use the rest of the fixture")]
#[path = "../../crates/kestrel-gateway/tests/trading/world.rs"]
mod world;

use std::sync::LazyLock;

use kestrel_lab::simulator::disk::DiskImage;
use world::World;

/// Enough for the gateway to write a snapshot, and records after it.
const ORDER_COUNT: u64 = 40;

static ORIGINAL: LazyLock<DiskImage> = LazyLock::new(|| {
    let mut world = World::start();
    for number in 0..ORDER_COUNT {
        world
            .send_message(&format!("D 11={number}|55=X|54=1|40=2|44=10|59=1|38=5"))
            .expect_message("35=8|150=0");
    }
    world.kill_gateway(0);
    world.hosts[0].disk.copy_image()
});

libfuzzer_sys::fuzz_target!(|edits: Vec<disk_edit::FileEdit>| {
    let mut world = World::new(0);
    world.hosts[0].disk.restore_image(ORIGINAL.clone());
    disk_edit::edit_files(&world.hosts[0].disk, edits);
    world.start_gateway(0).ok();
});
