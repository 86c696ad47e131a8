//! No copy of a block outlasts its maximum age, in a node's process or through a put to another node.

use std::fs::{File, read_to_string};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use kvfence_client::{ClientConfig, Identity, KeyChain};
use kvfence_core::checksum::Checksum;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::location::{Placement, list_targets};
use kvfence_core::message::{
    Batch, CommitOutcome, Purpose, Reply, Request, ReservationId, ReserveOutcome, ReserveRequest, Response,
};
use kvfence_core::rendezvous::Ranking;
use kvfence_local::LocalCluster;
use kvfence_net::{ClientSecurity, Connection, connect};
use tokio::runtime::Runtime;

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

#[test]
fn relative_config_path_reloads_the_file_of_a_replaced_working_directory() {
    let (store, directory) = (start_cluster(0), tempfile::tempdir().unwrap());
    let [current, next, previous] = ["current", "next", "previous"].map(|name| directory.path().join(name));
    for (path, max_age) in [(&current, "1h"), (&next, "1s")] {
        std::fs::create_dir(path).unwrap();
        write_file(path, "node.toml", &format!("[tenant_max_age]\nacme = '{max_age}'\n"));
    }
    let mut command = create_command("node --name a --listen 127.0.0.1:0 --memory 16MiB --config node.toml");
    command.current_dir(&current).args(["--membership", &store.membership_url]);
    let (_process, announcement) = spawn_server(command);
    let seeds = vec![announcement["address"].as_str().unwrap().to_owned()];
    let client = create_client(ClientConfig { host_cache_bytes: Some(0), ..ClientConfig::new(seeds) });
    let keys = derive_keys("acme", "v1");
    assert!(store_blocks(&client, &keys) > 0);
    std::fs::rename(&current, previous).unwrap();
    std::fs::rename(next, current).unwrap();
    wait_until("the blocks expire", || client.lookup(&keys, TIMEOUT).prefix_blocks == 0);
}

/// Sends requests to one node, without a client.
pub struct NodeConnection(Runtime, Connection);

impl NodeConnection {
    pub fn open(address: &str) -> Self {
        let runtime = Runtime::new().unwrap();
        let connection = runtime.block_on(connect(address, &ClientSecurity::default())).unwrap();
        Self(runtime, connection)
    }

    pub fn call(&mut self, request: Request) -> Reply {
        self.0.block_on(self.1.call::<Response>(&request)).unwrap().reply
    }

    pub fn create_batch(&mut self, key: BlockKey) -> Batch {
        let Reply::Pong { grant: Some(grant) } = self.call(Request::Ping { payload_bytes: 0 }) else {
            panic!("no lease")
        };
        let namespace = Namespace { tenant: "acme".into(), model_version: "v1".into(), block_bytes: 1 };
        Batch { epoch: grant.epoch, namespace, keys: vec![key], context_count: 0, timeout: TIMEOUT }
    }

    /// Reserves the keys of `batch` as a run of their own, and returns the first outcome.
    pub fn reserve_blocks(&mut self, batch: Batch) -> ReserveOutcome {
        let placement = Placement::from_run_key(&batch.keys[0]);
        self.reserve_blocks_with(batch, placement)
    }

    fn reserve_blocks_with(&mut self, batch: Batch, placement: Placement) -> ReserveOutcome {
        let request =
            ReserveRequest { batch, placement, first_position: None, store_id: 0, may_split: false };
        let reply = self.call(Request::Reserve(request));
        let Reply::Reserved { outcomes, .. } = reply else { panic!("{reply:?}") };
        outcomes[0]
    }

    /// Returns chains of one block, of which this node is the first target.
    fn list_owned_chains<const N: usize>(&mut self) -> [KeyChain; N] {
        let Reply::Ring { ring, grant: Some(grant) } = self.call(Request::GetRing) else {
            panic!("no lease")
        };
        let identity =
            Identity::builder("acme", "v1", "layout").block_tokens(1).block_bytes(1).build().unwrap();
        let mut chains = (0..).map(|token| identity.derive_keys(&[token]).unwrap()).filter(|chain| {
            let targets = list_targets(&Ranking::new(&ring), Placement::from_run_key(&get_key(chain)));
            ring.members[targets[0]].epoch == grant.epoch
        });
        std::array::from_fn(|_| chains.next().unwrap())
    }

    /// Stores a block without asking other nodes for its age.
    fn put_block(&mut self, key: BlockKey) {
        assert_eq!(self.try_put_block(key), CommitOutcome::Committed);
    }

    /// Reserves a block, sends its data and returns the outcome of its commit.
    pub fn try_put_block(&mut self, key: BlockKey) -> CommitOutcome {
        let reservation = self.upload_block(key);
        self.commit_block(key, reservation)
    }

    fn commit_block(&mut self, key: BlockKey, reservation: ReservationId) -> CommitOutcome {
        let checksum = Checksum::compute(&key, &[1]);
        let reply = self.call(Request::Commit { reservation, checksum, age: Duration::ZERO });
        let Reply::Committed { outcome, .. } = reply else { panic!("{reply:?}") };
        outcome
    }

    /// Reserves a block and sends its data.
    pub fn upload_block(&mut self, key: BlockKey) -> ReservationId {
        self.upload_block_with(key, Placement::from_run_key(&key))
    }

    fn upload_block_with(&mut self, key: BlockKey, placement: Placement) -> ReservationId {
        let batch = self.create_batch(key);
        let ReserveOutcome::Granted(reservation) = self.reserve_blocks_with(batch, placement) else {
            panic!("no reservation")
        };
        self.1.sender.queue(0, &Request::Data { reservation }, 1);
        self.0.block_on(self.1.sender.send_payload(&[&[1]])).unwrap();
        reservation
    }

    fn fetch_age(&mut self, key: BlockKey) -> Option<Duration> {
        let batch = self.create_batch(key);
        let reply = self.call(Request::GetAges(batch));
        let Reply::Ages(ages) = reply else { panic!("{reply:?}") };
        ages[0]
    }

    /// Whether this node's copy of `key` is older than that of `other` was just before.
    fn is_as_old_as(&mut self, other: &mut Self, key: BlockKey) -> bool {
        let other_age = other.fetch_age(key).unwrap();
        self.fetch_age(key).is_some_and(|age| age >= other_age)
    }

    fn has_block(&mut self, key: BlockKey) -> bool {
        let batch = self.create_batch(key);
        let reply = self.call(Request::Probe { batch, purpose: Purpose::Recheck });
        matches!(reply, Reply::Probed { commits, .. } if commits[0].is_some())
    }
}

fn get_key(chain: &KeyChain) -> BlockKey {
    chain.to_parts().0[0]
}

/// Starts one node with each of `flags`. They keep their leases on a busy machine.
fn start_nodes<const N: usize>(flags: [&str; N]) -> (LocalCluster, [NodeConnection; N]) {
    let mut cluster = start_cluster(0);
    let specs = flags.iter().enumerate().map(|(index, flags)| {
        let mut spec = cluster.create_node_spec(index).unwrap();
        spec.arguments.extend(flags.split_whitespace().chain(["--member-timeout=6s"]).map(str::to_owned));
        spec
    });
    cluster.add_nodes(specs.collect()).unwrap();
    (0..N).for_each(|index| cluster.wait_until_ready(index).unwrap());
    cluster.wait_for_complete_rings().unwrap();
    let connections = std::array::from_fn(|index| NodeConnection::open(&cluster.nodes[index].address));
    (cluster, connections)
}

#[test]
fn a_clients_duplicate_has_the_age_of_a_reservation_on_another_candidate_at_its_commit() {
    let (cluster, [mut first, mut second]) = start_nodes(["--tenant-max-age acme=1h"; 2]);
    let client =
        create_client(ClientConfig { host_cache_bytes: Some(0), ..ClientConfig::new(cluster.get_seeds()) });
    let [chain, new_chain] = first.list_owned_chains();
    // A committed copy would move to the first target by itself.
    let batch = second.create_batch(get_key(&chain));
    assert!(matches!(second.reserve_blocks(batch), ReserveOutcome::Granted(_)));
    std::thread::sleep(Duration::from_secs(1));
    let started_at = Instant::now();
    for chain in [&chain, &new_chain] {
        assert_eq!(client.store(chain, &[1], TIMEOUT).unwrap().prefix_blocks, 1);
    }
    assert!(first.fetch_age(get_key(&chain)).unwrap() >= Duration::from_secs(1));
    assert!(first.fetch_age(get_key(&new_chain)).unwrap() <= 3 * started_at.elapsed());
}

#[test]
fn a_substitutes_duplicate_gets_the_true_age_from_the_receipt_whatever_the_limits() {
    let (_cluster, [mut first, mut second]) =
        start_nodes(["--tenant-max-age acme=1h", "--tenant-max-age acme=24h"]);
    let key = get_key(&first.list_owned_chains::<1>()[0]);
    let started_at = Instant::now();
    first.put_block(key);
    std::thread::sleep(Duration::from_secs(1));
    second.put_block(key);
    wait_until("the duplicate is as old as the first copy", || second.is_as_old_as(&mut first, key));
    assert!(second.fetch_age(key).unwrap() <= 3 * started_at.elapsed());
}

#[test]
fn a_maximum_age_that_is_set_later_expires_each_copy_with_the_first_one() {
    let directory = tempfile::tempdir().unwrap();
    let path = write_file(directory.path(), "node.toml", "format = 2\n[end]");
    let flags = format!("--config {path}");
    let (_cluster, [mut first, mut second]) = start_nodes([&flags; 2].map(String::as_str));
    let [key, moved_key] = first.list_owned_chains().each_ref().map(get_key);
    first.put_block(key);
    second.put_block(moved_key);
    std::thread::sleep(Duration::from_secs(1));
    second.put_block(key);
    wait_until("both nodes have both blocks with the first age", || {
        second.is_as_old_as(&mut first, key) && first.is_as_old_as(&mut second, moved_key)
    });
    std::fs::rename(
        write_file(directory.path(), "new.toml", "format = 2\ndefault_tenant_max_age = '1s'\n[end]"),
        path,
    )
    .unwrap();
    wait_until("all copies have expired", || {
        [&mut first, &mut second].iter_mut().all(|node| !node.has_block(key) && !node.has_block(moved_key))
    });
}

/// The second writer does not reach the first node, and stores the block in a run that begins earlier.
#[test]
#[should_panic(expected = "known issue")]
fn a_duplicate_in_another_run_expires_with_the_first_copy() {
    let (_cluster, [mut first, mut second]) = start_nodes(["--tenant-max-age acme=6s"; 2]);
    let [key, parent_key] = [&mut first, &mut second].map(|node| get_key(&node.list_owned_chains::<1>()[0]));
    first.put_block(key);
    let first_expiry = Instant::now() + Duration::from_secs(6);
    std::thread::sleep(Duration::from_secs(3));
    let reservation = second.upload_block_with(key, Placement::from_run_key(&parent_key));
    assert_eq!(second.commit_block(key, reservation), CommitOutcome::Committed);
    std::thread::sleep(first_expiry.saturating_duration_since(Instant::now()));
    assert!(!first.has_block(key));
    assert!(!second.has_block(key), "known issue: the nodes reach each other, and do not compare the ages");
}
