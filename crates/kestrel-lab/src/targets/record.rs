//! The result of one run, and its form as one short line: `NAME KEY=VALUE ...`.

use std::fmt;

use anyhow::{Context, ensure};

use super::cases::{Case, find_case};
use super::figures::{Figure, format_value};

/// Each character of a trace is a latency 2^(1/4) times that of the previous one in this alphabet.
const TRACE_ALPHABET: &str = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
const TRACE_LATENCY_MIN_MS: f64 = 0.25;
const TRACE_STEPS_PER_DOUBLING: f64 = 4.0;
/// Characters of a failure's cause that the line keeps.
const ERROR_LENGTH_MAX: usize = 100;

#[derive(Clone, Debug)]
pub struct Record {
    pub case: &'static Case,
    pub name: String,
    pub values: Vec<(Figure, f64)>,
    /// Around a primary failure: the highest latency of each interval, in milliseconds.
    pub trace_ms: Vec<f64>,
    /// Set if the run could not be made, its fault had no effect, or its history is invalid.
    pub error: Option<String>,
}

impl Record {
    pub fn new(case: &'static Case, name: &str) -> Self {
        Self {
            case,
            name: name.to_owned(),
            values: Vec::new(),
            trace_ms: Vec::new(),
            error: None,
        }
    }

    pub fn get_value(&self, figure: Figure) -> Option<f64> {
        self.values
            .iter()
            .find(|(other, _)| *other == figure)
            .map(|(_, value)| *value)
    }

    /// Replaces any earlier value of `figure`.
    pub fn set_value(&mut self, figure: Figure, value: f64) {
        self.values.retain(|(other, _)| *other != figure);
        self.values.push((figure, value));
    }

    /// Returns `None` if the first word of `line` is not a run's name, so that other output can surround the lines.
    pub fn parse_line(line: &str) -> anyhow::Result<Option<Self>> {
        let (fields, error) = line
            .split_once(" error=")
            .map_or((line, None), |(fields, error)| (fields, Some(error)));
        let mut fields = fields.split_whitespace();
        let name = fields.next().unwrap_or_default();
        let Some(case) = name.split('@').next().and_then(find_case) else {
            return Ok(None);
        };
        let mut record = Self {
            error: error.map(str::to_owned),
            ..Self::new(case, name)
        };
        for field in fields {
            let (key, value) = field
                .split_once('=')
                .with_context(|| format!("expected KEY=VALUE; found {field:?}"))?;
            if key == "trace" {
                record.trace_ms = value
                    .chars()
                    .map(decode_latency)
                    .collect::<Option<_>>()
                    .context("invalid trace")?;
                continue;
            }
            let figure = case
                .list_figures()
                .into_iter()
                .find(|figure| figure.key == key);
            let figure = figure.with_context(|| format!("{name} has no figure {key:?}"))?;
            let value = value.parse().ok().filter(|value: &f64| !value.is_nan());
            record.set_value(
                figure,
                value.with_context(|| format!("{field:?} holds no number"))?,
            );
        }
        ensure!(
            error.is_some() || !record.values.is_empty(),
            "{name} has no figures"
        );
        Ok(Some(record))
    }
}

fn encode_latency(latency_ms: f64) -> char {
    let index =
        ((latency_ms / TRACE_LATENCY_MIN_MS).log2() * TRACE_STEPS_PER_DOUBLING).round() as usize;
    TRACE_ALPHABET.as_bytes()[index.min(TRACE_ALPHABET.len() - 1)].into()
}

fn decode_latency(character: char) -> Option<f64> {
    Some(
        TRACE_LATENCY_MIN_MS
            * (TRACE_ALPHABET.find(character)? as f64 / TRACE_STEPS_PER_DOUBLING).exp2(),
    )
}

impl fmt::Display for Record {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.name)?;
        for figure in self.case.list_figures() {
            if let Some(value) = self.get_value(figure) {
                write!(formatter, " {}={}", figure.key, format_value(value))?;
            }
        }
        if !self.trace_ms.is_empty() {
            write!(
                formatter,
                " trace={}",
                String::from_iter(self.trace_ms.iter().copied().map(encode_latency))
            )?;
        }
        match &self.error {
            Some(error) => write!(
                formatter,
                " error={:.ERROR_LENGTH_MAX$}",
                error.replace('\n', " ")
            ),
            None => Ok(()),
        }
    }
}

/// Returns the runs in `text`.
pub fn parse_records(text: &str) -> anyhow::Result<Vec<Record>> {
    let parse_line = |(index, line)| {
        Record::parse_line(line)
            .with_context(|| format!("line {index}"))
            .transpose()
    };
    (1..).zip(text.lines()).filter_map(parse_line).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_survive_a_round_trip_among_other_output() {
        let lines = [
            "primary-killed p50=1.25 gap=31.5 miss=0 trace=08Az",
            "peak@1000k error=verification failed: a=b",
        ];
        let records = parse_records(&format!(
            "9=3 gap=1\n{}\n\n| healthy | 3 |\n{}\r\n",
            lines[0], lines[1]
        ))
        .unwrap();
        assert_eq!(
            records.iter().map(Record::to_string).collect::<Vec<_>>(),
            lines
        );
        assert_eq!(records[0].trace_ms[..2], [0.25, 1.0]);
    }

    #[test]
    fn damaged_line_is_reported_with_its_number() {
        for line in [
            "healthy p50",
            "healthy p50=fast",
            "healthy gap=3",
            "primary-killed trace=!",
            "healthy",
        ] {
            assert_eq!(
                parse_records(&format!("\n{line}")).unwrap_err().to_string(),
                "line 2"
            );
        }
    }
}
