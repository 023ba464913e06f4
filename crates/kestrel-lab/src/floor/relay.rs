//! A floor relay. One thread merges the clients' frames for the primary. The other counts the replicas' replies, and
//! sends each client one reply per frame.

use std::io::{self, ErrorKind};
use std::net::TcpListener;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::Instant;

use anyhow::Context;
use kestrel_config::Address;
use kestrel_protocol::trace::{Stage, Trace};

use super::arguments::Replies;
use super::connection::EventLoop;
use super::server::{Frame, QUEUE_LENGTH_MAX, Server, write_replies};
use super::threads::ThreadGroup;
use super::upstream::{FrameWriter, ReplyReader, connect_source};
use super::wire::FRAME_REQUESTS_MAX;
use crate::bench::join_thread;

/// The clients' frames that went to the primary as one frame.
struct MergedFrame {
    frames: Vec<Frame>,
    forwarded_at: Instant,
}

/// Serves until the group stops or a replica ends.
pub fn run_relay(
    listener: TcpListener,
    replica_addresses: &[Address],
    group: &ThreadGroup,
) -> anyhow::Result<()> {
    let (writer, reader) =
        connect_source(replica_addresses, group.connect_deadline, group.control)?;
    let server = Server::new(listener)?;
    let (sender, receiver) = mpsc::sync_channel(QUEUE_LENGTH_MAX);
    thread::scope(|scope| {
        let reply_thread = group.spawn_thread(scope, "floor-relay-out", move || {
            group.pin_thread();
            relay_replies(reader, &receiver, group)
        });
        let request_thread = group.spawn_thread(scope, "floor-relay-in", move || {
            group.pin_thread();
            relay_requests(server, &writer, &sender, group)
        });
        join_thread(request_thread).and(join_thread(reply_thread))
    })
}

fn relay_requests(
    mut server: Server,
    writer: &FrameWriter,
    sender: &SyncSender<MergedFrame>,
    group: &ThreadGroup,
) -> anyhow::Result<()> {
    let mut buffer = Vec::new();
    while let Some(mut remaining) =
        server.receive_batch(group.control, |settings| settings.relay_interval_us)?
    {
        while let Some(first) = remaining.first() {
            let settings = first.header.settings;
            let mut request_count = 0;
            let mut frame_count = 0;
            while let Some(frame) = remaining.get(frame_count)
                && request_count + frame.header.request_count <= FRAME_REQUESTS_MAX
            {
                request_count += frame.header.request_count;
                frame_count += 1;
            }

            let merged = MergedFrame {
                frames: remaining.drain(..frame_count).collect(),
                forwarded_at: Instant::now(),
            };
            if sender.send(merged).is_err() {
                return Ok(());
            }
            writer
                .write_frame(request_count, settings, &mut buffer)
                .context("cannot write to the primary")?;
        }
    }
    Ok(())
}

fn relay_replies(
    mut reader: ReplyReader,
    receiver: &Receiver<MergedFrame>,
    group: &ThreadGroup,
) -> anyhow::Result<()> {
    let mut event_loop = EventLoop::new()?;
    reader.register_connections(&event_loop, 0)?;
    let mut oldest: Option<MergedFrame> = None;
    let mut replies = Replies::default();
    let mut completed = Vec::new();
    let mut buffer = Vec::new();
    while !group.control.should_stop() {
        let result = event_loop.poll(None, |index, readiness| {
            oldest = oldest.take().or_else(|| receiver.try_recv().ok());
            if let Some(merged) = &oldest {
                replies = merged.frames[0].header.settings.replies;
            }
            reader.read_replies(index, readiness, replies, |trace| {
                let merged = oldest.take().or_else(|| receiver.try_recv().ok());
                let merged = merged.ok_or_else(|| io::Error::other("a reply has no frame"))?;
                complete_frames(merged, &trace, &mut completed);
                Ok(())
            })
        });
        write_replies(&mut completed, &mut buffer);
        completed.clear();

        match result {
            // A replica has reached its --seconds, so no further run is possible.
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                group.control.is_stopped.store(true, Relaxed)
            }
            result => result.context("cannot read from a replica")?,
        }
    }
    Ok(())
}

/// Moves the frames of `merged` to `completed`, with the relay's stages added to those of `replica_trace`.
fn complete_frames(merged: MergedFrame, replica_trace: &Trace, completed: &mut Vec<Frame>) {
    let now = Instant::now();
    for mut frame in merged.frames {
        frame.trace = replica_trace.clone();
        frame
            .trace
            .set_duration(Stage::RelayForward, merged.forwarded_at - frame.received_at);
        frame
            .trace
            .set_remainder(Stage::Network, now - frame.received_at);
        completed.push(frame);
    }
}
