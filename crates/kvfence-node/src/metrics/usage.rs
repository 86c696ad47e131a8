//! Counts by tenant and by model version, in tables of bounded size.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::identity::Namespace;
use kvfence_core::message::{PrefixCounts, Purpose};
use kvfence_core::time::Timestamp;
use parking_lot::Mutex;

/// The most rows of each table. Further names are counted under [`OVERFLOW_LABEL`].
pub(crate) const MAX_ROW_COUNT: usize = 256;
/// The most rows of one tenant in the table of prefixes, so that it cannot displace the others.
const MAX_TENANT_ROW_COUNT: usize = 16;
/// No tenant or model version is empty.
const OVERFLOW_LABEL: &str = "";
/// A row without an update for this long makes room for a new one.
const ROW_TIMEOUT: Duration = Duration::from_secs(600);

/// Tenant, model version and purpose.
pub(crate) type PrefixKey = (Arc<str>, Arc<str>, Purpose);

struct Table<K, V>(BTreeMap<K, (V, Timestamp)>);

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord + Clone, V: Default + Copy> Table<K, V> {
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

    fn list_rows(&self) -> Vec<(K, V)> {
        self.0.iter().map(|(key, (row, _))| (key.clone(), *row)).collect()
    }
}

#[derive(Default)]
pub(crate) struct UsageTable {
    prefixes: Mutex<Table<PrefixKey, PrefixCounts>>,
    sent_bytes: Mutex<Table<Arc<str>, u64>>,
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
        let key = (namespace.tenant.clone(), namespace.model_version.clone(), purpose);
        let row = table.get_row(key, now, |table, key| {
            if table.0.len() >= MAX_ROW_COUNT {
                (OVERFLOW_LABEL.into(), OVERFLOW_LABEL.into(), purpose)
            } else if table.0.keys().filter(|other| other.0 == key.0).count() >= MAX_TENANT_ROW_COUNT {
                (key.0, OVERFLOW_LABEL.into(), purpose)
            } else {
                key
            }
        });
        row.requested_blocks = row.requested_blocks.wrapping_add(requested_blocks);
        row.prefix_blocks = row.prefix_blocks.wrapping_add(prefix_blocks);
        row.host_cache_blocks = row.host_cache_blocks.wrapping_add(host_cache_blocks);
    }

    pub(crate) fn record_sent(&self, tenant: &Arc<str>, byte_count: u64, now: Timestamp) {
        *self.sent_bytes.lock().get_row(tenant.clone(), now, |table, tenant| {
            if table.0.len() < MAX_ROW_COUNT { tenant } else { OVERFLOW_LABEL.into() }
        }) += byte_count;
    }

    pub(crate) fn list_prefixes(&self) -> Vec<(PrefixKey, PrefixCounts)> {
        self.prefixes.lock().list_rows()
    }

    pub(crate) fn list_sent_bytes(&self) -> Vec<(Arc<str>, u64)> {
        self.sent_bytes.lock().list_rows()
    }
}
