//! Fetches one block on which `f + 1` peers agree.

use std::cmp::Reverse;
use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec;
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::stream::Cursor;

use super::{BackfillAnswer, BackfillRequest, compute_records_digest};

pub(super) enum Fetch {
    /// The records from `start` to the end of the gap.
    Confirmed { start: Cursor, records: Bytes },
    /// The next attempt should end at `next_end`. If `may_be_held`, too few peers have said that they lack the events.
    Unconfirmed { next_end: Cursor, may_be_held: bool },
}

struct Peer {
    id: ReplicaId,
    /// The time of its attempts as the source, with their confirmations, and that of its own confirmations. For each
    /// role the peers with the least are asked first, so a slow or lying one takes no more than an equal share.
    source_time: Duration,
    confirmation_time: Duration,
    /// A peer that has failed to answer is not asked again in the same pass.
    has_failed: bool,
}

pub(super) struct Peers<'a, Exchange> {
    cluster: &'a Cluster,
    peers: Vec<Peer>,
    fault_limit: usize,
    exchange: Exchange,
}

impl<'a, Exchange: FnMut(ReplicaId, &[u8]) -> Option<Vec<u8>>> Peers<'a, Exchange> {
    pub fn new(cluster: &'a Cluster, own_id: ReplicaId, exchange: Exchange) -> Self {
        let create_peer = |id| Peer {
            id,
            source_time: Duration::ZERO,
            confirmation_time: Duration::ZERO,
            has_failed: false,
        };
        Self {
            peers: cluster
                .iter_replicas()
                .filter(|id| *id != own_id)
                .map(create_peer)
                .collect(),
            fault_limit: cluster.get_fault_limit(),
            exchange,
            cluster,
        }
    }

    pub fn start_pass(&mut self) {
        for peer in &mut self.peers {
            peer.has_failed = false;
        }
    }

    fn send_request(
        &mut self,
        peer_index: usize,
        request: &BackfillRequest,
    ) -> Option<BackfillAnswer> {
        let peer = self
            .peers
            .get_mut(peer_index)
            .filter(|peer| !peer.has_failed)?;

        let answer = (self.exchange)(peer.id, &codec::encode(request))
            .and_then(|answer| codec::decode(&answer).ok());

        peer.has_failed = answer.is_none();
        answer
    }

    /// Tries each peer as the source of the last block of `gap`. If `f + 1` correct peers hold the last event, the one
    /// whose block starts latest sends a range that the others can confirm.
    pub fn fetch_block(
        &mut self,
        partition_index: usize,
        gap: &Range<Cursor>,
        is_skip_exact: bool,
    ) -> Fetch {
        self.peers.sort_by_key(|peer| peer.source_time);
        let request = BackfillRequest {
            partition_index,
            range: gap.clone(),
            is_confirmation: false,
        };
        let configuration_number = self.cluster.get_configuration_number();
        let mut holder_count = 0;
        let mut held_ends = Vec::new();

        for source_index in 0..self.peers.len() {
            let start_time = Instant::now();
            let answer = self.send_request(source_index, &request);
            let is_confirmed = match &answer {
                Some(BackfillAnswer::Records { start, records }) if gap.contains(start) => {
                    let confirmation = BackfillRequest {
                        partition_index,
                        range: *start..gap.end,
                        is_confirmation: true,
                    };
                    // After a change of members, one of the `f + 1` answers can be that of an evicted key.
                    self.confirm_records(source_index, &confirmation, records)
                        && self.cluster.get_configuration_number() == configuration_number
                }
                _ => false,
            };
            self.peers[source_index].source_time += start_time.elapsed();

            match answer {
                Some(BackfillAnswer::Records { start, records }) if is_confirmed => {
                    return Fetch::Confirmed { start, records };
                }
                Some(BackfillAnswer::Records { start, .. }) if gap.contains(&start) => {
                    holder_count += 1
                }
                Some(BackfillAnswer::Missing { held_end }) if held_end < gap.end => {
                    held_ends.push(held_end)
                }
                _ => {}
            }
        }

        // An exact skip goes to the latest cursor that `f + 1` peers may hold. The other kind goes at least as far as
        // one correct peer's gap.
        held_ends.sort_by_key(|held_end| Reverse(*held_end));
        let rank = if is_skip_exact {
            self.fault_limit.saturating_sub(holder_count)
        } else {
            self.fault_limit
        };
        Fetch::Unconfirmed {
            next_end: held_ends.get(rank).copied().unwrap_or(gap.start),
            may_be_held: self.peers.len() - held_ends.len() > self.fault_limit,
        }
    }

    /// Returns whether `f` peers other than the source send the digest of `records`.
    fn confirm_records(
        &mut self,
        source_index: usize,
        request: &BackfillRequest,
        records: &[u8],
    ) -> bool {
        let expected = compute_records_digest(records);
        let mut indexes =
            Vec::from_iter((0..self.peers.len()).filter(|index| *index != source_index));
        indexes.sort_by_key(|index| self.peers[*index].confirmation_time);

        let mut missing_count = self.fault_limit;
        for index in indexes {
            if missing_count == 0 {
                break;
            }
            let start_time = Instant::now();
            let answer = self.send_request(index, request);
            self.peers[index].confirmation_time += start_time.elapsed();
            if matches!(answer, Some(BackfillAnswer::Digest(digest)) if digest == expected) {
                missing_count -= 1;
            }
        }
        missing_count == 0
    }
}
