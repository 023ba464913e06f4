//! The side of a client or relay that sends frames and counts their replies.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use kestrel_config::Address;
use kestrel_protocol::trace::Trace;

use super::arguments::Replies;
use super::connection::{Connection, EventLoop, Readiness};
use super::wire::{Header, REPLY_BYTES, Settings, decode_reply};
use crate::bench::Control;

/// Longest wait for the answer to a greeting. The primary gives it only when all backups listen.
const GREETING_TIMEOUT: Duration = Duration::from_secs(30);

/// Writes to the primary or the relay.
pub struct FrameWriter {
    source: u64,
    stream: Arc<TcpStream>,
}

impl FrameWriter {
    pub fn write_frame(
        &self,
        request_count: u32,
        settings: Settings,
        buffer: &mut Vec<u8>,
    ) -> io::Result<()> {
        let header = Header {
            source: self.source,
            request_count,
            batch_wait_us: 0,
            settings,
        };
        buffer.clear();
        header.encode_frame(buffer);
        (&*self.stream).write_all(buffer)
    }
}

/// Reads from all replicas, or from the relay.
pub struct ReplyReader {
    connections: Vec<Connection>,
    /// By connection.
    reply_counts: Vec<u64>,
    completed_count: u64,
}

/// Connects a new source to `addresses`. Its frames go to the first.
pub fn connect_source(
    addresses: &[Address],
    deadline: Instant,
    control: &Control,
) -> anyhow::Result<(FrameWriter, ReplyReader)> {
    let source = kestrel_protocol::crypto::generate_random();
    let mut greeting = Vec::new();
    Header {
        source,
        ..Header::default()
    }
    .encode_frame(&mut greeting);

    let mut connections = Vec::new();
    for address in addresses {
        let connection = Connection::open(address, deadline, control)?;
        let mut stream = &*connection.stream;
        stream
            .set_read_timeout(Some(GREETING_TIMEOUT))
            .and_then(|()| stream.write_all(&greeting))
            .and_then(|()| stream.read_exact(&mut [0; REPLY_BYTES]))
            .with_context(|| format!("{address} does not answer as a floor replica or relay"))?;
        connections.push(connection);
    }

    let stream = connections[0].stream.clone();
    let reader = ReplyReader {
        reply_counts: vec![0; connections.len()],
        connections,
        completed_count: 0,
    };
    Ok((FrameWriter { source, stream }, reader))
}

impl ReplyReader {
    /// Connection `index` gets the token `first_token + index`.
    pub fn register_connections(
        &self,
        event_loop: &EventLoop,
        first_token: usize,
    ) -> io::Result<()> {
        let mut connections = (first_token..).zip(&self.connections);
        connections.try_for_each(|(token, connection)| {
            event_loop.register_socket(&connection.stream, token)
        })
    }

    /// Reads connection `index`. For each frame that now has `replies`, in the order of the frames, it calls
    /// `complete_frame` with the stages of the last of them.
    pub fn read_replies(
        &mut self,
        index: usize,
        readiness: Readiness<'_>,
        replies: Replies,
        mut complete_frame: impl FnMut(Trace) -> io::Result<()>,
    ) -> io::Result<()> {
        let required_count = replies.count_replies(self.connections.len());
        let reply_counts = &mut self.reply_counts;
        self.connections[index].read_input(readiness, |input| {
            let (received, remainder) = input.as_chunks();
            for reply in received {
                reply_counts[index] += 1;
                let counts = reply_counts.iter();
                if counts
                    .filter(|count| **count > self.completed_count)
                    .count()
                    >= required_count
                {
                    self.completed_count += 1;
                    complete_frame(decode_reply(reply))?;
                }
            }
            Ok(input.len() - remainder.len())
        })
    }
}
