//! Each tenant's recent reports and identities, and the members that were lost.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::report::{IdentityDescription, IdentityId, Report, ReportContent, Total};
use kvfence_core::ring::{MemberState, Ring};
use kvfence_core::time::Timestamp;
use parking_lot::Mutex;

use super::recent::RecentCounts;
use crate::evidence::{Evidence, IdentityEvidence, LostMember};

/// The most tenants of a table. One more removes the half that has been idle for longest.
pub(crate) const MAX_TENANT_COUNT: usize = 4096;
/// The most identities of a tenant. One more replaces the one that has been idle for longest.
const MAX_IDENTITY_COUNT: usize = 64;
const MAX_HOST_COUNT: usize = 4;
const MAX_LOST_COUNT: usize = 16;
/// The memory of all descriptions. Beyond it, the older half is removed; clients repeat those in use.
const MAX_DESCRIPTION_MEMORY_BYTES: usize = 16 << 20;
/// The memory of a field besides its text.
const FIELD_OVERHEAD_BYTES: usize = 96;
/// An identity counts as in use for this long after its description.
const IDENTITY_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the median of `times`, which must not be empty.
pub(crate) fn find_median_time(times: impl Iterator<Item = Timestamp>) -> Timestamp {
    let mut times = Vec::from_iter(times);
    let middle = times.len() / 2;
    *times.select_nth_unstable(middle).1
}

#[derive(Default)]
struct IdentityRow {
    id: IdentityId,
    model_version: Arc<str>,
    updated_at: Timestamp,
    blocks: RecentCounts<3>,
    repeatable_blocks: RecentCounts<2>,
    description: Option<(IdentityDescription, Timestamp)>,
    host_names: VecDeque<String>,
}

#[derive(Default)]
struct TenantRow {
    created_at: Timestamp,
    updated_at: Timestamp,
    counts: RecentCounts<64>,
    identities: Vec<IdentityRow>,
}

impl TenantRow {
    fn get_identity(&mut self, id: IdentityId, model_version: &Arc<str>, now: Timestamp) -> &mut IdentityRow {
        let rows = &mut self.identities;
        let index = rows.iter().position(|row| row.id == id && row.model_version == *model_version);
        let index = index.unwrap_or_else(|| {
            if rows.len() == MAX_IDENTITY_COUNT {
                rows.swap_remove((0..rows.len()).min_by_key(|&index| rows[index].updated_at).unwrap_or(0));
            }
            rows.push(IdentityRow { id, model_version: model_version.clone(), ..IdentityRow::default() });
            rows.len() - 1
        });
        rows[index].updated_at = now;
        &mut rows[index]
    }
}

fn count_memory_bytes(description: &IdentityDescription) -> usize {
    description.fields.iter().map(|(name, value)| name.len() + value.len() + FIELD_OVERHEAD_BYTES).sum()
}

#[derive(Default)]
struct Tenants {
    rows: BTreeMap<Arc<str>, Box<TenantRow>>,
    /// At least the memory of the descriptions. [`Self::trim_descriptions`] makes it exact.
    description_bytes: usize,
}

impl Tenants {
    fn trim_descriptions(&mut self) {
        let identities = self.rows.values_mut().flat_map(|row| &mut row.identities);
        let mut descriptions = Vec::from_iter(identities.map(|row| &mut row.description));
        descriptions.sort_by_key(|entry| std::cmp::Reverse(entry.as_ref().map(|entry| entry.1)));
        self.description_bytes = 0;
        for entry in descriptions {
            let byte_count = entry.as_ref().map_or(0, |entry| count_memory_bytes(&entry.0));
            if self.description_bytes + byte_count > MAX_DESCRIPTION_MEMORY_BYTES / 2 {
                *entry = None;
            } else {
                self.description_bytes += byte_count;
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct ActivityTable {
    tenants: Mutex<Tenants>,
    /// The newest is first.
    lost_members: Mutex<VecDeque<(Arc<str>, Timestamp)>>,
}

impl ActivityTable {
    /// Adds an authorized and valid report.
    pub(crate) fn record_report(&self, Report { namespace, identity_id, content }: Report, now: Timestamp) {
        let tenants = &mut *self.tenants.lock();
        if tenants.rows.len() >= MAX_TENANT_COUNT && !tenants.rows.contains_key(&namespace.tenant) {
            let median = find_median_time(tenants.rows.values().map(|row| row.updated_at));
            tenants.rows.retain(|_, row| row.updated_at > median);
        }
        let create_row = || Box::new(TenantRow { created_at: now, ..TenantRow::default() });
        let row = tenants.rows.entry(namespace.tenant).or_insert_with(create_row);
        row.updated_at = now;
        match content {
            ReportContent::Counts(counts) => {
                row.counts.add(counts.values().iter().map(|&count| count as f64), now);
                let blocks = [
                    counts[Total::RestoreBlocks] + counts[Total::LookupBlocks],
                    counts[Total::RestoreHits] + counts[Total::LookupHits],
                    counts[Total::StoreBlocks],
                ];
                let identity = row.get_identity(identity_id, &namespace.model_version, now);
                identity.blocks.add(blocks.map(|count| count as f64), now);
                let repeatable_blocks =
                    [Total::LookupHits, Total::RestoreBlocks].map(|total| counts[total] as f64);
                identity.repeatable_blocks.add(repeatable_blocks, now);
            }
            ReportContent::Description(description) => {
                let identity = row.get_identity(identity_id, &namespace.model_version, now);
                identity.host_names.retain(|name| *name != description.host_name);
                identity.host_names.push_front(description.host_name.clone());
                identity.host_names.truncate(MAX_HOST_COUNT);
                // Of one engine's clients, only some may know the settings behind the extras.
                match &mut identity.description {
                    Some((known, time)) if known.fields.len() >= description.fields.len() => *time = now,
                    entry => {
                        tenants.description_bytes += count_memory_bytes(&description);
                        *entry = Some((description, now));
                    }
                }
                if tenants.description_bytes > MAX_DESCRIPTION_MEMORY_BYTES {
                    tenants.trim_descriptions();
                }
            }
        }
    }

    /// Records the members that `ring` lacks and that had not begun a drain in `previous`.
    pub(crate) fn record_ring_change(&self, previous: &Ring, ring: &Ring, now: Timestamp) {
        let mut lost_members = self.lost_members.lock();
        for member in previous.members.iter().filter(|member| member.state == MemberState::Active) {
            let index = ring.members.binary_search_by(|other| other.name.cmp(&member.name));
            if !index.is_ok_and(|index| ring.members[index].epoch == member.epoch) {
                lost_members.push_front((member.name.clone(), now));
            }
        }
        lost_members.truncate(MAX_LOST_COUNT);
    }

    /// Returns the number of identities in use that do not share blocks, apart from the shards and pools of an engine.
    pub(crate) fn count_identities(&self, tenant: &str, model_version: &str, now: Timestamp) -> u64 {
        let tenants = self.tenants.lock();
        let identities = tenants.rows.get(tenant).into_iter().flat_map(|row| &row.identities);
        let mut counts = BTreeMap::<_, u64>::new();
        for row in identities.filter(|row| *row.model_version == *model_version) {
            if let Some((description, _)) =
                row.description.as_ref().filter(|entry| now < entry.1 + IDENTITY_TIMEOUT)
            {
                *counts.entry(description.list_part_fields()).or_default() += 1;
            }
        }
        counts.into_values().max().unwrap_or(0)
    }

    /// Returns the evidence that this table has about `tenant`.
    pub(crate) fn collect_evidence(&self, tenant: &str, now: Timestamp) -> Evidence {
        let compute_seconds = |time| now.duration_since(time).as_secs_f64();
        let describe_loss = |(name, time): &(Arc<str>, _)| LostMember {
            name: name.to_string(),
            seconds_ago: compute_seconds(*time),
        };
        let lost_members = self.lost_members.lock().iter().map(describe_loss).collect();
        let mut evidence = Evidence { lost_members, ..Evidence::default() };
        let tenants = self.tenants.lock();
        let Some(row) = tenants.rows.get(tenant) else { return evidence };
        evidence.active_seconds = Some(compute_seconds(row.created_at));
        evidence.idle_seconds = Some(compute_seconds(row.updated_at));
        for (window, values) in evidence.windows.iter_mut().zip(row.counts.compute_values(now)) {
            window.counts.values_mut().copy_from_slice(&values);
        }
        evidence.identities.extend(row.identities.iter().map(|row| IdentityEvidence {
            id: row.id,
            model_version: row.model_version.to_string(),
            blocks: row.blocks.compute_values(now),
            repeatable_blocks: row.repeatable_blocks.compute_values(now),
            description: row.description.as_ref().map(|entry| entry.0.clone()),
            host_names: row.host_names.iter().cloned().collect(),
        }));
        evidence
    }
}

#[cfg(test)]
mod tests {
    use kvfence_core::identity::Namespace;

    use super::*;

    #[test]
    fn table_stays_bounded_and_keeps_the_active_tenant() {
        let table = ActivityTable::default();
        let fields = BTreeMap::from_iter((0..100).map(|index| (index.to_string(), String::new())));
        let content =
            ReportContent::Description(IdentityDescription { fields, ..IdentityDescription::default() });
        let mut now = Timestamp::ZERO;
        for index in 0..2 * MAX_TENANT_COUNT as u64 {
            now += Duration::from_millis(1);
            for tenant in [index.to_string(), "acme".into()] {
                let namespace =
                    Namespace { tenant: tenant.into(), model_version: "v1".into(), block_bytes: 1 };
                table.record_report(Report { namespace, identity_id: index, content: content.clone() }, now);
            }
        }
        assert_eq!(table.count_identities("acme", "v1", now), MAX_IDENTITY_COUNT as u64);
        assert_eq!(table.count_identities("acme", "v1", now + IDENTITY_TIMEOUT), 0);
        let tenants = table.tenants.lock();
        let descriptions =
            tenants.rows.values().flat_map(|row| &row.identities).filter_map(|row| row.description.as_ref());
        assert!(
            descriptions.map(|entry| count_memory_bytes(&entry.0)).sum::<usize>()
                <= MAX_DESCRIPTION_MEMORY_BYTES
        );
        assert!(tenants.rows.len() <= MAX_TENANT_COUNT);
    }
}
