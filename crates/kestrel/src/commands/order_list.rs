//! `kestrel order list` and `kestrel order get`: reads of any session of the client, which do not open that session.

use anyhow::{Context, bail};
use kestrel_book::{
    ClientOrderId, ExtendedOperation, ListedOrder, OperationResult, OrderLister, Price, Quantity,
    Side, Symbol, TimeInForce,
};
use kestrel_client::{ClientId, SessionId};
use kestrel_gateway::FixTag;
use serde::Serialize;

use crate::connection::{ClientArguments, Connection};
use crate::describe::describe_result;
use crate::output::Alignment::{Left, Right};
use crate::output::format_table;

/// Returns the resting orders of `session`, oldest first.
pub fn read_orders(
    connection: &Connection,
    session: SessionId,
) -> anyhow::Result<Vec<ListedOrder>> {
    let mut lister = OrderLister::new(session);
    loop {
        let results = connection.execute_queries(&lister.list_operations())?;
        if let Some(orders) = lister.handle_results(results)? {
            return Ok(orders);
        }
    }
}

#[derive(Serialize)]
pub struct OrderRow {
    #[serde(flatten)]
    owner: Option<OrderOwner>,
    client_order_id: ClientOrderId,
    symbol: Symbol,
    side: Side,
    price: Price,
    open_quantity: Quantity,
    cumulative_quantity: Quantity,
    /// `None` for `gtc`.
    #[serde(skip_serializing_if = "Option::is_none")]
    time_in_force: Option<String>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_short_sale: bool,
    #[serde(flatten)]
    fix_fields: Option<FixFields>,
}

#[derive(Serialize)]
struct OrderOwner {
    client: ClientId,
    session: SessionId,
}

/// The names of an order that a FIX gateway has entered.
#[derive(Serialize)]
struct FixFields {
    order_id: u64,
    cl_ord_id: String,
    account: String,
}

impl OrderRow {
    pub fn with_owner(self, client: ClientId, session: SessionId) -> Self {
        Self {
            owner: Some(OrderOwner { client, session }),
            ..self
        }
    }

    pub fn from_order(ListedOrder { state, annotation }: &ListedOrder) -> Self {
        let fix_fields = annotation.as_ref().and_then(|annotation| {
            let tag = FixTag::parse(&annotation.tag)?;
            Some(FixFields {
                order_id: annotation.order_id,
                cl_ord_id: String::from_utf8_lossy(tag.get_name()).into_owned(),
                account: String::from_utf8_lossy(tag.get_account()).into_owned(),
            })
        });
        Self {
            owner: None,
            time_in_force: (state.time_in_force != TimeInForce::Gtc)
                .then(|| state.time_in_force.to_string()),
            is_short_sale: state.is_short_sale,
            client_order_id: state.client_order_id,
            symbol: state.symbol,
            side: state.side,
            price: state.price.unwrap_or_default(),
            open_quantity: state.open_quantity,
            cumulative_quantity: state.cumulative_quantity,
            fix_fields,
        }
    }

    fn format_cells(&self, shows_time_in_force: bool) -> Vec<String> {
        let owner_cells = self
            .owner
            .iter()
            .flat_map(|owner| [owner.client.to_string(), owner.session.to_string()]);
        let mut cells = Vec::from_iter(owner_cells);
        cells.extend([
            self.client_order_id.to_string(),
            self.symbol.to_string(),
            (if self.is_short_sale {
                "short"
            } else {
                self.side.as_str()
            })
            .to_owned(),
            self.price.to_string(),
            self.open_quantity.to_string(),
            self.cumulative_quantity.to_string(),
        ]);
        if shows_time_in_force {
            cells.push(
                self.time_in_force
                    .as_deref()
                    .unwrap_or(TimeInForce::Gtc.as_str())
                    .to_owned(),
            );
        }

        // A trader's text must not control the terminal.
        if let Some(fields) = &self.fix_fields {
            cells.push(fields.cl_ord_id.escape_debug().to_string());
            cells.push(fields.account.escape_debug().to_string());
        }
        cells
    }
}

pub fn print_table(rows: &[OrderRow]) -> anyhow::Result<()> {
    let mut columns = vec![
        ("ORDER", Right),
        ("SYMBOL", Left),
        ("SIDE", Left),
        ("PRICE", Right),
        ("OPEN", Right),
        ("FILLED", Right),
    ];
    if rows.iter().any(|row| row.owner.is_some()) {
        columns.splice(..0, [("CLIENT", Right), ("SESSION", Right)]);
    }
    let shows_time_in_force = rows.iter().any(|row| row.time_in_force.is_some());
    columns.extend(shows_time_in_force.then_some(("TIF", Left)));
    if rows.iter().any(|row| row.fix_fields.is_some()) {
        columns.extend([("CLORDID", Left), ("ACCOUNT", Left)]);
    }

    let cells: Vec<_> = rows
        .iter()
        .map(|row| row.format_cells(shows_time_in_force))
        .collect();
    print_line!("{}", format_table(&columns, &cells))
}

pub fn list_orders(arguments: ClientArguments, is_json: bool) -> anyhow::Result<()> {
    let (connection, session) = (arguments.connect_reader()?, arguments.get_session_id());
    let orders = read_orders(&connection, session).context("cannot list the orders")?;
    let rows: Vec<_> = orders.iter().map(OrderRow::from_order).collect();
    if is_json {
        print_line!("{}", serde_json::to_string(&rows)?)
    } else if rows.is_empty() {
        print_line!("The session has no resting orders.")
    } else {
        print_table(&rows)
    }
}

pub fn print_order(
    arguments: ClientArguments,
    id: ClientOrderId,
    is_json: bool,
) -> anyhow::Result<()> {
    let (connection, session) = (arguments.connect_reader()?, arguments.get_session_id());
    let query = ExtendedOperation::FindOrder {
        session,
        client_order_id: id,
    };
    let results = connection.execute_queries::<OperationResult>(&[query])?;
    let OperationResult::Page { orders, .. } = &results[0] else {
        bail!(
            "the read of order {id} was {}",
            describe_result(&results[0])
        );
    };

    let row = OrderRow::from_order(orders.first().context("the page is empty")?);
    if is_json {
        print_line!("{}", serde_json::to_string(&row)?)
    } else {
        print_table(&[row])
    }
}
