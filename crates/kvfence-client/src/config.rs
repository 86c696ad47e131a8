//! Settings of a client and of a call.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use kvfence_core::credential::Token;
use kvfence_net::{ClientSecurity, ClientTls, DEFAULT_CLUSTER_NAME, TokenFile};

/// How a client reaches its cluster.
#[derive(Clone, Debug)]
pub struct ClientConfig {
    /// `HOST:PORT` of some nodes. A name may resolve to several nodes.
    pub seeds: Vec<String>,
    /// The credential, if the cluster has a secret.
    pub token: Option<Token>,
    /// A credential that can be replaced while the client runs. It takes precedence over `token`.
    pub token_file: Option<TokenFile>,
    /// The cluster that the nodes must belong to.
    pub cluster_name: String,
    /// Enables TLS.
    pub tls: Option<ClientTls>,
    /// The most connections that one call uses for one node. By default a client has about one
    /// connection for each I/O thread, and at least one for each node.
    pub connections_per_node: Option<usize>,
    /// The silence of a node after which its circuit breaker opens, and a read tries the other candidates. If they lack
    /// the block, a read with a timeout of over 1 s may wait longer: this time, but at most 200 ms, for each second.
    /// It grows up to fourfold while replies are often delayed, or no node answers.
    pub stall_timeout: Duration,
    /// The size of the host cache; 0 turns it off. `None` selects `KVFENCE_HOST_CACHE`, or else a 32nd of the
    /// memory, at most 16 GiB.
    pub host_cache_bytes: Option<u64>,
    /// Clients share a host cache only if they use the same directory. `None` selects
    /// `KVFENCE_HOST_CACHE_DIRECTORY`, or else one in shared memory.
    pub host_cache_directory: Option<PathBuf>,
    /// Whether the caller counts tokens with `Client::report_served_tokens`. Otherwise each restore's prefix counts.
    pub reports_served_tokens: bool,
}

impl ClientConfig {
    /// Returns the default settings for `seeds`.
    pub fn new(seeds: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self {
            seeds: seeds.into_iter().map(Into::into).collect(),
            token: None,
            token_file: None,
            cluster_name: DEFAULT_CLUSTER_NAME.to_owned(),
            tls: None,
            connections_per_node: None,
            stall_timeout: Duration::from_millis(200),
            host_cache_bytes: None,
            host_cache_directory: None,
            reports_served_tokens: false,
        }
    }

    /// Applies the defaults to the host cache's settings. `None` if the cache is off.
    pub fn resolve_host_cache(&self) -> io::Result<Option<kvfence_host_cache::Settings>> {
        kvfence_host_cache::Settings::resolve(self.host_cache_bytes, self.host_cache_directory.clone())
    }

    /// Returns the settings of the handshake.
    pub fn to_security(&self) -> ClientSecurity {
        ClientSecurity {
            cluster_name: self.cluster_name.clone(),
            token: self.token.clone(),
            token_file: self.token_file.clone(),
            tls: self.tls.clone(),
        }
    }
}

/// Settings of one call. A `Duration` converts to options with that timeout.
#[derive(Clone, Copy, Debug)]
pub struct CallOptions {
    /// The time from the call's entry to its deadline.
    pub timeout: Duration,
    /// Whether a restore or lookup continues behind the first block that is not a hit.
    pub allow_holes: bool,
}

/// What a lookup counts as, besides its outcome.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LookupMode {
    /// A use of the blocks, which delays their eviction, and a request in the prefix hit rate.
    #[default]
    Reported,
    /// Only a use. For a caller that may hold some of the blocks itself, and calls `Client::report_misses`.
    Unreported,
    /// Neither. For a caller that only monitors the blocks.
    Recheck,
}

impl From<Duration> for CallOptions {
    fn from(timeout: Duration) -> Self {
        Self { timeout, allow_holes: false }
    }
}
