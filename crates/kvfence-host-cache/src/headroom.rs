//! How large the cache may be without endangering other users of the memory.

use std::fmt;
use std::path::Path;

use bytesize::ByteSize;
use kvfence_net::machine_memory::read_memory_budgets;

/// The size that one resource allows for the cache.
#[derive(Clone, Copy)]
pub(crate) struct Allowance {
    pub(crate) limit_bytes: u64,
    resource: &'static str,
    free_bytes: u64,
    total_bytes: u64,
}

const UNLIMITED: Allowance = Allowance { limit_bytes: u64::MAX, resource: "", free_bytes: 0, total_bytes: 0 };

impl fmt::Display for Allowance {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (free, total) = (ByteSize(self.free_bytes), ByteSize(self.total_bytes));
        write!(formatter, "{} has {free} of {total} free", self.resource)
    }
}

/// Returns the least allowance of the machine's memory and of the cgroups, for a cache that has `allocated_bytes`.
pub(crate) fn measure_memory(allocated_bytes: u64) -> Allowance {
    let allowances = read_memory_budgets(Path::new("/")).into_iter().map(|budget| {
        let (free_bytes, total_bytes) = (budget.available_bytes, budget.total_bytes);
        let headroom_bytes = free_bytes.saturating_sub((total_bytes / 4).min(4 << 30));
        let limit_bytes = allocated_bytes.saturating_add(headroom_bytes).min(total_bytes / 4 * 3);
        Allowance { limit_bytes, resource: "memory", free_bytes, total_bytes }
    });
    allowances.min_by_key(|allowance| allowance.limit_bytes).unwrap_or(UNLIMITED)
}

/// Returns the allowance of the file system of `directory`, which can be less than `allocated_bytes`.
pub(crate) fn measure_file_system(directory: &Path, allocated_bytes: u64) -> Allowance {
    let Some(statistics) = rustix::fs::statvfs(directory).ok().filter(|statistics| statistics.f_blocks > 0)
    else {
        return UNLIMITED;
    };
    let [total_bytes, free_bytes] =
        [statistics.f_blocks, statistics.f_bavail].map(|count| count.saturating_mul(statistics.f_frsize));
    // Engines need shared memory too, and crash without it.
    let limit_bytes =
        allocated_bytes.saturating_add(free_bytes).saturating_sub((total_bytes / 2).min(1 << 30));
    Allowance { limit_bytes, resource: "its file system", free_bytes, total_bytes }
}
