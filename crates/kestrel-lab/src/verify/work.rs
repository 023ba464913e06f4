//! Plain rules for the shares of work: which requests are throttled or refused.

use foldhash::HashMap;
use kestrel_engine::work::{
    CLIENT_DEBT_BURST_US, CLIENT_US_PER_WORK_UNIT, CONTENTION_DURATION_US, FIRM_DEBT_BURST_US,
    FIRM_DEBT_MAX_US, LONE_BATCH_WORK_UNITS, STALL_CHARGE_DIVISOR, STALL_CHARGE_MIN_US,
    STALL_US_PER_WORK_UNIT_MAX, STALL_WINDOW_US,
};
use kestrel_protocol::admin::REFUSAL_DELAY_US;
use kestrel_protocol::batch::Batch;
use kestrel_protocol::ids::{ClientId, ReplicaId, RulesVersion, Sequence};
use kestrel_protocol::state_machine::{Context, FREE_WORK_UNITS, STALL_WORK_UNITS, WorkClass};

use super::registry::RequestDecision;

/// What the shares depend on in one batch, apart from the work of its requests.
#[derive(Clone, Copy, Default)]
pub(super) struct BatchConditions {
    sequence: Sequence,
    is_contended: bool,
    /// How often time has stepped back.
    step_back_count: u32,
}

/// Derives the [`BatchConditions`] of the batches under rules version 2.
#[derive(Default)]
pub(super) struct ContentionTracker {
    pub conditions: BatchConditions,
    timestamp_us: u64,
    /// The two clients with the latest envelopes, the later one last, each with its envelope's timestamp.
    latest_clients: Vec<(ClientId, u64)>,
}

impl ContentionTracker {
    pub fn note_batch(&mut self, batch: &Batch) {
        let now_us = batch.timestamp.0;
        if now_us < std::mem::replace(&mut self.timestamp_us, now_us) {
            self.conditions.step_back_count += 1;
            self.latest_clients.clear();
        }

        let clients = &mut self.latest_clients;
        for envelope in &batch.envelopes {
            clients.retain(|(client, _)| *client != envelope.get_client());
            clients.push((envelope.get_client(), now_us));
            clients.drain(..clients.len().saturating_sub(2));
        }
        self.conditions.sequence = batch.get_sequence();
        self.conditions.is_contended =
            clients.len() == 2 && now_us < clients[0].1.saturating_add(CONTENTION_DURATION_US);
    }
}

/// What is known of a request's work before it executes.
#[derive(Clone, Copy)]
pub(super) struct Classification {
    pub class: WorkClass,
    /// Whether a count of its makers confirms [`WorkClass::Stalling`].
    pub is_stall: bool,
}

#[derive(Clone, Copy, Default)]
struct Stall {
    began_us: u64,
    refill_deadline_us: u64,
}

/// Each debt is kept as the time at which it is repaid.
#[derive(Default)]
pub(super) struct WorkRules {
    conditions: BatchConditions,
    lone_units: u64,
    /// Keyed by the firm, and by whether the debt is that of the firm's own key.
    firm_debts: HashMap<(ReplicaId, bool), u64>,
    client_debts: HashMap<ClientId, u64>,
    stalls: HashMap<ReplicaId, Stall>,
    throttled_since_us: HashMap<ClientId, u64>,
}

fn get_firm_key(context: &Context) -> (ReplicaId, bool) {
    let is_firm_key = context.client == ClientId::from_firm(context.firm);
    (context.firm, is_firm_key)
}

impl WorkRules {
    fn set_conditions(&mut self, conditions: BatchConditions) {
        if conditions.step_back_count != self.conditions.step_back_count {
            *self = Self::default();
        }
        if conditions.sequence != self.conditions.sequence {
            self.lone_units = 0;
        }
        self.conditions = conditions;
    }

    /// Decides on the next request of a session. `context` is that of its sender.
    pub fn decide_admission(
        &mut self,
        conditions: BatchConditions,
        context: &Context,
        Classification { class, is_stall }: Classification,
    ) -> RequestDecision {
        self.set_conditions(conditions);
        if class == WorkClass::Ordinary {
            return RequestDecision::Admitted;
        }

        let now_us = context.timestamp.0;
        let stall = self.stalls.get(&context.firm).copied().unwrap_or_default();
        let window_us = STALL_WINDOW_US * u64::from(context.rules_version >= RulesVersion::V3);
        let exceeds_share = stall.refill_deadline_us.saturating_sub(now_us) > window_us;
        let get_debt = |refill_deadline_us: Option<&u64>| {
            refill_deadline_us.unwrap_or(&0).saturating_sub(now_us)
        };
        let firm_debt = get_debt(self.firm_debts.get(&get_firm_key(context)));
        let client_debt = get_debt(self.client_debts.get(&context.client));
        let is_throttled = if conditions.is_contended {
            firm_debt >= FIRM_DEBT_MAX_US
                || (firm_debt >= FIRM_DEBT_BURST_US && client_debt >= CLIENT_DEBT_BURST_US)
        } else {
            self.lone_units >= LONE_BATCH_WORK_UNITS
        };

        let may_exceed_share =
            conditions.is_contended && class == WorkClass::Stalling && exceeds_share;
        let is_counted = may_exceed_share && context.rules_version >= RulesVersion::V3;
        if is_counted && !is_throttled {
            self.charge_work(context, STALL_WORK_UNITS);
        }
        if may_exceed_share && (!is_counted || (is_stall && !is_throttled)) {
            let since_us = self.throttled_since_us.entry(context.client).or_default();
            if *since_us < stall.began_us {
                *since_us = now_us;
            }
            return if now_us - *since_us >= REFUSAL_DELAY_US {
                RequestDecision::Refused
            } else {
                RequestDecision::Deferred
            };
        }

        if is_throttled {
            RequestDecision::Deferred
        } else {
            RequestDecision::Admitted
        }
    }

    /// Charges the sender of the request that [`Self::decide_admission`] has last admitted.
    pub fn charge_work(&mut self, context: &Context, units: u64) {
        if units <= FREE_WORK_UNITS || context.rules_version == RulesVersion::INITIAL {
            return;
        }
        if !self.conditions.is_contended {
            self.lone_units += units;
            return;
        }

        let now_us = context.timestamp.0;
        let add_debt = |refill_deadline_us: &mut u64, duration_us: u64| {
            *refill_deadline_us = now_us.max(*refill_deadline_us).saturating_add(duration_us);
        };
        let shared_units = units.min(STALL_WORK_UNITS);
        let firm_debt = self.firm_debts.entry(get_firm_key(context)).or_default();
        add_debt(firm_debt, shared_units);

        let client_debt = self.client_debts.entry(context.client).or_default();
        add_debt(client_debt, shared_units * CLIENT_US_PER_WORK_UNIT);
        *client_debt = (*client_debt).min(now_us.saturating_add(2 * CLIENT_DEBT_BURST_US));

        if units > STALL_WORK_UNITS {
            let stall = self.stalls.entry(context.firm).or_default();
            stall.began_us = now_us;
            let duration_us = match context.rules_version {
                RulesVersion::V2 => (units - STALL_WORK_UNITS) * STALL_US_PER_WORK_UNIT_MAX,
                _ => STALL_CHARGE_MIN_US.max(
                    units * units.min(STALL_US_PER_WORK_UNIT_MAX * STALL_CHARGE_DIVISOR)
                        / STALL_CHARGE_DIVISOR,
                ),
            };
            add_debt(&mut stall.refill_deadline_us, duration_us);
        }
    }
}
