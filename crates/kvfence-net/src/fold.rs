//! The checksum's inner loop on x86-64, which can also copy its bytes.
//!
//! The checksum library cannot copy, and uses vectors of 128 bits on processors without AVX-512.
#![allow(unsafe_code, reason = "vector instructions")]

use std::arch::x86_64::*;

use kvfence_core::checksum::{BlockHasher, compute_fold_factors};

use crate::revocable::CopyPermit;
use crate::revocable::rseq::{GROUP_BYTES, copy_group};

/// The alignment of a non-temporal store.
const LINE_BYTES: usize = 64;
/// The stores of a read keep its loads from running ahead, so it prefetches this far. A prefetch never faults.
const PREFETCH_BYTES: usize = 8192;

/// Which side of a copy its permit guards. The other side is hashed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Direction {
    /// The destination, which gets non-temporal stores.
    Write,
    /// The source. The destination stays in the CPU's cache.
    Read,
}

#[derive(Clone, Copy)]
pub(crate) struct Transfer<'a> {
    pub(crate) permit: &'a CopyPermit<'a>,
    pub(crate) direction: Direction,
    pub(crate) destination: *mut u8,
    pub(crate) source: *const u8,
}

impl Transfer<'_> {
    #[inline(always)]
    fn advance(self, byte_count: usize) -> Self {
        let (destination, source) =
            (self.destination.wrapping_add(byte_count), self.source.wrapping_add(byte_count));
        Self { destination, source, ..self }
    }

    fn get_hashed_address(self) -> *const u8 {
        if self.direction == Direction::Write { self.source } else { self.destination }
    }
}

/// An iteration takes one group. Its vectors are folded independently of each other, which hides the multiplier's latency.
type Fold = unsafe fn(Option<Transfer>, *const u8, usize, u64) -> [u8; GROUP_BYTES];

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
        let (groups, tail) = source.split_at(source.len() - source.len() % GROUP_BYTES);
        // SAFETY: `groups` is readable.
        unsafe { self.fold_groups(None, groups.as_ptr(), groups.len(), hasher) };
        hasher.update(tail);
    }

    /// Copies `byte_count` bytes, and adds them to `hasher`.
    ///
    /// # Safety
    /// See [`CopyPermit::copy`]. The hashed side must be initialized.
    pub(crate) unsafe fn copy_and_hash(
        self,
        transfer: Transfer,
        byte_count: usize,
        hasher: &mut BlockHasher,
    ) {
        let head_bytes = byte_count.min(transfer.destination.addr().wrapping_neg() % LINE_BYTES);
        let (groups, tail_bytes) = (transfer.advance(head_bytes), (byte_count - head_bytes) % GROUP_BYTES);
        // SAFETY: the three parts cover the caller's range, and the groups start at an aligned destination.
        unsafe {
            let copy_part = |part: Transfer, byte_count, hasher: &mut BlockHasher| {
                part.permit.copy(part.destination, part.source, byte_count);
                hasher.update(std::slice::from_raw_parts(part.get_hashed_address(), byte_count));
            };
            copy_part(transfer, head_bytes, hasher);
            self.fold_groups(
                Some(groups),
                groups.get_hashed_address(),
                byte_count - head_bytes - tail_bytes,
                hasher,
            );
            copy_part(transfer.advance(byte_count - tail_bytes), tail_bytes, hasher);
        }
    }

    /// # Safety
    /// `byte_count` must be whole groups. That much must be readable at `address`, and valid for the aligned `transfer`.
    unsafe fn fold_groups(
        self,
        transfer: Option<Transfer>,
        address: *const u8,
        byte_count: usize,
        hasher: &mut BlockHasher,
    ) {
        if byte_count > 0 {
            // SAFETY: `list_supported` has checked the processor's features, and the caller the memory.
            hasher.update_folded(byte_count, |register| unsafe {
                (self.fold)(transfer, address, byte_count, register)
            });
        }
    }
}

/// Defines a function that returns one group with the checksum of the bytes at `address`, whose start is XORed with `register`.
macro_rules! define_fold {
    ($name:ident, $features:literal, $vector:ty, $load:ident, $xor:ident, $multiply:ident, $class:ident, $move:literal, $stream:literal) => {
        #[target_feature(enable = $features)]
        unsafe fn $name(
            transfer: Option<Transfer>,
            address: *const u8,
            byte_count: usize,
            register: u64,
        ) -> [u8; GROUP_BYTES] {
            const VECTOR_COUNT: usize = GROUP_BYTES / size_of::<$vector>();
            const FACTORS: [[u64; 2]; 4] = [compute_fold_factors(GROUP_BYTES); 4];
            let mut start = [0; GROUP_BYTES / 8];
            start[0] = register;
            // SAFETY: all types are plain bytes, and the contract of `fold_groups` covers each load and store.
            // The fence comes before any other access to the destination.
            unsafe {
                let factors = $load(FACTORS.as_ptr().cast());
                // What the earlier groups add to the next one.
                let mut carries =
                    std::mem::transmute::<[u64; GROUP_BYTES / 8], [$vector; VECTOR_COUNT]>(start);
                let mut sums = carries;
                for offset in (0..byte_count / GROUP_BYTES).map(|index| index * GROUP_BYTES) {
                    if let Some(Transfer { permit, direction, destination, source }) =
                        transfer.map(|transfer| transfer.advance(offset))
                    {
                        if direction == Direction::Read && offset + PREFETCH_BYTES < byte_count {
                            for line in (0..GROUP_BYTES / LINE_BYTES).map(|index| index * LINE_BYTES) {
                                _mm_prefetch::<_MM_HINT_T1>(
                                    source.wrapping_add(PREFETCH_BYTES + line).cast(),
                                );
                            }
                        }
                        match direction {
                            Direction::Write => {
                                copy_group!(permit, destination, source, $vector, $class, $move, $stream)
                            }
                            Direction::Read => {
                                copy_group!(permit, destination, source, $vector, $class, $move, $move)
                            }
                        }
                    }
                    for index in 0..VECTOR_COUNT {
                        let value = $load(address.add(offset).cast::<$vector>().add(index).cast());
                        sums[index] = $xor(carries[index], value);
                        carries[index] = $xor(
                            $multiply::<0x00>(sums[index], factors),
                            $multiply::<0x11>(sums[index], factors),
                        );
                    }
                }
                if transfer.is_some_and(|transfer| transfer.direction == Direction::Write) {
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
    _mm512_xor_si512,
    _mm512_clmulepi64_epi128,
    zmm_reg,
    "vmovdqu64",
    "vmovntdq"
);
define_fold!(
    fold_256,
    "avx2,vpclmulqdq",
    __m256i,
    _mm256_loadu_si256,
    _mm256_xor_si256,
    _mm256_clmulepi64_epi128,
    ymm_reg,
    "vmovdqu",
    "vmovntdq"
);
define_fold!(
    fold_128,
    "pclmulqdq",
    __m128i,
    _mm_loadu_si128,
    _mm_xor_si128,
    _mm_clmulepi64_si128,
    xmm_reg,
    "movdqu",
    "movntdq"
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
                for direction in [Direction::Write, Direction::Read] {
                    let mut destination = vec![0; offset + source.len() + 300];
                    let mut hashers = [BlockHasher::new(&key), BlockHasher::new(&key)];
                    let pieces = destination[offset..][..source.len()].chunks_mut(piece_bytes);
                    for (piece, source_piece) in pieces.zip(source.chunks(piece_bytes)) {
                        let (permit, source) = (&CopyPermit::create_permanent(), source_piece.as_ptr());
                        let transfer = Transfer { permit, direction, destination: piece.as_mut_ptr(), source };
                        // SAFETY: `piece` has the length of `source_piece`.
                        unsafe { kernel.copy_and_hash(transfer, source_piece.len(), &mut hashers[0]) };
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
}
