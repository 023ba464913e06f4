//! A subscription to the final events of one topic.

use std::sync::Arc;

use kestrel_book::Event;
use kestrel_client::{EventStream, Update};
use pyo3::prelude::*;
use pythonize::pythonize;
use tokio::sync::{Mutex, watch};

use crate::arguments::convert_timeout;
use crate::call::{Call, Timers};
use crate::errors::{StreamError, convert_stream_error};

/// Each event with the cursor after it, the cursor after all of them, and the timestamp.
type UpdateFields = (Vec<(String, Py<PyAny>)>, String, u64);

fn convert_update(py: Python<'_>, update: Update) -> PyResult<UpdateFields> {
    let mut events = Vec::with_capacity(update.events.len());
    for event in update.events {
        let decoded: Event = event.decode().map_err(|error| {
            let cursor = event.cursor;
            StreamError::new_err(format!("cannot decode the event at {cursor}: {error}"))
        })?;
        let value = pythonize(py, &decoded)?.unbind();
        events.push((event.cursor.next().to_string(), value));
    }
    Ok((events, update.cursor.to_string(), update.timestamp.0))
}

#[pyclass(frozen, module = "kestrel._native")]
pub struct Stream {
    /// `None` once it is closed.
    stream: Arc<Mutex<Option<EventStream>>>,
    is_closed: watch::Sender<bool>,
    #[pyo3(get)]
    start_cursor: String,
    timers: Arc<Timers>,
}

impl Stream {
    pub fn new(stream: EventStream, timers: Arc<Timers>) -> Self {
        Self {
            start_cursor: stream.get_cursor().to_string(),
            stream: Arc::new(Some(stream).into()),
            is_closed: watch::Sender::new(false),
            timers,
        }
    }
}

#[pymethods]
impl Stream {
    /// The call returns `None` after `timeout`, and once the stream is closed.
    fn read_update(&self, timeout: f64) -> PyResult<Call> {
        let timeout = convert_timeout("timeout", timeout)?;
        let stream = self.stream.clone();
        let mut is_closed = self.is_closed.subscribe();

        let read = async move {
            let mut guard = stream.lock().await;
            let stream = guard.as_mut()?;
            tokio::select! {
                biased;
                _ = is_closed.wait_for(|is_closed| *is_closed) => {}
                result = stream.next() => return Some(result),
            }
            *guard = None;
            None
        };
        Ok(self.timers.create_call(
            async move { tokio::time::timeout(timeout, read).await.ok().flatten() },
            |py, result| {
                let update = result.transpose().map_err(convert_stream_error)?;
                update.map(|update| convert_update(py, update)).transpose()
            },
        ))
    }

    /// Ends the subscription. If a read holds the stream, that read ends it.
    fn close(&self) {
        self.is_closed.send_replace(true);
        if let Ok(mut stream) = self.stream.try_lock() {
            *stream = None;
        }
    }
}
