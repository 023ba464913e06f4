//! `kestrel cluster init`: a development cluster with every key in one directory.

use kestrel_config::{
    Address, ClusterConfig, ClusterDirectory, DEFAULT_BASE_PORT, DevelopmentOptions,
};

use crate::arguments::DirectoryArgument;
use crate::output::format_count;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// Number of replicas, 3f + 1 to tolerate f faults
    #[arg(long, value_name = "COUNT", default_value_t = 7)]
    replicas: usize,
    /// Number of client keys
    #[arg(long, value_name = "COUNT", default_value_t = 16)]
    clients: u32,
    /// Replica N listens on port P + N
    #[arg(long, value_name = "P", default_value_t = DEFAULT_BASE_PORT)]
    base_port: u16,
    /// Replica N runs on host N mod the number of hosts, and listens on every interface [default: loopback]
    #[arg(long, value_name = "A,B,...", value_delimiter = ',')]
    hosts: Vec<String>,
    /// Replica N serves metrics and readiness on loopback port P + N [default: no metrics]
    #[arg(long, value_name = "P")]
    metrics_base_port: Option<u16>,
    /// Relays that serve the clients of all firms
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    relays: Vec<Address>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let directory = arguments.directory.get_directory();
    let options = DevelopmentOptions {
        replica_count: arguments.replicas,
        client_count: arguments.clients,
        base_port: arguments.base_port,
        hosts: arguments.hosts,
        metrics_base_port: arguments.metrics_base_port,
        relays: arguments.relays,
        ..Default::default()
    };
    let config = create_cluster(&directory, &options)?;
    let (root, clients) = (
        directory.get_root().display(),
        format_count(options.client_count.into(), "client key"),
    );
    print_line!(
        "Created a development cluster in {root}: {} replicas, {clients}.",
        options.replica_count
    )?;
    if options.hosts.is_empty() {
        return print_line!("Start it with: kestrel cluster up --dir {root}");
    }
    print_line!("Copy cluster.toml and replica-N/ to the host of replica N, and start it there:")?;
    for (id, address) in config.replica_addresses.iter().enumerate() {
        print_line!("  {address}  kestrel replica --dir {root} --id {id}")?;
    }
    Ok(())
}

pub fn create_cluster(
    directory: &ClusterDirectory,
    options: &DevelopmentOptions,
) -> anyhow::Result<ClusterConfig> {
    Ok(kestrel_config::create_development_cluster(
        directory,
        options,
        |cluster, replica, _| Ok(super::data::initialize_data(directory, cluster, replica)?),
    )?)
}
