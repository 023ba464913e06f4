//! A client's latest closed sessions, so that closing one does not invalidate the `Open` of another.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use kestrel_protocol::ids::Epoch;
use kestrel_protocol::session_key::SessionKey;

/// Closings that are kept per client. An opening starts again if more of them happen within its round trip.
pub const RECENT_CLOSINGS_MAX: usize = 256;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Closing {
    pub key: SessionKey,
    pub epoch: Epoch,
    /// The highest epoch of the client's sessions that were closed before.
    pub earlier_epoch: Epoch,
}

/// Oldest first. It is empty before rules version 4.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct RecentClosings(VecDeque<Closing>);

impl RecentClosings {
    /// Returns the entry that has made room for `closing`.
    pub fn push_closing(&mut self, closing: Closing) -> Option<Closing> {
        let is_full = self.0.len() >= RECENT_CLOSINGS_MAX;
        let evicted = self.0.pop_front_if(|_| is_full);
        self.0.push_back(closing);
        evicted
    }

    /// Reverts the [`Self::push_closing`] that has returned `evicted`.
    pub fn pop_closing(&mut self, evicted: Option<Closing>) {
        self.0.pop_back();
        if let Some(closing) = evicted {
            self.0.push_front(closing);
        }
    }

    fn iter_epochs(&self, key: SessionKey) -> impl Iterator<Item = Epoch> {
        let closings = self.0.iter().filter(move |closing| closing.key == key);
        closings.map(|closing| closing.epoch)
    }

    /// Returns an epoch that no closed session with `key` has exceeded, unless the list is empty.
    pub fn get_epoch_bound(&self, key: SessionKey) -> Option<Epoch> {
        Some((self.iter_epochs(key)).fold(self.0.front()?.earlier_epoch, Epoch::max))
    }

    pub fn contains_session(&self, key: SessionKey, epoch: Epoch) -> bool {
        self.iter_epochs(key).any(|closed| closed == epoch)
    }
}
