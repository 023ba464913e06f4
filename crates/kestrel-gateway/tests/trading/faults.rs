//! Random trading through kills, power losses and lost directories, checked against what the book has executed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_book::{
    CancelCause, ClientTag, EventKind, ExtendedOperation, OperationResult, OrderChange, Request,
    Side,
};
use kestrel_gateway::FixTag;
use kestrel_lab::simulator::disk::DiskFailure;
use rand::Rng;

use crate::cluster::Pace;
use crate::trader::Received;
use crate::world::{ALPHA, BETA, World, get_session_id};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Crash {
    Kill,
    PowerLoss,
    LostDirectory,
}

/// A report's ClOrdID, its ExecType or else its MsgType, and its CumQty.
type Summary = (String, String, u64);

struct Run {
    world: World,
    /// The ClOrdIDs that each trader has sent. They differ between the traders.
    names: [Vec<String>; 2],
    crashes: Vec<Crash>,
}

pub fn get_name(tag: &ClientTag) -> String {
    String::from_utf8(FixTag::parse(tag).unwrap().get_name().to_vec()).unwrap()
}

fn summarize_change(change: &OrderChange) -> Option<Summary> {
    let order = change.get_order();
    let quantity = order.map_or(0, |order| order.state.cumulative_quantity.0);
    let order_tag = order.map(|order| &order.annotation.tag);
    let (tag, kind, quantity) = match change {
        OrderChange::Entered(_) => (order_tag?, "0", quantity),
        OrderChange::Replaced { .. } => (order_tag?, "5", quantity),
        OrderChange::Filled { .. } => (order_tag?, "F", quantity),
        OrderChange::Canceled {
            cause: CancelCause::TaggedRequest(tag),
            ..
        } => (tag, "4", quantity),
        OrderChange::Canceled { .. } => (order_tag?, "4", quantity),
        OrderChange::Rejected { operation, tag, .. } if operation.get_target_id().is_some() => {
            (tag, "9", 0)
        }
        OrderChange::Rejected { tag, .. } => (tag, "8", 0),
        OrderChange::MassCanceled { tag, .. } => (tag, "r", 0),
        OrderChange::Attached(_) => return None,
    };
    Some((get_name(tag), kind.into(), quantity))
}

fn summarize_report(report: &Received) -> Summary {
    let name = report.get_value(11).or(report.get_value(379)).unwrap();
    let kind = report.get_value(150).or(report.get_value(35)).unwrap();
    let quantity = report
        .get_value(14)
        .map_or(0, |value| value.parse().unwrap());
    (name.into(), kind.into(), quantity)
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut world = World::new(seed);
        let mut draw_percent = || [60, 80, 95][world.random.gen_range(0..3)];
        let pace = Pace {
            execution_percent: 95,
            result_percent: draw_percent(),
            event_percent: draw_percent().max(80),
        };
        world.hosts[0].sync_percent = draw_percent() - 50;
        world.get_cluster().pace = pace;
        Self {
            world,
            names: Default::default(),
            crashes: Vec::new(),
        }
    }

    fn send_request(&mut self, trader_index: usize) {
        let random = &mut self.world.random;
        let names = &mut self.names[trader_index];
        let name = format!("{trader_index}-{}", names.len());
        let target = &names[names.len().saturating_sub(random.gen_range(1..6))..];
        let instrument = format!("55=X|54={}", trader_index + 1);
        let (price, quantity) = (random.gen_range(9..12), random.gen_range(1..20));
        let terms = format!("{instrument}|40=2|44={price}|38={quantity}");

        let text = match (random.gen_range(0..40), target.first()) {
            (0, _) => format!("q 11={name}|530=7"),
            (1..10, Some(target)) => format!("F 11={name}|41={target}|{instrument}"),
            (10..20, Some(target)) => format!("G 11={name}|41={target}|{terms}"),
            (20..24, _) => format!("D 11={name}|{terms}|59=3"),
            (24, _) => format!("D 11={name}|{terms}|18=6"),
            (25, _) => format!("D 11={name}|{terms}|110=1"),
            _ => format!("D 11={name}|{terms}"),
        };
        self.world.traders[trader_index].send_message(&text);
        names.push(name);
    }

    fn crash_gateway(&mut self, crash: Crash) {
        self.world.kill_gateway(0);
        match crash {
            Crash::Kill => {}
            Crash::PowerLoss => self.world.hosts[0].disk.lose_power(),
            Crash::LostDirectory => self.world.hosts[0].disk.wipe(),
        }
        self.crashes.push(crash);
    }

    /// Restarts and reconnects what is down, and lets each trader send up to `request_count_max` requests. A failure of
    /// the disk becomes `crash`.
    fn run_step(&mut self, request_count_max: usize, crash: Crash) {
        self.world.advance_clock();
        if !self.world.hosts[0].is_running() && self.world.start_gateway(0).is_err() {
            return self.crash_gateway(crash);
        }

        for index in [ALPHA, BETA] {
            let trader = &self.world.traders[index];
            if !trader.is_connected {
                let is_reset = trader
                    .logout_text
                    .as_ref()
                    .is_some_and(|text| text.contains("141=Y"));
                assert!(
                    is_reset || trader.logout_text.is_none(),
                    "{:?}",
                    trader.logout_text
                );
                self.world.connect(index, 0, is_reset);
            } else if trader.is_logged_on {
                for _ in 0..self.world.random.gen_range(0..=request_count_max) {
                    self.send_request(index);
                }
            }
        }
        if request_count_max > 0 && self.world.random.gen_ratio(1, 4) {
            let side = Side::ALL[self.world.random.gen_range(0..2)];
            self.world.enter_other_order(side, 5, 10);
        }

        if self.world.step_host(0).is_err() {
            assert!(self.world.hosts[0].disk.is_halted());
            self.crash_gateway(crash);
        }
    }

    fn finish_run(&mut self) {
        self.world.hosts[0].disk.cancel_failure();
        self.world.hosts[0].sync_percent = 100;
        self.world.get_cluster().pace = Pace::IMMEDIATE;
        while self.world.traders.iter().any(|trader| !trader.is_logged_on) {
            self.run_step(0, Crash::Kill);
            assert!(self.world.get_cluster().now.monotonic < Duration::from_secs(600));
        }
        self.world.settle();
    }

    /// Returns the ClOrdIDs that the book has answered, and fails if it has answered one twice.
    fn list_executed_names(&self) -> Result<BTreeSet<String>, String> {
        let mut names = BTreeSet::new();
        for (_, request, result) in &self.world.get_cluster().executions {
            if let (Request::Extended(operation), OperationResult::Tagged(_)) = (request, result)
                && let ExtendedOperation::Tagged(tagged) = &**operation
                && !names.insert(get_name(&tagged.tag))
            {
                return Err(format!("{} has executed twice", get_name(&tagged.tag)));
            }
        }
        Ok(names)
    }

    /// Returns the reports that the book's events imply, in order, for each ClOrdID.
    fn list_expected_reports(&self, trader_index: usize) -> BTreeMap<String, Vec<Summary>> {
        let mut reports = BTreeMap::<_, Vec<_>>::new();
        for (_, event) in self.world.get_cluster().get_events() {
            if let EventKind::OrderUpdate(update) = &event.kind
                && update.session == get_session_id(trader_index)
                && let Some(summary) = summarize_change(&update.change)
            {
                reports.entry(summary.0.clone()).or_default().push(summary);
            }
        }
        reports
    }

    /// Returns the trader's reports without their repetitions, which must have PossResend and the same ExecID.
    fn list_received_reports(
        &self,
        trader_index: usize,
    ) -> Result<BTreeMap<String, Vec<Summary>>, String> {
        let may_repeat = self.crashes.iter().any(|crash| *crash != Crash::Kill);
        let mut execution_ids = BTreeMap::new();
        let mut reports = BTreeMap::<_, Vec<_>>::new();
        for report in &self.world.traders[trader_index].inbox {
            let summary = summarize_report(report);
            match execution_ids.insert(summary.clone(), report.get_value(17)) {
                None => reports.entry(summary.0.clone()).or_default().push(summary),
                Some(id)
                    if may_repeat
                        && id == report.get_value(17)
                        && report.get_value(97).is_some() => {}
                Some(_) => return Err(format!("{} is a repetition", report.0)),
            }
        }
        Ok(reports)
    }

    fn check_promises(&self) -> Result<(), String> {
        let executed_names = self.list_executed_names()?;
        for trader_index in [ALPHA, BETA] {
            let expected = self.list_expected_reports(trader_index);
            let received = self.list_received_reports(trader_index)?;
            for name in &self.names[trader_index] {
                let reports = received.get(name);
                let is_correct = match reports.map(Vec::as_slice) {
                    _ if executed_names.contains(name) => reports == expected.get(name),
                    Some([(_, kind, _)]) => ["8", "9", "j"].contains(&kind.as_str()),
                    // A sequence reset drops the requests that had not reached the cluster.
                    _ => reports.is_none() && self.crashes.contains(&Crash::LostDirectory),
                };
                if !is_correct {
                    return Err(format!(
                        "{name} has {reports:?}; expected {:?}",
                        expected.get(name)
                    ));
                }
            }
        }
        Ok(())
    }

    fn count_repetitions(&self) -> usize {
        let count_reports = |index| {
            self.list_received_reports(index)
                .unwrap()
                .into_values()
                .flatten()
                .count()
        };
        let message_count: usize = self
            .world
            .traders
            .iter()
            .map(|trader| trader.inbox.len())
            .sum();
        message_count - count_reports(ALPHA) - count_reports(BETA)
    }
}

/// Fails the disk at its first operation, then at its second, and so on. Returns the count of repeated reports.
fn crash_at_every_operation(crash: Crash) -> usize {
    let mut repetition_count = 0;
    for success_count in 0.. {
        let mut run = Run::new(0);
        run.world.hosts[0].sync_percent = 40;
        run.world.hosts[0]
            .disk
            .schedule_failure(DiskFailure::Halt, success_count);
        // The sessions are quiet first, and then busy enough to reserve numbers ahead.
        for step_index in 0..200 {
            run.run_step(if step_index < 120 { 1 } else { 8 }, crash);
        }
        if run.crashes.is_empty() {
            let files = run.world.hosts[0].disk.read_files();
            let has_swept = files.iter().any(|(path, _)| path.ends_with(".snapshot"));
            assert!(success_count > 300 && has_swept, "{success_count}");
            break;
        }

        run.finish_run();
        if let Err(problem) = run.check_promises() {
            panic!("{crash:?} after {success_count} operations: {problem}");
        }
        repetition_count += run.count_repetitions();
    }
    repetition_count
}

#[test]
fn power_loss_at_every_disk_operation_loses_and_doubles_nothing() {
    assert!(crash_at_every_operation(Crash::PowerLoss) > 0);
}

#[test]
fn kill_at_every_disk_operation_repeats_no_report() {
    assert_eq!(crash_at_every_operation(Crash::Kill), 0);
}

fn run_random_faults(seed: u64) -> Run {
    let mut run = Run::new(seed);
    let request_count_max = [1, 3][seed as usize % 2];
    for _ in 0..1500 {
        let trader_index = run.world.random.gen_range(0..2);
        match run.world.random.gen_range(0..1000) {
            0..4 => run.crash_gateway(Crash::Kill),
            4..10 => run.crash_gateway(Crash::PowerLoss),
            10 if seed.is_multiple_of(3) => run.crash_gateway(Crash::LostDirectory),
            11..15 => run.world.disconnect(trader_index),
            15..18 => {
                let client = run.world.hosts[0].config.client;
                run.world
                    .get_cluster()
                    .take_session(client, get_session_id(trader_index));
            }
            _ => {}
        }
        run.run_step(request_count_max, Crash::Kill);
    }
    run.finish_run();
    run.world.run_for(Duration::from_secs(11));
    run
}

#[test]
fn random_faults_lose_and_double_nothing() {
    let seed_count =
        std::env::var("KESTREL_GATEWAY_SEEDS").map_or(24, |text| text.parse().unwrap());
    let mut lost_count = 0;
    let mut entry_count = 0;
    for seed in 0..seed_count {
        let run = run_random_faults(seed);
        if let Err(problem) = run.check_promises() {
            panic!("seed {seed}, {:?}: {problem}", run.crashes);
        }
        entry_count += run.world.count_entries() as u64;
        lost_count += usize::from(run.crashes.contains(&Crash::LostDirectory));
    }
    assert!(
        lost_count > 2 && entry_count > 300 * seed_count,
        "{entry_count}"
    );
}

#[test]
fn check_notices_a_lost_or_doubled_report_and_a_doubled_order() {
    let expect_problem = |alter: fn(&mut Run), expected: &str| {
        let mut run = Run::new(0);
        (0..100).for_each(|_| run.run_step(1, Crash::Kill));
        run.finish_run();
        assert_eq!(run.check_promises(), Ok(()));
        alter(&mut run);
        let problem = run.check_promises().unwrap_err();
        assert!(problem.contains(expected), "{problem}");
    };

    expect_problem(
        |run| _ = run.world.traders[ALPHA].inbox.pop_front(),
        "; expected",
    );
    expect_problem(
        |run| {
            let inbox = &mut run.world.traders[ALPHA].inbox;
            inbox.push_back(inbox[0].clone());
        },
        "is a repetition",
    );
    expect_problem(
        |run| {
            let executions = &mut run.world.get_cluster().executions;
            executions.extend(executions.clone());
        },
        "executed twice",
    );
}
