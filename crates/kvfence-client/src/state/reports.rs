//! Collects the totals of ended calls and describes their identities, for the nodes' metrics and `kvfence diagnose`.

mod counting;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kvfence_core::identity::Identity;
use kvfence_core::report::{Counts, IdentityDescription, IdentityId, Report, ReportContent, Total};
use kvfence_core::time::Timestamp;

use super::action::{CallRequest, ReportSettings};
use crate::outcome::Operation;
use crate::state::LazyOutcome;

/// The bounds of the time between two rounds of reports. A report costs a node about as much as a get.
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(100);
const MAX_REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// Within them, it is the time since the first round divided by this, because a client's exit loses its last interval.
const REPORT_INTERVAL_DIVISOR: u32 = 16;
/// The interval while nodes shed requests.
const OVERLOAD_REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// The most reports that wait. One more sends them early, or drops them if no node is usable.
const MAX_REPORT_COUNT: usize = 64;
/// Further identities of a namespace share one report, so that a salt for each call costs no message for each call.
const MAX_NAMESPACE_REPORT_COUNT: usize = 16;
/// An identity in use is described again after this time, because its node may have left.
const DESCRIPTION_INTERVAL: Duration = Duration::from_secs(15);
/// The most identities that are described in that time.
const MAX_DESCRIBED_COUNT: usize = 1024;
/// The most fields whose settings are kept.
const MAX_FIELD_COUNT: usize = 64;

/// What only the caller knows. `Client` has a method for each.
#[allow(missing_docs, reason = "the methods of `Client` document the variants")]
pub enum CallerReport {
    Misses { identity: Identity, block_count: u32, position: Option<u32> },
    ServedTokens { identity: Identity, token_count: u32 },
    Prefill { identity: Identity, token_count: u32, gpu_time: Duration },
    Field { name: String, value: String, settings: BTreeMap<String, String> },
}

struct Entry {
    identity: Identity,
    id: IdentityId,
    counts: Box<Counts<u64>>,
}

#[derive(Default)]
pub(super) struct Reports {
    entries: Vec<Entry>,
    first_report_at: Option<Timestamp>,
    next_report_at: Timestamp,
    /// The identities that were described since `described_since`.
    described_ids: BTreeSet<IdentityId>,
    described_since: Timestamp,
    /// The name and the value of an extra, and the settings behind it. The newest is first.
    fields: VecDeque<(String, String, BTreeMap<String, String>)>,
}

impl Reports {
    /// Adds a call that has ended at `now`.
    pub(super) fn add_call(
        &mut self,
        request: &CallRequest,
        outcome: &LazyOutcome,
        settings: &ReportSettings,
        now: Timestamp,
    ) {
        if !counting::is_counted(request, outcome) {
            return;
        }
        let counts = self.get_counts(request.keys.identity());
        counting::count_call(counts, request, outcome, now);
        if request.operation == Operation::Restore && !settings.is_caller_counting_tokens {
            counts[Total::ServedTokens] += counting::count_served_tokens(request.keys.identity(), outcome);
        }
    }

    pub(super) fn add_caller_report(&mut self, report: CallerReport) {
        match report {
            CallerReport::Misses { identity, block_count, position } => {
                counting::count_reported_misses(self.get_counts(&identity), block_count, position);
            }
            CallerReport::ServedTokens { identity, token_count } => {
                self.get_counts(&identity)[Total::ServedTokens] += u64::from(token_count);
            }
            CallerReport::Prefill { identity, token_count, gpu_time } => {
                let counts = self.get_counts(&identity);
                counts[Total::PrefillTokens] += u64::from(token_count);
                counts[Total::PrefillMicroseconds] += counting::to_microseconds(gpu_time);
            }
            CallerReport::Field { name, value, settings } => {
                self.fields.retain(|field| (&field.0, &field.1) != (&name, &value));
                self.fields.push_front((name, value, settings));
                self.fields.truncate(MAX_FIELD_COUNT);
                self.described_ids.clear();
            }
        }
    }

    fn get_counts(&mut self, identity: &Identity) -> &mut Counts<u64> {
        let id = identity.to_id();
        let index = self.entries.iter().position(|entry| entry.id == id).unwrap_or_else(|| {
            let is_sibling = |entry: &Entry| entry.identity.namespace() == identity.namespace();
            if self.entries.iter().filter(|entry| is_sibling(entry)).count() < MAX_NAMESPACE_REPORT_COUNT {
                self.entries.push(Entry { identity: identity.clone(), id, counts: Box::default() });
                return self.entries.len() - 1;
            }
            let index = self.entries.iter().rposition(is_sibling).expect("the namespace has entries");
            self.entries[index].id = 0;
            index
        });
        if self.entries.len() > MAX_REPORT_COUNT {
            self.next_report_at = Timestamp::ZERO;
        }
        &mut self.entries[index].counts
    }

    pub(super) fn poll_timeout(&self) -> Option<Timestamp> {
        (!self.entries.is_empty()).then_some(self.next_report_at)
    }

    /// Returns the waiting counts, and the due descriptions if `settings` is given. Call this at the time of
    /// [`Self::poll_timeout`].
    pub(super) fn take_reports(
        &mut self,
        is_overloaded: bool,
        settings: Option<&ReportSettings>,
        now: Timestamp,
    ) -> Vec<Report> {
        let elapsed = now.duration_since(*self.first_report_at.get_or_insert(now));
        let interval = (elapsed / REPORT_INTERVAL_DIVISOR).clamp(MIN_REPORT_INTERVAL, MAX_REPORT_INTERVAL);
        self.next_report_at = now + if is_overloaded { OVERLOAD_REPORT_INTERVAL } else { interval };
        if now >= self.described_since + DESCRIPTION_INTERVAL {
            self.described_ids.clear();
            self.described_since = now;
        }
        let mut reports = Vec::new();
        for Entry { identity, id, counts } in self.entries.drain(..) {
            let create_report =
                |content| Report { namespace: identity.namespace().clone(), identity_id: id, content };
            reports.push(create_report(ReportContent::Counts(counts)));
            if let Some(settings) = settings.filter(|_| id != 0 && !is_overloaded)
                && self.described_ids.len() < MAX_DESCRIBED_COUNT
                && self.described_ids.insert(id)
            {
                let description = IdentityDescription::new(&identity, &settings.host_name, |name, value| {
                    self.fields.iter().find(|field| field.0 == name && field.1 == value).map(|field| &field.2)
                });
                reports.push(create_report(ReportContent::Description(description)));
            }
        }
        reports
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_grows_with_the_time_since_the_first_round() {
        let mut reports = Reports::default();
        let intervals = [0, 1, 8, 16, 3600].map(|seconds| {
            let now = Timestamp::from_origin(Duration::from_secs(100 + seconds));
            reports.take_reports(false, None, now);
            reports.next_report_at.duration_since(now).as_millis()
        });
        assert_eq!(intervals, [100, 100, 500, 1000, 1000]);
    }
}
