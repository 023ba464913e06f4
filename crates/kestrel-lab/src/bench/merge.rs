//! Combines the reports of the shards of one run.

use std::path::PathBuf;

use anyhow::{Context, bail, ensure};

use super::{OutputArguments, Report, ReportOutput};

/// Combines the reports of the processes of one sharded run.
///
/// Counts and histograms are added exactly. Each shard measures its longest gap on its own clock, and the report has
/// their maximum and their median.
#[derive(Debug, clap::Args)]
pub struct MergeArguments {
    /// Reports that `bench` or `floor client` wrote with one --start-at
    #[arg(required = true, value_name = "FILE")]
    pub inputs: Vec<PathBuf>,
    #[command(flatten)]
    pub output: OutputArguments,
}

/// Runs the command. If shards are missing, it writes the report of the others and fails.
pub fn run_merge(arguments: &MergeArguments) -> anyhow::Result<()> {
    let reports = arguments.inputs.iter().map(|path| Report::read(path));
    let merged = merge_reports(reports.collect::<anyhow::Result<_>>()?)?;
    ReportOutput::open(&arguments.output)?.publish_report(&merged, false)?;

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
        if report.measurement.shard_gaps_us.is_empty() {
            report.measurement.shard_gaps_us.push(report.longest_gap_us);
        }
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
    use crate::bench::{Measurement, RunArguments};
    use crate::history::{Completion, Row, Status};

    /// Returns the report of a shard whose requests are all sent at time 0, after a round trip through JSON.
    fn create_report(shard_index: u32, completion_times_ms: &[u64]) -> Report {
        let arguments = RunArguments {
            shard_index,
            shard_count: 3,
            ..RunArguments::default()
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
        for pair in completion_times_ms.windows(2) {
            measurement.record_gap((pair[1] - pair[0]) * 1000);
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
        assert_eq!(merged.latency_us.p50, 2000);
        assert_eq!(merged.timeline.completed, [2, 2]);
    }

    #[test]
    fn outage_is_not_hidden_by_the_completions_of_a_shard_with_another_clock() {
        let merged = merge_reports(vec![
            create_report(0, &[1, 51]),
            create_report(1, &[20, 68]),
        ])
        .unwrap();
        let merged = merge_reports(vec![merged, create_report(2, &[35, 36])]).unwrap();
        assert_eq!(merged.longest_gap_us, 50_000);
        assert_eq!(merged.median_shard_gap_us, Some(48_000));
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
