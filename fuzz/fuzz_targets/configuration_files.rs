//! Edits `cluster.toml`, `gateway.toml` or a key file, and runs the reader of each on the result.
#![no_main]

mod edit;

use std::fs;
use std::sync::LazyLock;

use kestrel_config::{
    ClusterConfig, ClusterDirectory, DevelopmentOptions, create_development_cluster, load_key_file,
    load_relay_key_file,
};
use kestrel_gateway::GatewayConfig;
use kestrel_protocol::ids::ReplicaId;

const GATEWAY_FILE: &str = "client = 0\ntakeover_seconds = 3\n[[session]]\ncomp_id = 'A'\nid = 1\npassword = 'p'\n\
    order_age_max_ms = 5\nschedule = { open = '08:00', close = '17:00', time_zone = 'UTC0', weekdays = ['mon'] }\n";

static SAMPLES: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let root = tempfile::tempdir().unwrap();
    let directory = ClusterDirectory::new(root.path());
    let options = DevelopmentOptions {
        replica_count: 4,
        client_count: 3,
        ..DevelopmentOptions::default()
    };
    let config = create_development_cluster(&directory, &options, |_, _, _| Ok(())).unwrap();
    let firm_key = directory.load_firm_key(&config, ReplicaId(0)).unwrap();
    let relay_key_path = directory.generate_relay_key(&firm_key, &config.replica_addresses[0]);
    let paths = [
        directory.get_cluster_path(),
        directory.get_firm_key_path(ReplicaId(0)),
        relay_key_path.unwrap(),
    ];
    let contents = paths.iter().map(|path| fs::read(path).unwrap());
    contents.chain([GATEWAY_FILE.into()]).collect()
});

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<edit::Edit>)| {
    let mut bytes = SAMPLES[usize::from(input.0) % SAMPLES.len()].clone();
    for edit in input.1 {
        edit::apply_edit(&mut bytes, edit);
    }
    let directory = tempfile::tempdir().unwrap();
    let file = tempfile::NamedTempFile::new_in(&directory).unwrap();
    fs::write(&file, bytes).unwrap();
    _ = ClusterConfig::load(file.path());
    _ = GatewayConfig::load(file.path(), str::parse::<String>);
    _ = load_key_file(file.path());
    _ = load_relay_key_file(file.path());
});
