//! `kestrel book`: the price levels of one symbol.

use anyhow::bail;
use kestrel_book::{Depth, DepthLevel, DepthLister, Side, Symbol, UnexpectedResult};

use crate::connection::{ClientArguments, Connection};
use crate::describe::describe_result;
use crate::output::Alignment::Right;
use crate::output::format_table;

#[derive(clap::Args)]
pub struct Arguments {
    /// 1 to 8 ASCII characters; letter case is significant
    symbol: Symbol,
    /// Price levels to show on each side
    #[arg(long, value_name = "COUNT", default_value_t = 16, value_parser = clap::value_parser!(u32).range(1..))]
    levels: u32,
    /// Show all levels as of one position, and the cursor from which `watch depth --after` continues them
    #[arg(long, conflicts_with = "levels")]
    snapshot: bool,
    /// Print the levels as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(serde::Serialize)]
struct Report {
    #[serde(flatten)]
    depth: Depth,
    #[serde(skip_serializing_if = "Option::is_none")]
    cursor: Option<String>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let symbol = arguments.symbol;
    let connection = arguments.client.connect_reader()?;
    let level_count = if arguments.snapshot {
        1
    } else {
        arguments.levels as usize
    };
    let result = read_depth(&connection, symbol, level_count);
    if !result.as_ref().is_ok_and(has_levels) {
        suggest_upper_case(&connection, symbol);
    }

    let mut depth = result?;
    let mut cursor = None;
    if arguments.snapshot {
        let feed = connection.join_depth(symbol)?;
        depth = Depth {
            position: feed.get_position(),
            is_halted: depth.is_halted,
            bids: feed.list_levels(Side::Buy),
            asks: feed.list_levels(Side::Sell),
            has_more_bids: false,
            has_more_asks: false,
        };
        cursor = Some(feed.get_cursor().to_string());
    }

    if arguments.json {
        return print_line!("{}", serde_json::to_string(&Report { depth, cursor })?);
    }
    print_levels(symbol, &depth)?;
    cursor.map_or(Ok(()), |cursor| {
        print_line!("Continue with `kestrel watch depth --after {cursor}`.")
    })
}

fn print_levels(symbol: Symbol, depth: &Depth) -> anyhow::Result<()> {
    print_line!(
        "{symbol} at position {}{}",
        depth.position,
        if depth.is_halted { " (halted)" } else { "" }
    )?;
    let row_count = depth.bids.len().max(depth.asks.len());
    if row_count == 0 {
        return print_line!("No resting orders.");
    }
    let to_cells = |level: Option<&DepthLevel>| {
        level
            .map(|level| {
                [
                    level.price.to_string(),
                    level.quantity.to_string(),
                    level.order_count.to_string(),
                ]
            })
            .unwrap_or_default()
    };
    let to_row = |index| {
        to_cells(depth.bids.get(index))
            .into_iter()
            .rev()
            .chain(to_cells(depth.asks.get(index)))
    };
    let rows: Vec<Vec<String>> = (0..row_count)
        .map(|index| to_row(index).collect())
        .collect();
    let columns =
        ["ORDERS", "QUANTITY", "BID", "ASK", "QUANTITY", "ORDERS"].map(|title| (title, Right));
    print_line!("{}", format_table(&columns, &rows))?;
    if depth.has_more_bids || depth.has_more_asks {
        print_line!("There are more levels; raise --levels to see them.")?;
    }
    Ok(())
}

fn has_levels(depth: &Depth) -> bool {
    !depth.bids.is_empty() || !depth.asks.is_empty()
}

/// Names the upper-case form of `symbol`, which has no orders, if that has some.
fn suggest_upper_case(connection: &Connection, symbol: Symbol) {
    if let Ok(other) = symbol.as_str().trim().to_ascii_uppercase().parse()
        && other != symbol
        && read_depth(connection, other, 1).is_ok_and(|depth| has_levels(&depth))
    {
        print_notice!("warning: did you mean {other}? Letter case is significant");
    }
}

/// Reads up to `level_count` levels per side. Pages after the first are read at later positions.
fn read_depth(
    connection: &Connection,
    symbol: Symbol,
    level_count: usize,
) -> anyhow::Result<Depth> {
    let mut lister = DepthLister::new(symbol, level_count);
    loop {
        match lister.handle_results(connection.execute_queries(&lister.list_operations())?) {
            Ok(Some(depth)) => return Ok(depth),
            Ok(None) => {}
            Err(UnexpectedResult(result)) => {
                bail!("the read of {symbol} was {}", describe_result(&result))
            }
        }
    }
}
