//! `kestrel firm`: a firm's administration of its clients, and its approvals of changes to symbols.

use std::path::PathBuf;

use anyhow::{Context, anyhow, bail};
use kestrel_book::{ClientLimits, Operation, OperationResult, Quantity, RejectReason, Symbol};
use kestrel_client::RequestOptions;
use kestrel_protocol::codec;
use kestrel_protocol::engine::{AdminError, AdminOperation, AdminResult};
use kestrel_protocol::ids::{ClientId, ReplicaId, SessionId};

use super::order::cancel_in_pages;
use crate::connection::{Connection, FirmArguments};
use crate::describe::describe_result;
use crate::output::format_count;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Register a client of this firm
    Register {
        #[command(flatten)]
        target: TargetArguments,
        /// The public file from `kestrel keys client` [default: D/public/client-ID.pub]
        #[arg(long, value_name = "FILE")]
        public_key: Option<PathBuf>,
    },
    /// Permanently revoke a client's key, and cancel its resting orders
    Revoke {
        #[command(flatten)]
        target: TargetArguments,
        /// Leave the resting orders in the book
        #[arg(long)]
        keep_orders: bool,
    },
    /// Replace both trading limits of a client
    SetLimits {
        #[command(flatten)]
        target: TargetArguments,
        /// The largest quantity of one order
        #[arg(long, value_name = "QUANTITY")]
        order_quantity_max: Quantity,
        /// The largest number of resting orders, over all sessions
        #[arg(long, value_name = "COUNT")]
        open_orders_max: u32,
    },
    /// Cancel the resting orders of all sessions of a client
    CancelOrders(TargetArguments),
    /// Approve listing, halting or resuming symbols; the approval that completes a quorum of firms applies it
    Approve(ChangeArguments),
    /// Withdraw this firm's pending approvals
    Withdraw(ChangeArguments),
    /// Show which firms have approved a change
    Approvals(ChangeArguments),
}

#[derive(clap::Args)]
pub struct TargetArguments {
    /// The client id; firm N registers ids from (N + 1) * 1000000 + 1
    client: u32,
    #[command(flatten)]
    firm: FirmArguments,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Change {
    List,
    Halt,
    Resume,
}

#[derive(clap::Args)]
pub struct ChangeArguments {
    /// The change to each symbol
    change: Change,
    /// The symbols
    #[arg(required = true, value_delimiter = ',')]
    symbols: Vec<Symbol>,
    #[command(flatten)]
    firm: FirmArguments,
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Register { target, public_key } => {
            let client = ClientId(target.client);
            let path = public_key
                .unwrap_or_else(|| target.firm.get_directory().get_client_public_path(client));
            let key = kestrel_config::parse_public_key(&kestrel_config::read_text(&path)?);
            let key = key.map_err(|reason| anyhow!("{} is invalid: {reason}", path.display()))?;
            execute_admin_operation(
                &target.firm.connect()?,
                &AdminOperation::RegisterClient { client, key },
            )?;
            print_line!("registered client {client}")
        }
        Command::Revoke {
            target,
            keep_orders,
        } => {
            let (connection, client) = (target.firm.connect()?, ClientId(target.client));
            execute_admin_operation(&connection, &AdminOperation::RevokeClient { client })?;
            print_notice!("revoked client {client}");
            if keep_orders {
                Ok(())
            } else {
                cancel_orders(&connection, client)
            }
        }
        Command::SetLimits {
            target,
            order_quantity_max,
            open_orders_max,
        } => {
            let operation = Operation::SetClientLimits(ClientLimits {
                order_quantity_max,
                open_orders_max,
            });
            check_applied(&execute_for_client(
                &target.firm.connect()?,
                ClientId(target.client),
                &operation,
            )?)?;
            let client = target.client;
            print_line!(
                "client {client} has order_quantity_max {order_quantity_max}, open_orders_max {open_orders_max}"
            )
        }
        Command::CancelOrders(target) => {
            cancel_orders(&target.firm.connect()?, ClientId(target.client))
        }
        Command::Approve(arguments) => process_symbols(&arguments, approve_change),
        Command::Withdraw(arguments) => {
            process_symbols(&arguments, |connection, change, symbol| {
                execute_admin_operation(
                    connection,
                    &AdminOperation::Withdraw {
                        operation: &encode_change(change, symbol),
                    },
                )?;
                Ok("withdrawn".to_owned())
            })
        }
        Command::Approvals(arguments) => {
            process_symbols(&arguments, |connection, change, symbol| {
                Ok(describe_approvals(
                    connection,
                    &read_approvals(connection, &encode_change(change, symbol))?.1,
                ))
            })
        }
    }
}

/// Executes `operation`, and turns a refusal into an error that holds the [`AdminError`].
fn execute_admin_operation(
    connection: &Connection,
    operation: &AdminOperation<'_>,
) -> anyhow::Result<AdminResult> {
    match connection
        .execute(operation, RequestOptions::default())?
        .decode()?
    {
        AdminResult::Refused(error) => Err(anyhow::Error::new(error).context("refused")),
        result => Ok(result),
    }
}

fn execute_for_client(
    connection: &Connection,
    client: ClientId,
    operation: &Operation,
) -> anyhow::Result<OperationResult> {
    let operation = &codec::encode(operation);
    match execute_admin_operation(
        connection,
        &AdminOperation::ExecuteForClient {
            client,
            session: SessionId(0),
            operation,
        },
    )? {
        AdminResult::Executed { result } => Ok(codec::decode(&result)?),
        result => bail!("unexpected result {result:?}"),
    }
}

fn check_applied(result: &OperationResult) -> anyhow::Result<()> {
    if result.is_accepted() {
        Ok(())
    } else {
        bail!(describe_result(result))
    }
}

fn cancel_orders(connection: &Connection, client: ClientId) -> anyhow::Result<()> {
    let count = cancel_in_pages(|_| {
        execute_for_client(connection, client, &Operation::CancelClientOrders)
    })?;
    print_line!(
        "canceled {} of client {client}",
        format_count(count, "order")
    )
}

/// Calls `process` for each symbol, and prints the state that it returns.
fn process_symbols(
    arguments: &ChangeArguments,
    process: impl Fn(&Connection, Change, Symbol) -> anyhow::Result<String>,
) -> anyhow::Result<()> {
    let connection = arguments.firm.connect()?;
    let verb =
        clap::ValueEnum::to_possible_value(&arguments.change).expect("no variant is skipped");
    for &symbol in &arguments.symbols {
        let title = format!("{} {symbol}", verb.get_name());
        print_line!(
            "{title}: {}",
            process(&connection, arguments.change, symbol).context(title.clone())?
        )?;
    }
    Ok(())
}

fn encode_change(change: Change, symbol: Symbol) -> Vec<u8> {
    codec::encode(&match change {
        Change::List => Operation::ListSymbol(symbol),
        Change::Halt => Operation::HaltSymbol(symbol),
        Change::Resume => Operation::ResumeSymbol(symbol),
    })
}

/// Returns the current round of `operation`, and the firms that have approved it in that round.
fn read_approvals(
    connection: &Connection,
    operation: &[u8],
) -> anyhow::Result<(u64, Vec<ReplicaId>)> {
    match execute_admin_operation(connection, &AdminOperation::GetApprovals { operation })? {
        AdminResult::Pending { round, firms } => Ok((round, firms)),
        result => bail!("unexpected result {result:?}"),
    }
}

fn describe_approvals(connection: &Connection, firms: &[ReplicaId]) -> String {
    let (count, quorum_size) = (firms.len(), connection.config.cluster.get_quorum_size());
    format!(
        "pending, {count} of {quorum_size} approvals, from firms {:?}",
        Vec::from_iter(firms.iter().map(|it| it.0))
    )
}

/// Sends no approval of a change that is in effect, because it would count toward a later repetition. The round is
/// read before the symbol's state, so that a quorum between the two reads makes the approval fail.
fn approve_change(
    connection: &Connection,
    change: Change,
    symbol: Symbol,
) -> anyhow::Result<String> {
    const IN_EFFECT: &str = "already in effect";
    let operation = &encode_change(change, symbol);
    let (round, _) = read_approvals(connection, operation)?;
    match (
        connection.query_book(&Operation::GetDepth {
            symbol,
            bids_below: None,
            asks_above: None,
        })?,
        change,
    ) {
        (OperationResult::Rejected(RejectReason::UnknownSymbol), Change::List) => {}
        (OperationResult::Depth(depth), Change::Halt) if !depth.is_halted => {}
        (OperationResult::Depth(depth), Change::Resume) if depth.is_halted => {}
        (OperationResult::Depth(_), _) => return Ok(IN_EFFECT.to_owned()),
        (result, _) => bail!(describe_result(&result)),
    }
    match execute_admin_operation(connection, &AdminOperation::Approve { round, operation }) {
        Ok(AdminResult::Pending { firms, .. }) => Ok(describe_approvals(connection, &firms)),
        Ok(AdminResult::Executed { result }) => {
            check_applied(&codec::decode(&result)?).map(|()| "applied".to_owned())
        }
        Ok(result) => bail!("unexpected result {result:?}"),
        Err(error) if matches!(error.downcast_ref(), Some(AdminError::WrongRound { .. })) => {
            Ok(IN_EFFECT.to_owned())
        }
        Err(error) => Err(error),
    }
}
