//! A FIX 4.4 acceptor in front of the client library. `docs/fix-gateway.md` is its manual.
//!
//! | Part | Job |
//! |---|---|
//! | [`Acceptor`] | The FIX session rules |
//! | [`Trading`] | The [`Application`] that turns messages into the book's operations, and its updates into reports |
//! | [`Store`], [`Journal`] | The state that both change, and its log |
//! | [`Gateway`] | One round of all these, and the decision when output may leave |
//! | [`ThreadedLink`] | The thread of the client library |
//! | [`Server`] | Sockets, threads and clocks |
//!
//! Only [`Server`] and [`DriverLink`] do I/O by themselves, so the tests run the rest on a simulated disk and cluster.
//!
//! Imports have no cycle. Each of these modules uses only earlier ones: `message`, `reports`, `store`, `application`,
//! `session`, `acceptor`, `gateway`, `server`. `trading` implements `application`, and uses none of the later ones.

#![forbid(unsafe_code)]

mod acceptor;
mod application;
mod authentication;
mod blocking;
mod compact_codec;
mod config;
mod dictionary;
mod disk_threads;
mod driver_link;
mod encoded;
mod error;
mod garbled_input;
mod gate;
mod gateway;
mod handover;
mod journal;
mod label_cache;
mod link;
pub mod message;
mod metrics;
mod network;
mod notices;
mod parsed_input;
mod reports;
mod schedule;
mod server;
mod session;
mod startup;
mod store;
pub mod tag;
mod threaded_link;
mod threads;
mod trading;
mod upgrade;
mod validation;
mod watchdog;
mod windowed_socket;

pub use acceptor::{Acceptor, ConnectionId};
pub use application::{Application, Echo, Readiness};
pub use config::{GatewayConfig, HistoryLimits, SessionConfig, TlsConfig};
pub use driver_link::DriverLink;
pub use encoded::{Answer, EncodedAnswer, EncodedEvents};
pub use error::GatewayError;
pub use gate::Release;
pub use gateway::{Gateway, RoundOutput};
pub use journal::{Journal, JournalOptions, OpenedJournal};
pub use link::{ClusterLink, LinkEvent};
pub use metrics::{GatewayState, GatewayStatus};
pub use network::SocketProbes;
pub use notices::Notices;
pub use parsed_input::ParsedInput;
pub use reports::fix_tag::FixTag;
pub use server::{Server, ServerCommand};
pub use session::OutputBuffer;
pub use startup::{convert_state, open_state};
pub use store::{Header, SessionStore, Store};
pub use threaded_link::ThreadedLink;
pub use threads::PlaceThread;
pub use trading::Trading;
pub use validation::{Violation, validate_message};
pub use windowed_socket::WindowedSocket;
