//! A node's life cycle: start, join, reload, drain and leave.

use std::convert::Infallible;
use std::net::{SocketAddr, SocketAddrV4};
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, ensure};
use kvfence_core::credential::Claims;
use kvfence_membership::Membership;
use kvfence_net::clock::read_clock;
use kvfence_net::{
    ClientSecurity, ServerSecurity, Watched, WorkerPool, bind_listener, get_default_thread_count,
};
use serde::Serialize;
use tokio::net::TcpListener;

use crate::arena::Arena;
use crate::config::flags::NodeConfig;
use crate::config::security::SecurityFiles;
use crate::io::admin::serve_admin;
use crate::io::checkpoint::Checkpoints;
use crate::io::disk::OpenDisk;
use crate::io::listener::{raise_descriptor_limit, serve_clients};
use crate::io::node::Node;
use crate::io::peers::{drain_node, run_moves, watch_memory_handover};
use crate::state::handover::Drain;
use crate::state::store::{Policies, StoreContext};

/// Where a running node can be reached.
#[derive(Clone, Debug, Serialize)]
pub struct NodeInfo {
    /// The node's name.
    pub name: String,
    /// The address that the node advertises to clients.
    pub address: String,
    /// The admin address, if the node has one.
    pub admin_address: Option<SocketAddr>,
    /// The process id.
    pub pid: u32,
}

/// Runs a node until `shutdown` completes and the node has drained and left the ring. Calls `on_ready` when
/// the node first has a lease and takes blocks. Changes of the secret and TLS files take effect while it runs.
pub async fn run_node(
    config: NodeConfig,
    on_ready: impl FnOnce(&NodeInfo),
    shutdown: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    run_reloadable_node(config, None, on_ready, shutdown, std::future::pending()).await
}

/// Like [`run_node`], with the policies of [`watch_config_file`](crate::watch_config_file). If `abort` completes
/// before the node has left the ring, the node only writes its checkpoint, and fails with that error.
pub async fn run_reloadable_node(
    mut config: NodeConfig,
    watched_policies: Option<Watched<Policies>>,
    on_ready: impl FnOnce(&NodeInfo),
    shutdown: impl Future<Output = ()>,
    abort: impl Future<Output = anyhow::Error>,
) -> anyhow::Result<()> {
    // Log rotation and reload commands send SIGHUP, which would otherwise end the process.
    signal_hook::flag::register(signal_hook::consts::SIGHUP, Default::default())?;
    let policies = config.policies.collect_policies()?;
    config.resolve_listen_address();
    let security_files = SecurityFiles::load(&config.resolve_server_name())?;
    let security =
        ServerSecurity { revoked_tokens: policies.revoked_tokens.clone(), ..security_files.get_security() };
    let client_security = config.security.load_client_security(&security)?;
    let listener = open_listener(&config.listen, &security)?;
    let admin_listener =
        config.admin_listen.as_deref().map(|address| open_listener(address, &security)).transpose()?;
    let info = NodeInfo {
        name: config.name.clone(),
        address: choose_advertised_address(config.advertise, listener.local_addr()?)?,
        admin_address: admin_listener.as_ref().map(TcpListener::local_addr).transpose()?,
        pid: std::process::id(),
    };

    let thread_count = config.threads.unwrap_or_else(get_default_thread_count);
    let connection_limit = raise_descriptor_limit(thread_count).min(config.max_connections);
    let workers = WorkerPool::new("kvfence-io", thread_count).context("cannot start the I/O threads")?;
    let disk = OpenDisk::open(&config.disk, config.memory)?;
    let checkpoint = disk.as_ref().map(|disk| disk.checkpoints.clone());
    let previous_epoch = checkpoint.as_ref().map(Checkpoints::get_epoch);
    // The blocks of a checkpoint are misses until the node has joined, so it does not wait for its memory first.
    let create_arena = if matches!(previous_epoch, Some(Ok(_))) { Arena::map_on_demand } else { Arena::new };
    let arena = workers.spawn(async move { create_arena(config.memory) }).await??;
    let prefault = prefault_arena(arena.clone());
    let memory_bytes = arena.capacity_bytes();
    policies.log_limits();
    let mut context = StoreContext::new(arena, policies, rand::random());
    if let Some(disk) = &disk {
        context = context.with_disk(disk.state.clone());
    }
    let member_timeout = config.membership.get_timing().member_timeout;
    let node = Node::new(config.name, context, security, thread_count, config.link_rate);
    node.start_maintenance().context("cannot start the maintenance thread")?;
    let disk_tier = disk.map(|disk| disk.start(node.state())).transpose()?;
    if let Some((checkpoint, previous_epoch)) = checkpoint.clone().zip(previous_epoch) {
        node.state().start_retention(config.disk.get_restart_timeout(), previous_epoch, read_clock());
        if node.state().get_claimed_epoch().is_none() {
            checkpoint.delete_found_copies();
        }
        node.attach_checkpoint(checkpoint);
    }
    let moves = run_moves(node.clone())?;
    let membership = Arc::new(Membership::start(
        config.membership,
        &info.name,
        &info.address,
        config.weight,
        client_security.clone(),
        node.clone(),
    )?);
    node.attach_membership(&membership);
    tracing::info!(
        name = info.name,
        address = info.address,
        memory_bytes,
        thread_count,
        connection_limit,
        "joining the cluster"
    );

    let supervise = async {
        let mut shutdown = pin!(async {
            shutdown.await;
            drain_node(&node, &membership, Drain::new(config.drain_timeout, member_timeout, read_clock()))
                .await;
        });
        tokio::select! {
            () = &mut shutdown => {}
            () = node.wait_until_writable() => {
                on_ready(&info);
                shutdown.await;
            }
        }
        // The node keeps listening while it leaves, so that clients get a rejection and the new ring.
        tracing::info!("leaving the cluster");
        membership.leave().await;
    };
    let serve_optional_admin = async {
        match admin_listener {
            Some(listener) => serve_admin(listener, node.clone()).await,
            None => std::future::pending().await,
        }
    };
    let follow_policies = async {
        let Some(policies) = &watched_policies else { return std::future::pending::<Infallible>().await };
        loop {
            node.set_policies(Policies::clone(&policies.get()));
            policies.wait_for_change().await;
        }
    };
    let result = tokio::select! {
        () = supervise => Ok(()),
        error = abort => Err(error),
        Err(error) = prefault => return Err(error),
        never = follow_secrets(&node, Membership::clone(&membership), &security_files, client_security) => match never {},
        never = watch_memory_handover(&node, &membership) => match never {},
        never = moves => match never {},
        never = follow_policies => match never {},
        never = serve_clients(listener, node.clone(), workers, connection_limit) => match never {},
        never = serve_optional_admin => match never {},
    };
    // After an abort, heartbeats would keep the node in the ring while it writes the checkpoint.
    drop(membership);
    if let Some((checkpoint, disk_tier)) = checkpoint.zip(disk_tier) {
        // The epoch has not ended after an abort, or if the leave has timed out.
        _ = node.state().end_epoch(read_clock());
        checkpoint.save_records(node.state(), disk_tier).await;
    }
    result
}

/// Makes the arena resident on other threads, unless it is.
async fn prefault_arena(arena: Arc<Arena>) -> anyhow::Result<()> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    let prefault = move || _ = sender.send(arena.prefault());
    std::thread::Builder::new()
        .name("kvfence-prefault".into())
        .spawn(prefault)
        .context("cannot start the prefault")?;
    Ok(receiver.await??)
}

/// Keeps the node's token and the secrets that it accepts in line with the secret file and with the node's ring.
async fn follow_secrets(
    node: &Node,
    mut membership: Membership,
    files: &SecurityFiles,
    client_security: ClientSecurity,
) -> Infallible {
    let mut security = files.get_security();
    loop {
        let secrets = security.secrets.as_ref().map(|secrets| membership.select_accepted_secrets(secrets));
        node.set_security(ServerSecurity { secrets, ..security.clone() });
        tokio::select! {
            () = membership.wait_for_linked_secrets() => {}
            changed = files.wait_for_change() => {
                security = changed;
                let token = security.secrets.as_ref().map(|secrets| secrets.derive_token(Claims::UNRESTRICTED));
                membership.set_security(ClientSecurity { token, ..client_security.clone() });
            }
        }
    }
}

fn open_listener(address: &str, security: &ServerSecurity) -> std::io::Result<TcpListener> {
    TcpListener::from_std(bind_listener(address, security)?)
}

fn choose_advertised_address(advertise: Option<String>, bound: SocketAddr) -> anyhow::Result<String> {
    let address = advertise.unwrap_or_else(|| bound.to_string());
    // A template that serves both address families writes `[HOST]:PORT`.
    let address =
        address.replace(['[', ']'], "").parse().map_or(address, |ipv4: SocketAddrV4| ipv4.to_string());
    let is_wildcard = address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_unspecified());
    ensure!(!is_wildcard, "clients cannot connect to {address}; set --advertise to this node's HOST:PORT");
    Ok(address)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn advertised_address_may_have_brackets_in_both_families() {
        let choose =
            |text: &str| choose_advertised_address(Some(text.into()), "[::]:1".parse().unwrap()).ok();
        assert_eq!(choose("[192.0.2.1]:7401").unwrap(), "192.0.2.1:7401");
        assert_eq!(choose("[2001:db8::1]:7401").unwrap(), "[2001:db8::1]:7401");
        assert_eq!((choose("[0.0.0.0]:7401"), choose("[::]:7401")), (None, None));
    }
}
