//! The end of every run: all faults but the liars are repaired, the cluster must make progress, and the history is
//! checked.

use std::time::Duration;

use kestrel_protocol::client::{ReplicaSet, RequestOptions};
use kestrel_protocol::ids::{Sequence, SessionId};
use kestrel_protocol::status::ReplicaState;
use rand::Rng;

use super::check::history::{ExecutedRequest, replay_batches};
use super::check::{CheckResult, require};
use super::client::RequestIndex;
use super::coverage::Counter;
use super::world::World;

/// Time in which the healed cluster must meet every goal.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);
/// How long the run continues while more than `f` replicas are fenced or faulty.
const PERMITTED_STALL_DURATION: Duration = Duration::from_secs(2);
const GOAL_CHECK_INTERVAL: Duration = Duration::from_millis(10);

/// What the healed cluster has yet to do.
struct Goals {
    /// The sessions that have not submitted their last request, by client index.
    sessions: Vec<(usize, SessionId)>,
    requests: Vec<RequestIndex>,
    /// The binding sequence when the last request completed.
    final_sequence: Option<Sequence>,
    /// The nodes that have not been seen active and final through `final_sequence`.
    nodes: Vec<usize>,
}

impl World {
    /// Repairs the network, the disks and the clocks, and starts every node. Then each session must complete its
    /// backlog and a new request, and each correct replica must become active and finalize them. Liars keep lying.
    pub fn heal_and_check(&mut self) -> CheckResult {
        self.context.write_trace(format_args!("heal"));
        self.heal_network();
        self.set_load(None);
        let skew_max_us = self.context.configuration.limits.clock_skew_max_us as i64;
        for node in 0..self.nodes.len() {
            self.repair_disk(node);
            self.set_extra_sync_delay(node, Duration::ZERO);
            self.set_clock_offset(
                node,
                self.nodes[node].machine.clock_offset_us % (skew_max_us / 4),
            );
            self.resume_node(node)?;
            self.start_node(node)?;
        }
        let progress = self.check_progress();
        self.check_history()?;
        progress?;
        let node = self.context.random.gen_range(0..self.nodes.len());
        self.check_archive(node)
    }

    /// Checks everything that the correct clients have seen so far against P1 to P4.
    pub fn check_history(&mut self) -> CheckResult {
        self.context.agreement.recount_senders()?;
        let executed = self.replay_history();
        self.context.history.check_against(&executed)
    }

    /// Returns the requests that the longest binding history executes, and counts its other outcomes.
    pub fn replay_history(&mut self) -> Vec<ExecutedRequest> {
        let context = &mut self.context;
        replay_batches(
            &context.cluster,
            context.agreement.iter_binding_batches(),
            &mut context.coverage,
        )
    }

    /// Returns the timestamp of each batch of that history.
    pub fn list_timestamps(&self) -> Vec<kestrel_protocol::ids::Timestamp> {
        let batches = self.context.agreement.iter_binding_batches();
        batches.map(|batch| batch.timestamp).collect()
    }

    /// Requires the progress of [`Self::heal_and_check`], without repairing anything.
    pub fn check_progress(&mut self) -> CheckResult {
        let correct_clients = self.clients.iter().filter(|machine| !machine.is_exempt);
        let mut goals = Goals {
            sessions: correct_clients
                .flat_map(|client| self.iter_sessions().map(|session| (client.index, session)))
                .collect(),
            requests: Vec::new(),
            final_sequence: None,
            nodes: (0..self.nodes.len()).collect(),
        };
        let (deadline, mut stall_duration) = (self.get_time() + PROGRESS_TIMEOUT, Duration::ZERO);
        while !self.update_goals(&mut goals) {
            let exceeds_limit =
                self.count_unavailable_replicas() > self.context.cluster.get_fault_limit();
            stall_duration = if exceeds_limit {
                stall_duration + GOAL_CHECK_INTERVAL
            } else {
                Duration::ZERO
            };
            if stall_duration >= PERMITTED_STALL_DURATION {
                self.context
                    .coverage
                    .increment(Counter::StalledBeyondFaultLimit);
                break;
            }
            let Goals {
                sessions,
                requests,
                nodes,
                ..
            } = &goals;
            require!(
                self.get_time() < deadline,
                Progress,
                "unopened sessions {sessions:?}, unfinished requests {:?}, lagging nodes {nodes:?}\n{}",
                Vec::from_iter(
                    requests
                        .iter()
                        .map(|request| self.context.history.requests[request.0].key)
                ),
                self.describe_nodes()
            );
            self.run_for(GOAL_CHECK_INTERVAL)?;
        }
        Ok(())
    }

    /// Removes the goals that are met, and returns whether all are.
    fn update_goals(&mut self, goals: &mut Goals) -> bool {
        goals.sessions.retain(|(client, session)| {
            let request = self.submit_in_session(*client, *session, RequestOptions::default());
            goals.requests.extend(request);
            request.is_none()
        });
        goals
            .requests
            .retain(|request| self.get_completion(*request).is_none());
        if !goals.sessions.is_empty() || !goals.requests.is_empty() {
            return false;
        }
        let sequence = *goals
            .final_sequence
            .get_or_insert(self.context.agreement.get_binding_sequence());
        goals.nodes.retain(|node| {
            let status = self.get_status(*node);
            let has_caught_up = status.is_some_and(|status| {
                status.state == ReplicaState::Active && status.final_sequence >= sequence
            });
            let machine = &self.nodes[*node].machine;
            !has_caught_up
                && !machine.is_faulty(&self.context)
                && machine.is_member_of(&self.context.cluster)
        });
        goals.nodes.is_empty()
    }

    /// Counts the current members that are fenced, still lying, running twice, or voting from an old disk.
    fn count_unavailable_replicas(&self) -> usize {
        let mut unavailable = ReplicaSet::default();
        let machines = self.nodes.iter().map(|node| &node.machine);
        for machine in machines.filter(|machine| machine.is_member_of(&self.context.cluster)) {
            let is_twin = machine.joining_number == 0
                && self.context.configuration.twins.contains(&machine.id);
            let has_old_disk = machine.is_disk_damaged && machine.is_faulty(&self.context);
            if machine.promises.get_synced_state().is_fenced
                || machine.liar.is_some()
                || is_twin
                || has_old_disk
            {
                unavailable.insert(machine.id);
            }
        }
        unavailable.get_count()
    }

    /// Requires that the node's archive and log hold a prefix of the binding history. They may be unreadable only after
    /// damage, or while a gap from a state transfer is not filled.
    pub fn check_archive(&mut self, node: usize) -> CheckResult {
        let store = self.nodes[node].create_store(&mut self.context);
        let runs = store
            .read_final_runs()
            .and_then(Iterator::collect::<Result<Vec<_>, _>>);
        let machine = &self.nodes[node].machine;
        let may_fail =
            machine.is_disk_damaged || machine.is_wiped || machine.has_installed_checkpoint;
        require!(
            runs.is_ok() || may_fail,
            Recovery,
            "node {node} cannot read its final runs: {:?}",
            runs.err()
        );
        let mut binding_batches = self.context.agreement.iter_binding_batches();
        for batch in runs.iter().flatten().flat_map(|run| &run.batches) {
            require!(
                binding_batches.next() == Some(batch),
                Agreement,
                "node {node} archived {:?}",
                batch.get_point()
            );
        }
        if runs.is_ok() && machine.has_installed_checkpoint {
            self.context
                .coverage
                .increment(Counter::ReadBackfilledArchive);
        }
        Ok(())
    }
}
