//! Events between an `Action::CheckCached` and its result.

use std::iter;
use std::sync::Arc;
use std::time::Duration;

use kvfence_client::state::{Action, CallRequest, RingOffer, Settings, State};
use kvfence_client::{Identity, Member, Operation, Reason, Ring};
use kvfence_core::message::Request;
use kvfence_core::ring::{Epoch, Generation};
use kvfence_core::time::Timestamp;

const START: Timestamp = Timestamp::ZERO;

fn drain_actions(state: &mut State) -> Vec<Action> {
    iter::from_fn(|| state.poll_action()).collect()
}

#[test]
fn block_goes_to_the_next_candidate_if_its_node_fails_during_the_check() {
    let settings = Settings {
        seed_count: 1,
        thread_count: 1,
        connections_per_node: None,
        stall_timeout: Duration::from_millis(200),
        has_host_cache: true,
        credential_version: 0,
        random_seed: 1,
    };
    let mut state = State::new(settings, START);
    state.handle_timeout(START);
    let Some(Action::FetchRing { attempt_id, .. }) = state.poll_action() else {
        panic!("the first action is not a ring request");
    };
    let members = [0, 1].map(|index| Member {
        name: format!("cache-{index}").into(),
        address: format!("cache-{index}:7401").into(),
        epoch: Epoch { generation: Generation::default(), revision: index, incarnation: index },
        weight: 1,
    });
    let ring = Arc::new(Ring { members: members.to_vec(), ..Ring::default() });
    state.handle_seed_answer(
        START,
        attempt_id,
        Ok(RingOffer { confirming_epoch: Some(members[0].epoch), ring }),
    );
    let now = START + Duration::from_millis(100);
    state.handle_timeout(now);
    let connects = drain_actions(&mut state);

    let identity = Identity::builder("acme", "m", "l").block_tokens(1).build().unwrap();
    let request = CallRequest {
        operation: Operation::Restore,
        keys: identity.derive_keys(&[0]).unwrap(),
        started_at: now,
        timeout: Duration::from_secs(1),
        allow_holes: false,
    };
    let call = state.handle_call(now, request);
    let take_checked_epoch = |state: &mut State| match &drain_actions(state)[..] {
        [Action::CheckCached { blocks, .. }] => blocks[0].1,
        actions => panic!("expected one cache check, got {actions:?}"),
    };
    let owner = &members[take_checked_epoch(&mut state).revision as usize];
    for action in connects {
        match action {
            Action::Connect { connection, address, .. } if address == owner.address => {
                state.handle_closed(now, connection, Reason::ConnectionFailed);
            }
            Action::Connect { connection, .. } => state.handle_connected(now, connection),
            _ => {}
        }
    }
    drain_actions(&mut state);

    state.handle_cache_check(now, call, &[(0, false)]);
    let substitute_epoch = take_checked_epoch(&mut state);
    assert_ne!(substitute_epoch, owner.epoch);
    state.handle_cache_check(now, call, &[(0, false)]);
    assert!(drain_actions(&mut state).iter().any(|action| {
        matches!(action, Action::Fetch { request: Request::Get { batch, .. }, .. } if batch.epoch == substitute_epoch)
    }));
}
