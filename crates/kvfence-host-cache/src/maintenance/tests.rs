//! Interleaves the rounds of two processes, of which one is stopped.

use std::path::Path;

use kvfence_core::identity::Namespace;
use kvfence_net::pages::HUGE_PAGE_BYTES;

use super::*;
use crate::layout::get_record_offset;
use crate::record::{Phase, Record};
use crate::settings::{Settings, Timing};
use crate::slot_format::SlotFormat;

const BLOCK_BYTES: u64 = 256 << 10;
/// Has room for 31 blocks and the indexes.
const CAPACITY_BYTES: u64 = 32 * BLOCK_BYTES;

/// One process's view of a directory, without its thread.
struct Process {
    directory: Directory,
    maintenance: Maintenance,
    table: Arc<Table>,
}

impl Process {
    fn start(path: &Path, cluster_name: &str) -> Self {
        let settings =
            Settings { capacity_bytes: CAPACITY_BYTES, directory: path.into(), timing: Default::default() };
        let (directory, mut maintenance) = (Directory::new(settings), Maintenance::new());
        let namespace = Namespace {
            tenant: "tenant".into(),
            model_version: "model".into(),
            block_bytes: BLOCK_BYTES as usize,
        };
        directory.request_file(cluster_name, &namespace);
        maintenance.create_requested_files(&directory).unwrap();
        Self {
            table: directory.find_table(cluster_name, SlotFormat::new(&namespace)).unwrap(),
            directory,
            maintenance,
        }
    }

    fn measure_directory(&mut self) {
        self.maintenance.scan_files(&self.directory, false).unwrap();
        self.maintenance.sweep_files(&self.directory);
    }

    /// Finishes a round with the last measurement. Returns whether the file gained memory.
    fn allocate_memory(&mut self) -> bool {
        self.table.demand.recent_attempt_count.store(100, Relaxed);
        self.maintenance.allocate_memory(&self.directory).unwrap()
    }

    fn fill_cache(&mut self) {
        self.measure_directory();
        while self.allocate_memory() {
            self.measure_directory();
        }
    }
}

fn count_allocated_blocks(path: &Path) -> u64 {
    let files = file::list_files(path).unwrap();
    files.iter().map(|(_, metadata)| file::get_allocated_bytes(metadata)).sum::<u64>() / BLOCK_BYTES
}

#[test]
fn successive_processes_share_one_grace_period() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let path = Process::start(directory.path(), "a").table.file.path.clone();
    let timing = Timing { confirmation_timeout: Duration::ZERO, ..Timing::default() };
    let attach_table = || Arc::new(Table::attach(&path, timing).unwrap().unwrap());
    let sweep_in_new_process = || {
        let table = attach_table();
        // The time in which no process ran counts as one `sweep_interval`.
        table.write_counter(Counter::SweepTime, 0);
        table.sweep(true, &mut Margin::default())
    };
    // The second copy gets a full grace period too.
    for _ in 0..2 {
        let table = attach_table();
        let record =
            Record { phase: Phase::Valid, deadline_ms: u64::MAX, ..table.read_slot(0).unwrap().record };
        table.file.write_bytes(get_record_offset(0), &record.encode());
        table.raise_slot_limit(0);
        assert_eq!((0..100).take_while(|_| sweep_in_new_process() == 1).count(), 15);
    }
}

#[test]
fn process_that_directly_follows_another_starts_no_grace_period() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let path = Process::start(directory.path(), "a").table.file.path.clone();
    let timing = Timing { confirmation_timeout: Duration::ZERO, ..Timing::default() };
    let table = Arc::new(Table::attach(&path, timing).unwrap().unwrap());
    let record = Record { phase: Phase::Valid, deadline_ms: u64::MAX, ..table.read_slot(0).unwrap().record };
    table.file.write_bytes(get_record_offset(0), &record.encode());
    table.raise_slot_limit(0);
    table.write_counter(Counter::SweepTime, read_time_ms());
    assert_eq!(table.sweep(true, &mut Margin::default()), 0);
}

#[test]
fn process_that_resumes_after_its_measurement_does_not_exceed_the_capacity() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let [mut stopped, mut running] = ["a", "b"].map(|name| Process::start(directory.path(), name));
    stopped.measure_directory();
    running.fill_cache();
    assert_eq!(count_allocated_blocks(directory.path()), 31);
    stopped.allocate_memory();
    assert_eq!(count_allocated_blocks(directory.path()), 31);
}

#[test]
fn process_that_resumes_after_its_reservation_does_not_exceed_the_capacity() {
    // With the same cluster name, both use one file.
    for (cluster_name, expected_count) in [("a", 31), ("b", 28)] {
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let [stopped, mut running] = ["a", cluster_name].map(|name| Process::start(directory.path(), name));
        let indexes = [0, 1, 5];
        let allocate_after_stop = || {
            running.fill_cache();
            assert_eq!(count_allocated_blocks(directory.path()), expected_count);
            stopped.table.allocate_slots(&indexes, &[0; 3]).unwrap();
        };
        stopped.table.run_reserved(&indexes, allocate_after_stop).unwrap();
        assert_eq!(count_allocated_blocks(directory.path()), 31);
    }
}

#[test]
fn huge_page_gives_no_memory_to_slots_that_another_process_has_released() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let [growing, releasing] = ["a", "a"].map(|name| Process::start(directory.path(), name).table);
    // The second huge page of the file ends in this slot.
    let last_index = (2 * HUGE_PAGE_BYTES - growing.layout.data_offset) / BLOCK_BYTES as usize;
    (0..last_index).for_each(|index| assert_eq!(growing.allocate_slots(&[index], &[0]).unwrap(), 1));
    for index in last_index - 3..last_index {
        assert!(releasing.release_slot(&releasing.read_slot(index).unwrap()));
    }
    let block_count = count_allocated_blocks(directory.path());
    growing.allocate_slots(&[last_index], &[0]).unwrap();
    assert_eq!(count_allocated_blocks(directory.path()), block_count + 1);
}
