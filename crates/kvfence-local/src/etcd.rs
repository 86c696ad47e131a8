//! A real etcd cluster on loopback, for tests. It needs `etcd`, `etcdctl` and `setpriv` on the `PATH`.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU16, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tempfile::TempDir;

use crate::Process;

const START_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const LOG_PATTERNS: [&str; 3] = [" became ", "sync duration", "slow fdatasync"];

/// Below the kernel's ephemeral range, which starts at 16,384 on some machines, so that no `bind` to port 0 takes
/// the port of a stopped member.
static NEXT_PORT: AtomicU16 = AtomicU16::new(12_379);

/// Returns a new address for a process that cannot use port 0. Binding it to reserve it would be a race:
/// a process that another thread is spawning keeps a copy of the listener until its `exec`.
pub fn allocate_address() -> SocketAddr {
    SocketAddr::from((EtcdCluster::get_host(), NEXT_PORT.fetch_add(1, Ordering::Relaxed)))
}

/// PEM files with which etcd serves TLS and requires client certificates from the same authority.
#[derive(Clone, Debug)]
pub struct EtcdTlsFiles {
    /// The authority's certificate.
    pub authority_file: PathBuf,
    /// A certificate for [`EtcdCluster::get_host`], used by both the members and `etcdctl`.
    pub certificate_file: PathBuf,
    /// The certificate's private key.
    pub key_file: PathBuf,
}

/// The settings of an [`EtcdCluster`].
#[derive(Clone, Debug)]
pub struct EtcdConfig {
    /// The number of members.
    pub member_count: usize,
    /// Enables TLS for clients.
    pub tls: Option<EtcdTlsFiles>,
}

impl Default for EtcdConfig {
    fn default() -> Self {
        Self { member_count: 3, tls: None }
    }
}

#[derive(Debug)]
struct Member {
    client_address: SocketAddr,
    peer_address: SocketAddr,
    process: Option<Process>,
}

/// The members keep their addresses through every operation. Dropping the cluster kills them.
#[derive(Debug)]
pub struct EtcdCluster {
    members: Vec<Member>,
    tls: Option<EtcdTlsFiles>,
    directory: TempDir,
}

impl EtcdCluster {
    /// Starts the members and returns once they accept requests.
    pub fn start(config: EtcdConfig) -> Result<Self> {
        let create_member =
            || Member { client_address: allocate_address(), peer_address: allocate_address(), process: None };
        let members = std::iter::repeat_with(create_member).take(config.member_count).collect();
        let mut cluster =
            Self { members, tls: config.tls, directory: TempDir::with_prefix("kvfence-etcd-")? };
        cluster.restart_all()?;
        Ok(cluster)
    }

    /// Returns a loopback address that is particular to this process, so that other processes do not
    /// take the ports of a stopped member.
    pub fn get_host() -> Ipv4Addr {
        Ipv4Addr::from_bits(0x7f80_0000 | std::process::id())
    }

    /// Returns each member's `HOST:PORT` for clients.
    pub fn get_addresses(&self) -> Vec<String> {
        self.members.iter().map(|member| member.client_address.to_string()).collect()
    }

    /// Returns the value for a node's `--membership`.
    pub fn get_membership_url(&self) -> String {
        format!("etcd://{}", self.get_addresses().join(","))
    }

    /// Returns the process of member `index`, to pause, resume or kill it.
    pub fn get_process(&mut self, index: usize) -> Result<&mut Process> {
        self.members[index].process.as_mut().with_context(|| format!("etcd member {index} is stopped"))
    }

    /// Sends SIGSTOP to all members.
    pub fn pause_all(&mut self) -> Result<()> {
        self.members.iter_mut().filter_map(|member| member.process.as_mut()).try_for_each(Process::pause)
    }

    /// Sends SIGCONT to all members.
    pub fn resume_all(&mut self) -> Result<()> {
        self.members.iter_mut().filter_map(|member| member.process.as_mut()).try_for_each(Process::resume)
    }

    /// Kills all members and keeps their data.
    pub fn kill_all(&mut self) {
        self.members.iter_mut().for_each(|member| member.process = None);
    }

    /// Kills member `index` if it runs and starts it on its data, without waiting.
    pub fn restart_member(&mut self, index: usize) -> Result<()> {
        self.members[index].process = None;
        let client_url = self.format_client_url(index);
        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig", "KILL", "etcd"]).args(self.list_member_arguments(index));
        command.args(["--listen-client-urls", &client_url, "--advertise-client-urls", &client_url]);
        // Tests kill processes, not the machine. A sync on a busy disk would be an outage that no test injected.
        command.arg("--unsafe-no-fsync");
        command.arg(format!("--listen-peer-urls=http://{}", self.members[index].peer_address));
        if let Some(tls) = &self.tls {
            command.arg("--client-cert-auth").arg("--trusted-ca-file").arg(&tls.authority_file);
            command.arg("--cert-file").arg(&tls.certificate_file).arg("--key-file").arg(&tls.key_file);
        }
        command.stdout(Stdio::null()).stderr(File::create(self.get_log_path(index))?);
        self.members[index].process = Some(Process::spawn(command)?);
        Ok(())
    }

    /// Kills all members, starts them on their data and returns once there is a leader.
    pub fn restart_all(&mut self) -> Result<()> {
        self.kill_all();
        (0..self.members.len()).try_for_each(|index| self.restart_member(index))?;
        self.find_leader()?;
        // The others elect a leader without a member that failed to start, and lose their quorum later.
        for index in 0..self.members.len() {
            let exit_status = self.get_process(index)?.get_exit_status()?;
            let read_log = || fs::read_to_string(self.get_log_path(index)).unwrap_or_default();
            ensure!(exit_status.is_none(), "etcd member {index} exited; it logged:\n{}", read_log());
        }
        Ok(())
    }

    /// Restarts all members without data.
    pub fn wipe(&mut self) -> Result<()> {
        self.delete_data()?;
        self.restart_all()
    }

    /// Saves a snapshot and returns its path.
    pub fn save_snapshot(&mut self) -> Result<PathBuf> {
        let path = self.directory.path().join("snapshot.db");
        let leader_index = self.find_leader()?;
        self.run_etcdctl(leader_index, &["snapshot", "save", &path.to_string_lossy()])?;
        Ok(path)
    }

    /// Restarts all members from the snapshot at `path`.
    pub fn restore_snapshot(&mut self, path: &Path) -> Result<()> {
        self.delete_data()?;
        let path = path.to_string_lossy();
        for index in 0..self.members.len() {
            let member_arguments = self.list_member_arguments(index);
            let mut arguments = vec!["snapshot", "restore", &path];
            arguments.extend(member_arguments.iter().map(String::as_str));
            self.run_etcdctl(index, &arguments)?;
        }
        self.restart_all()
    }

    /// Waits for a leader and returns its index.
    pub fn find_leader(&mut self) -> Result<usize> {
        let deadline = Instant::now() + START_TIMEOUT;
        loop {
            for index in 0..self.members.len() {
                let status = self.fetch_status(index).unwrap_or_default();
                if status["leader"].is_u64() && status["leader"] == status["header"]["member_id"] {
                    return Ok(index);
                }
            }
            let has_process = self
                .members
                .iter_mut()
                .filter_map(|member| member.process.as_mut())
                .any(|process| matches!(process.get_exit_status(), Ok(None)));
            ensure!(
                has_process && Instant::now() < deadline,
                "etcd elected no leader; member 0 logged:\n{}",
                fs::read_to_string(self.get_log_path(0)).unwrap_or_default()
            );
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Returns the `Status` object of `etcdctl endpoint status` for member `index`.
    pub fn fetch_status(&self, index: usize) -> Result<Value> {
        let output =
            self.run_etcdctl(index, &["endpoint", "status", "--write-out=json", "--command-timeout=1s"])?;
        Ok(serde_json::from_str::<Value>(&output)?[0]["Status"].take())
    }

    /// Runs `etcdctl` against member `index` and returns its standard output.
    pub fn run_etcdctl(&self, index: usize, arguments: &[&str]) -> Result<String> {
        let mut command = Command::new("etcdctl");
        command.env("ETCDCTL_API", "3").args(["--endpoints", &self.format_client_url(index)]);
        if let Some(tls) = &self.tls {
            command.arg("--cacert").arg(&tls.authority_file);
            command.arg("--cert").arg(&tls.certificate_file).arg("--key").arg(&tls.key_file);
        }
        let output = command.args(arguments).output().context("cannot execute etcdctl")?;
        ensure!(
            output.status.success(),
            "etcdctl {arguments:?} failed: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(String::from_utf8_lossy(&output.stdout).into_owned())
    }

    fn delete_data(&mut self) -> Result<()> {
        self.kill_all();
        Ok(fs::remove_dir_all(self.directory.path().join("data"))?)
    }

    /// Returns the flags that `etcd` and `etcdctl snapshot restore` share.
    fn list_member_arguments(&self, index: usize) -> [String; 4] {
        let peers = self.members.iter().enumerate();
        let peers: Vec<_> =
            peers.map(|(index, member)| format!("etcd-{index}=http://{}", member.peer_address)).collect();
        [
            format!("--name=etcd-{index}"),
            format!("--data-dir={}/data/{index}", self.directory.path().display()),
            format!("--initial-advertise-peer-urls=http://{}", self.members[index].peer_address),
            format!("--initial-cluster={}", peers.join(",")),
        ]
    }

    fn format_client_url(&self, index: usize) -> String {
        let scheme = if self.tls.is_some() { "https" } else { "http" };
        format!("{scheme}://{}", self.members[index].client_address)
    }

    fn get_log_path(&self, index: usize) -> PathBuf {
        self.directory.path().join(format!("etcd-{index}.log"))
    }
}

impl Drop for EtcdCluster {
    /// Prints the elections and slow disk writes after a failed test, because either can outlast a lease.
    fn drop(&mut self) {
        for index in (0..self.members.len()).filter(|_| thread::panicking()) {
            let log = fs::read_to_string(self.get_log_path(index)).unwrap_or_default();
            let lines = log.lines().filter(|line| LOG_PATTERNS.iter().any(|pattern| line.contains(pattern)));
            lines.for_each(|line| eprintln!("etcd member {index}: {line}"));
        }
    }
}
