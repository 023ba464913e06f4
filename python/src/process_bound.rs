//! Values that the child of a fork must not drop.

use std::ops::Deref;

/// Leaks its value in any process but the one that has created it. A thread of the parent may have held a lock at the
/// fork, which the value's destructor would wait for in the child for ever.
pub struct ProcessBound<T> {
    /// It is `None` only during the drop.
    value: Option<T>,
    process_id: u32,
}

impl<T> From<T> for ProcessBound<T> {
    fn from(value: T) -> Self {
        Self {
            value: Some(value),
            process_id: std::process::id(),
        }
    }
}

impl<T> Deref for ProcessBound<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.value.as_ref().expect("it has not been dropped")
    }
}

impl<T> Drop for ProcessBound<T> {
    fn drop(&mut self) {
        if std::process::id() != self.process_id {
            std::mem::forget(self.value.take());
        }
    }
}
