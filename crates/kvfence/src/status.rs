//! `kvfence status`.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use kvfence_client::ClusterOptions;
use kvfence_client::admin::fetch_ring;
use kvfence_core::ring::Ring;
use serde_json::{Value, json};

use crate::output::{escape_control_characters, format_percentage, print_json, print_line, print_table};
use crate::snapshot::{
    MemberSnapshot, collect_snapshots, describe_revocations, format_summary, list_warnings,
};

#[derive(clap::Args)]
pub struct StatusOptions {
    /// Print one line of JSON, with all counters
    #[arg(long)]
    json: bool,
    /// Time limit for the ring request and for the nodes' answers
    #[arg(long, value_name = "DURATION", default_value = "1s", value_parser = kvfence_node::parse_duration)]
    timeout: Duration,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub async fn print_status(options: StatusOptions) -> Result<()> {
    let config = options.cluster.create_client_config()?;
    let ring = fetch_ring(&config, options.timeout).await?;
    let snapshots = collect_snapshots(&ring, &config, options.timeout).await;
    if options.json {
        print_json(&json!({
            "generation": ring.version.generation.to_string(),
            "revision": ring.version.revision,
            "lost_epochs": ring.lost_epochs.iter().map(ToString::to_string).collect::<Vec<_>>(),
            "warnings": list_warnings(&ring, &snapshots),
            "nodes": snapshots.iter().map(convert_to_json).collect::<Vec<_>>(),
        }))?;
    } else {
        print_snapshots(&ring, &snapshots)?;
    }
    let is_serving = snapshots.iter().any(MemberSnapshot::is_serving);
    ensure!(is_serving, "none of the ring's {} members is serving", snapshots.len());
    Ok(())
}

fn print_snapshots(ring: &Ring, snapshots: &[MemberSnapshot]) -> Result<()> {
    print_line(format_summary(ring, snapshots))?;
    let header = [
        "NODE",
        "ADDRESS",
        "STATE",
        "IN RING",
        "EPOCH",
        "WEIGHT",
        "MEMORY",
        "USED",
        "BLOCKS",
        "CONNECTIONS",
        "UPTIME",
        "RELEASE",
        "MOVES",
    ];
    print_table(header, snapshots.iter().map(format_row))?;
    let disk_rows: Vec<_> = snapshots.iter().filter_map(format_disk_row).collect();
    if !disk_rows.is_empty() {
        print_line("")?;
        print_table(
            ["NODE", "DISK", "USED", "BLOCKS", "INDEX", "WRITTEN", "READ", "ERRORS", "IMPORT"],
            disk_rows.into_iter(),
        )?;
    }
    for snapshot in snapshots {
        if let Err(error) = &snapshot.status {
            print_line(escape_control_characters(&format!("{}: {}", snapshot.member.name, error.message)))?;
        }
    }
    describe_revocations(snapshots).into_iter().chain(list_warnings(ring, snapshots)).try_for_each(print_line)
}

fn convert_to_json(snapshot: &MemberSnapshot) -> Value {
    json!({
        "name": snapshot.member.name,
        "address": snapshot.member.address,
        "epoch": snapshot.member.epoch.to_string(),
        "weight": snapshot.member.weight,
        "state": snapshot.get_state(),
        "member_state": snapshot.get_member_state(),
        "status": snapshot.status.as_ref().ok(),
        "error": snapshot.status.as_ref().err().map(|error| &error.message),
    })
}

fn format_disk_row(snapshot: &MemberSnapshot) -> Option<[String; 9]> {
    let ([size, used, blocks], disk) =
        (snapshot.format_disk()?, snapshot.status.as_ref().ok()?.disk.as_ref()?);
    let index = format_percentage(disk.index_bytes as f64, disk.index_capacity_bytes as f64);
    let [written, read] =
        [disk.written_bytes + disk.copied_bytes, disk.read_bytes].map(|bytes| ByteSize(bytes).to_string());
    let errors = (disk.read_error_count + disk.write_error_count).to_string();
    Some([
        snapshot.member.name.to_string(),
        size,
        used,
        blocks,
        index,
        written,
        read,
        errors,
        disk.last_import.clone(),
    ])
}

fn format_row(snapshot: &MemberSnapshot) -> [String; 13] {
    let [memory, used, blocks, connections, uptime, release] = match &snapshot.status {
        Ok(status) => [
            ByteSize(status.memory.capacity_bytes).to_string(),
            format_percentage(status.memory.used_bytes as f64, status.memory.capacity_bytes as f64),
            status.memory.block_count.to_string(),
            status.connection_count.to_string(),
            humantime::format_duration(Duration::from_secs(status.uptime_seconds as u64)).to_string(),
            status.version.clone(),
        ],
        Err(_) => ["-"; 6].map(str::to_owned),
    };
    let member = &snapshot.member;
    let (name, address, state) =
        (member.name.to_string(), member.address.to_string(), snapshot.get_state().into());
    let (epoch, weight) = (snapshot.format_short_epoch(), member.weight.to_string());
    let (member_state, moves) = (snapshot.get_member_state().into(), snapshot.format_moves());
    [
        name,
        address,
        state,
        member_state,
        epoch,
        weight,
        memory,
        used,
        blocks,
        connections,
        uptime,
        release,
        moves,
    ]
}
