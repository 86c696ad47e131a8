//! The threads that clients run on.

use std::io;
use std::sync::Arc;

use kvfence_net::revocable::enable_interruptions;
use kvfence_net::{WorkerPool, get_default_thread_count, request_short_time_slice};
use tokio::runtime::Handle;

use crate::callbacks::CallbackPool;
use crate::log::Logger;

/// The threads that clients run on. Clones share them.
#[derive(Clone)]
pub struct Runtime {
    pub(crate) workers: Arc<WorkerPool>,
    control: Arc<WorkerPool>,
    pub(crate) callbacks: Arc<CallbackPool>,
    pub(crate) logger: Arc<Logger>,
}

impl Runtime {
    /// Starts `thread_count` I/O threads; by default one for each core, at most 32.
    pub fn new(thread_count: Option<usize>) -> io::Result<Self> {
        crate::panics::install_panic_hook();
        let workers = WorkerPool::new("kvfence-io", thread_count.unwrap_or_else(get_default_thread_count))?;
        let control = WorkerPool::new("kvfence-control", 3)?;
        control.get_handle(1).spawn(async { request_short_time_slice() });
        control.get_handle(2).spawn(async { enable_interruptions() });
        Ok(Self {
            workers: Arc::new(workers),
            callbacks: CallbackPool::new(control.get_handle(0).clone())?,
            control: Arc::new(control),
            logger: Arc::default(),
        })
    }

    /// The thread for seeds and timers.
    pub(crate) fn control(&self) -> &Handle {
        self.control.get_handle(0)
    }

    /// The thread for deadlines, which nothing else may delay.
    pub(crate) fn deadlines(&self) -> &Handle {
        self.control.get_handle(1)
    }

    /// The thread for work that may block or take long, such as scans of the host cache. Those allocate megabytes, and glibc keeps freed memory
    /// for each thread, so they must not move between threads.
    pub(crate) fn maintenance(&self) -> &Handle {
        self.control.get_handle(2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the calling thread's time slice in nanoseconds, on a kernel that shows it.
    fn read_time_slice() -> Option<u64> {
        let text = std::fs::read_to_string("/proc/thread-self/sched").ok()?;
        text.lines().find(|line| line.starts_with("se.slice"))?.split_whitespace().last()?.parse().ok()
    }

    #[tokio::test]
    async fn deadline_thread_has_the_shortest_time_slice() {
        let read_short_slice = || {
            request_short_time_slice();
            read_time_slice()
        };
        let expected_slice = std::thread::spawn(read_short_slice).join().unwrap();
        let runtime = Runtime::new(Some(1)).unwrap();
        assert_eq!(runtime.deadlines().spawn(async { read_time_slice() }).await.unwrap(), expected_slice);
    }
}
