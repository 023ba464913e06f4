//! Only its owner can read what a command writes from the record.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use crate::fixture::Fixture;

/// Returns the paths at and below `path` that the group or other users can access.
fn list_shared_paths(path: &Path) -> Vec<PathBuf> {
    let is_shared = path.metadata().unwrap().permissions().mode() & 0o077 != 0;
    let entries = fs::read_dir(path).into_iter().flatten();
    let descendants = entries.flat_map(|entry| list_shared_paths(&entry.unwrap().path()));
    descendants
        .chain(is_shared.then(|| path.to_owned()))
        .collect()
}

#[test]
fn exports_receipts_backups_and_salvage_files_are_private() {
    let mut fixture = Fixture::create_cluster(4).start();
    fixture.run("order buy ACME 1 --price 1 --receipt receipt");
    fs::write(fixture.get_path("orders"), "").unwrap();
    fixture.run("audit export --replica 0 --log log --orders orders --evidence evidence");
    fixture.run("audit extract --log log --trades trades");
    fixture.run("audit verify --log log --state state");

    fixture.stop_replica(0);
    fs::create_dir(fixture.get_path("existing")).unwrap();
    fs::write(fixture.get_path("existing/replica-0.salvage.tmp"), "").unwrap();
    for directory in ["new", "existing"] {
        fixture.run(&format!("data backup --replica 0 --to {directory}"));
        fixture.run(&format!("data salvage --replica 0 --to {directory}"));
    }

    let names =
        "receipt log orders evidence trades state new existing/log existing/replica-0.salvage";
    let shared_paths = names
        .split(' ')
        .flat_map(|name| list_shared_paths(&fixture.get_path(name)));
    assert_eq!(Vec::from_iter(shared_paths), [] as [PathBuf; 0]);
}
