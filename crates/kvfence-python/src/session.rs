//! The part of a `Client` that each process has for itself.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Weak};

use kvfence_client::bindings::{DescriptorGuard, Holder};
use kvfence_client::{Client, ClientConfig, Runtime};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use pyo3::Python;

use crate::background::BackgroundUsage;
use crate::handle_registry::HandleRegistry;
use crate::process::{ProcessLocal, acquire_lock};

pub(crate) struct Session {
    pub(crate) client: Arc<Client>,
    pub(crate) background: Arc<BackgroundUsage>,
    pub(crate) handles: Arc<HandleRegistry>,
    /// `None` once the client is closed.
    descriptor_guard: Mutex<Option<DescriptorGuard>>,
    _runtime: Arc<Runtime>,
}

impl Session {
    /// Returns the client's metrics, with the current values of those of its background stores.
    pub(crate) fn create_registry(&self) -> Registry {
        let mut registry = Registry::default();
        self.client.register_metrics(&mut registry);
        let background = registry.sub_registry_with_prefix("kvfence_client_background");
        let pending_bytes = ConstGauge::new(self.background.pending_bytes.load(Relaxed) as i64);
        background.register("pending_bytes", "Bytes that background stores hold", pending_bytes);
        let dropped_blocks = ConstCounter::new(self.background.dropped_blocks.load(Relaxed));
        background.register(
            "dropped_blocks",
            "Blocks that background stores had no room for",
            dropped_blocks,
        );
        registry
    }

    pub(crate) fn start(
        config: &ClientConfig,
        thread_count: Option<usize>,
        handles: Arc<HandleRegistry>,
    ) -> io::Result<Arc<Self>> {
        let descriptor_guard = Mutex::new(Some(DescriptorGuard::new(Holder::Application)));
        let runtime = if thread_count.is_some() {
            Arc::new(Runtime::new(thread_count)?)
        } else {
            get_shared_runtime()?
        };
        let client = Arc::new(Client::with_runtime(config.clone(), &runtime));
        Ok(Arc::new(Self {
            client,
            background: Arc::default(),
            handles,
            descriptor_guard,
            _runtime: runtime,
        }))
    }

    /// Closes the client. Its I/O threads would end the calls only later, but a Python caller may reuse
    /// their buffers as soon as this returns.
    pub(crate) fn close(&self, py: Python<'_>) {
        py.detach(|| self.client.cancel_calls_and_close());
        acquire_lock(&self.descriptor_guard).take();
    }
}

/// Returns the I/O threads of all clients in this process that did not ask for their own. They end with the last of
/// these clients, and close their descriptors.
fn get_shared_runtime() -> io::Result<Arc<Runtime>> {
    static SHARED: Mutex<Option<ProcessLocal<Weak<Runtime>>>> = Mutex::new(None);
    let mut shared = acquire_lock(&SHARED);
    if let Some(runtime) = shared.as_ref().and_then(ProcessLocal::get).and_then(Weak::upgrade) {
        return Ok(runtime);
    }
    let runtime = Arc::new(Runtime::new(None)?);
    *shared = Some(ProcessLocal::new(Arc::downgrade(&runtime)));
    Ok(runtime)
}
