//! A queue into a thread that waits for nothing else.

use std::collections::VecDeque;
use std::time::Instant;

use parking_lot::{Condvar, Mutex};

struct State<T> {
    items: VecDeque<T>,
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
                is_closed: false,
            }),
            condition: Condvar::new(),
        }
    }
}

impl<T> WorkQueue<T> {
    pub fn push(&self, item: T) {
        self.state.lock().items.push_back(item);
    }

    pub fn notify(&self) {
        self.condition.notify_one();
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
        let is_idle = |state: &mut State<T>| state.items.is_empty() && !state.is_closed;
        match deadline {
            Some(deadline) => {
                _ = self
                    .condition
                    .wait_while_until(&mut state, is_idle, deadline)
            }
            None => self.condition.wait_while(&mut state, is_idle),
        }
        if state.is_closed {
            None
        } else {
            state.items.pop_front()
        }
    }
}
