//! `replica.toml`: optional settings that one operator chooses alone.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

/// An absent value selects the replica's default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReplicaSettings {
    /// The socket for peers and clients. The default is [`crate::Address::get_listen_address`].
    pub listen_address: Option<SocketAddr>,
    /// The HTTP socket for metrics and readiness. By default there is none.
    pub metrics_address: Option<SocketAddr>,
    /// Largest size of the event streams' files. The default is 1 GiB.
    pub stream_bytes_max: Option<u64>,
    /// The replica warns when its file system has fewer free bytes.
    pub free_bytes_warning: Option<u64>,
    /// The replica stops when its file system has fewer free bytes.
    pub free_bytes_min: Option<u64>,
    /// Whether the consensus and log threads get a CPU each. By default they do on a host with three CPUs for each
    /// replica of the cluster. On a smaller host, turn it on if no other replica runs there: it lowered p99 by 13 to
    /// 28% on a large host (journal/thread-placement.md).
    pub pin_threads: Option<bool>,
}
