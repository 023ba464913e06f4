//! `kestrel firm quotas` and `set-quotas`: a firm's quotas, and their division among its clients.

use std::str::FromStr;

use anyhow::{Context, bail};
use kestrel_protocol::admin::{AdminOperation, AdminResult};
use kestrel_protocol::ids::ClientId;
use kestrel_protocol::quota::{Resource, UNLIMITED};
use serde_json::json;

use super::execute_admin_operation;
use crate::connection::Connection;
use crate::output::{Alignment, format_table};

const UNLIMITED_TEXT: &str = "unlimited";

#[derive(Clone, Copy)]
pub struct QuotaAssignment {
    pub resource: Resource,
    pub value: u64,
}

impl FromStr for QuotaAssignment {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (name, value) = text.split_once('=').ok_or("expected NAME=VALUE")?;
        let resource: Resource = name.trim().parse()?;
        let value = match value.trim() {
            UNLIMITED_TEXT => UNLIMITED,
            digits => digits
                .parse()
                .map_err(|_| format!("expected an integer or `{UNLIMITED_TEXT}` for {resource}"))?,
        };
        resource
            .check_quota(value)
            .map_err(|error| error.to_string())?;
        Ok(Self { resource, value })
    }
}

pub fn format_quota(value: u64) -> String {
    match value {
        UNLIMITED => UNLIMITED_TEXT.to_owned(),
        _ => value.to_string(),
    }
}

pub fn set_client_quotas(
    connection: &Connection,
    client: ClientId,
    assignments: &[QuotaAssignment],
) -> anyhow::Result<()> {
    for &QuotaAssignment { resource, value } in assignments {
        let title = format!(
            "quota {resource}={} of client {client}",
            format_quota(value)
        );
        let operation = AdminOperation::SetClientQuota {
            client,
            resource,
            value,
        };
        execute_admin_operation(connection, &operation).context(title.clone())?;
        print_line!("{title}: applied")?;
    }
    Ok(())
}

/// Prints the quotas and the usage of `client`, or of the firm.
pub fn show_quotas(
    connection: &Connection,
    client: Option<ClientId>,
    is_json: bool,
) -> anyhow::Result<()> {
    let result = execute_admin_operation(connection, &AdminOperation::GetQuotas(client))?;
    let AdminResult::Quotas {
        quotas,
        usage,
        book_usage,
    } = result
    else {
        bail!("unexpected result {result:?}");
    };
    let get_amount = |resource| {
        usage
            .get_amount(resource)
            .or(book_usage.get_amount(resource))
    };
    let resources = (Resource::ALL.into_iter())
        .filter(|resource| client.is_none() || resource.applies_to_clients());

    if is_json {
        let fields = resources.map(|resource| {
            let quota = Some(quotas[resource]).filter(|quota| *quota != UNLIMITED);
            (
                resource.to_string(),
                json!({"used": get_amount(resource), "quota": quota}),
            )
        });
        return print_line!("{}", serde_json::Value::from_iter(fields));
    }

    let rows = resources.map(|resource| {
        let amount = get_amount(resource).map_or("-".to_owned(), |amount| amount.to_string());
        vec![resource.to_string(), amount, format_quota(quotas[resource])]
    });
    let columns = [
        ("NAME", Alignment::Left),
        ("USED", Alignment::Right),
        ("QUOTA", Alignment::Right),
    ];
    print_line!(
        "{}",
        format_table(&columns, &Vec::from_iter(rows)).trim_end()
    )
}
