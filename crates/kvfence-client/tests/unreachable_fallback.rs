//! The reason of a block whose owner lacks it, and whose previous owner accepts no connection.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use kvfence_client::state::{Action, CallRequest, RingOffer, Settings, State};
use kvfence_client::{Identity, Member, Operation, Reason, Ring};
use kvfence_core::lease::LeaseGrant;
use kvfence_core::message::{Reply, Request, Response};
use kvfence_core::ring::{Epoch, Generation};
use kvfence_core::time::Timestamp;
use kvfence_net::NetError;

const NOW: Timestamp = Timestamp::ZERO;

/// Looks up one block while each connection to the draining member fails with `error_kind`.
fn look_up_block(error_kind: ErrorKind) -> Reason {
    let settings = Settings {
        seed_count: 1,
        thread_count: 1,
        connections_per_node: Some(1),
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
    let members = [("draining", 0), ("owner", 1)].map(|(name, weight)| Member {
        name: name.into(),
        address: format!("{name}:7401").into(),
        epoch: Epoch { generation: Generation::default(), revision: u64::from(weight), incarnation: 0 },
        weight,
    });
    let ring = Arc::new(Ring { members: members.into(), ..Ring::default() });
    let (epoch, ring_version) = (ring.members[1].epoch, ring.version);
    state.handle_seed_answer(NOW, attempt_id, Ok(RingOffer { confirming_epoch: Some(epoch), ring }));
    let identity = Identity::builder("acme", "m", "l").build().unwrap();
    let (keys, timeout) = (identity.derive_keys(&[0; 256]).unwrap(), Duration::from_secs(1));
    state.handle_call(
        NOW,
        CallRequest { operation: Operation::Lookup, keys, started_at: NOW, timeout, allow_holes: true },
    );
    loop {
        match state.poll_action().expect("the lookup has not finished") {
            Action::Connect { connection, address, .. } if address.starts_with("draining") => {
                state.handle_closed(NOW, connection, Reason::from(&NetError::Io(error_kind.into())));
            }
            Action::Connect { connection, .. } => state.handle_connected(NOW, connection),
            Action::Send { connection, request_id, request: Request::Probe { batch, .. }, .. } => {
                let grant = LeaseGrant { epoch, remaining: timeout };
                let reply = Reply::Probed {
                    grant,
                    wait: Duration::ZERO,
                    demand_bytes: 0,
                    commits: vec![None; batch.keys.len()],
                };
                state.handle_response(NOW, connection, request_id, Response { ring_version, reply });
            }
            Action::Finish { outcome, .. } => return outcome.blocks[0].reason,
            _ => {}
        }
    }
}

#[test]
fn unreachable_fallback_member_is_no_miss() {
    assert_eq!(look_up_block(ErrorKind::ConnectionRefused), Reason::ConnectionFailed);
    for error_kind in [ErrorKind::HostUnreachable, ErrorKind::NetworkUnreachable, ErrorKind::NetworkDown] {
        assert_eq!(look_up_block(error_kind), Reason::HostUnreachable, "{error_kind:?}");
    }
}
