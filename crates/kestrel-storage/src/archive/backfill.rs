//! Fills gaps in the archive from peers, one request at a time.
//!
//! Each request goes to the next peer, so none sets the pace. A peer that has failed is asked again only after
//! `backfill_retry_interval`, or for batches that all others lack.

use std::sync::Arc;
use std::time::Duration;

use kestrel_protocol::batch::FinalRun;
use kestrel_protocol::ids::{ReplicaId, Sequence};

use super::answers::Answers;
use super::file::{SequenceRange, trim_run};
use super::writer::{Archive, Source};
use crate::error::Result;
use crate::store::Store;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct BackfillRequest {
    pub peer: ReplicaId,
    pub first_sequence: Sequence,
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
    /// No peer has supplied the gaps before this sequence in the current pass.
    cursor: Sequence,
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
            cursor: Sequence(0),
            deadline: Duration::ZERO,
        }
    }

    pub fn get_deadline(&self) -> Duration {
        self.deadline
    }

    /// Looks for gaps at the next poll, unless a request is unanswered.
    pub fn reset_deadline(&mut self) {
        if self.unanswered.is_none() {
            self.deadline = Duration::ZERO;
        }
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
            self.record_failure(now, request.peer);
        }

        while let Some(gap) = find_gap(archive, self.cursor) {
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
                self.clear_failures();
                continue;
            }
            if let Some(peer) = peer {
                self.peer = peer;
                self.deadline = now + self.store.options.backfill_timeout;
                self.unanswered = Some(BackfillRequest {
                    peer,
                    first_sequence: gap.first,
                });
                return Ok(self.unanswered);
            }
            self.cursor = self.resume_sequence.unwrap_or(gap.last.next());
            self.clear_failures();
        }

        self.cursor = Sequence(0);
        self.clear_failures();
        self.deadline = now + self.store.options.backfill_retry_interval;
        archive.seal_file(Source::Backfill)?;
        archive.reload_index()?;
        Ok(None)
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
    }

    /// Keeps the valid prefix of `runs` for the next [`Self::poll`].
    pub fn handle_answer(
        &mut self,
        now: Duration,
        request: BackfillRequest,
        runs: Vec<Arc<FinalRun>>,
        archive: &Archive,
    ) {
        if self
            .unanswered
            .take_if(|unanswered| *unanswered == request)
            .is_none()
        {
            return;
        }
        self.deadline = now + self.store.options.backfill_interval;
        let gap = find_gap(archive, request.first_sequence);
        let Some(mut gap) = gap.filter(|gap| gap.first == request.first_sequence) else {
            return;
        };

        let mut later_sequence = None;
        let mut valid_runs: Vec<FinalRun> = Vec::new();
        for run in runs {
            let range = SequenceRange::from_run(&run);
            let is_useful = range.first.max(gap.first) <= range.last.min(gap.last);
            if !is_useful || !run.is_valid(&self.store.cluster) {
                break;
            }
            if range.first > gap.first {
                later_sequence = Some(range.first);
                break;
            }
            let run = trim_run(Arc::unwrap_or_clone(run), gap.first);
            if valid_runs
                .last()
                .is_some_and(|previous| previous.proof.body.0.point != run.batches[0].parent)
            {
                break;
            }
            valid_runs.push(run);
            gap.first = range.last.next();
        }

        if valid_runs.is_empty() {
            self.record_failure(now, request.peer);
            self.resume_sequence = self.resume_sequence.into_iter().chain(later_sequence).min();
        } else {
            self.answers.add_answer(request.peer, valid_runs);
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
