//! `SlotRing`.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use kvfence_client::stream::{self, Batch, Direction, Event, StreamId};
use pyo3::prelude::*;

use crate::arguments::{
    convert_integer, convert_timeout, create_value_error, extract_integer, extract_integers, extract_seconds,
};
use crate::client::{Client, CloseFlag};
use crate::handle_registry::BufferOwner;
use crate::interrupt::run_interruptibly;
use crate::keys::KeyChain;
use crate::memory::{Segments, SlotAddresses};
use crate::outcome::Outcome;
use crate::process::{ProcessLocal, acquire_lock};

/// The stream, the slot's index, the first block and the number of blocks.
type BatchFields = (StreamId, usize, usize, usize);
type Events = (Vec<BatchFields>, Vec<(StreamId, Outcome)>);

/// Restores or stores through a bounded ring of slots in the caller's buffer.
#[pyclass(module = "kvfence", frozen)]
pub(crate) struct SlotRing {
    resources: Arc<RingResources>,
    /// By slot index: the batches that the caller holds.
    batches: Mutex<BTreeMap<usize, Batch<SlotAddresses>>>,
    close_flag: CloseFlag,
}

/// The ring's reference to its client, and the export of its slots. Both end when the client is closed.
struct RingResources {
    // Fields drop in order: the calls let go of the memory before it is unexported.
    ring: ProcessLocal<stream::SlotRing<SlotAddresses>>,
    buffer: Mutex<Option<Segments>>,
}

impl BufferOwner for RingResources {
    fn release_buffer(&self, _: Python<'_>) {
        if let Some(ring) = self.ring.get() {
            ring.release_client();
        }
        let buffer = acquire_lock(&self.buffer).take();
        // Releasing a buffer can run Python code, so it happens after the lock is released.
        drop(buffer);
    }
}

pub(crate) fn parse_direction(operation: &str) -> PyResult<Direction> {
    match operation {
        "restore" => Ok(Direction::Restore),
        "store" => Ok(Direction::Store),
        _ => Err(create_value_error(format!("operation is {operation:?}; expected restore or store"))),
    }
}

impl SlotRing {
    fn get_ring(&self) -> PyResult<&stream::SlotRing<SlotAddresses>> {
        self.resources.ring.get().ok_or_else(|| create_value_error("a SlotRing cannot be used after fork"))
    }
}

#[pymethods]
impl SlotRing {
    #[new]
    fn new(
        client: &Client,
        operation: &str,
        buffer: &Bound<'_, PyAny>,
        #[pyo3(from_py_with = extract_integer)] slot_bytes: i128,
    ) -> PyResult<Self> {
        let direction = parse_direction(operation)?;
        let buffer = Segments::from_argument(buffer)?;
        let slot_bytes = convert_integer("slot_bytes", slot_bytes)?;
        let slots = buffer.split_slots(slot_bytes)?;
        let session = client.get_session()?;
        let ring = stream::SlotRing::new(session.client.clone(), direction, slots, slot_bytes);
        let resources =
            Arc::new(RingResources { ring: ProcessLocal::new(ring), buffer: Mutex::new(Some(buffer)) });
        session.handles.add_state(&resources);
        Ok(Self { resources, batches: Mutex::default(), close_flag: client.close_flag.clone() })
    }

    /// Start a stream and return its id.
    fn submit(
        &self,
        keys: &KeyChain,
        #[pyo3(from_py_with = extract_seconds)] timeout: f64,
    ) -> PyResult<StreamId> {
        self.close_flag.check_open()?;
        self.get_ring()?.submit(&keys.0, convert_timeout("timeout", timeout)?).map_err(create_value_error)
    }

    /// Wait up to `timeout` for an event, and return the new batches and the ended streams.
    fn receive(
        &self,
        py: Python<'_>,
        #[pyo3(from_py_with = extract_seconds)] timeout: f64,
    ) -> PyResult<Events> {
        let events = run_interruptibly(py, convert_timeout("timeout", timeout)?, |interval| {
            let ring = self.get_ring()?;
            // Regaining a contended GIL takes milliseconds, so it is released only to wait.
            let mut events = ring.receive(std::time::Duration::ZERO);
            if events.is_empty() && !interval.is_zero() {
                events = py.detach(|| ring.receive(interval));
            }
            Ok((!events.is_empty()).then_some(events))
        })?;
        let (mut batches, mut ends) = Events::default();
        for event in events.into_iter().flatten() {
            match event {
                Event::Batch(batch) => {
                    let blocks = batch.blocks();
                    batches.push((batch.stream(), batch.slot_index(), blocks.start, blocks.len()));
                    acquire_lock(&self.batches).insert(batch.slot_index(), batch);
                }
                Event::End(id, outcome) => ends.push((id, outcome.into())),
            }
        }
        Ok((batches, ends))
    }

    /// Return the batches in `slot_indices`.
    fn release(&self, slot_indices: &Bound<'_, PyAny>) -> PyResult<()> {
        let mut slot_indices = extract_integers::<usize>("slot_indices", slot_indices)?;
        let ring = self.get_ring()?;
        let mut batches = acquire_lock(&self.batches);
        if let Some(index) = slot_indices.iter().find(|index| !batches.contains_key(index)) {
            return Err(create_value_error(format!("slot {index} holds no received batch")));
        }
        ring.release(slot_indices.drain(..).filter_map(|index| batches.remove(&index)));
        Ok(())
    }

    /// End the stream's calls and start no more.
    fn cancel(&self, #[pyo3(from_py_with = extract_integer)] stream: i128) -> PyResult<()> {
        self.get_ring()?.cancel(convert_integer("stream", stream)?);
        Ok(())
    }
}
