//! Writes a report as JSON, and prints its summary beside that of a floor.

use std::fs::File;
use std::path::PathBuf;

use anyhow::Context;

use super::Report;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct OutputArguments {
    /// Write the report of the timed requests as JSON [default: print it on standard output]
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Print the percentiles and stages of this report of `kestrel-lab floor` beside the measured ones
    #[arg(long, value_name = "REPORT")]
    pub floor: Option<PathBuf>,
}

pub(crate) struct ReportOutput {
    file: Option<File>,
    floor: Option<Report>,
}

impl ReportOutput {
    /// Accesses both files, so that a wrong path fails before the run.
    pub fn open(arguments: &OutputArguments) -> anyhow::Result<Self> {
        let create_file = |path: &PathBuf| {
            File::create(path).with_context(|| format!("cannot create report {}", path.display()))
        };
        let floor = arguments.floor.as_deref().map(Report::read).transpose()?;
        let file = arguments.report.as_ref().map(create_file).transpose()?;
        Ok(Self { file, floor })
    }

    /// Prints the summary on standard error. `is_quiet` omits the stages, unless there is a floor.
    pub fn publish_report(self, report: &Report, is_quiet: bool) -> anyhow::Result<()> {
        eprintln!("{report}");
        if let Some(floor) = &self.floor {
            let p50_ratio = report.latency_us.p50 as f64 / floor.latency_us.p50 as f64;
            let p99_ratio = report.latency_us.p99 as f64 / floor.latency_us.p99 as f64;
            eprintln!("floor:   {}", floor.latency_us);
            eprintln!("ratio:   p50 {p50_ratio:.2}, p99 {p99_ratio:.2}");
        }
        if let Some(stages) = &report.stages
            && (!is_quiet || self.floor.is_some())
        {
            let floor_stages = self.floor.and_then(|floor| floor.stages);
            eprintln!("{}", stages.format_table(floor_stages.as_ref()));
        }

        match self.file {
            Some(file) => report.write_json(file),
            None => report.write_json(std::io::stdout().lock()),
        }
        .context("cannot write the report")
    }
}
