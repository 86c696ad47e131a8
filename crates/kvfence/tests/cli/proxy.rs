//! An advertised address that stops leading to its node. A node with a wrong one from its start takes no blocks.

use std::net::SocketAddr;

use kvfence_local::allocate_address;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::watch;

pub struct NodeProxy {
    /// The node's `--listen` and `--advertise`.
    pub flags: String,
    pub address: SocketAddr,
    response: watch::Sender<Option<Vec<u8>>>,
    _runtime: Runtime,
}

impl NodeProxy {
    pub fn start() -> Self {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let (listener, target) =
            (runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap(), allocate_address());
        let address = listener.local_addr().unwrap();
        let flags = format!("--listen {target} --advertise {address}");
        let (response, receiver) = watch::channel(None);
        runtime.spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(serve_connection(stream, target, receiver.clone()));
            }
        });
        Self { flags, address, response, _runtime: runtime }
    }

    /// Closes all connections, and answers the first message of each new one with `response`.
    pub fn replace_node(&self, response: Vec<u8>) {
        self.response.send_replace(Some(response));
    }
}

async fn serve_connection(
    mut client: TcpStream,
    target: SocketAddr,
    mut response: watch::Receiver<Option<Vec<u8>>>,
) -> std::io::Result<()> {
    let replacement = response.borrow_and_update().clone();
    if let Some(bytes) = replacement {
        _ = client.read(&mut [0; 4096]).await?;
        return client.write_all(&bytes).await;
    }
    let mut node = TcpStream::connect(target).await?;
    tokio::select! {
        result = tokio::io::copy_bidirectional(&mut client, &mut node) => result.map(drop),
        _ = response.changed() => Ok(()),
    }
}
