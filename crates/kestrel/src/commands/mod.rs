//! The commands, one per file.

mod audit_export;
mod audit_extract;
mod audit_prune;
mod audit_resources;
mod audit_rows;
mod audit_verify;
mod book;
mod cluster_assemble;
mod cluster_digest;
mod cluster_init;
mod cluster_up;
mod data;
mod data_recover;
mod demo;
mod firm;
mod gateway;
mod keys;
mod market;
mod order;
mod order_list;
mod relay;
mod replica;
mod session;
mod status;
mod watch;

use clap::Subcommand;

pub use self::audit_verify::InvalidEnvelopes;

#[derive(Subcommand)]
pub enum Command {
    /// Start seven replicas, trade, kill a backup and the primary, show the latency, and clean up
    Demo(demo::Arguments),
    /// Create or run a cluster
    #[command(subcommand)]
    Cluster(ClusterCommand),
    /// Run one replica until SIGINT or SIGTERM; SIGHUP reloads its peers' addresses
    Replica(replica::Arguments),
    /// Show each replica's state, view, role and positions; succeeds when a quorum is active
    Status(status::Arguments),
    /// Enter, cancel, replace and list orders
    #[command(subcommand)]
    Order(order::Command),
    /// Close a session
    #[command(subcommand)]
    Session(session::Command),
    /// Show the price levels of a symbol
    Book(book::Arguments),
    /// Show whether the venue is open, its trading day and its rules
    Market(market::Arguments),
    /// List the symbols with their tick sizes and price bands
    Symbols(market::Arguments),
    /// Print final executions, trades or depth updates, one JSON object per line
    Watch(watch::Arguments),
    /// Merge the traffic of many small clients; a relay has no key and needs no trust
    Relay(relay::Arguments),
    /// Accept FIX 4.4 sessions, and trade for them under one client key
    Gateway(gateway::Arguments),
    /// Export, verify and prune the trade record
    #[command(subcommand)]
    Audit(AuditCommand),
    /// Generate keys
    #[command(subcommand)]
    Keys(keys::Command),
    /// Administer a firm's clients, and approve changes to symbols and quotas
    #[command(subcommand)]
    Firm(firm::Command),
    /// Initialize, inspect, back up, restore and recover a replica's data
    #[command(subcommand)]
    Data(data::Command),
}

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Create a development cluster, with every key in one directory; overwrites nothing
    Init(cluster_init::Arguments),
    /// Run each replica as its own process until SIGINT or SIGTERM; one that dies is not restarted
    Up(cluster_up::Arguments),
    /// Write cluster.toml from the firms' public files
    Assemble(cluster_assemble::Arguments),
    /// Print the digest of cluster.toml, which covers everything except addresses
    Digest(cluster_digest::Arguments),
}

#[derive(Subcommand)]
pub enum AuditCommand {
    /// Write a running or stopped replica's final history, as CSV or as a signed log
    Export(audit_export::Arguments),
    /// Check signed logs, CSV exports, receipts and evidence offline, with cluster.toml alone
    Verify(audit_verify::Arguments),
    /// Verify signed logs, and write their rows as CSV, with cluster.toml alone
    Extract(audit_extract::Arguments),
    /// Remove the archived history that has been exported as a signed log
    Prune(audit_prune::Arguments),
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Demo(arguments) => demo::run_command(arguments),
        Command::Cluster(ClusterCommand::Init(arguments)) => cluster_init::run_command(arguments),
        Command::Cluster(ClusterCommand::Up(arguments)) => cluster_up::run_command(arguments),
        Command::Cluster(ClusterCommand::Assemble(arguments)) => {
            cluster_assemble::run_command(arguments)
        }
        Command::Cluster(ClusterCommand::Digest(arguments)) => {
            cluster_digest::run_command(arguments)
        }
        Command::Replica(arguments) => replica::run_command(arguments),
        Command::Status(arguments) => status::run_command(arguments),
        Command::Order(command) => order::run_command(command),
        Command::Session(command) => session::run_command(command),
        Command::Book(arguments) => book::run_command(arguments),
        Command::Market(arguments) => market::run_command(arguments, market::print_market),
        Command::Symbols(arguments) => market::run_command(arguments, market::print_symbols),
        Command::Watch(arguments) => watch::run_command(arguments),
        Command::Gateway(arguments) => gateway::run_command(arguments),
        Command::Relay(arguments) => relay::run_command(arguments),
        Command::Audit(AuditCommand::Export(arguments)) => audit_export::run_command(arguments),
        Command::Audit(AuditCommand::Verify(arguments)) => audit_verify::run_command(arguments),
        Command::Audit(AuditCommand::Extract(arguments)) => audit_extract::run_command(arguments),
        Command::Audit(AuditCommand::Prune(arguments)) => audit_prune::run_command(arguments),
        Command::Keys(command) => keys::run_command(command),
        Command::Firm(command) => firm::run_command(command),
        Command::Data(command) => data::run_command(command),
    }
}
