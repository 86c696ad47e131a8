//! The node's flags. Each also has an environment variable and a key in the configuration file.

use std::net::ToSocketAddrs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use clap::builder::RangedU64ValueParser;
use kvfence_core::credential::{Claims, Secrets};
use kvfence_membership::MembershipOptions;
use kvfence_net::{
    CertificateCheck, ClientSecurity, ClientTls, DEFAULT_CLUSTER_NAME, ServerSecurity, ServerTls,
    read_text_file,
};

use crate::config::disk::DiskOptions;
use crate::config::policies::{PolicyOptions, parse_name, parse_rate};

/// The settings of one node.
#[derive(Clone, Debug, clap::Args)]
pub struct NodeConfig {
    /// TOML file whose keys are these flags; flags and the environment override it
    #[arg(long, env = "KVFENCE_CONFIG", value_name = "FILE", action = clap::ArgAction::Append)]
    pub config: Option<PathBuf>,

    /// Name that is unique in the cluster and stable across restarts; placement hashes it
    #[arg(long, env = "KVFENCE_NAME", value_parser = parse_name)]
    pub name: String,

    /// Address to accept clients on; any other than loopback needs --secret-file
    #[arg(long, env = "KVFENCE_LISTEN", value_name = "HOST:PORT", default_value = "127.0.0.1:7401")]
    pub listen: String,

    /// Address that clients connect to [default: the listen address]
    #[arg(long, env = "KVFENCE_ADVERTISE", value_name = "HOST:PORT", value_parser = parse_address)]
    pub advertise: Option<String>,

    /// Address to serve /metrics, /healthz and /readyz on [default: none]
    #[arg(long, env = "KVFENCE_ADMIN_LISTEN", value_name = "HOST:PORT")]
    pub admin_listen: Option<String>,

    /// Block memory, such as 16GiB; all of it is allocated at start
    #[arg(long, env = "KVFENCE_MEMORY", value_name = "SIZE")]
    pub memory: ByteSize,

    /// Share of the keys, relative to the other nodes' weights
    #[arg(long, env = "KVFENCE_WEIGHT", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=10_000))]
    pub weight: u32,

    /// Number of I/O threads [default: the number of cores, at most 32]
    #[arg(long, env = "KVFENCE_THREADS", value_name = "COUNT")]
    #[arg(value_parser = RangedU64ValueParser::<usize>::new().range(1..=256))]
    pub threads: Option<usize>,

    /// Rate at which the node can send, such as 25Gbit/s or 3GB/s [default: measured while the link is full]
    #[arg(long, env = "KVFENCE_LINK_RATE", value_name = "RATE", value_parser = parse_rate)]
    pub link_rate: Option<f64>,

    /// Most client connections; each needs three descriptors, so the descriptor limit can lower it
    #[arg(long, env = "KVFENCE_MAX_CONNECTIONS", value_name = "COUNT", default_value_t = 65_536)]
    #[arg(value_parser = RangedU64ValueParser::<usize>::new().range(1..=1 << 20))]
    pub max_connections: usize,

    /// Longest time after SIGTERM in which the node serves on and moves its blocks to the others; 0s leaves at once
    #[arg(long, env = "KVFENCE_DRAIN_TIMEOUT", value_name = "DURATION", default_value = "45s")]
    #[arg(value_parser = crate::parse_duration)]
    pub drain_timeout: Duration,

    /// The disk tier.
    #[command(flatten)]
    pub disk: DiskOptions,

    /// The tenants' quotas and maximum ages, and the revoked tokens.
    #[command(flatten)]
    pub policies: PolicyOptions,

    /// Cluster name, secret and TLS.
    #[command(flatten)]
    pub security: SecurityOptions,

    /// The membership store and its timing.
    #[command(flatten)]
    pub membership: MembershipOptions,
}

impl NodeConfig {
    /// Replaces a host name in `listen` by the IP address that the node will advertise, and that its certificate must
    /// therefore have. The listener reports a name without an address.
    pub(crate) fn resolve_listen_address(&mut self) {
        if self.advertise.is_none()
            && self.security.tls_certificate_file.is_some()
            && let Some(address) = self.listen.to_socket_addrs().ok().and_then(|mut list| list.next())
        {
            self.listen = address.to_string();
        }
    }

    /// Returns the security flags, with the name that peers expect in this node's certificate.
    pub(crate) fn resolve_server_name(&self) -> SecurityOptions {
        let host = kvfence_net::extract_host(self.advertise.as_ref().unwrap_or(&self.listen));
        let tls_server_name = self.security.tls_server_name.clone().or_else(|| Some(host.to_owned()));
        SecurityOptions { tls_server_name, ..self.security.clone() }
    }
}

/// The security flags of a node or coordinator.
#[derive(Clone, Debug, clap::Args)]
pub struct SecurityOptions {
    /// Name that all nodes, the coordinator and the clients of one cluster share
    #[arg(long, env = "KVFENCE_CLUSTER_NAME", value_name = "NAME", default_value = DEFAULT_CLUSTER_NAME)]
    #[arg(value_parser = parse_name)]
    pub cluster_name: String,

    /// File with the cluster secret, or with two lines during a rotation
    #[arg(long, env = "KVFENCE_SECRET_FILE", value_name = "FILE")]
    pub secret_file: Option<PathBuf>,

    /// PEM certificate chain; with it, every connection must use TLS
    #[arg(long, env = "KVFENCE_TLS_CERTIFICATE_FILE", value_name = "FILE")]
    pub tls_certificate_file: Option<PathBuf>,

    /// PEM private key of the certificate
    #[arg(long, env = "KVFENCE_TLS_KEY_FILE", value_name = "FILE")]
    pub tls_key_file: Option<PathBuf>,

    /// PEM authorities to trust; with them, connections to the coordinator and to peers use TLS
    #[arg(long, env = "KVFENCE_TLS_AUTHORITY_FILE", value_name = "FILE")]
    pub tls_authority_file: Option<PathBuf>,

    /// Name that the coordinator's and the peers' certificates must have [default: their host]
    #[arg(long, env = "KVFENCE_TLS_SERVER_NAME", value_name = "NAME")]
    pub tls_server_name: Option<String>,
}

impl SecurityOptions {
    /// Reads the files for accepting connections.
    pub fn load_server_security(&self) -> anyhow::Result<ServerSecurity> {
        let tls = match (&self.tls_certificate_file, &self.tls_key_file) {
            (Some(certificate_file), Some(key_file)) => {
                let check = CertificateCheck {
                    authority_file: self.tls_authority_file.clone(),
                    server_name: self.tls_server_name.clone(),
                };
                Some(ServerTls::load_with_check(certificate_file, key_file, check)?)
            }
            (None, None) => None,
            _ => anyhow::bail!("--tls-certificate-file and --tls-key-file must be given together"),
        };
        let secrets = self.secret_file.as_deref().map(read_secrets).transpose()?;
        Ok(ServerSecurity {
            cluster_name: self.cluster_name.clone(),
            secrets,
            tls,
            ..ServerSecurity::default()
        })
    }

    /// Reads the files for connecting as a member of the cluster that `server` describes.
    pub(crate) fn load_client_security(&self, server: &ServerSecurity) -> anyhow::Result<ClientSecurity> {
        // A node without authorities could serve clients but not reach its peers.
        ensure!(
            server.tls.is_some() == self.tls_authority_file.is_some(),
            "a node needs --tls-certificate-file and --tls-authority-file together"
        );
        let load_tls = |file| ClientTls::load(file, self.tls_server_name.as_deref());
        Ok(ClientSecurity {
            cluster_name: self.cluster_name.clone(),
            token: server.secrets.as_ref().map(|secrets| secrets.derive_token(Claims::UNRESTRICTED)),
            token_file: None,
            tls: self.tls_authority_file.as_deref().map(load_tls).transpose()?,
        })
    }
}

/// Reads a secret file.
pub fn read_secrets(path: &Path) -> anyhow::Result<Secrets> {
    let read = || anyhow::Ok(read_text_file(path)?.parse()?);
    read().with_context(|| format!("cannot use secret file {}", path.display()))
}

fn parse_address(text: &str) -> anyhow::Result<String> {
    let parts = text.rsplit_once(':');
    let is_valid =
        parts.is_some_and(|(host, port)| !host.is_empty() && matches!(port.parse::<u16>(), Ok(1..)));
    ensure!(is_valid, "expected HOST:PORT with a port from 1 to 65535");
    Ok(parse_name(text)?)
}
