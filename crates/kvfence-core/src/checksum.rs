//! The end-to-end block checksum.

use crc_fast::{CrcAlgorithm, Digest};
use serde::{Deserialize, Serialize};

use crate::keys::BlockKey;

/// CRC-64/NVME of a block's key followed by its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Checksum(#[serde(with = "postcard::fixint::le")] pub u64);

impl Checksum {
    /// Computes the checksum of a contiguous block.
    pub fn compute(key: &BlockKey, bytes: &[u8]) -> Self {
        let mut hasher = BlockHasher::new(key);
        hasher.update(bytes);
        hasher.finish()
    }
}

/// Returns the factors whose carry-less products with the low and the high half of 16 message bytes,
/// XORed, move those bytes `distance_bytes` towards the message's end without changing its checksum.
pub const fn compute_fold_factors(distance_bytes: usize) -> [u64; 2] {
    // A carry-less product of two bit-reflected values includes one further factor of x.
    [compute_power_of_x(8 * distance_bytes + 63), compute_power_of_x(8 * distance_bytes - 1)]
}

/// Returns x to the power of `exponent` modulo the CRC's polynomial, bit-reflected.
const fn compute_power_of_x(mut exponent: usize) -> u64 {
    const REFLECTED_POLYNOMIAL: u64 = 0x9a6c_9329_ac4b_c9b5;
    let mut power = 1 << 63;
    while exponent > 0 {
        power = (power >> 1) ^ ((power & 1) * REFLECTED_POLYNOMIAL);
        exponent -= 1;
    }
    power
}

/// The register's initial value, which is also XORed into the result.
const REGISTER_MASK: u64 = u64::MAX;

fn update_register(register: u64, bytes: &[u8]) -> u64 {
    let mut digest = Digest::new_with_init_state(CrcAlgorithm::Crc64Nvme, register);
    digest.update(bytes);
    digest.get_state()
}

/// Computes a [`Checksum`] over pieces. The result does not depend on where the pieces split.
pub struct BlockHasher {
    key: BlockKey,
    /// The CRC register. The library's own state has over 300 bytes of constants, and each block's hasher is moved
    /// several times.
    register: u64,
    byte_count: usize,
}

impl BlockHasher {
    /// Starts the checksum of the block that `key` names.
    pub fn new(key: &BlockKey) -> Self {
        Self { key: *key, register: update_register(REGISTER_MASK, &key.0), byte_count: 0 }
    }

    /// Adds the next piece.
    pub fn update(&mut self, bytes: &[u8]) {
        if !bytes.is_empty() {
            self.register = update_register(self.register, bytes);
            self.byte_count += bytes.len();
        }
    }

    /// Adds `byte_count` bytes that the caller folds itself. `fold` XORs its argument, the CRC register,
    /// into their first 8 bytes and returns a message with the same remainder modulo the polynomial.
    pub fn update_folded<const N: usize>(&mut self, byte_count: usize, fold: impl FnOnce(u64) -> [u8; N]) {
        self.register = update_register(0, &fold(self.register));
        self.byte_count += byte_count;
    }

    /// The key that the checksum is bound to.
    pub fn key(&self) -> &BlockKey {
        &self.key
    }

    /// The number of block bytes added so far.
    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns the checksum of the pieces added so far.
    pub fn finish(&self) -> Checksum {
        Checksum(self.register ^ REGISTER_MASK)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Wheels are built for a generic processor, so this must not depend on compiler flags.
    #[test]
    #[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
    fn carry_less_multiplication_is_selected_at_run_time() {
        #[cfg(target_arch = "x86_64")]
        let is_available = is_x86_feature_detected!("pclmulqdq");
        #[cfg(target_arch = "aarch64")]
        let is_available = std::arch::is_aarch64_feature_detected!("aes");
        let target = crc_fast::get_calculator_target(CrcAlgorithm::Crc64Nvme);
        assert_eq!(target.contains("pclmulqdq") || target.contains("pmull"), is_available, "{target}");
    }
}
