//! FIX traders that record what they send to the gateway and what they receive, and the check of those records.

mod check;
mod flow;
#[cfg(test)]
mod tests;
mod trader;

use std::fs;
use std::path::Path;

use kestrel_book::{Operation, Price, Side};
use kestrel_protocol::ids::{ClientId, SessionId};

pub(super) use self::check::check_record;
pub(super) use self::trader::Trader;
use super::service::{GATEWAY_CONFIG_NAME, Service};

/// Above the sessions of every generated load.
const FIRST_SESSION: u32 = 1_000_000_000;
const SESSION_COUNT: u32 = 4;
const STATE_DIRECTORY: &str = "gateway-state";

/// One order, cancel or replace. The ids in `operation` are ClOrdIDs, which are indexes into [`Record::requests`].
#[derive(Clone, Debug)]
struct Request {
    operation: Operation,
    /// Of the order that the request enters or names.
    side: Side,
    sent_ns: u64,
}

/// The checked fields of an ExecutionReport or an OrderCancelReject.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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

#[derive(Clone, Debug)]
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
#[derive(Clone, Debug)]
pub(super) struct Record {
    session: SessionId,
    requests: Vec<Request>,
    reports: Vec<ReceivedReport>,
    /// The index of the first request after each sequence reset, which drops the requests that had not executed.
    reset_indexes: Vec<usize>,
}

impl Record {
    fn new(session: SessionId) -> Self {
        Self {
            session,
            requests: Vec::new(),
            reports: Vec::new(),
            reset_indexes: Vec::new(),
        }
    }
    pub fn count_reports(&self) -> usize {
        self.reports.len()
    }
}

pub(super) fn iter_sessions() -> impl Iterator<Item = SessionId> {
    (FIRST_SESSION..FIRST_SESSION + SESSION_COUNT).map(SessionId)
}

/// Writes the gateway's configuration into the cluster's `directory`. A session's id is also its comp_id.
pub(super) fn write_gateway_config(directory: &Path, client: ClientId) -> std::io::Result<()> {
    let format_session =
        |id| format!("[[session]]\ncomp_id = '{id}'\nid = {id}\nallow_unauthenticated = true\n");
    let sessions: String = iter_sessions().map(format_session).collect();
    fs::write(
        directory.join(GATEWAY_CONFIG_NAME),
        format!(
            "client = {client}\nstate_directory = '{STATE_DIRECTORY}'\ntakeover_seconds = 3\n{sessions}"
        ),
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
