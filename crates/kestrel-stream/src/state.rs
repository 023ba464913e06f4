//! The state that the recorder, the service thread and the backfill share.

use std::sync::atomic::AtomicBool;

use kestrel_protocol::state_machine::Audience;
use kestrel_protocol::stream::PAGE_BYTES;
use parking_lot::{Condvar, Mutex};

use crate::history::History;
use crate::inbox::Inbox;
use crate::subscriptions::Subscriptions;

pub(crate) struct State {
    pub history: History,
    pub subscriptions: Subscriptions,
    /// The service thread will send the public feeds without a wake-up.
    pub is_public_flush_scheduled: bool,
}

impl State {
    /// Sends the short private feeds first, so that a sweep's makers do not wait for its taker's pages or its trades.
    pub fn flush_private_feeds(&mut self) {
        self.subscriptions
            .flush_feeds(&self.history, |audience, unsent_bytes| {
                matches!(audience, Audience::Client(_)) && unsent_bytes < PAGE_BYTES
            });
        self.subscriptions.send_messages();
        self.flush_long_feeds(PAGE_BYTES);
    }

    /// Queues the events of the feeds that have at least `unsent_bytes_min`.
    pub fn flush_long_feeds(&mut self, unsent_bytes_min: usize) {
        let is_due = |_, unsent_bytes| unsent_bytes >= unsent_bytes_min;
        self.subscriptions.flush_feeds(&self.history, is_due);
    }
}

#[derive(Default)]
pub(crate) enum Phase {
    /// No batch has been recorded, so the files have not been opened.
    #[default]
    Starting,
    Running(Box<State>),
    Stopped,
}

impl Phase {
    pub fn get_state(&mut self) -> Option<&mut State> {
        match self {
            Self::Running(state) => Some(state),
            Self::Starting | Self::Stopped => None,
        }
    }
}

#[derive(Default)]
pub(crate) struct Shared {
    /// The recorder takes it for each batch, so other threads hold it for one block at most.
    pub phase: Mutex<Phase>,
    /// Notified when the phase changes, a file job ends or a gap appears.
    pub history_changed: Condvar,
    pub inbox: Inbox,
    /// Every gap that enough peers can fill has been filled durably.
    pub is_backfilled: AtomicBool,
}
