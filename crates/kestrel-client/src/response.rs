//! The completed answer to a request.

use kestrel_book::{OperationResult, OrderResult};
use kestrel_protocol::client::{Path, Receipt};
use kestrel_protocol::codec::{self, DecodeError};
use kestrel_protocol::ids::{Position, RequestNumber};
use kestrel_protocol::request::Outcome;
use serde::Deserialize;

use crate::{Error, Rejection, UnknownCause};

/// The verified answer to a request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Response {
    /// The request's number in its session.
    pub number: RequestNumber,
    /// The index in the total order, if the application executed the request.
    pub position: Option<Position>,
    /// The encoded result.
    pub result: Vec<u8>,
    /// `None` for a result that was recovered from an earlier process.
    pub path: Option<Path>,
    /// Set if the request had [`crate::RequestOptions::needs_receipt`].
    pub receipt: Option<Box<Receipt>>,
    /// Set if a recovered or unclaimed request had expired, was voided or was over a limit. An awaited one returns an error instead.
    pub rejection: Option<Rejection>,
}

/// Returns the reason in the `result` of a `RecordRejection`.
fn decode_recorded_rejection(result: &[u8]) -> Option<Rejection> {
    match codec::decode(result).ok()? {
        OperationResult::RecordedRejection(reason) => codec::decode(reason.as_bytes()).ok(),
        _ => None,
    }
}

impl Response {
    pub(crate) fn from_outcome(number: RequestNumber, outcome: Outcome<'_>) -> Self {
        let (position, result, rejection) = match outcome {
            Outcome::Executed { position, result } => match decode_recorded_rejection(result) {
                None => (Some(position), result, None),
                rejection => (None, &[][..], rejection),
            },
            Outcome::Administered(result) => (None, result, None),
            Outcome::Expired => (None, &[][..], Some(Rejection::Expired)),
            Outcome::Voided => (None, &[][..], Some(Rejection::Voided)),
            Outcome::OverLimit(limit) => (None, &[][..], Some(Rejection::OverLimit(limit))),
            _ => unreachable!("only an outcome that consumes its request number is delivered"),
        };
        Self {
            number,
            position,
            result: result.to_vec(),
            path: None,
            receipt: None,
            rejection,
        }
    }

    /// Decodes the result as the type that belongs to the operation.
    pub fn decode<'a, T: Deserialize<'a>>(&'a self) -> Result<T, Error> {
        match self.rejection {
            Some(rejection) => Err(rejection.into()),
            None => codec::decode(&self.result).map_err(|error| self.describe_unexpected(error)),
        }
    }

    /// Returns the quantities of an accepted order, cancel or replace. The book's refusal is [`Error::Rejected`].
    pub fn get_order_result(&self) -> Result<OrderResult, Error> {
        match self.decode()? {
            OperationResult::Accepted(quantities) => Ok(quantities),
            OperationResult::Tagged(result) => result
                .outcome
                .map_err(|reason| Rejection::Book(reason).into()),
            result => Err(self.convert_to_error(&result)),
        }
    }

    /// Returns the error for a `result` that is not the expected one: the book's refusal, or an unknown outcome.
    pub(crate) fn convert_to_error(&self, result: &OperationResult) -> Error {
        match result.get_reject_reason() {
            Some(reason) => Rejection::Book(reason).into(),
            None => self.describe_unexpected(DecodeError::Invalid(
                "the result belongs to another kind of operation",
            )),
        }
    }

    /// Returns any result of the book. Its refusal is [`Error::Rejected`].
    pub fn get_book_result(&self) -> Result<OperationResult, Error> {
        let result: OperationResult = self.decode()?;
        match result.get_reject_reason() {
            Some(reason) => Err(Rejection::Book(reason).into()),
            None => Ok(result),
        }
    }

    fn describe_unexpected(&self, error: DecodeError) -> Error {
        Error::OutcomeUnknown {
            number: self.number,
            cause: UnknownCause::UnexpectedResult(error),
        }
    }
}
