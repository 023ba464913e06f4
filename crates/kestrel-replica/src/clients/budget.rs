//! What one client thread sends to each firm, and holds for it.

use std::time::Duration;

use kestrel_node::account::{FirmAccount, KeyUsage};
use kestrel_protocol::cluster::REPLICA_COUNT_MAX;
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::token_bucket::compute_byte_cost;
use mio::Token;

use super::recipients::CopyKind;

/// The rate at which one firm's messages are copied to its links. Further copies are dropped. The replies to 2,000,000
/// requests/s take a quarter of it.
const FIRM_BYTES_PER_SECOND: u64 = 128 << 20;
/// The first copy of a reply is charged to the log quota. A duplicate counts as this multiple of its size.
const DUPLICATE_FACTOR: usize = 8;
/// What a duplicate counts as if it needs a write of its own: 8,000 system calls per second.
const DUPLICATE_WRITE_BYTES: usize = 16 << 10;
/// The rate for large duplicates, and those to links that have not asked for them: 1 MiB or 500 writes per second.
const UNREQUESTED_BYTES_PER_SECOND: u64 = 8 << 20;
/// A link with this many unsent bytes gets only the first copy of a message that it has asked for.
pub const DUPLICATE_UNSENT_BYTES_MAX: usize = 256 << 10;
/// Unsent bytes on all links of one thread.
const UNSENT_BYTES_MAX: usize = 32 << 20;

/// A firm has a budget for each, so that neither its subscriptions nor its idle links displace its replies.
#[derive(Clone, Copy)]
pub enum TrafficClass {
    Answers,
    Streams,
    UnrequestedDuplicates,
}

/// What one copy of a frame is charged as.
#[derive(Clone, Copy)]
pub struct CopyCost {
    class: TrafficClass,
    cost: Duration,
}

impl CopyCost {
    pub fn new(class: TrafficClass, kind: CopyKind, frame_bytes: usize, needs_write: bool) -> Self {
        let duplicate_bytes =
            DUPLICATE_FACTOR * frame_bytes + usize::from(needs_write) * DUPLICATE_WRITE_BYTES;
        let (class, byte_count, bytes_per_second) = match (kind.is_duplicate, kind.is_requested) {
            (false, _) => (class, frame_bytes, FIRM_BYTES_PER_SECOND),
            (true, true) if frame_bytes <= DUPLICATE_UNSENT_BYTES_MAX => {
                (class, duplicate_bytes, FIRM_BYTES_PER_SECOND)
            }
            // One copy of a large frame occupies the thread for milliseconds, and any link can send an envelope.
            (true, _) => (
                TrafficClass::UnrequestedDuplicates,
                duplicate_bytes,
                UNREQUESTED_BYTES_PER_SECOND,
            ),
        };
        Self {
            class,
            cost: compute_byte_cost(byte_count, bytes_per_second),
        }
    }
}

/// One client's part of [`OutputBudgets`].
pub struct ClientUsage {
    pub firm: ReplicaId,
    by_class: [KeyUsage; 3],
}

impl ClientUsage {
    pub fn new(firm: ReplicaId) -> Self {
        Self {
            firm,
            by_class: Default::default(),
        }
    }
}

#[derive(Default)]
pub struct OutputBudgets([[FirmAccount<30>; 3]; REPLICA_COUNT_MAX]);

impl OutputBudgets {
    /// Charges one copy if `client` has credit, and returns whether it did.
    pub fn try_charge(&mut self, client: &mut ClientUsage, copy: CopyCost, now: Duration) -> bool {
        let account = &mut self.0[client.firm.to_index()][copy.class as usize];
        account.try_charge(&mut client.by_class[copy.class as usize], copy.cost, now)
    }
}

/// Takes the unsent bytes, the firm and the token of each link, and returns the links to close so that the others hold at
/// most [`UNSENT_BYTES_MAX`]. Each is the largest of the firm that holds the most.
pub fn select_links_to_close(mut backlogs: Vec<(usize, Option<ReplicaId>, Token)>) -> Vec<Token> {
    let mut firms = vec![(0, Vec::new()); REPLICA_COUNT_MAX + 1];
    backlogs.sort_unstable();
    for (byte_count, firm, token) in backlogs {
        let (firm_bytes, links) = &mut firms[firm.map_or(REPLICA_COUNT_MAX, ReplicaId::to_index)];
        *firm_bytes += byte_count;
        links.push((byte_count, token));
    }

    let mut tokens = Vec::new();
    while firms
        .iter()
        .map(|(firm_bytes, _)| firm_bytes)
        .sum::<usize>()
        > UNSENT_BYTES_MAX
        && let Some((firm_bytes, links)) =
            firms.iter_mut().max_by_key(|(firm_bytes, _)| *firm_bytes)
        && let Some((byte_count, token)) = links.pop()
    {
        *firm_bytes -= byte_count;
        tokens.push(token);
    }
    tokens
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_reply_is_duplicated_rarely_even_to_links_that_have_asked_for_it() {
        let mut budgets = OutputBudgets::default();
        let mut client = ClientUsage::new(ReplicaId(0));
        let kind = CopyKind {
            is_duplicate: true,
            is_requested: true,
        };
        let cost = CopyCost::new(TrafficClass::Answers, kind, 2 << 20, true);
        let times = (0..10_000).map(Duration::from_millis);
        let copy_count = times
            .filter(|now| budgets.try_charge(&mut client, cost, *now))
            .count();
        assert!((1..=6).contains(&copy_count), "{copy_count}");
    }

    #[test]
    fn many_keys_get_no_more_copies_than_one_and_displace_nobody() {
        const REPLY_BYTES: usize = 500_000;
        let mut budgets = OutputBudgets::default();
        let mut keys = Vec::from_iter((0..32).map(|_| ClientUsage::new(ReplicaId(0))));
        let (mut sibling, mut rival) = (
            ClientUsage::new(ReplicaId(0)),
            ClientUsage::new(ReplicaId(1)),
        );

        let kind = CopyKind {
            is_duplicate: false,
            is_requested: true,
        };
        let compute_cost =
            |byte_count| CopyCost::new(TrafficClass::Answers, kind, byte_count, true);
        let mut copied_bytes = 0;
        for now in (0..1000).step_by(10).map(Duration::from_millis) {
            for key in &mut keys {
                while budgets.try_charge(key, compute_cost(REPLY_BYTES), now) {
                    copied_bytes += REPLY_BYTES;
                }
            }
            assert!(budgets.try_charge(&mut sibling, compute_cost(100), now));
            assert!(budgets.try_charge(&mut rival, compute_cost(REPLY_BYTES), now));
        }
        assert!(
            (120 << 20..140 << 20).contains(&copied_bytes),
            "{copied_bytes}"
        );
    }

    #[test]
    fn many_small_backlogs_of_one_firm_close_no_link_of_another() {
        let mut backlogs =
            Vec::from_iter((0..60).map(|index| (1 << 20, Some(ReplicaId(0)), Token(index))));
        backlogs.push((2 << 20, Some(ReplicaId(1)), Token(60)));
        let tokens = select_links_to_close(backlogs);
        assert!(
            tokens.len() == 30 && !tokens.contains(&Token(60)),
            "{tokens:?}"
        );
    }
}
