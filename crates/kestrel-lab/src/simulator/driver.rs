//! Gives one replica process its input, as the server's threads do. `effects` carries out what follows from it.

use std::time::Duration;

use kestrel_node::admission::{Refusal, UnverifiedSubmissions};
use kestrel_node::executor::ExecutionTask;
use kestrel_node::node::Rejection;
use kestrel_protocol::envelope::Submission;
use kestrel_protocol::ids::{ClientId, Now, View};
use kestrel_protocol::message::client::{SubmitHints, ToClient, ToReplica};
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_storage::Output;

use super::check::{CheckResult, require};
use super::context::{Action, Context};
use super::coverage::Counter;
use super::network::{Endpoint, Packet, Payload, generate_delay};
use super::node::{Machine, NodeInput, Stop};
use super::process::{Process, TimerKind};
use crate::byzantine::{Inbound, Outbound};

/// Idle time after which the log marks its last sync.
const IDLE_MARK_DELAY: Duration = Duration::from_millis(100);
/// Time that a poll takes when the node asks for the next one at once.
const POLL_DURATION: Duration = Duration::from_micros(100);
/// A node whose deadline stays in the past for this many polls would keep a core busy.
const SPIN_COUNT_MAX: u32 = 1000;

pub(super) type StepResult = Result<(), Stop>;

pub(super) struct Driver<'a> {
    pub machine: &'a mut Machine,
    pub process: &'a mut Process,
    pub context: &'a mut Context,
}

impl Driver<'_> {
    pub fn read_clocks(&self) -> Now {
        let elapsed_us = (self.context.now - self.process.started_at).as_micros() as u64;
        Now {
            monotonic: Duration::from_micros(
                elapsed_us * u64::from(self.machine.clock_rate_percent) / 100,
            ),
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

    pub fn schedule_input(&mut self, time: Duration, input: NodeInput) {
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

    pub fn arm_timer(&mut self, kind: TimerKind, delay: Duration) {
        if let Some(time) = self.process.timers[kind as usize].arm(self.context.now + delay) {
            self.schedule_input(time, NodeInput::Timer(kind));
        }
    }

    pub fn handle_input(&mut self, input: NodeInput) -> StepResult {
        let now = self.read_clocks();
        self.process.node.set_time(now);
        match input {
            NodeInput::Timer(kind)
                if !self.process.timers[kind as usize].fire(self.context.now) =>
            {
                return Ok(());
            }
            NodeInput::Timer(TimerKind::Drain | TimerKind::Deadline) => return self.poll_node(now),
            NodeInput::Timer(TimerKind::Tasks) => self.finish_tasks(),
            NodeInput::Timer(TimerKind::Executor) => self.run_executor(),
            NodeInput::Timer(TimerKind::Ledger) => self.run_ledger(now)?,
            NodeInput::Start => self.arm_timer(TimerKind::Ledger, Duration::ZERO),
            NodeInput::Packet(packet) => self.filter_packet(now, packet),
            NodeInput::FilteredPacket(packet) => self.handle_packet(now, packet),
            NodeInput::PeerLink { peer, is_connected } => {
                self.process.node.handle_link_change(peer, is_connected)
            }
            NodeInput::ClientLink {
                client,
                index,
                is_connected,
            } => self.attach_client(client, index, is_connected),
            NodeInput::SyncFinished => self.finish_sync()?,
        }

        self.process.node.poll_urgent();
        self.start_tasks();
        self.arm_timer(TimerKind::Drain, self.context.configuration.poll_delay);
        self.apply_effects()
    }

    fn poll_node(&mut self, now: Now) -> StepResult {
        self.process.node.poll();
        self.start_tasks();
        self.apply_effects()?;

        let Process {
            node,
            log,
            log_queue,
            spin_count,
            ..
        } = self.process;
        if log_queue.running_sync.is_none()
            && self.context.now >= log_queue.synced_at + IDLE_MARK_DELAY
        {
            log.mark_synced()?;
        }
        let deadline = node.get_next_deadline();
        *spin_count = if deadline <= now.monotonic {
            *spin_count + 1
        } else {
            0
        };
        check_spin(*spin_count)?;

        let delay = if deadline <= now.monotonic {
            POLL_DURATION
        } else {
            self.compute_delay(deadline)
        };
        self.arm_timer(TimerKind::Deadline, delay);
        Ok(())
    }

    fn attach_client(&mut self, client: ClientId, index: usize, is_connected: bool) {
        let Some(entry) = self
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
            .insert(client, (index, entry.mac_key));
        if let Some(view) = self.process.admission.get_view() {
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
        let result = match (packet.payload, packet.source) {
            (
                Payload::Peer(PeerMessage::Configuration(_) | PeerMessage::ConfigurationVote(_)),
                _,
            ) if self.machine.ignores_configurations(self.context) => Ok(()),
            (Payload::Peer(message), Endpoint::Node(index)) => {
                if matches!(&message, PeerMessage::Backfill { runs, .. } if !runs.is_empty()) {
                    self.context.coverage.increment(Counter::Backfilled);
                }
                self.process.node.handle_peer_message(
                    self.context.get_replica_id(index),
                    message,
                    now.monotonic,
                )
            }
            // A relay can pass on an envelope of any client, so the source of the packet is not checked.
            (
                Payload::ToReplica(ToReplica::Submit {
                    view,
                    submission,
                    hints,
                }),
                _,
            ) => self.admit_submission(now, view, submission, hints),
            _ => Ok(()),
        };

        self.record_result(result);
    }

    pub(super) fn record_result(&mut self, result: Result<(), Rejection>) {
        if let Err(rejection) = result {
            self.context.write_trace(format_args!(
                "node {}: rejected: {rejection}",
                self.machine.index
            ));
            self.context
                .coverage
                .increment(Counter::Rejected(rejection.into()));
        }
    }

    fn admit_submission(
        &mut self,
        now: Now,
        view: View,
        submission: Submission,
        hints: SubmitHints,
    ) -> Result<(), Rejection> {
        let client = submission.envelope.get_client();
        let mut unverified = UnverifiedSubmissions::default();
        let result = self.process.admission.admit_submission(
            view,
            submission,
            hints,
            now.monotonic,
            &mut unverified,
        );
        if let Err(Refusal { rejection, answer }) = result {
            if let Some(answer) = answer {
                self.send_outbound(Outbound::Client(client, *answer));
            }
            return Err(rejection);
        }

        match unverified
            .verify(&self.context.cluster, || now.monotonic)
            .admitted
            .pop()
        {
            Some(admitted) => self.submit_envelope(admitted),
            None => {
                self.process
                    .admission
                    .penalize_client(client, now.monotonic);
                Err(Rejection::InvalidSignature)
            }
        }
    }

    /// Finishes one task, and begins the next.
    fn run_executor(&mut self) {
        let Process {
            node,
            executor,
            execution_tasks,
            ..
        } = self.process;
        if let Some(result) = execution_tasks
            .pop_front()
            .and_then(|task| executor.run_task(task))
        {
            node.handle_executed(result);
        }
        if !execution_tasks.is_empty() {
            self.start_executor();
        }
    }

    pub fn start_executor(&mut self) {
        let configuration = &self.context.configuration;
        let batch_bytes = match self.process.execution_tasks.front() {
            Some(ExecutionTask::ExecuteBatch { batch, .. }) => batch.get_size(),
            _ => 0,
        };
        let delay = generate_delay(&mut self.context.random, configuration.execution_delay)
            + configuration.execution_delay_per_kib * batch_bytes as u32 / 1024;
        self.arm_timer(TimerKind::Executor, delay);
    }

    fn run_ledger(&mut self, now: Now) -> StepResult {
        let Process {
            node,
            ledger,
            ledger_tasks,
            finished_ledger_bytes,
            streams,
            ..
        } = self.process;
        while !ledger.is_congested()
            && let Some(task) = ledger_tasks.pop_front()
        {
            *finished_ledger_bytes += task.get_size() as u64;
            ledger.run_task(task, streams)?;
        }
        node.handle_ledger_progress(*finished_ledger_bytes);

        for output in self.process.background.poll(now.monotonic)? {
            match output {
                Output::Send(peer, message) => self.process.node.send_ledger_message(peer, message),
                Output::CheckpointStored(manifest) => {
                    self.context.write_trace(format_args!(
                        "node {}: stored {:?}",
                        self.machine.index, manifest.point
                    ));
                    self.context.agreement.record_checkpoint(&manifest)?;
                    self.process.node.handle_checkpoint_stored(manifest);
                }
                Output::Warning(text) => self
                    .context
                    .write_trace(format_args!("node {}: {text}", self.machine.index)),
            }
        }

        let is_idle = self.process.ledger_tasks.is_empty();
        let deadline = if is_idle {
            self.process.background.get_next_deadline()
        } else {
            Duration::ZERO
        };
        self.arm_timer(
            TimerKind::Ledger,
            self.compute_delay(deadline).max(POLL_DURATION),
        );
        Ok(())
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
