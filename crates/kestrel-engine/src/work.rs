//! Shares execution by deterministic work units, per firm and then per client (rule F6, journal/work-sharing.md).
//!
//! The primary's queue shares bytes, which bounds the work of ordinary requests. What a request does beyond that is
//! known only afterwards, so it is charged as a debt in batch time. A debt throttles only requests that may be costly.

use serde::{Deserialize, Serialize};

use super::State;
use super::capacity::RequestDecision;
use super::clients::ClientIndex;
use super::execution::BatchExecution;
use kestrel_protocol::admin::REFUSAL_DELAY_US;
use kestrel_protocol::batch::Batch;
use kestrel_protocol::cluster::REPLICA_COUNT_MAX;
use kestrel_protocol::ids::{ClientId, RulesVersion, Timestamp};
use kestrel_protocol::quota::ReachedLimit;
use kestrel_protocol::request::{Action, Request};
use kestrel_protocol::state_machine::{
    Authority, EventSink, FREE_WORK_UNITS, STALL_WORK_UNITS, StateMachine, WorkClass,
};

/// A client is alone once no other has had an envelope ordered for this long. It is below [`REFUSAL_DELAY_US`], so an
/// idle cluster refuses nothing.
pub const CONTENTION_DURATION_US: u64 = 200_000;
/// What a client that is alone may do per batch, without a charge. It bounds the wait of the next client.
pub const LONE_BATCH_WORK_UNITS: u64 = 1 << 16;
/// A firm repays one work unit per microsecond. From this debt on, it serves only its clients below their own limit.
pub const FIRM_DEBT_BURST_US: u64 = 4096;
/// From this debt on, a firm serves none of its clients.
pub const FIRM_DEBT_MAX_US: u64 = 4 * STALL_WORK_UNITS;
/// A client repays a unit in this time, so it keeps an eighth of its firm's share beside a client that floods.
pub const CLIENT_US_PER_WORK_UNIT: u64 = 8;
pub const CLIENT_DEBT_BURST_US: u64 = CLIENT_US_PER_WORK_UNIT * STALL_WORK_UNITS;
/// The stall debt up to which a firm is within its share. A firm that is charged at most this much in every period of this
/// length never exceeds it.
pub const STALL_WINDOW_US: u64 = 10_000_000;
/// The least charge for a request above [`STALL_WORK_UNITS`]. The others' p99 depends on the number of stalls, which this
/// limits to five a second.
pub const STALL_CHARGE_MIN_US: u64 = 200_000;
/// A stall of `n` units is charged `n * n / STALL_CHARGE_DIVISOR` microseconds, because both the number of requests that
/// it delays and their delay grow with `n` (journal/sweep-shares.md).
pub const STALL_CHARGE_DIVISOR: u64 = 5000;
/// The highest charge per unit, at which stalls take 0.3% of the time. Rules version 2, which allows no stall debt, charges
/// it for each unit beyond [`STALL_WORK_UNITS`].
pub const STALL_US_PER_WORK_UNIT_MAX: u64 = 50;

/// The time at which all charged work is repaid.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Debt(Timestamp);

impl Debt {
    fn get_remaining_us(self, now: Timestamp) -> u64 {
        self.0.0.saturating_sub(now.0)
    }

    fn set_remaining_us(&mut self, now: Timestamp, remaining_us: u64) {
        self.0 = Timestamp(now.0.saturating_add(remaining_us));
    }

    fn add_us(&mut self, now: Timestamp, duration_us: u64) {
        self.set_remaining_us(now, self.get_remaining_us(now).saturating_add(duration_us));
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ClientWork {
    debt: Debt,
    /// When a stalling request was first throttled. It counts only from [`FirmWork::stalled_at`] on.
    throttled_since: Option<Timestamp>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct FirmWork {
    /// The debts of the firm's clients and of its own key. They are separate, so that the key can always stop the clients.
    debts: [Debt; 2],
    stall_debt: Debt,
    stalled_at: Timestamp,
}

impl FirmWork {
    /// Returns the time until the firm's stalling requests are within its share again.
    fn get_stall_excess_us(&self, now: Timestamp, rules_version: RulesVersion) -> u64 {
        let window_us = if rules_version >= RulesVersion::V3 {
            STALL_WINDOW_US
        } else {
            0
        };
        self.stall_debt
            .get_remaining_us(now)
            .saturating_sub(window_us)
    }

    /// Charges a request whose `work_units` exceed [`STALL_WORK_UNITS`].
    fn charge_stall(&mut self, now: Timestamp, rules_version: RulesVersion, work_units: u64) {
        let duration_us = if rules_version >= RulesVersion::V3 {
            (work_units.saturating_mul(work_units) / STALL_CHARGE_DIVISOR)
                .min(work_units.saturating_mul(STALL_US_PER_WORK_UNIT_MAX))
                .max(STALL_CHARGE_MIN_US)
        } else {
            (work_units - STALL_WORK_UNITS).saturating_mul(STALL_US_PER_WORK_UNIT_MAX)
        };
        self.stall_debt.add_us(now, duration_us);
        self.stalled_at = now;
    }

    fn may_throttle(&self, now: Timestamp, rules_version: RulesVersion) -> bool {
        self.get_stall_excess_us(now, rules_version) > 0
            || (self.debts.iter()).any(|debt| debt.get_remaining_us(now) >= FIRM_DEBT_BURST_US)
    }
}

/// The replicated state of the shares, apart from each client's [`ClientWork`].
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct WorkShares {
    firms: [FirmWork; REPLICA_COUNT_MAX],
    /// The client and the timestamp of the latest envelope.
    latest_envelope: Option<(ClientId, Timestamp)>,
    /// Until this time, another client has an envelope within [`CONTENTION_DURATION_US`].
    contended_until: Timestamp,
}

impl WorkShares {
    fn note_envelopes(&mut self, batch: &Batch) {
        for envelope in &batch.envelopes {
            let client = envelope.get_client();
            let previous = self.latest_envelope.replace((client, batch.timestamp));
            if let Some((_, timestamp)) = previous.filter(|(other, _)| *other != client) {
                self.contended_until.0 = timestamp.0.saturating_add(CONTENTION_DURATION_US);
            }
        }
    }
}

/// The shares during one batch.
#[derive(Default)]
pub(super) struct BatchWork {
    pub is_contended: bool,
    /// The work of a client that is alone.
    lone_units: u64,
    /// Bit `i` is clear if no request of firm `i` is throttled.
    firm_mask: u32,
}

impl BatchWork {
    pub fn new<S>(state: &mut State<S>, batch: &Batch) -> Self {
        if state.configuration.has_initial_rules() {
            return Self::default();
        }

        let rules_version = state.configuration.rules_version;
        let shares = &mut state.work_shares;
        shares.note_envelopes(batch);
        let is_contended = batch.timestamp < shares.contended_until;
        let firms = shares.firms.iter().take(state.configuration.firms.len());
        let bits = firms.map(|firm| {
            u32::from(is_contended && firm.may_throttle(batch.timestamp, rules_version))
        });
        Self {
            is_contended,
            lone_units: 0,
            firm_mask: bits.rev().fold(0, |mask, bit| mask << 1 | bit),
        }
    }
}

impl<S: StateMachine, E: EventSink> BatchExecution<'_, S, E> {
    /// Decides on `request`, for whose outcome there is room.
    #[inline(always)]
    pub(super) fn admit_work(
        &mut self,
        client: ClientIndex,
        request: &Request<'_>,
    ) -> RequestDecision {
        if self.work.firm_mask == 0 {
            return RequestDecision::Execute;
        }
        self.admit_work_beside_debt(client, request)
    }

    #[inline(never)]
    fn admit_work_beside_debt(
        &mut self,
        index: ClientIndex,
        request: &Request<'_>,
    ) -> RequestDecision {
        let client = &self.state.clients[index];
        let firm_index = client.registration.firm.to_index();
        if self.work.firm_mask >> firm_index & 1 == 0 {
            return RequestDecision::Execute;
        }

        let now = self.state.counters.timestamp;
        let firm = self.state.work_shares.firms[firm_index];
        let rules_version = self.state.configuration.rules_version;
        let excess_us = firm.get_stall_excess_us(now, rules_version);
        let may_exceed_share = match self.classify_request(index, request) {
            WorkClass::Ordinary => return RequestDecision::Execute,
            _ if !self.work.is_contended => return RequestDecision::Throttle,
            class => class == WorkClass::Stalling && excess_us > 0,
        };
        if may_exceed_share && rules_version < RulesVersion::V3 {
            return self.admit_after_stall(index, &firm, excess_us);
        }

        let firm_debt = firm.debts[usize::from(client.registration.is_firm_key())];
        let debt_max_us = if client.state.work.debt.get_remaining_us(now) < CLIENT_DEBT_BURST_US {
            FIRM_DEBT_MAX_US
        } else {
            FIRM_DEBT_BURST_US
        };
        if firm_debt.get_remaining_us(now) >= debt_max_us {
            RequestDecision::Throttle
        } else if may_exceed_share && self.confirm_stall(index, request) {
            self.admit_after_stall(index, &firm, excess_us)
        } else {
            RequestDecision::Execute
        }
    }

    /// Counts what `request` reaches, so that a small order at a deep queue is not refused, and charges `client` for that.
    fn confirm_stall(&mut self, client: ClientIndex, request: &Request<'_>) -> bool {
        let Action::Execute(operation) = request.action else {
            return false;
        };
        self.add_debt(client, STALL_WORK_UNITS);
        let context = self.create_context(client, request.session.id, Authority::Client);
        self.state.state_machine.confirm_stall(&context, operation)
    }

    fn classify_request(&self, client: ClientIndex, request: &Request<'_>) -> WorkClass {
        match request.action {
            _ if request.has_expired(self.state.counters.timestamp) => WorkClass::Ordinary,
            Action::Execute(operation) => {
                let context = self.create_context(client, request.session.id, Authority::Client);
                self.state.state_machine.classify_work(&context, operation)
            }
            Action::Administer(_) => WorkClass::Costly,
            _ => WorkClass::Ordinary,
        }
    }

    /// The debt of a stall can last seconds, and a waiting request would block the cancels behind it in its session.
    fn admit_after_stall(
        &mut self,
        client: ClientIndex,
        firm: &FirmWork,
        excess_us: u64,
    ) -> RequestDecision {
        let now = self.state.counters.timestamp;
        let throttled_since = self.state.clients[client].state.work.throttled_since;
        let Some(since) = throttled_since.filter(|since| *since >= firm.stalled_at) else {
            self.update_client(client, |state| state.work.throttled_since = Some(now));
            return RequestDecision::Throttle;
        };

        if now.0.saturating_sub(since.0) < REFUSAL_DELAY_US {
            return RequestDecision::Throttle;
        }
        RequestDecision::Refuse(ReachedLimit::WorkShare(excess_us.div_ceil(1000)))
    }

    /// Charges `client` for a request that has executed.
    #[inline(always)]
    pub(super) fn charge_work(&mut self, client: ClientIndex, work_units: u64) {
        if work_units > FREE_WORK_UNITS {
            self.add_debt(client, work_units);
        }
    }

    #[inline(never)]
    fn add_debt(&mut self, client: ClientIndex, work_units: u64) {
        if self.state.configuration.has_initial_rules() {
            return;
        }
        if !self.work.is_contended {
            self.work.lone_units += work_units;
            if self.work.lone_units >= LONE_BATCH_WORK_UNITS {
                self.work.firm_mask = u32::MAX;
            }
            return;
        }

        let now = self.state.counters.timestamp;
        let rules_version = self.state.configuration.rules_version;
        let registration = self.state.clients[client].registration;
        let firm = &mut self.state.work_shares.firms[registration.firm.to_index()];
        let shared_units = work_units.min(STALL_WORK_UNITS);
        firm.debts[usize::from(registration.is_firm_key())].add_us(now, shared_units);
        if work_units > shared_units {
            firm.charge_stall(now, rules_version, work_units);
        }
        self.work.firm_mask |=
            u32::from(firm.may_throttle(now, rules_version)) << registration.firm.0;

        // The limit lets a client that has stopped flooding recover soon.
        self.update_client(client, |state| {
            let debt = &mut state.work.debt;
            let debt_us =
                (debt.get_remaining_us(now)).saturating_add(shared_units * CLIENT_US_PER_WORK_UNIT);
            debt.set_remaining_us(now, debt_us.min(2 * CLIENT_DEBT_BURST_US));
        });
    }

    /// Forgives all debts, which were computed from wrong timestamps.
    pub(super) fn reset_work_shares(&mut self) {
        self.state.work_shares = WorkShares::default();
        for index in (0..self.state.clients.get_count() as u32).map(ClientIndex) {
            if self.state.clients[index].state.work != ClientWork::default() {
                self.update_client(index, |state| state.work = ClientWork::default());
            }
        }
    }
}
