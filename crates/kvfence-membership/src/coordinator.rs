//! The embedded coordinator: an in-memory membership store that nodes reach over TCP.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use clap::Args;
use kvfence_core::credential::Rights;
use kvfence_core::limits::MAX_MEMBER_COUNT;
use kvfence_core::membership::records::build_new_cluster_transaction;
use kvfence_core::membership::store::{
    MAX_OPERATION_COUNT, MAX_TRANSACTION_BYTES, MemoryStore, Transaction, TransactionResult,
};
use kvfence_core::membership::{MAX_KEY_COUNT, exceeds_key_limit};
use kvfence_core::ring::Generation;
use kvfence_net::{Access, NetError, ServerSecurity};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

const MAX_CONNECTION_COUNT: usize = 3 * MAX_MEMBER_COUNT;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// The coordinator's answer to a [`Transaction`]. An error means that it was not executed.
pub(crate) type CoordinatorReply = Result<TransactionResult, String>;

/// The coordinator's flags.
#[derive(Args, Clone, Copy, Debug, Default)]
pub struct CoordinatorOptions {
    /// State that no node of an earlier coordinator runs, so that nodes serve and purges return at once. Only for
    /// the first start: after a restart, such nodes still hold leases
    // Off by default, because it breaks fencing and purges on a restart; see journal/membership-protocol.md.
    #[arg(long)]
    pub new_cluster: bool,
}

/// Serves transactions on `listener` until the future is dropped.
pub async fn run_coordinator(
    listener: std::net::TcpListener,
    security: ServerSecurity,
    options: CoordinatorOptions,
) -> io::Result<()> {
    run_reloadable_coordinator(listener, watch::channel(security).1, options).await
}

/// Like [`run_coordinator`]. Removing a secret from `security` closes the connections that used it.
pub async fn run_reloadable_coordinator(
    listener: std::net::TcpListener,
    security: watch::Receiver<ServerSecurity>,
    options: CoordinatorOptions,
) -> io::Result<()> {
    let listener = TcpListener::from_std(listener)?;
    let mut store = MemoryStore::default();
    if options.new_cluster {
        store.execute(&build_new_cluster_transaction(Generation(rand::random())));
    }
    let store = Arc::new(Mutex::new(store));
    let mut connections = JoinSet::new();
    loop {
        let accepted = listener.accept().await;
        while connections.try_join_next().is_some() {}
        match accepted {
            Ok((stream, peer)) if connections.len() < MAX_CONNECTION_COUNT => {
                let (store, access) = (store.clone(), Access::new(security.clone()));
                connections.spawn(async move {
                    let result = tokio::select! {
                        biased;
                        _ = access.wait_for_revocation() => Ok(()),
                        result = serve_connection(stream, &access, &store) => result,
                    };
                    match result {
                        Ok(()) | Err(NetError::Closed | NetError::Io(_)) => {}
                        Err(error) => tracing::warn!(%peer, %error, "closed a connection"),
                    }
                });
            }
            Ok((_, peer)) => tracing::warn!(%peer, "refused a connection beyond {MAX_CONNECTION_COUNT}"),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            }
        }
    }
}

async fn serve_connection(
    stream: TcpStream,
    access: &Access,
    store: &Mutex<MemoryStore>,
) -> Result<(), NetError> {
    let handshake = tokio::time::timeout(HANDSHAKE_TIMEOUT, access.accept(stream));
    let (mut connection, claims) = handshake.await.map_err(io::Error::from)??;
    if matches!(claims.rights, Rights::Member) {
        connection.receiver.set_message_limit(MAX_TRANSACTION_BYTES);
    }
    loop {
        let frame = connection.receiver.receive::<Transaction>().await?;
        let reply = match claims.rights {
            Rights::Member => {
                execute_transaction(&mut store.lock().expect("no holder panics"), &frame.message)
            }
            _ => Err("membership needs the cluster secret, not a client token".into()),
        };
        connection.sender.queue(frame.request_id, &reply, 0);
        connection.sender.flush().await?;
    }
}

fn execute_transaction(store: &mut MemoryStore, transaction: &Transaction) -> CoordinatorReply {
    let Transaction { conditions, writes, reads } = transaction;
    let operation_count = conditions.len().max(writes.len() + reads.len());
    if operation_count > MAX_OPERATION_COUNT {
        return Err(format!(
            "the transaction has {operation_count} operations; the limit is {MAX_OPERATION_COUNT}"
        ));
    }
    if exceeds_key_limit(store, transaction) {
        return Err(format!("the store has reached its limit of {MAX_KEY_COUNT} keys"));
    }
    Ok(store.execute(transaction))
}
