//! `kestrel cluster assemble`: `cluster.toml` from the firms' public files.

use std::path::PathBuf;

use anyhow::anyhow;
use kestrel_book::{BookConfiguration, Symbol};
use kestrel_config::{Address, CLUSTER_FILE_VERSION, ClusterFile};

use super::keys::read_firm_file;
use crate::arguments::DirectoryArgument;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// The name that the firms have agreed on
    #[arg(long)]
    name: String,
    /// The symbols that are listed from the start; any other needs the approval of a quorum of firms
    #[arg(long, value_name = "A,B,...", value_delimiter = ',')]
    symbols: Vec<Symbol>,
    /// Relay addresses to list in cluster.toml
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    relays: Vec<Address>,
    /// The public file of every firm, in any order
    #[arg(value_name = "FIRM_FILE", required = true)]
    firm_files: Vec<PathBuf>,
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
    arguments.relays.sort_unstable();
    let file = ClusterFile {
        version: CLUSTER_FILE_VERSION,
        name: arguments.name,
        relays: arguments.relays,
        limits: Default::default(),
        book: BookConfiguration {
            accepts_any_symbol: false,
            symbols: arguments.symbols,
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
