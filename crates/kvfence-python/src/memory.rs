//! The caller's memory: exported Python buffers and byte ranges inside them.
#![allow(unsafe_code)]

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kvfence_client::bindings::{SegmentTable, find_overlap};
use kvfence_client::stream::Slot;
use kvfence_client::{Destination, Segment, Source};
use pyo3::prelude::*;
use pyo3::types::{PyList, PyMemoryView, PyTuple};
use rustix::mm::{Advice, madvise};

use crate::arguments::create_value_error;
use crate::export::Export;
use crate::finalization::guard_thread;

/// A call checks its deadline after each this many exports. A shorter list is always validated in full.
const EXPORT_BATCH_COUNT: usize = 4096;
/// An export of this duration and its release fit into the 50 ms after a deadline.
const EXPORT_ALLOWANCE: Duration = Duration::from_millis(10);

/// Returns how much of its timeout a call reserves to release buffers whose export has taken `export_time`.
fn compute_release_time(export_time: Duration) -> Duration {
    export_time.saturating_sub(EXPORT_ALLOWANCE) / 2
}

/// Exported buffers. While one is exported, its object can neither free nor move its memory.
pub(crate) struct Exports(Vec<Export>);

impl Exports {
    pub(crate) fn new(objects: &[Bound<'_, PyAny>]) -> PyResult<Self> {
        objects.iter().map(export_buffer).collect::<PyResult<_>>().map(Self)
    }

    /// Returns the address range of each buffer.
    pub(crate) fn list_ranges(&self) -> Vec<Range<usize>> {
        self.0.iter().map(Export::get_range).collect()
    }
}

fn is_buffer_list(argument: &Bound<'_, PyAny>) -> bool {
    argument.is_instance_of::<PyList>() || argument.is_instance_of::<PyTuple>()
}

/// Exports a memoryview of `object`, so that a caller can release its own memoryview during the call.
fn export_buffer(object: &Bound<'_, PyAny>) -> PyResult<Export> {
    guard_thread();
    Export::new(PyMemoryView::from(object)?.as_any())
}

/// An immutable list of byte ranges, accepted wherever a buffer is.
#[pyclass(module = "kvfence", frozen)]
#[derive(Clone)]
pub(crate) struct Segments {
    exports: Arc<Exports>,
    /// Each segment lies inside one of `exports`. Built in advance, because millions of them would outlast a deadline.
    table: SegmentTable,
    /// Includes the empty ranges.
    range_count: usize,
    /// Also found in advance.
    overlap_address: Option<usize>,
    #[pyo3(get)]
    pub(crate) byte_count: usize,
}

#[pymethods]
impl Segments {
    fn __len__(&self) -> usize {
        self.range_count
    }

    fn __repr__(&self) -> String {
        format!("<Segments: {} bytes in {} ranges>", self.byte_count, self.range_count)
    }
}

impl Segments {
    /// Selects `(buffer index, offset, length)` ranges of `exports`, and checks their bounds.
    pub(crate) fn select(
        exports: &Arc<Exports>,
        selections: impl Iterator<Item = (usize, usize, usize)>,
    ) -> PyResult<Self> {
        let regions = exports.list_ranges();
        let ranges = selections.map(|(index, offset, length)| {
            let region = regions.get(index).ok_or_else(|| {
                create_value_error(format!("region index is {index}; there are {} regions", regions.len()))
            })?;
            if offset.checked_add(length).is_none_or(|end| end > region.len()) {
                let size = region.len();
                return Err(create_value_error(format!(
                    "the range at offset {offset} with length {length} exceeds region {index} of {size} bytes"
                )));
            }
            Ok(region.start + offset..region.start + offset + length)
        });
        Ok(Self::from_ranges(exports.clone(), ranges.collect::<PyResult<Vec<_>>>()?))
    }

    fn from_ranges(exports: Arc<Exports>, ranges: Vec<Range<usize>>) -> Self {
        let overlap_address = find_overlap(ranges.iter().cloned(), None).expect("the search has no deadline");
        let table = SegmentTable::from_iter(ranges.iter().map(|range| Segment {
            address: std::ptr::with_exposed_provenance_mut(range.start),
            length: range.len(),
        }));
        Self { exports, byte_count: table.byte_count(), table, range_count: ranges.len(), overlap_address }
    }

    /// Reads a `buffer` argument: one buffer, a list or tuple of buffers, or `Segments`.
    pub(crate) fn from_argument(argument: &Bound<'_, PyAny>) -> PyResult<Self> {
        if let Ok(segments) = argument.cast::<Self>() {
            return Ok(segments.get().clone());
        }
        let exports = if is_buffer_list(argument) {
            Exports::new(&argument.extract::<Vec<_>>()?)?
        } else {
            Exports::new(std::slice::from_ref(argument))?
        };
        let ranges = exports.list_ranges();
        Ok(Self::from_ranges(Arc::new(exports), ranges))
    }

    /// Like [`Self::from_argument`], but reduces `timeout` by the time to release a long list. Returns `None` if
    /// `timeout` is too short to export and release it.
    pub(crate) fn from_call_argument(
        argument: &Bound<'_, PyAny>,
        timeout: &mut Duration,
    ) -> PyResult<Option<Self>> {
        guard_thread();
        if !is_buffer_list(argument) || argument.len()? <= EXPORT_BATCH_COUNT {
            return Self::from_argument(argument).map(Some);
        }
        let (started_at, mut exports) = (Instant::now(), Exports(Vec::new()));
        for object in argument.try_iter()? {
            // A memoryview for each item would start garbage collections.
            exports.0.push(Export::new(&object?)?);
            if exports.0.len().is_multiple_of(EXPORT_BATCH_COUNT) {
                let elapsed = started_at.elapsed();
                if elapsed + compute_release_time(elapsed) > EXPORT_ALLOWANCE.max(*timeout) {
                    return Ok(None);
                }
            }
        }
        let ranges = exports.list_ranges();
        let segments = Self::from_ranges(Arc::new(exports), ranges);
        *timeout = timeout.saturating_sub(compute_release_time(started_at.elapsed()));
        Ok(Some(segments))
    }

    /// Returns the addresses for a store. See [`Addresses`] for the caller's obligation.
    pub(crate) fn to_source(&self) -> Addresses {
        Addresses(self.table.clone())
    }

    /// Returns the addresses for a restore. See [`Addresses`] for the caller's obligation.
    pub(crate) fn to_destination(&self) -> PyResult<WritableAddresses> {
        if self.exports.0.iter().any(Export::is_read_only) {
            return Err(create_value_error("buffer is read-only"));
        }
        // With an overlap, one block could overwrite another that has already been verified.
        if let Some(address) = self.overlap_address {
            return Err(create_value_error(format!("parts of buffer overlap at address {address:#x}")));
        }
        Ok(WritableAddresses(self.to_source()))
    }

    /// Appends the bytes that `copy` still lacks, until `stops_at`. Returns whether `copy` is complete.
    pub(crate) fn continue_copy(&self, copy: &mut Vec<u8>, stops_at: Instant) -> bool {
        const CHUNK_BYTES: usize = 256 << 10;
        for chunk in self.iterate_slices(copy.len()).flat_map(|bytes| bytes.chunks(CHUNK_BYTES)) {
            if Instant::now() >= stops_at {
                return false;
            }
            copy.extend_from_slice(chunk);
        }
        true
    }

    /// Returns the bytes from `offset` on.
    pub(crate) fn iterate_slices(&self, offset: usize) -> impl Iterator<Item = &[u8]> {
        self.table.find_pieces(offset..usize::MAX).map(|Segment { address, length }| {
            // SAFETY: `exports` keeps the range readable. As during a store, the caller must not write to it.
            unsafe { std::slice::from_raw_parts(address.cast_const(), length) }
        })
    }
}

/// The copy that a background store owns.
pub(crate) struct StoreCopy(pub(crate) Vec<u8>);

// SAFETY: as for the vector, which only `drop` changes after the submission.
unsafe impl Source for StoreCopy {
    fn get_segments(&self) -> Vec<Segment> {
        Source::get_segments(&self.0)
    }
}

impl Drop for StoreCopy {
    /// Returns the pages of a large copy to the kernel. glibc would keep up to 64 MiB of them resident.
    fn drop(&mut self) {
        const MIN_RETURNED_BYTES: usize = 1 << 20;
        if self.0.len() < MIN_RETURNED_BYTES {
            return;
        }
        let page_bytes = rustix::param::page_size();
        let address = self.0.as_ptr().addr();
        let bytes = &mut self.0[address.next_multiple_of(page_bytes) - address..];
        let byte_count = bytes.len() - bytes.len() % page_bytes;
        // SAFETY: these whole pages lie inside the vector, whose bytes are not read again.
        _ = unsafe { madvise(bytes.as_mut_ptr().cast(), byte_count, Advice::LinuxDontNeed) };
    }
}

/// The ranges of a [`Segments`] without its Python objects, so that an I/O thread may drop them.
///
/// Whoever submits them must keep the `Segments` until the call has ended. `Handle` does so.
pub(crate) struct Addresses(SegmentTable);

/// [`Addresses`] that are writable and disjoint.
pub(crate) struct WritableAddresses(Addresses);

// SAFETY: the ranges lie inside exported buffers, and the call's `Handle` releases the exports only
// after the call has ended. The Python interface forbids changing the buffer until then.
unsafe impl Source for Addresses {
    fn get_segments(&self) -> Vec<Segment> {
        self.0.find_pieces(0..usize::MAX).collect()
    }

    fn get_table(&self) -> SegmentTable {
        self.0.clone()
    }
}

// SAFETY: as for `Addresses`; `to_destination` has checked that the ranges are writable and disjoint.
unsafe impl Destination for WritableAddresses {
    fn get_segments_mut(&mut self) -> Vec<Segment> {
        self.0.get_segments()
    }

    fn get_table_mut(&mut self) -> SegmentTable {
        self.0.get_table()
    }
}

/// The used part of one slot of a ring, whose `SlotRing` keeps the buffer exported.
pub(crate) struct SlotAddresses {
    slot: Range<usize>,
    length: usize,
}

impl SlotAddresses {
    /// Returns the whole slot.
    pub(crate) fn as_slice(&self) -> &[u8] {
        // SAFETY: as for `Source`.
        unsafe {
            std::slice::from_raw_parts(std::ptr::with_exposed_provenance(self.slot.start), self.slot.len())
        }
    }
}

impl Segments {
    /// Splits one writable buffer into slots of `slot_bytes`.
    pub(crate) fn split_slots(&self, slot_bytes: usize) -> PyResult<Vec<SlotAddresses>> {
        self.to_destination()?;
        match self.table.find_pieces(0..usize::MAX).next() {
            Some(Segment { address, length })
                if self.range_count == 1 && length.checked_rem(slot_bytes) == Some(0) =>
            {
                let range = address.addr()..address.addr() + length;
                let create_slot = |start| SlotAddresses { slot: start..start + slot_bytes, length: 0 };
                Ok(range.step_by(slot_bytes).map(create_slot).collect())
            }
            _ => Err(create_value_error(format!(
                "buffer has {} bytes in {} parts; expected one part with a multiple of slot_bytes {slot_bytes}",
                self.byte_count, self.range_count
            ))),
        }
    }
}

// SAFETY: the range lies inside a buffer that stays exported until the ring has ended its calls, or the
// client is closed and so accesses no memory. The Python interface forbids using a slot that the caller has not
// received.
unsafe impl Source for SlotAddresses {
    fn get_segments(&self) -> Vec<Segment> {
        let address = std::ptr::with_exposed_provenance_mut(self.slot.start);
        vec![Segment { address, length: self.length }]
    }
}

// SAFETY: as for `Source`; `split_slots` has checked that the buffer is writable, and slots are disjoint.
unsafe impl Destination for SlotAddresses {
    fn get_segments_mut(&mut self) -> Vec<Segment> {
        self.get_segments()
    }
}

impl Slot for SlotAddresses {
    fn set_length(&mut self, byte_count: usize) {
        self.length = byte_count.min(self.slot.len());
    }
}
