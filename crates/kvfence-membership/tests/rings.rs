//! Several rings under one cluster name on etcd: those of other secrets, and one of protocol 2.

mod support;

use std::time::Duration;

use kvfence_core::credential::{Claims, Secrets};
use kvfence_core::membership::store::{Entry, Selector, Transaction, Write};
use kvfence_core::message::purge::{PurgeReply, PurgeRequest, PurgeWaitCause};
use kvfence_local::{EtcdCluster, EtcdConfig};
use kvfence_membership::StoreClient;
use kvfence_net::ClientSecurity;
use support::{TestCluster, TestNode, complete_purge, create_store_client, wait_until};

const FLAGS: [&str; 2] = ["--member-timeout", "3s"];
const FIRST_SECRET: &str = "secret-of-the-first-ring";
const SECOND_SECRET: &str = "secret-of-the-second-ring";

fn start_etcd() -> EtcdCluster {
    EtcdCluster::start(EtcdConfig { member_count: 1, tls: None }).unwrap()
}

fn parse_secrets(secrets: &[&str]) -> Secrets {
    secrets.join("\n").parse().unwrap()
}

fn create_security(secrets: &[&str]) -> ClientSecurity {
    let token = Some(parse_secrets(secrets).derive_token(Claims::UNRESTRICTED));
    ClientSecurity { token, ..ClientSecurity::default() }
}

/// Starts nodes whose names repeat those of the other rings.
async fn start_ring(etcd: &EtcdCluster, secret: &str, node_count: usize) -> TestCluster {
    let mut cluster = TestCluster::create(&etcd.get_membership_url(), &FLAGS);
    cluster.security = create_security(&[secret]);
    cluster.server_security.secrets = Some(parse_secrets(&[FIRST_SECRET, SECOND_SECRET]));
    (0..node_count).for_each(|index| cluster.add_node(&format!("cache-{index}")));
    cluster.wait_until_converged().await;
    cluster
}

fn is_secret_accepted(node: &TestNode, secret: &str) -> bool {
    let accepted = node.membership.select_accepted_secrets(&parse_secrets(&[FIRST_SECRET, SECOND_SECRET]));
    accepted.contains_any(&parse_secrets(&[secret]))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_with_a_wrong_secret_locks_out_no_node_even_if_it_starts_first() {
    let etcd = start_etcd();
    let stray = start_ring(&etcd, SECOND_SECRET, 1).await;
    let cluster = start_ring(&etcd, FIRST_SECRET, 2).await;
    let get_statistics = |cluster: &TestCluster| cluster.nodes[0].membership.get_statistics();
    wait_until("the smaller ring has noticed the larger", || get_statistics(&stray).has_larger_ring).await;
    wait_until("the larger ring has noticed the smaller", || {
        get_statistics(&cluster).foreign_ring_count == 1 && !get_statistics(&cluster).has_larger_ring
    })
    .await;

    cluster.nodes[0].membership.set_security(create_security(&[FIRST_SECRET, SECOND_SECRET]));
    wait_until("the node reports the conflict", || get_statistics(&cluster).has_secret_conflict).await;
    assert!(is_secret_accepted(&cluster.nodes[0], FIRST_SECRET));
    assert!(!is_secret_accepted(&cluster.nodes[0], SECOND_SECRET));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn added_secret_is_accepted_once_it_is_linked_and_leads_new_nodes_to_the_ring() {
    let etcd = start_etcd();
    let mut cluster = start_ring(&etcd, FIRST_SECRET, 1).await;
    assert!(!is_secret_accepted(&cluster.nodes[0], SECOND_SECRET));
    cluster.nodes[0].membership.set_security(create_security(&[FIRST_SECRET, SECOND_SECRET]));
    wait_until("the secret is linked", || is_secret_accepted(&cluster.nodes[0], SECOND_SECRET)).await;
    cluster.security = create_security(&[SECOND_SECRET]);
    cluster.add_node("late");
    cluster.wait_until_converged().await;
}

/// One key of each kind that protocol 2 has.
const OLD_KEYS: [&str; 14] = [
    "completed-purge",
    "departed/7",
    "founder",
    "generation",
    "members/cache-0",
    "purge-calls",
    "purge-counts/cache-0",
    "purge-delay",
    "purged-scopes",
    "purges",
    "quarantine",
    "secrets/cache-0",
    "unreachable/cache-0",
    "version",
];

async fn write_keys(store: &mut StoreClient, keys: &[&str]) -> Vec<Entry> {
    let writes = keys.iter().map(|key| Write::Put((*key).into(), vec![1, 2, 3])).collect();
    let reads = OLD_KEYS.map(|key| Selector::Key(key.into())).into();
    store.execute(&Transaction { conditions: Vec::new(), writes, reads }).await.unwrap().entries
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn records_of_protocol_2_stay_intact_and_a_purge_reports_only_their_heartbeats() {
    let etcd = start_etcd();
    let mut store = create_store_client(&etcd.get_membership_url(), &[], ClientSecurity::default());
    let old_entries = write_keys(&mut store, &OLD_KEYS).await;
    let mut cluster = start_ring(&etcd, FIRST_SECRET, 2).await;
    let purge = async |node: &TestNode| {
        let request = PurgeRequest { are_old_nodes_stopped: true, ..node.create_purge("acme") };
        complete_purge(&node.membership, request).await.unwrap()
    };
    assert_eq!(purge(&cluster.nodes[0]).await, PurgeReply::Complete { copy_count: 0, has_old_ring: false });
    cluster.nodes.pop().unwrap().membership.leave().await;
    cluster.wait_until_converged().await;
    assert_eq!(write_keys(&mut store, &[]).await, old_entries);

    let send_old_heartbeats = async {
        loop {
            write_keys(&mut store, &["members/cache-0"]).await;
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    let reply =
        tokio::select! { reply = purge(&cluster.nodes[0]) => reply, never = send_old_heartbeats => never };
    assert_eq!(reply, PurgeReply::Complete { copy_count: 0, has_old_ring: true });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn purge_in_a_new_ring_announces_its_wait_for_hidden_nodes_until_the_operator_ends_it() {
    let etcd = start_etcd();
    let cluster = start_ring(&etcd, FIRST_SECRET, 1).await;
    let (membership, request) = (&cluster.nodes[0].membership, cluster.nodes[0].create_purge("acme"));
    let Ok(PurgeReply::Waiting(wait)) = membership.purge(request.clone()).await else {
        panic!("expected a wait")
    };
    assert_eq!(wait.cause, PurgeWaitCause::HiddenNodes);
    assert!((200..360).contains(&wait.remaining.as_secs()), "{wait}");
    let assured_request =
        PurgeRequest { are_old_nodes_stopped: true, ..cluster.nodes[0].create_purge("acme") };
    complete_purge(membership, assured_request).await.unwrap();
    complete_purge(membership, request).await.unwrap();
}
