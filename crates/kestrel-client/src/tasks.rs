//! Runs the work that must not depend on the application's polling: lease renewals, mass cancels and label lookups.

use std::sync::OnceLock;

use tokio::runtime::{Builder, Handle};
use tokio::sync::watch;
use tokio::task::JoinHandle;

/// Its thread starts with the first task, and drops all tasks when the client has closed.
pub struct TaskThread {
    runtime: OnceLock<Handle>,
    is_client_running: watch::Receiver<()>,
}

impl TaskThread {
    pub fn new(is_client_running: watch::Receiver<()>) -> Self {
        Self {
            runtime: OnceLock::new(),
            is_client_running,
        }
    }

    /// # Panics
    /// If no thread can be started.
    pub fn spawn_task<F: Future<Output: Send> + Send + 'static>(
        &self,
        task: F,
    ) -> JoinHandle<F::Output> {
        self.runtime.get_or_init(|| self.start_thread()).spawn(task)
    }

    fn start_thread(&self) -> Handle {
        let runtime = Builder::new_current_thread().enable_time().build();
        let runtime = runtime.expect("a runtime without I/O needs no resources");
        let handle = runtime.handle().clone();
        let mut is_client_running = self.is_client_running.clone();
        std::thread::Builder::new()
            .name("kestrel-tasks".into())
            .spawn(move || runtime.block_on(is_client_running.changed()))
            .expect("cannot start the thread kestrel-tasks");
        handle
    }
}
