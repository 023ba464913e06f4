//! Holds each message until the write that it promises is durable.

use std::collections::VecDeque;

use crate::ids::WritePosition;

/// A value that only a [`Gate`] can unwrap.
#[derive(Clone, Debug)]
pub struct Gated<T> {
    position: WritePosition,
    value: T,
}

impl<T> Gated<T> {
    /// Wraps `value`, which may leave once the first `position` records are durable.
    pub fn new(position: WritePosition, value: T) -> Self {
        Self { position, value }
    }

    pub fn get_position(&self) -> WritePosition {
        self.position
    }

    /// Transforms the value while it is held, for example to encode it.
    pub fn map<U>(self, transform: impl FnOnce(T) -> U) -> Gated<U> {
        Gated {
            position: self.position,
            value: transform(self.value),
        }
    }
}

/// Releases values in order of write position and, for one position, of insertion.
#[derive(Debug)]
pub struct Gate<T> {
    entries: VecDeque<Gated<T>>,
}

impl<T> Default for Gate<T> {
    fn default() -> Self {
        Self {
            entries: VecDeque::new(),
        }
    }
}

impl<T> Gate<T> {
    pub fn push(&mut self, gated: Gated<T>) {
        let index = self
            .entries
            .partition_point(|entry| entry.position <= gated.position);
        self.entries.insert(index, gated);
    }

    /// Returns the next value whose write is covered by `synced`, the number of durable records.
    pub fn pop(&mut self, synced: WritePosition) -> Option<T> {
        self.entries
            .pop_front_if(|entry| entry.position <= synced)
            .map(|entry| entry.value)
    }

    /// Returns the write position that the next value waits for.
    pub fn get_first_position(&self) -> Option<WritePosition> {
        self.entries.front().map(|entry| entry.position)
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }
}
