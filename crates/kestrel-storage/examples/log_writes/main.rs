//! Compares ways to make a log durable, and measures how background writes disturb it. See `journal/log-writes.md`.
//!
//! Usage: `cargo run --release -p kestrel-storage --example log_writes -- DIRECTORY SECONDS CASE...`
//!
//! A case is `METHOD[,KEY=VALUE]...`. The methods are `buffered`, `direct`, `dsync`, `uring` and `uring-dsync`. The keys:
//!
//! | Key | Default | Meaning |
//! |---|---|---|
//! | `writers` | 7 | Logs on the disk. All receive the same records |
//! | `depth` | 1 | Writes in flight per log |
//! | `rate` | 150000 | Requests of 64 bytes per second, which arrive in groups every 100 us |
//! | `kib` | 0 | Size of each background write. With 0 there are none |
//! | `pause_us` | 0 | Time from the start of one background write to the next |
//! | `file_mib` | 100 | A background file is synced and replaced at this size |
//! | `cached` | 0 | With 1, background writes use the page cache |
//! | `overwrite` | 0 | With 1, background writes reuse the blocks of one file |
//! | `gradual` | 0 | With 1, a background file is removed as a prune does it |
//!
//! The output is the time from the arrival of a group until all logs hold it durably.

mod writer;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use kestrel_storage::{Disk, RealDisk};
use writer::{BLOCK_BYTES, LOG_BYTES, Method, Writer};

const GROUP_INTERVAL: Duration = Duration::from_micros(100);
const REQUEST_BYTES: usize = 64;
/// Groups at the start that are not measured.
const WARMUP_GROUP_COUNT: usize = 2000;

struct Case {
    method: Method,
    settings: BTreeMap<String, usize>,
    start: Instant,
    group_count: usize,
}

impl Case {
    fn get_setting(&self, key: &str, default: usize) -> usize {
        self.settings.get(key).copied().unwrap_or(default)
    }

    fn get_arrival(&self, group: usize) -> Instant {
        self.start + GROUP_INTERVAL * group as u32
    }
}

fn sleep_until(deadline: Instant) {
    thread::sleep(deadline.saturating_duration_since(Instant::now()));
}

/// Writes whatever has arrived, repeatedly. Returns each write's end group and completion time. `cursor` holds the
/// next group and the next offset of the log.
fn run_writer(
    case: &Case,
    path: &Path,
    cursor: &Mutex<(usize, usize)>,
) -> io::Result<Vec<(usize, Instant)>> {
    let (mut writer, mut completions) = (Writer::open(path, case.method)?, Vec::new());
    let group_bytes =
        case.get_setting("rate", 150_000) * REQUEST_BYTES * GROUP_INTERVAL.as_micros() as usize
            / 1_000_000;
    loop {
        let mut guard = cursor.lock().expect("no holder of the lock panics");
        let (next_group, offset) = *guard;
        if next_group >= case.group_count {
            return Ok(completions);
        }
        sleep_until(case.get_arrival(next_group));
        let end_group =
            (case.start.elapsed().as_micros() / GROUP_INTERVAL.as_micros()) as usize + 1;
        let length = ((end_group - next_group) * group_bytes)
            .next_multiple_of(BLOCK_BYTES)
            .min(LOG_BYTES / 2);
        let offset = if offset + length > LOG_BYTES {
            0
        } else {
            offset
        };
        *guard = (end_group, offset + length);
        drop(guard);
        writer.write_durably(offset, length)?;
        completions.push((end_group, Instant::now()));
    }
}

/// Returns the latency of each group on one log. A group is durable only once every earlier one is.
fn run_log(case: &Case, path: &Path) -> io::Result<Vec<Duration>> {
    let cursor = Mutex::new((0, 0));
    let results: io::Result<Vec<_>> = thread::scope(|scope| {
        let spawn = |_| scope.spawn(|| run_writer(case, path, &cursor));
        let handles: Vec<_> = (0..case.get_setting("depth", 1)).map(spawn).collect();
        handles
            .into_iter()
            .map(|handle| handle.join().expect("a writer panicked"))
            .collect()
    });
    let mut completions = results?.concat();
    completions.sort_unstable();
    let (mut latencies, mut durable_at) = (Vec::new(), case.start);
    for (end_group, completed_at) in completions {
        durable_at = durable_at.max(completed_at);
        latencies
            .extend((latencies.len()..end_group).map(|group| durable_at - case.get_arrival(group)));
    }
    Ok(latencies)
}

/// Writes files as checkpoints and the archive do, until the case ends. Returns the bytes written.
fn run_background(case: &Case, log_path: &Path) -> io::Result<usize> {
    let (slice_bytes, file_bytes) = (
        case.get_setting("kib", 0) << 10,
        case.get_setting("file_mib", 100) << 20,
    );
    let method = if case.get_setting("cached", 0) == 1 {
        Method::Buffered
    } else {
        Method::Direct
    };
    let (path, mut written_bytes) = (log_path.with_extension("background"), 0);
    let is_running = || slice_bytes > 0 && Instant::now() < case.get_arrival(case.group_count);
    while is_running() {
        let mut writer = Writer::open(&path, method)?;
        sleep_until(case.start);
        for offset in (0..file_bytes)
            .step_by(slice_bytes)
            .take_while(|_| is_running())
        {
            let deadline =
                Instant::now() + Duration::from_micros(case.get_setting("pause_us", 0) as u64);
            writer.write(offset, slice_bytes)?;
            written_bytes += slice_bytes;
            sleep_until(deadline);
        }
        writer.file.sync_data()?;
        drop(writer);
        if case.get_setting("gradual", 0) == 1 {
            RealDisk::new("").remove_file_gradually(&path.to_string_lossy())?;
        } else if case.get_setting("overwrite", 0) == 0 {
            fs::remove_file(&path)?;
        }
    }
    Ok(written_bytes)
}

fn run_case(directory: &Path, seconds: f64, description: &str) -> io::Result<()> {
    let mut fields = description.split(',');
    let method = Method::parse(fields.next().unwrap_or_default())?;
    let parse_setting = |field: &str| {
        field
            .split_once('=')
            .and_then(|(key, value)| Some((key.into(), value.parse().ok()?)))
    };
    let settings = fields
        .map(parse_setting)
        .collect::<Option<_>>()
        .ok_or(io::Error::other("expected KEY=NUMBER"))?;
    let group_count = (seconds / GROUP_INTERVAL.as_secs_f64()) as usize + WARMUP_GROUP_COUNT;
    let mut case = Case {
        method,
        settings,
        start: Instant::now(),
        group_count,
    };
    let paths: Vec<_> = (0..case.get_setting("writers", 7))
        .map(|index| directory.join(format!("{index}.log")))
        .collect();
    for path in &paths {
        writer::prewrite_file(path, LOG_BYTES)?;
        let background_bytes =
            case.get_setting("overwrite", 0) * (case.get_setting("file_mib", 100) << 20);
        writer::prewrite_file(&path.with_extension("background"), background_bytes)?;
    }
    case.start = Instant::now() + Duration::from_millis(200);
    let (mut latencies, mut background_bytes) = (vec![Duration::ZERO; group_count], 0);
    thread::scope(|scope| {
        let spawn = |path| {
            let case = &case;
            (
                scope.spawn(move || run_log(case, path)),
                scope.spawn(move || run_background(case, path)),
            )
        };
        for (log, background) in paths
            .iter()
            .map(PathBuf::as_path)
            .map(spawn)
            .collect::<Vec<_>>()
        {
            let log_latencies = log.join().expect("a log panicked")?;
            latencies
                .iter_mut()
                .zip(log_latencies)
                .for_each(|(slowest, latency)| *slowest = latency.max(*slowest));
            background_bytes += background.join().expect("a background writer panicked")?;
        }
        io::Result::Ok(())
    })?;
    let latencies = &mut latencies[WARMUP_GROUP_COUNT..];
    latencies.sort_unstable();
    let [p50, p99, p999] =
        [500, 990, 999].map(|rank| latencies[latencies.len() * rank / 1000].as_micros());
    let background_rate =
        background_bytes as f64 / 1e6 / case.start.elapsed().as_secs_f64() / paths.len() as f64;
    println!("{description} {p50} {p99} {p999} {background_rate:.0}");
    Ok(())
}

fn main() -> io::Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [parent, seconds, cases @ ..] = &arguments[..] else {
        return Err(io::Error::other(
            "usage: log_writes DIRECTORY SECONDS CASE...",
        ));
    };
    let (directory, seconds) = (
        tempfile::tempdir_in(parent)?,
        seconds.parse().map_err(io::Error::other)?,
    );
    println!("case p50_us p99_us p999_us background_MB/s");
    cases
        .iter()
        .try_for_each(|case| run_case(directory.path(), seconds, case))
}
