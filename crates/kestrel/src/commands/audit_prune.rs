//! `kestrel audit prune`: removes the archived history that has been exported.

use anyhow::{Context, bail, ensure};
use indicatif::HumanBytes;
use kestrel_protocol::ids::Sequence;

use crate::arguments::DataArguments;
use crate::audit::marker::read_exported_range;
use crate::output::format_count;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    data: DataArguments,
    /// Also remove history that has not been exported; unless another replica keeps it, it is lost
    #[arg(long)]
    discard_unexported: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    const REMEDY: &str = "run `kestrel audit export` with --log or --orders to a file first";
    let replica = arguments.data.load()?;
    let inspection = replica.store.inspect()?;
    let mut through = Sequence(u64::MAX);
    if !arguments.discard_unexported {
        let range = read_exported_range(&replica)?
            .with_context(|| format!("nothing has been exported; {REMEDY}"))?;
        let after_sequence = range.after_sequence;
        let is_covered = after_sequence <= inspection.base_sequence.unwrap_or_default();
        ensure!(
            is_covered,
            "the batches up to {after_sequence} have not been exported; {REMEDY}"
        );
        through = range.last_sequence;
    }
    match replica.store.prune(through)? {
        Some(report) => {
            let (files, size) = (
                format_count(report.removed_file_count as u64, "archive file"),
                HumanBytes(report.removed_bytes),
            );
            print_line!(
                "Removed {files} ({size}). Later exports begin after batch {}.",
                report.base_sequence
            )
        }
        None if inspection.stable_sequence.is_none() => {
            print_line!("Nothing to prune: there is no stable checkpoint yet.")
        }
        None => {
            bail!(
                "nothing was pruned: the stable checkpoint is newer than the last exported batch {through}; {REMEDY}"
            )
        }
    }
}
