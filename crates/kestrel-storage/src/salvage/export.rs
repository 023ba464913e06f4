//! Writes a replica's salvage file from its data directory and its backups, without changing them.

use std::collections::BTreeMap;
use std::sync::Arc;

use kestrel_protocol::batch::Batch;
use kestrel_protocol::checkpoint::{CheckpointProof, Manifest};
use kestrel_protocol::crypto::Signer;
use kestrel_protocol::ids::{Sequence, Timestamp};
use kestrel_protocol::message::consensus::{Certificate, CommitProof};

use super::carve::Findings;
use super::format::{
    HistoryItem, ITEM_BYTES_TARGET, ItemKey, SALVAGE_SUFFIX, SalvageWriter, Summary,
};
use super::fragments::write_fragments;
use super::{ABANDONED_SUFFIX, parse_leading_number};
use crate::archive::file::SequenceRange;
use crate::archive::index::ArchiveIndex;
use crate::checkpoint::file::{CHECKPOINT_EXTENSION, PROOF_EXTENSION};
use crate::container::Stored;
use crate::disk::Disk;
use crate::error::Result;
use crate::prune::PIN_DIRECTORY;
use crate::store::{
    ARCHIVE_DIRECTORY, CHECKPOINT_DIRECTORY, DAMAGED_INFIX, DIRECTORIES, LOG_DIRECTORY, Store,
};

/// The directories that can hold checkpoints and their proofs.
pub(super) const CHECKPOINT_DIRECTORIES: [&str; 3] =
    [CHECKPOINT_DIRECTORY, ARCHIVE_DIRECTORY, PIN_DIRECTORY];
/// Upper bound of an encoded certificate or commit proof, per signature.
const QUORUM_BYTES_PER_SIGNATURE: usize = 100;

/// Returns whether the file `name` in `directory`, one of [`CHECKPOINT_DIRECTORIES`], holds archived runs.
pub(super) fn is_archive_file(directory: &str, name: &str) -> bool {
    directory == ARCHIVE_DIRECTORY
        && !name.contains(CHECKPOINT_EXTENSION)
        && !name.contains(PROOF_EXTENSION)
}

struct Export<'a> {
    writer: SalvageWriter<'a>,
    summary: Summary,
    /// An intact stable checkpoint of this export. No other replica needs a state or an archive file before it.
    stable_sequence: Sequence,
    /// The first batch up to there that the own archive lacks, if there is a backup that may hold it.
    first_missing_sequence: Option<Sequence>,
}

impl Store {
    /// Writes what this stopped replica and its `backups` hold to a file in the directory `target`, and returns the
    /// file's path. It includes the readable parts of damaged and moved files.
    pub fn write_salvage_file(
        &self,
        target: Arc<dyn Disk>,
        backups: &[Arc<dyn Disk>],
        key: &dyn Signer,
        now: Timestamp,
    ) -> Result<String> {
        let _lock = self.lock()?;
        let target = self.with_disk(target);
        // Locking creates the directory.
        drop(target.lock()?);

        let name = format!("replica-{}{SALVAGE_SUFFIX}", self.replica);
        let backups: Vec<_> = backups
            .iter()
            .map(|disk| self.with_disk(disk.clone()))
            .collect();
        self.export_files(&target, &name, &backups, key, now)?;
        Ok(target.disk.describe_path(&name))
    }

    /// Writes the salvage file `name` in `target`. The caller holds the lock of this store.
    pub(super) fn export_files(
        &self,
        target: &Self,
        name: &str,
        backups: &[Self],
        key: &dyn Signer,
        now: Timestamp,
    ) -> Result<()> {
        self.check_file_headers()?;
        self.load_configurations()?;
        let mut stable_sequence = self.find_intact_stable_sequence()?;
        for backup in backups {
            let names = backup.check_io("list", "", backup.disk.list_directory(""))?;
            if !names
                .iter()
                .any(|name| DIRECTORIES.contains(&name.as_str()))
            {
                return Err(backup.report_unusable("", "it is not a backup or a data directory"));
            }
            backup.check_file_headers()?;
            backup.load_configurations()?;
            stable_sequence = stable_sequence.max(backup.find_intact_stable_sequence()?);
        }
        let summary = Summary {
            created_at: now,
            has_votes: self.has_votes()?,
            configurations: self.cluster.iter_configurations_after(0).collect(),
            ..Summary::default()
        };

        let gaps = ArchiveIndex::load_sealed(self)?.find_gaps([], stable_sequence);
        let mut export = Export {
            writer: SalvageWriter::create(target, name)?,
            summary,
            stable_sequence,
            first_missing_sequence: gaps
                .first()
                .map(|gap| gap.first)
                .filter(|_| !backups.is_empty()),
        };
        for source in std::iter::once(self).chain(backups) {
            export.add_directory(source)?;
        }
        export.writer.finish(&export.summary, key)
    }

    /// Returns whether the next start would be unfenced.
    fn has_votes(&self) -> Result<bool> {
        match self
            .verify_log()
            .and_then(|summary| self.read_state(&summary))
        {
            Ok(state) => Ok(!state.is_fenced && !self.has_fence_marker()?),
            Err(error) if error.is_damage() => Ok(false),
            Err(error) => Err(error),
        }
    }

    fn find_intact_stable_sequence(&self) -> Result<Sequence> {
        let Some(sequence) = self.find_stable_sequence()? else {
            return Ok(Sequence(0));
        };
        let checkpoint = self.read_checkpoint(CHECKPOINT_DIRECTORY, sequence);
        match checkpoint
            .and_then(|checkpoint| self.read_proof(CHECKPOINT_DIRECTORY, &checkpoint.manifest))
        {
            Ok(_) => Ok(sequence),
            Err(error) if error.is_damage() => Ok(Sequence(0)),
            Err(error) => Err(error),
        }
    }

    /// Returns the names in `directory` that a salvage reads.
    fn list_salvageable_names(&self, directory: &str) -> Result<Vec<String>> {
        let mut names = self.list_names(directory)?;
        names.retain(|name| !name.ends_with(ABANDONED_SUFFIX));
        Ok(names)
    }
}

impl Export<'_> {
    fn add_directory(&mut self, source: &Store) -> Result<()> {
        for name in source.list_salvageable_names(LOG_DIRECTORY)? {
            let mut findings = Findings::new(source);
            findings.read_segment(
                &source
                    .read_readable_bytes(&format!("{LOG_DIRECTORY}/{name}"))?
                    .0,
            );
            self.add_findings(source, findings)?;
        }

        if let Some(sequence) = source.find_base_sequence()? {
            self.writer
                .write_item(ItemKey::ArchiveBase { sequence }, &())?;
        }
        let covered_paths: Vec<String> = (source.list_sealed_ranges()?.iter())
            .filter(|range| {
                range.last <= self.stable_sequence && !self.is_needed_for_gap(range.last)
            })
            .map(|range| range.format_sealed_path())
            .collect();
        for directory in CHECKPOINT_DIRECTORIES {
            for name in source.list_salvageable_names(directory)? {
                let path = format!("{directory}/{name}");
                if !is_archive_file(directory, &name) {
                    self.add_checkpoint_file(source, &path, &name)?;
                } else if covered_paths.binary_search(&path).is_err() {
                    let mut findings = Findings::new(source);
                    findings.read_archive_file(&source.read_readable_bytes(&path)?.0);
                    self.add_archive_end(&name, &findings.history)?;
                    self.add_findings(source, findings)?;
                }
            }
        }
        Ok(())
    }

    /// Keeps the last sequence in the name of a sealed or moved file, if the file's `history` has lost that proof.
    fn add_archive_end(&mut self, name: &str, history: &HistoryItem) -> Result<()> {
        let sealed_name = name.split(DAMAGED_INFIX).next().unwrap_or(name);
        let mut proven_points = history.commit_proofs.iter().map(|proof| proof.body.0.point);
        match SequenceRange::from_sealed_name(sealed_name).map(|range| range.last) {
            Some(sequence) if proven_points.all(|point| point.sequence != sequence) => {
                (self.writer).write_item(ItemKey::DamagedArchiveEnd { sequence }, &())
            }
            _ => Ok(()),
        }
    }

    /// Returns whether the batch at `sequence` fills a gap of the own archive, or links one to the stable checkpoint.
    fn is_needed_for_gap(&self, sequence: Sequence) -> bool {
        self.first_missing_sequence
            .is_some_and(|first| sequence >= first)
    }

    /// Adds the proof, or the manifest and the chunks, that the file at `path` holds.
    fn add_checkpoint_file(&mut self, source: &Store, path: &str, name: &str) -> Result<()> {
        let sequence = parse_leading_number(name).map(Sequence);
        let is_needed = |sequence: &Sequence| {
            *sequence >= self.stable_sequence
                || (path.starts_with(ARCHIVE_DIRECTORY) && self.is_needed_for_gap(*sequence))
        };
        let Some(sequence) = sequence.filter(is_needed) else {
            return Ok(());
        };
        let (contents, _) = source.read_readable_bytes(path)?;
        if name.contains(PROOF_EXTENSION) {
            let proof = source.parse_container::<CheckpointProof>(&contents).ok();
            self.summary
                .checkpoint_proofs
                .extend(proof.map(|(proof, _)| proof));
            return Ok(());
        }

        // The manifest is searched for, because the footer may be damaged. It must follow the snapshot that it
        // describes, and it is the last that does, so bytes within the snapshot cannot imitate it while it is intact.
        let parse_manifest = |offset: usize| {
            let (manifest, _) = source
                .parse_container::<Manifest>(&contents[offset..])
                .ok()?;
            (manifest.point.sequence == sequence && manifest.snapshot_bytes == offset as u64)
                .then_some(manifest)
        };
        let manifest = (0..contents.len())
            .rev()
            .filter(|offset| contents[*offset..].starts_with(Manifest::MAGIC))
            .find_map(parse_manifest);
        let snapshot_bytes = manifest
            .as_ref()
            .map_or(contents.len(), |manifest| manifest.snapshot_bytes as usize);
        self.summary.manifests.extend(manifest);

        let chunks =
            contents[..snapshot_bytes].chunks(source.cluster.get_limits().checkpoint_chunk_bytes);
        for (index, chunk) in (0..).zip(chunks) {
            self.writer.write_item(
                ItemKey::Chunk { sequence, index },
                serde_bytes::Bytes::new(chunk),
            )?;
        }
        Ok(())
    }

    /// Writes `findings` as items of consecutive sequences, so that a reader needs few of them in memory at once.
    fn add_findings(&mut self, source: &Store, findings: Findings<'_>) -> Result<()> {
        let highest = self.summary.timeout_certificate.take();
        let certificates = highest.into_iter().chain(findings.timeout_certificates);
        self.summary.timeout_certificate =
            certificates.max_by_key(|certificate| certificate.body.0);

        for region in &findings.damaged_regions {
            write_fragments(&mut self.writer, &source.cluster, region)?;
        }

        let quorum_bytes = QUORUM_BYTES_PER_SIGNATURE * source.cluster.get_quorum_size();
        let mut items = ItemBuilder::default();
        let history = findings.history;
        let mut pieces: BTreeMap<Sequence, Vec<(usize, Piece)>> = BTreeMap::new();
        let mut add_piece =
            |sequence, size, piece| pieces.entry(sequence).or_default().push((size, piece));
        for batch in history.intact_batches {
            add_piece(
                batch.get_sequence(),
                batch.get_size(),
                Piece::IntactBatch(batch),
            );
        }
        for batch in history.carved_batches {
            add_piece(
                batch.get_sequence(),
                batch.get_size(),
                Piece::CarvedBatch(batch),
            );
        }
        for proof in history.commit_proofs {
            add_piece(
                proof.body.0.point.sequence,
                quorum_bytes,
                Piece::CommitProof(proof),
            );
        }
        for certificate in history.certificates {
            add_piece(
                certificate.body.0.point.sequence,
                quorum_bytes,
                Piece::Certificate(certificate),
            );
        }

        for (sequence, pieces) in pieces {
            for (size, piece) in pieces {
                items.add_piece(&mut self.writer, sequence, size, piece)?;
            }
        }
        items.flush(&mut self.writer)
    }
}

enum Piece {
    IntactBatch(Arc<Batch>),
    CarvedBatch(Arc<Batch>),
    CommitProof(CommitProof),
    Certificate(Certificate),
}

/// Groups pieces, which arrive in order of sequence, into items.
#[derive(Default)]
struct ItemBuilder {
    item: HistoryItem,
    first_sequence: Sequence,
    last_sequence: Sequence,
    byte_count: usize,
}

impl ItemBuilder {
    fn add_piece(
        &mut self,
        writer: &mut SalvageWriter<'_>,
        sequence: Sequence,
        size: usize,
        piece: Piece,
    ) -> Result<()> {
        if self.byte_count >= ITEM_BYTES_TARGET || sequence > self.last_sequence.next() {
            self.flush(writer)?;
        }
        if self.byte_count == 0 {
            self.first_sequence = sequence;
        }
        self.last_sequence = sequence;
        self.byte_count += size;

        match piece {
            Piece::IntactBatch(batch) => self.item.intact_batches.push(batch),
            Piece::CarvedBatch(batch) => self.item.carved_batches.push(batch),
            Piece::CommitProof(proof) => self.item.commit_proofs.push(proof),
            Piece::Certificate(certificate) => self.item.certificates.push(certificate),
        }
        Ok(())
    }

    fn flush(&mut self, writer: &mut SalvageWriter<'_>) -> Result<()> {
        let Self {
            item,
            first_sequence,
            byte_count,
            ..
        } = std::mem::take(self);
        if byte_count == 0 {
            return Ok(());
        }
        writer.write_item(ItemKey::History { first_sequence }, &item)
    }
}
