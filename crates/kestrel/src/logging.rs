//! Structured logs on standard error, for the commands that run as services.

use std::io::{self, IsTerminal};

use tracing::level_filters::LevelFilter;

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

#[derive(clap::Args)]
pub struct LogArguments {
    /// The format of log lines on standard error
    #[arg(
        long,
        value_name = "FORMAT",
        env = "KESTREL_LOG_FORMAT",
        default_value = "text"
    )]
    log_format: LogFormat,
    /// off, error, warn, info, debug or trace
    #[arg(
        long,
        value_name = "LEVEL",
        env = "KESTREL_LOG_LEVEL",
        default_value = "info"
    )]
    log_level: LevelFilter,
}

impl LogArguments {
    /// Installs the global subscriber. Call it once.
    pub fn install_subscriber(&self) {
        // An internal error would be reported with `eprintln!`, which panics if standard error is closed.
        let builder = tracing_subscriber::fmt()
            .with_writer(io::stderr)
            .log_internal_errors(false);
        let builder = builder.with_max_level(self.log_level).with_target(false);
        match self.log_format {
            LogFormat::Text => builder.with_ansi(io::stderr().is_terminal()).init(),
            LogFormat::Json => builder.json().flatten_event(true).init(),
        }
    }
}
