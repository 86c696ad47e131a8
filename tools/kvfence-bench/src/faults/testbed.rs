//! A cluster of real processes in which every connection to a node or to the membership store
//! passes a proxy.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kvfence_client::{ClientConfig, ClientTls};
use kvfence_core::credential::{Claims, Secrets};
use kvfence_core::ring::{Epoch, MemberState};
use kvfence_local::{
    ClusterConfig, EtcdCluster, EtcdConfig, LocalCluster, allocate_address, find_kvfence_executable,
};
use tokio::runtime::{Handle, Runtime};
use tokio::task::JoinSet;

use super::history::HistoryWriter;
use super::observer::Observer;
use super::proxy::{PEER_SERVER_NAME, PeerTls, Proxy, Recording, Target};
use super::raw_client::RawClient;

const POLL_INTERVAL: Duration = Duration::from_millis(2);
const OBSERVER_INTERVAL: Duration = Duration::from_millis(10);
/// Bounds every wait for a state. Nothing is promised about these times, so it is generous.
const WAIT_TIMEOUT: Duration = Duration::from_secs(45);
/// Longer than the default drain timeout and a leave.
const EXIT_TIMEOUT: Duration = Duration::from_secs(90);

/// Polls `condition` until it holds. `description` names it in the error.
pub fn wait_until(description: &str, mut condition: impl FnMut() -> Result<bool>) -> Result<()> {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition()? {
        ensure!(Instant::now() < deadline, "timed out after {WAIT_TIMEOUT:?} waiting until {description}");
        thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

#[derive(Clone, Debug)]
pub struct TestbedConfig {
    pub node_count: usize,
    pub memory_bytes: u64,
    /// The size of each node's disk file, if it has one.
    pub disk_bytes: Option<u64>,
    pub member_timeout: Duration,
    pub uses_etcd: bool,
    /// With TLS the proxies record moves, but no commits.
    pub uses_tls: bool,
    pub node_arguments: Vec<String>,
    /// The size of the load's host cache. The default load keeps about 3,000 blocks in use.
    pub host_cache_blocks: u64,
}

impl Default for TestbedConfig {
    fn default() -> Self {
        Self {
            node_count: 4,
            memory_bytes: 32 << 20,
            disk_bytes: None,
            member_timeout: Duration::from_secs(6),
            uses_etcd: false,
            uses_tls: false,
            node_arguments: Vec::new(),
            host_cache_blocks: 2048,
        }
    }
}

/// The network around one node.
pub struct Links {
    /// The node's advertised address, for clients and peers.
    pub front: Proxy,
    /// The node's connections to each member of the membership store.
    pub store: Vec<Proxy>,
    /// Observes the node's ring while the node is up.
    poller: Option<JoinSet<()>>,
}

pub struct Testbed {
    pub config: TestbedConfig,
    pub cluster: LocalCluster,
    /// Has the nodes' disk files, which are deleted with it.
    pub disk_directory: Option<tempfile::TempDir>,
    pub etcd: Option<EtcdCluster>,
    pub links: Vec<Links>,
    pub observer: Observer,
    pub secrets: Secrets,
    /// The certificate that clients trust, with TLS.
    pub authority_file: Option<PathBuf>,
    peer_tls: Option<PeerTls>,
    secret_file: PathBuf,
    client_config: ClientConfig,
    history: HistoryWriter,
    runtime: Runtime,
}

impl Testbed {
    /// Starts the cluster. Its secret, certificate and logs go to `directory`.
    pub fn start(config: TestbedConfig, directory: &Path, history: HistoryWriter) -> Result<Self> {
        let secret = Secrets::from_key(rand::random()).encode().concat();
        let secrets: Secrets = secret.parse()?;
        let secret_file = directory.join("secret");
        fs::write(&secret_file, secret)?;
        let etcd = config.uses_etcd.then(|| EtcdCluster::start(EtcdConfig::default())).transpose()?;
        let disk_directory = config.disk_bytes.map(|_| tempfile::tempdir_in(directory)).transpose()?;
        let mut cluster_config = ClusterConfig {
            threads_per_node: Some(2),
            membership_url: etcd.as_ref().map(EtcdCluster::get_membership_url),
            secret_file: Some(secret_file.clone()),
            node_arguments: config.node_arguments.clone(),
            disk: disk_directory
                .as_ref()
                .zip(config.disk_bytes)
                .map(|(directory, bytes)| (directory.path().into(), bytes)),
            log_directory: Some(directory.to_owned()),
            log_filter: "info".to_owned(),
            ..ClusterConfig::new(find_kvfence_executable()?, 0, config.memory_bytes)
        };
        cluster_config
            .node_arguments
            .push(format!("--member-timeout={}ms", config.member_timeout.as_millis()));
        let mut client_config = ClientConfig::new([""; 0]);
        client_config.token = Some(secrets.issue_token(Claims::UNRESTRICTED));
        let authority_file = config.uses_tls.then(|| directory.join("certificate.pem"));
        let mut peer_tls = None;
        if let Some(certificate_file) = &authority_file {
            peer_tls = Some(enable_tls(&mut cluster_config, certificate_file)?);
            client_config.tls = Some(ClientTls::load(certificate_file, None)?);
        }
        let mut testbed = Self {
            cluster: LocalCluster::start(cluster_config)?,
            disk_directory,
            etcd,
            links: Vec::new(),
            observer: Observer::new(client_config.to_security(), history.clone()),
            secrets,
            authority_file,
            peer_tls,
            secret_file,
            client_config,
            history,
            runtime: tokio::runtime::Builder::new_multi_thread().worker_threads(3).enable_all().build()?,
            config,
        };
        testbed.add_nodes(testbed.config.node_count)?;
        testbed.wait_for_full_ring()?;
        Ok(testbed)
    }

    pub fn runtime(&self) -> &Handle {
        self.runtime.handle()
    }

    /// Returns the settings of a client with `claims` that connects through the proxies.
    pub fn create_client_config(&self, claims: Claims) -> ClientConfig {
        let seeds = self.links.iter().map(|links| links.front.address().to_owned()).collect();
        ClientConfig { seeds, token: Some(self.secrets.issue_token(claims)), ..self.client_config.clone() }
    }

    /// Connects to node `index` without passing its proxy.
    pub fn connect_directly(&self, index: usize) -> Result<RawClient> {
        RawClient::connect(
            self.runtime(),
            &self.cluster.nodes[index].spec.listen,
            &self.client_config.to_security(),
        )
    }

    pub fn connect_through_proxy(&self, index: usize, claims: Claims) -> Result<RawClient> {
        let security = self.create_client_config(claims).to_security();
        RawClient::connect(self.runtime(), self.links[index].front.address(), &security)
    }

    /// Adds `secret` as the second line of the secret file, and waits until every node accepts it.
    pub fn add_secret(&self, secret: &str) -> Result<()> {
        self.replace_secret_file(&format!("{}\n{secret}", fs::read_to_string(&self.secret_file)?))?;
        (0..self.links.len()).try_for_each(|index| {
            wait_until("a node accepts the new secret", || {
                Ok(self.connect_with_secret(index, secret).is_ok())
            })
        })
    }

    /// Undoes [`Self::add_secret`], and waits until every node refuses `secret`.
    pub fn retire_secret(&self, secret: &str) -> Result<()> {
        self.replace_secret_file(fs::read_to_string(&self.secret_file)?.replace(secret, "").trim_end())?;
        (0..self.links.len()).try_for_each(|index| {
            wait_until("a node refuses the retired secret", || {
                Ok(self.connect_with_secret(index, secret).is_err())
            })
        })
    }

    fn replace_secret_file(&self, content: &str) -> Result<()> {
        let temporary_file = self.secret_file.with_extension("new");
        fs::write(&temporary_file, content)?;
        Ok(fs::rename(temporary_file, &self.secret_file)?)
    }

    fn connect_with_secret(&self, index: usize, secret: &str) -> Result<RawClient> {
        let token = Some(secret.parse::<Secrets>()?.issue_token(Claims::UNRESTRICTED));
        let security = ClientConfig { token, ..self.client_config.clone() }.to_security();
        RawClient::connect(self.runtime(), &self.cluster.nodes[index].spec.listen, &security)
    }

    pub fn add_nodes(&mut self, count: usize) -> Result<()> {
        let indexes = self.links.len()..self.links.len() + count;
        let store_url = self.cluster.membership_url.clone();
        let (scheme, store_addresses) = store_url.split_once("://").context("the store URL has no scheme")?;
        let mut specs = Vec::new();
        for index in indexes.clone() {
            let recording = Recording { history: self.history.clone(), peer_tls: self.peer_tls.clone() };
            let start_proxy =
                |address: &str| Proxy::start(self.runtime(), Target::Address(address.into()), None);
            let store: Vec<_> = store_addresses.split(',').map(start_proxy).collect::<Result<_>>()?;
            let mut spec = self.cluster.create_node_spec(index)?;
            (spec.listen, spec.admin_listen) =
                (allocate_address().to_string(), allocate_address().to_string());
            let front = Proxy::start(self.runtime(), Target::Address(spec.listen.clone()), Some(recording))?;
            spec.membership_url =
                format!("{scheme}://{}", store.iter().map(Proxy::address).collect::<Vec<_>>().join(","));
            spec.arguments.push(format!("--advertise={}", front.address()));
            specs.push(spec);
            self.links.push(Links { front, store, poller: None });
        }
        self.cluster.add_nodes(specs)?;
        indexes.for_each(|index| self.set_node_up(index, true));
        Ok(())
    }

    fn set_node_up(&mut self, index: usize, is_up: bool) {
        let address = &self.cluster.nodes[index].spec.listen;
        let poller = is_up.then(|| self.observer.start_polling(self.runtime(), address, OBSERVER_INTERVAL));
        self.links[index].front.set_target(if is_up {
            Target::Address(address.clone())
        } else {
            Target::Down
        });
        self.links[index].poller = poller;
    }

    /// Returns the indexes of the nodes that were not killed or terminated.
    pub fn list_running_nodes(&self) -> Vec<usize> {
        (0..self.links.len()).filter(|&index| self.links[index].poller.is_some()).collect()
    }

    pub fn get_node_name(&self, index: usize) -> String {
        self.cluster.nodes[index].name.clone()
    }

    pub fn kill_node(&mut self, index: usize) -> Result<()> {
        self.set_node_up(index, false);
        self.cluster.kill_node(index)
    }

    /// Lets node `index` leave gracefully.
    pub fn terminate_node(&mut self, index: usize) -> Result<()> {
        self.begin_termination(index)?;
        let status = self.wait_for_exit(index)?;
        ensure!(status.success(), "node {index} ended with {status} after SIGTERM");
        Ok(())
    }

    /// Sends SIGTERM to node `index`. It serves until [`Self::wait_for_exit`], but no longer counts as running.
    pub fn begin_termination(&mut self, index: usize) -> Result<()> {
        self.links[index].poller = None;
        self.cluster.nodes[index].process.request_termination()
    }

    pub fn wait_for_exit(&mut self, index: usize) -> Result<ExitStatus> {
        let status = self.cluster.nodes[index].process.wait_for_exit(EXIT_TIMEOUT)?;
        self.set_node_up(index, false);
        Ok(status)
    }

    /// Kills node `index` if it runs and starts it at the same address, without waiting for it.
    pub fn respawn_node(&mut self, index: usize) -> Result<()> {
        self.cluster.respawn_node(index)?;
        self.set_node_up(index, true);
        Ok(())
    }

    /// Returns the epoch of node `index` in the newest observed ring.
    pub fn find_epoch(&self, index: usize) -> Option<Epoch> {
        let ring = self.observer.get_ring();
        let member = ring.members.iter().find(|member| *member.name == self.cluster.nodes[index].name);
        member.map(|member| member.epoch)
    }

    pub fn wait_for_removal(&self, epoch: Option<Epoch>) -> Result<()> {
        let epoch = epoch.context("the node was not in the ring")?;
        wait_until("the ring removes an epoch", || {
            let ring = self.observer.get_ring();
            Ok(!ring.contains_epoch(&epoch) && !ring.lost_epochs.contains(&epoch))
        })
    }

    /// Waits until the ring has exactly the running nodes, all active, and each of them has that ring and a lease.
    pub fn wait_for_full_ring(&mut self) -> Result<()> {
        let indexes = self.list_running_nodes();
        wait_until("the ring has exactly the running nodes", || {
            for &index in &indexes {
                if let Some(status) = self.cluster.nodes[index].process.get_exit_status()? {
                    anyhow::bail!("node {index} ended with {status}");
                }
            }
            let ring = self.observer.get_ring();
            let is_serving = |&index: &usize| {
                self.connect_directly(index).and_then(|mut client| client.fetch_status()).is_ok_and(
                    |status| {
                        status.lease_remaining_seconds.is_some()
                            && status.ring_revision == ring.version.revision
                            && status.epoch == self.find_epoch(index).map(|epoch| epoch.to_string())
                    },
                )
            };
            let is_full = ring.members.len() == indexes.len()
                && ring.members.iter().all(|member| member.state == MemberState::Active)
                && indexes.iter().all(is_serving);
            if !is_full {
                thread::sleep(OBSERVER_INTERVAL);
            }
            Ok(is_full)
        })
    }

    pub fn pause_store(&mut self) -> Result<()> {
        match &mut self.etcd {
            Some(etcd) => etcd.pause_all(),
            None => self.cluster.get_coordinator_process()?.pause(),
        }
    }

    pub fn resume_store(&mut self) -> Result<()> {
        match &mut self.etcd {
            Some(etcd) => etcd.resume_all(),
            None => self.cluster.get_coordinator_process()?.resume(),
        }
    }

    /// Restarts the membership store without its data.
    pub fn wipe_store(&mut self) -> Result<()> {
        match &mut self.etcd {
            Some(etcd) => etcd.wipe(),
            None => self.cluster.restart_coordinator(),
        }
    }
}

/// Writes a self-signed certificate and its key, and makes all processes use them. Returns the proxies' settings.
fn enable_tls(config: &mut ClusterConfig, certificate_file: &Path) -> Result<PeerTls> {
    let certified = rcgen::generate_simple_self_signed([
        EtcdCluster::get_host().to_string(),
        PEER_SERVER_NAME.to_owned(),
    ])?;
    let key_file = certificate_file.with_file_name("key.pem");
    fs::write(certificate_file, certified.cert.pem())?;
    fs::write(&key_file, certified.signing_key.serialize_pem())?;
    let (certificate_file, key_file) = (certificate_file.display(), key_file.display());
    let flags = [format!("--tls-certificate-file={certificate_file}"), format!("--tls-key-file={key_file}")];
    config.coordinator_arguments.extend(flags.clone());
    config.node_arguments.extend(flags);
    config.node_arguments.push(format!("--tls-authority-file={certificate_file}"));
    config.node_arguments.push(format!("--tls-server-name={PEER_SERVER_NAME}"));
    PeerTls::new(&certified)
}
