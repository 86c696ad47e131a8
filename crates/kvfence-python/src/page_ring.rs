//! `PageRing`: a slot ring whose batches are copied to or from the pages of a PyTorch tensor, without the GIL.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;

use kvfence_client::stream::{Batch, Direction, Event, SlotRing, StreamId};
use pyo3::prelude::*;

use crate::arguments::{convert_timeout, create_value_error};
use crate::client::Client;
use crate::finalization::{extract_guarded, guard_thread};
use crate::finite::FloatFormat;
use crate::interrupt::wait_interruptibly;
use crate::keys::KeyChain;
use crate::memory::{Segments, SlotAddresses};
use crate::outcome::Outcome;
use crate::process::{ProcessLocal, acquire_lock};
use crate::stream::parse_direction;
use crate::torch::{OperatorError, Tensor, Torch};

/// How soon an idle `run_copies` notices `close`.
const IDLE_TIMEOUT: Duration = Duration::from_millis(100);

/// The staging pipeline of the vLLM connector, for one direction.
#[pyclass(module = "kvfence._native", frozen)]
pub(crate) struct PageRing {
    // Fields drop in order: the calls let go of the memory before it is unexported.
    streams: ProcessLocal<Streams>,
    copier: PageCopier,
    page_bytes: usize,
    _buffer: Segments,
}

struct Streams {
    ring: SlotRing<SlotAddresses>,
    transfers: Mutex<HashMap<StreamId, Transfer>>,
    has_ended: Condvar,
    is_closed: AtomicBool,
}

struct Transfer {
    pages: Arc<PageList>,
    has_failed_copy: bool,
    has_non_finite_state: bool,
    outcome: Option<kvfence_client::Outcome>,
}

struct PageList {
    ids: Vec<i64>,
    /// Leading pages of the first block that are absent from `ids`.
    skipped_count: usize,
    pages_per_block: usize,
}

struct PageCopier {
    torch: Torch,
    direction: Direction,
    pages: Tensor,
    /// The slots. Each row holds one page.
    rows: Tensor,
    row_bytes: usize,
    format: FloatFormat,
    rows_per_slot: usize,
    /// The rows and the page ids of one slot, on the device of `pages`.
    device_slot: Option<(Tensor, Tensor)>,
}

#[pymethods]
impl PageRing {
    #[new]
    fn new(
        client: &Client,
        operation: &str,
        pages: &Bound<'_, PyAny>,
        rows: &Bound<'_, PyAny>,
        rows_per_slot: usize,
        device_slot: Option<(Bound<'_, PyAny>, Bound<'_, PyAny>)>,
        dtype: &str,
    ) -> PyResult<Self> {
        guard_thread();
        let (torch, direction) = (Torch::load(pages.py())?, parse_direction(operation)?);
        let buffer = Segments::from_argument(&rows.call_method0("numpy")?)?;
        let (pages, rows) = (torch.extract_tensor(pages)?, torch.extract_tensor(rows)?);
        let device_slot = match device_slot {
            Some((rows, ids)) => Some((torch.extract_tensor(&rows)?, torch.extract_tensor(&ids)?)),
            None => None,
        };
        let page_bytes = buffer.byte_count / rows.to_view().count_rows().max(1);
        let slot_bytes = page_bytes.saturating_mul(rows_per_slot);
        let slots = buffer.split_slots(slot_bytes)?;
        let streams = Streams {
            ring: SlotRing::new(client.get_session()?.client.clone(), direction, slots, slot_bytes),
            transfers: Mutex::default(),
            has_ended: Condvar::new(),
            is_closed: AtomicBool::new(false),
        };
        let copier = PageCopier {
            torch,
            direction,
            pages,
            rows,

            row_bytes: page_bytes,
            format: FloatFormat::parse(dtype)?,
            rows_per_slot,
            device_slot,
        };
        Ok(Self { streams: ProcessLocal::new(streams), copier, page_bytes, _buffer: buffer })
    }

    /// Start a stream and return its id.
    fn submit(
        &self,
        keys: &KeyChain,
        #[pyo3(from_py_with = extract_guarded)] page_ids: Vec<i64>,
        skipped_count: usize,
        timeout: f64,
    ) -> PyResult<StreamId> {
        let (streams, timeout) = (self.get_streams()?, convert_timeout("timeout", timeout)?);
        let (block_count, block_bytes) = (keys.0.len(), keys.0.identity().block_bytes());
        let pages_per_block = block_bytes / self.page_bytes;
        if block_bytes % self.page_bytes != 0
            || page_ids.len().checked_add(skipped_count) != Some(block_count * pages_per_block)
            || (skipped_count > 0 && self.copier.direction == Direction::Store)
        {
            return Err(create_value_error(format!(
                "{} page_ids and {skipped_count} skipped pages of {} bytes do not fill {block_count} blocks of \
                 {block_bytes} bytes",
                page_ids.len(),
                self.page_bytes
            )));
        }
        let pages = Arc::new(PageList { ids: page_ids, skipped_count, pages_per_block });
        // The lock keeps `run_copies` from handling the stream, or returning, before it is in the table.
        let mut transfers = acquire_lock(&streams.transfers);
        if streams.is_closed.load(Ordering::SeqCst) {
            return Err(create_value_error("the PageRing is closed"));
        }
        let stream = streams.ring.submit(&keys.0, timeout).map_err(create_value_error)?;
        transfers.insert(
            stream,
            Transfer { pages, has_failed_copy: false, has_non_finite_state: false, outcome: None },
        );
        Ok(stream)
    }

    /// Return whether the stream has ended.
    fn is_done(&self, stream: StreamId) -> PyResult<bool> {
        Ok(!is_running(&acquire_lock(&self.get_streams()?.transfers), stream))
    }

    /// Wait until the stream has ended, and return its outcome, or `None` if one of its copies failed.
    /// The flag is false if a store was cancelled because its pages hold NaN or infinity.
    fn take_outcome(&self, py: Python<'_>, stream: StreamId) -> PyResult<(Option<Outcome>, bool)> {
        wait_interruptibly(py, |interval| {
            let Streams { transfers, has_ended, .. } = self.get_streams()?;
            if !self.is_done(stream)? {
                let is_waiting = |each: &mut _| is_running(each, stream);
                py.detach(|| {
                    drop(has_ended.wait_timeout_while(acquire_lock(transfers), interval, is_waiting))
                });
            }
            Ok(self.is_done(stream)?.then_some(()))
        })?;
        let transfer = acquire_lock(&self.get_streams()?.transfers).remove(&stream);
        let transfer = transfer.ok_or_else(|| create_value_error(format!("there is no stream {stream}")))?;
        let outcome = transfer.outcome.filter(|_| !transfer.has_failed_copy).map(Outcome::from);
        Ok((outcome, !transfer.has_non_finite_state))
    }

    /// Copy batches on this thread's current stream, until the ring is closed and its streams have ended.
    fn run_copies(&self, py: Python<'_>) -> PyResult<()> {
        let streams = self.get_streams()?;
        py.detach(|| {
            while !streams.is_closed.load(Ordering::SeqCst)
                || acquire_lock(&streams.transfers).values().any(|each| each.outcome.is_none())
            {
                for event in streams.ring.receive(IDLE_TIMEOUT) {
                    streams.handle_event(event, &self.copier);
                }
            }
        });
        Ok(())
    }

    /// Refuse new streams.
    fn close(&self) -> PyResult<()> {
        self.get_streams()?.is_closed.store(true, Ordering::SeqCst);
        Ok(())
    }
}

impl PageRing {
    fn get_streams(&self) -> PyResult<&Streams> {
        self.streams.get().ok_or_else(|| create_value_error("a PageRing cannot be used after fork"))
    }
}

fn is_running(transfers: &HashMap<StreamId, Transfer>, stream: StreamId) -> bool {
    transfers.get(&stream).is_some_and(|transfer| transfer.outcome.is_none())
}

impl Streams {
    fn handle_event(&self, event: Event<SlotAddresses>, copier: &PageCopier) {
        match event {
            Event::Batch(mut batch) => {
                let stream = batch.stream();
                let pages =
                    self.update_transfer(stream, |each| (!each.has_failed_copy).then(|| each.pages.clone()));
                if let Some(Err(operator)) = pages.as_ref().map(|pages| copier.copy_batch(&batch, pages)) {
                    tracing::error!(?operator, "the copy between a slot and the pages failed");
                    self.update_transfer(stream, |transfer| transfer.has_failed_copy = true);
                    // Otherwise the release would store the slot's old bytes.
                    self.ring.cancel(stream);
                } else if pages.is_some_and(|pages| copier.is_non_finite_store(&mut batch, &pages)) {
                    self.update_transfer(stream, |transfer| transfer.has_non_finite_state = true);
                    self.ring.cancel(stream);
                }
                self.ring.release([batch]);
            }
            Event::End(stream, outcome) => {
                self.update_transfer(stream, |transfer| transfer.outcome = Some(outcome));
                self.has_ended.notify_all();
            }
        }
    }

    fn update_transfer<T>(&self, stream: StreamId, change: impl FnOnce(&mut Transfer) -> T) -> T {
        change(acquire_lock(&self.transfers).get_mut(&stream).expect("a transfer outlives its stream"))
    }
}

impl PageCopier {
    /// Call it after `copy_batch` has succeeded.
    fn is_non_finite_store(&self, batch: &mut Batch<SlotAddresses>, list: &PageList) -> bool {
        let byte_count = batch.blocks().len() * list.pages_per_block * self.row_bytes;
        self.direction == Direction::Store
            && !self.format.is_finite(&batch.buffer_mut().as_slice()[..byte_count])
    }

    /// Returns after the device has finished, also on failure.
    fn copy_batch(&self, batch: &Batch<SlotAddresses>, list: &PageList) -> Result<(), OperatorError> {
        let [slot_start, end] =
            [batch.blocks().start, batch.blocks().end].map(|each| each * list.pages_per_block);
        let start = slot_start.max(list.skipped_count);
        if start >= end {
            return Ok(());
        }
        let (torch, pages) = (&self.torch, self.pages.to_view());
        let first_row = batch.slot_index() * self.rows_per_slot + start - slot_start;
        let rows = self.rows.to_view().select_rows(first_row..first_row + end - start);
        let page_ids = &list.ids[start - list.skipped_count..end - list.skipped_count];
        let ids = torch.view_integers(page_ids);
        let Some((device_rows, device_ids)) = &self.device_slot else {
            return match self.direction {
                Direction::Restore => torch.scatter_rows(&pages, page_ids, &rows),
                Direction::Store => torch.gather_rows(&rows, &ids, &pages),
            };
        };
        let [device_rows, device_ids] =
            [device_rows, device_ids].map(|each| each.to_view().select_rows(0..end - start));
        let result = match self.direction {
            Direction::Restore => torch
                .start_copy(&device_rows, &rows)
                .and_then(|()| torch.scatter_rows(&pages, page_ids, &device_rows)),
            Direction::Store => torch
                .start_copy(&device_ids, &ids)
                .and_then(|()| torch.gather_rows(&device_rows, &device_ids, &pages))
                .and_then(|()| torch.start_copy(&rows, &device_rows)),
        };
        result.and(torch.wait_for_stream(device_ids))
    }
}
