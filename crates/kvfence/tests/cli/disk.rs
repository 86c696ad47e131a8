//! Nodes with real disk files.

use std::fs::OpenOptions;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use kvfence_client::{Client, ClientConfig, Identity, KeyChain, Reason};
use kvfence_core::credential::Claims;
use kvfence_core::membership::{PeerReply, PeerRequest};
use kvfence_core::message::{CommitId, Reply, Request, Response};
use kvfence_core::ring::Epoch;
use kvfence_core::time::Timestamp;
use kvfence_disk::block::AgeOrigin;
use kvfence_disk::io::checkpoint::{CheckpointError, ImportedIndex};
use kvfence_disk::io::{HEADER_BYTES, create_state};
use kvfence_disk::layout::DriveLayout;
use kvfence_disk::state::Config;
use kvfence_local::{ClusterConfig, LocalCluster, fetch_page};
use kvfence_net::{ClientSecurity, connect};
use serde_json::Value;
use tempfile::TempDir;

use crate::support::*;

const MIB: u64 = 1 << 20;
const CHAIN_BLOCKS: usize = 8;
/// Not a multiple of a sector.
const LARGE_BLOCK_BYTES: usize = (256 << 10) - 100;
/// Twice the memory of a node.
const CHAIN_COUNT: u32 = 16;

/// `/tmp` may lack `O_DIRECT`.
fn create_directory() -> TempDir {
    tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

struct Fixture {
    cluster: LocalCluster,
    client: Client,
    directory: TempDir,
}

fn create_chain(tenant: &str, number: u32) -> (KeyChain, Vec<u8>) {
    let identity = Identity::builder(tenant, "v1", "layout").block_bytes(LARGE_BLOCK_BYTES).build().unwrap();
    let pattern = format!("plaintext of chain {number};").into_bytes();
    let mut content = pattern.repeat(CHAIN_BLOCKS * LARGE_BLOCK_BYTES / pattern.len() + 1);
    content.truncate(CHAIN_BLOCKS * LARGE_BLOCK_BYTES);
    (identity.derive_keys(&[number; CHAIN_BLOCKS * 256]).unwrap(), content)
}

fn connect_client(cluster: &LocalCluster) -> Client {
    create_client(ClientConfig { host_cache_bytes: Some(0), ..ClientConfig::new(cluster.get_seeds()) })
}

impl Fixture {
    fn start(node_count: usize, flags: &str) -> Self {
        let directory = create_directory();
        let config = create_cluster_config(node_count, &format!("--disk-write-limit=1GB/s {flags}"));
        let config = ClusterConfig {
            memory_bytes: 16 * MIB,
            disk: Some((directory.path().into(), 128 * MIB)),
            ..config
        };
        let cluster = LocalCluster::start(config).unwrap();
        let client = connect_client(&cluster);
        Self { cluster, client, directory }
    }

    fn get_disk_path(&self) -> PathBuf {
        self.directory.path().join("cache-0.disk")
    }

    fn list_statuses(&self) -> Vec<Value> {
        fetch_members(&self.cluster.get_seeds()).iter().map(|member| member["status"].clone()).collect()
    }

    fn sum_field(&self, pointer: &str) -> u64 {
        self.list_statuses().iter().filter_map(|status| status.pointer(pointer)?.as_u64()).sum()
    }

    /// Waits for the writes after each chain, because a block that leaves memory before its write is lost.
    fn store_chains(&self, tenant: &str, numbers: std::ops::Range<u32>) {
        let mut written_bytes = self.sum_field("/disk/written_bytes");
        for number in numbers {
            let (keys, content) = create_chain(tenant, number);
            assert_eq!(self.client.store(&keys, &content, TIMEOUT).unwrap().prefix_blocks, CHAIN_BLOCKS);
            written_bytes += content.len() as u64;
            wait_until("the chain is written", || self.sum_field("/disk/written_bytes") >= written_bytes);
        }
    }

    /// Checks the bytes of each hit, and returns the reasons of all blocks.
    fn restore_chains(&self, tenant: &str) -> Vec<Reason> {
        let restore_chain = |number| {
            let (keys, content) = create_chain(tenant, number);
            let mut buffer = vec![0; content.len()];
            let outcome = self.client.restore(&keys, &mut buffer, TIMEOUT).unwrap();
            let hit_bytes = outcome.prefix_blocks * LARGE_BLOCK_BYTES;
            assert!(buffer[..hit_bytes] == content[..hit_bytes], "chain {number} has wrong bytes");
            outcome.blocks.into_iter().map(|block| block.reason)
        };
        (0..CHAIN_COUNT).flat_map(restore_chain).collect()
    }

    fn count_hits(&self, tenant: &str) -> usize {
        self.restore_chains(tenant).into_iter().filter(|&reason| reason == Reason::Ok).count()
    }
}

const BLOCK_COUNT: usize = CHAIN_COUNT as usize * CHAIN_BLOCKS;

#[test]
fn t9_evicted_blocks_are_hits_and_are_written_once_without_plaintext() {
    let fixture = Fixture::start(1, "");
    fixture.store_chains("acme", 0..CHAIN_COUNT);
    let written_bytes = fixture.sum_field("/disk/written_bytes");
    for _ in 0..10 {
        assert_eq!(fixture.count_hits("acme"), BLOCK_COUNT);
    }
    for (keys, content) in (0..CHAIN_COUNT).map(|number| create_chain("acme", number)) {
        assert_eq!(fixture.client.lookup(&keys, TIMEOUT).prefix_blocks, CHAIN_BLOCKS);
        let outcome = fixture.client.store(&keys, &content, TIMEOUT).unwrap();
        assert!(outcome.blocks.iter().all(|block| block.reason == Reason::AlreadyPresent));
    }
    assert_eq!(fixture.sum_field("/disk/written_bytes"), written_bytes);
    assert!(fixture.sum_field("/disk/read_bytes") >= 5 * written_bytes);
    let file = std::fs::read(fixture.get_disk_path()).unwrap();
    assert!(file.len() as u64 <= 128 * MIB && !file.windows(9).any(|bytes| bytes == b"plaintext"));
}

#[test]
fn purge_covers_the_disk_and_counts_each_copy_once() {
    let fixture = Fixture::start(1, "");
    fixture.store_chains("other", 0..CHAIN_COUNT);
    fixture.store_chains("acme", 0..CHAIN_COUNT);
    expect_success(&mut create_command(&format!(
        "purge --tenant acme --seeds {}",
        fixture.cluster.get_seeds()[0]
    )));
    assert_eq!(fixture.sum_field("/counters/purged_blocks"), BLOCK_COUNT as u64);
    assert_eq!([fixture.count_hits("acme"), fixture.count_hits("other")], [0, BLOCK_COUNT]);
}

#[test]
fn t7_damaged_file_gives_disk_failed_and_new_stores_succeed() {
    let fixture = Fixture::start(1, "");
    fixture.store_chains("acme", 0..CHAIN_COUNT);
    let file = OpenOptions::new().write(true).open(fixture.get_disk_path()).unwrap();
    file.write_all_at(&vec![1; 20 << 20], 0).unwrap();
    file.set_len(20 * MIB).unwrap();
    let reasons = fixture.restore_chains("acme");
    assert!(reasons.contains(&Reason::DiskFailed), "{reasons:?}");
    assert!(fixture.sum_field("/counters/disk_failed_gets") > 0);
    for (keys, content) in (0..CHAIN_COUNT).map(|number| create_chain("acme", number)) {
        assert_eq!(fixture.client.store(&keys, &content, TIMEOUT).unwrap().prefix_blocks, CHAIN_BLOCKS);
    }
    assert!(fixture.count_hits("acme") > 0);
}

#[test]
fn drain_moves_the_blocks_on_disk() {
    let mut fixture = Fixture::start(1, "");
    // Blocks from memory wait for no drive, so they are at most the share of the receiver's memory that eviction spares.
    let mut spec = fixture.cluster.create_node_spec(1).unwrap();
    spec.arguments.push("--memory=4MiB".into());
    fixture.cluster.add_nodes(vec![spec]).unwrap();
    wait_until("the node is ready", || {
        fetch_page(&fixture.cluster.nodes[1].admin_address, "/readyz").is_ok()
    });
    fixture.store_chains("acme", 0..CHAIN_COUNT);
    fixture.store_chains("other", 0..CHAIN_COUNT);
    let mut node = fixture.cluster.nodes.remove(1);
    node.process.request_termination().unwrap();
    wait_until("the node has exited", || node.process.get_exit_status().unwrap().is_some());
    assert_eq!([fixture.count_hits("acme"), fixture.count_hits("other")], [BLOCK_COUNT; 2]);
}

impl Fixture {
    /// Returns two nodes with blocks that no drain moves.
    fn start_filled(flags: &str) -> Self {
        let fixture = Self::start(2, &format!("--drain-timeout=0s {flags}"));
        fixture.store_chains("acme", 0..CHAIN_COUNT);
        fixture.store_chains("other", 0..CHAIN_COUNT);
        fixture
    }

    fn get_checkpoint_path(&self) -> PathBuf {
        self.get_disk_path().with_extension("disk.checkpoint")
    }

    fn stop_node(&mut self) {
        assert!(self.cluster.terminate_node(0).unwrap().success());
    }

    /// Returns the outcome of the first node's import, once the client uses that node.
    fn wait_for_import(&self) -> String {
        self.cluster.wait_until_ready(0).unwrap();
        self.cluster.wait_for_complete_rings().unwrap();
        self.list_statuses()[0]["disk"]["last_import"].as_str().unwrap().into()
    }

    fn start_node(&mut self) -> String {
        self.cluster.respawn_node(0).unwrap();
        self.wait_for_import()
    }

    fn purge_tenant(&self, tenant: &str) {
        expect_success(&mut create_command(&format!(
            "purge --tenant {tenant} --seeds {}",
            self.cluster.get_seeds()[1]
        )));
    }

    fn expect_purged_and_kept_tenants(&self) {
        wait_until("the client finds all blocks", || self.count_hits("other") == BLOCK_COUNT);
        assert_eq!(self.count_hits("acme"), 0);
    }
}

#[test]
fn t4_t10_restart_keeps_the_disk_without_the_blocks_of_a_purge() {
    let mut fixture = Fixture::start_filled("");
    fixture.stop_node();
    let checkpoint = std::fs::read(fixture.get_checkpoint_path()).unwrap();
    assert!(!checkpoint.windows(5).any(|bytes| bytes == b"other"));
    fixture.purge_tenant("acme");
    assert_eq!(fixture.start_node(), "kept");
    fixture.expect_purged_and_kept_tenants();
    wait_until("the checkpoint is deleted", || !fixture.get_checkpoint_path().exists());
    let metrics = fetch_page(&fixture.cluster.nodes[0].admin_address, "/metrics").unwrap();
    assert!(metrics.contains("kvfence_disk_imports_total 1"), "{metrics}");

    fixture.cluster.kill_node(0).unwrap();
    assert_eq!(fixture.start_node(), "no_checkpoint");
}

#[test]
fn t4_pause_keeps_the_disk_without_the_blocks_of_a_purge() {
    let mut fixture = Fixture::start_filled("");
    // The peer has the key once it has checked the node's address.
    fixture.purge_tenant("unused");
    fixture.cluster.pause_node(0).unwrap();
    fixture.purge_tenant("acme");
    fixture.cluster.resume_node(0).unwrap();
    wait_until("the node has imported its disk", || fixture.sum_field("/disk/import_count") == 1);
    fixture.expect_purged_and_kept_tenants();
}

#[test]
fn damaged_or_unwritable_checkpoint_leaves_an_empty_node_that_works() {
    let mut fixture = Fixture::start_filled("");
    fixture.stop_node();
    let file = OpenOptions::new().write(true).open(fixture.get_checkpoint_path()).unwrap();
    file.write_all_at(&[0; 16], file.metadata().unwrap().len() / 2).unwrap();
    assert_eq!(fixture.start_node(), "bad_checkpoint");
    fixture.store_chains("third", 0..CHAIN_COUNT);

    let path = fixture.get_checkpoint_path();
    wait_until("the checkpoint is deleted", || !path.exists());
    let fallback_paths = (1..=7).map(|number| path.with_added_extension(format!("kvfence-{number}")));
    fallback_paths.chain([path.clone()]).for_each(|path| std::fs::create_dir(path).unwrap());
    fixture.stop_node();
    assert_eq!(fixture.start_node(), "bad_checkpoint");
}

#[test]
fn checkpoint_with_a_damaged_start_costs_only_one_restart() {
    let mut fixture = Fixture::start_filled("");
    fixture.stop_node();
    std::fs::write(fixture.get_checkpoint_path(), [0; 4096]).unwrap();
    assert_eq!(fixture.start_node(), "bad_checkpoint");
    fixture.client = connect_client(&fixture.cluster);
    fixture.store_chains("third", 0..CHAIN_COUNT);
    fixture.stop_node();
    assert_eq!(fixture.start_node(), "kept");
    wait_until("the client finds all blocks", || fixture.count_hits("third") == BLOCK_COUNT);
    let fallback_path = fixture.get_checkpoint_path().with_added_extension("kvfence-1");
    wait_until("the checkpoint is deleted", || !fallback_path.exists());
    // The node cannot distinguish this file from another program's.
    assert_eq!(std::fs::read(fixture.get_checkpoint_path()).unwrap(), [0; 4096]);
}

#[test]
fn checkpoint_uses_a_fallback_path_beside_a_directory() {
    let mut fixture = Fixture::start_filled("");
    let path = fixture.get_checkpoint_path();
    std::fs::create_dir(&path).unwrap();
    std::os::unix::fs::symlink("missing", path.with_added_extension("kvfence-1")).unwrap();
    fixture.stop_node();
    assert_eq!(fixture.start_node(), "kept", "the checkpoint has used no fallback path");
}

#[test]
fn checkpoint_of_a_deleted_disk_file_is_not_imported() {
    let mut fixture = Fixture::start_filled("");
    fixture.stop_node();
    assert!(fixture.get_checkpoint_path().is_file());
    std::fs::remove_file(fixture.get_disk_path()).unwrap();
    assert_eq!(fixture.start_node(), "no_checkpoint");
}

impl Fixture {
    /// Returns two filled nodes, of which the first has the drives `a`, `b` and `c`.
    fn start_with_three_drives() -> Self {
        let mut fixture = Self::start(2, "--drain-timeout=0s");
        fixture.stop_node();
        for name in ["a", "b", "c"] {
            std::fs::create_dir(fixture.directory.path().join(name)).unwrap();
        }
        fixture.cluster.nodes[0].spec.arguments.push("--weight=10000".into());
        fixture.start_with_drives(["a", "b", "c"]);
        // A client that still avoids the restarted node would leave duplicates on its peer.
        fixture.client = connect_client(&fixture.cluster);
        fixture.store_chains("acme", 0..CHAIN_COUNT);
        fixture.store_chains("other", 0..2 * CHAIN_COUNT);
        fixture
    }

    fn get_drive_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name).join("blocks")
    }

    fn start_with_drives(&mut self, names: [&str; 3]) -> String {
        let flags = names.map(|name| format!("--disk={}:64MiB", self.get_drive_path(name).display()));
        let arguments = &mut self.cluster.nodes[0].spec.arguments;
        arguments.retain(|argument| !argument.starts_with("--disk="));
        arguments.extend(flags);
        self.start_node()
    }

    fn list_drive_health(&self) -> Vec<Value> {
        let status = self.list_statuses().remove(0);
        status["disk"]["drives"].as_array().unwrap().iter().map(|drive| drive["is_healthy"].clone()).collect()
    }

    /// Restarts the first node around `change_drives`. It must keep some records, and none that is unreadable.
    fn expect_loss_of_one_drive<T>(&mut self, change_drives: impl FnOnce(&Self) -> T) -> T {
        let record_count = self.list_statuses()[0]["disk"]["block_count"].as_u64().unwrap();
        self.stop_node();
        let result = change_drives(self);
        assert_eq!(self.start_node(), "kept");
        let kept_count = self.sum_field("/disk/imported_blocks");
        assert!((1..record_count).contains(&kept_count), "{kept_count} of {record_count} records are kept");
        self.client = connect_client(&self.cluster);
        assert!(self.count_hits("acme") + self.count_hits("other") > 0);
        assert_eq!(self.sum_field("/disk/read_error_count"), 0);
        result
    }

    fn wait_for_healthy_drives(&self) {
        wait_until("all drives are in use", || self.list_drive_health() == [true; 3]);
    }
}

#[test]
fn reordered_drives_keep_their_blocks_and_a_replaced_one_loses_only_its_own() {
    let mut fixture = Fixture::start_with_three_drives();
    fixture.stop_node();
    assert_eq!(fixture.start_with_drives(["c", "a", "b"]), "kept");
    wait_until("the client finds all blocks", || fixture.count_hits("acme") == BLOCK_COUNT);
    assert_eq!(fixture.sum_field("/disk/read_error_count"), 0);
    // A start that failed has left the new file.
    fixture.expect_loss_of_one_drive(|fixture| {
        std::fs::write(fixture.get_drive_path("a"), "kvfence disk file\n").unwrap();
    });
    fixture.wait_for_healthy_drives();
}

#[test]
fn node_starts_without_a_missing_drive_and_uses_it_once_it_is_mounted() {
    let mut fixture = Fixture::start_with_three_drives();
    let [mounted, unmounted] = ["a", "unmounted"].map(|name| fixture.directory.path().join(name));
    fixture.expect_loss_of_one_drive(|_| std::fs::rename(&mounted, &unmounted).unwrap());
    assert_eq!(fixture.list_drive_health(), [false, true, true]);
    std::fs::rename(unmounted, mounted).unwrap();
    fixture.wait_for_healthy_drives();
}

#[test]
fn drive_that_is_mounted_during_the_start_keeps_its_blocks() {
    let mut fixture = Fixture::start_with_three_drives();
    let [mounted, unmounted] = ["a", "unmounted"].map(|name| fixture.directory.path().join(name));
    let record_count = fixture.list_statuses()[0]["disk"]["block_count"].as_u64().unwrap();
    fixture.stop_node();
    std::fs::rename(&mounted, &unmounted).unwrap();
    fixture.cluster.respawn_node(0).unwrap();
    std::thread::sleep(Duration::from_secs(3));
    std::fs::rename(unmounted, mounted).unwrap();
    assert_eq!(fixture.wait_for_import(), "kept");
    let kept_count = fixture.sum_field("/disk/imported_blocks");
    assert!(kept_count >= record_count, "{kept_count} of {record_count} records are kept");
    wait_until("the client finds all blocks", || fixture.count_hits("acme") == BLOCK_COUNT);
}

#[test]
fn drive_that_is_mounted_after_the_start_keeps_its_blocks() {
    let mut fixture = Fixture::start_with_three_drives();
    let [mounted, unmounted] = ["a", "unmounted"].map(|name| fixture.directory.path().join(name));
    let record_count = fixture.list_statuses()[0]["disk"]["block_count"].as_u64().unwrap();
    fixture.stop_node();
    std::fs::rename(&mounted, &unmounted).unwrap();
    assert_eq!(fixture.start_node(), "kept");
    std::fs::rename(unmounted, mounted).unwrap();
    fixture.wait_for_healthy_drives();
    wait_until("the late drive's blocks count", || {
        fixture.sum_field("/disk/imported_blocks") >= record_count
    });
    wait_until("the client finds all blocks", || fixture.count_hits("acme") == BLOCK_COUNT);
}

#[test]
#[should_panic(expected = "the late drive had the only checkpoint")]
fn drive_that_is_mounted_after_the_start_with_the_only_checkpoint_keeps_its_blocks() {
    let mut fixture = Fixture::start_with_three_drives();
    let [mounted, unmounted] = ["a", "unmounted"].map(|name| fixture.directory.path().join(name));
    fixture.stop_node();
    for name in ["b", "c"] {
        _ = std::fs::remove_file(fixture.get_drive_path(name).with_extension("checkpoint"));
    }
    std::fs::rename(&mounted, &unmounted).unwrap();
    fixture.start_node();
    std::fs::rename(unmounted, mounted).unwrap();
    fixture.wait_for_healthy_drives();
    assert_eq!(fixture.wait_for_import(), "kept", "the late drive had the only checkpoint");
}

/// Blocks the node's `open` of `path` for 45 s, or until the result is closed.
#[allow(unsafe_code, reason = "rustix has no file leases")]
fn take_file_lease(path: PathBuf) -> std::fs::File {
    const F_SETSIG: libc::c_int = 10;
    let file = std::fs::File::open(path).unwrap();
    for (command, argument) in [(F_SETSIG, libc::SIGURG), (libc::F_SETLEASE, libc::F_RDLCK)] {
        // SAFETY: Both commands take an integer, and the descriptor is open.
        assert_eq!(unsafe { libc::fcntl(file.as_raw_fd(), command, argument) }, 0);
    }
    file
}

#[test]
fn only_drive_keeps_its_blocks_through_a_slow_open() {
    let mut fixture = Fixture::start_filled("");
    fixture.stop_node();
    let leased_file = take_file_lease(fixture.get_disk_path());
    fixture.cluster.respawn_node(0).unwrap();
    std::thread::sleep(Duration::from_secs(12));
    drop(leased_file);
    assert_eq!(fixture.wait_for_import(), "kept");
}

#[test]
fn node_starts_without_a_drive_that_hangs() {
    let mut fixture = Fixture::start_with_three_drives();
    let leased_file =
        fixture.expect_loss_of_one_drive(|fixture| take_file_lease(fixture.get_drive_path("a")));
    assert_eq!(fixture.list_drive_health(), [false, true, true]);
    drop(leased_file);
    fixture.wait_for_healthy_drives();
}

#[test]
fn foreign_file_at_a_checkpoints_path_stays_and_another_drive_has_the_checkpoint() {
    let mut fixture = Fixture::start_with_three_drives();
    let path = write_file(&fixture.directory.path().join("a"), "blocks.checkpoint", "valuable");
    fixture.stop_node();
    assert_eq!(fixture.start_node(), "kept");
    wait_until("the client finds all blocks", || fixture.count_hits("acme") == BLOCK_COUNT);
    assert_eq!(std::fs::read_to_string(path).unwrap(), "valuable");
}

#[test]
fn no_key_outlasts_the_restart_timeout() {
    for (timeout, expected) in [("0s", "disabled"), ("4s", "no_key")] {
        let mut fixture = Fixture::start_filled(&format!("--restart-timeout={timeout}"));
        fixture.stop_node();
        assert_eq!(fixture.get_checkpoint_path().exists(), expected == "no_key");
        std::thread::sleep(kvfence_node::parse_duration(timeout).unwrap_or_default());
        assert_eq!(fixture.start_node(), expected);
    }
}

#[test]
fn second_signal_during_a_drain_keeps_the_disk() {
    let mut fixture = Fixture::start(2, "");
    fixture.store_chains("acme", 0..CHAIN_COUNT);
    // Without the store, the first signal cannot end the process before the second one arrives.
    fixture.cluster.get_coordinator_process().unwrap().pause().unwrap();
    let process = &mut fixture.cluster.nodes[0].process;
    wait_until("the node has exited", || {
        process.request_termination().unwrap();
        process.get_exit_status().unwrap().is_some()
    });
    assert!(fixture.get_checkpoint_path().is_file(), "the second signal has prevented the checkpoint");
}

#[test]
fn node_imports_its_disk_after_a_second_signal() {
    let mut fixture = Fixture::start_filled("");
    // The peer has the key once it has checked the node's address.
    fixture.purge_tenant("unused");
    let process = &mut fixture.cluster.nodes[0].process;
    wait_until("the node has exited", || {
        process.request_termination().unwrap();
        process.get_exit_status().unwrap().is_some()
    });
    fixture.purge_tenant("acme");
    assert_eq!(fixture.start_node(), "kept");
    fixture.expect_purged_and_kept_tenants();
}

#[test]
#[should_panic(expected = "the deposited key opens the checkpoint without the secret")]
fn deposited_key_is_wrapped_under_the_secret() {
    let directory = create_directory();
    let secret_file = write_file(directory.path(), "secret", "a-secret-that-only-this-test-uses");
    let secrets = kvfence_node::read_secrets(secret_file.as_ref()).unwrap();
    let token = Some(secrets.derive_token(Claims::UNRESTRICTED));
    let mut cluster = LocalCluster::start(ClusterConfig {
        secret_file: Some(secret_file.into()),
        disk: Some((directory.path().into(), 64 * MIB)),
        ..create_cluster_config(1, "")
    })
    .unwrap();
    let client =
        create_client(ClientConfig { token: token.clone(), ..ClientConfig::new(cluster.get_seeds()) });
    assert!(store_blocks(&client, &derive_keys("acme", "v1")) > 0);
    let reply = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let security = ClientSecurity { token, ..ClientSecurity::default() };
        let mut connection = connect(&cluster.nodes[0].address, &security).await.unwrap();
        let mut call = async |request| connection.call::<Response>(&request).await.unwrap().reply;
        let Reply::Ring { ring, .. } = call(Request::GetRing).await else { panic!("the node has no ring") };
        let Epoch { generation, incarnation, .. } = ring.members[0].epoch;
        call(Request::Peer(PeerRequest::CheckAddress { incarnation, checker: 1, generation })).await
    });
    let Reply::Peer(PeerReply::Reached { deposit: Some(deposit), .. }) = reply else { panic!("{reply:?}") };
    let key = serde_json::from_value(serde_json::to_value(deposit).unwrap()["key"].take()).unwrap();
    assert!(cluster.terminate_node(0).unwrap().success());

    let mut file = std::fs::File::open(directory.path().join("cache-0.disk.checkpoint")).unwrap();
    kvfence_node::decode_epoch(&mut file).unwrap();
    let config = Config::new(vec![DriveLayout::from_size(64 * MIB - HEADER_BYTES)], 64 * MIB, 0);
    let state = create_state(config, Timestamp::ZERO).unwrap();
    match ImportedIndex::read(file, &key, state, AgeOrigin(0), || CommitId(0)) {
        Ok(_) => panic!("the deposited key opens the checkpoint without the secret"),
        Err(error) => assert!(matches!(error, CheckpointError::NotAuthentic), "{error}"),
    }
}

#[test]
fn node_that_cannot_reach_the_store_still_writes_its_checkpoint() {
    let mut fixture = Fixture::start_filled("");
    fixture.cluster.get_coordinator_process().unwrap().pause().unwrap();
    fixture.stop_node();
    assert!(fixture.get_checkpoint_path().is_file());
}

#[test]
fn joiners_are_ready_while_their_write_limit_holds_up_the_blocks_on_disk() {
    let mut fixture = Fixture::start(1, "");
    fixture.store_chains("acme", 0..3 * CHAIN_COUNT);
    // Each is the target of about 48 MiB, and may write 30 MB of moved blocks at once.
    let mut specs = Vec::from_iter((1..3).map(|index| fixture.cluster.create_node_spec(index).unwrap()));
    for spec in &mut specs {
        spec.arguments.extend(["--disk-write-limit=100kB/s", "--weight=10000"].map(String::from));
    }
    fixture.cluster.add_nodes(specs).unwrap();
    for node in &fixture.cluster.nodes[1..] {
        wait_until("a joiner is ready", || fetch_page(&node.admin_address, "/readyz").is_ok());
    }
    let members = fetch_members(&fixture.cluster.get_seeds());
    assert!(members.iter().any(|member| member["member_state"] == "transit"), "{members:?}");
    assert_eq!(fixture.count_hits("acme"), BLOCK_COUNT);
}

#[test]
fn up_gives_each_node_a_file_that_status_and_the_metrics_show() {
    let directory = create_directory();
    let flags = format!("--disk {}/new:64MiB --disk-write-limit 5MB/s", directory.path().display());
    let (_process, cluster) =
        spawn_server(create_command(&format!("up --nodes 2 --memory 16MiB --base-port 0 --json {flags}")));
    assert!(directory.path().join("new/cache-1.disk").is_file());
    let address = cluster["nodes"][0]["admin_address"].as_str().unwrap();
    let metrics = fetch_page(address, "/metrics").unwrap();
    for line in
        ["kvfence_disk_write_limit_bytes_per_second 5000000", "kvfence_disk_drive_healthy{drive=\"0\"} 1"]
    {
        assert!(metrics.contains(line), "{metrics}");
    }
    let table = expect_success(&mut create_command(&format!("status --seeds {}", get_seeds(&cluster)[0])));
    assert!(table.contains("DISK") && table.contains("63.0 MiB"), "{table}");
}

#[test]
fn bad_disk_flags_are_named() {
    let directory = create_directory();
    let (path, foreign_path) = (
        directory.path().join("disk").display().to_string(),
        write_file(directory.path(), "data", "valuable"),
    );
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    for (flags, expected_cause) in [
        (format!("--disk {path}"), "expected a path, ':' and a size"),
        (format!("--disk {path}:1MiB"), "expected at least 64"),
        (format!("--disk {path}/missing/file:64MiB"), "cannot open the disk file"),
        (format!("--disk {path}:64MiB --disk {path}:64MiB"), "is given twice"),
        (format!("--disk {foreign_path}:64MiB"), "is not a kvfence disk file"),
        (format!("--disk {path}:64MiB --disk-index-memory 1KiB"), "--disk-index-memory"),
        (format!("--disk {path}:64MiB --disk-write-limit 800"), "expected a rate"),
        ("--disk-write-limit 1GB/s".into(), "needs --disk"),
        ("--tenant-disk-quota a=1GB,a=2GB".into(), "twice"),
    ] {
        let arguments = format!(
            "node --name a --memory 16MiB --listen 127.0.0.1:0 --membership embedded://{address} {flags}"
        );
        expect_error(&mut create_command(&arguments), expected_cause);
    }
    assert_eq!(std::fs::read_to_string(foreign_path).unwrap(), "valuable");
}
