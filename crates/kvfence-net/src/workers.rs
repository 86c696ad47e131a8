//! A pool of I/O threads, each with its own event loop.

use std::future::Future;
use std::io;
use std::num::NonZero;
use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use crate::threads::{block_signals, spawn_client_thread};

const MAX_DEFAULT_THREAD_COUNT: usize = 32;

/// Returns the number of usable cores, at most 32.
pub fn get_default_thread_count() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get).min(MAX_DEFAULT_THREAD_COUNT)
}

/// Threads that each run a single-threaded tokio runtime. A task stays on its thread, so create
/// its sockets inside it (`TcpStream::from_std`). Dropping the pool ends the threads and their
/// tasks without waiting for them.
pub struct WorkerPool {
    workers: Vec<(Handle, oneshot::Sender<()>)>,
    next_index: AtomicUsize,
}

impl WorkerPool {
    /// Starts `thread_count` threads, at least one, named `name`.
    pub fn new(name: &str, thread_count: usize) -> io::Result<Self> {
        let workers = (0..thread_count.max(1)).map(|_| {
            let runtime = Builder::new_current_thread()
                .enable_all()
                .thread_name(name)
                .on_thread_start(|| _ = block_signals())
                .build()?;
            let (handle, (stop_sender, stop_receiver)) = (runtime.handle().clone(), oneshot::channel());
            spawn_client_thread(name, move || {
                _ = runtime.block_on(stop_receiver);
                // A blocking task that hangs must not keep this thread alive.
                runtime.shutdown_background();
            })?;
            Ok((handle, stop_sender))
        });
        Ok(Self { workers: workers.collect::<io::Result<_>>()?, next_index: AtomicUsize::new(0) })
    }

    /// The number of threads.
    pub fn thread_count(&self) -> usize {
        self.workers.len()
    }

    /// Returns the runtime of thread `index`, modulo the number of threads.
    pub fn get_handle(&self, index: usize) -> &Handle {
        &self.workers[index % self.workers.len()].0
    }

    /// Runs `task` on the next thread in turn.
    pub fn spawn<T: Send + 'static>(&self, task: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
        self.get_handle(self.next_index.fetch_add(1, Ordering::Relaxed)).spawn(task)
    }
}
