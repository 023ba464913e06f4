//! The copy of the chain of configurations beside `cluster.toml`, and the addresses that it names.
//!
//! Each file holds one proof and never changes, so processes that share a directory need no lock.

use std::env;
use std::fs::{self, File, Permissions};
use std::io::{self, Read};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec;
use kestrel_protocol::crypto::generate_random;
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::membership::{
    CONFIGURATION_PROOF_BYTES_MAX, ConfigurationProof, MEMBER_ADDRESSES_BYTES_MAX, MemberAddresses,
    Membership,
};

use rustix::fs::Access;

use crate::address::Address;
use crate::directory::ClusterDirectory;
use crate::error::ConfigError;
use crate::files::{create_directories, sync_parent_directory};

/// Begins each file, and carries the version of its format.
const FILE_PREFIX: &[u8] = b"kestrel-configuration-v1\n";
/// Bytes of the cluster id in a file's name. They keep the files of an earlier cluster in the directory apart.
const NAME_ID_BYTES: usize = 8;

/// The directory `configurations` beside one `cluster.toml`.
#[derive(Clone, Debug)]
pub struct ConfigurationFiles {
    directory: PathBuf,
    /// Holds the files that this user cannot write to `directory`.
    user_directory: Option<PathBuf>,
}

/// Returns `$XDG_STATE_HOME/kestrel/configurations`, with the default of the XDG Base Directory Specification.
fn find_user_directory() -> Option<PathBuf> {
    let read_variable = |name| {
        env::var_os(name)
            .map(PathBuf::from)
            .filter(|path| path.is_absolute())
    };
    let state_directory = read_variable("XDG_STATE_HOME")
        .or_else(|| Some(read_variable("HOME")?.join(".local/state")))?;
    Some(state_directory.join("kestrel/configurations"))
}

fn format_file_name(cluster: &Cluster, number: u64) -> String {
    let id = hex::encode(&cluster.id.0[..NAME_ID_BYTES]);
    format!("{id}-{number}.configuration")
}

/// Returns the name of the empty file that stands for a configuration whose own file could not be written.
fn format_marker_name(cluster: &Cluster, membership: &Membership) -> String {
    let digest = hex::encode(membership.to_vote().membership_digest.0);
    format!("{}-{digest}", format_file_name(cluster, membership.number))
}

/// Returns whether this process may create files in `directory`, or create it. It changes nothing.
fn is_writable(directory: &Path) -> bool {
    let existing = (directory.ancestors()).find(|path| path.symlink_metadata().is_ok());
    // The trailing component makes the check fail for anything but a directory.
    let path = existing.unwrap_or(Path::new(".")).join(".");
    rustix::fs::access(path, Access::WRITE_OK | Access::EXEC_OK).is_ok()
}

impl ConfigurationFiles {
    pub fn from_cluster_path(cluster_path: &Path) -> Self {
        Self {
            directory: cluster_path.with_file_name("configurations"),
            user_directory: find_user_directory(),
        }
    }

    /// Returns the directory of that `cluster.toml`.
    pub fn get_cluster_directory(&self) -> ClusterDirectory {
        ClusterDirectory::new(self.directory.with_file_name(""))
    }

    /// Returns the file of configuration `number` in `user_directory` if that exists, and otherwise in `directory`.
    fn get_path(&self, cluster: &Cluster, number: u64) -> PathBuf {
        let name = format_file_name(cluster, number);
        let user_path = self
            .user_directory
            .as_ref()
            .map(|directory| directory.join(&name));
        user_path
            .filter(|path| path.exists())
            .unwrap_or_else(|| self.directory.join(name))
    }

    /// Verifies the stored configurations, and adds them to the chain of `cluster`.
    pub fn load_chain(&self, cluster: &Cluster) -> Result<(), ConfigError> {
        loop {
            let path = self.get_path(cluster, cluster.get_configuration_number() + 1);
            let mut bytes = Vec::new();
            let length_max = (FILE_PREFIX.len() + CONFIGURATION_PROOF_BYTES_MAX) as u64;
            match File::open(&path).and_then(|file| file.take(length_max).read_to_end(&mut bytes)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
                result => result.map_err(ConfigError::wrap_io("read", &path))?,
            };

            let proof = bytes
                .strip_prefix(FILE_PREFIX)
                .and_then(|bytes| codec::decode::<ConfigurationProof>(bytes).ok());
            if proof.is_none_or(|proof| cluster.add_configuration(&proof) != Ok(true)) {
                let reason = "it is not the next signed configuration of this cluster; delete it, and it is fetched again";
                return Err(ConfigError::from_reason(&path, reason));
            }
        }
    }

    /// Durably writes the configurations of `cluster` that have no file yet.
    pub fn store_chain(&self, cluster: &Cluster) -> Result<(), ConfigError> {
        for proof in cluster.iter_configurations_after(0) {
            let number = proof.membership.number;
            if !self.get_path(cluster, number).exists() {
                let content = [FILE_PREFIX, &codec::encode(&proof)].concat();
                // A full disk usually still takes an empty file.
                self.store_file(&format_file_name(cluster, number), &content)
                    .inspect_err(|_| {
                        _ = self.store_file(&format_marker_name(cluster, &proof.membership), &[])
                    })?;
            }
        }
        Ok(())
    }

    fn iter_directories(&self) -> impl Iterator<Item = &PathBuf> {
        std::iter::once(&self.directory).chain(&self.user_directory)
    }

    /// Returns the marker of a configuration that an earlier process could not store, and that `cluster` lacks.
    pub fn find_missing_configuration(&self, cluster: &Cluster) -> Option<PathBuf> {
        let id_prefix = format!("{}-", hex::encode(&cluster.id.0[..NAME_ID_BYTES]));
        let is_missing = |name: &str| {
            let (number, _) = name
                .strip_prefix(&id_prefix)?
                .split_once(".configuration-")?;
            let known = cluster.get_membership(number.parse().ok()?);
            Some(known.is_none_or(|known| format_marker_name(cluster, &known) != name))
        };
        let listings = self.iter_directories().flat_map(fs::read_dir);
        let mut entries = listings.flatten().flatten();
        let entry =
            entries.find(|entry| entry.file_name().to_str().and_then(is_missing) == Some(true));
        entry.map(|entry| entry.path())
    }

    /// Like [`Self::check_write_access`], but it writes nothing, so a full disk passes.
    pub fn check_permissions(&self) -> Result<(), ConfigError> {
        let reason = "a restart would trust evicted keys; make it or $XDG_STATE_HOME writable";
        (self
            .iter_directories()
            .any(|directory| is_writable(directory)))
        .then_some(())
        .ok_or_else(|| ConfigError::from_reason(&self.directory, reason))
    }

    /// Fails if [`Self::store_chain`] could not write a file, so that a restart would trust evicted keys again.
    pub fn check_write_access(&self) -> Result<(), ConfigError> {
        let path = self.store_file(&format!("{:016x}.tmp", generate_random::<u64>()), &[])?;
        fs::remove_file(&path).map_err(ConfigError::wrap_io("remove", &path))
    }

    /// Writes the file `name` in `directory`, or else in `user_directory`, and returns its path.
    fn store_file(&self, name: &str, content: &[u8]) -> Result<PathBuf, ConfigError> {
        let write_file = |directory: &PathBuf| {
            let path = directory.join(name);
            create_directories(directory)?;
            replace_file(&path, content).map_err(ConfigError::wrap_io("write", &path))?;
            Ok(path)
        };
        write_file(&self.directory).or_else(|error| {
            self.user_directory
                .as_ref()
                .and_then(|directory| write_file(directory).ok())
                .ok_or(error)
        })
    }
}

/// Writes `path` so that no reader sees a part of `content`. A proof is public, so any user may read it.
fn replace_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let temporary_path = path.with_extension(format!("{:016x}.tmp", generate_random::<u64>()));
    fs::write(&temporary_path, content)
        .and_then(|()| fs::set_permissions(&temporary_path, Permissions::from_mode(0o644)))
        .and_then(|()| File::open(&temporary_path)?.sync_all())
        .and_then(|()| fs::rename(&temporary_path, path))
        .inspect_err(|_| drop(fs::remove_file(&temporary_path)))?;
    sync_parent_directory(path)
}

/// The addresses that a configuration gives one firm.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FirmAddresses {
    pub replica: Address,
    pub relays: Vec<Address>,
}

impl FirmAddresses {
    /// Returns the addresses of `firm` in the latest known configuration, unless those of `cluster.toml` apply.
    pub fn find_latest(cluster: &Cluster, firm: ReplicaId) -> Option<Self> {
        Self::from_membership(&cluster.get_latest_membership(), firm)
    }

    /// Returns every address that the current replica key of `firm` has had, latest first. A moved replica listens
    /// at an earlier one until it restarts. `initial_address` is the one in `cluster.toml`.
    pub fn list_replica_addresses(
        cluster: &Cluster,
        firm: ReplicaId,
        initial_address: &Address,
    ) -> Vec<Address> {
        let latest = cluster.get_latest_membership();
        let memberships = (0..=latest.number)
            .rev()
            .filter_map(|number| cluster.get_membership(number))
            .take_while(|membership| {
                membership.get_replica_key(firm) == latest.get_replica_key(firm)
            });
        let mut addresses = Vec::new();
        for membership in memberships {
            let address = Self::from_membership(&membership, firm)
                .map_or_else(|| initial_address.clone(), |named| named.replica);
            if !addresses.contains(&address) {
                addresses.push(address);
            }
        }
        addresses
    }

    fn from_membership(membership: &Membership, firm: ReplicaId) -> Option<Self> {
        let text = membership.entries.get(firm.to_index())?.addresses;
        let mut addresses = text.split(',').map(|text| text.parse().ok());
        Some(Self {
            replica: addresses.next()??,
            relays: addresses.collect::<Option<_>>()?,
        })
    }

    pub fn to_member_addresses(&self) -> Result<MemberAddresses, String> {
        let addresses = std::iter::once(&self.replica).chain(&self.relays);
        let text = Vec::from_iter(addresses.map(Address::to_string)).join(",");
        MemberAddresses::from(&text).map_err(|_| {
            format!(
                "the addresses of the replica and its relays take {} bytes; at most {MEMBER_ADDRESSES_BYTES_MAX} fit in an approval",
                text.len()
            )
        })
    }
}
