//! A subscription to the final events of one topic.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use kestrel_book::{ClientTag, Event, EventKind};
use kestrel_client::{Cursor, EventStream, Start, StreamEvent, Topic};
use kestrel_protocol::ids::Timestamp;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pythonize::pythonize;
use tokio::sync::{Mutex, watch};

use crate::arguments::convert_timeout;
use crate::call::{Call, Timers};
use crate::errors::{StreamError, convert_stream_error};
use crate::event_guard::{CallSite, EventGuard};
use crate::event_labels::find_tags;
use crate::operations::decode_labels;
use crate::process_bound::ProcessBound;

/// Events in one `kestrel.Update`.
const UPDATE_EVENTS_MAX: usize = 4096;

/// A point of the stream, as in [`kestrel_client::Update`].
#[derive(Clone, Copy)]
struct Progress {
    cursor: Cursor,
    timestamp: Timestamp,
}

struct UnreadEvent {
    resume_cursor: Cursor,
    event: Event,
    tag: Option<ClientTag>,
    /// The conversion is kept, so that a read finishes although signals keep interrupting it.
    object: Option<Py<PyAny>>,
}

impl UnreadEvent {
    fn convert_event(&mut self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        static DECODER: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        if let Some(object) = &self.object {
            return Ok(object.clone_ref(py));
        }
        let object = DECODER
            .import(py, "kestrel._decoding", "decode_event")?
            .call1((
                self.event.position.0,
                self.resume_cursor.to_string(),
                pythonize(py, &self.event.kind)?,
                self.tag.as_ref().map(decode_labels).unwrap_or_default(),
            ))?;
        Ok(self.object.insert(object.unbind()).clone_ref(py))
    }
}

/// It holds the events of at most one update of `stream`, and of the batch in which that begins.
struct Reader {
    client: kestrel_client::Client,
    topic: Topic,
    stream: EventStream,
    /// The events of the latest batch, while the rest of it, which may hold their tags, has not arrived.
    partial_batch: Vec<StreamEvent>,
    unread_events: VecDeque<UnreadEvent>,
    /// The point after `unread_events`.
    end: Progress,
    /// The point after the events that Python has received.
    received: watch::Sender<Progress>,
    /// The result of the latest `take_event`, and the point before it.
    taken_event: Option<(UnreadEvent, Progress)>,
}

impl Reader {
    /// Waits until there are unread events. It is cancel-safe.
    async fn wait_for_events(&mut self) -> PyResult<()> {
        while self.unread_events.is_empty() {
            let update = match self.stream.next().await {
                // Only events before the requested start have expired, which were read for their tags.
                Err(kestrel_client::StreamError::Expired { resume, .. })
                    if resume <= self.end.cursor =>
                {
                    let result = self.client.subscribe(self.topic, Start::At(resume)).await;
                    self.stream = result.map_err(convert_stream_error)?;
                    self.partial_batch.clear();
                    continue;
                }
                result => result.map_err(convert_stream_error)?,
            };
            self.partial_batch.extend(update.events);
            let batch_start = update.cursor.to_batch_start();
            self.decode_events(batch_start)?;
            self.end = Progress {
                cursor: self.end.cursor.max(batch_start),
                timestamp: update.timestamp,
            };
            self.mark_received(0);
        }
        Ok(())
    }

    /// Moves the events before `batch_start` from `partial_batch` to `unread_events`.
    fn decode_events(&mut self, batch_start: Cursor) -> PyResult<()> {
        let decode_event = |event: &StreamEvent| {
            event.decode().map_err(|error| {
                StreamError::new_err(format!(
                    "cannot decode the event at {}: {error}",
                    event.cursor
                ))
            })
        };
        let event_count = self
            .partial_batch
            .partition_point(|event| event.cursor < batch_start);
        let events = self.partial_batch[..event_count].iter().map(decode_event);
        let events = events.collect::<PyResult<Vec<Event>>>()?;

        let tagged_events = find_tags(&events).into_iter().zip(events);
        for (encoded, (tag, event)) in self.partial_batch.drain(..event_count).zip(tagged_events) {
            if encoded.cursor >= self.end.cursor
                && !matches!(
                    event.kind,
                    EventKind::CopiedOrder(_) | EventKind::DropCopyStatus { .. }
                )
            {
                self.unread_events.push_back(UnreadEvent {
                    resume_cursor: encoded.cursor.next(),
                    event,
                    tag,
                    object: None,
                });
            }
        }
        Ok(())
    }

    /// Returns the point after the next `event_count` events.
    fn find_progress(&self, event_count: usize) -> Progress {
        let received = *self.received.borrow();
        let is_all = event_count == self.unread_events.len();
        let progress = if is_all { self.end } else { received };
        let last_event = event_count
            .checked_sub(1)
            .map(|index| &self.unread_events[index]);
        Progress {
            cursor: last_event.map_or(progress.cursor, |event| event.resume_cursor),
            ..progress
        }
    }

    fn mark_received(&mut self, event_count: usize) {
        self.received.send_replace(self.find_progress(event_count));
        self.unread_events.drain(..event_count);
    }

    fn take_event(&mut self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let event = self.unread_events[0].convert_event(py)?;
        py.check_signals()?;
        let previous = self.received.send_replace(self.find_progress(1));
        self.taken_event = self.unread_events.pop_front().map(|taken| {
            (
                UnreadEvent {
                    object: None,
                    ..taken
                },
                previous,
            )
        });
        Ok(event)
    }

    /// Undoes the `take_event` that has advanced the stream to `cursor`, unless another read has followed it.
    fn restore_event(&mut self, cursor: Cursor) {
        if self.received.borrow().cursor == cursor
            && let Some((event, previous)) = self.taken_event.take()
        {
            self.unread_events.push_front(event);
            self.received.send_replace(previous);
        }
    }

    fn take_update(&mut self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        static DECODER: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        let event_count = self.unread_events.len().min(UPDATE_EVENTS_MAX);
        let events = self
            .unread_events
            .range_mut(..event_count)
            .map(|event| event.convert_event(py));
        let events = events.collect::<PyResult<Vec<_>>>()?;
        let Progress { cursor, timestamp } = self.find_progress(event_count);
        let decoder = DECODER.import(py, "kestrel._decoding", "decode_update")?;
        let update = decoder.call1((events, cursor.to_string(), timestamp.0))?;

        py.check_signals()?;
        self.mark_received(event_count);
        Ok(update.unbind())
    }
}

#[pyclass(frozen, module = "kestrel._native")]
pub struct Stream {
    /// `None` once it is closed.
    reader: ProcessBound<Arc<Mutex<Option<Reader>>>>,
    is_closed: watch::Sender<bool>,
    received: watch::Receiver<Progress>,
    timers: Arc<Timers>,
}

impl Stream {
    pub async fn subscribe(
        client: kestrel_client::Client,
        topic: Topic,
        start: Start,
        timers: Arc<Timers>,
    ) -> Result<Self, kestrel_client::StreamError> {
        // The tag of the first event may precede it in its batch.
        let (first_cursor, start) = match start {
            Start::At(cursor) => (cursor, Start::At(cursor.to_batch_start())),
            _ => (Cursor::GENESIS, start),
        };
        let mut stream = client.subscribe(topic, start).await?;
        stream.set_consumed_cursor(first_cursor);
        let end = Progress {
            cursor: stream.get_cursor().max(first_cursor),
            timestamp: Timestamp(0),
        };
        let (sender, received) = watch::channel(end);
        let reader = Reader {
            client,
            topic,
            stream,
            partial_batch: Vec::new(),
            unread_events: VecDeque::new(),
            end,
            received: sender,
            taken_event: None,
        };
        Ok(Self {
            reader: Arc::new(Mutex::new(Some(reader))).into(),
            is_closed: watch::Sender::new(false),
            received,
            timers,
        })
    }

    /// The call returns the output of `take_output`, or `None` after `timeout` and once the stream is closed.
    fn create_read(
        &self,
        timeout: Duration,
        take_output: impl FnOnce(&mut Reader, Python<'_>) -> PyResult<Py<PyAny>> + Send + 'static,
    ) -> Call {
        let reader = self.reader.clone();
        let mut is_closed = self.is_closed.subscribe();
        let read = async move {
            let mut guard = reader.lock_owned().await;
            let result = tokio::select! {
                biased;
                _ = is_closed.wait_for(|is_closed| *is_closed) => None,
                result = guard.as_mut()?.wait_for_events() => Some(result),
            };
            if result.is_none() {
                *guard = None;
            }
            Some(result?.map(|()| guard))
        };
        self.timers.create_call(
            async move { tokio::time::timeout(timeout, read).await.ok().flatten() },
            move |py, result| {
                let mut guard = result.transpose()?;
                let reader = guard.as_deref_mut().and_then(Option::as_mut);
                reader.map(|reader| take_output(reader, py)).transpose()
            },
        )
    }
}

#[pymethods]
impl Stream {
    fn read_event(&self) -> Call {
        self.create_read(Duration::MAX, Reader::take_event)
    }

    /// Like `read_event`, but the event becomes unread again if a signal keeps it from `caller_frame`.
    fn read_guarded_event(&self, caller_frame: Option<&Bound<'_, PyAny>>) -> PyResult<Call> {
        let Some(call_site) = caller_frame.map(CallSite::from_frame).transpose()? else {
            return Ok(self.read_event());
        };
        let shared_reader = Arc::downgrade(&self.reader);

        Ok(self.create_read(Duration::MAX, move |reader, py| {
            let event = reader.take_event(py)?;
            let cursor = reader.received.borrow().cursor;
            let restore_event = Box::new(move || {
                if let Some(reader) = shared_reader.upgrade()
                    && let Ok(Some(reader)) = reader.try_lock().as_deref_mut()
                {
                    reader.restore_event(cursor);
                }
            });
            // The slot's descriptor also writes to a frozen dataclass, and runs no Python code.
            let slot = event.bind(py).get_type().getattr(intern!(py, "_guard"))?;
            slot.call_method1(
                intern!(py, "__set__"),
                (
                    &event,
                    EventGuard {
                        call_site,
                        restore_event,
                    },
                ),
            )?;
            Ok(event)
        }))
    }

    fn read_update(&self, timeout: f64) -> PyResult<Call> {
        Ok(self.create_read(convert_timeout("timeout", timeout)?, Reader::take_update))
    }

    fn has_unread_events(&self) -> bool {
        self.reader.try_lock().is_ok_and(|guard| {
            guard
                .as_ref()
                .is_some_and(|reader| !reader.unread_events.is_empty())
        })
    }

    fn get_resume_cursor(&self) -> String {
        self.received.borrow().cursor.to_string()
    }

    fn get_timestamp_us(&self) -> u64 {
        self.received.borrow().timestamp.0
    }

    /// Ends the subscription. If a read holds the stream, that read ends it.
    fn close(&self) {
        if self.timers.check_process().is_err() {
            return;
        }
        self.is_closed.send_replace(true);
        if let Ok(mut reader) = self.reader.try_lock() {
            *reader = None;
        }
    }
}
