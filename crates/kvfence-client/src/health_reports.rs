//! Tells the monitors how the nodes served this client.
//!
//! Calls avoid a slow node, so they cannot show when it recovers. For some of them the client runs a
//! shadow restore instead: it fetches the blocks that the call skipped, and discards them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use kvfence_core::health::{HealthSample, SLOW_NODE_HOLD, classify_transfers, select_monitors};

use crate::call::{CallState, Operation};
use crate::memory::CallerMemory;
use crate::pending::Call;
use crate::router::{Router, View};

/// A client reports on at most one restore in this time.
const REPORT_INTERVAL: Duration = Duration::from_millis(50);
/// The share of the reported restores that get a shadow if they meet a slow node. It is below 1 so
/// that a node that is slow from its own load drains its queue.
const SHADOW_SHARE: f64 = 0.25;

/// Sends `samples` to both monitors.
pub(crate) fn report_health(router: &Router, samples: &[HealthSample]) {
    let view = router.get_view();
    if !samples.is_empty() {
        select_monitors(view.peers.len()).for_each(|index| view.peers[index].send_report(samples));
    }
}

/// Reports on `call` when it ends, if it is a restore and a report is due.
pub(crate) fn measure_restore(router: &Arc<Router>, view: &View, call: &Arc<CallState>, owners: &[usize]) {
    let has_several_owners = owners.iter().any(|&owner| owner != owners[0]);
    if call.operation != Operation::Restore || !has_several_owners {
        return;
    }
    if !call.is_shadow {
        if !take_report_turn(router, call.started_at) {
            return;
        }
        if let Some(index) = owners.iter().position(|&owner| view.peers[owner].is_slow(call.started_at))
            && rand::random_bool(SHADOW_SHARE)
        {
            start_shadow_restore(router, call, index);
        }
    }
    let (router, ended_call) = (router.clone(), call.clone());
    call.add_callback(move || report_health(&router, &classify_transfers(&ended_call.list_transfers())));
}

/// Selects restores by their start time, so that the samples do not depend on their outcome.
fn take_report_turn(router: &Router, started_at: Instant) -> bool {
    let mut next_report_at = router.next_report_at.lock();
    let is_due = started_at >= *next_report_at;
    if is_due {
        *next_report_at = started_at + REPORT_INTERVAL;
    }
    is_due
}

/// Fetches the blocks of `call` from `start_index` on. They count in none of the client's metrics.
fn start_shadow_restore(router: &Arc<Router>, call: &CallState, start_index: usize) {
    let (keys, memory) = (call.keys.slice(start_index..), CallerMemory::create_empty());
    let mut shadow = CallState::new(Operation::Restore, &keys, memory, SLOW_NODE_HOLD.into(), Arc::default());
    shadow.is_shadow = true;
    let shadow = Call(Arc::new(shadow));
    shadow.start_deadline_timer(&router.runtime);
    router.route(shadow.0);
}
