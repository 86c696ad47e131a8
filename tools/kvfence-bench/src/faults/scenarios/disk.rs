//! Nodes that have most of their blocks only on disk.

use std::fs::OpenOptions;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use anyhow::{Context, Result};
use kvfence_node::status::DiskStatus;

use super::millis;
use super::tenants::purge_tenant;
use crate::faults::harness::{HEALTHY_HIT_RATE, Harness};
use crate::faults::history::{Record, to_micros};
use crate::faults::load_only::EXPIRING_TENANT;
use crate::faults::testbed::{TestbedConfig, wait_until};

const DISK_BYTES: u64 = 64 << 20;
const MAX_AGE: Duration = Duration::from_secs(2);
const PURGED_TENANT: &str = "other";

pub fn add_disks(config: &mut TestbedConfig) {
    (config.memory_bytes, config.disk_bytes) = (2 << 20, Some(DISK_BYTES));
    config.node_arguments.extend([
        "--disk-write-limit=1GB/s".into(),
        "--disk-index-memory=4MiB".into(),
        format!("--tenant-max-age={EXPIRING_TENANT}={}ms", MAX_AGE.as_millis()),
    ]);
}

pub fn add_traced_disks(config: &mut TestbedConfig) {
    add_disks(config);
    config
        .node_arguments
        .extend(["--log=info,moves=trace", "--log-format=json", "--drain-timeout=0s"].map(String::from));
}

fn fetch_disk_status(harness: &Harness, index: usize) -> Result<DiskStatus> {
    harness.testbed.connect_directly(index)?.fetch_status()?.disk.context("the node has no disk")
}

/// Also starts a load of `PURGED_TENANT` and `EXPIRING_TENANT`.
fn start_loads(harness: &mut Harness) -> Result<()> {
    harness.history.append(&Record::MaxAge { tenant: EXPIRING_TENANT.into(), max_age: to_micros(MAX_AGE) });
    harness.start_default_loads()?;
    let mut spec = harness.create_load_spec();
    let model = spec.workload.models[0].clone();
    spec.workload.models = [PURGED_TENANT, EXPIRING_TENANT]
        .map(|tenant| model.derive_variant(|model| model.fields.tenant = tenant.into()))
        .into();
    (spec.workload.prompt_count, spec.workload.prompts_per_second) = (60, 1);
    harness.start_load("reader", &spec).map(drop)
}

pub fn damage_disks(harness: &mut Harness) -> Result<()> {
    start_loads(harness)?;
    let span = harness.run_for(MAX_AGE * harness.select_form(2, 10));
    harness.expect_hit_rate("from disk", span, HEALTHY_HIT_RATE);
    let DiskStatus { read_bytes, expired_blocks, .. } = fetch_disk_status(harness, 0)?;
    let is_used = read_bytes > harness.testbed.config.memory_bytes && expired_blocks > 0;
    harness.require(
        is_used,
        format!("one node read {read_bytes} bytes from disk, and {expired_blocks} records expired"),
    );

    harness.add_note("add a node during a purge, and drain another");
    purge_tenant(harness, PURGED_TENANT, None, |harness| harness.testbed.add_nodes(1))?;
    harness.testbed.terminate_node(3)?;
    harness.expect_recovery("the moves")?;
    harness.history.append(&Record::MinRewriteCount(100));

    harness.add_note("kill node 2, and restart it on its file");
    harness.testbed.kill_node(2)?;
    harness.testbed.respawn_node(2)?;
    harness.expect_recovery("the crash")?;

    harness.add_note("give node 0 the file of node 1, and truncate that");
    let directory = harness.testbed.disk_directory.as_ref().context("the testbed has no disks")?.path();
    let paths = [0, 1].map(|index| directory.join(format!("{}.disk", harness.testbed.get_node_name(index))));
    let open_file = |path| OpenOptions::new().write(true).open(path);
    open_file(&paths[0])?.write_all_at(&std::fs::read(&paths[1])?, 0)?;
    open_file(&paths[1])?.set_len(1 << 20)?;
    for index in [0, 1] {
        wait_until("a read has failed", || Ok(fetch_disk_status(harness, index)?.read_error_count > 0))?;
    }
    // The memory of these two nodes and the other disks still serve.
    let span = harness.run_for(millis(2000));
    harness.expect_hit_rate("with two damaged disks", span, 0.05);
    harness.testbed.wait_for_full_ring()
}

/// Waits until node `index` has rejoined, and requires that its disk had one of the `expected` outcomes.
fn require_import(harness: &mut Harness, index: usize, expected: &[&str]) -> Result<()> {
    harness.testbed.wait_for_full_ring()?;
    let DiskStatus { last_import, imported_blocks, .. } = fetch_disk_status(harness, index)?;
    harness.require(
        expected.contains(&&*last_import) && (last_import != "kept" || imported_blocks > 0),
        format!("the import of node {index} is {last_import}, with {imported_blocks} blocks; expected {expected:?}"),
    );
    harness.run_for(MAX_AGE);
    Ok(())
}

pub fn restart_with_disks(harness: &mut Harness) -> Result<()> {
    start_loads(harness)?;
    harness.run_for(MAX_AGE * harness.select_form(1, 10));

    harness.add_note("restart node 0, and purge during its absence");
    harness.testbed.terminate_node(0)?;
    let directory = harness.testbed.disk_directory.as_ref().context("the testbed has no disks")?.path();
    let path = directory.join(format!("{}.disk.checkpoint", harness.testbed.get_node_name(0)));
    let stale_checkpoint = std::fs::read(&path)?;
    purge_tenant(harness, PURGED_TENANT, None, |_| Ok(()))?;
    harness.testbed.respawn_node(0)?;
    require_import(harness, 0, &["kept"])?;

    let epoch = harness.testbed.find_epoch(1);
    harness.pause_node(1)?;
    harness.testbed.wait_for_removal(epoch)?;
    purge_tenant(harness, PURGED_TENANT, None, |_| Ok(()))?;
    harness.resume_node(1)?;
    require_import(harness, 1, &["kept"])?;

    // Peers keep a key for 30 s after its use, so the two purges since this checkpoint are applied again.
    harness.add_note("kill node 0, and give it its old checkpoint");
    harness.testbed.kill_node(0)?;
    std::fs::write(&path, stale_checkpoint)?;
    harness.testbed.respawn_node(0)?;
    require_import(harness, 0, &["kept", "no_key"])?;

    harness.add_note("restart node 2 after a purge and a wipe");
    harness.testbed.terminate_node(2)?;
    purge_tenant(harness, PURGED_TENANT, None, |_| Ok(()))?;
    harness.testbed.wipe_store()?;
    harness.testbed.respawn_node(2)?;
    require_import(harness, 2, &["other_generation"])?;
    harness.expect_recovery("the restarts").map(drop)
}
