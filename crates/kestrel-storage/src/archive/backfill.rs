//! Fills gaps in the archive from peers, one request at a time.
//!
//! Each request goes to the next peer, so none sets the pace. A peer that has failed is asked again only after
//! `backfill_retry_interval`, or for batches that all others lack.

use std::sync::Arc;
use std::time::Duration;

use kestrel_protocol::batch::FinalRun;
use kestrel_protocol::ids::{ReplicaId, Sequence};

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
            if let Some(peer) = self.choose_peer(now) {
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
        let is_candidate =
            |peer: &ReplicaId| *peer != self.store.replica && !self.failed_peers.contains(peer);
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

    /// Archives the valid prefix of `runs`. There is one final history, so a chain with a commit proof is part of it.
    pub fn handle_answer(
        &mut self,
        now: Duration,
        request: BackfillRequest,
        runs: Vec<Arc<FinalRun>>,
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
        let gap = find_gap(archive, request.first_sequence);
        let Some(mut gap) = gap.filter(|gap| gap.first == request.first_sequence) else {
            return Ok(());
        };

        let mut later_sequence = None;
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
            archive.append_run(
                Source::Backfill,
                &trim_run(Arc::unwrap_or_clone(run), gap.first),
            )?;
            gap.first = range.last.next();
        }

        if gap.first == request.first_sequence {
            self.record_failure(now, request.peer);
            self.resume_sequence = self.resume_sequence.into_iter().chain(later_sequence).min();
        } else {
            self.clear_failures();
        }
        Ok(())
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
