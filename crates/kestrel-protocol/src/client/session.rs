//! One session: its unfinished requests, its go-back-N cursor and its acknowledgements.

use std::collections::VecDeque;

use smallvec::SmallVec;

use super::flight::EnvelopeIndex;
use super::{Acknowledgement, ClientEnvironment, Completion, Event, Path, Receipt, RequestOptions};
use crate::codec;
use crate::ids::{Epoch, RequestNumber};
use crate::request::{Action, Outcome, Request};
use crate::session_key::SessionKey;

/// Slots that an idle session keeps allocated. A burst in one of many sessions must not retain its memory.
const IDLE_SLOT_CAPACITY: usize = 16;

/// Identifies one request of an envelope.
#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub session_index: u32,
    /// [`Session::generation`] when the request was sent.
    pub generation: u32,
    /// [`Self::CONTROL`] for an `Open`, a `Close` or a standalone acknowledgement.
    pub number: u64,
    /// [`Session::first_number`] when the request was sent. The earlier requests had completed, so they precede it.
    pub first_number: u64,
}

impl Entry {
    pub const CONTROL: u64 = 0;
}

/// A request that has not been delivered to the application.
#[derive(Default)]
pub(super) struct Slot {
    pub operation: SmallVec<[u8; 48]>,
    pub token: u64,
    pub options: RequestOptions,
    pub is_void: bool,
    /// The envelope of the latest transmission, or 0.
    pub envelope: EnvelopeIndex,
    /// The encoded outcome, if it completed before an earlier request of the session.
    pub early_result: Option<Box<EarlyResult>>,
}

impl Slot {
    /// Returns whether its next transmission asks for a receipt. That of a `Void` would show no operation.
    pub fn needs_receipt(&self) -> bool {
        self.options.needs_receipt && !self.is_void
    }
}

pub(super) struct EarlyResult {
    outcome: Vec<u8>,
    path: Path,
    receipt: Option<Box<Receipt>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    Closed,
    /// An `Open` is unanswered, after `attempt_count` that named a wrong epoch.
    Opening {
        attempt_count: u8,
    },
    /// Fetching the unacknowledged results of an earlier process.
    Recovering,
    Open,
    /// It accepts no commands, and sends a `Close` once its requests have completed.
    Closing,
}

pub(super) struct Session {
    pub key: SessionKey,
    /// In `SessionSpace::Continuation`, the next number of the application's session, which every request names.
    pub continued_number: Option<u64>,
    pub epoch: Epoch,
    /// Identifies this process's attempt to open the session.
    pub nonce: u64,
    /// Advances whenever the outcomes of earlier transmissions stop applying, also when the record is reused.
    pub generation: u32,
    pub phase: Phase,
    pub acknowledgement: Acknowledgement,
    /// The number of `slots[0]`.
    pub first_number: u64,
    pub slots: VecDeque<Slot>,
    /// The next number to transmit. A loss moves it back.
    pub cursor: u64,
    /// Requests that may be in flight. A throttled request halves it, and each completion adds one.
    pub in_flight_max: u32,
    /// The highest number for which the replicas may hold a result.
    pub sent_through: u64,
    /// The application no longer needs the results up to this number.
    pub acknowledged: u64,
    /// The highest value of `acknowledged` that has been transmitted.
    pub acknowledged_sent: u64,
    /// The envelope that first carried `acknowledged_sent`.
    pub acknowledgement_envelope: EnvelopeIndex,
    /// The latest envelope in which the cluster has accepted the session's epoch.
    pub confirmed_envelope: EnvelopeIndex,
    /// An `Open`, a `Close` or a standalone acknowledgement is due.
    pub needs_control: bool,
    /// The next transmission follows a loss, so it also goes to the backups.
    pub needs_watch: bool,
    /// The session is in a send queue or in the queue of sessions that wait for the per-client cap.
    pub is_queued: bool,
    pub has_priority: bool,
    /// The value of `acknowledged` when the session entered the acknowledgement queue, while it is in that queue.
    pub scheduled_acknowledgement: Option<u64>,
}

impl Session {
    pub fn new(key: SessionKey) -> Self {
        Self {
            key,
            continued_number: None,
            epoch: Epoch(0),
            nonce: 0,
            generation: 0,
            phase: Phase::Closed,
            acknowledgement: Acknowledgement::Explicit,
            first_number: 1,
            slots: VecDeque::new(),
            cursor: 1,
            in_flight_max: u32::MAX,
            sent_through: 0,
            acknowledged: 0,
            acknowledged_sent: 0,
            acknowledgement_envelope: 0,
            confirmed_envelope: 0,
            needs_control: false,
            needs_watch: false,
            is_queued: false,
            has_priority: false,
            scheduled_acknowledgement: None,
        }
    }

    /// Sends an `Open` for the successor of `current`, which the cluster has reported, or which is 0.
    ///
    /// An `Open` for a guessed epoch would be refused now, but a replay of it would end the session that has reached
    /// the preceding epoch by then.
    pub fn request_open(&mut self, current: Epoch, attempt_count: u8) {
        self.phase = Phase::Opening { attempt_count };
        self.epoch = current.next();
        self.generation = self.generation.wrapping_add(1);
        self.needs_control = true;
    }

    /// Returns whether the outcome of `entry` applies to the session in its current state.
    pub fn is_current(&self, entry: Entry) -> bool {
        self.generation == entry.generation && self.phase != Phase::Closed
    }

    /// Returns how many results have been delivered and are kept until the application acknowledges them.
    pub fn get_held_count(&self) -> u64 {
        self.first_number - 1 - self.acknowledged
    }

    pub fn get_next_number(&self) -> u64 {
        self.first_number + self.slots.len() as u64
    }

    pub fn get_slot(&mut self, number: u64) -> Option<&mut Slot> {
        self.slots
            .get_mut(usize::try_from(number.checked_sub(self.first_number)?).ok()?)
    }

    /// Returns how many results the replicas hold for this session once everything sent has executed.
    pub fn get_cached_count(&self) -> u64 {
        if self.key.space.has_state() {
            self.sent_through - self.acknowledged_sent
        } else {
            0
        }
    }

    /// Returns whether the replicas hold results that the application has acknowledged.
    pub fn has_unsent_acknowledgement(&self) -> bool {
        self.acknowledged > self.acknowledged_sent && self.key.space.has_state()
    }

    /// Returns whether the request at the cursor exists and fits `session_window` and `in_flight_max`.
    pub fn has_sendable_request(&self, session_window: u32) -> bool {
        self.cursor < self.get_next_number()
            && self.cursor <= self.acknowledged + u64::from(session_window)
            && self.cursor < self.first_number + u64::from(self.in_flight_max)
    }

    /// Lowers `in_flight_max`, because the requests behind the throttled request `number` did not execute.
    pub fn note_throttled(&mut self, number: u64) {
        if let Some(unexecuted_count @ 1..) = self.cursor.checked_sub(number) {
            self.in_flight_max = unexecuted_count.div_ceil(2) as u32;
        }
    }

    /// Moves the cursor back to `number`, or to the first undelivered request.
    pub fn rewind_to(&mut self, number: u64) {
        self.cursor = self.cursor.min(number).max(self.first_number);
    }

    /// Appends request `number`, or the control request, to the `body` of envelope `envelope`.
    pub fn encode_request(&mut self, number: u64, envelope: EnvelopeIndex, body: &mut Vec<u8>) {
        let mut request = Request {
            session: self.key,
            epoch: self.epoch,
            number: RequestNumber(self.continued_number.unwrap_or(number)),
            acknowledged_through: RequestNumber(self.acknowledged),
            expiry: None,
            action: match self.phase {
                Phase::Opening { .. } => Action::Open { nonce: self.nonce },
                Phase::Closing if self.slots.is_empty() => Action::Close,
                _ => Action::Acknowledge,
            },
        };
        self.needs_control = false;
        if self.acknowledged_sent < self.acknowledged {
            self.acknowledgement_envelope = envelope;
        }
        self.acknowledged_sent = self.acknowledged;
        self.sent_through = self.sent_through.max(number);
        self.cursor = self.cursor.max(number + 1);
        if let Some(slot) = self.get_slot(number) {
            slot.envelope = envelope;
            request.expiry = slot.options.expiry.filter(|_| !slot.is_void);
            request.action = match (slot.is_void, slot.options.is_administrative) {
                (true, _) => Action::Void,
                (false, true) => Action::Administer(&slot.operation),
                (false, false) => Action::Execute(&slot.operation),
            };
        }
        codec::encode_into(&request, body);
    }

    /// Records the final outcome of request `number`, delivers what is now in order, and returns how many that was.
    pub fn complete_request(
        &mut self,
        number: u64,
        outcome: Outcome<'_>,
        path: Path,
        receipt: Option<Box<Receipt>>,
        environment: &mut dyn ClientEnvironment,
    ) -> usize {
        let first_number = self.first_number;
        let Some(slot) = self.get_slot(number) else {
            return 0;
        };
        if number > first_number {
            slot.early_result = Some(Box::new(EarlyResult {
                outcome: codec::encode(&outcome),
                path,
                receipt,
            }));
            return 0;
        }
        self.deliver_first(outcome, path, receipt, environment);
        while let Some(early) = self
            .slots
            .front_mut()
            .and_then(|slot| slot.early_result.take())
        {
            let outcome = codec::decode(&early.outcome).expect("this process encoded the outcome");
            self.deliver_first(outcome, early.path, early.receipt, environment);
        }
        if self.slots.is_empty() {
            self.slots.shrink_to(IDLE_SLOT_CAPACITY);
            self.needs_control |= self.phase == Phase::Closing;
            self.finish_recovery(environment);
        }
        (self.first_number - first_number) as usize
    }

    fn deliver_first(
        &mut self,
        outcome: Outcome<'_>,
        path: Path,
        receipt: Option<Box<Receipt>>,
        environment: &mut dyn ClientEnvironment,
    ) {
        let token = self
            .slots
            .pop_front()
            .expect("the caller found the slot")
            .token;
        let (session, number) = (self.key.id, RequestNumber(self.first_number));
        self.first_number += 1;
        self.in_flight_max = self.in_flight_max.saturating_add(1);
        self.cursor = self.cursor.max(self.first_number);
        environment.handle_session_event(
            self.key.space,
            match self.phase {
                Phase::Recovering => Event::Recovered {
                    session,
                    number,
                    outcome,
                },
                _ => Event::Completed(Completion {
                    session,
                    number,
                    token,
                    outcome,
                    path,
                    receipt,
                }),
            },
        );
        if self.acknowledgement == Acknowledgement::OnDelivery {
            self.acknowledged = number.0;
        }
    }

    /// Adopts the replicas' state of the session, and asks for each cached result with a `Void`.
    pub fn start_recovery(
        &mut self,
        acknowledged: u64,
        next_number: u64,
        environment: &mut dyn ClientEnvironment,
    ) {
        self.phase = Phase::Recovering;
        self.generation = self.generation.wrapping_add(1);
        self.needs_control = false;
        (self.acknowledged, self.acknowledged_sent) = (acknowledged, acknowledged);
        (self.first_number, self.cursor) = (acknowledged + 1, acknowledged + 1);
        self.slots
            .extend((self.first_number..next_number).map(|_| Slot {
                is_void: true,
                ..Slot::default()
            }));
        self.sent_through = self.get_next_number() - 1;
        if self.slots.is_empty() {
            self.finish_recovery(environment);
        }
    }

    fn finish_recovery(&mut self, environment: &mut dyn ClientEnvironment) {
        if self.phase == Phase::Recovering {
            self.phase = Phase::Open;
            let next_number = RequestNumber(self.first_number);
            environment.handle_session_event(
                self.key.space,
                Event::Opened {
                    session: self.key.id,
                    epoch: self.epoch,
                    next_number,
                },
            );
        }
    }

    /// Closes the session, and reports each request that the application has submitted and not received.
    pub fn abandon_requests(&mut self, environment: &mut dyn ClientEnvironment) {
        let slots = std::mem::take(&mut self.slots);
        if matches!(self.phase, Phase::Open | Phase::Closing) {
            for (slot, number) in slots.iter().zip((self.first_number..).map(RequestNumber)) {
                let (token, was_sent) = (slot.token, slot.envelope != 0);
                environment.handle_session_event(
                    self.key.space,
                    Event::Abandoned {
                        session: self.key.id,
                        number,
                        token,
                        was_sent,
                    },
                );
            }
        }
        *self = Self {
            generation: self.generation,
            is_queued: self.is_queued,
            scheduled_acknowledgement: self.scheduled_acknowledgement,
            ..Self::new(self.key)
        };
    }
}
