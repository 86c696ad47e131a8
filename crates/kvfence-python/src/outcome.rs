//! `Outcome` and `BlockOutcome`.

use std::collections::BTreeMap;
use std::sync::Arc;

use kvfence_client::bindings::LazyOutcome;
use kvfence_client::{BlockSource, Reason, Status};
use kvfence_core::ring::Member;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyList;

use crate::finalization::guard_thread;

/// What happened to one block.
#[pyclass(module = "kvfence", frozen)]
#[derive(Clone)]
pub(crate) struct BlockOutcome {
    #[pyo3(get)]
    status: &'static str,
    #[pyo3(get)]
    reason: &'static str,
    #[pyo3(get)]
    source: Option<&'static str>,
    member: Option<Arc<Member>>,
}

#[pymethods]
impl BlockOutcome {
    #[getter]
    fn node(&self) -> Option<&str> {
        self.member.as_ref().map(|member| &*member.name)
    }

    #[getter]
    fn epoch(&self) -> Option<String> {
        self.member.as_ref().map(|member| member.epoch.to_string())
    }

    fn __repr__(&self) -> String {
        format!("<BlockOutcome {} ({}) on {}>", self.status, self.reason, self.node().unwrap_or("no node"))
    }
}

impl From<&kvfence_client::BlockOutcome> for BlockOutcome {
    fn from(block: &kvfence_client::BlockOutcome) -> Self {
        Self {
            status: block.status.as_str(),
            reason: block.reason.as_str(),
            source: block.source.map(BlockSource::as_str),
            member: block.member.clone(),
        }
    }
}

/// The blocks are converted on use, because a long chain's conversion would delay the call beyond its deadline.
enum Blocks {
    Lazy(Arc<LazyOutcome>),
    Results(kvfence_client::Outcome),
    Repeated(BlockOutcome, usize),
}

impl Blocks {
    fn iter(&self) -> Box<dyn ExactSizeIterator<Item = BlockOutcome> + '_> {
        match self {
            Self::Lazy(outcome) => Box::new(outcome.blocks.iter().map(BlockOutcome::from)),
            Self::Results(outcome) => Box::new(outcome.blocks.iter().map(BlockOutcome::from)),
            Self::Repeated(block, count) => Box::new(std::iter::repeat_n(block.clone(), *count)),
        }
    }
}

/// The result of a call. Indices are relative to the slice of keys that was passed.
#[pyclass(module = "kvfence", frozen)]
pub(crate) struct Outcome {
    #[pyo3(get)]
    pub(crate) prefix_blocks: usize,
    blocks: Blocks,
    /// Created on first use, so that `outcome.blocks[i]` in a loop takes constant time.
    block_list: PyOnceLock<Py<PyList>>,
}

impl Outcome {
    fn new(prefix_blocks: usize, blocks: Blocks) -> Self {
        Self { prefix_blocks, blocks, block_list: PyOnceLock::new() }
    }

    /// Returns the outcome of a restore that timed out before its submission.
    pub(crate) fn create_restore_timeout(block_count: usize, allow_holes: bool) -> Self {
        let create_block = |index| {
            let (status, reason) = if index == 0 || allow_holes {
                (Status::Timeout, Reason::Deadline)
            } else {
                (Status::Skipped, Reason::BehindHole)
            };
            kvfence_client::BlockOutcome { status, reason, member: None, source: None }
        };
        let blocks = (0..block_count).map(create_block).collect();
        kvfence_client::Outcome { prefix_blocks: 0, blocks }.into()
    }

    /// Returns the outcome of a call that the client does not carry out.
    pub(crate) fn create_failure(block_count: usize, status: Status, reason: &'static str) -> Self {
        let block = BlockOutcome { status: status.as_str(), reason, source: None, member: None };
        Self::new(0, Blocks::Repeated(block, block_count))
    }
}

impl From<kvfence_client::Outcome> for Outcome {
    fn from(outcome: kvfence_client::Outcome) -> Self {
        Self::new(outcome.prefix_blocks, Blocks::Results(outcome))
    }
}

impl From<Arc<LazyOutcome>> for Outcome {
    fn from(outcome: Arc<LazyOutcome>) -> Self {
        Self::new(outcome.prefix_blocks, Blocks::Lazy(outcome))
    }
}

#[pymethods]
impl Outcome {
    #[getter]
    fn blocks(&self, py: Python<'_>) -> PyResult<&Py<PyList>> {
        guard_thread();
        self.block_list.get_or_try_init(py, || PyList::new(py, self.blocks.iter()).map(Bound::unbind))
    }

    #[getter]
    fn statuses(&self) -> Vec<&'static str> {
        guard_thread();
        self.blocks.iter().map(|block| block.status).collect()
    }

    fn __repr__(&self) -> String {
        let mut counts = BTreeMap::<_, usize>::new();
        for block in self.blocks.iter() {
            *counts.entry(block.status).or_default() += 1;
        }
        format!("<Outcome prefix_blocks={} {counts:?}>", self.prefix_blocks)
    }
}
