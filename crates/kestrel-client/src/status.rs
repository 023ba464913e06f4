//! Asks the replicas for their status.

use std::io::{self, ErrorKind};
use std::thread;
use std::time::{Duration, Instant};

use kestrel_protocol::codec;
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::message::client::{FromReplica, ToReplica};
use kestrel_protocol::status::ReplicaStatus;
use kestrel_transport::{DialEvent, Dialer, LinkError, Target};
use mio::{Events, Poll, Token};

use crate::Endpoints;

/// Queries all replicas in parallel, without a client key, and blocks for up to `timeout`. The results are indexed by
/// replica id. Each is that replica's own claim, on a link that authenticates it.
pub fn query_status(endpoints: &Endpoints, timeout: Duration) -> Vec<io::Result<ReplicaStatus>> {
    let query = |replica| match query_replica(endpoints, replica, timeout) {
        Err(LinkError::Io(error)) => Err(error),
        result => result.map_err(io::Error::other),
    };
    thread::scope(|scope| {
        let threads: Vec<_> = endpoints
            .cluster
            .iter_replicas()
            .map(|it| scope.spawn(move || query(it)))
            .collect();
        threads
            .into_iter()
            .map(|thread| thread.join().expect("a status query does not panic"))
            .collect()
    })
}

fn query_replica(
    endpoints: &Endpoints,
    replica: ReplicaId,
    timeout: Duration,
) -> Result<ReplicaStatus, LinkError> {
    let start_time = Instant::now();
    let address = endpoints
        .replicas
        .get(replica.to_index())
        .ok_or_else(|| io::Error::other("no address"))?
        .resolve()?;
    let target = Target::Replica {
        key: endpoints.cluster.genesis.members[replica.to_index()].replica_key,
    };
    let mut dialer = Dialer::new(address, target, endpoints.cluster.id, Token(0));
    let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(4));
    loop {
        let dial_event = dialer.poll(poll.registry(), Instant::now());
        if let Some(DialEvent::Failed(error)) = dial_event {
            return Err(error);
        }
        if let Some(link) = dialer.get_link() {
            if dial_event.is_some() {
                link.queue_message(&ToReplica::StatusRequest)?;
            }
            link.flush()?;
            if let Some(frame) = link.receive_frame()? {
                return match codec::decode(frame) {
                    Ok(FromReplica::Status(status)) if status.id == replica => Ok(*status),
                    _ => Err(io::Error::new(
                        ErrorKind::InvalidData,
                        "the answer is not this replica's status",
                    )
                    .into()),
                };
            }
        }
        let Some(remaining) = timeout.checked_sub(start_time.elapsed()) else {
            return Err(io::Error::new(
                ErrorKind::TimedOut,
                format!("no answer within {timeout:?}"),
            )
            .into());
        };
        match poll.poll(&mut events, Some(remaining)) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error.into()),
            _ => events.iter().for_each(|event| dialer.handle_event(event)),
        }
    }
}
