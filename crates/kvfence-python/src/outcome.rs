//! `Outcome` and `BlockOutcome`.

use std::collections::BTreeMap;
use std::sync::Arc;

use kvfence_client::{BlockSource, Status};
use kvfence_core::ring::Member;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyList;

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

/// The result of a call. Indices are relative to the slice of keys that was passed.
#[pyclass(module = "kvfence", frozen)]
pub(crate) struct Outcome {
    #[pyo3(get)]
    pub(crate) prefix_blocks: usize,
    blocks: Vec<BlockOutcome>,
    /// Created on first use, so that `outcome.blocks[i]` in a loop takes constant time.
    block_list: PyOnceLock<Py<PyList>>,
}

impl Outcome {
    /// Returns the outcome of a call that the client does not carry out.
    pub(crate) fn create_failure(block_count: usize, status: Status, reason: &'static str) -> Self {
        let block = BlockOutcome { status: status.as_str(), reason, source: None, member: None };
        Self { prefix_blocks: 0, blocks: vec![block; block_count], block_list: PyOnceLock::new() }
    }
}

impl From<kvfence_client::Outcome> for Outcome {
    fn from(outcome: kvfence_client::Outcome) -> Self {
        let blocks = outcome.blocks.into_iter().map(|block| BlockOutcome {
            status: block.status.as_str(),
            reason: block.reason.as_str(),
            source: block.source.map(BlockSource::as_str),
            member: block.member,
        });
        Self { prefix_blocks: outcome.prefix_blocks, blocks: blocks.collect(), block_list: PyOnceLock::new() }
    }
}

#[pymethods]
impl Outcome {
    #[getter]
    fn blocks(&self, py: Python<'_>) -> PyResult<&Py<PyList>> {
        self.block_list
            .get_or_try_init(py, || PyList::new(py, self.blocks.iter().cloned()).map(Bound::unbind))
    }

    #[getter]
    fn statuses(&self) -> Vec<&'static str> {
        self.blocks.iter().map(|block| block.status).collect()
    }

    fn __repr__(&self) -> String {
        let mut counts = BTreeMap::<_, usize>::new();
        for block in &self.blocks {
            *counts.entry(block.status).or_default() += 1;
        }
        format!("<Outcome prefix_blocks={} {counts:?}>", self.prefix_blocks)
    }
}
