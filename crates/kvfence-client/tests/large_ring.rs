//! The state machine's handshakes, pings and probes in a ring of 480 members.

use std::collections::BTreeSet;
use std::iter;
use std::sync::Arc;
use std::time::Duration;

use kvfence_client::state::{
    Action, CallId, CallRequest, ConnectionId, Notice, RingOffer, Settings, State, TICK,
};
use kvfence_client::{HashOrder, Identity, Member, Operation, Reason, Ring};
use kvfence_core::lease::LeaseGrant;
use kvfence_core::location::Placement;
use kvfence_core::message::{
    Batch, Rejection, Reply, Request, ReservationId, ReserveOutcome, ReserveRequest, Response,
};
use kvfence_core::report::{Report, ReportContent};
use kvfence_core::ring::{Epoch, Generation, MemberState};
use kvfence_core::time::Timestamp;
use kvfence_core::write_admission::LastPurge;

const MEMBER_COUNT: u64 = 480;
/// Within this, a new client's window covers a run.
const LONG_TIMEOUT: Duration = Duration::from_secs(60);
const NOW: Timestamp = Timestamp::ZERO;

fn create_state_with_ring() -> State {
    create_state_with_connections(None)
}

fn create_state_with_connections(connections_per_node: Option<usize>) -> State {
    let settings = Settings {
        seed_count: 1,
        thread_count: 1,
        connections_per_node,
        stall_timeout: Duration::from_millis(200),
        has_host_cache: false,
        credential_version: 0,
        random_seed: 1,
        reports: Default::default(),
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
        state: MemberState::Active,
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
        lookup_mode: Default::default(),
    }
}

/// Runs the timers for `seconds` from `start`, and returns the connections that open, with their second.
fn open_due_connections(
    state: &mut State,
    start: Timestamp,
    seconds: u64,
) -> Vec<(u64, ConnectionId, Arc<str>)> {
    let mut connections = Vec::new();
    for second in 0..seconds {
        let now = start + Duration::from_secs(second + 1);
        state.handle_timeout(now);
        for (connection, address) in drain_connects(state) {
            state.handle_connected(now, connection);
            connections.push((second, connection, address));
        }
    }
    connections
}

#[test]
fn connections_that_no_call_waits_for_open_slowly_and_in_random_order() {
    const WINDOW_SECONDS: u64 = 231;
    let (mut state, mut start) = (create_state_with_ring(), NOW);
    let mut open_all = |prepare: &mut dyn FnMut(&mut State, Timestamp)| {
        prepare(&mut state, start);
        let connections = open_due_connections(&mut state, start, WINDOW_SECONDS);
        start += Duration::from_secs(WINDOW_SECONDS);
        let addresses = Vec::from_iter(connections.iter().map(|entry| &entry.2));
        assert_eq!([addresses.len(), BTreeSet::from_iter(&addresses).len()], [MEMBER_COUNT as usize; 2]);
        assert!(!addresses.is_sorted());
        let burst_size = connections.chunk_by(|left, right| left.0 == right.0).map(<[_]>::len).max().unwrap();
        assert!(burst_size <= 12, "{burst_size} connections opened in one second");
        Vec::from_iter(connections.iter().map(|entry| entry.1))
    };
    let first_connections = open_all(&mut |_, _| {});
    open_all(&mut |state, now| {
        first_connections.iter().for_each(|&id| state.handle_closed(now, id, Reason::ConnectionFailed));
    });
    open_all(&mut |state, now| state.handle_credential_version(now, 1));
}

#[test]
fn call_connects_at_once_and_only_to_its_own_members() {
    let mut state = create_state_with_ring();
    state.handle_call(NOW, create_lookup(0));
    assert_eq!(drain_connects(&mut state).len(), 10);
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
                Action::Send { connection, request: Request::Ping { .. }, .. } => {
                    assert!(pinged.insert(connection));
                }
                Action::Send { request, .. } => {
                    assert!(matches!(request, Request::Probe { .. } | Request::Report(_)), "{request:?}")
                }
                Action::Notify(Notice::BreakerOpened { .. }) => opened_count += 1,
                _ => {}
            }
        }
    }
    assert!(opened_count > 30, "only {opened_count} breakers opened");
    assert_eq!((pinged.len(), watched.len()), (opened_count, 0));
}

/// Runs a minute of timers, and a lookup of one block at the start of each of `call_seconds`. The nodes answer nothing; handshakes succeed if `can_connect` is
/// set, and fail otherwise. Returns the seconds in which a connection to the block's first node was opened.
fn list_connect_seconds(can_connect: bool, call_seconds: &[u32]) -> Vec<u32> {
    let (mut state, lookup) = (create_state_with_ring(), create_lookup(0));
    let (mut first_address, mut watched, mut seconds) = (None, Vec::new(), Vec::new());
    for tick_index in 0..6000 {
        let now = NOW + TICK * tick_index;
        if call_seconds.iter().any(|second| second * 100 == tick_index) {
            state.handle_call(now, CallRequest { keys: lookup.keys.slice(..1), started_at: now, ..lookup });
        }
        state.handle_timeout(now);
        watched.drain(..).for_each(|connection| state.handle_tick(now, connection, false));
        while let Some(action) = state.poll_action() {
            match action {
                Action::Connect { connection, address, .. } => {
                    let is_first_node = *first_address.get_or_insert(address.clone()) == address;
                    seconds.extend(is_first_node.then_some(tick_index / 100));
                    if is_first_node && !can_connect {
                        state.handle_closed(now, connection, Reason::ConnectionFailed);
                    } else {
                        state.handle_connected(now, connection);
                    }
                }
                Action::Watch { connection } => watched.push(connection),
                Action::Close { connection } => state.handle_closed(now, connection, Reason::ClientClosed),
                _ => {}
            }
        }
    }
    seconds
}

#[test]
fn connection_to_a_silent_member_is_replaced_only_after_the_retry_delay() {
    assert_eq!(list_connect_seconds(true, &[0]), [0, 23]);
}

#[test]
fn read_that_needs_a_silent_member_replaces_its_connection_once() {
    assert_eq!(list_connect_seconds(true, &[0, 1, 2, 3, 9]), [0, 1, 46]);
}

#[test]
fn failed_handshakes_are_repeated_at_most_nine_times_in_a_minute() {
    let seconds = list_connect_seconds(false, &[0]);
    assert!((5..=9).contains(&seconds.len()) && (1..3).contains(&seconds[1]), "{seconds:?}");
}

#[test]
fn accepted_connections_do_not_delay_the_stall_of_a_paused_node() {
    let mut state = create_state_with_ring();
    state.handle_call(NOW, create_lookup(0));
    let (probed_connection, ..) = drain_probes(&mut state, NOW)[0];
    state.handle_credential_version(NOW, 1);
    let now = NOW + Duration::from_secs(300);
    state.handle_timeout(now);
    let opening_connections = drain_connects(&mut state);
    for _ in 0..21 {
        opening_connections.iter().for_each(|&(connection, _)| state.handle_tick(now, connection, true));
        state.handle_tick(now, probed_connection, false);
    }
    let mut actions = iter::from_fn(|| state.poll_action());
    assert!(actions.any(|action| matches!(action, Action::Notify(Notice::BreakerOpened { .. }))));
}

/// Opens each new connection, and returns the probes that were sent, with their connections and request ids.
fn drain_probes(state: &mut State, now: Timestamp) -> Vec<(ConnectionId, u64, Batch)> {
    let mut probes = Vec::new();
    while let Some(action) = state.poll_action() {
        match action {
            Action::Connect { connection, .. } => state.handle_connected(now, connection),
            Action::Send { connection, request_id, request: Request::Probe { batch, .. } } => {
                probes.push((connection, request_id, batch));
            }
            _ => {}
        }
    }
    probes
}

#[test]
fn calls_ask_about_one_run_at_a_time_for_a_second_after_an_overload_rejection() {
    let mut state = create_state_with_ring();
    let ring_version = state.get_ring().version;
    let id = state.handle_call(NOW, create_lookup(0));
    let parallel_probes = drain_probes(&mut state, NOW);
    let (connection, request_id, _) = parallel_probes[0];
    let reply = Reply::Rejected(Rejection::Overloaded);
    state.handle_response(NOW, connection, request_id, Response { ring_version, reply });
    state.handle_call_end(NOW, id, Reason::Cancelled);
    assert_eq!(parallel_probes.len(), 10);

    let (now, lookup) = (NOW + Duration::from_millis(999), create_lookup(0));
    let runs = state.get_ring().run_layout.split_chain(&lookup.keys);
    let (id, mut started_runs) = (state.handle_call(now, lookup.clone()), Vec::new());
    let find_run = |key| runs.iter().position(|run| lookup.keys.keys()[run.clone()].contains(&key)).unwrap();
    while let [(connection, request_id, batch), others @ ..] = &drain_probes(&mut state, now)[..] {
        assert!(others.is_empty(), "{} probes were sent at once", others.len() + 1);
        started_runs.extend(batch.keys.iter().copied().map(find_run));
        let reply = Reply::Probed {
            grant: LeaseGrant { epoch: batch.epoch, remaining: Duration::from_secs(1), checked_at: now },
            wait: Duration::ZERO,
            demand_bytes: 0,
            commits: vec![None; batch.keys.len()],
            disk: Default::default(),
        };
        state.handle_response(now, *connection, *request_id, Response { ring_version, reply });
    }
    started_runs.dedup();
    assert_eq!(started_runs, Vec::from_iter(0..runs.len()));
    assert_eq!(state.find_block_result(id, 0), None, "the call has not ended");

    let now = NOW + Duration::from_secs(1);
    state.handle_call(now, lookup);
    assert_eq!(drain_probes(&mut state, now).len(), parallel_probes.len());
}

/// Returns a client whose lookup of `create_lookup(0)` was shed by the owner of its first run.
fn create_state_after_rejection() -> State {
    let mut state = create_state_with_ring();
    state.handle_call(NOW, CallRequest { allow_holes: false, ..create_lookup(0) });
    let (connection, request_id, _) = drain_probes(&mut state, NOW)[0];
    let (ring_version, reply) = (state.get_ring().version, Reply::Rejected(Rejection::Overloaded));
    state.handle_response(NOW, connection, request_id, Response { ring_version, reply });
    state
}

fn count_requests(state: &mut State, is_match: impl Fn(&Request) -> bool) -> usize {
    let is_counted = |action: &Action| matches!(action, Action::Send { request, .. } if is_match(request));
    iter::from_fn(|| state.poll_action()).filter(is_counted).count()
}

#[test]
fn rejected_reserve_does_not_keep_the_next_store_from_its_node() {
    let mut state = create_state_with_ring();
    for _ in 0..2 {
        state.handle_call(NOW, CallRequest { operation: Operation::Store, ..create_lookup(0) });
        let reserves =
            Vec::from_iter(iter::from_fn(|| state.poll_action()).filter_map(|action| match action {
                Action::Connect { connection, .. } => Some((connection, None)),
                Action::Send { connection, request_id, request: Request::Reserve { .. } } => {
                    Some((connection, Some(request_id)))
                }
                _ => None,
            }));
        assert!(reserves.iter().any(|(_, request_id)| request_id.is_some()), "no reserve was sent");
        for (connection, request_id) in reserves {
            let (ring_version, reply) = (state.get_ring().version, Reply::Rejected(Rejection::Overloaded));
            match request_id {
                Some(id) => state.handle_response(NOW, connection, id, Response { ring_version, reply }),
                None => state.handle_connected(NOW, connection),
            }
        }
    }
}

#[test]
fn only_the_node_that_shed_a_request_gets_no_reserve_for_a_second() {
    for (first_token, delay_ms, is_sent) in [(0, 999, false), (1, 999, true), (0, 1000, true)] {
        let (mut state, now) = (create_state_after_rejection(), NOW + Duration::from_millis(delay_ms));
        let store =
            CallRequest { operation: Operation::Store, started_at: now, ..create_lookup(first_token) };
        let id = state.handle_call(now, store);
        let actions = Vec::from_iter(iter::from_fn(|| state.poll_action()));
        let has_reserve = actions
            .iter()
            .any(|action| matches!(action, Action::Send { request: Request::Reserve { .. }, .. }));
        let has_ended =
            actions.iter().any(|action| matches!(action, Action::Finish { call, .. } if *call == id));
        assert_eq!((has_reserve, has_ended), (is_sent, !is_sent));
    }
}

#[test]
fn prefix_reports_wait_five_seconds_after_an_overload_rejection() {
    let mut state = create_state_after_rejection();
    let is_report = |request: &Request| {
        matches!(request, Request::Report(Report { content: ReportContent::Counts(_), .. }))
    };
    assert_eq!(count_requests(&mut state, is_report), 1);
    let id = state.handle_call(NOW, create_lookup(0));
    state.handle_call_end(NOW, id, Reason::Deadline);
    for (delay_ms, expected_count) in [(4999, 0), (5000, 1)] {
        state.handle_timeout(NOW + Duration::from_millis(delay_ms));
        assert_eq!(count_requests(&mut state, is_report), expected_count);
    }
}

#[test]
fn closed_client_keeps_nothing_of_a_call() {
    let mut state = create_state_with_ring();
    state.handle_close(NOW);
    state.handle_call(NOW, create_lookup(0));
    assert!(state.is_drained());
}

#[test]
fn ended_store_leaves_the_queues_of_all_nodes_and_other_stores_stay() {
    let mut state = create_state_with_ring();
    let store = CallRequest { operation: Operation::Store, timeout: LONG_TIMEOUT, ..create_lookup(0) };
    // The first store fills the window with four runs, and the others wait.
    let ids = [(); 3].map(|()| state.handle_call(NOW, store.clone()));
    let mut list_reserves = |ended_ids: &[CallId], closed_connections: &[ConnectionId]| {
        ended_ids.iter().for_each(|&id| state.handle_call_end(NOW, id, Reason::Cancelled));
        closed_connections.iter().for_each(|&id| state.handle_closed(NOW, id, Reason::ConnectionFailed));
        let mut connections = Vec::new();
        while let Some(action) = state.poll_action() {
            match action {
                Action::Connect { connection, .. } => state.handle_connected(NOW, connection),
                Action::Send { connection, request: Request::Reserve { .. }, .. } => {
                    connections.push(connection)
                }
                _ => {}
            }
        }
        (connections, state.is_drained())
    };
    let (first, _) = list_reserves(&[], &[]);
    let (second, _) = list_reserves(&ids[..1], &first);
    assert_eq!((first.len(), second.len()), (4, 4));
    assert_eq!(list_reserves(&ids[1..], &second), (Vec::new(), true));
}

/// Returns the reply that gives each key of `batch` the same `outcome`.
fn create_reserved(batch: &Batch, outcome: ReserveOutcome) -> Reply {
    Reply::Reserved {
        grant: LeaseGrant { epoch: batch.epoch, remaining: Duration::from_secs(1), checked_at: NOW },
        accepted_count: batch.keys.len() as u32,
        outcomes: vec![outcome; batch.keys.len()],
        last_purge: LastPurge { age: Duration::from_secs(1), completion: None },
        has_max_age: false,
    }
}

#[test]
fn stores_that_wait_for_one_connection_go_by_their_deadlines_and_an_ended_one_leaves() {
    let mut state = create_state_with_connections(Some(1));
    let identity = Identity::builder("acme", "m", "l").block_bytes(4 << 20).build().unwrap();
    let (keys, ring_version) = (identity.derive_keys(&[1; 256]).unwrap(), state.get_ring().version);
    // The window admits each at once, because its deadline is the earliest. One block fills the reservation limit.
    let ids = [1500, 1200, 900, 600].map(Duration::from_millis).map(|timeout| {
        let request =
            CallRequest { operation: Operation::Store, keys: keys.clone(), timeout, ..create_lookup(0) };
        state.handle_call(NOW, request)
    });
    state.handle_call_end(NOW, ids[3], Reason::Cancelled);
    let mut timeouts = Vec::new();
    while let Some(action) = state.poll_action() {
        match action {
            Action::Connect { connection, .. } => state.handle_connected(NOW, connection),
            Action::Send {
                connection,
                request_id,
                request: Request::Reserve(ReserveRequest { batch, .. }),
            } => {
                timeouts.push(batch.timeout.as_millis());
                let reply = create_reserved(&batch, ReserveOutcome::AlreadyPresent);
                state.handle_response(NOW, connection, request_id, Response { ring_version, reply });
            }
            _ => {}
        }
    }
    assert_eq!((timeouts, state.is_drained()), (vec![1500, 900, 1200], true));
}

/// Stores one run of 1 MiB blocks, and answers its first reserve with `outcome`. Returns the reserves that follow
/// without another reply: whether each is unsplit, and its context count.
fn list_reserves_after(outcome: ReserveOutcome) -> Vec<(bool, u32)> {
    let mut state = create_state_with_connections(Some(4));
    let identity = Identity::builder("acme", "m", "l").block_bytes(1 << 20).build().unwrap();
    let keys = identity.derive_keys(&Vec::from_iter(0..4 * 256)).unwrap();
    let (first_key, ring_version) = (keys.keys()[0], state.get_ring().version);
    state.handle_call(NOW, CallRequest { operation: Operation::Store, keys, ..create_lookup(0) });
    let (mut reserves, mut outcome) = (Vec::new(), Some(outcome));
    while let Some(action) = state.poll_action() {
        match action {
            Action::Connect { connection, .. } => state.handle_connected(NOW, connection),
            Action::Send { connection, request_id, request } => {
                let Request::Reserve(ReserveRequest { batch, placement, may_split, .. }) = request else {
                    continue;
                };
                assert_eq!(placement, Placement::from_run_key(&first_key));
                let Some(outcome) = outcome.take() else {
                    reserves.push((!may_split, batch.context_count));
                    continue;
                };
                let reply = create_reserved(&batch, outcome);
                state.handle_response(NOW, connection, request_id, Response { ring_version, reply });
            }
            _ => {}
        }
    }
    reserves
}

#[test]
fn blocks_behind_a_granted_block_are_reserved_at_once_and_others_after_each_reply() {
    let granted = ReserveOutcome::Granted(ReservationId(1));
    assert_eq!(list_reserves_after(granted), [(true, 1), (true, 2), (true, 3)]);
    assert_eq!(list_reserves_after(ReserveOutcome::AlreadyPresent), [(false, 1)]);
    assert_eq!(list_reserves_after(ReserveOutcome::InProgress), [(false, 1)]);
}

#[test]
fn rejections_of_a_long_store_take_linear_time() {
    let (mut state, mut durations) = (create_state_with_ring(), Vec::new());
    let identity = Identity::builder("acme", "m", "l").block_tokens(1).block_bytes(1).build().unwrap();
    let (keys, ring_version) = (identity.derive_keys(&vec![1; 200_000]).unwrap(), state.get_ring().version);
    state.handle_call(NOW, CallRequest { operation: Operation::Store, keys, ..create_lookup(0) });
    let mut reserves = Vec::new();
    while let Some(action) = state.poll_action() {
        match action {
            Action::Connect { connection, .. } => state.handle_connected(NOW, connection),
            Action::Send { connection, request_id, .. } => reserves.push((connection, request_id)),
            _ => {}
        }
    }
    for (connection, request_id) in reserves {
        let (reply, started_at) = (Reply::Rejected(Rejection::Overloaded), std::time::Instant::now());
        state.handle_response(NOW, connection, request_id, Response { ring_version, reply });
        durations.push(started_at.elapsed());
    }
    // Only the first rejection visits the whole chain. The median ignores preemptions.
    let first_duration = durations[0];
    durations.sort();
    assert!(durations[durations.len() / 2] < first_duration / 20, "{first_duration:?}, {durations:?}");
}

#[test]
fn long_call_whose_blocks_fail_without_a_request_takes_several_events() {
    for operation in [Operation::Lookup, Operation::Restore, Operation::Store] {
        let (mut state, now) = (create_state_with_ring(), NOW + Duration::from_secs(300));
        state.handle_timeout(now);
        for (connection, _) in drain_connects(&mut state) {
            state.handle_closed(now, connection, Reason::ConnectionFailed);
        }
        let identity = Identity::builder("acme", "m", "l").block_tokens(1).block_bytes(1).build().unwrap();
        let keys = identity.derive_keys(&[1; 9000]).unwrap();
        state.handle_call(now, CallRequest { operation, keys, started_at: now, ..create_lookup(0) });
        let timeout_count = (0..10).position(|_| {
            let has_ended = iter::from_fn(|| state.poll_action()).any(|action| {
                matches!(action, Action::Finish { outcome, .. } if outcome.blocks[8999].reason == Reason::ConnectionFailed)
            });
            assert!(has_ended || state.poll_timeout() == Some(now));
            state.handle_timeout(now);
            has_ended
        });
        assert_eq!((timeout_count, state.is_drained()), (Some(2), true), "{operation:?}");
    }
}

#[test]
fn overload_fails_an_unordered_store_beyond_its_horizon() {
    let mut state = create_state_with_ring();
    let identity = Identity::builder("acme", "m", "l").block_tokens(1).block_bytes(1).build().unwrap();
    let hashes = Vec::from_iter((0..6000_u32).map(|index| index.to_le_bytes().repeat(8)));
    let keys = identity.derive_keys_from_hashes(&hashes, HashOrder::Unknown).unwrap();
    state.handle_call(NOW, CallRequest { operation: Operation::Store, keys, ..create_lookup(0) });
    let outcome = loop {
        match state.poll_action().expect("the store ends without a timeout") {
            Action::Connect { connection, .. } => state.handle_connected(NOW, connection),
            Action::Send { connection, request_id, request: Request::Reserve(_) } => {
                let (ring_version, reply) =
                    (state.get_ring().version, Reply::Rejected(Rejection::Overloaded));
                state.handle_response(NOW, connection, request_id, Response { ring_version, reply });
            }
            Action::Finish { outcome, .. } => break outcome,
            _ => {}
        }
    };
    assert!(outcome.blocks.iter().all(|block| block.reason == Reason::Overloaded));
}
