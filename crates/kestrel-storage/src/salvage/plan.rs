//! Computes a recovery from the salvage files, without changing the data directory.

use std::collections::BTreeMap;
use std::sync::Arc;

use kestrel_protocol::batch::HistoryPoint;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::{Digest, Signer};
use kestrel_protocol::ids::{ReplicaId, Sequence, Timestamp, View};
use kestrel_protocol::message::consensus::{
    Certificate, Statement, Timeout, TimeoutCertificate, Vote,
};
use kestrel_protocol::signed::{Quorum, Signable, Signed};
use kestrel_protocol::state_machine::{NoEvents, StateMachine};

use super::base::{Base, select_base};
use super::chain::{Chain, TailSelection, is_unused_view_start};
use super::configurations::extend_chain;
use super::fork::RecoveredHistory;
use super::format::{Endorsement, Holders, ItemKey, SALVAGE_SUFFIX, SalvageFile, Trust};
use super::freshness::check_files;
use super::history::{MergedHistory, execute_history};
use super::lineage::{LatestBatch, Lineage};
use super::report::{PossibleLoss, RecoveryAction, SalvageReport};
use crate::disk::Disk;
use crate::error::Result;
use crate::shared::Shared;
use crate::store::Store;

pub struct RecoveryOptions {
    /// The directory with the salvage files. The replica's own data is read afresh, through a temporary file there.
    pub salvage_directory: Arc<dyn Disk>,
    pub key: Arc<dyn Signer>,
    pub now: Timestamp,
    /// When this replica last saw a batch become final, if a file outside its data directory has recorded that.
    pub last_progress_time: Option<Timestamp>,
    /// A replica whose claims count as true, as those of `f + 1` replicas do.
    pub trusted_replica: Option<ReplicaId>,
    /// Lifts the fence even if a quorum of the files claims to need no recovery, and lets the first start go on without
    /// the answers of all peers.
    pub ignores_intact_peers: bool,
}

/// A recovery that has been computed and not applied. The data directory stays locked while it exists.
pub struct RecoveryPlan {
    pub report: SalvageReport,
    pub(super) store: Store,
    pub(super) shared: Arc<Shared>,
    pub(super) options: RecoveryOptions,
    pub(super) files: Vec<SalvageFile>,
    pub(super) base: Base,
    pub(super) lineage: Lineage,
    pub(super) chain: Chain,
    pub(super) timeout_certificate: Option<TimeoutCertificate>,
    /// What this replica signs for [`RecoveryAction::Endorse`].
    pub(super) endorsed_statement: Statement,
    /// The histories after the final one that the files hold without a gap.
    pub(super) reachable_points: Vec<HistoryPoint>,
}

impl Store {
    /// Locks the data directory of this stopped replica, and computes its recovery.
    pub fn plan_recovery<S: StateMachine>(&self, options: RecoveryOptions) -> Result<RecoveryPlan> {
        let shared = Shared::new(self.lock()?);
        let cluster = &*self.cluster;
        let trust = Trust {
            fault_limit: cluster.get_fault_limit(),
            trusted_replica: options.trusted_replica,
        };
        let (mut files, mut file_problems) = self.open_salvage_files(&options, trust)?;

        let latest = LatestBatch::find_in_files(cluster, &files, options.now);
        let (base, mut engine) =
            select_base::<S>(self, &mut files, trust, &latest, Sequence(u64::MAX))?;
        file_problems.extend(base.abandoned_points.iter().map(|HistoryPoint { sequence, .. }| {
            format!("the checkpoint at batch {sequence} is not used, because a later final history does not include it")
        }));
        let base_point = engine.get_point();
        let lineage = Lineage::from_base(cluster, &files, base_point, &latest);
        let mut history = execute_history(cluster, &mut files, &lineage, &mut engine)?;
        history.drop_abandoned_batches(&base.abandoned_points);
        let final_timestamp = engine.get_timestamp();
        let recovered = RecoveredHistory {
            lineage: &lineage,
            abandoned_points: &base.abandoned_points,
            recoveries: &engine.get_configuration().recoveries,
        };
        let fork_sequence = self.find_fork::<S>(&files[0], &recovered)?;

        let mut start = select_start(cluster, &files, &mut history);
        for batch in &start.chain.batches {
            engine.execute(batch, &mut NoEvents);
        }
        let mut selection = TailSelection {
            cluster,
            trust,
            now: options.now,
            highest_view: start.endorsed_statement.view,
            engine: &mut engine,
        };
        selection.extend_chain(&mut start.chain, &mut history);

        let (present, intact) = check_files(
            cluster,
            &files,
            start.chain.tip,
            final_timestamp,
            &options,
            &mut file_problems,
        );
        let mut losses = list_losses(&files, &base, &history, &start.chain);
        let approved_number = engine.get_configuration().number;
        if approved_number < cluster.get_configuration_number() {
            losses.push(PossibleLoss::ConfigurationApproval {
                number: approved_number + 1,
            });
        }
        let report = SalvageReport {
            missing_replicas: cluster
                .iter_replicas()
                .filter(|id| !present.contains(*id))
                .collect(),
            file_problems,
            intact_replicas: intact.to_ids(),
            checkpoint_sequence: base_point.sequence,
            final_sequence: history.final_point.sequence,
            tip: start.chain.tip,
            timestamp: engine.get_timestamp(),
            next_position: engine.get_next_position(),
            losses,
            fork_sequence,
            action: select_action(
                cluster,
                &files[0],
                intact,
                start.lacking_endorsement_count,
                &options,
            ),
        };
        if report.has_lost_final_batches() || intact.get_count() < cluster.get_quorum_size() {
            start.chain.append_recovery_batch(report.timestamp);
        }
        let reachable_points = list_reachable_points(&history);
        Ok(RecoveryPlan {
            report,
            store: self.clone(),
            shared,
            options,
            files,
            base,
            lineage,
            reachable_points,
            chain: start.chain,
            timeout_certificate: start.timeout_certificate,
            endorsed_statement: start.endorsed_statement,
        })
    }

    /// Returns a new export of this replica, then the valid files of the salvage directory, and the others' problems.
    fn open_salvage_files(
        &self,
        options: &RecoveryOptions,
        trust: Trust,
    ) -> Result<(Vec<SalvageFile>, Vec<String>)> {
        let directory = self.with_disk(options.salvage_directory.clone());
        directory.check_io("list", "", directory.disk.list_directory(""))?;
        let mut names = directory.list_names("")?;
        names.retain(|name| name.ends_with(SALVAGE_SUFFIX));
        self.load_configurations()?;
        extend_chain(&directory, &names, trust)?;
        if self.cluster.get_replica_key(self.replica) != Some(options.key.get_public_key()) {
            let detail = format!(
                "the private key does not match replica {} in configuration {}, the latest that any file holds",
                self.replica,
                self.cluster.get_configuration_number()
            );
            return Err(self.report_unusable("", detail));
        }

        let own_name = format!("replica-{}.current", self.replica);
        self.export_files(&directory, &own_name, &[], &*options.key, options.now)?;
        let mut files = vec![SalvageFile::open(&directory, &own_name)?];
        directory.remove_file(&own_name)?;

        let mut problems = Vec::new();
        for name in names {
            match SalvageFile::open(&directory, &name) {
                Ok(file) => files.push(file),
                Err(error) => problems.push(error.to_string()),
            }
        }
        Ok((files, problems))
    }
}

/// The certified part of the recovered history, and the view in which the replica starts.
struct Start {
    chain: Chain,
    timeout_certificate: Option<TimeoutCertificate>,
    endorsed_statement: Statement,
    /// The matching endorsements, if a quorum of them is needed and they are fewer.
    lacking_endorsement_count: Option<usize>,
}

fn select_start(
    cluster: &Cluster,
    files: &[SalvageFile],
    history: &mut MergedHistory<'_>,
) -> Start {
    // Only the latest members can sign, so the recovered replicas start in a view of their configuration.
    let latest_number = cluster.get_configuration_number();
    let timeout_certificate = (files.iter())
        .filter_map(|file| file.summary.timeout_certificate.clone())
        .filter(|certificate| certificate.is_proven(cluster))
        .chain((latest_number > 0).then(|| TimeoutCertificate::from_configuration(latest_number)))
        .max_by_key(|certificate| certificate.body.0);
    let entered_view = timeout_certificate
        .as_ref()
        .map_or(View(0), |certificate| certificate.body.0.next());
    let endorsed_statement = Statement {
        view: history.highest_view.max(entered_view),
        point: history.final_point,
        results_digest: history
            .final_statement
            .map_or(Digest::default(), |statement| statement.results_digest),
    };

    let certified = Chain::select_certified(cluster, history);
    let needs_endorsements = certified.is_none() || entered_view < history.highest_view;
    let endorsements = || files.iter().filter_map(|file| file.summary.endorsement);
    let vote = Vote(endorsed_statement);
    let timeout = Timeout(endorsed_statement.view);
    let certificate: Certificate = collect_signatures(
        cluster,
        vote,
        endorsements().map(|Endorsement { vote, .. }| vote),
    );
    let timeouts = collect_signatures(
        cluster,
        timeout,
        endorsements().map(|Endorsement { timeout, .. }| timeout),
    );
    let endorsement_count = certificate.signatures.len().min(timeouts.signatures.len());

    let chain = certified.or_else(|| Chain::from_certificate(history, &certificate));
    Start {
        chain: chain.expect("a certificate of the final history needs no batch"),
        timeout_certificate: if needs_endorsements {
            Some(timeouts)
        } else {
            timeout_certificate
        },
        endorsed_statement,
        lacking_endorsement_count: Some(endorsement_count)
            .filter(|count| needs_endorsements && *count < cluster.get_quorum_size()),
    }
}

/// Returns the valid signatures of `body` among `messages`. They may be fewer than a quorum.
fn collect_signatures<T: Signable + PartialEq>(
    cluster: &Cluster,
    body: T,
    messages: impl Iterator<Item = Signed<T>>,
) -> Quorum<T> {
    let signatures: BTreeMap<_, _> = messages
        .filter(|message| message.body == body && message.is_valid(cluster))
        .map(|message| (message.signer, message.signature))
        .collect();
    let signatures = signatures
        .into_iter()
        .take(cluster.get_quorum_size())
        .collect();
    Quorum { body, signatures }
}

fn select_action(
    cluster: &Cluster,
    own_file: &SalvageFile,
    intact: Holders,
    lacking_endorsement_count: Option<usize>,
    options: &RecoveryOptions,
) -> RecoveryAction {
    if let Some(endorsement_count) = lacking_endorsement_count {
        RecoveryAction::Endorse { endorsement_count }
    } else if own_file.summary.has_votes {
        RecoveryAction::Import
    } else if intact.get_count() >= cluster.get_quorum_size() && !options.ignores_intact_peers {
        RecoveryAction::ImportFenced
    } else {
        RecoveryAction::LiftFence
    }
}

fn list_reachable_points(history: &MergedHistory<'_>) -> Vec<HistoryPoint> {
    let mut points = vec![history.final_point];
    for (point, held) in &history.batches {
        if points.binary_search(&held.batch.parent).is_ok() {
            points.push(*point);
        }
    }
    points
}

fn list_losses(
    files: &[SalvageFile],
    base: &Base,
    history: &MergedHistory<'_>,
    chain: &Chain,
) -> Vec<PossibleLoss> {
    let final_sequence = history.final_point.sequence;
    let is_lost = |point: &HistoryPoint| point.sequence > final_sequence && !chain.contains(*point);
    let certified_rank = chain.report.certificate.body.0.get_rank();
    let mut losses = Vec::new();

    let proven_points = history
        .unreachable_proofs
        .iter()
        .copied()
        .chain(base.newest_point);
    let lost_final = proven_points
        .filter(is_lost)
        .max()
        .map(|point| point.sequence);
    let mut known_sequence = chain.tip.sequence.max(lost_final.unwrap_or_default());
    if let Some(last) = lost_final {
        let first = find_first_lost_sequence(final_sequence, chain, last);
        losses.push(PossibleLoss::FinalBatches { first, last });
    }

    if let Some((rank, point)) = history.certificates.keys().next_back()
        && *rank > certified_rank
        && is_lost(point)
        && lost_final.is_none_or(|last| point.sequence > last)
    {
        losses.push(PossibleLoss::CertifiedBatches {
            last: point.sequence,
        });
        known_sequence = known_sequence.max(point.sequence);
    }

    let mut archive_ends = BTreeMap::<_, Holders>::new();
    for file in files {
        for entry in &file.entries {
            if let ItemKey::DamagedArchiveEnd { sequence } = entry.get_key()
                && sequence > known_sequence
            {
                archive_ends
                    .entry(sequence)
                    .or_default()
                    .insert(file.replica);
            }
        }
    }
    if let Some((last, holders)) = archive_ends.pop_last() {
        let holders = holders.to_ids();
        losses.push(PossibleLoss::VotedBatches { last, holders });
    }

    let mut later_batches = history
        .batches
        .values()
        .rev()
        .take_while(|held| held.batch.get_sequence() > known_sequence);
    if let Some(held) = later_batches.find(|held| {
        held.intact_holders.get_count() > 0 && !is_unused_view_start(history, &held.batch)
    }) {
        losses.push(PossibleLoss::VotedBatches {
            last: held.batch.get_sequence(),
            holders: held.intact_holders.to_ids(),
        });
    }
    if let Some((sequence, holders)) = base
        .unvouched
        .filter(|(sequence, _)| *sequence > chain.tip.sequence)
    {
        let holders = holders.to_ids();
        losses.push(PossibleLoss::UnvouchedCheckpoint { sequence, holders });
    }
    losses.extend(chain.losses.iter().cloned());
    losses
}

/// Returns the first batch of the lost history through `last` that `chain` certainly lacks.
fn find_first_lost_sequence(final_sequence: Sequence, chain: &Chain, last: Sequence) -> Sequence {
    if chain.tip.sequence < last {
        chain.tip.sequence.next()
    } else {
        final_sequence.next()
    }
}
