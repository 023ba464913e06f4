//! Starts the two threads, and runs the service thread's loop.

use std::io;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec;
use kestrel_protocol::directory::ClientDirectory;
use kestrel_protocol::ids::{ClientId, ReplicaId};
use kestrel_protocol::stream::PUBLIC_PAGE_INTERVAL;
use kestrel_storage::Disk;
use parking_lot::{Mutex, MutexGuard};

use crate::backfill::{self, Backfill};
use crate::block_store::BlockStore;
use crate::files::{FileJob, FileResult, FileWorker, SendJob};
use crate::history::History;
use crate::inbox::{Input, LinkInput, Request};
use crate::partition::PartitionMap;
use crate::recorder::EventRecorder;
use crate::state::{Phase, Shared, State};
use crate::subscriptions::Subscriptions;
use crate::{LinkId, StreamMessage, StreamOptions};

/// Jobs that may wait for the file thread. It covers the writes and removals of one checkpoint.
const FILE_JOB_COUNT_MAX: usize = 256;
/// Scans run for this long, and then pause for as long, so subscribers that catch up get half a core at most.
const SCAN_DURATION: Duration = Duration::from_micros(500);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
/// Requests that are handled in one hold of the lock.
const REQUESTS_PER_TURN_MAX: usize = 64;

/// Accepts requests for the running service, which lasts as long as its [`EventRecorder`].
#[derive(Clone)]
pub struct StreamService(Arc<Shared>);

impl StreamService {
    /// Starts the service. `send` gets all messages that are due together, on the recorder's thread or the service's.
    /// It must keep their order, and must not block.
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
        let (sender, jobs) = mpsc::sync_channel(FILE_JOB_COUNT_MAX);
        let send_job: SendJob = Box::new(move |job| sender.send(job));
        let (job_queue, now) = ((send_job, jobs), Instant::now());
        let (service, mut recorder, workers) =
            Self::create(disk, cluster, directory, options, send, job_queue, now);
        let create_builder = |name: &str| thread::Builder::new().name(name.into());
        let StreamWorkers { requests, files } = workers;
        recorder
            .threads
            .push(create_builder("stream-files").spawn(|| files.run_loop())?);
        recorder
            .threads
            .push(create_builder("stream").spawn(|| requests.run_loop())?);
        Ok((service, recorder))
    }

    /// Like [`Self::start`], for a simulator that runs the [`StreamWorkers`] with its own clock.
    pub fn create_without_threads(
        disk: Arc<dyn Disk>,
        cluster: &Cluster,
        directory: ClientDirectory,
        options: StreamOptions,
        send: impl FnMut(Vec<StreamMessage>) + Send + 'static,
        now: Instant,
    ) -> (Self, EventRecorder, StreamWorkers) {
        // The thread that records also runs the file jobs, so a full queue would block it forever.
        let (sender, jobs) = mpsc::channel();
        let send_job: SendJob = Box::new(move |job| sender.send(job));
        let job_queue = (send_job, jobs);
        Self::create(disk, cluster, directory, options, send, job_queue, now)
    }

    fn create(
        disk: Arc<dyn Disk>,
        cluster: &Cluster,
        directory: ClientDirectory,
        options: StreamOptions,
        send: impl FnMut(Vec<StreamMessage>) + Send + 'static,
        (job_sender, jobs): (SendJob, mpsc::Receiver<FileJob>),
        now: Instant,
    ) -> (Self, EventRecorder, StreamWorkers) {
        let shared = Arc::new(Shared::default());
        let store = BlockStore::new(disk, cluster.id, options.get_extent_bytes());
        let store = Arc::new(Mutex::new(store));
        let workers = StreamWorkers {
            requests: ServiceThread {
                shared: Arc::clone(&shared),
                public_flush_time: now,
                scan_time: now,
                expiry_time: now,
            },
            files: FileWorker {
                store: Arc::clone(&store),
                jobs,
                shared: Arc::clone(&shared),
            },
        };

        let partition_map = PartitionMap::new(cluster);
        let open_state = move || State {
            subscriptions: Subscriptions::new(
                partition_map.get_firm_count(),
                directory,
                options.clone(),
                Box::new(send),
            ),
            history: History::open(&mut store.lock(), partition_map, options, job_sender),
            is_public_flush_scheduled: false,
        };
        let recorder = EventRecorder::new(Arc::clone(&shared), Box::new(open_state));
        (Self(shared), recorder, workers)
    }

    /// Queues the content of a `ToReplica::Stream` whose MAC `client`'s key has verified. It does not block, and
    /// ignores a malformed request.
    pub fn handle_request(&self, client: ClientId, link: LinkId, request: &[u8]) {
        if let Ok((id, content)) = codec::decode(request) {
            self.0.inbox.add_request(LinkInput::Request(Request {
                client,
                link,
                id,
                content,
            }));
        }
    }

    /// Ends the subscriptions that `client` has on `link`, which it has left. It does not block.
    pub fn handle_detach(&self, client: ClientId, link: LinkId) {
        self.0.inbox.add_request(LinkInput::Detach(client, link));
    }

    /// Fills the gaps of replica `id`'s history from its peers, until the service stops. `exchange` passes a request to
    /// a peer's [`Self::answer_backfill_request`] over an authenticated link, and waits a bounded time for the answer.
    pub fn run_backfill(
        &self,
        cluster: &Cluster,
        id: ReplicaId,
        exchange: impl FnMut(ReplicaId, &[u8]) -> Option<Vec<u8>>,
    ) {
        Backfill::new(&self.0, cluster, id, exchange).run_loop();
    }

    /// Blocks while it reads the events. It returns `None` for a malformed request, or if the service is not running.
    pub fn answer_backfill_request(&self, request: &[u8]) -> Option<Vec<u8>> {
        let answer = backfill::answer_request(&self.0, codec::decode(request).ok()?)?;
        Some(codec::encode(&answer))
    }

    /// Returns false while the stored events are unverified, or peers may hold events that this replica lacks. Another
    /// replica's disk should not be replaced meanwhile. It does not block.
    pub fn is_backfilled(&self) -> bool {
        self.0.is_backfilled.load(Ordering::Relaxed)
    }
}

/// The work of the service thread and of the file thread.
pub struct StreamWorkers {
    requests: ServiceThread,
    files: FileWorker,
}

impl StreamWorkers {
    /// Handles the queued input once. `read_clock` must advance with each call, because it ends the turn of the scans.
    pub fn run_service_pass(&mut self, read_clock: impl FnMut() -> Instant) {
        let shared = &self.files.shared;
        self.requests.run_pass(
            &mut shared.phase.lock(),
            shared.inbox.take_input(),
            read_clock,
        );
    }

    /// Runs the queued reads and writes.
    pub fn run_file_jobs(&mut self) {
        for job in self.files.jobs.try_iter() {
            self.files.run_job(job);
        }
    }
}

/// Handles requests, scans stored events and paces the public feeds. Private events do not pass through it.
struct ServiceThread {
    shared: Arc<Shared>,
    /// The earliest times of the next flush of the public feeds, turn of the scans and removal of expired leases.
    public_flush_time: Instant,
    scan_time: Instant,
    expiry_time: Instant,
}

impl ServiceThread {
    fn run_loop(mut self) {
        let shared = Arc::clone(&self.shared);
        let mut deadline = self.expiry_time;
        loop {
            let input = shared.inbox.wait_for_input(deadline);
            let mut phase = shared.phase.lock();
            deadline = match self.run_pass(&mut phase, input, Instant::now) {
                Some(deadline) => deadline,
                None if matches!(*phase, Phase::Starting) => Instant::now() + EXPIRY_INTERVAL,
                None => return,
            };
        }
    }

    /// Returns when the next pass is due without input, or `None` unless the service is running.
    fn run_pass(
        &mut self,
        phase: &mut MutexGuard<'_, Phase>,
        input: Input,
        mut read_clock: impl FnMut() -> Instant,
    ) -> Option<Instant> {
        let now = read_clock();
        for result in input.file_results {
            self.handle_file_result(phase.get_state()?, result);
        }
        for (index, request) in input.requests.into_iter().enumerate() {
            if (index + 1) % REQUESTS_PER_TURN_MAX == 0 {
                MutexGuard::bump(phase);
            }
            let state = phase.get_state()?;
            match request {
                LinkInput::Request(request) => {
                    state
                        .subscriptions
                        .handle_request(&state.history, request, now)
                }
                LinkInput::Detach(client, link) => {
                    state.subscriptions.remove_link_subscriptions(client, link)
                }
            }
        }

        if now >= self.scan_time {
            self.run_scans(phase, read_clock)?;
        }

        let state = phase.get_state()?;
        if state.is_public_flush_scheduled && now >= self.public_flush_time {
            state.is_public_flush_scheduled = state.subscriptions.feeds.has_pending_audiences();
            if state.is_public_flush_scheduled {
                state.subscriptions.flush_feeds(&state.history, |_, _| true);
                self.public_flush_time = now + PUBLIC_PAGE_INTERVAL;
            }
        }
        if now >= self.expiry_time {
            state.subscriptions.remove_expired_subscriptions(now);
            self.expiry_time = now + EXPIRY_INTERVAL;
        }
        state.subscriptions.send_messages();

        let deadlines = [
            state
                .is_public_flush_scheduled
                .then_some(self.public_flush_time),
            state
                .subscriptions
                .has_runnable_scans()
                .then_some(self.scan_time),
        ];
        Some(
            deadlines
                .into_iter()
                .flatten()
                .fold(self.expiry_time, Instant::min),
        )
    }

    fn handle_file_result(&self, state: &mut State, result: FileResult) {
        if matches!(result, FileResult::Read { .. }) {
            state.subscriptions.handle_read_result();
        }
        state.history.handle_file_result(result);

        if state.history.needs_backfill() {
            self.shared.is_backfilled.store(false, Ordering::Relaxed);
        }
        self.shared.history_changed.notify_all();
    }

    fn run_scans(
        &mut self,
        phase: &mut MutexGuard<'_, Phase>,
        mut read_clock: impl FnMut() -> Instant,
    ) -> Option<()> {
        let start_time = read_clock();
        let mut now = start_time;
        while now < start_time + SCAN_DURATION {
            let state = phase.get_state()?;
            if !state
                .subscriptions
                .advance_next_scan(&mut state.history, now)
            {
                break;
            }
            MutexGuard::bump(phase);
            now = read_clock();
        }

        self.scan_time = now + (now - start_time).min(SCAN_DURATION);
        Some(())
    }
}
