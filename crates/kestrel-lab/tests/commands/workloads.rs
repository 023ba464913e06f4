//! The generated flows and the subscribers of `bench`, at small scale.

use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use clap::ValueEnum;
use kestrel_lab::bench::{BenchArguments, Control, Report, RunArguments, run_bench};
use kestrel_lab::workload::Workload;

use super::{run_command, start_cluster};

#[test]
fn every_workload_completes_and_verifies() {
    let cluster = start_cluster();
    let path = cluster.get_path();
    let mut histories = Vec::new();
    for workload in Workload::value_variants() {
        let name = workload.to_possible_value().unwrap().get_name().to_owned();
        // The flood passes its initial resting orders, of which the mass cancels need 1,024 per session.
        let flood_rate = if *workload == Workload::FloodFok {
            14_500
        } else {
            8000
        };
        let line = format!(
            "bench --dir . --workload {name} --rate 2000 --flood-rate {flood_rate} --seconds 0.3 --sessions 32 \
             --resting-orders 500 --threads 1 --timeout 60 --history {name}.khist --report report.json"
        );
        run_command(path, &line, true);
        let report = Report::read(&path.join("report.json")).unwrap();
        assert!(
            report.sent > 400 && report.completed == report.sent,
            "{name}: {report}"
        );
        assert!(
            report.rejected < report.sent / 10,
            "{name}: {}",
            report.rejected
        );
        assert_eq!(
            report.other_clients_latency_us.is_some(),
            name.starts_with("flood")
        );
        histories.push(format!("{name}.khist"));
    }
    let line = format!(
        "verify --dir . --wait-seconds 60 --history {}",
        histories.join(" ")
    );
    run_command(path, &line, true);
}

#[test]
fn subscribers_receive_every_event_and_time_each_fill() {
    let cluster = start_cluster();
    let path = cluster.get_path();
    let load = "bench --dir . --workload hot-symbol --rate 3000 --seconds 1 --sessions 32 --resting-orders 5000";
    let line = format!("{load} --threads 2 --timeout 60 --subscribers 2 --report report.json");
    let output = run_command(path, &line, true);
    let report = Report::read(&path.join("report.json")).unwrap();
    let streams = report.streams.unwrap();
    let counts = streams.counts;
    assert_eq!((counts.gaps, counts.misses), (0, 0), "{output}");
    // Each fill has two executions, and a trade for each of the two subscribers.
    assert!(streams.timed_fills > 10, "{output}");
    assert_eq!(
        [counts.executions, counts.trades],
        [2 * streams.timed_fills; 2],
        "{output}"
    );
    assert!(
        counts.depth_updates > report.completed && streams.fill_latency_us.p50 > 0,
        "{output}"
    );

    run_command(path, "merge report.json --report merged.json", true);
    assert_eq!(
        Report::read(&path.join("merged.json")).unwrap().streams,
        Some(streams)
    );
    let output = run_command(path, &format!("{load} --subscribers 17"), false);
    assert!(
        output.contains("--subscribers is 17, and cluster.toml lists 16 keys"),
        "{output}"
    );
}

#[test]
fn streams_that_stop_before_the_end_of_the_run_are_gaps() {
    let mut cluster = start_cluster();
    let bench = BenchArguments {
        rate: Some(1000.0),
        seconds: 3600.0,
        sessions: Some(16),
        subscribers: Some(1),
        run: RunArguments {
            timeout: 3.0,
            threads: Some(1),
            ..RunArguments::default()
        },
        ..BenchArguments::new(cluster.get_path())
    };
    let control = Control::default();
    let report = thread::scope(|scope| {
        let load = scope.spawn(|| run_bench(&bench, &control));
        let has_load = |_: &_| control.completed_count.load(Relaxed) > 100 || load.is_finished();
        let result = cluster.wait_until("requests complete", has_load);
        let result = result.and_then(|()| cluster.kill_replicas(&[0, 1]));
        control.end_ns.get_or_init(|| control.clock.get_unix_ns());
        result.and(load.join().unwrap()).unwrap()
    });
    assert_eq!(report.streams.unwrap().counts.gaps, 16 + 2);
}
