//! The adapter's counts on an engine's `/metrics`.

use crate::output::escape_control_characters;

const DISABLED_METRIC: &str = "kvfence_adapter_disabled";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum EngineKind {
    Vllm,
    Sglang,
}

impl EngineKind {
    pub fn get_blocks_metric(self) -> &'static str {
        match self {
            Self::Vllm => "vllm:kvfence_blocks_total",
            Self::Sglang => "kvfence_client_blocks_total",
        }
    }

    /// Returns what a server needs to store blocks.
    pub fn describe_setup(self) -> &'static str {
        match self {
            Self::Vllm => "a kvfence connector with the role kv_both",
            Self::Sglang => "the kvfence back end and the default --hicache-write-policy",
        }
    }
}

/// What the adapter reports. An engine's own counts of cached tokens would also include its local prefix
/// cache and failed loads.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct CacheMetrics {
    pub hit_count: u64,
    pub stored_count: u64,
    /// The blocks with any status.
    pub total_count: u64,
    /// The series that say that the adapter has turned itself off.
    pub disabled_series: Vec<String>,
}

pub fn parse_metrics(kind: EngineKind, text: &str) -> CacheMetrics {
    let samples = text.lines().filter_map(|line| line.rsplit_once(' '));
    let samples = samples.filter_map(|(series, value)| Some((series, value.parse::<f64>().ok()? as u64)));
    let mut metrics = CacheMetrics::default();
    for (series, value) in samples {
        let (name, labels) = series.split_once('{').unwrap_or((series, ""));
        let has_label = |name, value| labels.contains(&format!("{name}=\"{value}\""));
        if name == kind.get_blocks_metric() {
            let is_load = has_label("status", "hit") && !has_label("operation", "lookup");
            metrics.total_count += value;
            metrics.hit_count += if is_load { value } else { 0 };
            metrics.stored_count += if has_label("status", "committed") { value } else { 0 };
        } else if name == DISABLED_METRIC && value > 0 {
            metrics.disabled_series.push(escape_control_characters(series));
        }
    }
    metrics
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_engine_counts_only_the_loads_of_its_own_metric() {
        let text = r#"
kvfence_client_blocks_total{client="rank-0-0",operation="lookup",reason="ok",status="hit"} 16.0
kvfence_client_blocks_total{client="rank-0-0",operation="restore",reason="ok",status="hit"} 2.0
kvfence_client_blocks_total{client="rank-0-1",operation="restore",reason="ok",status="hit"} 2.0
kvfence_client_blocks_total{client="rank-0-0",operation="store",reason="ok",status="committed"} 8.0
vllm:kvfence_blocks_total{operation="load",status="hit"} 1.0"#;
        let get_counts = |kind| {
            let metrics = parse_metrics(kind, text);
            (metrics.hit_count, metrics.stored_count, metrics.total_count)
        };
        assert_eq!(get_counts(EngineKind::Sglang), (4, 8, 28));
        assert_eq!(get_counts(EngineKind::Vllm), (1, 0, 1));
    }
}
