//! Decides which link a client thread reads next.
//!
//! The firms take turns, so a firm gains nothing by opening more links. The links without a key share one rate.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::token_bucket::TokenBucket;
use mio::Token;

/// Frames that one link may deliver before the next firm's turn.
const FRAMES_PER_TURN_MAX: usize = 16;
/// 2,000 frames per second, or about 5% of a core if each needs an answer. The links take turns frame by frame, so the attach of
/// a new one waits at most 0.5 s behind all that the port admits.
const ANONYMOUS_FRAME_COST: Duration = Duration::from_micros(500);
const ANONYMOUS_BURST: Duration = Duration::from_millis(100);
/// Credit that accumulates before the thread wakes for links without a key.
const ANONYMOUS_WAKE_INTERVAL: Duration = Duration::from_millis(5);

/// The links that may have frames to read.
#[derive(Default)]
pub struct ReadQueue {
    /// Each firm that has such links, with those links. Both are in the order of their turns.
    firms: VecDeque<(ReplicaId, VecDeque<Token>)>,
    /// Emptied queues, which keep their allocations.
    spare_queues: Vec<VecDeque<Token>>,
    anonymous: VecDeque<Token>,
    anonymous_budget: TokenBucket,
    is_anonymous_turn: bool,
}

impl ReadQueue {
    /// Adds a link of `firm`, or one without a key.
    pub fn push_link(&mut self, token: Token, firm: Option<ReplicaId>) {
        let Some(firm) = firm else {
            return self.anonymous.push_back(token);
        };

        if let Some((_, tokens)) = self.firms.iter_mut().find(|(other, _)| *other == firm) {
            tokens.push_back(token);
        } else {
            let mut tokens = self.spare_queues.pop().unwrap_or_default();
            tokens.push_back(token);
            self.firms.push_back((firm, tokens));
        }
    }

    /// Adds a link that has used its whole turn. A valid attach has given it a `firm`, and so costs no budget.
    pub fn return_link(&mut self, token: Token, firm: Option<ReplicaId>, now: Duration) {
        if firm.is_none() {
            self.anonymous_budget.charge(now, ANONYMOUS_FRAME_COST);
        }
        self.push_link(token, firm);
    }

    /// Removes the link whose turn it is at `now`, and returns it with the number of frames that it may deliver.
    pub fn take_turn(&mut self, now: Duration) -> Option<(Token, usize)> {
        self.is_anonymous_turn = !self.is_anonymous_turn || self.firms.is_empty();
        if self.is_anonymous_turn
            && self.anonymous_budget.get_debt(now) < ANONYMOUS_BURST
            && let Some(token) = self.anonymous.pop_front()
        {
            return Some((token, 1));
        }

        let (firm, mut tokens) = self.firms.pop_front()?;
        let token = tokens.pop_front().expect("a listed firm has a link");
        if tokens.is_empty() {
            self.spare_queues.push(tokens);
        } else {
            self.firms.push_back((firm, tokens));
        }
        Some((token, FRAMES_PER_TURN_MAX))
    }

    /// Returns whether a link with a key waits for its turn.
    pub fn has_backlog(&self) -> bool {
        !self.firms.is_empty()
    }

    /// Returns when the next turn is due, if any link waits.
    pub fn get_deadline(&self, now: Duration) -> Option<Duration> {
        if self.has_backlog() {
            return Some(now);
        }

        let debt = self.anonymous_budget.get_debt(now) + ANONYMOUS_WAKE_INTERVAL;
        (!self.anonymous.is_empty()).then(|| now + debt.saturating_sub(ANONYMOUS_BURST))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINK_COUNT: usize = 1000;

    #[test]
    fn link_waits_one_turn_behind_any_number_of_links_of_a_rival_or_without_a_key() {
        let mut queue = ReadQueue::default();
        for index in 0..LINK_COUNT {
            queue.push_link(Token(index), Some(ReplicaId(0)));
            queue.push_link(Token(LINK_COUNT + index), None);
        }
        let token = Token(2 * LINK_COUNT);
        queue.push_link(token, Some(ReplicaId(1)));

        let turns = Vec::from_iter(std::iter::from_fn(|| queue.take_turn(Duration::ZERO)));
        let earlier_turns = turns.iter().take_while(|(other, _)| *other != token);
        let frame_count: usize = earlier_turns.map(|(_, frame_count)| frame_count).sum();
        assert_eq!(frame_count, FRAMES_PER_TURN_MAX + 2);
        assert_eq!(turns.len(), 2 * LINK_COUNT + 1);
        assert_eq!(queue.get_deadline(Duration::ZERO), None);
    }

    #[test]
    fn links_without_a_key_wait_for_their_budget() {
        let mut queue = ReadQueue::default();
        queue.push_link(Token(0), None);
        let mut take_turns = |now| {
            let mut turn_count = 0;
            while let Some((token, _)) = queue.take_turn(now) {
                queue.return_link(token, None, now);
                turn_count += 1;
            }
            (turn_count, queue.get_deadline(now))
        };

        assert_eq!(
            take_turns(Duration::ZERO),
            (200, Some(ANONYMOUS_WAKE_INTERVAL))
        );
        assert_eq!(take_turns(ANONYMOUS_WAKE_INTERVAL).0, 10);
    }
}
