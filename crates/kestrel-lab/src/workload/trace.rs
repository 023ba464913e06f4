//! Reads an order flow CSV.

use std::collections::VecDeque;
use std::io::BufRead;
use std::str::FromStr;

use foldhash::{HashMap, HashSet};
use kestrel_book::{
    ClientOrderId, NewOrder, Operation, ParseError, Price, Quantity, Replacement, Symbol,
    TimeInForce,
};

use super::{RequestSource, ScheduledRequest};
use crate::table::TableReader;

/// The columns after `time_in_force` are optional. Without `time_in_force`, `ioc` orders would silently rest.
const COLUMN_NAMES: [&str; 15] = [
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
    "client",
    "options",
    "client_order_id_text",
    "original_client_order_id_text",
    "short_sale",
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
const CLIENT: usize = 10;
const OPTIONS: usize = 11;
const CLIENT_ORDER_ID_TEXT: usize = 12;
const ORIGINAL_CLIENT_ORDER_ID_TEXT: usize = 13;
const SHORT_SALE: usize = 14;

/// Significant digits that a spreadsheet keeps of a number.
const SPREADSHEET_DIGIT_COUNT: usize = 15;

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

/// A symbol that may have the apostrophe with which an export keeps a spreadsheet from evaluating it.
struct CsvSymbol(Symbol);

impl FromStr for CsvSymbol {
    type Err = ParseError;

    fn from_str(field: &str) -> Result<Self, ParseError> {
        Symbol::from_csv_field(field).map(Self)
    }
}

/// Numbers the sessions of an export, in which two clients can use one session id.
#[derive(Default)]
struct SessionNumbers {
    /// By the field `client`, and then by session id.
    numbers: HashMap<Vec<u8>, HashMap<u32, u32>>,
    used: HashSet<u32>,
    /// No number above `u32::MAX - substitute_count` is unused.
    substitute_count: u32,
}

impl SessionNumbers {
    /// Returns `session` for the first client that uses it, and for another the highest unused number.
    fn assign_number(&mut self, client: &[u8], session: u32) -> u32 {
        if let Some(number) = self
            .numbers
            .get(client)
            .and_then(|numbers| numbers.get(&session))
        {
            return *number;
        }
        let mut number = session;
        while !self.used.insert(number) {
            number = u32::MAX - self.substitute_count;
            self.substitute_count += 1;
        }
        self.numbers
            .entry(client.to_vec())
            .or_default()
            .insert(session, number);
        number
    }
}

/// Returns the trace of each client key. Session `N` belongs to key `N mod client_count`.
pub fn read_trace(input: impl BufRead, client_count: u32) -> anyhow::Result<Vec<Trace>> {
    let mut table = TableReader::new(input, &COLUMN_NAMES, REQUIRED_COLUMN_COUNT)?;
    let mut traces = vec![Trace::default(); client_count as usize];
    let mut session_numbers = SessionNumbers::default();
    while table.read_row()? {
        let time_ns = parse_time(&table)?;
        let session = table
            .parse_required::<Quantity>(SESSION)
            .ok()
            .and_then(|quantity| u32::try_from(quantity.0).ok());
        let session = session.ok_or_else(|| {
            table.describe_error(SESSION, "expected an integer from 0 to 4294967295")
        })?;
        let session = session_numbers.assign_number(table.get_field(CLIENT), session);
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

/// Parses an id. If a spreadsheet may have rounded it, it takes the export's copy in `text_column` instead.
fn parse_id(
    table: &TableReader<impl BufRead>,
    column: usize,
    text_column: usize,
) -> anyhow::Result<Option<ClientOrderId>> {
    let field = table.get_field(column);
    let is_exact = field.len() <= SPREADSHEET_DIGIT_COUNT && field.iter().all(u8::is_ascii_digit);
    match table.get_field(text_column).strip_prefix(b"#") {
        Some(digits) if !is_exact => {
            let id = String::from_utf8_lossy(digits).parse();
            id.map(Some)
                .map_err(|cause| table.describe_error(text_column, cause))
        }
        _ => table.parse_optional(column),
    }
}

fn parse_target_id(table: &TableReader<impl BufRead>) -> anyhow::Result<ClientOrderId> {
    let id = parse_id(
        table,
        ORIGINAL_CLIENT_ORDER_ID,
        ORIGINAL_CLIENT_ORDER_ID_TEXT,
    )?;
    id.map_or_else(|| table.parse_required(ORIGINAL_CLIENT_ORDER_ID), Ok)
}

/// Returns the operation with the words of the column `options`.
fn apply_options(
    table: &TableReader<impl BufRead>,
    mut operation: Operation,
) -> anyhow::Result<Operation> {
    const EXPECTED: &str = "expected post-only, short-sale or a self-trade prevention for a new order, or includes-fills for a replace";
    let options = String::from_utf8_lossy(table.get_field(OPTIONS)).to_ascii_lowercase();
    for option in options.split_whitespace() {
        match (&mut operation, option, option.parse()) {
            (Operation::New(order), "post-only", _) => order.is_post_only = true,
            (Operation::New(order), "short-sale", _) => order.is_short_sale = true,
            (Operation::New(order), _, Ok(prevention)) => order.self_trade_prevention = prevention,
            (Operation::Replace(replacement), "includes-fills", _) => {
                replacement.includes_fills = true
            }
            _ => return Err(table.describe_error(OPTIONS, EXPECTED)),
        }
    }
    Ok(operation)
}

fn parse_operation(table: &TableReader<impl BufRead>) -> anyhow::Result<Operation> {
    const ACTIONS: [&str; 4] = ["new", "cancel", "replace", "mass_cancel"];
    let action = ACTIONS[table.parse_keyword(ACTION, &ACTIONS)?];
    let client_order_id = parse_id(table, CLIENT_ORDER_ID, CLIENT_ORDER_ID_TEXT)?
        .unwrap_or(ClientOrderId(OMITTED_ID_BASE + table.get_line()));

    let operation = match action {
        "new" => {
            let CsvSymbol(symbol) = table.parse_required(SYMBOL)?;
            let side = table.parse_required(SIDE)?;
            let price = table.parse_optional(PRICE)?;
            let quantity = table.parse_required(QUANTITY)?;
            Operation::New(NewOrder {
                time_in_force: table
                    .parse_optional(TIME_IN_FORCE)?
                    .unwrap_or(TimeInForce::Gtc),
                is_short_sale: !table.get_field(SHORT_SALE).trim_ascii().is_empty()
                    && table.parse_keyword(SHORT_SALE, &["short"]).map(|_| true)?,
                ..NewOrder::new(client_order_id, symbol, side, price, quantity)
            })
        }
        "cancel" => Operation::Cancel {
            client_order_id,
            original_client_order_id: parse_target_id(table)?,
        },
        "mass_cancel" => Operation::MassCancel {
            symbol: table
                .parse_optional(SYMBOL)?
                .map(|CsvSymbol(symbol)| symbol),
            side: table.parse_optional(SIDE)?,
            // A cursor of the exporting book is unknown to another one, so that page starts at the oldest order.
            start: parse_id(
                table,
                ORIGINAL_CLIENT_ORDER_ID,
                ORIGINAL_CLIENT_ORDER_ID_TEXT,
            )?
            .filter(|start| start.0.wrapping_sub(kestrel_book::FIRST_CURSOR.0) > u32::MAX.into()),
        },
        _ => Operation::Replace(Replacement {
            client_order_id,
            original_client_order_id: parse_target_id(table)?,
            // The book rejects price 0, and the original order rests unchanged.
            price: table.parse_optional(PRICE)?.unwrap_or(Price(0)),
            quantity: table.parse_required(QUANTITY)?,
            includes_fills: false,
        }),
    };
    apply_options(table, operation)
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

#[cfg(test)]
mod tests {
    use super::*;

    const EXPORT: &str = "\
time_us,session,action,client_order_id,symbol,side,price,quantity,time_in_force,original_client_order_id,client,\
options,client_order_id_text,original_client_order_id_text
0,7,new,1234567890123451,ACME,buy,10,5,gtc,,0,post-only cancel-resting,#1234567890123451,
1,7,replace,2,,,10,4,,1234567890123451,0,includes-fills,#2,#1234567890123451
2,7,new,2,ACME,sell,10,5,gtc,,1,,#2,
";

    fn read_requests(text: &str) -> anyhow::Result<Vec<ScheduledRequest>> {
        Ok(read_trace(text.as_bytes(), 1)?.remove(0).timed.into())
    }

    #[test]
    fn options_of_an_export_reach_the_operations() {
        let requests = read_requests(&EXPORT.replace("post-only", "POST-ONLY")).unwrap();
        let Operation::New(order) = requests[0].operation else {
            panic!("expected a new order")
        };
        assert!(order.is_post_only);
        assert_eq!(
            order.self_trade_prevention,
            kestrel_book::SelfTradePrevention::CancelResting
        );
        assert!(
            matches!(requests[1].operation, Operation::Replace(replacement) if replacement.includes_fills)
        );
    }

    #[test]
    fn mass_cancels_and_short_sales_of_an_export_reach_the_operations() {
        let text = "\
time_us,session,action,client_order_id,symbol,side,price,quantity,time_in_force,original_client_order_id,short_sale
0,7,new,1,ACME,sell,10,5,gtc,,short
1,7,mass_cancel,,ACME,,,,,1,
";
        let requests = read_requests(text).unwrap();
        assert!(matches!(requests[0].operation, Operation::New(order) if order.is_short_sale));
        let expected = Operation::MassCancel {
            symbol: Some("ACME".parse().unwrap()),
            side: None,
            start: Some(ClientOrderId(1)),
        };
        assert_eq!(requests[1].operation, expected);
        assert!(read_requests(&text.replace(",short\n", ",long\n")).is_err());
    }

    #[test]
    fn option_that_the_action_lacks_is_refused() {
        for (original, replacement, expected) in [
            ("post-only", "hidden", "line 2, column options"),
            ("post-only", "includes-fills", "line 2, column options"),
            ("includes-fills", "post-only", "line 3, column options"),
        ] {
            let error = read_requests(&EXPORT.replace(original, replacement)).unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }

    #[test]
    fn ids_that_a_spreadsheet_has_rounded_are_read_from_their_text_columns() {
        for rounded in [",1234567890123450,", ",1.23457E+15,"] {
            let saved = EXPORT.replace(",1234567890123451,", rounded);
            assert_eq!(
                read_requests(&saved).unwrap(),
                read_requests(EXPORT).unwrap()
            );
        }
    }

    #[test]
    fn escaped_symbol_is_read_as_the_export_meant_it() {
        let requests = read_requests(&EXPORT.replace("ACME", "'=1+2")).unwrap();
        assert!(
            matches!(requests[0].operation, Operation::New(order) if order.symbol.as_str() == "=1+2")
        );
    }

    #[test]
    fn sessions_of_two_clients_with_one_number_stay_separate() {
        let sessions: Vec<_> = read_requests(EXPORT)
            .unwrap()
            .iter()
            .map(|request| request.session)
            .collect();
        assert_eq!(sessions, [7, 7, u32::MAX]);
    }
}
