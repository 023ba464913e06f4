//! `kestrel._native`: the Rust client for the Python package, whose `_native.pyi` has the types.
//!
//! A method that waits returns a [`call::Call`], which the blocking and the asyncio interface poll on the caller's
//! thread. No Rust thread ever takes the interpreter's lock.

#![forbid(unsafe_code)]

mod arguments;
mod call;
mod client;
mod depth;
mod errors;
mod event_guard;
mod event_labels;
mod leases;
mod operations;
mod pending;
mod process_bound;
mod session;
mod stream;

#[pyo3::pymodule(gil_used = true)]
mod _native {
    #[pymodule_export]
    use crate::call::{Call, Notifier};
    #[pymodule_export]
    use crate::client::Client;
    #[pymodule_export]
    use crate::depth::DepthFeed;
    #[pymodule_export]
    use crate::operations::parse_labels;
    #[pymodule_export]
    use crate::pending::Pending;
    #[pymodule_export]
    use crate::session::Session;
    #[pymodule_export]
    use crate::stream::Stream;
}
