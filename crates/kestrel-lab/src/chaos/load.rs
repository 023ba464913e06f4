//! The clients of a chaos run: the client library with direct links, the same through a relay, and FIX traders.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use kestrel_config::{Address, ClusterDirectory};
use kestrel_labels::LabelKeyring;

use super::Arguments;
use super::fix::{self, Trader};
use crate::bench::{BenchArguments, Clock, Control, Report, RunArguments, run_bench};
use crate::history::{HistoryWriter, Row};
use crate::verify::Verifier;

/// The client keys of the generated load. The gateway has the next key.
pub(super) const CLIENT_COUNT: u32 = 16;
/// How long a request may wait for its answer after the last one.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(super) struct Load<'a> {
    arguments: &'a Arguments,
    clock: Clock,
    /// The direct load and then, with a relay, the relayed one.
    benches: Vec<(BenchArguments, Control)>,
    traders: Vec<Trader>,
    fix_history: PathBuf,
    directory: ClusterDirectory,
}

pub(super) type Task<'scope, T> = ScopedJoinHandle<'scope, anyhow::Result<T>>;

pub(super) fn join_tasks<T>(tasks: Vec<Task<'_, T>>) -> anyhow::Result<Vec<T>> {
    tasks
        .into_iter()
        .map(|task| task.join().expect("no thread panics"))
        .collect()
}

/// Stops the clients when it is dropped. Their threads run until then, so a scope that unwinds would wait for ever.
pub(super) struct StopGuard<'a>(pub &'a Load<'a>);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.stop_clients();
    }
}

impl<'a> Load<'a> {
    pub fn new(arguments: &'a Arguments, directory: &Path, relay_address: SocketAddr) -> Self {
        let (clock, shard_count) = (Clock::default(), 1 + u32::from(arguments.relay));
        let relay = Address::new(&relay_address.ip().to_string(), relay_address.port())
            .expect("the address is valid");
        let create_bench = |(shard_index, name): (u32, &str)| {
            let bench = BenchArguments {
                rate: Some(arguments.rate.into()),
                seconds: arguments.seconds as f64,
                sessions: Some(arguments.sessions),
                resting_orders: arguments.resting_orders,
                seed: arguments.seed,
                clients: Some(CLIENT_COUNT),
                history: Some(directory.join(format!("{name}.khist"))),
                relays: Vec::from_iter((shard_index > 0).then(|| relay.clone())),
                run: RunArguments {
                    timeout: ANSWER_TIMEOUT.as_secs_f64(),
                    threads: Some(arguments.rate.div_ceil(20_000 * shard_count)),
                    shard_index,
                    shard_count,
                    quiet: true,
                    ..RunArguments::default()
                },
                ..BenchArguments::new(directory)
            };
            // With one clock, the check of real-time order between the histories is exact.
            let mut control = Control::default();
            control.clock = clock;
            (bench, control)
        };
        let benches = (0..shard_count)
            .zip(["direct", "relayed"])
            .map(create_bench)
            .collect();
        let traders = fix::iter_sessions()
            .filter(|_| arguments.fix_rate > 0)
            .map(Trader::new)
            .collect();
        Self {
            arguments,
            clock,
            benches,
            traders,
            directory: ClusterDirectory::new(directory),
            fix_history: directory.join("fix.khist"),
        }
    }

    /// Starts the generated load, and waits until its preload has ended or failed.
    pub fn start_benches<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
    ) -> Vec<Task<'scope, Report>> {
        let tasks: Vec<_> = self
            .benches
            .iter()
            .map(|(bench, control)| scope.spawn(|| run_bench(bench, control)))
            .collect();
        for (task, (_, control)) in tasks.iter().zip(&self.benches) {
            while control.start_ns.get().is_none() && !task.is_finished() {
                thread::sleep(POLL_INTERVAL);
            }
        }
        tasks
    }

    /// Starts the FIX sessions. They receive reports until [`Self::stop_clients`].
    pub fn start_traders<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        address: SocketAddr,
    ) -> Vec<Task<'scope, ()>> {
        let start_trader = |trader: &'scope Trader| {
            let interval_ns = 1_000_000_000 * self.traders.len() / self.arguments.fix_rate as usize;
            let schedule = (self.clock.get_unix_ns()..self.get_end_ns()).step_by(interval_ns);
            scope.spawn(move || {
                let result = trader.run_session(address, self.clock, self.arguments.seed, schedule);
                result.inspect_err(|_| self.stop_clients())
            })
        };
        self.traders.iter().map(start_trader).collect()
    }

    /// Returns the Unix time at which the first schedule ends, or 0 if a preload has failed or the load was stopped.
    fn get_end_ns(&self) -> u64 {
        let get_end_ns = |(_, control): &(_, Control)| {
            let start_ns = control
                .start_ns
                .get()
                .filter(|_| !control.is_stopped.load(Relaxed));
            start_ns.map_or(0, |start_ns| {
                start_ns + self.arguments.seconds * 1_000_000_000
            })
        };
        self.benches.iter().map(get_end_ns).min().unwrap_or(0)
    }

    pub fn get_remaining_time(&self) -> Duration {
        Duration::from_nanos(self.get_end_ns().saturating_sub(self.clock.get_unix_ns()))
    }

    /// Returns the completions of each generated load and then, if `includes_fix`, the reports of each FIX session.
    pub fn count_answers(&self, includes_fix: bool) -> Vec<u64> {
        let count_reports = |trader: &Trader| {
            trader
                .record
                .lock()
                .expect("no thread panics")
                .count_reports() as u64
        };
        let report_counts = self
            .traders
            .iter()
            .filter(|_| includes_fix)
            .map(count_reports);
        self.benches
            .iter()
            .map(|(_, control)| control.completed_count.load(Relaxed))
            .chain(report_counts)
            .collect()
    }

    pub fn stop_clients(&self) {
        self.benches
            .iter()
            .for_each(|(_, control)| control.is_stopped.store(true, Relaxed));
        self.traders
            .iter()
            .for_each(|trader| trader.is_stopped.store(true, Relaxed));
    }

    /// Waits until the FIX records equal the final order, writes them as a history, and returns their request count.
    pub fn check_traders(&self, verifier: &mut Verifier) -> anyhow::Result<usize> {
        if self.traders.is_empty() {
            return Ok(0);
        }
        let cluster = self.directory.load_config()?.cluster;
        let keyring = LabelKeyring::new(cluster, Some(self.directory.clone()));
        let deadline = Instant::now() + ANSWER_TIMEOUT;
        let rows = loop {
            verifier.replay_ahead(|_| Ok(()))?;
            let mut log = verifier
                .get_client_log()
                .expect("the run logs the gateway's client")
                .clone();
            for execution in &mut log.executions {
                keyring.decrypt_result(&mut execution.result);
            }
            for event in &mut log.events {
                keyring.decrypt_event(event);
            }

            let check_trader = |trader: &Trader| {
                fix::check_record(&trader.record.lock().expect("no thread panics"), &log)
            };
            let is_stopped = self
                .traders
                .iter()
                .any(|trader| trader.is_stopped.load(Relaxed));
            match self
                .traders
                .iter()
                .map(check_trader)
                .collect::<anyhow::Result<Vec<Vec<Row>>>>()
            {
                // The last requests and reports may still be on their way.
                Err(_) if !is_stopped && Instant::now() < deadline => {
                    thread::sleep(25 * POLL_INTERVAL)
                }
                result => {
                    break result
                        .context("a FIX record differs from the final order")?
                        .concat();
                }
            }
        };
        ensure!(!rows.is_empty(), "the FIX sessions sent no request");
        let writer = HistoryWriter::create(&self.fix_history)?;
        let mut recorder = writer.create_recorder();
        rows.iter().for_each(|row| recorder.record_row(*row));
        drop(recorder);
        writer.finish().map(|()| rows.len())
    }

    pub fn list_histories(&self) -> Vec<PathBuf> {
        let fix_history = self.traders.first().map(|_| self.fix_history.clone());
        self.benches
            .iter()
            .filter_map(|(bench, _)| bench.history.clone())
            .chain(fix_history)
            .collect()
    }
}
