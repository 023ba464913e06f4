//! Passes the copies of envelopes from the client threads to the peers thread (rule O11).

use std::sync::Arc;

use kestrel_protocol::references::{CopyCache, EnvelopeCopy};
use parking_lot::Mutex;

use super::PeerLinks;

pub struct CopyInbox {
    pub(super) cache: Mutex<CopyCache>,
    links: Arc<PeerLinks>,
}

impl CopyInbox {
    pub fn new(links: Arc<PeerLinks>) -> Self {
        Self {
            cache: Mutex::default(),
            links,
        }
    }

    /// Empties `copies` into the cache, and wakes the peers thread if a proposal may be waiting for one.
    pub fn send_copies(&self, copies: &mut Vec<EnvelopeCopy>) {
        if !copies.is_empty() && self.cache.lock().insert_copies(copies.drain(..)) {
            self.links.mailbox.wake();
        }
    }
}
