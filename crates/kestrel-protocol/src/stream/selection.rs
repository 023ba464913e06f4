//! Chooses the replicas that send a stream (`journal/event-streams.md`).
//!
//! Normally `f + 1` do: one sends events, and the others digests. At least one of them is correct, so the subscriber
//! learns of every event. If they do not agree on it in time, it *hedges*: it subscribes to all other replicas too, and
//! later keeps the `f + 1` that have taken part in the fewest such delays. At most `f` replicas ever send digests, so any
//! `f + 1` correct ones include one that sends events.
//!
//! A hedge lasts until the stream has advanced and `2f + 1` replicas serve it. At least `f + 1` of those are correct, so
//! faulty replicas cannot end it before the distant correct ones have answered.
//!
//! A private stream with few events has `f` spare sources, so that a fill does not wait for the slowest replica.

use std::time::Duration;

use super::source::{RENEWAL_INTERVAL, Source};
use super::{Cursor, Detail, PUBLIC_PAGE_INTERVAL, Topic};
use crate::ids::Timestamp;

/// Time from the first report of an event to the hedge. Each hedge doubles it, so that an overloaded cluster does not
/// also have to send every stream from all replicas.
const HEDGE_TIMEOUT_MIN: Duration = Duration::from_millis(2);
const HEDGE_TIMEOUT_MAX: Duration = Duration::from_millis(256);
/// The hedge timeout halves after each interval of this length without a hedge.
const HEDGE_DECAY_INTERVAL: Duration = Duration::from_secs(4);
/// How long all replicas keep sending after a hedge has succeeded.
const HEDGE_DURATION: Duration = Duration::from_millis(100);
/// Time for reaching a [`Target`]. An idle cluster orders a batch every second.
const STALL_TIMEOUT: Duration = RENEWAL_INTERVAL.saturating_mul(3);
/// A private stream has spare sources unless the previous interval of this length had more events than this.
const RATE_INTERVAL: Duration = Duration::from_secs(1);
const SPARE_EVENT_COUNT_MAX: usize = 16_384;

/// An event that a replica has reported, and that has not been agreed on.
#[derive(Clone, Copy)]
struct Claim {
    cursor: Cursor,
    deadline: Duration,
}

/// The furthest progress that any source had reported when the agreed cursor was `start`. A source that withholds
/// progress, or confirms it in tiny steps, keeps the stream from reaching it by `deadline`.
#[derive(Default)]
struct Target {
    start: Cursor,
    end: Cursor,
    timestamp: Timestamp,
    deadline: Duration,
}

impl Target {
    fn new(sources: &[Source], start: Cursor, now: Duration) -> Self {
        let progress = sources.iter().filter_map(Source::get_progress);
        Self {
            start,
            end: sources.iter().map(Source::get_end).fold(start, Cursor::max),
            timestamp: progress
                .map(|progress| progress.timestamp)
                .max()
                .unwrap_or_default(),
            deadline: now + STALL_TIMEOUT,
        }
    }

    fn is_reached(&self, cursor: Cursor, timestamp: Timestamp) -> bool {
        cursor > self.start && cursor >= self.end && timestamp >= self.timestamp
    }
}

enum State {
    /// All replicas send until the agreed cursor exceeds `cursor`, and `2f + 1` of them serve the stream.
    Hedging {
        cursor: Cursor,
    },
    /// All replicas send until `deadline`. The sources are then chosen among those that have reached `cursor`.
    Comparing {
        cursor: Cursor,
        deadline: Duration,
    },
    Selected {
        claim: Option<Claim>,
    },
}

pub(super) struct Selection {
    state: State,
    /// Indexed by replica. Replicas with a lower penalty are preferred.
    penalties: Vec<u32>,
    /// The replica that is preferred among equal penalties. It is random, which spreads the subscribers.
    first_index: usize,
    fault_limit: usize,
    is_private: bool,
    has_spare_sources: bool,
    /// The events since the start of the interval that ends at `rate_time`.
    event_count: usize,
    rate_time: Duration,
    /// The delay that the replicas add to the topic by design.
    pacing_delay: Duration,
    hedge_timeout: Duration,
    decay_time: Duration,
    cursor: Cursor,
    target: Target,
}

impl Selection {
    pub fn new(replica_count: usize, fault_limit: usize, topic: Topic, seed: u64) -> Self {
        Self {
            state: State::Hedging {
                cursor: Cursor::default(),
            },
            penalties: vec![0; replica_count],
            first_index: (seed % replica_count as u64) as usize,
            fault_limit,
            is_private: topic == Topic::Private,
            has_spare_sources: topic == Topic::Private,
            event_count: 0,
            rate_time: Duration::ZERO,
            pacing_delay: if topic == Topic::Private {
                Duration::ZERO
            } else {
                PUBLIC_PAGE_INTERVAL
            },
            hedge_timeout: HEDGE_TIMEOUT_MIN,
            decay_time: Duration::ZERO,
            cursor: Cursor::default(),
            target: Target::default(),
        }
    }

    /// Returns when [`Self::update_sources`] must be called without new input.
    pub fn get_deadline(&self) -> Duration {
        match self.state {
            State::Hedging { .. } => Duration::MAX,
            State::Comparing { deadline, .. } => deadline,
            State::Selected { claim: Some(claim) } => claim.deadline.min(self.target.deadline),
            State::Selected { claim: None } => self.target.deadline,
        }
    }

    pub fn count_events(&mut self, event_count: usize) {
        self.event_count = self.event_count.saturating_add(event_count);
    }

    /// Selects the sources again if the rate of events has crossed its limit.
    fn update_spare_sources(&mut self, sources: &mut [Source], now: Duration) {
        self.rate_time = now + RATE_INTERVAL;
        let is_sparse = std::mem::take(&mut self.event_count) <= SPARE_EVENT_COUNT_MAX;
        if std::mem::replace(&mut self.has_spare_sources, is_sparse) != is_sparse {
            self.enable_all_sources(sources, Cursor::default());
        }
    }

    /// Sets each source's detail. `cursor` and `timestamp` are the progress that the sources agree on.
    pub fn update_sources(
        &mut self,
        sources: &mut [Source],
        cursor: Cursor,
        timestamp: Timestamp,
        now: Duration,
    ) {
        self.cursor = cursor;
        if self.target.is_reached(cursor, timestamp) {
            self.target = Target::new(sources, cursor, now);
        }
        if now >= self.decay_time {
            self.hedge_timeout = HEDGE_TIMEOUT_MIN.max(self.hedge_timeout / 2);
            self.decay_time = now + HEDGE_DECAY_INTERVAL;
        }
        if self.is_private && now >= self.rate_time {
            self.update_spare_sources(sources, now);
        }

        match self.state {
            State::Hedging { cursor: stalled } => {
                let serving = sources.iter().filter(|source| source.is_serving(cursor));
                if cursor > stalled && serving.count() > 2 * self.fault_limit {
                    self.state = State::Comparing {
                        cursor,
                        deadline: now + HEDGE_DURATION,
                    };
                }
            }
            State::Comparing { deadline, .. } if now < deadline => {}
            State::Comparing {
                cursor: required, ..
            } => {
                self.state = if self.select_sources(sources, required) {
                    self.target = Target::new(sources, cursor, now);
                    State::Selected {
                        claim: self.find_claim(sources, now),
                    }
                } else {
                    State::Hedging { cursor }
                };
            }
            State::Selected { claim } => {
                let claim = claim
                    .filter(|claim| claim.cursor >= cursor)
                    .or_else(|| self.find_claim(sources, now));
                self.state = State::Selected { claim };

                if now >= self.get_deadline()
                    || sources.iter().any(|source| source.is_refusing(cursor))
                {
                    self.start_hedge(sources, claim.map_or(cursor, |claim| claim.cursor), now);
                }
            }
        }
    }

    /// Returns the latest reported event. Timing that one, and not the next, exposes a replica with a constant delay.
    fn find_claim(&self, sources: &[Source], now: Duration) -> Option<Claim> {
        let claims = sources
            .iter()
            .filter_map(|source| Some((source.get_last_claim()?, source.is_current())));
        let (cursor, is_current) = claims.max()?;

        // Replicas that read old events from their disks differ by far more.
        let timeout = if is_current {
            self.hedge_timeout + self.pacing_delay
        } else {
            HEDGE_TIMEOUT_MAX
        };
        Some(Claim {
            cursor,
            deadline: now + timeout,
        })
    }

    /// A replica that has not reached `disputed_cursor` is late. One that has may have lied, and gets a lower penalty.
    fn start_hedge(&mut self, sources: &mut [Source], disputed_cursor: Cursor, now: Duration) {
        for (source, penalty) in sources.iter().zip(&mut self.penalties) {
            if source.get_detail().is_some() {
                let is_late = source.get_end() <= disputed_cursor;
                *penalty = penalty.saturating_add(1 + u32::from(is_late));
            }
        }

        self.hedge_timeout = HEDGE_TIMEOUT_MAX.min(2 * self.hedge_timeout);
        self.decay_time = now + HEDGE_DECAY_INTERVAL;
        self.enable_all_sources(sources, self.cursor);
    }

    /// All replicas then send at least until the agreed cursor exceeds `cursor`.
    fn enable_all_sources(&mut self, sources: &mut [Source], cursor: Cursor) {
        for source in sources
            .iter_mut()
            .filter(|source| source.get_detail().is_none())
        {
            source.set_detail(Some(Detail::Events));
        }
        self.state = State::Hedging { cursor };
    }

    /// Keeps `f + 1` sources that have reached `required_cursor`, and the spare ones. Returns whether there are `f + 1`.
    fn select_sources(&self, sources: &mut [Source], required_cursor: Cursor) -> bool {
        let is_eligible =
            |source: &Source| source.get_end() >= required_cursor && source.is_serving(self.cursor);
        let mut indexes: Vec<usize> = (self.first_index..sources.len())
            .chain(0..self.first_index)
            .filter(|index| is_eligible(&sources[*index]))
            .collect();
        if indexes.len() <= self.fault_limit {
            return false;
        }

        indexes.sort_by_key(|index| self.penalties[*index]);
        let spare_count = usize::from(self.has_spare_sources) * self.fault_limit;
        indexes.truncate(self.fault_limit + 1 + spare_count);
        let mut event_indexes = indexes.clone();
        event_indexes.retain(|index| sources[*index].get_detail() == Some(Detail::Events));
        event_indexes.truncate(indexes.len() - self.fault_limit);

        // Otherwise each hedge would return a distant stream to the smallest window.
        let recent_bytes = sources
            .iter()
            .map(|source| source.window.get_recent_bytes());
        let inherited_bytes = recent_bytes.max().unwrap_or(0);

        for (index, source) in sources.iter_mut().enumerate() {
            let detail = if event_indexes.contains(&index) {
                Detail::Events
            } else {
                Detail::Digests
            };
            source.set_detail(indexes.contains(&index).then_some(detail));
            if source.get_detail().is_some() {
                source.window.raise_recent_bytes(inherited_bytes);
            }
        }
        true
    }
}
