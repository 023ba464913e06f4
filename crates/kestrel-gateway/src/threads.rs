//! Starts the threads that a request waits for.

use std::sync::Arc;
use std::{io, thread};

/// The main, network and cluster threads each call it once, on themselves, to get a CPU and a short time slice. Otherwise
/// a woken one may wait behind a replica's thread for a millisecond (journal/gateway-threads.md).
pub type PlaceThread = Arc<dyn Fn() + Send + Sync>;

pub fn spawn_placed_thread(
    name: &str,
    place_thread: &PlaceThread,
    function: impl FnOnce() + Send + 'static,
) -> io::Result<()> {
    let place_thread = place_thread.clone();
    let run_function = move || {
        place_thread();
        function();
    };
    thread::Builder::new()
        .name(name.into())
        .spawn(run_function)
        .map(drop)
}
