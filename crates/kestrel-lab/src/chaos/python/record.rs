//! What the Python trader sent and received, and its check against the reference book's replay of the final order.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use kestrel_book::{EventKind, OperationResult};
use serde::Deserialize;

use super::{SESSION, format_label};
use crate::chaos::fix::{Request, create_row};
use crate::history::Row;
use crate::verify::{ClientLog, Execution};

/// A line that `adapter.py` writes.
#[derive(Clone, Deserialize)]
pub(super) enum Message {
    /// It follows the recovered results. No earlier request from `next_number` on may execute.
    Opened {
        next_number: u64,
    },
    /// It precedes the submission of request `index`.
    Numbered {
        index: usize,
        number: u64,
    },
    Answered {
        number: u64,
        answer: Answer,
    },
    Filled {
        cursor: String,
        fill: Fill,
    },
}

/// The default says that the request never reaches the book.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub(super) struct Answer {
    pub position: Option<u64>,
    /// Filled, open, canceled and cumulative, or `None` for a rejection.
    pub quantities: Option<[u64; 4]>,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub(super) struct Fill {
    pub client_order_id: u64,
    pub cl_ord_id: Option<String>,
    pub price: u64,
    pub quantity: u64,
    pub leaves_quantity: u64,
    pub cumulative_quantity: u64,
}

#[derive(Default)]
pub struct Record {
    /// A request's client order id is its index.
    pub(super) requests: Vec<Request>,
    /// For each request, its first answer and the Unix time of that answer.
    answers: Vec<Option<(Answer, u64)>>,
    /// The index of each request, by its number in the session.
    indexes: BTreeMap<u64, usize>,
    fills: Vec<Fill>,
    cursor: Option<String>,
    /// Whether the current process has opened the session.
    pub(super) is_open: bool,
    answer_count: u64,
}

impl Answer {
    fn from_execution(execution: &Execution) -> Self {
        let quantities = execution.result.get_quantities();
        Self {
            position: Some(execution.position),
            quantities: execution.result.is_accepted().then_some([
                quantities.filled_quantity.0,
                quantities.open_quantity.0,
                quantities.canceled_quantity.0,
                quantities.cumulative_quantity.0,
            ]),
        }
    }
}

impl Record {
    pub fn count_answers(&self) -> u64 {
        self.answer_count
    }

    /// Returns the `start` of the next process's subscription.
    pub(super) fn begin_process(&mut self) -> String {
        self.is_open = false;
        self.cursor.clone().unwrap_or("earliest".into())
    }

    pub(super) fn add_request(&mut self, request: Request) {
        self.requests.push(request);
        self.answers.push(None);
    }

    pub(super) fn apply_message(&mut self, message: Message, now_ns: u64) -> anyhow::Result<()> {
        match message {
            Message::Opened { next_number } => {
                self.indexes.split_off(&next_number);
                let last_index = self.indexes.values().next_back();
                for answer in &mut self.answers[last_index.map_or(0, |index| index + 1)..] {
                    answer.get_or_insert((Answer::default(), now_ns));
                }
                self.is_open = true;
            }
            Message::Numbered { index, number } => {
                let previous = self.indexes.insert(number, index);
                ensure!(previous.is_none(), "request number {number} is reused");
            }
            Message::Answered { number, answer } => {
                let index = self.indexes.get(&number);
                let index = *index.with_context(|| format!("no request has number {number}"))?;
                let (first, _) = *self.answers[index].get_or_insert((answer, now_ns));
                ensure!(
                    answer == first,
                    "request {index} was recovered as {answer:?}; expected {first:?}"
                );
                self.answer_count += 1;
            }
            Message::Filled { cursor, fill } => {
                self.cursor = Some(cursor);
                self.fills.push(fill);
            }
        }
        Ok(())
    }

    /// Checks that exactly the requests with a position executed, once, unchanged, in order and with the reported result,
    /// and that the stream delivered exactly the session's fills. Returns the session's history.
    pub fn check_against(&self, log: &ClientLog) -> anyhow::Result<Vec<Row>> {
        let mut executions = (log.executions.iter())
            .filter(|execution| execution.session == SESSION)
            .peekable();
        let mut rows = Vec::new();
        for (index, (request, answer)) in self.requests.iter().zip(&self.answers).enumerate() {
            let (answer, completed_ns) =
                answer.with_context(|| format!("request {index} has no answer"))?;
            if answer == Answer::default() {
                // A request that the client itself rejects leaves only its reason in the final order.
                executions.next_if(|execution| {
                    matches!(execution.result, OperationResult::RecordedRejection(_))
                });
                continue;
            }
            let execution = executions
                .next()
                .with_context(|| format!("request {index} is not in the final order"))?;
            ensure!(
                execution.operation == Some(request.operation),
                "position {} executes {:?}; expected {:?}",
                execution.position,
                execution.operation,
                request.operation
            );
            let expected = Answer::from_execution(execution);
            ensure!(
                answer == expected,
                "request {index} has the result {answer:?}; expected {expected:?}"
            );
            rows.push(create_row(request, execution, completed_ns));
        }
        if let Some(execution) = executions.next() {
            anyhow::bail!("no result accounts for {execution:?}");
        }
        self.check_fills(log).map(|()| rows)
    }

    fn check_fills(&self, log: &ClientLog) -> anyhow::Result<()> {
        let expected = Vec::from_iter(log.events.iter().filter_map(|event| match event {
            EventKind::Execution(fill) if fill.session == SESSION => Some(Fill {
                client_order_id: fill.client_order_id.0,
                cl_ord_id: format_label(fill.side, fill.client_order_id.0),
                price: fill.price.0,
                quantity: fill.quantity.0,
                leaves_quantity: fill.leaves_quantity.0,
                cumulative_quantity: fill.cumulative_quantity.0,
            }),
            _ => None,
        }));
        for index in 0..expected.len().max(self.fills.len()) {
            let (fill, expected) = (self.fills.get(index), expected.get(index));
            ensure!(
                fill == expected,
                "fill {index} is {fill:?}; expected {expected:?}"
            );
        }
        Ok(())
    }

    pub fn summarize_counts(&self) -> String {
        let answers = self.answers.iter().flatten();
        let unexecuted_count = answers
            .filter(|(answer, _)| answer.position.is_none())
            .count();
        format!(
            "{} requests, {unexecuted_count} of them voided or dropped by a kill; {} fills",
            self.requests.len(),
            self.fills.len()
        )
    }
}
