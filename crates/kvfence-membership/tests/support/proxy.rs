//! TCP proxies in front of a membership store.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use kvfence_local::{EtcdCluster, Process, allocate_address};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;

#[derive(Clone, Copy, Default)]
struct Faults {
    /// An increase stops the connections that exist at that time, without closing them.
    silence_count: u32,
    /// Whether all connections are closed, also new ones.
    is_closing: bool,
    /// Whether all connections, also new ones, hold their bytes.
    is_holding: bool,
    /// The time between the accept of a connection and its first forwarded byte.
    setup_delay: Duration,
}

/// Distributes connections over its targets in turn.
pub struct Proxy {
    pub url: String,
    faults: watch::Sender<Faults>,
    _tasks: JoinSet<()>,
}

impl Proxy {
    pub async fn start(targets: Vec<String>) -> Self {
        let listener = TcpListener::bind((EtcdCluster::get_host(), 0)).await.unwrap();
        let url = format!("etcd://{}", listener.local_addr().unwrap());
        let ((faults, receiver), mut tasks) = (watch::channel(Faults::default()), JoinSet::new());
        tasks.spawn(async move {
            let mut connections = JoinSet::new();
            for target in targets.into_iter().cycle() {
                let (stream, _) = listener.accept().await.unwrap();
                connections.spawn(forward_bytes(stream, target, receiver.clone()));
            }
        });
        Self { url, faults, _tasks: tasks }
    }

    pub fn silence_connections(&self) {
        self.faults.send_modify(|faults| faults.silence_count += 1);
    }

    pub fn set_setup_delay(&self, delay: Duration) {
        self.faults.send_modify(|faults| faults.setup_delay = delay);
    }

    /// Holds all bytes for `depth`, as a deep queue does. The queue delivers in order, so a connection that is
    /// opened meanwhile waits for `depth` too, and cannot pass the bytes that were held before it.
    pub async fn fill_queue(&self, depth: Duration) {
        self.faults.send_modify(|faults| (faults.is_holding, faults.setup_delay) = (true, depth));
        sleep(depth).await;
        self.faults.send_modify(|faults| (faults.is_holding, faults.setup_delay) = (false, Duration::ZERO));
    }

    pub async fn close_connections_for(&self, duration: Duration) {
        self.faults.send_modify(|faults| faults.is_closing = true);
        sleep(duration).await;
        self.faults.send_modify(|faults| faults.is_closing = false);
    }
}

async fn forward_bytes(
    mut client: TcpStream,
    target: String,
    mut faults: watch::Receiver<Faults>,
) -> anyhow::Result<()> {
    let initial = *faults.borrow();
    sleep(initial.setup_delay).await;
    let mut server = TcpStream::connect(target).await?;
    client.set_nodelay(true).and(server.set_nodelay(true))?;
    let mut copy = std::pin::pin!(tokio::io::copy_bidirectional(&mut client, &mut server));
    let is_stopped = |faults: &Faults| faults.is_closing || faults.silence_count > initial.silence_count;
    while !is_stopped(&*faults.wait_for(|faults| !faults.is_holding).await?) {
        tokio::select! {
            biased;
            _ = faults.wait_for(|faults| faults.is_holding || is_stopped(faults)) => {}
            _ = &mut copy => return Ok(()),
        }
    }
    faults.wait_for(|faults| faults.is_closing).await?;
    Ok(())
}

/// Starts etcd's gRPC proxy in front of the first member, and returns its process and membership URL.
pub fn start_grpc_proxy(etcd: &EtcdCluster) -> (Process, String) {
    let (mut command, address) = (std::process::Command::new("etcd"), allocate_address());
    command.args(["grpc-proxy", "start", "--endpoints", &etcd.get_addresses()[0]]);
    command.arg(format!("--listen-addr={address}")).stderr(std::process::Stdio::null());
    (Process::spawn(command).unwrap(), format!("etcd://{address}"))
}

/// Forwards connections to `target`, and delays each reply that contains `marker` by `delay`.
pub async fn run_slow_reply_proxy(
    listener: TcpListener,
    target: String,
    marker: &'static [u8],
    delay: Duration,
) {
    while let Ok((client, _)) = listener.accept().await {
        let server = TcpStream::connect(&target).await.unwrap();
        client.set_nodelay(true).and(server.set_nodelay(true)).unwrap();
        let ((mut requests, mut client), (mut replies, mut server)) =
            (client.into_split(), server.into_split());
        tokio::spawn(async move { tokio::io::copy(&mut requests, &mut server).await });
        tokio::spawn(async move {
            let mut buffer = vec![0; 1 << 16];
            while let Ok(byte_count @ 1..) = replies.read(&mut buffer).await {
                if buffer[..byte_count].windows(marker.len()).any(|window| window == marker) {
                    sleep(delay).await;
                }
                _ = client.write_all(&buffer[..byte_count]).await;
            }
        });
    }
}

/// Forwards each connection to the backend with the fewest. `backends` has each address with its connection count from other clients.
pub async fn run_least_connections_proxy(listener: TcpListener, backends: [(SocketAddr, usize); 2]) {
    // Each open connection holds one reference to its backend's address.
    let backends = backends.map(|(address, other_count)| (Arc::new(address), other_count));
    while let Ok((mut client, _)) = listener.accept().await {
        let backend =
            backends.iter().min_by_key(|(address, other_count)| Arc::strong_count(address) + other_count);
        let address = backend.unwrap().0.clone();
        tokio::spawn(async move {
            let mut server = TcpStream::connect(*address).await?;
            tokio::io::copy_bidirectional(&mut client, &mut server).await
        });
    }
}
