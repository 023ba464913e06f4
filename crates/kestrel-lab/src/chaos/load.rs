//! The clients of a chaos run: the client library with direct links, the same through a relay, FIX traders and Python.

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
use super::python::PythonTrader;
use crate::bench::{BenchArguments, Clock, Control, Report, RunArguments, run_bench};
use crate::history::{HistoryWriter, Row};
use crate::verify::{ClientLog, Verifier};

/// The client keys of the generated load. The gateway has the next key.
pub(super) const CLIENT_COUNT: u32 = 16;
/// How long a request may wait for its answer after the last one.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(60);
/// How much longer it may wait during `data recover`, which needs all replicas stopped.
const SALVAGE_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(super) struct Load<'a> {
    pub arguments: &'a Arguments,
    clock: Clock,
    /// The direct load and then, with a relay, the relayed one.
    benches: Vec<(BenchArguments, Control)>,
    traders: Vec<Trader>,
    pub python: PythonTrader,
    trader_history: PathBuf,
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
            python: PythonTrader::default(),
            trader_history: directory.join("traders.khist"),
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

    /// Returns Unix times at `rate` per second, from now until the end of the generated load, which may not have begun.
    fn create_schedule(&self, rate: f64) -> impl Iterator<Item = u64> {
        let has_begun = || {
            self.benches
                .iter()
                .all(|(_, control)| control.start_ns.get().is_some())
        };
        (self.clock.get_unix_ns()..)
            .step_by((1e9 / rate) as usize)
            .take_while(move |due_ns| !has_begun() || *due_ns < self.get_end_ns())
    }

    /// Starts the FIX sessions. They receive reports until [`Self::stop_clients`].
    pub fn start_fix_traders<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        address: SocketAddr,
    ) -> Vec<Task<'scope, ()>> {
        let start_trader = |trader: &'scope Trader| {
            let schedule = self
                .create_schedule(f64::from(self.arguments.fix_rate) / self.traders.len() as f64);
            scope.spawn(move || {
                let result = trader.run_session(address, self.clock, self.arguments.seed, schedule);
                result.inspect_err(|_| self.stop_clients())
            })
        };
        self.traders.iter().map(start_trader).collect()
    }

    /// Starts the Python session, if the run has one. It receives fills until [`Self::stop_clients`].
    pub fn start_python_trader<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
    ) -> Option<Task<'scope, ()>> {
        let (interpreter, root) = (self.arguments.python.as_ref()?, self.directory.get_root());
        let schedule = self.create_schedule(self.arguments.python_rate.into());
        Some(scope.spawn(move || {
            let result = self.python.run_session(
                interpreter,
                root,
                self.clock,
                self.arguments.seed,
                schedule,
            );
            result.inspect_err(|_| self.stop_clients())
        }))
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

    /// Returns the completions of each generated load and then, if `includes_traders`, the answers of each trader.
    pub fn count_answers(&self, includes_traders: bool) -> Vec<u64> {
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
            .map(count_reports)
            .chain(
                self.arguments
                    .python
                    .as_ref()
                    .map(|_| self.python.lock_record().count_answers()),
            )
            .filter(|_| includes_traders);
        self.benches
            .iter()
            .map(|(_, control)| control.completed_count.load(Relaxed))
            .chain(report_counts)
            .collect()
    }

    pub fn stop_clients(&self) {
        self.python.is_stopped.store(true, Relaxed);
        self.benches
            .iter()
            .for_each(|(_, control)| control.is_stopped.store(true, Relaxed));
        self.traders
            .iter()
            .for_each(|trader| trader.is_stopped.store(true, Relaxed));
    }

    /// Returns the rows of the FIX and Python sessions, if their records equal the final order.
    fn check_records(&self, log: &ClientLog) -> anyhow::Result<Vec<Row>> {
        let python_rows = self.python.lock_record().check_against(log);
        let mut rows = python_rows.context("the Python record differs from the final order")?;
        ensure!(
            self.arguments.python.is_none() || !rows.is_empty(),
            "no Python request executed"
        );
        for trader in &self.traders {
            let fix_rows = fix::check_record(&trader.record.lock().expect("no thread panics"), log)
                .context("a FIX record differs from the final order")?;
            ensure!(!fix_rows.is_empty(), "no request of a FIX session executed");
            rows.extend(fix_rows);
        }
        Ok(rows)
    }

    /// Calls `salvage`, which stops all replicas. Up to `SALVAGE_TIMEOUT` of it do not count toward `ANSWER_TIMEOUT`.
    pub fn run_salvage(&self, salvage: impl FnOnce() -> anyhow::Result<()>) -> anyhow::Result<()> {
        let set_outage_end = |time_ns| {
            for (_, control) in &self.benches {
                control.outage_end_ns.store(time_ns, Relaxed);
            }
        };
        let deadline_ns = self.clock.get_unix_ns() + SALVAGE_TIMEOUT.as_nanos() as u64;
        set_outage_end(deadline_ns);
        let result = salvage();
        set_outage_end(deadline_ns.min(self.clock.get_unix_ns()));
        result
    }

    /// Waits until the traders' records equal the final order, writes them as a history, and returns the number of
    /// executed FIX requests.
    pub fn check_traders(&self, verifier: &mut Verifier) -> anyhow::Result<usize> {
        let deadline = Instant::now() + ANSWER_TIMEOUT;
        let rows = loop {
            match self.check_records(&read_client_log(verifier, &self.directory)?) {
                // The last requests and reports may still be on their way.
                Err(error)
                    if !self.python.is_stopped.load(Relaxed) && Instant::now() < deadline =>
                {
                    eprintln!("waiting for the last answers: {error:#}");
                    thread::sleep(50 * POLL_INTERVAL)
                }
                result => break result?,
            }
        };
        write_history(&self.trader_history, &rows)?;
        let is_fix_row = |row: &&Row| fix::iter_sessions().any(|session| session.0 == row.session);
        Ok(rows.iter().filter(is_fix_row).count())
    }

    /// Returns one line for each FIX and Python session.
    pub fn summarize_traders(&self) -> Vec<String> {
        let fix_lines = self.traders.iter().map(|trader| {
            format!(
                "FIX session: {}",
                trader
                    .record
                    .lock()
                    .expect("no thread panics")
                    .summarize_counts()
            )
        });
        let python_line = format!(
            "Python session: {}",
            self.python.lock_record().summarize_counts()
        );
        fix_lines
            .chain(self.arguments.python.as_ref().map(|_| python_line))
            .collect()
    }

    pub fn allow_fix_resends(&self) {
        self.traders.iter().for_each(Trader::allow_resends);
    }

    pub fn list_histories(&self) -> Vec<PathBuf> {
        self.benches
            .iter()
            .filter_map(|(bench, _)| bench.history.clone())
            .chain([self.trader_history.clone()])
            .collect()
    }
}

/// Replays what has become final, and returns the log of the verifier's clients with decrypted labels.
pub(super) fn read_client_log(
    verifier: &mut Verifier,
    directory: &ClusterDirectory,
) -> anyhow::Result<ClientLog> {
    verifier.replay_ahead(|_| Ok(()))?;
    let keyring = LabelKeyring::new(directory.load_config()?.cluster, Some(directory.clone()));
    let mut log = verifier
        .get_client_log()
        .expect("the caller has started the log")
        .clone();
    for execution in &mut log.executions {
        keyring.decrypt_result(&mut execution.result);
    }
    for event in &mut log.events {
        keyring.decrypt_event(event);
    }
    Ok(log)
}

pub(super) fn write_history(path: &Path, rows: &[Row]) -> anyhow::Result<()> {
    let writer = HistoryWriter::create(path)?;
    let mut recorder = writer.create_recorder();
    rows.iter().for_each(|row| recorder.record_row(*row));
    drop(recorder);
    writer.finish()
}
