//! Directories of seven replicas that earlier releases wrote. The scripts beside them show what they hold. Never change them.

use std::fs;
use std::path::Path;
use std::process::Command;

use kestrel_config::{Address, ClusterFile, find_free_ports};

pub const REPLICA_COUNT: u16 = 7;
/// Release 0.1.0, stopped cleanly, with exports, a receipt and a backup.
pub const STOPPED_SAMPLE: &str = "stopped";
/// Release 0.1.0, killed under load. `history.csv` has 11 completed requests that are in no final batch.
pub const KILLED_SAMPLE: &str = "killed";
/// Release 0.2.0, killed under load after a change of members. It has exports, receipts, a backup and salvage files.
pub const RECONFIGURED_SAMPLE: &str = "reconfigured";
/// Release 0.3.0, like [`RECONFIGURED_SAMPLE`]. It also has a lapsed lease, a suspended firm and a pending change of quotas.
pub const SUSPENDED_SAMPLE: &str = "suspended";

/// Extracts the sample `name` into `directory`, and gives its replicas free ports.
pub fn extract_sample(name: &str, directory: &Path) {
    let archive_path = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join(format!("../kestrel/tests/upgrade-samples/{name}.tar.xz"));
    let status = Command::new("tar")
        .args(["--extract", "--xz", "--no-same-owner", "--file"])
        .arg(&archive_path)
        .current_dir(directory)
        .status()
        .unwrap();
    assert!(status.success(), "cannot extract {archive_path:?}");

    // Only the addresses are replaced, so that the new program reads the text that the release wrote.
    let path = directory.join("cluster.toml");
    let base_port = find_free_ports(REPLICA_COUNT).unwrap();
    let mut text = fs::read_to_string(&path).unwrap();
    for replica in ClusterFile::read(&path).unwrap().replicas {
        let address = Address::new("127.0.0.1", base_port + replica.id.0).unwrap();
        text = text.replace(
            &format!("id = {}\naddress = \"{}\"", replica.id, replica.address),
            &format!("id = {}\naddress = \"{address}\"", replica.id),
        );
    }
    fs::write(path, text).unwrap();
}
