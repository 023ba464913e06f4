//! The files that configure a cluster: `cluster.toml`, key files and per-replica settings.
//!
//! [`ClusterDirectory`] names and loads them, and [`create_development_cluster`] writes a complete set.

mod address;
mod cluster_file;
mod configurations;
mod development;
mod directory;
mod error;
mod files;
mod keys;
mod ports;
mod relay_keys;
mod settings;
mod toml_text;

pub use address::Address;
pub use cluster_file::{
    CLUSTER_FILE_VERSION, ClientEntry, ClusterConfig, ClusterFile, DEVELOPMENT_NAME, ReplicaEntry,
    is_development_cluster,
};
pub use configurations::{ConfigurationFiles, FirmAddresses};
pub use development::{DEFAULT_BASE_PORT, DevelopmentOptions, create_development_cluster};
pub use directory::ClusterDirectory;
pub use error::{BoxedError, ConfigError};
pub use files::{
    read_bounded_toml, read_text, read_toml, sync_parent_directory, write_durably,
    write_public_file,
};
pub use keys::{
    format_public_key, generate_key_file, load_key_file, parse_public_key, public_key_text,
    read_secret_file, write_secret_file,
};
pub use ports::find_free_ports;
pub use relay_keys::load_relay_key_file;
pub use settings::ReplicaSettings;
