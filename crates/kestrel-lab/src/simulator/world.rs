//! The event loop: nodes and clients, joined by the network.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use kestrel_protocol::client::RequestOptions;
use kestrel_protocol::codec;
use kestrel_protocol::ids::{ClientId, ReplicaId, SessionId};
use rand::Rng;

use super::check::{CheckResult, Violation, require};
use super::client::{ClientMachine, LATE_CLIENT, REGISTERING_FIRM};
use super::configuration::Configuration;
use super::context::{Action, Context};
use super::network::{Endpoint, Network, Packet, Payload, generate_delay};
use super::node::{Node, NodeInput};
use super::script::{Interceptor, Verdict};
use super::streams::Streams;
use super::trace::Brief;
use super::workload::generate_operation;

/// How often connections are made and found dead.
const LINK_UPDATE_INTERVAL: Duration = Duration::from_millis(10);
/// One in this many peer messages passes through the wire format. The others are cloned, which is faster.
const ENCODING_PERIOD: u64 = 61;
/// Unfinished requests at which a client skips its turn in the random load.
const BACKLOG_MAX: usize = 24;
/// Longest time from a submission to its expiry.
const EXPIRY_US_MAX: i64 = 30_000;

/// A simulated cluster with its clients. `script.rs` has the methods that inspect it and inject faults.
pub struct World {
    pub(super) context: Context,
    pub(super) network: Network,
    pub(super) nodes: Vec<Node>,
    pub(super) clients: Vec<ClientMachine>,
    pub(super) streams: Streams,
    pub(super) interceptor: Option<Interceptor>,
    pub(super) held_packets: Vec<Packet>,
    /// Mean time between two requests of the random load.
    pub(super) load_interval: Option<Duration>,
    pub(super) is_load_scheduled: bool,
    trace_hasher: DefaultHasher,
}

impl World {
    /// Initializes every disk and starts every client. The nodes are stopped.
    pub fn new(configuration: Configuration) -> Self {
        let node_count = configuration.replica_count
            + configuration.twins.len()
            + configuration.replacements.len();
        let late_clients = configuration
            .has_late_client
            .then_some([REGISTERING_FIRM, LATE_CLIENT]);
        // Firm 0 may be busy with the late client.
        let firm_count = if configuration.replacements.is_empty() {
            0
        } else {
            configuration.replica_count * 2 / 3 + 1
        };
        let firms = 1..=firm_count as u16;
        let client_ids = (0..configuration.client_count as u32)
            .map(ClientId)
            .chain(late_clients.into_iter().flatten())
            .chain(firms.map(|firm| ClientId::from_firm(ReplicaId(firm))));
        let mut context = Context::new(configuration);
        context
            .configuration
            .twins
            .iter()
            .for_each(|twin| context.agreement.mark_faulty(*twin));
        context.queue.push(Duration::ZERO, Action::UpdateLinks);
        let clients: Vec<_> = client_ids
            .enumerate()
            .map(|(index, id)| ClientMachine::new(index, id, &mut context))
            .collect();
        Self {
            network: Network::new(
                node_count,
                clients.len(),
                context.configuration.network_delay,
            ),
            nodes: (0..node_count)
                .map(|index| Node::new(index, &mut context))
                .collect(),
            streams: Streams::new(context.configuration.seed),
            interceptor: None,
            held_packets: Vec::new(),
            load_interval: None,
            is_load_scheduled: false,
            trace_hasher: DefaultHasher::new(),
            clients,
            context,
        }
    }

    /// Returns a digest of the time and the endpoints of every delivery, and of the binding history.
    pub fn compute_trace_digest(&self) -> u64 {
        let mut hasher = self.trace_hasher.clone();
        self.context
            .agreement
            .iter_binding_batches()
            .last()
            .map(|batch| batch.get_point())
            .hash(&mut hasher);
        self.context.queue.get_pushed_count().hash(&mut hasher);
        hasher.finish()
    }

    pub fn run_for(&mut self, duration: Duration) -> CheckResult {
        self.run_until(duration, |_| false).map(|_| ())
    }

    /// Runs until `condition` holds after an event, for at most `timeout`. Returns whether it holds.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> Result<bool, Violation> {
        let deadline = self.context.now + timeout;
        loop {
            self.route_outbox()?;
            if condition(self) {
                return Ok(true);
            }
            let Some((time, action)) = self.context.queue.pop_through(deadline) else {
                self.context.now = deadline;
                return Ok(false);
            };
            self.context.now = self.context.now.max(time);
            self.run_action(action)?;
        }
    }

    fn run_action(&mut self, action: Action) -> CheckResult {
        match action {
            Action::Send(packet) => self.context.outbox.push(packet),
            Action::Deliver(packet) => return self.deliver_packet(packet),
            Action::Node {
                index,
                process_number,
                input,
            } if self.nodes[index].machine.process_number == process_number => {
                return self.nodes[index].handle_input(input, &mut self.context);
            }
            Action::Node { .. } => {}
            Action::PollClient(index) => return self.clients[index].poll_client(&mut self.context),
            Action::SubmitLoad => self.submit_load(),
            Action::UpdateLinks => {
                self.context
                    .queue
                    .push(self.context.now + LINK_UPDATE_INTERVAL, Action::UpdateLinks);
                self.update_links()?;
                return self.poll_streams(self.context.now);
            }
        }
        Ok(())
    }

    fn route_outbox(&mut self) -> CheckResult {
        let mut outbox = std::mem::take(&mut self.context.outbox);
        for mut packet in outbox.drain(..) {
            if let Payload::Peer(message) = &mut packet.payload
                && self
                    .context
                    .queue
                    .get_pushed_count()
                    .is_multiple_of(ENCODING_PERIOD)
            {
                let decoded = codec::decode(&codec::encode(message));
                require!(
                    decoded.as_ref() == Ok(&*message),
                    NoCrash,
                    "{message:?} decodes to {decoded:?}"
                );
            }
            match self
                .interceptor
                .as_mut()
                .map_or(Verdict::Deliver, |interceptor| interceptor(&mut packet))
            {
                Verdict::Deliver => self.transmit_packet(packet),
                Verdict::Hold => self.held_packets.push(packet),
                Verdict::Drop => {}
            }
        }
        self.context.outbox = outbox;
        Ok(())
    }

    pub(super) fn transmit_packet(&mut self, packet: Packet) {
        let Context {
            now, random, queue, ..
        } = &mut self.context;
        if let Some((arrival, duplicate_arrival)) =
            self.network.plan_arrivals(*now, &packet, random)
        {
            if let Some(duplicate_arrival) = duplicate_arrival {
                queue.push(duplicate_arrival, Action::Deliver(packet.clone()));
            }
            queue.push(arrival, Action::Deliver(packet));
        }
    }

    /// A delayed packet can reach a later process than the one that it was sent to.
    fn deliver_packet(&mut self, packet: Packet) -> CheckResult {
        if !self
            .network
            .get_link(packet.source, packet.target)
            .is_connected
        {
            return Ok(());
        }
        self.context.write_trace(format_args!("{}", Brief(&packet)));
        let (Endpoint::Node(source) | Endpoint::Client(source)) = packet.source;
        self.trace_hasher
            .write_u64((self.context.now.as_micros() as u64) << 8 | source as u64);
        match packet.target {
            Endpoint::Node(index) => {
                self.nodes[index].handle_input(NodeInput::Packet(packet), &mut self.context)
            }
            Endpoint::Client(index) => self.clients[index].handle_packet(packet, &mut self.context),
        }
    }

    pub fn list_endpoints(&self) -> Vec<Endpoint> {
        (0..self.nodes.len())
            .map(Endpoint::Node)
            .chain((0..self.clients.len()).map(Endpoint::Client))
            .collect()
    }

    /// Connects each pair of running endpoints whose link is not severed, and disconnects the others.
    pub(super) fn update_links(&mut self) -> CheckResult {
        self.update_members()?;
        for index in 0..self.nodes.len() {
            let later_nodes = (index + 1..self.nodes.len()).map(Endpoint::Node);
            for other in later_nodes.chain((0..self.clients.len()).map(Endpoint::Client)) {
                let can_connect =
                    self.can_connect(index, other) && self.are_keys_accepted(index, other);
                self.set_connected(index, other, can_connect)?;
            }
        }
        Ok(())
    }

    fn can_connect(&mut self, index: usize, other: Endpoint) -> bool {
        let forward = *self.network.get_link(Endpoint::Node(index), other);
        let is_severed = forward.faults.is_severed
            || self
                .network
                .get_link(other, Endpoint::Node(index))
                .faults
                .is_severed;
        let node = &self.nodes[index];
        let Some(process) = node.process.as_ref().filter(|_| !is_severed) else {
            return false;
        };
        match other {
            Endpoint::Node(peer) => {
                self.nodes[peer].process.is_some() && self.nodes[peer].machine.id != node.machine.id
            }
            Endpoint::Client(client) => {
                forward.is_connected
                    || process
                        .directory
                        .get_entry(self.clients[client].id)
                        .is_some()
            }
        }
    }

    /// Changes the link between node `index` and `other`, and notifies both ends.
    pub(super) fn set_connected(
        &mut self,
        index: usize,
        other: Endpoint,
        is_connected: bool,
    ) -> CheckResult {
        if self
            .network
            .get_link(Endpoint::Node(index), other)
            .is_connected
            == is_connected
        {
            return Ok(());
        }
        self.context.write_trace(format_args!(
            "Node({index}) <-> {other:?}: connected: {is_connected}"
        ));
        self.network
            .get_link(Endpoint::Node(index), other)
            .is_connected = is_connected;
        self.network
            .get_link(other, Endpoint::Node(index))
            .is_connected = is_connected;
        self.notify_endpoint(other, index)?;
        match other {
            Endpoint::Node(peer) => self.notify_endpoint(Endpoint::Node(index), peer),
            Endpoint::Client(client) => {
                let input = NodeInput::ClientLink {
                    client: self.clients[client].id,
                    index: client,
                    is_connected,
                };
                self.nodes[index].handle_input(input, &mut self.context)
            }
        }
    }

    /// Tells `endpoint` whether it reaches the replica of node `index`, on that node or on its twin.
    fn notify_endpoint(&mut self, endpoint: Endpoint, index: usize) -> CheckResult {
        let peer = self.nodes[index].machine.id;
        let mut hosts = self.nodes.iter().filter(|node| node.machine.id == peer);
        let is_connected = hosts.any(|node| {
            self.network
                .get_link(endpoint, Endpoint::Node(node.machine.index))
                .is_connected
        });
        match endpoint {
            Endpoint::Node(index) => self.nodes[index].handle_input(
                NodeInput::PeerLink { peer, is_connected },
                &mut self.context,
            ),
            Endpoint::Client(index) => {
                self.clients[index]
                    .client
                    .handle_link_change(self.context.now, peer, is_connected);
                self.clients[index].request_poll(Duration::ZERO, &mut self.context);
                Ok(())
            }
        }
    }

    /// Submits a random request, or a short burst, and schedules the next.
    fn submit_load(&mut self) {
        let context = &mut self.context;
        self.is_load_scheduled = self.load_interval.is_some();
        let Some(interval) = self.load_interval else {
            return;
        };
        let request_count = if context.random.gen_ratio(1, 8) { 4 } else { 1 };
        context.queue.push(
            context.now + generate_delay(&mut context.random, 2 * interval),
            Action::SubmitLoad,
        );
        for _ in 0..request_count {
            let index = context.random.gen_range(0..self.clients.len());
            let machine = &mut self.clients[index];
            if machine.client.get_backlog() >= BACKLOG_MAX {
                continue;
            }
            let session = SessionId(
                context
                    .random
                    .gen_range(0..context.configuration.sessions_per_client as u32),
            );
            let lifetime_us = context
                .random
                .gen_ratio(1, 10)
                .then(|| context.random.gen_range(0..EXPIRY_US_MAX));
            let options = RequestOptions {
                expiry: lifetime_us.map(|lifetime_us| context.get_wall_time(lifetime_us)),
                needs_receipt: context.random.gen_ratio(1, 16),
                is_administrative: false,
            };
            let operation = generate_operation(&mut context.random);
            let request = machine.submit_operation(session, operation, options, context);
            // One of the latest requests, which may be unsent, in flight or complete.
            if let Some(request) = request.filter(|_| context.random.gen_ratio(1, 12)) {
                let key = context.history.requests
                    [request.0.saturating_sub(context.random.gen_range(0..4))]
                .key;
                if key.client == machine.id {
                    machine.client.void(key.session, key.number);
                }
            }
        }
    }
}
