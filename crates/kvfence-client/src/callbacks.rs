//! Runs the callbacks of ended calls, on one thread unless a callback blocks.
//!
//! A thread for each callback would not do: glibc gives each new thread an arena of its own, which reserves 64 MiB of
//! address space and keeps the memory that is freed in it for the life of the process.

use std::collections::VecDeque;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use std::time::Duration;

use kvfence_net::spawn_client_thread;
use tokio::runtime::Handle;

use crate::sync::Mutex;

/// Another thread starts when the queue has not advanced for this long, and all threads are inside callbacks.
const BLOCKED_TIMEOUT: Duration = Duration::from_millis(10);
const THREAD_NAME: &str = "kvfence-notify";

type Callback = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct Queue {
    callbacks: VecDeque<Callback>,
    thread_count: usize,
    /// The threads that are inside a callback.
    busy_count: usize,
    started_count: u64,
    is_watched: bool,
}

pub(crate) struct CallbackPool {
    /// Runs [`Self::watch_queue`].
    runtime: Handle,
    /// Wakes a thread that lives as long as the pool, so that callbacks also run at the process's thread limit.
    resident_thread: Sender<Arc<Self>>,
    queue: Mutex<Queue>,
}

impl CallbackPool {
    pub(crate) fn new(runtime: Handle) -> io::Result<Arc<Self>> {
        let (resident_thread, wakeups) = channel::<Arc<Self>>();
        spawn_client_thread(THREAD_NAME, move || wakeups.into_iter().for_each(Self::run_callbacks))?;
        Ok(Arc::new(Self { runtime, resident_thread, queue: Mutex::default() }))
    }

    /// Never blocks.
    pub(crate) fn submit(self: Arc<Self>, callback: impl FnOnce() + Send + 'static) {
        let mut queue = self.queue.lock();
        queue.callbacks.push_back(Box::new(callback));
        if queue.thread_count == 0 {
            queue.thread_count = 1;
            drop(queue);
            _ = self.resident_thread.send(self.clone());
        } else if !std::mem::replace(&mut queue.is_watched, true) {
            drop(queue);
            self.runtime.clone().spawn(self.watch_queue());
        }
    }

    fn run_callbacks(self: Arc<Self>) {
        let mut queue = self.queue.lock();
        while let Some(callback) = queue.callbacks.pop_front() {
            queue.busy_count += 1;
            queue.started_count += 1;
            drop(queue);
            _ = catch_unwind(AssertUnwindSafe(callback));
            queue = self.queue.lock();
            queue.busy_count -= 1;
        }
        queue.thread_count -= 1;
    }

    async fn watch_queue(self: Arc<Self>) {
        loop {
            let started_count = self.queue.lock().started_count;
            tokio::time::sleep(BLOCKED_TIMEOUT).await;
            let mut queue = self.queue.lock();
            if queue.callbacks.is_empty() {
                queue.is_watched = false;
                return;
            }
            if queue.started_count == started_count && queue.busy_count == queue.thread_count {
                // After a failure, the next round tries again.
                let pool = self.clone();
                queue.thread_count +=
                    usize::from(spawn_client_thread(THREAD_NAME, || pool.run_callbacks()).is_ok());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[tokio::test]
    async fn burst_of_callbacks_shares_one_thread() {
        let (pool, (sender, receiver)) =
            (CallbackPool::new(Handle::current()).unwrap(), std::sync::mpsc::channel());
        let gate = Arc::new(Mutex::new(()));
        let closed_gate = gate.lock();
        for _ in 0..100 {
            let (gate, sender) = (gate.clone(), sender.clone());
            pool.clone().submit(move || {
                drop(gate.lock());
                sender.send(std::thread::current().id()).unwrap();
            });
        }
        drop((closed_gate, sender));
        let thread_ids: Vec<_> = receiver.iter().collect();
        assert_eq!((thread_ids.len(), HashSet::<_>::from_iter(thread_ids).len()), (100, 1));
    }
}
