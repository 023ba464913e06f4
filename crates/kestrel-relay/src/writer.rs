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

/// The queue length that wakes the second thread. The event loop writes fewer links in less time than a wake-up takes.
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

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use kestrel_protocol::crypto::{Digest, SecretKey, Signer};
    use kestrel_transport::{BlockingLink, Identity, Listener, Target};
    use mio::{Events, Poll, Token};

    use super::*;

    const CLUSTER_ID: Digest = Digest([7; 32]);

    /// Returns the accepted and the dialed end of a loopback link.
    fn create_link(deadline: Instant) -> (Arc<ClientLink>, BlockingLink) {
        let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(4));
        let key = Arc::new(SecretKey::from_seed(&[1; 32]));
        let target = Target::Replica {
            key: key.get_public_key(),
        };
        let identity = Identity::Replica {
            key,
            replica_keys: Default::default(),
        };
        let address = "127.0.0.1:0".parse().unwrap();
        let mut listener =
            Listener::bind(address, identity, CLUSTER_ID, poll.registry(), Token(0)).unwrap();
        let address = listener.get_address().unwrap();
        let dialer = thread::spawn(move || {
            BlockingLink::connect(address.into(), target, CLUSTER_ID, deadline)
        });

        let mut links = Vec::new();
        while links.is_empty() {
            assert!(Instant::now() < deadline, "the handshake has timed out");
            poll.poll(&mut events, Some(Duration::from_millis(10)))
                .unwrap();
            for event in &events {
                listener.handle_event(poll.registry(), event, Instant::now(), &mut links);
            }
        }
        (
            ClientLink::new(links.remove(0)),
            dialer.join().unwrap().unwrap(),
        )
    }

    /// The test never calls `write_links`, so only the second thread can deliver a frame.
    #[test]
    fn second_thread_is_woken_for_each_large_group_of_links() {
        let deadline = Instant::now() + Duration::from_secs(60);
        let writer = ClientWriter::start().unwrap();
        let mut links =
            Vec::from_iter((0..2 * SHARED_LINK_COUNT_MIN).map(|_| create_link(deadline)));

        for round in 0..3 {
            // The thread waits for the first link's lock, so it cannot empty the queue and park during the group.
            let mut guards = Vec::from_iter(links.iter().map(|(link, _)| link.lock()));
            for (index, guard) in guards.iter_mut().enumerate() {
                guard.queue_frame(&[round, index as u8]).unwrap();
                assert!(writer.queue_link(&links[index].0));
            }
            assert!(!writer.queue_link(&links[1].0));
            drop(guards);

            for (index, (_, client)) in links.iter_mut().enumerate() {
                assert_eq!(
                    client.receive_frame(deadline).unwrap(),
                    [round, index as u8]
                );
            }
            assert!(writer.is_empty());
        }
    }
}
