//! A loopback TCP proxy that injects network faults and records the commits and moves that pass it.

mod flow;
mod moves;
mod peer_tls;
mod tap;

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use anyhow::Result;
use kvfence_core::credential::Claims;
use kvfence_local::EtcdCluster;
use kvfence_net::bind_listener;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};

pub use self::flow::Flow;
use self::flow::{ConnectionInfo, Output};
use self::moves::Pull;
pub use self::peer_tls::{PEER_SERVER_NAME, PeerTls};
pub use self::tap::{PutTrap, TrapPoint};
use super::history::HistoryWriter;

/// Returns port 0 of this process's own loopback address, where no other program takes a port that
/// is closed for a while.
pub fn get_free_address() -> String {
    format!("{}:0", EtcdCluster::get_host())
}

/// Where a proxy sends new connections.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Target {
    Address(String),
    /// Connections are refused, as by the machine of a dead process.
    Down,
}

/// The faults of a proxy. Changes apply to open connections too.
#[derive(Clone, Debug, Default)]
pub struct Faults {
    pub requests: Flow,
    pub responses: Flow,
    /// Limits the flows to these connections, numbered by [`Event::AcceptedConnection`].
    pub connections: Option<Range<u64>>,
    /// Limits the flows to the connections with these claims. Needs a proxy with a [`Recording`].
    pub claims: Option<Claims>,
    /// Needs a proxy with a [`Recording`].
    pub put_trap: Option<PutTrap>,
    /// Holds back the last byte of the next block that another node reads. Needs a proxy with a [`Recording`].
    pub traps_moves: bool,
    /// Replaces the protocol version in requests. Needs a proxy with a [`Recording`].
    pub protocol_version: Option<u32>,
}

/// What a proxy has done so far.
#[derive(Clone, Copy, Debug)]
pub enum Event {
    AcceptedConnection,
    /// A put stopped at its [`PutTrap`].
    TrappedPut,
    /// Bytes waited in [`Flow::Hold`].
    HeldWrite,
    TrickledWrite,
    FlippedBit,
    CutConnection,
    /// A block stopped at [`Faults::traps_moves`].
    TrappedMove,
}

/// Makes a proxy parse kvfence frames.
pub struct Recording {
    pub history: HistoryWriter,
    /// Set if connections use TLS. Only those between nodes are then parsed, and their flows apply to plain text.
    pub peer_tls: Option<PeerTls>,
}

struct Shared {
    target: watch::Sender<Target>,
    faults: watch::Sender<Faults>,
    /// A change closes all open connections.
    reset: watch::Sender<()>,
    event_counts: [AtomicU64; 7],
    recording: Option<Recording>,
}

impl Shared {
    /// Returns the previous count.
    fn count_event(&self, event: Event) -> u64 {
        self.event_counts[event as usize].fetch_add(1, Ordering::Relaxed)
    }
}

/// A running proxy. Dropping it closes its listener and connections.
pub struct Proxy {
    address: String,
    shared: Arc<Shared>,
    task: AbortHandle,
}

impl Proxy {
    /// Listens on a free port.
    pub fn start(runtime: &Handle, target: Target, recording: Option<Recording>) -> Result<Self> {
        let listener = bind_listener(&get_free_address(), &Default::default())?;
        let address = listener.local_addr()?.to_string();
        let shared = Arc::new(Shared {
            target: watch::Sender::new(target),
            faults: watch::Sender::default(),
            reset: watch::Sender::default(),
            event_counts: Default::default(),
            recording,
        });
        let _guard = runtime.enter();
        let accepting = accept_connections(TcpListener::from_std(listener)?, shared.clone());
        let task = runtime
            .spawn(async { accepting.await.inspect_err(|error| eprintln!("a proxy stopped: {error:#}")) });
        Ok(Self { address, shared, task: task.abort_handle() })
    }

    pub fn address(&self) -> &str {
        &self.address
    }

    pub fn set_target(&self, target: Target) {
        self.shared.target.send_replace(target);
    }

    /// Replaces the faults. Bytes that the old faults held back are delivered.
    pub fn set_faults(&self, faults: Faults) {
        self.shared.faults.send_replace(faults);
    }

    pub fn set_flows(&self, requests: Flow, responses: Flow) {
        self.set_faults(Faults { requests, responses, ..Faults::default() });
    }

    pub fn clear_faults(&self) {
        self.set_faults(Faults::default());
    }

    /// Closes all connections and discards the bytes that they hold back.
    pub fn reset_connections(&self) {
        self.shared.reset.send_replace(());
    }

    pub fn get_event_count(&self, event: Event) -> u64 {
        self.shared.event_counts[event as usize].load(Ordering::Relaxed)
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn accept_connections(mut listener: TcpListener, shared: Arc<Shared>) -> Result<()> {
    let address = listener.local_addr()?.to_string();
    let mut target = shared.target.subscribe();
    let mut connections = JoinSet::new();
    loop {
        let accepted = tokio::select! {
            accepted = listener.accept() => Some(accepted?),
            _ = target.wait_for(|target| *target == Target::Down) => None,
        };
        let Some((client, _)) = accepted else {
            // A child process that is being spawned holds a copy of the socket, so a close alone may not free the port.
            rustix::net::shutdown(&listener, rustix::net::Shutdown::Read)?;
            drop(listener);
            target.wait_for(|target| *target != Target::Down).await?;
            listener = TcpListener::from_std(bind_listener(&address, &Default::default())?)?;
            continue;
        };
        while connections.try_join_next().is_some() {}
        let (shared, mut reset) = (shared.clone(), shared.reset.subscribe());
        connections.spawn(async move {
            tokio::select! {
                biased;
                _ = reset.changed() => {}
                _ = forward_connection(client, &shared) => {}
            }
        });
    }
}

async fn forward_connection(client: TcpStream, shared: &Shared) -> Result<()> {
    let info =
        ConnectionInfo { index: shared.count_event(Event::AcceptedConnection), claims: OnceLock::new() };
    let target = shared.target.borrow().clone();
    let Target::Address(address) = target else { return Ok(()) };
    let server = TcpStream::connect(address).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let (client, server) = (client.into_split().into(), server.into_split().into());
    let (client, server, is_plain_text) =
        match shared.recording.as_ref().and_then(|recording| recording.peer_tls.as_ref()) {
            Some(peer_tls) => peer_tls.terminate_if_peer(client, server).await?,
            None => (client, server, true),
        };
    let requests = Output::new(server.writer, shared, &info, |faults| faults.requests);
    let responses = Output::new(client.writer, shared, &info, |faults| faults.responses);
    let pull = Pull::default();
    match shared.recording.as_ref().filter(|_| is_plain_text) {
        Some(Recording { history, .. }) => tokio::try_join!(
            tap::forward_frames(client.reader, requests, shared, history, |request| pull
                .follow_request(request)),
            pull.forward_responses(server.reader, responses, shared, history)
        ),
        None => tokio::try_join!(
            flow::forward_bytes(client.reader, requests),
            flow::forward_bytes(server.reader, responses)
        ),
    }?;
    Ok(())
}
