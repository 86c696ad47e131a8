//! The rounds that attach, create, grow, sweep and remove files.

use std::collections::HashMap;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{io, mem};

use bytesize::ByteSize;

use crate::budget::Budget;
use crate::clock::{has_expired, read_time_ms};
use crate::directory::{Directory, MAX_FILE_COUNT, TableMap};
use crate::file;
use crate::headroom::{Allowance, measure_file_system, measure_memory};
use crate::layout::Counter;
use crate::pages::free_file;
use crate::policy::Margin;
use crate::table::Table;

/// Reading the kernel's figures costs more than a round, and the cache's own growth does not change the allowance.
const MEMORY_MEASUREMENT_INTERVAL: Duration = Duration::from_millis(100);
/// A file that was unused for this long gets no grace period.
const ABANDONED_FILE_TIMEOUT: Duration = Duration::from_secs(3600);

pub(crate) struct Maintenance {
    tables: Vec<Arc<Table>>,
    /// The last allowance of the memory, and its time.
    memory: Option<(Allowance, Instant)>,
    allocated_bytes: u64,
    start_time: Instant,
    is_started: bool,
}

impl Maintenance {
    pub(crate) fn new() -> Self {
        Self {
            tables: Vec::new(),
            memory: None,
            allocated_bytes: 0,
            start_time: Instant::now(),
            is_started: false,
        }
    }

    pub(crate) fn run_sweep(&mut self, directory: &Directory) -> io::Result<()> {
        self.create_directory(directory)?;
        // No failure may keep the attached files from being swept.
        let scan_result = self.scan_files(directory, true);
        self.sweep_files(directory);
        scan_result
    }

    fn create_directory(&mut self, directory: &Directory) -> io::Result<()> {
        if !self.is_started {
            file::create_directory(&directory.settings.directory)?;
            self.is_started = true;
        }
        Ok(())
    }

    /// Creates the requested files and serves their demand. Returns whether another round should follow at once.
    pub(crate) fn run_allocation(&mut self, directory: &Directory) -> io::Result<bool> {
        self.create_directory(directory)?;
        self.scan_files(directory, false)?;
        self.create_requested_files(directory)?;
        self.allocate_memory(directory)
    }

    /// Brings `tables` and `allocated_bytes` up to date with the directory, and removes damaged files.
    fn scan_files(&mut self, directory: &Directory, checks_headers: bool) -> io::Result<()> {
        let settings = &directory.settings;
        let files = file::list_files(&settings.directory)?;
        let mut previous: HashMap<_, _> =
            self.tables.drain(..).map(|table| ((table.file.path.clone(), table.file.inode), table)).collect();
        let (mut result, mut has_new_table) = (Ok(()), false);
        self.allocated_bytes = 0;
        for (path, metadata) in files {
            let is_usable = if !file::has_current_format(&path) {
                !file::is_abandoned(&path, &metadata)
            } else if !file::is_private(&metadata) {
                false
            } else if let Some(table) = previous.get(&(path.clone(), metadata.ino())) {
                let is_intact = metadata.len() == table.layout.file_bytes as u64
                    && !(checks_headers && table.is_damaged());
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
                map.entry(header.cluster_name.clone()).or_default().insert(header.format, table.clone());
            }
            // The old map is dropped after the lock.
            mem::swap(&mut *directory.tables.write(), &mut map);
        }
        for table in previous.into_values() {
            // A stopped or forked process may keep the unlinked file open.
            _ = table.file.access(|file| free_file(file, table.layout.file_bytes));
        }
        result
    }

    fn sweep_files(&mut self, directory: &Directory) {
        let settings = &directory.settings;
        let is_in_grace_period = self.start_time.elapsed() < settings.timing.grace_period;
        let unused_timeout =
            if is_in_grace_period { ABANDONED_FILE_TIMEOUT } else { settings.timing.unused_file_timeout };
        let (mut block_count, mut block_bytes, mut margin) = (0, 0, Margin::default());
        for table in &self.tables {
            let count = table.sweep(is_in_grace_period, &mut margin);
            table.demand.decay();
            table.write_use_time();
            table.found_copies.lock().clear();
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
                table.write_counter(Counter::CapacityTime, read_time_ms());
            }
            block_count += count;
            block_bytes += count * table.header.format.block_bytes as u64;
        }
        directory.policy.lock().update(margin, read_time_ms());
        let mut status = directory.status.lock();
        (status.is_attached, status.block_count, status.block_bytes) = (true, block_count, block_bytes);
    }

    fn create_requested_files(&mut self, directory: &Directory) -> io::Result<()> {
        let requests = mem::take(&mut *directory.requested_files.lock());
        let mut result = Ok(());
        for ((cluster_name, format), attempt_count) in requests {
            let header =
                file::Header { cluster_name, format, capacity_bytes: directory.settings.capacity_bytes };
            if directory.find_table(&header.cluster_name, format).is_none() {
                result = result.and(self.create_file(directory, &header));
            }
            if let Some(table) = directory.find_table(&header.cluster_name, format) {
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
            let oldest = self.tables.iter().min_by_key(|table| table.read_counter(Counter::UseTime));
            let message =
                format!("{} cache files are in use; the limit is {max_file_count}", self.tables.len());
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
            let time_ms = table.read_counter(Counter::CapacityTime)?;
            (!has_expired(time_ms, settings.timing.grace_period, now_ms))
                .then_some(table.header.capacity_bytes)
        });
        let limit_bytes = capacities.fold(settings.capacity_bytes, u64::max);
        let file_system = measure_file_system(&settings.directory, self.allocated_bytes);
        // The memory only limits growth, so a full or idle cache needs no new measurement unless it has a shortage.
        let has_demand = self.tables.iter().any(|table| table.demand.is_pending());
        self.memory.take_if(|(memory, time)| {
            time.elapsed() >= MEMORY_MEASUREMENT_INTERVAL && (has_demand || memory.limit_bytes < limit_bytes)
        });
        let (memory, _) =
            *self.memory.get_or_insert_with(|| (measure_memory(self.allocated_bytes), Instant::now()));
        let mut budget = Budget {
            directory: &settings.directory,
            tables: &self.tables,
            reserved_bytes: 0,
            allocated_bytes: self.allocated_bytes,
            limit_bytes: limit_bytes.min(file_system.limit_bytes),
        };
        budget.trim();
        // A shortage of memory only stops growth, because the pages may be charged to another container.
        budget.limit_bytes = budget.limit_bytes.min(memory.limit_bytes);
        let headroom_bytes = budget.limit_bytes.saturating_sub(budget.allocated_bytes);
        let (mut has_allocated, mut is_short) = (false, headroom_bytes == 0);
        let reservations: Vec<_> = self.tables.iter().map(|table| table.measure_reserved_bytes()).collect();
        let reserved_bytes: u64 = reservations.iter().sum();
        for (table, own_bytes) in
            self.tables.iter().zip(reservations).filter(|(table, _)| table.is_used_locally.load(Relaxed))
        {
            budget.reserved_bytes = reserved_bytes - own_bytes;
            is_short |= headroom_bytes < table.layout.slot_bytes as u64;
            match budget.serve_demand(table) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => has_allocated |= result?,
            }
        }
        let mut status = directory.status.lock();
        (status.allocated_bytes, status.file_count) = (budget.allocated_bytes, self.tables.len());
        if is_short && budget.limit_bytes < limit_bytes {
            let shortage = if memory.limit_bytes < file_system.limit_bytes { memory } else { file_system };
            let (path, size) = (settings.directory.display(), ByteSize(budget.allocated_bytes));
            status.problem = Some(format!("{path}: growth stopped at {size}: {shortage}"));
        } else if has_allocated {
            status.problem = None;
        }
        Ok(has_allocated)
    }
}

fn is_unused(table: &Table, timeout: Duration) -> bool {
    table.read_counter(Counter::UseTime).is_some_and(|time_ms| has_expired(time_ms, timeout, read_time_ms()))
}

#[cfg(test)]
mod tests;
