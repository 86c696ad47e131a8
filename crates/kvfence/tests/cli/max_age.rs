//! No copy of a block outlasts its maximum age, in a node's process or through a put to another node.

use std::fs::{File, read_to_string};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use kvfence_client::{ClientConfig, Identity};
use kvfence_core::checksum::Checksum;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::limits::MAX_REQUEST_BLOCKS;
use kvfence_core::message::moves::MoveRequest;
use kvfence_core::message::{
    Batch, Commit, CommitOutcome, Purpose, Reply, Request, ReserveOutcome, Response,
};
use kvfence_core::placement::Placement;
use kvfence_local::{LocalCluster, fetch_metric};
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

/// Sends requests to one node, whether or not it owns their keys.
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

    /// Returns keys that this node owns, so that it moves none of them while the ring is stable.
    fn list_owned_keys<const N: usize>(&mut self) -> [BlockKey; N] {
        let Reply::Ring { ring, grant: Some(grant) } = self.call(Request::GetRing) else {
            panic!("no lease")
        };
        let placement = Placement::new(&ring);
        let mut keys = (0..=u8::MAX).map(|value| BlockKey([value; 32])).filter(|key| {
            ring.members[placement.find_owner(key.to_short_hash()).unwrap()].epoch == grant.epoch
        });
        std::array::from_fn(|_| keys.next().unwrap())
    }

    fn put_block(&mut self, key: BlockKey) {
        self.put_block_after(None, key);
    }

    /// With a `parent`, that key determines the block's owner.
    fn put_block_after(&mut self, parent: Option<BlockKey>, key: BlockKey) {
        let (keys, context_count) = (parent.into_iter().chain([key]).collect(), parent.is_some().into());
        let batch = Batch { keys, context_count, ..self.create_batch(key) };
        let reply = self.call(Request::ReserveUnsplit { batch, first_position: None, store_id: 0 });
        let Reply::Reserved { outcomes, .. } = reply else { panic!("{reply:?}") };
        let [ReserveOutcome::Granted(reservation)] = outcomes[..] else { panic!("{outcomes:?}") };
        self.1.sender.queue(0, &Request::Data { reservation }, 1);
        self.0.block_on(self.1.sender.send_payload(&[&[1]])).unwrap();
        let reply = self.call(Request::Commit { reservation, checksum: Checksum::compute(&key, &[1]) });
        assert!(matches!(reply, Reply::Committed { outcome: CommitOutcome::Committed, .. }), "{reply:?}");
    }

    /// Returns the time until which a client that asks now may use the block.
    fn fetch_expiry_time(&mut self, key: BlockKey) -> Instant {
        let (batch, sent_at) = (self.create_batch(key), Instant::now());
        sent_at + self.fetch_commit(batch).unwrap().remaining_age.unwrap()
    }

    fn fetch_commit(&mut self, batch: Batch) -> Option<Commit> {
        let reply = self.call(Request::Probe { batch, purpose: Purpose::Recheck });
        let Reply::Probed { commits, .. } = reply else { panic!("{reply:?}") };
        commits[0]
    }

    /// Whether this node's copy of `key` has less time left than that of `other` had just before.
    fn is_as_old_as(&mut self, other: &mut Self, key: BlockKey) -> bool {
        let (other_batch, batch) = (other.create_batch(key), self.create_batch(key));
        let other_remaining_age = other.fetch_commit(other_batch).unwrap().remaining_age.unwrap();
        self.fetch_commit(batch).unwrap().remaining_age.unwrap() < other_remaining_age
    }

    fn report_age(&mut self, keys: &[BlockKey], age: Duration) {
        let namespace = self.create_batch(keys[0]).namespace;
        for keys in keys.chunks(MAX_REQUEST_BLOCKS) {
            let blocks = keys.iter().map(|&key| (key, age)).collect();
            let report =
                MoveRequest::ReportAges { namespace: namespace.clone(), blocks, delay: Duration::ZERO };
            assert!(matches!(self.call(Request::Move(report)), Reply::Pong { .. }));
        }
    }

    fn has_block(&mut self, key: BlockKey) -> bool {
        let batch = self.create_batch(key);
        self.fetch_commit(batch).is_some()
    }
}

#[test]
fn a_duplicate_put_on_another_node_inherits_the_age_also_from_a_node_that_was_paused() {
    let mut cluster = start_cluster_with_flags(2, "--tenant-max-age acme=1h");
    let [key, late_key, new_key] = [1, 2, 3].map(|value| BlockKey([value; 32]));
    let mut first = NodeConnection::open(&cluster.nodes[0].address);
    [key, late_key].into_iter().for_each(|key| first.put_block(key));
    std::thread::sleep(Duration::from_secs(1));

    let index = cluster.add_node().unwrap();
    let mut joined = NodeConnection::open(&cluster.nodes[index].address);
    joined.put_block(key);
    assert!(joined.is_as_old_as(&mut first, key));
    let expiry_time = first.fetch_expiry_time(key);
    joined.put_block(new_key);
    assert!(joined.fetch_expiry_time(new_key) > expiry_time + Duration::from_millis(500));

    cluster.pause_node(0).unwrap();
    joined.put_block(late_key);
    cluster.resume_node(0).unwrap();
    wait_until("the late answer applies", || joined.is_as_old_as(&mut first, late_key));
}

fn add_node_with_flags(cluster: &mut LocalCluster, flags: &str) -> NodeConnection {
    let index = cluster.nodes.len();
    let mut spec = cluster.create_node_spec(index).unwrap();
    // A paused node stays in the ring, and no node loses its lease on a busy machine.
    spec.arguments.extend(flags.split_whitespace().chain(["--member-timeout=600s"]).map(str::to_owned));
    cluster.add_nodes(vec![spec]).unwrap();
    cluster.wait_for_complete_rings().unwrap();
    NodeConnection::open(&cluster.nodes[index].address)
}

#[test]
fn a_maximum_age_that_is_set_later_counts_from_the_first_copy_even_if_that_expires_at_once() {
    let (mut cluster, directory) = (start_cluster(0), tempfile::tempdir().unwrap());
    let path = write_file(directory.path(), "node.toml", "format = 2\n[end]");
    let mut first = add_node_with_flags(&mut cluster, &format!("--config {path}"));
    let second_path = write_file(directory.path(), "second.toml", "format = 2\n[end]");
    let mut second = add_node_with_flags(&mut cluster, &format!("--config {second_path}"));
    let set_limit = |path: &str, limit: &str| {
        let text = format!("default_tenant_max_age = '{limit}'\n");
        std::fs::rename(write_file(directory.path(), "new.toml", &text), path).unwrap();
    };
    let ([parent], [key, new_key]) = (first.list_owned_keys(), second.list_owned_keys());
    first.put_block_after(Some(parent), key);
    std::thread::sleep(Duration::from_secs(1));
    [new_key, key].into_iter().for_each(|key| second.put_block(key));

    set_limit(&path, "1s");
    wait_until("the first copy has expired", || !first.has_block(key));
    set_limit(&second_path, "1h");
    wait_until("the second node has its limit", || {
        let batch = second.create_batch(key);
        second.fetch_commit(batch).unwrap().remaining_age.is_some()
    });
    wait_until("the duplicate is older than a block that was stored before it", || {
        second.fetch_expiry_time(key) + Duration::from_millis(500) < second.fetch_expiry_time(new_key)
    });
}

#[test]
fn a_duplicate_that_moves_before_a_paused_node_answers_inherits_the_age() {
    let mut cluster = start_cluster(0);
    let [mut first, mut substitute, mut receiver] =
        [(); 3].map(|()| add_node_with_flags(&mut cluster, "--tenant-max-age acme=1h"));
    let ([parent], [key]) = (first.list_owned_keys(), receiver.list_owned_keys());
    first.put_block_after(Some(parent), key);
    std::thread::sleep(Duration::from_secs(1));

    cluster.pause_node(0).unwrap();
    substitute.put_block(key);
    cluster.nodes[1].process.request_termination().unwrap();
    wait_until("the duplicate has moved", || receiver.has_block(key));
    cluster.resume_node(0).unwrap();
    wait_until("the late answer applies", || receiver.is_as_old_as(&mut first, key));
}

#[test]
fn an_exchange_of_ages_does_not_make_the_oldest_copy_older() {
    let (mut cluster, directory) = (start_cluster(0), tempfile::tempdir().unwrap());
    let path = write_file(directory.path(), "node.toml", "format = 2\n[end]");
    let [mut first, mut second] =
        [(); 2].map(|()| add_node_with_flags(&mut cluster, &format!("--config {path}")));
    let ([parent, single_key], [key]) = (first.list_owned_keys(), second.list_owned_keys());
    let started_at = Instant::now();
    first.put_block(single_key);
    first.put_block_after(Some(parent), key);
    second.put_block(key);
    // Exchanges that a busy machine delays make a copy older by their round trips.
    let tolerance = started_at.elapsed() + Duration::from_millis(1500);
    let new_path = write_file(directory.path(), "new.toml", "default_tenant_max_age = '1h'\n");
    std::fs::rename(new_path, path).unwrap();
    for connection in [&mut first, &mut second] {
        wait_until("the node has its limit", || {
            let batch = connection.create_batch(key);
            connection.fetch_commit(batch).unwrap().remaining_age.is_some()
        });
    }
    std::thread::sleep(Duration::from_secs(1));
    let expected_time = first.fetch_expiry_time(single_key);
    assert!([first, second].iter_mut().all(|node| node.fetch_expiry_time(key) + tolerance > expected_time));
}

#[test]
fn a_duplicate_inherits_the_true_age_from_a_node_with_a_lower_maximum_age() {
    let mut cluster = start_cluster(0);
    let [mut first, mut second] = ["1h", "24h"]
        .map(|limit| add_node_with_flags(&mut cluster, &format!("--tenant-max-age acme={limit}")));
    let ([parent], [key, new_key]) = (first.list_owned_keys(), second.list_owned_keys());
    first.put_block_after(Some(parent), key);
    [key, new_key].into_iter().for_each(|key| second.put_block(key));
    let age_difference = second.fetch_expiry_time(new_key) - second.fetch_expiry_time(key);
    assert!(age_difference < Duration::from_secs(600), "the duplicate is {age_difference:?} older");
}

#[test]
fn moved_block_inherits_an_age_after_any_number_of_later_reports() {
    let mut cluster = start_cluster(0);
    let [mut sender, mut receiver] =
        [(); 2].map(|()| add_node_with_flags(&mut cluster, "--tenant-max-age acme=1h"));
    let ([key, unreported_key], age) = (sender.list_owned_keys(), Duration::from_secs(1800));
    [key, unreported_key].into_iter().for_each(|key| sender.put_block(key));
    let other_keys = (0..1u64 << 19).map(|number| {
        let mut bytes = [u8::MAX; 32];
        bytes[..8].copy_from_slice(&number.to_le_bytes());
        BlockKey(bytes)
    });
    let blocks: Vec<_> = [key].into_iter().chain(other_keys).map(|key| (key, age)).collect();
    let namespace = receiver.create_batch(key).namespace;
    for blocks in blocks.chunks(MAX_REQUEST_BLOCKS) {
        let report = MoveRequest::ReportAges {
            namespace: namespace.clone(),
            blocks: blocks.to_vec(),
            delay: Duration::ZERO,
        };
        assert!(matches!(receiver.call(Request::Move(report)), Reply::Pong { .. }));
    }
    cluster.nodes[0].process.request_termination().unwrap();
    wait_until("both blocks have moved", || receiver.has_block(key) && receiver.has_block(unreported_key));
    let deadline = Instant::now() + age;
    assert!(receiver.fetch_expiry_time(key) < deadline, "the block lacks the reported age");
    assert!(receiver.fetch_expiry_time(unreported_key) > deadline, "the block has the age of another key");
}

#[test]
fn age_report_that_is_delayed_in_transit_does_not_apply_to_a_later_write() {
    let mut cluster = start_cluster(0);
    let mut node = add_node_with_flags(&mut cluster, "--tenant-max-age acme=1h");
    let mut reporter = NodeConnection::open(&cluster.nodes[0].address);
    let [earlier_key, later_key] = node.list_owned_keys();
    node.put_block(earlier_key);
    let namespace = node.create_batch(earlier_key).namespace;
    let report = MoveRequest::ReportAges { namespace, blocks: Vec::new(), delay: Duration::ZERO };
    reporter.call(Request::Move(report));
    node.put_block(later_key);
    reporter.report_age(&[earlier_key, later_key], Duration::from_secs(3600));
    assert_eq!([earlier_key, later_key].map(|key| node.has_block(key)), [false, true]);
}

/// Returns the address of a proxy that forwards nothing until `target_address` is set.
fn start_blocked_proxy(target_address: Arc<OnceLock<String>>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(target_address.wait()) else { return };
            let [client, server] = [client, server].map(Arc::new);
            for (source, target) in [(client.clone(), server.clone()), (server, client)] {
                std::thread::spawn(move || {
                    _ = std::io::copy(&mut &*source, &mut &*target);
                    _ = target.shutdown(Shutdown::Both);
                });
            }
        }
    });
    address
}

#[test]
fn queued_age_report_reaches_a_member_that_has_started_to_drain() {
    let (mut cluster, directory) = (start_cluster(0), tempfile::tempdir().unwrap());
    let target_address = Arc::new(OnceLock::new());
    let proxy_address = start_blocked_proxy(target_address.clone());
    let listen_address = proxy_address.replace("127.0.0.1", "127.0.0.2");
    let mut spec = cluster.create_node_spec(0).unwrap();
    spec.listen.clone_from(&listen_address);
    let flags = format!("--advertise={proxy_address} --drain-timeout=1h --member-timeout=600s");
    spec.arguments.extend(flags.split_whitespace().map(str::to_owned));
    cluster.add_nodes(vec![spec]).unwrap();
    let mut receiver = NodeConnection::open(&listen_address);
    let path = write_file(directory.path(), "node.toml", "format = 2\n[end]");
    let mut reporter = add_node_with_flags(&mut cluster, &format!("--config {path}"));
    add_node_with_flags(&mut cluster, "");
    let ([parent], keys) = (reporter.list_owned_keys(), receiver.list_owned_keys::<32>());
    keys.into_iter().for_each(|key| reporter.put_block_after(Some(parent), key));
    let age = Duration::from_secs(3600);
    reporter.report_age(&keys, age);
    // The paused node takes none of these duplicates, so the drain does not end.
    keys.into_iter().for_each(|key| receiver.put_block(key));
    cluster.pause_node(2).unwrap();

    std::fs::rename(write_file(directory.path(), "new.toml", "default_tenant_max_age = '1h'\n"), path)
        .unwrap();
    let namespace = reporter.create_batch(parent).namespace;
    wait_until("the first copy is released", || {
        let series = r#"kvfence_evicted_blocks_total{reason="max_age"}"#;
        fetch_metric(&cluster.nodes[1].admin_address, series).unwrap() > 0.0
    });
    cluster.nodes[0].process.request_termination().unwrap();
    wait_until("the reporter knows of the drain", || {
        let reply = reporter.call(Request::GetRing);
        matches!(reply, Reply::Ring { ring, .. } if ring.members.iter().any(|member| member.weight == 0))
    });
    target_address.set(listen_address).unwrap();
    wait_until("the receiver has the report", || {
        let request = MoveRequest::GetAges { namespace: namespace.clone(), keys: keys.to_vec() };
        let reply = receiver.call(Request::Move(request));
        matches!(reply, Reply::Ages(ages) if ages.iter().flatten().any(|&copy_age| copy_age >= age))
    });
}
