//! Hands a call's blocks to their owners: all at once, or paced while deadlines are at risk.
//!
//! A restore that meets its deadline unfinished keeps only the blocks before its first gap. If all
//! its nodes were sending, most of their work is lost, and an overloaded cluster loses it on every
//! call. A paced restore requests its blocks in chain order, about as fast as they arrive.
//! While nodes report overload it also stops early, because waiting only takes their time from others.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use crate::call::{CallState, Operation};
use crate::outcome::Reason;
use crate::router::{Router, View};

/// A restore that takes this share of its timeout starts the pacing. Under overload, a restore
/// requests no further block after it.
const RISK_SHARE: f64 = 0.25;
/// A paced restore requests the blocks that it can expect within this share of its remaining time.
const LOOKAHEAD_SHARE: f64 = 0.25;
/// How long a sign of congestion lasts. It spans several requests of a client that makes one a second.
const CONGESTION_PERIOD: Duration = Duration::from_secs(3);

/// The client's recent signs of congestion.
#[derive(Default)]
pub(crate) struct Congestion {
    paced_until: Option<Instant>,
    overloaded_until: Option<Instant>,
}

impl Congestion {
    fn start_pacing(&mut self, now: Instant) {
        self.paced_until = Some(now + CONGESTION_PERIOD);
    }

    pub(crate) fn record_overload(&mut self, now: Instant) {
        self.start_pacing(now);
        self.overloaded_until = self.paced_until;
    }
}

/// Submits the blocks of `call`, whose owners are the peers of `view` at the indexes `owners`.
pub(crate) fn dispatch_call(router: &Arc<Router>, view: &Arc<View>, call: &Arc<CallState>, owners: &[usize]) {
    if call.operation != Operation::Restore || !call.stops_at_hole || call.is_shadow {
        return submit_blocks(router, view, call, owners, 0..owners.len());
    }
    if Some(call.started_at) < router.congestion.lock().paced_until {
        let pacer = Arc::new(Pacer {
            router: router.clone(),
            view: view.clone(),
            call: call.clone(),
            owners: owners.to_vec(),
            submitted_count: AtomicUsize::new(0),
        });
        let callback_pacer = pacer.clone();
        call.set_prefix_callback(move |settled_count| callback_pacer.advance(settled_count));
        pacer.advance(0);
    } else {
        submit_blocks(router, view, call, owners, 0..owners.len());
    }
    let (router, risk_time) = (router.clone(), call.started_at + call.get_timeout().mul_f64(RISK_SHARE));
    call.add_callback(move || {
        let now = Instant::now();
        if now >= risk_time {
            router.congestion.lock().start_pacing(now);
        }
    });
}

fn submit_blocks(
    router: &Arc<Router>,
    view: &View,
    call: &Arc<CallState>,
    owners: &[usize],
    range: Range<usize>,
) {
    let mut indexes_by_owner = BTreeMap::<usize, Vec<usize>>::new();
    for index in range {
        indexes_by_owner.entry(owners[index]).or_default().push(index);
    }
    // In chain order, so that an unavailable owner spares the later ones their work.
    let mut parts: Vec<_> = indexes_by_owner.into_iter().collect();
    parts.sort_unstable_by_key(|(_, indexes)| indexes[0]);
    let connection_count = router.get_connection_count(view.peers.len());
    for (owner, indexes) in parts {
        if call.is_needed(indexes[0]) {
            view.peers[owner].submit(router, call, &indexes, connection_count);
        }
    }
}

struct Pacer {
    router: Arc<Router>,
    view: Arc<View>,
    call: Arc<CallState>,
    owners: Vec<usize>,
    /// The number of leading blocks that were submitted.
    submitted_count: AtomicUsize,
}

impl Pacer {
    /// Submits the blocks that are due once the leading `settled_count` have arrived.
    fn advance(&self, settled_count: usize) {
        let is_overloaded = Some(self.call.started_at) < self.router.congestion.lock().overloaded_until;
        let time_limit = self.call.get_timeout().mul_f64(if is_overloaded { RISK_SHARE } else { 1.0 });
        let elapsed = self.call.started_at.elapsed();
        if is_overloaded && settled_count > 0 && elapsed >= time_limit {
            let start = self.submitted_count.swap(self.owners.len(), Ordering::Relaxed);
            // Writes are shed before reads, and the caller would next store the blocks that it lacks.
            self.owners[start..].iter().for_each(|&owner| self.view.peers[owner].mark_overloaded());
            return self.call.fail(start..self.owners.len(), Reason::Overloaded);
        }
        let horizon = time_limit.saturating_sub(elapsed).mul_f64(LOOKAHEAD_SHARE);
        let lookahead = (settled_count as f64 * horizon.div_duration_f64(elapsed)) as usize;
        let last_index = settled_count.saturating_add(lookahead).min(self.owners.len() - 1);
        // One node sends a run in order, so the rest of the run leaves no gap.
        let run = self.owners[last_index..].iter().take_while(|&&owner| owner == self.owners[last_index]);
        let end = last_index + run.count();
        let start = self.submitted_count.fetch_max(end, Ordering::Relaxed);
        if start < end {
            self.call.record_submission(start..end);
            submit_blocks(&self.router, &self.view, &self.call, &self.owners, start..end);
        }
    }
}
