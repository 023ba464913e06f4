//! `kestrel firm`: a firm's administration of its clients, and its approvals of changes that need a quorum.

mod approvals;
mod evidence;
mod listings;
mod market_changes;
mod members;
mod quotas;

use std::path::PathBuf;

use anyhow::{anyhow, bail};
use kestrel_book::{ClientLimits, MarketOperation, Operation, OperationResult, Quantity};
use kestrel_client::RequestOptions;
use kestrel_protocol::admin::{AdminOperation, AdminResult, CLOSED_SESSIONS_MAX};
use kestrel_protocol::codec;
use kestrel_protocol::ids::{ClientId, SessionId};

use self::approvals::ChangeArguments;
use self::quotas::QuotaAssignment;
use super::market::{print_market, print_symbols};
use super::order::cancel_in_pages;
use crate::connection::{Connection, FirmArguments};
use crate::describe::describe_result;
use crate::market_arguments::{ClientRuleArguments, describe_client_rules};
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
    /// Permanently revoke a client's key, cancel its resting orders and close its sessions
    Revoke {
        #[command(flatten)]
        target: TargetArguments,
        /// Leave the resting orders in the book
        #[arg(long)]
        keep_orders: bool,
        /// Let this client of the firm read the revoked client's retained fills; a repeated revocation can add it
        #[arg(long, value_name = "ID")]
        successor: Option<u32>,
    },
    /// Change a client's trading limits; an omitted option keeps its value
    SetLimits {
        #[command(flatten)]
        target: TargetArguments,
        /// The largest quantity of one order
        #[arg(long, value_name = "QUANTITY")]
        order_quantity_max: Option<Quantity>,
        /// The largest number of resting orders, over all sessions
        #[arg(long, value_name = "COUNT")]
        open_orders_max: Option<u32>,
    },
    /// Change a client's notional limit or self-trade prevention; an omitted option keeps its value
    SetRules {
        #[command(flatten)]
        target: TargetArguments,
        #[command(flatten)]
        rules: ClientRuleArguments,
        /// Follow the venue's default again
        #[arg(long, conflicts_with = "ClientRuleArguments")]
        reset: bool,
    },
    /// Cancel the orders of a client or of one session and refuse new ones, or end that
    KillSwitch {
        action: KillSwitchAction,
        #[command(flatten)]
        target: TargetArguments,
        /// Only this session, such as one trader of a gateway
        #[arg(long, value_name = "ID")]
        session: Option<u32>,
    },
    /// Make a client read-only, and copy the orders and fills of all this firm's clients to its `executions` stream
    DropCopy {
        #[command(flatten)]
        target: TargetArguments,
        /// Make it an ordinary client again
        #[arg(long)]
        off: bool,
    },
    /// List this firm's clients with their status and limits
    Clients(ListingArguments),
    /// List the sessions of a client
    Sessions {
        /// The client id
        client: u32,
        #[command(flatten)]
        listing: ListingArguments,
    },
    /// List the resting orders of this firm, or of one of its clients
    Orders {
        /// The client id
        client: Option<u32>,
        #[command(flatten)]
        listing: ListingArguments,
    },
    /// As `kestrel market`, with the firm's key
    Market(ListingArguments),
    /// As `kestrel symbols`, with the firm's key
    Symbols(ListingArguments),
    /// Cancel the resting orders of all sessions of a client
    CancelOrders(TargetArguments),
    /// Close sessions of a client, and discard their unacknowledged results; their resting orders stay
    CloseSessions {
        #[command(flatten)]
        target: TargetArguments,
        /// The lowest session id to close
        #[arg(long, value_name = "ID", default_value_t = 0)]
        first: u32,
        /// The highest session id to close
        #[arg(long, value_name = "ID", default_value_t = u32::MAX)]
        last: u32,
    },
    /// Show the quotas and the usage of this firm, or of one of its clients
    Quotas {
        /// The client id
        client: Option<u32>,
        /// Print the result as JSON
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        firm: FirmArguments,
    },
    /// Limit a client to a part of this firm's quotas
    SetQuotas {
        #[command(flatten)]
        target: TargetArguments,
        /// sessions, cached_results, cached_result_bytes or log_bytes_per_second; `unlimited` is all of the firm's
        #[arg(value_name = "NAME=VALUE", required = true, value_delimiter = ',')]
        quotas: Vec<QuotaAssignment>,
    },
    /// Approve a change to symbols, quotas, members, limits or a client's suspension; the approval that completes a quorum of firms applies it
    Approve(ChangeArguments),
    /// Withdraw this firm's pending approvals
    Withdraw(ChangeArguments),
    /// Show which firms have approved a change, or list all pending changes
    Approvals(ChangeArguments),
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum KillSwitchAction {
    Engage,
    Release,
}

#[derive(clap::Args)]
pub struct ListingArguments {
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    firm: FirmArguments,
}

#[derive(clap::Args)]
pub struct TargetArguments {
    /// The client id; firm N registers ids from (N + 1) * 1000000 + 1
    client: u32,
    #[command(flatten)]
    firm: FirmArguments,
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Register { target, public_key } => register_client(&target, public_key),
        Command::Revoke {
            target,
            keep_orders,
            successor,
        } => revoke_client(&target, keep_orders, successor.map(ClientId)),
        Command::SetLimits {
            target,
            order_quantity_max,
            open_orders_max,
        } => set_limits(&target, order_quantity_max, open_orders_max),
        Command::SetRules {
            target,
            rules,
            reset,
        } => set_rules(&target, (!reset).then_some(&rules)),
        Command::KillSwitch {
            action,
            target,
            session,
        } => set_kill_switch(&target, session.map(SessionId), action),
        Command::DropCopy { target, off } => set_drop_copy(&target, !off),
        Command::Clients(listing) => {
            listings::print_clients(&listing.firm.connect()?, listing.json)
        }
        Command::Sessions { client, listing } => {
            listings::print_sessions(&listing.firm.connect()?, ClientId(client), listing.json)
        }
        Command::Orders { client, listing } => {
            listings::print_orders(&listing.firm.connect()?, client.map(ClientId), listing.json)
        }
        Command::Market(listing) => print_market(&listing.firm.connect()?, listing.json),
        Command::Symbols(listing) => print_symbols(&listing.firm.connect()?, listing.json),
        Command::CancelOrders(target) => {
            cancel_orders(&target.firm.connect()?, ClientId(target.client))
        }
        Command::CloseSessions {
            target,
            first,
            last,
        } => {
            let client = ClientId(target.client);
            let connection = target.firm.connect()?;
            let count = close_sessions(&connection, client, SessionId(first), SessionId(last))?;
            print_line!(
                "closed {} of client {client}",
                format_count(count, "session")
            )
        }
        Command::Quotas { client, json, firm } => {
            quotas::show_quotas(&firm.connect()?, client.map(ClientId), json)
        }
        Command::SetQuotas { target, quotas } => {
            quotas::set_client_quotas(&target.firm.connect()?, ClientId(target.client), &quotas)
        }
        Command::Approve(arguments) => approvals::approve_changes(&arguments),
        Command::Withdraw(arguments) => approvals::withdraw_approvals(&arguments),
        Command::Approvals(arguments) => approvals::show_approvals(&arguments),
    }
}

fn register_client(target: &TargetArguments, key_path: Option<PathBuf>) -> anyhow::Result<()> {
    let client = ClientId(target.client);
    let path =
        key_path.unwrap_or_else(|| target.firm.get_directory().get_client_public_path(client));
    let key = kestrel_config::parse_public_key(&kestrel_config::read_text(&path)?);
    let key = key.map_err(|reason| anyhow!("{} is invalid: {reason}", path.display()))?;
    let connection = target.firm.connect()?;
    execute_admin_operation(&connection, &AdminOperation::RegisterClient { client, key })?;
    if let Err(error) = target.firm.store_label_key(&connection.config, client, key) {
        print_notice!(
            "warning: {error}; `kestrel keys labels` can write the client's label key later"
        );
    }
    print_line!("registered client {client}")
}

fn revoke_client(
    target: &TargetArguments,
    keeps_orders: bool,
    successor: Option<ClientId>,
) -> anyhow::Result<()> {
    let client = ClientId(target.client);
    anyhow::ensure!(
        successor != Some(client),
        "--successor must be another client than {client}, because a revoked key reads nothing"
    );
    let connection = target.firm.connect()?;
    let operation = if keeps_orders {
        AdminOperation::RevokeClient { client }
    } else {
        AdminOperation::RevokeClientAndCancelOrders { client }
    };
    let result = execute_admin_operation(&connection, &operation)?;
    print_notice!("revoked client {client}");

    if let AdminResult::OrdersCanceled { count } = result {
        print_canceled_count(client, count)?;
    }
    close_sessions(&connection, client, SessionId(0), SessionId(u32::MAX))?;

    if let Some(successor) = successor {
        let operation = AdminOperation::SetSuccessor { client, successor };
        execute_admin_operation(&connection, &operation).map_err(|error| {
            error.context(format!("cannot make client {successor} the successor"))
        })?;
        print_line!("client {successor} may read the events of client {client}")?;
    }
    Ok(())
}

fn set_limits(
    target: &TargetArguments,
    order_quantity_max: Option<Quantity>,
    open_orders_max: Option<u32>,
) -> anyhow::Result<()> {
    let connection = target.firm.connect()?;
    let client = ClientId(target.client);
    let current = listings::read_client(&connection, client)?.limits;
    let limits = ClientLimits {
        order_quantity_max: order_quantity_max.unwrap_or(current.order_quantity_max),
        open_orders_max: open_orders_max.unwrap_or(current.open_orders_max),
    };
    let operation = Operation::SetClientLimits(limits);
    check_applied(&execute_for_client(&connection, client, &operation)?)?;
    print_line!(
        "client {client} has order_quantity_max {}, open_orders_max {}",
        limits.order_quantity_max,
        limits.open_orders_max
    )
}

/// `None` restores the venue's default.
fn set_rules(
    target: &TargetArguments,
    changes: Option<&ClientRuleArguments>,
) -> anyhow::Result<()> {
    let connection = target.firm.connect()?;
    let client = ClientId(target.client);
    let current = listings::read_client(&connection, client)?.rules;
    let operation =
        MarketOperation::SetClientRules(changes.map(|changes| changes.apply_to(current)));
    check_applied(&execute_for_client(&connection, client, &operation)?)?;

    let rules = listings::read_client(&connection, client)?.rules;
    print_line!("client {client} has {}", describe_client_rules(&rules))
}

fn set_kill_switch(
    target: &TargetArguments,
    session: Option<SessionId>,
    action: KillSwitchAction,
) -> anyhow::Result<()> {
    let client = ClientId(target.client);
    let is_engaged = action == KillSwitchAction::Engage;
    let operation = MarketOperation::SetKillSwitch {
        session,
        is_engaged,
    };
    let connection = target.firm.connect()?;
    check_applied(&execute_for_client(&connection, client, &operation)?)?;

    let scope = session
        .map(|id| format!("session {id} of "))
        .unwrap_or_default();
    let state = if is_engaged { "engaged" } else { "released" };
    print_line!("the kill switch of {scope}client {client} is {state}")
}

fn set_drop_copy(target: &TargetArguments, is_enabled: bool) -> anyhow::Result<()> {
    let client = ClientId(target.client);
    let operation = MarketOperation::SetDropCopy(is_enabled);
    let connection = target.firm.connect()?;
    check_applied(&execute_for_client(&connection, client, &operation)?)?;

    let role = if is_enabled {
        "a read-only drop copy"
    } else {
        "an ordinary client"
    };
    print_line!("client {client} is {role}")
}

/// Returns the number of sessions that were closed.
fn close_sessions(
    connection: &Connection,
    client: ClientId,
    first: SessionId,
    last: SessionId,
) -> anyhow::Result<u64> {
    let mut total_count = 0;
    loop {
        let count = match execute_admin_operation(
            connection,
            &AdminOperation::CloseSessions {
                client,
                first,
                last,
            },
        )? {
            AdminResult::SessionsClosed { count } => count,
            result => bail!("unexpected result {result:?}"),
        };
        total_count += u64::from(count);
        if (count as usize) < CLOSED_SESSIONS_MAX {
            return Ok(total_count);
        }
    }
}

/// Executes `operation`, and turns a refusal into an error that holds the `AdminError`.
fn execute_admin_operation(
    connection: &Connection,
    operation: &AdminOperation<'_>,
) -> anyhow::Result<AdminResult> {
    check_refusal(
        connection
            .execute(operation, RequestOptions::default())?
            .decode()?,
    )
}

fn check_refusal(result: AdminResult) -> anyhow::Result<AdminResult> {
    match result {
        AdminResult::Refused(error) => Err(anyhow::Error::new(error).context("refused")),
        result => Ok(result),
    }
}

fn execute_for_client(
    connection: &Connection,
    client: ClientId,
    operation: &impl kestrel_client::Operation,
) -> anyhow::Result<OperationResult> {
    let encoded = encode_operation(operation);
    decode_delegated_result(execute_admin_operation(
        connection,
        &delegate_operation(client, &encoded),
    )?)
}

/// Sends `queries` together, each for its client, and returns their results in order.
fn query_for_clients(
    connection: &Connection,
    queries: &[(ClientId, impl kestrel_client::Operation)],
) -> anyhow::Result<Vec<OperationResult>> {
    let encoded_queries = Vec::from_iter(
        queries
            .iter()
            .map(|(client, query)| (*client, encode_operation(query))),
    );
    let operations = Vec::from_iter(
        encoded_queries
            .iter()
            .map(|(client, query)| delegate_operation(*client, query)),
    );
    let results = connection.execute_queries(&operations)?;
    results.into_iter().map(decode_delegated_result).collect()
}

fn encode_operation(operation: &impl kestrel_client::Operation) -> Vec<u8> {
    let mut encoded = Vec::new();
    operation.encode_into(&mut encoded);
    encoded
}

fn delegate_operation(client: ClientId, operation: &[u8]) -> AdminOperation<'_> {
    AdminOperation::ExecuteForClient {
        client,
        session: SessionId(0),
        operation,
    }
}

fn decode_delegated_result(result: AdminResult) -> anyhow::Result<OperationResult> {
    match check_refusal(result)? {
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
    print_canceled_count(client, count)
}

fn print_canceled_count(client: ClientId, count: u64) -> anyhow::Result<()> {
    print_line!(
        "canceled {} of client {client}",
        format_count(count, "order")
    )
}
