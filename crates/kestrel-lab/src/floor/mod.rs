//! `kestrel-lab floor`: the latency of the I/O that a request cannot avoid, in the product's topologies.

mod arguments;
mod client;
mod connection;
mod relay;
mod replica;
mod server;
mod threads;
mod upstream;
mod wire;

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use anyhow::Context;
use kestrel_config::Address;
use kestrel_transport::{bind_socket, raise_descriptor_limit};

pub use self::arguments::Arguments;
use self::arguments::{ClientArguments, RelayArguments, ReplicaArguments, Role};
use self::client::{Route, run_clients};
use self::replica::Log;
use self::threads::ThreadGroup;
use crate::bench::{Control, RunOutcome, join_thread, run_and_publish};

const LOCAL_REPLICA_COUNT: usize = 7;
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Runs the command.
pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    raise_descriptor_limit()?;
    match &arguments.role {
        None => run_and_publish(&arguments.load.run, |control| {
            measure_locally(arguments, control)
        }),
        Some(Role::Client(arguments)) => run_and_publish(&arguments.load.run, |control| {
            measure_remotely(arguments, control)
        }),
        Some(Role::Replica(arguments)) => serve_as_replica(arguments),
        Some(Role::Relay(arguments)) => serve_as_relay(arguments),
    }
}

fn create_listener(address: SocketAddr) -> anyhow::Result<TcpListener> {
    bind_socket(address).with_context(|| format!("cannot listen on {address}"))
}

fn create_loopback_listeners(count: usize) -> anyhow::Result<(Vec<TcpListener>, Vec<Address>)> {
    let create_pair = |_| {
        let listener = create_listener((Ipv4Addr::LOCALHOST, 0).into())?;
        let address = Address::new("127.0.0.1", listener.local_addr()?.port());
        Ok((listener, address.map_err(anyhow::Error::msg)?))
    };
    (0..count).map(create_pair).collect()
}

fn get_backup_addresses(replica_addresses: &[Address], id: usize) -> &[Address] {
    if id == 0 {
        &replica_addresses[1..]
    } else {
        &[]
    }
}

/// Makes one run with the replicas, the relays and the clients in this process.
pub(crate) fn measure_locally(
    arguments: &Arguments,
    control: &Control,
) -> anyhow::Result<RunOutcome> {
    let logs = (0..LOCAL_REPLICA_COUNT).map(|_| Log::create(&arguments.log));
    let logs = logs.collect::<anyhow::Result<Vec<_>>>()?;
    let (replica_listeners, replicas) = create_loopback_listeners(LOCAL_REPLICA_COUNT)?;
    let (relay_listeners, relays) = create_loopback_listeners(arguments.relay_count as usize)?;
    let route = if relays.is_empty() {
        Route::Direct(&replicas)
    } else {
        Route::Relayed(&relays)
    };

    // The servers outlive the clients, so they have their own control.
    let server_control = Control::default();
    let mut clients = ThreadGroup::new(control, arguments.load.run.timeout);
    if arguments.pin_threads {
        clients.enable_pinning()?;
    }
    let servers = &clients.share_cpus(&server_control);
    thread::scope(|scope| {
        let mut threads = Vec::new();
        for (id, (listener, log)) in replica_listeners.into_iter().zip(logs).enumerate() {
            let backups = get_backup_addresses(&replicas, id);
            let serve = move || replica::run_replica(listener, log, backups, servers);
            threads.push(servers.spawn_thread(scope, "floor-replica", serve));
        }
        for listener in relay_listeners {
            let serve = || relay::run_relay(listener, &replicas, servers);
            threads.push(servers.spawn_thread(scope, "floor-relay", serve));
        }

        let outcome = run_clients(&arguments.load, route, &clients);
        let has_server_failed = server_control.should_stop();
        server_control.is_stopped.store(true, Relaxed);
        let results: Vec<_> = threads.into_iter().map(join_thread).collect();
        // A server's error during the shutdown only shows that another has ended first.
        if has_server_failed {
            results.into_iter().collect::<anyhow::Result<()>>()?;
        }
        outcome
    })
}

fn measure_remotely(arguments: &ClientArguments, control: &Control) -> anyhow::Result<RunOutcome> {
    let route = if arguments.relays.is_empty() {
        Route::Direct(&arguments.replica_addresses)
    } else {
        Route::Relayed(&arguments.relays)
    };
    let group = ThreadGroup::new(control, arguments.load.run.timeout);
    run_clients(&arguments.load, route, &group)
}

fn serve_as_replica(arguments: &ReplicaArguments) -> anyhow::Result<()> {
    let ReplicaArguments { id, server, log } = arguments;
    let addresses = &server.replica_addresses;
    let address = addresses.get(*id).with_context(|| {
        format!(
            "--id is {id}, and --replica-addresses has {} addresses",
            addresses.len()
        )
    })?;
    let log = Log::create(log)?;
    let listener = create_listener(address.get_listen_address())?;
    serve_for_seconds(server.seconds, |group| {
        replica::run_replica(listener, log, get_backup_addresses(addresses, *id), group)
    })
}

fn serve_as_relay(arguments: &RelayArguments) -> anyhow::Result<()> {
    let listener = create_listener(arguments.listen_address)?;
    serve_for_seconds(arguments.server.seconds, |group| {
        relay::run_relay(listener, &arguments.server.replica_addresses, group)
    })
}

/// Runs `serve`, and stops it after `seconds` or on SIGINT or SIGTERM.
fn serve_for_seconds(
    seconds: f64,
    serve: impl FnOnce(&ThreadGroup) -> anyhow::Result<()> + Send,
) -> anyhow::Result<()> {
    let control = Control::register_signals()?;
    let group = ThreadGroup::new(&control, seconds);
    thread::scope(|scope| {
        let thread = group.spawn_thread(scope, "floor-server", || serve(&group));
        while !thread.is_finished() && control.clock.get_elapsed().as_secs_f64() < seconds {
            thread::sleep(STOP_POLL_INTERVAL);
        }
        control.is_stopped.store(true, Relaxed);
        join_thread(thread)
    })
}
