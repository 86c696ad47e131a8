//! The handovers of several nodes on one clock, connected by function calls.

mod ages;
mod cluster;
mod disk_cluster;
mod disk_histories;
mod disk_stores;
mod disks;
mod drains;
mod drives;
mod interruptions;
mod joins;
mod random_histories;
mod replicas;
mod reservation_limits;
mod safety;
mod slow_transfers;
mod substitutes;

use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);
