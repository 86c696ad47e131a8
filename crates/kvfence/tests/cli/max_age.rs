//! A node's process keeps no copy of a block that has reached its maximum age.

use std::fs::{File, read_to_string};
use std::os::unix::fs::FileExt;

use kvfence_client::{ClientConfig, Identity};

use crate::support::*;

const KEPT_BYTE: u8 = 0x5a;
const EXPIRING_BYTE: u8 = 0xa5;
/// Longer than the fragment that a connection reads ahead.
const PIECE_BYTES: usize = 1024;

/// Returns the bytes of the process's writable memory that are in pieces filled with `value`.
fn count_filled_bytes(pid: u32, value: u8) -> usize {
    let memory = File::open(format!("/proc/{pid}/mem")).unwrap();
    let maps = read_to_string(format!("/proc/{pid}/maps")).unwrap();
    let count_in_mapping = |line: &str| {
        let (start, end) = line.split_once(" rw-p")?.0.split_once('-')?;
        let [start, end] = [start, end].map(|address| u64::from_str_radix(address, 16).unwrap());
        let mut bytes = vec![0; (end - start) as usize];
        // The mapping may have ended since it was listed.
        memory.read_exact_at(&mut bytes, start).ok()?;
        Some(bytes.chunks(PIECE_BYTES).filter(|piece| *piece == [value; PIECE_BYTES]).count() * PIECE_BYTES)
    };
    maps.lines().filter_map(count_in_mapping).sum()
}

#[test]
fn expired_blocks_are_misses_and_leave_the_memory_of_the_node() {
    let cluster = start_cluster_with_flags(1, "--tenant-max-age acme=2s");
    let client =
        create_client(ClientConfig { host_cache_bytes: Some(0), ..ClientConfig::new(cluster.get_seeds()) });
    let blocks =
        [("other", 4096, KEPT_BYTE), ("acme", 3 << 20, EXPIRING_BYTE), ("acme", 200 << 10, EXPIRING_BYTE)];
    let chains = blocks.map(|(tenant, block_bytes, value)| {
        let identity = Identity::builder(tenant, "v1", "layout").block_bytes(block_bytes).build().unwrap();
        let keys = identity.derive_keys(&[1; 1024]).unwrap();
        assert_eq!(client.store(&keys, &vec![value; 4 * block_bytes], TIMEOUT).unwrap().prefix_blocks, 4);
        keys
    });
    let restore_all = || {
        let mut buffer = vec![0; 12 << 20];
        chains.each_ref().map(|keys| client.restore(keys, &mut buffer, TIMEOUT).unwrap().prefix_blocks)
    };
    wait_until("the blocks expire despite reads", || restore_all() == [4, 0, 0]);
    let pid = cluster.nodes[0].process.pid();
    wait_until("the bytes are erased", || count_filled_bytes(pid, EXPIRING_BYTE) == 0);
    assert!(count_filled_bytes(pid, KEPT_BYTE) >= 4 * 4096);
}

#[test]
fn a_flag_can_override_a_maximum_age_of_the_file_but_cannot_drop_it() {
    let directory = tempfile::tempdir().unwrap();
    let path = write_file(directory.path(), "node.toml", "[tenant_max_age]\nacme = '1h'");
    let flags = format!("--config {path} --tenant-max-age globex=1h");
    let cluster = start_cluster_with_flags(1, &format!("{flags},acme=2h"));
    // With this `--memory`, a node that accepted the flags would exit too.
    let arguments = format!(
        "node --name new --listen 127.0.0.1:0 --memory 1KiB --membership {} {flags}",
        cluster.membership_url
    );
    expect_error(&mut create_command(&arguments), "omits its tenant \"acme\"");
}
