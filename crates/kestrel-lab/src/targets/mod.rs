//! `kestrel-lab targets`: runs the performance targets on this machine, and verifies every run.

mod analysis;
mod cases;
mod figures;
mod logs;
mod plan;
mod plots;
mod record;
mod run;
mod scenario;
mod slow_disk;
mod table;
mod timeline;
mod usage;

use std::env;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, ensure};

use self::plan::{Plan, parse_amount};
use self::record::{Record, parse_records};
use self::run::Invocation;
pub(crate) use self::slow_disk::wrap_disk;

/// Runs each case on a new seven-replica cluster with default settings, and verifies its history.
///
/// Prints one line per run, then a table of medians, worst runs and verdicts. A missed limit does not fail the
/// command. A run that cannot be made, whose fault has no effect or whose history is invalid does, after the other runs.
#[derive(clap::Parser)]
pub struct Arguments {
    /// NAME[@RATE][:SECONDS], such as healthy, primary, backups-dead-2, peak@1200k or endurance:600 [default: every case]
    #[arg(value_name = "CASE")]
    selectors: Vec<String>,
    /// Runs of each case. The cases take turns
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    repeats: u32,
    /// The rate that peak tries to hold. The other cases with "peak" in their names, overload and curve follow it
    #[arg(long, default_value = "2000k", value_name = "RATE", value_parser = parse_amount)]
    highest_rate: f64,
    /// Multiply rates, sessions and resting orders by this factor. The table marks such runs
    #[arg(long, default_value_t = 1.0, value_name = "FACTOR", value_parser = parse_amount)]
    load_scale: f64,
    /// Shorten longer cases to this duration
    #[arg(long, value_name = "SECONDS", value_parser = parse_amount)]
    seconds_max: Option<f64>,
    /// The seed of the first repeat [default: random]
    #[arg(long)]
    seed: Option<u32>,
    /// Where to create the clusters. It must be on a real disk
    #[arg(long, value_name = "DIRECTORY", default_value_os_t = env::temp_dir())]
    work_directory: PathBuf,
    /// The port of replica 0 [default: a free one]
    #[arg(long)]
    base_port: Option<u16>,
    /// Append each run's line to runs.txt in this directory, and write table.md and the plots of all its lines
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: Option<PathBuf>,
    /// Run nothing, and make the table and the plots from the lines in these files
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["selectors", "dry_run"])]
    merge: Vec<PathBuf>,
    /// Print only the runs' lines: no table and no progress
    #[arg(long, conflicts_with = "merge")]
    quiet: bool,
    /// Print each run's breakdown by stage on standard error, beside that of the fastest floor so far
    #[arg(long, conflicts_with = "merge")]
    stages: bool,
    /// List the runs and their estimated durations, and run nothing
    #[arg(long)]
    dry_run: bool,
    /// Keep the cluster directory of a run that fails
    #[arg(long)]
    keep_failed: bool,
}

/// Runs the command.
pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    if !arguments.merge.is_empty() {
        return write_results(&read_records(&arguments.merge)?, arguments);
    }
    let plans = plan::create_plans(arguments)?;
    let seed = arguments
        .seed
        .unwrap_or_else(kestrel_protocol::crypto::generate_random);
    let minutes = (plans.iter().map(Plan::estimate_duration).sum::<Duration>() * arguments.repeats)
        .as_secs_f64()
        / 60.0;
    if arguments.dry_run {
        plans.iter().for_each(|plan| {
            println!("{:>5} s  {}", plan.estimate_duration().as_secs(), plan.name)
        });
    }
    if !arguments.quiet {
        eprintln!(
            "{} cases x {} repeats from seed {seed}: about {minutes:.1} minutes",
            plans.len(),
            arguments.repeats
        );
    }
    if arguments.dry_run {
        return Ok(());
    }
    let runs_path = arguments
        .output_directory
        .as_ref()
        .map(|directory| directory.join("runs.txt"));
    let mut runs_file = runs_path.as_deref().map(open_for_append).transpose()?;
    let is_interrupted = crate::interrupt::register_signals()?;
    kestrel_transport::raise_descriptor_limit()?;
    let mut invocation = Invocation::new(arguments, is_interrupted.clone());
    let mut records = Vec::new();
    for seed in (u64::from(seed)..).take(arguments.repeats as usize) {
        for plan in &plans {
            let record = invocation.run_plan(plan, seed);
            ensure!(
                !is_interrupted.load(Relaxed),
                "interrupted during {}",
                plan.name
            );
            println!("{record}");
            runs_file
                .as_mut()
                .map(|file| writeln!(file, "{record}"))
                .transpose()
                .context("cannot write runs.txt")?;
            // The table uses the rounded figures, so that a later merge gives the same one.
            records.extend(parse_records(&record.to_string())?);
        }
    }
    let failed_names: Vec<_> = records
        .iter()
        .filter(|outcome| outcome.error.is_some())
        .map(|outcome| outcome.name.clone())
        .collect();
    write_results(
        &runs_path.map_or(Ok(records), |path| read_records(&[path]))?,
        arguments,
    )?;
    ensure!(
        failed_names.is_empty(),
        "these runs failed: {}",
        failed_names.join(", ")
    );
    Ok(())
}

fn open_for_append(path: &Path) -> anyhow::Result<File> {
    let directory_result = path.parent().map_or(Ok(()), fs::create_dir_all);
    let file = directory_result.and_then(|()| File::options().create(true).append(true).open(path));
    file.with_context(|| format!("cannot write {}", path.display()))
}

fn read_records(paths: &[PathBuf]) -> anyhow::Result<Vec<Record>> {
    let mut records = Vec::new();
    for path in paths {
        let read_file = || parse_records(&kestrel_config::read_text(path)?);
        let found = read_file().with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(
            !found.is_empty(),
            "{} holds no line of a run, such as \"healthy p50=1.2 p99=2.5\"",
            path.display()
        );
        records.extend(found);
    }
    Ok(records)
}

fn write_results(records: &[Record], arguments: &Arguments) -> anyhow::Result<()> {
    let groups = table::group_records(records);
    let table = table::format_table(&groups);
    if !arguments.quiet {
        print!("\n{table}");
    }
    let Some(directory) = &arguments.output_directory else {
        return Ok(());
    };
    let write_files = || {
        fs::create_dir_all(directory)?;
        fs::write(directory.join("table.md"), table)?;
        plots::plot_latency_against_rate(&directory.join("latency-against-rate.svg"), &groups)?;
        plots::plot_primary_failure(&directory.join("primary-failure.svg"), &groups)
    };
    write_files().with_context(|| format!("cannot write to {}", directory.display()))
}
