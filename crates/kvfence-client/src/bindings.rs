//! What the Python and C bindings share.

use std::ops::Range;
use std::time::Duration;

use kvfence_net::fork::get_process_key;

/// The longest timeout that a binding accepts.
pub const MAX_TIMEOUT: Duration = Duration::from_secs(24 * 60 * 60);
/// The largest `thread_count` that a binding accepts.
pub const MAX_THREAD_COUNT: usize = 256;
/// The largest `connections_per_node` that a binding accepts.
pub const MAX_CONNECTIONS_PER_NODE: usize = 64;

/// Checks that `seeds` has at least one address, and that each has the form `HOST:PORT`.
pub fn check_seeds(seeds: &[String]) -> Result<(), String> {
    let is_address = |seed: &str| {
        seed.rsplit_once(':').is_some_and(|(host, port)| {
            !host.is_empty() && !host.contains([',', '/', ' ']) && port.parse::<u16>().is_ok()
        })
    };
    if seeds.is_empty() || !seeds.iter().all(|seed| is_address(seed)) {
        return Err(format!("seeds is {seeds:?}; expected a list of HOST:PORT addresses"));
    }
    Ok(())
}

/// Returns an address that is in two of `ranges`.
pub fn find_overlap(ranges: impl Iterator<Item = Range<usize>>) -> Option<usize> {
    let mut sorted: Vec<_> = ranges.filter(|range| !range.is_empty()).collect();
    sorted.sort_by_key(|range| range.start);
    sorted.windows(2).find(|pair| pair[0].end > pair[1].start).map(|pair| pair[1].start)
}

/// A value that only the process that created it can reach or drop.
///
/// A forked child inherits the value's memory and descriptors but not the threads that serve it. Its
/// locks may be held forever, and its sockets and epoll instances are shared with the parent.
pub struct ProcessLocal<T> {
    process_key: u64,
    /// `None` only during `drop`.
    value: Option<T>,
}

impl<T> ProcessLocal<T> {
    /// Binds `value` to the current process.
    pub fn new(value: T) -> Self {
        Self { process_key: get_process_key(), value: Some(value) }
    }

    /// Returns the value, or `None` in a forked child.
    pub fn get(&self) -> Option<&T> {
        self.value.as_ref().filter(|_| self.process_key == get_process_key())
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        if self.get().is_none() {
            std::mem::forget(self.value.take());
        }
    }
}
