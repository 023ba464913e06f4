//! `kestrel audit extract`: CSV files from signed logs, with `cluster.toml` alone.

use std::path::PathBuf;

use anyhow::bail;
use kestrel_audit::{ExtractOptions, extract_rows};

use super::audit_export::{convert_export_error, print_export_notice};
use super::audit_resources::{ResourceArguments, measure_files};
use super::audit_rows::{
    CSV_ARGUMENT_IDS, CsvArguments, FilterArguments, describe_counts, warn_if_empty,
};
use super::audit_verify::{ClusterArguments, InvalidEnvelopes};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("csv").args(CSV_ARGUMENT_IDS).multiple(true).required(true))]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Signed logs from `kestrel audit export --log`, in any order; they may overlap
    #[arg(long, value_name = "F", num_args = 1.., required = true)]
    log: Vec<PathBuf>,
    #[command(flatten)]
    csv: CsvArguments,
    #[command(flatten)]
    filter: FilterArguments,
    /// Replace existing CSV files
    #[arg(long = "overwrite")]
    can_overwrite: bool,
    #[command(flatten)]
    resources: ResourceArguments,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let config = arguments.cluster.load_config()?;
    let options = ExtractOptions {
        logs: arguments.log,
        targets: arguments.csv.into_targets(),
        filter: arguments.filter.to_filter(&config)?,
        can_overwrite: arguments.can_overwrite,
        now: None,
        thread_count: arguments.resources.thread_count,
    };
    arguments
        .resources
        .prepare_process(measure_files(&options.logs));

    let mut progress_bar = None;
    let result = extract_rows(&config.cluster, &options, |notice| {
        print_export_notice(&mut progress_bar, notice);
    });
    drop(progress_bar);
    let target_count = options.targets.iter_paths().count();
    let report = result.map_err(|error| convert_export_error(error, target_count))?;

    warn_if_empty(&options.filter, report.counts);
    print_notice!(
        "Verified and extracted batches {} through {}: {}.",
        report.row_start.sequence,
        report.end.sequence,
        describe_counts(&options.targets, report.counts)
    );
    if report.invalid_envelope_count > 0 {
        bail!(InvalidEnvelopes(report.invalid_envelope_count));
    }
    Ok(())
}
