//! Progress of long work on standard error: a spinner on a terminal, and otherwise an occasional line.

use std::time::{Duration, Instant};

use indicatif::ProgressBar;

/// Time between two lines when standard error is not a terminal.
const LINE_INTERVAL: Duration = Duration::from_secs(5);

pub struct Progress {
    spinner: ProgressBar,
    last_line: Instant,
    is_quiet: bool,
}

impl Progress {
    pub fn new(is_quiet: bool) -> Self {
        let spinner = if is_quiet {
            ProgressBar::hidden()
        } else {
            ProgressBar::new_spinner()
        };
        Self {
            spinner,
            last_line: Instant::now(),
            is_quiet,
        }
    }

    /// Replaces the current state with `message`.
    pub fn update_state(&mut self, message: String) {
        if !self.spinner.is_hidden() {
            self.spinner.set_message(message);
        } else if self.last_line.elapsed() >= LINE_INTERVAL {
            self.last_line = Instant::now();
            self.print_line(&message);
        }
    }

    /// Prints a line that stays.
    pub fn print_line(&self, line: &str) {
        if !self.is_quiet {
            self.spinner.suspend(|| eprintln!("{line}"));
        }
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.spinner.finish_and_clear();
    }
}
