//! `kvfence purge`.

use std::io::{self, Write};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::builder::NonEmptyStringValueParser;
use kvfence_client::ClusterOptions;
use kvfence_client::admin::{AdminError, PurgeCall};
use kvfence_core::membership::MAX_MEMBER_TIMEOUT;
use kvfence_core::message::purge::{PurgeWait, PurgeWaitCause};

use crate::output::print_line;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(60);
/// A wait is reported again once its end has moved by more than this.
const ESTIMATE_TOLERANCE: Duration = Duration::from_secs(15);
/// The purge is complete in this release's ring, and a ring of an earlier release is running.
const OLD_RING_EXIT_CODE: i32 = 3;

#[derive(clap::Args)]
pub struct PurgeOptions {
    /// Tenant whose blocks are removed
    #[arg(long, value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    tenant: String,
    /// Remove only the blocks of this model version
    #[arg(long, value_name = "VERSION", value_parser = NonEmptyStringValueParser::new())]
    model_version: Option<String>,
    /// Time limit [default: 60s, plus any wait that the nodes announce]
    #[arg(long, value_name = "DURATION", value_parser = kvfence_node::parse_duration)]
    timeout: Option<Duration>,
    /// State that no node runs which `kvfence status` does not list, so that the purge need not wait for such nodes
    #[arg(long)]
    old_nodes_stopped: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub async fn purge_blocks(options: PurgeOptions) -> Result<()> {
    let PurgeOptions { tenant, model_version, timeout, old_nodes_stopped, cluster } = options;
    let config = cluster.create_client_config()?;
    let mut call = PurgeCall::new(&tenant, model_version.as_deref(), timeout.unwrap_or(DEFAULT_TIMEOUT));
    (call.extends_timeout, call.are_old_nodes_stopped) = (timeout.is_none(), old_nodes_stopped);
    let mut last_report: Option<(PurgeWait, Instant)> = None;
    let purge = call.run(&config, |wait| {
        let is_reported = last_report.is_some_and(|(last, reported_at)| {
            last.cause == wait.cause
                && (wait.cause == PurgeWaitCause::SecondRing
                    || reported_at.elapsed() + wait.remaining <= last.remaining + ESTIMATE_TOLERANCE)
        });
        if !is_reported {
            last_report = Some((wait, Instant::now()));
            if let Some(remedy) = describe_remedy(wait, old_nodes_stopped) {
                _ = writeln!(
                    io::stderr(),
                    "The purge is recorded, and reachable nodes apply it at once; {wait}.\n{remedy}"
                );
            }
        }
    });
    let result = purge.await;
    if let Err(error @ AdminError::OldRing { .. }) = &result {
        _ = writeln!(io::stderr(), "error: {error}");
        std::process::exit(OLD_RING_EXIT_CODE);
    }
    let block_count = result.context("the purge is not confirmed")?;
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

/// Returns how the operator can end `wait`, or `None` for the wait that every purge has.
fn describe_remedy(wait: PurgeWait, has_statement: bool) -> Option<String> {
    let remedy = match wait.cause {
        PurgeWaitCause::Leases if wait.remaining <= MAX_MEMBER_TIMEOUT * 2 => return None,
        PurgeWaitCause::Leases => {
            return Some(
                "Members that cannot reach the membership store serve until their --outage-limit has passed. To end \
                 the wait, restore their connection to it, or stop them."
                    .to_owned(),
            );
        }
        PurgeWaitCause::LostMembers { .. } => "If those nodes have stopped",
        PurgeWaitCause::SecondRing => {
            "Give those nodes this ring's --membership, or another --cluster-name. If you stop them instead"
        }
        PurgeWaitCause::HiddenNodes => "If `kvfence status` lists every node that is running",
    };
    let limits = match has_statement {
        true => {
            "\nThe flag covers only nodes that were outside the ring when the command started. Without a token for all \
             tenants, it ends no wait for a second ring or behind another tenant's purge."
        }
        false => "",
    };
    Some(format!("{remedy}, repeat the command with --old-nodes-stopped to end the wait.{limits}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_wait_for_leases_has_a_remedy_and_it_is_not_the_flag() {
        let describe_leases = |seconds| {
            describe_remedy(
                PurgeWait { cause: PurgeWaitCause::Leases, remaining: Duration::from_secs(seconds) },
                false,
            )
        };
        assert_eq!(describe_leases(7), None);
        let remedy = describe_leases(90).unwrap();
        assert!(remedy.contains("restore their connection") && !remedy.contains("--old-nodes-stopped"));
    }
}
