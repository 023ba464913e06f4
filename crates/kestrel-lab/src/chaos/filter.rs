//! `kestrel-lab replica`: a real replica whose links and honesty its parent process changes at run time.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant, SystemTime};
use std::{io, process, thread};

use kestrel_book::Book;
use kestrel_config::ClusterDirectory;
use kestrel_node::node::Timing;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec;
use kestrel_protocol::crypto::SecretKey;
use kestrel_protocol::ids::{Now, ReplicaId, Timestamp};
use kestrel_protocol::message::client::ToClient;
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_replica::{MessageFilter, ServerOptions, Traffic};
use serde::{Deserialize, Serialize};

use crate::byzantine::{ByzantineContext, ByzantineReplica, Inbound, Misbehaviour, Outbound};

/// Messages that may wait for their delay. Further ones are dropped.
const HELD_MESSAGE_COUNT_MAX: usize = 1 << 18;

/// The default is a correct replica on a healthy network.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Faults {
    /// Added to everything that the replica sends.
    pub delay: Duration,
    /// Peers to which nothing is sent.
    pub blocked_peers: Vec<ReplicaId>,
    /// Whether envelopes and replies are dropped.
    pub blocks_clients: bool,
    /// Whether local commits to clients are dropped, which leaves them only the fast path.
    pub blocks_local_commits: bool,
    pub clock_offset_us: i64,
    /// Added to each sync of the log.
    pub sync_delay: Duration,
    pub misbehaviours: Vec<Misbehaviour>,
    pub seed: u64,
}

#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster directory
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    #[arg(long)]
    id: u16,
    /// Apply the faults that arrive on standard input, one JSON object per line
    #[arg(long)]
    filter: bool,
}

/// Runs the replica until a signal or the end of standard input, so that it never outlives its parent.
pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    tracing_subscriber::fmt()
        .with_writer(io::stderr)
        .with_ansi(false)
        .with_target(false)
        .init();
    let (directory, id) = (
        ClusterDirectory::new(&arguments.directory),
        ReplicaId(arguments.id),
    );
    let mut options = ServerOptions::load(&directory, id, &directory.load_settings(id)?)?;
    options.disk = crate::targets::wrap_disk(options.disk, &arguments.directory);
    let (sender, updates) = mpsc::sync_channel(16);
    let machine_faults = Arc::clone(&options.machine_faults);
    thread::spawn(move || {
        for faults in serde_json::Deserializer::from_reader(io::stdin())
            .into_iter::<Faults>()
            .map_while(Result::ok)
        {
            machine_faults
                .clock_offset_us
                .store(faults.clock_offset_us, Relaxed);
            machine_faults
                .sync_delay_us
                .store(faults.sync_delay.as_micros() as u64, Relaxed);
            sender.send(faults).ok();
        }
        process::exit(0);
    });
    if arguments.filter {
        let filter = FaultFilter::new(
            Arc::clone(&options.cluster),
            Arc::clone(&options.key),
            id,
            updates,
        );
        options.filter = Some(Box::new(filter));
    }
    Ok(kestrel_replica::run_with_options::<Book>(
        options,
        &directory.get_pid_path(id),
    )?)
}

struct FaultFilter {
    cluster: Arc<Cluster>,
    key: Arc<SecretKey>,
    id: ReplicaId,
    updates: mpsc::Receiver<Faults>,
    faults: Faults,
    liar: Option<ByzantineReplica>,
    origin: Instant,
    /// By release time, then by `held_total` at insertion.
    held: BTreeMap<(Instant, u64), Traffic>,
    held_total: u64,
    view_change_bytes_max: usize,
}

impl FaultFilter {
    fn new(
        cluster: Arc<Cluster>,
        key: Arc<SecretKey>,
        id: ReplicaId,
        updates: mpsc::Receiver<Faults>,
    ) -> Self {
        Self {
            cluster,
            key,
            id,
            updates,
            faults: Faults::default(),
            liar: None,
            origin: Instant::now(),
            held: BTreeMap::new(),
            held_total: 0,
            view_change_bytes_max: 0,
        }
    }

    /// A liar keeps its forks, its recorded messages and its random state while `misbehaviours` and `seed` are unchanged.
    fn replace_faults(&mut self, faults: Faults) {
        if (&faults.misbehaviours, faults.seed) != (&self.faults.misbehaviours, self.faults.seed) {
            let context = ByzantineContext::new(
                Arc::clone(&self.cluster),
                self.id,
                self.key.clone(),
                Timing::default(),
                faults.seed,
            );
            self.liar = (!faults.misbehaviours.is_empty())
                .then(|| ByzantineReplica::new(context, &faults.misbehaviours));
        }
        self.faults = faults;
    }

    /// Logs the size of each outgoing view-change message that is the largest so far. `targets` reads these lines.
    fn log_message_size(&mut self, traffic: &Traffic) {
        use PeerMessage::{Equivocation, NewView, Timeout, TimeoutCertificate, ViewChange};
        let Traffic::ToPeer(_, message) = traffic else {
            return;
        };
        if matches!(
            message,
            Equivocation(_) | Timeout { .. } | TimeoutCertificate(_) | ViewChange(_) | NewView(_)
        ) {
            let view_change_bytes = codec::encode(message).len();
            if view_change_bytes > self.view_change_bytes_max {
                self.view_change_bytes_max = view_change_bytes;
                tracing::info!(view_change_bytes);
            }
        }
    }

    fn schedule_traffic(
        &mut self,
        now: Instant,
        delay: Duration,
        traffic: Traffic,
        output: &mut Vec<Traffic>,
    ) {
        let (is_blocked, delay) = match &traffic {
            Traffic::ToPeer(peer, _) => (
                self.faults.blocked_peers.contains(peer),
                delay + self.faults.delay,
            ),
            Traffic::ToClient(_, ToClient::LocalCommit(_)) if self.faults.blocks_local_commits => {
                (true, delay)
            }
            Traffic::ToClient(..) => (self.faults.blocks_clients, delay + self.faults.delay),
            Traffic::FromClient(..) => (self.faults.blocks_clients, delay),
            Traffic::FromPeer(..) => (false, delay),
        };
        if !is_blocked && delay.is_zero() {
            output.push(traffic);
        } else if !is_blocked && self.held.len() < HELD_MESSAGE_COUNT_MAX {
            self.held_total += 1;
            self.held.insert((now + delay, self.held_total), traffic);
        }
    }
}

impl MessageFilter for FaultFilter {
    fn affects_answers(&self) -> bool {
        let faults = &self.faults;
        self.liar.is_some()
            || faults.blocks_local_commits
            || faults.blocks_clients
            || !faults.delay.is_zero()
            || !self.held.is_empty()
    }

    fn filter_traffic(&mut self, now: Instant, traffic: Traffic, output: &mut Vec<Traffic>) {
        self.log_message_size(&traffic);
        let Some(liar) = &mut self.liar else {
            return self.schedule_traffic(now, Duration::ZERO, traffic, output);
        };
        let wall = Timestamp(
            SystemTime::UNIX_EPOCH
                .elapsed()
                .unwrap_or_default()
                .as_micros() as u64,
        );
        let clocks = Now {
            monotonic: now - self.origin,
            wall,
        };
        let mut passed = Vec::new();
        match traffic {
            Traffic::FromPeer(peer, ref message) => {
                passed.extend(
                    liar.filter_inbound(clocks, Inbound::Peer(peer, message))
                        .map(|delay| (delay, traffic)),
                );
            }
            Traffic::FromClient(ref admitted) => {
                passed.extend(
                    liar.filter_inbound(clocks, Inbound::Submission(admitted.get_submission()))
                        .map(|delay| (delay, traffic)),
                );
            }
            Traffic::ToPeer(peer, message) => {
                liar.filter_outbound(clocks, Outbound::Peer(peer, message))
            }
            Traffic::ToClient(client, message) => {
                liar.filter_outbound(clocks, Outbound::Client(client, message))
            }
        }
        passed.extend(
            liar.take_outbound()
                .into_iter()
                .map(|(delay, message)| match message {
                    Outbound::Peer(peer, message) => (delay, Traffic::ToPeer(peer, message)),
                    Outbound::Client(client, message) => {
                        (delay, Traffic::ToClient(client, message))
                    }
                }),
        );
        for (delay, traffic) in passed {
            self.schedule_traffic(now, delay, traffic, output);
        }
    }

    fn release_traffic(&mut self, now: Instant, output: &mut Vec<Traffic>) -> Option<Instant> {
        if let Some(faults) = self.updates.try_iter().last() {
            self.replace_faults(faults);
        }
        while let Some(entry) = self.held.first_entry().filter(|entry| entry.key().0 <= now) {
            output.push(entry.remove());
        }
        self.held.keys().next().map(|(release_at, _)| *release_at)
    }
}

#[cfg(test)]
mod tests {
    use kestrel_config::{DevelopmentOptions, create_development_cluster};
    use kestrel_protocol::message::peer::Heartbeat;

    use super::*;

    #[test]
    fn liar_keeps_its_state_until_its_misbehaviours_or_its_seed_change() {
        let root = tempfile::tempdir().unwrap();
        let directory = ClusterDirectory::new(root.path());
        let config = create_development_cluster(
            &directory,
            &DevelopmentOptions::default(),
            |_, _, _| Ok(()),
        )
        .unwrap();
        let key = Arc::new(directory.load_replica_key(&config, ReplicaId(0)).unwrap());
        let (sender, updates) = mpsc::sync_channel(1);
        let mut filter = FaultFilter::new(config.cluster, key, ReplicaId(0), updates);
        // The distorted heartbeats expose the state of the liar's random generator.
        let mut distort_heartbeats = |seed, blocks_clients| {
            let (misbehaviours, mut output) = (vec![Misbehaviour::FalseStatus], Vec::new());
            sender
                .send(Faults {
                    misbehaviours,
                    seed,
                    blocks_clients,
                    ..Faults::default()
                })
                .unwrap();
            filter.release_traffic(Instant::now(), &mut output);
            for _ in 0..8 {
                let heartbeat =
                    Traffic::ToPeer(ReplicaId(1), PeerMessage::Heartbeat(Heartbeat::default()));
                filter.filter_traffic(Instant::now(), heartbeat, &mut output);
            }
            let encode = |traffic| {
                if let Traffic::ToPeer(_, it) = traffic {
                    codec::encode(&it)
                } else {
                    Vec::new()
                }
            };
            output.into_iter().flat_map(encode).collect::<Vec<u8>>()
        };
        let first_output = distort_heartbeats(1, false);
        assert_ne!(distort_heartbeats(1, true), first_output);
        distort_heartbeats(2, true);
        assert_eq!(distort_heartbeats(1, true), first_output);
    }
}
