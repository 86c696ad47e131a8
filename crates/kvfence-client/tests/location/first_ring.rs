//! Which seed's ring a new client takes.

use std::iter;
use std::sync::Arc;
use std::time::Duration;

use kvfence_client::Reason;
use kvfence_client::state::{Action, RingOffer, State};
use kvfence_core::ring::MemberState::Active;
use kvfence_core::ring::{Generation, Ring};
use kvfence_core::time::Timestamp;

use crate::cluster::*;

fn create_offer(ring: Arc<Ring>, has_lease: bool) -> RingOffer {
    RingOffer { confirming_epoch: has_lease.then_some(ring.members[0].epoch), ring }
}

/// Passes `offer` as the result of the next ring request to a seed.
fn answer_seed_request(state: &mut State, offer: RingOffer) {
    let attempt_id = iter::from_fn(|| state.poll_action()).find_map(|action| match action {
        Action::FetchRing { attempt_id, .. } => Some(attempt_id),
        _ => None,
    });
    state.handle_seed_answer(Timestamp::ZERO, attempt_id.expect("no FetchRing action is pending"), Ok(offer));
}

#[test]
fn seed_with_a_lease_replaces_any_ring_of_an_earlier_one_without() {
    let current_ring = create_ring(2, &[Active]);
    let mut wiped_ring = create_ring(2, &[Active]);
    let ring = Arc::make_mut(&mut wiped_ring);
    (ring.version.generation, ring.members[0].epoch.generation) = (Generation([2; 16]), Generation([2; 16]));
    for stale_ring in [create_ring(1, &[Active]), create_ring(3, &[Active]), wiped_ring] {
        let mut state = create_state(3);
        answer_seed_request(&mut state, create_offer(stale_ring.clone(), false));
        assert_eq!(*state.get_ring(), stale_ring);
        answer_seed_request(&mut state, create_offer(current_ring.clone(), true));
        assert_eq!(*state.get_ring(), current_ring);
    }
}

#[test]
fn newest_ring_is_taken_if_each_seed_lacks_a_lease() {
    let mut state = create_state(3);
    for revision in [1, 2, 1] {
        answer_seed_request(&mut state, create_offer(create_ring(revision, &[Active]), false));
    }
    assert_eq!(state.get_ring().version.revision, 2);
}

#[test]
fn first_call_finds_the_blocks_of_a_joiner_that_its_only_seed_does_not_know() {
    let (stale_ring, ring) = (create_ring(1, &[Active; 3]), create_ring(4, &[Active; 4]));
    let keys =
        (0..).map(|token| derive_keys(token, 8)).find(|keys| list_run_targets(&ring, keys)[0] == 3).unwrap();
    for has_lease in [false, true] {
        let mut cluster = Cluster::with_client_ring(&ring, create_offer(stale_ring.clone(), has_lease));
        cluster.nodes[0].ring = stale_ring.clone();
        cluster.add_blocks(3, &keys, Duration::ZERO);
        assert_eq!(get_last_result(&cluster.look_up(&keys)), (Reason::Ok, 3), "has_lease is {has_lease}");
    }
}
