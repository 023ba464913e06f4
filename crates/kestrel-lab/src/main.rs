//! The `kestrel-lab` command line.

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use kestrel_lab::{bench, chaos, engine_bench, floor, model, simulator, targets, verify};

/// Load, checkers and faults for a Kestrel cluster.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Offers open-loop load to a running cluster, and reports latency from the scheduled send.
    Bench(Box<bench::BenchArguments>),
    /// Times one engine with the real book, without network, authentication or log.
    BenchEngine(engine_bench::EngineBenchArguments),
    /// Measures the peak memory of a replica's state with every quota of every firm full.
    BenchMemory(engine_bench::memory::MemoryBenchArguments),
    /// Measures the latency of the bare I/O that a request cannot avoid.
    Floor(Box<floor::Arguments>),
    /// Merges the reports of several bench or floor processes.
    Merge(bench::MergeArguments),
    /// Checks histories against the replicas' final order and a reference book.
    Verify(verify::VerifyArguments),
    /// Searches every state of the view change at n = 4, with one replica that signs anything.
    Model(model::Arguments),
    /// Injects seeded faults into real replica processes under load, and verifies the history.
    Chaos(chaos::Arguments),
    /// Records FIX sessions through a gateway on any machine, and checks the record.
    #[command(subcommand)]
    Fix(chaos::fix::command::Command),
    /// Runs the performance targets on local clusters, and prints a table of medians and worst runs.
    Targets(targets::Arguments),
    /// Runs one replica for `chaos` and `targets`, until its standard input ends.
    Replica(chaos::filter::Arguments),
    /// Runs a relay for `chaos`, until its standard input ends.
    Relay(chaos::service::Arguments),
    /// Runs a FIX gateway for `chaos`, until its standard input ends.
    Gateway(chaos::service::Arguments),
    /// Runs the deterministic simulator: a whole cluster with faults and liars, from a seed.
    Simulate(simulator::command::Arguments),
}

fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.command {
        Command::Bench(arguments) => bench::run(&arguments),
        Command::BenchMemory(arguments) => engine_bench::memory::run_command(arguments),
        Command::BenchEngine(arguments) => engine_bench::run_command(arguments),
        Command::Floor(arguments) => floor::run(&arguments),
        Command::Merge(arguments) => bench::run_merge(&arguments),
        Command::Verify(arguments) => verify::run(&arguments),
        Command::Model(arguments) => model::run(arguments),
        Command::Targets(arguments) => targets::run(&arguments),
        Command::Chaos(arguments) => chaos::run(&arguments),
        Command::Fix(command) => chaos::fix::command::run(&command),
        Command::Replica(arguments) => chaos::filter::run(&arguments),
        Command::Relay(arguments) => chaos::service::run_relay(&arguments),
        Command::Gateway(arguments) => chaos::service::run_gateway(&arguments),
        Command::Simulate(arguments) => simulator::command::run(arguments),
    }
}

fn main() -> ExitCode {
    match run_command(Arguments::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
