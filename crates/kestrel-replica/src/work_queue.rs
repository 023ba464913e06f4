//! A queue into a thread that waits for nothing else.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

/// How long the receiver polls for an item that has been announced.
const SPIN_DURATION_MAX: Duration = Duration::from_micros(100);

struct State<T> {
    items: VecDeque<T>,
    is_announced: bool,
    is_closed: bool,
}

/// The sender bounds what it queues. It can push while it holds a lock, and notify after it has released that.
pub struct WorkQueue<T> {
    state: Mutex<State<T>>,
    condition: Condvar,
}

impl<T> Default for WorkQueue<T> {
    fn default() -> Self {
        Self {
            state: Mutex::new(State {
                items: VecDeque::new(),
                is_announced: false,
                is_closed: false,
            }),
            condition: Condvar::new(),
        }
    }
}

impl<T> WorkQueue<T> {
    pub fn push(&self, item: impl Into<T>) {
        let item = item.into();
        let mut state = self.state.lock();
        state.items.push_back(item);
        state.is_announced = false;
    }

    pub fn notify(&self) {
        self.condition.notify_one();
    }

    /// Wakes the receiver for an item that is likely to follow, so that the wake-up overlaps the sender's work on it.
    pub fn announce_item(&self) {
        self.state.lock().is_announced = true;
        self.notify();
    }

    pub fn is_empty(&self) -> bool {
        self.state.lock().items.is_empty()
    }

    pub fn take_all(&self) -> VecDeque<T> {
        std::mem::take(&mut self.state.lock().items)
    }

    /// Ends the current wait and all later ones.
    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.condition.notify_all();
    }

    /// Returns the next item, or `None` at `deadline` or once the queue is closed.
    pub fn wait_for_item(&self, deadline: Option<Instant>) -> Option<T> {
        let mut state = self.state.lock();
        while state.items.is_empty() && !state.is_closed {
            if std::mem::take(&mut state.is_announced) {
                MutexGuard::unlocked(&mut state, || self.poll_for_item());
            } else if let Some(deadline) = deadline {
                if self.condition.wait_until(&mut state, deadline).timed_out() {
                    break;
                }
            } else {
                self.condition.wait(&mut state);
            }
        }

        if state.is_closed {
            None
        } else {
            state.items.pop_front()
        }
    }

    fn poll_for_item(&self) {
        let started_at = Instant::now();
        while self.is_empty() && started_at.elapsed() < SPIN_DURATION_MAX {
            std::hint::spin_loop();
        }
    }
}
