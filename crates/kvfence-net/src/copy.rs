//! The copy from the receive buffer to a block's final memory.
//!
//! An ordinary store first reads its cache line from memory. A non-temporal store does not, and it
//! leaves the socket buffers in the cache. `journal/data-path.md` has the measurements.
#![allow(unsafe_code, reason = "non-temporal stores into the arena and the caller's buffers")]

use kvfence_core::checksum::BlockHasher;

#[cfg(target_arch = "x86_64")]
use crate::fold::Kernel;
#[cfg(all(target_arch = "x86_64", not(miri)))]
use crate::fold::{Direction, Transfer};
use crate::revocable::CopyPermit;

/// Copies `source` to `destination`, which the CPU will not read again soon.
///
/// # Panics
/// If the lengths differ.
pub fn copy_streaming(destination: &mut [u8], source: &[u8]) {
    assert_eq!(destination.len(), source.len(), "the lengths of destination and source differ");
    #[cfg(target_arch = "x86_64")]
    if source.len() >= x86::MIN_STREAMING_BYTES {
        return x86::copy_non_temporal(destination, source);
    }
    destination.copy_from_slice(source);
}

/// Like [`copy_streaming`], and adds the bytes to `hasher`. On x86-64, one loop does both, and
/// the checksum is computed while the stores wait for memory.
///
/// # Panics
/// If the lengths differ.
pub fn copy_and_hash(destination: &mut [u8], source: &[u8], hasher: &mut BlockHasher) {
    assert_eq!(destination.len(), source.len(), "the lengths of destination and source differ");
    #[cfg(target_arch = "x86_64")]
    if find_streaming_kernel(source.len()).is_some() {
        // SAFETY: `destination` is borrowed exclusively, and has the length of `source`.
        return unsafe {
            CopyPermit::create_permanent().write_and_hash(destination.as_mut_ptr(), source, hasher)
        };
    }
    hasher.update(source);
    copy_streaming(destination, source);
}

/// Adds `source` to `hasher`, twice as fast as [`BlockHasher::update`] on processors whose widest multiplier has 256 bits.
pub fn hash_bytes(source: &[u8], hasher: &mut BlockHasher) {
    #[cfg(target_arch = "x86_64")]
    if let Some(kernel) = find_streaming_kernel(source.len()).filter(|kernel| kernel.vector_bits == 256) {
        return kernel.hash(source, hasher);
    }
    hasher.update(source);
}

impl CopyPermit<'_> {
    /// Like [`copy_and_hash`] into the revocable `destination`.
    ///
    /// # Safety
    /// As for [`Self::copy`].
    pub unsafe fn write_and_hash(&self, destination: *mut u8, source: &[u8], hasher: &mut BlockHasher) {
        #[cfg(all(target_arch = "x86_64", not(miri)))]
        if let Some(kernel) = find_streaming_kernel(source.len()) {
            let transfer =
                Transfer { permit: self, direction: Direction::Write, destination, source: source.as_ptr() };
            // SAFETY: the caller's contract.
            return unsafe { kernel.copy_and_hash(transfer, source.len(), hasher) };
        }
        hasher.update(source);
        // SAFETY: the caller's contract.
        unsafe { self.copy(destination, source.as_ptr(), source.len()) };
    }

    /// Fills `destination` from the revocable `source`, and adds the copy to `hasher`.
    ///
    /// # Safety
    /// As for [`Self::copy`].
    pub unsafe fn read_and_hash(&self, destination: &mut [u8], source: *const u8, hasher: &mut BlockHasher) {
        let byte_count = destination.len();
        #[cfg(all(target_arch = "x86_64", not(miri)))]
        if let Some(kernel) = find_streaming_kernel(byte_count) {
            let transfer = Transfer {
                permit: self,
                direction: Direction::Read,
                destination: destination.as_mut_ptr(),
                source,
            };
            // SAFETY: the caller's contract.
            return unsafe { kernel.copy_and_hash(transfer, byte_count, hasher) };
        }
        // SAFETY: the caller's contract.
        unsafe { self.copy(destination.as_mut_ptr(), source, byte_count) };
        hasher.update(destination);
    }
}

#[cfg(target_arch = "x86_64")]
fn find_streaming_kernel(byte_count: usize) -> Option<Kernel> {
    (byte_count >= x86::MIN_STREAMING_BYTES).then(|| Kernel::list_supported().next())?
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    /// Below this, the fence after the stores costs more than they save.
    pub(super) const MIN_STREAMING_BYTES: usize = 2048;

    /// One aligned cache line.
    #[repr(C, align(64))]
    struct Line([u8; 64]);

    pub(super) fn copy_non_temporal(destination: &mut [u8], source: &[u8]) {
        // SAFETY: every bit pattern is a valid `Line`.
        let (head, lines, tail) = unsafe { destination.align_to_mut::<Line>() };
        let (source_head, rest) = source.split_at(head.len());
        let (source_lines, source_tail) = rest.split_at(size_of_val(lines));
        head.copy_from_slice(source_head);
        tail.copy_from_slice(source_tail);
        if is_x86_feature_detected!("avx512f") {
            // SAFETY: the CPU has AVX-512F.
            unsafe { stream_lines_avx512(lines, source_lines) }
        } else {
            stream_lines_sse2(lines, source_lines);
        }
    }

    #[target_feature(enable = "avx512f")]
    fn stream_lines_avx512(lines: &mut [Line], source: &[u8]) {
        for (line, bytes) in lines.iter_mut().zip(source.chunks_exact(64)) {
            // SAFETY: both references cover 64 bytes, `line` is aligned, and the fence below comes
            // before any other access to it.
            unsafe {
                _mm512_stream_si512(line.0.as_mut_ptr().cast(), _mm512_loadu_si512(bytes.as_ptr().cast()))
            };
        }
        fence_stores();
    }

    /// Orders earlier non-temporal stores before later stores.
    #[allow(unused_unsafe, reason = "the intrinsic is unsafe in the minimum Rust version")]
    fn fence_stores() {
        // SAFETY: every x86-64 processor has SSE.
        unsafe { _mm_sfence() }
    }

    fn stream_lines_sse2(lines: &mut [Line], source: &[u8]) {
        for (line, bytes) in lines.iter_mut().zip(source.chunks_exact(64)) {
            for (part, bytes) in line.0.chunks_exact_mut(16).zip(bytes.chunks_exact(16)) {
                // SAFETY: both references cover 16 bytes, `part` is aligned, and the fence below comes
                // before any other access to it.
                unsafe { _mm_stream_si128(part.as_mut_ptr().cast(), _mm_loadu_si128(bytes.as_ptr().cast())) };
            }
        }
        // SAFETY: every x86-64 CPU has SSE.
        unsafe { _mm_sfence() };
    }
}

#[cfg(test)]
mod tests {
    use kvfence_core::checksum::Checksum;
    use kvfence_core::keys::BlockKey;
    use proptest::collection::vec;
    use proptest::prelude::any;

    use super::*;

    proptest::proptest! {
        #[test]
        fn hashing_copy_matches_the_library_checksum_at_any_alignment_and_split(
            key: [u8; 32],
            source in vec(any::<u8>(), 0..20_000),
            offset in 0..300usize,
            piece_bytes in 1..12_000usize,
        ) {
            let (key, mut destination) = (BlockKey(key), vec![0; offset + source.len() + 300]);
            let mut hasher = BlockHasher::new(&key);
            let pieces = destination[offset..][..source.len()].chunks_mut(piece_bytes);
            for (piece, source_piece) in pieces.zip(source.chunks(piece_bytes)) {
                copy_and_hash(piece, source_piece, &mut hasher);
            }
            assert_eq!((hasher.finish(), hasher.byte_count()), (Checksum::compute(&key, &source), source.len()));
            assert_eq!(destination, [&vec![0; offset][..], &source, &[0; 300]].concat());
        }

        #[test]
        fn copies_exactly_the_range_at_any_alignment(offset in 0..130usize, skip in 0..70usize, length in 0..9000usize) {
            let source: Vec<u8> = (0..skip + length).map(|index| (index % 251) as u8 + 1).collect();
            let mut destination = vec![0; offset + length + 70];
            copy_streaming(&mut destination[offset..offset + length], &source[skip..]);
            assert_eq!(destination, [&vec![0; offset], &source[skip..], &[0; 70]].concat());
        }
    }
}
