//! Edits a signed log, its CSV files and a receipt, and verifies them.
#![no_main]

mod edit;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use kestrel_audit::{LogInputs, verify_logs, verify_receipt};
use kestrel_config::ClusterConfig;
use kestrel_protocol::cluster::Cluster;

const FILE_NAMES: [&str; 4] = ["day.log", "orders.csv", "trades.csv", "sell.receipt"];

static CLUSTER: LazyLock<Arc<Cluster>> = LazyLock::new(|| {
    let path = get_sample_path("cluster.toml");
    ClusterConfig::load(&path).unwrap().cluster
});

fn get_sample_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../crates/kestrel-audit/tests/released-samples")
        .join(name)
}

libfuzzer_sys::fuzz_target!(|edits: Vec<(u8, edit::Edit)>| {
    let is_unedited = edits.is_empty();
    let mut files = FILE_NAMES.map(|name| fs::read(get_sample_path(name)).unwrap());
    for (file_index, edit) in edits {
        edit::apply_edit(&mut files[usize::from(file_index) % FILE_NAMES.len()], edit);
    }

    let directory = tempfile::tempdir().unwrap();
    let paths = FILE_NAMES.map(|name| directory.path().join(name));
    for (path, contents) in paths.iter().zip(files) {
        fs::write(path, contents).unwrap();
    }

    let [log, orders, trades, receipt] = paths;
    let mut receipts = Vec::from_iter(verify_receipt(&CLUSTER, &receipt));
    let inputs = LogInputs {
        logs: vec![log],
        orders: vec![orders],
        trades: vec![trades],
        thread_count: 1.try_into().ok(),
        ..LogInputs::default()
    };
    let result = verify_logs(&CLUSTER, &inputs, &mut receipts, |_| {});
    assert!(result.is_ok() || !is_unedited, "{result:?}");
});
