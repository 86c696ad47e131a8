//! `kvfence node` and `kvfence coordinator`.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Result, anyhow, ensure};
use kvfence_core::credential::TokenId;
use kvfence_local::CoordinatorAnnouncement;
use kvfence_node::{NodeConfig, NodeInfo, SecurityFiles, SecurityOptions};
use tokio::sync::{oneshot, watch};

use crate::output::print_json;
use crate::signals::StopSignals;

#[derive(clap::Args)]
pub struct CoordinatorConfig {
    /// Address to accept nodes on; any other than loopback needs --secret-file
    #[arg(long, env = "KVFENCE_LISTEN", value_name = "HOST:PORT", default_value = "127.0.0.1:7400")]
    listen: String,
    #[command(flatten)]
    security: SecurityOptions,
    #[command(flatten)]
    store: kvfence_membership::CoordinatorOptions,
}

/// Prints from another thread, so that a server keeps running if its standard output is closed or full.
fn announce_server(announcement: impl serde::Serialize + Send + 'static) {
    if let Err(error) = kvfence_net::spawn_thread("kvfence-announce", move || _ = print_json(&announcement)) {
        tracing::warn!(%error, "cannot start the thread that prints the server's address");
    }
}

/// Returns the values that the configuration file and the environment have for the flag `id`. The file's values are the
/// defaults in `definition`, and a flag replaces all of them.
fn list_replaceable_values(definition: &clap::Command, id: &str) -> Vec<String> {
    let argument =
        definition.get_arguments().find(|argument| argument.get_id() == id).expect("the flag exists");
    let variable = argument.get_env().and_then(std::env::var_os);
    let values =
        argument.get_default_values().iter().map(|value| value.as_os_str()).chain(variable.as_deref());
    values.map(|value| value.to_string_lossy().into_owned()).collect()
}

/// Fails if `config` lacks a tenant's maximum age, or a revocation, that the environment or the configuration file has.
pub fn check_replaced_lists(config: &NodeConfig, definition: &clap::Command) -> Result<()> {
    for list in list_replaceable_values(definition, "tenant_max_age") {
        for tenant in kvfence_node::list_max_age_tenants(&list)? {
            ensure!(
                config.policies.tenant_max_age.iter().any(|(name, _)| *name == tenant),
                "--tenant-max-age replaces KVFENCE_TENANT_MAX_AGE, and either replaces the configuration file's table, but omits its \
                 tenant {tenant:?}; set all maximum ages in one of them"
            );
        }
    }
    let revoked_tokens = BTreeSet::from_iter(&config.policies.revoked_tokens);
    for id in list_replaceable_values(definition, "revoked_tokens").iter().flat_map(|list| list.split(',')) {
        ensure!(
            id.parse::<TokenId>().is_ok_and(|id| revoked_tokens.contains(&id)),
            "--revoked-tokens replaces KVFENCE_REVOKED_TOKENS, and either replaces the configuration file's list, but omits its \
             entry {id:?}; list all revoked tokens in one of them"
        );
    }
    Ok(())
}

/// The first stop signal starts a drain and a leave, and the second ends them. Only the checkpoint follows.
pub async fn run_node(config: NodeConfig, parse_config: fn(&Path) -> Result<NodeConfig>) -> Result<()> {
    let policies = kvfence_node::watch_config_file(&config, parse_config)?;
    let mut signals = StopSignals::install()?;
    let (request_shutdown, shutdown) = oneshot::channel();
    let abort = async {
        signals.wait_for_signal().await;
        _ = request_shutdown.send(());
        signals.wait_for_signal().await;
        anyhow!("a second signal stopped the node before it left the ring")
    };
    let on_ready = |info: &NodeInfo| announce_server(info.clone());
    kvfence_node::run_reloadable_node(config, policies, on_ready, async { _ = shutdown.await }, abort).await
}

pub async fn run_coordinator(options: CoordinatorConfig) -> Result<()> {
    let mut signals = StopSignals::install()?;
    // As for a node, SIGHUP does not end the process.
    signal_hook::flag::register(signal_hook::consts::SIGHUP, Default::default())?;
    let security_files = SecurityFiles::load(&options.security)?;
    let security = security_files.get_security();
    let listener = kvfence_net::bind_listener(&options.listen, &security)?;
    let address = listener.local_addr()?.to_string();
    tracing::info!(address, "the coordinator listens");
    announce_server(CoordinatorAnnouncement { address, pid: std::process::id() });
    let (security_sender, security) = watch::channel(security);
    let reload_security = async {
        loop {
            security_sender.send_replace(security_files.wait_for_change().await);
        }
    };
    tokio::select! {
        result = kvfence_membership::run_reloadable_coordinator(listener, security, options.store) => Ok(result?),
        () = reload_security => Ok(()),
        () = signals.wait_for_signal() => Ok(()),
    }
}
