//! The built-in workload and the trace readers.

use std::collections::HashSet;
use std::time::Duration;

use kvfence_standin::{BLOCK_TOKENS, Request, Tellwick, TraceFormat, generate_tokens, read_trace};

const LINE: &str = r#"{"time_ms": 12.5, "client": 17, "tenant": "acme", "model_version": "m", "layout": "l", "segments": [[901, 300], [77123, 640]], "deadline_ms": 250}"#;

#[test]
fn tellwick_has_the_peak_rates_for_every_seed() {
    for seed in 0..3 {
        let stream = Tellwick::new(1.0, seed).generate_requests(Duration::from_secs(200)).unwrap();
        let requests: Vec<Request> = stream.collect();
        let lookup_count: usize = requests.iter().map(Request::count_blocks).sum();
        let shared_count: usize =
            requests.iter().map(|request| request.segments[0].token_count / BLOCK_TOKENS).sum();
        assert!((29_500..30_500).contains(&(lookup_count / 200)), "{lookup_count}");
        assert!((3900..4100).contains(&((lookup_count - shared_count) / 200)), "{shared_count}");
        assert!(requests.is_sorted_by_key(|request| request.arrival));
        assert_eq!(requests.iter().map(|request| request.client).collect::<HashSet<_>>().len(), 400);
        let tails: HashSet<_> = requests.iter().map(|request| request.segments[1].id).collect();
        assert_eq!(tails.len(), requests.len());
    }
}

#[test]
fn prefill_covers_every_requested_prompt() {
    let workload = Tellwick { shared_leading_blocks: 4, ..Tellwick::new(0.01, 5) };
    let prompts: HashSet<_> = workload.generate_prefill().unwrap().map(|request| request.segments).collect();
    assert_eq!(prompts.len(), 20);
    assert_eq!(prompts.iter().map(|segments| segments[0]).collect::<HashSet<_>>().len(), 1);
    let requests: Vec<_> = workload.generate_requests(Duration::MAX).unwrap().take(100).collect();
    assert_eq!(requests.iter().filter(|request| prompts.contains(&request.segments[..2])).count(), 100);
}

#[test]
fn invalid_workload_parameter_is_named() {
    let error = Tellwick::new(f64::NAN, 0).generate_requests(Duration::MAX).err().unwrap();
    assert!(error.to_string().contains("lookups per second is NaN"), "{error}");
}

#[test]
fn trace_accepts_byte_order_mark_crlf_and_blank_lines() {
    let text = format!("\u{feff}{LINE}\r\n\r\n  {LINE}");
    let requests = read_trace(text.as_bytes(), TraceFormat::Kvfence).unwrap();
    assert_eq!(requests.len(), 2);
    assert_eq!(requests[0], requests[1]);
    assert_eq!((requests[0].arrival.as_micros(), requests[0].deadline.as_millis()), (0, 250));
    assert_eq!(
        requests[0].generate_tokens(),
        [generate_tokens(901, 300), generate_tokens(77123, 640)].concat()
    );
}

#[test]
fn arrival_times_count_from_the_first_request() {
    let mooncake_line = r#"{"timestamp": 12.5, "input_length": 800, "hash_ids": [4, 9]}"#;
    for (line, format) in [(LINE, TraceFormat::Kvfence), (mooncake_line, TraceFormat::Mooncake)] {
        for start_time in [0_u64, 13_000, 1_800_000_000_000] {
            let lines = [0, 250].map(|offset| line.replace("12.5", &(start_time + offset).to_string()));
            let requests = read_trace(lines.join("\n").as_bytes(), format).unwrap();
            let arrivals: Vec<_> = requests.iter().map(|request| request.arrival.as_millis()).collect();
            assert_eq!(arrivals, [0, 250], "{format:?} from {start_time}");
        }
    }
}

#[test]
fn trace_errors_name_the_line_and_the_cause() {
    for (old, new, expected) in [
        ("12.5", "1", "sort the trace"),
        ("12.5", "-1", "time_ms is -1"),
        ("12.5", "3e9", "after the first request's"),
        ("acme", "", "tenant is empty"),
        ("640", "18446744073709551615", "the limit is"),
        ("\"client\"", "\"user\"", "missing field `client`"),
    ] {
        let text = format!("{LINE}\n\n{}\n", LINE.replace(old, new));
        let message = read_trace(text.as_bytes(), TraceFormat::Kvfence).unwrap_err().to_string();
        assert!(message.starts_with("line 3: ") && message.contains(expected), "{message}");
    }
}

#[test]
fn mooncake_batches_are_spread_and_the_last_segment_is_truncated() {
    let lines = [0, 0, 3000, 3000]
        .map(|time| format!(r#"{{"timestamp": {time}, "input_length": 800, "hash_ids": [4, 9]}}"#));
    let requests = read_trace(lines.join("\n").as_bytes(), TraceFormat::Mooncake).unwrap();
    let arrivals: Vec<_> = requests.iter().map(|request| request.arrival.as_millis()).collect();
    assert_eq!(arrivals, [0, 1500, 3000, 4500]);
    assert_eq!(requests[0].generate_tokens(), [generate_tokens(4, 512), generate_tokens(9, 288)].concat());
}

#[test]
fn a_mooncake_trace_in_other_units_is_refused() {
    for (timestamp, hash_ids, cause) in [("250", "1, 2, 3", "too many"), ("0.25", "1, 2", "milliseconds")] {
        let line = format!(r#"{{"timestamp": {timestamp}, "input_length": 800, "hash_ids": [{hash_ids}]}}"#);
        let error = read_trace(line.as_bytes(), TraceFormat::Mooncake).unwrap_err();
        assert!(error.cause.contains(cause), "{error}");
    }
}
