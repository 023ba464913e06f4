//! Frees the memory of a process after its sockets have closed (journal/failover-gap.md).
//!
//! Linux unmaps the memory of an ending process before it closes its files, which hides a crash from the peers for 25 to
//! 50 ms. It skips that step while another process shares the address space.

use std::ffi::{c_int, c_uint, c_void};
use std::os::fd::AsRawFd;
use std::{io, mem, ptr};

const STACK_BYTES: usize = 64 << 10;

/// Starts a child process that shares this one's address space, sleeps until this one has ended, and then exits.
/// Returns its process id.
pub fn start_exit_helper() -> io::Result<c_int> {
    let (reader, writer) = io::pipe()?;
    let stack = Vec::leak(vec![0_u128; STACK_BYTES / size_of::<u128>()]);
    let argument = ptr::without_provenance_mut(reader.as_raw_fd() as usize);

    // SAFETY: The child uses only `stack`, which is never freed. It inherits a full signal mask, so it runs no handler.
    unsafe {
        let (mut all_signals, mut previous_mask) = mem::zeroed();
        libc::sigfillset(&raw mut all_signals);
        libc::pthread_sigmask(
            libc::SIG_SETMASK,
            &raw const all_signals,
            &raw mut previous_mask,
        );
        let stack_top = stack.as_mut_ptr_range().end.cast();
        let process_id = libc::clone(wait_for_parent, stack_top, libc::CLONE_VM, argument);
        let error = io::Error::last_os_error();
        libc::pthread_sigmask(libc::SIG_SETMASK, &raw const previous_mask, ptr::null_mut());
        if process_id < 0 {
            return Err(error);
        }
        mem::forget(writer);
        Ok(process_id)
    }
}

/// Closes every inherited file except the pipe `reader`, and reads that to its end. The child shares the thread-local
/// storage of its creator, so it makes only raw system calls.
extern "C" fn wait_for_parent(reader: *mut c_void) -> c_int {
    let reader = reader.addr();
    let mut byte = 0_u8;
    // SAFETY: The child has its own file table. The calls read a C string, and write at most `byte`.
    unsafe {
        libc::syscall(libc::SYS_prctl, libc::PR_SET_NAME, c"exit-helper".as_ptr());
        if libc::syscall(libc::SYS_close_range, 0, reader.wrapping_sub(1), 0) == 0
            && libc::syscall(libc::SYS_close_range, reader + 1, c_uint::MAX, 0) == 0
        {
            libc::syscall(libc::SYS_read, reader, &raw mut byte, size_of::<u8>());
        }
    }
    0
}

#[cfg(all(test, not(miri)))]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::process::{Command, Stdio};
    use std::time::{Duration, Instant};
    use std::{env, fs, thread};

    use super::*;

    const PARENT_VARIABLE: &str = "KESTREL_TEST_EXIT_HELPER_PARENT";

    fn wait_until(description: &str, condition: impl Fn() -> bool) {
        let deadline = Instant::now() + Duration::from_secs(60);
        while !condition() {
            assert!(
                Instant::now() < deadline,
                "timed out waiting until {description}"
            );
            thread::sleep(Duration::from_millis(1));
        }
    }

    /// The test runs itself again as the helper's parent.
    #[test]
    fn helper_holds_only_its_pipe_and_ends_with_a_killed_parent() {
        if env::var_os(PARENT_VARIABLE).is_some() {
            eprintln!("{}", start_exit_helper().unwrap());
            io::stdin().lines().next();
            return;
        }
        let mut parent = Command::new(env::current_exe().unwrap())
            .args(["helper_holds_only_its_pipe", "--nocapture"])
            .env(PARENT_VARIABLE, "1")
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let mut lines = BufReader::new(parent.stderr.take().unwrap()).lines();
        let helper_id: u32 = lines.next().unwrap().unwrap().parse().unwrap();
        let read_status =
            || fs::read_to_string(format!("/proc/{helper_id}/status")).unwrap_or_default();

        wait_until("the helper sleeps", || read_status().contains("(sleeping)"));
        assert_eq!(
            fs::read_dir(format!("/proc/{helper_id}/fd"))
                .unwrap()
                .count(),
            1
        );
        parent.kill().unwrap();
        parent.wait().unwrap();
        wait_until("the helper frees the memory", || {
            !read_status().contains("VmRSS")
        });
    }
}
