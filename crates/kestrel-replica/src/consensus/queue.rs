//! The input of the consensus thread from the other threads.

use std::io;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use kestrel_protocol::checkpoint::Manifest;
use kestrel_protocol::envelope::Submission;
use kestrel_protocol::ids::{ClientId, ReplicaId, View, WritePosition};
use kestrel_protocol::message::consensus::Certificate;
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_transport::Link;
use mio::Poll;

use crate::mailbox::Mailbox;

/// Client inputs that may wait for the consensus thread, at most 160 MiB. Further ones are refused.
const CLIENT_INPUT_COUNT_MAX: usize = 4096;

pub enum Input {
    /// A new link, which replaces any earlier one to that peer.
    Link(ReplicaId, Box<Link>),
    Submission(View, Submission),
    Certificate(ClientId, Certificate),
    SendToPeer(ReplicaId, PeerMessage),
    CheckpointStored(Manifest),
}

pub struct ConsensusQueue {
    pub mailbox: Mailbox<Input>,
    client_input_count: AtomicUsize,
    /// The lowest write position whose sync the thread waits for.
    awaited_position: AtomicU64,
}

impl ConsensusQueue {
    pub fn new(poll: &Poll) -> io::Result<Self> {
        Ok(Self {
            mailbox: Mailbox::new(poll)?,
            client_input_count: 0.into(),
            awaited_position: u64::MAX.into(),
        })
    }

    pub fn send_link(&self, peer: ReplicaId, link: Link) {
        self.mailbox.send(Input::Link(peer, Box::new(link)));
    }

    pub fn has_room_for_clients(&self) -> bool {
        self.client_input_count.load(Ordering::Relaxed) < CLIENT_INPUT_COUNT_MAX
    }

    pub fn send_client_inputs(&self, inputs: impl ExactSizeIterator<Item = Input>) {
        self.client_input_count
            .fetch_add(inputs.len(), Ordering::Relaxed);
        self.mailbox.send_all(inputs);
    }

    /// Wakes the thread if it waits for a write that `synced` covers.
    pub fn handle_synced(&self, synced: WritePosition) {
        if self.awaited_position.load(Ordering::SeqCst) <= synced.0 {
            self.mailbox.wake();
        }
    }

    /// The caller then checks the synced position once more, since the sync may have finished before this call.
    pub(super) fn await_position(&self, position: Option<WritePosition>) {
        self.awaited_position.store(
            position.map_or(u64::MAX, |position| position.0),
            Ordering::SeqCst,
        );
    }

    pub(super) fn take_inputs(&self) -> Vec<Input> {
        let inputs = self.mailbox.take_all();
        let is_from_client =
            |input: &&Input| matches!(input, Input::Submission(..) | Input::Certificate(..));
        self.client_input_count.fetch_sub(
            inputs.iter().filter(is_from_client).count(),
            Ordering::Relaxed,
        );
        inputs
    }
}
