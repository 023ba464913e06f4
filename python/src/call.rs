//! Runs a future of the Rust client on a Python thread, which blocks or belongs to an event loop.
//!
//! A signal handler can raise an exception in any Python code, and after any call of a native method. So a call first
//! builds its final Python object, then runs the pending handlers, and only then marks the result or event as received.
//! The package reads that object through a property and returns it at once: the interpreter runs no handler there.

use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::Duration;

use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};

use crate::errors::NotSentError;
use crate::process_bound::ProcessBound;

/// A blocked call runs Python's signal handlers at this interval, so that Ctrl-C ends it.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(50);

type BoxedFuture = Pin<Box<dyn Future<Output = PyResult<Py<PyAny>>> + Send>>;

/// The thread that drives one client's timeouts. It runs no future.
pub struct Timers {
    runtime: Option<Runtime>,
    process_id: u32,
}

impl Timers {
    pub fn start() -> io::Result<Arc<Self>> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("kestrel-timers")
            .enable_time()
            .build()?;
        Ok(Arc::new(Self {
            runtime: Some(runtime),
            process_id: std::process::id(),
        }))
    }

    /// The child of a fork has none of the client's threads, so its calls would never finish.
    pub fn check_process(&self) -> PyResult<()> {
        if std::process::id() == self.process_id {
            return Ok(());
        }
        Err(NotSentError::new_err(format!(
            "not sent: the client belongs to process {}; connect again after a fork",
            self.process_id
        )))
    }

    /// Returns a call that awaits `future`, and passes its output to `convert`.
    pub fn create_call<T, Output: for<'py> IntoPyObject<'py>>(
        self: &Arc<Self>,
        future: impl Future<Output = T> + Send + 'static,
        convert: impl FnOnce(Python<'_>, T) -> PyResult<Output> + Send + 'static,
    ) -> Call {
        let future = async move {
            let output = future.await;
            Python::attach(|py| convert(py, output)?.into_py_any(py))
        };
        Call {
            future: Mutex::new(Some(Box::pin(future) as BoxedFuture)).into(),
            waker: OnceLock::new(),
            timers: self.clone(),
        }
    }
}

impl Drop for Timers {
    fn drop(&mut self) {
        match self.runtime.take() {
            Some(runtime) if std::process::id() == self.process_id => runtime.shutdown_background(),
            // In the child of a fork, the thread may have left a lock held.
            runtime => std::mem::forget(runtime),
        }
    }
}

struct ThreadWaker(Thread);

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

/// One wait of one caller. Deleting it abandons the wait.
#[pyclass(frozen, generic, module = "kestrel._native")]
pub struct Call {
    future: ProcessBound<Mutex<Option<BoxedFuture>>>,
    /// Set for a call on an event loop.
    waker: OnceLock<Waker>,
    timers: Arc<Timers>,
}

impl Call {
    fn take_future(&self) -> Option<BoxedFuture> {
        let mut future = self.future.lock().expect("no holder of the lock panics");
        future.take()
    }

    fn take_unfinished_future(&self) -> PyResult<BoxedFuture> {
        self.timers.check_process()?;
        self.take_future()
            .ok_or_else(|| PyRuntimeError::new_err("the call has finished"))
    }

    fn poll_future(&self, future: &mut BoxedFuture, waker: &Waker) -> Poll<PyResult<Py<PyAny>>> {
        let _guard = self.timers.runtime.as_ref().map(Runtime::enter);
        future.as_mut().poll(&mut Context::from_waker(waker))
    }
}

#[pymethods]
impl Call {
    /// Blocks until the call has finished. Other Python threads run meanwhile.
    #[getter(output)]
    fn wait_for_output(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let mut future = self.take_unfinished_future()?;
        let waker = Waker::from(Arc::new(ThreadWaker(thread::current())));
        loop {
            if let Poll::Ready(result) = self.poll_future(&mut future, &waker) {
                return result;
            }
            py.detach(|| thread::park_timeout(SIGNAL_CHECK_INTERVAL));
            py.check_signals()?;
        }
    }

    /// Makes `notifier` report `token` whenever the call can progress.
    fn set_notifier(&self, notifier: &Notifier, token: u64) {
        let queue = notifier.queue.clone();
        _ = self.waker.set(Arc::new(TokenWaker { queue, token }).into());
    }

    /// Polls the call. Returns `(output,)`, or `None` if it has not finished.
    #[getter(ready_output)]
    fn poll_output(&self) -> PyResult<Option<(Py<PyAny>,)>> {
        let mut future = self.take_unfinished_future()?;
        match self.poll_future(&mut future, self.waker.get().unwrap_or(Waker::noop())) {
            Poll::Ready(result) => Ok(Some((result?,))),
            Poll::Pending => {
                *self.future.lock().expect("no holder of the lock panics") = Some(future);
                Ok(None)
            }
        }
    }
}

/// The tokens of the calls that can progress. The socket pair holds one byte while there are any.
struct TokenQueue {
    tokens: Mutex<Vec<u64>>,
    sender: UnixStream,
    receiver: UnixStream,
}

impl TokenQueue {
    fn lock_tokens(&self) -> MutexGuard<'_, Vec<u64>> {
        self.tokens.lock().expect("no holder of the lock panics")
    }
}

struct TokenWaker {
    queue: Arc<TokenQueue>,
    token: u64,
}

impl Wake for TokenWaker {
    fn wake(self: Arc<Self>) {
        let mut tokens = self.queue.lock_tokens();
        tokens.push(self.token);
        let is_first = tokens.len() == 1;
        drop(tokens);
        if is_first {
            // It fails only if the socket is full, and so already readable.
            _ = (&self.queue.sender).write(&[0]);
        }
    }
}

/// Wakes an event loop through a file descriptor, once for any number of calls.
#[pyclass(frozen, module = "kestrel._native")]
pub struct Notifier {
    queue: Arc<TokenQueue>,
}

#[pymethods]
impl Notifier {
    #[new]
    fn new() -> io::Result<Self> {
        let (sender, receiver) = UnixStream::pair()?;
        sender.set_nonblocking(true)?;
        receiver.set_nonblocking(true)?;
        let queue = Arc::new(TokenQueue {
            tokens: Mutex::default(),
            sender,
            receiver,
        });
        Ok(Self { queue })
    }

    fn fileno(&self) -> RawFd {
        self.queue.receiver.as_raw_fd()
    }

    fn list_tokens(&self) -> Vec<u64> {
        self.queue.lock_tokens().clone()
    }

    /// Removes the oldest `count` tokens.
    fn remove_tokens(&self, count: usize) {
        let mut tokens = self.queue.lock_tokens();
        tokens.drain(..count);
        if tokens.is_empty() {
            // The lock is held, so that the byte of the next token is written after this read.
            _ = (&self.queue.receiver).read(&mut [0; 16]);
        }
    }
}
