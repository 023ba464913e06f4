//! A session, and the result of one of its requests.

use std::sync::Arc;
use std::time::Duration;

use kestrel_book::{ClientOrderId, ExtendedOperation, MarketOperation, Operation};
use kestrel_client::{
    Error, RawOperation, RequestNumber, RequestOptions, Response, SessionId, SessionLease,
    UnknownCause,
};
use kestrel_protocol::ids::Timestamp;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use pythonize::pythonize;
use serde::Serialize;

use crate::arguments::{
    convert_integer, convert_optional, convert_price, convert_timeout, parse_text,
};
use crate::call::{Call, Timers};
use crate::depth::DepthFeed;
use crate::errors::{convert_error, encode_receipt, format_reason};
use crate::operations::convert_operation;

/// The fields of `kestrel.OrderResult`, in order.
type OrderFields = (u64, u64, u64, u64, u64, u64, u64, Option<Py<PyBytes>>);
/// The request's number, its position, the reason if it was rejected, and otherwise the book's result.
type ResponseFields<'py> = (u64, Option<u64>, Option<String>, Bound<'py, PyAny>);

fn convert_order_result(
    py: Python<'_>,
    id: ClientOrderId,
    result: Result<Response, Error>,
) -> PyResult<OrderFields> {
    let response = result.map_err(|error| convert_error(py, error, None))?;
    let quantities = response
        .get_order_result()
        .map_err(|error| convert_error(py, error, Some(&response)))?;
    Ok((
        id.0,
        quantities.filled_quantity.0,
        quantities.open_quantity.0,
        quantities.canceled_quantity.0,
        quantities.cumulative_quantity.0,
        response.number.0,
        response.position.unwrap_or_default().0,
        encode_receipt(py, &response),
    ))
}

/// Converts a response whose operation is unknown. The result of any other than an order, cancel or replace is `None`.
fn convert_response<'py>(py: Python<'py>, response: &Response) -> PyResult<ResponseFields<'py>> {
    let result = response.get_order_result();
    let reason = match result {
        Err(Error::Rejected(rejection)) => Some(format_reason(py, rejection)?),
        _ => None,
    };
    let position = response.position.map(|position| position.0);
    let quantities = pythonize(py, &result.ok())?;
    Ok((response.number.0, position, reason, quantities))
}

fn convert_responses<'py>(
    py: Python<'py>,
    responses: &[Response],
) -> PyResult<Vec<ResponseFields<'py>>> {
    let convert = |response| convert_response(py, response);
    responses.iter().map(convert).collect()
}

/// Converts a value to dicts, lists, strings and integers, which `kestrel._decoding` reads.
fn convert_value<T: Serialize>(py: Python<'_>, result: Result<T, Error>) -> PyResult<Py<PyAny>> {
    let value = result.map_err(|error| convert_error(py, error, None))?;
    Ok(pythonize(py, &value)?.unbind())
}

#[pyclass(frozen, module = "kestrel._native")]
pub struct Session {
    session: kestrel_client::Session,
    timers: Arc<Timers>,
    request_timeout: Duration,
}

impl Session {
    pub fn new(
        session: kestrel_client::Session,
        timers: Arc<Timers>,
        request_timeout: Duration,
    ) -> Self {
        Self {
            session,
            timers,
            request_timeout,
        }
    }

    fn submit_operation(
        &self,
        operation: &Bound<'_, PyAny>,
        expiry_us: Option<u64>,
        needs_receipt: bool,
    ) -> PyResult<(kestrel_client::Pending, ClientOrderId)> {
        self.timers.check_process()?;
        // The conversion may run Python code, during which another thread can take the number that is the default id.
        let request = loop {
            let number = self.session.get_next_number();
            let request = convert_operation(operation, number.0)?;
            if number == self.session.get_next_number() {
                break request;
            }
        };

        let options = RequestOptions {
            expiry: expiry_us.map(Timestamp),
            needs_receipt,
            ..RequestOptions::default()
        };
        let pending = self
            .session
            .submit_with(&RawOperation(&request.encode()), options)
            .map_err(|error| convert_error(operation.py(), error, None))?;
        let id = request.get_operation();
        let id = id.and_then(|operation| operation.get_client_order_id());
        Ok((pending, id.expect("an order, cancel or replace has an id")))
    }

    fn create_query(
        &self,
        operation: impl kestrel_client::Operation + Send + Sync + 'static,
    ) -> Call {
        let session = self.session.clone();
        let future = async move { session.execute(&operation).await?.get_book_result() };
        self.timers.create_call(future, convert_value)
    }
}

#[pymethods]
impl Session {
    fn get_id(&self) -> u32 {
        self.session.get_id().0
    }

    fn get_next_number(&self) -> u64 {
        self.session.get_next_number().0
    }

    fn get_recovered<'py>(&self, py: Python<'py>) -> PyResult<Vec<ResponseFields<'py>>> {
        convert_responses(py, self.session.get_recovered())
    }

    fn take_unclaimed<'py>(&self, py: Python<'py>) -> PyResult<Vec<ResponseFields<'py>>> {
        convert_responses(py, &self.session.take_unclaimed())
    }

    fn submit(
        &self,
        operation: &Bound<'_, PyAny>,
        expiry_us: Option<u64>,
        needs_receipt: bool,
    ) -> PyResult<Pending> {
        let (pending, client_order_id) =
            self.submit_operation(operation, expiry_us, needs_receipt)?;
        Ok(Pending {
            number: pending.get_number().0,
            client_order_id: client_order_id.0,
            request_timeout: self.request_timeout,
            timers: self.timers.clone(),
            state: Arc::new(PendingState::Waiting(pending).into()),
        })
    }

    fn execute(
        &self,
        operation: &Bound<'_, PyAny>,
        expiry_us: Option<u64>,
        needs_receipt: bool,
    ) -> PyResult<Call> {
        let (mut pending, id) = self.submit_operation(operation, expiry_us, needs_receipt)?;
        let timeout = self.request_timeout;
        Ok(self.timers.create_call(
            async move { pending.wait(timeout).await },
            move |py, result| convert_order_result(py, id, result),
        ))
    }

    fn void(&self, number: &Bound<'_, PyAny>) -> PyResult<()> {
        let number = RequestNumber(convert_integer("number", number)?);
        self.session.void(number);
        Ok(())
    }

    fn acknowledge(&self, through: &Bound<'_, PyAny>) -> PyResult<()> {
        let through = RequestNumber(convert_integer("through", through)?);
        self.session.acknowledge(through);
        Ok(())
    }

    fn cancel_orders(&self, symbol: &Bound<'_, PyAny>, side: &Bound<'_, PyAny>) -> PyResult<Call> {
        let symbol = convert_optional("symbol", symbol, parse_text)?;
        let side = convert_optional("side", side, parse_text)?;
        let session = self.session.clone();
        let future = async move { session.cancel_orders(symbol, side).await };
        Ok(self.timers.create_call(future, convert_value))
    }

    fn list_orders(&self, session_id: &Bound<'_, PyAny>) -> PyResult<Call> {
        let id = convert_optional("session_id", session_id, convert_integer)?;
        let id = id.map_or(self.session.get_id(), SessionId);
        let session = self.session.clone();
        let future = async move { session.list_orders(id).await };
        Ok(self.timers.create_call(future, convert_value))
    }

    fn get_depth(
        &self,
        symbol: &Bound<'_, PyAny>,
        bids_below: &Bound<'_, PyAny>,
        asks_above: &Bound<'_, PyAny>,
    ) -> PyResult<Call> {
        Ok(self.create_query(Operation::GetDepth {
            symbol: parse_text("symbol", symbol)?,
            bids_below: convert_optional("bids_below", bids_below, convert_price)?,
            asks_above: convert_optional("asks_above", asks_above, convert_price)?,
        }))
    }

    fn join_depth(&self, symbol: &Bound<'_, PyAny>) -> PyResult<Call> {
        let symbol = parse_text("symbol", symbol)?;
        let session = self.session.clone();
        let timers = self.timers.clone();
        Ok(self.timers.create_call(
            async move { kestrel_client::DepthFeed::join(&session, symbol).await },
            |py, result| DepthFeed::from_result(py, result, timers),
        ))
    }

    /// Protects the session `protected_id`, with renewals in this one.
    fn start_lease(&self, protected_id: &Bound<'_, PyAny>, timeout: f64) -> PyResult<Call> {
        let protected_id = convert_integer("session_id", protected_id)?;
        let timeout = convert_timeout("lease_seconds", timeout)?;
        let timers = self.timers.clone();
        let future = SessionLease::start(self.session.clone(), SessionId(protected_id), timeout);
        Ok(self.timers.create_call(future, |py, result| {
            let lease = result.map_err(|error| convert_error(py, error, None))?;
            Ok(Lease {
                lease: Some(lease),
                timers,
            })
        }))
    }

    fn get_market(&self) -> Call {
        self.create_query(ExtendedOperation::Market(MarketOperation::GetMarket))
    }

    fn set_kill_switch(&self, is_engaged: bool, covers_client: bool) -> Call {
        self.create_query(ExtendedOperation::Market(MarketOperation::SetKillSwitch {
            session: (!covers_client).then(|| self.session.get_id()),
            is_engaged,
        }))
    }

    fn close(&self) -> Call {
        let session = self.session.clone();
        let future = async move { session.close().await };
        self.timers.create_call(future, convert_value)
    }
}

#[pyclass(module = "kestrel._native")]
pub struct Lease {
    /// `None` once its end has begun.
    lease: Option<SessionLease>,
    timers: Arc<Timers>,
}

#[pymethods]
impl Lease {
    fn end(&mut self, cancels_orders: bool) -> Call {
        let lease = self.lease.take();
        let future = async move {
            match lease {
                Some(lease) => lease.end(cancels_orders).await,
                None => Ok(()),
            }
        };
        self.timers.create_call(future, convert_value)
    }
}

enum PendingState {
    Waiting(kestrel_client::Pending),
    Finished(Result<Response, Error>),
}

impl PendingState {
    /// Keeps the result, because the Rust client returns it only once.
    async fn wait(&mut self, timeout: Duration) -> Result<Response, Error> {
        let pending = match self {
            Self::Waiting(pending) => pending,
            Self::Finished(result) => return result.clone(),
        };

        let result = pending.wait(timeout).await;
        let has_timed_out = matches!(
            result,
            Err(Error::OutcomeUnknown {
                cause: UnknownCause::Timeout(_) | UnknownCause::Overload { .. },
                ..
            })
        );
        if !has_timed_out {
            *self = Self::Finished(result.clone());
        }
        result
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
    state: Arc<tokio::sync::Mutex<PendingState>>,
}

#[pymethods]
impl Pending {
    fn wait(&self, timeout: Option<f64>) -> PyResult<Call> {
        let timeout = match timeout {
            Some(seconds) => convert_timeout("timeout", seconds)?,
            None => self.request_timeout,
        };
        let number = RequestNumber(self.number);
        let id = ClientOrderId(self.client_order_id);
        let state = self.state.clone();

        let future = async move {
            if let Ok(mut state) = state.try_lock() {
                return state.wait(timeout).await;
            }
            // Another thread or task is waiting for the same request.
            let wait = async { state.lock().await.wait(Duration::MAX).await };
            let cause = UnknownCause::Timeout(timeout);
            let result = tokio::time::timeout(timeout, wait).await;
            result.unwrap_or(Err(Error::OutcomeUnknown { number, cause }))
        };
        let convert = move |py: Python<'_>, result| convert_order_result(py, id, result);
        Ok(self.timers.create_call(future, convert))
    }
}
