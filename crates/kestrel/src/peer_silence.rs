//! Tells a host that has vanished from one that only reads slowly.

use std::io;
use std::os::fd::RawFd;
use std::time::Duration;

/// The answer to the latest retransmission or probe may be under way.
const UNANSWERED_COUNT_MIN: u8 = 2;

/// See [`kestrel_gateway::ReadPeerSilence`].
pub fn read_peer_silence(socket: RawFd) -> io::Result<Duration> {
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
    fn is_peer_silent(drops_packets: bool, check_count: u32) -> bool {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let peer = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut socket, _) = listener.accept().unwrap();
        if drops_packets {
            let filter = SockFilter::new(libc::BPF_RET as u16, 0, 0, 0);
            SockRef::from(&peer).attach_filter(&[filter]).unwrap();
        }
        socket.set_nonblocking(true).unwrap();
        while socket.write(&[0; 65_536]).is_ok() {}

        (0..check_count).any(|_| {
            std::thread::sleep(Duration::from_millis(100));
            !read_peer_silence(socket.as_raw_fd()).unwrap().is_zero()
        })
    }

    #[test]
    fn vanished_peer_is_silent_while_output_is_pending_and_a_slow_reader_is_not() {
        assert!(is_peer_silent(true, 300));
        assert!(!is_peer_silent(false, 30));
    }
}
