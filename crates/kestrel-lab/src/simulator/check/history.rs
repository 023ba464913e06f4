//! Checks P1 to P4: what the clients submitted and saw, against the binding history and the reference book.
//!
//! A fresh engine only lists which requests of the history ran. Their count, order, origin and results are checked here.

use std::collections::BTreeMap;
use std::sync::Arc;

use kestrel_book::{Book, BookConfiguration};
use kestrel_engine::{Applied, Engine, RequestOutcome};
use kestrel_protocol::batch::Batch;
use kestrel_protocol::client::Path;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec;
use kestrel_protocol::ids::{ClientId, Epoch, Position, RequestNumber, SessionId, Timestamp};
use kestrel_protocol::request::Outcome;
use kestrel_protocol::state_machine::{Authority, Mode, NoEvents};

use super::{CheckResult, require};
use crate::reference_book::ReferenceBook;
use crate::simulator::coverage::{Counter, Coverage};

/// A request number of one session. It is consumed once, under any epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RequestKey {
    pub client: ClientId,
    pub session: SessionId,
    pub number: RequestNumber,
}

/// An outcome that consumes a request number.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FinalOutcome {
    Executed { position: Position, result: Vec<u8> },
    Administered,
    Expired,
    Voided,
    OverLimit,
}

impl FinalOutcome {
    pub fn from_outcome(outcome: &Outcome<'_>) -> Option<Self> {
        match *outcome {
            Outcome::Executed { position, result } => Some(Self::Executed {
                position,
                result: result.to_vec(),
            }),
            Outcome::Administered(_) => Some(Self::Administered),
            Outcome::Expired => Some(Self::Expired),
            Outcome::Voided => Some(Self::Voided),
            Outcome::OverLimit(_) => Some(Self::OverLimit),
            _ => None,
        }
    }
}

/// One command of a correct client. Ticks order the events of all clients in real time.
#[derive(Clone, Debug)]
pub struct SubmittedRequest {
    pub key: RequestKey,
    pub epoch: Epoch,
    pub operation: Vec<u8>,
    pub expiry: Option<Timestamp>,
    pub submitted_tick: u64,
    pub completion: Option<ObservedCompletion>,
}

#[derive(Clone, Debug)]
pub struct ObservedCompletion {
    pub tick: u64,
    pub outcome: FinalOutcome,
    pub path: Path,
}

/// Everything that the correct clients submitted and saw.
#[derive(Clone, Debug, Default)]
pub struct ClientHistory {
    pub requests: Vec<SubmittedRequest>,
    /// Results that a restarted client learned.
    pub recovered: Vec<(RequestKey, FinalOutcome)>,
    /// The first number of each epoch.
    pub openings: Vec<(RequestKey, Epoch)>,
    /// Their requests are executed, but not compared with submissions.
    pub lying_clients: Vec<ClientId>,
}

/// A request that ran the state machine.
#[derive(Clone, Debug)]
pub struct ExecutedRequest {
    pub key: RequestKey,
    pub epoch: Epoch,
    pub operation: Vec<u8>,
    pub timestamp: Timestamp,
    pub position: Position,
    pub result: Vec<u8>,
    pub reference_result: Vec<u8>,
}

/// Executes `batches` from the genesis state, and returns the requests that ran.
pub fn replay_batches<'a>(
    cluster: &Arc<Cluster>,
    batches: impl Iterator<Item = &'a Arc<Batch>>,
    coverage: &mut Coverage,
) -> Vec<ExecutedRequest> {
    let mut engine = Engine::<Book>::create(Arc::clone(cluster), Mode::Final)
        .expect("the genesis state is valid");
    let mut book = ReferenceBook::new(BookConfiguration::default());
    let mut executed = Vec::new();
    for batch in batches {
        engine.execute_with_outcomes(batch, &mut NoEvents, |outcome: &RequestOutcome<'_>| match (
            outcome.applied,
            outcome.outcome,
        ) {
            (
                Some(Applied {
                    context,
                    operation,
                    result,
                }),
                _,
            ) if context.authority == Authority::Client => {
                executed.push(ExecutedRequest {
                    key: RequestKey {
                        client: outcome.client,
                        session: outcome.request.session.id,
                        number: outcome.request.number,
                    },
                    epoch: outcome.request.epoch,
                    operation: operation.to_vec(),
                    timestamp: batch.timestamp,
                    position: context.position,
                    result: result.to_vec(),
                    reference_result: codec::encode(&book.execute_encoded(
                        &context,
                        operation,
                        &mut |_, _| {},
                    )),
                });
            }
            (_, Outcome::Executed { .. }) => coverage.increment(Counter::CachedOutcome),
            (_, Outcome::OutOfOrder { .. }) => coverage.increment(Counter::OutOfOrder),
            (_, Outcome::Unbound(_)) => coverage.increment(Counter::UnboundOutcome),
            (_, Outcome::RetryLater) => coverage.increment(Counter::RetryLaterOutcome),
            (_, Outcome::Refused(_)) => coverage.increment(Counter::RefusedOutcome),
            _ => {}
        });
    }
    executed
}

impl ClientHistory {
    pub fn check_against(&self, executed: &[ExecutedRequest]) -> CheckResult {
        let mut by_key = BTreeMap::new();
        for (index, request) in executed.iter().enumerate() {
            let ExecutedRequest { key, position, .. } = request;
            require!(
                position.0 == index as u64,
                CorrectResults,
                "request {index} has position {position}"
            );
            require!(
                request.result == request.reference_result,
                CorrectResults,
                "{request:?} has a wrong result"
            );
            let later = by_key
                .range(
                    *key..=RequestKey {
                        number: RequestNumber(u64::MAX),
                        ..*key
                    },
                )
                .next();
            require!(
                later.is_none(),
                AtMostOnce,
                "{key:?} executed after {later:?}"
            );
            by_key.insert(*key, request);
        }
        for request in &self.requests {
            let Some(completion) = &request.completion else {
                continue;
            };
            let actual = by_key.get(&request.key).copied();
            check_outcome(request.key, &completion.outcome, actual)?;
            let is_own = actual.is_none_or(|actual| actual.epoch == request.epoch);
            require!(
                is_own,
                CorrectResults,
                "{request:?} got the result of another process: {actual:?}"
            );
        }
        for (key, outcome) in &self.recovered {
            check_outcome(*key, outcome, by_key.get(key).copied())?;
        }
        for (first, epoch) in &self.openings {
            let mut later = by_key.range(
                *first..=RequestKey {
                    number: RequestNumber(u64::MAX),
                    ..*first
                },
            );
            let stale = later.find(|(_, request)| request.epoch < *epoch);
            require!(
                stale.is_none(),
                AtMostOnce,
                "epoch {epoch} opened at {first:?}, yet {stale:?} executed"
            );
        }
        self.check_origins_and_order(executed)
    }

    fn check_origins_and_order(&self, executed: &[ExecutedRequest]) -> CheckResult {
        let submissions: BTreeMap<_, _> = self
            .requests
            .iter()
            .map(|command| ((command.key, command.epoch), command))
            .collect();
        let mut earliest_later_completion = u64::MAX;
        for request in executed
            .iter()
            .rev()
            .filter(|request| !self.lying_clients.contains(&request.key.client))
        {
            let submitted = submissions.get(&(request.key, request.epoch));
            let submitted = submitted.filter(|submitted| submitted.operation == request.operation);
            require!(
                submitted.is_some(),
                NoForgery,
                "no client submitted {request:?}"
            );
            let Some(submitted) = submitted else { continue };
            let is_expired = submitted
                .expiry
                .is_some_and(|expiry| expiry < request.timestamp);
            require!(
                !is_expired,
                NoForgery,
                "{request:?} executed after its expiry"
            );
            require!(
                submitted.submitted_tick < earliest_later_completion,
                RealTimeOrder,
                "{request:?} precedes a request that had completed before it was submitted"
            );
            let completed_tick = submitted
                .completion
                .as_ref()
                .map_or(u64::MAX, |completion| completion.tick);
            earliest_later_completion = earliest_later_completion.min(completed_tick);
        }
        Ok(())
    }
}

fn check_outcome(
    key: RequestKey,
    seen: &FinalOutcome,
    actual: Option<&ExecutedRequest>,
) -> CheckResult {
    if let FinalOutcome::Executed { position, result } = seen {
        let is_in_place = actual.is_some_and(|actual| actual.position == *position);
        require!(
            is_in_place,
            NothingLost,
            "{key:?} completed at position {position}, and the history has {actual:?}"
        );
        let is_correct = actual.is_some_and(|actual| actual.reference_result == *result);
        require!(
            is_correct,
            CorrectResults,
            "{key:?} completed with {result:?}, and the history has {actual:?}"
        );
    } else {
        require!(
            actual.is_none(),
            CorrectResults,
            "{key:?} completed as {seen:?}, and the history has {actual:?}"
        );
    }
    Ok(())
}
