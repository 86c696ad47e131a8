//! The processes of a local cluster.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use kvfence_core::membership::MAX_MEMBER_TIMEOUT;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::admin::{fetch_metric, fetch_page};
use crate::config::{ClusterConfig, NodeSpec};
use crate::process::Process;

const STARTUP_TIMEOUT: Duration = Duration::from_secs(120);
const TERMINATION_TIMEOUT: Duration = Duration::from_secs(60);
const RING_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The line that `kvfence node` prints once it serves.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeAnnouncement {
    /// The node's name.
    pub name: String,
    /// The address for clients.
    pub address: String,
    /// The address of the admin HTTP server.
    pub admin_address: Option<String>,
    /// The process id.
    pub pid: u32,
}

/// The line that `kvfence coordinator` prints once it listens.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CoordinatorAnnouncement {
    /// The address for nodes.
    pub address: String,
    /// The process id.
    pub pid: u32,
}

/// A node of a [`LocalCluster`].
#[derive(Debug)]
pub struct Node {
    /// The node's name.
    pub name: String,
    /// The address for clients.
    pub address: String,
    /// The address of the admin HTTP server.
    pub admin_address: String,
    /// The command line of the next restart.
    pub spec: NodeSpec,
    /// The current process.
    pub process: Process,
}

/// The embedded coordinator of a [`LocalCluster`].
#[derive(Debug)]
pub struct Coordinator {
    /// The address for nodes.
    pub address: String,
    /// The current process.
    pub process: Process,
}

/// A coordinator and nodes on loopback. Dropping it kills them.
#[derive(Debug)]
pub struct LocalCluster {
    /// The nodes in the order of their start, including those that have exited.
    pub nodes: Vec<Node>,
    /// The coordinator, unless the membership store is external.
    pub coordinator: Option<Coordinator>,
    /// The URL of the membership store.
    pub membership_url: String,
    config: ClusterConfig,
}

impl LocalCluster {
    /// Starts the processes and returns once every node is ready and has all nodes in its ring.
    pub fn start(config: ClusterConfig) -> Result<Self> {
        let membership_url = config.membership_url.clone().unwrap_or_default();
        let mut cluster = Self { nodes: Vec::new(), coordinator: None, membership_url, config };
        if cluster.config.membership_url.is_none() {
            cluster.start_coordinator(&cluster.config.format_address(0)?, true)?;
            if cluster.config.base_port != 0 {
                // An earlier cluster at this port has ended with its launcher, but clients may still hold its grants.
                std::thread::sleep(MAX_MEMBER_TIMEOUT);
            }
        }
        let specs = (0..cluster.config.node_count).map(|index| cluster.create_node_spec(index));
        cluster.add_nodes(specs.collect::<Result<_>>()?)?;
        (0..cluster.nodes.len()).try_for_each(|index| cluster.wait_until_ready(index))?;
        cluster.wait_for_complete_rings()?;
        Ok(cluster)
    }

    /// Waits until node `index` is active, which it becomes once the other nodes have handed over its blocks.
    pub fn wait_until_ready(&self, index: usize) -> Result<()> {
        let (node, deadline) = (&self.nodes[index], Instant::now() + STARTUP_TIMEOUT);
        while let Err(error) = fetch_page(&node.admin_address, "/readyz") {
            ensure!(Instant::now() < deadline, "{} did not become ready: {error:#}", node.name);
            std::thread::sleep(RING_POLL_INTERVAL);
        }
        Ok(())
    }

    /// Waits until every node's ring has all nodes, which must all be serving.
    pub fn wait_for_complete_rings(&self) -> Result<()> {
        let deadline = Instant::now() + STARTUP_TIMEOUT;
        let fetch_revision = |node: &Node| fetch_metric(&node.admin_address, "kvfence_ring_revision");
        // A serving node's ring includes the node, so the newest ring includes all nodes.
        let revisions: Vec<_> = self.nodes.iter().map(fetch_revision).collect::<Result<_>>()?;
        let newest_revision = revisions.into_iter().fold(0.0, f64::max);
        for node in &self.nodes {
            while fetch_revision(node)? < newest_revision {
                ensure!(
                    Instant::now() < deadline,
                    "{} did not get ring revision {newest_revision}",
                    node.name
                );
                std::thread::sleep(RING_POLL_INTERVAL);
            }
        }
        Ok(())
    }

    /// Returns the address of every node.
    pub fn get_seeds(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.address.clone()).collect()
    }

    /// Returns the default command line of node `index`, to adjust for [`Self::add_nodes`].
    pub fn create_node_spec(&self, index: usize) -> Result<NodeSpec> {
        self.config.create_node_spec(index, &self.membership_url)
    }

    /// Starts one more node and returns its index once it serves.
    pub fn add_node(&mut self) -> Result<usize> {
        let index = self.nodes.len();
        self.add_nodes(vec![self.create_node_spec(index)?])?;
        Ok(index)
    }

    /// Starts the nodes concurrently and returns once all of them serve.
    pub fn add_nodes(&mut self, specs: Vec<NodeSpec>) -> Result<()> {
        let processes: Vec<_> = specs.iter().map(|spec| self.spawn_node(spec)).collect::<Result<_>>()?;
        let deadline = Instant::now() + STARTUP_TIMEOUT;
        for (mut spec, mut process) in specs.into_iter().zip(processes) {
            let NodeAnnouncement { name, address, admin_address, .. } =
                self.read_announcement(&spec.name, &mut process, deadline)?;
            let admin_address = admin_address.context("the node announced no admin address")?;
            if spec.listen.ends_with(":0") {
                spec.listen.clone_from(&address);
            }
            spec.admin_listen.clone_from(&admin_address);
            self.nodes.push(Node { name, address, admin_address, spec, process });
        }
        Ok(())
    }

    /// Sends SIGSTOP to node `index`.
    pub fn pause_node(&mut self, index: usize) -> Result<()> {
        self.nodes[index].process.pause()
    }

    /// Sends SIGCONT to node `index`.
    pub fn resume_node(&mut self, index: usize) -> Result<()> {
        self.nodes[index].process.resume()
    }

    /// Sends SIGKILL to node `index` and waits for its exit.
    pub fn kill_node(&mut self, index: usize) -> Result<()> {
        self.nodes[index].process.kill()
    }

    /// Sends SIGTERM to node `index` and waits until it has left the ring and exited.
    pub fn terminate_node(&mut self, index: usize) -> Result<ExitStatus> {
        let process = &mut self.nodes[index].process;
        process.request_termination()?;
        process.wait_for_exit(TERMINATION_TIMEOUT)
    }

    /// Kills node `index` if it runs, starts it at the same addresses and waits until it serves.
    pub fn restart_node(&mut self, index: usize) -> Result<()> {
        self.respawn_node(index)?;
        let mut node = self.nodes.remove(index);
        let deadline = Instant::now() + STARTUP_TIMEOUT;
        let result = self.read_announcement::<NodeAnnouncement>(&node.name, &mut node.process, deadline);
        self.nodes.insert(index, node);
        result.map(drop)
    }

    /// Like [`Self::restart_node`], but returns without waiting for the node to serve.
    pub fn respawn_node(&mut self, index: usize) -> Result<()> {
        self.kill_node(index)?;
        self.nodes[index].process = self.spawn_node(&self.nodes[index].spec)?;
        Ok(())
    }

    /// Returns the coordinator's process. Fails if the membership store is external.
    pub fn get_coordinator_process(&mut self) -> Result<&mut Process> {
        let coordinator = self.coordinator.as_mut().context("the membership store is external")?;
        Ok(&mut coordinator.process)
    }

    /// Kills the coordinator if it runs and starts an empty one at the same address.
    pub fn restart_coordinator(&mut self) -> Result<()> {
        let Coordinator { address, mut process } =
            self.coordinator.take().context("the membership store is external")?;
        process.kill()?;
        self.start_coordinator(&address, false)
    }

    fn start_coordinator(&mut self, listen: &str, is_new_cluster: bool) -> Result<()> {
        let mut command = self.create_command("coordinator", "coordinator")?;
        command.args(["--listen", listen]).args(&self.config.coordinator_arguments);
        command.args(is_new_cluster.then_some("--new-cluster"));
        let mut process = Process::spawn(command)?;
        let deadline = Instant::now() + STARTUP_TIMEOUT;
        let CoordinatorAnnouncement { address, .. } =
            self.read_announcement("coordinator", &mut process, deadline)?;
        self.membership_url = format!("embedded://{address}");
        self.coordinator = Some(Coordinator { address, process });
        Ok(())
    }

    fn spawn_node(&self, spec: &NodeSpec) -> Result<Process> {
        let mut command = self.create_command(&spec.name, "node")?;
        command.args(["--name", &spec.name, "--listen", &spec.listen, "--admin-listen", &spec.admin_listen]);
        command.args(["--membership", &spec.membership_url]).args(&spec.arguments);
        Process::spawn(command)
    }

    fn create_command(&self, name: &str, subcommand: &str) -> Result<Command> {
        let mut command = Command::new(&self.config.executable);
        command.arg(subcommand).stdin(Stdio::null()).stdout(Stdio::piped());
        if !self.config.inherits_settings {
            let names = std::env::vars_os().filter_map(|(name, _)| name.into_string().ok());
            for name in names.filter(|name| name.starts_with("KVFENCE_") && !name.starts_with("KVFENCE_LOG"))
            {
                command.env_remove(name);
            }
        }
        if let Some(secret_file) = &self.config.secret_file {
            command.arg("--secret-file").arg(secret_file);
        }
        if std::env::var_os("KVFENCE_LOG").is_none() {
            command.env("KVFENCE_LOG", &self.config.log_filter);
        }
        if let Some(path) = self.get_log_path(name) {
            let file = File::options().create(true).append(true).open(&path);
            command.stderr(file.with_context(|| format!("cannot open log file {}", path.display()))?);
        }
        Ok(command)
    }

    fn get_log_path(&self, name: &str) -> Option<PathBuf> {
        self.config.log_directory.as_ref().map(|directory| directory.join(format!("{name}.log")))
    }

    fn read_announcement<T: DeserializeOwned>(
        &self,
        name: &str,
        process: &mut Process,
        deadline: Instant,
    ) -> Result<T> {
        let line = process.read_line(deadline).map_err(|error| {
            let log = self.get_log_path(name).and_then(|path| fs::read_to_string(path).ok());
            match log.as_deref().and_then(|log| log.lines().next_back()) {
                Some(last_line) => anyhow!("{name} did not start: {error}: {last_line}"),
                None => anyhow!("{name} did not start: {error}"),
            }
        })?;
        serde_json::from_str(&line).with_context(|| format!("{name} printed an unexpected line: {line}"))
    }
}

impl Drop for LocalCluster {
    /// Signals all nodes before any is reaped, so that they release their memory concurrently.
    fn drop(&mut self) {
        for node in &mut self.nodes {
            let _ = node.process.request_kill();
        }
    }
}
