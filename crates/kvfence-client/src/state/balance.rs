//! Makes host caches favour the blocks of busy nodes, which evens out the load that remains on the nodes' links.
//! `journal/link-results.md` has the measurements.

use std::sync::Arc;
use std::time::Duration;

use kvfence_core::message::Commit;
use kvfence_core::ring::Epoch;
use kvfence_core::time::Timestamp;

/// A node's weight is its demand over the mean, to this power.
const WEIGHT_EXPONENT: i32 = 8;
/// Bounds the hits that a host cache gives up for balance, whatever the nodes report.
const MAX_WEIGHT: f64 = 3.0;
/// Short enough that the mean follows a change of the whole cluster's load.
const MEAN_HALF_LIFE: Duration = Duration::from_secs(1);

/// The factor on the popularity of one node's blocks in the host cache.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct CacheWeight(f64);

impl Default for CacheWeight {
    fn default() -> Self {
        Self(1.0)
    }
}

impl CacheWeight {
    /// Returns `commit` with the popularity by which the host cache ranks it.
    pub(super) fn scale_popularity(self, commit: Commit) -> Commit {
        Commit { popularity: (f64::from(commit.popularity) * self.0).round() as u32, ..commit }
    }
}

/// How the host cache names and ranks the blocks of one get.
#[derive(Clone, Debug)]
pub struct CacheRule {
    weight: CacheWeight,
    /// For a get of replicas, the epoch of the node that later restores ask, and its commit for each key.
    originals: Option<Arc<(Epoch, Vec<Commit>)>>,
}

impl CacheRule {
    pub(super) fn new(weight: CacheWeight) -> Self {
        Self { weight, originals: None }
    }

    pub(super) fn for_replicas(weight: CacheWeight, origin: Epoch, commits: Vec<Commit>) -> Self {
        Self { weight, originals: Some(Arc::new((origin, commits))) }
    }

    /// Returns the epoch and the commit under which to cache block `position` of the get, which has arrived with
    /// `epoch` and `commit`. A replica stands for its original if both have the same checksum.
    pub fn name_copy(&self, position: usize, epoch: Epoch, commit: Commit) -> (Epoch, Commit) {
        let original = self.originals.as_deref().map(|(origin, commits)| (*origin, commits[position]));
        let (epoch, commit) =
            original.filter(|(_, original)| original.checksum == commit.checksum).unwrap_or((epoch, commit));
        (epoch, self.weight.scale_popularity(commit))
    }
}

/// The mean demand in the recent replies of all nodes.
#[derive(Default)]
pub(super) struct MeanDemand {
    mean: f64,
    sample_count: f64,
    updated_at: Timestamp,
}

impl MeanDemand {
    /// Records a node's `demand` for each unit of its ring weight, and returns the weight of its blocks.
    pub(super) fn record_demand(&mut self, demand: f64, now: Timestamp) -> CacheWeight {
        let half_lives = now.duration_since(self.updated_at).div_duration_f64(MEAN_HALF_LIFE);
        (self.sample_count, self.updated_at) = (self.sample_count / half_lives.exp2() + 1.0, now);
        self.mean += (demand - self.mean) / self.sample_count;
        let ratio = if self.mean > 0.0 { demand / self.mean } else { 1.0 };
        CacheWeight(ratio.powi(WEIGHT_EXPONENT).clamp(1.0 / MAX_WEIGHT, MAX_WEIGHT))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_demand_relative_to_other_nodes_changes_the_weight() {
        let mut mean = MeanDemand::default();
        assert_eq!(mean.record_demand(0.0, Timestamp::ZERO), CacheWeight::default());
        for (minute, usual_demand) in [(1, 1e6), (2, 1e9), (3, 1e3)] {
            let now = Timestamp::ZERO + Duration::from_secs(60 * minute);
            let mut compute_weight = |ratio: f64| mean.record_demand(usual_demand * ratio, now).0;
            (0..100).for_each(|_| assert!((compute_weight(1.0) - 1.0).abs() < 0.01));
            assert!((1.4..1.5).contains(&compute_weight(1.05)));
            assert!((0.6..0.7).contains(&compute_weight(0.95)));
            assert_eq!([compute_weight(5.0), compute_weight(0.0)], [MAX_WEIGHT, 1.0 / MAX_WEIGHT]);
        }
    }
}
