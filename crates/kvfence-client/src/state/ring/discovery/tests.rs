use kvfence_core::ring::{Epoch, Generation, MemberState};

use super::*;

#[test]
fn node_without_a_ring_does_not_put_the_client_behind() {
    let (node, now) = (NodeId(0), Timestamp::ZERO);
    let version = RingVersion { generation: Generation([1; 16]), revision: 1, member_revision: 1, nonce: 0 };
    let mut discovery = Discovery::new(1, 0, now);
    discovery.take_ring(Arc::new(Ring { version, ..Ring::default() }), now);
    discovery.observe_version(node, RingVersion::default(), now);
    assert!(!discovery.is_behind());
    discovery.observe_version(node, RingVersion { generation: Generation([2; 16]), ..version }, now);
    assert!(discovery.is_behind());
}

/// Returns a discovery whose ring has one member that registered at revision 50, and `member_revision`.
fn create_discovery(member_revision: u64) -> Discovery {
    let generation = Generation([1; 16]);
    let (epoch, state) = (Epoch { generation, revision: 50, incarnation: 1 }, MemberState::Standby);
    let members = vec![Member { name: "joiner".into(), address: "joiner".into(), epoch, weight: 1, state }];
    let version = RingVersion { generation, revision: member_revision, member_revision, nonce: 0 };
    let mut discovery = Discovery::new(1, 0, Timestamp::ZERO);
    discovery.take_ring(Arc::new(Ring { version, members, ..Ring::default() }), Timestamp::ZERO);
    discovery
}

#[test]
fn earlier_version_proves_no_miss_if_only_a_joiner_may_have_read_the_ring() {
    for (member_revision, expected) in [(50, true), (60, false)] {
        let mut discovery = create_discovery(member_revision);
        let version = RingVersion { revision: 40, member_revision: 40, ..discovery.ring.version };
        assert_eq!(discovery.may_lack_member(version, Timestamp::ZERO), expected);
        discovery.observe_version(NodeId(0), version, Timestamp::ZERO + CONFIRMATION_TIMEOUT);
        assert_eq!(discovery.expects_ring(), expected);
    }
}

#[test]
fn version_with_the_same_revisions_and_another_nonce_is_fetched_at_once() {
    let mut discovery = create_discovery(60);
    let version = RingVersion { nonce: 1, ..discovery.ring.version };
    assert!(discovery.may_lack_member(version, Timestamp::ZERO));
    discovery.observe_version(NodeId(0), version, Timestamp::ZERO);
    assert!(discovery.expects_ring());
}

#[test]
fn ring_stays_while_its_reporter_confirms_it_to_a_client_of_a_lagging_node() {
    let (mut discovery, [reporter, lagging_node]) = (create_discovery(50), [0, 1].map(NodeId));
    let (ring, now) = (discovery.ring.clone(), Timestamp::ZERO + CONFIRMATION_TIMEOUT);
    let version = RingVersion { revision: 40, member_revision: 40, ..ring.version };
    let earlier_ring = Arc::new(Ring { version, ..(*ring).clone() });
    discovery.observe_version(reporter, ring.version, Timestamp::ZERO);
    discovery.observe_version(lagging_node, version, now);
    for (expected_node, offered_ring) in [(lagging_node, earlier_ring), (reporter, ring.clone())] {
        discovery.events.clear();
        discovery.handle_timeout(now);
        let Some(DiscoveryEvent::AskMember { attempt_id, node }) = discovery.poll_event() else {
            panic!("no member was asked")
        };
        assert_eq!(node, Some(expected_node));
        let offer = RingOffer { ring: offered_ring, confirming_epoch: Some(ring.members[0].epoch) };
        discovery.handle_answer(attempt_id, Ok(offer), false, now);
    }
    assert!(discovery.ring == ring && !discovery.is_behind());
}
