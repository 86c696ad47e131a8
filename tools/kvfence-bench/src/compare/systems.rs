//! Starts the servers and clients of each system with their tuned settings.

use std::any::Any;
use std::ffi::OsStr;
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use kvfence_client::ClientConfig;
use kvfence_local::{ClusterConfig, LocalCluster, Process, find_kvfence_executable};
use kvfence_replay::{Backend, BufferPool, KvfenceBackend, Replay, Verification};

use super::cores::start_on_server_cores;
use super::network::Network;
use super::{BLOCK_BYTES, CompareOptions, System};
use crate::peers::{MooncakeBackend, Protocol, ShardedBackend, create_mooncake_command};
use crate::worker::{WorkerProcess, create_bound_command, read_output};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);
/// The Python processes that drive Mooncake.
const MOONCAKE_CLIENT_COUNT: usize = 6;

/// A running system. Dropping it stops the clients and then the servers.
pub struct Deployment {
    pub replay: Replay,
    pub addresses: Vec<String>,
    pub version: String,
    _servers: Box<dyn Any>,
}

fn get_server_program(system: System) -> &'static str {
    match system {
        System::Redis => "redis-server",
        System::Valkey => "valkey-server",
        _ => "memcached",
    }
}

fn read_version(program: impl AsRef<OsStr>) -> anyhow::Result<String> {
    read_output(Command::new(program).arg("--version"))
}

/// Returns the master executable in the installed Mooncake package, and the package's version.
fn find_mooncake(options: &CompareOptions) -> anyhow::Result<(PathBuf, String)> {
    let source = "import importlib.metadata as m, mooncake.store\n\
        print(mooncake.__path__[0], m.version(m.packages_distributions()['mooncake'][0]))";
    let output = read_output(Command::new(&options.python).args(["-c", source]))?;
    let (directory, version) = output.rsplit_once(' ').context("no Mooncake version")?;
    Ok((PathBuf::from(directory).join("mooncake_master"), version.to_owned()))
}

/// Fails with the cause if `system` is not installed or cannot run here.
pub fn check_available(system: System, options: &CompareOptions, network: &Network) -> anyhow::Result<()> {
    match system {
        System::Roofline => Ok(()),
        System::Kvfence => find_kvfence_executable().map(drop),
        System::Mooncake => {
            ensure!(
                network.is_isolated(),
                "its nodes listen on all interfaces, so it needs a network namespace"
            );
            find_mooncake(options).map(drop)
        }
        _ => read_version(get_server_program(system)).map(drop),
    }
}

/// Starts `system` with empty servers.
pub fn start_system(system: System, options: &CompareOptions) -> anyhow::Result<Deployment> {
    let server_bytes = options.memory.0 / u64::from(options.servers);
    let create_pool = if system == System::Mooncake { BufferPool::new_shared } else { BufferPool::new };
    let pool =
        create_pool(BLOCK_BYTES, options.buffer_memory.0 as usize / BLOCK_BYTES, Verification::Sampled)?;
    let create_replay = |backend: Arc<dyn Backend>, server_pids| {
        let mut replay = Replay::new(backend, pool.clone())?;
        replay.server_pids = server_pids;
        anyhow::Ok(replay)
    };
    match system {
        System::Kvfence => {
            let mut config =
                ClusterConfig::new(find_kvfence_executable()?, options.servers.into(), server_bytes);
            config.threads_per_node = options.node_threads;
            config.node_arguments.clone_from(&options.node_arguments);
            let version = read_version(&config.executable)?;
            let cluster = start_on_server_cores(options.client_cores, || LocalCluster::start(config))?;
            let coordinator = cluster.coordinator.iter().map(|coordinator| &coordinator.process);
            let pids = cluster.nodes.iter().map(|node| &node.process).chain(coordinator).map(Process::pid);
            let mut client_config = ClientConfig::new(cluster.get_seeds());
            client_config.connections_per_node = options.connections;
            let cache_directory = tempfile::tempdir_in("/dev/shm")?;
            client_config.host_cache_bytes = Some(options.host_cache.0);
            client_config.host_cache_directory = Some(cache_directory.path().into());
            let mut backend = KvfenceBackend::new(client_config, options.client_threads)?;
            if !options.separate_clients {
                backend.share_one_client();
            }
            let replay = create_replay(Arc::new(backend), pids.collect())?;
            let addresses = cluster.get_seeds();
            Ok(Deployment { replay, addresses, version, _servers: Box::new((cluster, cache_directory)) })
        }
        System::Mooncake => {
            let (master_path, version) = find_mooncake(options)?;
            let (master, address) = start_server(|port| {
                let mut command = create_bound_command(&master_path);
                command
                    .args(["--rpc_address=127.0.0.1", "--metrics_host=127.0.0.1"])
                    .env("GLOG_minloglevel", "3");
                command.args([format!("--rpc_port={port}"), format!("--metrics_port={}", find_free_port()?)]);
                Ok(command)
            })?;
            let spawn_node = |_| {
                let mut command =
                    create_mooncake_command(&options.python, &["node", &address, &server_bytes.to_string()]);
                command.env("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1");
                WorkerProcess::spawn(command)
            };
            let mut nodes: Vec<WorkerProcess> =
                (0..options.servers).map(spawn_node).collect::<Result<_, _>>()?;
            nodes.iter_mut().try_for_each(|node| node.receive::<String>().map(drop))?;
            let backend = MooncakeBackend::start(&options.python, &address, &pool, MOONCAKE_CLIENT_COUNT)?;
            let client_pids = backend.pids.clone();
            let server_pids = nodes.iter().map(WorkerProcess::pid).chain([master.pid()]).collect();
            let mut replay = create_replay(Arc::new(backend), server_pids)?;
            replay.client_pids = client_pids;
            Ok(Deployment { replay, addresses: vec![address], version, _servers: Box::new((nodes, master)) })
        }
        System::Memcached | System::Redis | System::Valkey => {
            let start_peer = |_| start_server(|port| Ok(create_peer_command(system, port, server_bytes)));
            let (servers, addresses): (Vec<Process>, Vec<String>) =
                start_on_server_cores(options.client_cores, || {
                    (0..options.servers).map(start_peer).collect()
                })?;
            let protocol = if system == System::Memcached { Protocol::Memcached } else { Protocol::Resp };
            let backend =
                ShardedBackend::connect(protocol, &addresses, options.peer_connections.map(usize::from))?;
            let replay = create_replay(Arc::new(backend), servers.iter().map(Process::pid).collect())?;
            let version = read_version(get_server_program(system))?;
            Ok(Deployment { replay, addresses, version, _servers: Box::new(servers) })
        }
        System::Roofline => bail!("the roofline has no servers"),
    }
}

fn create_peer_command(system: System, port: u16, memory_bytes: u64) -> Command {
    let mut command = create_bound_command(get_server_program(system));
    if system == System::Memcached {
        let flags =
            format!("-u root -l 127.0.0.1 -U 0 -p {port} -m {} -I 4m -c 4096 -t 8 -L", memory_bytes >> 20);
        command.args(flags.split(' '));
    } else {
        let flags = format!(
            "--bind 127.0.0.1 --port {port} --appendonly no --maxmemory {memory_bytes} \
             --maxmemory-policy allkeys-lru --maxmemory-samples 64 --io-threads 8 --disable-thp no"
        );
        command.args(flags.split(' ')).args(["--save", ""]);
        command.env("MALLOC_CONF", "thp:always").env("JE_MALLOC_CONF", "thp:always");
    }
    command
}

fn find_free_port() -> anyhow::Result<u16> {
    Ok(TcpListener::bind("127.0.0.1:0")?.local_addr()?.port())
}

/// Starts a server on a free port and waits until it accepts connections.
pub fn start_server(
    create_command: impl FnOnce(u16) -> anyhow::Result<Command>,
) -> anyhow::Result<(Process, String)> {
    let port = find_free_port()?;
    let mut command = create_command(port)?;
    command.stdin(Stdio::null()).stdout(Stdio::null());
    let (mut process, address) = (Process::spawn(command)?, format!("127.0.0.1:{port}"));
    let deadline = Instant::now() + STARTUP_TIMEOUT;
    while TcpStream::connect(&address).is_err() {
        if let Some(status) = process.get_exit_status()? {
            bail!("the server for {address} ended with {status}");
        }
        ensure!(Instant::now() < deadline, "no server listens on {address} after {STARTUP_TIMEOUT:?}");
        thread::sleep(Duration::from_millis(10));
    }
    Ok((process, address))
}
