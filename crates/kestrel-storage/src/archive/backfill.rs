//! Fills gaps in the archive from peers, one request at a time.
//!
//! Each request goes to the next peer, so none sets the pace. A peer that has failed is asked again only after
//! `backfill_retry_interval`, or for batches that all others lack. If the peers have pruned the start of a gap, the
//! pass ends by fetching the checkpoint from which their archives continue. If none is credible, an empty base records
//! where the archive begins.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kestrel_protocol::batch::{FinalRun, is_within_run_limits};
use kestrel_protocol::checkpoint::StableCheckpoint;
use kestrel_protocol::ids::{ReplicaId, Sequence};
use kestrel_protocol::message::peer::PeerMessage;

use super::answers::Answers;
use super::base::BaseWriter;
use super::file::{SequenceRange, trim_run};
use super::writer::{Archive, Source};
use crate::error::Result;
use crate::prune::PIN_DIRECTORY;
use crate::store::{ARCHIVE_DIRECTORY, Store};

/// A silent peer may hold what the others have pruned. Their base is adopted after this many passes without it.
const INCOMPLETE_PASS_COUNT_MAX: u32 = 3;
/// With the default timeout, it lets one answer arrive at about 1 Mbit/s.
const TIMEOUT_FACTOR_MAX: u32 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum BackfillSubject {
    Runs { first_sequence: Sequence },
    BaseChunk { sequence: Sequence, index: u32 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct BackfillRequest {
    pub peer: ReplicaId,
    pub subject: BackfillSubject,
}

impl BackfillRequest {
    pub fn to_message(self) -> PeerMessage {
        match self.subject {
            BackfillSubject::Runs { first_sequence } => {
                PeerMessage::BackfillRequest { first_sequence }
            }
            BackfillSubject::BaseChunk { sequence, index } => {
                PeerMessage::BaseChunkRequest { sequence, index }
            }
        }
    }
}

/// One attempt at all gaps.
#[derive(Default)]
struct Pass {
    /// No peer has supplied the gaps before this sequence.
    cursor: Sequence,
    /// Where to continue once the end of a gap is filled, whose start was answered without a sufficient proof.
    restart_sequence: Option<Sequence>,
    /// Whether something that was given up may still be available, because a peer was silent or a transfer failed.
    is_incomplete: bool,
    /// Each peer's offer that has not been tried. Once every gap has been, only the credible ones remain.
    offers: BTreeMap<ReplicaId, Arc<StableCheckpoint>>,
    /// The highest sequence through which a peer says that it has pruned.
    pruned_sequence: Sequence,
    /// Set once every gap has been tried.
    remaining_gaps: Option<Vec<SequenceRange>>,
    transfer: Option<BaseTransfer>,
}

struct BaseTransfer {
    peer: ReplicaId,
    writer: BaseWriter,
    /// The end of the last gap that the checkpoint covers.
    gap_end: Sequence,
}

pub(crate) struct Backfill {
    store: Store,
    /// The peer of the latest request.
    peer: ReplicaId,
    unanswered: Option<BackfillRequest>,
    answers: Answers,
    /// For each replica, the time until which the others are preferred.
    demoted_until: Vec<Duration>,
    /// The peers that have not supplied the first batch of the current gap.
    failed_peers: Vec<ReplicaId>,
    /// The lowest later batch of the current gap that one of `failed_peers` has shown.
    resume_sequence: Option<Sequence>,
    /// How many of `failed_peers` have not answered.
    silent_peer_count: usize,
    /// Multiplies `backfill_timeout`. It doubles whenever a gap is given up with over `f` silent peers.
    timeout_factor: u32,
    pass: Pass,
    /// The consecutive passes that were incomplete.
    incomplete_pass_count: u32,
    /// The gaps of which every peer has said that it cannot fill them.
    unfillable_gaps: Vec<SequenceRange>,
    /// A checkpoint has been fetched for the gaps through this sequence.
    covered_sequence: Sequence,
    /// This replica's base, if it is damaged, and the peers that have not been asked for it.
    damaged_base: Option<(Sequence, Vec<ReplicaId>)>,
    deadline: Duration,
}

impl Backfill {
    pub fn new(store: &Store) -> Self {
        Self {
            store: store.clone(),
            peer: store.replica,
            unanswered: None,
            answers: Answers::default(),
            demoted_until: vec![Duration::ZERO; store.cluster.get_replica_count()],
            failed_peers: Vec::new(),
            resume_sequence: None,
            silent_peer_count: 0,
            timeout_factor: 1,
            pass: Pass::default(),
            incomplete_pass_count: 0,
            unfillable_gaps: Vec::new(),
            covered_sequence: Sequence(0),
            damaged_base: None,
            deadline: Duration::ZERO,
        }
    }

    pub fn get_deadline(&self) -> Duration {
        self.deadline
    }

    /// Returns whether a peer may hold a part of `gaps`, or the state after them.
    pub fn is_fetching(&self, gaps: &[SequenceRange]) -> bool {
        !gaps.iter().all(|gap| self.unfillable_gaps.contains(gap))
    }

    /// Looks for gaps at the next poll, unless a request is unanswered.
    pub fn reset_deadline(&mut self) {
        if self.unanswered.is_none() {
            self.deadline = Duration::ZERO;
        }
    }

    /// Asks each peer once for the checkpoint at `sequence`, which is the damaged base.
    pub fn request_base(&mut self, sequence: Sequence) {
        let ids = self.store.cluster.iter_replicas();
        let peers = ids.filter(|id| *id != self.store.replica).collect();
        self.damaged_base = Some((sequence, peers));
        self.reset_deadline();
    }

    fn is_damaged_base(&self, sequence: Sequence) -> bool {
        (self.damaged_base.as_ref()).is_some_and(|(base, _)| *base == sequence)
    }

    /// A peer answers a request for the last batch of its base with an offer.
    fn request_base_offer(&mut self) -> Option<BackfillRequest> {
        let (first_sequence, peers) = self.damaged_base.as_mut()?;
        let subject = BackfillSubject::Runs {
            first_sequence: *first_sequence,
        };
        peers.pop().map(|peer| BackfillRequest { peer, subject })
    }

    /// Returns the request to send, if one is due.
    pub fn poll(
        &mut self,
        now: Duration,
        archive: &mut Archive,
    ) -> Result<Option<BackfillRequest>> {
        if now < self.deadline {
            return Ok(None);
        }
        if let Some(request) = self.unanswered.take() {
            if self.pass.transfer.take().is_some() {
                self.pass.is_incomplete = true;
            } else {
                self.silent_peer_count += 1;
                self.record_failure(now, request.peer);
            }
        }

        self.unanswered = match self.request_runs(now, archive)? {
            None => (self.request_base_chunk(archive)?).or_else(|| self.request_base_offer()),
            request => request,
        };
        if self.unanswered.is_some() {
            self.deadline = now + self.timeout_factor * self.store.options.backfill_timeout;
            return Ok(self.unanswered);
        }

        self.deadline = now + self.store.options.backfill_retry_interval;
        let pass = std::mem::take(&mut self.pass);
        self.damaged_base = None;
        self.clear_failures();
        if let Some(gap) = archive.find_gaps().first()
            && gap.first == archive.get_first_sequence()
            && gap.last <= pass.pruned_sequence
            && !pass.is_incomplete
            && self
                .store
                .list_checkpoints(PIN_DIRECTORY)?
                .iter()
                .all(|pin| *pin != gap.last)
        {
            self.store.write_empty_base(gap.last)?;
            archive.reload_index()?;
        }
        if pass.is_incomplete {
            self.incomplete_pass_count = self.incomplete_pass_count.saturating_add(1);
        } else {
            self.incomplete_pass_count = 0;
            self.timeout_factor = 1;
            self.unfillable_gaps = pass.remaining_gaps.unwrap_or_default();
        }
        Ok(None)
    }

    /// Archives the answers that are final, and returns the next request for runs in this pass.
    fn request_runs(
        &mut self,
        now: Duration,
        archive: &mut Archive,
    ) -> Result<Option<BackfillRequest>> {
        if self.pass.remaining_gaps.is_some() {
            return Ok(None);
        }
        while let Some(gap) = find_gap(archive, self.pass.cursor) {
            if self.answers.get_first_sequence() != Some(gap.first) {
                self.answers = Answers::default();
            }
            let peer = self.choose_peer(now);
            let is_complete = peer.is_none_or(|peer| now < self.demoted_until[peer.to_index()]);
            if let Some(runs) = self
                .answers
                .take_final_runs(&self.store.cluster, is_complete)
            {
                runs.iter()
                    .try_for_each(|run| archive.append_run(Source::Backfill, run))?;
                if runs
                    .last()
                    .is_some_and(|run| run.get_last_sequence() >= gap.last)
                {
                    self.pass.cursor = self
                        .pass
                        .restart_sequence
                        .take()
                        .unwrap_or(self.pass.cursor);
                }
                self.clear_failures();
                continue;
            }
            if let Some(peer) = peer {
                self.peer = peer;
                let subject = BackfillSubject::Runs {
                    first_sequence: gap.first,
                };
                return Ok(Some(BackfillRequest { peer, subject }));
            }
            self.pass.cursor = self.resume_sequence.unwrap_or(gap.last.next());
            // Only the hash chain can prove the remaining answers, so the gap is filled from its end.
            if let Some(batch_count) = self.answers.get_longest_batch_count() {
                let tail_count = (batch_count * 3 / 4)
                    .max(1)
                    .min((gap.last.0 - gap.first.0).div_ceil(2));
                self.pass.cursor = self.pass.cursor.min(Sequence(gap.last.0 + 1 - tail_count));
                self.pass.restart_sequence.get_or_insert(gap.first);
            }
            self.pass.is_incomplete |= self.silent_peer_count > 0;
            if self.silent_peer_count > self.store.cluster.get_fault_limit() {
                self.timeout_factor = TIMEOUT_FACTOR_MAX.min(2 * self.timeout_factor);
            }
            self.clear_failures();
        }

        self.clear_failures();
        self.answers = Answers::default();
        archive.seal_file(Source::Backfill)?;
        archive.reload_index()?;
        self.pass.remaining_gaps = Some(archive.find_gaps());
        if self.pass.is_incomplete && self.incomplete_pass_count < INCOMPLETE_PASS_COUNT_MAX {
            self.pass.offers.clear();
        }
        let (cluster, offers) = (&self.store.cluster, self.pass.offers.clone());
        // Rule M5: evicted keys can sign any state, so `f + 1` members must have signed it or must offer it.
        self.pass.offers.retain(|_, offer| {
            let equal_offers = offers
                .values()
                .filter(|other| other.proof.body == offer.proof.body);
            offer.proof.has_correct_signer(cluster)
                || (equal_offers.count() > cluster.get_fault_limit()
                    && offer.proof.find_configuration(cluster).is_some())
        });
        Ok(None)
    }

    /// Returns the next request for the lowest offered checkpoint that follows a gap, and stores that once it is whole.
    fn request_base_chunk(&mut self, archive: &mut Archive) -> Result<Option<BackfillRequest>> {
        loop {
            if let Some(transfer) = self.pass.transfer.take() {
                if let Some(request) = transfer.writer.create_request(transfer.peer) {
                    self.pass.transfer = Some(transfer);
                    return Ok(Some(request));
                }
                match transfer.writer.finish_file(&self.store) {
                    Ok(()) if self.is_damaged_base(transfer.gap_end) => self.damaged_base = None,
                    Ok(()) => self.covered_sequence = transfer.gap_end,
                    // A concurrent prune or export has removed the temporary file.
                    Err(error) if error.is_not_found() => self.pass.is_incomplete = true,
                    Err(error) => return Err(error),
                }
                archive.reload_index()?;
            }

            let offers = self.pass.offers.iter();
            let lowest = offers.min_by_key(|(_, offer)| offer.manifest.point.sequence);
            let Some((peer, offer)) = lowest.map(|(peer, offer)| (*peer, Arc::clone(offer))) else {
                return Ok(None);
            };
            self.pass.offers.remove(&peer);
            self.pass.transfer = self.begin_transfer(peer, offer, archive)?;
        }
    }

    fn begin_transfer(
        &self,
        peer: ReplicaId,
        offer: Arc<StableCheckpoint>,
        archive: &mut Archive,
    ) -> Result<Option<BaseTransfer>> {
        let point = offer.manifest.point;
        if self.is_damaged_base(point.sequence) && archive.find_point(point.sequence) == Some(point)
        {
            return Ok(Some(BaseTransfer {
                peer,
                writer: BaseWriter::create(&self.store, ARCHIVE_DIRECTORY, offer)?,
                gap_end: point.sequence,
            }));
        }
        let gap = archive
            .find_gaps()
            .into_iter()
            .rfind(|gap| gap.last <= point.sequence);
        let Some(gap) = gap.filter(|gap| {
            gap.last > self.covered_sequence && archive.find_point(point.sequence) == Some(point)
        }) else {
            return Ok(None);
        };
        // A base hides every batch that it covers, and those may not be exported yet.
        let directory = if gap.first == archive.get_first_sequence() && gap.last == point.sequence {
            ARCHIVE_DIRECTORY
        } else {
            PIN_DIRECTORY
        };
        Ok(Some(BaseTransfer {
            peer,
            writer: BaseWriter::create(&self.store, directory, offer)?,
            gap_end: gap.last,
        }))
    }

    fn choose_peer(&self, now: Duration) -> Option<ReplicaId> {
        let is_candidate = |peer: &ReplicaId| {
            *peer != self.store.replica
                && !self.failed_peers.contains(peer)
                && !self.answers.has_answer(*peer)
        };
        let candidates = self.store.cluster.iter_replicas().filter(is_candidate);
        candidates.min_by_key(|peer| {
            let is_demoted = now < self.demoted_until[peer.to_index()];
            (is_demoted, *peer <= self.peer, *peer)
        })
    }

    fn record_failure(&mut self, now: Duration, peer: ReplicaId) {
        self.demoted_until[peer.to_index()] = now + self.store.options.backfill_retry_interval;
        self.failed_peers.push(peer);
    }

    fn clear_failures(&mut self) {
        self.failed_peers.clear();
        self.resume_sequence = None;
        self.silent_peer_count = 0;
    }

    /// Keeps what is valid of `answer` for the next [`Self::poll`].
    pub fn handle_answer(
        &mut self,
        now: Duration,
        request: BackfillRequest,
        answer: PeerMessage,
        archive: &mut Archive,
    ) -> Result<()> {
        if self
            .unanswered
            .take_if(|unanswered| *unanswered == request)
            .is_none()
        {
            return Ok(());
        }
        self.deadline = now + self.store.options.backfill_interval;
        let BackfillSubject::Runs { first_sequence } = request.subject else {
            if let (Some(transfer), PeerMessage::BaseChunk { data, .. }) =
                (&mut self.pass.transfer, answer)
                && !transfer.writer.append_chunk(&data)?
            {
                self.pass.transfer = None;
                self.pass.is_incomplete = true;
            }
            return Ok(());
        };

        let gap = find_gap(archive, first_sequence).filter(|gap| gap.first == first_sequence);
        match (gap, answer) {
            (Some(gap), PeerMessage::Backfill { runs, .. }) => {
                self.handle_runs(now, request.peer, gap, runs, archive)
            }
            (Some(gap), PeerMessage::BaseOffer { checkpoint, .. }) => {
                self.handle_offer(now, request.peer, gap, checkpoint)
            }
            (None, PeerMessage::BaseOffer { checkpoint, .. })
                if self.is_damaged_base(checkpoint.manifest.point.sequence)
                    && checkpoint.proof.body == checkpoint.manifest.to_vote()
                    && checkpoint.proof.has_correct_signer(&self.store.cluster) =>
            {
                self.pass.offers.insert(request.peer, checkpoint);
            }
            _ => {}
        }
        Ok(())
    }

    /// Notes that `peer` lacks the first batch of the gap, and continues at `sequence`.
    fn record_later_start(&mut self, peer: ReplicaId, sequence: Sequence) {
        self.failed_peers.push(peer);
        self.resume_sequence = self.resume_sequence.into_iter().chain([sequence]).min();
    }

    fn handle_offer(
        &mut self,
        now: Duration,
        peer: ReplicaId,
        gap: SequenceRange,
        offer: Arc<StableCheckpoint>,
    ) {
        let sequence = offer.manifest.point.sequence;
        if sequence < gap.first || offer.proof.body != offer.manifest.to_vote() {
            return self.record_failure(now, peer);
        }
        self.pass.pruned_sequence = self.pass.pruned_sequence.max(sequence);
        self.record_later_start(peer, sequence.min(gap.last).next());
        self.pass.offers.insert(peer, offer);
    }

    /// Keeps the prefix of `runs` that is valid, and that agrees with this replica's history at both ends of `gap`.
    fn handle_runs(
        &mut self,
        now: Duration,
        peer: ReplicaId,
        mut gap: SequenceRange,
        runs: Vec<Arc<FinalRun>>,
        archive: &mut Archive,
    ) {
        let mut parent = archive.find_point(Sequence(gap.first.0 - 1));
        let mut valid_runs = Vec::new();
        for run in runs {
            let range = SequenceRange::from_run(&run);
            let is_useful = range.first.max(gap.first) <= range.last.min(gap.last);
            if !is_useful
                || !is_within_run_limits(&run.batches)
                || !run.is_valid(&self.store.cluster)
            {
                break;
            }
            if range.first > gap.first {
                if valid_runs.is_empty() {
                    return self.record_later_start(peer, range.first);
                }
                break;
            }
            let run = trim_run(Arc::unwrap_or_clone(run), gap.first);
            let end = run.proof.body.0.point;
            if parent
                .replace(end)
                .is_some_and(|parent| parent != run.batches[0].parent)
            {
                break;
            }

            if let Some(batch) = run.batches.get((gap.last.0 - gap.first.0) as usize) {
                let [is_joined, is_held] = [batch.get_point(), end]
                    .map(|point| archive.find_point(point.sequence).map(|own| own == point));
                if is_joined == Some(false) || is_held == Some(false) {
                    return self.record_failure(now, peer);
                }
                if is_held == Some(true) {
                    self.answers.local_point = Some(end);
                }
            }
            valid_runs.push(run);
            gap.first = range.last.next();
        }

        if valid_runs.is_empty() {
            self.record_failure(now, peer);
        } else {
            self.answers.add_answer(peer, valid_runs);
        }
    }
}

/// Returns the first missing sequences at or after `first`.
fn find_gap(archive: &Archive, first: Sequence) -> Option<SequenceRange> {
    let gap = archive
        .find_gaps()
        .into_iter()
        .find(|gap| gap.last >= first)?;
    Some(SequenceRange {
        first: gap.first.max(first),
        last: gap.last,
    })
}
