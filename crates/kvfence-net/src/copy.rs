//! The copy from the receive buffer to a block's final memory.

/// Copies `source` to `destination`, which the CPU will not read again soon.
///
/// # Panics
/// If the lengths differ.
pub fn copy_streaming(destination: &mut [u8], source: &[u8]) {
    destination.copy_from_slice(source);
}
