//! Blocks without the GIL, and still lets Python's signal handlers run.

use std::time::{Duration, Instant};

use pyo3::prelude::*;

/// How often a blocked thread takes the GIL. Half of the 50 ms within which a call notices Ctrl-C is left for that.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(25);

/// Calls `attempt` until it returns a value, `timeout` has passed, or a signal handler raises.
///
/// `attempt` gets the time for which it may block. A handler may fork, so it must look up process-local state anew.
pub(crate) fn run_interruptibly<T>(
    py: Python<'_>,
    timeout: Duration,
    mut attempt: impl FnMut(Duration) -> PyResult<Option<T>>,
) -> PyResult<Option<T>> {
    let started_at = Instant::now();
    loop {
        let result = attempt(timeout.saturating_sub(started_at.elapsed()).min(SIGNAL_CHECK_INTERVAL))?;
        if result.is_some() || started_at.elapsed() >= timeout {
            return Ok(result);
        }
        py.check_signals()?;
    }
}

/// Like [`run_interruptibly`], without a timeout.
pub(crate) fn wait_interruptibly<T>(
    py: Python<'_>,
    attempt: impl FnMut(Duration) -> PyResult<Option<T>>,
) -> PyResult<T> {
    Ok(run_interruptibly(py, Duration::MAX, attempt)?.expect("the longest timeout never passes"))
}
