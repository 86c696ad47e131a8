//! A bounded set of tasks for short exchanges with unauthenticated peers.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout, timeout_at};

/// No exchange lasts longer.
const TASK_TIMEOUT: Duration = Duration::from_secs(5);

/// When full, it aborts its oldest task for a new one, so idle connections cannot keep others waiting.
pub(crate) struct TaskWindow {
    tasks: VecDeque<(Instant, JoinHandle<()>)>,
    max_task_count: usize,
    /// No task is aborted at a lower age.
    min_run_time: Duration,
}

impl TaskWindow {
    pub(crate) fn new(max_task_count: usize, min_run_time: Duration) -> Self {
        Self { tasks: VecDeque::new(), max_task_count, min_run_time }
    }

    /// Spawns `task`, after waiting at most `min_run_time` for a free slot.
    pub(crate) async fn spawn(&mut self, task: impl Future + Send + 'static) {
        self.tasks.retain(|(_, task)| !task.is_finished());
        if self.tasks.len() >= self.max_task_count
            && let Some((started_at, mut oldest_task)) = self.tasks.pop_front()
            && timeout_at(started_at + self.min_run_time, &mut oldest_task).await.is_err()
        {
            oldest_task.abort();
            // Its descriptor is free only once the task has been dropped.
            _ = oldest_task.await;
        }
        let task = tokio::spawn(async { _ = timeout(TASK_TIMEOUT, task).await });
        self.tasks.push_back((Instant::now(), task));
    }
}
