//! The thread that does everything that may block: the jobs of the backlog, and the rounds of maintenance.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use kvfence_net::descriptors::{DescriptorGuard, Holder};
use kvfence_net::run_with_blocked_signals;
use rustix::time::{ClockId, clock_gettime};

use crate::backlog::{Candidate, Job};
use crate::candidate::Refusal;
use crate::directory::Directory;
use crate::maintenance::Maintenance;
use crate::settings::Settings;

/// Admissions and growth take at most the time of the process's cores divided by this, if other threads wait for a core.
const BUSY_SHARE_DIVISOR: u32 = 32;
/// The same if none does.
const IDLE_SHARE_DIVISOR: u32 = 4;
/// Jobs delay a sweep by at most this time and one job.
const MAX_BATCH_DURATION: Duration = Duration::from_millis(10);
const MAX_GROWTH_PAUSE: Duration = Duration::from_millis(50);

/// The standard mutex has no global state that a fork could leave locked.
static OPEN_DIRECTORIES: std::sync::Mutex<Vec<Weak<Directory>>> = std::sync::Mutex::new(Vec::new());

/// Returns this process's view with `settings`.
pub(crate) fn open_directory(settings: Settings) -> Arc<Directory> {
    // After a fork the mutex can be locked forever. An unshared view only costs a thread.
    let mut registry =
        (0..100).find_map(|_| OPEN_DIRECTORIES.try_lock().inspect_err(|_| thread::yield_now()).ok());
    let mut directories = registry.iter().flat_map(|registry| registry.iter()).filter_map(Weak::upgrade);
    if let Some(directory) =
        directories.find(|directory| !directory.is_inherited() && directory.settings == settings)
    {
        return directory;
    }
    let directory = Arc::new(Directory::new(settings));
    if let Some(registry) = &mut registry {
        registry.retain(|directory| directory.strong_count() > 0);
        registry.push(Arc::downgrade(&directory));
    }
    directory
}

/// Starts the thread of `directory`, unless it has one or is inherited.
pub(crate) fn start_thread(directory: &Arc<Directory>) {
    if directory.is_inherited() {
        return;
    }
    // The lock keeps two clients from starting a thread each.
    let (mut status, reference) = (directory.status.lock(), Arc::downgrade(directory));
    if directory.maintenance_thread.get().is_some() {
        return;
    }
    let builder = thread::Builder::new().name("kvfence-cache".into());
    let guard = DescriptorGuard::new(Holder::Thread);
    let run_worker = move || {
        Worker::new().run(&reference);
        drop(guard);
    };
    match run_with_blocked_signals(|| builder.spawn(run_worker)) {
        Ok(handle) => _ = directory.maintenance_thread.set(handle.thread().clone()),
        Err(error) => status.problem = Some(format!("cannot start a thread: {error}")),
    }
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

struct Worker {
    maintenance: Maintenance,
    next_sweep_time: Instant,
    /// Demand that cannot be served must not keep the thread busy, so a round without growth delays the next.
    next_growth_time: Instant,
    core_count: u32,
}

impl Worker {
    fn new() -> Self {
        let (core_count, now) =
            (thread::available_parallelism().map_or(1, |count| count.get() as u32), Instant::now());
        Self { maintenance: Maintenance::new(), next_sweep_time: now, next_growth_time: now, core_count }
    }

    /// Runs until the last client of `directory` is dropped.
    fn run(mut self, directory: &Weak<Directory>) {
        while let Some(directory) = directory.upgrade() {
            if Instant::now() >= self.next_sweep_time {
                self.next_sweep_time = Instant::now() + directory.settings.timing.sweep_interval;
                directory.report_result(self.maintenance.run_sweep(&directory));
                directory.backlog.free_spare_buffers();
                directory.needs_growth.store(true, Relaxed);
            }
            let (start_time, start_cpu_time) = (Instant::now(), read_cpu_time());
            let has_more_jobs = self.run_jobs(&directory);
            if directory.needs_growth.load(Relaxed) {
                self.grow(&directory);
            }
            // A thread that waits for this core gets it now, and so shows in the elapsed time.
            thread::yield_now();
            let cpu_time = read_cpu_time() - start_cpu_time;
            let is_busy = start_time.elapsed() > cpu_time + cpu_time / 8;
            let divisor = if is_busy { BUSY_SHARE_DIVISOR } else { IDLE_SHARE_DIVISOR };
            directory.backlog.charge(cpu_time * divisor / self.core_count);
            let growth_time = directory.needs_growth.load(Relaxed).then_some(self.next_growth_time);
            let wake_time = growth_time.map_or(self.next_sweep_time, |time| time.min(self.next_sweep_time));
            drop(directory);
            if !has_more_jobs {
                thread::park_timeout(wake_time.saturating_duration_since(Instant::now()));
            }
        }
    }

    /// Runs a round of allocation, unless the last one has delayed it.
    fn grow(&mut self, directory: &Directory) {
        let start_time = Instant::now();
        if start_time < self.next_growth_time {
            return;
        }
        directory.needs_growth.store(false, Relaxed);
        match directory.report_result(self.maintenance.run_allocation(directory)) {
            Some(true) => directory.needs_growth.store(true, Relaxed),
            Some(false) => {
                self.next_growth_time = Instant::now() + MAX_GROWTH_PAUSE.min(start_time.elapsed() * 4)
            }
            None => self.next_growth_time = Instant::now() + MAX_GROWTH_PAUSE,
        }
    }

    /// Returns whether jobs may be left.
    fn run_jobs(&mut self, directory: &Arc<Directory>) -> bool {
        let deadline = Instant::now() + MAX_BATCH_DURATION;
        while let Some(job) = directory.backlog.pop_job() {
            match job {
                Job::Insert(candidate, buffer) => {
                    self.insert_block(directory, &candidate, &buffer.bytes);
                    directory.backlog.release_buffer(buffer);
                }
                Job::RecordHit(table, slot, hit) => hit.write(&table, &slot),
                Job::Invalidate(table, slot) => table.invalidate_slot(&slot),
                Job::Notify(sender) => _ = sender.try_send(()),
            }
            if Instant::now() >= deadline {
                return true;
            }
        }
        false
    }

    fn insert_block(&mut self, directory: &Arc<Directory>, candidate: &Candidate, bytes: &[u8]) {
        if candidate.request_free_slot(directory) {
            self.wait_and_grow(directory);
        }
        let mut claim = candidate.claim_slot(directory);
        if claim.as_ref().err() == Some(&Refusal::NeedsMemory) {
            self.wait_and_grow(directory);
            claim = candidate.claim_slot(directory);
        }
        if let Ok(mut insertion) = claim {
            insertion.write(bytes);
            insertion.publish();
        }
    }

    fn wait_and_grow(&mut self, directory: &Directory) {
        thread::sleep(self.next_growth_time.saturating_duration_since(Instant::now()));
        self.grow(directory);
    }
}
