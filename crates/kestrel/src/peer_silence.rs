//! Tells a host that has vanished from one that only reads slowly.

use std::io;
use std::os::fd::RawFd;
use std::time::Duration;

use kestrel_gateway::SocketProbes;

/// The answer to the latest retransmission or probe may be under way.
const UNANSWERED_COUNT_MIN: u8 = 2;

/// The option's number in Linux 6.15 and later.
const TCP_RTO_MAX_MS: libc::c_int = 44;
/// By default, the interval of zero-window probes doubles up to 120 s.
const PROBE_INTERVAL_MAX_MS: libc::c_int = 8000;

/// A value of `tcpi_state`.
const TCP_CLOSE: u8 = 7;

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

pub const SOCKET_PROBES: SocketProbes = SocketProbes {
    read_peer_silence,
    read_free_window: |socket| match limit_probe_interval(socket) {
        true => Ok(None),
        false => read_free_window(socket),
    },
};

/// Also returns whether the kernel has set `tcpi_snd_wnd`, as it does from Linux 5.4 on.
fn read_tcp_info(socket: RawFd) -> io::Result<(libc::tcp_info, bool)> {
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
    Ok((
        info,
        length as usize > std::mem::offset_of!(libc::tcp_info, tcpi_snd_wnd),
    ))
}

fn read_free_window(socket: RawFd) -> io::Result<Option<usize>> {
    // It is read before the window, so that an acknowledgement in between only lowers the result.
    let mut unacknowledged_bytes: libc::c_int = 0;
    // SAFETY: `TIOCOUTQ` writes one `c_int`.
    if unsafe { libc::ioctl(socket, libc::TIOCOUTQ, &raw mut unacknowledged_bytes) } != 0 {
        return Err(io::Error::last_os_error());
    }
    let (info, has_window) = read_tcp_info(socket)?;
    // On a closed socket, the write must proceed to its error.
    let is_limited = has_window && info.tcpi_state != TCP_CLOSE;
    Ok(is_limited
        .then(|| (info.tcpi_snd_wnd as usize).saturating_sub(unacknowledged_bytes as usize)))
}

/// It also limits the interval of the probes on which later calls rely.
fn read_peer_silence(socket: RawFd) -> io::Result<Duration> {
    limit_probe_interval(socket);
    let info = read_tcp_info(socket)?.0;
    if info.tcpi_retransmits.max(info.tcpi_probes) < UNANSWERED_COUNT_MIN {
        return Ok(Duration::ZERO);
    }
    let silence_ms = info.tcpi_last_ack_recv.min(info.tcpi_last_data_recv);
    Ok(Duration::from_millis(silence_ms.into()))
}

#[cfg(test)]
mod tests {
    use std::io::Write as _;
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsRawFd;

    use kestrel_gateway::WindowedSocket;
    use socket2::{SockFilter, SockRef, TcpKeepalive};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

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

    /// Writes `OUTPUT_BYTES` with `read_free_window`, as on a kernel before Linux 6.15. The peer reads nothing for 5 s, which
    /// is longer than keepalive takes, and then reads all or vanishes.
    async fn write_to_stalled_peer(is_vanishing: bool) -> io::Result<()> {
        const OUTPUT_BYTES: usize = 32 << 20;

        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        let mut peer = tokio::net::TcpStream::connect(listener.local_addr()?).await?;
        let (socket, _) = listener.accept().await?;
        let second = Duration::from_secs(1);
        let keepalive = TcpKeepalive::new().with_time(second).with_interval(second);
        SockRef::from(&socket).set_tcp_keepalive(&keepalive.with_retries(3))?;
        socket.set_nodelay(true)?;
        let mut socket = WindowedSocket::new(socket, read_free_window);

        let output = vec![0; OUTPUT_BYTES];
        let run_peer = async {
            tokio::time::sleep(5 * second).await;
            if is_vanishing {
                let filter = SockFilter::new(libc::BPF_RET as u16, 0, 0, 0);
                return SockRef::from(&peer).attach_filter(&[filter]);
            }
            peer.read_exact(&mut output.clone()).await.map(drop)
        };
        // Without keepalive, the kernel gives up after more than 15 minutes.
        let write = tokio::time::timeout(60 * second, socket.write_all(&output));
        let (write_result, peer_result) = tokio::join!(write, run_peer);
        write_result.expect("the write has ended").and(peer_result)
    }

    #[tokio::test]
    async fn keepalive_finds_a_peer_that_vanishes_behind_a_zero_window_and_keeps_a_slow_reader() {
        let (vanished, slow) =
            tokio::join!(write_to_stalled_peer(true), write_to_stalled_peer(false));
        assert_eq!(vanished.unwrap_err().kind(), io::ErrorKind::TimedOut);
        slow.unwrap();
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
