//! The state and the queues that the threads of one replica share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Instant, SystemTime};

use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::{Now, ReplicaId, Timestamp, View};
use kestrel_protocol::status::ReplicaStatus;
use kestrel_stream::StreamService;
use parking_lot::{Condvar, Mutex};

use crate::clients::ClientQueues;
use crate::consensus::ConsensusQueue;
use crate::error::ServerError;
use crate::ledger::LedgerQueue;
use crate::log_writer::LogQueue;
use crate::mailbox::Mailbox;
use crate::metrics::Metrics;

pub struct Shared {
    pub cluster: Arc<Cluster>,
    pub id: ReplicaId,
    pub metrics: Arc<Metrics>,
    /// The origin of [`Now::monotonic`].
    pub start_time: Instant,
    pub status: Mutex<ReplicaStatus>,
    pub announced_view: Mutex<Option<View>>,
    /// Receives each peer whose link has closed.
    pub connector: Mailbox<ReplicaId>,
    pub consensus: ConsensusQueue,
    pub clients: Arc<ClientQueues>,
    pub streams: StreamService,
    pub log: LogQueue,
    pub ledger: LedgerQueue,
    pub shutdown: Shutdown,
}

impl Shared {
    pub fn read_clocks(&self) -> Now {
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Now {
            monotonic: self.start_time.elapsed(),
            wall: Timestamp(wall.as_micros() as u64),
        }
    }

    pub fn is_stopping(&self) -> bool {
        self.shutdown.is_requested.load(Ordering::SeqCst)
    }

    /// Makes every thread return. The first error is kept.
    pub fn stop(&self, result: Result<(), ServerError>) {
        let mut outcome = self.shutdown.error.lock();
        *outcome = outcome.take().or(result.err());
        self.shutdown.is_requested.store(true, Ordering::SeqCst);
        drop(outcome);
        self.shutdown.condition.notify_all();
        self.connector.wake();
        self.consensus.mailbox.wake();
        self.clients.wake_all();
        self.log.request_sync();
        self.ledger.wake();
    }

    /// Blocks until [`Self::stop`] has been called.
    pub fn wait_for_stop(&self) {
        self.shutdown
            .condition
            .wait_while(&mut self.shutdown.error.lock(), |_| !self.is_stopping());
    }
}

#[derive(Default)]
pub struct Shutdown {
    is_requested: AtomicBool,
    pub error: Mutex<Option<ServerError>>,
    condition: Condvar,
}
