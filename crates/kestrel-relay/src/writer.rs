//! The queue of client links with unwritten frames, and the thread that helps to write them.
//!
//! A batch completes for dozens of clients at once, and each takes a system call. Both threads work on this queue, and
//! the event loop reads requests between its turns (journal/relay-threads.md).

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::thread::{self, Thread};

use kestrel_transport::Link;
use parking_lot::{Mutex, MutexGuard};

/// Fewer links are written before the second thread has woken up.
const SHARED_LINK_COUNT_MIN: usize = 16;

/// A client link that either thread can write.
pub struct ClientLink {
    link: Mutex<Link>,
    /// The link is in the queue, so that the links bound its length.
    is_queued: AtomicBool,
}

impl ClientLink {
    pub fn new(link: Link) -> Arc<Self> {
        Arc::new(Self {
            link: Mutex::new(link),
            is_queued: AtomicBool::new(false),
        })
    }

    pub fn lock(&self) -> MutexGuard<'_, Link> {
        self.link.lock()
    }
}

#[derive(Default)]
struct WriteQueue {
    links: Mutex<VecDeque<Arc<ClientLink>>>,
    /// A write has found its socket full.
    has_backlog: AtomicBool,
}

impl WriteQueue {
    fn write_links(&self, link_count_max: usize) {
        let links = std::iter::from_fn(|| self.links.lock().pop_front());
        for client_link in links.take(link_count_max) {
            // The lock orders this store before the check that follows any later frame.
            client_link.is_queued.store(false, Ordering::Relaxed);
            let mut link = client_link.lock();
            // A failed socket also fails the event loop's next read, which closes the link.
            _ = link.flush();
            if link.get_unsent_bytes() > 0 {
                self.has_backlog.store(true, Ordering::Relaxed);
            }
        }
    }
}

pub struct ClientWriter {
    queue: Arc<WriteQueue>,
    thread: Thread,
}

impl ClientWriter {
    pub fn start() -> io::Result<Self> {
        let queue = Arc::<WriteQueue>::default();
        let weak_queue: Weak<_> = Arc::downgrade(&queue);
        let handle = thread::Builder::new()
            .name("writer".into())
            .spawn(move || {
                while let Some(queue) = weak_queue.upgrade() {
                    queue.write_links(usize::MAX);
                    drop(queue);
                    thread::park();
                }
            })?;
        Ok(Self {
            queue,
            thread: handle.thread().clone(),
        })
    }

    /// Returns whether `link` was not in the queue yet.
    pub fn queue_link(&self, link: &Arc<ClientLink>) -> bool {
        if link.is_queued.swap(true, Ordering::Relaxed) {
            return false;
        }
        let mut links = self.queue.links.lock();
        links.push_back(Arc::clone(link));
        let link_count = links.len();
        drop(links);
        if link_count == SHARED_LINK_COUNT_MIN {
            self.thread.unpark();
        }
        true
    }

    pub fn is_empty(&self) -> bool {
        self.queue.links.lock().is_empty()
    }

    /// Writes up to `link_count_max` links, and returns whether either thread has found a full socket since the last call.
    pub fn write_links(&self, link_count_max: usize) -> bool {
        self.queue.write_links(link_count_max);
        self.queue.has_backlog.swap(false, Ordering::Relaxed)
    }
}

impl Drop for ClientWriter {
    fn drop(&mut self) {
        self.queue = Arc::default();
        self.thread.unpark();
    }
}
