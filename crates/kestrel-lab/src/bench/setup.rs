//! Creates the request sources, the drivers and the threads' state from the options and `cluster.toml`.

use std::fs::File;
use std::io::BufReader;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use kestrel_client::{Driver, Endpoints};
use kestrel_config::{ClusterConfig, ClusterDirectory};
use kestrel_protocol::client::Tuning;

use super::streams::{Follower, MarketSubscribers};
use super::tracker::Tracker;
use super::worker::Worker;
use super::{BenchArguments, Control};
use crate::workload::{FloodKey, Generator, GeneratorOptions, RequestSource, read_trace};

/// Unfinished preload requests of all keys together, which fill the pipeline without a long queue at the primary.
const PRELOAD_BACKLOG: u32 = 1 << 16;
const PRELOAD_BACKLOG_PER_KEY_MAX: u32 = 4096;
const MARKET_THREAD_COUNT_MAX: usize = 8;

/// The index of a client key in `cluster.toml`, and its requests.
pub(super) type IndexedSource = (u32, Box<dyn RequestSource>);

pub(super) struct Setup<'a> {
    arguments: &'a BenchArguments,
    control: &'a Control,
    directory: ClusterDirectory,
    pub config: ClusterConfig,
    endpoints: Endpoints,
    /// The keys in `cluster.toml`.
    pub listed_count: u32,
    /// The keys that the load of all shards may use.
    client_count: u32,
}

impl<'a> Setup<'a> {
    pub fn new(arguments: &'a BenchArguments, control: &'a Control) -> anyhow::Result<Self> {
        let directory = ClusterDirectory::new(&arguments.directory);
        let config = directory.load_config()?;
        let listed_count = config.cluster.genesis.clients.len() as u32;
        ensure!(listed_count > 0, "cluster.toml lists no client keys");
        for (option, count) in [
            ("--clients", arguments.clients),
            ("--subscribers", arguments.subscribers),
        ] {
            let count = count.unwrap_or(0);
            ensure!(
                count <= listed_count,
                "{option} is {count}, and cluster.toml lists {listed_count} keys"
            );
        }
        Ok(Self {
            arguments,
            control,
            directory,
            endpoints: create_endpoints(arguments, &config)?,
            config,
            listed_count,
            client_count: arguments.clients.unwrap_or(listed_count),
        })
    }

    /// Returns the sources of this shard's client keys that have a session.
    pub fn create_sources(&self) -> anyhow::Result<Vec<IndexedSource>> {
        let key_count = if self.arguments.workload.is_flood() {
            self.listed_count
        } else {
            self.client_count
        };
        let shard_clients = self.arguments.run.list_shard_clients(key_count)?;
        match &self.arguments.trace {
            Some(path) => self.read_traces(path, &shard_clients),
            None => self.create_generators(&shard_clients),
        }
    }

    fn read_traces(
        &self,
        path: &Path,
        shard_clients: &[u32],
    ) -> anyhow::Result<Vec<IndexedSource>> {
        let read_file = || {
            read_trace(
                BufReader::with_capacity(1 << 20, File::open(path)?),
                self.client_count,
            )
        };
        let traces =
            read_file().with_context(|| format!("cannot read trace {}", path.display()))?;
        let traces = (0..).zip(traces).filter(|(index, trace)| {
            shard_clients.binary_search(index).is_ok()
                && trace.preload.len() + trace.timed.len() > 0
        });
        Ok(traces
            .map(|(index, trace)| (index, Box::new(trace) as _))
            .collect())
    }

    fn create_generators(&self, shard_clients: &[u32]) -> anyhow::Result<Vec<IndexedSource>> {
        let arguments = self.arguments;
        let book = &self.config.book;
        let session_count = arguments.get_session_count();
        ensure!(
            book.accepts_any_symbol || !book.symbols.is_empty(),
            "cluster.toml lists no symbols; use --trace"
        );
        ensure!(
            book.accepts_any_symbol || !arguments.workload.is_costly_flood(),
            "this --workload trades a symbol of its own, and cluster.toml accepts only listed symbols"
        );
        let options = GeneratorOptions::new(
            arguments.workload,
            arguments.seed,
            (self.client_count, session_count),
            arguments.resting_orders,
            (arguments.seconds * 1e9) as u64,
            if book.accepts_any_symbol {
                &[]
            } else {
                &book.symbols
            },
        );

        let active_count = self.client_count.min(session_count);
        let flood_indexes =
            Vec::from_iter((0..self.listed_count).filter(|&index| self.is_flooding(index)));
        let quotas = self.config.cluster.genesis.quotas;
        let create_source = |&index: &u32| {
            let generator = if let Ok(flood_index) = flood_indexes.binary_search(&index) {
                let key = FloodKey {
                    index: flood_index as u32,
                    total_rate: arguments.flood_rate,
                    fills_per_order: quotas.map_or(u64::MAX, |quotas| quotas.fills_per_order),
                };
                let rate = key.total_rate / flood_indexes.len() as f64;
                Generator::create_flood(&options, index, rate, key)
            } else if index < active_count {
                Generator::new(
                    &options,
                    index,
                    arguments.get_rate() / f64::from(active_count),
                )
            } else {
                return None;
            };
            Some((index, Box::new(generator) as _))
        };
        Ok(shard_clients.iter().filter_map(create_source).collect())
    }

    fn is_flooding(&self, client_index: u32) -> bool {
        let client = &self.config.cluster.genesis.clients[client_index as usize];
        self.arguments.workload.is_flood() && client.firm.0 == 0
    }

    /// Spreads the keys over the threads. The flooding keys get a thread of their own, so that they delay no other key here.
    pub fn create_workers(&self, sources: Vec<IndexedSource>) -> anyhow::Result<Vec<Worker<'a>>> {
        let thread_count = self.arguments.run.get_thread_count();
        let mut groups: Vec<Vec<IndexedSource>> = (0..=thread_count).map(|_| Vec::new()).collect();
        for (ordinal, (index, source)) in sources.into_iter().enumerate() {
            let group_index = if self.is_flooding(index) {
                thread_count
            } else {
                ordinal % thread_count
            };
            groups[group_index].push((index, source));
        }

        let preload_backlog = PRELOAD_BACKLOG
            .div_ceil(self.client_count)
            .min(PRELOAD_BACKLOG_PER_KEY_MAX);
        let create_worker = |group: Vec<IndexedSource>| {
            let (indexes, sources): (Vec<_>, Vec<_>) = group.into_iter().unzip();
            let driver = self.create_driver(&indexes)?;
            let tracker = Tracker::new(
                self.arguments,
                self.control,
                sources,
                self.is_flooding(indexes[0]),
            );
            Ok(Worker::new(
                self.arguments,
                self.control,
                driver,
                tracker,
                preload_backlog as usize,
            ))
        };
        groups
            .into_iter()
            .filter(|group| !group.is_empty())
            .map(create_worker)
            .collect()
    }

    /// Returns the threads of this shard's part of the last `--subscribers` keys.
    pub fn create_market_subscribers(&self) -> anyhow::Result<Vec<MarketSubscribers<'a>>> {
        let first_index = self.listed_count - self.arguments.subscribers.unwrap_or(0);
        let mut indexes = self.arguments.run.list_shard_clients(self.listed_count)?;
        indexes.retain(|index| *index >= first_index);
        let create_thread = |indexes: &[u32]| {
            Ok(MarketSubscribers {
                driver: self.create_driver(indexes)?,
                client_count: indexes.len(),
                follower: Follower::new(self.control, self.arguments.run.timeout),
            })
        };
        let keys_per_thread = indexes.len().div_ceil(MARKET_THREAD_COUNT_MAX).max(1);
        indexes.chunks(keys_per_thread).map(create_thread).collect()
    }

    fn create_driver(&self, client_indexes: &[u32]) -> anyhow::Result<Driver> {
        // A trace is in memory anyway, so its requests wait instead of being refused.
        let backlog_max = match self.arguments.trace {
            Some(_) => u32::MAX as usize / 2,
            None => Tuning::default().backlog_max,
        };
        let mut driver = Driver::new(self.endpoints.clone())?;
        for index in client_indexes {
            let id = self.config.cluster.genesis.clients[*index as usize].id;
            let key = Arc::new(self.directory.load_client_key(&self.config, id)?);
            driver.add_client(
                id,
                key,
                Tuning {
                    backlog_max,
                    ..Tuning::default()
                },
            );
        }
        Ok(driver)
    }
}

fn create_endpoints(
    arguments: &BenchArguments,
    config: &ClusterConfig,
) -> anyhow::Result<Endpoints> {
    let mut config = config.clone();
    if !arguments.replica_addresses.is_empty() {
        let (count, expected) = (
            arguments.replica_addresses.len(),
            config.replica_addresses.len(),
        );
        ensure!(
            count == expected,
            "--replica-addresses has {count} addresses; expected {expected}"
        );
        config
            .replica_addresses
            .clone_from(&arguments.replica_addresses);
    }
    if arguments.direct || !arguments.relays.is_empty() {
        config.relay_addresses.clone_from(&arguments.relays);
        config.firm_relay_addresses.clear();
    }
    Ok(Endpoints::from_config(&config))
}
