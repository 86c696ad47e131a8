//! The client and its options.

use std::ffi::c_char;
use std::path::Path;
use std::sync::Arc;

use kvfence_client::bindings::{
    DescriptorGuard, Holder, MAX_CONNECTIONS_PER_NODE, MAX_THREAD_COUNT, ProcessLocal, check_seeds,
    wait_for_descriptor_release,
};
use kvfence_client::{Client, ClientConfig, ClientTls, Runtime, TokenFile};
use kvfence_core::identity::check_range;

use crate::arguments::{convert_timeout, read_options, read_path, read_text, require_pointer, write_handle};
use crate::error::{KvfenceError, Result, drop_guarded, run_guarded};

/// The `host_cache_bytes` that turns the host cache off.
pub const KVFENCE_HOST_CACHE_OFF: i64 = -1;

const MIN_CLIENT_OPTIONS_BYTES: usize = 96;

/// A client of one cluster, with its own threads and connections.
pub struct KvfenceClient(ProcessLocal<(Client, Arc<ThreadOwner>)>);

/// A client and its started calls share it. The last of them waits until the threads have closed their descriptors.
pub(crate) struct ThreadOwner(Option<DescriptorGuard>);

impl Drop for ThreadOwner {
    fn drop(&mut self) {
        self.0 = None;
        wait_for_descriptor_release();
    }
}

impl Drop for KvfenceClient {
    fn drop(&mut self) {
        self.0.get().inspect(|(client, _)| client.cancel_calls_and_close());
    }
}

pub(crate) fn get_client(client: Option<&KvfenceClient>) -> Result<&(Client, Arc<ThreadOwner>)> {
    require_pointer("client", client)?.0.get().ok_or_else(|| KvfenceError::from_forked_handle("client"))
}

/// How a client reaches its cluster. Strings end with NUL. Only `seeds` is required.
#[repr(C)]
pub struct KvfenceClientOptions {
    /// `sizeof(KvfenceClientOptions)`.
    pub size: usize,
    /// `HOST:PORT` of some nodes, separated by commas. A name may resolve to several nodes.
    pub seeds: *const c_char,
    /// The credential, if the cluster has a secret.
    pub token: *const c_char,
    /// A file with the credential, instead of `token`. The client follows its changes.
    pub token_file: *const c_char,
    /// The cluster that the nodes must belong to. The default is that of the nodes.
    pub cluster_name: *const c_char,
    /// A PEM file of the authorities that signed the nodes' certificates. It enables TLS.
    pub tls_authority_file: *const c_char,
    /// The name that the certificates must have. The default is the host of each address.
    pub tls_server_name: *const c_char,
    /// The default is `KVFENCE_HOST_CACHE_DIRECTORY`, or else a directory in shared memory.
    pub host_cache_directory: *const c_char,
    /// A size or `KVFENCE_HOST_CACHE_OFF`. The default is `KVFENCE_HOST_CACHE`, or else a 32nd of the memory, at most
    /// 16 GiB.
    pub host_cache_bytes: i64,
    /// The silence of a node after which a read tries a substitute. The default is 200 ms.
    pub stall_timeout_us: u64,
    /// The number of I/O threads. The default is one for each core, at most 32.
    pub thread_count: usize,
    /// The most connections that one call uses for one node. The default depends on `thread_count`.
    pub connections_per_node: usize,
}

/// Returns `None` for 0, which selects the default.
fn convert_count(name: &'static str, count: usize, maximum: usize) -> Result<Option<usize>> {
    check_range(name, count, 0, maximum)?;
    Ok((count > 0).then_some(count))
}

unsafe fn create_config(options: &KvfenceClientOptions) -> Result<ClientConfig> {
    // SAFETY: the header's contract for pointers.
    let (get_text, get_path) = unsafe { (|name, text| read_text(name, text), |path| read_path(path)) };
    let seeds = require_pointer("seeds", get_text("seeds", options.seeds)?)?;
    let mut config = ClientConfig::new(seeds.split(',').map(str::trim).filter(|seed| !seed.is_empty()));
    check_seeds(&config.seeds).map_err(KvfenceError::from_argument)?;
    if !options.token.is_null() && !options.token_file.is_null() {
        return Err(KvfenceError::from_argument("token and token_file are both given; expected one of them"));
    }
    if !options.tls_server_name.is_null() && options.tls_authority_file.is_null() {
        return Err(KvfenceError::from_argument("tls_server_name requires tls_authority_file"));
    }
    let token = get_text("token", options.token)?.map(str::parse);
    config.token = token.transpose().map_err(KvfenceError::from_argument)?;
    config.token_file = get_path(options.token_file).map(TokenFile::load).transpose()?;
    if let Some(name) = get_text("cluster_name", options.cluster_name)? {
        config.cluster_name = name.to_owned();
    }
    let server_name = get_text("tls_server_name", options.tls_server_name)?;
    config.tls =
        get_path(options.tls_authority_file).map(|file| ClientTls::load(file, server_name)).transpose()?;
    config.host_cache_directory = get_path(options.host_cache_directory).map(Path::to_owned);
    config.host_cache_bytes = match options.host_cache_bytes {
        KVFENCE_HOST_CACHE_OFF => Some(0),
        0 => None,
        byte_count @ 1.. => Some(byte_count as u64),
        value => {
            return Err(KvfenceError::from_argument(format!(
                "host_cache_bytes is {value}; expected at least -1"
            )));
        }
    };
    config.resolve_host_cache().map_err(KvfenceError::from_argument)?;
    if options.stall_timeout_us > 0 {
        config.stall_timeout = convert_timeout("stall_timeout_us", options.stall_timeout_us)?;
    }
    config.connections_per_node =
        convert_count("connections_per_node", options.connections_per_node, MAX_CONNECTIONS_PER_NODE)?;
    Ok(config)
}

/// Starts a client. It succeeds even if the cluster is down.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn kvfence_client_create(
    options: *const KvfenceClientOptions,
    output: *mut *mut KvfenceClient,
) -> *mut KvfenceError {
    // SAFETY: the header's contract for pointers.
    unsafe {
        write_handle(output, || {
            let options = read_options(options, MIN_CLIENT_OPTIONS_BYTES)?;
            let config = create_config(&options)?;
            let owner = Arc::new(ThreadOwner(Some(DescriptorGuard::new(Holder::Application))));
            let runtime =
                Runtime::new(convert_count("thread_count", options.thread_count, MAX_THREAD_COUNT)?)?;
            Ok(Some(KvfenceClient(ProcessLocal::new((Client::with_runtime(config, &runtime), owner)))))
        })
    }
}

/// Cancels all calls of the client and closes its connections. When this returns, those calls no longer touch their
/// buffers. Later calls end with `KVFENCE_REASON_CLIENT_CLOSED`.
#[unsafe(no_mangle)]
pub extern "C" fn kvfence_client_close(client: Option<&KvfenceClient>) -> *mut KvfenceError {
    run_guarded(|| get_client(client).map(|(client, _)| client.cancel_calls_and_close()))
}

/// Closes and frees a client. Its calls stay valid until they are freed, and its threads end with the last of them.
#[unsafe(no_mangle)]
pub extern "C" fn kvfence_client_free(client: Option<Box<KvfenceClient>>) {
    drop_guarded(client);
}
