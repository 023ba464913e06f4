//! Checks a FIX session's record against the reference book's replay of the final order.

use anyhow::{Context, ensure};
use foldhash::HashMap;
use kestrel_book::{ClientOrderId, EventKind, NewOrder, Operation, OperationResult, Replacement};

use super::{Record, Report};
use crate::history::{Completion, Row, Status};
use crate::verify::{ClientLog, Execution};

/// The index of the request to which the gateway gave each client order id.
type RequestIndexes = HashMap<ClientOrderId, usize>;

/// Checks that each request executed once, unchanged and in order, and that each ClOrdID got exactly the reports that
/// the final order implies. Returns the session's history, for the check of real-time order among all clients.
pub fn check_record(record: &Record, log: &ClientLog) -> anyhow::Result<Vec<Row>> {
    let executions: Vec<_> = log
        .executions
        .iter()
        .filter(|execution| execution.session == record.session)
        .collect();
    let indexes = match_executions(record, &executions)?;
    let mut received = vec![Vec::new(); executions.len()];
    for report in &record.reports {
        let index = report.request_index;
        received
            .get_mut(index)
            .with_context(|| format!("ClOrdID {index} has a report and was never sent"))?
            .push(report);
    }
    let expected = list_expected_reports(record, &executions, &indexes, &log.events)?;
    let create_row = |(index, execution): (usize, &&Execution)| {
        let (reports, expected) = (
            Vec::from_iter(received[index].iter().map(|it| it.report)),
            &expected[index],
        );
        ensure!(
            reports == *expected,
            "ClOrdID {index} has the reports {reports:?}; expected {expected:?}"
        );
        let quantities = execution.result.get_quantities();
        // The reports have just been shown to agree with the result, and FIX shows neither the position nor the path.
        let completion = Completion {
            completed_ns: received[index][0].received_ns,
            is_fast: false,
            position: execution.position,
            is_accepted: execution.result.is_accepted(),
            filled_quantity: quantities.filled_quantity.0,
            open_quantity: quantities.open_quantity.0,
        };
        let (session, sent_ns) = (record.session.0, record.requests[index].sent_ns);
        Ok(Row {
            session,
            client_order_id: get_id(execution).0,
            sent_ns,
            status: Status::Completed(completion),
        })
    };
    executions.iter().enumerate().map(create_row).collect()
}

fn get_id(execution: &Execution) -> ClientOrderId {
    execution
        .operation
        .and_then(|operation| operation.get_client_order_id())
        .unwrap_or_default()
}

/// Checks that the executions are the requests, one to one.
fn match_executions(record: &Record, executions: &[&Execution]) -> anyhow::Result<RequestIndexes> {
    let mut indexes = RequestIndexes::default();
    for (index, (request, execution)) in record.requests.iter().zip(executions).enumerate() {
        indexes.insert(get_id(execution), index);
        let (position, sent) = (execution.position, request.operation);
        let executed = execution
            .operation
            .and_then(|operation| translate_ids(operation, &indexes));
        ensure!(
            executed == Some(sent),
            "position {position} executes {executed:?}; expected {sent:?}"
        );
    }
    let (sent_count, executed_count) = (record.requests.len(), executions.len());
    ensure!(
        executed_count == sent_count,
        "{executed_count} requests executed; expected {sent_count}"
    );
    Ok(indexes)
}

/// Replaces the gateway's ids with ClOrdIDs.
fn translate_ids(operation: Operation, indexes: &RequestIndexes) -> Option<Operation> {
    let translate = |id| Some(ClientOrderId(*indexes.get(&id)? as u64));
    Some(match operation {
        Operation::New(order) => Operation::New(NewOrder {
            client_order_id: translate(order.client_order_id)?,
            ..order
        }),
        Operation::Cancel {
            client_order_id,
            original_client_order_id,
        } => Operation::Cancel {
            client_order_id: translate(client_order_id)?,
            original_client_order_id: translate(original_client_order_id)?,
        },
        Operation::Replace(replacement) => Operation::Replace(Replacement {
            client_order_id: translate(replacement.client_order_id)?,
            original_client_order_id: translate(replacement.original_client_order_id)?,
            ..replacement
        }),
        other => other,
    })
}

/// Returns, by ClOrdID, the answer to the request, then its fills, then the report of a discarded remainder.
fn list_expected_reports(
    record: &Record,
    executions: &[&Execution],
    indexes: &RequestIndexes,
    events: &[EventKind],
) -> anyhow::Result<Vec<Vec<Report>>> {
    let mut reports: Vec<_> = executions
        .iter()
        .map(|execution| vec![compute_answer(execution)])
        .collect();
    for event in events {
        if let EventKind::Execution(fill) = event
            && fill.session == record.session
        {
            let index = indexes
                .get(&fill.client_order_id)
                .with_context(|| format!("{fill:?} has no request"))?;
            reports[*index].push(Report::Trade {
                price: fill.price,
                quantity: fill.quantity.0,
                cumulative_quantity: fill.cumulative_quantity.0,
                leaves_quantity: fill.leaves_quantity.0,
            });
        }
    }
    for (reports, execution) in reports.iter_mut().zip(executions) {
        let quantities = execution.result.get_quantities();
        if matches!(execution.operation, Some(Operation::New(_)))
            && quantities.canceled_quantity.0 > 0
        {
            reports.push(Report::Canceled {
                cumulative_quantity: quantities.cumulative_quantity.0,
            });
        }
    }
    Ok(reports)
}

fn compute_answer(execution: &Execution) -> Report {
    let quantities = execution.result.get_quantities();
    let cumulative_quantity = quantities.cumulative_quantity.0 - quantities.filled_quantity.0;
    match (execution.operation, &execution.result) {
        (Some(Operation::New(_)), OperationResult::Rejected(_)) => Report::Rejected,
        (_, OperationResult::Rejected(_)) => Report::CancelRejected,
        (Some(Operation::New(order)), _) => Report::New {
            leaves_quantity: order.quantity.0,
        },
        (Some(Operation::Replace(replacement)), _) => Report::Replaced {
            cumulative_quantity,
            leaves_quantity: replacement.quantity.0.saturating_sub(cumulative_quantity),
        },
        _ => Report::Canceled {
            cumulative_quantity,
        },
    }
}
