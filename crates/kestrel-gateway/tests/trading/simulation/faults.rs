//! The faults of the simulation, and the operator who restarts gateways and replaces their key.

use kestrel_book::Operation;
use kestrel_client::{ClientId, SessionId};
use kestrel_gateway::GatewayError;
use kestrel_lab::simulator::disk::DiskImage;
use kestrel_protocol::codec;
use rand::Rng;
use rand::seq::SliceRandom;

use super::{COPY, FAULT_STEP_COUNT, FIRM, Simulation, TRADING_HOSTS};
use crate::cluster::Pace;
use crate::trader::Trader;
use crate::world::{ALPHA, get_session_id};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    Stop,
    Kill,
    PowerLoss,
    LostDirectory,
    /// The directory is copied now, and restored after a random time.
    OldDirectory,
    /// The other host starts from a copy of this host's directory.
    ClonedDirectory,
    Pause,
    HungSync,
    KeyChange,
    /// The key is revoked while its gateways run, and then replaced.
    Revocation,
    /// The other host gets the new key and an empty directory, some time before this host gets the new key.
    EarlyKeyChange,
    Suspension,
    Outage,
    Disconnect,
    /// The cluster refuses a trader's next request at a limit.
    Refusal,
    /// ALPHA's engine logs on with a MsgSeqNum that it has used on this day.
    StaleLogon,
}

impl Fault {
    pub const ALL: [Self; 16] = [
        Self::Stop,
        Self::Kill,
        Self::PowerLoss,
        Self::LostDirectory,
        Self::OldDirectory,
        Self::ClonedDirectory,
        Self::Pause,
        Self::HungSync,
        Self::KeyChange,
        Self::Revocation,
        Self::EarlyKeyChange,
        Self::Suspension,
        Self::Outage,
        Self::Disconnect,
        Self::Refusal,
        Self::StaleLogon,
    ];
}

#[derive(Default)]
pub struct HostFaults {
    /// A paused gateway continues in this step, and an ended one starts.
    pub resume_step: usize,
    sync_resume_step: usize,
    sync_percent: u32,
    is_stopping: bool,
    /// A copy of the directory, with the step that restores it.
    backup: Option<(usize, DiskImage)>,
}

impl HostFaults {
    pub fn new(sync_percent: u32) -> Self {
        Self {
            sync_percent,
            ..Self::default()
        }
    }
}

/// A replacement of the key that one host has begun. The other host follows when a gateway is active with the new key.
#[derive(Clone, Copy)]
pub struct KeyChange {
    host_index: usize,
    old_client: ClientId,
    new_client: ClientId,
    /// The step in which the host of `host_index` gets `new_client`, if that is still to come.
    switch_step: Option<usize>,
}

impl Simulation {
    /// Returns a step that is a moment, a few seconds, or longer than a takeover from now.
    fn draw_end_step(&mut self) -> usize {
        let random = &mut self.world.random;
        let step_count_max = *[10, 150, 600].choose(random).unwrap();
        self.step_index + random.gen_range(1..step_count_max)
    }

    pub(super) fn inject_random_fault(&mut self) {
        let active_host = self.list_active_hosts().first().copied();
        let random = &mut self.world.random;
        let Some(&fault) = self.enabled_faults.choose(random) else {
            return;
        };
        let index = active_host.filter(|_| random.gen_ratio(1, 2));
        let index = index.unwrap_or(random.gen_range(0..=COPY));
        let is_possible = match fault {
            Fault::Stop | Fault::Pause => self.world.hosts[index].is_running(),
            // Until the new key has notes, the moved directory is the only record of the sessions.
            Fault::LostDirectory => self.key_change.is_none(),
            Fault::ClonedDirectory => self.key_change.is_none() && index != COPY,
            Fault::KeyChange | Fault::Revocation | Fault::EarlyKeyChange => {
                self.key_change.is_none() && active_host == Some(index)
            }
            Fault::StaleLogon => self.traders[ALPHA].has_traded_today(&self.world, index),
            _ => true,
        };
        if is_possible {
            self.fault_log.push((self.step_index, index, fault));
            self.inject_fault(fault, index);
        }
    }

    fn inject_fault(&mut self, fault: Fault, index: usize) {
        let end_step = self.draw_end_step();
        let trader_index = self.world.random.gen_range(0..=COPY);
        let client = self.world.hosts[index].config.client;
        let disk = self.world.hosts[index].disk.clone();
        match fault {
            Fault::Stop => {
                self.world.begin_stop(index);
                self.hosts[index].is_stopping = true;
            }
            Fault::Kill => self.kill_gateway(index, end_step),
            Fault::PowerLoss => {
                self.kill_gateway(index, end_step);
                disk.lose_power();
            }
            Fault::LostDirectory => {
                self.kill_gateway(index, end_step);
                disk.wipe();
            }
            Fault::OldDirectory => self.hosts[index].backup = Some((end_step, disk.copy_image())),
            Fault::ClonedDirectory => {
                self.kill_gateway(1 - index, end_step);
                self.world.hosts[1 - index]
                    .disk
                    .restore_image(disk.copy_image());
            }
            Fault::Pause => {
                // The pause begins while a request is in flight.
                self.traders[ALPHA].send_request(&mut self.world);
                let result_percent = std::mem::take(&mut self.pace.result_percent);
                (0..2).for_each(|_| self.run_step(false));
                self.pace.result_percent = result_percent;
                self.hosts[index].resume_step = end_step;
            }
            Fault::HungSync => self.hosts[index].sync_resume_step = end_step,
            Fault::KeyChange | Fault::Revocation => {
                let change = self.begin_key_change(index, None);
                self.switch_key(change, fault == Fault::Revocation, end_step);
            }
            Fault::EarlyKeyChange => {
                let change = self.begin_key_change(index, Some(end_step));
                self.kill_gateway(1 - index, self.step_index);
                self.world.hosts[1 - index].disk.wipe();
                self.world.hosts[1 - index].config.client = change.new_client;
            }
            Fault::Suspension => {
                self.world.get_cluster().suspended_clients.insert(client);
                self.suspension_end_step = end_step;
            }
            Fault::Outage => self.outage_end_step = end_step,
            Fault::Disconnect => self.world.disconnect(trader_index),
            Fault::Refusal => {
                let session = get_session_id(trader_index);
                self.world.get_cluster().refusal_counts.insert(session, 1);
            }
            Fault::StaleLogon => self.send_stale_logon(index),
        }
    }

    fn begin_key_change(&mut self, host_index: usize, switch_step: Option<usize>) -> KeyChange {
        *self.key_change.insert(KeyChange {
            host_index,
            old_client: self.world.hosts[host_index].config.client,
            new_client: ClientId(10 + self.fault_log.len() as u32),
            // It is a fault too, so it precedes the healing.
            switch_step: switch_step.map(|step| step.min(FAULT_STEP_COUNT)),
        })
    }

    fn switch_key(&mut self, change: KeyChange, revokes_old_key: bool, restart_step: usize) {
        if revokes_old_key {
            let mut cluster = self.world.get_cluster();
            cluster.revoke_client(change.old_client);
            let cancel = codec::encode(&Operation::CancelClientOrders);
            cluster.execute_operation((change.old_client, SessionId(0)), FIRM, &cancel);
        }
        self.kill_gateway(change.host_index, restart_step);
        self.world.hosts[change.host_index].config.client = change.new_client;
    }

    fn kill_gateway(&mut self, index: usize, restart_step: usize) {
        self.world.kill_gateway(index);
        self.hosts[index].is_stopping = false;
        self.hosts[index].resume_step = restart_step;
    }

    /// Lets an engine with an empty store take ALPHA's place for a few steps.
    fn send_stale_logon(&mut self, host_index: usize) {
        self.world.disconnect(ALPHA);
        let engine = std::mem::replace(&mut self.world.traders[ALPHA], Trader::new("ALPHA"));
        self.world.connect(ALPHA, host_index, false);
        for _ in 0..20 {
            self.world.advance_clock();
            self.world.step_host(host_index).unwrap();
            let is_accepted = self.world.traders[ALPHA].is_logged_on;
            assert!(!is_accepted, "a Logon with a used MsgSeqNum was accepted");
        }
        self.world.disconnect(ALPHA);
        self.world.traders[ALPHA] = engine;
    }

    /// Advances the clock, ends the faults that are due, and runs one round of each gateway.
    pub(super) fn step_hosts(&mut self) {
        self.step_index += 1;
        if self.step_index == self.suspension_end_step {
            self.world.get_cluster().reinstate_clients();
        }
        // A resumed process reads the buffered results and events before its first new request is answered.
        let is_resuming =
            |host: &HostFaults| (host.resume_step..host.resume_step + 5).contains(&self.step_index);
        let has_quorum =
            self.step_index >= self.outage_end_step && !self.hosts.iter().any(is_resuming);
        self.world.get_cluster().pace = self.pace;
        self.world.get_cluster().pace.execution_percent *= u32::from(has_quorum);
        self.world.advance_clock();
        self.advance_key_change();

        for index in 0..self.hosts.len() {
            let is_due = |(step, _): &mut _| self.step_index >= *step && self.key_change.is_none();
            if let Some((_, image)) = self.hosts[index].backup.take_if(is_due) {
                self.kill_gateway(index, self.step_index);
                self.world.hosts[index].disk.restore_image(image);
            }
            let faults = &mut self.hosts[index];
            self.world.hosts[index].sync_percent =
                faults.sync_percent * u32::from(self.step_index >= faults.sync_resume_step);
            if self.step_index < faults.resume_step {
                continue;
            }

            if faults.is_stopping && self.world.try_finish_stop(index) {
                faults.is_stopping = false;
            } else if !self.world.hosts[index].is_running() {
                self.start_gateway(index);
            }
            match self.world.step_host(index) {
                Err(GatewayError::Key(_)) => self.kill_gateway(index, self.step_index + 100),
                result => result.unwrap(),
            }
        }
    }

    fn start_gateway(&mut self, index: usize) {
        // A start that moves to another key blocks until the cluster answers, and virtual time cannot pass meanwhile.
        let pace = std::mem::replace(&mut self.world.get_cluster().pace, Pace::IMMEDIATE);
        let result = self.world.start_gateway(index);
        self.world.get_cluster().pace = pace;

        match result {
            Err(GatewayError::OldKeyInUse(_)) => {
                let change = self.key_change.take_if(|change| change.host_index == index);
                let change = change.expect("no move is refused once it is complete");
                for index in TRADING_HOSTS {
                    let client = &mut self.world.hosts[index].config.client;
                    if std::mem::replace(client, change.old_client) != change.old_client {
                        self.kill_gateway(index, self.step_index);
                    }
                }
            }
            // The cluster has refused a request of the move. The next step starts the gateway again.
            Err(GatewayError::Session { .. }) => {}
            result => result.unwrap(),
        }
    }

    /// Restarts the standby with the new key, after it has had the time to take over under the old one.
    fn advance_key_change(&mut self) {
        let Some(change) = &mut self.key_change else {
            return;
        };
        let due_step = change.switch_step.take_if(|step| self.step_index >= *step);
        let change = *change;
        if due_step.is_some() {
            let (revokes_old_key, restart_step) = (self.world.random.r#gen(), self.draw_end_step());
            return self.switch_key(change, revokes_old_key, restart_step);
        }

        let mut active_hosts = self.list_active_hosts();
        active_hosts.retain(|&index| self.world.hosts[index].config.client == change.new_client);
        if let Some(active_index) = active_hosts.first()
            && change.switch_step.is_none()
            && self.step_index.is_multiple_of(400)
        {
            self.key_change = None;
            self.world.hosts[1 - active_index].config.client = change.new_client;
            self.kill_gateway(1 - active_index, self.step_index);
        }
    }
}
