//! `kvfence diagnose`: asks every member about one tenant. `summary` adds up the answers, and `decision` finds the causes.

mod decision;
mod findings;
mod identities;
mod summary;
#[cfg(test)]
mod tests;

use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::future::join_all;
use kvfence_client::ClusterOptions;
use kvfence_client::admin::{AdminError, fetch_evidence, fetch_ring};
use kvfence_core::identity::check_range;
use kvfence_core::limits::MAX_NAME_BYTES;
use kvfence_core::message::Rejection;
use kvfence_node::evidence::{GROWTH_FACTORS, RemovalCause};
use serde_json::{Value, json};

use self::decision::diagnose_tenant;
use self::findings::Finding;
use self::summary::Summary;
use crate::output::{
    escape_control_characters, format_percentage, format_seconds, print_json, print_line, print_table,
};

/// The most identities in the table. The JSON has all.
const MAX_PRINTED_IDENTITY_COUNT: usize = 16;

#[derive(clap::Args)]
pub struct DiagnoseOptions {
    /// The tenant whose misses to explain
    #[arg(long, value_name = "NAME")]
    tenant: String,
    /// Print one line of JSON
    #[arg(long)]
    json: bool,
    /// Time limit for the ring request and for the nodes' answers
    #[arg(long, value_name = "DURATION", default_value = "2s", value_parser = kvfence_node::parse_duration)]
    timeout: Duration,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub async fn print_diagnosis(options: DiagnoseOptions) -> Result<()> {
    let tenant = &options.tenant;
    check_range("the byte length of --tenant", tenant.len(), 1, MAX_NAME_BYTES)?;
    let summary = collect_summary(&options).await?;
    let findings = diagnose_tenant(&summary);
    if options.json {
        return print_json(&convert_to_json(tenant, &summary, &findings));
    }
    print_text(format!("Tenant {tenant}: {}", summary.describe_traffic()))?;
    for (index, finding) in findings.iter().enumerate() {
        let heading = if index == 0 { "Likely cause" } else { "Also" };
        print_line("")?;
        print_text(format!("{heading}: {} ({})", finding.cause.get_title(), finding.cause.as_str()))?;
        finding.evidence.iter().try_for_each(|line| print_text(format!("  Evidence: {line}")))?;
        print_text(format!("  Remedy: {}", finding.cause.get_remedy()))?;
    }
    print_tables(&summary)
}

fn print_text(line: String) -> Result<()> {
    print_line(escape_control_characters(&line))
}

async fn collect_summary(options: &DiagnoseOptions) -> Result<Summary> {
    let config = options.cluster.create_client_config()?;
    let ring = fetch_ring(&config, options.timeout).await?;
    let requests = ring
        .members
        .iter()
        .map(|member| fetch_evidence(&member.address, &options.tenant, &config, options.timeout));
    let (mut answers, mut last_error) = (Vec::new(), None);
    for (member, result) in ring.members.iter().zip(join_all(requests).await) {
        let evidence = match result {
            Ok(json) => Some(
                serde_json::from_str(&json).with_context(|| format!("the answer of {:?}", member.name))?,
            ),
            Err(AdminError::Rejected { rejection: Rejection::Denied, .. }) => {
                bail!("the token does not name the tenant {:?}; use one of that tenant", options.tenant)
            }
            Err(error) => {
                last_error = Some(error);
                None
            }
        };
        answers.push((member.name.to_string(), evidence));
    }
    if answers.iter().all(|answer| answer.1.is_none()) {
        let cause = last_error.map(|error| format!(": {error}")).unwrap_or_default();
        bail!("none of the ring's {} members has answered{cause}", answers.len());
    }
    Ok(Summary::new(&answers))
}

fn print_tables(summary: &Summary) -> Result<()> {
    let requested_count = summary.count_requested_blocks();
    let removals = RemovalCause::ALL.into_iter().zip(&summary.window.removals);
    let rows = Vec::from_iter(removals.filter(|(_, counts)| counts.blocks > 0.0).map(|(cause, counts)| {
        let (age, share) = (counts.age_seconds / counts.blocks, summary.count_removal_misses(cause));
        [cause.as_str().into(), format_seconds(age), format_percentage(share, requested_count)]
    }));
    if !rows.is_empty() {
        print_line("")?;
        print_table(["REMOVED FOR", "MEAN AGE", "MISSED BLOCKS"], rows.into_iter())?;
    }
    let depths = summary.list_depths();
    if !depths.is_empty() {
        print_line("")?;
        let rows = depths.iter().map(|depth| [depth.format_range(), format_percentage(depth.share, 1.0)]);
        print_table(["FIRST BLOCK NOT FOUND", "READS"], rows)?;
    }
    if !summary.identities.is_empty() {
        print_line("")?;
        let rows = summary.identities.iter().take(MAX_PRINTED_IDENTITY_COUNT).map(|identity| {
            [
                identity.format_id(),
                identity.model_version.clone(),
                identity.description.fields.get("layout").cloned().unwrap_or_default(),
                identity.format_part(),
                format_percentage(identity.share, 1.0),
                identity.hit_rate.map_or("-".into(), |rate| format_percentage(rate, 1.0)),
                identity.format_hosts(),
            ]
        });
        print_table(["IDENTITY", "MODEL VERSION", "LAYOUT", "PART", "TRAFFIC", "HIT RATE", "HOSTS"], rows)?;
    }
    Ok(())
}

fn convert_to_json(tenant: &str, summary: &Summary, findings: &[Finding]) -> Value {
    let requested_count = summary.count_requested_blocks();
    let findings = Vec::from_iter(findings.iter().map(|finding| {
        json!({
            "cause": finding.cause.as_str(),
            "share": finding.share,
            "evidence": finding.evidence,
            "remedy": finding.cause.get_remedy(),
            "fields": finding.fields,
        })
    }));
    let removals = RemovalCause::ALL.into_iter().zip(&summary.window.removals);
    let removals = removals.filter(|(_, counts)| counts.blocks > 0.0).map(|(cause, counts)| {
        let gains = GROWTH_FACTORS.into_iter().zip(summary.list_gains(cause));
        json!({
            "reason": cause.as_str(),
            "mean_age_seconds": counts.age_seconds / counts.blocks,
            "share": summary.count_removal_misses(cause) / requested_count,
            "gains": Vec::from_iter(gains.map(|(factor, gain)| json!({"factor": factor, "hit_rate_gain": gain}))),
        })
    });
    let identities = summary.identities.iter().map(|identity| {
        json!({
            "id": identity.format_id(),
            "model_version": identity.model_version,
            "share": identity.share,
            "hit_rate": identity.hit_rate,
            "hosts": identity.host_names,
            "fields": identity.description.fields,
        })
    });
    json!({
        "tenant": tenant,
        "cause": findings[0]["cause"],
        "findings": findings,
        "hit_rate": summary.compute_hit_rate(),
        "half_life_seconds": summary.half_life.as_secs_f64(),
        "idle_seconds": summary.idle_seconds,
        "removals": Vec::from_iter(removals),
        "depths": summary.list_depths(),
        "identities": Vec::from_iter(identities),
        "unavailable_nodes": summary.unavailable_nodes,
        "lost_nodes": summary.lost_members,
    })
}
