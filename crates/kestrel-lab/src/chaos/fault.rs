//! The faults that `chaos` and `targets` inject.

use std::time::Duration;

use anyhow::bail;
use clap::ValueEnum;

use super::cluster::LocalCluster;
use crate::byzantine::Misbehaviour;

/// Restoring the replica ends it sooner.
const HUNG_SYNC_DELAY: Duration = Duration::from_secs(3600);
const CLOCK_OFFSET_US: i64 = 5_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Fault {
    Kill,
    KillQuorum,
    KillAll,
    Pause,
    /// Messages to and from the victims are dropped. Their connections stay open.
    Partition,
    OneWayPartition,
    /// Everything that the victims send is late.
    Delay,
    /// The clocks of some replicas are 5 s off.
    WrongClock,
    SlowSync,
    HungSync,
    /// One more client sends every replica several times its log quota.
    QuotaFlood,
    /// That client asks for one large result thousands of times per envelope.
    ReplyAmplification,
    WipeDisk,
    RollBackDisk,
    /// Restarts and reconnects every replica, so that the later faults of the round hit a recovery.
    Restore,
    KillRelay,
    KillGateway,
    /// Kills the gateway and removes its state directory.
    WipeGateway,
    /// Kills the gateway and restores a copy of its state directory that is up to 3 s old.
    RollBackGateway,
    KillPython,
    /// A quorum of firms gives one member new keys, and its replica starts with an empty disk.
    ReplaceMember,
    /// A quorum of firms changes a limit, which starts a new configuration.
    ChangeLimits,
    /// Kills all replicas, and damages the checkpoints, the archive and the events of all but one.
    DamageFiles,
    /// Kills all replicas, damages every log and checkpoint, and runs `data salvage` and `data recover`.
    DamageLogs,
    /// `chaos` draws these separately, because only a fixed set of `f` replicas may lie.
    #[value(skip)]
    Lie(Misbehaviour),
}

impl Fault {
    /// Whether it needs `--kestrel`. A round has at most one such fault, as its first step.
    pub(super) fn is_incident(self) -> bool {
        matches!(
            self,
            Self::ReplaceMember | Self::ChangeLimits | Self::DamageFiles | Self::DamageLogs
        )
    }

    /// Whether its single victim restarts without its votes.
    pub(super) fn discards_votes(self) -> bool {
        matches!(
            self,
            Self::WipeDisk | Self::RollBackDisk | Self::ReplaceMember
        )
    }

    pub(super) fn targets_gateway(self) -> bool {
        matches!(
            self,
            Self::KillGateway | Self::WipeGateway | Self::RollBackGateway
        )
    }
}

impl LocalCluster {
    /// Injects a fault that needs only the replicas' processes. `delay` is for [`Fault::Delay`] and [`Fault::SlowSync`].
    pub fn inject_fault(
        &mut self,
        fault: Fault,
        victims: &[usize],
        delay: Duration,
    ) -> anyhow::Result<()> {
        match fault {
            Fault::Kill | Fault::KillQuorum | Fault::KillAll => self.kill_replicas(victims),
            Fault::Partition => self.partition_network(victims, false),
            Fault::OneWayPartition => self.partition_network(victims, true),
            Fault::Restore => self.restore_replicas(),
            _ => victims
                .iter()
                .try_for_each(|index| self.impair_replica(*index, fault, delay)),
        }
    }

    fn impair_replica(
        &mut self,
        index: usize,
        fault: Fault,
        delay: Duration,
    ) -> anyhow::Result<()> {
        let mut faults = self.get_faults(index);
        match fault {
            Fault::Pause => {
                self.set_paused(index, true);
                return Ok(());
            }
            Fault::Delay => faults.delay = delay,
            Fault::SlowSync => faults.sync_delay = delay,
            Fault::HungSync => faults.sync_delay = HUNG_SYNC_DELAY,
            Fault::WrongClock if index.is_multiple_of(2) => {
                faults.clock_offset_us = CLOCK_OFFSET_US
            }
            Fault::WrongClock => faults.clock_offset_us = -CLOCK_OFFSET_US,
            Fault::Lie(misbehaviour) => faults.misbehaviours.push(misbehaviour),
            _ => bail!("{fault:?} is not a fault of one replica's process"),
        }
        self.set_faults(index, &faults)
    }
}
