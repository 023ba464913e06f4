//! Writes no more than the peer's receive window takes, on kernels that probe a closed window too rarely.
//!
//! While the kernel holds output that it cannot send, it sends no keepalive probe, and the interval of its window probes
//! grows to 120 s. With that output kept in the process, keepalive finds a vanished host, and a slow reader answers it.

use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

/// No event announces that the window has opened, so it is polled at an interval that doubles between these.
const POLL_INTERVAL_MIN: Duration = Duration::from_millis(1);
const POLL_INTERVAL_MAX: Duration = Duration::from_millis(64);

type ReadFreeWindow = fn(RawFd) -> io::Result<Option<usize>>;

pub struct WindowedSocket {
    socket: TcpStream,
    read_free_window: ReadFreeWindow,
    /// What remains of the latest result of `read_free_window`.
    free_bytes: usize,
    poll_interval: Duration,
    poll_timer: Option<Pin<Box<Sleep>>>,
}

impl WindowedSocket {
    pub fn new(socket: TcpStream, read_free_window: ReadFreeWindow) -> Self {
        Self {
            socket,
            read_free_window,
            free_bytes: 0,
            poll_interval: POLL_INTERVAL_MIN,
            poll_timer: None,
        }
    }

    fn poll_window(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.free_bytes == 0 {
            if let Some(timer) = &mut self.poll_timer {
                ready!(timer.as_mut().poll(context));
                self.poll_interval = POLL_INTERVAL_MAX.min(2 * self.poll_interval);
            }
            let free_bytes = (self.read_free_window)(self.socket.as_raw_fd())?;
            self.free_bytes = free_bytes.unwrap_or(usize::MAX);
            self.poll_timer = (self.free_bytes == 0).then(|| Box::pin(sleep(self.poll_interval)));
        }
        self.poll_interval = POLL_INTERVAL_MIN;
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for WindowedSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl AsyncWrite for WindowedSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_window(context))?;
        let bytes = &bytes[..bytes.len().min(self.free_bytes)];
        let length = ready!(Pin::new(&mut self.socket).poll_write(context, bytes))?;
        self.free_bytes -= length;
        Poll::Ready(Ok(length))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
