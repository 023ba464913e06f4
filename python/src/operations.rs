//! Converts the dataclasses of `kestrel.operations` to the book's requests.

use kestrel_book::{
    ClientOrderId, ClientTag, ExtendedOperation, NewOrder, Operation, OrderLabels, Quantity,
    Replacement, Request, TaggedOperation,
};
use pyo3::intern;
use pyo3::prelude::*;

use crate::arguments::{
    convert_flag, convert_integer, convert_optional, convert_price, create_type_error,
    create_value_error, parse_text,
};

/// The term of a client that has never acquired the lease. Only a FIX gateway acquires it.
const UNLEASED_TERM: u64 = 0;

/// Passes the name and the value of an attribute to `$convert`, or does so unless the value is `None`.
macro_rules! read_field {
    ($object:ident.$name:ident, $convert:expr) => {
        $convert(
            stringify!($name),
            &$object.getattr(intern!($object.py(), stringify!($name)))?,
        )?
    };
    ($object:ident.$name:ident, optional $convert:expr) => {
        read_field!($object.$name, |name, value| convert_optional(
            name, value, $convert
        ))
    };
}

/// `default_id` is used if the operation has no `client_order_id`.
pub fn convert_operation(object: &Bound<'_, PyAny>, default_id: u64) -> PyResult<Request> {
    let kind = object.getattr_opt(intern!(object.py(), "_KIND"))?;
    let convert = match kind.as_ref().and_then(|kind| kind.extract().ok()) {
        Some("new") => convert_new_order,
        Some("cancel") => convert_cancel,
        Some("replace") => convert_replace,
        _ => {
            let expected = "a NewOrder, a Cancel or a Replace";
            return Err(create_type_error("operation", expected, object));
        }
    };

    let id = read_field!(object.client_order_id, optional convert_integer);
    let operation = convert(object, ClientOrderId(id.unwrap_or(default_id)))?;
    attach_labels(object, operation)
}

fn convert_new_order(
    order: &Bound<'_, PyAny>,
    client_order_id: ClientOrderId,
) -> PyResult<Operation> {
    Ok(Operation::New(NewOrder {
        time_in_force: read_field!(order.time_in_force, parse_text),
        is_post_only: read_field!(order.is_post_only, convert_flag),
        is_short_sale: read_field!(order.is_short_sale, convert_flag),
        self_trade_prevention: read_field!(order.self_trade_prevention, parse_text),
        ..NewOrder::new(
            client_order_id,
            read_field!(order.symbol, parse_text),
            read_field!(order.side, parse_text),
            read_field!(order.price, optional convert_price),
            Quantity(read_field!(order.quantity, convert_integer)),
        )
    }))
}

fn convert_cancel(
    cancel: &Bound<'_, PyAny>,
    client_order_id: ClientOrderId,
) -> PyResult<Operation> {
    let target_id = read_field!(cancel.original_client_order_id, convert_integer);
    Ok(Operation::Cancel {
        client_order_id,
        original_client_order_id: ClientOrderId(target_id),
    })
}

fn convert_replace(
    replace: &Bound<'_, PyAny>,
    client_order_id: ClientOrderId,
) -> PyResult<Operation> {
    let target_id = read_field!(replace.original_client_order_id, convert_integer);
    Ok(Operation::Replace(Replacement {
        client_order_id,
        original_client_order_id: ClientOrderId(target_id),
        price: read_field!(replace.price, convert_price),
        quantity: Quantity(read_field!(replace.quantity, convert_integer)),
        includes_fills: read_field!(replace.includes_fills, convert_flag),
    }))
}

/// Returns a tagged request if `object` has a `cl_ord_id`.
fn attach_labels(object: &Bound<'_, PyAny>, operation: Operation) -> PyResult<Request> {
    let cl_ord_id: Option<String> = read_field!(object.cl_ord_id, optional parse_text);
    let account: Option<String> = read_field!(object.account, optional parse_text);
    let replaces_as_post_only = matches!(operation, Operation::Replace(_))
        && read_field!(object.is_post_only, convert_flag);
    let Some(cl_ord_id) = cl_ord_id else {
        if account.is_some() || replaces_as_post_only {
            let message = "account, and is_post_only of a Replace, need a cl_ord_id";
            return Err(create_value_error(message));
        }
        return Ok(Request::Basic(operation));
    };

    let labels = OrderLabels {
        cl_ord_id: cl_ord_id.as_bytes(),
        account: account.as_deref().unwrap_or_default().as_bytes(),
    };
    let tagged = TaggedOperation {
        term: UNLEASED_TERM,
        operation,
        replaces_as_post_only,
        tag: labels.to_tag().map_err(create_value_error)?,
    };
    Ok(Request::Extended(ExtendedOperation::Tagged(tagged).into()))
}

/// Returns the `cl_ord_id` and the `account` in an order's tag.
#[pyfunction]
pub fn parse_labels(tag: &[u8]) -> PyResult<(Option<String>, Option<String>)> {
    Ok(decode_labels(
        &ClientTag::new(tag).map_err(create_value_error)?,
    ))
}

pub fn decode_labels(tag: &ClientTag) -> (Option<String>, Option<String>) {
    let labels = OrderLabels::from_tag(tag);
    let decode = |bytes: &[u8]| (!bytes.is_empty()).then(|| String::from_utf8_lossy(bytes).into());
    (decode(labels.cl_ord_id), decode(labels.account))
}
