//! The replica process: the threads, queues and sockets around the [`kestrel_node::node::Node`].
//!
//! The node has no thread of its own. A thread that has input for it runs it under a lock (`node_runner`). Each thread
//! is a struct whose fields are all that it can reach, and `threads` connects them.
//!
//! | Thread | Module | Job |
//! |---|---|---|
//! | `connector` | `connector` | Accepts and dials connections, runs their handshakes and hands them on |
//! | `clients-N` | `clients` | Authenticates envelopes, and sends the messages that the log thread leaves to it |
//! | `peers` | `peers` | Reads the other replicas' messages, and runs the node's timers |
//! | `decoder` | `peers` | Decodes the large answers to fetches |
//! | `log` | `log_writer` | Writes and syncs the log, then sends the replies that have become durable |
//! | `executor` | `executor` | Runs the speculative engine |
//! | `ledger` | `ledger` | Applies final batches to the second engine |
//! | `background` | `background` | Writes checkpoints and the archive, and serves them to peers |
//! | `sampler` | `sampler` | Verifies the signatures of a sample of the final envelopes |
//! | `http` | `http` | Serves metrics and readiness, if configured |

mod background;
mod clients;
mod connector;
mod error;
mod event_backfill;
mod events;
mod executor;
mod filter;
mod http;
mod joining;
mod ledger;
mod log_writer;
mod mailbox;
mod metrics;
mod node_runner;
mod options;
mod peers;
mod placement;
mod process;
mod progress_file;
mod sampler;
mod server;
mod shutdown;
mod status;
mod threads;
mod work_queue;

pub use error::ServerError;
pub use events::log_event;
pub use filter::{MachineFaults, MessageFilter, Traffic};
pub use options::ServerOptions;
pub use placement::{CpuLayout, Placement};
pub use process::{run, run_with_options};
pub use progress_file::read_progress_time;
pub use server::Server;
