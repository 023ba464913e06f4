//! Which client thread serves which links and clients.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};

use kestrel_protocol::ids::ClientId;
use parking_lot::RwLock;

pub struct Assignment {
    /// Indexed by thread.
    link_counts: Vec<AtomicUsize>,
    /// For each attached client, one bit per thread that it is attached to.
    thread_masks: RwLock<BTreeMap<ClientId, u32>>,
}

impl Assignment {
    pub fn new(thread_count: usize) -> Self {
        Self {
            link_counts: (0..thread_count).map(|_| 0.into()).collect(),
            thread_masks: RwLock::default(),
        }
    }

    /// Assigns a new link to the thread with the fewest links, and returns the index of that thread.
    pub fn add_link(&self) -> usize {
        let thread_index =
            (0..self.link_counts.len()).min_by_key(|index| self.get_link_count(*index));
        let thread_index = thread_index.expect("there is at least one client thread");
        self.link_counts[thread_index].fetch_add(1, Ordering::SeqCst);
        thread_index
    }

    pub fn remove_link(&self, thread_index: usize) {
        self.link_counts[thread_index].fetch_sub(1, Ordering::SeqCst);
    }

    pub fn get_link_count(&self, thread_index: usize) -> usize {
        self.link_counts[thread_index].load(Ordering::SeqCst)
    }

    pub fn set_attached(&self, client: ClientId, thread_index: usize, is_attached: bool) {
        let mut masks = self.thread_masks.write();
        let mask = masks.entry(client).or_default();
        *mask = *mask & !(1 << thread_index) | u32::from(is_attached) << thread_index;
        if *mask == 0 {
            masks.remove(&client);
        }
    }

    pub fn get_client_count(&self) -> usize {
        self.thread_masks.read().len()
    }

    /// Returns one bit per thread that any of `clients` is attached to.
    pub fn compute_thread_mask(&self, clients: impl IntoIterator<Item = ClientId>) -> u32 {
        let masks = self.thread_masks.read();
        clients
            .into_iter()
            .filter_map(|client| masks.get(&client))
            .fold(0, |union, mask| union | mask)
    }
}
