//! The replica side of the event streams.
//!
//! The final engine emits events into an [`EventRecorder`], which sorts them into partitions and sends each client's own
//! events at once. The service thread handles requests, paces the public topics and serves stored events. The file
//! thread compresses, writes and reads blocks. No thread on the path of a request takes part. The messages and the
//! client side are in [`kestrel_protocol::stream`].

#![forbid(unsafe_code)]

mod backfill;
mod batch_times;
mod block_store;
mod feeds;
mod files;
mod history;
mod inbox;
mod index;
mod inspection;
mod partition;
mod recorder;
mod segment_writer;
mod service;
mod state;
mod subscription;
mod subscriptions;

pub use block_store::DIRECTORY;
use bytes::Bytes;
pub use inspection::read_last_sequence;
use kestrel_protocol::ids::ClientId;
pub use recorder::EventRecorder;
pub use service::{StreamService, StreamWorkers};

/// Any value by which the replica finds a link again. A subscription's messages go only to the link of its latest
/// request, so the client's other links do not carry them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkId(pub u64);

/// A `ToClient::Stream` to send. It depends on no unsynced write, and may be dropped.
#[derive(Clone, Debug)]
pub struct StreamMessage {
    pub client: ClientId,
    pub link: LinkId,
    pub payload: Bytes,
}

/// Local sizes and limits. Replicas may differ in them.
#[derive(Clone, Debug)]
pub struct StreamOptions {
    /// Size of the event file. Near it, the firm or public topic with the most bytes loses its oldest events.
    pub disk_bytes_max: u64,
    /// Uncompressed size at which a block is closed. It is also about the largest write, so it stays small.
    pub block_bytes: usize,
    pub subscriptions_per_client_max: usize,
    pub subscriptions_per_firm_max: usize,
}

impl StreamOptions {
    /// Returns the unit in which the event file is allocated.
    fn get_extent_bytes(&self) -> usize {
        self.block_bytes.div_ceil(16)
    }
}

impl Default for StreamOptions {
    fn default() -> Self {
        Self {
            disk_bytes_max: 1 << 30,
            block_bytes: 256 << 10,
            subscriptions_per_client_max: 32,
            subscriptions_per_firm_max: 1024,
        }
    }
}
