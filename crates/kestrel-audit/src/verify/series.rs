//! Follows a series of signed logs, and yields the batches that a hash chain and a commit proof make final.
//!
//! This is the only part of a verification that checks the signatures of replicas.

use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::sync::Arc;

use kestrel_protocol::batch::{Batch, HistoryPoint};
use kestrel_protocol::checkpoint::{CheckpointProof, Manifest, compute_chunk_digest};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::Sequence;
use kestrel_protocol::message::consensus::CommitProof;

use super::log_files::{DecodedEntry, LOG_KIND, LogHeader};
use crate::error::{AuditError, Result};
use crate::pipeline::split_batches;
use crate::signed_file::{Entry, EntryError, FormatVersion};

/// Bytes of batches that may precede one commit proof. A replica's longest run is a quarter of it.
const RUN_BYTES_MAX: usize = 192 << 20;

pub(super) enum SeriesItem {
    /// The following items are from the next file.
    File { path: PathBuf },
    /// The history begins at this checkpoint, which a quorum has signed.
    Snapshot(Vec<u8>, CheckpointProof),
    /// The rows of the first file begin after this sequence.
    Continuation(Sequence),
    /// Final batches that extend the history.
    Batches(ProvenBatches),
    /// The series fails here.
    Break(ChainBreak),
}

pub(super) struct ProvenBatches {
    pub batches: VecDeque<Arc<Batch>>,
    /// The commit proof of the last batch, if it has one. Its signatures are valid.
    pub proof: Option<CommitProof>,
    /// The bytes of all files through these batches.
    pub read_bytes: u64,
}

pub(super) struct ChainBreak {
    /// The batches since the last valid proof.
    pub batches: Vec<Arc<Batch>>,
    /// The index in `batches` at which the chain breaks. It can be their count.
    pub index: usize,
    pub reason: String,
}

/// The progress within one file.
struct OpenLog {
    header: LogHeader,
    /// The offset of the latest entry.
    offset: u64,
    /// The end of the file's proven batches, or its start.
    point: HistoryPoint,
    /// Its rows begin after this batch.
    row_start: Sequence,
    has_checkpoint: bool,
    has_batches: bool,
    /// The point of the earlier files at its last sequence, if they hold that.
    known_end: Option<HistoryPoint>,
    /// The point of its [`Entry::Continuation`], until the chain has reached it.
    continuation: Option<HistoryPoint>,
    /// The batches since the last proof.
    batches: Vec<Arc<Batch>>,
    batch_bytes: usize,
}

pub(super) struct LogSeries<I> {
    cluster: Arc<Cluster>,
    /// Of the files that have not begun.
    headers: VecDeque<LogHeader>,
    entries: I,
    log: Option<OpenLog>,
    /// The end of the history that the earlier files, or an earlier verification, cover. `None` in the first file.
    covered: Option<HistoryPoint>,
    /// The `row_start` of the first file, or 0 after an earlier verification.
    first_row_start: Sequence,
    /// For the last sequence of each file, the point of the history once that has reached it.
    end_points: BTreeMap<Sequence, Option<HistoryPoint>>,
    earlier_bytes: u64,
    output: VecDeque<SeriesItem>,
}

impl<I: Iterator<Item = DecodedEntry>> LogSeries<I> {
    /// Each file must begin at or before the end of the previous one, or of `covered`.
    pub fn new(
        cluster: &Arc<Cluster>,
        headers: VecDeque<LogHeader>,
        entries: I,
        covered: Option<HistoryPoint>,
    ) -> Self {
        let ends = headers.iter().filter_map(|header| header.claimed_end);
        Self {
            cluster: cluster.clone(),
            first_row_start: Sequence(0),
            end_points: ends.map(|sequence| (sequence, None)).collect(),
            headers,
            entries,
            log: None,
            covered,
            earlier_bytes: 0,
            output: VecDeque::new(),
        }
    }

    fn take_entry(&mut self, log: &mut OpenLog) -> std::result::Result<Entry, EntryError> {
        let decoded = self
            .entries
            .next()
            .expect("a file's entries end with its end marker or an error");
        log.offset = decoded.offset;
        decoded.entry
    }

    fn begin_file(&mut self, header: LogHeader) {
        let path = header.path.clone();
        self.output.push_back(SeriesItem::File { path });
        self.log = Some(OpenLog {
            known_end: header.claimed_end.and_then(|end| self.end_points[&end]),
            header,
            offset: 0,
            point: self.cluster.get_genesis_point(),
            row_start: Sequence(0),
            has_checkpoint: false,
            has_batches: false,
            continuation: None,
            batches: Vec::new(),
            batch_bytes: 0,
        });
    }

    /// Handles the next entry of `log`, and returns it unless that was its end.
    fn read_entry(&mut self, mut log: OpenLog) -> std::result::Result<Option<OpenLog>, Failure> {
        let entry = match self.take_entry(&mut log) {
            Ok(entry) => entry,
            Err(error) => return Err(log.report_break(log.batches.len(), error)),
        };
        let is_at_start = !log.has_batches && log.continuation.is_none();
        match entry {
            Entry::Checkpoint(manifest, proof) if is_at_start && !log.has_checkpoint => {
                self.read_checkpoint(&mut log, &manifest, proof)?;
            }
            Entry::Start(point) if is_at_start && !log.has_checkpoint => {
                if self.covered.is_none() {
                    return Err(log.report_invalid(format!(
                        "it begins after batch {} without a checkpoint; add the earlier logs, or --state",
                        point.sequence
                    )));
                }
                self.set_start(&mut log, point)?;
            }
            Entry::Configuration(proof)
                if is_at_start && log.header.version >= FormatVersion::Reconfigured =>
            {
                let result = self.cluster.add_configuration(&proof);
                result.map_err(|error| log.report_invalid(error.to_string()))?;
            }
            Entry::Continuation(point)
                if is_at_start && log.header.version != FormatVersion::Initial =>
            {
                log.row_start = point.sequence;
                log.continuation = Some(point).filter(|point| *point != log.point);
                if self.covered.is_none() {
                    self.output
                        .push_back(SeriesItem::Continuation(point.sequence));
                }
            }
            Entry::Batch(batch) if log.batch_bytes < RUN_BYTES_MAX => {
                log.has_batches = true;
                log.batch_bytes += batch.get_size();
                log.batches.push(batch);
            }
            Entry::Proof(proof) => self.verify_run(&mut log, &proof)?,
            Entry::End if log.batches.is_empty() => return self.end_file(&log).map(|()| None),
            _ if log.batches.is_empty() => {
                return Err(log.report_break(0, "an entry does not belong here"));
            }
            _ => return Err(log.report_break(0, "no commit proof covers the batch")),
        }
        Ok(Some(log))
    }

    /// Verifies the checkpoint against its quorum's signatures, also in a later file, which must be valid by itself.
    fn read_checkpoint(
        &mut self,
        log: &mut OpenLog,
        manifest: &Manifest,
        proof: Option<CheckpointProof>,
    ) -> std::result::Result<(), Failure> {
        let is_valid = |proof: &CheckpointProof| {
            proof.body == manifest.to_vote() && proof.find_configuration(&self.cluster).is_some()
        };
        let Some(proof) = proof.filter(is_valid) else {
            return Err(log.report_invalid("invalid initial checkpoint: a quorum did not sign it"));
        };

        let mut snapshot = Vec::new();
        for (index, digest) in manifest.chunk_digests.iter().enumerate() {
            let fault = match self.take_entry(log) {
                Ok(Entry::Chunk(chunk)) if compute_chunk_digest(&chunk) == *digest => {
                    if self.covered.is_none() {
                        snapshot.extend(chunk);
                    }
                    continue;
                }
                Ok(Entry::Chunk(_)) => format!("chunk {index} does not match its signed digest"),
                Ok(_) => format!("chunk {index} is missing"),
                Err(error) => error.to_string(),
            };
            return Err(log.report_invalid(format!("invalid initial checkpoint: {fault}")));
        }

        if self.covered.is_none() {
            self.output.push_back(SeriesItem::Snapshot(snapshot, proof));
        }
        self.set_start(log, manifest.point)
    }

    /// Makes `log` begin after `point`, which must leave no gap after the covered history.
    fn set_start(
        &mut self,
        log: &mut OpenLog,
        point: HistoryPoint,
    ) -> std::result::Result<(), Failure> {
        log.point = point;
        log.row_start = point.sequence;
        log.has_checkpoint = true;
        match self.covered {
            Some(covered) if covered.sequence < log.point.sequence => {
                let reason = format!("the file continues only after batch {}", log.point.sequence);
                Err(log.report_break(0, reason))
            }
            _ => self.check_overlap(log.point),
        }
    }

    /// Fails if `point` is another history than a known one of the same length.
    fn check_overlap(&mut self, point: HistoryPoint) -> std::result::Result<(), Failure> {
        let end_point = self.end_points.get_mut(&point.sequence);
        let end_point = end_point.map(|known| *known.get_or_insert(point));
        let mut known_points = self.covered.into_iter().chain(end_point);
        if known_points.any(|known| known.sequence == point.sequence && known != point) {
            return Err(Failure::Break(ChainBreak {
                batches: Vec::new(),
                index: 0,
                reason: "two files prove different histories".to_owned(),
            }));
        }
        Ok(())
    }

    fn verify_run(
        &mut self,
        log: &mut OpenLog,
        proof: &CommitProof,
    ) -> std::result::Result<(), Failure> {
        if !proof.is_valid(&self.cluster) {
            let reason =
                "the commit proof that covers the batch lacks a quorum of valid signatures";
            return Err(log.report_break(0, reason));
        }
        let statement = proof.body.0;
        if let Some((index, reason)) = find_broken_link(log.point, &log.batches, statement.point) {
            return Err(log.report_break(index, reason));
        }
        log.point = statement.point;
        log.batch_bytes = 0;

        let mut batches = std::mem::take(&mut log.batches);
        for batch in &batches {
            self.check_overlap(batch.get_point())?;
            log.continuation
                .take_if(|point| *point == batch.get_point());
        }
        let covered_sequence = self.covered.map_or(Sequence(0), |point| point.sequence);
        batches.retain(|batch| batch.get_sequence() > covered_sequence);

        for batches in split_batches(batches) {
            let is_last = batches
                .last()
                .is_some_and(|batch| batch.get_point() == statement.point);
            self.output.push_back(SeriesItem::Batches(ProvenBatches {
                batches: batches.into(),
                proof: is_last.then(|| proof.clone()),
                read_bytes: self.earlier_bytes + log.offset,
            }));
        }
        Ok(())
    }

    fn end_file(&mut self, log: &OpenLog) -> std::result::Result<(), Failure> {
        if let Some(point) = log.continuation {
            let reason = format!(
                "it claims to continue batch {}, which it does not hold",
                point.sequence
            );
            return Err(log.report_invalid(reason));
        }
        if log.row_start < self.first_row_start {
            return Err(log.report_invalid(format!(
                "its rows begin after batch {}, and those of the first log after batch {}; give pipes oldest first",
                log.row_start, self.first_row_start
            )));
        }
        match self.covered {
            Some(_) if log.known_end == Some(log.point) => {}
            Some(covered) if log.point.sequence < covered.sequence => {
                return Err(log.report_invalid(format!(
                    "it ends at batch {}, and the history is verified through batch {}; omit it, or give pipes oldest first",
                    log.point.sequence, covered.sequence
                )));
            }
            Some(_) => self.covered = Some(log.point),
            None => (self.covered, self.first_row_start) = (Some(log.point), log.row_start),
        }
        self.earlier_bytes += log.header.file_bytes;
        Ok(())
    }
}

impl<I: Iterator<Item = DecodedEntry>> Iterator for LogSeries<I> {
    type Item = Result<SeriesItem>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.output.is_empty() {
            let Some(log) = self.log.take() else {
                let header = self.headers.pop_front()?;
                self.begin_file(header);
                continue;
            };
            match self.read_entry(log) {
                Ok(log) => self.log = log,
                Err(failure) => {
                    self.headers.clear();
                    return Some(match failure {
                        Failure::Break(chain_break) => Ok(SeriesItem::Break(chain_break)),
                        Failure::Invalid(error) => Err(error),
                    });
                }
            }
        }
        self.output.pop_front().map(Ok)
    }
}

enum Failure {
    /// The replay can name the position.
    Break(ChainBreak),
    /// It concerns the whole file.
    Invalid(AuditError),
}

impl OpenLog {
    fn report_break(&self, index: usize, reason: impl ToString) -> Failure {
        Failure::Break(ChainBreak {
            batches: self.batches.clone(),
            index,
            reason: reason.to_string(),
        })
    }

    fn report_invalid(&self, reason: impl ToString) -> Failure {
        Failure::Invalid(AuditError::from_invalid_file(
            LOG_KIND,
            &self.header.path,
            reason,
        ))
    }
}

/// Returns the index of the first batch that does not link `parent` to the proven history `end`, and the reason.
fn find_broken_link(
    parent: HistoryPoint,
    batches: &[Arc<Batch>],
    end: HistoryPoint,
) -> Option<(usize, &'static str)> {
    let get_actual = |index: usize| {
        index
            .checked_sub(1)
            .map_or(parent, |previous| batches[previous].get_point())
    };
    let get_expected = |index: usize| batches.get(index).map_or(end, |batch| batch.parent);
    let is_linked = |index: usize| get_actual(index) == get_expected(index);
    let index = (0..=batches.len()).find(|&index| !is_linked(index))?;

    // A batch whose successor does not name it either has itself been altered, in the field that names its parent.
    let is_next_intact = index == batches.len() || is_linked(index + 1);
    let has_wrong_sequence = get_actual(index).sequence != get_expected(index).sequence;
    Some(match index.checked_sub(1) {
        _ if has_wrong_sequence && is_next_intact => {
            (index, "batches are missing or repeated here")
        }
        Some(previous) if is_next_intact => {
            (previous, "the batch is altered: it breaks the hash chain")
        }
        _ => (
            index,
            "the batch is altered or out of order: it does not extend the hash chain",
        ),
    })
}
