//! Open-loop load for one session, through a FIX gateway or with the client library. It times each request from its
//! scheduled send to its first answer, and fails unless every request is accepted.

mod direct;
mod fix;
mod schedule;

use clap::Parser;
use kestrel_replica::CpuLayout;

use crate::schedule::Schedule;

/// The first second opens connections and the stream, and is not reported.
const WARMUP_SECONDS: u64 = 1;
/// The threads keep off the CPUs of this many replicas on the host.
const REPLICA_COUNT: usize = 7;

#[derive(Parser)]
struct Arguments {
    /// Requests per second
    #[arg(long, default_value_t = 50_000)]
    rate: u64,
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// Send only orders that rest
    #[arg(long)]
    resting: bool,
    #[command(subcommand)]
    route: Route,
}

#[derive(clap::Subcommand)]
enum Route {
    Gateway(fix::GatewayArguments),
    Direct(direct::DirectArguments),
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let schedule = Schedule::new(
        arguments.rate,
        arguments.seconds + WARMUP_SECONDS,
        arguments.resting,
    );
    let mut layout = CpuLayout::detect(REPLICA_COUNT, None)?;
    layout.place_client().apply();
    let mut latencies = match arguments.route {
        Route::Gateway(arguments) => fix::run_load(arguments, &schedule, layout.place_client())?,
        Route::Direct(arguments) => direct::run_load(arguments, &schedule)?,
    };

    let timed = &mut latencies[(arguments.rate * WARMUP_SECONDS) as usize..];
    timed.sort_unstable();
    let [p50, p99, p999, maximum] = [500, 990, 999, 1000]
        .map(|permille| timed[(timed.len() - 1) * permille / 1000].as_micros());
    println!(
        "p50 {p50} us, p99 {p99} us, p99.9 {p999} us, max {maximum} us, {} requests",
        timed.len()
    );
    Ok(())
}
