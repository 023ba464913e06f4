//! Carries out what the state machine asks for.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use kestrel_protocol::environment::{
    Environment, Event, LedgerTask, Recipient, Suspicion, Urgency,
};
use kestrel_protocol::gate::{Gate, Gated};
use kestrel_protocol::ids::{ClientId, ReplicaId, View, WritePosition};
use kestrel_protocol::message::client::ToClient;
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::record::Record;

use super::peers::PeerLinks;
use crate::error::ServerError;
use crate::filter::{MessageFilter, Traffic};
use crate::shared::Shared;

/// How long a message may wait for a deferred record, in the hope that the next batch's sync covers it.
const DEFERRED_SYNC_DELAY: Duration = Duration::from_millis(1);

enum Outgoing {
    ToReplicas(Recipient, PeerMessage),
    /// Only with a filter. Otherwise the client threads hold these messages.
    ToClients(Vec<(ClientId, ToClient)>),
}

pub struct Effects<'a> {
    shared: &'a Shared,
    pub peers: PeerLinks<'a>,
    /// Messages that are ready for the state machine: its own, and those that the filter has passed.
    pub incoming: VecDeque<Traffic>,
    pub filter: Option<Box<dyn MessageFilter>>,
    filter_deadline: Option<Instant>,
    gate: Gate<Outgoing>,
    appended_position: WritePosition,
    /// The latest write whose sync has been requested.
    requested_position: WritePosition,
    /// The write of the latest vote.
    pub voted_position: WritePosition,
    /// Set while a message waits for a write whose sync has not been requested.
    sync_deadline: Option<Instant>,
}

impl<'a> Effects<'a> {
    pub fn new(shared: &'a Shared, filter: Option<Box<dyn MessageFilter>>) -> Self {
        Self {
            shared,
            peers: PeerLinks::new(shared),
            incoming: VecDeque::new(),
            filter,
            filter_deadline: None,
            gate: Gate::default(),
            appended_position: WritePosition(0),
            requested_position: WritePosition(0),
            voted_position: WritePosition(0),
            sync_deadline: None,
        }
    }

    pub fn get_awaited_position(&self) -> Option<WritePosition> {
        self.gate.get_first_position()
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.sync_deadline
            .into_iter()
            .chain(self.filter_deadline)
            .min()
    }

    /// Queues the messages whose writes have become durable, and runs the timers.
    pub fn release_messages(&mut self) {
        let synced = self.shared.log.get_synced_position();
        while let Some(outgoing) = self.gate.pop(synced) {
            match outgoing {
                Outgoing::ToReplicas(recipient, message) => self.dispatch(recipient, message),
                Outgoing::ToClients(messages) => {
                    messages.into_iter().for_each(|(client, message)| {
                        self.route(Traffic::ToClient(client, message))
                    });
                }
            }
        }
        if self
            .sync_deadline
            .is_some_and(|deadline| deadline <= Instant::now())
        {
            self.request_sync();
        }
        if let Some(filter) = &mut self.filter {
            let mut output = Vec::new();
            self.filter_deadline = filter.release_traffic(Instant::now(), &mut output);
            output.into_iter().for_each(|traffic| self.deliver(traffic));
        }
    }

    pub fn dispatch(&mut self, recipient: Recipient, message: PeerMessage) {
        let id = self.shared.id;
        let is_recipient = |peer: &ReplicaId| match recipient {
            Recipient::Replica(replica) => *peer == replica,
            Recipient::Others | Recipient::All => true,
        };
        for peer in self
            .shared
            .cluster
            .iter_replicas()
            .filter(is_recipient)
            .filter(|peer| *peer != id)
        {
            if self.filter.is_some() {
                self.route(Traffic::ToPeer(peer, message.clone()));
            } else {
                self.peers.queue(peer, &message);
            }
            // The backups start on a batch while the primary is still executing it.
            if matches!(message, PeerMessage::OrderRequest { .. }) {
                self.peers.flush(peer);
            }
        }
        if recipient != Recipient::Others && is_recipient(&id) {
            self.incoming.push_back(Traffic::FromPeer(id, message));
        }
    }

    /// Delivers `traffic` through the filter, if there is one.
    pub fn route(&mut self, traffic: Traffic) {
        let Some(filter) = &mut self.filter else {
            return self.deliver(traffic);
        };
        let mut output = Vec::new();
        filter.filter_traffic(Instant::now(), traffic, &mut output);
        output.into_iter().for_each(|traffic| self.deliver(traffic));
    }

    fn deliver(&mut self, traffic: Traffic) {
        match traffic {
            Traffic::FromPeer(..) | Traffic::FromClient(..) => self.incoming.push_back(traffic),
            Traffic::ToPeer(peer, message) => self.peers.queue(peer, &message),
            Traffic::ToClient(client, message) => {
                let messages = Gated::new(WritePosition(0), vec![(client, message)]);
                self.shared
                    .clients
                    .send_messages(messages, &self.shared.log);
            }
        }
    }

    fn request_sync(&mut self) {
        self.requested_position = self.appended_position;
        self.sync_deadline = None;
        self.shared.log.request_sync();
    }

    /// Makes sure that the write at `position` is synced soon, because a message waits for it.
    fn schedule_sync(&mut self, position: WritePosition) {
        if position > self.requested_position {
            self.sync_deadline
                .get_or_insert_with(|| Instant::now() + DEFERRED_SYNC_DELAY);
        }
    }
}

impl Environment for Effects<'_> {
    fn append_record(&mut self, record: Record, urgency: Urgency) {
        self.appended_position = self.appended_position.next();
        match &record {
            Record::Voted { .. } => self.voted_position = self.appended_position,
            Record::Batch(batch) => self.shared.metrics.record_batch(batch),
            _ => {}
        }
        self.shared.log.append(record);
        if urgency == Urgency::Immediate {
            self.request_sync();
        }
    }

    fn send_to_replicas(&mut self, recipient: Recipient, message: Gated<PeerMessage>) {
        self.schedule_sync(message.get_position());
        self.gate
            .push(message.map(|message| Outgoing::ToReplicas(recipient, message)));
        self.release_messages();
    }

    fn send_to_clients(&mut self, messages: Gated<Vec<(ClientId, ToClient)>>) {
        self.schedule_sync(messages.get_position());
        if self.filter.is_some() {
            self.gate.push(messages.map(Outgoing::ToClients));
        } else {
            self.shared
                .clients
                .send_messages(messages, &self.shared.log);
        }
    }

    fn announce_view(&mut self, view: View) {
        *self.shared.announced_view.lock() = Some(view);
        self.shared.clients.wake_all();
    }

    fn submit_ledger_task(&mut self, task: LedgerTask) {
        self.shared.ledger.send(task);
    }

    fn is_congested(&self) -> bool {
        self.shared.log.is_congested() || self.shared.ledger.is_congested()
    }

    fn report_event(&mut self, event: Event) {
        log_event(&event);
        self.shared.metrics.record_event(&event);
        if let Event::Diverged(sequence) = event {
            self.shared.stop(Err(ServerError::Diverged(sequence)));
        }
    }
}

/// Events that recur in normal operation, or whose rate a client controls, are logged at debug level.
pub fn log_event(event: &Event) {
    match event {
        Event::Suspected {
            reason: Suspicion::Rotation | Suspicion::Skipped | Suspicion::Joined,
            ..
        } => {
            tracing::debug!(?event);
        }
        Event::Suspected { .. } | Event::Fenced | Event::Diverged(_) => tracing::warn!(?event),
        Event::Started
        | Event::Activated(_)
        | Event::RolledBack { .. }
        | Event::CheckpointStable(_)
        | Event::StateTransferStarted(_)
        | Event::StateTransferFinished(_)
        | Event::Rejoined(_) => tracing::info!(?event),
        _ => tracing::debug!(?event),
    }
}
