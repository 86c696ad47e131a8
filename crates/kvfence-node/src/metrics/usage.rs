//! Counts by tenant and by model version, in a table of bounded size.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::identity::Namespace;
use kvfence_core::report::{Cause, Count, Counts, DEPTH_BUCKET_COUNT, Total};
use kvfence_core::time::Timestamp;
use parking_lot::Mutex;

use crate::status::PrefixStatus;

/// The most rows of the table. Further names are counted under [`OVERFLOW_LABEL`].
pub(crate) const MAX_ROW_COUNT: usize = 256;
/// The most rows of one tenant in the table of prefixes, so that it cannot displace the others.
const MAX_TENANT_ROW_COUNT: usize = 16;
/// No tenant or model version is empty.
const OVERFLOW_LABEL: &str = "";
/// A row without an update for this long makes room for a new one.
const ROW_TIMEOUT: Duration = Duration::from_secs(600);

/// Tenant and model version.
type PrefixKey = (Arc<str>, Arc<str>);

struct Table<K, V>(BTreeMap<K, (V, Timestamp)>);

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord, V: Default> Table<K, V> {
    /// Returns the row of `key`, or if `choose_key` replaces a new key, the row of its result.
    fn get_row(&mut self, key: K, now: Timestamp, choose_key: impl FnOnce(&Self, K) -> K) -> &mut V {
        let key = if self.0.contains_key(&key) {
            key
        } else {
            self.0.retain(|_, (_, updated_at)| now < *updated_at + ROW_TIMEOUT);
            choose_key(self, key)
        };
        let (row, updated_at) = self.0.entry(key).or_default();
        *updated_at = now;
        row
    }
}

#[derive(Default)]
pub(crate) struct UsageTable {
    prefixes: Mutex<Table<PrefixKey, Counts<u64>>>,
}

impl UsageTable {
    /// Adds the valid counts of a client's report.
    pub(crate) fn record_prefixes(&self, namespace: &Namespace, counts: &Counts<u64>, now: Timestamp) {
        let mut table = self.prefixes.lock();
        let key = (namespace.tenant.clone(), namespace.model_version.clone());
        let row = table.get_row(key, now, |table, key| {
            if table.0.len() >= MAX_ROW_COUNT {
                (OVERFLOW_LABEL.into(), OVERFLOW_LABEL.into())
            } else if table.0.keys().filter(|other| other.0 == key.0).count() >= MAX_TENANT_ROW_COUNT {
                (key.0, OVERFLOW_LABEL.into())
            } else {
                key
            }
        });
        for (total, count) in row.values_mut().iter_mut().zip(counts.values()) {
            *total = total.wrapping_add(*count);
        }
    }

    pub(crate) fn list_prefixes(&self) -> Vec<PrefixStatus> {
        let rows =
            Vec::from_iter(self.prefixes.lock().0.iter().map(|(key, (row, _))| (key.clone(), row.clone())));
        rows.into_iter().map(|(key, counts)| describe_row(key, &counts)).collect()
    }
}

fn describe_row((tenant, model_version): PrefixKey, counts: &Counts<u64>) -> PrefixStatus {
    let missed_blocks = Cause::ALL.map(|cause| (cause.as_str().to_owned(), counts[Count::Missed(cause)]));
    let end_depths = (0..DEPTH_BUCKET_COUNT).map(|bucket| ((1 << bucket) / 2, counts[Count::Depth(bucket)]));
    PrefixStatus {
        tenant: tenant.to_string(),
        model_version: model_version.to_string(),
        restore_requested_blocks: counts[Total::RestoreBlocks],
        restore_hit_blocks: counts[Total::RestoreHits],
        host_cache_blocks: counts[Total::HostCacheHits],
        lookup_requested_blocks: counts[Total::LookupBlocks],
        lookup_hit_blocks: counts[Total::LookupHits],
        served_tokens: counts[Total::ServedTokens],
        prefill_tokens: counts[Total::PrefillTokens],
        prefill_gpu_seconds: counts[Total::PrefillMicroseconds] as f64 / 1e6,
        missed_blocks: missed_blocks.into_iter().filter(|entry| entry.1 > 0).collect(),
        end_depths: end_depths.filter(|entry| entry.1 > 0).collect(),
        identity_count: 0,
    }
}
