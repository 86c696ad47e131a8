//! Connects the disk tier to its files, threads and clock.

use std::sync::{Arc, Weak};

use anyhow::Context;
use bytesize::ByteSize;
use kvfence_core::message::CommitId;
use kvfence_core::time::Timestamp;
use kvfence_disk::block::{BlockName, TenantLimits};
use kvfence_disk::completion::ReadCompletion;
use kvfence_disk::io::{DiskTier, Host, PinnedBlock, ReadBuffer, create_state};
use kvfence_disk::shared_state::SharedState;
use kvfence_disk::state::{DriveHealth, ReadFailure, WaiterId};
use kvfence_net::clock::read_clock;

use crate::arena::{Allocation, check_available_memory};
use crate::config::disk::DiskOptions;
use crate::io::checkpoint::Checkpoints;
use crate::io::checkpoint::Devices;
use crate::io::drives::open_drives;
use crate::state::node::NodeState;
use crate::state::store::{CommittedBlock, MAINTENANCE_INTERVAL};

/// The drives and the empty index of a tier whose threads have not started.
pub(crate) struct OpenDisk {
    pub(crate) state: Arc<SharedState>,
    pub(crate) devices: Devices,
    pub(crate) checkpoints: Checkpoints,
}

impl OpenDisk {
    /// Returns `None` without `--disk`. `memory` is the size of the arena, which is yet to be allocated.
    pub(crate) fn open(options: &DiskOptions, memory: ByteSize) -> anyhow::Result<Option<Self>> {
        let Some(config) = options.create_config(memory, rand::random())? else { return Ok(None) };
        check_available_memory(ByteSize(memory.0.saturating_add(config.index_bytes))).with_context(|| {
            format!("cannot hold --memory {memory} and --disk-index-memory {}", ByteSize(config.index_bytes))
        })?;
        let state = create_state(config, read_clock())?.into();
        let (devices, found) = open_drives(&options.disk, &state)?;
        Ok(Some(Self {
            checkpoints: Checkpoints::new(&options.disk, &state, devices.clone(), found),
            state,
            devices,
        }))
    }

    /// Starts the threads. Dropping the result overwrites every key, and waits for none of them.
    pub(crate) fn start(self, node: &Arc<NodeState>) -> anyhow::Result<DiskTier<DiskHost>> {
        let (state, weak_node) = (self.state.clone(), Arc::downgrade(node));
        let mut health =
            Vec::from_iter((0..self.devices.len()).map(|index| state.lock().get_drive_health(index)));
        // A large purge takes seconds here, which must not delay the erasure of memory.
        let run_maintenance = move || {
            while weak_node.upgrade().map(|node| node.run_disk_maintenance(read_clock())).is_some() {
                log_health_changes(&state, &mut health);
                std::thread::sleep(MAINTENANCE_INTERVAL);
            }
        };
        std::thread::Builder::new()
            .name("kvfence-disk".into())
            .spawn(run_maintenance)
            .context("cannot start the disk's maintenance thread")?;
        Ok(DiskTier::start(self.state, self.devices, Arc::new(DiskHost(Arc::downgrade(node))))?)
    }
}

fn log_health_changes(state: &SharedState, known_health: &mut [DriveHealth]) {
    for (drive_index, known) in known_health.iter_mut().enumerate() {
        let health = state.lock().get_drive_health(drive_index);
        match health {
            _ if std::mem::replace(known, health) == health => {}
            DriveHealth::Healthy => tracing::info!(drive_index, "a drive is in use again"),
            _ => tracing::error!(drive_index, ?health, "a drive is out of use; its blocks are unavailable"),
        }
    }
}

/// Weak, because a thread in a hung call outlives the node.
pub(crate) struct DiskHost(Weak<NodeState>);

pub(crate) struct PinnedCommit(Arc<CommittedBlock>);

impl PinnedBlock for PinnedCommit {
    fn iter_slices(&self) -> impl Iterator<Item = &[u8]> {
        self.0.memory().iter_slices()
    }
}

impl ReadBuffer for Allocation {
    fn iter_slices_mut(&mut self) -> impl Iterator<Item = &mut [u8]> {
        self.iter_padded_slices_mut()
    }
}

impl Host for DiskHost {
    type Block = PinnedCommit;
    type Buffer = Allocation;

    fn get_time(&self) -> Timestamp {
        read_clock()
    }

    fn pin_block(&self, name: BlockName, commit_id: CommitId) -> Option<PinnedCommit> {
        self.0.upgrade()?.get_store()?.pin_block(name, commit_id, read_clock()).map(PinnedCommit)
    }

    fn allocate_buffer(&self, name: BlockName) -> Option<Allocation> {
        self.0.upgrade()?.get_store()?.allocate_read_buffer(name)
    }

    fn complete_reads(&self, mut completion: ReadCompletion<Allocation>) {
        match self.0.upgrade() {
            Some(node) => node.complete_disk_reads(completion, read_clock()),
            None => _ = completion.finish(TenantLimits::default(), read_clock()),
        }
    }

    fn fail_reads(&self, waiters: Vec<WaiterId>, failure: ReadFailure) {
        self.0.upgrade().inspect(|node| node.report_disk_reads(waiters, Err(failure)));
    }
}
