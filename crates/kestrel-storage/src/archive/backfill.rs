//! Fills gaps in the archive from peers, one request at a time. Each request goes to the next peer, so a slow or lying
//! one cannot set the pace.

use std::sync::Arc;
use std::time::Duration;

use kestrel_protocol::batch::FinalRun;
use kestrel_protocol::ids::{ReplicaId, Sequence};
use kestrel_protocol::message::peer::PeerMessage;

use super::file::{SequenceRange, trim_run};
use super::writer::{Archive, Source};
use crate::error::Result;
use crate::store::Store;

pub(crate) struct Backfill {
    store: Store,
    /// The peer of the latest request.
    peer: ReplicaId,
    /// The first sequence of the unanswered request.
    requested: Option<Sequence>,
    /// Requests since the last one that brought a run.
    attempt_count: usize,
    /// No peer has supplied the gaps before this sequence in the current pass.
    cursor: Sequence,
    deadline: Duration,
}

impl Backfill {
    pub fn new(store: &Store) -> Self {
        let (store, peer) = (store.clone(), store.replica);
        Self {
            store,
            peer,
            requested: None,
            attempt_count: 0,
            cursor: Sequence(0),
            deadline: Duration::ZERO,
        }
    }

    pub fn get_deadline(&self) -> Duration {
        self.deadline
    }

    /// Looks for gaps at the next poll, unless a request is unanswered.
    pub fn reset_deadline(&mut self) {
        if self.requested.is_none() {
            self.deadline = Duration::ZERO;
        }
    }

    /// Returns the request to send, if one is due.
    pub fn poll(
        &mut self,
        now: Duration,
        archive: &mut Archive,
    ) -> Result<Option<(ReplicaId, PeerMessage)>> {
        if now < self.deadline {
            return Ok(None);
        }
        let replica_count = self.store.cluster.get_replica_count();
        let cursor = self.cursor;
        let mut gaps = archive
            .find_gaps()
            .into_iter()
            .filter(|gap| gap.first >= cursor);
        if self.attempt_count >= replica_count - 1 {
            self.attempt_count = 0;
            self.cursor = gaps.next().map_or(self.cursor, |gap| gap.last.next());
        }
        self.requested = gaps.next().map(|gap| gap.first);
        let Some(first_sequence) = self.requested else {
            (self.cursor, self.attempt_count) = (Sequence(0), 0);
            self.deadline = now + self.store.options.backfill_retry_interval;
            archive.seal_file(Source::Backfill)?;
            return Ok(None);
        };
        let mut peers = self
            .store
            .cluster
            .iter_replicas()
            .filter(|peer| *peer != self.store.replica);
        let first_peer = ReplicaId(u16::from(self.store.replica == ReplicaId(0)));
        self.peer = peers.find(|peer| *peer > self.peer).unwrap_or(first_peer);
        self.attempt_count += 1;
        self.deadline = now + self.store.options.backfill_timeout;
        Ok(Some((
            self.peer,
            PeerMessage::BackfillRequest { first_sequence },
        )))
    }

    /// Archives the valid prefix of `runs`. There is one final history, so a chain with a commit proof is part of it.
    pub fn handle_answer(
        &mut self,
        now: Duration,
        (peer, first_sequence): (ReplicaId, Sequence),
        runs: Vec<Arc<FinalRun>>,
        archive: &mut Archive,
    ) -> Result<()> {
        if peer != self.peer
            || self
                .requested
                .take_if(|requested| *requested == first_sequence)
                .is_none()
        {
            return Ok(());
        }
        self.deadline = now + self.store.options.backfill_interval;
        let Some(mut gap) = archive
            .find_gaps()
            .into_iter()
            .find(|gap| gap.contains(first_sequence))
        else {
            return Ok(());
        };
        gap.first = first_sequence;
        for run in runs {
            let is_next =
                gap.first <= gap.last && SequenceRange::from_run(&run).contains(gap.first);
            if !is_next || !run.is_valid(&self.store.cluster) {
                break;
            }
            let run = trim_run(Arc::unwrap_or_clone(run), gap.first);
            archive.append_run(Source::Backfill, &run)?;
            gap.first = run.get_last_sequence().next();
            self.attempt_count = 0;
        }
        Ok(())
    }
}
