//! A client takes a freeze of a node's clock off its grants, and nothing else.

mod common;

use std::time::Duration;

use common::create_epoch;
use kvfence_core::acceptance::NodeClocks;
use kvfence_core::lease::LeaseGrant;
use kvfence_core::time::Timestamp;

/// Returns the milliseconds that remain of a grant. The request and its reply have the client's times, the check and the
/// end of the lease the node's.
fn measure_grant(
    clocks: &mut NodeClocks,
    [sent_at, received_at]: [u64; 2],
    [checked_at, expires_at]: [u64; 2],
) -> u64 {
    let get_time = |milliseconds| Timestamp::from_origin(Duration::from_millis(milliseconds));
    let (epoch, remaining) = (create_epoch(1), Duration::from_millis(expires_at - checked_at));
    let grant = LeaseGrant { epoch, remaining, checked_at: get_time(checked_at) };
    clocks.create_evidence(epoch, get_time(sent_at), grant, get_time(received_at)).grant.remaining.as_millis()
        as u64
}

#[test]
fn drift_idle_times_and_delayed_or_reordered_replies_shorten_no_grant() {
    for (client_percent, node_percent) in [(104, 96), (96, 104)] {
        // The true times of each request, its check and its reply, in the order of the replies.
        let mut exchanges = Vec::new();
        for sent_at in [0, 100, 200, 1000, 9000, 9100, 60_000, 86_400_000] {
            for (request_delay, reply_delay) in [(0, 0), (0, 100), (20_000, 0), (0, 20_000), (3000, 3000)] {
                exchanges.push([sent_at, sent_at + request_delay, sent_at + request_delay + reply_delay]);
            }
        }
        exchanges.sort_by_key(|times| times[2]);
        let mut clocks = NodeClocks::default();
        for [sent_at, checked_at, received_at] in exchanges {
            let client_times = [sent_at, received_at].map(|time| time * client_percent / 100);
            let node_time = checked_at * node_percent / 100;
            assert_eq!(measure_grant(&mut clocks, client_times, [node_time, node_time + 5000]), 5000);
        }
    }
}

#[test]
fn freeze_shortens_the_grants_until_a_lease_is_renewed_after_it() {
    for (freeze, expected) in [(1200, 3900), (12_000, 0)] {
        let mut clocks = NodeClocks::default();
        assert_eq!(measure_grant(&mut clocks, [0, 0], [0, 5000]), 5000);
        // A request from before the freeze is answered after it, and must not hide it.
        assert_eq!(measure_grant(&mut clocks, [0, freeze], [0, 5000]), 5000);
        assert_eq!(measure_grant(&mut clocks, [freeze, freeze], [0, 5000]), expected);
        // The heartbeat of this lease may be from before the freeze.
        assert!(measure_grant(&mut clocks, [freeze, freeze], [0, 5500]) <= expected + 500);
        assert_eq!(measure_grant(&mut clocks, [freeze + 500, freeze + 500], [500, 5900]), 5400);
        assert_eq!(measure_grant(&mut clocks, [freeze + 12_500, freeze + 12_500], [500, 5900]), 0);
    }
}
