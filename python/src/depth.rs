//! A symbol's whole depth, joined to the stream of its updates.

use std::collections::BTreeMap;
use std::sync::{Arc, MutexGuard};

use kestrel_book::{DepthLevel, Price, Side};
use kestrel_client::DepthError;
use kestrel_protocol::ids::Position;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pythonize::pythonize;
use tokio::sync::Mutex;

use crate::arguments::{convert_timeout, parse_text};
use crate::call::{Call, Timers};
use crate::errors::{StreamError, convert_error, convert_stream_error};
use crate::process_bound::ProcessBound;

fn convert_depth_error(py: Python<'_>, error: DepthError) -> PyErr {
    match error {
        DepthError::Request(error) => convert_error(py, error, None),
        DepthError::Stream(error) => convert_stream_error(error),
        DepthError::Decode(_) => StreamError::new_err(error.to_string()),
    }
}

/// Changes of levels that Python has not received.
#[derive(Default)]
struct Changes {
    levels: Vec<(Side, DepthLevel)>,
    /// The `kestrel.DepthLevel`s of a prefix of `levels`. They are kept, so that a read finishes although signals keep
    /// interrupting it.
    objects: Vec<Py<PyAny>>,
}

impl Changes {
    fn convert_levels(&mut self, py: Python<'_>) -> PyResult<()> {
        static DECODER: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        let decoder = DECODER.import(py, "kestrel._decoding", "decode_level")?;
        for (_, level) in &self.levels[self.objects.len()..] {
            self.objects
                .push(decoder.call1((pythonize(py, level)?,))?.unbind());
        }
        py.check_signals()
    }
}

/// The depth after the changes that Python has received.
#[derive(Default)]
struct ReceivedDepth {
    position: Position,
    /// Indexed by [`Side`].
    levels: [BTreeMap<Price, Py<PyAny>>; 2],
}

impl ReceivedDepth {
    fn apply_changes(&mut self, py: Python<'_>, changes: &Changes, position: Position) {
        self.position = position;
        for ((side, level), object) in changes.levels.iter().zip(&changes.objects) {
            let levels = &mut self.levels[*side as usize];
            match level.order_count {
                0 => levels.remove(&level.price),
                _ => levels.insert(level.price, object.clone_ref(py)),
            };
        }
    }
}

struct Reader {
    feed: kestrel_client::DepthFeed,
    changes: Changes,
}

#[pyclass(frozen, module = "kestrel._native")]
pub struct DepthFeed {
    reader: ProcessBound<Arc<Mutex<Reader>>>,
    depth: Arc<std::sync::Mutex<ReceivedDepth>>,
    timers: Arc<Timers>,
}

fn lock_depth(depth: &std::sync::Mutex<ReceivedDepth>) -> MutexGuard<'_, ReceivedDepth> {
    depth.lock().expect("no holder of the lock panics")
}

impl DepthFeed {
    pub fn from_result(
        py: Python<'_>,
        result: Result<kestrel_client::DepthFeed, DepthError>,
        timers: Arc<Timers>,
    ) -> PyResult<Self> {
        let feed = result.map_err(|error| convert_depth_error(py, error))?;
        let mut snapshot = Changes::default();
        for side in Side::ALL {
            snapshot.levels.extend(
                feed.list_levels(side)
                    .into_iter()
                    .map(|level| (side, level)),
            );
        }
        snapshot.convert_levels(py)?;
        let mut depth = ReceivedDepth::default();
        depth.apply_changes(py, &snapshot, feed.get_position());

        let changes = Changes::default();
        Ok(Self {
            reader: Arc::new(Mutex::new(Reader { feed, changes })).into(),
            depth: Arc::new(depth.into()),
            timers,
        })
    }
}

#[pymethods]
impl DepthFeed {
    fn get_position(&self) -> u64 {
        lock_depth(&self.depth).position.0
    }

    fn list_levels(&self, py: Python<'_>, side: &Bound<'_, PyAny>) -> PyResult<Vec<Py<PyAny>>> {
        let side: Side = parse_text("side", side)?;
        let depth = lock_depth(&self.depth);
        let levels = depth.levels[side as usize]
            .values()
            .map(|level| level.clone_ref(py));
        Ok(match side {
            Side::Buy => levels.rev().collect(),
            Side::Sell => levels.collect(),
        })
    }

    /// The call returns each changed level with its side, or none after `timeout`.
    fn read_updates(&self, timeout: f64) -> PyResult<Call> {
        let timeout = convert_timeout("timeout", timeout)?;
        let (reader, depth) = (self.reader.clone(), self.depth.clone());
        let read = async move {
            let mut reader = reader.lock_owned().await;
            if reader.changes.levels.is_empty() {
                let updates = reader.feed.next().await?;
                reader.changes.levels = updates
                    .iter()
                    .map(|update| (update.side, update.level))
                    .collect();
            }
            Ok(reader)
        };
        Ok(self.timers.create_call(
            async move { tokio::time::timeout(timeout, read).await },
            move |py, result| {
                let Ok(result) = result else {
                    return Ok(Vec::new());
                };
                let mut reader = result.map_err(|error| convert_depth_error(py, error))?;
                reader.changes.convert_levels(py)?;
                let changes = std::mem::take(&mut reader.changes);
                lock_depth(&depth).apply_changes(py, &changes, reader.feed.get_position());
                let sides = changes.levels.iter().map(|(side, _)| side.to_string());
                Ok(sides.zip(changes.objects).collect())
            },
        ))
    }
}
