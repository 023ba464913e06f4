//! Creates the queues of one replica, and gives each thread those that it uses.

use std::sync::Arc;
use std::time::Instant;

use kestrel_engine::{ExecutionPipeline, PIPELINED_BYTES_MIN, RegularBatches};
use kestrel_node::executor::Executor;
use kestrel_node::node::{Capacity, Mempool, Node, NodeOptions};
use kestrel_protocol::directory::ClientDirectory;
use kestrel_protocol::identity::Identity;
use kestrel_protocol::state_machine::StateMachine;
use kestrel_storage::{Background, Ledger, Log, Opened, Store};
use kestrel_stream::{EventRecorder, StreamService};
use kestrel_transport::ConfigurationSource;
use mio::Poll;

use crate::background::BackgroundThread;
use crate::clients::{self, ClientContext, ClientQueues};
use crate::connector::{Connector, ConnectorContext};
use crate::error::ServerError;
use crate::executor::ExecutorThread;
use crate::http::{self, HttpThread};
use crate::ledger::LedgerThread;
use crate::log_writer::LogThread;
use crate::mailbox::Mailbox;
use crate::metrics::Metrics;
use crate::node_runner::{NodeContext, NodeRunner, ThreadQueues, read_clocks};
use crate::options::ServerOptions;
use crate::peers::{self, CopyInbox, DecoderThread, PeerLinks, PeersContext};
use crate::placement::{CpuLayout, ReplicaPlacements};
use crate::sampler::SamplerThread;
use crate::server::Server;
use crate::shutdown::Shutdown;

/// The pollers of the threads that wait for sockets.
struct Polls {
    connector: Poll,
    peers: Poll,
    clients: Vec<Poll>,
}

/// What the threads are built from. It is dropped once they have started.
struct ThreadBuilder {
    identity: Identity,
    directory: ClientDirectory,
    queues: ThreadQueues,
    placements: ReplicaPlacements,
    metrics: Arc<Metrics>,
    shutdown: Arc<Shutdown>,
    start_time: Instant,
}

pub fn start_threads<S: StateMachine>(mut options: ServerOptions) -> Result<Server, ServerError> {
    let client_thread_count = options.client_thread_count.clamp(1, u32::BITS as usize);
    let polls = Polls {
        connector: Poll::new()?,
        peers: Poll::new()?,
        clients: Result::from_iter((0..client_thread_count).map(|_| Poll::new()))?,
    };
    let mut layout = CpuLayout::detect(
        options.cluster.get_replica_count(),
        options.is_pinning_enabled,
    )?;
    let mut builder = ThreadBuilder::new(&options, &polls, &mut layout)?;
    let (streams, mut events) = builder.start_streams(&options)?;
    let mut opened = recover_store::<S>(&options, &mut events)?;

    let node_options = NodeOptions {
        identity: builder.identity.clone(),
        timing: options.timing,
        capacity: Capacity::default(),
        directory: builder.directory.clone(),
        nonce: kestrel_protocol::crypto::generate_random(),
    };
    let (node, mut executor) =
        Node::new(node_options, opened.state, read_clocks(builder.start_time));
    if options.is_pipeline_enabled {
        builder.start_pipelines(&mut executor, &mut opened.ledger)?;
    }

    let (metrics, shutdown) = (&builder.metrics, &builder.shutdown);
    let mut server = Server::new(node.get_status(), metrics.clone(), shutdown.clone(), layout);
    let context = NodeContext {
        queues: builder.queues.clone(),
        identity: builder.identity.clone(),
        machine_faults: options.machine_faults.clone(),
        metrics: metrics.clone(),
        shutdown: shutdown.clone(),
        start_time: builder.start_time,
    };
    let mempool = Mempool::new(builder.identity.clone(), builder.directory.clone());
    let node = Arc::new(NodeRunner::new(
        node,
        mempool,
        options.filter.take(),
        context,
    ));

    builder.start_listeners(&mut server, &options, polls.connector, &streams)?;
    builder.start_storage(&mut server, &options, &node, opened.log, opened.background)?;
    builder.start_engines(&mut server, &node, executor, opened.ledger, events)?;
    builder.start_links(&mut server, node, streams, polls.peers, polls.clients)?;
    Ok(server)
}

fn recover_store<S: StateMachine>(
    options: &ServerOptions,
    events: &mut EventRecorder,
) -> Result<Opened<S>, ServerError> {
    let started_at = Instant::now();
    let store = Store::new(
        options.disk.clone(),
        options.cluster.clone(),
        options.id,
        options.storage.clone(),
    );
    let opened = store.open::<S>(events)?;
    tracing::info!(record_count = opened.report.record_count, duration = ?started_at.elapsed(), "recovered");
    if let Some(reason) = &opened.report.fence_reason {
        tracing::warn!(%reason, "the replica starts fenced");
    }
    Ok(opened)
}

fn wake_threads(queues: &ThreadQueues) {
    queues.connector.wake();
    queues.peers.mailbox.wake();
    queues.peers.undecoded_answers.close();
    queues.clients.wake_all();
    queues.log.close();
    queues.executor.close();
    queues.ledger.tasks.close();
}

impl ThreadBuilder {
    fn new(
        options: &ServerOptions,
        polls: &Polls,
        layout: &mut CpuLayout,
    ) -> Result<Self, ServerError> {
        let identity = Identity {
            cluster: options.cluster.clone(),
            id: options.id,
            key: options.key.clone(),
        };
        let directory = ClientDirectory::default();
        let metrics = Arc::new(Metrics::new());
        let start_time = Instant::now();

        let connector = Arc::new(Mailbox::new(&polls.connector)?);
        let peers = PeerLinks::new(
            &options.cluster,
            &polls.peers,
            connector.clone(),
            metrics.clone(),
            start_time,
        )?;
        let clients = ClientQueues::new(&polls.clients, &identity, &directory, &metrics)?;
        let queues = ThreadQueues {
            log: Arc::default(),
            executor: Arc::default(),
            ledger: Arc::default(),
            peers: Arc::new(peers),
            clients: Arc::new(clients),
            connector,
        };
        Ok(Self {
            identity,
            directory,
            queues: queues.clone(),
            placements: layout.place_replica(options.id.to_index()),
            metrics,
            shutdown: Arc::new(Shutdown::new(move || wake_threads(&queues))),
            start_time,
        })
    }

    fn start_streams(
        &self,
        options: &ServerOptions,
    ) -> Result<(StreamService, EventRecorder), ServerError> {
        let (clients, start_time) = (self.queues.clients.clone(), self.start_time);
        let send = move |messages| clients.send_stream_messages(messages, start_time);
        let (disk, directory) = (options.disk.clone(), self.directory.clone());
        let stream_options = options.streams.clone();
        let start = || {
            StreamService::start(
                disk,
                &self.identity.cluster,
                directory,
                stream_options,
                send,
            )
        };
        Ok(self.placements.bulk.run_placed(start)?)
    }

    fn start_pipelines<S: StateMachine>(
        &self,
        executor: &mut Executor<S>,
        ledger: &mut Ledger<S>,
    ) -> Result<(), ServerError> {
        let regular_batches = RegularBatches::default();
        let start_pipeline = |name| {
            let start =
                || ExecutionPipeline::start(name, regular_batches.clone(), PIPELINED_BYTES_MIN);
            self.placements.clients.run_placed(start).map(Some)
        };
        executor.pipeline = start_pipeline("sessions")?;
        ledger.pipeline = start_pipeline("ledger-sessions")?;
        Ok(())
    }

    /// Starts `connector` and `http`.
    fn start_listeners(
        &self,
        server: &mut Server,
        options: &ServerOptions,
        poll: Poll,
        streams: &StreamService,
    ) -> Result<(), ServerError> {
        let context = ConnectorContext {
            mailbox: self.queues.connector.clone(),
            peers: self.queues.peers.clone(),
            clients: self.queues.clients.clone(),
            streams: streams.clone(),
            identity: self.identity.clone(),
            metrics: self.metrics.clone(),
            shutdown: self.shutdown.clone(),
        };
        let source = ConfigurationSource {
            cluster: options.cluster.clone(),
            replicas: options.replica_addresses.clone(),
            files: options.configuration_files.clone(),
        };
        let address = options.listen_address;
        let connector = Connector::bind(poll, address, source, options.key.clone(), &context)?;
        let http_listener = options.metrics_address.map(http::bind).transpose()?;
        tracing::info!(id = %options.id, %address, cluster = ?options.cluster.id, "listening");

        let placement = &self.placements.bulk;
        server.spawn("connector", placement, move || connector.run(&context))?;
        if let Some(listener) = http_listener {
            let thread = HttpThread {
                metrics: self.metrics.clone(),
                status: server.status.clone(),
                streams: streams.clone(),
                peer_count: options.cluster.get_replica_count() - 1,
            };
            let shutdown = self.shutdown.clone();
            server.spawn("http", placement, move || thread.run(listener, shutdown))?;
        }
        Ok(())
    }

    /// Starts `log` and `background`.
    fn start_storage(
        &self,
        server: &mut Server,
        options: &ServerOptions,
        node: &Arc<NodeRunner>,
        log: Log,
        background: Background,
    ) -> Result<(), ServerError> {
        let thread = LogThread {
            writes: self.queues.log.clone(),
            node: node.clone(),
            machine_faults: options.machine_faults.clone(),
            metrics: self.metrics.clone(),
            shutdown: self.shutdown.clone(),
        };
        server.spawn("log", &self.placements.log, move || thread.run(log))?;

        let thread = BackgroundThread {
            node: node.clone(),
            metrics: self.metrics.clone(),
            shutdown: self.shutdown.clone(),
            start_time: self.start_time,
        };
        server.spawn("background", &self.placements.background, move || {
            thread.run(background)
        })
    }

    /// Starts `executor`, `ledger` and `sampler`.
    fn start_engines<S: StateMachine>(
        &self,
        server: &mut Server,
        node: &Arc<NodeRunner>,
        executor: Executor<S>,
        ledger: Ledger<S>,
        events: EventRecorder,
    ) -> Result<(), ServerError> {
        let thread = ExecutorThread {
            tasks: self.queues.executor.clone(),
            node: node.clone(),
            metrics: self.metrics.clone(),
        };
        server.spawn("executor", &self.placements.executor, move || {
            thread.run(executor);
            Ok(())
        })?;

        let thread = LedgerThread {
            queue: self.queues.ledger.clone(),
            sample: Arc::default(),
            metrics: self.metrics.clone(),
            shutdown: self.shutdown.clone(),
        };
        let sampler = SamplerThread {
            sample: thread.sample.clone(),
            cluster: self.identity.cluster.clone(),
            directory: self.directory.clone(),
            metrics: self.metrics.clone(),
            shutdown: self.shutdown.clone(),
        };
        // Fills wait for this thread, so it must preempt those that compress and hash.
        server.spawn("ledger", &self.placements.ledger, move || {
            thread.run(ledger, events)
        })?;
        server.spawn("sampler", &self.placements.bulk, move || {
            sampler.run();
            Ok(())
        })
    }

    /// Starts `peers`, `decoder` and each `clients-N`.
    fn start_links(
        &mut self,
        server: &mut Server,
        node: Arc<NodeRunner>,
        streams: StreamService,
        peers_poll: Poll,
        client_polls: Vec<Poll>,
    ) -> Result<(), ServerError> {
        let copies = Arc::new(CopyInbox::new(self.queues.peers.clone()));
        let context = PeersContext {
            links: self.queues.peers.clone(),
            copies: copies.clone(),
            node: node.clone(),
            log: self.queues.log.clone(),
            status: server.status.clone(),
            identity: self.identity.clone(),
            directory: self.directory.clone(),
            metrics: self.metrics.clone(),
            shutdown: self.shutdown.clone(),
            start_time: self.start_time,
        };
        let switch = std::mem::take(&mut self.placements.switch);
        server.spawn("peers", &self.placements.peers, move || {
            peers::run(&context, peers_poll, switch)
        })?;

        let thread = DecoderThread {
            links: self.queues.peers.clone(),
            node: node.clone(),
            cluster: self.identity.cluster.clone(),
            start_time: self.start_time,
        };
        server.spawn("decoder", &self.placements.bulk, move || {
            thread.run();
            Ok(())
        })?;

        let context = ClientContext {
            queues: self.queues.clients.clone(),
            node,
            copies,
            streams,
            status: server.status.clone(),
            identity: self.identity.clone(),
            metrics: self.metrics.clone(),
            shutdown: self.shutdown.clone(),
            start_time: self.start_time,
        };
        for (index, poll) in client_polls.into_iter().enumerate() {
            let context = context.clone();
            let run = move || clients::run(&context, index, poll);
            server.spawn(&format!("clients-{index}"), &self.placements.clients, run)?;
        }
        Ok(())
    }
}
