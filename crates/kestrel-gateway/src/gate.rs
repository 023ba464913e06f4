//! Decides when output may leave the process.
//!
//! A power loss or an old copy of the directory can remove the end of the journal. The session's note in the cluster
//! survives both, so output waits until the note covers it (`trading/note.rs`). The note reserves MsgSeqNums ahead, so a
//! report normally waits for nothing. Output that the cluster's events do not imply also waits until its record is durable.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::ConnectionId;
use crate::acceptor::ConnectionUpdate;
use crate::session::OutputBuffer;

/// How long the output of a closed connection may stay held. Then it is discarded, and the socket is closed.
const CLOSED_HOLD_TIMEOUT: Duration = Duration::from_secs(2);

/// Bytes for a connection.
pub struct Release {
    pub connection: ConnectionId,
    pub buffer: OutputBuffer,
    /// The time of the round that produced `buffer`.
    pub round_time: Duration,
    /// The connection ends after `buffer`.
    pub is_last: bool,
}

pub struct HeldOutput {
    /// The last record with changes of the output's round.
    pub record_number: u64,
    pub round_time: Duration,
    pub update: ConnectionUpdate,
}

#[derive(Default)]
struct OutputQueue {
    outputs: VecDeque<HeldOutput>,
    byte_count: usize,
}

#[derive(Default)]
pub struct Gate {
    queues: BTreeMap<ConnectionId, OutputQueue>,
}

impl Gate {
    pub fn hold_output(&mut self, held: HeldOutput) {
        if held.update.is_closed || !held.update.output.buffer.is_empty() {
            let queue = self.queues.entry(held.update.connection).or_default();
            queue.byte_count += held.update.output.buffer.estimate_byte_count();
            queue.outputs.push_back(held);
        }
    }

    pub fn is_holding(&self) -> bool {
        !self.queues.is_empty()
    }

    pub fn count_held_bytes(&self, connection: ConnectionId) -> usize {
        self.queues
            .get(&connection)
            .map_or(0, |queue| queue.byte_count)
    }

    /// Returns each connection's outputs up to the first one that fails `may_leave`.
    pub fn take_releases(
        &mut self,
        now: Duration,
        may_leave: impl Fn(&HeldOutput) -> bool,
    ) -> Vec<Release> {
        let mut releases = Vec::new();
        self.queues.retain(
            |&connection,
             OutputQueue {
                 outputs,
                 byte_count,
             }| {
                while let Some(held) = outputs.pop_front_if(|held| may_leave(held)) {
                    *byte_count -= held.update.output.buffer.estimate_byte_count();
                    releases.push(Release {
                        connection,
                        buffer: held.update.output.buffer,
                        round_time: held.round_time,
                        is_last: held.update.is_closed,
                    });
                }

                let last = outputs.back().filter(|held| held.update.is_closed);
                if last.is_some_and(|held| now >= held.round_time + CLOSED_HOLD_TIMEOUT) {
                    outputs.clear();
                    releases.push(Release {
                        connection,
                        buffer: OutputBuffer::default(),
                        round_time: now,
                        is_last: true,
                    });
                }
                !outputs.is_empty()
            },
        );
        releases
    }
}
