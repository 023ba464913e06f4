//! `kestrel order`: trading by hand.

use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail};
use kestrel_book::{
    ClientOrderId, NewOrder, Operation, OperationResult, Price, Quantity, RejectReason,
    Replacement, SelfTradePrevention, Side, Symbol, TimeInForce,
};
use kestrel_client::{Path, RequestOptions, Response};
use kestrel_protocol::ids::Timestamp;
use serde_json::json;

use super::order_list::{list_orders, print_order, read_orders};
use crate::arguments::parse_seconds;
use crate::connection::{ClientArguments, Connection};
use crate::delivery;
use crate::describe::{describe_operation, describe_result};
use crate::output::format_count;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Enter a buy order, as in `kestrel order buy ACME 100 --price 10.25`
    Buy(NewArguments),
    /// Enter a sell order, as in `kestrel order sell ACME 100 --price 10.25`
    Sell(NewArguments),
    /// Cancel a resting order
    Cancel {
        /// The id of the resting order
        order_id: ClientOrderId,
        #[command(flatten)]
        request: RequestArguments,
    },
    /// Give a resting order a new price, open quantity and id
    Replace {
        /// The id of the resting order
        order_id: ClientOrderId,
        /// The new open quantity
        quantity: Quantity,
        /// The new limit price
        #[arg(long)]
        price: Price,
        #[command(flatten)]
        request: RequestArguments,
    },
    /// Cancel all of the session's resting orders, or those of one symbol or side
    MassCancel {
        /// Cancel only the orders of this symbol
        #[arg(long)]
        symbol: Option<Symbol>,
        /// Cancel only the orders of this side: buy or sell
        #[arg(long)]
        side: Option<Side>,
        #[command(flatten)]
        session: SessionArguments,
    },
    /// List the session's resting orders, oldest first. A process that uses the session is not disturbed
    List(SessionArguments),
    /// Show one resting order. A process that uses the session is not disturbed
    Get {
        /// The id of the resting order
        order_id: ClientOrderId,
        #[command(flatten)]
        session: SessionArguments,
    },
    /// Take the session over, and show the result of a request whose outcome was unknown
    Resume(ClientArguments),
}

#[derive(clap::Args)]
pub struct SessionArguments {
    #[command(flatten)]
    client: ClientArguments,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct RequestArguments {
    /// The client order id [default: the session's request number]
    #[arg(long)]
    id: Option<ClientOrderId>,
    /// Write a receipt, which `kestrel audit verify` checks, to this new file
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    /// Refuse the request if it is not ordered within this time, by this machine's clock
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    max_age: Option<Duration>,
    #[command(flatten)]
    session: SessionArguments,
}

#[derive(clap::Args)]
pub struct NewArguments {
    /// 1 to 8 ASCII characters; letter case is significant
    symbol: Symbol,
    /// A whole number of units
    quantity: Quantity,
    /// The limit price, with up to 4 decimal places
    #[arg(long, required_unless_present = "market")]
    price: Option<Price>,
    /// Trade at any price within the symbol's band, and discard the remainder
    #[arg(long, conflicts_with_all = ["price", "post_only"])]
    market: bool,
    /// gtc (the remainder rests), day, gtd:YYYY-MM-DD or gtt:YYYY-MM-DDTHH:MM:SSZ (until then), ioc (it is discarded) or
    /// fok (trade in full or not at all)
    #[arg(long, value_name = "TIF", default_value = "gtc", visible_alias = "tif")]
    time_in_force: TimeInForce,
    /// Reject the order if it would trade on arrival
    #[arg(long)]
    post_only: bool,
    /// Record a sell order as a short sale
    #[arg(long)]
    short: bool,
    /// On reaching an order of the same session: cancel-incoming or cancel-resting; of the same firm: either with the
    /// suffix -firm; off applies the client's rule
    #[arg(
        long,
        value_name = "MODE",
        default_value = "off",
        visible_alias = "stp"
    )]
    self_trade_prevention: SelfTradePrevention,
    #[command(flatten)]
    request: RequestArguments,
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Buy(arguments) => enter_order(Side::Buy, &arguments),
        Command::Sell(arguments) => enter_order(Side::Sell, &arguments),
        Command::Cancel { order_id, request } => {
            send_request(&request, |client_order_id| Operation::Cancel {
                client_order_id,
                original_client_order_id: order_id,
            })
        }
        Command::Replace {
            order_id,
            quantity,
            price,
            request,
        } => send_request(&request, |client_order_id| {
            let original_client_order_id = order_id;
            let includes_fills = false;
            Operation::Replace(Replacement {
                client_order_id,
                original_client_order_id,
                price,
                quantity,
                includes_fills,
            })
        }),
        Command::MassCancel {
            symbol,
            side,
            session,
        } => cancel_orders(symbol, side, &session),
        Command::List(session) => list_orders(session.client, session.json),
        Command::Get { order_id, session } => print_order(session.client, order_id, session.json),
        Command::Resume(client) => {
            let connection = resume_session(&client)?;
            let has_failed =
                connection.has_unreported_result() && !crate::delivery::has_deferred_text();
            let session = connection.session.get_id();
            // Notes that wait for a slow reader are written without the key's lock, and stay unacknowledged.
            drop(connection);
            if has_failed || crate::delivery::write_deferred_text().is_err() {
                bail!("cannot write the notes of earlier requests to standard error");
            }
            print_line!("resumed session {session}; no earlier request of it can still execute")
        }
    }
}

/// Resumes the session, and reports the results that an interrupted command did not receive.
pub fn resume_session(arguments: &ClientArguments) -> anyhow::Result<Connection> {
    let connection = arguments.connect()?;
    connection.report_recovered_results();
    Ok(connection)
}

fn enter_order(side: Side, arguments: &NewArguments) -> anyhow::Result<()> {
    send_request(&arguments.request, |id| {
        Operation::New(NewOrder {
            time_in_force: arguments.time_in_force,
            is_post_only: arguments.post_only,
            is_short_sale: arguments.short,
            self_trade_prevention: arguments.self_trade_prevention,
            ..NewOrder::new(
                id,
                arguments.symbol,
                side,
                arguments.price,
                arguments.quantity,
            )
        })
    })
}

fn send_request(
    arguments: &RequestArguments,
    create_operation: impl FnOnce(ClientOrderId) -> Operation,
) -> anyhow::Result<()> {
    // `--max-age` includes the wait for the key's lock and for the session.
    let start_time = SystemTime::UNIX_EPOCH.elapsed()?;
    let connection = resume_session(&arguments.session.client)?;
    let id = arguments
        .id
        .unwrap_or(ClientOrderId(connection.session.get_next_number().0));
    let operation = create_operation(id);
    // The file is created first, because a receipt cannot be requested after the request has completed.
    let receipt_file = arguments.receipt.as_ref().map(|path| {
        let file = (File::options().write(true).create_new(true).mode(0o600))
            .open(path)
            .with_context(|| format!("cannot create receipt {}", path.display()))?;
        anyhow::Ok((file, path))
    });
    let receipt_file = receipt_file.transpose().context("nothing was sent")?;

    let options = RequestOptions {
        expiry: arguments
            .max_age
            .map(|age| Timestamp((start_time + age).as_micros() as u64)),
        needs_receipt: receipt_file.is_some(),
        ..Default::default()
    };
    let response = connection.execute(&operation, options).inspect_err(|_| {
        arguments
            .receipt
            .iter()
            .for_each(|path| drop(std::fs::remove_file(path)));
    })?;
    let receipt_result = receipt_file.map(|(file, path)| {
        let receipt = response
            .receipt
            .as_ref()
            .context("the response has no receipt")?;
        let result = kestrel_config::write_durably(file, path, &receipt.encode());
        result.with_context(|| {
            format!(
                "the request completed, but cannot write receipt {}",
                path.display()
            )
        })
    });
    let report_result = report_response(id, &operation, &response, arguments.session.json);
    receipt_result
        .transpose()
        .inspect_err(|_| delivery::record_failure())?;
    report_result
}

fn report_response(
    id: ClientOrderId,
    operation: &Operation,
    response: &Response,
    is_json: bool,
) -> anyhow::Result<()> {
    let result: OperationResult = response.decode()?;
    let position = response.position.context("the response has no position")?;
    let path = if response.path == Some(Path::Fast) {
        "fast"
    } else {
        "commit"
    };
    let summary = format!(
        "{} {}",
        describe_operation(operation),
        describe_result(&result)
    );
    let reject_reason = if let OperationResult::Rejected(reason) = result {
        Some(reason)
    } else {
        None
    };
    let printed = if is_json {
        let mut object = json!(result.get_quantities());
        object["client_order_id"] = json!(id);
        object["status"] = json!(if result.is_accepted() {
            "accepted"
        } else {
            "rejected"
        });
        object["reject_reason"] = json!(reject_reason);
        object["position"] = json!(position);
        object["path"] = json!(path);
        print_line!("{object}")
    } else if result.is_accepted() {
        print_line!("{summary} [position {position}, {path} path]")
    } else {
        Ok(())
    };
    anyhow::ensure!(result.is_accepted(), "{summary} [position {position}]");
    printed
}

fn cancel_orders(
    symbol: Option<Symbol>,
    side: Option<Side>,
    arguments: &SessionArguments,
) -> anyhow::Result<()> {
    let connection = resume_session(&arguments.client)?;
    let mut is_symbol_unknown = false;
    let total = cancel_in_pages(|start| {
        let result = connection.query_book(&Operation::MassCancel {
            symbol,
            side,
            start,
        })?;
        is_symbol_unknown = result == OperationResult::Rejected(RejectReason::UnknownSymbol);
        Ok(result)
    });
    if let Some(symbol) = symbol.filter(|_| is_symbol_unknown || matches!(total, Ok(0))) {
        match check_filter(&connection, symbol) {
            // The mass cancel has completed, whatever becomes of the reads after it.
            Err(error) if error.is::<kestrel_client::Error>() => print_notice!(
                "warning: cannot check the spelling of {symbol}: {}",
                error.root_cause()
            ),
            result => result?,
        }
    }
    let total = total?;

    if arguments.json {
        return print_line!("{}", json!({ "canceled_count": total }));
    }
    print_line!("canceled {}", format_count(total, "order"))
}

/// Fails if `symbol`, which has matched no order, is not listed or is a misspelling of one that the session has.
fn check_filter(connection: &Connection, symbol: Symbol) -> anyhow::Result<()> {
    let orders = read_orders(connection, connection.session.get_id())?;
    let is_similar = |other: &Symbol| {
        *other != symbol
            && other
                .as_str()
                .trim()
                .eq_ignore_ascii_case(symbol.as_str().trim())
    };
    if let Some(other) = orders
        .iter()
        .map(|order| order.state.symbol)
        .find(is_similar)
    {
        bail!(
            "canceled nothing: the session has orders of {other:?}, not of {symbol:?}; letter case is significant"
        );
    }

    let read = Operation::GetDepth {
        symbol,
        bids_below: None,
        asks_above: None,
    };
    if connection.query_book(&read)? == OperationResult::Rejected(RejectReason::UnknownSymbol) {
        bail!("canceled nothing: {symbol:?} is not listed");
    }
    Ok(())
}

/// Repeats a mass cancel from where the previous one stopped, and returns the number of canceled orders.
pub fn cancel_in_pages(
    mut cancel_page: impl FnMut(Option<ClientOrderId>) -> anyhow::Result<OperationResult>,
) -> anyhow::Result<u64> {
    let (mut start, mut total) = (None, 0);
    loop {
        match cancel_page(start)
            .with_context(|| format!("stopped after {}", format_count(total, "order")))?
        {
            OperationResult::MassCanceled {
                canceled_count,
                next,
            } => {
                (start, total) = (next, total + u64::from(canceled_count));
                if next.is_none() {
                    return Ok(total);
                }
            }
            // The first order of the page was filled meanwhile.
            OperationResult::Rejected(RejectReason::UnknownOrder) if start.is_some() => {
                start = None
            }
            result => bail!("mass cancel {}", describe_result(&result)),
        }
    }
}
