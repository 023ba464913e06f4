//! The `kestrel` command line. `docs/commands.md` is its reference.

#[macro_use]
mod output;
mod peer_silence;
mod time_zones;

mod arguments;
mod cluster_status;
mod commands;
mod connection;
mod delivery;
mod describe;
mod logging;
mod market_arguments;
mod process_setup;
mod processes;
mod symbol_check;

use std::process::ExitCode;

use clap::Parser;

/// A request may or may not have executed, or its result could not be written. Other failures give 1, and usage errors 2.
const EXIT_OUTCOME_UNKNOWN: u8 = 3;
/// `audit verify` has found invalid envelopes in an otherwise valid history.
const EXIT_INVALID_ENVELOPES: u8 = 4;

/// A Byzantine-tolerant order sequencer with a replicated order book. Try `kestrel demo`.
#[derive(Parser)]
#[command(name = "kestrel", version)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    process_setup::prepare_process();
    let result = commands::run_command(Arguments::parse().command);
    let output_result = delivery::write_deferred_text().map_err(output::convert_output_error);
    let result = result.and(output_result);
    let is_logged = result.as_ref().is_err_and(logging::log_fatal_error);
    logging::flush_log(result.is_err());
    let Err(error) = result else {
        return ExitCode::SUCCESS;
    };
    if error.is::<output::OutputClosed>() {
        return ExitCode::SUCCESS;
    }
    if !is_logged {
        print_notice!("error: {error:#}");
    }
    match error.downcast_ref() {
        Some(kestrel_client::Error::OutcomeUnknown { .. }) => EXIT_OUTCOME_UNKNOWN.into(),
        _ if delivery::has_undelivered_result() => {
            print_notice!(
                "note: the request has completed; the session's next command shows its result"
            );
            EXIT_OUTCOME_UNKNOWN.into()
        }
        _ if error.is::<commands::InvalidEnvelopes>() => EXIT_INVALID_ENVELOPES.into(),
        _ => ExitCode::FAILURE,
    }
}
