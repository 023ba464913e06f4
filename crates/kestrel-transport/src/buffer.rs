//! A byte queue whose spare capacity stays initialized, so that reads and ciphers can write into it directly.

/// An empty buffer above this size returns its memory. Only catch-up and backlogs grow one that far.
pub(crate) const RETAINED_BYTES_MAX: usize = 2 << 20;

#[derive(Default)]
pub(crate) struct Buffer {
    bytes: Vec<u8>,
    start: usize,
    end: usize,
}

impl Buffer {
    pub fn get_data(&self) -> &[u8] {
        &self.bytes[self.start..self.end]
    }

    pub fn len(&self) -> usize {
        self.end - self.start
    }

    pub fn is_empty(&self) -> bool {
        self.start == self.end
    }

    /// Removes the first `length` bytes and returns them.
    pub fn consume(&mut self, length: usize) -> &[u8] {
        self.start += length;
        &self.bytes[self.start - length..self.start]
    }

    /// Returns at least `length` bytes of spare capacity after the data. [`Self::commit`] appends what was written there.
    pub fn reserve(&mut self, length: usize) -> &mut [u8] {
        if self.is_empty() {
            (self.start, self.end) = (0, 0);
        }
        if self.bytes.len() - self.end < length {
            // Data moves only once as much has been consumed, so each byte is copied a constant number of times.
            if self.start >= self.len() {
                self.bytes.copy_within(self.start..self.end, 0);
                (self.start, self.end) = (0, self.len());
            }
            self.bytes
                .resize(self.bytes.len().max(self.end + length), 0);
        }
        &mut self.bytes[self.end..]
    }

    pub fn commit(&mut self, length: usize) {
        self.end += length;
    }

    pub fn append(&mut self, data: &[u8]) {
        self.reserve(data.len())[..data.len()].copy_from_slice(data);
        self.commit(data.len());
    }

    pub fn release_if_oversized(&mut self) {
        if self.is_empty() && self.bytes.len() > RETAINED_BYTES_MAX {
            *self = Self::default();
        }
    }
}
