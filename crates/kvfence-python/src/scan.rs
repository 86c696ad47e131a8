//! Reads of whole buffers for the adapters' checks, with at most one release of the GIL.

use std::sync::atomic::{AtomicUsize, Ordering};

use kvfence_core::checksum::BlockHasher;
use kvfence_core::keys::BlockKey;
use kvfence_net::copy::hash_bytes;
use kvfence_net::run_with_blocked_signals;
use pyo3::prelude::*;

use crate::memory::Segments;

/// Reading this much takes a few milliseconds, which is less than regaining the GIL from a busy thread, and enough
/// for a thread of its own.
const SHORT_SCAN_BYTES: usize = 16 << 20;

/// Runs `scan`, which reads `byte_count` bytes, and releases the GIL if that takes long.
pub(crate) fn run_scan<T: Send>(py: Python<'_>, byte_count: usize, scan: impl FnOnce() -> T + Send) -> T {
    if byte_count <= SHORT_SCAN_BYTES { scan() } else { py.detach(scan) }
}

/// Return a checksum of each chunk of `source`. A CRC is linear, so changes of different chunks would cancel in a
/// CRC of these checksums.
#[pyfunction]
pub(crate) fn compute_checksums(source: &Bound<'_, PyAny>, thread_count: usize) -> PyResult<Vec<u64>> {
    let segments = Segments::from_argument(source)?;
    let chunks = Vec::from_iter(segments.iterate_slices(0).flat_map(|slice| slice.chunks(SHORT_SCAN_BYTES)));
    let thread_count = thread_count.min(segments.byte_count.div_ceil(SHORT_SCAN_BYTES));
    Ok(run_scan(source.py(), segments.byte_count, || {
        hash_chunks(&chunks, thread_count).into_iter().map(|(_, checksum)| checksum).collect()
    }))
}

fn hash_chunk(chunk: &[u8]) -> u64 {
    let mut hasher = BlockHasher::new(&BlockKey([0; 32]));
    hash_bytes(chunk, &mut hasher);
    hasher.finish().0
}

/// Returns the index and the checksum of each chunk, in order.
fn hash_chunks(chunks: &[&[u8]], thread_count: usize) -> Vec<(usize, u64)> {
    let next_index = AtomicUsize::new(0);
    let hash_next_chunks = || {
        let indexes = std::iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed));
        Vec::from_iter(indexes.map_while(|index| Some((index, hash_chunk(chunks.get(index)?)))))
    };
    std::thread::scope(|scope| {
        // At the process's thread limit, the calling thread does all the work.
        let start_thread = |_| {
            let builder = std::thread::Builder::new().name("kvfence-hash".into());
            run_with_blocked_signals(|| builder.spawn_scoped(scope, hash_next_chunks).ok())
        };
        let threads = Vec::from_iter((1..thread_count).map_while(start_thread));
        let mut checksums = hash_next_chunks();
        checksums
            .extend(threads.into_iter().flat_map(|thread| thread.join().expect("hashing does not panic")));
        checksums.sort_unstable();
        checksums
    })
}
