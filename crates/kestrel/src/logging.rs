//! Structured logs on standard error, for the commands that run as services.

use std::io::{self, IsTerminal};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{process, thread};

use tracing::level_filters::LevelFilter;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};

/// Lines that wait for standard error. Further ones are dropped, so that a stalled reader blocks no thread.
const QUEUED_LINE_COUNT_MAX: usize = 16_384;
/// How long an ending service may wait for standard error.
const EXIT_TIMEOUT: Duration = Duration::from_secs(3);

static IS_JSON: AtomicBool = AtomicBool::new(false);
static WRITER_GUARD: Mutex<Option<WorkerGuard>> = Mutex::new(None);

/// Logs the `error` that ends a service, and returns true, if the log is JSON and so has no other lines.
pub fn log_fatal_error(error: &anyhow::Error) -> bool {
    let is_json = IS_JSON.load(Ordering::Relaxed);
    if is_json {
        tracing::error!("{error:#}");
    }
    is_json
}

/// Writes the queued lines. If standard error then blocks the process, it exits after [`EXIT_TIMEOUT`].
pub fn flush_log(has_failed: bool) {
    let Some(guard) = WRITER_GUARD.lock().expect("no holder panics").take() else {
        return;
    };
    _ = thread::Builder::new().spawn(move || {
        thread::sleep(EXIT_TIMEOUT);
        process::exit(has_failed.into());
    });
    drop(guard);
}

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
        let (writer, guard) = NonBlockingBuilder::default()
            .buffered_lines_limit(QUEUED_LINE_COUNT_MAX)
            .thread_name("stderr")
            .finish(io::stderr());
        *WRITER_GUARD.lock().expect("no holder panics") = Some(guard);

        let is_json =
            matches!(self.log_format, LogFormat::Json) && self.log_level != LevelFilter::OFF;
        IS_JSON.store(is_json, Ordering::Relaxed);

        // An internal error would be reported with `eprintln!`, which panics if standard error is closed.
        let builder = tracing_subscriber::fmt()
            .with_writer(writer)
            .log_internal_errors(false);
        let builder = builder.with_max_level(self.log_level).with_target(false);
        match self.log_format {
            LogFormat::Text => builder.with_ansi(io::stderr().is_terminal()).init(),
            LogFormat::Json => builder.json().flatten_event(true).init(),
        }
    }
}
