//! Counts by tenant and by model version, in a table of bounded size.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::identity::Namespace;
use kvfence_core::message::{PrefixCounts, Purpose};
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
    prefixes: Mutex<Table<PrefixKey, PrefixStatus>>,
}

impl UsageTable {
    /// Adds a client's report, unless its counts contradict each other.
    pub(crate) fn record_prefixes(
        &self,
        namespace: &Namespace,
        purpose: Purpose,
        counts: PrefixCounts,
        now: Timestamp,
    ) {
        let PrefixCounts { requested_blocks, prefix_blocks, host_cache_blocks } = counts;
        if purpose == Purpose::Recheck
            || ![host_cache_blocks, prefix_blocks, requested_blocks, u32::MAX.into()].is_sorted()
        {
            return;
        }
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
        let (requested_total, hit_total) = match purpose {
            Purpose::Restore => (&mut row.restore_requested_blocks, &mut row.restore_hit_blocks),
            _ => (&mut row.lookup_requested_blocks, &mut row.lookup_hit_blocks),
        };
        *requested_total = requested_total.wrapping_add(requested_blocks);
        *hit_total = hit_total.wrapping_add(prefix_blocks);
        row.host_cache_blocks = row.host_cache_blocks.wrapping_add(host_cache_blocks);
    }

    pub(crate) fn list_prefixes(&self) -> Vec<PrefixStatus> {
        let table = self.prefixes.lock();
        let rows = table.0.iter().map(|((tenant, model_version), (row, _))| PrefixStatus {
            tenant: tenant.to_string(),
            model_version: model_version.to_string(),
            ..*row
        });
        rows.collect()
    }
}
