//! Age probes without `GetAges`, as for a peer of the previous release.

use kvfence_core::ring::Member;

use super::*;
use crate::age_probe::probe_ages;
use crate::status::MAX_LISTED_TENANTS;
use crate::store::TenantLimits;

const HOUR: Duration = Duration::from_secs(3600);

/// Checks that a duplicate inherits the age of the peer's copy. `larger_tenant_count` other tenants use the peer.
async fn check_inherited_age(max_age: Duration, peer_max_age: Duration, larger_tenant_count: usize) {
    let (node, peer) = (TestNode::start(4 * MIB).await, TestNode::start(4 * MIB).await);
    let (namespace, key) = (create_namespace("acme", 1), create_key(1));
    for (node, max_age) in [(&node, max_age), (&peer, peer_max_age)] {
        let max_ages = TenantLimits { default: Some(max_age), ..TenantLimits::default() };
        node.node.set_policies(Policies { max_ages, ..Policies::default() });
        node.connect().await.put(&namespace, 1).await;
    }
    peer.node.state.get_store().unwrap().raise_age(&namespace, &key, HOUR, read_clock());
    let mut client = peer.connect().await;
    for index in 0..larger_tenant_count {
        client.put(&create_namespace(&index.to_string(), 8192), 1).await;
    }
    let member = Member { name: "peer".into(), address: peer.address.into(), epoch: EPOCH, weight: 1 };
    probe_ages(&node.node, &member, &mut client.0, &mut true, &namespace, &[key]).await.unwrap();
    let age = node.node.state.get_store().unwrap().find_age(&namespace, &key, read_clock()).unwrap();
    assert!((HOUR..HOUR + TEST_TIMEOUT).contains(&age), "expected an age of 1 h, found {age:?}");
}

#[tokio::test]
async fn duplicate_inherits_the_true_age_from_an_earlier_release_with_another_maximum_age() {
    check_inherited_age(24 * HOUR, 2 * HOUR, 0).await;
    check_inherited_age(2 * HOUR, 24 * HOUR, 0).await;
}

/// A known issue: the peer's status has no maximum age for the tenant.
#[tokio::test]
#[should_panic(expected = "expected an age of 1 h")]
async fn duplicate_of_an_unlisted_tenant_inherits_the_true_age_from_an_earlier_release() {
    check_inherited_age(24 * HOUR, 2 * HOUR, MAX_LISTED_TENANTS).await;
}
