//! `kestrel data`: an operator's work on one replica's data directory.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::ensure;
use indicatif::HumanBytes;
use kestrel_config::{ClusterDirectory, write_public_file};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::{ReplicaId, Sequence};

use kestrel_storage::{ArchiveCheck, Inspection, RealDisk, SequenceRange, Store};

use super::data_recover::{RecoverArguments, SalvageArguments, recover_replica, salvage_data};
use crate::arguments::{DataArguments, LocalReplica, create_store};

use crate::output::{Progress, format_count};

const START_REMEDY: &str = "At its next start the replica replaces a damaged configuration or file of checkpoints/, and is \
    fenced if its log is damaged. A damaged file of pinned/ can be removed";
const ARCHIVE_REMEDY: &str = "To repair the archive, stop the replica, run `kestrel data repair` and start it; it fetches \
    the damaged blocks from its peers";
const GAP_REMEDY: &str =
    "A running replica fetches the missing batches, unless its peers have pruned them";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a replica's data directory, once, before the first start of an assembled cluster
    Init(DataArguments),
    /// Describe and check a running or stopped replica's files; fails if any is damaged
    Inspect {
        #[command(flatten)]
        data: DataArguments,
        /// Print the report as JSON
        #[arg(long)]
        json: bool,
        /// Also read every block of the archive, which takes time in proportion to the history
        #[arg(long)]
        archive: bool,
    },
    /// Drop the damaged blocks from a stopped replica's archive; the replica fetches them again after its start
    Repair(DataArguments),
    /// Copy a running or stopped replica's data, without its key
    Backup {
        #[command(flatten)]
        data: DataArguments,
        /// A new or empty directory
        #[arg(long, value_name = "DIRECTORY")]
        to: PathBuf,
    },
    /// Fill a replica's empty data directory from a backup; the replica starts fenced and catches up
    Restore {
        #[command(flatten)]
        data: DataArguments,
        /// The directory that `kestrel data backup` wrote for this replica
        #[arg(long, value_name = "DIRECTORY")]
        from: PathBuf,
    },
    /// Write all that a stopped replica's files still hold, damaged ones included, to a file for the other firms
    Salvage(SalvageArguments),
    /// Rebuild a stopped replica from every firm's salvage file and lift its fence, after more than f logs were lost
    Recover(RecoverArguments),
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Init(data) => {
            let LocalReplica {
                id,
                directory,
                config,
                ..
            } = data.load()?;
            directory.load_replica_key(&config, id)?;
            initialize_data(&directory, &config.cluster, id)?;
            print_line!(
                "Initialized {} for cluster {}.",
                directory.get_data_directory(id).display(),
                config.cluster.id
            )
        }
        Command::Inspect {
            data,
            json,
            archive,
        } => inspect_data(&data.load()?, json, archive),
        Command::Repair(data) => repair_archive(&data.load()?),
        Command::Backup { data, to } => {
            let replica = data.load()?;
            print_notice!("Copying replica {} to {}", replica.id, to.display());
            let problems = replica
                .store
                .back_up(Arc::new(RealDisk::create_private(&to)))?;
            let copy = create_store(replica.config.cluster.clone(), replica.id, &to);
            let check = check_archive(&copy)?;
            ensure!(
                check.problems.is_empty(),
                "the backup is written, but a part of its trade record is unreadable: {}. {ARCHIVE_REMEDY}",
                check.problems.join("; ")
            );
            for gap in check.gaps {
                print_notice!("warning: {}", describe_gap(gap));
            }
            for problem in problems {
                print_notice!("warning: {problem}");
            }
            print_line!(
                "Backed up replica {} to {}. The backup holds no private key.",
                replica.id,
                to.display()
            )
        }
        Command::Restore { data, from } => restore_data(&data.load()?, &from),
        Command::Salvage(arguments) => salvage_data(arguments),
        Command::Recover(arguments) => recover_replica(arguments),
    }
}

/// Writes the genesis record. A file beside the key keeps this from being repeated on a replaced disk, where it would
/// let the replica vote as if it had never promised anything.
pub fn initialize_data(
    directory: &ClusterDirectory,
    cluster: &Arc<Cluster>,
    replica: ReplicaId,
) -> anyhow::Result<()> {
    let marker_path = directory.get_replica_directory(replica).join("initialized");
    let marker = format!("{}\n", cluster.id);
    ensure!(
        !marker_path.exists(),
        "replica {replica} was already initialized, as {} records. After a lost disk, just start it: it rejoins by itself",
        marker_path.display()
    );
    create_store(
        cluster.clone(),
        replica,
        directory.get_data_directory(replica),
    )
    .initialize()?;
    Ok(write_public_file(&marker_path, &marker)?)
}

fn repair_archive(replica: &LocalReplica) -> anyhow::Result<()> {
    print_notice!("Checking the archive of replica {}", replica.id);
    let damaged_paths = replica.store.repair_archive()?;
    for path in &damaged_paths {
        print_line!("Copied the intact blocks of {path}, and moved it aside.")?;
    }
    print_line!(
        "Repaired {}.",
        format_count(damaged_paths.len() as u64, "file")
    )
}

fn restore_data(replica: &LocalReplica, backup_directory: &Path) -> anyhow::Result<()> {
    print_notice!(
        "Copying {} to replica {}",
        backup_directory.display(),
        replica.id
    );
    replica
        .store
        .restore(Arc::new(RealDisk::new(backup_directory)))?;
    print_line!(
        "Restored replica {}. It starts fenced, and votes again once it has caught up.",
        replica.id
    )
}

fn inspect_data(replica: &LocalReplica, is_json: bool, reads_archive: bool) -> anyhow::Result<()> {
    let mut inspection = replica.store.inspect()?;
    let mut remedies = Vec::from_iter((!inspection.problems.is_empty()).then_some(START_REMEDY));
    if reads_archive {
        let ArchiveCheck { problems, gaps } = check_archive(&replica.store)?;
        remedies.extend((!problems.is_empty()).then_some(ARCHIVE_REMEDY));
        remedies.extend((!gaps.is_empty()).then_some(GAP_REMEDY));
        inspection.problems.extend(problems);
        inspection
            .problems
            .extend(gaps.into_iter().map(describe_gap));
    }
    let printed = print_line!(
        "{}",
        if is_json {
            serde_json::to_string(&inspection)?
        } else {
            format_inspection(&inspection)
        }
    );
    let problems = format_count(inspection.problems.len() as u64, "problem");
    ensure!(
        inspection.problems.is_empty(),
        "found {problems}. {}",
        remedies.join(". ")
    );
    printed
}

fn describe_gap(gap: SequenceRange) -> String {
    format!("the archive lacks batches {} to {}", gap.first, gap.last)
}

fn check_archive(store: &Store) -> anyhow::Result<ArchiveCheck> {
    let mut progress = None;
    Ok(store.check_archive(|checked_count, file_count| {
        let create_progress = || Progress::new("checking the archive", file_count as u64);
        progress
            .get_or_insert_with(create_progress)
            .update(checked_count as u64, 0);
    })?)
}

fn format_inspection(inspection: &Inspection) -> String {
    let join = |items: Vec<String>| {
        if items.is_empty() {
            "none".to_owned()
        } else {
            items.join(", ")
        }
    };
    let join_sequences =
        |sequences: &[Sequence]| join(sequences.iter().map(Sequence::to_string).collect());
    let ranges = inspection
        .archived_ranges
        .iter()
        .map(|range| format!("{} to {}", range.first, range.last));
    let [log, checkpoints, archive] = [
        inspection.log_bytes,
        inspection.checkpoint_bytes,
        inspection.archive_bytes,
    ]
    .map(HumanBytes);
    let lines = [
        ("replica", inspection.replica.to_string()),
        (
            "fenced",
            if inspection.is_fenced { "yes" } else { "no" }.to_owned(),
        ),
        ("view", inspection.view.to_string()),
        ("voted through", inspection.voted_sequence.to_string()),
        (
            "certified through",
            inspection.certified_sequence.to_string(),
        ),
        (
            "checkpoints",
            join_sequences(&inspection.checkpoint_sequences),
        ),
        (
            "stable checkpoint",
            join_sequences(inspection.stable_sequence.as_slice()),
        ),
        (
            "pruned through",
            join_sequences(inspection.base_sequence.as_slice()),
        ),
        ("archived batches", join(ranges.collect())),
        ("equivocations", inspection.evidence_count.to_string()),
        (
            "size",
            format!("log {log}, checkpoints {checkpoints}, archive {archive}"),
        ),
        ("moved aside", join(inspection.moved_files.clone())),
        ("problems", join(inspection.problems.clone())),
    ];
    lines
        .map(|(name, value)| format!("{name:<19}{value}"))
        .join("\n")
}
