//! The async client.

use std::io;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use kestrel_protocol::client::Tuning;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::Signer;
use kestrel_protocol::ids::{ClientId, ReplicaId, RequestNumber};
use kestrel_protocol::session_key::SessionKey;
use kestrel_transport::RemoteAddress;
use tokio::sync::{mpsc, watch};

use crate::background::{Mailbox, Task, run_background};
use crate::lease::LeaseTable;
use crate::mismatch::describe_mismatch;
use crate::results::SharedSession;
use crate::tasks::TaskThread;
use crate::{Driver, Endpoints, Error, Overload, UnknownCause};

/// Stream frames that wait for one subscriber. Further ones are dropped.
const STREAM_FRAMES_MAX: usize = 1024;

/// The settings of a [`Client`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Options {
    /// The timeout of [`Client::open_session`] and [`crate::Session::execute`].
    pub request_timeout: Duration,
    /// The limits of its queues.
    pub tuning: Tuning,
}

impl Default for Options {
    fn default() -> Self {
        // Twice the time that a restart of all replicas may take.
        Self {
            request_timeout: Duration::from_secs(10),
            tuning: Tuning::default(),
        }
    }
}

struct Handle {
    id: ClientId,
    cluster: Arc<Cluster>,
    options: Options,
    addresses: Vec<RemoteAddress>,
    mailbox: Arc<Mailbox>,
    sessions: Mutex<HashMap<SessionKey, Arc<SharedSession>>>,
    leases: LeaseTable,
    tasks: TaskThread,
    is_running: watch::Receiver<()>,
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.mailbox.close();
    }
}

/// One client key's connection to the cluster, shared by all its sessions. Clones share it, and it closes when the last
/// clone, session and pending request are dropped. Its timeouts need a Tokio runtime.
#[derive(Clone)]
pub struct Client(Arc<Handle>);

impl Client {
    /// Starts the background thread, which connects and reconnects by itself. Only resolving host names blocks.
    pub fn connect(
        endpoints: Endpoints,
        id: ClientId,
        key: Arc<dyn Signer>,
        options: Options,
    ) -> io::Result<Self> {
        let cluster = endpoints.cluster.clone();
        let labels = endpoints.create_label_cipher(id, key.clone());
        let mut driver = Driver::new(endpoints)?;
        // The mailbox enforces the backlog limit, because a submission must be refused before it gets a number.
        driver.add_client(
            id,
            key,
            Tuning {
                backlog_max: usize::MAX,
                ..options.tuning
            },
        );
        let mailbox = Arc::new(Mailbox::new(
            driver.get_waker(),
            options.tuning.backlog_max,
            labels,
        ));
        let addresses = driver.list_addresses(0);
        let (sender, is_running) = watch::channel(());
        let thread_mailbox = mailbox.clone();
        let builder = std::thread::Builder::new().name("kestrel-client".into());
        builder.spawn(move || run_background(driver, thread_mailbox, sender))?;
        Ok(Self(Arc::new(Handle {
            id,
            cluster,
            options,
            addresses,
            mailbox,
            sessions: Mutex::default(),
            leases: LeaseTable::default(),
            tasks: TaskThread::new(is_running.clone()),
            is_running,
        })))
    }

    pub(crate) fn lock_sessions(&self) -> MutexGuard<'_, HashMap<SessionKey, Arc<SharedSession>>> {
        self.0
            .sessions
            .lock()
            .expect("no holder of the lock panics")
    }

    /// Removes a closed session, unless its id has been opened again.
    pub(crate) fn forget_session(&self, session: &Arc<SharedSession>) {
        let mut sessions = self.lock_sessions();
        if sessions
            .get(&session.key)
            .is_some_and(|current| Arc::ptr_eq(current, session))
        {
            sessions.remove(&session.key);
        }
    }

    /// Ends all sessions and sends the last acknowledgements. Unfinished requests get `Error::OutcomeUnknown`. It first
    /// waits up to `Options::request_timeout` for the mass cancels and the endings of leases that have begun.
    pub async fn close(&self) {
        let mut task_count = self.0.mailbox.task_count.subscribe();
        let completion = task_count.wait_for(|count| *count == 0);
        _ = tokio::time::timeout(self.0.options.request_timeout, completion).await;
        self.0.mailbox.close();
        self.wait_until_closed().await;
    }

    pub(crate) async fn wait_until_closed(&self) {
        _ = self.0.is_running.clone().changed().await;
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.0.is_running.has_changed().is_err()
    }

    /// Returns the id with which it was connected.
    pub fn get_id(&self) -> ClientId {
        self.0.id
    }

    /// Returns the members, the limits and the public keys, as a receipt's verification needs them.
    pub fn get_cluster(&self) -> &Arc<Cluster> {
        &self.0.cluster
    }

    /// Returns why the primary has refused this client's envelopes within the last two seconds. The client retries them.
    pub fn get_overload(&self) -> Option<Overload> {
        self.0.mailbox.get_overload()
    }

    pub(crate) fn explain_timeout(&self, number: RequestNumber, timeout: Duration) -> Error {
        let cause = match self.get_overload() {
            Some(cause) => UnknownCause::Overload { timeout, cause },
            None => UnknownCause::Timeout(timeout),
        };
        Error::OutcomeUnknown { number, cause }
    }

    /// Returns the options with which it was connected.
    pub fn get_options(&self) -> &Options {
        &self.0.options
    }

    /// Returns the authenticated frames of the replicas' event streams from now on, each with its arrival time. A full
    /// receiver misses frames.
    pub fn subscribe_stream_frames(
        &self,
    ) -> mpsc::Receiver<(ReplicaId, Bytes, std::time::Instant)> {
        let (sender, receiver) = mpsc::channel(STREAM_FRAMES_MAX);
        self.0.mailbox.queue_task(Task::SubscribeStream(sender));
        receiver
    }

    /// Sends an encoded request to the event streams of `replica`. It is dropped if the link is down.
    pub fn send_stream_request(&self, replica: ReplicaId, request: Bytes) {
        assert!(
            replica.to_index() < self.0.cluster.get_replica_count(),
            "replica {replica} is not in the cluster"
        );
        self.0
            .mailbox
            .queue_task(Task::SendStreamRequest(replica, request));
    }

    /// Names an address whose handshake fails for a lasting reason, if the client lacks a quorum.
    pub(crate) fn describe_mismatch(&self) -> Option<String> {
        let attached_count = self.0.mailbox.attached_count.load(Ordering::Relaxed);
        describe_mismatch(&self.0.addresses)
            .filter(|_| attached_count < self.0.cluster.get_quorum_size())
    }

    pub(crate) fn get_addresses(&self) -> &[RemoteAddress] {
        &self.0.addresses
    }

    pub(crate) fn get_leases(&self) -> &LeaseTable {
        &self.0.leases
    }

    pub(crate) fn get_tasks(&self) -> &TaskThread {
        &self.0.tasks
    }

    pub(crate) fn get_mailbox(&self) -> &Arc<Mailbox> {
        &self.0.mailbox
    }
}
