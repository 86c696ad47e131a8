//! The LRU model and the endless request streams.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use kvfence_standin::*;

fn create_request(segments: &[(u64, usize)]) -> Request {
    let segments =
        segments.iter().map(|&(id, blocks)| TokenSegment { id, token_count: blocks * BLOCK_TOKENS });
    let template = Tellwick::new(0.001, 1).generate_prefill().unwrap().next().unwrap();
    Request { segments: segments.collect(), ..template }
}

/// Returns the lookups per second and the hit rate of an unbounded cache, over 100 s.
fn measure_stream(prefill: &[Request], requests: RequestStream) -> (f64, f64) {
    let (mut model, mut block_count, mut hit_count) = (LruModel::new(usize::MAX), 0, 0);
    prefill.iter().for_each(|request| _ = model.serve_request(request));
    for request in requests.take_while(|request| request.arrival < Duration::from_secs(100)) {
        block_count += request.count_blocks();
        hit_count += model.serve_request(&request);
    }
    (block_count as f64 / 100.0, hit_count as f64 / block_count as f64)
}

#[test]
fn the_model_counts_prefixes_and_evicts_deeper_segments_first() {
    let mut model = LruModel::new(10);
    let mut serve = |segments: &[(u64, usize)]| model.serve_request(&create_request(segments));
    assert_eq!([serve(&[(1, 4), (2, 4)]), serve(&[(1, 4), (2, 4)]), serve(&[(2, 4)])], [0, 8, 0]);
    assert_eq!(serve(&[(1, 4), (2, 4)]), 4);
}

#[test]
fn a_tree_has_the_fanout_of_its_levels_and_keeps_the_rate() {
    let prefix_levels =
        [(4, 5..=20), (8, 30..=40)].map(|(fanout, block_counts)| PrefixLevel { fanout, block_counts });
    let workload =
        Tellwick { shared_leading_blocks: 64, prefix_levels: prefix_levels.into(), ..Tellwick::new(1.0, 3) };
    let prompts: Vec<Request> = workload.generate_prefill().unwrap().collect();
    let count_segments =
        |depth: usize| prompts.iter().map(|prompt| prompt.segments[depth]).collect::<HashSet<_>>().len();
    assert_eq!([0, 1, 2].map(count_segments), [1, 4, 32]);
    let (rate, hit_rate) = measure_stream(&prompts, workload.generate_requests(Duration::MAX).unwrap());
    assert!(
        (rate / 30_000.0 - 1.0).abs() < 0.03 && (hit_rate - 26.0 / 30.0).abs() < 0.01,
        "{rate} {hit_rate}"
    );
}

#[test]
fn conversations_miss_only_their_new_turn() {
    let (prefill, requests) = generate_conversations(&Tellwick::new(1.0, 3)).unwrap();
    let (rate, hit_rate) = measure_stream(&prefill, requests);
    assert!((rate / 30_000.0 - 1.0).abs() < 0.03 && (0.86..0.9).contains(&hit_rate), "{rate} {hit_rate}");
}

#[test]
fn copies_and_passes_of_a_trace_share_only_first_segments() {
    let trace = vec![create_request(&[(1, 10), (2, 30)]), create_request(&[(1, 10), (2, 30), (3, 20)])];
    let (rate, hit_rate) = measure_stream(&[], repeat_trace(trace, 3, &Tellwick::new(1.0, 3)).unwrap());
    assert!((rate / 30_000.0 - 1.0).abs() < 0.03 && (hit_rate - 0.5).abs() < 0.001, "{rate} {hit_rate}");
}

#[test]
fn each_client_has_its_own_engine_cache() {
    let requests = [(0, 2), (1, 3), (0, 4), (0, 4)]
        .map(|(client, id)| Request { client, ..create_request(&[(1, 5), (id, 1)]) });
    let filtered = add_engine_caches(Box::new(requests.into_iter()), 100);
    assert_eq!(filtered.map(|request| request.engine_blocks).collect::<Vec<_>>(), [0, 0, 5]);
}

#[test]
fn sticky_routing_sends_its_share_of_the_turns_to_one_client() {
    let workload = Tellwick::new(0.1, 5);
    let requests = route_to_home_clients(generate_conversations(&workload).unwrap().1, 0.9, &workload);
    let mut last_clients = HashMap::new();
    let is_repeated =
        |request: Request| Some(last_clients.insert(request.segments[0], request.client)? == request.client);
    let repeat_count = requests.filter_map(is_repeated).take(10_000).filter(|&is_same| is_same).count();
    // Two consecutive turns both go to the home client with a probability of 0.81.
    assert!((7900..8400).contains(&repeat_count), "{repeat_count}");
}

#[test]
fn shifting_popularity_changes_the_top_prompt_and_keeps_the_prompts_and_the_rate() {
    let (workload, period) = (Tellwick::new(1.0, 5), Duration::from_secs(20));
    let find_top_prompt = |start_seconds| {
        let requests = shift_popularity(&workload, period).unwrap();
        let mut counts = HashMap::<u64, usize>::new();
        for request in requests.skip_while(|request| request.arrival.as_secs() < start_seconds).take(1000) {
            *counts.entry(request.segments[0].id).or_default() += 1;
        }
        counts.into_iter().max_by_key(|&(_, count)| count).unwrap().0
    };
    assert_ne!(find_top_prompt(0), find_top_prompt(40));
    let prefill: Vec<Request> = workload.generate_prefill().unwrap().collect();
    let (rate, hit_rate) = measure_stream(&prefill, shift_popularity(&workload, period).unwrap());
    assert!((29_000.0..31_000.0).contains(&rate) && hit_rate > 0.86, "{rate}, {hit_rate}");
}
