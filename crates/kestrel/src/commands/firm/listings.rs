//! `kestrel firm clients`, `sessions` and `orders`.

use std::collections::{BTreeMap, VecDeque};

use anyhow::bail;
use kestrel_book::{
    ClientInfo, KillSwitch, MarketOperation, OperationResult, OrderLister, PAGE_STARTS_MAX,
    SessionInfo,
};
use kestrel_protocol::admin::{AdminOperation, AdminResult, ClientStatus, ListedClient};
use kestrel_protocol::ids::{ClientId, Epoch, RequestNumber, SessionId};
use serde::Serialize;

use super::{execute_admin_operation, execute_for_client, query_for_clients};
use crate::commands::market::read_pages;
use crate::commands::order_list::{OrderRow, print_table};
use crate::connection::Connection;
use crate::market_arguments::format_notional;
use crate::output::Alignment::{self, Left, Right};
use crate::output::format_table;

/// The queries that share one round trip.
const ROUND_QUERY_COUNT: usize = PAGE_STARTS_MAX;

#[derive(Serialize)]
struct ClientRow {
    #[serde(flatten)]
    registration: ListedClient,
    #[serde(flatten)]
    book: ClientInfo,
}

/// A closed session has no `epoch` and no `next_number`, and is listed while it has orders or controls.
#[derive(Default, Serialize)]
struct SessionRow {
    session: SessionId,
    epoch: Option<Epoch>,
    next_number: Option<RequestNumber>,
    unacknowledged_count: u32,
    order_count: u32,
    has_lease: bool,
    kill_switch: KillSwitch,
}

fn print_rows<Row: Serialize>(
    rows: &[Row],
    is_json: bool,
    columns: &[(&str, Alignment)],
    format_cells: impl Fn(&Row) -> Vec<String>,
) -> anyhow::Result<()> {
    if is_json {
        return print_line!("{}", serde_json::to_string(rows)?);
    }
    let cells = Vec::from_iter(rows.iter().map(format_cells));
    print_line!("{}", format_table(columns, &cells))
}

fn format_kill_switch(kill_switch: KillSwitch) -> String {
    let text = match kill_switch {
        KillSwitch::Released => "-",
        KillSwitch::Client => "by client",
        KillSwitch::Firm => "by firm",
    };
    text.to_owned()
}

fn read_clients(connection: &Connection) -> anyhow::Result<Vec<ListedClient>> {
    read_pages(ClientId(0), |start| {
        match execute_admin_operation(connection, &AdminOperation::ListClients { start })? {
            AdminResult::Clients { clients, next } => Ok((clients, next)),
            result => bail!("unexpected result {result:?}"),
        }
    })
}

pub fn read_client(connection: &Connection, client: ClientId) -> anyhow::Result<ClientInfo> {
    to_client_info(execute_for_client(
        connection,
        client,
        &MarketOperation::GetClient,
    )?)
}

fn to_client_info(result: OperationResult) -> anyhow::Result<ClientInfo> {
    match result {
        OperationResult::Client(info) => Ok(*info),
        result => bail!("unexpected result {result:?}"),
    }
}

/// Returns the sessions of `clients` that have orders or controls. The clients share their round trips.
fn read_book_sessions(
    connection: &Connection,
    clients: &[ClientId],
) -> anyhow::Result<Vec<(ClientId, SessionInfo)>> {
    let create_query = |client, start| (client, MarketOperation::ListSessions { start });
    let mut queries = VecDeque::from_iter(
        clients
            .iter()
            .map(|&client| create_query(client, SessionId(0))),
    );
    let mut listed_sessions = Vec::new();
    while !queries.is_empty() {
        let round = Vec::from_iter(queries.drain(..queries.len().min(ROUND_QUERY_COUNT)));
        for (&(client, _), result) in round.iter().zip(query_for_clients(connection, &round)?) {
            let OperationResult::Sessions { sessions, next } = result else {
                bail!("unexpected result {result:?}");
            };
            listed_sessions.extend(sessions.into_iter().map(|info| (client, info)));
            queries.extend(next.map(|start| create_query(client, start)));
        }
    }
    Ok(listed_sessions)
}

pub fn print_clients(connection: &Connection, is_json: bool) -> anyhow::Result<()> {
    let registrations = read_clients(connection)?;
    let queries = Vec::from_iter(
        registrations
            .iter()
            .map(|listed| (listed.client, MarketOperation::GetClient)),
    );
    let mut results = Vec::new();
    for round in queries.chunks(ROUND_QUERY_COUNT) {
        results.extend(query_for_clients(connection, round)?);
    }

    let mut rows = Vec::new();
    for (registration, result) in registrations.into_iter().zip(results) {
        rows.push(ClientRow {
            registration,
            book: to_client_info(result)?,
        });
    }

    let columns = [
        ("CLIENT", Right),
        ("STATUS", Left),
        ("SESSIONS", Right),
        ("ORDERS", Right),
        ("ORDERS MAX", Right),
        ("QUANTITY MAX", Right),
        ("NOTIONAL MAX", Right),
        ("STP", Left),
        ("KILL SWITCH", Left),
    ];
    print_rows(
        &rows,
        is_json,
        &columns,
        |ClientRow { registration, book }| {
            let status = match registration.status {
                ClientStatus::Active if book.is_drop_copy => "drop copy",
                ClientStatus::Active => "active",
                ClientStatus::Revoked => "revoked",
                ClientStatus::Suspended => "suspended",
            };
            vec![
                registration.client.to_string(),
                status.to_owned(),
                registration.session_count.to_string(),
                book.order_count.to_string(),
                book.limits.open_orders_max.to_string(),
                book.limits.order_quantity_max.to_string(),
                format_notional(&book.rules),
                book.rules.self_trade_prevention.to_string(),
                format_kill_switch(book.kill_switch),
            ]
        },
    )
}

fn read_sessions(connection: &Connection, client: ClientId) -> anyhow::Result<Vec<SessionRow>> {
    let open_sessions = read_pages(SessionId(0), |start| {
        match execute_admin_operation(connection, &AdminOperation::ListSessions { client, start })?
        {
            AdminResult::Sessions { sessions, next } => Ok((sessions, next)),
            result => bail!("unexpected result {result:?}"),
        }
    })?;

    let mut rows = BTreeMap::<SessionId, SessionRow>::new();
    for listed in open_sessions {
        let row = rows.entry(listed.session).or_default();
        row.epoch = Some(listed.epoch);
        row.next_number = Some(listed.next_number);
        row.unacknowledged_count = listed.unacknowledged_count;
    }
    for (_, info) in read_book_sessions(connection, &[client])? {
        let row = rows.entry(info.session).or_default();
        row.order_count = info.order_count;
        row.has_lease = info.has_lease;
        row.kill_switch = info.kill_switch;
    }
    Ok(Vec::from_iter(
        rows.into_iter()
            .map(|(session, row)| SessionRow { session, ..row }),
    ))
}

pub fn print_sessions(
    connection: &Connection,
    client: ClientId,
    is_json: bool,
) -> anyhow::Result<()> {
    let columns = [
        ("SESSION", Right),
        ("EPOCH", Right),
        ("NEXT REQUEST", Right),
        ("UNACKNOWLEDGED", Right),
        ("ORDERS", Right),
        ("LEASE", Left),
        ("KILL SWITCH", Left),
    ];
    print_rows(
        &read_sessions(connection, client)?,
        is_json,
        &columns,
        |row| {
            vec![
                row.session.to_string(),
                row.epoch
                    .map_or("closed".to_owned(), |epoch| epoch.to_string()),
                row.next_number
                    .map_or("-".to_owned(), |number| number.to_string()),
                row.unacknowledged_count.to_string(),
                row.order_count.to_string(),
                (if row.has_lease { "armed" } else { "-" }).to_owned(),
                format_kill_switch(row.kill_switch),
            ]
        },
    )
}

/// Returns the orders of `owners`, by client and session. The listings of small sessions share their round trips.
fn read_order_rows(
    connection: &Connection,
    owners: &[(ClientId, SessionId)],
) -> anyhow::Result<Vec<OrderRow>> {
    let mut listers = VecDeque::from_iter(
        owners
            .iter()
            .map(|&owner| (owner, OrderLister::new(owner.1))),
    );
    let mut listings = BTreeMap::new();
    while !listers.is_empty() {
        let mut queries = Vec::new();
        let mut running_listers = Vec::new();
        while queries.len() < ROUND_QUERY_COUNT
            && let Some((owner, lister)) = listers.pop_front()
        {
            let operations = lister.list_operations();
            running_listers.push((owner, lister, operations.len()));
            queries.extend(operations.into_iter().map(|operation| (owner.0, operation)));
        }

        let mut results = query_for_clients(connection, &queries)?.into_iter();
        for (owner, mut lister, result_count) in running_listers {
            match lister.handle_results(results.by_ref().take(result_count).collect())? {
                Some(orders) => _ = listings.insert(owner, orders),
                None => listers.push_front((owner, lister)),
            }
        }
    }

    let rows = listings
        .into_iter()
        .flat_map(|((client, session), orders)| {
            orders
                .into_iter()
                .map(move |order| OrderRow::from_order(&order).with_owner(client, session))
        });
    Ok(rows.collect())
}

/// Prints the resting orders of `client`, or of all clients of the firm.
pub fn print_orders(
    connection: &Connection,
    client: Option<ClientId>,
    is_json: bool,
) -> anyhow::Result<()> {
    let clients = match client {
        Some(client) => vec![client],
        // The firm's own key could enter orders before rules version 4.
        None => (read_clients(connection)?.iter().map(|listed| listed.client))
            .chain([connection.get_client_id()])
            .collect(),
    };

    let sessions = read_book_sessions(connection, &clients)?.into_iter();
    let owners = Vec::from_iter(
        sessions
            .filter_map(|(client, info)| (info.order_count > 0).then_some((client, info.session))),
    );

    let rows = read_order_rows(connection, &owners)?;
    if is_json {
        print_line!("{}", serde_json::to_string(&rows)?)
    } else if rows.is_empty() {
        print_line!("There are no resting orders.")
    } else {
        print_table(&rows)
    }
}
