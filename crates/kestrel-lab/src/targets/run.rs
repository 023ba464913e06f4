//! Makes one run of a case: of the floor, or on a new cluster.

use std::env;
use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::Parser;
use kestrel_config::{Address, DevelopmentOptions, find_free_ports};

use super::cases::Scenario;
use super::plan::Plan;
use super::record::Record;
use super::scenario::{self, REPLICA_COUNT};
use super::{Arguments, analysis, figures};
use crate::bench::{Control, Report, StageReport};
use crate::chaos::cluster::LocalCluster;
use crate::chaos::service::Service;
use crate::floor;

/// What the runs of one invocation share.
pub struct Invocation<'a> {
    arguments: &'a Arguments,
    is_interrupted: Arc<AtomicBool>,
    /// The stages of the fastest floor so far, without and with relays.
    floor_stages: [Option<StageReport>; 2],
}

impl<'a> Invocation<'a> {
    pub fn new(arguments: &'a Arguments, is_interrupted: Arc<AtomicBool>) -> Self {
        Self {
            arguments,
            is_interrupted,
            floor_stages: [None, None],
        }
    }

    /// Returns the record of one run, which holds the error if it failed.
    pub fn run_plan(&mut self, plan: &Plan, seed: u64) -> Record {
        let start_time = Instant::now();
        let result = flush_file_system(&self.arguments.work_directory).and_then(|()| {
            match plan.case.scenario {
                Scenario::Floor(send_interval_us) => self.run_floor(plan, send_interval_us),
                _ => self.run_cluster(plan, seed),
            }
        });
        if !self.arguments.quiet {
            let outcome = result
                .as_ref()
                .map_or_else(|error| format!("FAILED: {error:#}"), |_| "done".into());
            eprintln!(
                "[{}, seed {seed}, {:.1?}] {outcome}",
                plan.name,
                start_time.elapsed()
            );
        }

        let mut record = result.unwrap_or_else(|error| Record {
            error: Some(format!("{error:#}")),
            ..Record::new(plan.case, &plan.name)
        });
        if plan.load_scale != 1.0 {
            record.set_value(figures::LOAD_SCALE, plan.load_scale);
        }
        record
    }

    fn print_stages(&mut self, plan: &Plan, report: &Report) {
        let Some(stages) = report.stages.as_ref().filter(|_| self.arguments.stages) else {
            return;
        };
        let floor = &mut self.floor_stages[usize::from(plan.count_relays() > 0)];
        let is_floor = matches!(plan.case.scenario, Scenario::Floor(_));
        eprintln!(
            "[{}]\n{}",
            plan.name,
            stages.format_table(floor.as_ref().filter(|_| !is_floor))
        );
        if let Some(stages) = report.streams.and_then(|streams| streams.fill_stages_us) {
            eprintln!("[{}, fills]\n{}", plan.name, stages.format_table());
        }

        let is_slower = |floor: &StageReport| floor.p50.get_total_us() > stages.p50.get_total_us();
        if is_floor && floor.as_ref().is_none_or(is_slower) {
            *floor = Some(stages.clone());
        }
    }

    fn run_floor(&mut self, plan: &Plan, send_interval_us: u32) -> anyhow::Result<Record> {
        let mut floor = floor::Arguments::parse_from(["floor"]);
        floor
            .log
            .directory
            .clone_from(&self.arguments.work_directory);
        floor.load.rate = plan.rate;
        floor.load.seconds = plan.seconds;
        floor.load.send_interval_us = send_interval_us;
        floor.relay_count = plan.count_relays().into();
        if floor.relay_count > 0 {
            floor.load.clients = plan.count_clients();
        }
        let mut control = Control::default();
        control.is_stopped = self.is_interrupted.clone();
        let report = floor::measure_locally(&floor, &control)?.into_report()?;
        self.print_stages(plan, &report);

        let mut record = Record::new(plan.case, &plan.name);
        analysis::record_latency(&mut record, report.latency_us);
        Ok(record)
    }

    fn run_cluster(&mut self, plan: &Plan, seed: u64) -> anyhow::Result<Record> {
        let program = env::current_exe()?;
        let replica_port_count = REPLICA_COUNT as u16;
        let base_port = match self.arguments.base_port {
            Some(port) => port,
            None => find_free_ports(replica_port_count + plan.count_relays())?,
        };
        let relay_ports = (0..plan.count_relays())
            .map(|index| base_port.saturating_add(replica_port_count + index));
        let relays = relay_ports
            .clone()
            .map(|port| Address::new("127.0.0.1", port));
        let options = DevelopmentOptions {
            base_port,
            client_count: plan.count_clients(),
            quotas: plan.get_quotas(),
            relays: relays
                .collect::<Result<_, _>>()
                .map_err(anyhow::Error::msg)?,
            ..Default::default()
        };
        let filtered = scenario::list_filtered_replicas(plan.case.scenario);
        let mut cluster =
            LocalCluster::start(&program, &self.arguments.work_directory, options, filtered)?;
        let start_relay = |port| {
            Service::start(
                &program,
                "relay",
                cluster.get_path(),
                SocketAddr::from((Ipv4Addr::LOCALHOST, port)),
            )
        };
        let mut relays = relay_ports
            .map(start_relay)
            .collect::<anyhow::Result<Vec<_>>>()?;

        let result = self.measure_cluster(&mut cluster, plan, seed);
        // This fails if a relay has stopped by itself.
        let result = relays
            .iter_mut()
            .try_for_each(Service::kill_process)
            .and(result);
        if result.is_err() && self.arguments.keep_failed {
            cluster.keep_directory();
            eprintln!("[{}] kept {}", plan.name, cluster.get_path().display());
        }
        result
    }

    fn measure_cluster(
        &mut self,
        cluster: &mut LocalCluster,
        plan: &Plan,
        seed: u64,
    ) -> anyhow::Result<Record> {
        scenario::prepare_cluster(cluster, plan.case)?;
        let start_time = Instant::now();
        let mut end_time = start_time;
        let mut preload_duration = Duration::ZERO;
        let mut observation = Default::default();
        let report = cluster.run_verified_load(plan.create_bench(seed), |cluster, control| {
            preload_duration = start_time.elapsed();
            observation = scenario::run_scenario(cluster, control, plan, &self.is_interrupted)?;
            end_time = Instant::now();
            Ok(())
        })?;
        if !self.arguments.quiet {
            eprintln!(
                "[{}] preload {preload_duration:.1?}, verification {:.1?}",
                plan.name,
                end_time.elapsed()
            );
        }
        self.print_stages(plan, &report);
        analysis::analyze_run(plan, cluster, &report, &observation)
    }
}

/// Keeps the writes and deletions of one run from delaying the syncs of the next.
fn flush_file_system(directory: &Path) -> anyhow::Result<()> {
    let file = File::open(directory)
        .with_context(|| format!("cannot open --work-directory {}", directory.display()))?;
    rustix::fs::syncfs(file).context("syncfs failed")
}
