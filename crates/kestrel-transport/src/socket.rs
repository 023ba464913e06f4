//! A non-blocking TCP stream that carries records: a big-endian `u16` length, then one Noise message.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{IpAddr, Shutdown};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use mio::event::Event;
use mio::net::TcpStream;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use socket2::{SockRef, TcpKeepalive};

use crate::buffer::Buffer;
use crate::error::LinkError;
use crate::limiter::{ConnectionLimiter, ConnectionOwner, ConnectionSlot};

const INTERESTS: Interest = Interest::READABLE.add(Interest::WRITABLE);
pub(crate) const RECORD_HEADER_BYTES: usize = 2;
/// Reads start small, so that idle connections cost little memory, and double while they fill the buffer.
const READ_BYTES_MIN: usize = 2 << 10;
const READ_BYTES_MAX: usize = 256 << 10;
/// Idle time before the kernel probes the remote host.
const KEEPALIVE_TIME: Duration = Duration::from_secs(2);
/// The kernel closes a connection whose data or probes stay unacknowledged this long. This ends half-open
/// connections, and bounds the retransmission backoff after a partition heals.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(4);

pub(crate) struct Socket {
    /// Eviction shuts it down from another thread, through a weak reference.
    stream: Arc<TcpStream>,
    /// `None` for a dialed connection.
    slot: Option<ConnectionSlot>,
    pub input: Buffer,
    pub output: Buffer,
    read_bytes: usize,
    is_readable: bool,
    is_writable: bool,
    /// The end of the stream or an error is pending, and no further event will announce it.
    is_closing: bool,
}

impl Socket {
    /// Wraps `stream`. If it is still connecting, nothing is read or written before its first event.
    pub fn new(stream: TcpStream, is_connected: bool) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        let socket = SockRef::from(&stream);
        socket.set_tcp_keepalive(
            &TcpKeepalive::new()
                .with_time(KEEPALIVE_TIME)
                .with_interval(KEEPALIVE_TIME / 2),
        )?;
        socket.set_tcp_user_timeout(Some(ACKNOWLEDGEMENT_TIMEOUT))?;
        Ok(Self {
            stream: Arc::new(stream),
            slot: None,
            input: Buffer::default(),
            output: Buffer::default(),
            read_bytes: READ_BYTES_MIN,
            is_readable: is_connected,
            is_writable: is_connected,
            is_closing: false,
        })
    }

    pub fn acquire_slot(&mut self, limiter: &ConnectionLimiter, host: IpAddr) {
        let stream = Arc::downgrade(&self.stream);
        // An error means that the remote end has already closed the connection.
        let close = move || {
            _ = stream
                .upgrade()
                .map(|stream| stream.shutdown(Shutdown::Both))
        };
        self.slot = Some(limiter.add_connection(host, close));
    }

    pub fn mark_authenticated(&self, owner: ConnectionOwner) {
        if let Some(slot) = &self.slot {
            slot.mark_authenticated(owner);
        }
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut SourceFd(&self.stream.as_raw_fd()), token, INTERESTS)
    }

    pub fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        registry.deregister(&mut SourceFd(&self.stream.as_raw_fd()))
    }

    /// Stands in for an event that may be another socket's. A read or write that would block corrects it.
    pub fn assume_readiness(&mut self) {
        self.is_readable = true;
        self.is_writable = true;
        self.is_closing = true;
    }

    /// Ends the effect of [`Self::assume_readiness`], and makes the kernel report the actual readiness.
    pub fn repeat_event(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        self.is_closing = false;
        registry.reregister(&mut SourceFd(&self.stream.as_raw_fd()), token, INTERESTS)
    }

    pub fn handle_event(&mut self, event: &Event) {
        self.is_closing |= event.is_read_closed() || event.is_error();
        self.is_readable |= event.is_readable() || self.is_closing;
        self.is_writable |= event.is_writable();
    }

    pub fn is_local(&self) -> bool {
        let addresses = self
            .stream
            .local_addr()
            .ok()
            .zip(self.stream.peer_addr().ok());
        addresses.is_some_and(|(local, remote)| remote.ip() == local.ip())
    }

    pub fn is_readable(&self) -> bool {
        self.is_readable
    }

    pub fn is_writable(&self) -> bool {
        self.is_writable
    }

    /// Reads once into `input`, and returns whether there was data.
    pub fn read(&mut self) -> Result<bool, LinkError> {
        while self.is_readable {
            let spare_capacity = self.input.reserve(self.read_bytes);
            match (&*self.stream).read(spare_capacity) {
                Ok(0) => return Err(LinkError::Closed),
                Ok(length) => {
                    if length == spare_capacity.len() {
                        self.read_bytes = (2 * self.read_bytes).min(READ_BYTES_MAX);
                    } else {
                        // A short read has drained the socket (epoll(7)), which saves a call that would block.
                        self.is_readable = self.is_closing;
                    }
                    self.input.commit(length);
                    return Ok(true);
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_readable = false,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(false)
    }

    /// Reads until `input` holds `length` bytes, and returns whether it does.
    pub fn fill_input(&mut self, length: usize) -> Result<bool, LinkError> {
        while self.input.len() < length {
            if !self.read()? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Removes and returns the next record, reading as needed.
    pub fn receive_record(&mut self) -> Result<Option<&[u8]>, LinkError> {
        loop {
            if let Some((header, body)) = self.input.get_data().split_first_chunk() {
                let length = usize::from(u16::from_be_bytes(*header));
                if body.len() >= length {
                    return Ok(Some(
                        &self.input.consume(RECORD_HEADER_BYTES + length)[RECORD_HEADER_BYTES..],
                    ));
                }
            }
            if !self.read()? {
                return Ok(None);
            }
        }
    }

    /// Appends the record that `write_message` produces. It has at most `length_max` bytes.
    pub fn queue_record(
        &mut self,
        length_max: usize,
        write_message: impl FnOnce(&mut [u8]) -> Result<usize, snow::Error>,
    ) -> Result<(), LinkError> {
        let (header, body) = self
            .output
            .reserve(RECORD_HEADER_BYTES + length_max)
            .split_at_mut(RECORD_HEADER_BYTES);
        let length = write_message(body)?;
        header.copy_from_slice(
            &u16::try_from(length)
                .expect("a Noise message fits 16 bits")
                .to_be_bytes(),
        );
        self.output.commit(RECORD_HEADER_BYTES + length);
        Ok(())
    }

    /// Writes `output` until it is empty or the socket is full.
    pub fn write(&mut self) -> Result<(), LinkError> {
        while self.is_writable && !self.output.is_empty() {
            match (&*self.stream).write(self.output.get_data()) {
                Ok(0) => return Err(LinkError::Closed),
                Ok(length) => _ = self.output.consume(length),
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_writable = false,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }
}
