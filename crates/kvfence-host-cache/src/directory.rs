//! A process's view of a cache directory, which its clients share.

use std::collections::HashMap;
use std::process;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::thread::{self, Thread};

use kvfence_core::identity::Namespace;
use parking_lot::{Mutex, RwLock};

use crate::Status;
use crate::bus_error::install_handler;
use crate::maintenance::{MAX_FILE_COUNT, run_maintenance};
use crate::settings::Settings;
use crate::table::Table;

/// The attached files by cluster name and namespace.
pub(crate) type TableMap = HashMap<String, HashMap<Namespace, Arc<Table>>>;

/// The standard mutex has no global state that a fork could leave locked.
static OPEN_DIRECTORIES: std::sync::Mutex<Vec<Weak<Directory>>> = std::sync::Mutex::new(Vec::new());

pub(crate) struct Directory {
    pub(crate) settings: Settings,
    pub(crate) tables: RwLock<TableMap>,
    /// The files that clients need, each with the number of insertions that found it missing.
    pub(crate) requested_files: Mutex<HashMap<(String, Namespace), usize>>,
    pub(crate) status: Mutex<Status>,
    process_id: u32,
    maintenance_thread: OnceLock<Thread>,
}

impl Directory {
    /// Returns this process's view with `settings`, and starts its thread if it is new.
    pub(crate) fn open(settings: Settings) -> Arc<Self> {
        // After a fork the mutex can be locked forever. An unshared view only costs a thread.
        let mut registry =
            (0..100).find_map(|_| OPEN_DIRECTORIES.try_lock().inspect_err(|_| thread::yield_now()).ok());
        let mut directories = registry.iter().flat_map(|registry| registry.iter()).filter_map(Weak::upgrade);
        if let Some(directory) =
            directories.find(|directory| !directory.is_inherited() && directory.settings == settings)
        {
            return directory;
        }
        let directory = Arc::new(Self {
            status: Mutex::new(Status { capacity_bytes: settings.capacity_bytes, ..Status::default() }),
            settings,
            tables: RwLock::default(),
            requested_files: Mutex::default(),
            process_id: process::id(),
            maintenance_thread: OnceLock::new(),
        });
        let reference = Arc::downgrade(&directory);
        if let Some(registry) = &mut registry {
            registry.retain(|directory| directory.strong_count() > 0);
            registry.push(reference.clone());
        }
        drop(registry);
        match thread::Builder::new().name("kvfence-cache".into()).spawn(move || run_maintenance(&reference)) {
            Ok(handle) => _ = directory.maintenance_thread.set(handle.thread().clone()),
            Err(error) => directory.status.lock().problem = Some(format!("cannot start a thread: {error}")),
        }
        directory
    }

    /// Whether this is a forked child's copy, which has no thread and may have locked mutexes.
    pub(crate) fn is_inherited(&self) -> bool {
        self.process_id != process::id()
    }

    /// Whether the calling thread may now access the mapped files.
    pub(crate) fn prepare_access(&self) -> bool {
        !self.is_inherited() && install_handler()
    }

    pub(crate) fn find_table(&self, cluster_name: &str, namespace: &Namespace) -> Option<Arc<Table>> {
        let table = self.tables.read().get(cluster_name)?.get(namespace)?.clone();
        if !table.is_used_locally.load(Relaxed) {
            table.is_used_locally.store(true, Relaxed);
        }
        (!table.mapping.has_faulted()).then_some(table)
    }

    pub(crate) fn request_file(&self, cluster_name: &str, namespace: &Namespace) {
        let mut requests = self.requested_files.lock();
        if requests.len() < MAX_FILE_COUNT && namespace.validate().is_ok() {
            *requests.entry((cluster_name.to_owned(), namespace.clone())).or_default() += 1;
            self.wake_maintenance();
        }
    }

    pub(crate) fn wake_maintenance(&self) {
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
