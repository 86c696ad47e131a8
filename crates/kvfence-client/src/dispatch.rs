//! Hands a call's blocks to their owners: all at once, or paced while deadlines are at risk.
//!
//! A restore that meets its deadline unfinished keeps only the blocks before its first gap. If all
//! its nodes were sending, most of their work is lost, and an overloaded cluster loses it on every
//! call. A paced restore requests its blocks in chain order, about as fast as they arrive.
//! If one of its nodes reports overload it also stops early, because waiting only takes time from others.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use crate::call::{CallState, Operation};
use crate::outcome::Reason;
use crate::router::{Router, View};

/// Under overload, a restore requests no further block after this share of its timeout.
const OVERLOAD_SHARE: f64 = 0.25;
/// A paced restore requests the blocks that it can expect within this share of its remaining time.
const LOOKAHEAD_SHARE: f64 = 0.25;
/// How long a sign of congestion lasts. It spans several requests of a client that makes one a second.
pub(crate) const CONGESTION_PERIOD: Duration = Duration::from_secs(3);

/// Whether timeouts make the client pace its restores. Pacing adds round trips and so can itself cause
/// a timeout. Only an unpaced restore therefore starts it, or renews it as a trial.
#[derive(Default)]
pub(crate) struct Pacing {
    /// The first restore after this time is the next trial; `None` without congestion.
    end: Option<Instant>,
}

impl Pacing {
    /// Returns whether `call` is paced. Other restores stay paced while a trial runs.
    fn begin_restore(&mut self, call: &CallState) -> bool {
        let is_paced = Some(call.started_at) < self.end;
        if !is_paced && self.end.is_some() {
            self.end = Some(call.deadline.min(call.started_at + CONGESTION_PERIOD));
        }
        is_paced
    }

    /// Records the end of an unpaced restore, which was the trial if `end` has not changed since it began.
    fn end_restore(&mut self, has_timed_out: bool, end_at_start: Option<Instant>) {
        if has_timed_out {
            self.end = Some(Instant::now() + CONGESTION_PERIOD);
        } else if self.end == end_at_start {
            self.end = None;
        }
    }
}

fn has_overloaded_owner(view: &View, call: &CallState, owners: &[usize]) -> bool {
    owners.chunk_by(usize::eq).any(|run| view.peers[run[0]].has_reported_overload(call.started_at))
}

/// Submits the blocks of `call`, whose owners are the peers of `view` at the indexes `owners`.
pub(crate) fn dispatch_call(router: &Arc<Router>, view: &Arc<View>, call: &Arc<CallState>, owners: &[usize]) {
    if call.operation != Operation::Restore || !call.stops_at_hole || call.is_shadow {
        return submit_blocks(router, view, call, owners, 0..owners.len());
    }
    let is_overloaded = has_overloaded_owner(view, call, owners);
    let mut pacing = router.pacing.lock();
    let (is_paced, end_at_start) = (is_overloaded || pacing.begin_restore(call), pacing.end);
    drop(pacing);
    if is_paced {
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
        let (router, ended_call) = (router.clone(), call.clone());
        call.add_callback(move || {
            let has_timed_out = ended_call.has_timed_out();
            router.pacing.lock().end_restore(has_timed_out, end_at_start);
        });
    }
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
        let is_overloaded = has_overloaded_owner(&self.view, &self.call, &self.owners);
        let time_limit = self.call.get_timeout().mul_f64(if is_overloaded { OVERLOAD_SHARE } else { 1.0 });
        let elapsed = self.call.started_at.elapsed();
        if is_overloaded && settled_count > 0 && elapsed >= time_limit {
            let start = self.submitted_count.swap(self.owners.len(), Ordering::Relaxed);
            // Writes are shed before reads, and the caller would next store the blocks that it lacks.
            self.owners[start..].iter().for_each(|&owner| self.view.peers[owner].shed_stores());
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
