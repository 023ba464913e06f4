//! Subscribers that read the replicas' stream services over the faulty links of their clients.
//!
//! Streams have their own random generator, packets and disks, so they do not change what a seed does to the protocol.

mod check;
mod host;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use kestrel_protocol::codec;
use kestrel_protocol::ids::Sequence;
use kestrel_protocol::stream::{
    Cursor, Segment, SegmentContent, StreamResponse, SubscriptionId, Topic,
};
use kestrel_stream::LinkId;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::check::CheckedSubscriber;
pub(super) use self::host::StreamHost;
use super::check::CheckResult;
use super::coverage::Counter;
use super::network::{Endpoint, Link, generate_delay};
use super::world::World;

struct StreamPacket {
    source: Endpoint,
    target: Endpoint,
    payload: Bytes,
}

pub(super) struct Streams {
    subscribers: Vec<CheckedSubscriber>,
    /// By arrival time.
    packets: BTreeMap<Duration, Vec<StreamPacket>>,
    random: SmallRng,
}

impl Streams {
    pub fn new(seed: u64) -> Self {
        Self {
            subscribers: Vec::new(),
            packets: BTreeMap::new(),
            random: SmallRng::seed_from_u64(seed),
        }
    }

    fn transmit_packet(&mut self, now: Duration, link: &Link, packet: StreamPacket) {
        let faults = link.faults;
        if !link.is_connected || faults.is_blocked || self.random.gen_bool(faults.loss_probability)
        {
            return;
        }
        for _ in 0..=u8::from(self.random.gen_bool(faults.duplication_probability)) {
            let arrival = now + faults.delay + generate_delay(&mut self.random, faults.jitter);
            let payload = packet.payload.clone();
            self.packets
                .entry(arrival)
                .or_default()
                .push(StreamPacket { payload, ..packet });
        }
    }
}

/// Returns what a Byzantine replica sends instead of `payload`. All of them falsify one subscription in the same way,
/// so their pages match.
fn falsify_response(payload: &[u8]) -> Option<Bytes> {
    let (id, StreamResponse::Page(mut page)): (SubscriptionId, _) = codec::decode(payload).ok()?
    else {
        return None;
    };
    let distant_cursor = Cursor::from_sequence(Sequence(1 << 40));
    match id.0 % 5 {
        0 => page.segments.clear(),
        1 => page.end = distant_cursor,
        2 => page.segments = page.segments.iter().map(Segment::summarize).collect(),
        3 => {
            for segment in &mut page.segments {
                if let SegmentContent::Events(events) = &mut segment.content {
                    let (last, others) = events.split_last()?;
                    *events = [others, &[last ^ 1]].concat().into();
                }
            }
        }
        _ => {
            let gap = StreamResponse::Gap {
                start: page.start,
                end: distant_cursor,
            };
            return Some(codec::encode(&(id, gap)).into());
        }
    }
    Some(codec::encode(&(id, StreamResponse::Page(page))).into())
}

impl World {
    /// Subscribes each genesis client to its own events, and the first one to the public feed.
    pub(super) fn start_subscribers(&mut self) {
        let clients = 0..self.context.configuration.client_count;
        for (client, topic) in clients
            .map(|client| (client, Topic::Private))
            .chain([(0, Topic::Public)])
        {
            let id = SubscriptionId(self.streams.random.r#gen());
            self.streams
                .subscribers
                .push(CheckedSubscriber::new(&self.clients[client], id, topic));
        }
    }

    pub(super) fn poll_streams(&mut self, now: Duration) -> CheckResult {
        self.deliver_stream_packets(now);
        let mut outbox = self.poll_stream_services(now);
        for checked in &mut self.streams.subscribers {
            // The subscriber outlives a restart of its client, whose links it uses.
            let client = &self.clients[checked.client_index];
            super::members::copy_chain(&client.cluster, &checked.cluster, u64::MAX)?;
            checked.read_updates(now, &mut self.streams.random)?;
            let source = Endpoint::Client(checked.client_index);
            checked.subscriber.send_requests(now, |replica, payload| {
                let hosts = self.nodes.iter().filter(|node| node.machine.id == replica);
                outbox.extend(hosts.map(|node| StreamPacket {
                    source,
                    target: Endpoint::Node(node.machine.index),
                    payload: payload.clone(),
                }));
            });
        }
        for packet in outbox {
            let link = self.network.get_link(packet.source, packet.target);
            self.streams.transmit_packet(now, link, packet);
        }
        Ok(())
    }

    fn deliver_stream_packets(&mut self, now: Duration) {
        let arrivals = self.streams.packets.extract_if(..=now, |_, _| true);
        for StreamPacket {
            source,
            target,
            payload,
        } in arrivals.flat_map(|(_, packets)| packets)
        {
            match (source, target) {
                _ if !self.network.get_link(source, target).is_connected => {}
                (Endpoint::Client(client), Endpoint::Node(node)) => {
                    if let Some(process) = &self.nodes[node].process {
                        let (id, link) = (self.clients[client].id, LinkId(client as u64));
                        process.streams.service.handle_request(id, link, &payload);
                    }
                }
                (Endpoint::Node(node), _) => {
                    for checked in &mut self.streams.subscribers {
                        checked
                            .subscriber
                            .handle_response(self.nodes[node].machine.id, &payload);
                    }
                }
                _ => unreachable!("clients send only to nodes"),
            }
        }
    }

    fn poll_stream_services(&mut self, now: Duration) -> Vec<StreamPacket> {
        let mut outbox = Vec::new();
        for node in &mut self.nodes {
            let Some(process) = node
                .process
                .as_mut()
                .filter(|process| process.paused_input.is_none())
            else {
                continue;
            };
            if self.streams.random.r#gen() {
                process.streams.workers.run_file_jobs();
            }
            for mut message in process.streams.poll_messages(now) {
                if node.machine.liar.is_some()
                    && let Some(payload) = falsify_response(&message.payload)
                {
                    self.context
                        .coverage
                        .increment(Counter::FalsifiedStreamPage);
                    message.payload = payload;
                }
                outbox.push(StreamPacket {
                    source: Endpoint::Node(node.machine.index),
                    target: Endpoint::Client(message.link.0 as usize),
                    payload: message.payload,
                });
            }
        }
        outbox
    }
}
