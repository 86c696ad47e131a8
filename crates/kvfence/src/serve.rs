//! `kvfence node` and `kvfence coordinator`.

use anyhow::{Result, bail};
use kvfence_local::CoordinatorAnnouncement;
use kvfence_node::{NodeConfig, SecurityOptions};
use tokio::signal::unix::{SignalKind, signal};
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
    tokio::task::spawn_blocking(move || print_json(&announcement));
}

/// The first stop signal starts a graceful leave, and the second ends the process at once.
pub async fn run_node(config: NodeConfig) -> Result<()> {
    let mut signals = StopSignals::install()?;
    let (request_shutdown, shutdown) = oneshot::channel();
    let node =
        kvfence_node::run_node(config, |info| announce_server(info.clone()), async { _ = shutdown.await });
    let forward_signals = async {
        signals.wait_for_signal().await;
        _ = request_shutdown.send(());
        signals.wait_for_signal().await;
    };
    tokio::select! {
        result = node => result,
        () = forward_signals => bail!("a second signal stopped the node before it left the ring"),
    }
}

pub async fn run_coordinator(options: CoordinatorConfig) -> Result<()> {
    let mut signals = StopSignals::install()?;
    let mut hangups = signal(SignalKind::hangup())?;
    let security = options.security.load_server_security()?;
    let listener = kvfence_net::bind_listener(&options.listen, &security)?;
    let address = listener.local_addr()?.to_string();
    tracing::info!(address, "the coordinator listens");
    announce_server(CoordinatorAnnouncement { address, pid: std::process::id() });
    let (security_sender, security) = watch::channel(security);
    let reload_security = async {
        while hangups.recv().await.is_some() {
            match options.security.load_server_security() {
                Ok(security) => {
                    security_sender.send_replace(security);
                    tracing::info!("reloaded the secret and TLS files");
                }
                Err(error) => {
                    tracing::error!(error = format!("{error:#}"), "kept the previous secret and TLS settings")
                }
            }
        }
    };
    tokio::select! {
        result = kvfence_membership::run_reloadable_coordinator(listener, security, options.store) => Ok(result?),
        () = reload_security => Ok(()),
        () = signals.wait_for_signal() => Ok(()),
    }
}
