//! Finds the identities of a tenant that could share blocks and do not, and the fields in which they differ.

use std::collections::{BTreeMap, BTreeSet};

use kvfence_core::report::{IdentityDescription, IdentityId};
use kvfence_node::evidence::Evidence;

/// Two identities are in use together if the busier one has at most this share of their kind's traffic.
const MAX_LEADING_SHARE: f64 = 0.95;
/// An identity with less than this share of the long window's traffic is forgotten.
const MIN_EARLIER_SHARE: f64 = 0.001;
/// Only the busiest identities are compared.
const MAX_COMPARED_COUNT: usize = 32;
/// Fields that usually differ on purpose.
const DELIBERATE_FIELDS: [&str; 5] = ["model_version", "salt", "cache_salt", "adapter", "lora"];

#[derive(Default)]
pub struct IdentityUse {
    pub id: IdentityId,
    pub model_version: String,
    /// Empty if no node has it.
    pub description: IdentityDescription,
    pub host_names: BTreeSet<String>,
    /// Of the tenant's requested and stored blocks, in the chosen and in the long window.
    pub share: f64,
    pub long_share: f64,
    pub hit_rate: Option<f64>,
}

impl IdentityUse {
    pub fn format_id(&self) -> String {
        if self.id == 0 { "others".into() } else { hex::encode(&self.id.to_le_bytes()[..4]) }
    }

    pub fn format_part(&self) -> String {
        let fields = self.description.list_part_fields();
        Vec::from_iter(fields.iter().map(|(name, value)| format!("{name} {value}"))).join(", ")
    }

    pub fn format_hosts(&self) -> String {
        Vec::from_iter(self.host_names.iter().map(String::as_str)).join(", ")
    }
}

/// A restore usually repeats the blocks that a lookup found, so those count once.
pub fn count_repeated_blocks(lookup_hits: f64, restore_blocks: f64) -> f64 {
    lookup_hits.min(restore_blocks)
}

/// Returns the identities of all `nodes`, the busiest first.
pub fn merge_identities(nodes: &[&Evidence], window_index: usize) -> Vec<IdentityUse> {
    let mut merged = BTreeMap::<_, (IdentityUse, [[f64; 3]; 2], [[f64; 2]; 2])>::new();
    for row in nodes.iter().flat_map(|node| &node.identities) {
        let (identity, blocks, repeatable_blocks) = merged.entry((&row.model_version, row.id)).or_default();
        (identity.id, identity.model_version) = (row.id, row.model_version.clone());
        identity.host_names.extend(row.host_names.iter().cloned());
        if let Some(description) = &row.description
            && description.fields.len() > identity.description.fields.len()
        {
            identity.description = description.clone();
        }
        let sums = blocks.as_flattened_mut().iter_mut().chain(repeatable_blocks.as_flattened_mut());
        let counts = row.blocks.as_flattened().iter().chain(row.repeatable_blocks.as_flattened());
        sums.zip(counts).for_each(|(sum, count)| *sum += count);
    }
    for (_, blocks, repeatable_blocks) in merged.values_mut() {
        for ([requested, hits, _], [lookup_hits, restore_blocks]) in blocks.iter_mut().zip(*repeatable_blocks)
        {
            let repeated = count_repeated_blocks(lookup_hits, restore_blocks);
            (*requested, *hits) = (*requested - repeated, *hits - repeated);
        }
    }
    let count_traffic = |[requested, _, stored]: [f64; 3]| requested + stored;
    let totals = [0, 1].map(|index| merged.values().map(|row| count_traffic(row.1[index])).sum::<f64>());
    let mut identities = Vec::from_iter(merged.into_values().map(|(identity, blocks, _)| {
        let compute_share =
            |index: usize| count_traffic(blocks[index]) / totals[index].max(f64::MIN_POSITIVE);
        let [requested, hits, _] = blocks[window_index];
        let hit_rate = (requested > 0.0).then(|| hits / requested);
        IdentityUse { share: compute_share(window_index), long_share: compute_share(1), hit_rate, ..identity }
    }));
    identities.retain(|identity| identity.long_share >= MIN_EARLIER_SHARE);
    identities.sort_by(|left, right| right.share.total_cmp(&left.share));
    identities
}

/// Two identities that could have shared blocks.
pub struct Split<'a> {
    pub identities: [&'a IdentityUse; 2],
    /// Each field's name and its two values.
    pub differences: Vec<(&'a str, [Option<&'a str>; 2])>,
    /// Whether both are in use, and differ in a field that is seldom meant to. Any other split matters only with misses.
    pub is_accidental: bool,
}

fn list_differences(identities: [&IdentityUse; 2]) -> Vec<(&str, [Option<&str>; 2])> {
    let names =
        BTreeSet::from_iter(identities.iter().flat_map(|identity| identity.description.fields.keys()));
    let get_values =
        |name: &str| identities.map(|identity| identity.description.fields.get(name).map(String::as_str));
    // A setting matters if its extra differs, and both clients have described the settings of that extra.
    let is_comparable = |name: &str| {
        let Some((extra, _)) = name.split_once('.').filter(|(extra, _)| get_values(extra) != [None; 2])
        else {
            return true;
        };
        get_values(extra)[0] != get_values(extra)[1] && !get_values(&format!("{extra}.")).contains(&None)
    };
    let fields =
        names.into_iter().filter(|name| is_comparable(name)).map(|name| (name.as_str(), get_values(name)));
    let versions = ("model_version", identities.map(|identity| Some(identity.model_version.as_str())));
    let differences = Vec::from_iter(fields.chain([versions]).filter(|(_, [left, right])| left != right));
    let is_explained = |extra: &str| {
        differences.iter().any(|(name, _)| name.strip_prefix(extra).is_some_and(|rest| rest.starts_with('.')))
    };
    differences.iter().copied().filter(|(name, _)| !is_explained(name)).collect()
}

/// Returns the most significant split among `identities`, which are in the order of their traffic.
pub fn find_split(identities: &[IdentityUse]) -> Option<Split<'_>> {
    let described =
        Vec::from_iter(identities.iter().filter(|identity| !identity.description.fields.is_empty()));
    let mut splits = Vec::new();
    for (index, &first) in described.iter().enumerate().take(MAX_COMPARED_COUNT) {
        let part = first.description.list_part_fields();
        let peers = Vec::from_iter(
            described[index + 1..].iter().filter(|other| other.description.list_part_fields() == part),
        );
        let siblings = peers.iter().filter(|other| other.model_version == first.model_version);
        let sibling_share: f64 = siblings.map(|other| other.share).sum();
        let is_concurrent = first.share <= MAX_LEADING_SHARE * (first.share + sibling_share)
            && sibling_share >= MIN_EARLIER_SHARE;
        for &second in peers.into_iter().take(MAX_COMPARED_COUNT) {
            let differences = list_differences([first, second]);
            // Two versions with different fields are two models.
            if first.model_version != second.model_version && differences.len() > 1 {
                continue;
            }
            let is_deliberate = !differences.is_empty()
                && differences.iter().all(|(name, _)| DELIBERATE_FIELDS.contains(name));
            let is_accidental = is_concurrent && !is_deliberate;
            splits.push(Split { identities: [first, second], differences, is_accidental });
        }
    }
    let index = splits.iter().position(|split| split.is_accidental).unwrap_or(0);
    (!splits.is_empty()).then(|| splits.swap_remove(index))
}
