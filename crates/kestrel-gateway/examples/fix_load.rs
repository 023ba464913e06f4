//! Open-loop load for one FIX session. It times each request from its scheduled send to its first ExecutionReport.
//!
//! Requests alternate between a resting order and the cancel of an earlier one, and one order in ten trades.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, bail, ensure};
use clap::Parser;
use kestrel_gateway::message::{Fields, FixTime, Frame, Header, Message, find_frame};
use kestrel_gateway::tag;
use kestrel_protocol::ids::Timestamp;

/// The first second opens connections and the stream, and is not reported.
const WARMUP_SECONDS: u64 = 1;

#[derive(Parser)]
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
}

fn read_clock() -> Timestamp {
    Timestamp(
        SystemTime::UNIX_EPOCH
            .elapsed()
            .unwrap_or_default()
            .as_micros() as u64,
    )
}

/// Returns the type and fields of request `index`. Its ClOrdID is `base_id + index`.
fn create_request(base_id: u64, index: u64) -> (u8, Fields) {
    let order_index = index / 2 * 2;
    let fields = Fields::default()
        .add_value(tag::CL_ORD_ID, base_id + index)
        .add_value(
            tag::SYMBOL,
            format_args!("S{}", (order_index / 20).trailing_zeros()),
        )
        .add_value(tag::TRANSACT_TIME, FixTime(read_clock()));
    let (side, price) = match index % 20 {
        0 => (1, 100),
        1 => (2, 100),
        remainder if remainder % 2 == 0 => (1, 99 - remainder),
        _ => {
            return (
                b'F',
                fields
                    .add_value(tag::SIDE, 1)
                    .add_value(tag::ORIG_CL_ORD_ID, base_id + order_index),
            );
        }
    };
    let fields = fields
        .add_value(tag::SIDE, side)
        .add_value(tag::ORD_TYPE, 2);
    (
        b'D',
        fields
            .add_value(tag::PRICE, price)
            .add_value(tag::ORDER_QTY, 10),
    )
}

fn main() -> anyhow::Result<()> {
    let Arguments {
        address,
        sender,
        password,
        rate,
        seconds,
    } = Arguments::parse();
    let mut socket =
        TcpStream::connect(address).with_context(|| format!("cannot connect to {address}"))?;
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(Duration::from_secs(20)))?;
    let (request_count, base_id, start_time) = (
        rate * (seconds + WARMUP_SECONDS),
        read_clock().0,
        Instant::now(),
    );
    let get_send_time =
        move |index: u64| start_time + Duration::from_nanos(index * 1_000_000_000 / rate);
    let mut writer = socket.try_clone()?;
    std::thread::spawn(move || -> std::io::Result<()> {
        let write_message = |number, (message_type, fields): (u8, Fields), output: &mut Vec<u8>| {
            Header {
                message_type,
                number,
                sender: &sender,
                target: "KESTREL",
                time: read_clock(),
                original_time: None,
            }
            .write_message(&fields.0, output);
        };
        let logon = Fields::default()
            .add_value(tag::ENCRYPT_METHOD, 0)
            .add_value(tag::HEART_BT_INT, 0);
        let logon = logon
            .add_value(tag::RESET_SEQ_NUM_FLAG, 'Y')
            .add_value(tag::PASSWORD, password);
        let mut output = Vec::new();
        write_message(1, (b'A', logon), &mut output);
        for index in 0..request_count {
            if let Some(delay) = get_send_time(index).checked_duration_since(Instant::now()) {
                writer.write_all(&std::mem::take(&mut output))?;
                std::thread::sleep(delay);
            }
            write_message(index + 2, create_request(base_id, index), &mut output);
        }
        writer.write_all(&output)
    });

    let (mut latencies, mut input, mut buffer) = (Vec::new(), Vec::new(), vec![0; 1 << 16]);
    while (latencies.len() as u64) < request_count {
        let length = socket.read(&mut buffer)?;
        ensure!(length > 0, "the gateway closed the connection");
        input.extend_from_slice(&buffer[..length]);
        let (mut offset, now) = (0, Instant::now());
        while let Frame::Complete(length) = find_frame(&input[offset..]) {
            let message =
                Message::parse(&input[offset..offset + length]).context("a garbled message")?;
            let index = latencies.len() as u64;
            match (message.get_type(), message.get_value(tag::EXEC_TYPE)) {
                (b"A", _) | (b"8", Some(b"F")) => {}
                (b"8", Some(b"0" | b"4"))
                    if message.get_number(tag::CL_ORD_ID) == Some(base_id + index) =>
                {
                    latencies.push(now - get_send_time(index));
                }
                _ => bail!(
                    "unexpected answer to request {index}: {}",
                    message.bytes.escape_ascii()
                ),
            }
            offset += length;
        }
        input.drain(..offset);
    }
    let timed = &mut latencies[(rate * WARMUP_SECONDS) as usize..];
    timed.sort_unstable();
    let [p50, p99, p999, maximum] =
        [500, 990, 999, 1000].map(|it| timed[(timed.len() - 1) * it / 1000].as_micros());
    println!(
        "{} requests: p50 {p50} us, p99 {p99} us, p99.9 {p999} us, max {maximum} us",
        timed.len()
    );
    Ok(())
}
