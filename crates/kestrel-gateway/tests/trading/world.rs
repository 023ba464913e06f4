//! Runs gateways, their disks and their traders in steps of virtual time.

use std::cell::{RefCell, RefMut};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use kestrel_book::{ClientOrderId, NewOrder, Operation, Quantity, Side, parse_timestamp};
use kestrel_client::{ClientId, SessionId};
use kestrel_gateway::{
    ConnectionId, Gateway, GatewayConfig, GatewayError, GatewayState, JournalOptions, ParsedInput,
    SessionConfig, Trading, convert_state, open_state,
};
use kestrel_lab::simulator::disk::SimulatedDisk;
use kestrel_protocol::codec;
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::ids::{Now, Timestamp};
use kestrel_protocol::state_machine::Authority;
use kestrel_storage::{Compactor, Disk, StorageOptions, SyncTask};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::cluster::{Cluster, Link};
use crate::trader::{Received, Trader};

pub const CLIENT: ClientId = ClientId(0);
pub const ALPHA: usize = 0;
pub const BETA: usize = 1;
const COMP_IDS: [&str; 2] = ["ALPHA", "BETA"];
const CLUSTER_ID: Digest = Digest([7; 32]);
const STEP_DURATION: Duration = Duration::from_millis(20);
/// Enough for every request to be answered in a cluster without delays.
const SETTLE_DURATION: Duration = Duration::from_millis(400);
const LOGON_TIMEOUT: Duration = Duration::from_secs(30);
/// The documented duration of a sync from which a gateway reports a stalled disk.
const SYNC_TIMEOUT: Duration = Duration::from_secs(5);

struct Process {
    gateway: Gateway<Trading<Link>>,
    compactor: Compactor,
    sync_task: Option<SyncTask>,
    /// The monotonic time at which `sync_task` was issued.
    sync_started_at: Duration,
}

/// The machine of one gateway.
pub struct Host {
    pub config: GatewayConfig,
    pub disk: SimulatedDisk,
    /// The chance in percent that a running sync ends in a step.
    pub sync_percent: u32,
    process: Option<Process>,
}

impl Host {
    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    pub fn get_state(&self) -> Option<GatewayState> {
        Some(self.process.as_ref()?.gateway.get_status().state)
    }
}

pub struct World {
    pub hosts: Vec<Host>,
    pub traders: Vec<Trader>,
    pub random: StdRng,
    cluster: Rc<RefCell<Cluster>>,
    /// The host and the connection of each trader.
    connections: Vec<Option<(usize, ConnectionId)>>,
    connection_count: u64,
}

pub fn get_session_id(trader_index: usize) -> SessionId {
    SessionId(trader_index as u32 + 1)
}

fn create_config() -> GatewayConfig {
    let create_session = |index: usize| SessionConfig {
        ignore_unknown_tags: index == BETA,
        ..SessionConfig::create_unauthenticated(COMP_IDS[index], get_session_id(index))
    };
    GatewayConfig {
        client: CLIENT,
        sessions: [ALPHA, BETA].map(create_session).into(),
        ..GatewayConfig::default()
    }
}

impl World {
    /// Returns two stopped hosts with empty disks.
    pub fn new(seed: u64) -> Self {
        let now = Now {
            monotonic: Duration::ZERO,
            wall: Timestamp(1_800_000_000_000_000),
        };
        let create_host = |index| Host {
            config: create_config(),
            disk: SimulatedDisk::new(2 * seed + index),
            sync_percent: 100,
            process: None,
        };
        Self {
            hosts: [0, 1].map(create_host).into(),
            traders: COMP_IDS.map(Trader::new).into(),
            random: StdRng::seed_from_u64(seed),
            cluster: Rc::new(RefCell::new(Cluster::new(now, seed))),
            connections: vec![None; COMP_IDS.len()],
            connection_count: 0,
        }
    }

    /// Returns a running gateway with both traders logged on. The time is Friday 2027-01-15, 08:00 UTC.
    pub fn start() -> Self {
        Self::start_with_session(|_| {})
    }

    /// Like [`Self::start`], with changed settings of ALPHA.
    pub fn start_with_session(configure: impl Fn(&mut SessionConfig)) -> Self {
        let mut world = Self::new(0);
        for host in &mut world.hosts {
            configure(&mut host.config.sessions[ALPHA]);
        }
        world.start_gateway(0).unwrap();
        world.log_on(ALPHA, false);
        world.log_on(BETA, false);
        world
    }

    /// Adds a stopped host, and the trader `comp_id` with a session on it. Returns the host's configuration.
    pub fn add_host(&mut self, client: ClientId, comp_id: &str) -> &mut GatewayConfig {
        let session_id = get_session_id(self.traders.len());
        self.traders.push(Trader::new(comp_id));
        self.connections.push(None);
        self.hosts.push(Host {
            config: GatewayConfig {
                client,
                sessions: vec![SessionConfig::create_unauthenticated(comp_id, session_id)],
                ..GatewayConfig::default()
            },
            disk: SimulatedDisk::new(self.random.r#gen()),
            sync_percent: 100,
            process: None,
        });
        &mut self.hosts.last_mut().unwrap().config
    }

    pub fn get_cluster(&self) -> RefMut<'_, Cluster> {
        self.cluster.borrow_mut()
    }

    pub fn start_gateway(&mut self, host_index: usize) -> Result<(), GatewayError> {
        let host = &mut self.hosts[host_index];
        let options = JournalOptions {
            storage: StorageOptions {
                fills_segments: JournalOptions::default().storage.fills_segments,
                ..StorageOptions::create_small(self.random.r#gen())
            },
            log_bytes_min: 4 << 10,
            sweep_slice_bytes: 256,
        };
        let disk: Arc<dyn Disk> = Arc::new(host.disk.clone());
        let mut opened = open_state(&disk, CLUSTER_ID, options)?;
        let client = host.config.client;
        let connect = |client| Ok(Link::new(&self.cluster, client));
        convert_state(&mut opened, &host.config, connect)?;

        let link = Link::new(&self.cluster, client);
        let trading = Trading::new(&host.config, link, self.random.r#gen());
        host.process = Some(Process {
            gateway: Gateway::new(
                host.config.clone(),
                trading,
                opened.store,
                Some(opened.journal),
            ),
            compactor: opened.compactor,
            sync_task: None,
            sync_started_at: Duration::ZERO,
        });
        Ok(())
    }

    pub fn kill_gateway(&mut self, host_index: usize) {
        self.hosts[host_index].process = None;
        self.hosts[host_index].disk.kill_process();
        for trader_index in 0..self.traders.len() {
            if self.connections[trader_index].is_some_and(|(index, _)| index == host_index) {
                self.disconnect(trader_index);
            }
        }
    }

    /// Applies the sessions of the host's configuration to its running gateway.
    pub fn reload_sessions(&mut self, host_index: usize) {
        let now = self.get_cluster().now;
        let host = &mut self.hosts[host_index];
        host.process
            .as_mut()
            .unwrap()
            .gateway
            .set_sessions(&host.config.sessions, now);
    }

    pub fn begin_stop(&mut self, host_index: usize) {
        let now = self.get_cluster().now;
        let process = self.hosts[host_index].process.as_mut().unwrap();
        process.gateway.begin_stop("stopping", now);
    }

    /// Ends a stopping gateway if it has nothing left to do. Returns whether it has ended.
    pub fn try_finish_stop(&mut self, host_index: usize) -> bool {
        let is_done =
            |process: &mut Process| process.gateway.is_idle() && process.gateway.release_numbers();
        let Some(process) = self.hosts[host_index].process.take_if(is_done) else {
            return false;
        };
        let sync_duration = self.get_cluster().now.monotonic - process.sync_started_at;
        let has_sync_timed_out = process.sync_task.is_some() && sync_duration >= SYNC_TIMEOUT;
        match process.gateway.finish_stop() {
            Err(GatewayError::DiskStalled) if has_sync_timed_out => {}
            result => result.unwrap(),
        }
        true
    }

    pub fn stop_gateway(&mut self, host_index: usize) {
        self.begin_stop(host_index);
        let has_ended = (0..50).any(|_| {
            self.run_for(STEP_DURATION);
            self.try_finish_stop(host_index)
        });
        assert!(has_ended);
    }

    pub fn connect(&mut self, trader_index: usize, host_index: usize, is_reset: bool) {
        self.disconnect(trader_index);
        self.connection_count += 1;
        let now = self.get_cluster().now;
        let process = self.hosts[host_index].process.as_mut().unwrap();
        process.gateway.add_connection(self.connection_count, now);

        self.connections[trader_index] = Some((host_index, self.connection_count));
        self.traders[trader_index].now = now.wall;
        self.traders[trader_index].connect(is_reset);
    }

    /// Connects to `host_index`, and returns whether the Logon is accepted.
    pub fn try_log_on(&mut self, trader_index: usize, host_index: usize, is_reset: bool) -> bool {
        self.connect(trader_index, host_index, is_reset);
        for _ in 0..LOGON_TIMEOUT.as_millis() / STEP_DURATION.as_millis() {
            let trader = &self.traders[trader_index];
            if trader.is_logged_on || !trader.is_connected {
                break;
            }
            self.run_for(STEP_DURATION);
        }
        self.settle();
        self.traders[trader_index].is_logged_on
    }

    #[track_caller]
    pub fn log_on(&mut self, trader_index: usize, is_reset: bool) {
        let is_logged_on = self.try_log_on(trader_index, 0, is_reset);
        assert!(is_logged_on, "{:?}", self.traders[trader_index].logout_text);
    }

    pub fn disconnect(&mut self, trader_index: usize) {
        self.traders[trader_index].disconnect();
        if let Some((host_index, id)) = self.connections[trader_index].take()
            && let Some(process) = &mut self.hosts[host_index].process
        {
            process.gateway.close_connection(id);
        }
    }

    pub fn advance_clock(&mut self) {
        let mut cluster = self.cluster.borrow_mut();
        let now = &mut cluster.now;
        now.monotonic += STEP_DURATION;
        now.wall.0 += STEP_DURATION.as_micros() as u64;
        for trader in &mut self.traders {
            trader.now = now.wall;
        }
        cluster.begin_batch();
    }

    /// Runs one round of the gateway of `host_index`, if there is one.
    pub fn step_host(&mut self, host_index: usize) -> Result<(), GatewayError> {
        let now = self.get_cluster().now;
        let host = &mut self.hosts[host_index];
        let Some(process) = &mut host.process else {
            return Ok(());
        };

        process.gateway.poll_application(Duration::ZERO, now)?;
        let is_synced = self.random.gen_ratio(host.sync_percent, 100);
        if let Some(task) = process.sync_task.take_if(|_| is_synced) {
            process.gateway.finish_sync(task.run())?;
        }
        for (trader, connection) in self.traders.iter_mut().zip(&self.connections) {
            if let Some((_, id)) = connection.filter(|(index, _)| *index == host_index) {
                process.gateway.handle_input(
                    id,
                    &ParsedInput::from_bytes(&std::mem::take(&mut trader.output)),
                    now,
                );
            }
        }

        let output = process.gateway.finish_round(now, |_| 0)?;
        for release in output.releases {
            let connection = Some((host_index, release.connection));
            if let Some(index) = self
                .connections
                .iter()
                .position(|other| *other == connection)
            {
                self.traders[index].handle_input(&release.buffer.into_bytes());
                if release.is_last {
                    self.traders[index].disconnect();
                    self.connections[index] = None;
                }
            }
        }

        if process.sync_task.is_none() {
            process.sync_task = output.sync_task;
            process.sync_started_at = now.monotonic;
        }
        match output.released_record_count {
            Some(record_count) => Ok(process.compactor.write_snapshot(record_count, &[], || {})?),
            None => Ok(process.compactor.maintain_segments(|| {})?),
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / STEP_DURATION.as_millis() {
            self.advance_clock();
            for host_index in 0..self.hosts.len() {
                self.step_host(host_index).unwrap();
            }
        }
    }

    pub fn settle(&mut self) {
        self.run_for(SETTLE_DURATION);
    }

    /// Sends a message of ALPHA.
    pub fn send_message(&mut self, text: &str) -> &mut Self {
        self.traders[ALPHA].send_message(text);
        self
    }

    /// Expects the next message of ALPHA to have the `expected` fields.
    #[track_caller]
    pub fn expect_message(&mut self, expected: &str) -> Received {
        self.expect_message_of(ALPHA, expected)
    }

    #[track_caller]
    pub fn expect_message_of(&mut self, trader_index: usize, expected: &str) -> Received {
        self.settle();
        let message = self.traders[trader_index].inbox.pop_front();
        let message = message.unwrap_or_else(|| panic!("no message; expected {expected}"));
        message.assert_fields(expected);
        message
    }

    /// Expects the next notice of ALPHA to have the `expected` fields.
    #[track_caller]
    pub fn expect_notice(&mut self, expected: &str) -> Received {
        self.settle();
        let notice = self.traders[ALPHA].notices.pop_front();
        let notice = notice.unwrap_or_else(|| panic!("no notice; expected {expected}"));
        notice.assert_fields(expected);
        notice
    }

    #[track_caller]
    pub fn expect_silence(&mut self) {
        self.settle();
        assert_eq!(self.traders[ALPHA].inbox.front(), None);
    }

    /// Enters an order in symbol `X` for another client.
    pub fn enter_other_order(&mut self, side: Side, quantity: u64, price: u64) {
        let mut cluster = self.get_cluster();
        let order = NewOrder::new(
            ClientOrderId(cluster.executions.len() as u64),
            "X".parse().unwrap(),
            side,
            Some(price.to_string().parse().unwrap()),
            Quantity(quantity),
        );
        let operation = codec::encode(&Operation::New(order));
        let owner = (ClientId(9), SessionId(0));
        cluster.execute_operation(owner, Authority::Client, &operation);
    }

    /// Executes `operation` for the first gateway's client, and expects it to be accepted.
    #[track_caller]
    pub fn administer(&mut self, authority: Authority, operation: &[u8]) {
        let answer =
            self.get_cluster()
                .execute_operation((CLIENT, SessionId(0)), authority, operation);
        assert!(answer.result.is_accepted(), "{answer:?}");
    }

    /// Moves the wall clock of the cluster, the gateways and the traders.
    pub fn set_wall_time(&mut self, time: &str) {
        self.get_cluster().now.wall = parse_timestamp(time).unwrap();
        self.run_for(Duration::from_secs(2));
    }

    /// Returns how many new orders of the gateway's keys the book has answered.
    pub fn count_entries(&self) -> usize {
        let cluster = self.get_cluster();
        let entries = cluster.executions.iter().filter(|(_, request, result)| {
            matches!(request.get_operation(), Some(Operation::New(_)))
                && matches!(result, kestrel_book::OperationResult::Tagged(_))
        });
        entries.count()
    }
}
