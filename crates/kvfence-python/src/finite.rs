//! Detects NaN and infinity in engine state, which no adapter may store.
//!
//! Attention kernels multiply masked values by 0. A NaN or an infinity in a later token, or in a reused page,
//! therefore spreads to tokens whose keys do not cover its source.

use std::ops::BitAnd;

use pyo3::prelude::*;

use crate::arguments::create_value_error;
use crate::memory::Segments;
use crate::scan::run_scan;

/// A floating-point format in the host's byte order.
#[derive(Clone, Copy)]
pub(crate) struct FloatFormat {
    element_bytes: usize,
    /// An element is NaN or infinite if `element & mask == pattern`.
    mask: u64,
    pattern: u64,
}

impl FloatFormat {
    /// `dtype` is the name of a PyTorch dtype, with or without the prefix `torch.`.
    pub(crate) fn parse(dtype: &str) -> PyResult<Self> {
        let (element_bytes, mask, pattern) = match dtype.strip_prefix("torch.").unwrap_or(dtype) {
            "float64" => (8, 0x7ff << 52, 0x7ff << 52),
            "float32" => (4, 0x7f80_0000, 0x7f80_0000),
            "bfloat16" => (2, 0x7f80, 0x7f80),
            "float16" => (2, 0x7c00, 0x7c00),
            "float8_e5m2" => (1, 0x7c, 0x7c),
            "float8_e4m3fn" => (1, 0x7f, 0x7f),
            "float8_e4m3fnuz" | "float8_e5m2fnuz" => (1, 0xff, 0x80),
            _ => {
                return Err(create_value_error(format!(
                    "dtype is {dtype:?}, expected a floating-point dtype"
                )));
            }
        };
        Ok(Self { element_bytes, mask, pattern })
    }

    /// Returns whether all elements in `bytes` are finite.
    pub(crate) fn is_finite(self, bytes: &[u8]) -> bool {
        let Self { mask, pattern, .. } = self;
        !match self.element_bytes {
            1 => contains_pattern(bytes, u8::from_ne_bytes, mask as u8, pattern as u8),
            2 => contains_pattern(bytes, u16::from_ne_bytes, mask as u16, pattern as u16),
            4 => contains_pattern(bytes, u32::from_ne_bytes, mask as u32, pattern as u32),
            _ => contains_pattern(bytes, u64::from_ne_bytes, mask, pattern),
        }
    }
}

fn contains_pattern<const N: usize, T: Copy + Eq + BitAnd<Output = T>>(
    bytes: &[u8],
    decode: impl Fn([u8; N]) -> T,
    mask: T,
    pattern: T,
) -> bool {
    // A loop with an early exit is not vectorized.
    bytes.as_chunks().0.iter().fold(false, |is_found, each| is_found | (decode(*each) & mask == pattern))
}

/// Return whether `source` holds neither NaN nor infinity.
#[pyfunction]
pub(crate) fn is_finite(source: &Bound<'_, PyAny>, dtype: &str) -> PyResult<bool> {
    let (format, segments) = (FloatFormat::parse(dtype)?, Segments::from_argument(source)?);
    let slices = Vec::from_iter(segments.iterate_slices(0));
    if let Some(slice) = slices.iter().find(|each| each.len() % format.element_bytes != 0) {
        return Err(create_value_error(format!(
            "a segment of source has {} bytes, expected a multiple of {} for dtype {dtype}",
            slice.len(),
            format.element_bytes
        )));
    }
    Ok(run_scan(source.py(), segments.byte_count, || slices.iter().all(|each| format.is_finite(each))))
}
