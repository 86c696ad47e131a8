//! Membership on the embedded coordinator, with real threads, sockets and clocks.

mod support;

use std::sync::atomic::Ordering;
use std::time::Duration;

use kvfence_core::credential::{Claims, Rights, Secrets};
use kvfence_core::membership::store::{MAX_TRANSACTION_BYTES, Selector, Transaction, Write};
use kvfence_core::message::purge::{PurgeReply, PurgeWaitCause};
use kvfence_membership::{CoordinatorOptions, Phase, PurgeError, run_reloadable_coordinator};
use kvfence_net::{ClientSecurity, ServerSecurity, bind_listener};
use support::{TestCluster, TestCoordinator, TestNode, complete_purge, create_store_client, wait_until};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;

#[tokio::test]
async fn coordinator_requires_the_cluster_secret() {
    let secrets: Secrets = "a-secret-of-sufficient-length".parse().unwrap();
    let other_secrets: Secrets = "another-secret-of-sufficient-length".parse().unwrap();
    let security = ServerSecurity { secrets: Some(secrets.clone()), ..ServerSecurity::default() };
    let coordinator = TestCoordinator::start("127.0.0.1:0", security, false);
    for (token, expected) in [
        (None, false),
        (Some(other_secrets.derive_token(Claims::UNRESTRICTED)), false),
        (Some(secrets.issue_token(Claims { tenants: None, rights: Rights::Admin })), false),
        (Some(secrets.derive_token(Claims::UNRESTRICTED)), true),
    ] {
        let security = ClientSecurity { token, ..ClientSecurity::default() };
        let mut store = create_store_client(&coordinator.url, &[], security);
        assert_eq!(store.execute(&Transaction::default()).await.is_ok(), expected);
    }
}

#[tokio::test]
async fn coordinator_accepts_transactions_up_to_the_size_limit() {
    let coordinator = TestCoordinator::start_new_cluster();
    let mut store = create_store_client(&coordinator.url, &[], ClientSecurity::default());
    for (value_bytes, expected) in [(MAX_TRANSACTION_BYTES - 64, true), (MAX_TRANSACTION_BYTES, false)] {
        let writes = vec![Write::Put("key".into(), vec![0; value_bytes])];
        assert_eq!(store.execute(&Transaction { writes, ..Transaction::default() }).await.is_ok(), expected);
    }
}

#[tokio::test]
async fn secret_rotation_keeps_the_data_and_disconnects_holders_of_the_old_secret() {
    let [old_secrets, new_secrets] = ["the old secret of the cluster", "the new secret of the cluster"]
        .map(|text| text.parse::<Secrets>().unwrap());
    let security = watch::Sender::new(ServerSecurity {
        secrets: Some(old_secrets.clone()),
        ..ServerSecurity::default()
    });
    let listener = bind_listener("127.0.0.1:0", &security.borrow()).unwrap();
    let url = format!("embedded://{}", listener.local_addr().unwrap());
    tokio::spawn(run_reloadable_coordinator(
        listener,
        security.subscribe(),
        CoordinatorOptions { new_cluster: true },
    ));
    let [mut old_store, mut new_store] = [&old_secrets, &new_secrets].map(|secrets| {
        let token = Some(secrets.derive_token(Claims::UNRESTRICTED));
        create_store_client(&url, &[], ClientSecurity { token, ..ClientSecurity::default() })
    });
    let read_all = Transaction { reads: vec![Selector::Prefix(String::new())], ..Transaction::default() };
    let contents = old_store.execute(&read_all).await.unwrap();
    security.send_modify(|security| security.secrets = Some(new_secrets));
    assert_eq!(new_store.execute(&read_all).await.unwrap(), contents);
    assert!(old_store.execute(&read_all).await.is_err(), "the open connection still works");
    assert!(old_store.execute(&read_all).await.is_err(), "a new connection works");
}

#[tokio::test]
async fn stalled_node_is_removed_and_rejoins_under_a_new_epoch() {
    let coordinator = TestCoordinator::start_new_cluster();
    let cluster = TestCluster::start(&coordinator.url, &[], 5).await;
    let epochs = cluster.list_epochs();
    cluster.nodes[0].set_paused(true);
    wait_until("the node is removed", || cluster.nodes[1].get_ring().members.len() == 4).await;
    cluster.nodes[0].set_paused(false);
    cluster.wait_until_converged().await;
    assert_ne!(cluster.list_epochs()[0], epochs[0]);
    assert_eq!(cluster.list_epochs()[1..], epochs[1..]);
}

#[tokio::test]
async fn fully_restarted_cluster_replaces_its_predecessors() {
    let coordinator = TestCoordinator::start_new_cluster();
    let mut cluster = TestCluster::start(&coordinator.url, &[], 4).await;
    cluster.nodes.clear();
    cluster.add_node("cache-0");
    cluster.add_node("renamed");
    cluster.wait_until_converged().await;
    assert_eq!(
        Vec::from_iter(cluster.nodes[0].get_ring().members.iter().map(|member| &*member.name)),
        ["cache-0", "renamed"]
    );
}

#[tokio::test]
async fn leave_deletes_the_registration_after_the_lease() {
    let coordinator = TestCoordinator::start_new_cluster();
    let mut cluster = TestCluster::start(&coordinator.url, &[], 1).await;
    let node = cluster.nodes.pop().unwrap();
    node.membership.leave().await;
    assert!(!node.is_serving());
    assert_eq!(node.membership.get_statistics().phase, Phase::Left);
    assert_eq!(node.membership.purge(node.create_purge("acme")).await, Err(PurgeError::NotMember));
    cluster.add_node("cache-0");
    cluster.wait_until_converged().await;
    assert_eq!(cluster.nodes[0].membership.get_statistics().removal_count, 0);
}

#[tokio::test]
async fn purge_reaches_every_node_that_stays_a_member() {
    let coordinator = TestCoordinator::start_new_cluster();
    let cluster = TestCluster::start(&coordinator.url, &[], 4).await;
    cluster.nodes[3].set_paused(true);
    let mut request = cluster.nodes[0].create_purge("acme");
    request.model_version = Some("v1".into());
    complete_purge(&cluster.nodes[0].membership, request).await.unwrap();
    assert_eq!(cluster.nodes[0].get_ring().members.len(), 3);
    for node in &cluster.nodes[..3] {
        let state = node.hooks.state.lock().unwrap();
        assert_eq!(state.purges, [("acme".into(), Some("v1".into()))]);
        assert!(state.lease.is_some());
    }
}

#[tokio::test]
async fn purge_of_a_leaving_node_is_finished_by_its_repetition_with_all_counts() {
    let coordinator = TestCoordinator::start_new_cluster();
    let cluster = TestCluster::start(&coordinator.url, &["--member-timeout", "3s"], 2).await;
    for node in &cluster.nodes {
        node.hooks.state.lock().unwrap().block_counts.insert("acme".into(), 30);
    }
    let (membership, request) = (&cluster.nodes[0].membership, cluster.nodes[0].create_purge("acme"));
    _ = tokio::join!(biased; membership.purge(request.clone()), membership.leave());
    let result = complete_purge(&cluster.nodes[1].membership, request).await;
    assert_eq!(result, Ok(PurgeReply::Complete { copy_count: 60, has_old_ring: false }));
    assert_eq!(cluster.nodes[1].hooks.state.lock().unwrap().purges.len(), 1);
}

#[tokio::test]
async fn concurrent_purges_end_no_epoch_and_report_their_own_counts() {
    let coordinator = TestCoordinator::start_new_cluster();
    let cluster = TestCluster::start(&coordinator.url, &[], 4).await;
    let (epochs, mut purges) = (cluster.list_epochs(), JoinSet::new());
    for index in 0..90 {
        let tenant = format!("tenant-{index}");
        for node in &cluster.nodes {
            node.hooks.state.lock().unwrap().block_counts.insert(tenant.clone(), index);
        }
        let node = &cluster.nodes[index as usize % 3];
        let (membership, request) = (node.membership.clone(), node.create_purge(&tenant));
        purges.spawn(async move { (index, complete_purge(&membership, request).await) });
    }
    for (index, result) in purges.join_all().await {
        assert_eq!(result, Ok(PurgeReply::Complete { copy_count: 4 * index, has_old_ring: false }));
    }
    assert_eq!(cluster.list_epochs(), epochs);
    assert!(cluster.nodes.iter().all(TestNode::was_never_fenced));
}

#[tokio::test]
async fn node_that_answers_no_address_check_stays_while_it_sheds_requests() {
    let coordinator = TestCoordinator::start_new_cluster();
    let mut cluster = TestCluster::start(&coordinator.url, &[], 2).await;
    let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let silent_address = silent_listener.local_addr().unwrap().to_string();
    let has_left = |node: &TestNode| node.membership.get_statistics().phase == Phase::Unreachable;
    cluster.add_advertising_node("shedding", Some(&silent_address));
    cluster.nodes[2].hooks.is_shedding.store(true, Ordering::Relaxed);
    wait_until("the shedding node serves", || cluster.nodes[2].is_serving()).await;
    cluster.add_advertising_node("idle", Some(&silent_address));
    wait_until("the idle node has left", || {
        has_left(&cluster.nodes[3]) && cluster.nodes[3].get_epoch().is_none()
    })
    .await;
    assert!(!has_left(&cluster.nodes[2]));
    cluster.nodes[2].hooks.is_shedding.store(false, Ordering::Relaxed);
    wait_until("the other node has left", || has_left(&cluster.nodes[2])).await;
}

#[tokio::test]
async fn node_whose_address_closes_each_connection_leaves_unless_it_does_that_itself() {
    let coordinator = TestCoordinator::start_new_cluster();
    let mut cluster = TestCluster::start(&coordinator.url, &["--member-timeout", "2s"], 2).await;
    let proxy = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = proxy.local_addr().unwrap().to_string();
    tokio::spawn(async move { while proxy.accept().await.is_ok() {} });
    let has_left = |node: &TestNode| node.membership.get_statistics().phase == Phase::Unreachable;
    cluster.add_advertising_node("refusing", Some(&address));
    cluster.nodes[2].hooks.is_refusing.store(true, Ordering::Relaxed);
    wait_until("the refusing node serves", || cluster.nodes[2].is_serving()).await;
    cluster.add_advertising_node("proxied", Some(&address));
    wait_until("the proxied node has left", || has_left(&cluster.nodes[3])).await;
    assert!(!has_left(&cluster.nodes[2]));
}

#[tokio::test]
async fn node_whose_checks_time_out_leaves_although_it_closes_the_connections_of_other_senders() {
    let coordinator = TestCoordinator::start_new_cluster();
    let mut cluster = TestCluster::start(&coordinator.url, &["--member-timeout", "2s"], 2).await;
    let silent = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    cluster.add_advertising_node("refusing", Some(&silent.local_addr().unwrap().to_string()));
    let node = &cluster.nodes[2];
    node.hooks.is_refusing.store(true, Ordering::Relaxed);
    wait_until("the node has left", || node.membership.get_statistics().phase == Phase::Unreachable).await;
}

#[tokio::test]
async fn node_with_a_wrong_address_leaves_and_joins_again_once_the_address_leads_to_it() {
    let coordinator = TestCoordinator::start_new_cluster();
    let mut cluster = TestCluster::start(&coordinator.url, &[], 2).await;
    let epochs = cluster.list_epochs();
    let [silent, refusing] = [(); 2].map(|()| {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        socket
    });
    let silent = silent.listen(128).unwrap();
    cluster.add_advertising_node("silent", Some(&silent.local_addr().unwrap().to_string()));
    cluster.add_advertising_node("duplicate", Some(&cluster.nodes[0].get_ring().members[0].address));
    let target = cluster.add_advertising_node("refusing", Some(&refusing.local_addr().unwrap().to_string()));
    let has_left = |node: &TestNode| {
        node.membership.get_statistics().phase == Phase::Unreachable && node.get_epoch().is_none()
    };
    wait_until("the three nodes have left", || cluster.nodes[2..].iter().all(has_left)).await;
    wait_until("the ring omits them", || cluster.nodes[0].get_ring().members.len() == 2).await;

    let proxy = refusing.listen(128).unwrap();
    tokio::spawn(async move {
        while let Ok((mut inbound, _)) = proxy.accept().await {
            let mut outbound = TcpStream::connect(&target).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut inbound, &mut outbound).await });
        }
    });
    wait_until("the node serves again", || cluster.nodes[4].is_serving()).await;
    assert!(cluster.nodes[2..4].iter().all(|node| node.membership.get_statistics().epoch_count == 1));
    assert_eq!(cluster.list_epochs()[..2], epochs);
}

#[tokio::test]
async fn outage_fences_only_the_stalled_node_and_a_restart_starts_a_new_generation() {
    let mut coordinator = TestCoordinator::start_new_cluster();
    let cluster = TestCluster::start(&coordinator.url, &[], 5).await;
    let old_epoch = cluster.nodes[0].get_epoch().unwrap();
    cluster.wait_until_removers_are_stored().await;
    assert!(!cluster.nodes[1].membership.get_statistics().is_store_unreachable);
    coordinator.stop().await;
    cluster.nodes[0].set_paused(true);
    sleep(Duration::from_secs(9)).await;
    assert!(!cluster.nodes[0].is_serving());
    assert!(cluster.nodes[1..].iter().all(TestNode::was_never_fenced));
    assert_eq!(cluster.nodes[1].membership.get_statistics().phase, Phase::ServingOnPromises);
    assert!(cluster.nodes[1].membership.get_statistics().is_store_unreachable);

    let _restarted = TestCoordinator::start(&coordinator.address, ServerSecurity::default(), false);
    cluster.nodes[0].set_paused(false);
    cluster.wait_for_new_generation(old_epoch).await;
}

/// Returns the duration of a leave during a purge that cannot finish. The leave must precede the purge's timeout.
async fn measure_leave_during_purge(node: &TestNode) -> Duration {
    let (membership, started_at) = (&node.membership, std::time::Instant::now());
    let (result, ()) =
        tokio::join!(biased; complete_purge(membership, node.create_purge("acme")), membership.leave());
    assert_eq!(result, Err(PurgeError::NotMember));
    started_at.elapsed()
}

#[tokio::test]
async fn leave_does_not_wait_for_a_purge_while_the_store_is_down() {
    let mut coordinator = TestCoordinator::start_new_cluster();
    let cluster = TestCluster::start(&coordinator.url, &["--member-timeout", "3s"], 1).await;
    coordinator.stop().await;
    measure_leave_during_purge(&cluster.nodes[0]).await;
}

#[tokio::test]
async fn purge_that_waits_for_lost_members_does_not_delay_a_leave() {
    let coordinator = TestCoordinator::start_new_cluster();
    let flags = ["--member-timeout", "3s", "--outage-limit", "900s"];
    let cluster = TestCluster::start(&coordinator.url, &flags, 4).await;
    cluster.wait_until_removers_are_stored().await;
    cluster.nodes[1..].iter().for_each(|node| node.set_paused(true));
    let duration = measure_leave_during_purge(&cluster.nodes[0]).await;
    assert!(duration < Duration::from_secs(6), "the purge delayed the leave to {duration:?}");
}

#[tokio::test]
async fn purge_names_the_lost_members_and_returns_after_their_outage_limit() {
    let coordinator = TestCoordinator::start_new_cluster();
    let cluster =
        TestCluster::start(&coordinator.url, &["--member-timeout", "3s", "--outage-limit", "15s"], 4).await;
    cluster.wait_until_removers_are_stored().await;
    cluster.nodes[1..].iter().for_each(|node| node.set_paused(true));
    let (node, paused_at) = (&cluster.nodes[0], std::time::Instant::now());
    wait_until("three members are lost", || node.get_ring().lost_epochs.len() == 3).await;
    let request = node.create_purge("acme");
    let reply = node.membership.purge(request.clone()).await.unwrap();
    let expected_cause = PurgeWaitCause::LostMembers { member_count: 3 };
    assert!(matches!(reply, PurgeReply::Waiting(wait) if wait.cause == expected_cause), "{reply:?}");
    complete_purge(&node.membership, request).await.unwrap();
    assert!(paused_at.elapsed() > Duration::from_secs(14), "{:?}", paused_at.elapsed());
}
