//! Measures real nodes before and during a fault, extends both measurements to hours, and runs the alert rules.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;

use kvfence_local::fetch_page;
use serde_json::json;

use crate::support::write_file;

pub const RULES_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/prometheus/alerts.yml");
const HEALTHY_MINUTES: usize = 130;
const FAULT_MINUTES: usize = 30;

/// The value of each series, with the labels that Prometheus adds.
pub type Metrics = BTreeMap<String, f64>;

pub fn scrape_metrics(admin_addresses: &[String]) -> Metrics {
    let mut metrics = Metrics::new();
    for (index, address) in admin_addresses.iter().enumerate() {
        let page = fetch_page(address, "/metrics");
        let text = format!("up {}\n{}", u8::from(page.is_ok()), page.unwrap_or_default());
        metrics.extend(parse_metrics(&text, "kvfence", index));
    }
    metrics
}

pub fn parse_metrics(text: &str, job: &str, instance: usize) -> Metrics {
    let samples = text.lines().filter(|line| !line.starts_with('#')).map(|line| {
        let (series, value) = line.rsplit_once(' ').unwrap();
        let (name, labels) = series.split_once('{').unwrap_or((series, "}"));
        (format!(r#"{name}{{job="{job}",instance="{instance}",{labels}"#), value.parse().unwrap())
    });
    samples.collect()
}

/// Returns the alerts that fire before and after the fault. Each second of the healthy time repeats
/// the change from `scrapes[0]` to `scrapes[1]`, and each of the fault that from there to `scrapes[2]`.
fn list_firing_alerts(scrapes: &[Metrics; 3]) -> [BTreeSet<String>; 2] {
    let names: BTreeSet<_> = scrapes.iter().flat_map(Metrics::keys).collect();
    let series = names.into_iter().map(|name| {
        let values = scrapes.each_ref().map(|metrics| metrics.get(name).copied());
        let mut total = 0.0;
        let samples = (0..=HEALTHY_MINUTES + FAULT_MINUTES).map(|minute| {
            let phase = usize::from(minute > HEALTHY_MINUTES);
            let Some(value) = values[phase + 1] else { return "_".to_owned() };
            total += 60.0 * (value - values[phase].unwrap_or(0.0)).max(0.0);
            if name.contains("_total{") { total } else { value }.to_string()
        });
        json!({"series": name, "values": samples.collect::<Vec<_>>().join(" ")})
    });
    let queries = [HEALTHY_MINUTES, HEALTHY_MINUTES + FAULT_MINUTES].map(|minute| {
        json!({"expr": r#"ALERTS{alertstate="firing"}"#, "eval_time": format!("{minute}m"), "exp_samples": []})
    });
    let test =
        json!({"interval": "1m", "input_series": series.collect::<Vec<_>>(), "promql_expr_test": queries});
    let directory = tempfile::tempdir().unwrap();
    let file = json!({"rule_files": [RULES_PATH], "tests": [test]});
    let path = write_file(directory.path(), "test.yml", &file.to_string());
    // promtool prints the samples that differ from the expected empty list.
    let output = Command::new("promtool").args(["test", "rules", &path]).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success() || text.contains("got:"), "{text}");
    let parts: Vec<_> = text.split("expr:").collect();
    ["2h10m", "2h40m"].map(|time| {
        let part = parts.iter().find(|part| part.contains(&format!("time: {time}"))).unwrap_or(&"");
        part.split("alertname=\"").skip(1).map(|rest| rest.split('"').next().unwrap().to_owned()).collect()
    })
}

/// Asserts that no alert fires before the fault, and that `expected` ones fire during it.
pub fn expect_alerts(scrapes: [Metrics; 3], expected: &[&str]) {
    let [mut before, during] = list_firing_alerts(&scrapes);
    let mode = std::fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled");
    if mode.is_err() || mode.is_ok_and(|mode| mode.contains("[never]")) {
        assert!(before.remove("KvfenceHugePagesDisabled"));
    }
    assert!(before.is_empty(), "{before:?} fired without a fault");
    assert!(expected.iter().all(|&name| during.contains(name)), "expected {expected:?}, not {during:?}");
}
