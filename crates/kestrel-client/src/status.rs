//! Asks the replicas for their status.

use std::io::{self, ErrorKind};
use std::thread;
use std::time::{Duration, Instant};

use kestrel_protocol::codec;
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::message::client::{FromReplica, ToReplica};
use kestrel_protocol::status::ReplicaStatus;
use kestrel_transport::{BlockingLink, LinkError, RemoteAddress, Target};

use crate::Endpoints;

/// Queries all replicas in parallel, without a client key, and blocks for up to `timeout`. The results are indexed by
/// replica id. Each is that replica's own claim, on a link that authenticates it.
pub fn query_status(endpoints: &Endpoints, timeout: Duration) -> Vec<io::Result<ReplicaStatus>> {
    let query = |replica| match query_replica(endpoints, replica, timeout) {
        Err(LinkError::Io(error)) if error.kind() == ErrorKind::TimedOut => Err(io::Error::new(
            ErrorKind::TimedOut,
            format!("no answer within {timeout:?}"),
        )),
        Err(LinkError::Io(error)) => Err(error),
        result => result.map_err(io::Error::other),
    };
    thread::scope(|scope| {
        let threads: Vec<_> = endpoints
            .cluster
            .iter_replicas()
            .map(|replica| scope.spawn(move || query(replica)))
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
    let deadline = Instant::now() + timeout;
    let address = endpoints
        .replicas
        .get(replica.to_index())
        .ok_or_else(|| io::Error::other("no address"))?;
    let target = Target::Replica {
        key: endpoints.cluster.genesis.members[replica.to_index()].replica_key,
    };

    let address = RemoteAddress::from(address.clone());
    address.resolve()?;
    let mut link = BlockingLink::connect(address, target, endpoints.cluster.id, deadline)?;
    link.queue_frame(&codec::encode(&ToReplica::StatusRequest))?;

    match codec::decode(&link.receive_frame(deadline)?) {
        Ok(FromReplica::Status(status)) if status.id == replica => Ok(*status),
        _ => Err(io::Error::new(
            ErrorKind::InvalidData,
            "the answer is not this replica's status",
        )
        .into()),
    }
}
