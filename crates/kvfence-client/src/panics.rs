//! Makes the panics that the client contains fail a test.
//!
//! A panic of the state machine or of a task only fails calls, which a test with faults expects anyway.

use std::io::Write;
use std::sync::Once;

/// Set by `.cargo/config.toml` and by the Python tests, and inherited by the processes that tests start.
const ABORT_VARIABLE: &str = "KVFENCE_ABORT_ON_PANIC";
/// The threads that run no code of the application.
const THREAD_NAMES: [&str; 5] =
    ["kvfence-io", "kvfence-control", "kvfence-cache", "kvfence-files", "kvfence-lookup"];

/// This crate's unit tests inject panics.
fn is_abort_requested() -> bool {
    !cfg!(test) && std::env::var_os(ABORT_VARIABLE).is_some()
}

/// Aborts the process if [`ABORT_VARIABLE`] is set.
pub(crate) fn abort_if_requested(description: impl std::fmt::Display) {
    if is_abort_requested() {
        // The test harness captures the output of `eprintln`, and loses it in an abort.
        _ = writeln!(std::io::stderr(), "{ABORT_VARIABLE} is set, and {description}");
        std::process::abort();
    }
}

/// Applies [`abort_if_requested`] to each panic on the client's own threads.
pub(crate) fn install_panic_hook() {
    static INSTALLATION: Once = Once::new();
    if !is_abort_requested() {
        return;
    }
    INSTALLATION.call_once(|| {
        let previous_hook = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            previous_hook(panic);
            if let Some(name) = std::thread::current().name().filter(|name| THREAD_NAMES.contains(name)) {
                abort_if_requested(format_args!("the thread {name} {panic}"));
            }
        }));
    });
}
