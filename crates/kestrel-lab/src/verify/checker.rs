//! Compares the executions of the final order with the rows of the histories, in one pass.

use foldhash::HashMap;
use kestrel_book::Operation;
use kestrel_protocol::ids::{ClientId, Epoch, SessionId};

use super::rows::{CompletedRow, Histories, IncompleteRow};
use super::sessions::Execution;
use super::{Verdict, Violation};

/// The latest send time among some of the requests that the final order has passed.
#[derive(Clone, Copy, Default)]
struct LatestSend {
    sent_ns: u64,
    position: u64,
}

/// The last execution of a session that a completed row claimed.
struct SessionState {
    epoch: Epoch,
    file_index: u32,
    send: LatestSend,
    operation: Option<Operation>,
    /// A later execution in the same epoch that no row accounts for. It is a violation once another row follows,
    /// because the history of a process that was killed lacks only a suffix of each session.
    unrecorded_position: Option<u64>,
}

pub(super) struct Checker {
    histories: Histories,
    clock_error_ns: u64,
    sessions: HashMap<(ClientId, SessionId), SessionState>,
    latest_sends: Vec<LatestSend>,
    latest_send_of_all: LatestSend,
    /// For the first index of each run of incomplete rows with one session, id and file: how many have executed.
    matched_counts: HashMap<usize, usize>,
    verdict: Verdict,
}

impl Checker {
    pub fn new(histories: Histories, clock_error_ns: u64) -> Self {
        let refused_count = histories
            .incomplete
            .iter()
            .filter(|row| row.is_refused)
            .count() as u64;
        let verdict = Verdict {
            completed_count: histories.completed_count,
            refused_count,
            unanswered_count: histories.incomplete.len() as u64 - refused_count,
            clock_error_us: clock_error_ns / 1000,
            ..Verdict::default()
        };
        Self {
            latest_sends: vec![LatestSend::default(); histories.files.len()],
            histories,
            clock_error_ns,
            sessions: HashMap::default(),
            latest_send_of_all: LatestSend::default(),
            matched_counts: HashMap::default(),
            verdict,
        }
    }

    pub fn describe_progress(&self) -> String {
        let positions = self
            .histories
            .files
            .iter()
            .filter_map(|file| file.positions.as_ref());
        let position_max = positions
            .map(|positions| *positions.end())
            .max()
            .unwrap_or(0);
        format!(
            "replaying the final order: position {} of {position_max}",
            self.verdict.executed_count
        )
    }

    pub fn has_unchecked_rows(&mut self) -> bool {
        self.histories.completed.peek_row().is_some()
    }

    /// Checks the next execution of the final order.
    pub fn check_execution(&mut self, execution: &Execution) {
        self.verdict.executed_count += 1;
        let client_order_id = execution
            .operation
            .and_then(|operation| operation.get_client_order_id())
            .map(|id| id.0);
        // The row of a query or a mass cancel has the id 0.
        let row_id = execution.operation.map(|_| client_order_id.unwrap_or(0));
        let mut is_claimed = false;
        while let Some(row) = self.histories.completed.take_row(execution.position) {
            if (row.session, Some(row.client_order_id)) != (execution.session.0, row_id) {
                let (session, operation) = (execution.session, execution.operation);
                let describe =
                    || format!("the final order has session {session} there, with {operation:?}");
                self.report_row(Violation::WrongPosition, &row, describe);
            } else if std::mem::replace(&mut is_claimed, true) {
                self.report_row(Violation::SharedPosition, &row, || {
                    "another row claims the same execution".into()
                });
            } else {
                self.check_result(&row, execution);
                self.check_real_time_order(&row);
                self.check_session_order(&row, execution);
            }
        }
        if let Some(client_order_id) = client_order_id.filter(|_| !is_claimed) {
            self.check_unclaimed(execution, client_order_id);
        }
    }

    /// Reports the completed rows beyond the end of the final order.
    pub fn finish(mut self) -> anyhow::Result<Verdict> {
        let executed_count = self.verdict.executed_count;
        while let Some(row) = self.histories.completed.take_row(u64::MAX) {
            self.report_row(Violation::MissingRequest, &row, || {
                format!("the final order has {executed_count} requests; if the replicas are down, start them and verify again")
            });
        }
        self.histories.completed.error.map_or(Ok(self.verdict), Err)
    }

    fn report_row(
        &mut self,
        kind: Violation,
        row: &CompletedRow,
        describe: impl FnOnce() -> String,
    ) {
        let path = self.histories.files[row.file_index as usize].path.display();
        let (session, id, position) = (row.session, row.client_order_id, row.completion.position);
        let describe_row = || {
            format!(
                "{path}: session {session}, client_order_id {id}, position {position}: {}",
                describe()
            )
        };
        self.verdict.add_violation(kind, describe_row);
    }

    fn check_result(&mut self, row: &CompletedRow, execution: &Execution) {
        let (quantities, completion) = (execution.result.get_quantities(), &row.completion);
        let expected = (
            execution.result.is_accepted(),
            quantities.filled_quantity.0,
            quantities.open_quantity.0,
        );
        let recorded = (
            completion.is_accepted,
            completion.filled_quantity,
            completion.open_quantity,
        );
        if recorded != expected {
            let describe = || {
                format!(
                    "(accepted, filled, open) is {recorded:?}; expected {:?}",
                    execution.result
                )
            };
            self.report_row(Violation::WrongResult, row, describe);
        }
    }

    /// No request up to this position, this one included, may have been sent after this one completed.
    fn check_real_time_order(&mut self, row: &CompletedRow) {
        let completed_ns = row.completion.completed_ns;
        self.record_send(
            row.file_index,
            LatestSend {
                sent_ns: row.sent_ns,
                position: row.completion.position,
            },
        );
        let bounds = [
            (self.latest_sends[row.file_index as usize], 0),
            (self.latest_send_of_all, self.clock_error_ns),
        ];
        if let Some((send, _)) = bounds
            .iter()
            .find(|(send, error_ns)| send.sent_ns > completed_ns.saturating_add(*error_ns))
        {
            let (delay_ns, position) = (send.sent_ns - completed_ns, send.position);
            let describe = || {
                format!(
                    "it completed {delay_ns} ns before the request at position {position} was sent"
                )
            };
            self.report_row(Violation::RealTimeOrder, row, describe);
        }
    }

    fn record_send(&mut self, file_index: u32, send: LatestSend) {
        for latest in [
            &mut self.latest_sends[file_index as usize],
            &mut self.latest_send_of_all,
        ] {
            if send.sent_ns > latest.sent_ns {
                *latest = send;
            }
        }
    }

    fn check_session_order(&mut self, row: &CompletedRow, execution: &Execution) {
        let state = SessionState {
            epoch: execution.epoch,
            file_index: row.file_index,
            send: LatestSend {
                sent_ns: row.sent_ns,
                position: execution.position,
            },
            operation: execution.operation,
            unrecorded_position: None,
        };
        let Some(previous) = self
            .sessions
            .insert((execution.client, execution.session), state)
        else {
            return;
        };
        let is_same_file = previous.file_index == row.file_index;
        if previous.send.sent_ns
            > row
                .sent_ns
                .saturating_add(if is_same_file { 0 } else { self.clock_error_ns })
        {
            let describe = || {
                format!(
                    "it was sent before the session's request at position {}",
                    previous.send.position
                )
            };
            self.report_row(Violation::SessionOrder, row, describe);
        }
        if let Some(position) = previous
            .unrecorded_position
            .filter(|_| is_same_file && previous.epoch == execution.epoch)
        {
            let describe =
                || format!("the session's earlier execution at position {position} has no row");
            self.report_row(Violation::ExtraExecution, row, describe);
        }
    }

    /// Checks an execution that no completed row claims. It may belong to a run whose history is not given.
    fn check_unclaimed(&mut self, execution: &Execution, client_order_id: u64) {
        let (position, session) = (execution.position, execution.session);
        let state = self
            .sessions
            .get(&(execution.client, session))
            .filter(|state| state.epoch == execution.epoch);
        let owner = state.map(|state| state.file_index);
        let is_repetition = state.is_some_and(|state| state.operation == execution.operation);
        let describe = || {
            format!(
                "session {session}, client_order_id {client_order_id} executed at position {position}"
            )
        };
        match self.match_incomplete_row(execution, client_order_id, owner) {
            Some(row) if row.is_refused => self
                .verdict
                .add_violation(Violation::RefusedButExecuted, describe),
            Some(row) => {
                self.verdict.executed_unanswered_count += 1;
                self.record_send(
                    row.file_index,
                    LatestSend {
                        sent_ns: row.sent_ns,
                        position,
                    },
                );
            }
            None if is_repetition => self
                .verdict
                .add_violation(Violation::ExtraExecution, || describe() + " again"),
            None => {
                if let Some(state) = self
                    .sessions
                    .get_mut(&(execution.client, session))
                    .filter(|_| owner.is_some())
                {
                    state.unrecorded_position.get_or_insert(position);
                }
            }
        }
    }

    /// Consumes the earliest incomplete row that can account for `execution`, an unanswered one before a refused one.
    ///
    /// Ids may repeat between runs, so the row must be in `owner`, the file with completed rows of the same session and
    /// epoch, or without one in a file whose run spans the position.
    fn match_incomplete_row(
        &mut self,
        execution: &Execution,
        id: u64,
        owner: Option<u32>,
    ) -> Option<IncompleteRow> {
        let (rows, key) = (&self.histories.incomplete, (execution.session.0, id));
        let get_key = |row: &IncompleteRow| (row.session, row.client_order_id);
        let mut start = rows.partition_point(|row| get_key(row) < key);
        while let Some(file_index) = rows
            .get(start)
            .filter(|row| get_key(row) == key)
            .map(|row| row.file_index)
        {
            let end =
                rows.partition_point(|row| (get_key(row), row.file_index) <= (key, file_index));
            let positions = self.histories.files[file_index as usize].positions.as_ref();
            let is_in_run =
                positions.is_some_and(|positions| positions.contains(&execution.position));
            if owner.map_or(is_in_run, |owner| owner == file_index) {
                let matched_count = self.matched_counts.entry(start).or_default();
                if let Some(row) = rows[start..end].get(*matched_count) {
                    *matched_count += 1;
                    return Some(*row);
                }
            }
            start = end;
        }
        None
    }
}
