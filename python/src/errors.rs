//! Converts the client's errors to the exceptions of `kestrel.errors`.

use kestrel_book::RejectReason;
use kestrel_client::{Error, NotSent, Rejection, Response, StreamError as RustStreamError};
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use pythonize::pythonize;

pyo3::import_exception!(kestrel.errors, ConfigurationError);
pyo3::import_exception!(kestrel.errors, InFlightLeaseLostError);
pyo3::import_exception!(kestrel.errors, LeaseLostError);
pyo3::import_exception!(kestrel.errors, NotSentError);
pyo3::import_exception!(kestrel.errors, OutcomeUnknownError);
pyo3::import_exception!(kestrel.errors, RejectedError);
pyo3::import_exception!(kestrel.errors, StreamError);

/// Returns the value of `RejectedError.reason`.
pub fn format_reason(py: Python<'_>, rejection: Rejection) -> PyResult<String> {
    let reason = match rejection {
        Rejection::Book(reason) => return pythonize(py, &reason)?.extract(),
        Rejection::Expired => "expired",
        Rejection::Voided => "voided",
        Rejection::OverLimit(_) => "over_limit",
        Rejection::Session(_) => "session_refused",
        Rejection::DuplicateClOrdId => "duplicate_cl_ord_id",
        Rejection::Labels(_) => "invalid_labels",
    };
    Ok(reason.to_owned())
}

/// `response` is the completed answer that holds the error, if there is one.
pub fn convert_error(py: Python<'_>, error: Error, response: Option<&Response>) -> PyErr {
    let message = error.to_string();
    match error {
        Error::NotSent(NotSent::LeaseLost(..)) => LeaseLostError::new_err(message),
        Error::NotSent(_) => NotSentError::new_err(message),
        Error::OutcomeUnknown { number, .. } => OutcomeUnknownError::new_err((message, number.0)),
        Error::Rejected(rejection) => {
            let position = response.and_then(|response| Some(response.position?.0));
            let receipt = response.and_then(|response| encode_receipt(py, response));
            match format_reason(py, rejection) {
                Ok(reason) if rejection == Rejection::Book(RejectReason::LeaseLapsed) => {
                    InFlightLeaseLostError::new_err((message, reason, position, receipt))
                }
                Ok(reason) => RejectedError::new_err((message, reason, position, receipt)),
                Err(error) => error,
            }
        }
    }
}

pub fn encode_receipt(py: Python<'_>, response: &Response) -> Option<Py<PyBytes>> {
    let receipt = response.receipt.as_ref()?;
    Some(PyBytes::new(py, &receipt.encode()).unbind())
}

pub fn convert_stream_error(error: RustStreamError) -> PyErr {
    let resume_cursor = match error {
        RustStreamError::Expired { resume, .. } | RustStreamError::HistoryLost { resume, .. } => {
            Some(resume.to_string())
        }
        _ => None,
    };
    StreamError::new_err((error.to_string(), resume_cursor))
}
