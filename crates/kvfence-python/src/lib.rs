//! The Python module `kvfence._native`. `python/kvfence/_native.pyi` documents its interface.
//!
//! Three rules hold throughout:
//!
//! - I/O threads see only addresses, never Python objects. They never take the GIL, so a thread that
//!   holds it may wait for them, and they cannot disturb interpreter shutdown.
//! - A lock that only Python threads use is held only together with the GIL, and never while Python
//!   code runs. `os.fork` holds the GIL, so a child never inherits such a lock in the locked state.
//! - State shared with I/O threads is inside a [`process::ProcessLocal`], which a child cannot reach.
#![cfg(feature = "extension-module")]

mod arguments;
mod background;
mod client;
mod completion;
mod export;
mod finalization;
mod finite;
mod handle;
mod handle_registry;
mod interrupt;
mod keys;
mod logging;
mod memory;
mod outcome;
mod page_ring;
mod process;
mod regions;
mod scan;
mod session;
mod stream;
mod torch;

use pyo3::prelude::*;

#[pymodule(name = "_native", gil_used = true)]
fn initialize_module(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add_class::<client::Client>()?;
    module.add_class::<completion::CompletionQueue>()?;
    module.add_class::<handle::Handle>()?;
    module.add_class::<keys::Identity>()?;
    module.add_class::<keys::KeyChain>()?;
    module.add_class::<memory::Segments>()?;
    module.add_class::<outcome::BlockOutcome>()?;
    module.add_class::<outcome::Outcome>()?;
    module.add_class::<page_ring::PageRing>()?;
    module.add_class::<regions::Regions>()?;
    module.add_class::<stream::SlotRing>()?;
    module.add_function(wrap_pyfunction!(finite::is_finite, module)?)?;
    module.add_function(wrap_pyfunction!(scan::compute_checksums, module)?)?;
    process::register_fork_hooks(module)?;
    module.add("__version__", env!("CARGO_PKG_VERSION"))
}
