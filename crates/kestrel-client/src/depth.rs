//! A symbol's whole depth at one point of the total order, and the updates that follow it.
//!
//! The pages of a read hold at different positions. An update carries a level's totals, so applying every update from
//! before the first page through a marker after the last one gives the exact depth at that marker.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_book::{
    DepthLevel, DepthLister, DepthUpdate, Event, EventKind, ExtendedOperation, Price, Side, Symbol,
};
use kestrel_protocol::codec::DecodeError;
use kestrel_protocol::crypto::generate_random;
use kestrel_protocol::ids::Position;

use crate::paging::PagedRead;
use crate::{
    Cursor, Error, EventStream, Response, Session, Start, StreamError, StreamEvent, Topic,
};

const PROGRESS_REQUEST_INTERVAL: Duration = Duration::from_millis(250);

/// Why a [`DepthFeed`] has failed.
#[derive(Debug, thiserror::Error)]
pub enum DepthError {
    /// A read of the snapshot has failed.
    #[error(transparent)]
    Request(#[from] Error),
    /// After `StreamError::Expired`, join again.
    #[error(transparent)]
    Stream(#[from] StreamError),
    /// A result or an event is not of this release's format.
    #[error("cannot decode the depth: {0}")]
    Decode(#[from] DecodeError),
}

/// The price levels of one symbol, which follow the depth stream.
pub struct DepthFeed {
    symbol: Symbol,
    /// Indexed by [`Side`].
    levels: [BTreeMap<Price, DepthLevel>; 2],
    position: Position,
    cursor: Cursor,
    stream: EventStream,
    /// The events that have not been applied. A batch waits until it is complete, so that no request is applied in part.
    later_events: Vec<StreamEvent>,
}

impl DepthFeed {
    /// Reads the whole depth of `symbol` in `session`. Afterwards the levels are exactly those at [`Self::get_position`].
    pub async fn join(session: &Session, symbol: Symbol) -> Result<Self, DepthError> {
        let mut read = PagedRead::new(session);
        let client = &session.client;
        let stream = client.subscribe(Topic::PublicState, Start::Latest).await?;
        let levels = read_pages(&mut read, symbol).await?;
        let (position, cursor) = locate_marker(&mut read).await?;

        let mut feed = Self {
            symbol,
            levels,
            position,
            cursor,
            stream,
            later_events: Vec::new(),
        };
        while feed.stream.get_cursor() < cursor {
            let mut events = read_events(&mut feed.stream, session).await?;
            feed.later_events =
                events.split_off(events.partition_point(|event| event.cursor < cursor));
            feed.apply_events(&events)?;
        }
        (feed.position, feed.cursor) = (position, cursor);
        Ok(feed)
    }

    /// Waits for the next updates of the symbol, applies them and returns them. It is cancel-safe.
    pub async fn next(&mut self) -> Result<Vec<DepthUpdate>, DepthError> {
        loop {
            let batch_start = Cursor::from_sequence(self.stream.get_cursor().sequence);
            let complete_count = self
                .later_events
                .partition_point(|event| event.cursor < batch_start);
            let events = Vec::from_iter(self.later_events.drain(..complete_count));
            let updates = self.apply_events(&events)?;
            if !updates.is_empty() {
                return Ok(updates);
            }

            let update = self.stream.next().await?;
            self.later_events.extend(update.events);
        }
    }

    /// Returns the levels of `side`, best first.
    pub fn list_levels(&self, side: Side) -> Vec<DepthLevel> {
        let levels = self.levels[side as usize].values().copied();
        match side {
            Side::Buy => levels.rev().collect(),
            Side::Sell => levels.collect(),
        }
    }

    /// Returns the position of the snapshot, or of the last update that has been applied since.
    pub fn get_position(&self) -> Position {
        self.position
    }

    /// Returns the cursor of the same event. The updates that have not been applied begin at its `next()`.
    pub fn get_cursor(&self) -> Cursor {
        self.cursor
    }

    fn apply_events(&mut self, events: &[StreamEvent]) -> Result<Vec<DepthUpdate>, DecodeError> {
        let mut updates = Vec::new();
        for stream_event in events {
            let event: Event = stream_event.decode()?;
            if let EventKind::Depth(update) = event.kind
                && update.symbol == self.symbol
            {
                let levels = &mut self.levels[update.side as usize];
                match update.level.order_count {
                    0 => levels.remove(&update.level.price),
                    _ => levels.insert(update.level.price, update.level),
                };
                (self.position, self.cursor) = (event.position, stream_event.cursor);
                updates.push(update);
            }
        }
        Ok(updates)
    }
}

/// Returns the events of the next update, unless that takes longer than a request of `session` may.
async fn read_events(
    stream: &mut EventStream,
    session: &Session,
) -> Result<Vec<StreamEvent>, StreamError> {
    let timeout = session.request_timeout;
    let read = async {
        loop {
            // An idle stream would otherwise report its progress only once a second.
            match tokio::time::timeout(PROGRESS_REQUEST_INTERVAL, stream.next()).await {
                Ok(update) => return update,
                Err(_) => stream.request_progress(),
            }
        }
    };
    let update = tokio::time::timeout(timeout, read).await;
    Ok(update
        .map_err(|_| StreamError::StartTimeout(timeout))??
        .events)
}

async fn read_pages(
    read: &mut PagedRead<'_>,
    symbol: Symbol,
) -> Result<[BTreeMap<Price, DepthLevel>; 2], DepthError> {
    let mut lister = DepthLister::new(symbol, usize::MAX);
    loop {
        let responses = read.execute_queries(&lister.list_operations()).await?;
        let results = responses.iter().map(Response::get_book_result);
        let depth = lister
            .handle_results(results.collect::<Result<_, _>>()?)
            .map_err(|_| DecodeError::Invalid("not the result of GetDepth"))?;
        if let Some(depth) = depth {
            return Ok([depth.bids, depth.asks]
                .map(|levels| levels.iter().map(|level| (level.price, *level)).collect()));
        }
    }
}

/// Returns the position and the cursor of a new marker. All topics share one order of cursors.
async fn locate_marker(read: &mut PagedRead<'_>) -> Result<(Position, Cursor), DepthError> {
    let session = read.session;
    let mut stream = session
        .client
        .subscribe(Topic::Private, Start::Latest)
        .await?;
    let value = generate_random();

    read.execute_queries(&[ExtendedOperation::Mark(value)])
        .await?[0]
        .get_book_result()?;

    loop {
        for stream_event in read_events(&mut stream, session).await? {
            let event: Event = stream_event.decode()?;
            if event.kind == EventKind::Marker(value) {
                return Ok((event.position, stream_event.cursor));
            }
        }
    }
}
