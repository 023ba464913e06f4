//! Decides when output may leave the process.
//!
//! A report that the cluster's events imply can be produced again after a power loss, so it need not wait for a sync.
//! Only its MsgSeqNum must never be used twice. The session therefore reserves numbers ahead, durably, and a restart
//! continues after the reservation. Each request reserves a number on its way in, and that sync overlaps with the
//! cluster's work. All other output waits until its record is durable.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_client::SessionId;

use crate::ConnectionId;
use crate::acceptor::ConnectionUpdate;
use crate::store::{SessionStore, Table};

/// The period over which a session's messages are counted.
const RATE_PERIOD: Duration = Duration::from_secs(1);
/// A session with this many messages in a period also reserves two periods' worth of numbers, so that neither its fills
/// nor a slow sync make it wait. A quieter one reserves only what it will use, so its numbers have no gap after a kill.
const BUSY_MESSAGE_COUNT: u64 = 100;

/// Bytes for a connection.
pub struct Release {
    pub connection: ConnectionId,
    pub bytes: Vec<u8>,
    /// The time of the round that produced `bytes`.
    pub round_time: Duration,
    /// The connection ends after `bytes`.
    pub is_last: bool,
}

struct HeldOutput {
    record_number: u64,
    round_time: Duration,
    update: ConnectionUpdate,
}

#[derive(Default)]
struct Reservation {
    /// Every state that a power loss can leave has reserved or used the numbers up to this one.
    durable_limit: u64,
    /// Higher limits, each with the record that holds it.
    pending_limits: VecDeque<(u64, u64)>,
    period_start: Duration,
    /// `last_outgoing` at `period_start`.
    period_start_number: u64,
    previous_period_count: u64,
}

impl Reservation {
    /// Returns how many numbers to reserve in addition to those of the known messages.
    fn compute_slack(&mut self, last_outgoing: u64, now: Duration) -> u64 {
        let message_count = last_outgoing.saturating_sub(self.period_start_number);
        if now >= self.period_start + RATE_PERIOD {
            self.period_start = now;
            self.period_start_number = last_outgoing;
            self.previous_period_count = message_count;
        }

        match message_count.max(self.previous_period_count) {
            rate @ BUSY_MESSAGE_COUNT.. => 2 * rate,
            _ => 0,
        }
    }

    fn lower_limit(&mut self, limit: u64) {
        self.durable_limit = self.durable_limit.min(limit);
        for (_, pending_limit) in &mut self.pending_limits {
            *pending_limit = limit.min(*pending_limit);
        }
    }

    fn get_limit(&mut self, synced_count: u64) -> u64 {
        while let Some((_, limit)) = self
            .pending_limits
            .pop_front_if(|(record_number, _)| *record_number <= synced_count)
        {
            self.durable_limit = limit;
        }
        self.durable_limit
    }
}

#[derive(Default)]
pub struct Gate {
    held_outputs: BTreeMap<ConnectionId, VecDeque<HeldOutput>>,
    reservations: BTreeMap<SessionId, Reservation>,
}

impl Gate {
    /// Adjusts the reservation of `session` for record `record_number`. Returns whether the record should be synced
    /// at once.
    pub fn reserve_numbers(
        &mut self,
        session: &mut SessionStore,
        is_logged_on: bool,
        record_number: u64,
        now: Duration,
    ) -> bool {
        let last_outgoing = session.counters.last_outgoing;
        let reservation = self
            .reservations
            .entry(session.id)
            .or_insert_with(|| Reservation {
                period_start: now,
                period_start_number: last_outgoing,
                ..Reservation::default()
            });
        // A sequence reset has set the stored limit to 0.
        reservation.lower_limit(session.counters.reserved_outgoing);

        let mut needed_limit = last_outgoing;
        let mut slack = 0;
        if is_logged_on {
            needed_limit += session.count_rows(Table::Requests) as u64;
            slack = reservation.compute_slack(last_outgoing, now);
        }

        let stored_limit = &mut session.counters.reserved_outgoing;
        let is_raised = *stored_limit < needed_limit + slack / 2;
        if is_raised {
            *stored_limit = needed_limit + slack;
            let pending_limit = (record_number, *stored_limit);
            reservation.pending_limits.push_back(pending_limit);
        } else if slack == 0 {
            *stored_limit = needed_limit;
            reservation.lower_limit(needed_limit);
        }
        is_raised
    }

    /// Holds the output of the round whose changes end with record `record_number`.
    pub fn hold_output(
        &mut self,
        update: ConnectionUpdate,
        record_number: u64,
        round_time: Duration,
    ) {
        if update.is_closed || !update.output.bytes.is_empty() {
            let outputs = self.held_outputs.entry(update.connection).or_default();
            outputs.push_back(HeldOutput {
                record_number,
                round_time,
                update,
            });
        }
    }

    pub fn is_holding(&self) -> bool {
        !self.held_outputs.is_empty()
    }

    pub fn count_held_bytes(&self, connection: ConnectionId) -> usize {
        let outputs = self.held_outputs.get(&connection).into_iter().flatten();
        outputs.map(|held| held.update.output.bytes.len()).sum()
    }

    /// Forgets the reservations of a store that has been cleared.
    pub fn clear_reservations(&mut self) {
        self.reservations.clear();
    }

    /// Returns the output that may leave once all records have been written, with or without a sync.
    pub fn take_releases(&mut self, synced_count: u64) -> Vec<Release> {
        let mut releases = Vec::new();
        let reservations = &mut self.reservations;
        let mut may_leave = |held: &mut HeldOutput| {
            let ConnectionUpdate {
                session, output, ..
            } = &held.update;
            let reservation = session.and_then(|session| reservations.get_mut(&session));
            let limit = reservation.map_or(0, |reservation| reservation.get_limit(synced_count));
            held.record_number <= synced_count || !output.needs_sync && output.last_number <= limit
        };

        self.held_outputs.retain(|&connection, outputs| {
            while let Some(held) = outputs.pop_front_if(&mut may_leave) {
                releases.push(Release {
                    connection,
                    bytes: held.update.output.bytes,
                    round_time: held.round_time,
                    is_last: held.update.is_closed,
                });
            }
            !outputs.is_empty()
        });
        releases
    }
}
