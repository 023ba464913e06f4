//! Terminal output that does not panic on a closed pipe: lines, tables and progress.

use std::fmt;
use std::io::{self, IsTerminal};
use std::time::{Duration, Instant};

use indicatif::{HumanCount, ProgressBar, ProgressStyle};

use crate::delivery::Destination;

/// Pause between two progress lines when standard error is not a terminal.
const PROGRESS_LINE_INTERVAL: Duration = Duration::from_secs(5);

/// The reader of standard output has exited. The command ends without a message.
#[derive(Debug, thiserror::Error)]
#[error("standard output is closed")]
pub struct OutputClosed;

/// Writes a result line to standard output, and returns `anyhow::Result<()>`.
macro_rules! print_line {
    ($($argument:tt)*) => { $crate::output::write_output(format_args!("{}\n", format_args!($($argument)*))) };
}

/// Writes a notice to standard error. A failure to write it is ignored.
macro_rules! print_notice {
    ($($argument:tt)*) => { $crate::output::write_notice(format_args!($($argument)*)) };
}

pub fn write_output(text: fmt::Arguments<'_>) -> anyhow::Result<()> {
    Destination::Output
        .write_text(text.to_string())
        .map_err(convert_output_error)
}

pub fn write_notice(text: fmt::Arguments<'_>) {
    let _ = Destination::Notices.write_text(format!("{text}\n"));
}

/// Converts the error of a write to standard output.
pub fn convert_output_error(error: io::Error) -> anyhow::Error {
    match error.kind() {
        io::ErrorKind::BrokenPipe => OutputClosed.into(),
        _ => anyhow::Error::new(error).context("cannot write to standard output"),
    }
}

/// Replaces control characters, so that text from another machine cannot command the terminal.
pub fn escape_control_characters(text: &str) -> String {
    text.replace(char::is_control, "\u{fffd}")
}

/// Returns `count` with thousands separators, followed by `noun` in the singular or the plural.
pub fn format_count(count: u64, noun: &str) -> String {
    let suffix = match count {
        1 => "",
        _ if noun.ends_with("ch") => "es",
        _ => "s",
    };
    format!("{} {noun}{suffix}", HumanCount(count))
}

#[derive(Clone, Copy)]
pub enum Alignment {
    Left,
    Right,
}

/// Returns `rows` under the titles of `columns`, each column as wide as its longest cell. A row may be short.
pub fn format_table(columns: &[(&str, Alignment)], rows: &[Vec<String>]) -> String {
    let titles: Vec<String> = columns.iter().map(|(title, _)| title.to_string()).collect();
    let iter_rows = || std::iter::once(&titles).chain(rows);
    let compute_width = |index| {
        iter_rows()
            .filter_map(|row| row.get(index))
            .map(String::len)
            .max()
            .unwrap_or(0)
    };
    let widths: Vec<usize> = (0..columns.len()).map(compute_width).collect();
    let format_row = |row: &Vec<String>| {
        let cells = row
            .iter()
            .zip(columns)
            .zip(&widths)
            .map(|((cell, (_, alignment)), &width)| {
                // A format width panics above `u16::MAX`.
                let padding = " ".repeat(width - cell.chars().count());
                match alignment {
                    Alignment::Left => format!("{cell}{padding}"),
                    Alignment::Right => format!("{padding}{cell}"),
                }
            });
        cells.collect::<Vec<_>>().join("  ").trim_end().to_owned()
    };
    iter_rows().map(format_row).collect::<Vec<_>>().join("\n")
}

/// Shows a bar on a terminal, and otherwise an occasional line on standard error.
pub struct Progress {
    bar: ProgressBar,
    label: &'static str,
    /// Set when standard error is not a terminal.
    next_line_time: Option<Instant>,
}

impl Progress {
    pub fn new(label: &'static str, total: u64) -> Self {
        let style = ProgressStyle::with_template("{prefix} {wide_bar} {percent}%{msg}, {eta} left");
        let bar = ProgressBar::new(total)
            .with_style(style.expect("the template is valid"))
            .with_prefix(label);
        let next_line_time =
            (!io::stderr().is_terminal()).then(|| Instant::now() + PROGRESS_LINE_INTERVAL);
        Self {
            bar,
            label,
            next_line_time,
        }
    }

    /// Reports that `completed` of the total is done, which covers `request_count` requests.
    pub fn update(&mut self, completed: u64, request_count: u64) {
        let message = if request_count > 0 {
            format!(", {}", format_count(request_count, "request"))
        } else {
            String::new()
        };
        if self
            .next_line_time
            .is_some_and(|time| Instant::now() >= time)
        {
            let percent = 100 * completed / self.bar.length().unwrap_or(0).max(completed).max(1);
            print_notice!("{}: {percent}%{message}", self.label);
            self.next_line_time = Some(Instant::now() + PROGRESS_LINE_INTERVAL);
        }
        self.bar.set_position(completed);
        self.bar.set_message(message);
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_pads_a_cell_of_any_length() {
        let table = format_table(&[("A", Alignment::Right)], &[vec!["x".repeat(1 << 16)]]);
        assert!(table.lines().map(str::len).eq([1 << 16; 2]));
    }
}
