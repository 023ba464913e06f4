//! Collects the effects of a node, and merges messages into few packets.

use std::collections::VecDeque;
use std::time::Duration;

use super::consensus::SigningTask;
use super::mempool::{MempoolTask, Task};
use crate::effect::{ClientMessages, Effect, Event, LedgerTask, Recipient};
use kestrel_protocol::identity::Identity;
use kestrel_protocol::ids::{ClientId, Now, ReplicaId};
use kestrel_protocol::message::client::ToClient;
use kestrel_protocol::message::peer::PeerMessage;

/// The replicas that a message is for.
#[derive(Clone, Copy, Debug)]
pub(super) enum Target {
    /// One replica, which may be the sender.
    One(ReplicaId),
    Others,
    All,
    /// Every replica, but only `prompt` and the sender at once. The others get the message together with the next
    /// one for them, or at [`Outbox::deferral_end`].
    AllDeferred {
        prompt: Option<ReplicaId>,
    },
}

pub(super) struct Outbox {
    identity: Identity,
    /// The time of the call that is being handled.
    pub now: Now,
    pub effects: Vec<Effect>,
    pub mempool_tasks: Vec<MempoolTask>,
    pub signing_tasks: Vec<SigningTask>,
    /// The node's messages to itself.
    pub loopback: VecDeque<PeerMessage>,
    /// Until when a deferred message may wait.
    pub deferral_end: Duration,
    deferred: Vec<(ReplicaId, PeerMessage)>,
    /// The total size of the submitted ledger tasks, and of those that have finished.
    submitted_ledger_bytes: u64,
    finished_ledger_bytes: u64,
}

impl Outbox {
    pub fn new(identity: Identity) -> Self {
        Self {
            identity,
            now: Now::default(),
            effects: Vec::new(),
            mempool_tasks: Vec::new(),
            signing_tasks: Vec::new(),
            loopback: VecDeque::new(),
            deferral_end: Duration::ZERO,
            deferred: Vec::new(),
            submitted_ledger_bytes: 0,
            finished_ledger_bytes: 0,
        }
    }

    /// Sends a message that promises nothing about this replica's disk, or whose write is durable.
    pub fn send(&mut self, target: Target, message: PeerMessage) {
        let own_id = self.identity.id;
        match target {
            Target::One(id) if id == own_id => self.loopback.push_back(message),
            Target::One(id) => self.send_to_peers(Recipient::Replica(id), message),
            Target::Others => self.send_to_peers(Recipient::Others, message),
            Target::All => {
                self.loopback.push_back(message.clone());
                self.send_to_peers(Recipient::Others, message);
            }
            Target::AllDeferred { prompt } => {
                let waiting_peers = self
                    .identity
                    .iter_peers()
                    .filter(|peer| Some(*peer) != prompt);
                self.deferred
                    .extend(waiting_peers.map(|peer| (peer, message.clone())));

                if let Some(prompt) = prompt.filter(|prompt| *prompt != own_id) {
                    self.send_to_peers(Recipient::Replica(prompt), message.clone());
                }
                self.loopback.push_back(message);
            }
        }
    }

    fn send_to_peers(&mut self, recipient: Recipient, message: PeerMessage) {
        self.release_deferred(recipient);
        self.effects
            .push(Effect::SendToPeers { recipient, message });
    }

    fn release_deferred(&mut self, recipient: Recipient) {
        let own_id = self.identity.id;
        let released = self
            .deferred
            .extract_if(.., |(peer, _)| recipient.includes(own_id, *peer));
        self.effects
            .extend(released.map(|(peer, message)| Effect::SendToPeers {
                recipient: Recipient::Replica(peer),
                message,
            }));
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        (!self.deferred.is_empty()).then_some(self.deferral_end)
    }

    pub fn release_due_messages(&mut self) {
        if self
            .get_deadline()
            .is_some_and(|deadline| deadline <= self.now.monotonic)
        {
            self.release_deferred(Recipient::Others);
        }
    }

    pub fn send_to_client(&mut self, client: ClientId, message: ToClient) {
        let messages = ClientMessages {
            messages: vec![(client, message)],
            ..ClientMessages::default()
        };
        self.effects.push(Effect::SendToClients(messages));
    }

    pub fn submit_mempool_task(&mut self, task: Task) {
        self.mempool_tasks.push(MempoolTask(task));
    }

    pub fn report_event(&mut self, event: Event) {
        self.effects.push(Effect::Report(event));
    }

    pub fn submit_ledger_task(&mut self, task: LedgerTask) {
        self.submitted_ledger_bytes += task.get_size() as u64;
        self.effects.push(Effect::SubmitLedgerTask(task));
    }

    /// Returns whether `finished_bytes` is an increase.
    pub fn note_ledger_progress(&mut self, finished_bytes: u64) -> bool {
        std::mem::replace(&mut self.finished_ledger_bytes, finished_bytes) < finished_bytes
    }

    pub fn get_ledger_bytes(&self) -> usize {
        (self.submitted_ledger_bytes - self.finished_ledger_bytes) as usize
    }
}
