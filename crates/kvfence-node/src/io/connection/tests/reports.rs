//! What clients report to a node about their prefix lengths.

use kvfence_core::report::{Counts, Report, ReportContent, Total};

use super::*;
use crate::metrics::usage::MAX_ROW_COUNT;

fn create_report(namespace: &Namespace, purpose: Purpose, counts: [u64; 3]) -> Request {
    let mut totals = Box::<Counts<u64>>::default();
    let names = match purpose {
        Purpose::Restore => [Total::RestoreBlocks, Total::RestoreHits, Total::HostCacheHits],
        _ => [Total::LookupBlocks, Total::LookupHits, Total::HostCacheHits],
    };
    names.into_iter().zip(counts).for_each(|(name, count)| totals[name] = count);
    Request::Report(Report {
        namespace: namespace.clone(),
        identity_id: 1,
        content: ReportContent::Counts(totals),
    })
}

#[tokio::test]
async fn prefix_reports_are_authorized_checked_and_exported() {
    let node = TestNode::start(2 * MIB).await;
    let claims = Claims { tenants: Some(vec!["acme".into()]), rights: Rights::Read };
    let mut client = node.try_connect(claims).await.unwrap();
    let (own, other) = (create_namespace("acme", 100), create_namespace("other", 100));
    for report in [
        create_report(&own, Purpose::Restore, [10, 6, 2]),
        create_report(&own, Purpose::Restore, [10, 1, 0]),
        create_report(&own, Purpose::Restore, [1, 2, 0]),
        create_report(&own, Purpose::Restore, [u64::MAX, 0, 0]),
        create_report(&own, Purpose::Lookup, [32, 3, 0]),
        create_report(&other, Purpose::Restore, [10, 0, 0]),
    ] {
        client.send(&report, &[]).await;
    }
    client.call(PING).await;
    let page = node.fetch_page("/metrics").await;
    for (name, last_label, value) in [
        ("requested", r#",purpose="restore""#, 20),
        ("hit", r#",purpose="restore""#, 7),
        ("host_cache", "", 2),
        ("requested", r#",purpose="lookup""#, 32),
    ] {
        let line = format!(
            r#"kvfence_prefix_{name}_blocks_total{{tenant="acme",model_version="v1"{last_label}}} {value}"#
        );
        assert!(page.lines().any(|actual| actual == line), "{line} is not in {page}");
    }
    assert!(!page.contains(r#""other""#), "{page}");
}

#[tokio::test]
async fn prefix_rows_are_bounded_and_lose_no_count() {
    let node = TestNode::start(2 * MIB).await;
    let mut client = node.connect().await;
    for index in 0..2000 {
        let tenant = format!("tenant-{}", index / 50);
        let namespace = Namespace { model_version: index.to_string().into(), ..create_namespace(&tenant, 1) };
        client.send(&create_report(&namespace, Purpose::Restore, [1, 0, 0]), &[]).await;
    }
    client.call(PING).await;
    let prefixes = NodeStatus::collect(&node.node, &Claims::UNRESTRICTED).prefixes;
    assert_eq!(prefixes.len(), MAX_ROW_COUNT + 1);
    assert_eq!(prefixes.iter().map(|row| row.restore_requested_blocks).sum::<u64>(), 2000);
    assert!(prefixes.iter().any(|row| row.tenant == "tenant-10"));
}

#[tokio::test]
async fn sent_bytes_are_counted_for_a_large_tenant_after_many_small_ones() {
    let node = TestNode::start(4 * MIB).await;
    let mut client = node.connect().await;
    let small_tenants = (0..MAX_ROW_COUNT).map(|index| create_namespace(&format!("tenant-{index}"), 1));
    for namespace in small_tenants.chain([create_namespace("acme", 20_000)]) {
        client.put(&namespace, 1).await;
        client.begin_get(&namespace, &[1]).await;
        client.expect_block(&namespace, 1).await;
    }
    let tenants = NodeStatus::collect(&node.node, &Claims::UNRESTRICTED).tenants;
    assert_eq!((tenants[0].name.as_str(), tenants[0].sent_bytes), ("acme", 20_000));
}

#[tokio::test]
async fn status_builds_no_row_for_an_unlisted_tenant() {
    const TENANT_COUNT: u64 = 4000;
    let node = TestNode::start(64 * MIB).await;
    let mut client = node.connect().await;
    for index in 0..TENANT_COUNT {
        client.put(&create_namespace(&format!("tenant-{index}"), 1), 1).await;
    }
    let allocations = allocation_counter::measure(|| {
        assert_eq!(NodeStatus::collect(&node.node, &Claims::UNRESTRICTED).memory.block_count, TENANT_COUNT);
    });
    assert!(allocations.count_total < TENANT_COUNT / 2, "{allocations:?}");
}
