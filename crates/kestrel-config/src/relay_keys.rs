//! Relay keys: link keys that a firm's key certifies for one address each.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::{LinkKey, SecretKey, Signature};

use crate::address::Address;
use crate::cluster_file::is_development_cluster;
use crate::directory::ClusterDirectory;
use crate::error::ConfigError;
use crate::keys::{generate_secret, read_secret_file, write_secret_file};

/// Begins a relay key file, and carries the version of its format.
const RELAY_KEY_PREFIX: &str = "kestrel-relay-key-v1:";
/// The X25519 secret and its certificate.
const RELAY_KEY_BYTES: usize = 32 + size_of::<Signature>();

/// Loads a relay's key. It refuses a file that its group or other users can access.
pub fn load_relay_key_file(path: &Path) -> Result<LinkKey, ConfigError> {
    let bytes = read_secret_file::<RELAY_KEY_BYTES>(path, RELAY_KEY_PREFIX)?;
    Ok(LinkKey {
        secret: *bytes.first_chunk().expect("the length is fixed"),
        certificate: Signature(*bytes.last_chunk().expect("the length is fixed")),
    })
}

impl ClusterDirectory {
    fn get_relays_directory(&self) -> PathBuf {
        self.get_root().join("relays")
    }

    /// The file name has no colon, which `scp` would read as the end of a host name.
    pub fn get_relay_key_path(&self, address: &Address) -> PathBuf {
        let name = address.to_string().replace(['[', ']'], "");
        self.get_relays_directory()
            .join(format!("{}.key", name.replace(':', "-")))
    }

    /// Generates the key of the relay that the clients of `firm_key`'s firm dial at `address`. It overwrites nothing.
    pub fn generate_relay_key(
        &self,
        firm_key: &SecretKey,
        address: &Address,
    ) -> Result<PathBuf, ConfigError> {
        let key = firm_key.certify_link_key(generate_secret(), &address.to_string());
        let path = self.get_relay_key_path(address);
        let bytes = [&key.secret[..], &key.certificate.0].concat();
        write_secret_file(&path, RELAY_KEY_PREFIX, &bytes)?;
        Ok(path)
    }

    /// Loads the only relay key for `port`. The clients of a development cluster accept any key, so it gets a new one.
    pub fn load_relay_key(&self, cluster: &Cluster, port: u16) -> Result<LinkKey, ConfigError> {
        if is_development_cluster(cluster) {
            let key = SecretKey::from_seed(&generate_secret());
            return Ok(key.get_link_key().clone());
        }

        let directory = self.get_relays_directory();
        let entries = match fs::read_dir(&directory).and_then(Iterator::collect) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            result => result.map_err(ConfigError::wrap_io("list", &directory))?,
        };
        let suffix = format!("-{port}.key");
        let mut paths = Vec::from_iter(entries.iter().map(fs::DirEntry::path));
        paths.retain(|path| path.to_string_lossy().ends_with(&suffix));

        match &paths[..] {
            [] => Err(ConfigError::MissingRelayKey { directory, port }),
            [path] => load_relay_key_file(path),
            _ => Err(ConfigError::AmbiguousRelayKey { directory, port }),
        }
    }
}
