//! Reads arbitrary traces, and well-formed lines with arbitrary values.

#![no_main]

use kvfence_standin::{MAX_REQUEST_TOKENS, TraceFormat, read_trace};

/// A time, a deadline, a count and segments.
type Line = (f64, f64, u64, Vec<[u64; 2]>);

libfuzzer_sys::fuzz_target!(|input: (Vec<Line>, &[u8])| {
    let (lines, bytes) = input;
    let (mut native, mut mooncake) = (String::new(), String::new());
    for (time, deadline, count, segments) in lines {
        native += &format!(
            r#"{{"time_ms":{time:?},"client":{count},"tenant":"a","model_version":"b","layout":"c","segments":{segments:?},"deadline_ms":{deadline:?},"cancel_after_ms":{deadline:?}}}"#
        );
        mooncake +=
            &format!(r#"{{"timestamp":{time:?},"input_length":{count},"hash_ids":{:?}}}"#, segments.concat());
        native.push('\n');
        mooncake.push('\n');
    }
    for (format, lines) in [(TraceFormat::Kvfence, native), (TraceFormat::Mooncake, mooncake)] {
        for trace in [lines.as_bytes(), bytes] {
            let requests = read_trace(trace, format).unwrap_or_default();
            assert!(requests.is_sorted_by_key(|request| request.arrival));
            assert!(requests.iter().all(|request| request.count_tokens() <= MAX_REQUEST_TOKENS));
        }
    }
});
