//! Sends the client's log events to `python/kvfence/_logging.py`.
//!
//! They pass through a queue, so the thread that logs needs no GIL and never waits for a handler.

use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Mutex};

use arc_swap::ArcSwapOption;
use pyo3::prelude::*;
use tracing::level_filters::LevelFilter;
use tracing::span::{Attributes, Id, Record};
use tracing::{Event, Metadata, Subscriber};
use tracing_subscriber::fmt::FormatFields;
use tracing_subscriber::fmt::format::{DefaultFields, Writer};

use crate::finalization::{call_function, import_module};
use crate::process::{ProcessLocal, acquire_lock};

/// Events beyond this many are dropped while a handler blocks.
const QUEUE_LENGTH: usize = 1024;

/// The name of the level, and the text.
type LogEvent = (&'static str, String);

static SENDER: ArcSwapOption<ProcessLocal<SyncSender<LogEvent>>> = ArcSwapOption::const_empty();

/// Starts this process's Python thread that reads the events, unless it runs.
pub(crate) fn start_forwarding(py: Python<'_>) -> PyResult<()> {
    if SENDER.load().as_ref().is_some_and(|sender| sender.get().is_some()) {
        return Ok(());
    }
    let (sender, receiver) = sync_channel(QUEUE_LENGTH);
    SENDER.store(Some(Arc::new(ProcessLocal::new(sender))));
    // A forked child already has the subscriber. It serves only this library's own copy of `tracing`.
    _ = tracing::subscriber::set_global_default(QueueSubscriber);
    let events = LogEvents(ProcessLocal::new(Mutex::new(receiver)));
    start_thread(py, events).inspect_err(|_| SENDER.store(None))
}

/// The thread is native: gevent and eventlet turn a `threading.Thread` into a coroutine, which would block its caller.
fn start_thread(py: Python<'_>, events: LogEvents) -> PyResult<()> {
    let function = import_module(py, "kvfence._logging")?.getattr("_forward_events")?.unbind();
    let events = Py::new(py, events)?;
    let (attached_sender, attached) = sync_channel::<()>(0);
    kvfence_net::spawn_thread("kvfence-log", move || {
        Python::try_attach(|py| {
            drop(attached_sender);
            _ = call_function(function.bind(py), events.bind(py));
        });
    })?;
    // The interpreter must not end before the thread has attached to it.
    py.detach(move || _ = attached.recv());
    Ok(())
}

/// A blocking iterator over the events of one process.
#[pyclass(frozen)]
struct LogEvents(ProcessLocal<Mutex<Receiver<LogEvent>>>);

#[pymethods]
impl LogEvents {
    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__(&self, py: Python<'_>) -> Option<LogEvent> {
        py.detach(|| acquire_lock(self.0.get()?).recv().ok())
    }
}

/// Unlike the subscribers of `tracing_subscriber`, it has no lock that a forked child could inherit.
struct QueueSubscriber;

impl Subscriber for QueueSubscriber {
    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        metadata.is_event() && *metadata.level() <= LevelFilter::DEBUG
    }

    fn max_level_hint(&self) -> Option<LevelFilter> {
        Some(LevelFilter::DEBUG)
    }

    fn event(&self, event: &Event<'_>) {
        let mut text = String::new();
        _ = DefaultFields::new().format_fields(Writer::new(&mut text), event);
        if let Some(sender) = SENDER.load().as_ref().and_then(|sender| sender.get()) {
            _ = sender.try_send((event.metadata().level().as_str(), text));
        }
    }

    fn new_span(&self, _: &Attributes<'_>) -> Id {
        Id::from_u64(1)
    }

    fn record(&self, _: &Id, _: &Record<'_>) {}

    fn record_follows_from(&self, _: &Id, _: &Id) {}

    fn enter(&self, _: &Id) {}

    fn exit(&self, _: &Id) {}
}
