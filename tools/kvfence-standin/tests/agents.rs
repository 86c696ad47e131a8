//! The `agents` workload, and the infinite cache.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use kvfence_standin::{Agents, BLOCK_TOKENS, InfiniteCache, Request, TokenSegment};
use rand::prelude::*;

const HOUR: Duration = Duration::from_secs(3600);

fn collect_requests(workload: &Agents, duration: Duration) -> Vec<Request> {
    workload.generate_requests(duration).unwrap().collect()
}

/// The expected rates are those of the public traces, with an idle timeout of 1, 4, 15, 60 and 360 minutes.
#[test]
fn agents_and_chat_have_the_reuse_times_of_the_public_traces() {
    let requests = collect_requests(&Agents::new(0.05, 1), 16 * HOUR);
    for (kind, lookups_per_second, expected_rates) in [
        ("agents", 1095.0, [0.790, 0.909, 0.947, 0.963, 0.967]),
        ("chat", 405.0, [0.199, 0.424, 0.553, 0.595, 0.596]),
    ] {
        let (mut last_turns, mut lookup_count, mut hit_counts) = (HashMap::new(), 0.0, [0.0; 5]);
        for request in requests.iter().filter(|request| request.identity.tenant.starts_with(kind)) {
            let last_turn = last_turns.insert(request.segments[0].id, request);
            if request.arrival >= 6 * HOUR {
                lookup_count += request.count_blocks() as f64;
                for (minutes, hit_count) in [1, 4, 15, 60, 360].into_iter().zip(&mut hit_counts) {
                    let kept =
                        last_turn.filter(|turn| (request.arrival - turn.arrival).as_secs() < minutes * 60);
                    *hit_count += kept.map_or(0, Request::count_blocks) as f64;
                }
            }
        }
        let rates = hit_counts.map(|hit_count| hit_count / lookup_count);
        println!("{kind}: {} lookups/s, {rates:.3?}", lookup_count / 36_000.0);
        assert!((lookup_count / 36_000.0 / lookups_per_second - 1.0).abs() < 0.1);
        assert!(
            rates.iter().zip(expected_rates).all(|(rate, expected)| (rate - expected).abs() < 0.01),
            "{rates:?}"
        );
    }
}

#[test]
fn the_prefill_has_every_earlier_turn_and_single_use_tenants_never_hit() {
    let workload = Agents { single_use_blocks_per_second: 200.0, ..Agents::new(0.01, 2) };
    let mut cache = InfiniteCache::default();
    workload.generate_prefill().unwrap().for_each(|request| _ = cache.count_first_seen_blocks(&request));
    let mut single_use_blocks = 0;
    for request in collect_requests(&workload, HOUR) {
        let earlier_tokens = request.count_tokens() - request.segments.last().unwrap().token_count;
        assert_eq!(
            cache.count_first_seen_blocks(&request),
            request.count_blocks() - earlier_tokens / BLOCK_TOKENS
        );
        if request.identity.tenant.starts_with("single-use") {
            assert_eq!(earlier_tokens, 0);
            single_use_blocks += request.count_blocks();
        }
    }
    assert!((190..210).contains(&(single_use_blocks / 3600)), "{single_use_blocks}");
}

#[test]
fn the_tenant_count_changes_only_the_tenants_of_the_requests() {
    let expected = collect_requests(&Agents::new(0.01, 6), HOUR);
    let requests = collect_requests(&Agents { tenant_count: 11, ..Agents::new(0.01, 6) }, HOUR);
    let tenants: HashSet<&str> = requests.iter().map(|request| request.identity.tenant.as_str()).collect();
    assert_eq!((tenants.len(), tenants.iter().filter(|name| name.starts_with("agents-")).count()), (11, 5));
    assert!(
        requests.iter().map(|request| &request.segments).eq(expected.iter().map(|request| &request.segments))
    );
    let error = Agents { tenant_count: 1, ..Agents::new(0.01, 6) }.generate_requests(HOUR).err().unwrap();
    assert!(error.to_string().starts_with("the tenant count is 1;"));
}

#[test]
fn the_seed_selects_the_requests_and_the_speed_only_their_times() {
    let workload = Agents::new(0.01, 3);
    let requests = collect_requests(&workload, HOUR / 8);
    let expected: Vec<_> = requests
        .iter()
        .map(|request| Request { arrival: request.arrival.div_f64(32.0), ..request.clone() })
        .collect();
    assert!(expected.len() > 1000 && expected.is_sorted_by_key(|request| request.arrival));
    assert!(collect_requests(&Agents { speed: 32.0, ..workload.clone() }, HOUR / 256) == expected);
    assert_ne!(collect_requests(&Agents::new(0.01, 4), HOUR / 8)[0], requests[0]);
    let error = Agents { speed: 0.0, ..workload }.generate_requests(HOUR).err().unwrap();
    assert!(error.to_string().starts_with("the speed is 0;"));
}

#[test]
fn the_infinite_cache_agrees_with_the_blocks_tokens() {
    let template = collect_requests(&Agents::new(0.01, 5), HOUR / 60);
    let (mut random, mut cache, mut prefixes) =
        (StdRng::seed_from_u64(5), InfiniteCache::default(), HashSet::new());
    for _ in 0..2000 {
        let create_segment =
            |_| TokenSegment { id: random.random_range(0..3), token_count: random.random_range(0..5) * 150 };
        let segments = (0..3).map(create_segment).collect();
        let request = Request { segments, ..template.choose(&mut random).unwrap().clone() };
        let tokens = request.generate_tokens();
        let is_new = |&count: &usize| {
            prefixes.insert((request.identity.clone(), tokens[..count * BLOCK_TOKENS].to_vec()))
        };
        assert_eq!(
            cache.count_first_seen_blocks(&request),
            (1..=request.count_blocks()).filter(is_new).count()
        );
    }
}
