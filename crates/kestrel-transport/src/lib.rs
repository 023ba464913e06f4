//! Authenticated, encrypted, framed and bounded TCP connections for `mio` event loops.
//!
//! A [`Dialer`] keeps one outgoing [`Link`] alive, and a [`Listener`] accepts incoming ones. Neither blocks, and only
//! the lookup of a host name uses a thread. [`AsyncAcceptor`] applies the listener's connection limits to plain TCP.
//! `docs/transport.md` describes the wire format and the limits.

#![forbid(unsafe_code)]

mod acceptor;
mod attempt;
mod backlog;
mod blocking_link;
mod buffer;
mod configurations;
mod dialer;
mod error;
mod handshake;
mod limiter;
mod link;
mod listener;
mod monitoring;
mod poller;
mod remote_address;
mod socket;
mod timer;

pub use acceptor::{AcceptedConnection, AsyncAcceptor, bind_socket};
pub use backlog::select_largest_backlogs;
pub use blocking_link::BlockingLink;
pub use configurations::{ConfigurationFollower, ConfigurationSource, update_replica_addresses};
pub use dialer::{DialEvent, Dialer};
pub use error::{LinkError, Mismatch};
pub use handshake::{HANDSHAKE_TIMEOUT, Identity, Target};
pub use limiter::{ConnectionLimits, ConnectionOwner, ConnectionSlot, raise_descriptor_limit};
pub use link::{FrameBuffer, Link, LinkLimits};
pub use listener::Listener;
pub use monitoring::{Monitored, serve_monitoring, spawn_monitoring};
pub use poller::Poller;
pub use remote_address::RemoteAddress;
pub use timer::Timer;
