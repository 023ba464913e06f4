//! Limits what one peer can make this replica read and decode, before the bytes are used.

use std::time::Duration;

use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::message::peer::{PEER_MESSAGE_BYTES_MAX, PeerMessage, PeerMessageKind};
use kestrel_protocol::token_bucket::{TokenBucket, compute_byte_cost};

/// Requests to one peer whose large answers are still accepted.
const UNANSWERED_COUNT_MAX: u32 = 8;
/// Allows for the parts of a proposal or a new view that do not grow with the batch.
const FRAME_OVERHEAD_BYTES: usize = 512 << 10;
/// The rate at which a peer's messages are read, other than its proposals while it is the primary.
/// A backup sends under 4 MB/s. Each message counts as at least `MESSAGE_BYTES_MIN`.
const UNSOLICITED_BYTES_PER_SECOND: u64 = 16 << 20;
const MESSAGE_BYTES_MIN: usize = 512;
/// Answers are read this many times as fast. They are not free, because any peer can provoke fetches.
const ANSWER_RATE_FACTOR: usize = 4;
const UNSOLICITED_BURST: Duration = Duration::from_millis(250);

pub struct ReadBudget {
    unsolicited_bytes_max: usize,
    unanswered_count: u32,
    bucket: TokenBucket,
}

impl ReadBudget {
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            // A proposal's MACs add at most a fifth to its batch.
            unsolicited_bytes_max: cluster.get_limits().batch_bytes_max * 5 / 4
                + FRAME_OVERHEAD_BYTES,
            unanswered_count: 0,
            bucket: TokenBucket::default(),
        }
    }

    pub fn get_unsolicited_bytes_max(&self) -> usize {
        self.unsolicited_bytes_max
    }

    /// Returns the size of the largest frame that the peer may send now.
    pub fn get_frame_bytes_max(&self) -> usize {
        if self.unanswered_count > 0 {
            PEER_MESSAGE_BYTES_MAX
        } else {
            self.unsolicited_bytes_max
        }
    }

    /// Returns when the link may be read again, if that is after `now`.
    pub fn get_pause_end(&self, now: Duration) -> Option<Duration> {
        let excess = self.bucket.get_debt(now).saturating_sub(UNSOLICITED_BURST);
        (!excess.is_zero()).then_some(now + excess)
    }

    pub fn note_sent(&mut self, message: &PeerMessage) {
        if PeerMessageKind::from(message).is_request() {
            self.unanswered_count = UNANSWERED_COUNT_MAX.min(self.unanswered_count + 1);
        }
    }

    /// Charges a frame of `byte_count` bytes that may be the answer to a request. A correct answer is seldom over
    /// `expected_bytes_max`, so the rest is charged like unsolicited bytes.
    pub fn charge_answer(&mut self, byte_count: usize, expected_bytes_max: usize, now: Duration) {
        let is_solicited = self.unanswered_count > 0;
        self.unanswered_count -= u32::from(is_solicited);
        let expected_bytes = if is_solicited {
            byte_count.min(expected_bytes_max)
        } else {
            0
        };
        self.charge_message(
            byte_count - expected_bytes + expected_bytes / ANSWER_RATE_FACTOR,
            now,
        );
    }

    pub fn charge_message(&mut self, byte_count: usize, now: Duration) {
        self.bucket.charge(
            now,
            compute_byte_cost(
                byte_count.max(MESSAGE_BYTES_MIN),
                UNSOLICITED_BYTES_PER_SECOND,
            ),
        );
    }
}
