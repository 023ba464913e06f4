//! The side of a replica or relay that accepts connections, reads their frames and writes the replies.

use std::io::{self, ErrorKind, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use kestrel_protocol::trace::Trace;
use slab::Slab;

use super::connection::{Connection, EventLoop};
use super::wire::{Header, REPLY_BYTES, Settings, encode_reply};
use crate::bench::Control;

/// Batches between two threads of a server. When the queue is full, the server stops reading.
pub const QUEUE_LENGTH_MAX: usize = 1 << 14;
/// A batch with this many frames closes before its interval has passed.
const BATCH_FRAMES_MAX: usize = 1 << 14;
const LISTENER_TOKEN: usize = usize::MAX - 2;

pub struct Frame {
    pub header: Header,
    pub received_at: Instant,
    /// The connection for the reply, unless the source has left.
    pub reply_stream: Option<Arc<TcpStream>>,
    /// The stages so far.
    pub trace: Trace,
}

pub struct Server {
    listener: TcpListener,
    event_loop: EventLoop,
    connections: Slab<Connection>,
    reply_streams: HashMap<u64, Arc<TcpStream>>,
    last_batch_at: Instant,
}

impl Server {
    /// `listener` must be non-blocking.
    pub fn new(listener: TcpListener) -> io::Result<Self> {
        let event_loop = EventLoop::new()?;
        event_loop.register_socket(&listener, LISTENER_TOKEN)?;
        Ok(Self {
            listener,
            event_loop,
            connections: Slab::new(),
            reply_streams: HashMap::default(),
            last_batch_at: Instant::now(),
        })
    }

    /// Returns one or more frames, no sooner than the interval after the previous ones, or `None` after a stop.
    pub fn receive_batch(
        &mut self,
        control: &Control,
        get_interval_us: impl Fn(&Settings) -> u32,
    ) -> io::Result<Option<Vec<Frame>>> {
        let mut frames = Vec::new();
        let mut deadline = None;
        while !control.should_stop() {
            self.receive_frames(deadline, &mut frames)?;
            let Some(frame) = frames.last() else {
                continue;
            };
            let interval = Duration::from_micros(get_interval_us(&frame.header.settings).into());
            let now = Instant::now();
            if now >= self.last_batch_at + interval || frames.len() >= BATCH_FRAMES_MAX {
                self.last_batch_at = now;
                return Ok(Some(frames));
            }
            deadline = Some(self.last_batch_at + interval);
        }
        Ok(None)
    }

    fn receive_frames(
        &mut self,
        deadline: Option<Instant>,
        frames: &mut Vec<Frame>,
    ) -> io::Result<()> {
        let mut can_accept = false;
        let reply_streams = &mut self.reply_streams;
        self.event_loop.poll(deadline, |token, readiness| {
            can_accept |= token == LISTENER_TOKEN;
            let Some(connection) = self.connections.get_mut(token) else {
                return Ok(());
            };
            let stream = connection.stream.clone();
            let parse_input = |input: &[u8]| parse_frames(input, &stream, reply_streams, frames);
            if connection.read_input(readiness, parse_input).is_err() {
                reply_streams.retain(|_, other| !Arc::ptr_eq(other, &stream));
                self.connections.remove(token);
            }
            Ok(())
        })?;
        if can_accept {
            self.accept_connections()?;
        }
        Ok(())
    }

    fn accept_connections(&mut self) -> io::Result<()> {
        loop {
            let connection = match self.listener.accept() {
                Ok((stream, _)) => Connection::new(stream)?,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => continue,
                Err(error) => return Err(error),
            };
            let token = self.connections.vacant_key();
            self.event_loop.register_socket(&connection.stream, token)?;
            self.connections.insert(connection);
        }
    }
}

/// Answers the greetings in `input`, appends its other complete frames to `frames`, and returns the length of both.
fn parse_frames(
    input: &[u8],
    stream: &Arc<TcpStream>,
    reply_streams: &mut HashMap<u64, Arc<TcpStream>>,
    frames: &mut Vec<Frame>,
) -> io::Result<usize> {
    let received_at = Instant::now();
    let mut offset = 0;
    while let Some(header) = Header::decode_frame(&input[offset..])? {
        offset += header.count_frame_bytes();
        if header.request_count == 0 {
            reply_streams.insert(header.source, stream.clone());
            (&**stream).write_all(&[0; REPLY_BYTES])?;
            continue;
        }
        frames.push(Frame {
            header,
            received_at,
            reply_stream: reply_streams.get(&header.source).cloned(),
            trace: Trace::new(0),
        });
    }
    Ok(offset)
}

/// Replies to `frames` with their traces, in one write per source. All replicas serve the sources in the same order, so
/// that a source's slowest reply is as early as possible.
pub fn write_replies(frames: &mut [Frame], buffer: &mut Vec<u8>) {
    frames.sort_by_key(|frame| frame.header.source);
    for group in frames.chunk_by(|left, right| left.header.source == right.header.source) {
        let Some(mut stream) = group[0].reply_stream.as_deref() else {
            continue;
        };
        buffer.clear();
        for frame in group {
            encode_reply(&frame.trace, buffer);
        }
        if stream.write_all(buffer).is_err() {
            // The source has left or is blocked. An error here means that the connection is already closed.
            stream.shutdown(Shutdown::Both).ok();
        }
    }
}
