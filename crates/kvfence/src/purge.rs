//! `kvfence purge`.

use std::time::Duration;

use anyhow::{Context, Result};
use clap::builder::NonEmptyStringValueParser;
use kvfence_client::ClusterOptions;

use crate::output::print_line;

#[derive(clap::Args)]
pub struct PurgeOptions {
    /// Tenant whose blocks are removed
    #[arg(long, value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    tenant: String,
    /// Remove only the blocks of this model version
    #[arg(long, value_name = "VERSION", value_parser = NonEmptyStringValueParser::new())]
    model_version: Option<String>,
    /// Time to wait for every node to apply the purge or lose its lease
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = kvfence_node::parse_duration)]
    timeout: Duration,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub async fn purge_blocks(options: PurgeOptions) -> Result<()> {
    let PurgeOptions { tenant, model_version, timeout, cluster } = options;
    let config = cluster.create_client_config()?;
    let purge = kvfence_client::admin::purge(&config, &tenant, model_version.as_deref(), timeout);
    let block_count = purge.await.context("the purge is not confirmed")?;
    let scope = match model_version {
        Some(version) => format!("model version {version:?} of tenant {tenant:?}"),
        None => format!("tenant {tenant:?}"),
    };
    match block_count {
        0 => print_line(format_args!("No block matched {scope}. Names are compared exactly.")),
        1 => print_line(format_args!("Purged {scope}: removed 1 block.")),
        _ => print_line(format_args!("Purged {scope}: removed {block_count} blocks.")),
    }
}
