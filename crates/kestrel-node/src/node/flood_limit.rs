//! Keeps one firm's backlog from using all the capacity that the other firms leave (rule F6, journal/sweep-shares.md).
//!
//! The fair queue gives the others their rate. But at full utilization, every replica that is slower than the primary
//! builds a queue of its own, in which they wait too.

use std::time::Duration;

use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::token_bucket::compute_byte_cost;

/// A firm with fewer bytes in the primary's queue is not limited.
const BACKLOG_BYTES_MIN: usize = 256 << 10;
/// What a firm with a backlog may have ordered beyond the bytes of all other firms together.
const EXCESS_BYTES_PER_SECOND: u64 = 8 << 20;
/// The debt, as time at that rate, from which it is paused. It is 1 MiB.
const EXCESS_BURST: Duration = Duration::from_millis(125);
/// A firm is alone, and not limited, once no other has had an envelope ordered for this long.
const CONTENTION_DURATION: Duration = Duration::from_millis(200);

/// One envelope of a batch.
#[derive(Clone, Copy)]
pub(super) struct OrderedBytes {
    pub firm: ReplicaId,
    pub byte_count: usize,
    /// What the firm still has in the queue.
    pub queued_bytes: usize,
}

/// Only one firm at a time can exceed all others together, so it follows one.
#[derive(Default)]
pub(super) struct FloodLimit {
    throttled_firm: Option<ReplicaId>,
    refill_deadline: Duration,
    /// The firm and the time of the latest envelope.
    latest_envelope: Option<(ReplicaId, Duration)>,
    contended_until: Duration,
}

impl FloodLimit {
    /// Accounts for the envelopes of a batch. Returns the firm to pause, and for how long.
    pub fn charge_batch(
        &mut self,
        envelopes: impl Iterator<Item = OrderedBytes> + Clone,
        now: Duration,
    ) -> Option<(ReplicaId, Duration)> {
        let has_backlog = |envelope: &OrderedBytes| envelope.queued_bytes >= BACKLOG_BYTES_MIN;
        if self.refill_deadline <= now {
            let backlogs = envelopes.clone().filter(has_backlog);
            let largest = backlogs.max_by_key(|envelope| envelope.queued_bytes);
            self.throttled_firm = largest.map(|envelope| envelope.firm);
            self.refill_deadline = now;
        }

        let mut own_bytes = 0;
        let mut other_bytes = 0;
        for envelope in envelopes {
            self.note_envelope(envelope.firm, now);
            if Some(envelope.firm) != self.throttled_firm {
                other_bytes += envelope.byte_count;
            } else if has_backlog(&envelope) {
                own_bytes += envelope.byte_count;
            }
        }

        let cost = compute_byte_cost(own_bytes, EXCESS_BYTES_PER_SECOND);
        let credit = compute_byte_cost(other_bytes, EXCESS_BYTES_PER_SECOND);
        let mut debt = (self.refill_deadline - now + cost).saturating_sub(credit);
        if now >= self.contended_until {
            debt = debt.min(EXCESS_BURST);
        }
        self.refill_deadline = now + debt;

        let pause = debt.saturating_sub(EXCESS_BURST).min(cost);
        (self.throttled_firm.filter(|_| !pause.is_zero())).map(|firm| (firm, pause))
    }

    fn note_envelope(&mut self, firm: ReplicaId, now: Duration) {
        let previous = self.latest_envelope.replace((firm, now));
        if let Some((_, ordered_at)) = previous.filter(|(other, _)| *other != firm) {
            self.contended_until = ordered_at + CONTENTION_DURATION;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    /// Closes a batch every millisecond for 4 s. Each firm is given as its bytes per batch and its backlog. Returns the
    /// MiB/s of firm 0.
    fn measure_rate(firms: &[(usize, usize)]) -> usize {
        let mut limit = FloodLimit::default();
        let mut paused_until = vec![Duration::ZERO; firms.len()];
        let mut ordered_bytes = 0;
        for now in (1000..5000).map(Duration::from_millis) {
            let ready = (0..)
                .zip(firms)
                .filter(|(index, _)| paused_until[*index as usize] <= now);
            let batch =
                Vec::from_iter(
                    ready.map(|(index, &(byte_count, queued_bytes))| OrderedBytes {
                        firm: ReplicaId(index),
                        byte_count,
                        queued_bytes,
                    }),
                );
            let own = batch.iter().find(|envelope| envelope.firm == ReplicaId(0));
            ordered_bytes += own.map_or(0, |envelope| envelope.byte_count);
            if let Some((firm, pause)) = limit.charge_batch(batch.into_iter(), now) {
                assert_eq!(firm, ReplicaId(0));
                paused_until[0] = now + pause;
            }
        }
        ordered_bytes / MIB / 4
    }

    #[test]
    fn backlog_beside_other_firms_gets_their_rate_plus_the_excess() {
        assert_eq!(measure_rate(&[(64 << 10, MIB), (100, 0)]), 8);
        assert_eq!(measure_rate(&[(64 << 10, MIB), (6 << 10, 0)]), 14);
    }

    #[test]
    fn lone_firm_firm_without_backlog_and_common_overload_are_not_limited() {
        assert_eq!(measure_rate(&[(64 << 10, MIB)]), 62);
        assert_eq!(measure_rate(&[(64 << 10, 0), (100, 0)]), 62);
        assert_eq!(measure_rate(&[(64 << 10, MIB), (64 << 10, MIB)]), 62);
    }
}
