//! The alerts of the disk tier.

use std::fs::OpenOptions;
use std::os::unix::fs::FileExt;

use kvfence_client::{Identity, KeyChain};
use tempfile::TempDir;

use super::Scenario;
use super::evaluation::scrape_metrics;
use crate::support::*;

const LARGE_BLOCK_BYTES: usize = 1 << 20;
const DISK_BYTES: usize = 128 << 20;

fn start_scenario(flags: &str) -> (Scenario, TempDir) {
    // `/tmp` may lack `O_DIRECT`.
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let disk = format!("--disk={}/disk:{DISK_BYTES}", directory.path().display());
    (Scenario::start(1, &format!("{disk} {flags}")), directory)
}

fn store_block(scenario: &Scenario, number: u32) -> KeyChain {
    let identity = Identity::builder("bulk", "v1", "layout").block_bytes(LARGE_BLOCK_BYTES).build().unwrap();
    let keys = identity.derive_keys(&[number; 256]).unwrap();
    assert_eq!(scenario.client.store(&keys, &vec![7; LARGE_BLOCK_BYTES], TIMEOUT).unwrap().prefix_blocks, 1);
    keys
}

#[test]
fn drive_whose_records_are_damaged() {
    let (scenario, directory) = start_scenario("--disk-write-limit=1GB/s --tenant-quota=bulk=4MiB");
    let write_block = |number| {
        let keys = store_block(&scenario, number);
        scenario.wait_for_sum("disk_written_bytes", f64::from(number) * LARGE_BLOCK_BYTES as f64);
        keys
    };
    let chains: Vec<_> = (1..=24).map(write_block).collect();
    let file = OpenOptions::new().write(true).open(directory.path().join("disk")).unwrap();
    file.write_all_at(&vec![0; DISK_BYTES], 0).unwrap();
    let mut buffer = vec![0; LARGE_BLOCK_BYTES];
    for keys in chains {
        scenario.client.restore(&keys, &mut buffer, TIMEOUT).unwrap();
    }
    scenario.expect_alerts(&["KvfenceDriveOutOfUse"]);
}

#[test]
fn stores_above_the_write_limit() {
    let (scenario, _directory) = start_scenario("--disk-write-limit=100kB/s");
    for number in 0..96 {
        store_block(&scenario, number);
    }
    let metrics = scenario.wait_for_sum("tenant_disk_restriction", 1.0);
    scenario.expect_alerts_in(metrics, &["KvfenceDiskWriteLimitReached"]);
}

/// A test cannot slow down a real drive, so it raises the node's counter.
#[test]
fn blocks_that_leave_memory_before_their_write() {
    let (scenario, _directory) = start_scenario("--disk-write-limit=1GB/s");
    let mut metrics = scrape_metrics(&scenario.admin_addresses);
    *metrics.get_mut(r#"kvfence_disk_dropped_blocks_total{job="kvfence",instance="0",}"#).unwrap() += 1.0;
    scenario.expect_alerts_in(metrics, &["KvfenceDiskBehind"]);
}
