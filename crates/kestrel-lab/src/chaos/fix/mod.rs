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
use super::service::GATEWAY_CONFIG_NAME;

/// Above the sessions of every generated load.
const FIRST_SESSION: u32 = 1_000_000_000;
const SESSION_COUNT: u32 = 4;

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
    received_ns: u64,
}

/// What one FIX session sent and received, in order and without retransmissions.
#[derive(Clone, Debug)]
pub(super) struct Record {
    session: SessionId,
    requests: Vec<Request>,
    reports: Vec<ReceivedReport>,
}

impl Record {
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
        format!("client = {client}\n{sessions}"),
    )
}
