//! Which seed's ring a new client takes, on a virtual clock.

use std::iter;
use std::sync::Arc;
use std::time::Duration;

use kvfence_client::Reason;
use kvfence_client::state::{Action, RingOffer, Settings, State};
use kvfence_core::ring::{Epoch, Generation, Member, Ring, RingVersion};
use kvfence_core::time::Timestamp;

const START: Timestamp = Timestamp::ZERO;
const STALE_REVISION: u64 = 1;
const CURRENT_REVISION: u64 = 2;

fn create_state(seed_count: usize) -> State {
    let settings = Settings {
        seed_count,
        thread_count: 1,
        connections_per_node: Some(1),
        stall_timeout: Duration::from_millis(200),
        has_host_cache: false,
        credential_version: 0,
        random_seed: 1,
    };
    let mut state = State::new(settings, START);
    state.handle_timeout(START);
    state
}

fn create_offer(revision: u64, has_lease: bool) -> RingOffer {
    let generation = Generation([1; 16]);
    let epoch = Epoch { generation, revision: 1, incarnation: 1 };
    let member = Member { name: "cache-0".into(), address: "cache-0:7401".into(), epoch, weight: 1 };
    let version = RingVersion { generation, revision };
    let ring = Arc::new(Ring { version, members: iter::once(member).collect(), ..Ring::default() });
    RingOffer { ring, confirming_epoch: has_lease.then_some(epoch) }
}

/// Passes `answer` as the result of the next ring request to a seed.
fn answer_seed_request(state: &mut State, answer: Result<RingOffer, (Reason, String)>) {
    let attempt_id = iter::from_fn(|| state.poll_action()).find_map(|action| match action {
        Action::FetchRing { attempt_id, .. } => Some(attempt_id),
        _ => None,
    });
    state.handle_seed_answer(START, attempt_id.expect("no FetchRing action is pending"), answer);
}

#[test]
fn seed_with_a_lease_is_preferred_to_an_earlier_one_without() {
    let mut state = create_state(3);
    answer_seed_request(&mut state, Ok(create_offer(STALE_REVISION, false)));
    assert!(state.get_ring().members.is_empty(), "the client routes calls with the stale ring");
    answer_seed_request(&mut state, Ok(create_offer(CURRENT_REVISION, true)));
    assert_eq!(state.get_ring().version.revision, CURRENT_REVISION);
    state.handle_timeout(START + Duration::from_secs(1));
    assert_eq!(state.get_ring().version.revision, CURRENT_REVISION);
}

#[test]
fn newest_ring_is_taken_at_once_if_each_seed_fails_or_lacks_a_lease() {
    let mut state = create_state(4);
    for revision in [STALE_REVISION, CURRENT_REVISION, STALE_REVISION] {
        answer_seed_request(&mut state, Ok(create_offer(revision, false)));
    }
    answer_seed_request(&mut state, Err((Reason::ConnectionFailed, "connection refused".into())));
    assert_eq!(state.get_ring().version.revision, CURRENT_REVISION);
}

#[test]
fn silent_seeds_delay_a_ring_without_a_lease_by_at_most_100_ms() {
    for seed_count in [1, 2, 48] {
        let mut state = create_state(seed_count);
        answer_seed_request(&mut state, Ok(create_offer(STALE_REVISION, false)));
        while state.get_ring().members.is_empty() {
            let now = state.poll_timeout().unwrap();
            assert!(now <= START + Duration::from_millis(100), "no ring with seed_count {seed_count}");
            state.handle_timeout(now);
        }
    }
}

/// A known issue: the client does not ask the members of a seed's ring before it routes calls.
#[test]
#[should_panic(expected = "known issue")]
fn ring_of_the_only_seed_is_not_used_until_a_member_confirms_it() {
    let mut state = create_state(1);
    answer_seed_request(&mut state, Ok(create_offer(STALE_REVISION, false)));
    assert!(state.get_ring().members.is_empty(), "known issue: the client routes calls with the stale ring");
}

/// A known issue: a seed that is partitioned from the membership store confirms its last ring until its lease ends.
#[test]
#[should_panic(expected = "known issue")]
fn ring_of_a_seed_with_a_lease_is_not_used_until_another_member_confirms_it() {
    let mut state = create_state(3);
    answer_seed_request(&mut state, Ok(create_offer(STALE_REVISION, true)));
    assert!(state.get_ring().members.is_empty(), "known issue: the client routes calls with the stale ring");
}
