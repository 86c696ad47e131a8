//! A process's view of a cache directory, which its clients share.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::thread::Thread;

use kvfence_core::identity::Namespace;
use kvfence_net::fork::get_fork_depth;
use kvfence_net::sync::{Mutex, RwLock};

use crate::backlog::{Backlog, Job};
use crate::policy::Policy;
use crate::settings::Settings;
use crate::slot_format::SlotFormat;
use crate::table::Table;

/// The attached files by cluster name and slot format.
pub(crate) type TableMap = HashMap<String, HashMap<SlotFormat, Arc<Table>>>;

/// The largest number of files in a directory.
pub(crate) const MAX_FILE_COUNT: usize = 1024;

/// The state of a cache directory, at most one sweep old. It covers all of the user's clients there.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// Whether the directory has been read.
    pub is_attached: bool,
    /// The configured size.
    pub capacity_bytes: u64,
    /// The memory of the files, including free slots and indexes.
    pub allocated_bytes: u64,
    /// The number of files, usually one for each cluster and block size.
    pub file_count: usize,
    /// The number of complete copies.
    pub block_count: u64,
    /// The size of those copies.
    pub block_bytes: u64,
    /// Why the cache last failed to attach or to grow. It is cleared when the cache grows again.
    pub problem: Option<String>,
}

pub(crate) struct Directory {
    pub(crate) settings: Settings,
    pub(crate) tables: RwLock<TableMap>,
    /// The files that clients need, each with the number of insertions that found it missing.
    pub(crate) requested_files: Mutex<HashMap<(String, SlotFormat), usize>>,
    pub(crate) status: Mutex<Status>,
    pub(crate) policy: Mutex<Policy>,
    pub(crate) backlog: Backlog,
    /// Whether an insertion has asked for a file or for memory since the last round of allocation.
    pub(crate) needs_growth: AtomicBool,
    /// Detects a fork without a system call.
    fork_depth: u32,
    pub(crate) maintenance_thread: OnceLock<Thread>,
}

impl Directory {
    pub(crate) fn new(settings: Settings) -> Self {
        Self {
            status: Mutex::new(Status { capacity_bytes: settings.capacity_bytes, ..Status::default() }),
            backlog: Backlog::new(settings.capacity_bytes),
            policy: Mutex::new(Policy::new(settings.capacity_bytes)),
            needs_growth: AtomicBool::new(false),
            settings,
            tables: RwLock::default(),
            requested_files: Mutex::default(),
            fork_depth: get_fork_depth(),
            maintenance_thread: OnceLock::new(),
        }
    }

    /// Whether this is a forked child's copy, which has no thread, and may have locked mutexes and reused descriptors.
    pub(crate) fn is_inherited(&self) -> bool {
        self.fork_depth != get_fork_depth()
    }

    pub(crate) fn find_table(&self, cluster_name: &str, format: SlotFormat) -> Option<Arc<Table>> {
        let table = self.tables.read().get(cluster_name)?.get(&format)?.clone();
        if !table.is_used_locally.load(Relaxed) && !table.is_used_locally.swap(true, Relaxed) {
            table.file.keep_open();
        }
        Some(table)
    }

    pub(crate) fn request_file(&self, cluster_name: &str, namespace: &Namespace) {
        let mut requests = self.requested_files.lock();
        if requests.len() < MAX_FILE_COUNT && namespace.validate().is_ok() {
            *requests.entry((cluster_name.to_owned(), SlotFormat::new(namespace))).or_default() += 1;
            self.request_growth();
        }
    }

    pub(crate) fn request_growth(&self) {
        if !self.needs_growth.swap(true, Relaxed) {
            self.wake_maintenance();
        }
    }

    /// Makes an error the problem of the status.
    pub(crate) fn report_result<T>(&self, result: io::Result<T>) -> Option<T> {
        let path = self.settings.directory.display();
        result.map_err(|error| self.status.lock().problem = Some(format!("{path}: {error}"))).ok()
    }

    pub(crate) fn submit_job(&self, job: Job) {
        if self.backlog.push_job(job) {
            self.wake_maintenance();
        }
    }

    fn wake_maintenance(&self) {
        if let Some(thread) = self.maintenance_thread.get() {
            thread.unpark();
        }
    }
}

impl Drop for Directory {
    fn drop(&mut self) {
        self.wake_maintenance();
    }
}
