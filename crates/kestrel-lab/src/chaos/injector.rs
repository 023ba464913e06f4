//! Applies rounds of faults to the processes, and checks progress during and after each round.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use kestrel_config::ClusterDirectory;
use kestrel_protocol::status::ReplicaState;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::Fault;
use super::cluster::{LocalCluster, copy_directory};
use super::filter::Faults;
use super::load::Load;
use super::lying_client::flood_replicas;
use super::operator::{Operator, damage_files, remove_damaged_files};
use super::plan::{Planner, Round, Step};
use super::service::Service;

/// No round starts in this last part of the load.
const HEALED_DURATION: Duration = Duration::from_secs(5);
/// Answers that arrive this soon after a fault may have been on their way before it.
const DRAIN_DURATION: Duration = Duration::from_millis(100);
/// How long a liar's last messages, which a delay can hold for 300 ms, may still get it fenced.
const FENCING_DURATION: Duration = Duration::from_millis(500);
/// The longest accepted stall with at most `f` faulty replicas: three whole terms of a primary, and a margin.
const SERVICE_TIMEOUT: Duration = Duration::from_secs(30);
/// A salvage stops the cluster for half a minute or more at the reference load.
const SALVAGE_SHARE_MAX: f64 = 0.1;

/// What the rounds of a run covered.
#[derive(Debug, Default)]
pub struct Coverage {
    pub round_count: usize,
    /// Rounds in which a liar was the primary when it began to lie.
    pub lying_primary_count: usize,
    pub fault_counts: BTreeMap<String, usize>,
    pub damaged_file_count: usize,
    /// The duration of each `data salvage` and `data recover` of all replicas.
    pub salvage_durations: Vec<Duration>,
    /// Envelopes of the lying client that a primary refused.
    pub refusal_count: usize,
    /// Rounds that left at most `f` replicas faulty, in which every client had to get an answer before the faults ended.
    pub tolerated_count: usize,
    /// The longest wait for those answers.
    pub service_delay_max: Duration,
    /// The longest time from the end of all faults until every replica was active and every client had an answer.
    pub recovery_delay_max: Duration,
}

pub(super) struct Injector<'a> {
    pub cluster: &'a mut LocalCluster,
    pub relay: Option<&'a mut Service>,
    pub gateway: Option<&'a mut Service>,
    pub load: &'a Load<'a>,
    pub disk_lock: &'a Mutex<()>,
    pub start: Instant,
    pub coverage: Coverage,
}

impl Injector<'_> {
    pub fn inject_faults(mut self, mut planner: Planner) -> anyhow::Result<Coverage> {
        loop {
            let round = planner.draw_round();
            if self.load.get_remaining_time() < round.healthy_duration + HEALED_DURATION {
                return Ok(self.coverage);
            }
            sleep(round.healthy_duration);
            self.coverage.round_count += 1;
            self.run_round(round)
                .with_context(|| format!("round {}", self.coverage.round_count))?;
        }
    }

    fn print_line(&self, text: &str) {
        eprintln!(
            "{:7.1} s: round {}: {text}",
            self.start.elapsed().as_secs_f64(),
            self.coverage.round_count
        );
    }

    fn run_round(&mut self, round: Round) -> anyhow::Result<()> {
        // The plan counts faulty and fenced replicas per round, so none may be left from the previous one.
        self.cluster.wait_until_active()?;
        for step in round
            .steps
            .iter()
            .filter(|step| step.fault == Fault::RollBackDisk)
        {
            self.copy_disk(step.victims[0])?;
        }
        let mut impaired = self.start_liars(&round)?;
        let is_trader_stopped = round
            .steps
            .iter()
            .any(|step| step.fault.targets_gateway() || step.fault == Fault::KillPython);
        for mut step in round.steps {
            if step.fault == Fault::DamageLogs && !self.has_time_for_salvage() {
                step.fault = Fault::KillAll;
            }
            impaired.extend(self.apply_step(step)?);
        }
        if impaired.len() <= self.cluster.get_replica_count() / 3 {
            self.check_service(&impaired, !is_trader_stopped)?;
        }
        // The liars also act on the restarts, rejoins and state transfers that follow the faults.
        self.cluster.restore_replicas()?;
        self.restore_services()?;
        sleep(round.recovery_duration);
        self.cluster.heal()?;
        let start = Instant::now();
        if !round.liars.is_empty() {
            sleep(FENCING_DURATION);
        }
        self.cluster.wait_until_active()?;
        let result = self.wait_for_answers(true);
        // A service that failed at its restart explains missing answers.
        self.restore_services().and(result)?;
        self.print_line(&format!("recovered after {:.1?}", start.elapsed()));
        self.coverage.recovery_delay_max = self.coverage.recovery_delay_max.max(start.elapsed());
        // The manual keeps these files until the replica has rejoined.
        for index in 0..self.cluster.get_replica_count() {
            remove_damaged_files(&self.cluster.get_data_directory(index));
        }
        Ok(())
    }

    /// Whether the earlier salvages have left most of the run to the load, and one more would end before the load does.
    fn has_time_for_salvage(&self) -> bool {
        let durations = &self.coverage.salvage_durations;
        durations.iter().sum::<Duration>() <= self.start.elapsed().mul_f64(SALVAGE_SHARE_MAX)
            && durations
                .iter()
                .all(|duration| 2 * *duration < self.load.get_remaining_time())
    }

    fn restore_services(&mut self) -> anyhow::Result<()> {
        self.load.python.is_killed.store(false, Relaxed);
        self.relay
            .iter_mut()
            .chain(&mut self.gateway)
            .try_for_each(|service| service.restore_process())
    }

    /// Requires answers while the `impaired` replicas are still faulty.
    fn check_service(
        &mut self,
        impaired: &BTreeSet<usize>,
        includes_traders: bool,
    ) -> anyhow::Result<()> {
        sleep(DRAIN_DURATION);
        let start = Instant::now();
        self.wait_for_answers(includes_traders)
            .context("a tolerated fault stalled the service")?;
        let delay = start.elapsed();
        ensure!(
            delay < SERVICE_TIMEOUT,
            "a tolerated fault stalled the service for {delay:.1?}"
        );
        if !self.load.get_remaining_time().is_zero() {
            self.print_line(&format!(
                "served with {impaired:?} faulty after {delay:.1?}"
            ));
            self.coverage.tolerated_count += 1;
            self.coverage.service_delay_max = self.coverage.service_delay_max.max(delay);
        }
        Ok(())
    }

    /// Waits until each generated load and, if `includes_traders`, each FIX and Python session gets an answer, or the load ends.
    fn wait_for_answers(&mut self, includes_traders: bool) -> anyhow::Result<()> {
        let (load, initial_counts) = (self.load, self.load.count_answers(includes_traders));
        let result = self.cluster.wait_until("every client gets an answer", |_| {
            let has_answers = initial_counts
                .iter()
                .zip(load.count_answers(includes_traders))
                .all(|(old, new)| new > *old);
            has_answers || load.get_remaining_time().is_zero()
        });
        result.with_context(|| {
            format!(
                "answers went from {initial_counts:?} to {:?}",
                load.count_answers(includes_traders)
            )
        })
    }

    /// Returns the liars. They lie only once one of them leads, because a known liar's turn would be skipped.
    fn start_liars(&mut self, round: &Round) -> anyhow::Result<BTreeSet<usize>> {
        let liars: BTreeSet<usize> = round.liars.iter().map(|(index, _)| *index).collect();
        let mut status = self.cluster.query_newest_status()?;
        for _ in (0..self.cluster.get_replica_count()).filter(|_| round.has_lying_primary) {
            let (view, primary) = (status.view, status.primary.to_index());
            if liars.contains(&primary) {
                break;
            }
            self.cluster.partition_network(&[primary], true)?;
            self.cluster
                .wait_until("the isolated primary is replaced", |cluster| {
                    cluster
                        .query_statuses()
                        .iter()
                        .any(|status| status.view > view && status.state == ReplicaState::Active)
                })?;
            self.cluster.heal()?;
            status = self.cluster.query_newest_status()?;
        }
        for (index, misbehaviours) in &round.liars {
            let role = if *index == status.primary.to_index() {
                "primary"
            } else {
                "backup"
            };
            self.print_line(&format!("{role} {index} lies: {misbehaviours:?}"));
            let (misbehaviours, seed) = (
                misbehaviours.clone(),
                round.liar_seed.wrapping_add(*index as u64),
            );
            self.cluster.set_faults(
                *index,
                &Faults {
                    misbehaviours,
                    seed,
                    ..Faults::default()
                },
            )?;
        }
        self.coverage.lying_primary_count +=
            usize::from(liars.contains(&status.primary.to_index()));
        sleep(round.lead_duration);
        Ok(liars)
    }

    /// Returns the victims.
    fn apply_step(&mut self, step: Step) -> anyhow::Result<Vec<usize>> {
        let Step {
            fault,
            mut victims,
            delay,
            ..
        } = step;
        if step.targets_primary
            && let Some(status) = self
                .cluster
                .query_statuses()
                .into_iter()
                .max_by_key(|status| status.view)
            && !victims.contains(&status.primary.to_index())
            && let Some(victim) = victims.first_mut()
        {
            *victim = status.primary.to_index();
        }
        self.print_line(&format!("{fault:?} {victims:?}"));
        *self
            .coverage
            .fault_counts
            .entry(format!("{fault:?}"))
            .or_default() += 1;
        let cluster = &mut *self.cluster;
        match fault {
            Fault::QuotaFlood | Fault::ReplyAmplification => {
                let directory = ClusterDirectory::new(cluster.get_path());
                self.coverage.refusal_count += flood_replicas(
                    &directory,
                    fault == Fault::ReplyAmplification,
                    step.duration,
                )?;
                return Ok(victims);
            }
            Fault::WipeDisk | Fault::RollBackDisk => {
                self.replace_disk(victims[0], fault == Fault::RollBackDisk)?
            }
            Fault::KillRelay => self
                .relay
                .as_mut()
                .expect("the plan has a relay")
                .kill_process()?,
            Fault::KillGateway => self
                .gateway
                .as_mut()
                .expect("the plan has a gateway")
                .kill_process()?,
            Fault::WipeGateway => {
                let gateway = self.gateway.as_mut().expect("the plan has a gateway");
                super::fix::wipe_gateway(gateway, self.cluster.get_path())?;
            }
            Fault::RollBackGateway => {
                self.load.allow_fix_resends();
                let gateway = self.gateway.as_mut().expect("the plan has a gateway");
                super::fix::roll_back_gateway(gateway, self.cluster.get_path(), 2 * step.duration)?;
            }
            Fault::KillPython => self.load.python.is_killed.store(true, Relaxed),
            _ if fault.is_incident() => self.run_incident(fault, &victims)?,
            _ => cluster.inject_fault(fault, &victims, delay)?,
        }
        sleep(step.duration);
        Ok(victims)
    }

    /// Leaves every replica running, so that the later faults of the round hit the recovery.
    fn run_incident(&mut self, fault: Fault, victims: &[usize]) -> anyhow::Result<()> {
        let _guard = self.disk_lock.lock().expect("no thread panics");
        match fault {
            Fault::DamageFiles => {
                self.damage_disks(victims, &["checkpoints", "archive", "streams"])?
            }
            Fault::DamageLogs => {
                self.gateway
                    .as_deref_mut()
                    .map_or(Ok(()), Service::kill_process)?;
                self.damage_disks(victims, &["checkpoints", "log"])?;
                let start = Instant::now();
                let load = self.load;
                load.run_salvage(|| self.create_operator().recover_from_salvage())?;
                self.coverage.salvage_durations.push(start.elapsed());
            }
            Fault::ReplaceMember => self.create_operator().replace_member(victims[0])?,
            _ => self.create_operator().change_limits()?,
        }
        self.cluster.restore_replicas()
    }

    fn create_operator(&mut self) -> Operator<'_> {
        let program = self.load.arguments.kestrel.as_deref();
        Operator {
            program: program.expect("the plan has incidents only with --kestrel"),
            cluster: self.cluster,
        }
    }

    /// Kills all replicas, and damages each file in these subdirectories of the victims' data.
    fn damage_disks(&mut self, victims: &[usize], directory_names: &[&str]) -> anyhow::Result<()> {
        self.cluster
            .kill_replicas(&Vec::from_iter(0..self.cluster.get_replica_count()))?;
        let mut random =
            SmallRng::seed_from_u64(self.load.arguments.seed ^ self.coverage.round_count as u64);
        for index in victims {
            for name in directory_names {
                let directory = self.cluster.get_data_directory(*index).join(name);
                self.coverage.damaged_file_count += damage_files(&directory, &mut random)?;
            }
        }
        Ok(())
    }

    fn get_copy_path(&self, index: usize) -> PathBuf {
        self.cluster
            .get_data_directory(index)
            .with_file_name("old-data")
    }

    /// Copies the data of the stopped replica, and then lets it vote again.
    fn copy_disk(&mut self, index: usize) -> anyhow::Result<()> {
        let guard = self.disk_lock.lock().expect("no thread panics");
        self.cluster.kill_replicas(&[index])?;
        copy_directory(
            &self.cluster.get_data_directory(index),
            &self.get_copy_path(index),
        )?;
        drop(guard);
        self.cluster.start_replica(index)?;
        self.cluster.wait_until_active()?;
        self.wait_for_answers(false)
    }

    /// Restarts the replica with an empty disk or, if `uses_copy`, with the copy.
    fn replace_disk(&mut self, index: usize, uses_copy: bool) -> anyhow::Result<()> {
        let _guard = self.disk_lock.lock().expect("no thread panics");
        self.cluster.wipe_disk(index)?;
        if uses_copy {
            fs::rename(
                self.get_copy_path(index),
                self.cluster.get_data_directory(index),
            )?;
        }
        self.cluster.start_replica(index)
    }
}
