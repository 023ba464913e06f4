//! Loopback ports for temporary clusters.
//!
//! A TCP port is free until its replica starts, and again while the replica is stopped. So that no other cluster takes
//! it then, this process binds the UDP port that begins its block, and every process skips the blocks that are bound.

use std::collections::VecDeque;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::sync::Mutex;

use rand::Rng;
use socket2::{Domain, Socket, Type};

/// Below Linux's ephemeral ports, so that no outgoing connection takes the port of a stopped replica.
const PORT_RANGE: Range<u16> = 10_000..20_000;
const BLOCK_PORT_COUNT: u16 = 8;
/// Blocks that one process holds. One more releases the oldest.
const RESERVED_BLOCKS_MAX: usize = 128;
const ATTEMPTS_MAX: usize = 200;

static RESERVED_BLOCKS: Mutex<VecDeque<UdpSocket>> = Mutex::new(VecDeque::new());

/// Returns the first of `port_count` consecutive loopback ports that are free now, and that no other call in any
/// running process has recently returned.
pub fn find_free_ports(port_count: u16) -> io::Result<u16> {
    let block_range = PORT_RANGE.start / BLOCK_PORT_COUNT..PORT_RANGE.end / BLOCK_PORT_COUNT;
    let mut base_ports = (0..ATTEMPTS_MAX)
        .map(|_| rand::rngs::OsRng.gen_range(block_range.clone()) * BLOCK_PORT_COUNT);
    base_ports
        .find(|&base_port| reserve_ports(base_port..base_port.saturating_add(port_count)).is_ok())
        .ok_or_else(|| {
            io::Error::other(format!(
                "found no {port_count} consecutive free ports in {PORT_RANGE:?}"
            ))
        })
}

fn reserve_ports(mut ports: Range<u16>) -> io::Result<()> {
    let first_ports = ports.clone().step_by(BLOCK_PORT_COUNT.into());
    let blocks = first_ports
        .map(|port| UdpSocket::bind((Ipv4Addr::LOCALHOST, port)))
        .collect::<io::Result<Vec<_>>>()?;
    ports.try_for_each(probe_port)?;
    let mut reserved_blocks = RESERVED_BLOCKS
        .lock()
        .expect("no thread panics while it holds the lock");
    reserved_blocks.extend(blocks);
    let excess_count = reserved_blocks.len().saturating_sub(RESERVED_BLOCKS_MAX);
    reserved_blocks.drain(..excess_count);
    Ok(())
}

/// Fails if `port` has a listener. It does not listen itself: a child that another thread forks meanwhile holds a copy
/// of the socket until its `exec`, and would keep a replica from binding the port.
fn probe_port(port: u16) -> io::Result<()> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, port)).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ports_are_not_returned_twice_although_nothing_listens_on_them() {
        let mut base_ports: Vec<_> = (0..RESERVED_BLOCKS_MAX / 2)
            .map(|_| find_free_ports(14).unwrap())
            .collect();
        base_ports.sort_unstable();
        let _listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, base_ports[0])).unwrap();
        assert!(probe_port(base_ports[0]).is_err());
        assert!(
            base_ports.is_sorted_by(|first, second| first + 14 <= *second),
            "{base_ports:?}"
        );
    }
}
