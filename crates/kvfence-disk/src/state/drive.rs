//! The state of one drive.

use super::health::{DriveHealth, HealthMonitor, ReadMeter};
use super::index::EntryList;
use super::log::Log;
use super::read_queue::ReadQueue;
use super::reclamation::Reclamation;
use crate::layout::DriveLayout;

pub(super) struct Drive {
    pub(super) log: Log,
    pub(super) write_queue: EntryList,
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
            reclamation: Reclamation::default(),
            reads: ReadQueue::default(),
            read_meter: ReadMeter::default(),
            monitor: HealthMonitor::default(),
        }
    }

    pub(super) fn is_healthy(&self) -> bool {
        self.monitor.health == DriveHealth::Healthy
    }
}
