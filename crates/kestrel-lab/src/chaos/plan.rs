//! Draws rounds of overlapping faults from a seed, within the fault model.
//!
//! A fixed set of `f` replicas may lie or run on an old disk. Any replica may crash or be cut off, and any but one may
//! lose its disk. At most `f` replicas can be fenced at once, because more need an operator.

use std::time::Duration;

use clap::ValueEnum;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::{Arguments, Fault};
use crate::byzantine::Misbehaviour;

/// These sign votes or reports that the liar's own disk lacks, so a peer can fence the liar.
const FENCING_MISBEHAVIOURS: [Misbehaviour; 4] = [
    Misbehaviour::DoubleVote,
    Misbehaviour::FalseReport,
    Misbehaviour::Flood,
    Misbehaviour::SplitNewView,
];

#[derive(Debug)]
pub(super) struct Step {
    pub fault: Fault,
    pub victims: Vec<usize>,
    /// Whether the current primary takes the first victim's role.
    pub targets_primary: bool,
    /// For [`Fault::Delay`] and [`Fault::SlowSync`].
    pub delay: Duration,
    /// The time until the next step.
    pub duration: Duration,
}

#[derive(Debug)]
pub(super) struct Round {
    /// The time without a fault before the round, in which the backlog drains and the fast path returns.
    pub healthy_duration: Duration,
    pub liars: Vec<(usize, Vec<Misbehaviour>)>,
    pub liar_seed: u64,
    /// Whether the view is first advanced until one of the liars is the primary.
    pub has_lying_primary: bool,
    /// How long the liars act before the first step.
    pub lead_duration: Duration,
    pub steps: Vec<Step>,
    /// How long the liars continue after the other faults have ended.
    pub recovery_duration: Duration,
}

pub(super) struct Planner {
    random: SmallRng,
    faults: Vec<Fault>,
    step_count_max: usize,
    healthy_duration_max: Duration,
    replica_count: usize,
    /// The `f` replicas that may lie or run on an old disk.
    faulty: Vec<usize>,
    /// A correct replica that keeps its disk, so that the checker can read the order from its start.
    intact: usize,
}

impl Planner {
    pub fn new(arguments: &Arguments) -> Self {
        let (mut random, replica_count) =
            (SmallRng::seed_from_u64(arguments.seed), arguments.replicas);
        let mut faulty =
            rand::seq::index::sample(&mut random, replica_count, (replica_count - 1) / 3 + 1)
                .into_vec();
        let intact = faulty.pop().expect("f + 1 is positive");
        let faults = if arguments.faults.is_empty() {
            Fault::value_variants()
        } else {
            &arguments.faults
        };
        let has_target = |fault: &Fault| match fault {
            Fault::KillRelay => arguments.relay,
            Fault::KillPython => arguments.python.is_some(),
            _ if fault.targets_gateway() => arguments.fix_rate > 0,
            _ if fault.is_incident() => arguments.kestrel.is_some(),
            _ => true,
        };
        let faults = faults.iter().copied().filter(has_target).collect();
        let (step_count_max, healthy_duration_max) = (
            arguments.overlap.into(),
            Duration::from_secs(arguments.healthy_seconds),
        );
        Self {
            random,
            faults,
            step_count_max,
            healthy_duration_max,
            replica_count,
            faulty,
            intact,
        }
    }

    pub fn draw_round(&mut self) -> Round {
        let fault_limit = self.faulty.len();
        let (mut fenced, mut steps) = (Vec::new(), Vec::<Step>::new());
        for _ in 0..self.random.gen_range(1..=self.step_count_max) {
            let Some(&fault) = self.faults.choose(&mut self.random) else {
                break;
            };
            let step = self.draw_step(fault);
            if fault.is_incident() && steps.iter().any(|step| step.fault.is_incident()) {
                continue;
            }
            if fault.discards_votes() {
                if fenced.len() == fault_limit || fenced.contains(&step.victims[0]) {
                    continue;
                }
                fenced.push(step.victims[0]);
            }
            steps.insert(if fault.is_incident() { 0 } else { steps.len() }, step);
        }
        self.faulty.shuffle(&mut self.random);
        let mut liars = Vec::new();
        for &index in &self.faulty[..self.random.gen_range(0..=fault_limit + 1).min(fault_limit)] {
            let may_be_fenced = fenced.len() < fault_limit || fenced.contains(&index);
            let mut choices = Misbehaviour::value_variants().to_vec();
            choices.retain(|choice| may_be_fenced || !FENCING_MISBEHAVIOURS.contains(choice));
            let misbehaviours: Vec<_> = choices
                .choose_multiple(&mut self.random, 2)
                .copied()
                .collect();
            if misbehaviours
                .iter()
                .any(|misbehaviour| FENCING_MISBEHAVIOURS.contains(misbehaviour))
                && !fenced.contains(&index)
            {
                fenced.push(index);
            }
            liars.push((index, misbehaviours));
        }
        Round {
            healthy_duration: self.healthy_duration_max.mul_f64(self.random.r#gen()),
            has_lying_primary: !liars.is_empty() && self.random.r#gen(),
            liars,
            liar_seed: self.random.r#gen(),
            lead_duration: Duration::from_millis(self.random.gen_range(0..500)),
            steps,
            recovery_duration: Duration::from_millis(self.random.gen_range(0..1500)),
        }
    }

    fn draw_step(&mut self, fault: Fault) -> Step {
        let (random, fault_limit) = (&mut self.random, self.faulty.len());
        let mut victims: Vec<usize> = match fault {
            Fault::WipeDisk | Fault::DamageFiles => (0..self.replica_count)
                .filter(|index| *index != self.intact)
                .collect(),
            // A change of members needs `2f + 1` other replicas, so it cannot spare a correct one while `f` lie.
            Fault::RollBackDisk | Fault::ReplaceMember => self.faulty.clone(),
            _ => (0..self.replica_count).collect(),
        };
        victims.shuffle(random);
        victims.truncate(match fault {
            Fault::KillAll | Fault::DamageFiles | Fault::DamageLogs => self.replica_count,
            Fault::KillQuorum => fault_limit + 1,
            Fault::Partition | Fault::OneWayPartition => random.gen_range(1..=fault_limit + 1),
            Fault::Kill
            | Fault::Pause
            | Fault::Delay
            | Fault::WrongClock
            | Fault::SlowSync
            | Fault::HungSync => random.gen_range(1..=fault_limit),
            Fault::WipeDisk | Fault::RollBackDisk | Fault::ReplaceMember => 1,
            Fault::Restore
            | Fault::QuotaFlood
            | Fault::ReplyAmplification
            | Fault::KillRelay
            | Fault::KillGateway
            | Fault::WipeGateway
            | Fault::RollBackGateway
            | Fault::KillPython
            | Fault::ChangeLimits
            | Fault::Lie(_) => 0,
        });
        // A step in the first 50 ms after another hits its view change.
        let duration_max_ms = if random.gen_ratio(1, 3) { 50 } else { 1500 };
        Step {
            fault,
            victims,
            targets_primary: !fault.discards_votes() && !fault.is_incident() && random.r#gen(),
            delay: Duration::from_millis(random.gen_range(5..300)),
            duration: Duration::from_millis(random.gen_range(0..duration_max_ms)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use clap::Parser;

    use super::*;

    #[test]
    fn rounds_overlap_faults_with_f_liars_and_stay_within_the_fault_model() {
        for (replicas, fault_limit) in [("4", 1), ("7", 2)] {
            let words = [
                "chaos",
                "--seed",
                "1",
                "--relay",
                "--fix-rate",
                "1",
                "--python=python3",
                "--kestrel=kestrel",
                "--replicas",
                replicas,
            ];
            let mut planner = Planner::new(&Arguments::parse_from(words));
            let (mut ever_faulty, mut overlapped) = (BTreeSet::new(), Vec::new());
            for round in (0..2000).map(|_| planner.draw_round()) {
                let iter_victims = |fault| {
                    round
                        .steps
                        .iter()
                        .filter(move |step| step.fault == fault)
                        .map(|step| step.victims[0])
                };
                ever_faulty.extend(
                    round
                        .liars
                        .iter()
                        .map(|liar| liar.0)
                        .chain(iter_victims(Fault::RollBackDisk)),
                );
                let fencing_liars = round.liars.iter().filter(|liar| {
                    liar.1
                        .iter()
                        .any(|misbehaviour| FENCING_MISBEHAVIOURS.contains(misbehaviour))
                });
                let lost_disks = [Fault::WipeDisk, Fault::RollBackDisk, Fault::ReplaceMember]
                    .into_iter()
                    .flat_map(iter_victims);
                let fenced: BTreeSet<_> =
                    lost_disks.chain(fencing_liars.map(|liar| liar.0)).collect();
                assert!(fenced.len() <= fault_limit, "{round:?}");
                if round.liars.len() == fault_limit
                    && round.has_lying_primary
                    && round.steps.len() > 1
                {
                    overlapped.extend(round.steps.iter().map(|step| step.fault));
                }
            }
            assert_eq!(ever_faulty.len(), fault_limit);
            assert!(
                Fault::value_variants()
                    .iter()
                    .all(|fault| overlapped.contains(fault))
            );
        }
    }
}
