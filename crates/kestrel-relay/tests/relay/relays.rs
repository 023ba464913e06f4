//! A correct relay on a thread, and a faulty one that stands in front of a correct one.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use kestrel_config::find_free_ports;
use kestrel_protocol::codec;
use kestrel_protocol::crypto::LinkKey;
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::message::client::{FromReplica, ToClient};
use kestrel_protocol::message::relay::FromRelay;
use kestrel_protocol::stream::{StreamResponse, SubscriptionId};
use kestrel_relay::{Relay, RelayOptions, RelayStatistics};
use kestrel_transport::{Dialer, Identity, Link, Listener, Target};
use mio::{Events, Poll, Token};

use crate::fixture::{Fixture, REPLICA_COUNT};

const STEP: Duration = Duration::from_millis(5);

pub struct RelayThread {
    pub address: SocketAddr,
    is_stopping: Arc<AtomicBool>,
    thread: Option<JoinHandle<RelayStatistics>>,
}

impl RelayThread {
    pub fn spawn(
        address: SocketAddr,
        mut run_step: impl FnMut() -> RelayStatistics + Send + 'static,
    ) -> Self {
        let is_stopping = Arc::new(AtomicBool::new(false));
        let flag = is_stopping.clone();
        let thread = thread::spawn(move || {
            while !flag.load(Ordering::Relaxed) {
                run_step();
            }
            run_step()
        });
        Self {
            address,
            is_stopping,
            thread: Some(thread),
        }
    }

    /// Closes all its sockets.
    pub fn stop(mut self) -> RelayStatistics {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.thread.take().unwrap().join().unwrap()
    }
}

impl Drop for RelayThread {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
    }
}

fn find_free_address() -> SocketAddr {
    (Ipv4Addr::LOCALHOST, find_free_ports(1).unwrap()).into()
}

fn load_relay_key(fixture: &Fixture, address: SocketAddr) -> LinkKey {
    fixture
        .directory
        .load_relay_key(&fixture.config.cluster, address.port())
        .unwrap()
}

pub fn start_relay(fixture: &Fixture, address: Option<SocketAddr>) -> RelayThread {
    let listen_address = address.unwrap_or_else(find_free_address);
    let replica_addresses = fixture.config.replica_addresses.clone();
    let options = RelayOptions {
        configuration_files: None,
        cluster: fixture.config.cluster.clone(),
        replica_addresses,
        listen_address,
        key: load_relay_key(fixture, listen_address),
    };
    let mut relay = Relay::bind(options).unwrap();
    RelayThread::spawn(listen_address, move || {
        relay.run(STEP).unwrap();
        relay.get_statistics()
    })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Keeps the link open and delivers nothing.
    Stall,
    /// Repeats the latest frames, in both directions, with each new one.
    Replay,
    /// Delivers everything but the pages of streams.
    DropPages,
    AlterResults,
    /// Delivers one replica's MAC of each reply, under the id of every replica.
    Impersonate,
    SendMalformed,
}

fn is_page(frame: &[u8]) -> bool {
    let Ok(FromReplica::Message {
        message: ToClient::Stream(payload),
        ..
    }) = codec::decode(frame)
    else {
        return false;
    };
    matches!(
        codec::decode(&payload),
        Ok((SubscriptionId(_), StreamResponse::Page(_)))
    )
}

/// Returns the frames that a relay with `fault` sends to the client instead of `frame`.
fn alter_frame(fault: Fault, frame: &[u8]) -> Vec<Vec<u8>> {
    let mut altered_body;
    let mut message: FromRelay<'_> = codec::decode(frame).unwrap();
    match (fault, &mut message) {
        (Fault::Stall, FromRelay::Deliver { .. } | FromRelay::Replies { .. }) => return Vec::new(),
        (Fault::DropPages, FromRelay::Deliver { frame, .. }) if is_page(frame) => {
            return Vec::new();
        }
        (Fault::SendMalformed, FromRelay::Deliver { replica, .. }) => *replica = ReplicaId(999),
        (
            Fault::SendMalformed,
            FromRelay::Replies {
                reply_macs,
                local_commits,
                ..
            },
        ) => {
            for (replica, _) in reply_macs {
                *replica = ReplicaId(999);
            }
            for (replica, ..) in local_commits {
                *replica = ReplicaId(999);
            }
        }
        (Fault::AlterResults, FromRelay::Replies { body, .. }) => {
            altered_body = body.to_vec();
            *altered_body.iter_mut().nth_back(2).unwrap() ^= 1;
            *body = &altered_body;
        }
        (Fault::Impersonate, FromRelay::Replies { reply_macs, .. }) => {
            let (_, mac) = reply_macs[0];
            *reply_macs = (0..REPLICA_COUNT).map(|id| (ReplicaId(id), mac)).collect();
        }
        _ => {}
    }

    let garbage = (fault == Fault::SendMalformed).then(|| vec![0xff; 9]);
    [codec::encode(&message)]
        .into_iter()
        .chain(garbage)
        .collect()
}

/// Moves the frames of `source` to `destination`. `history` holds the earlier ones.
fn forward_frames(
    source: &mut Link,
    destination: &mut Link,
    fault: Option<Fault>,
    history: &mut Vec<Vec<u8>>,
) {
    while let Ok(Some(frame)) = source.receive_frame() {
        let frames = match fault {
            None => vec![frame.to_vec()],
            Some(Fault::Replay) => history
                .iter()
                .rev()
                .take(8)
                .cloned()
                .chain([frame.to_vec()])
                .collect(),
            Some(fault) => alter_frame(fault, frame),
        };
        frames
            .iter()
            .for_each(|frame| destination.queue_frame(frame).unwrap());
        history.push(frame.to_vec());
    }
    _ = destination.flush();
}

/// Serves the latest client link through the relay at `relay_address`, correctly until the returned fault is set.
pub fn start_faulty_relay(
    fixture: &Fixture,
    relay_address: SocketAddr,
) -> (RelayThread, Arc<OnceLock<Fault>>) {
    let (address, cluster_id) = (find_free_address(), fixture.config.cluster.id);
    let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(16));
    let mut listener = Listener::bind(
        address,
        Identity::Relay {
            key: load_relay_key(fixture, address),
        },
        cluster_id,
        poll.registry(),
        Token(2),
    )
    .unwrap();
    let mut links: Option<(Link, Dialer)> = None;
    let (mut requests, mut replies) = (Vec::new(), Vec::new());
    let active_fault = Arc::new(OnceLock::new());
    let shared_fault = active_fault.clone();
    let run_step = move || {
        _ = poll.poll(&mut events, Some(STEP));
        let mut accepted = Vec::new();
        for event in &events {
            match (event.token(), &mut links) {
                (Token(0), Some((link, _))) => link.handle_event(event),
                (Token(1), Some((_, dialer))) => dialer.handle_event(event),
                _ => listener.handle_event(poll.registry(), event, Instant::now(), &mut accepted),
            }
        }
        if let Some(mut link) = accepted.pop() {
            link.register(poll.registry(), Token(0)).unwrap();
            links = Some((
                link,
                Dialer::new(
                    relay_address,
                    Target::DevelopmentRelay,
                    cluster_id,
                    Token(1),
                ),
            ));
        }
        if let Some((client_link, dialer)) = &mut links {
            dialer.poll(poll.registry(), Instant::now());
            if let Some(relay_link) = dialer.get_link() {
                let fault = shared_fault.get().copied();
                forward_frames(
                    client_link,
                    relay_link,
                    fault.filter(|fault| *fault == Fault::Replay),
                    &mut requests,
                );
                forward_frames(relay_link, client_link, fault, &mut replies);
            }
        }
        RelayStatistics::default()
    };
    (RelayThread::spawn(address, run_step), active_fault)
}
