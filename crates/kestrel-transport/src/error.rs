//! The reasons for which a link fails.

use std::io;

use kestrel_protocol::codec::WIRE_VERSION;

/// After any error except [`LinkError::Backlog`], the link must be dropped.
#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the remote end closed the connection")]
    Closed,
    #[error(transparent)]
    Mismatch(#[from] Mismatch),
    #[error("the handshake did not finish within its timeout")]
    HandshakeTimeout,
    #[error("the remote end does not speak the Kestrel protocol")]
    UnknownProtocol,
    #[error("authentication failed: {0}")]
    Authentication(#[from] snow::Error),
    #[error("a frame of {length} bytes exceeds frame_bytes_max of {limit}")]
    FrameTooLarge { length: usize, limit: usize },
    #[error("the frame was not queued: {unsent_bytes} unsent bytes have reached unsent_bytes_max")]
    Backlog { unsent_bytes: usize },
}

/// A difference between the two ends that fails every handshake until an operator acts. The remote end's statement
/// of it is not authenticated, so it serves only for messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    #[error(
        "the remote end has wire version {remote}, and this program has wire version {WIRE_VERSION}"
    )]
    WireVersion { remote: u16 },
    #[error(
        "the remote end closed the handshake without a reason, as wire version 1 does; this program has wire version {WIRE_VERSION}"
    )]
    Unexplained,
    #[error("the two ends have different cluster ids; compare their `kestrel cluster digest`")]
    ClusterId,
    #[error("a replica was dialed as a relay, or a relay as a replica")]
    LinkKind,
    #[error("the two ends disagree on a replica's key, or the address is that of another replica")]
    Key,
    #[error(
        "the current key of the client's firm has not certified the relay for this address; see `kestrel keys relay`"
    )]
    RelayKey,
}
