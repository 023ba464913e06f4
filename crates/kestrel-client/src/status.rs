//! Asks the replicas for their status.

use std::io::{self, ErrorKind};
use std::thread;
use std::time::{Duration, Instant};

use kestrel_protocol::codec;
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::message::client::{FromReplica, ToReplica};
use kestrel_protocol::status::ReplicaStatus;
use kestrel_transport::{
    BlockingLink, ConfigurationSource, LinkError, Mismatch, RemoteAddress, Target,
};

use crate::Endpoints;

/// A longer `waiting_for` is truncated. A correct replica's is far shorter.
const TEXT_BYTES_MAX: usize = 512;

/// Queries all replicas in parallel, without a client key, and blocks for up to `timeout` after the lookups of
/// their host names. The results are indexed by replica id.
/// Each is that replica's own claim, on a link that authenticates it.
///
/// If the answers suggest that the members have changed, it fetches the configurations and queries again.
pub fn query_status(endpoints: &Endpoints, timeout: Duration) -> Vec<io::Result<ReplicaStatus>> {
    let source = endpoints.to_source();
    let known_number = source.cluster.get_configuration_number();
    let statuses = query_replicas(&source, timeout);

    let is_ahead = |status: &ReplicaStatus| status.configuration_number > known_number;
    let has_other_key = |address: &RemoteAddress| address.get_mismatch() == Some(Mismatch::Key);
    let may_be_outdated =
        statuses.iter().flatten().any(is_ahead) || source.replicas.iter().any(has_other_key);
    if may_be_outdated && source.fetch_chain(&[], timeout) {
        query_replicas(&source, timeout)
    } else {
        statuses
    }
}

fn query_replicas(
    source: &ConfigurationSource,
    timeout: Duration,
) -> Vec<io::Result<ReplicaStatus>> {
    let query = |replica| match query_replica(source, replica, timeout) {
        Err(LinkError::Io(error)) if error.kind() == ErrorKind::TimedOut => Err(io::Error::new(
            ErrorKind::TimedOut,
            format!("no answer within {timeout:?}"),
        )),
        Err(LinkError::Io(error)) => Err(error),
        result => result.map_err(io::Error::other),
    };
    thread::scope(|scope| {
        let threads: Vec<_> = source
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
    source: &ConfigurationSource,
    replica: ReplicaId,
    timeout: Duration,
) -> Result<ReplicaStatus, LinkError> {
    let address = source
        .replicas
        .get(replica.to_index())
        .ok_or_else(|| io::Error::other("no address"))?;
    let target = Target::from_replica(&source.cluster, replica);

    address.resolve()?;
    let deadline = Instant::now() + timeout;
    let mut link = BlockingLink::connect(address.clone(), target, source.cluster.id, deadline)?;
    link.queue_frame(&codec::encode(&ToReplica::StatusRequest))?;

    match codec::decode(&link.receive_frame(deadline)?) {
        Ok(FromReplica::Status(mut status)) if status.id == replica => {
            if let Some(text) = &mut status.waiting_for {
                text.truncate(text.floor_char_boundary(TEXT_BYTES_MAX));
            }
            Ok(*status)
        }
        _ => Err(io::Error::new(
            ErrorKind::InvalidData,
            "the answer is not this replica's status",
        )
        .into()),
    }
}
