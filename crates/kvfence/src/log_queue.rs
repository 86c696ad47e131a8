//! A bounded queue in front of the standard error, so that no other thread waits for the log's reader.

use std::io::{self, Write};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use crate::log_format::LogFormat;

const MAX_QUEUED_EVENT_COUNT: usize = 4096;
/// How long an exiting process waits for the log's reader.
const FINISH_TIMEOUT: Duration = Duration::from_secs(2);
const FULL_QUEUE_POLL_INTERVAL: Duration = Duration::from_millis(1);

struct Event {
    line: Vec<u8>,
    /// Dropped once the line is written.
    _completion: Option<mpsc::Sender<()>>,
}

/// Each `write` queues one event, or drops it if the queue is full. It never blocks or fails.
#[derive(Clone)]
pub struct LogQueue {
    events: mpsc::SyncSender<Event>,
    dropped_count: Arc<AtomicU64>,
}

impl LogQueue {
    /// Starts the thread that writes to `output`.
    pub fn start(mut output: impl Write + Send + 'static, format: LogFormat) -> io::Result<Self> {
        let (events, receiver) = mpsc::sync_channel::<Event>(MAX_QUEUED_EVENT_COUNT);
        let queue = Self { events, dropped_count: Arc::default() };
        let dropped_count = queue.dropped_count.clone();
        // It must not take a stop signal for which the main thread's `ReadLease::acquire` checks.
        kvfence_net::spawn_thread("log", move || {
            for event in receiver {
                // One write for each event, so that the lines of processes that share `output` do not interleave.
                _ = output.write_all(&event.line);
                if let count @ 1.. = dropped_count.swap(0, Relaxed) {
                    let message = format!("dropped {count} log events while the standard error was blocked");
                    _ = output.write_all(format.format_error(&message).as_bytes());
                }
            }
        })?;
        Ok(queue)
    }

    /// Queues `last_line`, and waits at most [`FINISH_TIMEOUT`] until all events are written.
    pub fn finish(&self, last_line: Option<String>) {
        let deadline = Instant::now() + FINISH_TIMEOUT;
        let (completion, completed) = mpsc::channel();
        let mut event = Event { line: last_line.unwrap_or_default().into(), _completion: Some(completion) };
        while let Err(mpsc::TrySendError::Full(returned_event)) = self.events.try_send(event)
            && Instant::now() < deadline
        {
            event = returned_event;
            std::thread::sleep(FULL_QUEUE_POLL_INTERVAL);
        }
        _ = completed.recv_timeout(deadline.saturating_duration_since(Instant::now()));
    }
}

impl Write for LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self.events.try_send(Event { line: line.to_vec(), _completion: None }).is_err() {
            self.dropped_count.fetch_add(1, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_event_is_written_or_counted_as_dropped() {
        const EVENT_COUNT: usize = 4 * MAX_QUEUED_EVENT_COUNT;
        let (reader, writer) = io::pipe().unwrap();
        let mut queue = LogQueue::start(writer, LogFormat::Text).unwrap();
        let line = format!("{:99}\n", "event");
        for _ in 0..EVENT_COUNT {
            queue.write_all(line.as_bytes()).unwrap();
        }
        drop(queue);
        let log = io::read_to_string(reader).unwrap();
        let reports = log.lines().filter_map(|line| line.strip_prefix("error: dropped ")?.split(' ').next());
        let dropped_count: usize = reports.map(|count| count.parse::<usize>().unwrap()).sum();
        assert!(dropped_count > 0);
        assert_eq!(log.matches(&line).count() + dropped_count, EVENT_COUNT);
    }
}
