//! The work that peers have asked for, with a bounded queue and a budget for each.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kestrel_protocol::batch::FinalRun;
use kestrel_protocol::ids::{ReplicaId, Sequence};
use kestrel_protocol::message::peer::{HISTORY_BYTES_TARGET, PeerMessage, Progress};

use crate::archive::backfill::{BackfillRequest, BackfillSubject};

/// Queued chunk requests per peer. Of the other requests, one of each kind is queued.
const CHUNK_REQUEST_COUNT_MAX: usize = 4;
/// A peer is served while its charges reach at most this far into the future.
const CHARGE_BURST: Duration = Duration::from_millis(50);
/// A request costs at least this long, so that requests with empty answers are limited too.
const REQUEST_CHARGE: Duration = Duration::from_micros(250);

pub(crate) enum PeerRequest {
    History {
        first_sequence: Sequence,
        progress: Box<Progress>,
    },
    Backfill {
        first_sequence: Sequence,
    },
    Chunk {
        sequence: Sequence,
        index: u32,
    },
    BaseChunk {
        sequence: Sequence,
        index: u32,
    },
}

#[derive(Default)]
struct Peer {
    requests: VecDeque<PeerRequest>,
    /// The time at which the peer's budget has recovered from its answers so far.
    charged_until: Duration,
}

impl Peer {
    /// Returns the time from which the next request may be served, if there is one.
    fn get_ready_time(&self) -> Option<Duration> {
        (!self.requests.is_empty()).then(|| self.charged_until.saturating_sub(CHARGE_BURST))
    }
}

#[derive(Default)]
pub(crate) struct PeerQueue {
    peers: BTreeMap<ReplicaId, Peer>,
    /// The only request of the backfill whose answer is accepted.
    pub expected_answer: Option<BackfillRequest>,
    pub backfill_answer: Option<(BackfillRequest, PeerMessage)>,
}

impl PeerQueue {
    /// Queues `request`. At the limit of its kind it replaces the oldest, which its sender has stopped waiting for.
    pub fn push_request(&mut self, peer: ReplicaId, request: PeerRequest) {
        let count_max = match request {
            PeerRequest::Chunk { .. } => CHUNK_REQUEST_COUNT_MAX,
            _ => 1,
        };
        let kind = std::mem::discriminant(&request);
        let is_same_kind = |other: &PeerRequest| std::mem::discriminant(other) == kind;

        let requests = &mut self.peers.entry(peer).or_default().requests;
        if requests.iter().filter(|other| is_same_kind(other)).count() >= count_max
            && let Some(index) = requests.iter().position(is_same_kind)
        {
            requests.remove(index);
        }
        requests.push_back(request);
    }

    /// Queues a request or the expected answer, and drops any other message.
    pub fn push_message(&mut self, peer: ReplicaId, message: PeerMessage) {
        match message {
            PeerMessage::ChunkRequest { sequence, index } => {
                self.push_request(peer, PeerRequest::Chunk { sequence, index });
            }
            PeerMessage::BackfillRequest { first_sequence } => {
                self.push_request(peer, PeerRequest::Backfill { first_sequence });
            }
            PeerMessage::BaseChunkRequest { sequence, index } => {
                self.push_request(peer, PeerRequest::BaseChunk { sequence, index });
            }
            PeerMessage::Backfill {
                first_sequence,
                runs,
            } => {
                let answer = PeerMessage::Backfill {
                    first_sequence,
                    runs: limit_runs(runs),
                };
                self.push_answer(peer, BackfillSubject::Runs { first_sequence }, answer);
            }
            PeerMessage::BaseOffer { first_sequence, .. } => {
                self.push_answer(peer, BackfillSubject::Runs { first_sequence }, message);
            }
            PeerMessage::BaseChunk {
                sequence, index, ..
            } => {
                self.push_answer(
                    peer,
                    BackfillSubject::BaseChunk { sequence, index },
                    message,
                );
            }
            _ => {}
        }
    }

    fn push_answer(&mut self, peer: ReplicaId, subject: BackfillSubject, answer: PeerMessage) {
        let request = BackfillRequest { peer, subject };
        if self
            .expected_answer
            .take_if(|expected| *expected == request)
            .is_some()
        {
            self.backfill_answer = Some((request, answer));
        }
    }

    /// Returns the time from which [`Self::take_request`] returns a request.
    pub fn get_ready_time(&self) -> Option<Duration> {
        self.peers.values().filter_map(Peer::get_ready_time).min()
    }

    /// Takes a request of the peer that has used the least of its budget, unless every budget is exhausted.
    pub fn take_request(&mut self, now: Duration) -> Option<(ReplicaId, PeerRequest)> {
        let is_ready = |peer: &Peer| peer.get_ready_time().is_some_and(|time| time <= now);
        let ready_peers = self.peers.iter_mut().filter(|(_, peer)| is_ready(peer));
        let (id, peer) = ready_peers.min_by_key(|(_, peer)| peer.charged_until)?;
        Some((*id, peer.requests.pop_front()?))
    }

    /// Charges `peer` for a request whose answer takes `cost` of its budget.
    pub fn charge_peer(&mut self, now: Duration, peer: ReplicaId, cost: Duration) {
        let peer = self.peers.entry(peer).or_default();
        peer.charged_until = peer.charged_until.max(now) + cost.max(REQUEST_CHARGE);
    }
}

/// Drops the runs that a correct peer would not have added to its answer.
fn limit_runs(mut runs: Vec<Arc<FinalRun>>) -> Vec<Arc<FinalRun>> {
    let mut preceding_bytes = 0;
    runs.retain(|run| {
        let is_kept = preceding_bytes < HISTORY_BYTES_TARGET;
        preceding_bytes += run.get_size();
        is_kept
    });
    runs
}
