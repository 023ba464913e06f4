//! A FIX initiator without I/O. It keeps its sequence numbers across connections, and panics at a broken session rule.

use std::collections::{BTreeMap, VecDeque};

use kestrel_gateway::message::{FixTime, Frame, Header, Message, find_frame};
use kestrel_protocol::ids::Timestamp;

/// A received message, with `|` as its delimiter.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Received(pub String);

impl Received {
    pub fn get_value(&self, tag: u32) -> Option<&str> {
        let prefix = format!("{tag}=");
        self.0
            .split('|')
            .find_map(|field| field.strip_prefix(&prefix))
    }

    fn get_number(&self, tag: u32) -> u64 {
        self.get_value(tag).unwrap().parse().unwrap()
    }

    #[track_caller]
    pub fn assert_text_contains(&self, expected: &str) {
        let text = self.get_value(58).unwrap_or_default();
        assert!(text.contains(expected), "tag 58 of {}", self.0);
    }

    /// A field without a value in `expected` must be absent.
    #[track_caller]
    pub fn assert_fields(&self, expected: &str) {
        for (tag, value) in expected
            .split('|')
            .map(|field| field.split_once('=').unwrap())
        {
            let actual = self.get_value(tag.parse().unwrap()).unwrap_or_default();
            assert_eq!(actual, value, "tag {tag} of {}", self.0);
        }
    }
}

struct Sent {
    message_type: u8,
    fields: String,
    time: Timestamp,
}

#[derive(Default)]
pub struct Trader {
    pub comp_id: String,
    pub now: Timestamp,
    pub is_connected: bool,
    pub is_logged_on: bool,
    pub output: Vec<u8>,
    /// The application messages and Rejects in sequence, without retransmissions.
    pub inbox: VecDeque<Received>,
    /// The TradingSessionStatus and SecurityStatus messages.
    pub notices: VecDeque<Received>,
    pub logout_text: Option<String>,
    pub logout_number: Option<u64>,
    pub gap_count: usize,
    /// A retransmission has the current time as its OrigSendingTime.
    pub renews_original_time: bool,
    /// As in QuickFIX, a Logout consumes the expected MsgSeqNum, whichever number it has.
    pub counts_every_logout: bool,
    sent: Vec<Sent>,
    pub last_received: u64,
    early_messages: BTreeMap<u64, Received>,
    has_sent_logout: bool,
}

impl Trader {
    pub fn new(comp_id: &str) -> Self {
        Self {
            comp_id: comp_id.into(),
            ..Self::default()
        }
    }

    fn write_message(&mut self, number: usize, sent: &Sent, is_duplicate: bool) {
        let header = Header {
            message_type: sent.message_type,
            number: number as u64,
            sender: &self.comp_id,
            target: "KESTREL",
            time: self.now,
            original_time: is_duplicate.then_some(if self.renews_original_time {
                self.now
            } else {
                sent.time.min(self.now)
            }),
        };
        let mut fields = sent.fields.replace('|', "\x01");
        if !fields.is_empty() {
            fields.push('\x01');
        }
        header.write_message(fields.as_bytes(), &mut self.output);
    }

    /// `text` is a MsgType, a space and the fields. Without a logon the message only takes its number.
    pub fn send_message(&mut self, text: &str) {
        let mut sent = Sent {
            message_type: text.as_bytes()[0],
            fields: text[1..].trim_start().to_owned(),
            time: self.now,
        };
        if b"DFGq".contains(&sent.message_type) && !sent.fields.contains("|60=") {
            sent.fields += &format!("|60={}", FixTime(self.now));
        }
        if self.is_logged_on || sent.message_type == b'A' {
            self.write_message(self.sent.len() + 1, &sent, false);
        }
        self.sent.push(sent);
    }

    /// Starts both sequences at 1, as an engine does by itself on a new day.
    pub fn reset_sequences(&mut self) {
        self.sent.clear();
        self.last_received = 0;
    }

    pub fn connect(&mut self, is_reset: bool) {
        self.disconnect();
        self.is_connected = true;
        self.logout_text = None;
        if is_reset {
            self.reset_sequences();
        }
        self.send_message(if is_reset {
            "A 98=0|108=30|141=Y"
        } else {
            "A 98=0|108=30"
        });
    }

    pub fn send_logout(&mut self) {
        self.has_sent_logout = true;
        self.send_message("5");
    }

    pub fn disconnect(&mut self) {
        self.is_connected = false;
        self.is_logged_on = false;
        self.has_sent_logout = false;
        self.output.clear();
        self.early_messages.clear();
    }

    pub fn handle_input(&mut self, mut input: &[u8]) {
        while !input.is_empty() && self.is_connected {
            let Frame::Complete(length) = find_frame(input) else {
                panic!("incomplete output: {}", input.escape_ascii());
            };
            let (bytes, rest) = input.split_at(length);
            assert!(Message::parse(bytes).is_some(), "{}", bytes.escape_ascii());
            self.handle_message(Received(
                String::from_utf8_lossy(bytes).replace('\x01', "|"),
            ));
            input = rest;
        }
    }

    fn handle_message(&mut self, message: Received) {
        let number = message.get_number(34);
        match message.get_value(35).unwrap() {
            "A" => self.is_logged_on = true,
            "2" => self.resend_messages(message.get_number(7) as usize),
            "5" => {
                self.last_received +=
                    u64::from(self.counts_every_logout || number == self.last_received + 1);
                self.logout_number = Some(number);
                self.logout_text = Some(message.get_value(58).unwrap_or_default().into());
                if !self.has_sent_logout && self.is_logged_on {
                    self.send_logout();
                }
                self.is_logged_on = false;
                return;
            }
            _ => {}
        }

        if number <= self.last_received {
            return assert_eq!(
                message.get_value(43),
                Some("Y"),
                "a reused number: {}",
                message.0
            );
        }
        if number > self.last_received + 1 && self.early_messages.is_empty() {
            self.gap_count += 1;
            self.send_message(&format!("2 7={}|16=0", self.last_received + 1));
        }

        self.early_messages.insert(number, message);
        while let Some(entry) = self.early_messages.first_entry()
            && *entry.key() <= self.last_received + 1
        {
            let (number, message) = entry.remove_entry();
            if number > self.last_received {
                self.process_message(message);
            }
        }
    }

    fn process_message(&mut self, message: Received) {
        self.last_received += 1;
        match message.get_value(35).unwrap() {
            "A" | "0" | "2" => {}
            "1" => self.send_message(&format!("0 112={}", message.get_value(112).unwrap())),
            "4" => self.last_received = message.get_number(36) - 1,
            "h" | "f" => self.notices.push_back(message),
            _ => self.inbox.push_back(message),
        }
    }

    fn resend_messages(&mut self, first_number: usize) {
        let messages = std::mem::take(&mut self.sent);
        for (number, sent) in (1..).zip(&messages).skip(first_number - 1) {
            if b"A0125".contains(&sent.message_type) {
                let gap_fill = Sent {
                    message_type: b'4',
                    fields: format!("36={}|123=Y", number + 1),
                    time: self.now,
                };
                self.write_message(number, &gap_fill, true);
            } else {
                self.write_message(number, sent, true);
            }
        }
        self.sent = messages;
    }
}
