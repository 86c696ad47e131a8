//! The configuration of a local cluster and the command lines of its nodes.

use std::num::NonZero;
use std::path::PathBuf;

use anyhow::{Context, Result};

/// Smallest distance between a node's data port and its admin port.
const MIN_ADMIN_PORT_OFFSET: usize = 100;

/// The configuration of a [`LocalCluster`](crate::LocalCluster).
#[derive(Clone, Debug)]
pub struct ClusterConfig {
    /// The `kvfence` executable.
    pub executable: PathBuf,
    /// The number of nodes to start with. They are named `cache-0`, `cache-1` and so on.
    pub node_count: usize,
    /// The block memory of each node.
    pub memory_bytes: u64,
    /// The coordinator's port; the nodes' ports follow it. 0 picks free ports.
    pub base_port: u16,
    /// The I/O threads of each node. By default the nodes share the cores.
    pub threads_per_node: Option<usize>,
    /// An external membership store. Without one, the cluster starts a coordinator.
    pub membership_url: Option<String>,
    /// The `--secret-file` of the coordinator and the nodes.
    pub secret_file: Option<PathBuf>,
    /// Extra flags for the coordinator.
    pub coordinator_arguments: Vec<String>,
    /// Extra flags for every node. They override the flags that the cluster sets.
    pub node_arguments: Vec<String>,
    /// The directory in which each node gets the file `NAME.disk`, and that file's size.
    pub disk: Option<(PathBuf, u64)>,
    /// The directory for each process's `NAME.log`. Without one, logs go to the standard error.
    pub log_directory: Option<PathBuf>,
    /// The log filter of the processes, unless `KVFENCE_LOG` is set.
    pub log_filter: String,
    /// Whether the processes inherit the `KVFENCE_*` variables, apart from those of the log.
    pub inherits_settings: bool,
}

/// The command line of one node.
#[derive(Clone, Debug)]
pub struct NodeSpec {
    /// The node's `--name`.
    pub name: String,
    /// The node's `--listen`.
    pub listen: String,
    /// The node's `--admin-listen`.
    pub admin_listen: String,
    /// The node's `--membership`.
    pub membership_url: String,
    /// All other flags. A later flag overrides an earlier one.
    pub arguments: Vec<String>,
}

impl ClusterConfig {
    /// Returns a configuration with free ports, an embedded coordinator and no secret.
    pub fn new(executable: impl Into<PathBuf>, node_count: usize, memory_bytes: u64) -> Self {
        Self {
            executable: executable.into(),
            node_count,
            memory_bytes,
            base_port: 0,
            threads_per_node: None,
            membership_url: None,
            secret_file: None,
            coordinator_arguments: Vec::new(),
            node_arguments: Vec::new(),
            disk: None,
            log_directory: None,
            log_filter: "warn".into(),
            inherits_settings: true,
        }
    }

    pub(crate) fn create_node_spec(&self, index: usize, membership_url: &str) -> Result<NodeSpec> {
        let admin_offset = self.node_count.max(1).next_multiple_of(MIN_ADMIN_PORT_OFFSET);
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let thread_count = self.threads_per_node.unwrap_or(core_count.div_ceil(self.node_count.max(1)));
        let mut arguments =
            vec![format!("--memory={}", self.memory_bytes), format!("--threads={thread_count}")];
        let name = format!("cache-{index}");
        if let Some((directory, byte_count)) = &self.disk {
            arguments
                .push(format!("--disk={}:{byte_count}", directory.join(format!("{name}.disk")).display()));
        }
        arguments.extend_from_slice(&self.node_arguments);
        Ok(NodeSpec {
            name,
            listen: self.format_address(1 + index)?,
            admin_listen: self.format_address(1 + admin_offset + index)?,
            membership_url: membership_url.into(),
            arguments,
        })
    }

    pub(crate) fn format_address(&self, port_offset: usize) -> Result<String> {
        let port = if self.base_port == 0 { 0 } else { usize::from(self.base_port) + port_offset };
        let port = u16::try_from(port).ok().with_context(|| {
            format!("base port {} is too high for {} nodes: port {port}", self.base_port, self.node_count)
        })?;
        Ok(format!("127.0.0.1:{port}"))
    }
}

/// Returns `KVFENCE_EXECUTABLE` if it is set. Otherwise finds `kvfence` beside the current
/// executable, above it (Cargo runs tests from `deps/`) or on `PATH`.
pub fn find_kvfence_executable() -> Result<PathBuf> {
    if let Some(path) = std::env::var_os("KVFENCE_EXECUTABLE") {
        return Ok(path.into());
    }
    let current = std::env::current_exe()?;
    let search_path = std::env::var_os("PATH").unwrap_or_default();
    let directories = current.ancestors().skip(1).take(2).map(PathBuf::from);
    let mut candidates =
        directories.chain(std::env::split_paths(&search_path)).map(|directory| directory.join("kvfence"));
    candidates.find(|path| path.is_file()).with_context(|| {
        format!("no kvfence executable beside {} or on PATH; run `cargo build`", current.display())
    })
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    fn create_config(node_count: usize, base_port: u16) -> ClusterConfig {
        ClusterConfig { base_port, ..ClusterConfig::new("kvfence", node_count, 1 << 20) }
    }

    #[test]
    fn ports_follow_the_base_port() {
        let spec = create_config(3, 7400).create_node_spec(0, "").unwrap();
        assert_eq!((&*spec.listen, &*spec.admin_listen), ("127.0.0.1:7401", "127.0.0.1:7501"));
    }

    #[test]
    fn ports_of_480_nodes_are_distinct() {
        let config = create_config(480, 7400);
        let specs = (0..480).map(|index| config.create_node_spec(index, "").unwrap());
        let addresses: HashSet<_> = specs.flat_map(|spec| [spec.listen, spec.admin_listen]).collect();
        assert_eq!(addresses.len(), 960);
    }

    #[test]
    fn port_above_65535_is_an_error() {
        let error = create_config(3, 65_500).create_node_spec(0, "").unwrap_err();
        assert!(error.to_string().contains("base port 65500"));
    }
}
