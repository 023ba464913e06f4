//! The changes of members and of limits, each of which begins a new configuration, and the suspension of a firm.

use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{anyhow, bail, ensure};
use kestrel_config::{ClusterConfig, FirmAddresses};
use kestrel_protocol::admin::{AdminOperation, AdminResult, LimitChanges, QuorumChange};
use kestrel_protocol::cluster::Member;
use kestrel_protocol::ids::{ClientId, ReplicaId};
use kestrel_protocol::membership::MemberEntry;
use kestrel_protocol::status::ReplicaState;

use super::{cancel_orders, execute_admin_operation};
use crate::cluster_status::{ClusterStatus, STATUS_TIMEOUT};
use crate::commands::keys::read_firm_file;
use crate::commands::market::read_pages;
use crate::connection::Connection;

/// Outlasts a view change, during which no replica is active.
const ACTIVE_TIMEOUT: Duration = Duration::from_secs(2);
const STATUS_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the change that gives the replica id in the firm file at `path` its keys and addresses.
pub fn read_member_change(path: &Path) -> anyhow::Result<QuorumChange> {
    let entry = read_firm_file(path)?;
    let addresses = FirmAddresses {
        replica: entry.address,
        relays: entry.relays,
    };
    let addresses = addresses
        .to_member_addresses()
        .map_err(|reason| anyhow!("{} is invalid: {reason}", path.display()))?;

    let member = Member {
        replica_key: entry.replica_key,
        firm_key: entry.firm_key,
    };
    Ok(QuorumChange::SetMember {
        firm: entry.id,
        member_entry: MemberEntry { member, addresses },
    })
}

/// Parses assignments of the form `NAME=VALUE`.
pub fn parse_limit_changes(assignments: &[String]) -> Result<LimitChanges, String> {
    toml::from_str(&assignments.join("\n")).map_err(|error| error.message().to_owned())
}

pub fn format_limit_changes(changes: &LimitChanges) -> String {
    let text = toml::to_string(changes).expect("each field is a number");
    text.trim().replace(" = ", "=").replace('\n', ",")
}

/// Refuses a change after which the cluster would have no quorum. A new replica key votes only after a quorum of the
/// other replicas has started the new configuration.
pub fn check_member_change(
    config: &ClusterConfig,
    firm: ReplicaId,
    member_entry: &MemberEntry,
) -> anyhow::Result<()> {
    let deadline = Instant::now() + ACTIVE_TIMEOUT;
    loop {
        let status = ClusterStatus::query_replicas(config, STATUS_TIMEOUT);
        let new_address = member_entry.addresses.split(',').next();
        for (other, address) in (0..).map(ReplicaId).zip(&status.addresses) {
            ensure!(
                other == firm || new_address != Some(&address.to_string()),
                "{address} is the address of replica {other}"
            );
        }

        let active_replicas = status.iter_replicas_in(ReplicaState::Active);
        let active_count = active_replicas.filter(|replica| *replica != firm).count();
        let keeps_key = config.get_member(firm)?.replica_key == member_entry.member.replica_key;
        if keeps_key || active_count >= status.quorum_size {
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "the cluster would stall: {active_count} replicas other than {firm} are active, and the change needs {}; \
             start the others, or wait until they have rejoined",
            status.quorum_size
        );
        thread::sleep(STATUS_INTERVAL);
    }
}

/// Cancels the orders of every client of the suspended `firm`.
pub fn cancel_suspended_orders(connection: &Connection, firm: ReplicaId) -> anyhow::Result<()> {
    let clients = read_pages(ClientId(0), |start| {
        let query = AdminOperation::ListSuspendedClients { firm, start };
        match execute_admin_operation(connection, &query)? {
            AdminResult::Clients { clients, next } => Ok((clients, next)),
            result => bail!("unexpected result {result:?}"),
        }
    })?;
    clients
        .iter()
        .try_for_each(|listed| cancel_orders(connection, listed.client))
}
