//! The thread that does everything that may block: it attaches, creates, grows, sweeps and removes files.

use std::collections::HashMap;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{io, mem, thread};

use crate::budget::{Budget, measure_headroom};
use crate::directory::{Directory, TableMap};
use crate::file::{self, FILE_EXTENSION};
use crate::state::{Phase, has_expired, read_time_ms};
use crate::table::{Counter, Table};

/// The largest number of namespaces in a directory.
pub(crate) const MAX_FILE_COUNT: usize = 1024;
/// A file that was unused for this long gets no grace period.
const ABANDONED_FILE_TIMEOUT: Duration = Duration::from_secs(3600);
/// The memory whose page table entries one round creates for each file.
const PREFAULT_STEP_BYTES: usize = 64 << 20;

/// Runs until the last client of `directory` is dropped.
pub(crate) fn run_maintenance(directory: &Weak<Directory>) {
    let mut maintenance = Maintenance {
        tables: Vec::new(),
        prefaulted_slots: HashMap::new(),
        allocated_bytes: 0,
        start_time: Instant::now(),
        next_sweep_time: Instant::now(),
        is_prefaulting: false,
        is_started: false,
    };
    while let Some(directory) = directory.upgrade() {
        let round_start_time = Instant::now();
        let result = maintenance.run_round(&directory);
        let has_more_work = matches!(result, Ok(true));
        if let Err(error) = &result {
            directory.status.lock().problem =
                Some(format!("{}: {error}", directory.settings.directory.display()));
        }
        drop(directory);
        if !has_more_work {
            // Demand that cannot be served must not keep the thread busy.
            let pause = if result.is_ok() { round_start_time.elapsed() * 4 } else { Duration::MAX };
            thread::sleep(pause.min(Duration::from_millis(50)));
            thread::park_timeout(maintenance.next_sweep_time.saturating_duration_since(Instant::now()));
        }
    }
}

struct Maintenance {
    tables: Vec<Arc<Table>>,
    /// By inode and slot index, whether this process has page table entries for the slot.
    prefaulted_slots: HashMap<u64, Vec<bool>>,
    allocated_bytes: u64,
    start_time: Instant,
    next_sweep_time: Instant,
    is_prefaulting: bool,
    is_started: bool,
}

impl Maintenance {
    /// Returns whether another round should follow at once.
    fn run_round(&mut self, directory: &Directory) -> io::Result<bool> {
        let is_sweep_due = Instant::now() >= self.next_sweep_time;
        if is_sweep_due {
            self.next_sweep_time = Instant::now() + directory.settings.timing.sweep_interval;
        }
        if !directory.prepare_access() {
            return Err(io::Error::other("cannot install a handler for SIGBUS"));
        }
        if !self.is_started {
            file::create_directory(&directory.settings.directory)?;
            self.is_started = true;
        }
        // No failure may keep the attached files from being swept.
        let scan_result = self.scan_files(directory, is_sweep_due);
        if is_sweep_due {
            self.sweep_files(directory);
        }
        scan_result?;
        self.create_requested_files(directory)?;
        let has_allocated = self.allocate_memory(directory)?;
        self.is_prefaulting = (self.is_prefaulting || is_sweep_due) && self.prefault_slots();
        Ok(has_allocated || self.is_prefaulting)
    }

    /// Brings `tables` and `allocated_bytes` up to date with the directory, and removes damaged files.
    fn scan_files(&mut self, directory: &Directory, checks_headers: bool) -> io::Result<()> {
        let settings = &directory.settings;
        let files = file::list_files(&settings.directory)?;
        let mut previous: HashMap<_, _> =
            self.tables.drain(..).map(|table| ((table.path.clone(), table.inode), table)).collect();
        let (mut result, mut has_new_table) = (Ok(()), false);
        self.allocated_bytes = 0;
        for (path, metadata) in files {
            let age = metadata.modified().ok().and_then(|time| time.elapsed().ok());
            let is_usable = if path.extension().is_some_and(|extension| extension != FILE_EXTENSION) {
                age.is_none_or(|age| age < settings.timing.claim_timeout)
            } else if !file::is_private(&metadata) {
                false
            } else if let Some(table) = previous.get(&(path.clone(), metadata.ino())) {
                let is_intact = metadata.len() == table.layout.file_bytes as u64
                    && !table.mapping.has_faulted()
                    && (!checks_headers || table.is_intact());
                if is_intact {
                    self.tables.extend(previous.remove(&(path.clone(), metadata.ino())));
                }
                is_intact
            } else {
                match Table::attach(&path, settings.timing) {
                    Ok(table) => {
                        has_new_table = true;
                        table.map(|table| self.tables.push(Arc::new(table))).is_some()
                    }
                    Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                    Err(error) => {
                        result = Err(error);
                        true
                    }
                }
            };
            if is_usable || file::remove_file(&path, metadata.ino()).is_err() {
                self.allocated_bytes += file::get_allocated_bytes(&metadata);
            }
        }
        if has_new_table || !previous.is_empty() {
            let mut map = TableMap::new();
            for table in &self.tables {
                let header = &table.header;
                map.entry(header.cluster_name.clone())
                    .or_default()
                    .insert(header.namespace.clone(), table.clone());
            }
            // The old map is dropped after the lock.
            mem::swap(&mut *directory.tables.write(), &mut map);
        }
        for table in previous.into_values() {
            self.prefaulted_slots.remove(&table.inode);
            // A stopped or forked process may keep the unlinked file mapped.
            _ = table.mapping.punch_hole(0..table.layout.file_bytes);
        }
        result
    }

    fn sweep_files(&mut self, directory: &Directory) {
        let settings = &directory.settings;
        let is_in_grace_period = self.start_time.elapsed() < settings.timing.grace_period;
        let unused_timeout =
            if is_in_grace_period { ABANDONED_FILE_TIMEOUT } else { settings.timing.unused_file_timeout };
        let (mut block_count, mut block_bytes) = (0, 0);
        for table in &self.tables {
            table.sweep(is_in_grace_period);
            table.demand.decay();
            let is_too_small =
                table.header.capacity_bytes < settings.capacity_bytes && table.is_used_locally.load(Relaxed);
            if is_too_small || is_unused(table, unused_timeout) {
                table.remove_file();
                if is_too_small {
                    // Otherwise the client with the smaller capacity could create it again.
                    let header =
                        file::Header { capacity_bytes: settings.capacity_bytes, ..table.header.clone() };
                    _ = file::create_file(&settings.directory, &header);
                }
                continue;
            }
            if table.header.capacity_bytes <= settings.capacity_bytes {
                table.get_counter(Counter::CapacityTime).store(read_time_ms(), Relaxed);
            }
            let count =
                table.iterate_slots().filter(|slot| slot.state.get_phase() == Phase::Valid).count() as u64;
            block_count += count;
            block_bytes += count * table.header.namespace.block_bytes as u64;
        }
        let mut status = directory.status.lock();
        (status.is_attached, status.block_count, status.block_bytes) = (true, block_count, block_bytes);
    }

    fn create_requested_files(&mut self, directory: &Directory) -> io::Result<()> {
        let requests = mem::take(&mut *directory.requested_files.lock());
        let mut result = Ok(());
        for ((cluster_name, namespace), attempt_count) in requests {
            let header =
                file::Header { cluster_name, namespace, capacity_bytes: directory.settings.capacity_bytes };
            if directory.find_table(&header.cluster_name, &header.namespace).is_none() {
                result = result.and(self.create_file(directory, &header));
            }
            if let Some(table) = directory.find_table(&header.cluster_name, &header.namespace) {
                (0..attempt_count).for_each(|_| _ = table.demand.record_attempt(0, 0));
            }
        }
        result
    }

    fn create_file(&mut self, directory: &Directory, header: &file::Header) -> io::Result<()> {
        let settings = &directory.settings;
        // Each file has some index pages that no eviction frees.
        let max_file_count = MAX_FILE_COUNT.min((settings.capacity_bytes as usize >> 18).max(1));
        if self.tables.len() >= max_file_count {
            let oldest =
                self.tables.iter().min_by_key(|table| table.get_counter(Counter::UseTime).load(Relaxed));
            let message =
                format!("{} namespaces are in use; the limit is {max_file_count}", self.tables.len());
            oldest
                .filter(|table| is_unused(table, settings.timing.confirmation_timeout))
                .ok_or(io::Error::other(message))?
                .remove_file();
        }
        file::create_file(&settings.directory, header)?;
        self.scan_files(directory, false)
    }

    /// Returns whether a file gained memory.
    fn allocate_memory(&mut self, directory: &Directory) -> io::Result<bool> {
        let (settings, now_ms) = (&directory.settings, read_time_ms());
        // The largest capacity among the attached clients applies.
        let capacities = self.tables.iter().filter_map(|table| {
            let time_ms = table.get_counter(Counter::CapacityTime).load(Relaxed);
            (!has_expired(time_ms, settings.timing.grace_period, now_ms))
                .then_some(table.header.capacity_bytes)
        });
        let limit_bytes = capacities.fold(settings.capacity_bytes, u64::max);
        let mut budget = Budget { tables: &self.tables, allocated_bytes: self.allocated_bytes, limit_bytes };
        budget.trim();
        let (headroom_bytes, shortage) = measure_headroom(&settings.directory, budget.allocated_bytes);
        budget.limit_bytes = limit_bytes.min(budget.allocated_bytes.saturating_add(headroom_bytes));
        let (mut has_allocated, mut is_short) = (false, headroom_bytes == 0);
        for table in self.tables.iter().filter(|table| table.is_used_locally.load(Relaxed)) {
            is_short |= headroom_bytes < table.layout.slot_bytes as u64;
            match budget.serve_demand(table) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => has_allocated |= result?,
            }
        }
        let mut status = directory.status.lock();
        (status.allocated_bytes, status.file_count) = (budget.allocated_bytes, self.tables.len());
        if is_short && budget.limit_bytes < limit_bytes {
            status.problem = Some(format!("{}: {shortage}", settings.directory.display()));
        } else if has_allocated {
            status.problem = None;
        }
        Ok(has_allocated)
    }

    /// Maps slots that other processes allocated, which makes their first read several times faster.
    /// Returns whether some remain.
    fn prefault_slots(&mut self) -> bool {
        let mut has_remainder = false;
        for table in self.tables.iter().filter(|table| table.is_used_locally.load(Relaxed)) {
            let prefaulted = self.prefaulted_slots.entry(table.inode).or_default();
            prefaulted.resize(table.get_slot_limit(), false);
            let mut byte_count = 0;
            for (slot, is_prefaulted) in table.iterate_slots().zip(prefaulted) {
                match slot.state.get_phase() {
                    Phase::Unallocated | Phase::Changing => *is_prefaulted = false,
                    _ if *is_prefaulted => {}
                    _ if byte_count >= PREFAULT_STEP_BYTES => has_remainder = true,
                    _ => {
                        table.mapping.prefault(table.layout.get_slot_range(slot.index));
                        byte_count += table.layout.slot_bytes;
                        *is_prefaulted = true;
                    }
                }
            }
        }
        has_remainder
    }
}

fn is_unused(table: &Table, timeout: Duration) -> bool {
    has_expired(table.get_counter(Counter::UseTime).load(Relaxed), timeout, read_time_ms())
}
