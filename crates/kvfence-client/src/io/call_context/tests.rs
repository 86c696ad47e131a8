//! The outcome of a call that ends without its state machine.

use kvfence_core::checksum::Checksum;
use kvfence_core::lease::LeaseGrant;
use kvfence_core::message::{
    Commit, CommitId, CommitOutcome, Reply, Request, ReservationId, ReserveOutcome, Response,
};
use kvfence_core::ring::{Generation, Member, MemberState, Ring};
use kvfence_core::write_admission::LastPurge;

use super::*;
use crate::Identity;
use crate::state::{Action, RingOffer, Settings, State};

const NOW: Timestamp = Timestamp::ZERO;
const HOUR: Duration = Duration::from_secs(3600);

fn create_ring() -> Arc<Ring> {
    let create_member = |index: u64| Member {
        name: format!("cache-{index}").into(),
        address: format!("cache-{index}:7401").into(),
        epoch: Epoch { generation: Generation::default(), revision: index, incarnation: index },
        weight: 1,
        state: MemberState::Active,
    };
    Arc::new(Ring { members: (0..2).map(create_member).collect(), ..Ring::default() })
}

fn create_call(operation: Operation) -> (CallContext, CallRequest) {
    let identity = Identity::builder("acme", "v1", "fp8").block_tokens(1).block_bytes(8).build().unwrap();
    let keys = identity.derive_keys(&[1; 128]).unwrap();
    let request = CallRequest {
        operation,
        keys,
        started_at: NOW,
        timeout: HOUR,
        allow_holes: true,
        lookup_mode: Default::default(),
    };
    (CallContext::new(&request, CallerMemory::create_empty(), Instant::now()), request)
}

/// Returns the reply of the first member, which finds and commits every block. The second one is silent.
fn answer_request(request: &Request, epoch: Epoch) -> Option<Reply> {
    let grant = LeaseGrant { epoch, remaining: HOUR, checked_at: NOW };
    let commit = Commit { id: CommitId(1), checksum: Checksum(0), popularity: 0, remaining_age: None };
    Some(match request {
        Request::Probe { batch, .. } if batch.epoch == epoch => {
            let commits = vec![Some(commit); batch.keys.len()];
            Reply::Probed { grant, wait: Duration::ZERO, demand_bytes: 0, commits, disk: Default::default() }
        }
        Request::Reserve(reserve) if reserve.batch.epoch == epoch => {
            let keys = &reserve.batch.keys[reserve.batch.context_count as usize..];
            Reply::Reserved {
                grant,
                accepted_count: reserve.batch.keys.len() as u32,
                outcomes: keys
                    .iter()
                    .map(|key| ReserveOutcome::Granted(ReservationId(key.to_short_hash())))
                    .collect(),
                last_purge: LastPurge { age: HOUR, completion: None },
                has_max_age: false,
            }
        }
        Request::Commit { .. } => Reply::Committed { grant, outcome: CommitOutcome::Committed, commit: None },
        _ => return None,
    })
}

#[test]
fn fallback_outcome_keeps_the_settled_blocks_and_names_each_node() {
    for (operation, settled_status, other_status) in [
        (Operation::Lookup, Status::Hit, Status::Timeout),
        (Operation::Store, Status::Committed, Status::Unknown),
    ] {
        let settings = Settings {
            seed_count: 1,
            thread_count: 1,
            connections_per_node: Some(1),
            stall_timeout: HOUR,
            has_host_cache: false,
            credential_version: 0,
            random_seed: 1,
            reports: Default::default(),
        };
        let (mut state, ring, (context, request)) =
            (State::new(settings, NOW), create_ring(), create_call(operation));
        let epoch = ring.members[0].epoch;
        state.handle_shared_call(NOW, context.results.clone(), request);
        while let Some(action) = state.poll_action() {
            match action {
                Action::FetchRing { attempt_id, .. } => {
                    let offer = RingOffer { ring: ring.clone(), confirming_epoch: Some(epoch) };
                    state.handle_seed_answer(NOW, attempt_id, Ok(offer));
                }
                Action::Connect { connection, .. } => state.handle_connected(NOW, connection),
                Action::Upload { connection, reservation, .. } => {
                    state.handle_uploaded(NOW, connection, reservation, Some(Checksum(0)))
                }
                Action::Send { connection, request_id, request } => {
                    let Some(reply) = answer_request(&request, epoch) else { continue };
                    state.handle_response(
                        NOW,
                        connection,
                        request_id,
                        Response { ring_version: ring.version, reply },
                    );
                }
                _ => {}
            }
        }
        let outcome = context.create_fallback_outcome(Reason::Deadline, state.get_owners().clone());
        assert!(outcome.blocks.iter().any(|block| block.status == settled_status), "{outcome:?}");
        for block in &outcome.blocks {
            let is_answered = block.member.as_ref().unwrap().epoch == epoch;
            assert_eq!(block.status, if is_answered { settled_status } else { other_status });
        }
    }
}

#[test]
fn fallback_outcome_of_a_call_that_never_started_names_the_owners_if_there_is_a_ring() {
    let (context, _) = create_call(Operation::Store);
    for (ring, has_members) in [(create_ring(), true), (Arc::default(), false)] {
        let owners = Owners::new(&ring, ring.members.iter().cloned().map(Arc::new).collect());
        let outcome = context.create_fallback_outcome(Reason::Deadline, owners.into());
        assert!(outcome.blocks.iter().all(|block| block.member.is_some() == has_members));
    }
}
