//! What clients reported during one refresh, by tenant and model version.

use std::collections::BTreeMap;

use kvfence_node::status::{NodeStatus, PrefixStatus};

#[derive(Clone, Debug, Default)]
pub struct PrefixIncrease {
    /// The requested and the hit blocks of lookups, and then of restores.
    block_counts: [u64; 4],
    pub tokens_per_second: f64,
    /// The totals of all measured prefills, because a refresh in which every prompt hits has none.
    prefill_tokens: u64,
    prefill_gpu_seconds: f64,
}

impl PrefixIncrease {
    /// Returns the hit and the requested blocks. A restore usually repeats the blocks that a lookup found, so those count once.
    pub fn count_blocks(&self) -> [f64; 2] {
        let [lookup_requested, lookup_hits, restore_requested, restore_hits] = self.block_counts;
        let repeated_count = lookup_hits.min(restore_requested);
        [lookup_hits + restore_hits, lookup_requested + restore_requested]
            .map(|count| count.saturating_sub(repeated_count) as f64)
    }

    /// Returns the GPU seconds saved in a second, if an engine has measured its prefill rate.
    pub fn compute_saved_gpus(&self) -> Option<f64> {
        (self.prefill_tokens > 0)
            .then(|| self.tokens_per_second * self.prefill_gpu_seconds / self.prefill_tokens as f64)
    }
}

#[derive(Clone, Debug, Default)]
pub struct PrefixIncreases(BTreeMap<(String, String), PrefixIncrease>);

impl PrefixIncreases {
    /// Adds the difference between two statuses of one process, of which `new` is later.
    pub fn add_node(&mut self, old: &NodeStatus, new: &NodeStatus) {
        let list_counts = |row: &PrefixStatus| {
            [
                row.lookup_requested_blocks,
                row.lookup_hit_blocks,
                row.restore_requested_blocks,
                row.restore_hit_blocks,
            ]
        };
        let old_rows =
            BTreeMap::from_iter(old.prefixes.iter().map(|row| ((&row.tenant, &row.model_version), row)));
        for row in &new.prefixes {
            let old_row = old_rows.get(&(&row.tenant, &row.model_version)).copied();
            let old_counts = old_row.map(list_counts).unwrap_or_default();
            let increase = self.0.entry((row.tenant.clone(), row.model_version.clone())).or_default();
            for (index, count) in list_counts(row).into_iter().enumerate() {
                increase.block_counts[index] += count.saturating_sub(old_counts[index]);
            }
            let token_count = row.served_tokens.saturating_sub(old_row.map_or(0, |row| row.served_tokens));
            increase.tokens_per_second += token_count as f64 / (new.uptime_seconds - old.uptime_seconds);
            increase.prefill_tokens = increase.prefill_tokens.saturating_add(row.prefill_tokens);
            increase.prefill_gpu_seconds += row.prefill_gpu_seconds;
        }
    }

    /// Returns the tenants and model versions with traffic, those with the most requested blocks first.
    pub fn list_active(&self) -> Vec<(&(String, String), &PrefixIncrease)> {
        let mut rows = Vec::from_iter(
            self.0.iter().filter(|(_, row)| row.count_blocks()[1] + row.tokens_per_second > 0.0),
        );
        rows.sort_by_key(|(_, row)| std::cmp::Reverse(row.count_blocks()[1] as u64));
        rows
    }

    /// Returns the hit and the requested blocks of all tenants.
    pub fn sum_counts(&self) -> [f64; 2] {
        let counts = self.0.values().map(PrefixIncrease::count_blocks);
        counts.fold([0.0; 2], |sums, counts| [sums[0] + counts[0], sums[1] + counts[1]])
    }
}
