//! Parsing of TOML text within a memory limit. The parser builds a tree that is up to 600 times as large as the text.

use std::ops::Range;
use std::path::Path;

use serde::de::DeserializeOwned;
use toml_parser::Source;
use toml_parser::lexer::TokenKind;

use crate::error::ConfigError;

/// It holds 400,000 symbols, or a gateway's 8,192 sessions.
const PARSER_BYTES_MAX: usize = 160 << 20;
/// A token and its parser events.
const TOKEN_BYTES: usize = 72;
const VALUE_BYTES: usize = 136;
/// The first node of a table's B-tree.
const TABLE_BYTES: usize = 1200;
/// A message can quote a key or a value of any length.
const MESSAGE_CHARACTERS_MAX: usize = 1000;

/// The content of one file.
pub(crate) struct TomlText<'a> {
    pub path: &'a Path,
    pub text: &'a str,
}

impl TomlText<'_> {
    /// Parses the concatenation of the byte `ranges`. An error does not quote its line, which may hold a key or a
    /// password.
    pub fn parse_ranges<T: DeserializeOwned>(
        &self,
        ranges: &[Range<usize>],
    ) -> Result<T, ConfigError> {
        let parts = ranges.iter().map(|range| &self.text[range.clone()]);
        if parts.clone().map(estimate_parser_bytes).sum::<usize>() > PARSER_BYTES_MAX {
            let reason = format!(
                "it has too many values, or too long ones, to be parsed in {} MiB",
                PARSER_BYTES_MAX >> 20
            );
            return Err(ConfigError::from_reason(self.path, reason));
        }

        toml::from_str(&String::from_iter(parts)).map_err(|error| {
            let offset = ranges
                .iter()
                .cloned()
                .flatten()
                .nth(error.span().unwrap_or(0..0).start);
            let preceding_bytes = self
                .text
                .bytes()
                .take(offset.or(ranges.last().map(|range| range.end)).unwrap_or(0));
            let line_number = 1 + preceding_bytes.filter(|byte| *byte == b'\n').count();
            let reason = format!(
                "line {line_number}: {:.MESSAGE_CHARACTERS_MAX$}",
                error.message()
            );
            ConfigError::from_reason(self.path, reason)
        })
    }

    /// Parses each `[[name]]` table by itself. Returns their values, and the byte ranges of the remaining text.
    pub fn parse_table_array<T: DeserializeOwned>(
        &self,
        name: &str,
    ) -> (Result<Vec<T>, ConfigError>, Vec<Range<usize>>) {
        let (mut values, mut remainder) = (Vec::new(), Vec::new());
        let mut remainder_start = 0;
        let mut header_offsets = iter_header_offsets(self.text).peekable();

        while let Some(start) = header_offsets.next() {
            let Some(header_length) = match_array_header(&self.text[start..], name) else {
                continue;
            };
            remainder.extend((remainder_start < start).then_some(remainder_start..start));
            remainder_start = header_offsets.peek().copied().unwrap_or(self.text.len());
            let body = start + header_length..remainder_start;
            match self.parse_ranges(&[body]) {
                Ok(value) => values.push(value),
                Err(error) => return (Err(error), remainder),
            }
        }
        remainder.push(remainder_start..self.text.len());
        (Ok(values), remainder)
    }
}

fn estimate_parser_bytes(text: &str) -> usize {
    let costs = Source::new(text).lex().map(|token| match token.kind() {
        TokenKind::Dot | TokenKind::LeftCurlyBracket | TokenKind::LeftSquareBracket => TABLE_BYTES,
        TokenKind::Comma | TokenKind::Equals => VALUE_BYTES,
        // An error's message holds several copies of one token, with escape sequences.
        _ if token.span().len() > MESSAGE_CHARACTERS_MAX => 32 * token.span().len(),
        _ => 3 * token.span().len(),
    });
    costs.map(|bytes| TOKEN_BYTES + bytes).sum()
}

/// Iterates over the offsets at which table headers begin.
fn iter_header_offsets(text: &str) -> impl Iterator<Item = usize> {
    let (mut depth, mut is_line_start) = (0_isize, true);
    Source::new(text).lex().filter_map(move |token| {
        let kind = token.kind();
        let is_header = is_line_start && depth == 0 && kind == TokenKind::LeftSquareBracket;
        depth += match kind {
            TokenKind::LeftSquareBracket | TokenKind::LeftCurlyBracket => 1,
            TokenKind::RightSquareBracket | TokenKind::RightCurlyBracket => -1,
            _ => 0,
        };
        is_line_start =
            kind == TokenKind::Newline || is_line_start && kind == TokenKind::Whitespace;
        is_header.then(|| token.span().start())
    })
}

/// Returns the length of the header `[[name]]`, if the first line of `text` has it and at most a comment.
fn match_array_header(text: &str, name: &str) -> Option<usize> {
    let header = text
        .split(['#', '\r', '\n'])
        .next()?
        .trim_end_matches([' ', '\t']);
    let key = header
        .strip_prefix("[[")?
        .strip_suffix("]]")?
        .trim_matches([' ', '\t']);
    let is_name = |quote| {
        key.strip_prefix(quote)
            .and_then(|key| key.strip_suffix(quote))
            == Some(name)
    };
    ["", "\"", "'"]
        .into_iter()
        .any(is_name)
        .then_some(header.len())
}
