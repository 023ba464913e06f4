//! What the load threads and the subscribers note during a run, in a form that stays small.

use std::collections::BTreeMap;

use kestrel_book::{Event, EventKind, Liquidity};
use kestrel_client::Topic;
use kestrel_protocol::stream::PageTrace;

use crate::history::Completion;

const PAGE_WORDS: usize = 256;
const PAGE_POSITIONS: u64 = 64 * PAGE_WORDS as u64;

/// One bit per position, in pages, so that it neither moves its content nor covers the positions before the run.
#[derive(Clone, Default)]
pub(super) struct PositionSet(BTreeMap<u64, Box<[u64; PAGE_WORDS]>>);

impl PositionSet {
    fn insert_position(&mut self, position: u64) {
        let page = self.0.entry(position / PAGE_POSITIONS);
        let words = page.or_insert_with(|| Box::new([0; PAGE_WORDS]));
        words[(position % PAGE_POSITIONS / 64) as usize] |= 1 << (position % 64);
    }

    /// Returns the number of positions that `other` lacks.
    pub fn count_difference(&self, other: &Self) -> u64 {
        let mut count = 0;
        for (index, words) in &self.0 {
            let other_words = other.0.get(index).map_or(&[0; PAGE_WORDS], |words| words);
            for (word, other_word) in words.iter().zip(other_words) {
                count += u64::from((word & !other_word).count_ones());
            }
        }
        count
    }
}

/// A request that traded.
#[derive(Clone, Copy)]
pub(super) struct Taker {
    pub position: u64,
    pub filled_quantity: u64,
    pub scheduled_ns: u64,
}

/// The events that the results of one thread's timed requests imply.
#[derive(Clone, Default)]
pub struct ExpectedEvents {
    pub(super) takers: Vec<Taker>,
    /// The requests that changed a price level.
    pub(super) depth_positions: PositionSet,
}

impl ExpectedEvents {
    pub fn record_request(&mut self, completion: &Completion, scheduled_ns: u64, is_cancel: bool) {
        let &Completion {
            position,
            filled_quantity,
            ..
        } = completion;
        if filled_quantity > 0 {
            self.takers.push(Taker {
                position,
                filled_quantity,
                scheduled_ns,
            });
        }
        if filled_quantity > 0
            || completion.open_quantity > 0
            || is_cancel && completion.is_accepted
        {
            self.depth_positions.insert_position(position);
        }
    }
}

/// The fills of one request that one update delivered.
#[derive(Clone, Copy)]
pub(super) struct FillGroup {
    pub position: u64,
    pub received_ns: u64,
    pub trace: Option<PageTrace>,
    pub fill_count: u64,
    pub quantity: u64,
}

/// What one subscription has received.
#[derive(Clone)]
pub struct StreamLog {
    pub(super) topic: Topic,
    pub(super) event_count: u64,
    pub(super) gap_count: u64,
    /// The taker's executions, or the trades.
    pub(super) taker_fills: Vec<FillGroup>,
    pub(super) maker_fills: Vec<FillGroup>,
    pub(super) depth_positions: PositionSet,
}

impl StreamLog {
    pub(super) fn new(topic: Topic) -> Self {
        Self {
            topic,
            event_count: 0,
            gap_count: 0,
            taker_fills: Vec::new(),
            maker_fills: Vec::new(),
            depth_positions: PositionSet::default(),
        }
    }

    pub(super) fn record_event(
        &mut self,
        event: &Event,
        received_ns: u64,
        find_trace: impl FnOnce() -> Option<PageTrace>,
    ) {
        let position = event.position.0;
        let (groups, quantity) = match &event.kind {
            EventKind::Execution(execution) => match execution.liquidity {
                Liquidity::Taker => (&mut self.taker_fills, execution.quantity.0),
                Liquidity::Maker => (&mut self.maker_fills, execution.quantity.0),
            },
            EventKind::Trade(trade) => (&mut self.taker_fills, trade.quantity.0),
            EventKind::Depth(_) => {
                self.event_count += 1;
                return self.depth_positions.insert_position(position);
            }
            _ => return,
        };
        self.event_count += 1;
        match groups.last_mut() {
            Some(group) if (group.position, group.received_ns) == (position, received_ns) => {
                group.fill_count += 1;
                group.quantity = group.quantity.saturating_add(quantity);
            }
            _ => groups.push(FillGroup {
                position,
                received_ns,
                trace: find_trace(),
                fill_count: 1,
                quantity,
            }),
        }
    }
}
