//! Tells a host that has vanished from one that only reads slowly.

use std::io;
use std::os::fd::RawFd;
use std::time::Duration;

/// The answer to the latest retransmission or probe may be under way.
const UNANSWERED_COUNT_MIN: u8 = 2;

/// The option's number in Linux 6.15 and later.
const TCP_RTO_MAX_MS: libc::c_int = 44;
/// By default, the interval of zero-window probes doubles up to 120 s.
const PROBE_INTERVAL_MAX_MS: libc::c_int = 8000;

/// Returns whether the kernel supports the limit.
fn limit_probe_interval(socket: RawFd) -> bool {
    let value = PROBE_INTERVAL_MAX_MS;
    let (pointer, length) = (
        (&raw const value).cast(),
        size_of_val(&value) as libc::socklen_t,
    );
    // SAFETY: the kernel reads `length` bytes at `pointer`, which is the size of `value`.
    unsafe { libc::setsockopt(socket, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, pointer, length) == 0 }
}

/// See [`kestrel_gateway::ReadPeerSilence`]. It also limits the interval of the probes on which later calls rely.
pub fn read_peer_silence(socket: RawFd) -> io::Result<Duration> {
    limit_probe_interval(socket);
    // SAFETY: `tcp_info` has only integer fields.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut length = size_of_val(&info) as libc::socklen_t;
    let pointer = (&raw mut info).cast();
    // SAFETY: the kernel writes at most `length` bytes at `pointer`, which is the size of `info`.
    if unsafe {
        libc::getsockopt(
            socket,
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            pointer,
            &raw mut length,
        )
    } != 0
    {
        return Err(io::Error::last_os_error());
    }
    if info.tcpi_retransmits.max(info.tcpi_probes) < UNANSWERED_COUNT_MIN {
        return Ok(Duration::ZERO);
    }
    let silence_ms = info.tcpi_last_ack_recv.min(info.tcpi_last_data_recv);
    Ok(Duration::from_millis(silence_ms.into()))
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsRawFd;

    use socket2::{SockFilter, SockRef};

    use super::*;

    /// Returns whether a peer that never reads is found silent within `check_count` checks, 100 ms apart.
    /// It drops all packets from the check `vanishing_index` on.
    fn is_peer_silent(vanishing_index: Option<u32>, check_count: u32) -> bool {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let peer = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut socket, _) = listener.accept().unwrap();
        let drop_packets_if_due = |index| {
            if vanishing_index == Some(index) {
                let filter = SockFilter::new(libc::BPF_RET as u16, 0, 0, 0);
                SockRef::from(&peer).attach_filter(&[filter]).unwrap();
            }
        };
        drop_packets_if_due(0);
        socket.set_nonblocking(true).unwrap();
        while socket.write(&[0; 65_536]).is_ok() {}

        (1..=check_count).any(|index| {
            drop_packets_if_due(index);
            std::thread::sleep(Duration::from_millis(100));
            !read_peer_silence(socket.as_raw_fd()).unwrap().is_zero()
        })
    }

    #[test]
    fn vanished_peer_is_silent_while_output_is_pending_and_a_slow_reader_is_not() {
        assert!(is_peer_silent(Some(0), 300));
        assert!(!is_peer_silent(None, 30));
    }

    #[test]
    fn peer_that_vanishes_after_a_long_zero_window_is_silent_if_the_kernel_limits_its_probe_interval()
     {
        let socket = TcpListener::bind("127.0.0.1:0").unwrap();
        if limit_probe_interval(socket.as_raw_fd()) {
            // Without the limit, the next two probes follow at about 26 s and 52 s.
            assert!(is_peer_silent(Some(150), 400));
        }
    }
}
