//! The event sink of the final engine.

use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::thread::JoinHandle;

use kestrel_protocol::codec;
use kestrel_protocol::ids::{Sequence, Timestamp};
use kestrel_protocol::state_machine::{Audience, EventSink};
use serde::{Deserialize, Serialize};

use crate::inbox::{Inbox, WAKEUP_BYTES};

/// One call of the [`EventSink`].
#[derive(Serialize, Deserialize)]
pub(crate) enum Entry<'a> {
    Event(Audience, #[serde(with = "serde_bytes")] &'a [u8]),
    BatchBegin(Sequence),
    BatchEnd {
        timestamp: Timestamp,
        is_checkpoint: bool,
    },
}

/// Passes the events of final batches to the service thread. Batches that it has recorded before a restart are
/// skipped, and batches that it never sees become a gap.
///
/// The end of a checkpoint's batch blocks until the events so far are durable, because a restart from that checkpoint
/// does not compute them again. Dropping the recorder stops the service and waits for its threads.
pub struct EventRecorder {
    entries: Vec<u8>,
    inbox: Arc<Inbox>,
    manifest_writes: Receiver<()>,
    threads: Vec<JoinHandle<()>>,
}

impl Drop for EventRecorder {
    fn drop(&mut self) {
        self.inbox.stop_service();
        for thread in self.threads.drain(..) {
            // A thread that panicked has already reported it.
            let _ = thread.join();
        }
    }
}

impl EventRecorder {
    pub(crate) fn new(
        inbox: Arc<Inbox>,
        manifest_writes: Receiver<()>,
        threads: Vec<JoinHandle<()>>,
    ) -> Self {
        Self {
            entries: Vec::new(),
            inbox,
            manifest_writes,
            threads,
        }
    }

    fn flush_entries(&mut self, is_urgent: bool) {
        self.inbox.add_entries(&self.entries, is_urgent);
        self.entries.clear();
    }
}

impl EventSink for EventRecorder {
    #[inline]
    fn emit_event(&mut self, audience: Audience, event: &[u8]) {
        codec::encode_into(&Entry::Event(audience, event), &mut self.entries);
        // One order can sweep millions of others, so a batch's events have no useful bound.
        if self.entries.len() >= WAKEUP_BYTES {
            self.flush_entries(false);
        }
    }

    fn begin_batch(&mut self, sequence: Sequence) {
        codec::encode_into(&Entry::BatchBegin(sequence), &mut self.entries);
    }

    fn end_batch(&mut self, timestamp: Timestamp, is_checkpoint: bool) {
        codec::encode_into(
            &Entry::BatchEnd {
                timestamp,
                is_checkpoint,
            },
            &mut self.entries,
        );
        self.flush_entries(is_checkpoint);
        if is_checkpoint {
            // An error means that the file thread has panicked.
            let _ = self.manifest_writes.recv();
        }
    }
}
