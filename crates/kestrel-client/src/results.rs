//! The state of a session that its handles share with the background thread: the results, from submission until the
//! application has received them.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::task::{Poll, Waker};

use kestrel_protocol::client::Acknowledgement;
use kestrel_protocol::ids::RequestNumber;
use kestrel_protocol::request::SessionError;
use kestrel_protocol::session_key::SessionKey;
use tokio::sync::Notify;

use crate::label_index::LabelIndex;
use crate::labels::{DeferredOperation, DeferredRequest};
use crate::{Error, NotSent, Rejection, Response, UnknownCause};

/// Why a session accepts no more requests.
#[derive(Clone, Copy)]
pub enum Ending {
    Failed(SessionError),
    Closed,
}

impl Ending {
    pub fn to_not_sent(self) -> Error {
        match self {
            Self::Failed(error) => NotSent::SessionFailed(error).into(),
            Self::Closed => NotSent::Closed.into(),
        }
    }

    pub fn to_open_error(self) -> Error {
        match self {
            Self::Failed(error) => Rejection::Session(error).into(),
            Self::Closed => NotSent::Closed.into(),
        }
    }

    fn to_unknown(self, number: RequestNumber) -> Error {
        let cause = match self {
            Self::Failed(error) => UnknownCause::SessionFailed(error),
            Self::Closed => UnknownCause::Closed,
        };
        Error::OutcomeUnknown { number, cause }
    }
}

pub struct SharedSession {
    pub key: SessionKey,
    pub acknowledgement: Acknowledgement,
    /// Set when the session has opened or failed to open.
    pub recovered: OnceLock<Result<Vec<Response>, Error>>,
    pub opened: Notify,
    pub ended: Notify,
    results: Mutex<Results>,
}

impl SharedSession {
    pub fn new(key: SessionKey, acknowledgement: Acknowledgement) -> Self {
        Self {
            key,
            acknowledgement,
            recovered: OnceLock::new(),
            opened: Notify::new(),
            ended: Notify::new(),
            results: Mutex::default(),
        }
    }

    pub fn lock_results(&self) -> MutexGuard<'_, Results> {
        self.results.lock().expect("no holder of the lock panics")
    }

    pub fn finish_opening(&self, result: Result<Vec<Response>, Error>) {
        _ = self.recovered.set(result);
        self.opened.notify_waiters();
    }

    pub async fn wait_until_ended(&self) {
        let ended = self.ended.notified();
        if self.lock_results().ending.is_none() {
            ended.await;
        }
    }

    /// Ends the session, which resolves each of its unfinished requests.
    pub fn end(&self, ending: Ending) {
        let mut results = self.lock_results();
        results.ending = Some(ending);
        for request in std::mem::take(&mut results.deferred) {
            results.sent_through = results.sent_through.min(request.number.0 - 1);
            if let DeferredOperation::Barrier(signal) = request.operation {
                signal.notify_one();
            }
        }
        results.wake_tasks();
        results
            .cells
            .iter_mut()
            .filter_map(|cell| cell.waker.take())
            .for_each(Waker::wake);
        let open_error = match ending {
            Ending::Closed if results.may_have_sent_open => ending.to_unknown(RequestNumber(0)),
            _ => ending.to_open_error(),
        };
        drop(results);
        self.finish_opening(Err(open_error));
        self.ended.notify_waiters();
    }
}

/// Who is going to receive a result.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Claim {
    #[default]
    Pending,
    /// The `Pending` was dropped, so the result waits for `Session::take_unclaimed`.
    Unclaimed,
    /// The application has received the result, or has discarded it.
    Released,
}

#[derive(Default)]
struct Cell {
    claim: Claim,
    response: Option<Response>,
    waker: Option<Waker>,
    /// The client's own rejection of the request, which replaces the cluster's.
    rejection: Option<Rejection>,
}

#[derive(Default)]
pub struct Results {
    /// The application has received every result up to this number. `cells` follow it.
    released_through: u64,
    completed_through: u64,
    /// Maintained for `Acknowledgement::Explicit` only.
    acknowledged_through: u64,
    /// The unacknowledged requests of an `Acknowledgement::Explicit` session that the library acknowledges by itself.
    pub internal_numbers: BTreeSet<u64>,
    /// Requests above this number were not sent, once the session has ended.
    pub sent_through: u64,
    cells: VecDeque<Cell>,
    /// The calls that wait for the session to open.
    pub waiter_count: usize,
    /// The last of those calls has ended before the session opened.
    pub is_abandoned: bool,
    /// The client's count of sent envelopes when the opening began.
    pub initial_sent_count: u64,
    /// It is set before the session is abandoned or its client closes.
    pub may_have_sent_open: bool,
    /// The unfinished mass cancels, which a closing waits for.
    pub mass_cancel_count: usize,
    pub is_closing: bool,
    pub ending: Option<Ending>,
    pub labels: LabelIndex,
    /// The latest requests, if the first of them waits for a lookup or is a barrier. They count toward `Tuning::backlog_max`.
    pub deferred: VecDeque<DeferredRequest>,
    lookup_waker: Option<Waker>,
    /// The tasks that end a lease of this session, by the end of the requests for which they wait.
    ending_wakers: Vec<(RequestNumber, Waker)>,
}

impl Results {
    /// The `recovered_count` results before `next_number` are unacknowledged.
    pub fn start_at(&mut self, next_number: RequestNumber, recovered_count: usize) {
        let last_number = next_number.0 - 1;
        self.released_through = last_number;
        self.completed_through = last_number;
        self.sent_through = last_number;
        self.acknowledged_through = last_number - recovered_count as u64;
        if last_number == 0 {
            self.labels = LabelIndex::from_orders(Vec::new());
        }
    }

    pub fn record_acknowledgement(&mut self, through: RequestNumber) {
        self.acknowledged_through = self
            .acknowledged_through
            .max(through.0.min(self.completed_through));
    }

    /// Extends the acknowledgement over the completed internal requests that follow it, and returns its new end.
    pub fn acknowledge_internal_results(&mut self) -> Option<RequestNumber> {
        let previous = self.acknowledged_through;
        while let Some(&number) = self.internal_numbers.first()
            && number <= self.completed_through.min(self.acknowledged_through + 1)
        {
            self.internal_numbers.pop_first();
            self.acknowledged_through = self.acknowledged_through.max(number);
        }
        (self.acknowledged_through > previous).then_some(RequestNumber(self.acknowledged_through))
    }

    pub fn get_next_number(&self) -> RequestNumber {
        RequestNumber(self.released_through + self.cells.len() as u64 + 1)
    }

    pub fn is_open(&self) -> bool {
        !self.is_closing && self.ending.is_none()
    }

    /// Returns the first request that cannot be sent before the application receives or acknowledges a result.
    pub fn get_window_end(
        &self,
        session_window: u32,
        acknowledgement: Acknowledgement,
    ) -> RequestNumber {
        let acknowledged_through = match acknowledgement {
            Acknowledgement::OnDelivery => self.released_through,
            Acknowledgement::Explicit => self.acknowledged_through,
        };
        RequestNumber(acknowledged_through + u64::from(session_window) + 1)
    }

    pub fn get_released_through(&self) -> RequestNumber {
        RequestNumber(self.released_through)
    }

    /// Refuses a request if the session has ended, or if only the application can make room for it in the window.
    pub fn check_submission(
        &self,
        session_window: u32,
        acknowledgement: Acknowledgement,
    ) -> Result<(), Error> {
        let closing = self
            .is_closing
            .then_some(Ending::Failed(SessionError::Closed));
        if let Some(ending) = self.ending.or(closing) {
            return Err(ending.to_not_sent());
        }

        let is_unclaimed = |cell: &Cell| cell.claim == Claim::Unclaimed && cell.response.is_some();
        if self.cells.front().is_some_and(is_unclaimed)
            && self.cells.len() >= session_window as usize
        {
            return Err(NotSent::UnclaimedResult(RequestNumber(self.released_through + 1)).into());
        }

        let held_count = self
            .released_through
            .saturating_sub(self.acknowledged_through);
        if acknowledgement == Acknowledgement::Explicit && held_count >= session_window.into() {
            return Err(NotSent::UnacknowledgedResults(session_window).into());
        }
        Ok(())
    }

    pub fn add_request(&mut self, rejection: Option<Rejection>) {
        self.cells.push_back(Cell {
            rejection,
            ..Cell::default()
        });
    }

    pub fn get_rejection(&mut self, number: RequestNumber) -> Option<Rejection> {
        self.get_cell(number)?.rejection
    }

    pub fn set_rejection(&mut self, number: RequestNumber, rejection: Rejection) {
        if let Some(cell) = self.get_cell(number) {
            cell.rejection = Some(rejection);
        }
    }

    /// Returns the number of the first deferred request, once all earlier requests have completed.
    pub fn poll_deferred(&mut self, waker: &Waker) -> Poll<Option<RequestNumber>> {
        let number = self.deferred.front().map(|request| request.number);
        if number.is_some_and(|number| number.0 > self.completed_through + 1) {
            self.lookup_waker = Some(waker.clone());
            return Poll::Pending;
        }
        Poll::Ready(number)
    }

    /// Returns whether a request before `end` can still complete.
    pub fn has_unfinished_requests(&self, end: RequestNumber) -> bool {
        self.completed_through + 1 < end.0 && self.ending.is_none()
    }

    /// Is ready once the requests before `end` have completed, or the session has ended.
    pub fn poll_completion(&mut self, end: RequestNumber, waker: &Waker) -> Poll<()> {
        if self.has_unfinished_requests(end) {
            if !(self.ending_wakers.iter()).any(|other| other.0 == end && other.1.will_wake(waker))
            {
                self.ending_wakers.push((end, waker.clone()));
            }
            return Poll::Pending;
        }
        Poll::Ready(())
    }

    pub fn wake_tasks(&mut self) {
        if let Some(request) = self.deferred.front()
            && let DeferredOperation::Barrier(signal) = &request.operation
            && request.number.0 == self.completed_through + 1
        {
            signal.notify_one();
        }
        let (next_number, has_ended) = (self.completed_through + 1, self.ending.is_some());
        let due = (self.ending_wakers).extract_if(.., |(end, _)| end.0 <= next_number || has_ended);
        due.map(|(_, waker)| waker)
            .chain(self.lookup_waker.take())
            .for_each(Waker::wake);
    }

    fn get_cell(&mut self, number: RequestNumber) -> Option<&mut Cell> {
        self.cells
            .get_mut(number.0.checked_sub(self.released_through + 1)? as usize)
    }

    /// Stores the next response, and returns the task that waits for it.
    pub fn complete(&mut self, mut response: Response) -> Option<Waker> {
        self.completed_through = response.number.0;
        self.wake_tasks();
        let cell = self.get_cell(response.number)?;
        response.rejection = cell.rejection.or(response.rejection);
        cell.response = Some(response).filter(|_| cell.claim != Claim::Released);
        let waker = cell.waker.take();
        self.remove_released();
        waker
    }

    /// Returns the response, and leaves it with `claim`.
    pub fn poll_response(
        &mut self,
        number: RequestNumber,
        claim: Claim,
        waker: &Waker,
    ) -> Poll<Result<Response, Error>> {
        let (ending, was_sent) = (self.ending, number.0 <= self.sent_through);
        let cell = self
            .get_cell(number)
            .filter(|cell| cell.claim == Claim::Pending);
        let cell = cell.expect("a Pending is not polled after it has returned its response");
        if let Some(response) = cell.response.take() {
            cell.response = (claim != Claim::Released).then(|| response.clone());
            self.set_claim(number, claim);
            return Poll::Ready(
                response
                    .rejection
                    .map_or(Ok(response), |rejection| Err(rejection.into())),
            );
        }
        if let Some(ending) = ending {
            return Poll::Ready(Err(if was_sent {
                ending.to_unknown(number)
            } else {
                ending.to_not_sent()
            }));
        }
        cell.waker = Some(waker.clone());
        Poll::Pending
    }

    /// Changes the claim of a result that its `Pending` has not returned.
    pub fn set_claim(&mut self, number: RequestNumber, claim: Claim) {
        if let Some(cell) = self
            .get_cell(number)
            .filter(|cell| cell.claim == Claim::Pending)
        {
            cell.claim = claim;
            self.remove_released();
        }
    }

    /// Returns the unclaimed responses, and changes their claim to `Claim::Pending`.
    pub fn claim_unclaimed(&mut self) -> Vec<Response> {
        let unclaimed = self
            .cells
            .iter_mut()
            .filter(|cell| cell.claim == Claim::Unclaimed);
        unclaimed
            .filter_map(|cell| {
                cell.response
                    .clone()
                    .inspect(|_| cell.claim = Claim::Pending)
            })
            .collect()
    }

    fn remove_released(&mut self) {
        while self.released_through < self.completed_through
            && self
                .cells
                .pop_front_if(|cell| cell.claim == Claim::Released)
                .is_some()
        {
            self.released_through += 1;
        }
    }
}
