//! The replica process: the threads, queues and sockets around the replica state machine.
//!
//! | Thread | Module | Job |
//! |---|---|---|
//! | `connector` | `connector` | Accepts and dials connections, runs their handshakes and hands them on |
//! | `clients-N` | `clients` | Authenticates submissions, and sends the messages that the log thread leaves to it |
//! | `consensus` | `consensus` | Owns the peer links and the state machine, and closes batches |
//! | `log` | `log_writer` | Writes and syncs the log, then sends the replies that have become durable |
//! | `ledger` | `ledger` | Applies final batches to the second engine |
//! | `background` | `background` | Writes checkpoints and the archive, and serves them to peers |
//! | `http` | `http` | Serves metrics and readiness, if configured |

mod background;
mod clients;
mod connector;
mod consensus;
mod error;
mod event_backfill;
mod filter;
mod http;
mod ledger;
mod log_writer;
mod mailbox;
mod metrics;
mod placement;
mod process;
mod server;
mod shared;

pub use error::ServerError;
pub use filter::{MessageFilter, Traffic};
pub use placement::{CpuLayout, Placement};
pub use process::{run, run_with_options};
pub use server::{Server, ServerOptions};
