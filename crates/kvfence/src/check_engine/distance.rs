//! The distance between two answers to one prompt.

use std::collections::{BTreeMap, BTreeSet};

use super::api::Answer;

/// Returns the largest mean difference of the candidates' log probabilities at any position. Positions after
/// the first differing token are left out, because their inputs differ.
pub fn compute_distance(first: &Answer, second: &Answer) -> f64 {
    let common_count =
        first.tokens.iter().zip(&second.tokens).take_while(|(left, right)| left == right).count();
    let positions = first.top_logprobs.iter().zip(&second.top_logprobs).take(common_count + 1);
    positions.map(|(left, right)| compute_mean_difference(left, right)).fold(0.0, f64::max)
}

fn compute_mean_difference(first: &BTreeMap<String, f64>, second: &BTreeMap<String, f64>) -> f64 {
    // An unlisted candidate is at most as likely as the last listed one, which bounds its difference from below.
    let bound_difference = |logprob: f64, others: &BTreeMap<String, f64>| {
        (logprob - others.values().copied().fold(f64::INFINITY, f64::min)).max(0.0)
    };
    let tokens: BTreeSet<_> = first.keys().chain(second.keys()).collect();
    let differences = tokens.iter().map(|&token| match (first.get(token), second.get(token)) {
        (Some(left), Some(right)) => (left - right).abs(),
        (Some(&left), None) => bound_difference(left, second),
        (None, _) => bound_difference(second[token], first),
    });
    differences.sum::<f64>() / tokens.len() as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first candidate of each position is the generated token.
    fn create_answer(positions: &[[(&str, f64); 2]]) -> Answer {
        let convert =
            |position: &[(&str, f64); 2]| position.map(|(token, value)| (token.to_owned(), value)).into();
        Answer {
            tokens: positions.iter().map(|position| position[0].0.to_owned()).collect(),
            top_logprobs: positions.iter().map(convert).collect(),
            ..Answer::default()
        }
    }

    #[test]
    fn tie_that_is_resolved_differently_is_a_small_distance() {
        let first = create_answer(&[[("a", -1.0), ("b", -1.125)], [("c", 0.0), ("d", -9.0)]]);
        let second = create_answer(&[[("b", -1.0), ("a", -1.125)], [("e", 0.0), ("f", -9.0)]]);
        assert_eq!(compute_distance(&first, &second), 0.125);
    }

    #[test]
    fn unlisted_candidates_count_by_their_lower_bound() {
        let first = create_answer(&[[("a", 0.0), ("b", -8.0)], [("c", 0.0), ("d", -8.0)]]);
        let second = create_answer(&[[("a", 0.0), ("x", -8.0)], [("e", 0.0), ("f", -8.0)]]);
        assert_eq!(compute_distance(&first, &second), 4.0);
        assert_eq!(compute_distance(&second, &first), 4.0);
    }
}
