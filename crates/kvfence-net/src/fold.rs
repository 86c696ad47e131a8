//! The checksum's inner loop on x86-64, which can also stream its bytes to a destination.
//!
//! The checksum library cannot copy, and uses vectors of 128 bits on processors without AVX-512.
#![allow(unsafe_code, reason = "vector instructions")]

use std::arch::x86_64::*;

use kvfence_core::checksum::{BlockHasher, compute_fold_factors};

/// The bytes of one iteration. Its vectors are folded independently of each other, which hides the multiplier's latency.
const GROUP_BYTES: usize = 256;

/// The aligned destination of one iteration.
#[repr(C, align(64))]
struct Group([u8; GROUP_BYTES]);

type Fold = unsafe fn(Option<&mut [Group]>, &[[u8; GROUP_BYTES]], u64) -> [u8; GROUP_BYTES];

/// A loop that the processor supports.
#[derive(Clone, Copy)]
pub(crate) struct Kernel {
    pub(crate) vector_bits: usize,
    fold: Fold,
}

impl Kernel {
    /// Returns the fastest first.
    pub(crate) fn list_supported() -> impl Iterator<Item = Self> {
        let has_wide_multiplier = is_x86_feature_detected!("vpclmulqdq");
        let kernels = [
            (
                has_wide_multiplier && is_x86_feature_detected!("avx512f"),
                Self { vector_bits: 512, fold: fold_512 },
            ),
            (
                has_wide_multiplier && is_x86_feature_detected!("avx2"),
                Self { vector_bits: 256, fold: fold_256 },
            ),
            (is_x86_feature_detected!("pclmulqdq"), Self { vector_bits: 128, fold: fold_128 }),
        ];
        kernels.into_iter().filter_map(|(is_supported, kernel)| is_supported.then_some(kernel))
    }

    /// Adds `source` to `hasher`.
    pub(crate) fn hash(self, source: &[u8], hasher: &mut BlockHasher) {
        let (groups, tail) = source.as_chunks();
        self.fold_groups(None, groups, hasher);
        hasher.update(tail);
    }

    /// Adds `source` to `hasher`, and copies it to `destination` of the same length with non-temporal stores.
    pub(crate) fn copy_and_hash(self, destination: &mut [u8], source: &[u8], hasher: &mut BlockHasher) {
        // SAFETY: every bit pattern is a valid `Group`.
        let (head, groups, tail) = unsafe { destination.align_to_mut::<Group>() };
        let (source_head, rest) = source.split_at(head.len());
        let (source_groups, source_tail) = rest.split_at(size_of_val(groups));
        head.copy_from_slice(source_head);
        hasher.update(source_head);
        self.fold_groups(Some(groups), source_groups.as_chunks().0, hasher);
        tail.copy_from_slice(source_tail);
        hasher.update(source_tail);
    }

    fn fold_groups(
        self,
        destination: Option<&mut [Group]>,
        source: &[[u8; GROUP_BYTES]],
        hasher: &mut BlockHasher,
    ) {
        if !source.is_empty() {
            // SAFETY: `list_supported` has checked the processor's features.
            hasher.update_folded(size_of_val(source), |register| unsafe {
                (self.fold)(destination, source, register)
            });
        }
    }
}

/// Defines a function that returns one group with the checksum of `source`, whose start is XORed with `register`.
macro_rules! define_fold {
    ($name:ident, $features:literal, $vector:ty, $load:ident, $stream:ident, $xor:ident, $multiply:ident) => {
        #[target_feature(enable = $features)]
        fn $name(
            mut destination: Option<&mut [Group]>,
            source: &[[u8; GROUP_BYTES]],
            register: u64,
        ) -> [u8; GROUP_BYTES] {
            const VECTOR_COUNT: usize = GROUP_BYTES / size_of::<$vector>();
            const FACTORS: [[u64; 2]; 4] = [compute_fold_factors(GROUP_BYTES); 4];
            let mut start = [0; GROUP_BYTES / 8];
            start[0] = register;
            // SAFETY: all types are plain bytes, each load and store lies within its array, and a `Group` is aligned.
            // The fence comes before any other access to the destination.
            unsafe {
                let factors = $load(FACTORS.as_ptr().cast());
                // What the earlier groups add to the next one.
                let mut carries =
                    std::mem::transmute::<[u64; GROUP_BYTES / 8], [$vector; VECTOR_COUNT]>(start);
                let mut sums = carries;
                for (group_index, group) in source.iter().enumerate() {
                    let target = destination
                        .as_mut()
                        .map(|groups| groups[group_index].0.as_mut_ptr().cast::<$vector>());
                    for index in 0..VECTOR_COUNT {
                        let value = $load(group.as_ptr().cast::<$vector>().add(index).cast());
                        if let Some(target) = target {
                            $stream(target.add(index).cast(), value);
                        }
                        sums[index] = $xor(carries[index], value);
                        carries[index] = $xor(
                            $multiply::<0x00>(sums[index], factors),
                            $multiply::<0x11>(sums[index], factors),
                        );
                    }
                }
                if destination.is_some() {
                    _mm_sfence();
                }
                std::mem::transmute::<[$vector; VECTOR_COUNT], [u8; GROUP_BYTES]>(sums)
            }
        }
    };
}

define_fold!(
    fold_512,
    "avx512f,vpclmulqdq",
    __m512i,
    _mm512_loadu_si512,
    _mm512_stream_si512,
    _mm512_xor_si512,
    _mm512_clmulepi64_epi128
);
define_fold!(
    fold_256,
    "avx2,vpclmulqdq",
    __m256i,
    _mm256_loadu_si256,
    _mm256_stream_si256,
    _mm256_xor_si256,
    _mm256_clmulepi64_epi128
);
define_fold!(
    fold_128,
    "pclmulqdq",
    __m128i,
    _mm_loadu_si128,
    _mm_stream_si128,
    _mm_xor_si128,
    _mm_clmulepi64_si128
);

#[cfg(test)]
mod tests {
    use kvfence_core::checksum::Checksum;
    use kvfence_core::keys::BlockKey;
    use proptest::collection::vec;
    use proptest::prelude::any;

    use super::*;

    proptest::proptest! {
        #[test]
        fn every_kernel_matches_the_library_at_any_alignment_and_split(
            key: [u8; 32],
            source in vec(any::<u8>(), 0..20_000),
            offset in 0..300usize,
            piece_bytes in 1..12_000usize,
        ) {
            let key = BlockKey(key);
            for kernel in Kernel::list_supported() {
                let mut destination = vec![0; offset + source.len() + 300];
                let mut hashers = [BlockHasher::new(&key), BlockHasher::new(&key)];
                let pieces = destination[offset..][..source.len()].chunks_mut(piece_bytes);
                for (piece, source_piece) in pieces.zip(source.chunks(piece_bytes)) {
                    kernel.copy_and_hash(piece, source_piece, &mut hashers[0]);
                    kernel.hash(source_piece, &mut hashers[1]);
                }
                for hasher in hashers {
                    assert_eq!((hasher.finish(), hasher.byte_count()), (Checksum::compute(&key, &source), source.len()));
                }
                assert_eq!(destination, [&vec![0; offset][..], &source, &[0; 300]].concat());
            }
        }
    }
}
