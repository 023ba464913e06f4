//! A session.

use std::sync::Arc;
use std::time::Duration;

use kestrel_book::{ExtendedOperation, MarketOperation, Operation, Request};
use kestrel_client::{Error, RawOperation, RequestNumber, RequestOptions, Response, SessionId};
use kestrel_protocol::ids::Timestamp;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pythonize::pythonize;
use serde::Serialize;

use crate::arguments::{convert_integer, convert_optional, convert_price, parse_text};
use crate::call::{Call, Timers};
use crate::depth::DepthFeed;
use crate::errors::{convert_error, encode_receipt, format_reason};
use crate::leases::Leases;
use crate::operations::convert_operation;
use crate::pending::Pending;
use crate::process_bound::ProcessBound;

/// Returns a `kestrel.Response`. It has no quantities unless it answers an order, cancel or replace.
fn convert_response(py: Python<'_>, response: &Response) -> PyResult<Py<PyAny>> {
    static DECODER: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let result = response.get_order_result();
    let reason = match result {
        Err(Error::Rejected(rejection)) => Some(format_reason(py, rejection)?),
        _ => None,
    };
    let position = response.position.map(|position| position.0);
    let quantities = pythonize(py, &result.ok())?;
    let fields = (
        response.number.0,
        position,
        reason,
        quantities,
        encode_receipt(py, response),
    );
    let decoder = DECODER.import(py, "kestrel._decoding", "decode_response")?;
    Ok(decoder.call1(fields)?.unbind())
}

fn convert_responses(py: Python<'_>, responses: &[Response]) -> PyResult<Vec<Py<PyAny>>> {
    let convert = |response| convert_response(py, response);
    responses.iter().map(convert).collect()
}

/// Converts a value to dicts, lists, strings and integers, which `kestrel._decoding` reads.
pub fn convert_value<T: Serialize>(
    py: Python<'_>,
    result: Result<T, Error>,
) -> PyResult<Py<PyAny>> {
    let value = result.map_err(|error| convert_error(py, error, None))?;
    Ok(pythonize(py, &value)?.unbind())
}

#[pyclass(frozen, module = "kestrel._native")]
pub struct Session {
    session: ProcessBound<kestrel_client::Session>,
    _leases: ProcessBound<Leases>,
    timers: Arc<Timers>,
    request_timeout: Duration,
}

impl Session {
    pub fn new(
        session: kestrel_client::Session,
        leases: Leases,
        timers: Arc<Timers>,
        request_timeout: Duration,
    ) -> Self {
        Self {
            session: session.into(),
            _leases: leases.into(),
            timers,
            request_timeout,
        }
    }

    fn create_query(
        &self,
        operation: impl kestrel_client::Operation + Send + Sync + 'static,
    ) -> Call {
        let session = self.session.clone();
        let future = async move { session.execute_query(&operation).await?.get_book_result() };
        self.timers.create_call(future, convert_value)
    }
}

#[pymethods]
impl Session {
    fn get_id(&self) -> u32 {
        self.session.get_id().0
    }

    fn get_next_number(&self) -> PyResult<u64> {
        self.timers.check_process()?;
        Ok(self.session.get_next_number().0)
    }

    fn get_recovered(&self, py: Python<'_>) -> PyResult<Vec<Py<PyAny>>> {
        convert_responses(py, self.session.get_recovered())
    }

    fn take_unclaimed(&self) -> Call {
        let session = self.session.clone();
        self.timers
            .create_call(async move { session.claim_unclaimed() }, |py, claims| {
                let (responses, requests): (Vec<_>, Vec<_>) = claims.into_iter().unzip();
                let responses = convert_responses(py, &responses)?;
                py.check_signals()?;
                requests
                    .into_iter()
                    .for_each(kestrel_client::Pending::discard);
                Ok(responses)
            })
    }

    fn submit(
        &self,
        operation: &Bound<'_, PyAny>,
        expiry_us: Option<u64>,
        needs_receipt: bool,
    ) -> PyResult<Pending> {
        self.timers.check_process()?;
        // The conversion may run Python code, during which another thread can take the number that is the default id.
        let (request, keeps_account) = loop {
            let number = self.session.get_next_number();
            let request = convert_operation(operation, number.0)?;
            let keeps_account = operation
                .getattr(intern!(operation.py(), "account"))?
                .is_none();
            if number == self.session.get_next_number() {
                break (request, keeps_account);
            }
        };

        let options = RequestOptions {
            expiry: expiry_us.map(Timestamp),
            needs_receipt,
            ..RequestOptions::default()
        };
        let id = request
            .get_operation()
            .and_then(|operation| operation.get_client_order_id());
        let id = id.expect("an order, cancel or replace has an id");
        let result = if let Request::Extended(extended) = &request
            && let ExtendedOperation::Tagged(tagged) = &**extended
        {
            self.session
                .submit_labeled(tagged.clone(), keeps_account, options)
        } else {
            self.session
                .submit_with(&RawOperation(&request.encode()), options)
        };
        let pending = result.map_err(|error| convert_error(operation.py(), error, None))?;
        Ok(Pending::new(
            pending,
            id,
            self.request_timeout,
            self.timers.clone(),
        ))
    }

    fn void(&self, number: &Bound<'_, PyAny>) -> PyResult<()> {
        self.timers.check_process()?;
        let number = RequestNumber(convert_integer("number", number)?);
        self.session.void(number);
        Ok(())
    }

    fn acknowledge(&self, through: &Bound<'_, PyAny>) -> PyResult<()> {
        self.timers.check_process()?;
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

    fn get_market(&self) -> Call {
        self.create_query(ExtendedOperation::Market(MarketOperation::GetMarket))
    }

    fn set_kill_switch(&self, is_engaged: bool, covers_client: bool) -> Call {
        let operation = MarketOperation::SetKillSwitch {
            session: (!covers_client).then(|| self.session.get_id()),
            is_engaged,
        };
        let (session, timeout) = (self.session.clone(), self.request_timeout);
        let future = async move {
            let mut pending = session.submit(&operation)?.discard_on_drop();
            pending.wait(timeout).await?.get_book_result()
        };
        self.timers.create_call(future, convert_value)
    }

    fn close(&self) -> Call {
        let session = self.session.clone();
        let future = async move { session.close().await };
        self.timers.create_call(future, convert_value)
    }
}
