//! Polls nodes for their rings, independently of the clients under test.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use kvfence_core::message::{Reply, Request, Response};
use kvfence_core::ring::{Epoch, Generation, Ring, RingVersion};
use kvfence_net::ClientSecurity;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::history::{HistoryWriter, Record, RingObservation, read_time};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
struct State {
    versions: HashSet<RingVersion>,
    generations: HashSet<Generation>,
    names: HashMap<Epoch, Arc<str>>,
    latest: Arc<Ring>,
}

/// Records each confirmed ring version when it is first seen.
#[derive(Clone)]
pub struct Observer {
    state: Arc<Mutex<State>>,
    security: ClientSecurity,
    history: HistoryWriter,
}

impl Observer {
    pub fn new(security: ClientSecurity, history: HistoryWriter) -> Self {
        Self { state: Arc::default(), security, history }
    }

    /// Returns the newest ring of the newest generation.
    pub fn get_ring(&self) -> Arc<Ring> {
        self.state.lock().latest.clone()
    }

    /// Polls `address` every `interval` until the returned set is dropped.
    pub fn start_polling(&self, runtime: &Handle, address: &str, interval: Duration) -> JoinSet<()> {
        let (observer, address) = (self.clone(), address.to_owned());
        let mut tasks = JoinSet::new();
        let poll_forever = async move {
            loop {
                _ = observer.poll_connection(&address, interval).await;
                sleep(interval * 5).await;
            }
        };
        tasks.spawn_on(poll_forever, runtime);
        tasks
    }

    async fn poll_connection(&self, address: &str, interval: Duration) -> Result<()> {
        let mut connection =
            timeout(REQUEST_TIMEOUT, kvfence_net::connect(address, &self.security)).await??;
        loop {
            let pong: Response =
                timeout(REQUEST_TIMEOUT, connection.call(&Request::Ping { payload_bytes: 0 })).await??;
            if !self.state.lock().versions.contains(&pong.ring_version) {
                let response: Response =
                    timeout(REQUEST_TIMEOUT, connection.call(&Request::GetRing)).await??;
                if let Reply::Ring { ring, grant: Some(_) } = response.reply {
                    self.record_ring(ring);
                }
            }
            sleep(interval).await;
        }
    }

    fn record_ring(&self, ring: Arc<Ring>) {
        let mut state = self.state.lock();
        if !state.versions.insert(ring.version) {
            return;
        }
        let RingVersion { generation, revision, .. } = ring.version;
        state.names.extend(ring.members.iter().map(|member| (member.epoch, member.name.clone())));
        // A lost epoch has not been removed yet.
        let epochs = ring.members.iter().map(|member| &member.epoch).chain(&ring.lost_epochs);
        let members =
            epochs.filter_map(|epoch| Some((state.names.get(epoch)?.to_string(), epoch.to_string())));
        self.history.append(&Record::Ring(RingObservation {
            time: read_time(),
            generation: generation.to_string(),
            revision,
            members: members.collect(),
        }));
        let latest = state.latest.version;
        if state.generations.insert(generation)
            || (latest.generation == generation && latest.revision < revision)
        {
            state.latest = ring;
        }
    }
}
