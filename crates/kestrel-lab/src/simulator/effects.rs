//! Carries out the effects of one replica process, and shows each of them to the checkers.

use std::convert::Infallible;
use std::time::Duration;

use kestrel_node::effect::{
    DurableLog, Effect, Event, LedgerTask, Recipient, SyncRequest, SyncedPosition,
};
use kestrel_node::executor::ExecutionTask;
use kestrel_protocol::codec;
use kestrel_protocol::ids::{ClientId, WritePosition};
use kestrel_protocol::message::client::ToClient;
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::record::Record;

use super::check::{CheckResult, require};
use super::configuration::DriverDefect;
use super::coverage::Counter;
use super::driver::{Driver, StepResult};
use super::network::{Endpoint, Packet, Payload, generate_delay};
use super::node::NodeInput;
use super::process::{Process, TimerKind};
use super::trace::Brief;
use crate::byzantine::Outbound;

/// Claims that every record is durable. Only a [`DriverDefect`] uses it.
struct UnsyncedLog;

impl DurableLog for UnsyncedLog {
    type Error = Infallible;

    fn sync_records(&mut self) -> Result<WritePosition, Infallible> {
        Ok(WritePosition(u64::MAX))
    }
}

fn skip_sync(request: SyncRequest) -> SyncedPosition {
    let Ok(synced) = request.sync_log(&mut UnsyncedLog);
    synced
}

impl Driver<'_> {
    pub(super) fn apply_effects(&mut self) -> StepResult {
        for effect in self.process.node.take_effects() {
            self.apply_effect(effect)?;
        }
        if self.process.node.is_congested() {
            self.context.coverage.increment(Counter::Congested);
        }
        Ok(())
    }

    fn apply_effect(&mut self, effect: Effect) -> StepResult {
        match effect {
            Effect::AppendRecord(record) => self.append_record(record)?,
            Effect::SyncLog(request) => self.start_sync(request)?,
            Effect::SendToPeers { recipient, message } => {
                self.release_to_peers(recipient, message)?
            }
            Effect::SendToClients(output) => self.release_to_clients(output.into_messages())?,
            Effect::AnnounceView(view) => {
                self.process.admission.set_view(view);
                for client in Vec::from_iter(self.process.attached_clients.keys().copied()) {
                    self.send_outbound(Outbound::Client(client, ToClient::View(view)));
                }
            }
            Effect::Execute(task) => {
                if let ExecutionTask::InstallCheckpoint { checkpoint, .. } = &task {
                    self.machine
                        .promises
                        .record_finality(checkpoint.manifest.point.sequence);
                }
                self.process.execution_tasks.push_back(task);
                self.start_executor();
            }
            Effect::VerifyQuorum(check) => {
                let node = &mut self.process.node;
                node.handle_quorum_verdict(check.verify_signatures(node.get_identity()));
                self.arm_timer(TimerKind::Drain, Duration::ZERO);
            }
            Effect::SubmitLedgerTask(task) => self.submit_ledger_task(task)?,
            Effect::Report(event) => self.report_event(&event)?,
        }
        Ok(())
    }

    fn append_record(&mut self, record: Record) -> CheckResult {
        self.context.write_trace(format_args!(
            "node {}: append {}",
            self.machine.index,
            Brief(&record)
        ));
        match &record {
            Record::Batch(batch) => self.context.agreement.record_batch(batch),
            Record::Certificate(certificate) => self
                .context
                .agreement
                .record_certificate(certificate.body.0.view, certificate.body.0.point)?,
            Record::Fenced(true) => self
                .machine
                .check_fence("a peer showed a later message", self.context)?,
            _ => {}
        }

        self.machine.promises.record_append(&record)?;
        if self.machine.promises.count_speculative_batches()
            == self.context.configuration.limits.speculation_window
        {
            self.context
                .coverage
                .increment(Counter::FullSpeculationWindow);
        }
        self.process.log_queue.records.push(record);
        Ok(())
    }

    fn submit_ledger_task(&mut self, task: LedgerTask) -> CheckResult {
        match &task {
            LedgerTask::Finalize(run) => {
                for batch in &run.batches {
                    self.context.agreement.record_batch(batch);
                }
                self.context
                    .agreement
                    .bind_history(run.proof.body.0.point, "is final")?;
                self.machine
                    .promises
                    .record_finality(run.get_last_sequence());
            }
            LedgerTask::ApplyComplete(batch) => {
                self.context.agreement.record_batch(batch);
                self.context
                    .agreement
                    .bind_history(batch.get_point(), "is complete")?;
                self.context.coverage.increment(Counter::CompleteBatch);
            }
            LedgerTask::Install { checkpoint, .. } => {
                self.machine.has_installed_checkpoint = true;
                self.context
                    .agreement
                    .record_checkpoint(&checkpoint.manifest)?;
            }
            LedgerTask::StoreEvidence(evidence) => {
                let accused = evidence.first.signer;
                let is_faulty = self
                    .context
                    .agreement
                    .get_faulty_replicas()
                    .contains(accused);
                require!(
                    is_faulty,
                    NoEquivocation,
                    "holds evidence against the correct replica {accused}"
                );
                self.context.coverage.increment(Counter::StoredEvidence);
            }
            _ => {}
        }

        self.process.ledger_tasks.push_back(task);
        let delay = generate_delay(
            &mut self.context.random,
            self.context.configuration.ledger_delay,
        );
        self.arm_timer(TimerKind::Ledger, delay);
        Ok(())
    }

    fn report_event(&mut self, event: &Event) -> CheckResult {
        self.context
            .write_trace(format_args!("node {}: {event:?}", self.machine.index));
        require!(
            !matches!(event, Event::Diverged(_)),
            StateAgreement,
            "{event:?}"
        );
        if let Event::StateTransferStarted(_) | Event::StateTransferFinished(_) = event {
            self.machine.is_transferring = matches!(event, Event::StateTransferStarted(_));
        }
        if let Some(counter) =
            Counter::from_event(event).filter(|_| !self.machine.is_faulty(self.context))
        {
            self.context.coverage.increment(counter);
        }
        Ok(())
    }

    fn start_sync(&mut self, request: SyncRequest) -> StepResult {
        let Process {
            node,
            log,
            log_queue,
            ..
        } = self.process;
        for record in log_queue.records.drain(..) {
            log.append(&record);
        }
        log.write()?;
        if self.context.configuration.defect == Some(DriverDefect::ReleaseBeforeSync) {
            node.handle_synced(skip_sync(request));
            self.arm_timer(TimerKind::Drain, Duration::ZERO);
            return Ok(());
        }

        log_queue.running_sync = Some(request);
        let half_delay = self.context.configuration.sync_delay / 2;
        let delay = half_delay
            + generate_delay(&mut self.context.random, half_delay)
            + self.machine.extra_sync_delay;
        self.schedule_input(self.context.now + delay, NodeInput::SyncFinished);
        Ok(())
    }

    pub(super) fn finish_sync(&mut self) -> StepResult {
        let Process {
            node,
            log,
            log_queue,
            ..
        } = self.process;
        let request = log_queue
            .running_sync
            .take()
            .expect("each finished sync was started");
        let is_skipped = self.context.configuration.defect == Some(DriverDefect::SkipSync);
        let synced = if is_skipped {
            skip_sync(request)
        } else {
            request.sync_log(log)?
        };
        log_queue.synced_position = synced.get_position();
        log_queue.synced_at = self.context.now;
        node.handle_synced(synced);

        let was_fenced = self.machine.promises.get_synced_state().is_fenced;
        let stored_votes = self.machine.promises.record_sync(log_queue.synced_position);
        self.machine.is_wiped &= !was_fenced || self.machine.promises.get_synced_state().is_fenced;
        if self.note_statement(!stored_votes.is_empty()) {
            for (view, point) in stored_votes {
                self.context
                    .agreement
                    .record_stored_vote(self.machine.id, view, point)?;
            }
        }

        if self.process.background.get_next_deadline().is_zero() {
            self.arm_timer(TimerKind::Ledger, self.context.configuration.ledger_delay);
        }
        Ok(())
    }

    /// Returns whether the replica's statements are checked. One that signs from an old disk becomes faulty.
    fn note_statement(&mut self, is_signed: bool) -> bool {
        if is_signed && std::mem::take(&mut self.machine.is_stale) {
            self.context.write_trace(format_args!(
                "node {}: signs from an old disk",
                self.machine.index
            ));
            self.context.coverage.increment(Counter::OldDiskUndetected);
            self.context.agreement.mark_faulty(self.machine.id);
            self.machine.has_lied_after_joining = true;
        }
        is_signed && !self.machine.is_faulty(self.context)
    }

    fn release_to_peers(&mut self, recipient: Recipient, mut message: PeerMessage) -> CheckResult {
        use PeerMessage::{
            Forward, LocalCommit, NewView, Proposal, Stored, Timeout, ViewChange, Vote,
        };
        let own_id = self.machine.id;
        let is_signed = matches!(
            message,
            Proposal(_)
                | Vote(_)
                | Stored(_)
                | LocalCommit(_)
                | Timeout { .. }
                | ViewChange(_)
                | NewView(_)
        );
        // A proposal leaves before its primary appends the batch.
        if let Proposal(proposal) = &message {
            self.context.agreement.record_batch(&proposal.batch);
        }
        if self.note_statement(is_signed) {
            self.machine
                .promises
                .check_peer_message(&message, &self.context.agreement)?;
            match &message {
                Vote(vote) => self.context.agreement.record_vote(own_id, &vote.body.0)?,
                LocalCommit(local_commit) => self
                    .context
                    .agreement
                    .record_local_commit(own_id, &local_commit.body.0)?,
                _ => {}
            }
        }
        if let Forward { submission, .. } = &mut message {
            // The wire format drops the sender's verdict on the signature.
            *submission = codec::decode(&codec::encode(submission))
                .expect("a submission decodes from its encoding");
        }

        for peer in self
            .context
            .cluster
            .iter_replicas()
            .filter(|peer| recipient.includes(own_id, *peer))
        {
            self.send_outbound(Outbound::Peer(peer, message.clone()));
        }
        Ok(())
    }

    fn release_to_clients(&mut self, messages: Vec<(ClientId, ToClient)>) -> CheckResult {
        let now = self.read_clocks().monotonic;
        for (client, message) in messages {
            if self.note_statement(!matches!(
                message,
                ToClient::View(_) | ToClient::RetryLater { .. }
            )) {
                self.machine
                    .promises
                    .check_client_message(&message, &self.context.agreement)?;
                if let ToClient::LocalCommit(rank) = message
                    && let Some(statement) = self.machine.promises.find_certified_statement(rank)
                {
                    self.context
                        .agreement
                        .record_local_commit(self.machine.id, &statement)?;
                }
            }
            self.process.admission.note_message(client, &message, now);
            self.send_outbound(Outbound::Client(client, message));
        }
        Ok(())
    }

    pub(super) fn send_outbound(&mut self, message: Outbound) {
        let now = self.read_clocks();
        let Some(liar) = &mut self.machine.liar else {
            return self.transmit_message(Duration::ZERO, message);
        };
        liar.filter_outbound(now, message);
        self.transmit_lies();
    }

    pub(super) fn transmit_lies(&mut self) {
        for (delay, message) in self
            .machine
            .liar
            .as_mut()
            .map(|liar| liar.take_outbound())
            .unwrap_or_default()
        {
            self.transmit_message(delay, message);
        }
    }

    fn transmit_message(&mut self, delay: Duration, message: Outbound) {
        let source = Endpoint::Node(self.machine.index);
        match message {
            Outbound::Peer(peer, message) => {
                self.context
                    .send_to_replica(source, peer, Payload::Peer(message), delay)
            }
            Outbound::Client(client, message) => {
                let Some((index, key)) = self.process.attached_clients.get(&client) else {
                    return;
                };
                let mac = message.compute_mac(key);
                let packet = Packet {
                    source,
                    target: Endpoint::Client(*index),
                    payload: Payload::ToClient(message, mac),
                };
                self.context.send_packet(packet, delay);
            }
        }
    }
}
