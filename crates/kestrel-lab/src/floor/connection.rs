//! A TCP connection whose writes block and whose reads do not. A full socket so delays its writer, and needs no queue.

use std::io::{self, ErrorKind};
use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use kestrel_config::Address;
use kestrel_transport::Poller;
use mio::event::Event;
use mio::unix::SourceFd;
use mio::{Events, Interest, Token};
use rustix::io::Errno;
use rustix::net::RecvFlags;

use crate::bench::Control;

/// A connection whose reader stays blocked this long counts as broken.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// Longest wait for events. It bounds the reaction to a stop.
const WAIT_MAX: Duration = Duration::from_millis(50);
const READ_BYTES_MAX: usize = 256 << 10;
const EVENT_COUNT_MAX: usize = 1024;
const TIMER_TOKEN: Token = Token(usize::MAX - 1);

/// The poller and the buffers of one thread.
pub struct EventLoop {
    poller: Poller,
    events: Events,
    read_buffer: Vec<u8>,
}

impl EventLoop {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            poller: Poller::new(TIMER_TOKEN)?,
            events: Events::with_capacity(EVENT_COUNT_MAX),
            read_buffer: vec![0; READ_BYTES_MAX],
        })
    }

    pub fn register_socket(&self, socket: &impl AsRawFd, token: usize) -> io::Result<()> {
        let source = &mut SourceFd(&socket.as_raw_fd());
        let registry = self.poller.get_registry();
        registry.register(source, Token(token), Interest::READABLE)
    }

    /// Waits for input or until `deadline`, and passes the token of each ready socket to `handle_input`.
    pub fn poll(
        &mut self,
        deadline: Option<Instant>,
        mut handle_input: impl FnMut(usize, Readiness<'_>) -> io::Result<()>,
    ) -> io::Result<()> {
        let latest = Instant::now() + WAIT_MAX;
        let deadline = deadline.map_or(latest, |deadline| deadline.min(latest));
        self.poller.wait(&mut self.events, deadline)?;
        for event in self
            .events
            .iter()
            .filter(|event| event.token() != TIMER_TOKEN)
        {
            let read_buffer = &mut self.read_buffer;
            handle_input(event.token().0, Readiness { event, read_buffer })?;
        }
        Ok(())
    }
}

pub struct Readiness<'a> {
    event: &'a Event,
    read_buffer: &'a mut [u8],
}

pub struct Connection {
    pub stream: Arc<TcpStream>,
    /// The received bytes that have not been consumed.
    input: Vec<u8>,
}

impl Connection {
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        stream.set_write_timeout(Some(WRITE_TIMEOUT))?;
        Ok(Self {
            stream: Arc::new(stream),
            input: Vec::new(),
        })
    }

    /// Retries until `deadline`, so that the processes of a run may start in any order.
    pub fn open(address: &Address, deadline: Instant, control: &Control) -> anyhow::Result<Self> {
        let connect = || {
            Self::new(TcpStream::connect_timeout(
                &address.resolve()?,
                CONNECT_TIMEOUT,
            )?)
        };
        loop {
            match connect() {
                Err(_) if Instant::now() < deadline && !control.should_stop() => {
                    thread::sleep(RETRY_INTERVAL)
                }
                result => return result.with_context(|| format!("cannot connect to {address}")),
            }
        }
    }

    /// Reads what has arrived. `consume` gets the unconsumed input after each read, and returns how much of it it used.
    pub fn read_input(
        &mut self,
        readiness: Readiness<'_>,
        mut consume: impl FnMut(&[u8]) -> io::Result<usize>,
    ) -> io::Result<()> {
        let Readiness { event, read_buffer } = readiness;
        loop {
            let length =
                match rustix::net::recv(&self.stream, &mut *read_buffer, RecvFlags::DONTWAIT) {
                    Ok((0, _)) => return Err(ErrorKind::UnexpectedEof.into()),
                    Ok((length, _)) => length,
                    Err(Errno::AGAIN) => return Ok(()),
                    Err(error) => return Err(error.into()),
                };
            self.input.extend_from_slice(&read_buffer[..length]);
            let consumed_length = consume(&self.input)?;
            self.input.drain(..consumed_length);

            // A short read has drained the socket, but no further event announces an end that is already pending.
            if length < read_buffer.len() && !event.is_read_closed() {
                return Ok(());
            }
        }
    }
}
