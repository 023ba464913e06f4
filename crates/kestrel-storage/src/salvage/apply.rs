//! Writes a [`RecoveryPlan`] to the data directory.
//!
//! The votes change last, in one log frame. A crash before it leaves a replica that is fenced or has its old votes, and
//! the recovery can be repeated. No file is removed.

use std::sync::Arc;

use kestrel_protocol::checkpoint::StableCheckpoint;
use kestrel_protocol::ids::{ReplicaId, Sequence};
use kestrel_protocol::message::consensus::{Timeout, Vote};
use kestrel_protocol::record::{DurableState, Record};
use kestrel_protocol::signed::Signed;

use super::base::assemble_snapshot;
use super::export::{CHECKPOINT_DIRECTORIES, is_archive_file};
use super::format::{Endorsement, ItemKey, SALVAGE_SUFFIX, SalvageWriter, Summary};
use super::history::merge_history;
use super::plan::RecoveryPlan;
use super::report::RecoveryAction;
use super::{ABANDONED_SUFFIX, parse_leading_number};
use crate::archive::base::BaseWriter;
use crate::archive::file::{SequenceRange, trim_run};
use crate::archive::index::ArchiveIndex;
use crate::archive::writer::{Archive, Source};
use crate::checkpoint::file::{Checkpoint, format_checkpoint_path};
use crate::checkpoint::writer::{CheckpointWriter, Snapshot};
use crate::error::Result;
use crate::recovery::{Recovery, Waiver};
use crate::store::{ARCHIVE_DIRECTORY, CHECKPOINT_DIRECTORY, DAMAGED_INFIX, LOG_DIRECTORY, Store};

const ABANDONMENT_REASON: &str = "a recovery has abandoned final batches";

impl RecoveryPlan {
    /// Returns the name of the file that [`RecoveryAction::Endorse`] writes to the salvage directory.
    pub fn get_endorsement_name(&self) -> String {
        format!("endorsement-{}{SALVAGE_SUFFIX}", self.store.replica)
    }

    /// Carries out `self.report.action`.
    pub fn apply(mut self) -> Result<()> {
        if let RecoveryAction::Endorse { .. } = self.report.action {
            return self.write_endorsement();
        }
        let store = self.store.clone();
        let mut recovery = Recovery::begin(&store, self.shared.clone())?;
        store.seal_open_archive_files(Sequence(u64::MAX))?;
        let abandons_history = self.abandons_history()?;
        if abandons_history {
            recovery.set_fence(ABANDONMENT_REASON)?;
        }

        let mut kept_sequence = self.report.final_sequence;
        if let Some(sequence) = self.report.fork_sequence {
            store.write_fork(sequence)?;
            kept_sequence = kept_sequence.min(sequence);
        }

        store.move_aside_files_after(kept_sequence)?;
        self.import_runs()?;
        self.import_checkpoint()?;
        self.import_archive_base()?;

        let mut log = if abandons_history {
            recovery.replace_log(ABANDONMENT_REASON)?.log
        } else {
            recovery.recover_log()?.log
        };
        let state = self.compute_state(log.get_state());
        for batch in &self.chain.batches {
            log.append_uncounted(&Record::Batch(Arc::clone(batch)));
        }
        log.append_uncounted(&Record::State(Box::new(state)));
        log.sync()?;

        if abandons_history {
            store.mark_moved_files_abandoned()?;
            store.remove_fork()?;
        }
        let is_fenced = match self.report.action {
            RecoveryAction::LiftFence => false,
            // The log may have been damaged since the plan was computed.
            RecoveryAction::Import => log.get_state().is_fenced && !abandons_history,
            _ => true,
        };
        if !is_fenced {
            store.write_waiver(&Waiver {
                view: log.get_state().get_view(),
                awaited_peers: self.list_awaited_peers(),
            })?;
        }
        log.append_uncounted(&Record::Fenced(is_fenced));
        log.mark_synced()
    }

    /// No file can prove that its replica has not run since it was written, so the first start asks those replicas.
    fn list_awaited_peers(&self) -> Vec<ReplicaId> {
        let is_awaited = |id: &ReplicaId| {
            !self.options.ignores_intact_peers
                && *id != self.store.replica
                && !self.report.missing_replicas.contains(id)
        };
        let ids = self.store.cluster.iter_replicas();
        ids.filter(is_awaited).collect()
    }

    /// Returns whether some replica may have executed batches as final that the recovered history lacks.
    fn abandons_history(&self) -> Result<bool> {
        let archived_sequence = self
            .store
            .list_sealed_ranges()?
            .iter()
            .map(|range| range.last)
            .max();
        let checkpoint_sequence = self.store.list_checkpoints(CHECKPOINT_DIRECTORY)?.pop();
        Ok(self.report.has_lost_final_batches()
            || self.report.fork_sequence.is_some()
            || archived_sequence.max(checkpoint_sequence) > Some(self.report.tip.sequence))
    }

    fn write_endorsement(&self) -> Result<()> {
        let Store { cluster, .. } = &self.store;
        let key = &*self.options.key;
        let endorsement = Endorsement {
            vote: Signed::sign(
                Vote(self.endorsed_statement),
                cluster,
                self.store.replica,
                key,
            ),
            timeout: Signed::sign(
                Timeout(self.endorsed_statement.view),
                cluster,
                self.store.replica,
                key,
            ),
        };
        let summary = Summary {
            created_at: self.options.now,
            endorsement: Some(endorsement),
            ..Summary::default()
        };

        let directory = self.store.with_disk(self.options.salvage_directory.clone());
        SalvageWriter::create(&directory, &self.get_endorsement_name())?.finish(&summary, key)
    }

    /// Adds to the archive the final runs that it lacks or holds damaged.
    fn import_runs(&mut self) -> Result<()> {
        let store = &self.store;
        let entries = self.files.iter().flat_map(|file| &file.entries);
        let first_sequences = entries.filter_map(|entry| match entry.get_key() {
            ItemKey::History { first_sequence } => Some(first_sequence),
            _ => None,
        });
        store.split_damaged_archive_files(
            first_sequences.fold(self.report.checkpoint_sequence, Sequence::min),
        )?;

        let index = ArchiveIndex::load_sealed(store)?;
        let held_ranges = index.merge_ranges([]);
        let peers_base = self.find_base_of_peers(&held_ranges);
        let pruned_sequence = (index.base.or(peers_base))
            .unwrap_or_default()
            .min(self.report.checkpoint_sequence);
        let checkpoint = self.base.checkpoint.as_ref();
        let base_point = checkpoint.map_or(store.cluster.get_genesis_point(), |checkpoint| {
            checkpoint.manifest.point
        });

        let mut archive = Archive::open(store, base_point.sequence, Sequence(u64::MAX))?;
        let history = merge_history(
            &store.cluster,
            &mut self.files,
            base_point,
            &self.lineage,
            |run| {
                let range = SequenceRange::from_run(&run);
                let is_held = held_ranges
                    .iter()
                    .any(|held| held.contains(range.first) && held.contains(range.last));
                if is_held || range.last <= pruned_sequence {
                    return Ok(());
                }
                archive.append_run(Source::Backfill, &trim_run(run, pruned_sequence.next()))
            },
        )?;
        archive.seal_file(Source::Backfill)?;

        if history.final_point.sequence != self.report.final_sequence {
            let directory = store.with_disk(self.options.salvage_directory.clone());
            return Err(directory.report_unusable(
                "",
                "a salvage file has changed or is unreadable; repeat the recovery",
            ));
        }
        Ok(())
    }

    /// Returns the lowest checkpoint to which a firm has pruned, unless this replica's own record begins earlier. Old log
    /// segments hold batches before it, but without a state they would only keep that checkpoint from becoming the base.
    fn find_base_of_peers(&self, held_ranges: &[SequenceRange]) -> Option<Sequence> {
        let mut bases = Vec::new();
        for file in &self.files {
            for entry in &file.entries {
                match entry.get_key() {
                    ItemKey::ArchiveBase { sequence } => bases.push(sequence),
                    ItemKey::History { first_sequence }
                        if first_sequence <= Sequence(1) && file.replica == self.store.replica =>
                    {
                        return None;
                    }
                    _ => {}
                }
            }
        }
        let lowest = bases.into_iter().min();
        lowest.filter(|base| held_ranges.iter().all(|held| held.first > *base))
    }

    /// Stores the checkpoint to which this replica's backup was pruned, if the archive lacks its first batch.
    fn import_archive_base(&mut self) -> Result<()> {
        let store = &self.store;
        let index = ArchiveIndex::load_sealed(store)?;
        let first_sequence = index.get_first_sequence();
        if index.find_entry(first_sequence).is_some() {
            return Ok(());
        }

        let mut bases = Vec::new();
        for file in self
            .files
            .iter()
            .filter(|file| file.replica == store.replica)
        {
            for manifest in &file.summary.manifests {
                let sequence = manifest.point.sequence;
                let mut proofs = file.summary.checkpoint_proofs.iter();
                if (first_sequence..=self.report.checkpoint_sequence).contains(&sequence)
                    && !file
                        .find_entries(ItemKey::ArchiveBase { sequence })
                        .is_empty()
                    && self.lineage.compare_point(manifest.point) == Some(true)
                    && let Some(proof) = proofs.find(|proof| proof.body == manifest.to_vote())
                {
                    bases.push(StableCheckpoint {
                        manifest: manifest.clone(),
                        proof: proof.clone(),
                    });
                }
            }
        }
        bases.sort_by_key(|base| base.manifest.point);
        for base in bases {
            if let Some(snapshot) =
                assemble_snapshot(&store.cluster, &mut self.files, &base.manifest)
            {
                let mut writer = BaseWriter::create(store, ARCHIVE_DIRECTORY, Arc::new(base))?;
                for chunk in snapshot.chunks(store.cluster.get_limits().checkpoint_chunk_bytes) {
                    writer.append_chunk(chunk)?;
                }
                return writer.finish_file(store);
            }
        }
        Ok(())
    }

    /// Stores the base, unless the replica holds it intact.
    fn import_checkpoint(&mut self) -> Result<()> {
        let Some(Checkpoint { manifest, snapshot }) = self.base.checkpoint.take() else {
            return Ok(());
        };
        let store = &self.store;
        let point = manifest.point;
        let stable =
            (self.base.proof.take()).map(|proof| Arc::new(StableCheckpoint { manifest, proof }));
        let mut writer = CheckpointWriter::new(store);

        match store.read_checkpoint(CHECKPOINT_DIRECTORY, point.sequence) {
            Ok(_) => return stable.map_or(Ok(()), |stable| writer.mark_stable(&stable)),
            Err(error) if error.is_damage() => {
                store.move_aside(&format_checkpoint_path(
                    CHECKPOINT_DIRECTORY,
                    point.sequence,
                ))?;
            }
            Err(error) if error.is_not_found() => {}
            Err(error) => return Err(error),
        }
        writer.push_snapshot(Snapshot {
            point,
            bytes: snapshot,
            stable,
        });
        while writer.write_slice(|_| false)?.is_none() {}
        Ok(())
    }

    /// Returns the state that replaces `own`. It keeps the fence of `own`.
    fn compute_state(&self, own: &DurableState) -> DurableState {
        let timeout_certificates = own
            .timeout_certificate
            .iter()
            .chain(&self.timeout_certificate);
        let mut state = DurableState {
            timeout_certificate: timeout_certificates
                .max_by_key(|certificate| certificate.body.0)
                .cloned(),
            ..own.clone()
        };

        // Votes that the replica still holds may have completed a request. Only a later view's certificate overrides them.
        let has_other_votes = !own.is_fenced
            && own.get_certified().view >= self.chain.report.certificate.body.0.view
            && own.tip.sequence > self.report.final_sequence
            && self.reachable_points.contains(&own.tip)
            && !self.chain.contains(own.tip);
        if !has_other_votes {
            state.report = self.chain.report.clone();
            state.tip = self.chain.tip;
        }
        state
    }
}

impl Store {
    /// Moves aside the checkpoints, their proofs and the archived runs after `sequence`.
    fn move_aside_files_after(&self, sequence: Sequence) -> Result<()> {
        for range in self.list_sealed_ranges()? {
            if range.last > sequence {
                self.split_archive_file(&range.format_sealed_path(), sequence)?;
            }
        }
        for directory in CHECKPOINT_DIRECTORIES {
            for name in self.list_names(directory)? {
                let is_later =
                    parse_leading_number(&name).is_some_and(|number| number > sequence.0);
                if is_later && !is_archive_file(directory, &name) && !name.contains(DAMAGED_INFIX) {
                    self.move_aside(&format!("{directory}/{name}"))?;
                }
            }
        }
        Ok(())
    }

    fn mark_moved_files_abandoned(&self) -> Result<()> {
        for directory in CHECKPOINT_DIRECTORIES.into_iter().chain([LOG_DIRECTORY]) {
            for name in self.list_names(directory)? {
                if name.contains(DAMAGED_INFIX) && !name.ends_with(ABANDONED_SUFFIX) {
                    let path = format!("{directory}/{name}");
                    self.rename_durably(&path, &format!("{path}{ABANDONED_SUFFIX}"))?;
                }
            }
        }
        Ok(())
    }
}
