//! What the Python and C bindings share.

use std::ops::Range;
use std::time::{Duration, Instant};

pub use kvfence_net::clock::convert_monotonic_time;
pub use kvfence_net::descriptors::{DescriptorGuard, Holder, wait_for_descriptor_release};
use kvfence_net::fork::get_process_key;

pub use crate::memory::SegmentTable;
pub use crate::state::LazyOutcome;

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

/// The search for an overlap has reached its deadline.
#[derive(Debug, PartialEq, Eq)]
pub struct DeadlinePassed;

/// Returns an address that is in two of `ranges`. Up to 65,536 ranges are searched whatever the `deadline`.
pub fn find_overlap(
    ranges: impl Iterator<Item = Range<usize>>,
    deadline: Option<Instant>,
) -> Result<Option<usize>, DeadlinePassed> {
    let mut sorted = Vec::with_capacity(ranges.size_hint().0);
    sorted.extend(ranges.filter(|range| !range.is_empty()));
    sort_ranges(&mut sorted, deadline)?;
    Ok(sorted.windows(2).find(|pair| pair[0].end > pair[1].start).map(|pair| pair[1].start))
}

fn sort_ranges(ranges: &mut [Range<usize>], deadline: Option<Instant>) -> Result<(), DeadlinePassed> {
    const MAX_STEP_RANGE_COUNT: usize = 1 << 16;
    match deadline.filter(|_| ranges.len() > MAX_STEP_RANGE_COUNT) {
        None => ranges.sort_by_key(|range| range.start),
        Some(_) if ranges.is_sorted_by_key(|range| range.start) => {}
        Some(time) if Instant::now() >= time => return Err(DeadlinePassed),
        Some(_) => {
            let (lower, _, upper) = ranges.select_nth_unstable_by_key(ranges.len() / 2, |range| range.start);
            sort_ranges(lower, deadline)?;
            sort_ranges(upper, deadline)?;
        }
    }
    Ok(())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn search_of_many_ranges_finds_an_overlap_or_ends_at_its_deadline() {
        const RANGE_COUNT: usize = 1 << 18;
        let ranges =
            (0..RANGE_COUNT).map(|index| index * 40_503 % RANGE_COUNT * 8).map(|start| start..start + 8);
        let deadline = Some(Instant::now() + MAX_TIMEOUT);
        assert_eq!(find_overlap(ranges.clone(), deadline), Ok(None));
        for address in [4, RANGE_COUNT * 4 - 4, RANGE_COUNT * 4 + 4, RANGE_COUNT * 8 - 4] {
            let ranges = ranges.clone().chain(std::iter::once(address..address + 1));
            assert_eq!(find_overlap(ranges, deadline), Ok(Some(address)));
        }
        assert_eq!(find_overlap(ranges, Some(Instant::now())), Err(DeadlinePassed));
    }
}
