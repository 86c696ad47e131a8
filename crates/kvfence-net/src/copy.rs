//! The copy from the receive buffer to a block's final memory.
//!
//! An ordinary store first reads its cache line from memory. A non-temporal store does not, and it
//! leaves the socket buffers in the cache. `journal/data-path.md` has the measurements.
#![allow(unsafe_code, reason = "non-temporal stores into the arena and the caller's buffers")]

use std::marker::PhantomData;
use std::ops::Range;

use kvfence_core::checksum::BlockHasher;

/// Bytes to copy, which may lie in memory that other processes change at any time.
#[derive(Clone, Copy)]
pub struct Piece<'a> {
    address: *const u8,
    byte_count: usize,
    is_shared: bool,
    lifetime: PhantomData<&'a [u8]>,
}

impl<'a> From<&'a [u8]> for Piece<'a> {
    fn from(bytes: &'a [u8]) -> Self {
        Self { address: bytes.as_ptr(), byte_count: bytes.len(), is_shared: false, lifetime: PhantomData }
    }
}

impl Piece<'_> {
    /// Describes memory whose content may change.
    ///
    /// # Safety
    /// The `byte_count` bytes at `address` must stay readable for the piece's lifetime.
    pub unsafe fn from_shared(address: *const u8, byte_count: usize) -> Self {
        Self { address, byte_count, is_shared: true, lifetime: PhantomData }
    }

    /// The number of bytes.
    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns the bytes in `range`.
    ///
    /// # Panics
    /// If `range` is out of bounds.
    pub fn slice(self, range: Range<usize>) -> Self {
        assert!(range.start <= range.end && range.end <= self.byte_count, "{range:?} exceeds the piece");
        Self { address: self.address.wrapping_add(range.start), byte_count: range.len(), ..self }
    }

    /// Returns a private copy.
    pub fn to_vec(self) -> Vec<u8> {
        let mut bytes = vec![0; self.byte_count];
        self.copy_to(&mut bytes);
        bytes
    }

    fn copy_to(self, destination: &mut [u8]) {
        assert_eq!(destination.len(), self.byte_count, "the lengths of destination and source differ");
        // SAFETY: the source is readable, and cannot overlap the exclusive `destination`.
        unsafe { std::ptr::copy_nonoverlapping(self.address, destination.as_mut_ptr(), self.byte_count) };
    }

    /// Hashes the copy, because a second read of shared memory could give other bytes.
    fn copy_then_hash(self, destination: &mut [u8], hasher: &mut BlockHasher) {
        self.copy_to(destination);
        hasher.update(destination);
    }
}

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

/// Like [`copy_streaming`], and adds the bytes to `hasher`. With AVX-512, one loop does both, and
/// the checksum is computed while the stores wait for memory.
///
/// The hashed bytes are those that `destination` gets, even if a shared `source` changes meanwhile.
pub fn copy_and_hash<'a>(destination: &mut [u8], source: impl Into<Piece<'a>>, hasher: &mut BlockHasher) {
    let source = source.into();
    assert_eq!(destination.len(), source.byte_count, "the lengths of destination and source differ");
    #[cfg(target_arch = "x86_64")]
    if source.byte_count >= x86::MIN_STREAMING_BYTES
        && is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("vpclmulqdq")
    {
        // SAFETY: the CPU has both features, and the lengths are equal.
        return unsafe { x86::copy_and_fold(destination, source, hasher) };
    }
    if source.is_shared {
        return source.copy_then_hash(destination, hasher);
    }
    // SAFETY: a piece that is not shared was made from a slice with its lifetime.
    let source = unsafe { std::slice::from_raw_parts(source.address, source.byte_count) };
    hasher.update(source);
    copy_streaming(destination, source);
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use kvfence_core::checksum::{BlockHasher, compute_fold_factors};

    use super::Piece;

    /// Below this, the fence after the stores costs more than they save.
    pub(super) const MIN_STREAMING_BYTES: usize = 2048;

    /// One aligned cache line.
    #[repr(C, align(64))]
    struct Line([u8; 64]);

    /// Lines that are folded independently of each other, which hides the multiplier's latency.
    const GROUP_LINE_COUNT: usize = 4;
    const GROUP_BYTES: usize = GROUP_LINE_COUNT * size_of::<Line>();

    /// Returns the bytes before the aligned groups of `N` lines in `destination`, those groups, and the rest.
    fn split_groups<const N: usize>(destination: &mut [u8]) -> (&mut [u8], &mut [[Line; N]], &mut [u8]) {
        // SAFETY: every bit pattern is a valid `Line`.
        unsafe { destination.align_to_mut::<[Line; N]>() }
    }

    /// Reads each byte of `source`, which must have the length of `destination`, once.
    #[target_feature(enable = "avx512f,vpclmulqdq")]
    pub(super) fn copy_and_fold(destination: &mut [u8], source: Piece<'_>, hasher: &mut BlockHasher) {
        /// A volatile read of this type is one unaligned load, which the compiler may not repeat.
        #[repr(C, packed)]
        #[derive(Clone, Copy)]
        struct UnalignedLine(__m512i);

        let (head, groups, tail) = split_groups::<GROUP_LINE_COUNT>(destination);
        if groups.is_empty() {
            return source.copy_then_hash(destination, hasher);
        }
        let middle_range = head.len()..head.len() + size_of_val(groups);
        let middle = source.slice(middle_range.clone());
        source.slice(0..middle_range.start).copy_then_hash(head, hasher);
        hasher.update_folded::<GROUP_BYTES>(middle.byte_count, |register| {
            let [low_factor, high_factor] = const { compute_fold_factors(GROUP_BYTES) };
            let factors = _mm512_broadcast_i32x4(_mm_set_epi64x(high_factor as i64, low_factor as i64));
            let mut sums = [_mm512_setzero_si512(); GROUP_LINE_COUNT];
            // What the earlier groups add to the next one.
            let mut carries = sums;
            carries[0] = _mm512_maskz_set1_epi64(1, register as i64);
            let source_lines = middle.address.cast::<UnalignedLine>();
            for (group_index, group) in groups.iter_mut().enumerate() {
                for (index, line) in group.iter_mut().enumerate() {
                    // SAFETY: `middle` has a line for each line of `groups`.
                    let value =
                        unsafe { source_lines.add(group_index * GROUP_LINE_COUNT + index).read_volatile().0 };
                    // SAFETY: `line` is aligned, and the fence below comes before any other access to it.
                    unsafe { _mm512_stream_si512(line.0.as_mut_ptr().cast(), value) };
                    sums[index] = _mm512_xor_si512(carries[index], value);
                    carries[index] = _mm512_xor_si512(
                        _mm512_clmulepi64_epi128::<0x00>(sums[index], factors),
                        _mm512_clmulepi64_epi128::<0x11>(sums[index], factors),
                    );
                }
            }
            fence_stores();
            // SAFETY: both types are plain bytes of the same size.
            unsafe { std::mem::transmute::<[__m512i; GROUP_LINE_COUNT], [u8; GROUP_BYTES]>(sums) }
        });
        source.slice(middle_range.end..source.byte_count).copy_then_hash(tail, hasher);
    }

    pub(super) fn copy_non_temporal(destination: &mut [u8], source: &[u8]) {
        let (head, groups, tail) = split_groups::<1>(destination);
        let (source_head, rest) = source.split_at(head.len());
        let (source_lines, source_tail) = rest.split_at(size_of_val(groups));
        head.copy_from_slice(source_head);
        tail.copy_from_slice(source_tail);
        let lines = groups.as_flattened_mut();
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

    #[test]
    fn checksum_covers_the_copy_of_a_source_that_changes() {
        use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::Relaxed};
        let (key, is_done) = (BlockKey([1; 32]), AtomicBool::new(false));
        let source: Vec<_> = (0..5000).map(|_| AtomicU8::new(0)).collect();
        let mismatch_count = std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_done.load(Relaxed) {
                    source.iter().step_by(7).for_each(|byte| _ = byte.fetch_add(1, Relaxed));
                }
            });
            let mut destination = vec![0; source.len() + 64];
            let is_mismatch = |&round: &usize| {
                let (byte_count, mut hasher) = (source.len() >> (round % 3), BlockHasher::new(&key));
                let destination = &mut destination[round % 64..][..byte_count];
                // SAFETY: `source` outlives the piece.
                copy_and_hash(
                    destination,
                    unsafe { Piece::from_shared(source.as_ptr().cast(), byte_count) },
                    &mut hasher,
                );
                hasher.finish() != Checksum::compute(&key, destination)
            };
            let mismatch_count = (0..50_000).filter(is_mismatch).count();
            is_done.store(true, Relaxed);
            mismatch_count
        });
        assert_eq!(mismatch_count, 0);
    }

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
