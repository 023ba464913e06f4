//! The result of one order, cancel or replace.

use std::sync::Arc;
use std::time::Duration;

use kestrel_book::ClientOrderId;
use kestrel_client::{Error, RequestNumber, Response, UnknownCause};
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::arguments::convert_timeout;
use crate::call::{Call, Timers};
use crate::errors::{RejectedError, convert_error, encode_receipt};
use crate::process_bound::ProcessBound;

/// Returns a `kestrel.OrderResult`.
fn convert_order_result(
    py: Python<'_>,
    id: u64,
    result: &Result<Response, Error>,
) -> PyResult<Py<PyAny>> {
    static CLASS: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let response = result
        .as_ref()
        .map_err(|error| convert_error(py, error.clone(), None))?;
    let quantities = response
        .get_order_result()
        .map_err(|error| convert_error(py, error, Some(response)))?;
    let fields = (
        id,
        quantities.filled_quantity.0,
        quantities.open_quantity.0,
        quantities.canceled_quantity.0,
        quantities.cumulative_quantity.0,
        response.number.0,
        response.position.unwrap_or_default().0,
        encode_receipt(py, response),
    );
    let class = CLASS.import(py, "kestrel.results", "OrderResult")?;
    Ok(class.call1(fields)?.unbind())
}

enum PendingState {
    /// Dropping it leaves the result to `take_unclaimed`.
    Unreceived(kestrel_client::Pending),
    Received(Result<Response, Error>),
}

impl PendingState {
    async fn peek_result(&mut self, timeout: Duration) -> Result<Response, Error> {
        match self {
            Self::Unreceived(pending) => pending.peek_result(timeout).await,
            Self::Received(result) => result.clone(),
        }
    }

    /// Converts `result`, and marks it as received if it is final and no signal has interrupted that.
    fn deliver_result(
        &mut self,
        py: Python<'_>,
        id: u64,
        result: Result<Response, Error>,
    ) -> PyResult<Py<PyAny>> {
        let output = convert_order_result(py, id, &result);
        // `value` runs the exception's constructor, in which a signal handler can raise another exception.
        let is_rejection = |error: &PyErr| error.value(py).is_instance_of::<RejectedError>();
        if output.as_ref().err().is_none_or(is_rejection) {
            py.check_signals()?;
            if let Self::Unreceived(pending) = std::mem::replace(self, Self::Received(result)) {
                pending.discard();
            }
        }
        output
    }
}

#[pyclass(frozen, module = "kestrel._native")]
pub struct Pending {
    #[pyo3(get)]
    number: u64,
    #[pyo3(get)]
    client_order_id: u64,
    request_timeout: Duration,
    timers: Arc<Timers>,
    state: ProcessBound<Arc<Mutex<PendingState>>>,
}

impl Pending {
    pub fn new(
        pending: kestrel_client::Pending,
        id: ClientOrderId,
        request_timeout: Duration,
        timers: Arc<Timers>,
    ) -> Self {
        Self {
            number: pending.get_number().0,
            client_order_id: id.0,
            request_timeout,
            timers,
            state: Arc::new(Mutex::new(PendingState::Unreceived(pending))).into(),
        }
    }
}

#[pymethods]
impl Pending {
    fn wait(&self, timeout: Option<f64>) -> PyResult<Call> {
        let timeout = match timeout {
            Some(seconds) => convert_timeout("timeout", seconds)?,
            None => self.request_timeout,
        };
        let (number, id) = (RequestNumber(self.number), self.client_order_id);
        let state = self.state.clone();

        let future = async move {
            // Another thread or task may be waiting for the same request.
            let start_time = Instant::now();
            let mut state = tokio::time::timeout(timeout, state.lock_owned())
                .await
                .ok()?;
            let waited_time = Duration::from_millis(start_time.elapsed().as_millis() as u64);
            let result = state.peek_result(timeout.saturating_sub(waited_time)).await;
            Some((state, result))
        };
        Ok(self.timers.create_call(future, move |py, output| {
            let cause = UnknownCause::Timeout(timeout);
            let (mut state, result) = output
                .ok_or_else(|| convert_error(py, Error::OutcomeUnknown { number, cause }, None))?;
            state.deliver_result(py, id, result)
        }))
    }
}
