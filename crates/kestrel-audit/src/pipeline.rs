//! Threads that pass items on in order, through bounded queues.
//!
//! The first error is the last item of a sequential stage. Dropping a stage's output ends that stage and those before it.

use std::num::NonZeroUsize;
use std::sync::mpsc::{self, IntoIter};
use std::sync::{Arc, Mutex};
use std::thread::{self, Scope};

use kestrel_protocol::batch::Batch;

use crate::error::Result;

/// Items that may wait between two sequential stages.
const QUEUE_LENGTH: usize = 8;
/// Threads that decode batches. Each handles about as many requests as the replay, at one signature per request.
pub(crate) const DECODER_COUNT_MAX: usize = 4;
/// Bytes of batches at which an item ends. It is about one block of the archive, and a few thousand signatures.
pub(crate) const ITEM_BYTES: usize = 512 << 10;

/// Divides `batches` into the items of a pipeline, so that a long run does not multiply its memory in later stages.
pub(crate) fn split_batches(batches: Vec<Arc<Batch>>) -> Vec<Vec<Arc<Batch>>> {
    let mut items: Vec<Vec<_>> = Vec::new();
    let mut item_bytes = 0;
    for batch in batches {
        let size = batch.get_size();
        match items.last_mut() {
            Some(item) if item_bytes < ITEM_BYTES => item.push(batch),
            _ => {
                items.push(vec![batch]);
                item_bytes = 0;
            }
        }
        item_bytes += size;
    }
    items
}

fn spawn_thread<'scope>(
    scope: &'scope Scope<'scope, '_>,
    name: &str,
    function: impl FnOnce() + Send + 'scope,
) {
    thread::Builder::new()
        .name(name.to_owned())
        .spawn_scoped(scope, function)
        .expect("the process can start a thread");
}

/// Advances `items` on a thread of its own.
pub(crate) fn spawn_stage<'scope, T: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    name: &str,
    items: impl Iterator<Item = Result<T>> + Send + 'scope,
) -> IntoIter<Result<T>> {
    let (sender, receiver) = mpsc::sync_channel(QUEUE_LENGTH);
    spawn_thread(scope, name, move || {
        for item in items {
            let is_last = item.is_err();
            if sender.send(item).is_err() || is_last {
                break;
            }
        }
    });
    receiver.into_iter()
}

/// Returns `requested`, or by default the number of CPUs.
pub(crate) fn count_threads(requested: Option<NonZeroUsize>) -> usize {
    let count = requested.or_else(|| thread::available_parallelism().ok());
    count.map_or(1, NonZeroUsize::get)
}

/// Advances `items`, and applies `transform` to them, on `thread_count` threads. It holds about as many items.
pub(crate) fn spawn_parallel_stage<'scope, T: Send + 'scope, U: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    name: &str,
    thread_count: usize,
    items: impl Iterator<Item = T> + Send + 'scope,
    transform: impl Fn(T) -> U + Copy + Send + 'scope,
) -> impl Iterator<Item = U> {
    // A worker queues the receiver of its result while it holds the lock, so the receivers are in the items' order.
    let (order_sender, order_receiver) = mpsc::sync_channel(thread_count.max(QUEUE_LENGTH));
    let source = Arc::new(Mutex::new((items, order_sender)));

    for _ in 0..thread_count {
        let source = source.clone();
        let take_item = move || {
            let (items, order_sender) = &mut *source.lock().ok()?;
            let item = items.next()?;
            let (sender, receiver) = mpsc::sync_channel(1);
            order_sender.send(receiver).ok()?;
            Some((item, sender))
        };
        spawn_thread(scope, name, move || {
            while let Some((item, sender)) = take_item() {
                _ = sender.send(transform(item));
            }
        });
    }
    order_receiver
        .into_iter()
        .map(|receiver| receiver.recv().expect("no worker panics"))
}
