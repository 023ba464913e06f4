//! The form of a symbol in CSV files, which a spreadsheet never evaluates as a formula.

use std::borrow::Cow;

use crate::{ParseError, Symbol};

/// Leading apostrophes are skipped so that the escape is reversible.
fn is_formula(text: &str) -> bool {
    text.trim_start_matches(['\'', ' '])
        .starts_with(['=', '+', '-', '@'])
}

/// Returns `text`, after an apostrophe if it would begin a formula. It adds no CSV quotes.
pub fn escape_formula(text: &str) -> Cow<'_, str> {
    if is_formula(text) {
        format!("'{text}").into()
    } else {
        text.into()
    }
}

impl Symbol {
    /// Returns the symbol, after an apostrophe if it would begin a formula. It adds no CSV quotes.
    pub fn to_csv_field(&self) -> Cow<'_, str> {
        escape_formula(self.as_str())
    }

    /// Parses a plain symbol, or the output of [`Self::to_csv_field`].
    pub fn from_csv_field(field: &str) -> Result<Self, ParseError> {
        field
            .strip_prefix('\'')
            .filter(|text| is_formula(text))
            .unwrap_or(field)
            .parse()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn formula_is_escaped_reversibly() {
        for (text, expected) in [
            ("BRK-B", "BRK-B"),
            ("=1+2+3+4", "'=1+2+3+4"),
            ("'@A", "''@A"),
            ("'A", "'A"),
        ] {
            let symbol: Symbol = text.parse().unwrap();
            assert_eq!(symbol.to_csv_field(), expected);
            assert_eq!(Symbol::from_csv_field(expected), Ok(symbol));
        }
    }
}
