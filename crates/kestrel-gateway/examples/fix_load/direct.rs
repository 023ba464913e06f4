//! Sends the load with the client library, without tags or a subscription, and times each request to its result.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use kestrel_book::OperationResult;
use kestrel_client::{
    Acknowledgement, ClientId, Command, Driver, Endpoints, Event, RequestOptions, SessionId, Tuning,
};
use kestrel_config::ClusterDirectory;
use kestrel_protocol::codec;
use kestrel_protocol::request::Outcome;

use crate::schedule::{Schedule, TIMEOUT};

const SESSION: SessionId = SessionId(1);

#[derive(clap::Args)]
pub struct DirectArguments {
    /// The cluster's directory
    #[arg(long)]
    dir: PathBuf,
    #[arg(long)]
    client: u32,
}

fn is_accepted(outcome: Outcome<'_>) -> bool {
    matches!(outcome, Outcome::Executed { result, .. }
        if codec::decode::<OperationResult>(result).is_ok_and(|result| result.is_accepted()))
}

/// Returns the latency of each request.
pub fn run_load(arguments: DirectArguments, schedule: &Schedule) -> anyhow::Result<Vec<Duration>> {
    let directory = ClusterDirectory::new(arguments.dir);
    let config = directory.load_config()?;
    let client = ClientId(arguments.client);
    let key = Arc::new(directory.load_client_key(&config, client)?);
    let mut driver = Driver::new(Endpoints::from_config(&config))?;
    let client_index = driver.add_client(client, key, Tuning::default());
    driver
        .get_client(client_index)
        .open_session(SESSION, Acknowledgement::OnDelivery);

    let mut latencies = Vec::new();
    let mut next_index = 0;
    let mut is_open = false;
    while (latencies.len() as u64) < schedule.count_requests() {
        let now = Instant::now();
        let mut timeout = TIMEOUT;
        while is_open && next_index < schedule.count_requests() {
            timeout = schedule
                .get_send_time(next_index)
                .saturating_duration_since(now);
            if !timeout.is_zero() {
                break;
            }
            let command = Command {
                operation: &codec::encode(&schedule.create_operation(next_index)),
                token: next_index,
                options: RequestOptions::default(),
            };
            driver.get_client(client_index).submit(SESSION, command)?;
            next_index += 1;
        }

        let mut has_failed = now > schedule.get_send_time(latencies.len() as u64) + TIMEOUT;
        driver.poll(timeout, |_, event| match event {
            Event::Opened { .. } => is_open = true,
            Event::Completed(completion) => {
                has_failed |= !is_accepted(completion.outcome);
                latencies.push(schedule.get_send_time(completion.token).elapsed());
            }
            Event::SessionFailed { .. } => has_failed = true,
            _ => {}
        })?;
        ensure!(
            !has_failed,
            "a request near index {} was not accepted",
            latencies.len()
        );
    }
    driver.close(TIMEOUT);
    Ok(latencies)
}
