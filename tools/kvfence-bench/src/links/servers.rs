//! The server processes of one system.

use std::fs::{self, File};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use kvfence_local::Process;
use tempfile::TempDir;

use super::network::{Network, ROUTER_ADDRESS, SCRATCH_DIRECTORY};
use super::options::{Membership, System};
use super::{LinksOptions, map_in_parallel};
use crate::worker::{create_bound_command, read_output};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A process that can be started again. Dropping it kills the process.
pub struct Server {
    /// The program and its arguments.
    template: Command,
    log_path: PathBuf,
    pub process: Process,
}

impl Server {
    fn start(template: Command, log_path: PathBuf) -> Result<Self> {
        Ok(Self { process: Self::spawn_process(&template, &log_path)?, template, log_path })
    }

    fn spawn_process(template: &Command, log_path: &Path) -> Result<Process> {
        let log = File::options().create(true).append(true).open(log_path);
        let log = log.with_context(|| format!("cannot open {}", log_path.display()))?;
        let mut command = Command::new(template.get_program());
        command.args(template.get_args()).stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
        Process::spawn(command)
    }

    /// Starts the process again after it was killed.
    pub fn restart(&mut self) -> Result<()> {
        // A coordinator that restarts must wait for the leases of its predecessor.
        let mut template = Command::new(self.template.get_program());
        template.args(self.template.get_args().filter(|argument| *argument != "--new-cluster"));
        self.process = Self::spawn_process(&template, &self.log_path)?;
        Ok(())
    }

    /// Fails with the end of the log if the process exits or `is_ready` stays false.
    fn wait_until_ready(&mut self, is_ready: impl Fn() -> bool) -> Result<()> {
        let deadline = Instant::now() + STARTUP_TIMEOUT;
        while !is_ready() {
            if self.process.get_exit_status()?.is_some() || Instant::now() > deadline {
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
    pub nodes: Vec<Server>,
    /// The membership store of kvfence.
    pub store: Option<Server>,
    pub addresses: Vec<String>,
    /// The clients' credential for kvfence.
    pub token: String,
    _directory: TempDir,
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
    /// Returns once every node serves. `programs` is the directory of `kvfence`.
    pub fn start(
        options: &LinksOptions,
        network: &Network,
        system: System,
        programs: &Path,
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
            let mut server = Server::start(command, get_log_path("store"))?;
            server.wait_until_ready(|| TcpStream::connect((ROUTER_ADDRESS, 7400)).is_ok())?;
            (store, membership_url) = (Some(server), url);
        }
        let addresses: Vec<String> =
            network.nodes.iter().map(|node| format!("{}:7401", node.get_address())).collect();
        let (memory_bytes, threads) = (options.node_memory.0 / options.divisor, options.count_threads());
        let nodes = map_in_parallel(
            network.nodes.iter().zip(&addresses).enumerate(),
            |(index, (machine, address))| {
                let mut command = machine.create_command(if system.is_kvfence() {
                    &program
                } else {
                    Path::new("memcached")
                });
                if system.is_kvfence() {
                    let flags = format!(
                        "node --name node-{seed}-{index} --listen {address} --threads {threads} --memory {memory_bytes} \
                     --membership {membership_url} --secret-file"
                    );
                    command.args(flags.split(' ')).arg(&secret_path).args(&options.node_argument);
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
                let mut server = Server::start(command, get_log_path(&format!("node{index}")))?;
                server.wait_until_ready(|| TcpStream::connect(address).is_ok())?;
                Ok(server)
            },
        )?;
        let mut servers = Self { nodes, store, addresses, token, _directory: directory };
        if system.is_kvfence() {
            servers.wait_for_ring(&program)?;
        }
        Ok(servers)
    }

    fn wait_for_ring(&mut self, program: &Path) -> Result<()> {
        let (address, node_count) = (&self.addresses[0], self.addresses.len());
        self.nodes[0].wait_until_ready(|| {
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
        self.nodes.iter_mut().for_each(|node| _ = node.process.request_kill());
    }
}
