//! `kestrel cluster assemble`: `cluster.toml` from the firms' public files.

use std::path::PathBuf;

use anyhow::{Context, anyhow};
use kestrel_book::{
    BookConfiguration, ClientRules, Date, MarketRules, Schedule, Symbol, SymbolRules,
};
use kestrel_config::{Address, CLUSTER_FILE_VERSION, ClusterFile};
use kestrel_protocol::cluster::Limits;
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::quota::Quotas;

use super::keys::read_firm_file;
use crate::arguments::{DirectoryArgument, parse_list_element};
use crate::market_arguments::{ClientRuleArguments, ScheduleArguments, SymbolRuleArguments};

/// Revoked clients count toward `clients_per_firm_max`, so it leaves room to replace the keys of a full quota of clients.
const REGISTRATIONS_PER_FIRM_MAX: u32 = 8 * Quotas::STANDARD.clients as u32;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// The name that the firms have agreed on
    #[arg(long)]
    name: String,
    /// The symbols that are listed from the start; any other needs the approval of a quorum of firms
    #[arg(long, value_name = "A,B,...", value_delimiter = ',', value_parser = parse_list_element::<Symbol>)]
    symbols: Vec<Symbol>,
    /// Further relays, each with the id of the firm that runs it; a client uses only its own firm's relays
    #[arg(long, value_name = "FIRM=HOST:PORT,...", value_delimiter = ',', value_parser = parse_firm_relay)]
    relays: Vec<(ReplicaId, Address)>,
    #[command(flatten)]
    schedule: ScheduleArguments,
    /// Dates without a trading day
    #[arg(long, value_name = "YYYY-MM-DD,...", value_delimiter = ',', value_parser = parse_list_element::<Date>)]
    holidays: Vec<Date>,
    #[command(flatten)]
    symbol_rules: SymbolRuleArguments,
    #[command(flatten)]
    client_rules: ClientRuleArguments,
    /// The public file of every firm, in any order
    #[arg(value_name = "FIRM_FILE", required = true)]
    firm_files: Vec<PathBuf>,
}

fn parse_firm_relay(text: &str) -> Result<(ReplicaId, Address), String> {
    let (firm, address) = text
        .split_once('=')
        .and_then(|(firm, address)| Some((firm.trim().parse().ok()?, address)))
        .ok_or("expected FIRM=HOST:PORT; a relay reads the orders that it forwards, so it serves only the firm that names it")?;
    Ok((ReplicaId(firm), address.parse()?))
}

/// Every list is sorted, so that the same inputs in any order give the same bytes.
pub fn run_command(mut arguments: Arguments) -> anyhow::Result<()> {
    let mut replicas = arguments
        .firm_files
        .iter()
        .map(|path| read_firm_file(path))
        .collect::<Result<Vec<_>, _>>()?;
    replicas.sort_by_key(|replica| replica.id);
    arguments.symbols.sort_unstable();
    arguments.symbols.dedup();
    for (firm, address) in arguments.relays {
        let replica = replicas.iter_mut().find(|replica| replica.id == firm);
        let replica = replica
            .with_context(|| format!("--relays names firm {firm}, which has no firm file"))?;
        replica.relays.push(address);
    }
    for replica in &mut replicas {
        replica.relays.sort_unstable();
        replica.relays.dedup();
    }

    let file = ClusterFile {
        version: CLUSTER_FILE_VERSION,
        name: arguments.name,
        relays: Vec::new(),
        limits: Limits {
            clients_per_firm_max: REGISTRATIONS_PER_FIRM_MAX,
            ..Limits::create_recommended()
        },
        quotas: Some(Quotas::STANDARD),
        book: BookConfiguration {
            accepts_any_symbol: false,
            symbols: arguments.symbols,
            market: Some(MarketRules {
                holidays: arguments.holidays.into_iter().collect(),
                schedule: arguments.schedule.apply_to(Schedule::default())?,
                symbols: arguments.symbol_rules.apply_to(SymbolRules::STANDARD),
                clients: arguments.client_rules.apply_to(ClientRules::STANDARD),
            }),
            ..Default::default()
        },
        replicas,
        clients: Vec::new(),
    };
    let config = file
        .to_config()
        .map_err(|reason| anyhow!("the firm files do not define a cluster: {reason}"))?;
    let path = arguments.directory.get_directory().get_cluster_path();
    file.write(&path)?;
    print_line!(
        "Wrote {} for {} firms. Compare this digest with every other firm's:",
        path.display(),
        file.replicas.len()
    )?;
    print_line!("{}", config.cluster.id)
}
