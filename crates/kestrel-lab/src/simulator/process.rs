//! The volatile state of one replica process, which a crash discards.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_book::Book;
use kestrel_protocol::crypto::MacKey;
use kestrel_protocol::directory::ClientDirectory;
use kestrel_protocol::environment::{Environment, Event, LedgerTask, Recipient, Urgency};
use kestrel_protocol::gate::{Gate, Gated};
use kestrel_protocol::ids::{ClientId, View, WritePosition};
use kestrel_protocol::message::client::ToClient;
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::record::Record;
use kestrel_protocol::replica::Replica;
use kestrel_storage::{Background, Ledger, Log, RecoveryReport};

use super::context::Timer;
use super::node::NodeInput;

pub(super) enum Message {
    ToReplicas(Recipient, PeerMessage),
    ToClients(Vec<(ClientId, ToClient)>),
}

/// An effect that the checkers must see in the order of the calls.
pub(super) enum Effect {
    Append(Record, Urgency),
    Ledger(LedgerTask),
    Report(Event),
    Announce(View),
}

/// Collects what the replica does during one call.
#[derive(Default)]
pub(super) struct Effects {
    pub ordered: Vec<Effect>,
    pub gate: Gate<Message>,
    pub is_congested: bool,
}

impl Environment for Effects {
    fn append_record(&mut self, record: Record, urgency: Urgency) {
        self.ordered.push(Effect::Append(record, urgency));
    }

    fn send_to_replicas(&mut self, recipient: Recipient, message: Gated<PeerMessage>) {
        self.gate
            .push(message.map(|message| Message::ToReplicas(recipient, message)));
    }

    fn send_to_clients(&mut self, messages: Gated<Vec<(ClientId, ToClient)>>) {
        self.gate.push(messages.map(Message::ToClients));
    }

    fn announce_view(&mut self, view: View) {
        self.ordered.push(Effect::Announce(view));
    }

    fn submit_ledger_task(&mut self, task: LedgerTask) {
        self.ordered.push(Effect::Ledger(task));
    }

    fn is_congested(&self) -> bool {
        self.is_congested
    }

    fn report_event(&mut self, event: Event) {
        self.ordered.push(Effect::Report(event));
    }
}

/// The log thread's state.
#[derive(Default)]
pub(super) struct LogQueue {
    /// Records that wait for the next write.
    pub records: Vec<Record>,
    pub has_immediate_record: bool,
    pub is_syncing: bool,
    pub written_position: WritePosition,
    pub synced_position: WritePosition,
    pub synced_at: Duration,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum TimerKind {
    /// The end of a drain of input.
    Drain,
    /// The replica's own deadline.
    Deadline,
    DeferredWrite,
    Ledger,
}

pub(super) struct Process {
    pub parts: Parts,
    pub directory: ClientDirectory,
    pub effects: Effects,
    pub log_queue: LogQueue,
    pub ledger_tasks: VecDeque<LedgerTask>,
    /// The index and the MAC key of each attached client.
    pub attached_clients: BTreeMap<ClientId, (usize, MacKey)>,
    pub announced_view: Option<View>,
    pub timers: [Timer; 4],
    pub started_at: Duration,
    /// Consecutive polls after which the replica's deadline was not in the future.
    pub spin_count: u32,
    /// The input that has arrived during a pause.
    pub paused_input: Option<VecDeque<NodeInput>>,
}

impl Process {
    pub fn new(parts: Parts, directory: ClientDirectory, now: Duration) -> Self {
        Self {
            parts,
            directory,
            effects: Effects::default(),
            log_queue: LogQueue::default(),
            ledger_tasks: VecDeque::new(),
            attached_clients: BTreeMap::new(),
            announced_view: None,
            timers: Default::default(),
            started_at: now,
            spin_count: 0,
            paused_input: None,
        }
    }
}

pub(super) struct Parts {
    pub replica: Replica<Book>,
    pub log: Log,
    pub ledger: Ledger<Book>,
    pub background: Background,
    pub report: RecoveryReport,
}
