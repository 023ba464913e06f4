//! Runs a [`Gateway`] on real sockets, threads and clocks.

use std::collections::BTreeMap;
use std::fs::DirBuilder;
use std::net::TcpListener;
use std::os::unix::fs::DirBuilderExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kestrel_client::{ClientId, Endpoints};
use kestrel_config::{ClusterConfig, ClusterDirectory};
use kestrel_protocol::ids::Now;
use kestrel_storage::{Compactor, Disk, RealDisk};
use kestrel_transport::{ConnectionLimits, bind_socket, raise_descriptor_limit, spawn_monitoring};
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio_rustls::TlsAcceptor;

use crate::acceptor::TIMER_INTERVAL;
use crate::disk_threads::DiskThreads;
use crate::driver_link::DriverLink;
use crate::gateway::RoundOutput;
use crate::journal::JournalOptions;
use crate::link::read_wall_clock;
use crate::metrics::{Metrics, Stage};
use crate::network::{CLOSE_TIMEOUT, INPUTS_MAX, Input, Network, SocketProbes, Writer, load_tls};
use crate::session::OUTPUT_BYTES_MAX;
use crate::startup::{convert_state, open_state};
use crate::threads::PlaceThread;
use crate::upgrade::{check_added_sessions, convert_released_states};
use crate::watchdog::Watchdog;
use crate::{
    Application, ConnectionId, Echo, Gateway, GatewayConfig, GatewayError, GatewayState, Store,
    ThreadedLink, Trading,
};

/// The state directory holds the traders' orders.
const DIRECTORY_MODE: u32 = 0o700;
/// The version of `cluster.toml` that release 0.3.0 writes. The gateways of earlier releases claimed no session names.
const NAMED_SESSIONS_FILE_VERSION: u32 = 3;
/// How long a stop waits for the cluster to release the reserved MsgSeqNums. Otherwise the next process skips them.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);
/// The pause between the rounds of a stop.
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A round takes no further read after this many bytes, about 100 orders. Short rounds keep their data in the cache, and
/// give results priority over new requests when the thread is saturated.
const ROUND_INPUT_BYTES: usize = 16 << 10;
/// How often the metrics and the readiness get the status.
const STATUS_INTERVAL: Duration = Duration::from_millis(200);

/// What the operator asks of a running [`Server`].
pub enum ServerCommand {
    Stop,
    /// Applies the sessions of this configuration. Its other settings need a restart.
    Reload(Box<GatewayConfig>),
}

fn check_session_count(
    config: &GatewayConfig,
    limits: ConnectionLimits,
) -> Result<(), GatewayError> {
    if config.sessions.len() > limits.authenticated_max {
        return Err(GatewayError::TooManySessions {
            session_count: config.sessions.len(),
            sessions_max: limits.authenticated_max,
        });
    }
    Ok(())
}

/// The gateway's listening socket.
struct Port {
    listener: TcpListener,
    limits: ConnectionLimits,
    tls: Option<TlsAcceptor>,
}

impl Port {
    /// Binds the FIX port, and starts to serve `metrics`.
    fn bind(config: &GatewayConfig, metrics: &Arc<Metrics>) -> Result<Self, GatewayError> {
        raise_descriptor_limit()
            .map_err(GatewayError::from_action("raise the descriptor limit"))?;
        let mut limits = ConnectionLimits::detect();
        check_session_count(config, limits)?;
        // All traders may connect at once, and each is anonymous until its Logon has been handled.
        limits.anonymous_max += config.sessions.len();

        let tls = config.tls.as_ref().map(load_tls).transpose()?;
        let address = config.listen_address;
        let listener = bind_socket(address)
            .map_err(GatewayError::from_action(format!("listen on {address}")))?;
        if let Some(address) = config.metrics_address {
            spawn_monitoring(address, metrics.clone())
                .map_err(GatewayError::from_action(format!("listen on {address}")))?;
        }
        Ok(Self {
            listener,
            limits,
            tls,
        })
    }
}

pub struct Server<A> {
    gateway: Gateway<A>,
    config: GatewayConfig,
    metrics: Arc<Metrics>,
    port: Port,
    compactor: Option<Compactor>,
    place_thread: PlaceThread,
    socket_probes: SocketProbes,
}

impl Server<Echo> {
    /// Binds a gateway that sends orders back, and stores nothing.
    pub fn bind_echo(config: GatewayConfig) -> Result<Self, GatewayError> {
        let metrics = Arc::default();
        Ok(Self {
            port: Port::bind(&config, &metrics)?,
            gateway: Gateway::new(config.clone(), Echo::default(), Store::default(), None),
            config,
            metrics,
            compactor: None,
            place_thread: Arc::new(|| {}),
            socket_probes: SocketProbes::NONE,
        })
    }
}

impl Server<Trading<ThreadedLink>> {
    /// Recovers the state and binds the port. An upgrade or a change of key blocks until the cluster answers.
    pub fn bind(
        config: GatewayConfig,
        directory: &ClusterDirectory,
        cluster_config: &ClusterConfig,
        place_thread: PlaceThread,
        socket_probes: SocketProbes,
    ) -> Result<Self, GatewayError> {
        let metrics = Arc::<Metrics>::default();
        let connect = |client: ClientId| {
            let key = Arc::new(directory.load_client_key(cluster_config, client)?);
            // A successor needs the label key after the client's key file has been deleted.
            if let Err(error) =
                kestrel_labels::store_client_keys(directory, &cluster_config.cluster, client)
            {
                tracing::debug!(%error, "cannot store the label key");
            }
            DriverLink::connect(
                Endpoints::from_config(cluster_config),
                client,
                key,
                metrics.clone(),
            )
        };
        let link = connect(config.client)?;

        let path = &config.state_directory;
        DirBuilder::new()
            .recursive(true)
            .mode(DIRECTORY_MODE)
            .create(path)
            .map_err(GatewayError::from_action(format!(
                "create {}",
                path.display()
            )))?;
        let disk: Arc<dyn Disk> = Arc::new(RealDisk::new(path).with_page_cache());
        let cluster_id = cluster_config.cluster.id;
        let mut opened = open_state(&disk, cluster_id, JournalOptions::default())?;

        let port = Port::bind(&config, &metrics)?;
        convert_released_states(&mut opened, &*disk, cluster_id, &config, connect)?;
        convert_state(&mut opened, &config, connect)?;

        let link = ThreadedLink::spawn(link, &place_thread)?;
        let trading_config = GatewayConfig {
            may_follow_unnamed_gateway: cluster_config.file_version < NAMED_SESSIONS_FILE_VERSION,
            ..config.clone()
        };
        let trading = Trading::new(
            &trading_config,
            link,
            kestrel_protocol::crypto::generate_random(),
        );
        Ok(Self {
            gateway: Gateway::new(config.clone(), trading, opened.store, Some(opened.journal)),
            config,
            metrics,
            port,
            compactor: Some(opened.compactor),
            place_thread,
            socket_probes,
        })
    }
}

impl<A: Application> Server<A> {
    /// Serves until `poll_command`, which is called in every round, returns `Stop`, or something fails. It logs the
    /// traders out first, unless the failure is the disk's.
    pub fn run(
        self,
        mut poll_command: impl FnMut() -> Option<ServerCommand>,
    ) -> Result<(), GatewayError> {
        let initial_config = self.config.clone();
        let limits = self.port.limits;
        let mut event_loop = self.start_threads()?;
        let mut result = Ok(());
        while result.is_ok() {
            match poll_command() {
                Some(ServerCommand::Stop) => break,
                Some(ServerCommand::Reload(config)) => match check_session_count(&config, limits)
                    .and_then(|()| check_added_sessions(&config, &initial_config))
                {
                    Ok(()) => event_loop.reload_sessions(*config, &initial_config),
                    Err(error) => tracing::error!(%error, "cannot reload the sessions"),
                },
                None => {}
            }
            result = event_loop.poll_application();
            event_loop.finish_round()?;
        }

        let text = match &result {
            Ok(()) => "The gateway is stopping",
            Err(_) => "The gateway has lost its access to the cluster",
        };
        tracing::info!("stopping");
        let now = event_loop.read_clocks();
        event_loop.gateway.begin_stop(text, now);
        if event_loop.drain_connections(result.is_ok())? {
            event_loop.release_numbers()?;
        }
        while !event_loop.gateway.is_idle() {
            event_loop.finish_round()?;
            std::thread::sleep(STOP_POLL_INTERVAL);
        }
        event_loop.gateway.finish_stop()?;
        tracing::info!("stopped");
        result
    }

    fn start_threads(self) -> Result<EventLoop<A>, GatewayError> {
        let Port {
            listener,
            limits,
            tls,
        } = self.port;
        let application = self.gateway.get_application();
        let disk_threads = self
            .compactor
            .map(|compactor| {
                DiskThreads::spawn(compactor, self.metrics.clone(), application.get_waker())
            })
            .transpose()
            .map_err(GatewayError::from_action("start the disk threads"))?;

        let address = listener.local_addr().ok().map(tracing::field::display);
        tracing::info!(
            address,
            has_tls = tls.is_some(),
            "accepting FIX connections"
        );
        let (sender, inputs) = mpsc::channel(INPUTS_MAX);
        let watchdog = Arc::<Watchdog>::default();
        let network = Network {
            watchdog: watchdog.clone(),
            tls,
            inputs: sender,
            metrics: self.metrics.clone(),
            wake: application.get_waker(),
            socket_probes: self.socket_probes,
        };
        network
            .spawn_thread(listener, limits, &self.place_thread)
            .map_err(GatewayError::from_action("start the network thread"))?;
        // It comes last, because a thread inherits the placement of the one that starts it.
        (self.place_thread)();

        Ok(EventLoop {
            gateway: self.gateway,
            disk_threads,
            watchdog,
            inputs,
            connections: BTreeMap::new(),
            held_permits: BTreeMap::new(),
            start_time: Instant::now(),
            timeout: Duration::ZERO,
            metrics: self.metrics,
            next_status_time: Duration::ZERO,
            published_state: GatewayState::default(),
        })
    }
}

struct EventLoop<A> {
    gateway: Gateway<A>,
    disk_threads: Option<DiskThreads>,
    watchdog: Arc<Watchdog>,
    inputs: mpsc::Receiver<(ConnectionId, Input)>,
    /// Each open socket, with its writer until the gateway has ended the connection.
    connections: BTreeMap<ConnectionId, Option<Writer>>,
    /// The reads of deferred connections, which stop the network thread from reading more.
    held_permits: BTreeMap<ConnectionId, Vec<OwnedSemaphorePermit>>,
    start_time: Instant,
    /// How long the next round may wait.
    timeout: Duration,
    metrics: Arc<Metrics>,
    next_status_time: Duration,
    published_state: GatewayState,
}

impl<A: Application> EventLoop<A> {
    fn read_clocks(&self) -> Now {
        Now {
            monotonic: self.start_time.elapsed(),
            wall: read_wall_clock(),
        }
    }

    fn poll_application(&mut self) -> Result<(), GatewayError> {
        self.gateway
            .poll_application(self.timeout, self.read_clocks())
    }

    fn reload_sessions(&mut self, mut config: GatewayConfig, initial_config: &GatewayConfig) {
        self.gateway
            .set_sessions(&config.sessions, self.read_clocks());
        self.timeout = Duration::ZERO;
        tracing::info!(
            session_count = config.sessions.len(),
            "reloaded the sessions"
        );

        config.sessions.clone_from(&initial_config.sessions);
        if config != *initial_config {
            tracing::warn!("settings outside [[session]] have changed, and need a restart");
        }
    }

    /// Runs rounds until every connection has ended and its last output has left. The Logouts time out by themselves.
    ///
    /// With `polls_application` it also renews the lease and submits requests. Returns whether it still can.
    fn drain_connections(&mut self, mut polls_application: bool) -> Result<bool, GatewayError> {
        let mut deadline = None;
        while self.gateway.has_connections()
            || !self.connections.is_empty()
                && Instant::now() < *deadline.get_or_insert(Instant::now() + CLOSE_TIMEOUT)
        {
            self.finish_round()?;
            if polls_application {
                self.timeout = self.timeout.min(STOP_POLL_INTERVAL);
                polls_application = self.poll_application().is_ok();
            } else {
                std::thread::sleep(STOP_POLL_INTERVAL);
            }
        }
        self.finish_round()?;
        Ok(polls_application)
    }

    fn release_numbers(&mut self) -> Result<(), GatewayError> {
        let deadline = Instant::now() + RELEASE_TIMEOUT;
        while !self.gateway.release_numbers()
            && Instant::now() < deadline
            && self.poll_application().is_ok()
        {
            self.finish_round()?;
        }
        Ok(())
    }

    fn finish_round(&mut self) -> Result<(), GatewayError> {
        if let Some(disk_threads) = &self.disk_threads
            && let Some(receipt) = disk_threads.take_receipt()?
        {
            self.call_disk(|gateway| gateway.finish_sync(receipt))?;
        }

        let now = self.read_clocks();
        let mut byte_count = 0;
        for _ in 0..INPUTS_MAX {
            let Ok((id, input)) = self.inputs.try_recv() else {
                break;
            };
            if let Input::Received { parsed, .. } = &input {
                byte_count += parsed.get_bytes().len();
            }
            self.handle_input(id, input, now);
            if byte_count >= ROUND_INPUT_BYTES {
                break;
            }
        }

        let get_unsent_bytes = |id| match self.connections.get(&id) {
            Some(Some(writer)) => writer.get_unsent_bytes(),
            _ => 0,
        };
        let mut output = self.gateway.prepare_round(now, get_unsent_bytes);
        for &id in &output.changed_connections {
            self.watchdog.set_logout(id, None);
        }
        self.call_disk(|gateway| gateway.schedule_io(now.monotonic, &mut output))?;
        self.held_permits
            .retain(|&id, _| self.gateway.is_deferred(id));
        self.timeout = match output.timeout {
            _ if !self.inputs.is_empty() => Duration::ZERO,
            timeout => timeout.unwrap_or(TIMER_INTERVAL),
        };
        self.handle_output(output, now);

        let duration = self.start_time.elapsed() - now.monotonic;
        self.metrics.record_stage(Stage::Round, duration);
        let state = self.gateway.get_application().get_state();
        if std::mem::replace(&mut self.published_state, state) != state
            || now.monotonic >= self.next_status_time
        {
            self.next_status_time = now.monotonic + STATUS_INTERVAL;
            self.metrics.set_status(self.gateway.get_status());
        }
        Ok(())
    }

    /// Runs `call`, which may hang in a write to the disk.
    fn call_disk<T>(&mut self, call: impl FnOnce(&mut Gateway<A>) -> T) -> T {
        let (result, sent_logouts) = self.watchdog.guard_call(|| call(&mut self.gateway));
        for (id, logout) in sent_logouts {
            self.gateway.record_logout(id, &logout);
        }
        result
    }

    fn handle_input(&mut self, id: ConnectionId, input: Input, now: Now) {
        match input {
            Input::Connected(writer) => {
                self.connections.insert(id, Some(writer));
                self.gateway.add_connection(id, now);
            }
            Input::Received {
                parsed,
                read_time,
                permit,
            } => {
                self.metrics
                    .record_stage(Stage::InputQueue, read_time.elapsed());
                self.gateway.handle_input(id, &parsed, now);
                if self.gateway.is_deferred(id) {
                    self.held_permits.entry(id).or_default().push(permit);
                }
            }
            Input::Ended => self.gateway.close_connection(id),
            Input::Disconnected => {
                self.connections.remove(&id);
                self.gateway.close_connection(id);
            }
        }
    }

    fn handle_output(&mut self, output: RoundOutput, now: Now) {
        for (id, session) in output.authenticated {
            if let Some(Some(writer)) = self.connections.get_mut(&id) {
                writer.mark_authenticated(session);
            }
        }

        for release in output.releases {
            let id = release.connection;
            let Some(entry @ Some(_)) = self.connections.get_mut(&id) else {
                continue;
            };
            let writer = entry.as_ref().expect("the pattern has matched");
            if writer.get_unsent_bytes() > OUTPUT_BYTES_MAX {
                tracing::warn!(
                    connection = id,
                    "closing a connection that does not read its output"
                );
                self.gateway.close_connection(id);
                *entry = None;
                continue;
            }

            if release.round_time < now.monotonic {
                self.metrics
                    .record_stage(Stage::SyncWait, now.monotonic - release.round_time);
            }
            writer.queue_output(release.buffer);
            let logout = self.gateway.prepare_logout(id);
            self.watchdog
                .set_logout(id, logout.map(|logout| (logout, writer.downgrade())));
            if release.is_last {
                *entry = None;
            }
        }

        if let Some(disk_threads) = &self.disk_threads {
            if let Some(task) = output.sync_task {
                disk_threads.start_sync(task);
            }
            if let Some(record_count) = output.released_record_count {
                disk_threads.release_records(record_count);
            }
        }
    }
}
