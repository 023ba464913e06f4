//! Converts Python arguments, with errors that name the parameter and the value.

use std::fmt::Display;
use std::str::FromStr;
use std::time::Duration;

use kestrel_book::Price;
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBool, PyInt, PyString, PyType};

/// A `Decimal` with a larger exponent is no price, and its positional notation could take gigabytes.
const EXPONENT_MAX: u64 = 100;

pub fn create_value_error(error: impl Display) -> PyErr {
    PyValueError::new_err(error.to_string())
}

pub fn create_type_error(name: &str, expected: &str, value: &Bound<'_, PyAny>) -> PyErr {
    PyTypeError::new_err(format!("{name} must be {expected}, not {value:?}"))
}

/// Converts an unsigned integer. `T` is `u32` or `u64`.
pub fn convert_integer<T: TryFrom<u64>>(name: &str, value: &Bound<'_, PyAny>) -> PyResult<T> {
    let integer = value.extract::<u64>().ok();
    if value.is_instance_of::<PyBool>() || integer.is_none() && !value.hasattr("__index__")? {
        return Err(create_type_error(name, "an int", value));
    }

    integer.and_then(|n| T::try_from(n).ok()).ok_or_else(|| {
        let bit_count = 8 * size_of::<T>();
        create_value_error(format!(
            "{name} must be from 0 to 2**{bit_count} - 1, not {value:?}"
        ))
    })
}

pub fn convert_flag(name: &str, value: &Bound<'_, PyAny>) -> PyResult<bool> {
    value
        .extract()
        .map_err(|_| create_type_error(name, "a bool", value))
}

pub fn parse_text<T: FromStr<Err: Display>>(name: &str, value: &Bound<'_, PyAny>) -> PyResult<T> {
    let text = value
        .cast::<PyString>()
        .map_err(|_| create_type_error(name, "a str", value))?;
    text.to_str()?.parse().map_err(create_value_error)
}

/// Refuses a `float`, which cannot hold most prices exactly. It never rounds.
pub fn convert_price(name: &str, value: &Bound<'_, PyAny>) -> PyResult<Price> {
    static DECIMAL: PyOnceLock<Py<PyType>> = PyOnceLock::new();
    let py = value.py();
    let is_decimal = value.is_instance(DECIMAL.import(py, "decimal", "Decimal")?)?;
    if !is_decimal && !value.is_instance_of::<PyString>() && !value.is_exact_instance_of::<PyInt>()
    {
        return Err(create_type_error(name, "a Decimal, an int or a str", value));
    }

    let result = parse_text(name, value.str()?.as_any());
    if result.is_ok() || !is_decimal {
        return result;
    }

    // `str` gives scientific notation for a value such as `Decimal("100").normalize()`.
    let exponent: i64 = value.call_method0(intern!(py, "adjusted"))?.extract()?;
    if exponent.unsigned_abs() > EXPONENT_MAX {
        return result;
    }
    parse_text(name, &value.call_method1("__format__", ("f",))?)
}

/// Applies `convert` unless `value` is `None`.
pub fn convert_optional<T>(
    name: &str,
    value: &Bound<'_, PyAny>,
    convert: impl FnOnce(&str, &Bound<'_, PyAny>) -> PyResult<T>,
) -> PyResult<Option<T>> {
    (!value.is_none()).then(|| convert(name, value)).transpose()
}

/// `math.inf` means no timeout.
pub fn convert_timeout(name: &str, seconds: f64) -> PyResult<Duration> {
    if seconds.is_nan() || seconds < 0.0 {
        return Err(create_value_error(format!(
            "{name} must be 0 or more seconds, not {seconds}"
        )));
    }
    Ok(Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX))
}
