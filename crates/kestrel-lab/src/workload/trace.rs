//! Reads an order flow CSV.

use std::collections::VecDeque;
use std::io::BufRead;

use foldhash::HashSet;
use kestrel_book::{ClientOrderId, NewOrder, Operation, Price, Quantity, Replacement, TimeInForce};

use super::{RequestSource, ScheduledRequest};
use crate::table::TableReader;

/// Only the last may be absent from the header. Without `time_in_force`, `ioc` orders would silently rest.
const COLUMN_NAMES: [&str; 10] = [
    "time_us",
    "session",
    "action",
    "client_order_id",
    "symbol",
    "side",
    "price",
    "quantity",
    "time_in_force",
    "original_client_order_id",
];
const REQUIRED_COLUMN_COUNT: usize = 9;
const TIME_US: usize = 0;
const SESSION: usize = 1;
const ACTION: usize = 2;
const CLIENT_ORDER_ID: usize = 3;
const SYMBOL: usize = 4;
const SIDE: usize = 5;
const PRICE: usize = 6;
const QUANTITY: usize = 7;
const TIME_IN_FORCE: usize = 8;
const ORIGINAL_CLIENT_ORDER_ID: usize = 9;

/// A row without a `client_order_id` gets this plus its line number.
const OMITTED_ID_BASE: u64 = 1_000_000_000_000_000_000;
/// A trace whose earliest time is later than a minute holds clock times, and starts at that time.
const START_DELAY_MAX_NS: u64 = 60_000_000_000;

/// The rows of one client key.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Trace {
    /// In file order.
    pub preload: VecDeque<ScheduledRequest>,
    /// By time, and then in file order.
    pub timed: VecDeque<ScheduledRequest>,
}

/// Returns the trace of each client key. Session `N` belongs to key `N mod client_count`.
pub fn read_trace(input: impl BufRead, client_count: u32) -> anyhow::Result<Vec<Trace>> {
    let mut table = TableReader::new(input, &COLUMN_NAMES, REQUIRED_COLUMN_COUNT)?;
    let mut traces = vec![Trace::default(); client_count as usize];
    while table.read_row()? {
        let time_ns = parse_time(&table)?;
        let session = table
            .parse_required::<Quantity>(SESSION)
            .ok()
            .and_then(|it| u32::try_from(it.0).ok());
        let session = session.ok_or_else(|| {
            table.describe_error(SESSION, "expected an integer from 0 to 4294967295")
        })?;
        let trace = &mut traces[(session % client_count) as usize];
        let requests = if time_ns.is_some() {
            &mut trace.timed
        } else {
            &mut trace.preload
        };
        requests.push_back(ScheduledRequest {
            time_ns: time_ns.unwrap_or(0),
            session,
            operation: parse_operation(&table)?,
        });
    }
    for trace in &mut traces {
        trace
            .timed
            .make_contiguous()
            .sort_by_key(|request| request.time_ns);
    }
    let start_ns = traces
        .iter()
        .filter_map(|trace| Some(trace.timed.front()?.time_ns))
        .min()
        .unwrap_or(0);
    if start_ns > START_DELAY_MAX_NS {
        traces
            .iter_mut()
            .flat_map(|trace| &mut trace.timed)
            .for_each(|request| request.time_ns -= start_ns);
    }
    Ok(traces)
}

fn parse_time(table: &TableReader<impl BufRead>) -> anyhow::Result<Option<u64>> {
    let Some(time_us) = table.parse_optional::<f64>(TIME_US)? else {
        return Ok(None);
    };
    if !(0.0..(u64::MAX / 2000) as f64).contains(&time_us) {
        return Err(table.describe_error(TIME_US, "expected microseconds from 0 to 9e15"));
    }
    Ok(Some(
        time_us as u64 * 1000 + (time_us.fract() * 1000.0) as u64,
    ))
}

fn parse_operation(table: &TableReader<impl BufRead>) -> anyhow::Result<Operation> {
    let action = table.parse_keyword(ACTION, &["new", "cancel", "replace"])?;
    let client_order_id = table
        .parse_optional(CLIENT_ORDER_ID)?
        .unwrap_or(ClientOrderId(OMITTED_ID_BASE + table.get_line()));
    if action == 0 {
        let (symbol, side) = (table.parse_required(SYMBOL)?, table.parse_required(SIDE)?);
        let (price, quantity) = (
            table.parse_optional(PRICE)?,
            table.parse_required(QUANTITY)?,
        );
        let time_in_force = table
            .parse_optional(TIME_IN_FORCE)?
            .unwrap_or(TimeInForce::Gtc);
        let order = NewOrder::new(client_order_id, symbol, side, price, quantity);
        return Ok(Operation::New(NewOrder {
            time_in_force,
            ..order
        }));
    }
    let original_client_order_id = table.parse_required(ORIGINAL_CLIENT_ORDER_ID)?;
    if action == 1 {
        return Ok(Operation::Cancel {
            client_order_id,
            original_client_order_id,
        });
    }
    Ok(Operation::Replace(Replacement {
        client_order_id,
        original_client_order_id,
        // The book rejects price 0, and the original order rests unchanged.
        price: table.parse_optional(PRICE)?.unwrap_or(Price(0)),
        quantity: table.parse_required(QUANTITY)?,
        includes_fills: false,
    }))
}

impl RequestSource for Trace {
    fn list_sessions(&self) -> Vec<u32> {
        let sessions: HashSet<u32> = self
            .preload
            .iter()
            .chain(&self.timed)
            .map(|request| request.session)
            .collect();
        let mut sessions = Vec::from_iter(sessions);
        sessions.sort_unstable();
        sessions
    }

    fn count_preload(&self) -> u64 {
        self.preload.len() as u64
    }

    fn take_preload(&mut self) -> Option<ScheduledRequest> {
        self.preload.pop_front()
    }

    fn take_timed(&mut self) -> Option<ScheduledRequest> {
        self.timed.pop_front()
    }
}
