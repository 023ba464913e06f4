//! The reasons for which a link fails.

use std::io;

/// After any error except [`LinkError::Backlog`], the link must be dropped.
#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the remote end closed the connection")]
    Closed,
    #[error(
        "the remote end closed the connection during the handshake: check its cluster id, version and key"
    )]
    HandshakeRefused,
    #[error("the handshake did not finish within its timeout")]
    HandshakeTimeout,
    #[error("invalid connection preface: {0}")]
    Preface(&'static str),
    #[error("authentication failed: {0}")]
    Authentication(#[from] snow::Error),
    #[error("a frame of {length} bytes exceeds frame_bytes_max of {limit}")]
    FrameTooLarge { length: usize, limit: usize },
    #[error("the frame was not queued: {unsent_bytes} unsent bytes have reached unsent_bytes_max")]
    Backlog { unsent_bytes: usize },
}
