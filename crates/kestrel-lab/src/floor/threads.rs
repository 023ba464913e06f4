//! Starts, places and stops the floor's threads.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::thread::{Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use kestrel_replica::CpuLayout;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::bench::{Control, spawn_thread};

/// Threads that stop together.
pub struct ThreadGroup<'a> {
    pub control: &'a Control,
    /// A refused connection is retried until this time.
    pub connect_deadline: Instant,
    /// The CPUs that no thread is pinned to yet. `None` leaves the threads to the scheduler.
    free_cpus: Option<Arc<Mutex<Vec<usize>>>>,
}

impl<'a> ThreadGroup<'a> {
    pub fn new(control: &'a Control, connect_seconds: f64) -> Self {
        Self {
            control,
            connect_deadline: Instant::now() + Duration::from_secs_f64(connect_seconds),
            free_cpus: None,
        }
    }

    pub fn enable_pinning(&mut self) -> io::Result<()> {
        let allowed = sched_getaffinity(None)?;
        let cpus = (0..CpuSet::MAX_CPU)
            .rev()
            .filter(|cpu| allowed.is_set(*cpu));
        self.free_cpus = Some(Arc::new(Mutex::new(cpus.collect())));
        Ok(())
    }

    /// Returns a group of threads that stops by `control`, and takes its CPUs from the same list.
    pub fn share_cpus(&self, control: &'a Control) -> Self {
        Self {
            control,
            connect_deadline: self.connect_deadline,
            free_cpus: self.free_cpus.clone(),
        }
    }

    /// With pinning, gives the calling thread a short time slice and, if one is free, a CPU. Threads that it starts later
    /// would inherit both.
    pub fn pin_thread(&self) {
        let Some(free_cpus) = &self.free_cpus else {
            return;
        };
        CpuLayout::default().place_client().apply();
        if let Some(cpu) = free_cpus.lock().expect("no holder panics").pop() {
            let mut set = CpuSet::new();
            set.set(cpu);
            if let Err(error) = sched_setaffinity(None, &set) {
                eprintln!("warning: cannot pin a thread to CPU {cpu}: {error}");
            }
        }
    }

    /// Starts a thread whose failure stops the others.
    pub fn spawn_thread<'scope, T: Send + 'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        name: &str,
        function: impl FnOnce() -> anyhow::Result<T> + Send + 'scope,
    ) -> ScopedJoinHandle<'scope, anyhow::Result<T>> {
        let run_function =
            move || function().inspect_err(|_| self.control.has_failed.store(true, Relaxed));
        spawn_thread(scope, name, run_function)
    }
}
