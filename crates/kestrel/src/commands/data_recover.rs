//! `kestrel data salvage` and `kestrel data recover`: the way out of more than `f` lost or damaged logs.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, bail, ensure};
use kestrel_audit::format_time;
use kestrel_book::Book;
use kestrel_protocol::crypto::SecretKey;
use kestrel_protocol::ids::{ReplicaId, Sequence, Timestamp};
use kestrel_protocol::status::ReplicaState;
use kestrel_storage::{
    Disk, RealDisk, RecoveryAction, RecoveryOptions, RecoveryPlan, SalvageReport,
};

use crate::arguments::{DataArguments, LocalReplica};
use crate::cluster_status::{ClusterStatus, STATUS_TIMEOUT};
use crate::output::{escape_control_characters, format_count};

/// What `data recover` cannot guarantee.
const RECOVERY_WARNING: &str = "\
A replica whose fence is lifted may contradict votes that it has lost. Kestrel then cannot guarantee that:
  - a completed request survives, if no disk that took part holds it intact;
  - the positions and results of lost requests stay as clients saw them, or that their retries execute only once;
  - receipts and exports of lost requests agree with the history that follows.
Afterwards, every firm must reconcile its own records against `kestrel audit export`, and repeat any lost revocation or
suspension.";
const SALVAGE_ADVICE: &str = "stop all replicas, let every firm run `kestrel data salvage`, and pass their files with --salvage";

#[derive(clap::Args)]
pub struct SalvageArguments {
    #[command(flatten)]
    data: DataArguments,
    /// The directory that receives replica-N.salvage
    #[arg(long, value_name = "DIRECTORY")]
    to: PathBuf,
    /// Also read this backup, or this copy of the replica's data directory; may be repeated
    #[arg(long, value_name = "DIRECTORY")]
    backup: Vec<PathBuf>,
}

#[derive(clap::Args)]
#[command(after_help = RECOVERY_WARNING)]
pub struct RecoverArguments {
    #[command(flatten)]
    data: DataArguments,
    /// The directory with every firm's salvage file; without it, over f running peers must have kept their logs
    #[arg(long, value_name = "DIRECTORY")]
    salvage: Option<PathBuf>,
    /// Confirm the warning below; without it, the command only checks and explains
    #[arg(long)]
    accept_data_loss: bool,
    /// Proceed although a peer's file or answer is missing, or claims that no recovery is needed
    #[arg(long)]
    ignore_peers: bool,
    /// Believe this replica where the salvage files disagree and no quorum's signatures decide
    #[arg(long, value_name = "N", requires = "salvage")]
    trust: Option<u16>,
}

pub fn read_clock() -> Timestamp {
    Timestamp(
        SystemTime::UNIX_EPOCH
            .elapsed()
            .unwrap_or_default()
            .as_micros() as u64,
    )
}

/// A new member that has lost its disk may know no configuration with its key. The recovery learns those from the
/// salvage files, and then checks the signature of each file.
fn load_unchecked_key(replica: &LocalReplica) -> anyhow::Result<SecretKey> {
    let path = replica.directory.get_replica_key_path(replica.id);
    Ok(kestrel_config::load_key_file(&path)?)
}

pub fn salvage_data(arguments: SalvageArguments) -> anyhow::Result<()> {
    let replica = arguments.data.load()?;
    let key = load_unchecked_key(&replica)?;
    let open_disk = |path: &PathBuf| Arc::new(RealDisk::create_private(path)) as Arc<dyn Disk>;
    let backups: Vec<_> = arguments.backup.iter().map(open_disk).collect();

    print_notice!("Reading the files of replica {}", replica.id);
    let path =
        replica
            .store
            .write_salvage_file(open_disk(&arguments.to), &backups, &key, read_clock())?;
    print_line!(
        "Wrote {path}. Send it to every other firm. It holds all firms' orders, and no private key."
    )
}

pub fn recover_replica(arguments: RecoverArguments) -> anyhow::Result<()> {
    let replica = arguments.data.load()?;
    let id = replica.id;
    let status = ClusterStatus::query_replicas(&replica.config, STATUS_TIMEOUT);
    ensure!(
        status.replicas[id.to_index()].is_err(),
        "replica {id} is running; stop it first"
    );

    match &arguments.salvage {
        Some(directory) => recover_from_files(&replica, &status, directory, &arguments),
        None => recover_from_peers(&replica, &status, &arguments),
    }
}

fn confirm_recovery(arguments: &RecoverArguments) -> anyhow::Result<()> {
    print_notice!("{RECOVERY_WARNING}");
    ensure!(
        arguments.accept_data_loss,
        "nothing was changed; repeat the command with --accept-data-loss"
    );
    Ok(())
}

fn recover_from_files(
    replica: &LocalReplica,
    status: &ClusterStatus,
    directory: &Path,
    arguments: &RecoverArguments,
) -> anyhow::Result<()> {
    ensure!(
        arguments.ignore_peers || !status.has_quorum(),
        "refused (--ignore-peers overrides this): {}; start the replica, and it rejoins safely",
        status.describe_quorum()
    );
    let trusted_replica = arguments.trust.map(ReplicaId);
    if let Some(trusted) = trusted_replica {
        replica.config.get_member(trusted)?;
    }

    print_notice!("Reading the salvage files in {}", directory.display());
    let plan = replica.store.plan_recovery::<Book>(RecoveryOptions {
        salvage_directory: Arc::new(RealDisk::create_private(directory)),
        key: Arc::new(load_unchecked_key(replica)?),
        now: read_clock(),
        last_progress_time: kestrel_replica::read_progress_time(&replica.directory, replica.id),
        trusted_replica,
        ignores_intact_peers: arguments.ignore_peers,
    })?;
    plan.write_confirmation()?;
    let report = &plan.report;
    print_line!(
        "{}",
        format_report(report, replica.config.cluster.get_fault_limit())
    )?;
    ensure!(
        arguments.ignore_peers || report.missing_replicas.is_empty(),
        "refused (--ignore-peers overrides this): {} holds no valid, current salvage file of replica {}, whose disk may \
         hold later history",
        directory.display(),
        join_ids(&report.missing_replicas)
    );
    confirm_recovery(arguments)?;
    apply_plan(replica, plan, directory)
}

fn apply_plan(replica: &LocalReplica, plan: RecoveryPlan, directory: &Path) -> anyhow::Result<()> {
    let id = replica.id;
    let outcome = match plan.report.action {
        RecoveryAction::Import => "It has kept its votes",
        RecoveryAction::ImportFenced => "It stays fenced, and rejoins by itself",
        RecoveryAction::LiftFence => "Its fence is lifted",
        RecoveryAction::Endorse { endorsement_count } => {
            let path = directory.join(plan.get_endorsement_name());
            plan.apply()?;
            bail!(
                "replica {id} is not recovered yet: no file holds a certificate of this history, so {} firms must \
                 endorse it, and {endorsement_count} had. Send {} to every other firm, add theirs to that directory, \
                 and repeat the command",
                replica.config.cluster.get_quorum_size(),
                path.display()
            );
        }
    };

    discard_lost_events(replica, &plan)?;
    plan.apply()?;
    print_line!(
        "Recovered replica {id}. {outcome}. Start it once every firm has recovered its own."
    )
}

/// Moves the event streams aside if they hold batches that the recovered history replaces.
fn discard_lost_events(replica: &LocalReplica, plan: &RecoveryPlan) -> anyhow::Result<()> {
    let data_directory = replica.directory.get_data_directory(replica.id);
    let disk = Arc::new(RealDisk::new(&data_directory));
    let recorded_sequence = kestrel_stream::read_last_sequence(disk, &replica.config.cluster);
    if recorded_sequence <= plan.report.get_certain_sequence() {
        return Ok(());
    }

    let source = data_directory.join(kestrel_stream::DIRECTORY);
    let mut targets = (1..).map(|index| source.with_extension(format!("abandoned-{index}")));
    let target = targets
        .find(|path| !path.exists())
        .expect("a directory has finitely many names");
    fs::rename(&source, &target)
        .and_then(|()| File::open(&data_directory)?.sync_all())
        .with_context(|| format!("cannot move {} aside", source.display()))?;
    print_line!(
        "Moved the event streams to {}, because they reach the lost batch {recorded_sequence}.",
        target.display()
    )
}

fn join_ids(ids: &[ReplicaId]) -> String {
    let ids: Vec<_> = ids.iter().map(ReplicaId::to_string).collect();
    if ids.is_empty() {
        "none".to_owned()
    } else {
        ids.join(", ")
    }
}

fn format_report(report: &SalvageReport, fault_limit: usize) -> String {
    let tip = report.tip;
    let mut lines = vec![
        ("missing files", join_ids(&report.missing_replicas)),
        ("intact logs", join_ids(&report.intact_replicas)),
        ("from checkpoint", report.checkpoint_sequence.to_string()),
        ("final through", report.final_sequence.to_string()),
        (
            "recovered through",
            format!(
                "batch {} at {}",
                tip.sequence,
                format_time(report.timestamp)
            ),
        ),
        ("next position", report.next_position.to_string()),
        ("history digest", tip.digest.to_string()),
    ];
    for problem in &report.file_problems {
        lines.push(("file problem", escape_control_characters(problem)));
    }
    if let Some(sequence) = report.fork_sequence {
        let text =
            format!("hold an abandoned history; those after batch {sequence} are moved aside");
        lines.push(("own files", text));
    }
    lines.extend(report.losses.iter().map(|loss| ("loss", loss.to_string())));
    if report.losses.is_empty() {
        lines.push(("loss", "none that a file shows".to_owned()));
    }
    if report.intact_replicas.len() <= 2 * fault_limit {
        let text = format!(
            "any request after batch {} of which no file holds a trace",
            tip.sequence
        );
        lines.push(("may also be lost", text));
    }

    let lines: Vec<_> = lines
        .iter()
        .map(|(name, value)| format!("{name:<19}{value}"))
        .collect();
    lines.join("\n")
}

/// Lifts the fence of a replica that has followed the running peers. Over `f` of them hold their logs, so one of those
/// holds each certificate that completed a request, and all hold each batch that completed on the fast path.
fn recover_from_peers(
    replica: &LocalReplica,
    status: &ClusterStatus,
    arguments: &RecoverArguments,
) -> anyhow::Result<()> {
    let id = replica.id;
    let inspection = replica.store.inspect().with_context(|| {
        format!("start the replica once, so that it follows the log; or {SALVAGE_ADVICE}")
    })?;
    ensure!(
        inspection.is_fenced,
        "replica {id} is not fenced, so there is no fence to lift. If no replica holds the state, {SALVAGE_ADVICE}"
    );

    let peers = status.replicas.iter().flatten();
    let unfenced_count = peers
        .filter(|peer| peer.state != ReplicaState::Fenced)
        .count();
    ensure!(
        unfenced_count > replica.config.cluster.get_fault_limit(),
        "refused: only {} running and not fenced, so completed requests may remain only in damaged files; \
         {SALVAGE_ADVICE}",
        format_count(unfenced_count as u64, "peer")
    );
    if !arguments.ignore_peers {
        check_peers(status, unfenced_count, inspection.certified_sequence)
            .context("refused (--ignore-peers overrides this)")?;
    }

    print_notice!(
        "Replica {id} holds certified history through batch {}.",
        inspection.certified_sequence
    );
    confirm_recovery(arguments)?;
    replica.store.lift_fence()?;
    print_line!("Lifted the fence of replica {id}. Start it again.")
}

/// Fails unless the peers show that recovery is needed, and that they hold no certificate past `certified_sequence`.
fn check_peers(
    status: &ClusterStatus,
    unfenced_count: usize,
    certified_sequence: Sequence,
) -> anyhow::Result<()> {
    ensure!(
        unfenced_count < status.quorum_size,
        "{unfenced_count} peers are not fenced; start the replica, and it rejoins safely"
    );
    let peers: Vec<_> = status.replicas.iter().flatten().collect();
    let silent_count = status.replicas.len() - 1 - peers.len();
    ensure!(
        silent_count == 0,
        "{} did not answer and may hold later history; start every other replica",
        format_count(silent_count as u64, "peer")
    );
    for peer in peers {
        ensure!(
            peer.certified_sequence <= certified_sequence,
            "replica {} holds batch {} and this one only {certified_sequence}; run this one until it has caught up, or \
             {SALVAGE_ADVICE}",
            peer.id,
            peer.certified_sequence
        );
    }
    Ok(())
}
