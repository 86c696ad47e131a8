//! Learns how soon blocks are used again, by use class and age.
//!
//! For each class and age bin, the reuse rate is the number of reuses divided by the time that
//! blocks spent in the bin. Evicted blocks keep contributing while they are remembered, so the
//! estimate hardly depends on the policy's own decisions. Time is measured in inserted bytes.
//! `journal/eviction.md` gives the effect of each constant.

/// The number of use classes.
pub(super) const CLASS_COUNT: usize = CLASS_USE_COUNTS.len();
/// The largest use count of each class. The last class also takes all larger counts.
const CLASS_USE_COUNTS: [f32; 9] = [1.0, 2.0, 3.0, 5.0, 8.0, 13.0, 24.0, 48.0, 96.0];
const BINS_PER_OCTAVE: f32 = 2.0;
/// Covers ages up to 2^47 bytes.
const BIN_COUNT: usize = 96;

/// Without observations, the reuse rate is `PRIOR_RATE / (age + turnover / 4)`.
const PRIOR_RATE: f32 = 0.15;
/// The weight of that prior in the rate of all classes together, in reuses.
const POOLED_PRIOR_REUSES: f32 = 8.0;
/// A class's prior is the rate of all classes together times its use count to this power.
const CLASS_PRIOR_EXPONENT: f32 = 0.25;
/// The weight of a class's prior, in reuses. The blocks of a run are reused together, so this is
/// only about four independent events.
const CLASS_PRIOR_REUSES: f32 = 32.0;

/// The fewest insertions between two updates of the densities, which bounds the cost in a small cache.
const MIN_UPDATE_INSERTIONS: u64 = 16;
// Durations, in turnovers. A turnover is the insertion of as many bytes as are resident.
const UPDATE_INTERVAL: f32 = 1.0 / 8.0;
const OBSERVATION_HALF_LIFE: f32 = 64.0;

/// Returns the class of a block with `use_count`.
pub(super) fn find_class(use_count: f32) -> usize {
    CLASS_USE_COUNTS.iter().position(|&limit| use_count <= limit).unwrap_or(CLASS_COUNT - 1)
}

/// Returns the bin of `age`. The fraction is the offset within the bin.
fn find_bin(age: u64) -> f32 {
    ((age.max(1) as f32).log2() * BINS_PER_OCTAVE).min((BIN_COUNT - 2) as f32)
}

#[derive(Clone, Copy, Debug, Default)]
struct Bin {
    reuse_count: f32,
    /// The total time that blocks spent in this bin.
    exposure: f32,
    /// The hit density at the bin's first age.
    density: f32,
}

#[derive(Clone, Debug)]
pub(super) struct ReuseModel {
    classes: Vec<[Bin; BIN_COUNT]>,
    bytes_since_update: u64,
}

impl Default for ReuseModel {
    fn default() -> Self {
        Self { classes: vec![[Bin::default(); BIN_COUNT]; CLASS_COUNT], bytes_since_update: u64::MAX }
    }
}

impl ReuseModel {
    pub fn record_reuse(&mut self, class: usize, age: u64) {
        self.classes[class][find_bin(age) as usize].reuse_count += 1.0;
    }

    pub fn record_exposure(&mut self, class: usize, age: u64, exposure: f32) {
        self.classes[class][find_bin(age) as usize].exposure += exposure;
    }

    /// Returns the expected hits per unit of time from keeping a block for the best further duration.
    pub fn estimate_density(&self, class: usize, age: u64) -> f32 {
        let bin = find_bin(age);
        let bins = &self.classes[class][bin as usize..];
        bins[0].density + (bins[1].density - bins[0].density) * bin.fract()
    }

    /// Counts an insertion, and recomputes the densities if that is due. `compute_turnover` returns the
    /// time in which `resident_bytes` were last inserted.
    pub fn record_insertion(
        &mut self,
        size_bytes: u64,
        resident_bytes: u64,
        compute_turnover: impl Fn() -> u64,
    ) {
        self.bytes_since_update = self.bytes_since_update.saturating_add(size_bytes);
        let turnovers = self.bytes_since_update as f32 / resident_bytes.max(1) as f32;
        if turnovers > UPDATE_INTERVAL && self.bytes_since_update / MIN_UPDATE_INSERTIONS >= size_bytes {
            self.update_densities(
                (-turnovers / OBSERVATION_HALF_LIFE).exp2(),
                compute_turnover().max(1) as f32,
            );
            self.bytes_since_update = 0;
        }
    }

    /// Recomputes the densities, and then multiplies the observations by `decay`.
    fn update_densities(&mut self, decay: f32, turnover: f32) {
        let starts: [f32; BIN_COUNT + 1] =
            std::array::from_fn(|index| (index as f32 / BINS_PER_OCTAVE).exp2());
        let pooled_rates = self.estimate_pooled_rates(&starts, turnover);
        let mut lower_class_densities = [0.0f32; BIN_COUNT];
        for (bins, use_count) in self.classes.iter_mut().zip(CLASS_USE_COUNTS) {
            let prior_factor = use_count.powf(CLASS_PRIOR_EXPONENT);
            // The expected hits and holding time of the best duration from the current bin on.
            let (mut best_hits, mut best_time) = (0.0, 0.0);
            for (index, bin) in bins.iter_mut().enumerate().rev() {
                let prior_exposure = CLASS_PRIOR_REUSES / (pooled_rates[index] * prior_factor);
                let rate = (bin.reuse_count + CLASS_PRIOR_REUSES) / (bin.exposure + prior_exposure);
                let hits = -(-rate * (starts[index + 1] - starts[index])).exp_m1();
                // The later bins count only if they raise the density.
                let survival = if best_hits > rate * best_time { 1.0 - hits } else { 0.0 };
                (best_hits, best_time) = (hits + survival * best_hits, hits / rate + survival * best_time);
                // A prefix needs all its nodes to keep it. This bias towards recency makes the nodes'
                // decisions agree where their estimates differ only by noise.
                let recency_bias = (2.0 + starts[index] / turnover).sqrt().recip();
                // A block is used at least as often as its successors, and must not go before them.
                bin.density = lower_class_densities[index].max(recency_bias * best_hits / best_time);
                lower_class_densities[index] = bin.density;
                bin.reuse_count *= decay;
                bin.exposure *= decay;
            }
        }
    }

    /// Returns the reuse rate of all classes together in each bin.
    fn estimate_pooled_rates(&self, starts: &[f32], turnover: f32) -> [f32; BIN_COUNT] {
        let mut max_exposure = 0.0f32;
        std::array::from_fn(|index| {
            let reuse_count: f32 = self.classes.iter().map(|bins| bins[index].reuse_count).sum();
            let exposure: f32 = self.classes.iter().map(|bins| bins[index].exposure).sum();
            let prior_exposure = POOLED_PRIOR_REUSES * (starts[index] + turnover / 4.0) / PRIOR_RATE;
            // Ages that no remembered block reaches must not look better than the observed ones.
            max_exposure = max_exposure.max(exposure);
            reuse_count / (exposure + prior_exposure) + POOLED_PRIOR_REUSES / (max_exposure + prior_exposure)
        })
    }
}
