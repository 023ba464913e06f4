//! All of a replica's state that is per envelope or per client: the primary's queue, the quotas, the index of ordered
//! envelopes and the watches.
//!
//! The [`super::Node`] sends it [`MempoolTask`]s and receives [`MempoolReport`]s, each in order and with any delay. So a
//! driver can run the two at the same time. Safety depends on nothing here.

use std::sync::Arc;
use std::time::Duration;

use super::Rejection;
use super::consensus::{BatchTemplate, SigningTask};
use super::ordered::OrderedEnvelopes;
use super::outbox::Outbox;
use super::pacing::BATCH_BYTES_TARGET;
use super::proposer::{Forward, Proposer};
use super::quota::QuotaAuditor;
use super::watch::{WatchConditions, Watcher};
use crate::admission::{AdmittedSubmission, LogAccount};
use crate::effect::{Effect, Suspicion};
use kestrel_engine::ClientReply;
use kestrel_protocol::batch::{Batch, FinalRun};
use kestrel_protocol::client::ReplicaSet;
use kestrel_protocol::directory::ClientDirectory;
use kestrel_protocol::envelope::Envelope;
use kestrel_protocol::identity::Identity;
use kestrel_protocol::ids::{ClientId, Now, ReplicaId, View};

/// Work for [`Mempool::run_task`].
pub struct MempoolTask(pub(super) Task);

pub(super) enum Task {
    SetRole(Role),
    SetForwardDelay(Duration),
    /// A state transfer has skipped batches.
    ResetWatches,
    /// The view has become active.
    ResetAudit,
    /// The next batch of this replica's chain. `is_audited` if another replica has proposed it in the current view.
    IndexBatch {
        batch: Arc<Batch>,
        is_audited: bool,
    },
    ChargeReplies(Vec<ClientReply>),
    /// See [`kestrel_engine::Execution::throttled_envelopes`].
    PauseClients(Vec<Envelope>),
    HandleForward(Box<Forward>),
    ChargeInvalidMacs {
        sender: ReplicaId,
        envelope_counts: Vec<(ClientId, u16)>,
        unavailable: ReplicaSet,
    },
    /// Always answered by a [`SigningTask`].
    CloseBatch(BatchTemplate),
    PollWatches(WatchConditions),
    /// Freeing a run takes time for each of its envelopes.
    FreeRuns(Vec<Arc<FinalRun>>),
}

impl MempoolTask {
    /// Returns whether requests wait for the task. A driver runs the others after it has sent its messages.
    pub fn is_urgent(&self) -> bool {
        matches!(self.0, Task::CloseBatch(_))
    }
}

/// The node's state that decides whether an envelope is queued, watched or refused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Role {
    pub view: View,
    pub is_voting: bool,
    /// The latest configuration whose approval is final.
    pub approved_number: u64,
}

impl Role {
    /// Returns by how many views a client's later `announced_view` is ahead. In an approved configuration that has not
    /// begun, it counts from the first view.
    fn compute_view_distance(&self, announced_view: View) -> u64 {
        let mut base_view = self.view;
        if announced_view.get_configuration_number() == self.approved_number {
            base_view = base_view.max(View::from_configuration(self.approved_number));
        }
        announced_view.0 - base_view.0
    }
}

/// What the node knows of the mempool.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct MempoolSummary {
    pub queued_bytes: usize,
    /// The size limit of the next batch, or 0 if nothing is queued.
    pub batch_bytes_max: usize,
    /// When the watches or the paused clients need a [`Task::PollWatches`].
    pub poll_at: Option<Duration>,
}

/// Input for [`super::Node::handle_mempool_report`].
pub struct MempoolReport {
    pub(super) summary: MempoolSummary,
    pub(super) effects: Vec<Effect>,
    pub(super) signing_tasks: Vec<SigningTask>,
    pub(super) suspicions: Vec<(View, Suspicion)>,
    is_urgent: bool,
}

impl MempoolReport {
    /// Returns whether the node must be polled for this report. Otherwise it can wait for the node's next input.
    pub fn is_urgent(&self) -> bool {
        self.is_urgent
    }
}

pub struct Mempool {
    identity: Identity,
    directory: ClientDirectory,
    outbox: Outbox,
    role: Role,
    forward_delay: Duration,
    proposer: Proposer,
    watcher: Watcher,
    ordered: OrderedEnvelopes,
    quota_auditor: QuotaAuditor,
    suspicions: Vec<(View, Suspicion)>,
    reported_summary: MempoolSummary,
}

impl Mempool {
    pub fn new(identity: Identity, directory: ClientDirectory) -> Self {
        let cluster = &identity.cluster;
        Self {
            outbox: Outbox::new(identity.clone()),
            role: Role::default(),
            forward_delay: Duration::ZERO,
            proposer: Proposer::new(cluster),
            watcher: Watcher::new(Arc::clone(cluster), directory.clone()),
            ordered: OrderedEnvelopes::default(),
            quota_auditor: QuotaAuditor::new(cluster),
            suspicions: Vec::new(),
            reported_summary: MempoolSummary::default(),
            identity,
            directory,
        }
    }

    /// Sets the time of the calls that follow. Its monotonic part must not decrease.
    pub fn set_time(&mut self, now: Now) {
        self.outbox.now = now;
        self.proposer.resume_clients(now.monotonic);
    }

    /// Handles an envelope that [`crate::admission::Admission`] has admitted.
    pub fn handle_submission(&mut self, mut admitted: AdmittedSubmission) -> Result<(), Rejection> {
        if !self.role.is_voting {
            return Err(Rejection::Starting);
        }

        admitted.account.is_replay |= self.ordered.is_replay(&admitted.submission.envelope);
        let view = self.role.view;
        let is_primary = self.is_primary(view);
        let is_addressed_as_primary = self.is_primary(admitted.view);
        // The client can learn of a view before its primary does.
        let cycle_length = self.identity.cluster.get_replica_count() as u64;
        let is_early = is_addressed_as_primary
            && admitted.view > view
            && self.role.compute_view_distance(admitted.view) <= cycle_length;
        if is_early || (is_primary && admitted.submission.is_verified()) {
            let target_view = if is_early { admitted.view } else { view };
            return self
                .proposer
                .enqueue_submission(admitted, target_view, &mut self.outbox);
        }
        if is_addressed_as_primary || is_primary {
            // The client resends the envelope when it sees the announcements of this view.
            return Err(Rejection::WrongView {
                actual: admitted.view,
                expected: view,
            });
        }

        if !self
            .quota_auditor
            .has_credit(&admitted, self.outbox.now.wall)
        {
            return Err(Rejection::QuotaExceeded);
        }
        let now = self.outbox.now.monotonic;
        self.watcher
            .watch_envelope(admitted, &self.ordered, now + self.forward_delay, now)
    }

    /// Returns an error if `task` holds a peer's message, and that is not used.
    pub fn run_task(&mut self, task: MempoolTask) -> Result<(), Rejection> {
        let now = self.outbox.now.monotonic;
        let cluster = &self.identity.cluster;
        match task.0 {
            Task::SetRole(role) => self.set_role(role),
            Task::SetForwardDelay(delay) => self.forward_delay = delay,
            Task::ResetWatches => self.reset_watches(),
            Task::ResetAudit => self.quota_auditor = QuotaAuditor::new(cluster),
            Task::IndexBatch { batch, is_audited } => self.index_batch(&batch, is_audited),
            Task::ChargeReplies(replies) => {
                replies.iter().for_each(|reply| self.charge_reply(reply))
            }
            Task::PauseClients(envelopes) => {
                self.proposer.pause_clients(&envelopes, &self.ordered, now)
            }
            Task::HandleForward(forward) => self.proposer.handle_forward(
                *forward,
                self.role.view,
                cluster,
                &self.directory,
                &self.ordered,
                now,
            )?,
            Task::ChargeInvalidMacs {
                sender,
                envelope_counts,
                unavailable,
            } => self.proposer.handle_invalid_macs(
                sender,
                &envelope_counts,
                unavailable,
                cluster,
                &self.directory,
                now,
            ),
            Task::CloseBatch(template) => {
                let submissions = self.proposer.take_batch(template.get_bytes_max(), now);
                let task = SigningTask::from_batch(template, submissions);
                self.outbox.signing_tasks.push(task);
            }
            Task::PollWatches(conditions) => {
                // The node has cleared its copy of the deadline.
                self.reported_summary.poll_at = None;
                let reason = self
                    .watcher
                    .poll(&conditions, &self.quota_auditor, &mut self.outbox);
                self.suspicions
                    .extend(reason.map(|reason| (conditions.view, reason)));
            }
            Task::FreeRuns(runs) => drop(runs),
        }
        Ok(())
    }

    /// Returns what has changed since the previous report, if anything has.
    pub fn take_report(&mut self) -> Option<MempoolReport> {
        let summary = self.compute_summary();
        let previous = std::mem::replace(&mut self.reported_summary, summary);
        let has_reached =
            |byte_count| previous.queued_bytes < byte_count && summary.queued_bytes >= byte_count;
        let is_urgent = has_reached(1)
            || has_reached(BATCH_BYTES_TARGET)
            || summary.poll_at.unwrap_or(Duration::MAX) < previous.poll_at.unwrap_or(Duration::MAX)
            || !self.outbox.effects.is_empty()
            || !self.outbox.signing_tasks.is_empty()
            || !self.suspicions.is_empty();

        (is_urgent || summary != previous).then(|| MempoolReport {
            summary,
            effects: std::mem::take(&mut self.outbox.effects),
            signing_tasks: std::mem::take(&mut self.outbox.signing_tasks),
            suspicions: std::mem::take(&mut self.suspicions),
            is_urgent,
        })
    }

    fn compute_summary(&self) -> MempoolSummary {
        let cluster = &self.identity.cluster;
        let queued_bytes = self.proposer.get_queued_bytes();
        let batch_bytes_max = match queued_bytes {
            0 => 0,
            _ => self
                .proposer
                .compute_batch_bytes_max(cluster.get_fault_limit()),
        };
        let deadlines = [
            self.watcher.get_deadline(),
            self.proposer.get_resume_deadline(),
        ];
        MempoolSummary {
            queued_bytes,
            batch_bytes_max: batch_bytes_max.min(cluster.get_limits().batch_bytes_max),
            poll_at: deadlines.into_iter().flatten().min(),
        }
    }

    fn is_primary(&self, view: View) -> bool {
        self.identity.cluster.get_primary(view) == self.identity.id
    }

    fn set_role(&mut self, role: Role) {
        if std::mem::replace(&mut self.role, role).view == role.view {
            return;
        }
        self.reset_watches();
        if !self.is_primary(role.view) && self.proposer.get_view() <= role.view {
            self.proposer = Proposer::new(&self.identity.cluster);
        }
    }

    fn reset_watches(&mut self) {
        self.watcher = Watcher::new(Arc::clone(&self.identity.cluster), self.directory.clone());
        self.ordered.begin_view(self.role.view);
    }

    fn index_batch(&mut self, batch: &Batch, is_audited: bool) {
        let envelopes = self.ordered.insert_batch(batch);
        self.watcher
            .note_ordered_batch(batch, &envelopes, &self.ordered);
        if is_audited
            && !self
                .quota_auditor
                .charge_batch(batch.timestamp, &envelopes, &self.directory)
        {
            self.suspicions
                .push((self.role.view, Suspicion::InvalidProposal));
        }
    }

    /// Rule F5: charges a large reply to its client.
    fn charge_reply(&mut self, reply: &ClientReply) {
        let Some(entry) = self.directory.get_entry(reply.client) else {
            return;
        };
        let replay_bytes = (reply.body.iter_envelopes())
            .filter(|(digest, _)| self.ordered.was_replay(digest))
            .map(|(digest, outcomes)| size_of_val(&digest) + size_of::<u32>() + outcomes.len())
            .sum();

        let parts = [
            (reply.body.0.len() - replay_bytes, false),
            (replay_bytes, true),
        ];
        for (byte_count, is_replay) in parts.into_iter().filter(|(byte_count, _)| *byte_count > 0) {
            let account = LogAccount::from_profile(&entry.profile, is_replay);
            if self.is_primary(self.role.view) {
                let now = self.outbox.now.monotonic;
                self.proposer
                    .charge_reply(reply.client, &account, byte_count, now);
            } else {
                self.quota_auditor
                    .charge_reply(reply.client, &account, byte_count);
            }
        }
    }
}
