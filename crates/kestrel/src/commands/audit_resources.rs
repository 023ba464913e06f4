//! What the audit commands share: their threads and priority beside a trading replica, and their progress bar.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use crate::output::Progress;

/// Smaller inputs take a fraction of a second, and keep their priority so that a busy machine does not stall them.
const BACKGROUND_BYTES_MIN: u64 = 16 << 20;
const THREAD_COUNT_MAX: u16 = 1024;
/// The arguments of `ioprio_set(2)` for the calling thread and the idle class.
const IOPRIO_WHO_PROCESS: libc::c_int = 1;
const IOPRIO_IDLE: libc::c_int = 3 << 13;

#[derive(clap::Args, Default)]
pub struct ResourceArguments {
    /// Threads that check signatures and format rows [default: one per CPU]
    #[arg(long = "threads", value_name = "N", value_parser = parse_thread_count)]
    pub thread_count: Option<NonZeroUsize>,
    /// Compete for the CPUs and the disk, instead of using only what other processes leave idle
    #[arg(long = "normal-priority")]
    has_normal_priority: bool,
}

fn parse_thread_count(text: &str) -> Result<NonZeroUsize, String> {
    let count = text.parse::<NonZeroUsize>().ok();
    count
        .filter(|count| count.get() <= THREAD_COUNT_MAX.into())
        .ok_or_else(|| format!("expected 1 to {THREAD_COUNT_MAX}"))
}

impl ResourceArguments {
    /// Prepares this process for a job that reads `input_bytes`.
    pub fn prepare_process(&self, input_bytes: u64) {
        if input_bytes < BACKGROUND_BYTES_MIN {
            return;
        }
        if !self.has_normal_priority {
            lower_priority();
        }
        // Without it, the replay takes the page faults of the growing book, which is only slower.
        _ = kestrel_memory::start_prefault_thread();
    }
}

/// Moves this thread, and those that it starts, to the idle classes of the CPU and I/O schedulers. A refusal only costs
/// other processes latency, so it is ignored.
fn lower_priority() {
    // SAFETY: `sched_param` holds only integers and outlives the call. `ioprio_set` takes no pointer.
    unsafe {
        let parameters: libc::sched_param = std::mem::zeroed();
        libc::sched_setscheduler(0, libc::SCHED_IDLE, &raw const parameters);
        libc::syscall(libc::SYS_ioprio_set, IOPRIO_WHO_PROCESS, 0, IOPRIO_IDLE);
    }
}

/// Returns the total length of `paths`. A pipe may have any length, and counts as the largest.
pub fn measure_files(paths: &[PathBuf]) -> u64 {
    let files = paths.iter().filter_map(|path| path.metadata().ok());
    files
        .map(|metadata| {
            if metadata.is_file() {
                metadata.len()
            } else {
                u64::MAX
            }
        })
        .fold(0, u64::saturating_add)
}

/// Returns the total length of the files in `directory`.
pub fn measure_directory(directory: &Path) -> u64 {
    let entries = directory.read_dir().into_iter().flatten().flatten();
    measure_files(&entries.map(|entry| entry.path()).collect::<Vec<_>>())
}

/// Shows `progress` in `bar`, which it creates at the first call.
pub fn update_progress(
    bar: &mut Option<Progress>,
    label: &'static str,
    progress: kestrel_audit::Progress,
) {
    bar.get_or_insert_with(|| Progress::new(label, progress.total))
        .update(progress.completed, progress.request_count);
}
