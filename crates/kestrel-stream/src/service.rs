//! Starts the two threads, and runs the service thread's loop.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec;
use kestrel_protocol::directory::ClientDirectory;
use kestrel_protocol::ids::ClientId;
use kestrel_storage::Disk;

use crate::block_store::BlockStore;
use crate::files::{FileJob, run_jobs};
use crate::history::History;
use crate::inbox::{Inbox, Input};
use crate::partition::PartitionMap;
use crate::recorder::EventRecorder;
use crate::subscription::PROGRESS_INTERVAL;
use crate::subscriptions::Subscriptions;
use crate::{LinkId, StreamMessage, StreamOptions};

/// Jobs that may wait for the file thread. It covers the writes of one checkpoint.
const FILE_JOB_COUNT_MAX: usize = 64;
/// Each response delays the next pass by this much. A replica thus sends at most 40,000 stream frames a second, and
/// more subscribers get larger pages.
const RESPONSE_INTERVAL: Duration = Duration::from_micros(25);
/// Without subscribers, nothing depends on time.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3600);

/// Accepts requests for the running service, which lasts as long as its [`EventRecorder`].
#[derive(Clone)]
pub struct StreamService(Arc<Inbox>);

impl StreamService {
    /// Starts the service. `send` gets all messages that are due together, and must not block.
    ///
    /// The service neither touches `disk` nor answers before the first recorded batch, so it may be started before the
    /// data directory is locked.
    pub fn start(
        disk: Arc<dyn Disk>,
        cluster: &Cluster,
        directory: ClientDirectory,
        options: StreamOptions,
        send: impl FnMut(Vec<StreamMessage>) + Send + 'static,
    ) -> io::Result<(Self, EventRecorder)> {
        let inbox = Arc::new(Inbox::default());
        let (job_sender, job_receiver) = mpsc::sync_channel(FILE_JOB_COUNT_MAX);
        let (manifest_sender, manifest_receiver) = mpsc::channel();
        let store = BlockStore::new(disk, cluster.id, options.get_extent_bytes());
        let (store_sender, store_receiver) = mpsc::channel();
        let partition_map = PartitionMap::new(cluster);
        let subscriptions = Subscriptions::new(
            partition_map.get_firm_count(),
            directory,
            options.clone(),
            Box::new(send),
        );
        let thread_inbox = inbox.clone();
        let run_files = move || {
            if let Ok(store) = store_receiver.recv() {
                run_jobs(store, job_receiver, &thread_inbox, &manifest_sender);
            }
        };
        let file_thread = thread::Builder::new()
            .name("stream-files".into())
            .spawn(run_files)?;
        let service = ServiceThread {
            inbox: inbox.clone(),
            store,
            store_sender,
            partition_map,
            options,
            job_sender,
            subscriptions,
        };
        let service_thread = thread::Builder::new()
            .name("stream".into())
            .spawn(|| service.run_loop())?;
        let recorder = EventRecorder::new(
            inbox.clone(),
            manifest_receiver,
            vec![service_thread, file_thread],
        );
        Ok((Self(inbox), recorder))
    }

    /// Queues the content of a `ToReplica::Stream` whose MAC `client`'s key has verified. It does not block, and
    /// ignores a malformed request.
    pub fn handle_request(&self, client: ClientId, link: LinkId, request: &[u8]) {
        if let Ok((id, request)) = codec::decode(request) {
            self.0.add_request(client, link, id, request);
        }
    }
}

struct ServiceThread {
    inbox: Arc<Inbox>,
    store: BlockStore,
    /// Passes `store` to the file thread once it has been opened.
    store_sender: Sender<BlockStore>,
    partition_map: PartitionMap,
    options: StreamOptions,
    job_sender: SyncSender<FileJob>,
    subscriptions: Subscriptions,
}

impl ServiceThread {
    fn run_loop(mut self) {
        let mut input = Input::default();
        while input.entries.is_empty() {
            input.requests.clear();
            if !self.inbox.take_input(&mut input, true, IDLE_TIMEOUT) {
                return;
            }
        }
        let mut history = History::open(
            &mut self.store,
            self.partition_map,
            self.options,
            self.job_sender,
        );
        self.store_sender
            .send(self.store)
            .expect("the file thread waits for the store");
        loop {
            history.record_entries(&input.entries);
            input.entries.clear();
            input
                .file_results
                .drain(..)
                .for_each(|result| history.handle_file_result(result));
            let now = Instant::now();
            input
                .requests
                .drain(..)
                .for_each(|request| self.subscriptions.handle_request(&history, request, now));
            let pass = self.subscriptions.send_responses(&mut history, now);
            thread::sleep((RESPONSE_INTERVAL * pass.response_count).saturating_sub(now.elapsed()));
            let has_subscribers = !self.subscriptions.is_empty();
            let timeout = match (pass.has_more, has_subscribers) {
                (true, _) => Duration::ZERO,
                (false, true) => PROGRESS_INTERVAL,
                (false, false) => IDLE_TIMEOUT,
            };
            if !self.inbox.take_input(&mut input, has_subscribers, timeout) {
                return;
            }
        }
    }
}
