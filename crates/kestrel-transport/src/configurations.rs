//! Fetches the chain of configurations from replicas and relays.
//!
//! A party with an old `cluster.toml` may know no current key, so the exchange has no handshake. The proofs are public
//! and verify themselves. Each connection carries one request, the preface, and one answer.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use kestrel_config::{ConfigurationFiles, FirmAddresses};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec;
use kestrel_protocol::membership::{CONFIGURATION_PROOF_BYTES_MAX, ConfigurationProof};

use crate::error::LinkError;
use crate::handshake::{
    ANSWER_CONFIGURATION, HEADER_BYTES, LinkKind, create_preface, decode_refusal, strip_header,
};
use crate::remote_address::RemoteAddress;

/// Longest time for one exchange in the background.
const FETCH_TIMEOUT: Duration = Duration::from_secs(1);
/// Shortest time between the starts of two rounds in the background.
const ROUND_INTERVAL: Duration = Duration::from_millis(500);

/// Returns configuration `number`, unverified, if the remote end knows it.
fn request_configuration(
    cluster: &Cluster,
    address: &RemoteAddress,
    number: u64,
    timeout: Duration,
) -> Result<Option<ConfigurationProof>, LinkError> {
    if !matches!(address.get_candidates(), Some(Ok(_))) {
        address.resolve()?;
    }
    let deadline = Instant::now() + timeout;
    let get_timeout = || {
        let remaining = deadline.checked_duration_since(Instant::now());
        remaining.ok_or(io::Error::from(io::ErrorKind::TimedOut))
    };
    let candidates = address.get_candidates().transpose()?.unwrap_or_default();
    let connect_timeout = timeout / candidates.len().max(1) as u32;
    let mut stream = candidates
        .iter()
        .find_map(|candidate| TcpStream::connect_timeout(candidate, connect_timeout).ok())
        .ok_or(LinkError::Closed)?;
    stream.write_all(&create_preface(
        LinkKind::Configuration,
        number as u16,
        &cluster.id,
    ))?;

    let mut answer = vec![0; HEADER_BYTES + 1 + CONFIGURATION_PROOF_BYTES_MAX];
    let mut length = 0;
    loop {
        stream.set_read_timeout(Some(get_timeout()?))?;
        match stream.read(&mut answer[length..])? {
            0 => break,
            count => length += count,
        }
    }

    match strip_header(&answer[..length]) {
        Ok([ANSWER_CONFIGURATION]) => Ok(None),
        Ok([ANSWER_CONFIGURATION, proof @ ..]) => Ok(Some(
            codec::decode(proof).or(Err(LinkError::UnknownProtocol))?,
        )),
        _ => Err(decode_refusal(&answer[..length])),
    }
}

/// Extends the chain with what `address` knows, and calls `handle_change` after each new configuration.
fn fetch_from_address(
    cluster: &Cluster,
    address: &RemoteAddress,
    timeout: Duration,
    handle_change: &(impl Fn() + Sync),
) -> Result<(), LinkError> {
    loop {
        let number = cluster.get_configuration_number() + 1;
        let Some(proof) = request_configuration(cluster, address, number, timeout)? else {
            return Ok(());
        };
        match cluster.add_configuration(&proof) {
            Ok(true) => handle_change(),
            Ok(false) if proof.membership.number == number => {}
            _ => return Err(LinkError::UnknownProtocol),
        }
    }
}

/// Directs each of `addresses`, which are indexed by replica id, to the one that the latest configuration names, and
/// then to the earlier ones of the same key. So a move costs no link before its replica restarts.
pub fn update_replica_addresses(cluster: &Cluster, addresses: &[RemoteAddress]) {
    for (replica, address) in cluster.iter_replicas().zip(addresses) {
        address.redirect(FirmAddresses::list_replica_addresses(
            cluster,
            replica,
            &address.get_address(),
        ));
    }
}

/// Where one process fetches configurations, and where it stores them.
#[derive(Clone)]
pub struct ConfigurationSource {
    pub cluster: Arc<Cluster>,
    /// Indexed by replica id. They are redirected as configurations name other addresses.
    pub replicas: Vec<RemoteAddress>,
    pub files: Option<ConfigurationFiles>,
}

impl ConfigurationSource {
    /// Asks every replica and each of `relays` in parallel, and returns whether the chain has grown. It blocks, and
    /// `timeout` limits each exchange.
    pub fn fetch_chain(&self, relays: &[RemoteAddress], timeout: Duration) -> bool {
        self.fetch_chain_with(relays, timeout, &|| ())
    }

    fn fetch_chain_with(
        &self,
        relays: &[RemoteAddress],
        timeout: Duration,
        handle_change: &(impl Fn() + Sync),
    ) -> bool {
        let previous_number = self.cluster.get_configuration_number();
        let handle_change = || {
            update_replica_addresses(&self.cluster, &self.replicas);
            handle_change();
            self.store_chain();
        };
        let fetch = |address: &RemoteAddress| {
            if let Err(error) = fetch_from_address(&self.cluster, address, timeout, &handle_change)
            {
                tracing::debug!(%address, %error, "cannot fetch configurations");
                address.refresh(Instant::now());
            }
        };

        thread::scope(|scope| {
            for address in self.replicas.iter().chain(relays) {
                // Without a thread, the other addresses serve the same chain.
                _ = thread::Builder::new().spawn_scoped(scope, || fetch(address));
            }
        });
        self.cluster.get_configuration_number() > previous_number
    }

    /// Stores the chain beside `cluster.toml`. A failure is logged, because this process does not need the files.
    pub fn store_chain(&self) {
        if let Some(files) = &self.files
            && let Err(error) = files.store_chain(&self.cluster)
        {
            tracing::warn!(%error, "cannot store the latest configuration, so the next start trusts evicted keys until it has fetched that again");
        }
    }
}

/// Fetches configurations in the background, for an event loop.
pub struct ConfigurationFollower {
    source: ConfigurationSource,
    wake_loop: Arc<dyn Fn() + Send + Sync>,
    round: Option<(JoinHandle<bool>, Instant)>,
    /// The latest configuration that [`Self::take_change`] has reported.
    reported_number: u64,
}

impl ConfigurationFollower {
    /// Another thread calls `wake_loop` when it has extended the chain.
    pub fn new(source: ConfigurationSource, wake_loop: impl Fn() + Send + Sync + 'static) -> Self {
        let reported_number = source.cluster.get_configuration_number();
        update_replica_addresses(&source.cluster, &source.replicas);
        Self {
            source,
            wake_loop: Arc::new(wake_loop),
            round: None,
            reported_number,
        }
    }

    pub fn get_source(&self) -> &ConfigurationSource {
        &self.source
    }

    /// Starts to ask the replicas and `relays`, unless a round is running or has started recently.
    pub fn request_update(&mut self, relays: &[RemoteAddress], now: Instant) {
        if let Some((thread, start_time)) = &self.round
            && (now < *start_time + ROUND_INTERVAL || !thread.is_finished())
        {
            return;
        }

        let source = self.source.clone();
        let relays = relays.to_vec();
        let wake_loop = Arc::clone(&self.wake_loop);
        let thread = thread::Builder::new()
            .name("configurations".to_owned())
            .spawn(move || source.fetch_chain_with(&relays, FETCH_TIMEOUT, &|| wake_loop()));
        self.round = thread.ok().map(|thread| (thread, now));
    }

    /// Returns the configuration of the previous call if the chain has grown since, by any thread.
    pub fn take_change(&mut self) -> Option<u64> {
        let number = self.source.cluster.get_configuration_number();
        if number == self.reported_number {
            return None;
        }
        update_replica_addresses(&self.source.cluster, &self.source.replicas);
        Some(std::mem::replace(&mut self.reported_number, number))
    }
}

impl Drop for ConfigurationFollower {
    /// The process may exit before the thread of a round has stored what it has fetched.
    fn drop(&mut self) {
        if self.round.is_some() {
            self.source.store_chain();
        }
    }
}
