"""What each mode of a lookup counts as on the nodes."""

import urllib.request
from collections import Counter

import pytest
from prometheus_client.parser import text_string_to_metric_families
from support import LONG_TIMEOUT, wait_until

import kvfence
from kvfence.testing import LocalCluster


def sum_series(cluster: LocalCluster, **labels: str) -> Counter[str]:
    """Return by name the sum, over all nodes, of the series with `labels`."""
    totals: Counter[str] = Counter()
    for node in cluster.nodes:
        with urllib.request.urlopen(f"http://{node.admin_address}/metrics", timeout=LONG_TIMEOUT) as response:
            families = text_string_to_metric_families(response.read().decode())
        for sample in (sample for family in families for sample in family.samples):
            if labels.items() <= sample.labels.items():
                totals[sample.name] += int(sample.value)
    return totals


def wait_for_totals(cluster: LocalCluster, tenant: str, *, requested: int, hit: int) -> None:
    """Wait for the two sums of the prefix hit rate. Clients report in the background."""

    def has_totals() -> bool:
        totals = sum_series(cluster, tenant=tenant)
        return [totals[f"kvfence_prefix_{name}_blocks_total"] for name in ("requested", "hit")] == [
            requested,
            hit,
        ]

    wait_until(has_totals)


def test_only_a_recheck_is_no_use_and_only_a_reported_lookup_is_in_the_hit_rate() -> None:
    identity = kvfence.Identity("acme", "model", "layout", 1, 64)
    keys = identity.derive_keys([1, 2, 3])
    with LocalCluster(node_count=1) as cluster, cluster.create_client() as client:
        client.store(keys, bytes(3 * 64), LONG_TIMEOUT)
        for mode, use_count in (("recheck", 0), ("unreported", 3), ("reported", 6)):
            handle = client.submit_lookup(keys, LONG_TIMEOUT, mode=mode)  # type: ignore[arg-type]
            assert handle.result().prefix_blocks == 3
            assert sum_series(cluster, result="hit")["kvfence_lookup_blocks_total"] == use_count
        client.report_misses(identity, 10)
        wait_for_totals(cluster, "acme", requested=13, hit=3)


def test_invalid_mode_and_count_raise_value_error(client: kvfence.Client, identity: kvfence.Identity) -> None:
    with pytest.raises(ValueError, match='mode is "silent"'):
        client.submit_lookup(identity.derive_keys([]), mode="silent")  # type: ignore[arg-type]
    with pytest.raises(ValueError, match="block_count has the value -1"):
        client.report_misses(identity, -1)
