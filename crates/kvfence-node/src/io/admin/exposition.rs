//! Encodes a [`NodeStatus`] as Prometheus metrics.

use std::collections::BTreeMap;
use std::fmt;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use crate::status::NodeStatus;
use crate::status::declare::{Kind, Sample};

/// Escapes a label value, which `prometheus-client` writes verbatim.
fn escape_label(value: &str) -> String {
    value.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n")
}

fn list_samples(status: &NodeStatus) -> Vec<Sample> {
    let create_gauge =
        |name, help, labels, value| Sample { kind: Kind::Gauge, name, help, variant: None, labels, value };
    let (phase, lease_seconds) = (status.membership.phase.clone(), status.lease_remaining_seconds);
    let mut samples = vec![
        create_gauge(
            "release",
            "1 for the version of the node's build.",
            vec![("version", status.version.clone())],
            1.0,
        ),
        create_gauge("membership_phase", "1 for the current phase.", vec![("phase", phase)], 1.0),
        create_gauge("lease_remaining_seconds", "The lease time left.", vec![], lease_seconds.unwrap_or(0.0)),
    ];
    status.push_samples(&[], &mut samples);
    status.membership.push_samples(&[], &mut samples);
    status.memory.push_samples(&[], &mut samples);
    status.moves.push_samples(&[], &mut samples);
    status.link.push_samples(&[], &mut samples);
    status.counters.push_samples(&[], &mut samples);
    if let Some(disk) = &status.disk {
        disk.push_samples(&[], &mut samples);
        for (index, drive) in disk.drives.iter().enumerate() {
            drive.push_samples(&[("drive", &index.to_string())], &mut samples);
        }
    }
    for token in &status.tokens {
        token.push_samples(&[("token_id", &token.id)], &mut samples);
    }
    for tenant in &status.tenants {
        tenant.push_samples(&[("tenant", &tenant.name)], &mut samples);
    }
    for row in &status.prefixes {
        row.push_samples(&[("tenant", &row.tenant), ("model_version", &row.model_version)], &mut samples);
    }
    for row in &status.removals {
        row.push_samples(&[("tenant", &row.tenant), ("reason", &row.reason)], &mut samples);
    }
    samples
}

/// Joins the help texts of the fields that share a metric.
fn create_help(samples: &[Sample]) -> String {
    let texts = BTreeMap::from_iter(samples.iter().map(|sample| (sample.variant, sample.help)));
    let texts = texts.into_iter().map(|(variant, help)| match variant {
        Some((_, value)) => format!("{value}: {help}"),
        None => help.to_owned(),
    });
    texts.collect::<Vec<_>>().join(" ")
}

fn encode_value(sample: &Sample, encoder: &mut MetricEncoder) -> fmt::Result {
    match sample.kind {
        Kind::Counter if sample.value.fract() != 0.0 => {
            encoder.encode_counter::<NoLabelSet, _, u64>(&sample.value, None)
        }
        Kind::Counter => encoder.encode_counter::<NoLabelSet, _, u64>(&(sample.value as u64), None),
        Kind::Gauge if sample.value.fract() == 0.0 => encoder.encode_gauge(&(sample.value as i64)),
        Kind::Gauge => encoder.encode_gauge(&sample.value),
    }
}

#[derive(Debug)]
struct Exposition(NodeStatus);

impl Collector for Exposition {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let mut samples = list_samples(&self.0);
        samples.sort_by_key(|sample| sample.name);
        for family in samples.chunk_by(|first, second| first.name == second.name) {
            let kind = if family[0].kind == Kind::Counter { MetricType::Counter } else { MetricType::Gauge };
            let help = create_help(family);
            let mut encoder = encoder.encode_descriptor(family[0].name, &help, None, kind)?;
            for sample in family {
                let labels =
                    sample.labels.iter().map(|(name, value)| (*name, &**value)).chain(sample.variant);
                let labels: Vec<_> = labels.map(|(name, value)| (name, escape_label(value))).collect();
                if labels.is_empty() {
                    encode_value(sample, &mut encoder)?;
                } else {
                    encode_value(sample, &mut encoder.encode_family(&labels)?)?;
                }
            }
        }
        Ok(())
    }
}

/// Returns `status` in the OpenMetrics text format.
pub(super) fn encode_metrics(status: NodeStatus) -> String {
    let mut registry = Registry::with_prefix("kvfence");
    registry.register_collector(Box::new(Exposition(status)));
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("writing to a String cannot fail");
    text
}
