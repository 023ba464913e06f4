//! Compares what the traders have received with what the book has executed.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_book::{
    ClientTag, EventKind, ExtendedOperation, OperationResult, OrderChange, OrderUpdate,
    RejectReason, Request,
};
use kestrel_client::ClientId;
use kestrel_gateway::FixTag;
use kestrel_gateway::message::FixTime;

use super::{COPY, COPY_CLIENT, Simulation};
use crate::faults::get_name;
use crate::trader::Received;
use crate::world::{ALPHA, BETA, get_session_id};

const MISSING_REPORTS_HEADLINE: &str = "Execution reports may be missing";
/// A report's ExecType, OrderID, Account, CumQty, and LastQty or the ClOrdID of a replace. Canceled stands for Expired too.
type Claim = [String; 5];

fn require(condition: bool, describe_problem: impl FnOnce() -> String) -> Result<(), String> {
    condition.then_some(()).ok_or_else(describe_problem)
}

fn get_account(tag: &ClientTag) -> String {
    String::from_utf8(FixTag::parse(tag).unwrap().get_account().to_vec()).unwrap()
}

fn get_text(message: &Received, tag: u32) -> &str {
    message.get_value(tag).unwrap_or_default()
}

fn read_claim(report: &Received) -> Claim {
    let detail_tag = if get_text(report, 150) == "5" { 11 } else { 32 };
    let mut claim = [150, 37, 1, 14, detail_tag].map(|tag| get_text(report, tag).to_owned());
    claim[0] = claim[0].replace('C', "4");
    claim
}

fn derive_claim(change: &OrderChange) -> Option<Claim> {
    let (execution_type, detail) = match change {
        OrderChange::Entered(_) => ("0", String::new()),
        OrderChange::Replaced { order, .. } => ("5", get_name(&order.annotation.tag)),
        OrderChange::Canceled { .. } => ("4", String::new()),
        OrderChange::Filled { quantity, .. } => ("F", quantity.0.to_string()),
        _ => return None,
    };
    let order = change.get_order()?;
    Some([
        execution_type.into(),
        order.annotation.order_id.to_string(),
        get_account(&order.annotation.tag),
        order.state.cumulative_quantity.0.to_string(),
        detail,
    ])
}

impl Simulation {
    pub(super) fn check_promises(&self) -> Result<(), String> {
        self.check_service()?;
        self.check_key_order()?;
        let mut firm_claims = BTreeMap::new();
        for index in [ALPHA, BETA] {
            let claims = self.list_true_claims(index);
            check_single_entry(&claims)?;
            self.check_changes(index, &claims)?;
            self.check_answers(index, &claims)?;
            self.check_delivery(index, &claims)?;
            firm_claims.extend(claims);
        }
        self.check_changes(COPY, &firm_claims)?;
        self.check_delivery(COPY, &firm_claims)
    }

    /// Returns what the book's events say of a trader's orders, each with the key that has the event.
    fn list_true_claims(&self, trader_index: usize) -> BTreeMap<Claim, ClientId> {
        let mut claims = BTreeMap::new();
        for (client, event) in self.world.get_cluster().get_events() {
            if let EventKind::OrderUpdate(update) = &event.kind
                && let OrderUpdate {
                    session, change, ..
                } = &**update
                && *session == get_session_id(trader_index)
            {
                claims.extend(derive_claim(change).map(|claim| (claim, *client)));
            }
        }
        claims
    }

    fn check_service(&self) -> Result<(), String> {
        let active_hosts = self.list_active_hosts();
        require(active_hosts.len() == 1, || {
            format!("hosts {active_hosts:?} are active")
        })?;
        self.world.traders.iter().try_for_each(|trader| {
            require(trader.is_logged_on, || {
                format!("{} is not logged on", trader.comp_id)
            })
        })
    }

    /// No gateway holds the lease of a key once another one has served its replacement. Replacements have higher ids.
    fn check_key_order(&self) -> Result<(), String> {
        let mut latest_client = ClientId(0);
        for (client, request, result) in &self.world.get_cluster().executions {
            if let Request::Extended(operation) = request
                && matches!(**operation, ExtendedOperation::RenewLease { .. })
                && *result == OperationResult::Applied
                && *client != COPY_CLIENT
            {
                require(*client >= latest_client, || {
                    format!("client {client} is active beside its replacement {latest_client}")
                })?;
                latest_client = *client;
            }
        }
        Ok(())
    }

    /// Each reported change of a trader's order has happened.
    fn check_changes(
        &self,
        index: usize,
        claims: &BTreeMap<Claim, ClientId>,
    ) -> Result<(), String> {
        for report in &self.world.traders[index].inbox {
            let is_change = ["0", "4", "5", "C", "F"].contains(&get_text(report, 150));
            // The drop copy also has the counterparty's orders, which have no Account.
            if is_change && (index != COPY || !get_text(report, 198).starts_with("9-")) {
                require(claims.contains_key(&read_claim(report)), || {
                    format!("no event implies {}", report.0)
                })?;
            }
        }
        Ok(())
    }

    /// No rejected order has executed, and each status describes the order that the trader has asked for.
    fn check_answers(
        &self,
        index: usize,
        claims: &BTreeMap<Claim, ClientId>,
    ) -> Result<(), String> {
        let intents = &self.traders[index].intents;
        let entered_accounts: BTreeSet<_> = claims.keys().map(|claim| &claim[2][..]).collect();
        let states: BTreeSet<_> = claims.keys().map(|claim| &claim[1..4]).collect();
        for report in &self.world.traders[index].inbox {
            let [execution_type, status, account, asked_account] =
                [150, 39, 1, 790].map(|tag| get_text(report, tag));
            let asked_intent = asked_account
                .get(1..)
                .map(|text| &intents[text.parse::<usize>().unwrap()]);
            let is_same_day = asked_intent.is_some_and(|intent| {
                FixTime(intent.time).to_string()[..8] == get_text(report, 60)[..8]
            });
            let is_true = match (execution_type, status) {
                ("8", "8") => !entered_accounts.contains(account),
                ("I", "8") if asked_account.is_empty() => {
                    self.is_refused_after_lapse(index, account)
                        && !entered_accounts.contains(account)
                }
                ("I", "8") => {
                    !is_same_day
                        || !self.is_entered_before(index, asked_account, get_text(report, 60))
                }
                ("I", _) => {
                    (status == "A" || states.contains(&read_claim(report)[1..4]))
                        && (!is_same_day || account == asked_account)
                }
                _ if get_text(report, 380) == "4" && get_text(report, 372) == "D" => {
                    let mut named = (0..)
                        .zip(intents)
                        .filter(|(_, intent)| intent.name == get_text(report, 379));
                    named.any(|(number, _)| !entered_accounts.contains(&format!("I{number}")[..]))
                }
                _ => true,
            };
            require(is_true, || format!("a false answer: {}", report.0))?;
        }
        Ok(())
    }

    fn is_refused_after_lapse(&self, trader_index: usize, account: &str) -> bool {
        self.world.get_cluster().get_events().iter().any(|(_, event)| {
            matches!(&event.kind, EventKind::OrderUpdate(update)
                if update.session == get_session_id(trader_index)
                    && matches!(&update.change, OrderChange::Rejected { tag, reason: RejectReason::LeaseLapsed, .. } if get_account(tag) == account))
        })
    }

    fn is_entered_before(&self, trader_index: usize, account: &str, time: &str) -> bool {
        self.world.get_cluster().get_events().iter().any(|(_, event)| {
            matches!(&event.kind, EventKind::OrderUpdate(update)
                if update.session == get_session_id(trader_index)
                    && matches!(&update.change, OrderChange::Entered(order) if get_account(&order.annotation.tag) == account)
                    && *FixTime(update.timestamp).to_string() < *time)
        })
    }

    /// Each change arrives, and at most one copy of it lacks a flag. Only a replaced key's reports may be announced as
    /// missing instead.
    fn check_delivery(
        &self,
        index: usize,
        claims: &BTreeMap<Claim, ClientId>,
    ) -> Result<(), String> {
        let inbox = &self.world.traders[index].inbox;
        let mut execution_ids = BTreeMap::new();
        let mut unflagged_ids = BTreeSet::new();
        for report in inbox
            .iter()
            .filter(|report| !["", "0"].contains(&get_text(report, 17)))
        {
            let (id, claim) = (get_text(report, 17), read_claim(report));
            let is_flagged = [43, 97].iter().any(|&tag| get_text(report, tag) == "Y");
            require(is_flagged || unflagged_ids.insert(id), || {
                format!("an unflagged repetition: {}", report.0)
            })?;
            if claims.contains_key(&claim) {
                require(*execution_ids.entry(claim).or_insert(id) == id, || {
                    format!("a repetition with another ExecID: {}", report.0)
                })?;
            }
        }

        let is_loss_announced = inbox
            .iter()
            .any(|news| get_text(news, 148) == MISSING_REPORTS_HEADLINE);
        let current_client = self.world.hosts[0].config.client;
        claims.iter().try_for_each(|(claim, client)| {
            let may_be_missing = is_loss_announced && *client != current_client && index != COPY;
            require(execution_ids.contains_key(claim) || may_be_missing, || {
                format!("trader {index} has not received {claim:?}")
            })
        })
    }
}

fn check_single_entry(claims: &BTreeMap<Claim, ClientId>) -> Result<(), String> {
    let mut accounts = BTreeSet::new();
    let mut entries = claims.keys().filter(|claim| claim[0] == "0");
    entries.try_for_each(|[_, _, account, ..]| {
        require(accounts.insert(account), || {
            format!("order {account} has executed twice")
        })
    })
}

fn find_report(simulation: &Simulation, trader_index: usize, part: &str) -> Received {
    let mut reports = simulation.world.traders[trader_index].inbox.iter();
    let report = reports.rfind(|report| report.0.contains(part) && report.0.contains("|1=I"));
    report.unwrap().clone()
}

/// Adds a copy of ALPHA's latest report with `part`, in which `replacement` takes the place of `part`.
fn add_altered_report(simulation: &mut Simulation, part: &str, replacement: &str) {
    let report = Received(
        find_report(simulation, ALPHA, part)
            .0
            .replace(part, replacement),
    );
    simulation.world.traders[ALPHA].inbox.push_back(report);
}

fn remove_fill(simulation: &mut Simulation, trader_index: usize) {
    let fill = read_claim(&find_report(simulation, trader_index, "|150=F"));
    let inbox = &mut simulation.world.traders[trader_index].inbox;
    inbox.retain(|report| read_claim(report) != fill);
}

fn enter_order_again(simulation: &mut Simulation) {
    let entry = find_report(simulation, ALPHA, "|150=0");
    let order = format!(
        "D 11=again|1={}|55=Y|54=1|40=2|44=1|38=1",
        get_text(&entry, 1)
    );
    simulation.world.send_message(&order).settle();
}

fn activate_second_key(simulation: &mut Simulation) {
    let standby_index = 1 - simulation.list_active_hosts()[0];
    let world = &mut simulation.world;
    world.kill_gateway(standby_index);
    world.hosts[standby_index].disk.wipe();
    world.hosts[standby_index].config.client = ClientId(10);
    world.hosts[standby_index].config.comp_id = "OTHER".into();
    (0..100).for_each(|_| simulation.step_hosts());
    assert!(
        simulation
            .check_promises()
            .unwrap_err()
            .contains("are active")
    );
    simulation.world.kill_gateway(standby_index);
}

#[test]
fn each_check_notices_its_violation() {
    type Violation = fn(&mut Simulation);
    let cases: [(Violation, &str); 12] = [
        (enter_order_again, "executed twice"),
        (activate_second_key, "beside its replacement"),
        (|run| run.world.disconnect(BETA), "not logged on"),
        (|run| remove_fill(run, ALPHA), "trader 0 has not received"),
        (|run| remove_fill(run, COPY), "trader 2 has not received"),
        (
            |run| add_altered_report(run, "|150=F", "|150=F"),
            "unflagged repetition",
        ),
        (|run| add_altered_report(run, "-F", "-G"), "another ExecID"),
        (
            |run| add_altered_report(run, "|32=", "|32=9"),
            "no event implies",
        ),
        (
            |run| add_altered_report(run, "|39=2", "|150=8|39=8"),
            "a false answer",
        ),
        (
            |run| add_altered_report(run, "|39=2", "|150=I|39=8|790="),
            "a false answer",
        ),
        (
            |run| add_altered_report(run, "|39=2", "|150=I|39=2|14=99"),
            "a false answer",
        ),
        (
            |run| {
                let name = get_text(&find_report(run, ALPHA, "|150=0"), 11).to_owned();
                let refusal = Received(format!("35=j|372=D|379={name}|380=4"));
                run.world.traders[ALPHA].inbox.push_back(refusal);
            },
            "a false answer",
        ),
    ];
    for (violate, expected) in cases {
        let mut simulation = Simulation::new(0);
        (0..500).for_each(|step_index| simulation.run_step(step_index < 400));
        assert_eq!(simulation.check_promises(), Ok(()));
        violate(&mut simulation);
        let problem = simulation.check_promises().expect_err(expected);
        assert!(problem.contains(expected), "{problem}");
    }
}
