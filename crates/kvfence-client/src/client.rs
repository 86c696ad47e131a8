//! The public calls: checks their arguments and gives them access to the caller's memory.
#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kvfence_core::identity::Identity;
use kvfence_core::keys::KeyChain;
use kvfence_core::ring::Ring;
use prometheus_client::registry::Registry;

use crate::config::{CallOptions, ClientConfig, LookupMode};
use crate::io::Driver;
use crate::memory::{CallerMemory, Destination, Segment, Source};
use crate::metrics::list_series;
use crate::outcome::{Operation, Outcome};
use crate::pending::{Call, CancelOnDrop, Pending};
use crate::runtime::Runtime;
use crate::state::CallerReport;

/// A programming error in a call's arguments. Cluster failures are statuses, never errors.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
#[non_exhaustive]
pub enum UsageError {
    #[error("the buffer has {actual} bytes; restoring {block_count} blocks needs at least {expected}")]
    BufferTooSmall { actual: usize, block_count: usize, expected: usize },
    #[error("the buffer has {actual} bytes; storing {block_count} blocks needs exactly {expected}")]
    BufferSizeMismatch { actual: usize, block_count: usize, expected: usize },
}

pub(crate) fn check_buffer_size(
    operation: Operation,
    keys: &KeyChain,
    actual: usize,
) -> Result<(), UsageError> {
    let (block_count, expected) = (keys.len(), keys.len() * keys.identity().block_bytes());
    if operation == Operation::Store && actual != expected {
        Err(UsageError::BufferSizeMismatch { actual, block_count, expected })
    } else if actual < expected {
        Err(UsageError::BufferTooSmall { actual, block_count, expected })
    } else {
        Ok(())
    }
}

/// A thread-safe client of one cluster. It starts even if the cluster is down.
///
/// Block `i` of a call's keys is at offset `i * block_bytes` of its buffer, or of its concatenated
/// segments. The memory of a restored block that is not a hit is unspecified.
pub struct Client {
    driver: Driver,
}

impl Client {
    /// Starts a client on a runtime of its own. A malformed `KVFENCE_HOST_CACHE` is an error.
    pub fn new(config: ClientConfig) -> io::Result<Self> {
        config.resolve_host_cache()?;
        Ok(Self::with_runtime(config, &Runtime::new(None)?))
    }

    /// Starts a client, with its own connections and ring, on `runtime`. After a malformed
    /// `KVFENCE_HOST_CACHE`, it logs an error and has no host cache.
    pub fn with_runtime(config: ClientConfig, runtime: &Runtime) -> Self {
        Self { driver: Driver::start(config, runtime.clone()) }
    }

    /// Restores the longest committed prefix of `keys` into `buffer`.
    pub fn restore(
        &self,
        keys: &KeyChain,
        buffer: &mut [u8],
        options: impl Into<CallOptions>,
    ) -> Result<Outcome, UsageError> {
        self.restore_scattered(keys, &mut [buffer], options)
    }

    /// Like [`Self::restore`], into the concatenation of `segments`.
    pub fn restore_scattered(
        &self,
        keys: &KeyChain,
        segments: &mut [&mut [u8]],
        options: impl Into<CallOptions>,
    ) -> Result<Outcome, UsageError> {
        let started_at = Instant::now();
        // SAFETY: the segments are borrowed exclusively until the guard has ended the call.
        let memory =
            unsafe { CallerMemory::new(segments.iter_mut().map(|segment| Segment::from(&mut **segment))) };
        Ok(self.start_call(Operation::Restore, keys, memory, options.into(), started_at)?.0.wait())
    }

    /// Stores the blocks of `keys` from `buffer`, which must have exactly their size.
    pub fn store(
        &self,
        keys: &KeyChain,
        buffer: &[u8],
        options: impl Into<CallOptions>,
    ) -> Result<Outcome, UsageError> {
        self.store_scattered(keys, &[buffer], options)
    }

    /// Like [`Self::store`], from the concatenation of `segments`.
    pub fn store_scattered(
        &self,
        keys: &KeyChain,
        segments: &[&[u8]],
        options: impl Into<CallOptions>,
    ) -> Result<Outcome, UsageError> {
        let started_at = Instant::now();
        // SAFETY: the segments are borrowed until the guard has ended the call, which only reads them.
        let memory = unsafe { CallerMemory::new(segments.iter().map(|&segment| Segment::from(segment))) };
        Ok(self.start_call(Operation::Store, keys, memory, options.into(), started_at)?.0.wait())
    }

    /// Finds the longest committed prefix of `keys`. Nothing is reserved, so a later restore may miss.
    pub fn lookup(&self, keys: &KeyChain, options: impl Into<CallOptions>) -> Outcome {
        self.submit_lookup(keys, options).finish().0
    }

    /// Starts a [`Self::restore`] in the background.
    pub fn submit_restore<B: Destination>(
        &self,
        keys: &KeyChain,
        buffer: B,
        options: impl Into<CallOptions>,
    ) -> Result<Pending<B>, UsageError> {
        self.submit_restore_since(keys, buffer, options.into(), Instant::now())
    }

    /// Like [`Self::submit_restore`], for a call whose entry was at `started_at`.
    #[doc(hidden)]
    pub fn submit_restore_since<B: Destination>(
        &self,
        keys: &KeyChain,
        mut buffer: B,
        options: CallOptions,
        started_at: Instant,
    ) -> Result<Pending<B>, UsageError> {
        // SAFETY: `Pending` releases `buffer` only after the call has ended.
        let memory = unsafe { CallerMemory::from_table(buffer.get_table_mut()) };
        Ok(Pending { guard: self.start_call(Operation::Restore, keys, memory, options, started_at)?, buffer })
    }

    /// Returns a restore into `byte_count` bytes whose deadline has passed during the check of its segments.
    #[doc(hidden)]
    pub fn create_expired_restore(
        &self,
        keys: &KeyChain,
        byte_count: usize,
        options: CallOptions,
        started_at: Instant,
    ) -> Result<Pending<()>, UsageError> {
        check_buffer_size(Operation::Restore, keys, byte_count)?;
        let context = self.driver.create_expired_restore(keys, options, started_at);
        Ok(Pending { guard: CancelOnDrop(Call { driver: self.driver.clone(), context }), buffer: () })
    }

    /// Starts a [`Self::store`] in the background.
    pub fn submit_store<B: Source>(
        &self,
        keys: &KeyChain,
        buffer: B,
        options: impl Into<CallOptions>,
    ) -> Result<Pending<B>, UsageError> {
        self.submit_store_since(keys, buffer, options.into(), Instant::now())
    }

    /// Like [`Self::submit_store`], for a call whose entry was at `started_at`.
    #[doc(hidden)]
    pub fn submit_store_since<B: Source>(
        &self,
        keys: &KeyChain,
        buffer: B,
        options: CallOptions,
        started_at: Instant,
    ) -> Result<Pending<B>, UsageError> {
        // SAFETY: `Pending` releases `buffer` only after the call has ended.
        let memory = unsafe { CallerMemory::from_table(buffer.get_table()) };
        Ok(Pending { guard: self.start_call(Operation::Store, keys, memory, options, started_at)?, buffer })
    }

    /// Starts a [`Self::lookup`] in the background.
    pub fn submit_lookup(&self, keys: &KeyChain, options: impl Into<CallOptions>) -> Pending<()> {
        self.submit_lookup_since(keys, options.into(), LookupMode::default(), Instant::now())
    }

    /// Like [`Self::submit_lookup`], in the given `mode`.
    pub fn submit_lookup_as(
        &self,
        keys: &KeyChain,
        options: impl Into<CallOptions>,
        mode: LookupMode,
    ) -> Pending<()> {
        self.submit_lookup_since(keys, options.into(), mode, Instant::now())
    }

    /// Like [`Self::submit_lookup_as`], for a call whose entry was at `started_at`.
    #[doc(hidden)]
    pub fn submit_lookup_since(
        &self,
        keys: &KeyChain,
        options: CallOptions,
        mode: LookupMode,
        started_at: Instant,
    ) -> Pending<()> {
        let guard =
            self.route_call(Operation::Lookup, keys, CallerMemory::create_empty(), options, mode, started_at);
        Pending { guard, buffer: () }
    }

    /// Adds `block_count` misses to the prefix hit rate: the blocks that the caller must compute after a lookup with
    /// [`LookupMode::Unreported`]. Its restores report their blocks themselves.
    pub fn report_misses(&self, identity: &Identity, block_count: u32) {
        self.report_misses_at(identity, block_count, None);
    }

    /// Like [`Self::report_misses`], with the chain `position` of the first of those blocks.
    pub fn report_misses_at(&self, identity: &Identity, block_count: u32, position: Option<u32>) {
        if block_count > 0 {
            self.driver.submit_report(CallerReport::Misses {
                identity: identity.clone(),
                block_count,
                position,
            });
        }
    }

    /// Counts prompt tokens that the engine took from the cache; see [`ClientConfig::reports_served_tokens`].
    pub fn report_served_tokens(&self, identity: &Identity, token_count: u32) {
        if token_count > 0 {
            self.driver.submit_report(CallerReport::ServedTokens { identity: identity.clone(), token_count });
        }
    }

    /// Adds a sample of the prefill rate, from which the saved GPU time follows. `gpu_time` is the time in which the engine
    /// computed `token_count` prompt tokens, times the number of its GPUs.
    pub fn report_prefill(&self, identity: &Identity, token_count: u32, gpu_time: Duration) {
        if token_count > 0 {
            self.driver.submit_report(CallerReport::Prefill {
                identity: identity.clone(),
                token_count,
                gpu_time,
            });
        }
    }

    /// Declares that the extra `name` with `value` is a digest of `settings`, so that `kvfence diagnose` can name the
    /// setting in which two identities differ. Nodes get each setting's name and a short hash of its value.
    pub fn describe_extra(&self, name: &str, value: &str, settings: BTreeMap<String, String>) {
        self.driver.submit_report(CallerReport::Field { name: name.into(), value: value.into(), settings });
    }

    /// Returns the client's current ring, which is empty until a seed has answered.
    pub fn get_ring(&self) -> Arc<Ring> {
        self.driver.get_ring()
    }

    /// Blocks until the ring has a member, and returns whether that happened within `timeout`.
    pub fn wait_until_ready(&self, timeout: Duration) -> bool {
        self.driver.wait_for_ring(timeout)
    }

    /// Returns each metric with an integer value under its Prometheus series name.
    pub fn get_metrics(&self) -> BTreeMap<String, u64> {
        let mut registry = Registry::default();
        self.register_metrics(&mut registry);
        list_series(&registry)
    }

    /// Exports the client's metrics through `registry`. For several clients, use a registry for each, or
    /// sub-registries with different prefixes: a registry does not merge families of one name.
    pub fn register_metrics(&self, registry: &mut Registry) {
        registry.register_collector(Box::new(self.driver.get_metrics().clone()));
    }

    /// Closes the connections. Running and later calls end with the reason `client_closed`.
    pub fn close(&self) {
        self.driver.close();
    }

    /// Cancels all calls, also those of streams, and closes the client. Returns once no call accesses its memory.
    #[doc(hidden)]
    pub fn cancel_calls_and_close(&self) {
        self.driver.cancel_calls_and_close();
    }

    fn start_call(
        &self,
        operation: Operation,
        keys: &KeyChain,
        memory: CallerMemory,
        options: CallOptions,
        started_at: Instant,
    ) -> Result<CancelOnDrop, UsageError> {
        check_buffer_size(operation, keys, memory.byte_count())?;
        Ok(self.route_call(operation, keys, memory, options, LookupMode::default(), started_at))
    }

    fn route_call(
        &self,
        operation: Operation,
        keys: &KeyChain,
        memory: CallerMemory,
        options: CallOptions,
        lookup_mode: LookupMode,
        started_at: Instant,
    ) -> CancelOnDrop {
        let context = self.driver.start_call(operation, keys, memory, options, lookup_mode, started_at);
        CancelOnDrop(Call { driver: self.driver.clone(), context })
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.close();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn awaited_call_meets_its_deadline_while_the_timers_are_blocked() {
        let silent_seed = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut config = ClientConfig::new([silent_seed.local_addr().unwrap().to_string()]);
        config.host_cache_bytes = Some(0);
        let runtime = Runtime::new(Some(1)).unwrap();
        runtime.control().spawn(async { std::thread::sleep(Duration::from_secs(5)) });
        let client = Client::with_runtime(config, &runtime);
        let identity = crate::Identity::builder("acme", "v1", "fp8").block_bytes(64).build().unwrap();
        let keys = identity.derive_keys(&[0; 256]).unwrap();
        let (start, timeout) = (Instant::now(), Duration::from_millis(100));
        let (outcome, _) = client.submit_store(&keys, vec![0; 64], timeout).unwrap().await;
        let elapsed = start.elapsed();
        assert!(
            (timeout..timeout + Duration::from_millis(50)).contains(&elapsed),
            "{elapsed:?}: {outcome:?}"
        );
    }
}
