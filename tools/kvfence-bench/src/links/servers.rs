//! The server processes of one system.

use std::fs::{self, File};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use kvfence_local::{Process, fetch_page};
use parking_lot::Mutex;
use tempfile::TempDir;

use super::network::{Network, ROUTER_ADDRESS, SCRATCH_DIRECTORY};
use super::options::{LinksOptions, Membership, System};
use crate::parallel::map_in_parallel;
use crate::worker::{create_bound_command, read_output};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);
pub const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A process that can be started again. Dropping it kills the process.
pub struct Server {
    /// The program and its arguments.
    template: Command,
    log_path: PathBuf,
    readiness: Readiness,
    /// `None` before the first start.
    process: Option<Process>,
}

/// How a server shows that it is ready.
enum Readiness {
    /// This address accepts connections.
    Connection(String),
    /// `/readyz` of this admin address succeeds.
    Endpoint(String),
}

impl Server {
    /// Starts the process, for the first time or after its exit.
    pub fn start(&mut self) -> Result<()> {
        let log = File::options().create(true).append(true).open(&self.log_path);
        let log = log.with_context(|| format!("cannot open {}", self.log_path.display()))?;
        // A coordinator that restarts must wait for the leases of its predecessor.
        let arguments = self
            .template
            .get_args()
            .filter(|argument| self.process.is_none() || *argument != "--new-cluster");
        let mut command = Command::new(self.template.get_program());
        command.args(arguments).stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
        self.process = Some(Process::spawn(command)?);
        Ok(())
    }

    pub fn get_process(&mut self) -> Result<&mut Process> {
        self.process.as_mut().with_context(|| format!("{:?} has not been started", self.template))
    }

    pub fn is_ready(&self) -> bool {
        match &self.readiness {
            Readiness::Connection(address) => TcpStream::connect(address).is_ok(),
            Readiness::Endpoint(address) => fetch_page(address, "/readyz").is_ok(),
        }
    }

    /// Fails with the end of the log if the process exits or `condition` stays false.
    fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) -> Result<()> {
        let deadline = Instant::now() + STARTUP_TIMEOUT;
        while !condition(self) {
            if self.get_process()?.get_exit_status()?.is_some() || Instant::now() > deadline {
                let log = fs::read_to_string(&self.log_path)?;
                let last_lines: Vec<&str> = log.lines().rev().take(5).collect();
                bail!(
                    "{:?} did not become ready; its log ends, last line first:\n{}",
                    self.template,
                    last_lines.join("\n")
                );
            }
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }
}

pub struct Servers {
    /// One for each of the network's node machines, started or not.
    pub nodes: Vec<Mutex<Server>>,
    /// The membership store of kvfence.
    pub store: Option<Mutex<Server>>,
    /// The addresses of the nodes that ran from the start.
    pub addresses: Vec<String>,
    /// The clients' credential for kvfence.
    pub token: String,
    _directory: TempDir,
    _disk_directories: Vec<TempDir>,
}

fn create_store_command(options: &LinksOptions, program: &Path, directory: &Path) -> (Command, String) {
    let address = format!("{ROUTER_ADDRESS}:7400");
    if options.membership == Membership::Etcd {
        let (mut command, url) = (create_bound_command("etcd"), format!("http://{address}"));
        command.args(["--listen-client-urls", &url, "--advertise-client-urls", &url]);
        command.arg("--data-dir").arg(directory.join("etcd"));
        return (command, format!("etcd://{address}"));
    }
    let mut command = create_bound_command(program);
    command.args(["coordinator", "--new-cluster", "--listen", &address]);
    command.arg("--secret-file").arg(directory.join("secret"));
    (command, format!("embedded://{address}"))
}

impl Servers {
    /// Returns once the nodes `node_indexes` serve. `programs` is the directory of `kvfence`.
    pub fn start(
        options: &LinksOptions,
        network: &Network,
        (system, programs): (System, &Path),
        node_indexes: &[usize],
        seed: u64,
    ) -> Result<Self> {
        let directory = TempDir::new_in(SCRATCH_DIRECTORY)?;
        let (program, secret_path) = (programs.join("kvfence"), directory.path().join("secret"));
        let log_directory = options.log_directory.as_deref().unwrap_or(directory.path());
        let get_log_path =
            |name: &str| log_directory.join(format!("{}-{seed}-{name}.log", system.get_name()));
        let (mut store, mut membership_url, mut token) = (None, String::new(), String::new());
        if system.is_kvfence() {
            fs::write(
                &secret_path,
                format!("{:032x}{:032x}", rand::random::<u128>(), rand::random::<u128>()),
            )?;
            token = read_output(
                Command::new(&program).args(["token", "--all-tenants", "--secret-file"]).arg(&secret_path),
            )?;
            let (command, url) = create_store_command(options, &program, directory.path());
            let readiness = Readiness::Connection(format!("{ROUTER_ADDRESS}:7400"));
            let mut server =
                Server { template: command, log_path: get_log_path("store"), readiness, process: None };
            server.start()?;
            server.wait_until(Server::is_ready)?;
            (store, membership_url) = (Some(Mutex::new(server)), url);
        }
        let addresses: Vec<String> =
            network.nodes.iter().map(|node| format!("{}:7401", node.get_address())).collect();
        let (memory_bytes, threads) = (options.node_memory.0 / options.divisor, options.count_threads());
        let disk_directories = options.disk_directories.iter().filter(|_| options.node_disk.is_some());
        let disk_directories: Vec<TempDir> = disk_directories
            .map(TempDir::new_in)
            .collect::<Result<_, _>>()
            .context("cannot use --disk-directories")?;
        let file_bytes =
            options.node_disk.unwrap_or_default().0 / options.divisor / options.disk_directories.len() as u64;
        let nodes = map_in_parallel(
            network.nodes.iter().zip(&addresses).enumerate(),
            |(index, (machine, address))| {
                let mut command = machine.create_command(if system.is_kvfence() {
                    &program
                } else {
                    Path::new("memcached")
                });
                let mut readiness = Readiness::Connection(address.clone());
                if system.is_kvfence() {
                    let admin_address = format!("{}:7501", machine.get_address());
                    let flags = format!(
                        "node --name node-{seed}-{index} --listen {address} --admin-listen {admin_address} \
                         --threads {threads} --memory {memory_bytes} --membership {membership_url} --secret-file"
                    );
                    readiness = Readiness::Endpoint(admin_address);
                    command.args(flags.split(' ')).arg(&secret_path).args(&options.node_argument);
                    command.args(disk_directories.iter().map(|directory| {
                        format!("--disk={}/node{index}:{file_bytes}", directory.path().display())
                    }));
                } else {
                    // Slab classes and item headers waste up to a fifth of memcached's memory, and
                    // -L gives 1 MiB to each of its 40 classes.
                    let memory_mib = ((memory_bytes * 5 / 4) >> 20) + 40;
                    let connection_limit = 1024
                        + options.count_clients() * (usize::from(options.memcached_connections.get()) + 2);
                    let flags = format!(
                        "-u root -l {address} -U 0 -t {threads} -c {connection_limit} -b 4096 -I 4m -m {memory_mib} -L"
                    );
                    command.args(flags.split(' '));
                }
                let log_path = get_log_path(&format!("node{index}"));
                let mut server = Server { template: command, log_path, readiness, process: None };
                if node_indexes.contains(&index) {
                    server.start()?;
                    server.wait_until(Server::is_ready)?;
                }
                Ok(Mutex::new(server))
            },
        )?;
        let addresses = node_indexes.iter().map(|&index| addresses[index].clone()).collect();
        let servers = Self {
            nodes,
            store,
            addresses,
            token,
            _directory: directory,
            _disk_directories: disk_directories,
        };
        if system.is_kvfence() {
            servers.wait_for_ring(&program, node_indexes[0])?;
        }
        Ok(servers)
    }

    fn wait_for_ring(&self, program: &Path, first_node_index: usize) -> Result<()> {
        let (address, node_count) = (&self.addresses[0], self.addresses.len());
        self.nodes[first_node_index].lock().wait_until(|_| {
            let mut command = Command::new(program);
            command.args(["status", "--json", "--seeds", address]).env("KVFENCE_TOKEN", &self.token);
            let status = command.output().ok().and_then(|output| serde_json::from_slice(&output.stdout).ok());
            status.is_some_and(|status: serde_json::Value| {
                status["nodes"].as_array().map(Vec::len) == Some(node_count)
            })
        })
    }
}

impl Drop for Servers {
    /// The kernel frees the nodes' memory in parallel.
    fn drop(&mut self) {
        let processes = self.nodes.iter_mut().filter_map(|node| node.get_mut().process.as_mut());
        processes.for_each(|process| _ = process.request_kill());
    }
}
