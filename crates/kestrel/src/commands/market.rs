//! `kestrel market` and `kestrel symbols`: the venue's phase and rules, and the listed symbols.

use anyhow::bail;
use kestrel_book::{
    MarketInfo, MarketOperation, OperationResult, Symbol, SymbolInfo, format_timestamp,
};

use crate::connection::{ClientArguments, Connection};
use crate::market_arguments::{
    describe_client_rules, describe_schedule, describe_symbol_rules, format_band,
};
use crate::output::Alignment::{Left, Right};
use crate::output::format_table;

#[derive(clap::Args)]
pub struct Arguments {
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: ClientArguments,
}

pub fn run_command(
    arguments: Arguments,
    print: fn(&Connection, bool) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    print(&arguments.client.connect_reader()?, arguments.json)
}

pub fn read_market(connection: &Connection) -> anyhow::Result<MarketInfo> {
    match connection.query_book(&MarketOperation::GetMarket)? {
        OperationResult::Market(info) => Ok(*info),
        result => bail!("unexpected result {result:?}"),
    }
}

/// Returns the page at `start`, and the start of the next.
pub fn read_symbol_page(
    connection: &Connection,
    start: Option<Symbol>,
) -> anyhow::Result<(Vec<SymbolInfo>, Option<Symbol>)> {
    match connection.query_book(&MarketOperation::ListSymbols { start })? {
        OperationResult::Symbols { symbols, next } => Ok((symbols, next)),
        result => bail!("unexpected result {result:?}"),
    }
}

/// Concatenates the pages from `start` on. `read_page` returns a page and the start of the next.
pub fn read_pages<Start, Item>(
    mut start: Start,
    read_page: impl Fn(Start) -> anyhow::Result<(Vec<Item>, Option<Start>)>,
) -> anyhow::Result<Vec<Item>> {
    let mut items = Vec::new();
    loop {
        let (page, next) = read_page(start)?;
        items.extend(page);
        match next {
            Some(next) => start = next,
            None => return Ok(items),
        }
    }
}

pub fn print_market(connection: &Connection, is_json: bool) -> anyhow::Result<()> {
    let info = read_market(connection)?;
    if is_json {
        return print_line!("{}", serde_json::to_string(&info)?);
    }

    let MarketInfo { status, rules } = info;
    let phase = if status.is_open { "open" } else { "closed" };
    let halt = if status.is_halted { ", halted" } else { "" };
    let [opens_at, closes_at] = [status.opens_at, status.closes_at].map(format_timestamp);
    let holidays = Vec::from_iter(rules.holidays.iter().map(ToString::to_string));
    let holidays = if holidays.is_empty() {
        "none".to_owned()
    } else {
        holidays.join(", ")
    };

    print_line!("status:       {phase}{halt}")?;
    print_line!(
        "trading day:  {}, from {opens_at} until {closes_at}",
        status.trading_date
    )?;
    print_line!("schedule:     {}", describe_schedule(&rules.schedule))?;
    print_line!("holidays:     {holidays}")?;
    print_line!("symbol rules: {}", describe_symbol_rules(&rules.symbols))?;
    print_line!("client rules: {}", describe_client_rules(&rules.clients))
}

pub fn print_symbols(connection: &Connection, is_json: bool) -> anyhow::Result<()> {
    let symbols = read_pages(None, |start| {
        let (page, next) = read_symbol_page(connection, start)?;
        Ok((page, next.map(Some)))
    })?;
    if is_json {
        return print_line!("{}", serde_json::to_string(&symbols)?);
    }
    if connection.config.book.accepts_any_symbol {
        print_notice!(
            "note: the book accepts any symbol, and lists those with orders, rules or a halt"
        );
    }

    let rows = Vec::from_iter(symbols.iter().map(|info| {
        vec![
            info.symbol.to_string(),
            (if info.is_halted { "halted" } else { "active" }).to_owned(),
            info.rules.tick_size.to_string(),
            format_band(&info.rules),
            (info.reference_price).map_or("-".to_owned(), |price| price.to_string()),
        ]
    }));
    let columns = [
        ("SYMBOL", Left),
        ("STATUS", Left),
        ("TICK", Right),
        ("BAND", Right),
        ("REFERENCE", Right),
    ];
    print_line!("{}", format_table(&columns, &rows))
}
