//! A floor replica. One thread reads and forwards, one syncs, and one replies when there are many sources.

use std::fs::File;
use std::io::{self, Write};
use std::net::TcpListener;
use std::os::unix::fs::FileExt;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use kestrel_config::Address;
use kestrel_protocol::trace::Stage;

use super::arguments::LogArguments;
use super::connection::Connection;
use super::server::{Frame, QUEUE_LENGTH_MAX, Server, write_replies};
use super::threads::ThreadGroup;
use crate::bench::{join_thread, spawn_thread};

const BLOCK_BYTES: usize = 4096;
/// The log thread replies to up to this many sources itself. More writes would delay the next sync by longer than the
/// reply thread takes to wake up.
const INLINE_SOURCE_COUNT_MAX: usize = 4;

/// A file whose blocks are already written, so that a sync changes no metadata.
pub struct Log {
    file: File,
    length: usize,
    offset: usize,
    payload: Vec<u8>,
}

impl Log {
    pub fn create(arguments: &LogArguments) -> anyhow::Result<Self> {
        let length = (arguments.log_mib as usize) << 20;
        let create_file = || {
            let mut file = tempfile::tempfile_in(&arguments.directory)?;
            // Larger writes would create large folios in the page cache, of which a sync writes back more.
            for _ in 0..length / BLOCK_BYTES {
                file.write_all(&[1; BLOCK_BYTES])?;
            }
            file.sync_all().map(|()| file)
        };
        let file = create_file()
            .with_context(|| format!("cannot write a log in {}", arguments.directory.display()))?;
        Ok(Self {
            file,
            length,
            offset: 0,
            payload: Vec::new(),
        })
    }

    /// Writes whole blocks that hold `byte_count` bytes, and syncs them.
    fn append_durably(&mut self, byte_count: usize) -> io::Result<()> {
        let mut remaining = byte_count.next_multiple_of(BLOCK_BYTES);
        while remaining > 0 {
            let length = remaining.min(self.length - self.offset);
            self.payload.resize(self.payload.len().max(length), 2);
            self.file
                .write_all_at(&self.payload[..length], self.offset as u64)?;
            self.offset = (self.offset + length) % self.length;
            remaining -= length;
        }
        self.file.sync_data()
    }
}

/// Serves until the group stops. Only the primary has `backup_addresses`.
pub fn run_replica(
    listener: TcpListener,
    log: Log,
    backup_addresses: &[Address],
    group: &ThreadGroup,
) -> anyhow::Result<()> {
    let open_connection =
        |address| Connection::open(address, group.connect_deadline, group.control);
    let backups: Vec<_> = backup_addresses
        .iter()
        .map(open_connection)
        .collect::<anyhow::Result<_>>()?;
    let server = Server::new(listener)?;

    let queued_count = &AtomicUsize::new(0);
    let (log_sender, log_receiver) = mpsc::sync_channel(QUEUE_LENGTH_MAX);
    let (reply_sender, reply_receiver) = mpsc::sync_channel::<Vec<Frame>>(QUEUE_LENGTH_MAX);
    thread::scope(|scope| {
        let log_thread = group.spawn_thread(scope, "floor-log", move || {
            group.pin_thread();
            sync_frames(log, &log_receiver, &reply_sender, queued_count)
        });
        spawn_thread(scope, "floor-reply", move || {
            reply_to_groups(&reply_receiver, queued_count)
        });
        group.pin_thread();
        let result = forward_frames(server, &backups, log_sender, group);
        join_thread(log_thread).and(result)
    })
}

fn forward_frames(
    mut server: Server,
    backups: &[Connection],
    log_sender: SyncSender<Vec<Frame>>,
    group: &ThreadGroup,
) -> anyhow::Result<()> {
    let is_primary = !backups.is_empty();
    let mut buffer = Vec::new();
    while let Some(mut frames) = server.receive_batch(group.control, |settings| {
        if is_primary {
            settings.batch_interval_us
        } else {
            0
        }
    })? {
        if is_primary {
            let now = Instant::now();
            buffer.clear();
            for frame in &mut frames {
                frame.header.batch_wait_us = (now - frame.received_at).as_micros() as u32;
                frame.header.encode_frame(&mut buffer);
                frame.received_at = now;
            }
        }
        if log_sender.send(frames).is_err() {
            break;
        }
        for (id, backup) in (1..).zip(backups) {
            (&*backup.stream)
                .write_all(&buffer)
                .with_context(|| format!("cannot write to replica {id}"))?;
        }
    }
    Ok(())
}

/// Commits all waiting frames as one group. `queued_count` is the number of groups that the reply thread has to answer.
fn sync_frames(
    mut log: Log,
    receiver: &Receiver<Vec<Frame>>,
    reply_sender: &SyncSender<Vec<Frame>>,
    queued_count: &AtomicUsize,
) -> anyhow::Result<()> {
    let mut buffer = Vec::new();
    while let Ok(mut frames) = receiver.recv() {
        frames.extend(receiver.try_iter().take(QUEUE_LENGTH_MAX).flatten());
        let byte_count = frames
            .iter()
            .map(|frame| frame.header.count_frame_bytes())
            .sum();
        let started_at = Instant::now();
        log.append_durably(byte_count)
            .context("cannot sync the log")?;
        let sync_duration = started_at.elapsed();

        for frame in &mut frames {
            let batch_wait = Duration::from_micros(frame.header.batch_wait_us.into());
            frame.trace.set_duration(Stage::BatchWait, batch_wait);
            frame
                .trace
                .set_duration(Stage::SyncWait, started_at - frame.received_at);
            frame.trace.set_duration(Stage::Sync, sync_duration);
        }
        // A source's replies must stay in order, so this thread replies only while the reply thread is idle.
        if has_few_sources(&frames) && queued_count.load(Acquire) == 0 {
            write_replies(&mut frames, &mut buffer);
        } else {
            queued_count.fetch_add(1, Release);
            reply_sender
                .send(frames)
                .context("the reply thread has ended")?;
        }
    }
    Ok(())
}

/// Answers all waiting groups together, so that a backlog needs fewer writes per frame.
fn reply_to_groups(receiver: &Receiver<Vec<Frame>>, queued_count: &AtomicUsize) {
    let mut buffer = Vec::new();
    while let Ok(mut frames) = receiver.recv() {
        let mut group_count = 1;
        for group in receiver.try_iter().take(QUEUE_LENGTH_MAX) {
            frames.extend(group);
            group_count += 1;
        }
        write_replies(&mut frames, &mut buffer);
        queued_count.fetch_sub(group_count, Release);
    }
}

fn has_few_sources(frames: &[Frame]) -> bool {
    let mut sources = Vec::new();
    frames.iter().all(|frame| {
        if !sources.contains(&frame.header.source) {
            sources.push(frame.header.source);
        }
        sources.len() <= INLINE_SOURCE_COUNT_MAX
    })
}
