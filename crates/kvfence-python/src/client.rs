//! `Client`.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use kvfence_client::bindings::{
    MAX_CONNECTIONS_PER_NODE, MAX_THREAD_COUNT, check_seeds, wait_for_descriptor_release,
};
use kvfence_client::metrics::{encode_registry, list_series};
use kvfence_client::{CallOptions, ClientConfig, ClientTls, LookupMode, Reason, Status, Token, TokenFile};
use kvfence_core::identity::check_range;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};

use crate::arguments::{
    convert_integer, convert_timeout, create_value_error, extract_integer, extract_optional_integer,
    extract_optional_seconds, extract_seconds,
};
use crate::background::release_copy;
use crate::completion::CompletionQueue;
use crate::finalization::{extract_guarded, guard_thread};
use crate::handle::{Handle, Submission};
use crate::handle_registry::HandleRegistry;
use crate::interrupt::run_interruptibly;
use crate::keys::{Identity, KeyChain};
use crate::memory::{Segments, StoreCopy};
use crate::outcome::Outcome;
use crate::process::{ProcessLocal, acquire_lock};
use crate::session::Session;

/// `lookup` submits about this many blocks at a time over all shards, because each block delays the end of its call.
const LOOKUP_BATCH_BLOCKS: usize = 1 << 18;

/// A thread-safe client. It starts even if the cluster is down, and reconnects after `fork`.
#[pyclass(module = "kvfence", frozen, weakref)]
pub(crate) struct Client {
    config: ClientConfig,
    token_file: Option<PathBuf>,
    tls_authority_file: Option<PathBuf>,
    tls_server_name: Option<String>,
    default_timeout: Duration,
    max_background_bytes: usize,
    thread_count: Option<usize>,
    pub(crate) close_flag: CloseFlag,
    handles: Arc<HandleRegistry>,
    /// `None` once a `close` has ended all calls.
    session: Mutex<Option<ProcessLocal<Arc<Session>>>>,
}

/// Whether `close` has begun. The client's rings share it.
#[derive(Clone, Default)]
pub(crate) struct CloseFlag(Arc<AtomicBool>);

impl CloseFlag {
    pub(crate) fn check_open(&self) -> PyResult<()> {
        if self.0.load(Relaxed) { Err(create_value_error("the client is closed")) } else { Ok(()) }
    }
}

impl Client {
    /// Returns this process's session. The first call in a forked child starts one.
    pub(crate) fn get_session(&self) -> PyResult<Arc<Session>> {
        guard_thread();
        Python::attach(crate::logging::start_forwarding)?;
        let mut guard = acquire_lock(&self.session);
        self.close_flag.check_open()?;
        let slot = guard.as_mut().expect("an open client has a session");
        if let Some(session) = slot.get() {
            return Ok(session.clone());
        }
        let session = Session::start(&self.config, self.thread_count, self.handles.clone())?;
        *slot = ProcessLocal::new(session.clone());
        Ok(session)
    }

    fn create_options(&self, timeout: Option<f64>, allow_holes: bool) -> PyResult<CallOptions> {
        let timeout =
            timeout.map_or(Ok(self.default_timeout), |seconds| convert_timeout("timeout", seconds))?;
        Ok(CallOptions { timeout, allow_holes })
    }

    fn start_restore(
        &self,
        keys: &KeyChain,
        buffer: &Bound<'_, PyAny>,
        mut options: CallOptions,
    ) -> PyResult<Handle> {
        let started_at = Instant::now();
        let Some(memory) = Segments::from_call_argument(buffer, &mut options.timeout)? else {
            return Handle::create_restore_timeout(buffer.py(), keys.0.len(), options.allow_holes);
        };
        let destination = memory.to_destination()?;
        let session = self.get_session()?;
        let pending = session
            .client
            .submit_restore_since(&keys.0, destination, options, started_at)
            .map_err(create_value_error)?;
        Ok(Handle::new(Submission::new(session, pending), Some(memory), keys.0.len(), Status::Unavailable))
    }

    fn start_store(
        &self,
        keys: &KeyChain,
        buffer: &Bound<'_, PyAny>,
        mut options: CallOptions,
    ) -> PyResult<Handle> {
        let started_at = Instant::now();
        let Some(memory) = Segments::from_call_argument(buffer, &mut options.timeout)? else {
            return Handle::create_unsubmitted(
                buffer.py(),
                keys.0.len(),
                Status::Aborted,
                Reason::Deadline.as_str(),
            );
        };
        let submission = submit_borrowed_store(self.get_session()?, keys, &memory, options, started_at)?;
        Ok(Handle::new(submission, Some(memory), keys.0.len(), Status::Unknown))
    }

    fn start_lookup(
        &self,
        keys: &kvfence_client::KeyChain,
        options: CallOptions,
        mode: LookupMode,
        started_at: Instant,
    ) -> PyResult<Handle> {
        let session = self.get_session()?;
        let pending = session.client.submit_lookup_since(keys, options, mode, started_at);
        Ok(Handle::new(Submission::new(session, pending), None, keys.len(), Status::Unavailable))
    }

    fn start_background_store(
        &self,
        keys: &KeyChain,
        buffer: &Bound<'_, PyAny>,
        mut options: CallOptions,
        copy: bool,
    ) -> PyResult<Handle> {
        let (py, block_count, started_at) = (buffer.py(), keys.0.len(), Instant::now());
        let Some(memory) = Segments::from_call_argument(buffer, &mut options.timeout)? else {
            return Handle::create_unsubmitted(py, block_count, Status::Aborted, Reason::Deadline.as_str());
        };
        // Checked here as well, so that a wrong size raises even when the store is dropped.
        let expected_bytes = block_count * keys.0.identity().block_bytes();
        check_range("the byte length of buffer", memory.byte_count, expected_bytes, expected_bytes)
            .map_err(create_value_error)?;
        let background = self.get_session()?.background.clone();
        let Some(charge) = background.try_charge(memory.byte_count, self.max_background_bytes) else {
            background.dropped_blocks.fetch_add(block_count as u64, Relaxed);
            return Handle::create_unsubmitted(py, block_count, Status::Refused, "background_limit");
        };
        let mut bytes = copy.then(|| Vec::with_capacity(expected_bytes));
        let copying = bytes.as_mut().map(|bytes| {
            run_interruptibly(py, options.timeout.saturating_sub(started_at.elapsed()), |interval| {
                Ok(py.detach(|| memory.continue_copy(bytes, Instant::now() + interval)).then_some(()))
            })
        });
        if let Some(partial_copy) = bytes.take_if(|bytes| bytes.len() < expected_bytes) {
            release_copy(partial_copy, expected_bytes);
            copying.transpose()?;
            return Handle::create_unsubmitted(py, block_count, Status::Aborted, Reason::Deadline.as_str());
        }
        // After the copy, because a signal handler may have forked.
        let session = self.get_session()?;
        let (mut submission, memory, detached) = if let Some(bytes) = bytes {
            let pending = session
                .client
                .submit_store_since(&keys.0, StoreCopy(bytes), options, started_at)
                .map_err(create_value_error)?;
            let mut submission = Submission::new(session, pending);
            let detached = submission._pending.take();
            (submission, None, detached)
        } else {
            (submit_borrowed_store(session, keys, &memory, options, started_at)?, Some(memory), None)
        };
        submission.charge = Some(charge.clone());
        // The store also outlives a dropped `Client`, so it owns the connections until it ends.
        let session = submission.session.clone();
        submission.call.on_done(move || {
            detached.into_iter().for_each(|copy| release_copy(copy, expected_bytes));
            charge.release();
            drop(session);
        });
        Ok(Handle::new(submission, memory, block_count, Status::Unknown))
    }
}

fn submit_borrowed_store(
    session: Arc<Session>,
    keys: &KeyChain,
    memory: &Segments,
    options: CallOptions,
    started_at: Instant,
) -> PyResult<Submission> {
    let pending = session.client.submit_store_since(&keys.0, memory.to_source(), options, started_at);
    Ok(Submission::new(session, pending.map_err(create_value_error)?))
}

/// Moves `handle` to the Python heap and adds it to `queue`.
fn publish_handle(py: Python<'_>, handle: Handle, queue: Option<&CompletionQueue>) -> PyResult<Py<Handle>> {
    let handle = Py::new(py, handle)?;
    queue.map(|queue| queue.add(handle.clone_ref(py))).transpose()?;
    Ok(handle)
}

/// A forked child and a pickle use `path` again, possibly in another working directory. Its first use reports any error.
fn make_absolute(path: PathBuf) -> PathBuf {
    std::path::absolute(&path).unwrap_or(path)
}

fn convert_count(name: &'static str, value: Option<i128>, maximum: usize) -> PyResult<Option<usize>> {
    let count = value.map(|value| convert_integer(name, value)).transpose()?;
    count.map(|count| check_range(name, count, 1, maximum)).transpose().map_err(create_value_error)?;
    Ok(count)
}

#[pymethods]
impl Client {
    #[new]
    #[pyo3(signature = (
        seeds, token = None, *, token_file = None, cluster_name = None, tls_authority_file = None,
        tls_server_name = None, default_timeout = 1.0, stall_timeout = None, max_background_bytes = 1073741824,
        connections_per_node = None, thread_count = None, host_cache_bytes = None, host_cache_directory = None,
        reports_served_tokens = false
    ))]
    #[expect(clippy::too_many_arguments, reason = "these are Python keyword arguments")]
    fn new(
        py: Python<'_>,
        #[pyo3(from_py_with = extract_guarded)] seeds: Vec<String>,
        token: Option<&str>,
        token_file: Option<PathBuf>,
        cluster_name: Option<String>,
        tls_authority_file: Option<PathBuf>,
        tls_server_name: Option<String>,
        #[pyo3(from_py_with = extract_seconds)] default_timeout: f64,
        #[pyo3(from_py_with = extract_optional_seconds)] stall_timeout: Option<f64>,
        #[pyo3(from_py_with = extract_integer)] max_background_bytes: i128,
        #[pyo3(from_py_with = extract_optional_integer)] connections_per_node: Option<i128>,
        #[pyo3(from_py_with = extract_optional_integer)] thread_count: Option<i128>,
        #[pyo3(from_py_with = extract_optional_integer)] host_cache_bytes: Option<i128>,
        host_cache_directory: Option<PathBuf>,
        reports_served_tokens: bool,
    ) -> PyResult<Self> {
        check_seeds(&seeds).map_err(create_value_error)?;
        if tls_server_name.is_some() && tls_authority_file.is_none() {
            return Err(create_value_error("tls_server_name requires tls_authority_file"));
        }
        if token.is_some() && token_file.is_some() {
            return Err(create_value_error("token and token_file are both given; expected one of them"));
        }
        crate::logging::start_forwarding(py)?;
        let default_token_file = std::env::var_os("KVFENCE_TOKEN_FILE").filter(|path| !path.is_empty());
        let token_file = token_file.or(default_token_file.filter(|_| token.is_none()).map(PathBuf::from));
        let (token_file, tls_authority_file) =
            (token_file.map(make_absolute), tls_authority_file.map(make_absolute));
        let mut config = ClientConfig::new(seeds);
        config.reports_served_tokens = reports_served_tokens;
        config.token_file = token_file.as_deref().map(TokenFile::load).transpose()?;
        config.token = token.map(|text| text.parse::<Token>()).transpose().map_err(create_value_error)?;
        config.cluster_name = cluster_name.unwrap_or(config.cluster_name);
        config.tls = tls_authority_file
            .as_ref()
            .map(|file| ClientTls::load(file, tls_server_name.as_deref()))
            .transpose()?;
        config.connections_per_node =
            convert_count("connections_per_node", connections_per_node, MAX_CONNECTIONS_PER_NODE)?;
        if let Some(seconds) = stall_timeout {
            config.stall_timeout = convert_timeout("stall_timeout", seconds)?;
        }
        let host_cache_bytes =
            host_cache_bytes.map(|value| convert_integer::<usize>("host_cache_bytes", value));
        config.host_cache_bytes = host_cache_bytes.transpose()?.map(|byte_count| byte_count as u64);
        // Any other default is resolved again in each process, which may have another user.
        let default_directory =
            std::env::var_os("KVFENCE_HOST_CACHE_DIRECTORY").filter(|path| !path.is_empty());
        let relative_default = default_directory.map(PathBuf::from).filter(|path| path.is_relative());
        config.host_cache_directory = host_cache_directory.or(relative_default).map(make_absolute);
        config.resolve_host_cache().map_err(create_value_error)?;
        let thread_count = convert_count("thread_count", thread_count, MAX_THREAD_COUNT)?;
        let handles = Arc::<HandleRegistry>::default();
        Ok(Self {
            default_timeout: convert_timeout("default_timeout", default_timeout)?,
            max_background_bytes: convert_integer("max_background_bytes", max_background_bytes)?,
            close_flag: CloseFlag::default(),
            session: Mutex::new(Some(ProcessLocal::new(Session::start(
                &config,
                thread_count,
                handles.clone(),
            )?))),
            handles,
            config,
            token_file,
            tls_authority_file,
            tls_server_name,
            thread_count,
        })
    }

    /// Write block `i` to offset `i * block_bytes`. The memory of a non-hit is unspecified.
    #[pyo3(signature = (keys, buffer, timeout = None, *, allow_holes = false))]
    fn restore(
        &self,
        keys: &KeyChain,
        buffer: &Bound<'_, PyAny>,
        #[pyo3(from_py_with = extract_optional_seconds)] timeout: Option<f64>,
        allow_holes: bool,
    ) -> PyResult<Py<Outcome>> {
        self.start_restore(keys, buffer, self.create_options(timeout, allow_holes)?)?.result(buffer.py())
    }

    /// Store `buffer`, which must have exactly `len(keys) * block_bytes` bytes.
    #[pyo3(signature = (keys, buffer, timeout = None))]
    fn store(
        &self,
        keys: &KeyChain,
        buffer: &Bound<'_, PyAny>,
        #[pyo3(from_py_with = extract_optional_seconds)] timeout: Option<f64>,
    ) -> PyResult<Py<Outcome>> {
        self.start_store(keys, buffer, self.create_options(timeout, false)?)?.result(buffer.py())
    }

    /// Return the prefix length; for several chains (one per shard), the shortest. Reserves nothing.
    #[pyo3(signature = (keys, timeout = None))]
    fn lookup(
        &self,
        keys: &Bound<'_, PyAny>,
        #[pyo3(from_py_with = extract_optional_seconds)] timeout: Option<f64>,
    ) -> PyResult<usize> {
        let (options, started_at) = (self.create_options(timeout, false)?, Instant::now());
        let chains: Vec<Bound<'_, KeyChain>> = match keys.cast::<KeyChain>() {
            Ok(chain) => vec![chain.clone()],
            Err(_) => extract_guarded(keys)?,
        };
        let block_count =
            chains.iter().map(|chain| chain.get().0.len()).min().ok_or_else(|| {
                create_value_error("keys is an empty sequence; expected at least one KeyChain")
            })?;
        let mut prefix_blocks = 0;
        loop {
            let end = prefix_blocks + LOOKUP_BATCH_BLOCKS.div_ceil(chains.len());
            let handles = chains.iter().map(|chain| {
                let chain = &chain.get().0;
                self.start_lookup(
                    &chain.slice(prefix_blocks..end.min(chain.len())),
                    options,
                    LookupMode::default(),
                    started_at,
                )
            });
            let handles = handles.collect::<PyResult<Vec<_>>>()?;
            let lengths = handles.iter().map(|handle| Ok(handle.result(keys.py())?.get().prefix_blocks));
            prefix_blocks += lengths.collect::<PyResult<Vec<_>>>()?.into_iter().min().unwrap_or(0);
            if prefix_blocks < end || prefix_blocks == block_count || started_at.elapsed() >= options.timeout
            {
                return Ok(prefix_blocks);
            }
        }
    }

    /// Look up every block, also those behind a hole.
    #[pyo3(signature = (keys, timeout = None))]
    fn lookup_blocks(
        &self,
        py: Python<'_>,
        keys: &KeyChain,
        #[pyo3(from_py_with = extract_optional_seconds)] timeout: Option<f64>,
    ) -> PyResult<Py<Outcome>> {
        self.start_lookup(
            &keys.0,
            self.create_options(timeout, true)?,
            LookupMode::default(),
            Instant::now(),
        )?
        .result(py)
    }

    /// Start a restore.
    #[pyo3(signature = (keys, buffer, timeout = None, *, allow_holes = false, completion_queue = None))]
    fn submit_restore(
        &self,
        keys: &KeyChain,
        buffer: &Bound<'_, PyAny>,
        #[pyo3(from_py_with = extract_optional_seconds)] timeout: Option<f64>,
        allow_holes: bool,
        completion_queue: Option<&CompletionQueue>,
    ) -> PyResult<Py<Handle>> {
        let handle = self.start_restore(keys, buffer, self.create_options(timeout, allow_holes)?)?;
        publish_handle(buffer.py(), handle, completion_queue)
    }

    /// Start a store. `buffer` must not change until the handle is done or cancelled.
    #[pyo3(signature = (keys, buffer, timeout = None, *, completion_queue = None))]
    fn submit_store(
        &self,
        keys: &KeyChain,
        buffer: &Bound<'_, PyAny>,
        #[pyo3(from_py_with = extract_optional_seconds)] timeout: Option<f64>,
        completion_queue: Option<&CompletionQueue>,
    ) -> PyResult<Py<Handle>> {
        let handle = self.start_store(keys, buffer, self.create_options(timeout, false)?)?;
        publish_handle(buffer.py(), handle, completion_queue)
    }

    /// Start a lookup.
    #[pyo3(signature = (keys, timeout = None, *, allow_holes = false, mode = "reported", completion_queue = None))]
    fn submit_lookup(
        &self,
        py: Python<'_>,
        keys: &KeyChain,
        #[pyo3(from_py_with = extract_optional_seconds)] timeout: Option<f64>,
        allow_holes: bool,
        mode: &str,
        completion_queue: Option<&CompletionQueue>,
    ) -> PyResult<Py<Handle>> {
        let (options, mode) = (self.create_options(timeout, allow_holes)?, parse_lookup_mode(mode)?);
        publish_handle(py, self.start_lookup(&keys.0, options, mode, Instant::now())?, completion_queue)
    }

    /// Add misses to the prefix hit rate.
    #[pyo3(signature = (identity, block_count, *, position = None))]
    fn report_misses(
        &self,
        identity: &Identity,
        #[pyo3(from_py_with = extract_integer)] block_count: i128,
        #[pyo3(from_py_with = extract_optional_integer)] position: Option<i128>,
    ) -> PyResult<()> {
        let block_count = convert_integer("block_count", block_count)?;
        let position = position.map(|value| convert_integer("position", value)).transpose()?;
        self.get_session()?.client.report_misses_at(&identity.0, block_count, position);
        Ok(())
    }

    /// Count prompt tokens that the engine took from the cache.
    fn report_served_tokens(
        &self,
        identity: &Identity,
        #[pyo3(from_py_with = extract_integer)] token_count: i128,
    ) -> PyResult<()> {
        self.get_session()?
            .client
            .report_served_tokens(&identity.0, convert_integer("token_count", token_count)?);
        Ok(())
    }

    /// Add a sample of the prefill rate.
    fn report_prefill(
        &self,
        identity: &Identity,
        #[pyo3(from_py_with = extract_integer)] token_count: i128,
        #[pyo3(from_py_with = extract_seconds)] gpu_seconds: f64,
    ) -> PyResult<()> {
        let (token_count, gpu_time) =
            (convert_integer("token_count", token_count)?, convert_timeout("gpu_seconds", gpu_seconds)?);
        self.get_session()?.client.report_prefill(&identity.0, token_count, gpu_time);
        Ok(())
    }

    /// Declare that an extra's value is a digest of `settings`.
    fn describe_extra(
        &self,
        name: &str,
        value: &str,
        settings: std::collections::BTreeMap<String, String>,
    ) -> PyResult<()> {
        self.get_session()?.client.describe_extra(name, value, settings);
        Ok(())
    }

    /// Start a store that is dropped if the background stores would exceed `max_background_bytes`.
    #[pyo3(signature = (keys, buffer, timeout = None, *, copy = true, completion_queue = None))]
    fn submit_background_store(
        &self,
        keys: &KeyChain,
        buffer: &Bound<'_, PyAny>,
        #[pyo3(from_py_with = extract_optional_seconds)] timeout: Option<f64>,
        copy: bool,
        completion_queue: Option<&CompletionQueue>,
    ) -> PyResult<Py<Handle>> {
        let handle = self.start_background_store(keys, buffer, self.create_options(timeout, false)?, copy)?;
        publish_handle(buffer.py(), handle, completion_queue)
    }

    /// Wait until the client has a ring; return whether it has.
    #[pyo3(signature = (timeout = None))]
    fn wait_until_ready(
        &self,
        py: Python<'_>,
        #[pyo3(from_py_with = extract_optional_seconds)] timeout: Option<f64>,
    ) -> PyResult<bool> {
        let ring = run_interruptibly(py, self.create_options(timeout, false)?.timeout, |interval| {
            let session = self.get_session()?;
            Ok(py.detach(move || session.client.wait_until_ready(interval)).then_some(()))
        });
        Ok(ring?.is_some())
    }

    /// Return the metrics of this client in this process that have an integer value.
    fn get_metrics(&self) -> PyResult<BTreeMap<String, u64>> {
        Ok(list_series(&self.get_session()?.create_registry()))
    }

    /// Return all metrics of this client in this process, in the OpenMetrics text format.
    fn encode_metrics(&self) -> PyResult<String> {
        Ok(encode_registry(&self.get_session()?.create_registry()))
    }

    /// Cancel all calls and close the connections. Later calls raise `ValueError`.
    fn close(&self, py: Python<'_>) {
        guard_thread();
        self.close_flag.0.store(true, Relaxed);
        // The session stays until its calls have ended, so that a concurrent `close` also waits for them.
        let session = acquire_lock(&self.session).as_ref().and_then(ProcessLocal::get).cloned();
        session.iter().for_each(|session| session.close(py));
        self.handles.release_buffers(py);
        let slot = acquire_lock(&self.session).take();
        let has_session = session.is_some();
        drop((slot, session));
        if has_session {
            py.detach(wait_for_descriptor_release);
        }
    }

    fn __enter__(this: Py<Self>) -> Py<Self> {
        this
    }

    #[pyo3(signature = (*_exception))]
    fn __exit__(&self, _exception: &Bound<'_, PyTuple>) {
        self.close(_exception.py());
    }

    fn __getnewargs_ex__<'py>(&self, py: Python<'py>) -> PyResult<(Bound<'py, PyTuple>, Bound<'py, PyDict>)> {
        guard_thread();
        let keywords = PyDict::new(py);
        keywords.set_item("seeds", &self.config.seeds)?;
        keywords.set_item("token", self.config.token.as_ref().map(Token::encode))?;
        keywords.set_item("token_file", &self.token_file)?;
        keywords.set_item("cluster_name", &self.config.cluster_name)?;
        keywords.set_item("tls_authority_file", &self.tls_authority_file)?;
        keywords.set_item("tls_server_name", &self.tls_server_name)?;
        keywords.set_item("default_timeout", self.default_timeout.as_secs_f64())?;
        keywords.set_item("stall_timeout", self.config.stall_timeout.as_secs_f64())?;
        keywords.set_item("max_background_bytes", self.max_background_bytes)?;
        keywords.set_item("connections_per_node", self.config.connections_per_node)?;
        keywords.set_item("host_cache_bytes", self.config.host_cache_bytes)?;
        keywords.set_item("host_cache_directory", &self.config.host_cache_directory)?;
        keywords.set_item("reports_served_tokens", self.config.reports_served_tokens)?;
        keywords.set_item("thread_count", self.thread_count)?;
        Ok((PyTuple::empty(py), keywords))
    }

    fn __repr__(&self) -> String {
        format!("<Client of {:?}>", self.config.seeds)
    }
}

/// Refuses addresses that can never work. The client would report them as an unavailable cluster.
fn parse_lookup_mode(mode: &str) -> PyResult<LookupMode> {
    match mode {
        "reported" => Ok(LookupMode::Reported),
        "unreported" => Ok(LookupMode::Unreported),
        "recheck" => Ok(LookupMode::Recheck),
        _ => Err(create_value_error(format!(
            "mode is {mode:?}, expected \"reported\", \"unreported\" or \"recheck\""
        ))),
    }
}
