//! The state machine's handshakes and pings in a ring of 480 members.

use std::collections::BTreeSet;
use std::iter;
use std::sync::Arc;
use std::time::Duration;

use kvfence_client::state::{Action, CallRequest, ConnectionId, Notice, RingOffer, Settings, State, TICK};
use kvfence_client::{Identity, Member, Operation, Reason, Ring};
use kvfence_core::message::Request;
use kvfence_core::ring::{Epoch, Generation};
use kvfence_core::time::Timestamp;

const MEMBER_COUNT: u64 = 480;
const NOW: Timestamp = Timestamp::ZERO;

fn create_state_with_ring() -> State {
    let settings = Settings {
        seed_count: 1,
        thread_count: 1,
        connections_per_node: None,
        stall_timeout: Duration::from_millis(200),
        has_host_cache: false,
        credential_version: 0,
        random_seed: 1,
    };
    let mut state = State::new(settings, NOW);
    state.handle_timeout(NOW);
    let Some(Action::FetchRing { attempt_id, .. }) = state.poll_action() else {
        panic!("the first action is not a ring request");
    };
    let members = (0..MEMBER_COUNT).map(|index| Member {
        name: format!("cache-{index:03}").into(),
        address: format!("cache-{index:03}:7401").into(),
        epoch: Epoch { generation: Generation::default(), revision: index, incarnation: index },
        weight: 1,
    });
    let ring = Ring { members: members.collect(), ..Ring::default() };
    let offer = RingOffer { confirming_epoch: Some(ring.members[0].epoch), ring: Arc::new(ring) };
    state.handle_seed_answer(NOW, attempt_id, Ok(offer));
    state
}

fn drain_connects(state: &mut State) -> Vec<(ConnectionId, Arc<str>)> {
    let connects = iter::from_fn(|| state.poll_action()).filter_map(|action| match action {
        Action::Connect { connection, address, .. } => Some((connection, address)),
        _ => None,
    });
    connects.collect()
}

fn create_lookup(first_token: u32) -> CallRequest {
    let identity = Identity::builder("acme", "m", "l").build().unwrap();
    CallRequest {
        operation: Operation::Lookup,
        keys: identity.derive_keys(&Vec::from_iter(first_token..first_token + 80 * 256)).unwrap(),
        started_at: NOW,
        timeout: Duration::from_secs(1),
        allow_holes: true,
    }
}

#[test]
fn every_member_gets_one_handshake_and_at_most_48_run_at_once() {
    let mut state = create_state_with_ring();
    let (mut running, mut addresses) = (drain_connects(&mut state), BTreeSet::new());
    assert_eq!(running.len(), 48);
    while let Some((connection, address)) = running.pop() {
        assert!(addresses.insert(address));
        if addresses.len() % 3 == 0 {
            state.handle_closed(NOW, connection, Reason::ConnectionFailed);
        } else {
            state.handle_connected(NOW, connection);
        }
        running.extend(drain_connects(&mut state));
        assert!(running.len() <= 48);
    }
    assert_eq!(addresses.len() as u64, MEMBER_COUNT);
}

#[test]
fn call_does_not_wait_for_queued_handshakes() {
    let mut state = create_state_with_ring();
    drain_connects(&mut state);
    state.handle_call(NOW, create_lookup(0));
    assert!(!drain_connects(&mut state).is_empty());
}

#[test]
fn silent_member_gets_one_ping_and_no_ticks_however_many_calls_meet_it() {
    let mut state = create_state_with_ring();
    let (mut pinged, mut watched, mut opened_count) = (BTreeSet::new(), Vec::new(), 0);
    for tick_index in 0..150 {
        let now = NOW + TICK * tick_index;
        if (1..30).contains(&tick_index) {
            state.handle_call(now, create_lookup(tick_index % 4));
        }
        watched.drain(..).for_each(|connection| state.handle_tick(now, connection, false));
        while let Some(action) = state.poll_action() {
            match action {
                Action::Connect { connection, .. } => state.handle_connected(now, connection),
                Action::Watch { connection } => watched.push(connection),
                Action::Send { connection, request: Request::GetLinkRate, .. } => {
                    assert!(pinged.insert(connection));
                }
                Action::Send { request, .. } => assert!(
                    matches!(request, Request::Probe { .. } | Request::ReportPrefixes { .. }),
                    "{request:?}"
                ),
                Action::Notify(Notice::BreakerOpened { .. }) => opened_count += 1,
                _ => {}
            }
        }
    }
    assert!(opened_count > 30, "only {opened_count} breakers opened");
    assert_eq!((pinged.len(), watched.len()), (opened_count, 0));
}
