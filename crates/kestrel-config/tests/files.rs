//! Creates development clusters, and loads intact and altered copies of their files.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use kestrel_config::{
    Address, ClusterConfig, ClusterDirectory, ClusterFile, ConfigError, DevelopmentOptions,
    format_public_key, parse_public_key,
};
use kestrel_protocol::ids::{ClientId, ReplicaId};
use kestrel_protocol::membership::{ConfigurationProof, MemberAddresses, Membership};
use kestrel_protocol::signed::{Quorum, Signed};
use tempfile::TempDir;

fn create_in(
    directory: &ClusterDirectory,
    options: &DevelopmentOptions,
) -> Result<ClusterConfig, ConfigError> {
    kestrel_config::create_development_cluster(directory, options, |_, _, path| {
        Ok(fs::create_dir(path)?)
    })
}

fn create_cluster(options: &DevelopmentOptions) -> (TempDir, ClusterDirectory, ClusterConfig) {
    let root = TempDir::new().unwrap();
    let directory = ClusterDirectory::new(root.path());
    let config = create_in(&directory, options).unwrap();
    (root, directory, config)
}

fn get_message<T>(result: Result<T, ConfigError>) -> String {
    result.err().expect("expected an error").to_string()
}

#[test]
fn created_cluster_loads_with_its_keys() {
    let (_root, directory, created) = create_cluster(&DevelopmentOptions::default());
    let loaded = directory.load_config().unwrap();
    assert_eq!(loaded.cluster.id, created.cluster.id);
    assert_eq!(loaded.replica_addresses[6].to_string(), "127.0.0.1:7406");
    directory.load_replica_key(&loaded, ReplicaId(6)).unwrap();
    directory.load_firm_key(&loaded, ReplicaId(6)).unwrap();
    directory.load_client_key(&loaded, ClientId(15)).unwrap();
    assert!(
        get_message(directory.load_replica_key(&loaded, ReplicaId(7))).contains("replicas 0 to 6")
    );
}

#[test]
fn existing_cluster_is_not_overwritten() {
    let (_root, directory, created) = create_cluster(&DevelopmentOptions::default());
    assert!(
        get_message(create_in(&directory, &DevelopmentOptions::default()))
            .contains("already exists")
    );
    fs::remove_file(directory.get_cluster_path()).unwrap();
    assert!(
        get_message(create_in(&directory, &DevelopmentOptions::default()))
            .contains("already exists")
    );
    directory.load_client_key(&created, ClientId(0)).unwrap();
}

#[test]
fn failed_creation_removes_its_files() {
    let root = TempDir::new().unwrap();
    let directory = ClusterDirectory::new(root.path());
    let options = DevelopmentOptions::default();
    let result = kestrel_config::create_development_cluster(&directory, &options, |_, _, _| {
        Err("disk full".into())
    });
    assert!(get_message(result).contains("disk full"));
    assert_eq!(fs::read_dir(root.path()).unwrap().count(), 0);
}

#[test]
fn replicas_share_hosts_and_listen_on_every_interface() {
    let hosts = ["alpha", "10.0.0.2", "::1", "LocalHost"]
        .map(String::from)
        .to_vec();
    let (_root, _, config) = create_cluster(&DevelopmentOptions {
        hosts,
        ..Default::default()
    });
    let describe = |address: &Address| format!("{address} {}", address.get_listen_address());
    let actual: Vec<_> = config.replica_addresses[..5].iter().map(describe).collect();
    let expected = [
        "alpha:7400 [::]:7400",
        "10.0.0.2:7401 0.0.0.0:7401",
        "[::1]:7402 [::1]:7402",
        "localhost:7403 127.0.0.1:7403",
        "alpha:7404 [::]:7404",
    ];
    assert_eq!(actual, expected);
}

#[test]
fn accessible_or_foreign_key_is_refused() {
    let (_root, directory, config) = create_cluster(&DevelopmentOptions::default());
    let path = directory.get_replica_key_path(ReplicaId(0));
    fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
    assert!(get_message(directory.load_replica_key(&config, ReplicaId(0))).contains("chmod 600"));
    fs::rename(directory.get_replica_key_path(ReplicaId(1)), &path).unwrap();
    assert!(
        get_message(directory.load_replica_key(&config, ReplicaId(0))).contains("does not match")
    );
}

#[test]
fn byte_order_mark_line_endings_and_addresses_keep_the_cluster_id() {
    let (_root, directory, created) = create_cluster(&DevelopmentOptions::default());
    let text = fs::read_to_string(directory.get_cluster_path()).unwrap();
    let edited = format!(
        "\u{feff}{}",
        text.replace('\n', "\r\n").replace("127.0.0.1", "alpha")
    );
    fs::write(directory.get_cluster_path(), edited).unwrap();
    assert_eq!(
        directory.load_config().unwrap().cluster.id,
        created.cluster.id
    );
}

#[test]
fn invalid_cluster_file_names_the_cause() {
    let (_root, directory, _) = create_cluster(&DevelopmentOptions::default());
    let text = fs::read_to_string(directory.get_cluster_path()).unwrap();
    for (original, replacement, expected) in [
        ("version = 3", "version = 4\nadded = 1", "format version 4"),
        ("version = 3", "version = 1", "version 1 has no [quotas]"),
        (
            "cached_results =",
            "# cached_results =",
            "missing field `cached_results`",
        ),
        (
            "log_bytes_per_second =",
            "log_bytes_per_second = 0 #",
            "log_bytes_per_second is 0; expected 32768 to",
        ),
        (
            "session_window",
            "session_windows",
            "unknown field `session_windows`",
        ),
        (":7401", ":7400", "repeats the address"),
        (":7401", "", "HOST:PORT"),
        ("id = 1\n", "id = 9\n", "expected id 1"),
        ("firm_key = \"", "firm_key = \"00", "128 hexadecimal digits"),
        (
            "session_window = 4096",
            "session_window = 0",
            "session_window is 0; expected 1 to",
        ),
        ("name = \"development\"", "name = development", "line 4: "),
    ] {
        fs::write(
            directory.get_cluster_path(),
            text.replacen(original, replacement, 1),
        )
        .unwrap();
        let message = get_message(directory.load_config());
        assert!(
            message.contains(expected) && message.contains("cluster.toml"),
            "{message}"
        );
    }
}

#[test]
fn public_key_that_authenticates_anyone_is_refused() {
    let (_root, _, config) = create_cluster(&DevelopmentOptions::default());
    let text = format_public_key(&config.cluster.genesis.members[0].replica_key);
    let (signing, exchange) = text.split_at(64);
    parse_public_key(&text).unwrap();
    // On both curves, the coordinates 0, 1 and -1 belong to points of small order.
    for coordinate in [
        "00".repeat(32),
        format!("01{}", "00".repeat(31)),
        format!("ec{}7f", "ff".repeat(30)),
    ] {
        for weak_key in [
            format!("{coordinate}{exchange}"),
            format!("{signing}{coordinate}"),
        ] {
            assert!(
                parse_public_key(&weak_key)
                    .unwrap_err()
                    .contains("small order"),
                "{weak_key}"
            );
        }
    }
}

#[test]
fn error_does_not_quote_a_private_key() {
    let (_root, directory, _) = create_cluster(&DevelopmentOptions::default());
    let path = directory.get_replica_key_path(ReplicaId(0));
    let seed = fs::read_to_string(&path)
        .unwrap()
        .trim()
        .rsplit(':')
        .next()
        .unwrap()
        .to_owned();
    let message = get_message(ClusterConfig::load(&path));
    assert!(
        message.contains("line 1") && !message.contains(&seed[..16]),
        "{message}"
    );
}

#[test]
fn quotas_are_part_of_the_cluster_id_and_relays_are_not() {
    let (_root, directory, created) = create_cluster(&DevelopmentOptions::default());
    let mut file = ClusterFile::read(&directory.get_cluster_path()).unwrap();
    file.replicas[2].relays.push("relay:7500".parse().unwrap());
    assert_eq!(file.to_config().unwrap().cluster.id, created.cluster.id);
    file.quotas.as_mut().unwrap().sessions += 1;
    assert_ne!(file.to_config().unwrap().cluster.id, created.cluster.id);
}

#[test]
fn toml_with_too_many_values_is_refused_before_it_is_parsed() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for (element, count) in [
        ("1,", 600_000),
        ("{a=1},", 100_000),
        ("{a.a.a.a.a=1},", 30_000),
        ("[[[[[[1]]]]]],", 100_000),
        ("\"\" ", 2_000_000),
    ] {
        std::fs::write(file.path(), format!("a=[{}]", element.repeat(count))).unwrap();
        let error = kestrel_config::ClusterFile::read(file.path()).unwrap_err();
        assert!(error.to_string().contains("too many values"), "{error}");
    }
}

#[test]
fn client_tables_are_read_in_order_wherever_they_are_and_errors_name_their_line() {
    let (_root, directory, _) = create_cluster(&DevelopmentOptions::default());
    let path = directory.get_cluster_path();
    let mut expected = ClusterFile::read(&path).unwrap();
    expected.name = "a\n[[clients]]\nb".to_owned();
    let text = expected.to_toml().unwrap();
    let (text, replicas) = text.split_at(text.find("[[replicas]]").unwrap());
    let (replicas, clients) = replicas.split_at(replicas.find("[[clients]]").unwrap());
    let clients = clients.replacen("[[clients]]", "  [[ 'clients' ]] # [[", 3);
    let text = [text, &clients, replicas].concat();
    fs::write(&path, &text).unwrap();
    assert_eq!(ClusterFile::read(&path).unwrap(), expected);

    for field in ["firm = ", "address = "] {
        let (before, after) = text.split_at(text.rfind(field).unwrap());
        fs::write(&path, format!("{before}x{after}")).unwrap();
        let message = get_message(ClusterConfig::load(&path));
        let expected_text = format!("line {}: unknown field", before.lines().count() + 1);
        assert!(message.contains(&expected_text), "{message}");
    }
}

#[test]
fn client_tables_do_not_count_against_the_parser_limit() {
    let (_root, directory, _) = create_cluster(&DevelopmentOptions::default());
    let path = directory.get_cluster_path();
    let text = fs::read_to_string(&path).unwrap();
    let last_client = &text[text.rfind("[[clients]]").unwrap()..];
    fs::write(&path, text.clone() + &last_client.repeat(40_000)).unwrap();
    assert_eq!(ClusterFile::read(&path).unwrap().clients.len(), 40_016);
}

#[test]
fn misleading_time_zone_is_refused_unless_an_earlier_release_wrote_the_file() {
    let (_root, directory, _) = create_cluster(&DevelopmentOptions::default());
    let path = directory.get_cluster_path();
    let text = fs::read_to_string(&path).unwrap();
    fs::write(
        &path,
        text + "[book.market.schedule]\ntime_zone = \"UTC+9\"\n",
    )
    .unwrap();
    let message = get_message(directory.load_config());
    assert!(message.contains("UTC+9 means UTC-09"), "{message}");

    let mut file = ClusterFile::read(&path).unwrap();
    file.version = 2;
    assert!(file.to_config().is_ok());
}

#[test]
fn relays_of_the_cluster_file_take_precedence_over_those_of_a_move() {
    let (_root, directory, mut config) = create_cluster(&DevelopmentOptions::default());
    let mut membership = Membership::from_genesis(&config.cluster.genesis);
    membership.number = 1;
    for entry in &mut membership.entries[..2] {
        entry.addresses = MemberAddresses::from("moved:1,approved:2").unwrap();
    }
    let body = membership.to_vote();
    let sign_vote = |id| {
        let key = directory.load_replica_key(&config, id).unwrap();
        (id, Signed::sign(body, &config.cluster, id, &key).signature)
    };
    let signatures = (0..5).map(ReplicaId).map(sign_vote).collect();
    let proof = ConfigurationProof {
        membership: membership.into(),
        votes: Quorum { body, signatures },
    };
    config.cluster.add_configuration(&proof).unwrap();
    config.firm_relay_addresses[0] = vec!["listed:3".parse().unwrap()];

    config.update_addresses();

    assert_eq!(config.firm_relay_addresses[0][0].to_string(), "listed:3");
    assert_eq!(config.firm_relay_addresses[1][0].to_string(), "approved:2");
}
