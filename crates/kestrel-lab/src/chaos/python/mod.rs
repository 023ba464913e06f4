//! A trader that uses the Python client in a child process, and resumes its session and its stream after each kill.

mod record;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::iter::Peekable;
use std::path::Path;
use std::process::{ChildStdin, ChildStdout, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use kestrel_book::{Operation, Side, TimeInForce};
use kestrel_protocol::ids::{ClientId, SessionId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::json;

use self::record::Record;
use super::fix::{Request, generate_request};
use super::lying_client::LYING_CLIENT;
use crate::bench::Clock;

pub(super) const PYTHON_CLIENT: ClientId = ClientId(LYING_CLIENT.0 + 1);
/// Above the sessions of the generated load and of the gateway.
const SESSION: SessionId = SessionId(1_100_000_000);
const VOIDED_SHARE: f64 = 0.05;
const POLL_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(super) struct PythonTrader {
    record: Mutex<Record>,
    /// While it is set, no process runs.
    pub is_killed: AtomicBool,
    pub is_stopped: AtomicBool,
}

/// Buy orders have labels, and sell orders have none, so that the run covers both kinds of operation.
fn format_label(side: Side, client_order_id: u64) -> Option<String> {
    (side == Side::Buy).then(|| format!("label-{client_order_id}"))
}

/// Returns the name of the Python class, and its keyword arguments.
fn encode_request(request: &Request) -> (&'static str, serde_json::Value) {
    let (class_name, mut fields) = match request.operation {
        Operation::New(order) => (
            "NewOrder",
            json!({
                "symbol": order.symbol.to_string(),
                "side": if order.side == Side::Buy { "buy" } else { "sell" },
                "quantity": order.quantity.0,
                "price": order.price.map(|price| price.to_string()),
                "time_in_force": if order.time_in_force == TimeInForce::Ioc { "ioc" } else { "gtc" },
            }),
        ),
        Operation::Cancel {
            original_client_order_id,
            ..
        } => (
            "Cancel",
            json!({ "original_client_order_id": original_client_order_id.0 }),
        ),
        Operation::Replace(replacement) => (
            "Replace",
            json!({
                "original_client_order_id": replacement.original_client_order_id.0,
                "quantity": replacement.quantity.0,
                "price": replacement.price.to_string(),
                "includes_fills": replacement.includes_fills,
            }),
        ),
        _ => unreachable!("generate_request returns only orders, cancels and replaces"),
    };
    let id = request.operation.get_client_order_id().unwrap_or_default();
    fields["client_order_id"] = id.0.into();
    fields["cl_ord_id"] = format_label(request.side, id.0).into();
    (class_name, fields)
}

impl PythonTrader {
    pub fn lock_record(&self) -> MutexGuard<'_, Record> {
        self.record.lock().expect("no thread panics")
    }

    fn should_run(&self) -> bool {
        !self.is_killed.load(Relaxed) && !self.is_stopped.load(Relaxed)
    }

    /// Sends one request at each Unix time in `schedule`, and records results and fills until `is_stopped` is set.
    pub fn run_session(
        &self,
        interpreter: &Path,
        directory: &Path,
        clock: Clock,
        seed: u64,
        schedule: impl Iterator<Item = u64>,
    ) -> anyhow::Result<()> {
        let (mut random, mut schedule) = (SmallRng::seed_from_u64(seed), schedule.peekable());
        let log = File::create(directory.join("python.log"))?;
        while !self.is_stopped.load(Relaxed) {
            if !self.should_run() {
                thread::sleep(POLL_INTERVAL);
                continue;
            }
            let stream_start = self.lock_record().begin_process();
            let mut child = Command::new(interpreter)
                .args(["-I", "-c", include_str!("adapter.py")])
                .arg(directory)
                .args([PYTHON_CLIENT.to_string(), SESSION.to_string(), stream_start])
                .stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .stderr(log.try_clone()?)
                .spawn()
                .with_context(|| format!("cannot run {}", interpreter.display()))?;
            let mut input = child.stdin.take().expect("stdin is piped");
            let output = child.stdout.take().expect("stdout is piped");
            thread::scope(|scope| {
                let reader = scope.spawn(|| self.read_messages(output, clock));
                let mut send_until_killed = || {
                    while self.should_run() {
                        ensure!(
                            !reader.is_finished(),
                            "the Python process stopped by itself; see python.log"
                        );
                        self.send_due_requests(&mut input, clock, &mut random, &mut schedule)?;
                        thread::sleep(POLL_INTERVAL);
                    }
                    Ok(())
                };
                let result = send_until_killed();
                child.kill().and_then(|()| child.wait())?;
                reader.join().expect("no thread panics").and(result)
            })?;
        }
        Ok(())
    }

    fn send_due_requests(
        &self,
        input: &mut ChildStdin,
        clock: Clock,
        random: &mut SmallRng,
        schedule: &mut Peekable<impl Iterator<Item = u64>>,
    ) -> anyhow::Result<()> {
        let is_due = |due_ns: &u64| *due_ns <= clock.get_unix_ns();
        while self.lock_record().is_open && schedule.next_if(is_due).is_some() {
            let mut record = self.lock_record();
            let request = generate_request(&record.requests, 0, random, clock.get_unix_ns());
            let (class_name, fields) = encode_request(&request);
            record.add_request(request);
            drop(record);
            let line = json!([class_name, fields, random.gen_bool(VOIDED_SHARE)]);
            input
                .write_all(format!("{line}\n").as_bytes())
                .context("cannot write to the Python process; see python.log")?;
        }
        Ok(())
    }

    fn read_messages(&self, output: ChildStdout, clock: Clock) -> anyhow::Result<()> {
        for line in BufReader::new(output).lines() {
            let line = line?;
            let apply = || {
                self.lock_record()
                    .apply_message(serde_json::from_str(&line)?, clock.get_unix_ns())
            };
            apply().with_context(|| format!("the Python client reported {line}"))?;
        }
        Ok(())
    }
}
