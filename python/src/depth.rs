//! A symbol's whole depth, joined to the stream of its updates.

use std::sync::Arc;

use kestrel_book::Side;
use kestrel_client::DepthError;
use pyo3::prelude::*;
use pythonize::pythonize;
use tokio::sync::Mutex;

use crate::arguments::convert_timeout;
use crate::call::{Call, Timers};
use crate::errors::{StreamError, convert_error, convert_stream_error};

fn convert_depth_error(py: Python<'_>, error: DepthError) -> PyErr {
    match error {
        DepthError::Request(error) => convert_error(py, error, None),
        DepthError::Stream(error) => convert_stream_error(error),
        DepthError::Decode(_) => StreamError::new_err(error.to_string()),
    }
}

#[pyclass(frozen, module = "kestrel._native")]
pub struct DepthFeed {
    feed: Arc<Mutex<kestrel_client::DepthFeed>>,
    timers: Arc<Timers>,
}

impl DepthFeed {
    /// Returns the feed, with the position, the bids and the asks of its snapshot.
    pub fn from_result(
        py: Python<'_>,
        result: Result<kestrel_client::DepthFeed, DepthError>,
        timers: Arc<Timers>,
    ) -> PyResult<(Self, Py<PyAny>)> {
        let feed = result.map_err(|error| convert_depth_error(py, error))?;
        let snapshot = (
            feed.get_position(),
            feed.list_levels(Side::Buy),
            feed.list_levels(Side::Sell),
        );
        let feed = Arc::new(feed.into());
        Ok((Self { feed, timers }, pythonize(py, &snapshot)?.unbind()))
    }
}

#[pymethods]
impl DepthFeed {
    /// The call returns the new position and the updates, or `None` after `timeout`.
    fn read_updates(&self, timeout: f64) -> PyResult<Call> {
        let timeout = convert_timeout("timeout", timeout)?;
        let feed = self.feed.clone();
        let read = async move {
            let mut feed = feed.lock().await;
            let updates = feed.next().await?;
            Ok((feed.get_position(), updates))
        };
        Ok(self.timers.create_call(
            async move { tokio::time::timeout(timeout, read).await.ok() },
            |py, result| {
                let updates = result.transpose();
                let updates = updates.map_err(|error| convert_depth_error(py, error))?;
                Ok(pythonize(py, &updates)?.unbind())
            },
        ))
    }
}
