//! The alert rules under a real Prometheus, and the structured logs.

use std::collections::BTreeSet;
use std::fs;
use std::process::{Command, Stdio};

use kestrel_config::find_free_ports;

use crate::fixture::{Fixture, Process, assert_contains, join_output, wait_until};

const DEPLOY_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

fn run_promtool(arguments: &[&str]) -> Result<String, String> {
    let output = Command::new("promtool")
        .args(arguments)
        .output()
        .expect("promtool is installed");
    if output.status.success() {
        Ok(join_output(&output))
    } else {
        Err(join_output(&output))
    }
}

#[test]
#[ignore = "needs prometheus and promtool; .ci/run includes it"]
fn alert_rules_pass_their_unit_tests() {
    assert_contains(
        &run_promtool(&[
            "test",
            "rules",
            &format!("{DEPLOY_DIRECTORY}/alerts.test.yml"),
        ])
        .unwrap(),
        "SUCCESS",
    );
}

#[test]
#[ignore = "needs prometheus and promtool; .ci/run includes it"]
fn prometheus_scrapes_every_metric_of_the_rules_and_notices_a_stopped_replica() {
    let fixture = Fixture::create_empty();
    let base_port = find_free_ports(9).unwrap();
    let (metrics_port, web_address) = (base_port + 4, format!("127.0.0.1:{}", base_port + 8));
    fixture.run(&format!(
        "cluster init --replicas 4 --base-port {base_port} --metrics-base-port {metrics_port}"
    ));
    let mut fixture = fixture.start();
    let targets: Vec<_> = (0..4)
        .map(|id| format!("127.0.0.1:{}", metrics_port + id))
        .collect();
    let configuration = serde_json::json!({
        "global": { "scrape_interval": "1s", "evaluation_interval": "1s" },
        "rule_files": [format!("{DEPLOY_DIRECTORY}/alerts.yml")],
        "scrape_configs": [{ "job_name": "kestrel", "static_configs": [{ "targets": targets }] }],
    });
    fs::write(
        fixture.get_path("prometheus.yml"),
        configuration.to_string(),
    )
    .unwrap();
    let mut command = Command::new("prometheus");
    command.args([
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=series",
        "--web.listen-address",
        &web_address,
    ]);
    let _prometheus = Process(
        command
            .current_dir(fixture.get_root())
            .stderr(Stdio::null())
            .spawn()
            .unwrap(),
    );
    let wait_for_series = |query: &str| {
        let arguments = ["query", "instant", &format!("http://{web_address}"), query];
        wait_until(query, || {
            run_promtool(&arguments).is_ok_and(|text| text.contains("=>"))
        });
    };

    wait_for_series(
        "count(kestrel_state{state=\"active\"} == 1) == 4 and count(kestrel_connected_peers == 3) == 4",
    );
    let rules = fs::read_to_string(format!("{DEPLOY_DIRECTORY}/alerts.yml")).unwrap();
    let words =
        rules.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    let mut names: BTreeSet<_> = words.filter(|word| word.starts_with("kestrel_")).collect();
    // A healthy cluster has no series of this counter.
    assert!(names.remove("kestrel_invalid_signatures_total"));
    // The tests of the gateway and the relay read their series.
    names.retain(|name| {
        !name.starts_with("kestrel_gateway_") && !name.starts_with("kestrel_relay_")
    });
    assert!(names.len() > 5);
    names.into_iter().for_each(wait_for_series);
    wait_for_series(
        "count(count by (stage) (kestrel_sequence{stage=~\"final|stable|checkpoint\"})) == 3",
    );
    wait_for_series("kestrel_stage_seconds_bucket{stage=\"sync\"}");

    fixture.stop_replica(3);
    wait_for_series(&format!(
        "ALERTS{{alertname=\"KestrelReplicaDown\", instance=\"{}\"}}",
        targets[3]
    ));
    wait_for_series("count(ALERTS{alertname=\"KestrelPeerMissing\"}) == 3");
}

#[test]
fn command_of_the_systemd_unit_logs_json_and_stops_cleanly() {
    let fixture = Fixture::create_cluster(4);
    let unit = fs::read_to_string(format!("{DEPLOY_DIRECTORY}/kestrel-replica@.service")).unwrap();
    assert_contains(&unit, "\nRestart=always\n");
    let arguments = unit
        .lines()
        .find_map(|line| line.strip_prefix("ExecStart=/usr/local/bin/kestrel "))
        .unwrap();
    let mut replica = fixture.spawn(
        &arguments
            .replace("/var/lib/kestrel", ".")
            .replace("%i", "2"),
        "log",
    );
    wait_until("the replica has started", || {
        fixture.get_path("replica-2/pid").exists()
    });
    replica.send_signal(signal_hook::consts::SIGTERM);
    assert!(replica.0.wait().unwrap().success());
    let parse_line = |line| serde_json::from_str::<serde_json::Value>(line).unwrap();
    assert!(
        fixture
            .read_file("log")
            .lines()
            .map(parse_line)
            .any(|event| event["message"] == "stopping")
    );
}

#[test]
fn every_systemd_unit_can_store_a_change_of_members() {
    for name in ["replica@", "relay@", "gateway"] {
        let unit =
            fs::read_to_string(format!("{DEPLOY_DIRECTORY}/kestrel-{name}.service")).unwrap();
        let values = unit
            .lines()
            .filter_map(|line| line.strip_prefix("StateDirectory="));
        let directories = Vec::from_iter(values.flat_map(str::split_whitespace));
        assert!(directories.contains(&"kestrel/configurations"), "{name}");
    }
}
