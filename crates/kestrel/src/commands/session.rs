//! `kestrel session`: a client's own sessions.

use crate::connection::ClientArguments;
use crate::output::format_count;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Remove a session and its unacknowledged results from the cluster; its resting orders stay
    Close(ClientArguments),
}

pub fn run_command(Command::Close(arguments): Command) -> anyhow::Result<()> {
    let connection = arguments.connect()?;
    connection.close_session()?;
    let session = &connection.session;
    let results = format_count(
        session.get_recovered().len() as u64,
        "unacknowledged result",
    );
    print_line!(
        "closed session {}, and discarded {results}",
        session.get_id()
    )
}
