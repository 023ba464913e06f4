//! Compares one field of a file that another program may have saved with the field that the log gives.

use kestrel_book::{Price, parse_timestamp};

use super::columns::{Column, Content, Table};

/// Significant digits that a spreadsheet keeps of a number.
const SPREADSHEET_DIGIT_COUNT: usize = 15;
/// Digits that follow a thousands separator.
const GROUP_DIGIT_COUNT: usize = 3;
/// Characters of a field that a message quotes.
const QUOTED_LENGTH_MAX: usize = 100;

/// Returns `text` in quotes, with control characters escaped.
pub(super) fn quote_text(text: &[u8]) -> String {
    let text = String::from_utf8_lossy(text);
    let prefix: String = text.chars().take(QUOTED_LENGTH_MAX).collect();
    format!("{prefix:?}")
}

/// Parses a price with a decimal point or a decimal comma. "1,250" gives `None`, because it could also mean 1250.
fn parse_price(field: &[u8]) -> Option<Price> {
    let text = str::from_utf8(field).ok()?;
    match text.split_once(',') {
        Some((_, fraction)) if fraction.len() == GROUP_DIGIT_COUNT => None,
        Some((whole, fraction)) => format!("{whole}.{fraction}").parse().ok(),
        None => text.parse().ok(),
    }
}

/// Returns whether both are times with an offset, and the same instant. Data frame libraries rewrite such a column.
fn is_same_instant(actual: &[u8], expected: &[u8]) -> bool {
    let parse_time = |field| parse_timestamp(str::from_utf8(field).ok()?).ok();
    parse_time(actual).is_some_and(|time| Some(time) == parse_time(expected))
}

/// Returns whether `actual` can only mean `expected`.
pub(super) fn is_equivalent(column: &Column, actual: &[u8], expected: &[u8]) -> bool {
    if actual == expected {
        return true;
    }
    let trimmed = actual.trim_ascii();
    match column.content {
        Content::Symbol | Content::Label => false,
        // Data frame libraries write a column with empty fields as floating-point numbers.
        Content::Integer => trimmed.strip_suffix(b".0").unwrap_or(trimmed) == expected,
        Content::TextOf("timestamp_us") if is_same_instant(trimmed, expected) => true,
        Content::Keyword | Content::Date | Content::TextOf(_) => {
            trimmed.eq_ignore_ascii_case(expected)
        }
        Content::Price => {
            trimmed == expected
                || parse_price(trimmed).is_some_and(|price| Some(price) == parse_price(expected))
        }
    }
}

/// Returns the digits of `number` before any exponent.
fn list_digits(number: &[u8]) -> Vec<u8> {
    let mantissa = number
        .iter()
        .take_while(|byte| !byte.eq_ignore_ascii_case(&b'e'));
    mantissa.copied().filter(u8::is_ascii_digit).collect()
}

/// Returns whether `actual` is `expected` with an exponent, or with zeros after the digits that a spreadsheet keeps.
fn is_rounded(actual: &[u8], expected: &[u8]) -> bool {
    let parse_number = |field: &[u8]| {
        str::from_utf8(field)
            .ok()?
            .replace(',', ".")
            .parse::<f64>()
            .ok()
    };
    let Some((actual_value, expected_value)) = parse_number(actual).zip(parse_number(expected))
    else {
        return false;
    };

    let digits = list_digits(actual);
    let has_exponent = actual.iter().any(|byte| byte.eq_ignore_ascii_case(&b'e'));
    let is_padded = list_digits(expected).len() > SPREADSHEET_DIGIT_COUNT
        && digits
            .iter()
            .skip(SPREADSHEET_DIGIT_COUNT)
            .all(|digit| *digit == b'0');
    let kept_count = digits.len().min(SPREADSHEET_DIGIT_COUNT) as i32;
    let relative_error_max = 10f64.powi(1 - kept_count);
    (has_exponent || is_padded)
        && (actual_value - expected_value).abs() <= expected_value * relative_error_max
}

/// Returns the probable cause of a difference that a spreadsheet or an editor makes, with its remedy.
fn find_cause(table: Table, column: &Column, actual: &[u8], expected: &[u8]) -> Option<String> {
    let trimmed = actual.trim_ascii();
    let is_number = matches!(column.content, Content::Integer | Content::Price);
    if is_number && is_rounded(trimmed, expected) {
        let alternative = table
            .find_text_column(column.name)
            .map(|name| format!(", or delete it and keep {name}"));
        return Some(format!(
            "A spreadsheet rounds a number to {SPREADSHEET_DIGIT_COUNT} digits or fewer; import the column as text{}",
            alternative.unwrap_or_default()
        ));
    }

    let has_separator = trimmed
        .iter()
        .any(|byte| !byte.is_ascii_digit() && *byte != b'.');
    let has_same_digits = list_digits(expected).starts_with(&list_digits(trimmed));
    let cause = match column.content {
        Content::Symbol if trimmed.eq_ignore_ascii_case(expected.trim_ascii()) => {
            "Letter case and spaces are part of a symbol"
        }
        Content::Integer if list_digits(trimmed) == expected => {
            "Save integers as plain digits, without separators"
        }
        Content::Price if has_separator && has_same_digits => {
            "Save prices with a decimal point, and without thousands separators or signs"
        }
        Content::TextOf(_) | Content::Label | Content::Date => {
            "If a spreadsheet has converted the column, import it as text"
        }
        _ => return None,
    };
    Some(cause.to_owned())
}

/// Describes how `actual` differs from `expected`, as the predicate of a sentence about its line.
pub(super) fn describe_difference(
    table: Table,
    column: &Column,
    actual: &[u8],
    expected: &[u8],
) -> String {
    let cause = find_cause(table, column, actual, expected).map(|cause| format!(". {cause}"));
    format!(
        "has {} {}, and the log gives {}{}",
        column.name,
        quote_text(actual),
        quote_text(expected),
        cause.unwrap_or_default()
    )
}
