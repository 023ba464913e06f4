//! The links over which replicas fill the gaps of each other's event histories.
//!
//! They are separate from the links that carry consensus, so a bulk transfer delays no vote. Their threads block, hold
//! no file, and end by themselves after the replica has stopped.

use std::collections::btree_map::{BTreeMap, Entry};
use std::sync::Arc;
use std::sync::mpsc::{self, SyncSender};
use std::time::{Duration, Instant};
use std::{io, thread};

use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::{PublicKey, SecretKey};
use kestrel_protocol::identity::Identity;
use kestrel_protocol::ids::ReplicaId;
use kestrel_stream::StreamService;
use kestrel_transport::{BlockingLink, Link, LinkError, RemoteAddress, Target};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// Longest wait for one block, or for the next request.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(5);
/// Pause after each request. An answer from memory takes about 0.2 ms, so a peer gets a fraction of one core.
const REQUEST_INTERVAL: Duration = Duration::from_millis(1);

/// Requests events from one peer.
struct BackfillClient {
    address: RemoteAddress,
    local_id: ReplicaId,
    local_key: Arc<SecretKey>,
    /// The key that `link` has authenticated.
    peer_key: Option<PublicKey>,
    link: Option<BlockingLink>,
}

impl BackfillClient {
    fn exchange(
        &mut self,
        cluster: &Cluster,
        peer: ReplicaId,
        request: &[u8],
    ) -> Result<Vec<u8>, LinkError> {
        let key = cluster
            .get_replica_key(peer)
            .expect("the peer id is in range");
        let has_same_key = self.peer_key.replace(key) == Some(key);
        // The peer closes an idle link, so a failure on an existing one is repeated on a new one.
        if let Some(link) = self.link.take().filter(|_| has_same_key)
            && let Ok(answer) = self.exchange_on_link(link, request)
        {
            return Ok(answer);
        }

        let target = Target::Backfill {
            key,
            local_id: self.local_id,
            local_key: Arc::clone(&self.local_key),
        };
        let deadline = Instant::now() + CONNECT_TIMEOUT;
        let link = BlockingLink::connect(self.address.clone(), target, cluster.id, deadline)?;
        self.exchange_on_link(link, request)
    }

    fn exchange_on_link(
        &mut self,
        mut link: BlockingLink,
        request: &[u8],
    ) -> Result<Vec<u8>, LinkError> {
        link.queue_frame(request)?;
        let answer = link.receive_frame(Instant::now() + EXCHANGE_TIMEOUT)?;
        self.link = Some(link);
        Ok(answer)
    }
}

/// Starts the thread that fills the gaps of this replica. `addresses` is indexed by replica id.
pub fn start_backfill(
    streams: StreamService,
    identity: &Identity,
    key: &Arc<SecretKey>,
    addresses: &[RemoteAddress],
) -> io::Result<()> {
    let cluster = Arc::clone(&identity.cluster);
    let id = identity.id;
    let create_client = |address: &RemoteAddress| BackfillClient {
        address: address.clone(),
        local_id: id,
        local_key: Arc::clone(key),
        peer_key: None,
        link: None,
    };
    let mut clients: Vec<_> = addresses.iter().map(create_client).collect();

    let run = move || {
        streams.run_backfill(&cluster, id, |peer, request| {
            let result = clients[peer.to_index()].exchange(&cluster, peer, request);
            result
                .inspect_err(|error| tracing::debug!(%peer, %error, "cannot fetch events"))
                .ok()
        });
    };
    thread::Builder::new()
        .name("stream-backfill".into())
        .spawn(run)
        .map(drop)
}

/// Answers each peer on a thread of its own, one link at a time.
pub struct BackfillServer {
    streams: StreamService,
    cluster: Arc<Cluster>,
    threads: BTreeMap<ReplicaId, SyncSender<(Link, u64)>>,
}

impl BackfillServer {
    pub fn new(streams: StreamService, cluster: Arc<Cluster>) -> Self {
        Self {
            streams,
            cluster,
            threads: BTreeMap::new(),
        }
    }

    /// Closes `link` if another link of its peer is already waiting. Its handshake has used the keys of
    /// configuration `number` or of a later one.
    pub fn add_link(&mut self, link: Link, number: u64) -> io::Result<()> {
        let peer = link
            .get_peer()
            .expect("the handshake of a backfill link authenticates its peer");
        let sender = match self.threads.entry(peer) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let (sender, links) = mpsc::sync_channel(1);
                let streams = self.streams.clone();
                let cluster = Arc::clone(&self.cluster);
                thread::Builder::new()
                    .name("stream-peer".into())
                    .spawn(move || {
                        for (link, number) in links {
                            let is_evicted = || cluster.is_replaced_after(peer, number);
                            let error = serve_link(&streams, link, is_evicted)
                                .err()
                                .map(tracing::field::display);
                            tracing::debug!(%peer, error, "closed a backfill link");
                        }
                    })?;
                entry.insert(sender)
            }
        };

        _ = sender.try_send((link, number));
        Ok(())
    }
}

fn serve_link(
    streams: &StreamService,
    link: Link,
    is_evicted: impl Fn() -> bool,
) -> Result<(), LinkError> {
    let mut link = BlockingLink::from_accepted(link)?;
    loop {
        let request = link.receive_frame(Instant::now() + EXCHANGE_TIMEOUT)?;
        let Some(answer) = streams
            .answer_backfill_request(&request)
            .filter(|_| !is_evicted())
        else {
            return Ok(());
        };
        link.queue_frame(&answer)?;
        thread::sleep(REQUEST_INTERVAL);
    }
}
