//! Sends the load through a gateway, and times each request to its first ExecutionReport.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, bail, ensure};
use kestrel_book::{Operation, Side};
use kestrel_gateway::message::{Fields, FixTime, Frame, Header, Message, find_frame};
use kestrel_gateway::tag;
use kestrel_protocol::ids::Timestamp;
use kestrel_replica::Placement;

use crate::schedule::{Schedule, TIMEOUT};

#[derive(Clone, clap::Args)]
pub struct GatewayArguments {
    #[arg(long, default_value = "127.0.0.1:9878")]
    address: SocketAddr,
    /// The comp_id of the session
    #[arg(long)]
    sender: String,
    #[arg(long)]
    password: String,
}

/// Returns the MsgType and the fields of `operation`.
fn format_request(operation: Operation) -> (u8, Fields) {
    let fields = Fields::default().add_value(tag::TRANSACT_TIME, FixTime(read_clock()));
    let format_side = |side| if side == Side::Buy { b"1" } else { b"2" };
    match operation {
        Operation::New(order) => {
            let fields = fields
                .add_number(tag::CL_ORD_ID, order.client_order_id.0)
                .add_value(tag::SYMBOL, order.symbol)
                .add_bytes(tag::SIDE, format_side(order.side))
                .add_bytes(tag::ORD_TYPE, b"2")
                .add_optional(tag::PRICE, order.price)
                .add_number(tag::ORDER_QTY, order.quantity.0);
            (b'D', fields)
        }
        Operation::Cancel {
            client_order_id,
            original_client_order_id,
        } => {
            let fields = fields
                .add_number(tag::CL_ORD_ID, client_order_id.0)
                .add_number(tag::ORIG_CL_ORD_ID, original_client_order_id.0)
                .add_bytes(tag::SIDE, format_side(Side::Buy));
            (b'F', fields)
        }
        _ => unreachable!("the schedule has only orders and cancels"),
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
    arguments: &GatewayArguments,
    schedule: &Schedule,
    test_request_ids: &Receiver<String>,
) -> std::io::Result<()> {
    let mut writer = MessageWriter {
        socket,
        sender: arguments.sender.clone(),
        last_number: 0,
        output: Vec::new(),
    };
    let logon = Fields::default()
        .add_value(tag::ENCRYPT_METHOD, 0)
        .add_value(tag::HEART_BT_INT, 0)
        .add_value(tag::RESET_SEQ_NUM_FLAG, 'Y')
        .add_value(tag::PASSWORD, &arguments.password);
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
        let (message_type, fields) = format_request(schedule.create_operation(index));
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
    let mut latencies = vec![None; schedule.count_requests() as usize];
    let mut answer_count = 0;
    let mut input = Vec::new();
    let mut buffer = vec![0; 1 << 16];
    while answer_count < schedule.count_requests() {
        let length = socket.read(&mut buffer)?;
        ensure!(length > 0, "the gateway closed the connection");
        let now = Instant::now();
        input.extend_from_slice(&buffer[..length]);

        let mut offset = 0;
        while let Frame::Complete(length) = find_frame(&input[offset..]) {
            let message =
                Message::parse(&input[offset..offset + length]).context("a garbled message")?;
            offset += length;
            let id = message.get_number(tag::CL_ORD_ID);
            let index = id.and_then(|id| id.checked_sub(schedule.base_id));
            match (message.get_type(), message.get_value(tag::EXEC_TYPE)) {
                (b"A" | b"h" | b"f", _) | (b"8", Some(b"F")) => {}
                (b"1", _) => {
                    let id = message.get_value(tag::TEST_REQ_ID).unwrap_or_default();
                    // The receiver is gone after the last request.
                    let _ = test_request_ids.send(String::from_utf8_lossy(id).into());
                }
                (b"8", Some(b"0" | b"4"))
                    if let Some(index) = index
                        && let Some(latency @ None) = latencies.get_mut(index as usize) =>
                {
                    *latency = Some(now - schedule.get_send_time(index));
                    answer_count += 1;
                }
                // The logon's reset repeats the last reports of an earlier run.
                (b"8", _) if index.is_none() => {}
                _ => bail!("unexpected answer: {}", message.bytes.escape_ascii()),
            }
        }
        input.drain(..offset);
    }
    Ok(latencies.into_iter().flatten().collect())
}

/// Returns the latency of each request.
pub fn run_load(
    arguments: GatewayArguments,
    schedule: &Schedule,
    writer_placement: Placement,
) -> anyhow::Result<Vec<Duration>> {
    let address = arguments.address;
    let socket =
        TcpStream::connect(address).with_context(|| format!("cannot connect to {address}"))?;
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(TIMEOUT))?;

    let (id_sender, id_receiver) = channel();
    let writer_socket = socket.try_clone()?;
    let writer_schedule = schedule.clone();
    std::thread::spawn(move || {
        writer_placement.apply();
        send_requests(writer_socket, &arguments, &writer_schedule, &id_receiver)
    });
    receive_reports(socket, schedule, &id_sender)
}
