//! A FIX initiator under open-loop load. It keeps its sequence numbers across connections, as a broker's engine does.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use kestrel_gateway::message::{Fields, Frame, Header, Message, find_frame};
use kestrel_gateway::tag;
use kestrel_protocol::ids::{SessionId, Timestamp};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::Record;
use super::flow::{decode_report, encode_request, generate_request};
use crate::bench::Clock;

const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// Longer than any fault, so that no connection times out. With 0, the gateway would ask for confirmations less often.
const HEARTBEAT_SECONDS: u64 = 3600;
/// A connection that accepts no output for this long is closed.
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);

/// One session's record, which other threads may read while [`Self::run_session`] extends it.
pub(in crate::chaos) struct Trader {
    pub record: Mutex<Record>,
    pub is_stopped: AtomicBool,
}

struct Connection {
    socket: TcpStream,
    input: Vec<u8>,
    is_logged_on: bool,
    /// TCP loses nothing, so a connection has at most one gap, which precedes its Logon.
    has_requested_resend: bool,
    is_logged_out: bool,
}

struct Session<'a> {
    record: &'a Mutex<Record>,
    comp_id: String,
    clock: Clock,
    /// By MsgSeqNum minus 1: the index of the request, or `None` for a session message.
    sent: Vec<Option<usize>>,
    expected_number: u64,
    /// Within the current sequence. Until then the trader sends no request, because no gateway could prove it new.
    has_logged_on: bool,
    output: Vec<u8>,
}

impl Trader {
    pub fn new(session: SessionId) -> Self {
        let record = Mutex::new(Record::new(session));
        Self {
            record,
            is_stopped: AtomicBool::new(false),
        }
    }

    /// Tells the check that the gateway may lose its latest writes.
    pub fn allow_resends(&self) {
        self.record.lock().expect("no thread panics").allows_resends = true;
    }

    /// Sends one request at each Unix time in `schedule`, and records reports until `is_stopped` is set. It fails if
    /// the gateway breaks a session rule or rejects a message.
    pub fn run_session(
        &self,
        address: SocketAddr,
        clock: Clock,
        seed: u64,
        schedule: impl Iterator<Item = u64>,
    ) -> anyhow::Result<()> {
        let id = self.record.lock().expect("no thread panics").session;
        let (record, comp_id) = (&self.record, id.to_string());
        let mut session = Session {
            record,
            comp_id,
            clock,
            sent: Vec::new(),
            expected_number: 1,
            has_logged_on: false,
            output: Vec::new(),
        };
        let (mut random, mut schedule) = (
            SmallRng::seed_from_u64(seed ^ u64::from(id.0) << 32),
            schedule.peekable(),
        );
        let mut connection = None;
        while !self.is_stopped.load(Relaxed) {
            while session.has_logged_on
                && schedule
                    .next_if(|due_ns| *due_ns <= clock.get_unix_ns())
                    .is_some()
            {
                session.add_request(&mut random);
            }
            connection = match connection {
                Some(connection) => session
                    .exchange_messages(connection)
                    .with_context(|| format!("session {id}"))?,
                None => session.connect_socket(address),
            };
        }
        Ok(())
    }
}

impl Session<'_> {
    fn write_message(
        &mut self,
        (message_type, fields): (u8, Fields),
        number: usize,
        original_ns: Option<u64>,
    ) {
        let (time, original_time) = (
            Timestamp(self.clock.get_unix_ns() / 1000),
            original_ns.map(|ns| ns / 1000),
        );
        let (number, sender, original_time) = (
            number as u64,
            &self.comp_id[..],
            original_time.map(Timestamp),
        );
        let header = Header {
            message_type,
            number,
            sender,
            target: "KESTREL",
            time,
            original_time,
        };
        header.write_message(&fields.0, &mut self.output);
    }

    fn send_message(&mut self, message: (u8, Fields), request_index: Option<usize>) {
        self.sent.push(request_index);
        self.write_message(message, self.sent.len(), None);
    }

    /// Without a connection the request only takes its number, and the gateway asks for it after the next Logon.
    fn add_request(&mut self, random: &mut SmallRng) {
        let Record {
            requests,
            reset_indexes,
            ..
        } = &mut *self.record.lock().expect("no thread panics");
        let first_target_index = reset_indexes.last().copied().unwrap_or(0);
        let request = generate_request(
            requests,
            first_target_index,
            random,
            self.clock.get_unix_ns(),
        );
        self.send_message(encode_request(&request), Some(requests.len()));
        requests.push(request);
    }

    fn connect_socket(&mut self, address: SocketAddr) -> Option<Connection> {
        self.output.clear();
        thread::sleep(10 * POLL_INTERVAL);
        let socket = TcpStream::connect(address).ok()?;
        if !self.has_logged_on {
            self.sent.clear();
        }
        socket.set_nodelay(true).ok()?;
        socket
            .set_read_timeout(Some(POLL_INTERVAL))
            .and(socket.set_write_timeout(Some(WRITE_TIMEOUT)))
            .ok()?;
        let logon = Fields::default()
            .add_value(tag::ENCRYPT_METHOD, 0)
            .add_value(tag::HEART_BT_INT, HEARTBEAT_SECONDS);
        self.send_message((b'A', logon), None);
        Some(Connection {
            socket,
            input: Vec::new(),
            is_logged_on: false,
            has_requested_resend: false,
            is_logged_out: false,
        })
    }

    /// Returns `None` if the connection has closed.
    fn exchange_messages(
        &mut self,
        mut connection: Connection,
    ) -> anyhow::Result<Option<Connection>> {
        let mut buffer = [0; 1 << 16];
        let output = std::mem::take(&mut self.output);
        let length = match connection
            .socket
            .write_all(&output)
            .map(|()| connection.socket.read(&mut buffer))
        {
            Ok(Ok(length @ 1..)) => length,
            Ok(Err(error))
                if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) =>
            {
                0
            }
            _ => return Ok(None),
        };
        let (mut input, mut offset) = (std::mem::take(&mut connection.input), 0);
        input.extend_from_slice(&buffer[..length]);
        while let Frame::Complete(length) | Frame::Garbled(length) = find_frame(&input[offset..]) {
            let bytes = &input[offset..offset + length];
            let message = Message::parse(bytes).context("the message is garbled");
            let result = message.and_then(|message| self.handle_message(&message, &mut connection));
            result.with_context(|| format!("the gateway sent {}", bytes.escape_ascii()))?;
            offset += length;
            if connection.is_logged_out {
                return Ok(None);
            }
        }
        connection.input = input.split_off(offset);
        Ok(Some(connection))
    }

    fn handle_message(
        &mut self,
        message: &Message<'_>,
        connection: &mut Connection,
    ) -> anyhow::Result<()> {
        let get_number = |tag| {
            message
                .get_number(tag)
                .with_context(|| format!("tag {tag} is missing"))
        };
        let (number, expected_number) = (get_number(tag::MSG_SEQ_NUM)?, self.expected_number);
        let text = message.get_value(tag::TEXT).unwrap_or_default();
        if message.get_type() == b"5" && text.ends_with(b"(141=Y)") {
            connection.is_logged_out = true;
            self.reset_sequences();
            return Ok(());
        }

        connection.is_logged_on |= message.get_type() == b"A";
        self.has_logged_on |= connection.is_logged_on;
        ensure!(connection.is_logged_on, "the first message must be a Logon");
        match message.get_type() {
            b"2" => self.resend_messages(get_number(tag::BEGIN_SEQ_NO)? as usize)?,
            b"3" | b"5" => bail!("a Reject or Logout is unexpected"),
            _ => {}
        }
        if number < expected_number {
            ensure!(
                message.is_flag_set(tag::POSS_DUP_FLAG),
                "MsgSeqNum is reused; expected {expected_number}"
            );
        } else if number > expected_number {
            if !std::mem::replace(&mut connection.has_requested_resend, true) {
                let range = Fields::default().add_value(tag::BEGIN_SEQ_NO, expected_number);
                self.send_message((b'2', range.add_value(tag::END_SEQ_NO, 0)), None);
            }
        } else {
            self.expected_number += 1;
            match message.get_type() {
                b"A" | b"0" | b"2" | b"f" | b"h" => {}
                b"1" => {
                    let id = message.get_value(tag::TEST_REQ_ID).unwrap_or_default();
                    self.send_message(
                        (b'0', Fields::default().add_bytes(tag::TEST_REQ_ID, id)),
                        None,
                    );
                }
                b"4" => self.expected_number = get_number(tag::NEW_SEQ_NO)?,
                _ => {
                    let report = decode_report(message, self.clock.get_unix_ns())?;
                    self.record
                        .lock()
                        .expect("no thread panics")
                        .reports
                        .push(report);
                }
            }
        }
        Ok(())
    }

    /// Starts both sequences at 1, as a gateway that has lost its state demands. The next message must be the Logon.
    fn reset_sequences(&mut self) {
        self.sent.clear();
        self.expected_number = 1;
        self.has_logged_on = false;
        let record = &mut *self.record.lock().expect("no thread panics");
        record.reset_indexes.push(record.requests.len());
    }

    /// Repeats every request from `first_number`, and sends a gap fill for each session message.
    fn resend_messages(&mut self, first_number: usize) -> anyhow::Result<()> {
        ensure!(
            (1..=self.sent.len()).contains(&first_number),
            "BeginSeqNo must be from 1 to {}",
            self.sent.len()
        );
        let requests = &self.record.lock().expect("no thread panics").requests;
        for number in first_number..=self.sent.len() {
            match self.sent[number - 1].map(|index| &requests[index]) {
                Some(request) => {
                    self.write_message(encode_request(request), number, Some(request.sent_ns))
                }
                None => {
                    let fields = Fields::default().add_value(tag::GAP_FILL_FLAG, 'Y');
                    let gap_fill = (b'4', fields.add_value(tag::NEW_SEQ_NO, number + 1));
                    self.write_message(gap_fill, number, Some(self.clock.get_unix_ns()));
                }
            }
        }
        Ok(())
    }
}
