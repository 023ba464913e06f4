//! Combines the reports of the shards of one run.

use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};

use super::Report;

/// Combines the reports of the processes of one sharded run.
///
/// Counts and histograms are added exactly. The longest gap is over all shards, to within 1 ms and the clock error.
#[derive(Debug, clap::Args)]
pub struct MergeArguments {
    /// Reports that `bench` wrote with one --start-at
    #[arg(required = true, value_name = "FILE")]
    pub inputs: Vec<PathBuf>,
    /// Write the combined report here [default: print it on standard output]
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
}

/// Runs the command. If shards are missing, it writes the report of the others and fails.
pub fn run_merge(arguments: &MergeArguments) -> anyhow::Result<()> {
    let read_report = |path: &PathBuf| {
        let parse_file = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
        parse_file().with_context(|| format!("cannot read report {}", path.display()))
    };
    let merged = merge_reports(
        arguments
            .inputs
            .iter()
            .map(read_report)
            .collect::<anyhow::Result<_>>()?,
    )?;
    match &arguments.report {
        Some(path) => File::create(path)
            .and_then(|file| merged.write_json(file))
            .with_context(|| format!("cannot write report {}", path.display()))?,
        None => merged.write_json(std::io::stdout().lock())?,
    }
    eprintln!("{merged}");
    let (count, expected) = (merged.shard_indexes.len(), merged.shard_count as usize);
    ensure!(
        count == expected,
        "the report covers only {count} of the {expected} shards"
    );
    Ok(())
}

fn merge_reports(mut reports: Vec<Report>) -> anyhow::Result<Report> {
    for report in &mut reports {
        report.measurement.timeline = report.timeline.clone();
    }
    let (first, others) = reports.split_first().context("no report is given")?;
    let (mut measurement, mut shard_indexes) =
        (first.measurement.clone(), first.shard_indexes.clone());
    let get_run = |report: &Report| {
        (
            report.start_unix_ns,
            report.shard_count,
            report.timeline.interval_ms,
        )
    };
    for report in others {
        ensure!(
            get_run(report) == get_run(first),
            "shards {:?} and {:?} differ in --start-at, --shard-count or --timeline-ms",
            first.shard_indexes,
            report.shard_indexes
        );
        measurement.merge(&report.measurement);
        shard_indexes.extend(&report.shard_indexes);
    }
    shard_indexes.sort_unstable();
    if let Some(pair) = shard_indexes.windows(2).find(|pair| pair[0] == pair[1]) {
        bail!("shard {} is given twice", pair[0]);
    }
    if !others.is_empty() {
        measurement.longest_gap_us = measurement.compute_activity_gap_us();
    }
    Ok(Report::from_measurement(
        measurement,
        first.start_unix_ns,
        shard_indexes,
        first.shard_count,
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::{BenchArguments, Measurement};
    use crate::history::{Completion, Row, Status};

    /// Returns the report of a shard whose requests are all sent at time 0, after a round trip through JSON.
    fn create_report(shard_index: u32, completion_times_ms: &[u64]) -> Report {
        let arguments = BenchArguments {
            shard_index,
            shard_count: 2,
            ..BenchArguments::new(".")
        };
        let mut measurement = Measurement::new(&arguments, false);
        for time_ms in completion_times_ms {
            let completion = Completion {
                completed_ns: time_ms * 1_000_000,
                is_fast: shard_index == 0,
                position: 0,
                is_accepted: true,
                filled_quantity: 0,
                open_quantity: 0,
            };
            measurement.record_send(0, 0);
            let row = Row {
                session: 0,
                client_order_id: 0,
                sent_ns: 0,
                status: Status::Completed(completion),
            };
            measurement.record_row(&row, 0);
        }
        let report = Report::from_threads(&arguments, 0, vec![measurement]);
        serde_json::from_str(&serde_json::to_string(&report).unwrap()).unwrap()
    }

    #[test]
    fn merged_report_covers_both_shards() {
        let merged = merge_reports(vec![
            create_report(0, &[1, 2, 150]),
            create_report(1, &[100]),
        ])
        .unwrap();
        assert_eq!(
            (merged.sent, merged.completed, merged.fast_path_share),
            (4, 4, 0.75)
        );
        assert_eq!(
            (merged.latency_us.p50, merged.longest_gap_us),
            (2000, 98_000)
        );
        assert_eq!(merged.timeline.completed, [2, 2]);
    }

    #[test]
    fn repeated_shard_and_other_run_are_refused() {
        let error =
            merge_reports(vec![create_report(0, &[1]), create_report(0, &[1])]).unwrap_err();
        assert_eq!(error.to_string(), "shard 0 is given twice");
        let other_run = Report {
            start_unix_ns: 1,
            ..create_report(1, &[1])
        };
        assert!(merge_reports(vec![create_report(0, &[1]), other_run]).is_err());
    }
}
