//! Bounds the advice that a node relays. Any client can send advice, and each relay reaches every connection.

use std::time::Duration;

use kvfence_core::message::Advice;
use kvfence_core::time::Timestamp;

/// The same advice is relayed at most once in this time.
const INTERVAL: Duration = Duration::from_secs(4);
/// The most relays in [`INTERVAL`].
const MAX_RELAY_COUNT: usize = 2;

/// The advice that a node has relayed recently.
#[derive(Default)]
pub struct AdviceLimiter {
    recent: Vec<(Advice, Timestamp)>,
}

impl AdviceLimiter {
    /// Returns whether `advice` may be relayed, and if so counts it.
    pub fn try_admit(&mut self, advice: Advice, now: Timestamp) -> bool {
        self.recent.retain(|&(_, relayed_at)| now < relayed_at + INTERVAL);
        let is_admitted =
            self.recent.len() < MAX_RELAY_COUNT && self.recent.iter().all(|&(other, _)| other != advice);
        self.recent.extend(is_admitted.then_some((advice, now)));
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use kvfence_core::message::Symptom;
    use kvfence_core::ring::Epoch;

    use super::*;
    use crate::test_support::EPOCH;

    #[test]
    fn each_advice_and_the_total_are_rate_limited() {
        let create_advice = |revision, symptom| Advice { epoch: Epoch { revision, ..EPOCH }, symptom };
        let (mut limiter, start) = (AdviceLimiter::default(), Timestamp::ZERO);
        assert!(limiter.try_admit(create_advice(0, Symptom::Delay), start));
        assert!(!limiter.try_admit(create_advice(0, Symptom::Delay), start + INTERVAL / 2));
        let admitted = (0..100)
            .filter(|&revision| limiter.try_admit(create_advice(revision, Symptom::Bandwidth), start));
        assert_eq!(admitted.count(), MAX_RELAY_COUNT - 1);
        assert!(limiter.try_admit(create_advice(0, Symptom::Delay), start + INTERVAL));
    }
}
