//! FIX traders that record what they send to the gateway and what they receive, and the check of those records.

mod check;
pub mod command;
mod flow;
#[cfg(test)]
pub(super) mod tests;
mod trader;

use std::fs;
use std::path::Path;
use std::time::Duration;

use kestrel_book::{Operation, Price, Side};
use kestrel_protocol::ids::{ClientId, SessionId};
use serde::{Deserialize, Serialize};

pub(super) use self::check::{check_record, create_row};
pub(super) use self::flow::generate_request;
pub(super) use self::trader::Trader;
use super::cluster::copy_directory;
use super::service::{GATEWAY_CONFIG_NAME, Service};

/// Above the sessions of every generated load.
const FIRST_SESSION: u32 = 1_000_000_000;
const SESSION_COUNT: u32 = 4;
/// The default of every release.
const STATE_DIRECTORY: &str = "gateway-state";
/// The time for all threads of a process to stop after SIGSTOP.
const PAUSE_DURATION: Duration = Duration::from_millis(50);

/// One order, cancel or replace. The ids in `operation` are ClOrdIDs, which are indexes into [`Record::requests`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Request {
    pub operation: Operation,
    /// Of the order that the request enters or names.
    pub side: Side,
    pub sent_ns: u64,
}

/// The checked fields of an ExecutionReport or an OrderCancelReject.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Report {
    New {
        leaves_quantity: u64,
    },
    Replaced {
        cumulative_quantity: u64,
        leaves_quantity: u64,
    },
    Trade {
        price: Price,
        quantity: u64,
        cumulative_quantity: u64,
        leaves_quantity: u64,
    },
    Canceled {
        cumulative_quantity: u64,
    },
    Rejected,
    CancelRejected,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct ReceivedReport {
    /// The ClOrdID.
    request_index: usize,
    report: Report,
    /// Empty for an OrderCancelReject.
    execution_id: Vec<u8>,
    /// PossResend.
    is_resend: bool,
    received_ns: u64,
}

/// What one FIX session sent and received, in order and without retransmissions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Record {
    session: SessionId,
    requests: Vec<Request>,
    reports: Vec<ReceivedReport>,
    /// The index of the first request after each sequence reset, which drops the requests that had not executed.
    reset_indexes: Vec<usize>,
    /// Whether the gateway may have lost its latest writes, after which it may repeat reports without a reset.
    allows_resends: bool,
}

impl Record {
    fn new(session: SessionId) -> Self {
        Self {
            session,
            requests: Vec::new(),
            reports: Vec::new(),
            reset_indexes: Vec::new(),
            allows_resends: false,
        }
    }

    pub fn summarize_counts(&self) -> String {
        let resend_count = self
            .reports
            .iter()
            .filter(|report| report.is_resend)
            .count();
        format!(
            "{} requests; {} reports, {resend_count} of them with 97=Y; {} sequence resets",
            self.requests.len(),
            self.reports.len(),
            self.reset_indexes.len()
        )
    }

    pub fn count_reports(&self) -> usize {
        self.reports.len()
    }
}

pub(super) fn iter_sessions() -> impl Iterator<Item = SessionId> {
    (FIRST_SESSION..FIRST_SESSION + SESSION_COUNT).map(SessionId)
}

/// Writes the gateway's configuration into the cluster's `directory`. A session's id is also its comp_id.
///
/// Release 0.1.0 refuses the file if `shortens_takeover` is set.
pub(super) fn write_gateway_config(
    directory: &Path,
    client: ClientId,
    shortens_takeover: bool,
) -> std::io::Result<()> {
    let format_session =
        |id| format!("[[session]]\ncomp_id = '{id}'\nid = {id}\nallow_unauthenticated = true\n");
    let sessions: String = iter_sessions().map(format_session).collect();
    let takeover = if shortens_takeover {
        "takeover_seconds = 3"
    } else {
        ""
    };
    fs::write(
        directory.join(GATEWAY_CONFIG_NAME),
        format!("client = {client}\n{takeover}\n{sessions}"),
    )
}

/// Kills the gateway of the cluster in `directory`, and removes its state.
pub(super) fn wipe_gateway(gateway: &mut Service, directory: &Path) -> anyhow::Result<()> {
    gateway.kill_process()?;
    match fs::remove_dir_all(directory.join(STATE_DIRECTORY)) {
        Err(error) if error.kind() != std::io::ErrorKind::NotFound => Err(error.into()),
        _ => Ok(()),
    }
}

/// Kills the gateway, and removes what it has written during `age`, as a power loss or a restored copy does.
pub(super) fn roll_back_gateway(
    gateway: &mut Service,
    directory: &Path,
    age: Duration,
) -> anyhow::Result<()> {
    let state = directory.join(STATE_DIRECTORY);
    let copy = directory.join("old-gateway").join(STATE_DIRECTORY);
    if !gateway.is_running() {
        return Ok(());
    }
    fs::create_dir_all(directory.join("old-gateway"))?;
    gateway.set_paused(true);
    std::thread::sleep(PAUSE_DURATION);
    copy_directory(&state, &copy)?;
    gateway.set_paused(false);
    std::thread::sleep(age);
    wipe_gateway(gateway, directory)?;
    Ok(fs::rename(copy, state)?)
}
