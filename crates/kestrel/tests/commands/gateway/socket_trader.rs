//! A trader that writes FIX to a plain socket, and leaves the session rules to the test.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::SystemTime;

use kestrel_gateway::message::{FixTime, Frame, Header, find_frame};
use kestrel_protocol::ids::Timestamp;

use crate::fixture::{TIMEOUT, assert_contains};

/// A TestRequest, and the notices.
const UNSOLICITED_TYPES: &[&str] = &["|35=1|", "|35=h|", "|35=f|"];

pub struct SocketTrader {
    socket: TcpStream,
    comp_id: &'static str,
    pub target_comp_id: &'static str,
    next_number: u64,
    input: Vec<u8>,
    received_numbers: Vec<u64>,
}

impl SocketTrader {
    pub fn connect(port: u16, comp_id: &'static str, next_number: u64) -> Self {
        let socket = TcpStream::connect(("127.0.0.1", port)).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        Self {
            socket,
            comp_id,
            target_comp_id: "KESTREL",
            next_number,
            input: Vec::new(),
            received_numbers: Vec::new(),
        }
    }

    /// Sends a Logon with the MsgSeqNum `number`.
    pub fn log_on(port: u16, comp_id: &'static str, number: u64) -> Self {
        let mut trader = Self::connect(port, comp_id, number);
        trader.send_message("A 98=0|108=0|554=secret");
        trader
    }

    /// Makes the kernel drop every packet for this socket, as if its host had vanished.
    pub fn drop_incoming_packets(&self) {
        let filter = socket2::SockFilter::new(libc::BPF_RET as u16, 0, 0, 0);
        socket2::SockRef::from(&self.socket)
            .attach_filter(&[filter])
            .unwrap();
    }

    pub fn get_next_number(&self) -> u64 {
        self.next_number
    }

    /// Expects the messages so far, including the skipped ones, to have the MsgSeqNums from 1 without a gap.
    #[track_caller]
    pub fn assert_consecutive_numbers(&self) {
        let expected = Vec::from_iter(1..=self.received_numbers.len() as u64);
        assert_eq!(self.received_numbers, expected);
    }

    /// `text` is a MsgType, a space and the fields.
    pub fn send_message(&mut self, text: &str) -> &mut Self {
        let time = Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64);
        let header = Header {
            message_type: text.as_bytes()[0],
            number: self.next_number,
            sender: self.comp_id,
            target: self.target_comp_id,
            time,
            original_time: None,
        };
        let fields = text[1..].trim_start().split_terminator('|');
        let mut body: String = fields.map(|field| format!("{field}\x01")).collect();
        if b"DFGq".contains(&header.message_type) {
            body += &format!("60={}\x01", FixTime(time));
        }

        let mut output = Vec::new();
        header.write_message(body.as_bytes(), &mut output);
        self.socket.write_all(&output).unwrap();
        self.next_number += 1;
        self
    }

    fn read_message(&mut self) -> String {
        loop {
            if let Frame::Complete(length) = find_frame(&self.input) {
                let message: String = self.input.drain(..length).map(char::from).collect();
                let number = message
                    .split('\x01')
                    .find_map(|field| field.strip_prefix("34="));
                self.received_numbers.push(number.unwrap().parse().unwrap());
                return message.replace('\x01', "|");
            }

            let mut buffer = [0; 4096];
            let length = self.socket.read(&mut buffer).unwrap();
            assert!(length > 0, "the gateway has closed the connection");
            self.input.extend_from_slice(&buffer[..length]);
        }
    }

    /// Returns the next message other than a TestRequest or a notice.
    pub fn read_answer(&mut self) -> String {
        self.read_message_after(UNSOLICITED_TYPES)
    }

    fn read_message_after(&mut self, skipped_types: &[&str]) -> String {
        let is_skipped =
            |message: &String| skipped_types.iter().any(|field| message.contains(field));
        let mut messages = std::iter::repeat_with(|| self.read_message());
        messages.find(|message| !is_skipped(message)).unwrap()
    }

    /// Expects the next message other than a TestRequest or a notice to have each of the `expected` fields.
    #[track_caller]
    pub fn expect_message(&mut self, expected: &str) {
        self.expect_message_after(UNSOLICITED_TYPES, expected);
    }

    /// Expects the next message other than a TestRequest to have each of the `expected` fields.
    #[track_caller]
    pub fn expect_notice(&mut self, expected: &str) {
        self.expect_message_after(&["|35=1|"], expected);
    }

    #[track_caller]
    fn expect_message_after(&mut self, skipped_types: &[&str], expected: &str) {
        let message = self.read_message_after(skipped_types);
        for field in expected.split('|') {
            assert_contains(&message, &format!("|{field}|"));
        }
    }
}
