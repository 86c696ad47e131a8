//! The flags of commands that connect to a cluster.

use std::io;
use std::path::PathBuf;

use kvfence_net::{ClientTls, DEFAULT_CLUSTER_NAME, TokenFile};

use crate::ClientConfig;

/// Seeds, cluster name, token and TLS.
#[derive(Clone, Debug, clap::Args)]
#[command(
    next_help_heading = "Cluster",
    after_help = "The token is read from KVFENCE_TOKEN or --token-file."
)]
pub struct ClusterOptions {
    /// HOST:PORT of one or more nodes; a DNS name may stand for several
    #[arg(long, env = "KVFENCE_SEEDS", value_name = "ADDRESS,...", value_delimiter = ',', required = true)]
    pub seeds: Vec<String>,
    /// Name of the cluster
    #[arg(long, env = "KVFENCE_CLUSTER_NAME", value_name = "NAME", default_value = DEFAULT_CLUSTER_NAME)]
    cluster_name: String,
    /// File with the token; a running command follows its changes
    #[arg(long, env = "KVFENCE_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// PEM file of the authorities that signed the nodes' certificates; enables TLS
    #[arg(long, env = "KVFENCE_TLS_AUTHORITY_FILE", value_name = "FILE")]
    tls_authority_file: Option<PathBuf>,
    /// Name that the nodes' certificates must have [default: the host of each address]
    #[arg(long, env = "KVFENCE_TLS_SERVER_NAME", value_name = "NAME", requires = "tls_authority_file")]
    tls_server_name: Option<String>,
}

impl ClusterOptions {
    /// Reads `KVFENCE_TOKEN` and the files. The token itself has no flag, because other users can read flags.
    pub fn create_client_config(&self) -> io::Result<ClientConfig> {
        let seeds = self.seeds.iter().map(|seed| seed.trim().to_owned()).filter(|seed| !seed.is_empty());
        let mut config = ClientConfig::new(seeds);
        config.cluster_name.clone_from(&self.cluster_name);
        let token = std::env::var("KVFENCE_TOKEN").ok().filter(|text| !text.is_empty());
        config.token = token
            .map(|text| text.parse())
            .transpose()
            .map_err(|error| io::Error::other(format!("cannot use KVFENCE_TOKEN: {error}")))?;
        if config.token.is_some() && self.token_file.is_some() {
            return Err(io::Error::other(
                "KVFENCE_TOKEN and --token-file are both set; expected one of them",
            ));
        }
        config.token_file = self.token_file.as_deref().map(TokenFile::load).transpose()?;
        let load_tls = |path| ClientTls::load(path, self.tls_server_name.as_deref());
        config.tls = self.tls_authority_file.as_deref().map(load_tls).transpose()?;
        Ok(config)
    }
}
