//! Membership on a real etcd, through its failures and with its security features.

mod support;

use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use kvfence_core::membership::records::build_new_cluster_transaction;
use kvfence_core::membership::store::{Selector, Transaction, Write};
use kvfence_core::ring::Generation;
use kvfence_local::{EtcdCluster, EtcdConfig, EtcdTlsFiles, Process, allocate_address};
use kvfence_membership::StoreClient;
use kvfence_net::ClientSecurity;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use support::proxy::{run_least_connections_proxy, start_grpc_proxy};
use support::{TestCluster, TestNode, create_store_client, create_store_client_with_timeout, wait_until};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

fn start_single_member(tls: Option<EtcdTlsFiles>) -> EtcdCluster {
    EtcdCluster::start(EtcdConfig { member_count: 1, tls }).unwrap()
}

fn connect_to_etcd(etcd: &EtcdCluster, cluster_name: &str, flags: &[&str]) -> StoreClient {
    let security = ClientSecurity { cluster_name: cluster_name.into(), ..ClientSecurity::default() };
    create_store_client(&etcd.get_membership_url(), flags, security)
}

fn build_put(key: &str) -> Transaction {
    let (writes, reads) = (vec![Write::Put(key.into(), Vec::new())], vec![Selector::Prefix(String::new())]);
    Transaction { conditions: Vec::new(), writes, reads }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leader_pause_fences_no_node_even_without_promises() {
    let mut etcd = EtcdCluster::start(EtcdConfig::default()).unwrap();
    let cluster = TestCluster::start(&etcd.get_membership_url(), &["--outage-limit", "0s"], 6).await;
    let epochs = cluster.list_epochs();
    let leader_index = etcd.find_leader().unwrap();
    etcd.get_process(leader_index).unwrap().pause().unwrap();
    sleep(Duration::from_secs(8)).await;
    etcd.get_process(leader_index).unwrap().resume().unwrap();
    sleep(Duration::from_secs(3)).await;
    assert_eq!(cluster.list_epochs(), epochs);
    assert!(cluster.nodes.iter().all(TestNode::was_never_fenced));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_serve_through_an_outage_and_a_restart() {
    let mut etcd = EtcdCluster::start(EtcdConfig::default()).unwrap();
    let mut cluster = TestCluster::start(&etcd.get_membership_url(), &[], 4).await;
    let epochs = cluster.list_epochs();
    cluster.wait_until_removers_are_stored().await;
    etcd.kill_all();
    sleep(Duration::from_secs(10)).await;
    etcd.restart_all().unwrap();
    cluster.add_node("late");
    cluster.wait_until_converged().await;
    assert_eq!(cluster.list_epochs()[..4], epochs);
    assert!(cluster.nodes.iter().all(TestNode::was_never_fenced));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wipe_starts_a_new_generation() {
    let mut etcd = EtcdCluster::start(EtcdConfig::default()).unwrap();
    let cluster = TestCluster::start(&etcd.get_membership_url(), &[], 4).await;
    let old_epoch = cluster.nodes[0].get_epoch().unwrap();
    etcd.wipe().unwrap();
    cluster.wait_for_new_generation(old_epoch).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn snapshot_restore_starts_a_new_generation() {
    let mut etcd = EtcdCluster::start(EtcdConfig::default()).unwrap();
    let mut cluster = TestCluster::start(&etcd.get_membership_url(), &[], 4).await;
    let old_epoch = cluster.nodes[0].get_epoch().unwrap();
    let snapshot_path = etcd.save_snapshot().unwrap();
    cluster.add_node("late");
    cluster.wait_until_converged().await;
    etcd.restore_snapshot(&snapshot_path).unwrap();
    cluster.wait_for_new_generation(old_epoch).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restart_between_two_transactions_causes_an_error() {
    let mut etcd = start_single_member(None);
    let mut store = connect_to_etcd(&etcd, "cache", &[]);
    store.execute(&build_put("key")).await.unwrap();
    etcd.restart_all().unwrap();
    assert!(store.execute(&build_put("key")).await.is_err());
    store.execute(&build_put("key")).await.unwrap();
}

/// Adds a learner to `etcd`, and returns its process and client address.
async fn start_learner(etcd: &EtcdCluster, directory: &Path) -> (Process, SocketAddr) {
    let (address, peer_url) = (allocate_address(), format!("http://{}", allocate_address()));
    let settings =
        etcd.run_etcdctl(0, &["member", "add", "learner", "--learner", "--peer-urls", &peer_url]).unwrap();
    let variables = settings.lines().filter_map(|line| line.split_once('='));
    let mut command = Command::new("etcd");
    command.envs(variables.map(|(name, value)| (name, value.trim_matches('"'))));
    command.args(["--unsafe-no-fsync", "--listen-peer-urls", &peer_url]).current_dir(directory);
    command.args(["listen", "advertise"].map(|kind| format!("--{kind}-client-urls=http://{address}")));
    command.stderr(std::process::Stdio::null());
    let learner = Process::spawn(command).unwrap();
    wait_until("the learner serves local reads", || {
        let arguments = ["--endpoints", &address.to_string(), "get", "--consistency=s", "key"];
        Command::new("etcdctl").args(arguments).output().unwrap().status.success()
    })
    .await;
    (learner, address)
}

#[tokio::test]
async fn learner_is_not_selected() {
    let (etcd, directory) = (start_single_member(None), tempfile::tempdir().unwrap());
    let (_learner, address) = start_learner(&etcd, directory.path()).await;
    let mut store = create_store_client(&format!("etcd://{address}"), &[], ClientSecurity::default());
    let error = store.execute(&build_put("key")).await.unwrap_err().to_string();
    assert!(error.contains("no etcd member is available") && error.contains("learner"), "{error}");
}

#[tokio::test]
async fn voting_member_is_selected_behind_a_least_connections_proxy_with_a_learner() {
    let (etcd, directory) = (start_single_member(None), tempfile::tempdir().unwrap());
    let (_learner, learner_address) = start_learner(&etcd, directory.path()).await;
    let voter_address = etcd.get_membership_url().trim_start_matches("etcd://").parse().unwrap();
    let listener = TcpListener::bind(allocate_address()).await.unwrap();
    let url = format!("etcd://{}", listener.local_addr().unwrap());
    tokio::spawn(run_least_connections_proxy(listener, [(voter_address, 12), (learner_address, 0)]));
    let mut store = create_store_client(&url, &[], ClientSecurity::default());
    for _ in 0..10 {
        let Err(error) = store.execute(&build_put("key")).await else { return };
        assert!(error.to_string().contains("learner"), "{error}");
    }
    panic!("every selection reached only the learner");
}

#[tokio::test]
async fn clusters_on_one_etcd_have_disjoint_keys() {
    let etcd = start_single_member(None);
    for (cluster_name, flags) in [("a/b", &[][..]), ("a", &[]), ("a", &["--etcd-prefix", "/other/"])] {
        let result = connect_to_etcd(&etcd, cluster_name, flags).execute(&build_put("b/key")).await.unwrap();
        assert_eq!(result.entries.len(), 1);
        assert_eq!(result.entries[0].create_revision, result.revision);
    }
    let keys = etcd.run_etcdctl(0, &["get", "", "--prefix", "--keys-only"]).unwrap();
    assert_eq!(
        Vec::from_iter(keys.split_whitespace()),
        ["/kvfence/a%2Fb/b/key", "/kvfence/a/b/key", "/other/a/b/key"]
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn history_is_compacted_only_without_foreign_keys_or_on_request() {
    let etcd = start_single_member(None);
    let has_revision =
        |revision: u64| etcd.run_etcdctl(0, &["get", "x", &format!("--rev={revision}")]).is_ok();
    let write_until = async |flags: &[&str], revision| {
        let mut store = connect_to_etcd(&etcd, "cache", flags);
        while store.execute(&build_put("key")).await.unwrap().revision < revision {}
    };
    etcd.run_etcdctl(0, &["put", "/registry/pod", "value"]).unwrap();
    write_until(&[], 2500).await;
    assert!(has_revision(2), "another application's history was compacted");

    write_until(&["--etcd-compaction", "always"], 3100).await;
    wait_until("the requested compaction has run", || !has_revision(2047)).await;
    assert!(has_revision(2048));

    etcd.run_etcdctl(0, &["del", "/registry/pod"]).unwrap();
    write_until(&[], 4100).await;
    wait_until("the automatic compaction has run", || !has_revision(3071)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn larger_ring_compacts_less_often_and_keeps_more_history() {
    let etcd = start_single_member(None);
    let has_revision =
        |revision: u64| etcd.run_etcdctl(0, &["get", "x", &format!("--rev={revision}")]).is_ok();
    let mut store = connect_to_etcd(&etcd, "cache", &[]);
    store.set_node_count(32);
    while store.execute(&build_put("key")).await.unwrap().revision < 4095 {}
    assert!(has_revision(2));
    store.execute(&build_put("key")).await.unwrap();
    wait_until("the compaction has run", || !has_revision(2047)).await;
    assert!(has_revision(2048));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn other_cluster_under_a_custom_prefix_is_no_other_application() {
    let (etcd, flags) = (start_single_member(None), ["--etcd-prefix", "/shared"]);
    let has_revision =
        |revision: u64| etcd.run_etcdctl(0, &["get", "x", &format!("--rev={revision}")]).is_ok();
    let creation = build_new_cluster_transaction(Generation([7; 16]));
    connect_to_etcd(&etcd, "blue", &flags).execute(&creation).await.unwrap();
    etcd.run_etcdctl(0, &["put", "/shared/registry/generation", "17"]).unwrap();
    let mut store = connect_to_etcd(&etcd, "green", &flags);
    while store.execute(&build_put("key")).await.unwrap().revision < 2048 {}
    wait_until("the compaction is skipped", || store.count_compaction_failures() == 1).await;

    etcd.run_etcdctl(0, &["del", "/shared/registry/generation"]).unwrap();
    while store.execute(&build_put("key")).await.unwrap().revision < 3072 {}
    wait_until("the compaction has ended", || !has_revision(2) || store.count_compaction_failures() > 1)
        .await;
    assert!(!has_revision(2));
}

fn generate_tls_files(directory: &Path, name: &str) -> EtcdTlsFiles {
    let mut authority = CertificateParams::default();
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    authority.distinguished_name.push(DnType::CommonName, name);
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
    let key = KeyPair::generate().unwrap();
    let parameters = CertificateParams::new([EtcdCluster::get_host().to_string()]).unwrap();
    let write_file = |suffix: &str, contents: String| {
        let path = directory.join(format!("{name}-{suffix}.pem"));
        fs::write(&path, contents).unwrap();
        path
    };
    EtcdTlsFiles {
        certificate_file: write_file("certificate", parameters.signed_by(&key, &authority).unwrap().pem()),
        authority_file: write_file("authority", authority.pem()),
        key_file: write_file("key", key.serialize_pem()),
    }
}

#[tokio::test]
async fn tls_verifies_both_sides() {
    let directory = tempfile::tempdir().unwrap();
    let [trusted, untrusted] =
        ["trusted", "untrusted"].map(|name| generate_tls_files(directory.path(), name));
    let etcd = start_single_member(Some(trusted.clone()));
    for (authority, identity, expected) in
        [(&trusted, &trusted, true), (&untrusted, &trusted, false), (&trusted, &untrusted, false)]
    {
        let flags = [
            format!("--etcd-authority-file={}", authority.authority_file.display()),
            format!("--etcd-certificate-file={}", identity.certificate_file.display()),
            format!("--etcd-key-file={}", identity.key_file.display()),
        ];
        let result = connect_to_etcd(&etcd, "cache", &flags.each_ref().map(String::as_str))
            .execute(&build_put("key"))
            .await;
        assert_eq!(result.is_ok(), expected, "{flags:?}: {result:?}");
    }
}

/// Starts an etcd with the users `root` and `cache`, of which the second has only its cluster's keys.
fn start_with_authentication() -> EtcdCluster {
    let etcd = start_single_member(None);
    enable_authentication(&etcd);
    etcd
}

fn enable_authentication(etcd: &EtcdCluster) {
    for command in [
        "user add root:root-password",
        "user grant-role root root",
        "user add cache:cache-password",
        "role add cache",
        "role grant-permission cache --prefix readwrite /kvfence/cache/",
        "user grant-role cache cache",
        "auth enable",
    ] {
        etcd.run_etcdctl(0, &Vec::from_iter(command.split(' '))).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn compaction_by_a_user_without_the_root_role_fails_visibly_and_writes_continue() {
    let etcd = start_with_authentication();
    let has_revision = |revision: u64| {
        etcd.run_etcdctl(0, &["get", "x", &format!("--rev={revision}"), "--user=root:root-password"]).is_ok()
    };
    let password_file = tempfile::NamedTempFile::new().unwrap();
    let write_until = async |user: &str, mode: &str, revision| {
        fs::write(&password_file, format!("{user}-password")).unwrap();
        let flags = [
            "--etcd-user",
            user,
            "--etcd-password-file",
            password_file.path().to_str().unwrap(),
            "--etcd-compaction",
            mode,
        ];
        let mut store = connect_to_etcd(&etcd, "cache", &flags);
        while store.execute(&build_put("key")).await.unwrap().revision < revision {}
        store
    };
    let store = write_until("cache", "auto", 2100).await;
    wait_until("the failure is counted", || store.count_compaction_failures() == 1).await;
    assert!(has_revision(2));

    // Older etcd releases let every user compact.
    let is_permitted = etcd.run_etcdctl(0, &["compact", "3", "--user=cache:cache-password"]).is_ok();
    println!("etcd lets a user without the role root compact: {is_permitted}");
    let store = write_until("cache", "always", 3100).await;
    let get_outcome = || (has_revision(2047), store.count_compaction_failures());
    wait_until("the compaction has ended", || get_outcome() != (true, 0)).await;
    assert_eq!(get_outcome(), if is_permitted { (false, 0) } else { (true, 1) });

    etcd.run_etcdctl(0, &["user", "grant-role", "cache", "root", "--user=root:root-password"]).unwrap();
    let store = write_until("cache", "auto", 4100).await;
    wait_until("the compaction has run", || !has_revision(3071)).await;
    assert_eq!(store.count_compaction_failures(), 0);
}

#[tokio::test]
async fn password_is_checked_and_the_token_is_renewed() {
    let etcd = start_with_authentication();
    let error = connect_to_etcd(&etcd, "cache", &[]).execute(&build_put("key")).await.unwrap_err();
    assert!(error.to_string().contains("user name is empty"), "{error}");

    let password_file = tempfile::NamedTempFile::new().unwrap();
    let flags = ["--etcd-user", "cache", "--etcd-password-file", password_file.path().to_str().unwrap()];
    let mut store = connect_to_etcd(&etcd, "cache", &flags);
    fs::write(&password_file, "wrong-password").unwrap();
    let error = store.execute(&build_put("key")).await.unwrap_err();
    assert!(error.to_string().contains("invalid user ID or password"), "{error}");
    fs::write(&password_file, "cache-password\r\n").unwrap();
    store.execute(&build_put("key")).await.unwrap();

    // Deleting a user revokes its tokens. One attempt finds that out, and the next authenticates.
    for command in ["user delete cache", "user add cache:new-password", "user grant-role cache cache"] {
        etcd.run_etcdctl(0, &Vec::from_iter(command.split(' ').chain(["--user=root:root-password"])))
            .unwrap();
    }
    fs::write(&password_file, "new-password\n").unwrap();
    assert!(store.execute(&build_put("key")).await.is_err());
    store.execute(&build_put("key")).await.unwrap();
}

#[tokio::test]
async fn blocked_password_file_fails_the_transaction_and_does_not_block_the_thread() {
    let (etcd, directory) = (start_single_member(None), tempfile::tempdir().unwrap());
    let path = directory.path().join("password");
    fs::write(&path, "password").unwrap();
    let flags = ["--etcd-user", "cache", "--etcd-password-file", path.to_str().unwrap()];
    let mut store = create_store_client_with_timeout(
        &etcd.get_membership_url(),
        &flags,
        ClientSecurity::default(),
        Duration::from_secs(1),
    );
    fs::remove_file(&path).unwrap();
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    // A read of the FIFO blocks until this writer is dropped.
    let writer = fs::File::options().read(true).write(true).open(&path).unwrap();
    let error = store.execute(&build_put("key")).await.unwrap_err();
    drop(writer);
    assert!(error.to_string().contains("cannot read the etcd credential files"), "{error}");
}

fn connect_as_user(url: &str, password_file: &Path, timeout_seconds: u64) -> StoreClient {
    fs::write(password_file, "cache-password").unwrap();
    let user_flags = ["--etcd-user", "cache", "--etcd-password-file", password_file.to_str().unwrap()];
    let security = ClientSecurity { cluster_name: "cache".into(), ..ClientSecurity::default() };
    create_store_client_with_timeout(url, &user_flags, security, Duration::from_secs(timeout_seconds))
}

#[tokio::test]
async fn refused_token_is_renewed_on_the_same_connection() {
    let (etcd, password_file) = (start_with_authentication(), tempfile::NamedTempFile::new().unwrap());
    let listener = TcpListener::bind((EtcdCluster::get_host(), 0)).await.unwrap();
    let (url, target) =
        (format!("etcd://{}", listener.local_addr().unwrap()), etcd.get_addresses().remove(0));
    // The proxy forwards one connection, so the client cannot select a member again.
    tokio::spawn(async move {
        let (mut client, _) = listener.accept().await.unwrap();
        drop(listener);
        tokio::io::copy_bidirectional(&mut client, &mut TcpStream::connect(target).await.unwrap()).await
    });
    let mut store = connect_as_user(&url, password_file.path(), 20);
    store.execute(&build_put("key")).await.unwrap();
    for command in ["user delete cache", "user add cache:cache-password", "user grant-role cache cache"] {
        etcd.run_etcdctl(0, &Vec::from_iter(command.split(' ').chain(["--user=root:root-password"])))
            .unwrap();
    }
    assert!(store.execute(&build_put("key")).await.is_err());
    store.execute(&build_put("key")).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn token_from_before_a_wipe_is_replaced() {
    let mut etcd = start_with_authentication();
    let url = etcd.get_membership_url();
    assert_token_is_replaced_after_a_wipe(&mut etcd, &url, 5, Duration::ZERO).await;
}

/// The proxy hides the codes of etcd's errors, caches reads, and keeps its clients' connections through the wipe.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn user_authenticates_through_the_grpc_proxy_also_after_a_wipe() {
    let mut etcd = start_with_authentication();
    let (_proxy, url) = start_grpc_proxy(&etcd);
    wait_until("the proxy listens", || {
        std::net::TcpStream::connect(url.trim_start_matches("etcd://")).is_ok()
    })
    .await;
    assert_token_is_replaced_after_a_wipe(&mut etcd, &url, 10, Duration::from_millis(200)).await;
}

async fn assert_token_is_replaced_after_a_wipe(
    etcd: &mut EtcdCluster,
    url: &str,
    max_error_count: u32,
    retry_delay: Duration,
) {
    let password_file = tempfile::NamedTempFile::new().unwrap();
    // The token must have a higher Raft index than the new etcd reaches.
    let mut store = connect_as_user(url, password_file.path(), 20);
    while store.execute(&build_put("key")).await.unwrap().revision < 100 {}
    let mut store = connect_as_user(url, password_file.path(), 2);
    store.execute(&build_put("key")).await.unwrap();
    etcd.wipe().unwrap();
    enable_authentication(etcd);
    let mut error_count = 0;
    while let Err(error) = store.execute(&build_put("key")).await {
        error_count += 1;
        assert!(error_count < max_error_count, "{error}");
        if !retry_delay.is_zero() {
            sleep(retry_delay).await;
        }
    }
}

#[tokio::test]
async fn transaction_succeeds_in_a_process_that_cannot_start_threads() {
    const URL_VARIABLE: &str = "KVFENCE_TEST_ETCD_URL";
    if let Ok(url) = std::env::var(URL_VARIABLE) {
        assert!(std::thread::Builder::new().spawn(|| ()).is_err());
        let password_file = tempfile::NamedTempFile::new().unwrap();
        let mut store = connect_as_user(&url, password_file.path(), 20);
        store.execute(&build_put("key")).await.unwrap();
        return;
    }
    let etcd = start_with_authentication();
    // No thread can map a stack of this size. Unlike `RLIMIT_NPROC`, that also applies to root.
    let output = Command::new(std::env::current_exe().unwrap())
        .args(["--exact", "transaction_succeeds_in_a_process_that_cannot_start_threads", "--test-threads=1"])
        .envs([(URL_VARIABLE, etcd.get_membership_url()), ("RUST_MIN_STACK", (1_u64 << 60).to_string())])
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("1 passed"), "{output:?}");
}
