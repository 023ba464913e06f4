//! `targets` at a small fraction of its load.

use std::fs;

use super::{create_directory, run_command};

const OPTIONS: &str = "--load-scale 0.002 --repeats 1 --seed 1 --work-directory . --quiet";

/// Returns the value of `key` in the line of the case `name`.
#[track_caller]
fn get_figure(output: &str, name: &str, key: &str) -> f64 {
    let find_value = || {
        let fields = output
            .lines()
            .find_map(|line| line.strip_prefix(&format!("{name} ")))?;
        let value = fields
            .split(' ')
            .find_map(|field| field.strip_prefix(&format!("{key}=")))?;
        value.parse().ok()
    };
    find_value().unwrap_or_else(|| panic!("{name} has no figure {key}: {output}"))
}

#[test]
fn targets_measures_a_primary_failure_and_merges_its_line() {
    let directory = create_directory();
    let path = directory.path();
    let line = run_command(path, &format!("targets primary-killed {OPTIONS}"), true);
    assert_eq!(line.lines().count(), 1, "{line}");
    assert_eq!(get_figure(&line, "primary-killed", "miss"), 0.0);
    assert!(get_figure(&line, "primary-killed", "vc") >= 1.0, "{line}");

    fs::write(path.join("lines.txt"), line).unwrap();
    let table = run_command(
        path,
        "targets --merge lines.txt lines.txt --output-directory merged",
        true,
    );
    assert!(
        table.contains("| primary-killed | 2 |") && table.contains("at 0.002 x the load"),
        "{table}"
    );
    assert!(path.join("merged/primary-failure.svg").exists());
}

#[test]
fn targets_runs_through_relays_with_subscribers_and_with_slow_syncs() {
    let directory = create_directory();
    let cases = "floor-many-clients:0.5 many-clients:0.5 feeds@1000k:1 slow-sync:0.5";
    let output = run_command(
        directory.path(),
        &format!("targets {cases} {OPTIONS} --stages"),
        true,
    );
    assert_eq!(get_figure(&output, "many-clients", "miss"), 0.0);
    assert_eq!(get_figure(&output, "feeds@1000k", "lost"), 0.0);
    assert!(get_figure(&output, "feeds@1000k", "fill") > 0.0);
    assert!(get_figure(&output, "slow-sync", "p50") >= 10.0);
    assert!(output.contains("[feeds@1000k]\nstage"), "{output}");
}
