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
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::ids::ReplicaId;
use kestrel_stream::StreamService;
use kestrel_transport::{BlockingLink, Link, LinkError, RemoteAddress, Target};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// Longest wait for one block, or for the next request.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(5);
/// Pause after each request. An answer from memory takes about 0.2 ms, so a peer gets a fraction of one core.
const REQUEST_INTERVAL: Duration = Duration::from_millis(1);

/// Requests events from one peer.
pub struct BackfillClient {
    address: RemoteAddress,
    target: Target,
    link: Option<BlockingLink>,
}

impl BackfillClient {
    pub fn new(address: RemoteAddress, target: Target) -> Self {
        Self {
            address,
            target,
            link: None,
        }
    }

    fn exchange(&mut self, cluster_id: Digest, request: &[u8]) -> Result<Vec<u8>, LinkError> {
        // The peer closes an idle link, so a failure on an existing one is repeated on a new one.
        if let Some(link) = self.link.take()
            && let Ok(answer) = self.exchange_on_link(link, request)
        {
            return Ok(answer);
        }

        let deadline = Instant::now() + CONNECT_TIMEOUT;
        let link = BlockingLink::connect(
            self.address.clone(),
            self.target.clone(),
            cluster_id,
            deadline,
        )?;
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

/// Starts the thread that fills the gaps of replica `id`. `clients` is indexed by replica id.
pub fn start_backfill(
    streams: StreamService,
    cluster: Arc<Cluster>,
    id: ReplicaId,
    mut clients: Vec<BackfillClient>,
) -> io::Result<()> {
    let run = move || {
        streams.run_backfill(&cluster, id, |peer, request| {
            let result = clients[peer.to_index()].exchange(cluster.id, request);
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
    threads: BTreeMap<ReplicaId, SyncSender<Link>>,
}

impl BackfillServer {
    pub fn new(streams: StreamService) -> Self {
        Self {
            streams,
            threads: BTreeMap::new(),
        }
    }

    /// Closes `link` if another link of its peer is already waiting.
    pub fn add_link(&mut self, link: Link) -> io::Result<()> {
        let peer = link
            .get_peer()
            .expect("the handshake of a backfill link authenticates its peer");
        let sender = match self.threads.entry(peer) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let (sender, links) = mpsc::sync_channel(1);
                let streams = self.streams.clone();
                thread::Builder::new()
                    .name("stream-peer".into())
                    .spawn(move || {
                        for link in links {
                            let error = serve_link(&streams, link)
                                .err()
                                .map(tracing::field::display);
                            tracing::debug!(%peer, error, "closed a backfill link");
                        }
                    })?;
                entry.insert(sender)
            }
        };

        _ = sender.try_send(link);
        Ok(())
    }
}

fn serve_link(streams: &StreamService, link: Link) -> Result<(), LinkError> {
    let mut link = BlockingLink::from_accepted(link)?;
    loop {
        let request = link.receive_frame(Instant::now() + EXCHANGE_TIMEOUT)?;
        let Some(answer) = streams.answer_backfill_request(&request) else {
            return Ok(());
        };
        link.queue_frame(&answer)?;
        thread::sleep(REQUEST_INTERVAL);
    }
}
