//! The state of one drive.

use super::health::{DriveHealth, HealthMonitor, ReadMeter};
use super::index::{EntryList, Index};
use super::log::Log;
use super::read_queue::ReadQueue;
use super::reclamation::Reclamation;
use crate::layout::DriveLayout;

pub(super) struct Drive {
    pub(super) log: Log,
    pub(super) write_queue: EntryList,
    /// The size of the records in `write_queue`.
    pub(super) queued_bytes: u64,
    pub(super) reclamation: Reclamation,
    pub(super) reads: ReadQueue,
    pub(super) read_meter: ReadMeter,
    pub(super) monitor: HealthMonitor,
}

impl Drive {
    pub(super) fn new(layout: DriveLayout) -> Self {
        Self {
            log: Log::new(layout, &[]),
            write_queue: EntryList::default(),
            queued_bytes: 0,
            reclamation: Reclamation::default(),
            reads: ReadQueue::default(),
            read_meter: ReadMeter::default(),
            monitor: HealthMonitor::default(),
        }
    }

    pub(super) fn queue_write(&mut self, index: &mut Index, slot: u32) {
        index.link(&mut self.write_queue, slot);
        self.queued_bytes += index.count_record_bytes(slot);
    }

    pub(super) fn dequeue_write(&mut self, index: &mut Index, slot: u32) {
        index.unlink(&mut self.write_queue, slot);
        self.queued_bytes -= index.count_record_bytes(slot);
    }

    pub(super) fn is_healthy(&self) -> bool {
        self.monitor.health == DriveHealth::Healthy
    }
}
