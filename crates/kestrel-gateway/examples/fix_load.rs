//! Open-loop load for one FIX session. It times each request from its scheduled send to its first ExecutionReport.
//!
//! Requests alternate between a resting order and the cancel of an earlier one, and one order in ten trades.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, bail, ensure};
use clap::Parser;
use kestrel_gateway::message::{Fields, FixTime, Frame, Header, Message, find_frame};
use kestrel_gateway::tag;
use kestrel_protocol::ids::Timestamp;

/// The first second opens connections and the stream, and is not reported.
const WARMUP_SECONDS: u64 = 1;
/// The requests repeat their sides and prices with this period.
const CYCLE_LENGTH: u64 = 20;
const TRADE_PRICE: u64 = 100;
const BUY: u8 = 1;
const SELL: u8 = 2;

#[derive(Clone, Parser)]
struct Arguments {
    #[arg(long, default_value = "127.0.0.1:9878")]
    address: SocketAddr,
    /// The comp_id of the session
    #[arg(long)]
    sender: String,
    #[arg(long)]
    password: String,
    /// Requests per second
    #[arg(long, default_value_t = 50_000)]
    rate: u64,
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// Send only orders that rest
    #[arg(long)]
    resting: bool,
}

/// What is sent, and when.
#[derive(Clone)]
struct Schedule {
    arguments: Arguments,
    /// The ClOrdID of request 0.
    base_id: u64,
    start_time: Instant,
}

impl Schedule {
    fn count_requests(&self) -> u64 {
        self.arguments.rate * (self.arguments.seconds + WARMUP_SECONDS)
    }

    fn get_send_time(&self, index: u64) -> Instant {
        self.start_time + Duration::from_nanos(index * 1_000_000_000 / self.arguments.rate)
    }

    /// Returns the type and fields of request `index`.
    fn create_request(&self, index: u64) -> (u8, Fields) {
        let symbol_index = (index / CYCLE_LENGTH).trailing_zeros();
        let fields = Fields::default()
            .add_value(tag::CL_ORD_ID, self.base_id + index)
            .add_value(tag::SYMBOL, format_args!("S{symbol_index}"))
            .add_value(tag::TRANSACT_TIME, FixTime(read_clock()));

        let phase = index % CYCLE_LENGTH;
        let resting_price = TRADE_PRICE - 1 - phase;
        let (side, price) = match phase {
            _ if self.arguments.resting => (BUY, resting_price),
            0 => (BUY, TRADE_PRICE),
            1 => (SELL, TRADE_PRICE),
            _ if phase.is_multiple_of(2) => (BUY, resting_price),
            _ => {
                let cancel = fields
                    .add_value(tag::SIDE, BUY)
                    .add_value(tag::ORIG_CL_ORD_ID, self.base_id + index - 1);
                return (b'F', cancel);
            }
        };
        let order = fields
            .add_value(tag::SIDE, side)
            .add_value(tag::ORD_TYPE, 2)
            .add_value(tag::PRICE, price)
            .add_value(tag::ORDER_QTY, 10);
        (b'D', order)
    }
}

fn read_clock() -> Timestamp {
    let elapsed = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Timestamp(elapsed.as_micros() as u64)
}

struct MessageWriter {
    socket: TcpStream,
    sender: String,
    last_number: u64,
    output: Vec<u8>,
}

impl MessageWriter {
    fn add_message(&mut self, message_type: u8, fields: &Fields) {
        self.last_number += 1;
        let header = Header {
            message_type,
            number: self.last_number,
            sender: &self.sender,
            target: "KESTREL",
            time: read_clock(),
            original_time: None,
        };
        header.write_message(&fields.0, &mut self.output);
    }

    fn flush_output(&mut self) -> std::io::Result<()> {
        self.socket.write_all(&self.output)?;
        self.output.clear();
        Ok(())
    }
}

/// Logs on, and sends the requests and a Heartbeat for each of `test_request_ids`.
fn send_requests(
    socket: TcpStream,
    schedule: &Schedule,
    test_request_ids: &Receiver<String>,
) -> std::io::Result<()> {
    let mut writer = MessageWriter {
        socket,
        sender: schedule.arguments.sender.clone(),
        last_number: 0,
        output: Vec::new(),
    };
    let logon = Fields::default()
        .add_value(tag::ENCRYPT_METHOD, 0)
        .add_value(tag::HEART_BT_INT, 0)
        .add_value(tag::RESET_SEQ_NUM_FLAG, 'Y')
        .add_value(tag::PASSWORD, &schedule.arguments.password);
    writer.add_message(b'A', &logon);

    for index in 0..schedule.count_requests() {
        let send_time = schedule.get_send_time(index);
        if send_time > Instant::now() {
            writer.flush_output()?;
            std::thread::sleep(send_time.saturating_duration_since(Instant::now()));
        }
        for id in test_request_ids.try_iter() {
            writer.add_message(b'0', &Fields::default().add_value(tag::TEST_REQ_ID, id));
        }
        let (message_type, fields) = schedule.create_request(index);
        writer.add_message(message_type, &fields);
    }
    writer.flush_output()
}

/// Returns the latency of each request.
fn receive_reports(
    mut socket: TcpStream,
    schedule: &Schedule,
    test_request_ids: &Sender<String>,
) -> anyhow::Result<Vec<Duration>> {
    let mut latencies = Vec::new();
    let mut input = Vec::new();
    let mut buffer = vec![0; 1 << 16];
    while (latencies.len() as u64) < schedule.count_requests() {
        let length = socket.read(&mut buffer)?;
        ensure!(length > 0, "the gateway closed the connection");
        let now = Instant::now();
        input.extend_from_slice(&buffer[..length]);

        let mut offset = 0;
        while let Frame::Complete(length) = find_frame(&input[offset..]) {
            let message =
                Message::parse(&input[offset..offset + length]).context("a garbled message")?;
            offset += length;
            let index = latencies.len() as u64;
            let id = message.get_number(tag::CL_ORD_ID);
            match (message.get_type(), message.get_value(tag::EXEC_TYPE)) {
                (b"A", _) | (b"8", Some(b"F")) => {}
                (b"1", _) => {
                    let id = message.get_value(tag::TEST_REQ_ID).unwrap_or_default();
                    // The receiver is gone after the last request.
                    let _ = test_request_ids.send(String::from_utf8_lossy(id).into());
                }
                (b"8", Some(b"0" | b"4")) if id == Some(schedule.base_id + index) => {
                    latencies.push(now - schedule.get_send_time(index));
                }
                // The logon's reset repeats the last reports of an earlier run.
                (b"8", _) if id < Some(schedule.base_id) => {}
                _ => bail!(
                    "unexpected answer to request {index}: {}",
                    message.bytes.escape_ascii()
                ),
            }
        }
        input.drain(..offset);
    }
    Ok(latencies)
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let address = arguments.address;
    let socket =
        TcpStream::connect(address).with_context(|| format!("cannot connect to {address}"))?;
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(Duration::from_secs(20)))?;
    let schedule = Schedule {
        arguments,
        base_id: read_clock().0,
        start_time: Instant::now(),
    };

    let (id_sender, id_receiver) = channel();
    let (writer_socket, writer_schedule) = (socket.try_clone()?, schedule.clone());
    std::thread::spawn(move || send_requests(writer_socket, &writer_schedule, &id_receiver));
    let mut latencies = receive_reports(socket, &schedule, &id_sender)?;

    let timed = &mut latencies[(schedule.arguments.rate * WARMUP_SECONDS) as usize..];
    timed.sort_unstable();
    let [p50, p99, p999, maximum] = [500, 990, 999, 1000]
        .map(|permille| timed[(timed.len() - 1) * permille / 1000].as_micros());
    println!(
        "{} requests: p50 {p50} us, p99 {p99} us, p99.9 {p999} us, max {maximum} us",
        timed.len()
    );
    Ok(())
}
