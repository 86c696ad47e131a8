//! Name resolution that makes progress across retries.
//!
//! A lookup runs on its own thread and outlives the caller's timeout, and its answer is kept. Each call
//! still asks the name service, but uses the previous answer if the new one is late.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::fork::{ProcessCell, begin_lookup};

/// How long after a lookup's start callers prefer waiting for it to the previous answer.
const FRESH_ANSWER_TIMEOUT: Duration = Duration::from_millis(100);
/// A lookup that runs this long may never end, so another one starts beside it.
const LOOKUP_RESTART_INTERVAL: Duration = Duration::from_secs(30);
/// Enough for one lookup for each node of a large cluster.
const MAX_LOOKUP_THREAD_COUNT: usize = 1024;
/// Beyond it, the names without a running lookup are forgotten.
const MAX_NAME_COUNT: usize = 16_384;

type Lookup = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

#[derive(Default)]
struct NameState {
    /// The addresses of the last successful lookup or, before any, the last error.
    answer: Option<Result<Vec<SocketAddr>, Arc<io::Error>>>,
    /// Set while a lookup runs.
    lookup_started_at: Option<Instant>,
}

struct Resolver {
    lookup: Box<Lookup>,
    names: Mutex<HashMap<String, watch::Sender<NameState>>>,
    thread_count: AtomicUsize,
}

/// Returns the addresses of `address` (`HOST:PORT`). The caller sets the timeout.
pub async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    match address.parse() {
        Ok(address) => Ok(vec![address]),
        Err(_) => get_process_resolver().resolve(address).await,
    }
}

/// A forked child has none of the parent's lookup threads.
fn get_process_resolver() -> Arc<Resolver> {
    static RESOLVER: ProcessCell<Resolver> = ProcessCell::new();
    RESOLVER.get_or_create(|| {
        Resolver::new(|address| {
            begin_lookup();
            Ok(address.to_socket_addrs()?.collect())
        })
    })
}

impl Resolver {
    fn new(lookup: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self {
            lookup: Box::new(lookup),
            names: Mutex::default(),
            thread_count: AtomicUsize::new(0),
        })
    }

    async fn resolve(self: Arc<Self>, address: &str) -> io::Result<Vec<SocketAddr>> {
        let state = self.get_state(address);
        let (mut updates, now) = (state.subscribe(), Instant::now());
        let is_lookup_due = state.send_if_modified(|state| {
            let is_due = state.lookup_started_at.is_none_or(|time| now > time + LOOKUP_RESTART_INTERVAL);
            if is_due {
                state.lookup_started_at = Some(now);
            }
            is_due
        });
        if is_lookup_due && let Err(error) = self.start_lookup(address, state.clone()) {
            record_answer(&state, Err(error));
        }
        let started_at = state.borrow().lookup_started_at;
        if let Some(started_at) = started_at {
            let lookup_end = updates.wait_for(|state| state.lookup_started_at != Some(started_at));
            _ = timeout_at(started_at + FRESH_ANSWER_TIMEOUT, lookup_end).await;
        }
        let state = updates.wait_for(|state| state.answer.is_some()).await.map_err(io::Error::other)?;
        let answer = state.answer.clone().expect("the wait ended with an answer");
        answer.map_err(|error| match error.raw_os_error() {
            Some(code) => io::Error::from_raw_os_error(code),
            None => io::Error::new(error.kind(), error),
        })
    }

    fn get_state(&self, address: &str) -> watch::Sender<NameState> {
        let mut names = self.names.lock().unwrap_or_else(PoisonError::into_inner);
        if names.len() >= MAX_NAME_COUNT {
            names.retain(|_, state| state.borrow().lookup_started_at.is_some());
        }
        names.entry(address.to_owned()).or_default().clone()
    }

    fn start_lookup(self: &Arc<Self>, address: &str, state: watch::Sender<NameState>) -> io::Result<()> {
        self.thread_count
            .fetch_update(Relaxed, Relaxed, |count| (count < MAX_LOOKUP_THREAD_COUNT).then_some(count + 1))
            .map_err(|count| io::Error::other(format!("{count} name lookups are already running")))?;
        let (resolver, address) = (self.clone(), address.to_owned());
        let thread = crate::spawn_client_thread("kvfence-lookup", move || {
            record_answer(&state, (resolver.lookup)(&address));
            resolver.thread_count.fetch_sub(1, Relaxed);
        });
        thread.inspect_err(|_| _ = self.thread_count.fetch_sub(1, Relaxed))
    }
}

/// An error does not replace addresses: a failing name service says nothing about the hosts.
fn record_answer(state: &watch::Sender<NameState>, answer: io::Result<Vec<SocketAddr>>) {
    state.send_modify(|state| {
        state.lookup_started_at = None;
        if answer.is_ok() || !matches!(state.answer, Some(Ok(_))) {
            state.answer = Some(answer.map_err(Arc::new));
        }
    });
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tokio::time::timeout;

    use super::*;

    const NAME: &str = "cache.test:1";

    /// A name service whose lookups block until the test sends their answer.
    struct Fixture {
        resolver: Arc<Resolver>,
        answers: mpsc::Sender<io::Result<Vec<SocketAddr>>>,
    }

    impl Fixture {
        fn new() -> Self {
            let (answers, receiver) = mpsc::channel();
            let receiver = Mutex::new(receiver);
            let lookup = move |_: &str| receiver.lock().unwrap().recv().map_err(io::Error::other)?;
            Self { resolver: Resolver::new(lookup), answers }
        }

        async fn resolve(&self) -> io::Result<Vec<SocketAddr>> {
            timeout(Duration::from_secs(20), self.resolver.clone().resolve(NAME)).await.unwrap()
        }

        /// Ends the running lookup.
        async fn finish_lookup(&self, answer: io::Result<Vec<SocketAddr>>) {
            self.answers.send(answer).unwrap();
            let mut updates = self.resolver.get_state(NAME).subscribe();
            updates.wait_for(|state| state.lookup_started_at.is_none()).await.unwrap();
        }
    }

    fn create_addresses(host: u8) -> Vec<SocketAddr> {
        vec![([127, 0, 0, host], 1).into()]
    }

    #[tokio::test]
    async fn retries_share_one_lookup_and_use_its_late_answer() {
        let fixture = Fixture::new();
        for _ in 0..5 {
            assert!(timeout(Duration::from_millis(1), fixture.resolve()).await.is_err());
        }
        assert_eq!(fixture.resolver.thread_count.load(Relaxed), 1);
        fixture.finish_lookup(Ok(create_addresses(1))).await;
        assert_eq!(fixture.resolve().await.unwrap(), create_addresses(1));
        fixture.finish_lookup(Err(io::Error::other("server failure"))).await;
        assert_eq!(fixture.resolve().await.unwrap(), create_addresses(1));
        fixture.finish_lookup(Ok(create_addresses(2))).await;
        assert_eq!(fixture.resolve().await.unwrap(), create_addresses(2));
    }

    #[tokio::test]
    async fn late_error_is_reported_until_a_lookup_succeeds() {
        let fixture = Fixture::new();
        assert!(timeout(Duration::from_millis(1), fixture.resolve()).await.is_err());
        fixture.finish_lookup(Err(io::Error::other("no such name"))).await;
        assert_eq!(fixture.resolve().await.unwrap_err().to_string(), "no such name");
        fixture.finish_lookup(Ok(create_addresses(1))).await;
        assert_eq!(fixture.resolve().await.unwrap(), create_addresses(1));
    }

    #[tokio::test(start_paused = true)]
    async fn lookup_that_never_ends_is_restarted() {
        let fixture = Fixture::new();
        let resolve = || timeout(LOOKUP_RESTART_INTERVAL * 2, fixture.resolver.clone().resolve(NAME));
        assert!(resolve().await.is_err() && resolve().await.is_err());
        assert_eq!(fixture.resolver.thread_count.load(Relaxed), 2);
    }
}
