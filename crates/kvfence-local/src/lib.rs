//! Starts and controls a cluster of local processes, for `kvfence up`, the demo, benchmarks and tests.
//!
//! ```no_run
//! # use kvfence_local::{ClusterConfig, LocalCluster, find_kvfence_executable};
//! let mut cluster = LocalCluster::start(ClusterConfig::new(find_kvfence_executable()?, 3, 64 << 20))?;
//! println!("seeds: {:?}", cluster.get_seeds());
//! cluster.pause_node(0)?;
//! cluster.resume_node(0)?;
//! cluster.restart_node(1)?;
//! # anyhow::Ok(())
//! ```

mod admin;
mod cluster;
mod config;
mod etcd;
mod process;

pub use admin::{fetch_metric, fetch_page};
pub use cluster::{Coordinator, CoordinatorAnnouncement, LocalCluster, Node, NodeAnnouncement};
pub use config::{ClusterConfig, NodeSpec, find_kvfence_executable};
pub use etcd::{EtcdCluster, EtcdConfig, EtcdTlsFiles, allocate_address};
pub use process::{Process, bind_lifetime_to_parent, is_running};
