//! Carries a link's byte stream in UDP datagrams, with its TCP connection as the fallback.
//!
//! Every packet has the stream offset of its payload, and acknowledges the opposite stream. The receiver reports a gap
//! at once, and the sender probes if its last segment stays unacknowledged. Bytes beyond the window, and segments that
//! retransmission does not deliver, go over TCP, which therefore provides flow control and detects a dead host.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use rand::Rng;
use socket2::SockRef;

use crate::buffer::Buffer;
use crate::error::LinkError;
use crate::handshake::Target;
use crate::timer::Timer;

/// The kind, the offset and the acknowledged offset.
const HEADER_BYTES: usize = 17;
const IP_AND_UDP_HEADER_BYTES_MAX: usize = 48;
const PAYLOAD_BYTES_MAX: usize = 65_000;
const RECEIVE_BUFFER_BYTES: usize = 2 << 20;
/// What a segment is charged beyond its payload, for the kernel's bookkeeping.
const SEGMENT_OVERHEAD_BYTES: usize = 256;
/// A receiver that sends nothing acknowledges this often.
const ACKNOWLEDGEMENT_INTERVAL: Duration = Duration::from_millis(60);
/// If a segment stays unacknowledged this long, the link uses TCP for as long again.
const FALLBACK_TIMEOUT: Duration = Duration::from_millis(300);

const KIND_DATA: u8 = 0;
/// Data that is acknowledged at once.
const KIND_PROBE: u8 = 1;
const KIND_RETRANSMISSION: u8 = 2;
const KIND_ACKNOWLEDGEMENT: u8 = 3;
/// The offset is the start of the missing range, and the payload its end.
const KIND_GAP: u8 = 4;
/// Data over TCP.
const KIND_FALLBACK: u8 = 5;
/// The offset is the receiver's window, and the payload its UDP port.
const KIND_PORT: u8 = 6;

struct Options {
    /// Any of `relay`, `replica` and `peer`: what the dialer connects to.
    link_kinds: String,
    first_port: Option<u16>,
    loss_percent: f64,
    mtu: Option<usize>,
    probe_timeout_min: Duration,
    probe_timeout_max: Duration,
}

fn read_variable<T: std::str::FromStr>(name: &str) -> Option<T> {
    std::env::var(name).ok()?.parse().ok()
}

static OPTIONS: LazyLock<Options> = LazyLock::new(|| {
    if let Some(seconds) = read_variable("KESTREL_UDP_STATISTICS") {
        std::thread::spawn(move || {
            loop {
                std::thread::sleep(Duration::from_secs(seconds));
                eprintln!("udp sent [data, probe, retransmission, ack, gap, tcp] {SENT_COUNTS:?}");
            }
        });
    }
    let read_duration =
        |name, default| Duration::from_micros(read_variable(name).unwrap_or(default));
    Options {
        link_kinds: read_variable("KESTREL_UDP").unwrap_or_default(),
        first_port: read_variable("KESTREL_UDP_FIRST_PORT"),
        loss_percent: read_variable("KESTREL_UDP_LOSS_PERCENT").unwrap_or(0.0),
        mtu: read_variable("KESTREL_UDP_MTU"),
        probe_timeout_min: read_duration("KESTREL_UDP_PROBE_MIN_US", 8_000),
        probe_timeout_max: read_duration("KESTREL_UDP_PROBE_MAX_US", 30_000),
    }
});

static SENT_COUNTS: [AtomicU64; 6] = [const { AtomicU64::new(0) }; 6];

thread_local! {
    static DATAGRAM_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; 1 << 16]);
}

pub(crate) fn is_enabled_for(target: &Target) -> bool {
    OPTIONS.link_kinds.contains(match target {
        Target::Peer { .. } => "peer",
        Target::Replica { .. } => "replica",
        Target::Relay { .. } | Target::DevelopmentRelay => "relay",
        Target::Backfill { .. } => return false,
    })
}

/// A packet that was sent as a datagram and is not acknowledged.
struct Segment {
    offset: u64,
    payload: Vec<u8>,
    send_time: Instant,
}

impl Segment {
    fn get_end(&self) -> u64 {
        self.offset + self.payload.len() as u64
    }
}

pub(crate) struct DatagramChannel {
    socket: UdpSocket,
    remote_address: SocketAddr,
    timer: Option<Timer>,
    pub is_readable: bool,
    /// The received stream, in order.
    pub input: Buffer,
    /// The stream's bytes that have not been sent.
    pub output: Buffer,
    packet: Vec<u8>,
    payload_bytes_max: usize,

    send_offset: u64,
    /// Zero until the remote end has announced its port.
    send_window_bytes: usize,
    unacknowledged: VecDeque<Segment>,
    acknowledgement_delay: Duration,
    acknowledgement_deviation: Duration,
    probe_deadline: Option<Instant>,
    probe_count: u32,
    fallback_end_time: Instant,

    receive_offset: u64,
    highest_received_offset: u64,
    receive_window_bytes: usize,
    reordered: BTreeMap<u64, Vec<u8>>,
    reordered_bytes: usize,
    gap_report_time: Instant,
    /// When the first segment since the last sent packet arrived, and the charged bytes of all of them.
    pending_acknowledgement: Option<(Instant, usize)>,
}

impl DatagramChannel {
    /// Binds a UDP port, and announces it in `tcp_output`.
    pub fn bind(
        mut local_address: SocketAddr,
        remote_address: SocketAddr,
        tcp_output: &mut Buffer,
    ) -> io::Result<Self> {
        let mut attempt_count = 0;
        let socket = loop {
            let select_port =
                |first: u16| first.saturating_add(rand::thread_rng().gen_range(0..6000));
            local_address.set_port(OPTIONS.first_port.map_or(0, select_port));
            match UdpSocket::bind(local_address) {
                Err(_) if attempt_count < 100 => attempt_count += 1,
                result => break result?,
            }
        };
        SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        SockRef::from(&socket).set_send_buffer_size(RECEIVE_BUFFER_BYTES)?;
        let (port, now) = (socket.local_addr()?.port(), Instant::now());

        let mut channel = Self {
            receive_window_bytes: SockRef::from(&socket).recv_buffer_size()? / 4,
            socket,
            remote_address,
            timer: None,
            is_readable: true,
            input: Buffer::default(),
            output: Buffer::default(),
            packet: Vec::new(),
            payload_bytes_max: PAYLOAD_BYTES_MAX,
            send_offset: 0,
            send_window_bytes: 0,
            unacknowledged: VecDeque::new(),
            acknowledgement_delay: OPTIONS.probe_timeout_max,
            acknowledgement_deviation: Duration::ZERO,
            probe_deadline: None,
            probe_count: 0,
            fallback_end_time: now,
            receive_offset: 0,
            highest_received_offset: 0,
            reordered: BTreeMap::new(),
            reordered_bytes: 0,
            gap_report_time: now,
            pending_acknowledgement: None,
        };
        let window_bytes = channel.receive_window_bytes as u64;
        channel.queue_tcp_packet(KIND_PORT, window_bytes, &port.to_le_bytes(), tcp_output);
        Ok(channel)
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        self.timer = Some(Timer::new(registry, token)?);
        self.set_probe_deadline(self.probe_deadline);
        registry.register(&mut self.socket, token, Interest::READABLE)
    }

    pub fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        self.timer = None;
        registry.deregister(&mut self.socket)
    }

    fn encode_packet(&mut self, kind: u8, offset: u64, payload: &[u8]) {
        self.packet.clear();
        self.packet.push(kind);
        self.packet.extend(offset.to_le_bytes());
        self.packet.extend(self.receive_offset.to_le_bytes());
        self.packet.extend_from_slice(payload);
        self.pending_acknowledgement = None;
        if let Some(count) = SENT_COUNTS.get(usize::from(kind)) {
            count.fetch_add(1, Ordering::Relaxed);
        }
    }

    fn queue_tcp_packet(&mut self, kind: u8, offset: u64, payload: &[u8], tcp_output: &mut Buffer) {
        self.encode_packet(kind, offset, payload);
        tcp_output.append(&(self.packet.len() as u16).to_be_bytes());
        tcp_output.append(&self.packet);
    }

    fn send_datagram(&mut self, kind: u8, offset: u64, payload: &[u8]) {
        self.encode_packet(kind, offset, payload);
        if OPTIONS.loss_percent == 0.0 || rand::random::<f64>() * 100.0 >= OPTIONS.loss_percent {
            // A failure is handled like a lost datagram.
            _ = self.socket.send(&self.packet);
        }
    }

    /// Sends `output` as datagrams if the window allows it, and otherwise appends it to `tcp_output`.
    pub fn send_output(&mut self, tcp_output: &mut Buffer) {
        if self.output.is_empty() {
            return;
        }
        let now = Instant::now();
        self.fall_back_if_overdue(now, tcp_output);

        let first_offset = self
            .unacknowledged
            .front()
            .map_or(self.send_offset, |first| first.offset);
        let charged_bytes = (self.send_offset - first_offset) as usize
            + self.unacknowledged.len() * SEGMENT_OVERHEAD_BYTES
            + self.output.len();
        let mut output = std::mem::take(&mut self.output);
        let bytes = output.consume(output.len());
        if charged_bytes > self.send_window_bytes
            || !tcp_output.is_empty()
            || now < self.fallback_end_time
        {
            self.move_segments_to_tcp(tcp_output);
            for payload in bytes.chunks(PAYLOAD_BYTES_MAX) {
                self.queue_tcp_packet(KIND_FALLBACK, self.send_offset, payload, tcp_output);
                self.send_offset += payload.len() as u64;
            }
        } else {
            for payload in bytes.chunks(self.payload_bytes_max) {
                self.send_datagram(KIND_DATA, self.send_offset, payload);
                self.unacknowledged.push_back(Segment {
                    offset: self.send_offset,
                    payload: payload.to_vec(),
                    send_time: now,
                });
                self.send_offset += payload.len() as u64;
            }
            self.set_probe_deadline(Some(now + self.get_probe_timeout()));
        }
        output.release_if_oversized();
        self.output = output;
    }

    /// It precedes any other data over TCP, so the receiver never finds a gap before that.
    pub fn move_segments_to_tcp(&mut self, tcp_output: &mut Buffer) {
        while let Some(segment) = self.unacknowledged.pop_front() {
            self.queue_tcp_packet(KIND_FALLBACK, segment.offset, &segment.payload, tcp_output);
        }
        self.set_probe_deadline(None);
    }

    fn fall_back_if_overdue(&mut self, now: Instant, tcp_output: &mut Buffer) {
        if self
            .unacknowledged
            .front()
            .is_some_and(|first| now > first.send_time + FALLBACK_TIMEOUT)
        {
            self.fallback_end_time = now + FALLBACK_TIMEOUT;
            self.move_segments_to_tcp(tcp_output);
        }
    }

    fn get_probe_timeout(&self) -> Duration {
        (self.acknowledgement_delay + 4 * self.acknowledgement_deviation)
            .min(OPTIONS.probe_timeout_max)
            .max(OPTIONS.probe_timeout_min)
    }

    fn set_probe_deadline(&mut self, deadline: Option<Instant>) {
        match (&self.timer, deadline) {
            (Some(timer), Some(deadline)) => timer.set_deadline(deadline),
            (Some(timer), None) if self.probe_deadline.is_some() => timer.clear_deadline(),
            _ => {}
        }
        self.probe_deadline = deadline;
    }

    fn retransmit_segment(&mut self, index: usize, kind: u8) {
        let payload = std::mem::take(&mut self.unacknowledged[index].payload);
        self.send_datagram(kind, self.unacknowledged[index].offset, &payload);
        self.unacknowledged[index].payload = payload;
    }

    fn send_probe_if_due(&mut self, tcp_output: &mut Buffer) {
        let now = Instant::now();
        if self.probe_deadline.is_none_or(|deadline| now < deadline) {
            return;
        }
        self.fall_back_if_overdue(now, tcp_output);
        if let Some(index) = self.unacknowledged.len().checked_sub(1) {
            self.retransmit_segment(index, KIND_PROBE);
            self.probe_count = (self.probe_count + 1).min(4);
            self.set_probe_deadline(Some(now + self.get_probe_timeout() * self.probe_count));
        }
    }

    /// Handles one datagram, and returns whether there was one.
    pub fn receive_datagram(&mut self, tcp_output: &mut Buffer) -> Result<bool, LinkError> {
        DATAGRAM_BUFFER.with_borrow_mut(|buffer| {
            // Before the remote port is known, the socket is not connected.
            while self.is_readable && self.send_window_bytes > 0 {
                match self.socket.recv(buffer) {
                    Ok(length) => return self.handle_packet(&buffer[..length]).map(|()| true),
                    Err(error) if error.kind() == ErrorKind::WouldBlock => {
                        self.is_readable = false;
                        self.send_probe_if_due(tcp_output);
                    }
                    // The TCP connection reports that the remote end has closed.
                    Err(error) if error.kind() == ErrorKind::ConnectionRefused => {}
                    Err(error) => return Err(error.into()),
                }
            }
            self.is_readable = false;
            Ok(false)
        })
    }

    pub fn handle_packet(&mut self, packet: &[u8]) -> Result<(), LinkError> {
        let (kind, offset, acknowledged_offset, payload) =
            decode_packet(packet).ok_or(LinkError::UnknownProtocol)?;
        let now = Instant::now();
        self.handle_acknowledgement(acknowledged_offset, now);

        match kind {
            KIND_DATA | KIND_PROBE | KIND_RETRANSMISSION | KIND_FALLBACK => {
                self.store_segment(offset, payload);
                self.answer_segment(kind, offset..offset + payload.len() as u64, now);
            }
            KIND_ACKNOWLEDGEMENT => {}
            KIND_GAP => {
                let end =
                    u64::from_le_bytes(*payload.first_chunk().ok_or(LinkError::UnknownProtocol)?);
                let find_index = |offset| {
                    self.unacknowledged
                        .partition_point(|segment| segment.offset < offset)
                };
                for index in find_index(offset)..find_index(end) {
                    self.retransmit_segment(index, KIND_RETRANSMISSION);
                }
            }
            KIND_PORT => {
                let port =
                    u16::from_le_bytes(*payload.first_chunk().ok_or(LinkError::UnknownProtocol)?);
                self.connect_socket(port)?;
                self.send_window_bytes = offset.min(RECEIVE_BUFFER_BYTES as u64) as usize;
            }
            _ => return Err(LinkError::UnknownProtocol),
        }
        Ok(())
    }

    fn connect_socket(&mut self, port: u16) -> io::Result<()> {
        self.remote_address.set_port(port);
        self.socket.connect(self.remote_address)?;
        let path_mtu = match self.remote_address {
            SocketAddr::V4(_) => rustix::net::sockopt::ip_mtu(&self.socket)?,
            SocketAddr::V6(_) => rustix::net::sockopt::ipv6_mtu(&self.socket)?,
        };
        let mtu = OPTIONS.mtu.unwrap_or(path_mtu as usize).max(576);
        self.payload_bytes_max =
            (mtu - IP_AND_UDP_HEADER_BYTES_MAX - HEADER_BYTES).min(PAYLOAD_BYTES_MAX);
        self.is_readable = true;
        Ok(())
    }

    fn handle_acknowledgement(&mut self, offset: u64, now: Instant) {
        let count = self
            .unacknowledged
            .partition_point(|segment| segment.get_end() <= offset);
        let Some(oldest) = self.unacknowledged.drain(..count).next() else {
            return;
        };
        let delay = now - oldest.send_time;
        self.acknowledgement_deviation =
            (3 * self.acknowledgement_deviation + delay.abs_diff(self.acknowledgement_delay)) / 4;
        self.acknowledgement_delay = (7 * self.acknowledgement_delay + delay) / 8;
        self.probe_count = 0;
        if self.unacknowledged.is_empty() {
            self.set_probe_deadline(None);
        }
    }

    fn store_segment(&mut self, offset: u64, payload: &[u8]) {
        if offset > self.receive_offset {
            if self.reordered_bytes < 2 * self.receive_window_bytes
                && !self.reordered.contains_key(&offset)
            {
                self.reordered_bytes += payload.len() + SEGMENT_OVERHEAD_BYTES;
                self.reordered.insert(offset, payload.to_vec());
            }
            return;
        }
        self.append_input(offset, payload);
        while let Some(entry) = self
            .reordered
            .first_entry()
            .filter(|entry| *entry.key() <= self.receive_offset)
        {
            let (offset, payload) = entry.remove_entry();
            self.reordered_bytes -= payload.len() + SEGMENT_OVERHEAD_BYTES;
            self.append_input(offset, &payload);
        }
    }

    fn append_input(&mut self, offset: u64, payload: &[u8]) {
        if let Some(new_bytes) = payload.get((self.receive_offset - offset) as usize..) {
            self.input.append(new_bytes);
            self.receive_offset += new_bytes.len() as u64;
        }
    }

    /// Reports a new gap at once, and an old one again after the probe timeout. Otherwise acknowledges, if that is due.
    fn answer_segment(&mut self, kind: u8, range: Range<u64>, now: Instant) {
        let (first_time, bytes) = self.pending_acknowledgement.get_or_insert((now, 0));
        *bytes += (range.end - range.start) as usize + SEGMENT_OVERHEAD_BYTES;
        let is_due =
            *bytes > self.receive_window_bytes / 4 || now > *first_time + ACKNOWLEDGEMENT_INTERVAL;

        let previous_offset = self.highest_received_offset;
        self.highest_received_offset = previous_offset.max(range.end);
        let old_gap_end = self
            .reordered
            .keys()
            .next()
            .copied()
            .filter(|_| self.receive_offset < previous_offset);
        if range.start > previous_offset {
            self.send_datagram(KIND_GAP, previous_offset, &range.start.to_le_bytes());
        }
        match old_gap_end {
            Some(end)
                if kind == KIND_PROBE || now > self.gap_report_time + OPTIONS.probe_timeout_min =>
            {
                self.gap_report_time = now;
                self.send_datagram(KIND_GAP, self.receive_offset, &end.to_le_bytes());
            }
            Some(_) => {}
            None => self.gap_report_time = now,
        }
        if self.pending_acknowledgement.is_some()
            && (kind == KIND_PROBE || is_due && kind != KIND_FALLBACK)
        {
            self.send_datagram(KIND_ACKNOWLEDGEMENT, 0, &[]);
        }
    }
}

/// Returns the kind, the offset, the acknowledged offset and the payload.
fn decode_packet(packet: &[u8]) -> Option<(u8, u64, u64, &[u8])> {
    let (kind, remainder) = packet.split_first()?;
    let (offset, remainder) = remainder.split_first_chunk()?;
    let (acknowledged_offset, payload) = remainder.split_first_chunk()?;
    let offset = u64::from_le_bytes(*offset);
    offset.checked_add(payload.len() as u64)?;
    Some((
        *kind,
        offset,
        u64::from_le_bytes(*acknowledged_offset),
        payload,
    ))
}
