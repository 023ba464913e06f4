//! `kestrel audit prune`: removes the archived history that has been exported.

use std::path::PathBuf;

use indicatif::HumanBytes;
use kestrel_audit::{PruneScope, ReplicaRecord};

use super::audit_resources::{ResourceArguments, measure_files};
use crate::arguments::DataArguments;
use crate::output::format_count;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    data: DataArguments,
    /// Verify these signed logs, in any order, and remove what they hold [default: what this replica has exported]
    #[arg(long, value_name = "F", num_args = 1.., conflicts_with = "discard_unexported")]
    log: Vec<PathBuf>,
    /// Also remove history that has not been exported; unless another replica keeps it, it is lost
    #[arg(long)]
    discard_unexported: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let replica = arguments.data.load()?;
    ResourceArguments::default().prepare_process(measure_files(&arguments.log));
    let scope = if arguments.discard_unexported {
        PruneScope::All
    } else if arguments.log.is_empty() {
        PruneScope::Exported
    } else {
        PruneScope::Logs(arguments.log)
    };

    let record = ReplicaRecord::new(&replica.directory, replica.config.cluster, replica.id);
    let Some(report) = record.prune_history(&scope)? else {
        return match scope {
            PruneScope::All => print_line!("Nothing to prune: there is no stable checkpoint yet."),
            _ => print_line!(
                "Nothing to prune: the replica holds no further stable checkpoint within the exports."
            ),
        };
    };
    print_line!(
        "Removed {} ({}). The archive now begins after batch {}.",
        format_count(report.removed_file_count as u64, "archive file"),
        HumanBytes(report.removed_bytes),
        report.base_sequence
    )
}
