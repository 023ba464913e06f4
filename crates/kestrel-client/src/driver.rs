//! The event loop that connects client state machines to the network.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashMap;
use kestrel_protocol::client::{Client, ClientOptions, Event, ReplicaSet, RequestTrace, Tuning};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec;
use kestrel_protocol::crypto::{Domain, Signer, generate_random};
use kestrel_protocol::ids::{ClientId, ReplicaId};
use kestrel_protocol::message::client::{Overload, ToReplica};
use kestrel_protocol::session_key::SessionSpace;
use kestrel_transport::{ConfigurationFollower, ConfigurationSource, Poller, RemoteAddress};
use mio::{Events, Token};

use crate::connection::{Connection, Context, FRAMES_PER_ROUND_MAX, TOKENS_PER_CONNECTION};
use crate::dial_limiter::DialLimiter;
use crate::endpoints::{Endpoints, ResolvedEndpoints};
use crate::failover::ROUTE_COUNT_MAX;
use crate::shared_links::SharedLinks;

const WAKER_TOKEN: Token = Token(usize::MAX - 1);
const TIMER_TOKEN: Token = Token(usize::MAX - 2);
const EVENT_CAPACITY_MIN: usize = 1024;
/// Longest single wait. It keeps deadline arithmetic from overflowing.
const TIMEOUT_MAX: Duration = Duration::from_secs(3600);

/// Ends a [`Driver::poll`] from another thread.
#[derive(Clone)]
pub struct Waker(Arc<mio::Waker>);

impl Waker {
    /// Ends the current poll, or else the next one.
    pub fn wake(&self) {
        self.0.wake().expect("a write to an open eventfd succeeds");
    }
}

struct Slot {
    connection: Connection,
    is_ready: bool,
    /// The slot is in `Driver::sharing_slots`.
    is_sharing: bool,
    /// The slot's entry in `Driver::deadlines`. Its other entries there are obsolete.
    deadline: Option<Instant>,
}

/// Runs any number of clients on the caller's thread, each with its own links, except that those whose relays fail share
/// their direct links. A round costs time only for the clients that have input or a deadline.
///
/// ```no_run
/// use std::time::Duration;
///
/// use kestrel_book::Operation;
/// use kestrel_client::{Acknowledgement, ClientId, Command, Driver, Event, Operation as _, SessionId};
///
/// # fn list_orders(endpoints: kestrel_client::Endpoints, key: kestrel_protocol::crypto::SecretKey) -> anyhow::Result<()> {
/// let mut driver = Driver::new(endpoints)?;
/// let index = driver.add_client(ClientId(0), std::sync::Arc::new(key), Default::default());
/// driver.get_client(index).open_session(SessionId(7), Acknowledgement::OnDelivery);
/// let mut is_open = false;
/// while !is_open {
///     driver.poll(Duration::from_secs(1), |_, event| is_open |= matches!(event, Event::Opened { .. }))?;
/// }
///
/// let mut operation = Vec::new();
/// Operation::ListOrders { start: None }.encode_into(&mut operation);
/// let command = Command {
///     operation: &operation,
///     token: 1,
///     options: Default::default(),
/// };
/// driver.get_client(index).submit(SessionId(7), command)?;
/// driver.poll(Duration::from_secs(1), |_, event| {
///     if let Event::Completed(completion) = event {
///         println!("{}: {:?}", completion.token, completion.outcome);
///     }
/// })?;
/// # Ok(())
/// # }
/// ```
pub struct Driver {
    endpoints: ResolvedEndpoints,
    poller: Poller,
    /// It has room for all links. Otherwise each round would send for all keys, and read for only some of them.
    events: Events,
    dial_limiter: DialLimiter,
    /// They exist while `sharing_slots` is not empty.
    shared_links: Option<SharedLinks>,
    /// The indexes of the slots that have a route on `shared_links`.
    sharing_slots: HashMap<ClientId, Vec<usize>>,
    waker: Waker,
    follower: ConfigurationFollower,
    start_time: Instant,
    slots: Vec<Slot>,
    ready: Vec<usize>,
    deadlines: BinaryHeap<Reverse<(Instant, usize)>>,
    buffer: Vec<u8>,
    frame: Vec<u8>,
    traces: Vec<RequestTrace>,
}

impl Driver {
    /// Resolves the host names of `endpoints`, which blocks.
    pub fn new(endpoints: Endpoints) -> io::Result<Self> {
        let poller = Poller::new(TIMER_TOKEN)?;
        let waker = Waker(Arc::new(mio::Waker::new(
            poller.get_registry(),
            WAKER_TOKEN,
        )?));
        let files = endpoints.configuration_files.clone();
        let endpoints = endpoints.resolve()?;
        let source = ConfigurationSource {
            cluster: endpoints.cluster.clone(),
            replicas: endpoints.replicas.clone(),
            files,
        };
        let follower_waker = waker.clone();
        Ok(Self {
            follower: ConfigurationFollower::new(source, move || follower_waker.wake()),
            endpoints,
            waker,
            poller,
            events: Events::with_capacity(EVENT_CAPACITY_MIN),
            dial_limiter: DialLimiter::default(),
            shared_links: None,
            sharing_slots: HashMap::default(),
            start_time: Instant::now(),
            slots: Vec::new(),
            ready: Vec::new(),
            deadlines: BinaryHeap::new(),
            buffer: Vec::new(),
            frame: Vec::new(),
            traces: Vec::new(),
        })
    }

    /// Adds a client and returns its index, from 0. [`Self::poll`] connects it and keeps it connected.
    pub fn add_client(&mut self, id: ClientId, key: Arc<dyn Signer>, tuning: Tuning) -> usize {
        let index = self.slots.len();
        let cluster = self.endpoints.cluster.clone();
        let client = Client::new(ClientOptions {
            cluster,
            id,
            key,
            seed: generate_random(),
            tuning,
        });
        let connection = Connection::new(
            client,
            &self.endpoints,
            index * TOKENS_PER_CONNECTION,
            Instant::now(),
        );
        self.slots.push(Slot {
            connection,
            is_ready: false,
            is_sharing: false,
            deadline: None,
        });
        let link_count =
            self.slots.len() * (self.endpoints.cluster.get_replica_count() + ROUTE_COUNT_MAX);
        if link_count > self.events.capacity() {
            self.events = Events::with_capacity(2 * link_count);
        }
        self.mark_ready(index);
        index
    }

    /// Returns a client, to open sessions and submit commands. The next [`Self::poll`] sends them.
    #[inline]
    pub fn get_client(&mut self, index: usize) -> &mut Client {
        &mut self.mark_ready(index).client
    }

    /// Returns the index, among a client's relays, of the one that it uses, or `None` if its links are direct.
    pub fn get_relay(&self, index: usize) -> Option<usize> {
        self.slots[index].connection.route.relay
    }

    /// Returns the replicas that have accepted a client on its current links.
    pub fn get_attached_replicas(&self, index: usize) -> ReplicaSet {
        self.slots[index].connection.route.attached
    }

    /// Unlike [`Self::get_client`], it does not schedule a round for the client.
    pub fn inspect_client(&self, index: usize) -> &Client {
        &self.slots[index].connection.client
    }

    /// Returns how many envelopes of a client may have left the process.
    pub(crate) fn get_sent_count(&self, index: usize) -> u64 {
        self.slots[index].connection.sent_count
    }

    /// Returns whether a quorum keeps refusing a client's key.
    pub fn is_key_refused(&self, index: usize) -> bool {
        self.slots[index].connection.is_key_refused
    }

    /// Returns why the primary last refused an envelope of the client, if none has completed since.
    pub fn get_overload(&self, index: usize) -> Option<Overload> {
        self.slots[index].connection.client.get_overload()
    }

    /// Returns the addresses that a client dials. Each knows whether its latest handshake found a mismatch.
    pub fn list_addresses(&self, index: usize) -> Vec<RemoteAddress> {
        let relays = self
            .endpoints
            .get_relays(self.slots[index].connection.client.get_id());
        [&self.endpoints.replicas, relays].concat()
    }

    /// Returns the cluster of its endpoints.
    pub fn get_cluster(&self) -> &Arc<Cluster> {
        &self.endpoints.cluster
    }

    /// Iterates over the traced requests that completed in the latest [`Self::poll`], each with the time at which its envelope was
    /// sent. `Client::set_trace_rate` turns tracing on.
    pub fn iter_traces(&self) -> impl Iterator<Item = (&RequestTrace, Instant)> {
        self.traces
            .iter()
            .map(|trace| (trace, self.start_time + trace.sent_at))
    }

    /// Returns a handle for other threads.
    pub fn get_waker(&self) -> Waker {
        self.waker.clone()
    }

    /// Makes the client with `index` leave its relay, because the requests of one of its subscriptions get no answers.
    pub fn report_stream_stall(&mut self, index: usize) {
        if let Some(failover) = &mut self.mark_ready(index).failover {
            failover.note_stream_stall(Instant::now());
        }
    }

    /// Sends an encoded request to the event streams of `replica`. It is dropped if the link is down.
    pub fn send_stream_request(&mut self, index: usize, replica: ReplicaId, request: Bytes) {
        let connection = self.mark_ready(index);
        let mac = connection
            .client
            .get_mac_key(replica)
            .compute_mac(Domain::FromClient, &[&request]);
        let message = ToReplica::Stream {
            client: connection.client.get_id(),
            request,
            mac,
        };
        connection
            .route
            .send_frame(ReplicaSet::from_replica(replica), &codec::encode(&message));
    }

    /// Sends what is due, waits up to `timeout` for input, and passes the resulting events to `handle_event` with their
    /// client's index. It may return earlier without an event.
    pub fn poll(
        &mut self,
        timeout: Duration,
        mut handle_event: impl FnMut(usize, Event<'_>),
    ) -> io::Result<()> {
        self.poll_all_spaces(timeout, |index, space, event| {
            if space == SessionSpace::Application {
                handle_event(index, event);
            }
        })
    }

    /// Like [`Self::poll`], with the events of the library's own sessions too.
    pub(crate) fn poll_all_spaces(
        &mut self,
        timeout: Duration,
        mut handle_event: impl FnMut(usize, SessionSpace, Event<'_>),
    ) -> io::Result<()> {
        self.traces.clear();
        let mut deadline = Instant::now() + timeout.min(TIMEOUT_MAX);
        if self.service_ready(&mut handle_event) || !self.ready.is_empty() {
            deadline = self.start_time;
        }
        if let Some((client_deadline, _)) = self.get_next_deadline() {
            deadline = deadline.min(client_deadline);
        }
        if let Some(links) = &mut self.shared_links {
            deadline = deadline.min(links.get_deadline(Instant::now()).unwrap_or(deadline));
        }
        self.poller.wait(&mut self.events, deadline)?;
        for event in &self.events {
            let index = event.token().0 / TOKENS_PER_CONNECTION;
            if let Some(slot) = self.slots.get_mut(index) {
                slot.connection.handle_event(event);
                if !std::mem::replace(&mut slot.is_ready, true) {
                    self.ready.push(index);
                }
            } else if let Some(links) = &mut self.shared_links {
                links.handle_event(event);
            }
        }
        let now = Instant::now();
        while let Some((_, index)) = self
            .get_next_deadline()
            .filter(|(deadline, _)| *deadline <= now)
        {
            self.slots[index].deadline = None;
            self.mark_ready(index);
        }
        self.service_ready(&mut handle_event);
        Ok(())
    }

    /// Sends the remaining acknowledgements, and waits up to `timeout` for them. It does not wait for unfinished
    /// requests. Their results stay unacknowledged, for the process that resumes their sessions.
    pub fn close(mut self, timeout: Duration) {
        let deadline = Instant::now() + timeout.min(TIMEOUT_MAX);
        for index in 0..self.slots.len() {
            let client = self.get_client(index);
            client.stop_implicit_acknowledgement();
            client.flush_acknowledgements();
        }
        // One round writes what is queued without a session, such as the end of a subscription.
        self.service_ready(&mut |_, _, _| {});
        let is_busy = |slot: &Slot| {
            let client = &slot.connection.client;
            !client.is_idle()
                && (client.get_backlog() == 0 || client.has_unconfirmed_acknowledgements())
        };
        while self.slots.iter().any(is_busy)
            && let Some(remaining) = deadline.checked_duration_since(Instant::now())
            && self.poll(remaining, |_, _| {}).is_ok()
        {}
    }

    #[inline]
    fn mark_ready(&mut self, index: usize) -> &mut Connection {
        let slot = &mut self.slots[index];
        if !std::mem::replace(&mut slot.is_ready, true) {
            self.ready.push(index);
        }
        &mut slot.connection
    }

    fn mark_all_ready(&mut self) {
        for index in 0..self.slots.len() {
            self.mark_ready(index);
        }
    }

    fn get_next_deadline(&mut self) -> Option<(Instant, usize)> {
        while let Some(&Reverse((deadline, index))) = self.deadlines.peek() {
            if self.slots[index].deadline == Some(deadline) {
                return Some((deadline, index));
            }
            self.deadlines.pop();
        }
        None
    }

    /// Moves the input of the shared links to the inboxes of their clients, and marks those ready.
    fn read_shared_links(&mut self) {
        let Some(links) = &mut self.shared_links else {
            return;
        };
        let (now, cluster) = (Instant::now(), &self.endpoints.cluster);
        links.connect_links(cluster, self.poller.get_registry(), now);
        if std::mem::take(&mut links.may_be_outdated)
            && let Some(&client) = self.sharing_slots.keys().next()
        {
            self.follower
                .request_update(self.endpoints.get_relays(client), now);
        }

        for replica in (0..cluster.get_replica_count() as u16).map(ReplicaId) {
            links.receive_frames(replica, now, |client, header, frame| {
                let mut has_capacity = true;
                for &index in self.sharing_slots.get(&client).into_iter().flatten() {
                    let slot = &mut self.slots[index];
                    let route = slot.connection.find_shared_route();
                    if let Some(queues) = route.and_then(|route| route.shared_queues.as_mut()) {
                        let inbox = &mut queues.inboxes[replica.to_index()];
                        inbox.push_back((header, frame.to_vec()));
                        has_capacity &= inbox.len() < FRAMES_PER_ROUND_MAX;
                    }
                    if !std::mem::replace(&mut slot.is_ready, true) {
                        self.ready.push(index);
                    }
                }
                has_capacity
            });
        }
        if std::mem::take(&mut links.has_changed) {
            self.mark_all_ready();
        }
    }

    /// Queues the output of slot `index` on the shared links. Returns whether the slot has just begun to share them.
    fn write_shared_links(&mut self, index: usize) -> bool {
        let slot = &mut self.slots[index];
        let client = slot.connection.client.get_id();
        let route = slot.connection.find_shared_route();
        let queues = route.and_then(|route| route.shared_queues.as_mut());
        let was_sharing = std::mem::replace(&mut slot.is_sharing, queues.is_some());
        if let Some(queues) = queues {
            let links = self
                .shared_links
                .get_or_insert_with(|| SharedLinks::new(&self.endpoints));
            for (recipients, frame) in queues.outbox.drain(..) {
                links.send_frame(recipients, &frame);
            }
        }

        if slot.is_sharing != was_sharing {
            let indexes = self.sharing_slots.entry(client).or_default();
            indexes.retain(|other_index| *other_index != index);
            indexes.extend(slot.is_sharing.then_some(index));
            if indexes.is_empty() {
                self.sharing_slots.remove(&client);
            }
        }
        slot.is_sharing && !was_sharing
    }

    /// Returns whether it delivered an event.
    fn service_ready(
        &mut self,
        handle_event: &mut dyn FnMut(usize, SessionSpace, Event<'_>),
    ) -> bool {
        if self.follower.take_change().is_some() {
            self.mark_all_ready();
        }

        let mut has_delivered = false;
        self.dial_limiter.begin_round();
        self.read_shared_links();
        let mut ready = std::mem::take(&mut self.ready);
        for index in ready.drain(..) {
            let now = Instant::now();
            let mut context = Context {
                endpoints: &self.endpoints,
                registry: self.poller.get_registry(),
                now,
                start_time: self.start_time,
                dial_limiter: &mut self.dial_limiter,
                buffer: &mut self.buffer,
                frame: &mut self.frame,
            };
            let slot = &mut self.slots[index];
            slot.is_ready = false;
            if let Some(links) = &self.shared_links
                && let Some(route) = slot.connection.find_shared_route()
            {
                route.update_link_ids(&links.link_ids, now);
            }
            let mut deadline = slot.connection.service(&mut context, &mut |space, event| {
                has_delivered = true;
                handle_event(index, space, event);
            });
            if slot.connection.take_outdated_flag() {
                let relays = self.endpoints.get_relays(slot.connection.client.get_id());
                self.follower.request_update(relays, context.now);
            }
            self.traces.extend(slot.connection.client.drain_traces());
            if self.write_shared_links(index) {
                deadline = Some(now);
            }
            if std::mem::replace(&mut self.slots[index].deadline, deadline) != deadline {
                self.deadlines
                    .extend(deadline.map(|deadline| Reverse((deadline, index))));
            }
        }
        self.ready = ready;

        self.shared_links.take_if(|_| self.sharing_slots.is_empty());
        if let Some(links) = &mut self.shared_links {
            links.flush_links(Instant::now());
        }
        if self.dial_limiter.take_recovery_flag() {
            self.mark_all_ready();
        }
        // Obsolete entries leave the heap only from its top, so a distant deadline that recurs would accumulate.
        if self.deadlines.len() > 8 * self.slots.len() + 64 {
            let current = self
                .slots
                .iter()
                .enumerate()
                .filter_map(|(index, entry)| Some(Reverse((entry.deadline?, index))));
            self.deadlines = current.collect();
        }
        has_delivered
    }
}
