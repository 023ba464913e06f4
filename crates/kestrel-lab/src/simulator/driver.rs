//! Drives one replica process as the server's threads do, and shows everything that it does to the checkers.

use std::time::Duration;

use kestrel_protocol::codec;
use kestrel_protocol::environment::{Event, LedgerTask, Recipient, Urgency};
use kestrel_protocol::ids::{ClientId, Now, ReplicaId, WritePosition};
use kestrel_protocol::message::client::{ToClient, ToReplica};
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::record::Record;
use kestrel_protocol::replica::Rejection;
use kestrel_protocol::state_machine::NoEvents;
use kestrel_storage::Output;

use super::check::{CheckResult, require};
use super::configuration::DriverDefect;
use super::context::{Action, Context};
use super::coverage::Counter;
use super::network::{Endpoint, Packet, Payload, generate_delay};
use super::node::{Machine, NodeInput, Stop};
use super::process::{Effect, Message, Process, TimerKind};
use crate::liars::{Inbound, Outbound};

/// Longest wait of a deferred record.
const DEFERRED_WRITE_DELAY: Duration = Duration::from_millis(5);
/// Idle time after which the log marks its last sync.
const IDLE_MARK_DELAY: Duration = Duration::from_millis(100);
/// Time that a poll takes when the replica asks for the next one at once.
const POLL_DURATION: Duration = Duration::from_micros(100);
/// A replica whose deadline stays in the past for this many polls would keep a core busy.
const SPIN_COUNT_MAX: u32 = 1000;

type StepResult = Result<(), Stop>;

pub(super) struct Driver<'a> {
    pub machine: &'a mut Machine,
    pub process: &'a mut Process,
    pub context: &'a mut Context,
}

impl Driver<'_> {
    fn read_clocks(&self) -> Now {
        let elapsed_us = (self.context.now - self.process.started_at).as_micros() as u64;
        let monotonic =
            Duration::from_micros(elapsed_us * u64::from(self.machine.clock_rate_percent) / 100);
        Now {
            monotonic,
            wall: self.context.get_wall_time(self.machine.clock_offset_us),
        }
    }

    /// Returns the true time until the monotonic clock reads `deadline`.
    fn compute_delay(&self, deadline: Duration) -> Duration {
        let local_delay = deadline
            .saturating_sub(self.read_clocks().monotonic)
            .min(Duration::from_secs(3600));
        local_delay * 100 / self.machine.clock_rate_percent + Duration::from_micros(2)
    }

    fn schedule_input(&mut self, time: Duration, input: NodeInput) {
        let Machine {
            index,
            process_number,
            ..
        } = *self.machine;
        self.context.queue.push(
            time,
            Action::Node {
                index,
                process_number,
                input,
            },
        );
    }

    fn arm_timer(&mut self, kind: TimerKind, delay: Duration) {
        if let Some(time) = self.process.timers[kind as usize].arm(self.context.now + delay) {
            self.schedule_input(time, NodeInput::Timer(kind));
        }
    }

    fn request_poll(&mut self) {
        self.arm_timer(TimerKind::Drain, self.context.configuration.poll_delay);
    }

    pub fn handle_input(&mut self, input: NodeInput) -> StepResult {
        let now = self.read_clocks();
        let Process {
            parts,
            effects,
            timers,
            ..
        } = self.process;
        match input {
            NodeInput::Timer(kind) if !timers[kind as usize].fire(self.context.now) => {
                return Ok(());
            }
            NodeInput::Timer(TimerKind::Drain | TimerKind::Deadline) => {
                return self.poll_replica(now);
            }
            NodeInput::Timer(TimerKind::DeferredWrite) => {
                self.process.log_queue.has_immediate_record =
                    !self.process.log_queue.records.is_empty();
                return self.apply_effects();
            }
            NodeInput::Timer(TimerKind::Ledger) => self.run_ledger(now)?,
            NodeInput::Start => {
                parts.replica.start(now, effects);
                self.arm_timer(TimerKind::Ledger, Duration::ZERO);
            }
            NodeInput::Packet(packet) => self.filter_packet(now, packet),
            NodeInput::FilteredPacket(packet) => self.handle_packet(now, packet),
            NodeInput::PeerLink { peer, is_connected } => {
                parts
                    .replica
                    .handle_link_change(now, peer, is_connected, effects)
            }
            NodeInput::ClientLink {
                client,
                index,
                is_connected,
            } => self.attach_client(client, index, is_connected),
            NodeInput::SyncFinished => self.finish_sync()?,
        }
        self.request_poll();
        self.apply_effects()
    }

    fn poll_replica(&mut self, now: Now) -> StepResult {
        self.process
            .parts
            .replica
            .poll(now, &mut self.process.effects);
        self.apply_effects()?;
        while (self.context.configuration.is_pipelined || !self.process.log_queue.is_syncing)
            && self
                .process
                .parts
                .replica
                .propose(now, &mut self.process.effects)
        {
            self.apply_effects()?;
        }
        let Process {
            parts,
            log_queue,
            spin_count,
            ..
        } = self.process;
        if !log_queue.is_syncing && self.context.now >= log_queue.synced_at + IDLE_MARK_DELAY {
            parts.log.mark_synced()?;
        }
        let deadline = parts.replica.get_next_deadline();
        *spin_count = if deadline <= now.monotonic {
            *spin_count + 1
        } else {
            0
        };
        check_spin(*spin_count)?;
        self.arm_timer(
            TimerKind::Deadline,
            self.compute_delay(deadline).max(POLL_DURATION),
        );
        Ok(())
    }

    fn attach_client(&mut self, client: ClientId, index: usize, is_connected: bool) {
        let Some(keys) = self
            .process
            .directory
            .get_entry(client)
            .filter(|_| is_connected)
        else {
            self.process.attached_clients.remove(&client);
            return;
        };
        self.process
            .attached_clients
            .insert(client, (index, keys.mac_key));
        if let Some(view) = self.process.announced_view {
            self.send_outbound(Outbound::Client(client, ToClient::View(view)));
        }
    }

    fn filter_packet(&mut self, now: Now, packet: Packet) {
        let inbound = match (&packet.payload, packet.source) {
            (Payload::Peer(message), Endpoint::Node(index)) => {
                Some(Inbound::Peer(self.context.get_replica_id(index), message))
            }
            (Payload::ToReplica(ToReplica::Submit { submission, .. }), _) => {
                Some(Inbound::Submission(submission))
            }
            _ => None,
        };
        let Some((liar, inbound)) = self.machine.liar.as_mut().zip(inbound) else {
            return self.handle_packet(now, packet);
        };
        let delay = liar.filter_inbound(now, inbound);
        self.transmit_lies();
        match delay {
            Some(Duration::ZERO) => self.handle_packet(now, packet),
            Some(delay) => {
                self.schedule_input(self.context.now + delay, NodeInput::FilteredPacket(packet))
            }
            None => {}
        }
    }

    fn handle_packet(&mut self, now: Now, packet: Packet) {
        let Process {
            parts,
            effects,
            attached_clients,
            ..
        } = self.process;
        let is_attached = |client| {
            attached_clients
                .get(&client)
                .filter(|it| Endpoint::Client(it.0) == packet.source)
        };
        let result = match (packet.payload, packet.source) {
            (Payload::Peer(message), Endpoint::Node(index)) => {
                if matches!(&message, PeerMessage::Backfill { runs, .. } if !runs.is_empty()) {
                    self.context.coverage.increment(Counter::Backfilled);
                }
                parts.replica.handle_peer_message(
                    now,
                    self.context.get_replica_id(index),
                    message,
                    effects,
                )
            }
            // A relay can pass on an envelope of any client, so the replica alone must refuse a forged one.
            (Payload::ToReplica(ToReplica::Submit { view, submission }), _) => {
                let is_watched_copy = self.context.cluster.get_primary(view) != self.machine.id;
                let has_valid_mac = attached_clients
                    .get(&submission.envelope.get_client())
                    .is_some_and(|(_, key)| {
                        submission.macs.get(self.machine.id.to_index())
                            == Some(&submission.envelope.compute_mac(key))
                    });
                if is_watched_copy && !has_valid_mac {
                    return;
                }
                parts
                    .replica
                    .handle_submission(now, view, submission, effects)
            }
            (
                Payload::ToReplica(ToReplica::Certificate {
                    client,
                    certificate,
                }),
                _,
            ) if is_attached(client).is_some() => {
                parts
                    .replica
                    .handle_client_certificate(now, client, certificate, effects)
            }
            _ => Ok(()),
        };
        self.count_rejection(result);
    }

    fn count_rejection(&mut self, result: Result<(), Rejection>) {
        if let Err(rejection) = result {
            self.context.write_trace(format_args!(
                "node {}: rejected: {rejection:?}",
                self.machine.index
            ));
            self.context
                .coverage
                .increment(Counter::Rejected(rejection));
        }
    }

    /// Carries out what the replica has asked for, and releases the messages whose records are durable.
    fn apply_effects(&mut self) -> StepResult {
        loop {
            if !self.process.effects.ordered.is_empty() {
                let mut ordered = std::mem::take(&mut self.process.effects.ordered);
                ordered
                    .drain(..)
                    .try_for_each(|effect| self.apply_effect(effect))?;
                self.process.effects.ordered = ordered;
            }
            let released_position = match self.context.configuration.defect {
                Some(DriverDefect::ReleaseBeforeSync) => WritePosition(u64::MAX),
                _ => self.process.log_queue.synced_position,
            };
            match self.process.effects.gate.pop(released_position) {
                Some(Message::ToReplicas(recipient, message)) => {
                    self.release_to_replicas(recipient, message)?
                }
                Some(Message::ToClients(messages)) => self.release_to_clients(messages)?,
                None => break,
            }
        }
        self.start_sync()?;
        let queued_count = self
            .process
            .log_queue
            .records
            .len()
            .max(self.process.ledger_tasks.len());
        let is_congested = queued_count >= self.context.configuration.congestion_threshold;
        if is_congested && !self.process.effects.is_congested {
            self.context.coverage.increment(Counter::Congested);
        }
        self.process.effects.is_congested = is_congested;
        Ok(())
    }

    fn apply_effect(&mut self, effect: Effect) -> CheckResult {
        match effect {
            Effect::Append(record, urgency) => self.append_record(record, urgency),
            Effect::Ledger(task) => self.submit_ledger_task(task),
            Effect::Report(event) => self.report_event(&event),
            Effect::Announce(view) => {
                self.process.announced_view = Some(view);
                for client in Vec::from_iter(self.process.attached_clients.keys().copied()) {
                    self.send_outbound(Outbound::Client(client, ToClient::View(view)));
                }
                Ok(())
            }
        }
    }

    fn append_record(&mut self, record: Record, urgency: Urgency) -> CheckResult {
        self.context.write_trace(format_args!(
            "node {}: append {}",
            self.machine.index,
            super::trace::Brief(&record)
        ));
        match &record {
            Record::Batch(batch) => self.context.agreement.record_batch(batch),
            Record::Certificate(certificate) => self
                .context
                .agreement
                .record_certificate(certificate.body.0)?,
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
        self.process.log_queue.has_immediate_record |= urgency == Urgency::Immediate;
        self.arm_timer(TimerKind::DeferredWrite, DEFERRED_WRITE_DELAY);
        Ok(())
    }

    fn submit_ledger_task(&mut self, task: LedgerTask) -> CheckResult {
        match &task {
            LedgerTask::Finalize(run) => {
                run.batches
                    .iter()
                    .for_each(|batch| self.context.agreement.record_batch(batch));
                self.context
                    .agreement
                    .bind_history(run.proof.body.0.point, "is final")?;
                self.machine
                    .promises
                    .record_finality(run.get_last_sequence());
            }
            LedgerTask::Install { checkpoint, .. } => {
                self.machine.has_installed_checkpoint = true;
                self.context
                    .agreement
                    .record_checkpoint(&checkpoint.manifest)?;
                self.machine
                    .promises
                    .record_finality(checkpoint.manifest.point.sequence);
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

    fn start_sync(&mut self) -> StepResult {
        let Process {
            parts, log_queue, ..
        } = self.process;
        if log_queue.is_syncing || !std::mem::take(&mut log_queue.has_immediate_record) {
            return Ok(());
        }
        log_queue.written_position.0 += log_queue.records.len() as u64;
        log_queue
            .records
            .drain(..)
            .for_each(|record| parts.log.append(&record));
        log_queue.is_syncing = true;
        parts.log.write()?;
        let half_delay = self.context.configuration.sync_delay / 2;
        let delay = half_delay + generate_delay(&mut self.context.random, half_delay);
        self.schedule_input(self.context.now + delay, NodeInput::SyncFinished);
        Ok(())
    }

    fn finish_sync(&mut self) -> StepResult {
        let Process {
            parts, log_queue, ..
        } = self.process;
        let is_skipped = self.context.configuration.defect == Some(DriverDefect::SkipSync);
        log_queue.synced_position = if is_skipped {
            log_queue.written_position
        } else {
            parts.log.sync()?
        };
        (log_queue.is_syncing, log_queue.synced_at) = (false, self.context.now);
        let was_fenced = self.machine.promises.get_synced_state().is_fenced;
        self.machine.promises.record_sync(log_queue.synced_position);
        self.machine.is_wiped &= !was_fenced || self.machine.promises.get_synced_state().is_fenced;
        if parts.background.get_next_deadline().is_zero() {
            self.arm_timer(TimerKind::Ledger, self.context.configuration.ledger_delay);
        }
        Ok(())
    }

    fn run_ledger(&mut self, now: Now) -> StepResult {
        let Process {
            parts,
            ledger_tasks,
            ..
        } = self.process;
        while !parts.ledger.is_congested()
            && let Some(task) = ledger_tasks.pop_front()
        {
            parts.ledger.run_task(task, &mut NoEvents)?;
        }
        for output in parts.background.poll(now.monotonic)? {
            match output {
                Output::Send(peer, message) => self.send_outbound(Outbound::Peer(peer, message)),
                Output::CheckpointStored(manifest) => {
                    self.context.write_trace(format_args!(
                        "node {}: stored {:?}",
                        self.machine.index, manifest.point
                    ));
                    self.context.agreement.record_checkpoint(&manifest)?;
                    self.process.parts.replica.handle_checkpoint_stored(
                        now,
                        manifest,
                        &mut self.process.effects,
                    );
                }
                Output::Warning(text) => self
                    .context
                    .write_trace(format_args!("node {}: {text}", self.machine.index)),
            }
        }
        let is_idle = self.process.ledger_tasks.is_empty();
        let deadline = if is_idle {
            self.process.parts.background.get_next_deadline()
        } else {
            Duration::ZERO
        };
        self.arm_timer(
            TimerKind::Ledger,
            self.compute_delay(deadline).max(POLL_DURATION),
        );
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
        }
        is_signed && !self.machine.is_faulty(self.context)
    }

    fn release_to_replicas(
        &mut self,
        recipient: Recipient,
        mut message: PeerMessage,
    ) -> CheckResult {
        use PeerMessage::{Forward, LocalCommit, NewView, OrderRequest, Timeout, ViewChange, Vote};
        let own_id = self.machine.id;
        let is_signed = matches!(
            message,
            OrderRequest { .. }
                | Vote(_)
                | LocalCommit(_)
                | Timeout { .. }
                | ViewChange(_)
                | NewView(_)
        );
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
        if let Forward(submission) = &mut message {
            // The wire format drops the sender's verdict on the signature.
            *submission = codec::decode(&codec::encode(submission))
                .expect("a submission decodes from its encoding");
        }
        for peer in (0..self.context.configuration.replica_count as u16).map(ReplicaId) {
            if peer != own_id
                && (recipient == Recipient::Replica(peer)
                    || !matches!(recipient, Recipient::Replica(_)))
            {
                self.send_outbound(Outbound::Peer(peer, message.clone()));
            }
        }
        if recipient == Recipient::All || recipient == Recipient::Replica(own_id) {
            let now = self.read_clocks();
            let result = self.process.parts.replica.handle_peer_message(
                now,
                own_id,
                message,
                &mut self.process.effects,
            );
            self.count_rejection(result);
            self.request_poll();
        }
        Ok(())
    }

    fn release_to_clients(&mut self, messages: Vec<(ClientId, ToClient)>) -> CheckResult {
        for (client, message) in messages {
            if self.note_statement(!matches!(
                message,
                ToClient::View(_) | ToClient::RetryLater { .. }
            )) {
                self.machine
                    .promises
                    .check_client_message(&message, &self.context.agreement)?;
            }
            self.send_outbound(Outbound::Client(client, message));
        }
        Ok(())
    }

    fn send_outbound(&mut self, message: Outbound) {
        if self.machine.liar.is_none() {
            return self.transmit_message(Duration::ZERO, message);
        }
        let now = self.read_clocks();
        if let Some(liar) = &mut self.machine.liar {
            liar.filter_outbound(now, message);
        }
        self.transmit_lies();
    }

    fn transmit_lies(&mut self) {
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
                let (target, mac) = (Endpoint::Client(*index), message.compute_mac(key));
                self.context.send_packet(
                    Packet {
                        source,
                        target,
                        payload: Payload::ToClient(message, mac),
                    },
                    delay,
                );
            }
        }
    }
}

fn check_spin(spin_count: u32) -> CheckResult {
    require!(
        spin_count < SPIN_COUNT_MAX,
        NoCrash,
        "its deadline was in the past after {spin_count} polls in a row"
    );
    Ok(())
}
