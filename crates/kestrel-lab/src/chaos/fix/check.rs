//! Checks a FIX session's record against the reference book's replay of the final order.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use foldhash::HashMap;
use kestrel_book::{
    CancelCause, ClientOrderId, ClientTag, EventKind, NewOrder, Operation, OperationResult,
    OrderChange, RejectReason, Replacement,
};
use kestrel_gateway::FixTag;

use super::{ReceivedReport, Record, Report, Request};
use crate::history::{Completion, Row, Status};
use crate::verify::{ClientLog, Execution};

/// The execution of each request, by its ClOrdID.
type Executions<'a> = BTreeMap<usize, &'a Execution>;

/// Checks that each request executed once, unchanged and in order, and that each ClOrdID got exactly the reports that
/// the final order implies. Returns the session's history, for the check of real-time order among all clients.
///
/// A sequence reset may drop the last requests before it, and may repeat reports with PossResend and their ExecID.
pub(in crate::chaos) fn check_record(record: &Record, log: &ClientLog) -> anyhow::Result<Vec<Row>> {
    let executions = match_executions(record, log)?;
    let received = group_reports(record)?;
    let mut expected = list_expected_reports(record, &executions, &log.events)?;

    let mut rows = Vec::new();
    for (index, received) in received.iter().enumerate() {
        let reports = Vec::from_iter(received.iter().map(|received| received.report));
        let expected = expected.remove(&index).unwrap_or_default();
        ensure!(
            reports == expected,
            "ClOrdID {index} has the reports {reports:?}; expected {expected:?}"
        );
        if let Some(execution) = executions.get(&index) {
            rows.push(create_row(
                &record.requests[index],
                execution,
                received[0].received_ns,
            ));
        }
    }
    Ok(rows)
}

/// The caller has compared the client's answer with the result of `execution`. A trader does not learn the path.
pub(in crate::chaos) fn create_row(
    request: &Request,
    execution: &Execution,
    completed_ns: u64,
) -> Row {
    let quantities = execution.result.get_quantities();
    let completion = Completion {
        completed_ns,
        is_fast: false,
        position: execution.position,
        is_accepted: execution.result.is_accepted(),
        filled_quantity: quantities.filled_quantity.0,
        open_quantity: quantities.open_quantity.0,
    };
    Row {
        session: execution.session.0,
        client_order_id: get_id(execution).0,
        sent_ns: request.sent_ns,
        status: Status::Completed(completion),
    }
}

/// Returns the reports of each ClOrdID, without the repetitions that a reset or lost writes allow.
fn group_reports(record: &Record) -> anyhow::Result<Vec<Vec<&ReceivedReport>>> {
    let mut groups = vec![Vec::<&ReceivedReport>::new(); record.requests.len()];
    for report in &record.reports {
        let index = report.request_index;
        let group = groups
            .get_mut(index)
            .with_context(|| format!("ClOrdID {index} has a report and was never sent"))?;

        let is_original = |other: &&ReceivedReport| {
            other.report == report.report && other.execution_id == report.execution_id
        };
        let may_repeat =
            report.is_resend && (record.allows_resends || !record.reset_indexes.is_empty());
        if !(may_repeat && group.iter().any(is_original)) {
            group.push(report);
        }
    }
    Ok(groups)
}

fn get_id(execution: &Execution) -> ClientOrderId {
    execution
        .operation
        .and_then(|operation| operation.get_client_order_id())
        .unwrap_or_default()
}

/// Returns the ClOrdID that `execution` has carried into the book, or `None` if the book has refused its term.
fn find_request_index(execution: &Execution) -> Option<anyhow::Result<usize>> {
    let OperationResult::Tagged(result) = &execution.result else {
        return None;
    };
    let tag: &ClientTag = match &result.updates.first()?.change {
        OrderChange::Canceled {
            cause: CancelCause::TaggedRequest(tag),
            ..
        }
        | OrderChange::Rejected { tag, .. }
        | OrderChange::MassCanceled { tag, .. } => tag,
        change => &change.get_order()?.annotation.tag,
    };

    let name = FixTag::parse(tag).and_then(|tag| str::from_utf8(tag.get_name()).ok());
    let index = name.and_then(|name| name.parse().ok());
    Some(index.with_context(|| format!("position {} has the tag {tag:?}", execution.position)))
}

/// Whether the gateway of release 0.1.0 sent `execution`, which therefore carries no ClOrdID.
fn is_untagged(execution: &Execution) -> bool {
    execution.operation.is_some()
        && !matches!(
            execution.result,
            OperationResult::Tagged(_) | OperationResult::Rejected(RejectReason::StaleLease)
        )
}

/// Checks that the executions are the requests, one to one and in order.
fn match_executions<'a>(record: &Record, log: &'a ClientLog) -> anyhow::Result<Executions<'a>> {
    let mut executions = Executions::new();
    let mut next_index = 0;
    let own_executions = log
        .executions
        .iter()
        .filter(|execution| execution.session == record.session);
    for execution in own_executions {
        let untagged_index = is_untagged(execution).then_some(next_index);
        let Some(index) = find_request_index(execution)
            .transpose()?
            .or(untagged_index)
        else {
            continue;
        };
        let position = execution.position;
        let follows_reset = index > next_index && record.reset_indexes.contains(&index);
        ensure!(
            (index == next_index || follows_reset) && index < record.requests.len(),
            "position {position} executes ClOrdID {index}; expected {next_index}"
        );

        executions.insert(index, execution);
        let expected = translate_names(record, index, &executions);
        ensure!(
            execution.operation == expected,
            "position {position} executes {:?}; expected {expected:?}",
            execution.operation
        );
        next_index = index + 1;
    }

    let sent_count = record.requests.len();
    ensure!(
        next_index == sent_count || record.reset_indexes.contains(&sent_count),
        "{next_index} requests executed; expected {sent_count}"
    );
    Ok(executions)
}

/// Returns the id under which `execution` must refer to the order with the ClOrdID `name`.
///
/// An untagged replace changes the order's id. If it was rejected, the gateway may not have known that yet, so the
/// earlier id is correct too. Release 0.1.0 also stores a canceled order under the id of its cancel.
fn find_order_id(
    record: &Record,
    executions: &Executions<'_>,
    execution: &Execution,
    name: ClientOrderId,
) -> Option<ClientOrderId> {
    let used_id = match execution.operation? {
        Operation::Cancel {
            original_client_order_id,
            ..
        } => original_client_order_id,
        Operation::Replace(replacement) => replacement.original_client_order_id,
        _ => return None,
    };
    let named = executions.get(&(name.0 as usize))?;
    let cancel = Operation::Cancel {
        client_order_id: used_id,
        original_client_order_id: get_id(named),
    };
    let is_cancel_with_used_id = |other: &&Execution| {
        is_untagged(other) && other.operation == Some(cancel) && other.result.is_accepted()
    };
    match record.requests[name.0 as usize].operation {
        Operation::Replace(replacement)
            if !named.result.is_accepted() && get_id(named) != used_id =>
        {
            find_order_id(
                record,
                executions,
                execution,
                replacement.original_client_order_id,
            )
        }
        _ if get_id(named) != used_id && executions.values().any(is_cancel_with_used_id) => {
            Some(used_id)
        }
        _ => Some(get_id(named)),
    }
}

/// Returns request `index` with the gateway's ids. A tagged order keeps the id of its entry through all replaces.
fn translate_names(
    record: &Record,
    index: usize,
    executions: &Executions<'_>,
) -> Option<Operation> {
    let own_id = get_id(executions.get(&index)?);
    let find_order_id = |name| find_order_id(record, executions, executions[&index], name);
    Some(match record.requests[index].operation {
        Operation::New(order) => Operation::New(NewOrder {
            client_order_id: own_id,
            ..order
        }),
        Operation::Cancel {
            original_client_order_id,
            ..
        } => Operation::Cancel {
            client_order_id: own_id,
            original_client_order_id: find_order_id(original_client_order_id)?,
        },
        Operation::Replace(replacement) => {
            let order_id = find_order_id(replacement.original_client_order_id)?;
            Operation::Replace(Replacement {
                client_order_id: if is_untagged(executions[&index]) {
                    own_id
                } else {
                    order_id
                },
                original_client_order_id: order_id,
                ..replacement
            })
        }
        other => other,
    })
}

/// Returns, by ClOrdID, the answer to the request, then its fills, then the report of a discarded remainder.
///
/// It uses the plain results and executions, and not the updates from which the gateway formats its reports.
fn list_expected_reports(
    record: &Record,
    executions: &Executions<'_>,
    events: &[EventKind],
) -> anyhow::Result<BTreeMap<usize, Vec<Report>>> {
    let mut reports = BTreeMap::new();
    // For each order, its accepted ClOrdIDs, each with the quantity that had traded before it.
    let mut names = HashMap::<ClientOrderId, Vec<(u64, usize)>>::default();
    for (&index, execution) in executions {
        let answer = compute_answer(execution);
        let earlier_quantity = match answer {
            Report::New { .. } => Some(0),
            Report::Replaced {
                cumulative_quantity,
                ..
            } => Some(cumulative_quantity),
            _ => None,
        };
        let name = earlier_quantity.map(|quantity| (quantity, index));
        names.entry(get_id(execution)).or_default().extend(name);
        reports.insert(index, vec![answer]);
    }

    for event in events {
        if let EventKind::Execution(fill) = event
            && fill.session == record.session
        {
            let mut order_names = names.get(&fill.client_order_id).into_iter().flatten();
            let (_, index) = order_names
                .rfind(|(quantity, _)| *quantity < fill.cumulative_quantity.0)
                .with_context(|| format!("{fill:?} has no request"))?;
            reports.entry(*index).or_default().push(Report::Trade {
                price: fill.price,
                quantity: fill.quantity.0,
                cumulative_quantity: fill.cumulative_quantity.0,
                leaves_quantity: fill.leaves_quantity.0,
            });
        }
    }

    for (index, execution) in executions {
        let quantities = execution.result.get_quantities();
        if matches!(execution.operation, Some(Operation::New(_)))
            && quantities.canceled_quantity.0 > 0
        {
            reports.entry(*index).or_default().push(Report::Canceled {
                cumulative_quantity: quantities.cumulative_quantity.0,
            });
        }
    }
    Ok(reports)
}

fn compute_answer(execution: &Execution) -> Report {
    let quantities = execution.result.get_quantities();
    let cumulative_quantity = quantities.cumulative_quantity.0 - quantities.filled_quantity.0;
    match (execution.operation, execution.result.is_accepted()) {
        (Some(Operation::New(_)), false) => Report::Rejected,
        (_, false) => Report::CancelRejected,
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
