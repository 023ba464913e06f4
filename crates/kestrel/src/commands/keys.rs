//! `kestrel keys`: private keys, and the public files that their owners share.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use kestrel_config::{
    Address, ClusterDirectory, ConfigError, ReplicaEntry, format_public_key, generate_key_file,
    write_public_file,
};
use kestrel_protocol::cluster::REPLICA_COUNT_MAX;
use kestrel_protocol::crypto::{SecretKey, Signer};
use kestrel_protocol::ids::{ClientId, ReplicaId};
use serde::{Deserialize, Serialize};

use crate::arguments::DirectoryArgument;
use crate::output::format_count;

const FIRM_FILE_VERSION: u32 = 1;
/// The file comes from another firm, and parsing can take over 100 times its size in memory.
const FIRM_FILE_BYTES_MAX: u64 = 64 << 10;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Generate a firm's replica key and administrative key, and its public file for `kestrel cluster assemble`
    Firm {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// The id that the firms have agreed on for this firm and its replica, from 0
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(0..REPLICA_COUNT_MAX as i64))]
        id: u16,
        /// Where peers and clients reach the replica
        #[arg(long, value_name = "HOST:PORT")]
        address: Address,
        /// The relays that this firm runs; its clients use no other. Each gets a key
        #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
        relays: Vec<Address>,
    },
    /// Generate a client's key, and its public file for `kestrel firm register`
    Client {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// The client id; firm N registers ids from (N + 1) * 1000000 + 1
        #[arg(long, value_name = "ID")]
        id: u32,
    },
    /// Write to labels/ the keys for clients' ClOrdID and Account that the private keys in the directory derive
    Labels {
        #[command(flatten)]
        directory: DirectoryArgument,
    },
    /// Generate the key by which the clients of a firm authenticate its relay; it needs the firm's key
    Relay {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// The firm that runs the relay
        #[arg(long, value_name = "N")]
        firm: u16,
        /// The relay's address, as the firm's `relays` in cluster.toml list it
        #[arg(long, value_name = "HOST:PORT")]
        address: Address,
    },
}

/// The public file of one firm.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct FirmFile {
    version: u32,
    replica: ReplicaEntry,
}

pub fn read_firm_file(path: &Path) -> anyhow::Result<ReplicaEntry> {
    ensure!(
        path.extension().is_none_or(|extension| extension != "key"),
        "{} is a private key, not a public file",
        path.display()
    );
    let FirmFile { version, replica } =
        kestrel_config::read_bounded_toml(path, FIRM_FILE_BYTES_MAX)?;
    ensure!(
        version == FIRM_FILE_VERSION,
        "{} has format version {version}; expected {FIRM_FILE_VERSION}",
        path.display()
    );
    Ok(replica)
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Firm {
            directory,
            id,
            address,
            relays,
        } => generate_firm_keys(&directory.get_directory(), ReplicaId(id), address, relays),
        Command::Relay {
            directory,
            firm,
            address,
        } => {
            let (directory, config) = directory.load()?;
            let firm_key = directory.load_firm_key(&config, ReplicaId(firm))?;
            generate_relay_key(&directory, &firm_key, &address)
        }
        Command::Labels { directory } => {
            let (directory, config) = directory.load()?;
            let paths = kestrel_labels::store_derivable_keys(&directory, &config.cluster)?;
            print_line!(
                "Added {} to labels/",
                format_count(paths.len() as u64, "label key")
            )
        }
        Command::Client { directory, id } => {
            let (directory, id) = (directory.get_directory(), ClientId(id));
            let (key_path, public_path) = (
                directory.get_client_key_path(id),
                directory.get_client_public_path(id),
            );
            check_absent(&[&key_path, &public_path])?;
            let key = generate_key_file(&key_path)?.get_public_key();
            write_public_file(&public_path, &format!("{}\n", format_public_key(&key)))?;
            print_line!("Private key: {}", key_path.display())?;
            print_line!("Send the firm only: {}", public_path.display())
        }
    }
}

fn generate_firm_keys(
    directory: &ClusterDirectory,
    id: ReplicaId,
    address: Address,
    mut relays: Vec<Address>,
) -> anyhow::Result<()> {
    relays.sort_unstable();
    relays.dedup();
    let replica_path = directory.get_replica_key_path(id);
    let firm_path = directory.get_firm_key_path(id);
    let public_path = directory.get_firm_public_path(id);
    check_absent(&[&replica_path, &firm_path, &public_path])?;
    for relay in &relays {
        check_absent(&[&directory.get_relay_key_path(relay)])?;
    }

    let replica_key = generate_key_file(&replica_path)?;
    let firm_key = generate_key_file(&firm_path)?;
    let file = FirmFile {
        version: FIRM_FILE_VERSION,
        replica: ReplicaEntry {
            id,
            address,
            replica_key: replica_key.get_public_key(),
            firm_key: firm_key.get_public_key(),
            relays,
        },
    };
    write_public_file(&public_path, &toml::to_string(&file)?)?;
    print_line!(
        "Private keys: {} and {}",
        replica_path.display(),
        firm_path.display()
    )?;
    for relay in &file.replica.relays {
        generate_relay_key(directory, &firm_key, relay)?;
    }
    print_line!("Send the other firms only: {}", public_path.display())
}

fn generate_relay_key(
    directory: &ClusterDirectory,
    firm_key: &SecretKey,
    address: &Address,
) -> anyhow::Result<()> {
    let path = directory.generate_relay_key(firm_key, address)?;
    print_line!("Private key of the relay at {address}: {}", path.display())
}

/// Refuses before the first file is written, so that a refusal leaves no partial set.
fn check_absent(paths: &[&PathBuf]) -> Result<(), ConfigError> {
    paths
        .iter()
        .find(|path| path.exists())
        .map_or(Ok(()), |path| {
            Err(ConfigError::AlreadyExists(path.to_path_buf()))
        })
}
