use std::collections::BTreeSet;

use super::*;

fn create_synced_file(seed: u64) -> (SimulatedDisk, Box<dyn DiskFile>) {
    let disk = SimulatedDisk::new(seed);
    let mut file = disk.open_file("log", OpenMode::Create).unwrap();
    file.write_at(0, &[1; 1024]).unwrap();
    file.sync().unwrap();
    disk.sync_directory("").unwrap();
    (disk, file)
}

#[test]
fn power_loss_keeps_synced_data_and_tears_and_reorders_the_rest() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..200 {
        let (disk, mut file) = create_synced_file(seed);
        file.write_at(1024, &[2; 1024]).unwrap();
        disk.lose_power();
        let contents = &disk.read_files()[0].1;
        assert_eq!(contents[..1024], [1; 1024]);
        outcomes.insert([1024, 2047].map(|offset| contents.get(offset) == Some(&2)));
    }
    assert_eq!(outcomes.len(), 4, "either block survives without the other");
}

#[test]
fn unsynced_rename_is_atomic_and_may_be_lost() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..50 {
        let (disk, _) = create_synced_file(seed);
        disk.rename_file("log", "renamed").unwrap();
        disk.lose_power();
        outcomes.insert(disk.list_directory("").unwrap().join(","));
    }
    assert_eq!(Vec::from_iter(outcomes), ["log", "renamed"]);
}

#[test]
fn killed_process_keeps_the_page_cache_and_releases_the_lock() {
    let (disk, mut file) = create_synced_file(0);
    let _lock = disk.lock().unwrap();
    assert_eq!(disk.lock().unwrap_err().kind(), ErrorKind::WouldBlock);
    file.write_at(0, &[3; 1024]).unwrap();
    disk.kill_process();
    assert_eq!(disk.read_files()[0].1, [3; 1024]);
    assert!(disk.lock().is_ok() && file.sync().is_err());
}

#[test]
fn sync_after_a_failed_sync_does_not_write_its_pages() {
    let is_lost = |seed| {
        let (disk, mut file) = create_synced_file(seed);
        disk.schedule_failure(DiskFailure::SyncError, 0);
        file.write_at(0, &[3; 1024]).unwrap();
        assert!(file.sync().is_err() && file.sync().is_ok());
        assert_eq!(disk.read_files()[0].1, [3; 1024]);
        disk.lose_power();
        disk.read_files()[0].1 != [3; 1024]
    };
    assert!((0..20).any(is_lost));
}

#[test]
fn halt_and_full_disk_fail_operations() {
    let (disk, mut file) = create_synced_file(0);
    disk.set_capacity(1030);
    assert_eq!(
        file.write_at(1024, &[2; 10]).unwrap_err().kind(),
        ErrorKind::StorageFull
    );
    assert_eq!(file.get_length().unwrap(), 1030);
    disk.schedule_failure(DiskFailure::Halt, 1);
    assert!(file.write_at(0, &[4]).is_ok());
    assert!(file.sync().is_err() && disk.is_halted() && disk.remove_file("log").is_err());
}
