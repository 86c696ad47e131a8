//! `Identity` and `KeyChain`.

use std::collections::BTreeMap;
use std::time::Duration;

use kvfence_client::bindings::convert_monotonic_time;
use kvfence_core::identity::{self, DEFAULT_BLOCK_BYTES, DEFAULT_BLOCK_TOKENS};
use kvfence_core::keys::{self, BlockKey, HashOrder};
use kvfence_core::time::Timestamp;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::{PyBytes, PyMapping, PySlice, PyTuple, PyType};

use crate::arguments::{
    convert_integer, create_value_error, extract_integer, extract_integers, extract_seconds,
};
use crate::finalization::{extract_guarded, guard_thread};

/// Below this count, hashing takes less time than regaining a contended GIL.
const MIN_TOKENS_TO_RELEASE_GIL: usize = 1 << 16;

/// Everything besides the tokens that determines a block's bytes.
#[pyclass(module = "kvfence", frozen, eq, hash)]
#[derive(PartialEq, Eq, Hash)]
pub(crate) struct Identity(pub(crate) identity::Identity);

#[pymethods]
impl Identity {
    #[new]
    #[pyo3(signature = (
        tenant, model_version, layout,
        block_tokens = DEFAULT_BLOCK_TOKENS as i128, block_bytes = DEFAULT_BLOCK_BYTES as i128, extras = None
    ))]
    fn new(
        tenant: &str,
        model_version: &str,
        layout: &str,
        #[pyo3(from_py_with = extract_integer)] block_tokens: i128,
        #[pyo3(from_py_with = extract_integer)] block_bytes: i128,
        #[pyo3(from_py_with = extract_guarded)] extras: Option<Bound<'_, PyMapping>>,
    ) -> PyResult<Self> {
        let mut builder = identity::Identity::builder(tenant, model_version, layout)
            .block_tokens(convert_integer("block_tokens", block_tokens)?)
            .block_bytes(convert_integer("block_bytes", block_bytes)?);
        for item in extras.map(|mapping| mapping.items()).transpose()?.into_iter().flatten() {
            let (name, value): (String, String) = item.extract()?;
            builder = builder.extra(name, value);
        }
        builder.build().map(Self).map_err(create_value_error)
    }

    #[getter]
    fn tenant(&self) -> &str {
        &self.0.namespace().tenant
    }

    #[getter]
    fn model_version(&self) -> &str {
        &self.0.namespace().model_version
    }

    #[getter]
    fn layout(&self) -> &str {
        self.0.layout()
    }

    #[getter]
    fn block_tokens(&self) -> usize {
        self.0.block_tokens()
    }

    #[getter]
    fn block_bytes(&self) -> usize {
        self.0.block_bytes()
    }

    #[getter]
    fn extras(&self) -> &BTreeMap<String, String> {
        self.0.extras()
    }

    #[getter]
    fn digest(&self) -> &[u8] {
        self.0.digest()
    }

    /// Return one key for each full block. `attachments` maps a block index to a digest.
    #[pyo3(signature = (tokens, attachments = None))]
    fn derive_keys(
        &self,
        py: Python<'_>,
        tokens: &Bound<'_, PyAny>,
        #[pyo3(from_py_with = extract_guarded)] attachments: Option<Bound<'_, PyMapping>>,
    ) -> PyResult<KeyChain> {
        let tokens = extract_integers::<u32>("tokens", tokens)?;
        let mut digests = BTreeMap::new();
        for item in attachments.map(|mapping| mapping.items()).transpose()?.into_iter().flatten() {
            let (index, digest): (Bound<'_, PyAny>, PyBackedBytes) = item.extract()?;
            let index = extract_integer(&index)?;
            digests.insert(convert_integer("an attachment's block index", index)?, digest.to_vec());
        }
        let derive = || self.0.derive_keys_with_attachments(&tokens, &digests);
        let chain = if tokens.len() < MIN_TOKENS_TO_RELEASE_GIL { derive() } else { py.detach(derive) };
        chain.map(KeyChain).map_err(create_value_error)
    }

    /// Bind an engine's chained block hashes, of 32 bytes or more each, to this identity.
    #[pyo3(signature = (hashes, *, from_first_block))]
    fn derive_keys_from_hashes(
        &self,
        #[pyo3(from_py_with = extract_guarded)] hashes: Vec<PyBackedBytes>,
        from_first_block: bool,
    ) -> PyResult<KeyChain> {
        let order = select_order(from_first_block);
        self.0.derive_keys_from_hashes(&hashes, order).map(KeyChain).map_err(create_value_error)
    }

    fn __reduce__<'py>(&self, py: Python<'py>) -> PyResult<(Bound<'py, PyType>, Bound<'py, PyTuple>)> {
        Ok((py.get_type::<Self>(), self.list_fields(py)?))
    }

    fn __repr__(&self, py: Python<'_>) -> PyResult<String> {
        Ok(format!("Identity{}", self.list_fields(py)?.repr()?))
    }
}

impl Identity {
    /// Returns the constructor's arguments.
    fn list_fields<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyTuple>> {
        guard_thread();
        (
            self.tenant(),
            self.model_version(),
            self.layout(),
            self.block_tokens(),
            self.block_bytes(),
            self.extras(),
        )
            .into_pyobject(py)
    }
}

fn convert_state_time(seconds: f64) -> PyResult<Duration> {
    Duration::try_from_secs_f64(seconds).map_err(|_| {
        create_value_error(format!("seconds is {seconds}; expected a value of time.monotonic()"))
    })
}

fn select_order(from_first_block: bool) -> HashOrder {
    if from_first_block { HashOrder::FromFirstBlock } else { HashOrder::Unknown }
}

/// Identifies the origin of the clocks: the boot, and the offsets of the time namespace.
fn read_clock_id() -> PyResult<String> {
    let offsets = std::fs::read_to_string("/proc/self/timens_offsets").unwrap_or_default();
    Ok(std::fs::read_to_string("/proc/sys/kernel/random/boot_id")? + &offsets)
}

/// The keys of consecutive blocks. A slice keeps its position in the chain.
#[pyclass(module = "kvfence", frozen)]
pub(crate) struct KeyChain(pub(crate) keys::KeyChain);

#[pymethods]
impl KeyChain {
    #[getter]
    fn identity(&self) -> Identity {
        Identity(self.0.identity().clone())
    }

    #[getter]
    fn start(&self) -> usize {
        self.0.to_parts().1.start
    }

    /// Return these keys for state that dates from `seconds` of `time.monotonic()`. A later purge covers its stores.
    fn with_state_time(&self, #[pyo3(from_py_with = extract_seconds)] seconds: f64) -> PyResult<Self> {
        Ok(Self(self.0.with_state_time(convert_monotonic_time(convert_state_time(seconds)?))))
    }

    /// Return the 32-byte key of each block.
    fn to_list<'py>(&self, py: Python<'py>) -> Vec<Bound<'py, PyBytes>> {
        self.0.keys().iter().map(|key| PyBytes::new(py, &key.0)).collect()
    }

    fn __len__(&self) -> usize {
        self.0.len()
    }

    fn __getitem__(&self, index: &Bound<'_, PySlice>) -> PyResult<Self> {
        guard_thread();
        let indices = index.indices(self.0.len() as isize)?;
        if indices.step != 1 {
            return Err(create_value_error(format!("the slice step is {}; expected 1", indices.step)));
        }
        let start = indices.start as usize;
        Ok(Self(self.0.slice(start..start + indices.slicelength)))
    }

    fn __eq__(&self, other: &Self) -> bool {
        self.0.keys() == other.0.keys() && self.0.get_position(0) == other.0.get_position(0)
    }

    fn __repr__(&self) -> String {
        format!("<KeyChain of blocks {:?}>", self.0.to_parts().1)
    }

    fn __reduce__<'py>(&self, py: Python<'py>) -> PyResult<(Bound<'py, PyAny>, Bound<'py, PyTuple>)> {
        guard_thread();
        let (whole, range, order) = self.0.to_parts();
        let packed_keys = PyBytes::new(py, &whole.iter().flat_map(|key| key.0).collect::<Vec<u8>>());
        let state_time = match self.0.state_time() {
            Some(time) => Some((time.duration_since(Timestamp::ZERO).as_secs_f64(), read_clock_id()?)),
            None => None,
        };
        let from_first_block = order == HashOrder::FromFirstBlock;
        let state = (self.identity(), packed_keys, range.start, range.end, from_first_block, state_time);
        Ok((py.get_type::<Self>().getattr("_unpickle")?, state.into_pyobject(py)?))
    }

    #[classmethod]
    #[pyo3(signature = (identity, packed_keys, start, end, from_first_block, state_time = None))]
    fn _unpickle(
        _class: &Bound<'_, PyType>,
        identity: &Identity,
        packed_keys: &[u8],
        start: usize,
        end: usize,
        from_first_block: bool,
        state_time: Option<(f64, String)>,
    ) -> PyResult<Self> {
        let (keys, remainder) = packed_keys.as_chunks();
        if !remainder.is_empty() || keys.get(start..end).is_none() {
            return Err(create_value_error(format!("the pickled KeyChain lacks blocks {start} to {end}")));
        }
        let whole = keys.iter().copied().map(BlockKey).collect();
        let chain = keys::KeyChain::from_parts(identity.0.clone(), whole, select_order(from_first_block));
        let chain = Self(chain.slice(start..end));
        match state_time {
            None => Ok(chain),
            Some((seconds, clock_id)) if clock_id == read_clock_id()? => {
                Ok(Self(chain.0.with_state_time(Timestamp::from_origin(convert_state_time(seconds)?))))
            }
            Some(_) => Err(create_value_error(
                "the pickled KeyChain has a state time of another machine's clock; \
                 call with_state_time on the machine that stores",
            )),
        }
    }
}
