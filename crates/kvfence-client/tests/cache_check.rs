//! Events between an `Action::CheckCached` and the replies to the requests that follow it.

use std::iter;
use std::sync::Arc;
use std::time::Duration;

use kvfence_client::state::{Action, CallRequest, RingOffer, Settings, State};
use kvfence_client::{Identity, Member, Operation, Reason, Ring};
use kvfence_core::lease::LeaseGrant;
use kvfence_core::message::{Admission, Rejection, Reply, Request, Response};
use kvfence_core::ring::{Epoch, Generation, MemberState};
use kvfence_core::time::Timestamp;

const START: Timestamp = Timestamp::ZERO;

fn drain_actions(state: &mut State) -> Vec<Action> {
    iter::from_fn(|| state.poll_action()).collect()
}

fn create_state_with_ring(member_count: u64) -> State {
    let settings = Settings {
        seed_count: 1,
        thread_count: 1,
        connections_per_node: Some(2),
        stall_timeout: Duration::from_millis(200),
        has_host_cache: true,
        credential_version: 0,
        random_seed: 1,
        reports: Default::default(),
    };
    let mut state = State::new(settings, START);
    state.handle_timeout(START);
    let Some(Action::FetchRing { attempt_id, .. }) = state.poll_action() else {
        panic!("the first action is not a ring request");
    };
    let members = (0..member_count).map(|index| Member {
        name: format!("cache-{index}").into(),
        address: format!("cache-{index}:7401").into(),
        epoch: Epoch { generation: Generation::default(), revision: index, incarnation: index },
        weight: 1,
        state: MemberState::Active,
    });
    let ring = Arc::new(Ring { members: members.collect(), ..Ring::default() });
    let confirming_epoch = Some(ring.members[0].epoch);
    state.handle_seed_answer(START, attempt_id, Ok(RingOffer { confirming_epoch, ring }));
    state
}

#[test]
fn block_goes_to_the_next_candidate_if_its_node_fails_during_the_check() {
    let mut state = create_state_with_ring(2);
    let members = state.get_ring().members.clone();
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
        lookup_mode: Default::default(),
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

#[test]
fn cancelled_get_behind_a_hole_does_not_delay_the_miss_of_an_earlier_block() {
    for is_hole_admitted in [false, true] {
        let (mut state, now) = (create_state_with_ring(1), START + Duration::from_millis(100));
        // A new client's window covers all three blocks, and each is large enough for a get of its own.
        let identity = Identity::builder("acme", "m", "l").block_tokens(1).block_bytes(1 << 20);
        let request = CallRequest {
            operation: Operation::Restore,
            keys: identity.build().unwrap().derive_keys(&[0, 1, 2]).unwrap(),
            started_at: now,
            timeout: Duration::from_secs(1),
            allow_holes: false,
            lookup_mode: Default::default(),
        };
        // These calls open both connections.
        for _ in 0..2 {
            let call = state.handle_call(now, request.clone());
            state.handle_cache_check(now, call, &[(0, false), (1, false), (2, false)]);
            state.handle_call_end(now, call, Reason::ClientClosed);
            for action in drain_actions(&mut state) {
                if let Action::Connect { connection, .. } = action {
                    state.handle_connected(now, connection);
                }
            }
        }

        let call = state.handle_call(now, request);
        drain_actions(&mut state);
        state.handle_cache_check(now, call, &[(0, true), (1, false), (2, false)]);
        let requests = drain_actions(&mut state).into_iter().filter_map(|action| match action {
            Action::Send { connection, request_id, .. } | Action::Fetch { connection, request_id, .. } => {
                Some((connection, request_id))
            }
            _ => None,
        });
        let [probe, hole_get, _unanswered_get] = requests.collect::<Vec<_>>()[..] else {
            panic!("expected one probe and two gets");
        };
        let (ring, wait) = (state.get_ring().clone(), Duration::ZERO);
        let mut send_reply = |(connection, request_id), reply| {
            state.handle_response(now, connection, request_id, Response { ring_version: ring.version, reply })
        };
        let grant =
            LeaseGrant { epoch: ring.members[0].epoch, remaining: Duration::from_secs(1), checked_at: now };
        send_reply(
            probe,
            Reply::Probed { grant, wait, demand_bytes: 0, commits: vec![None], disk: Default::default() },
        );
        if is_hole_admitted {
            send_reply(hole_get, Reply::Admitted { wait, admissions: vec![Admission::Queued] });
            send_reply(hole_get, Reply::Missing { index: 0 });
        } else {
            send_reply(hole_get, Reply::Rejected(Rejection::Overloaded));
        }
        let actions = drain_actions(&mut state);
        assert!(actions.iter().any(|action| matches!(action, Action::Finish { .. })), "{actions:?}");
    }
}
