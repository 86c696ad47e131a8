"""Several clients in one registry, and multiprocess mode."""

import prometheus_client
from prometheus_client.openmetrics.exposition import generate_latest
from prometheus_client.openmetrics.parser import text_string_to_metric_families
from support import run_python, store_prompt

import kvfence
from kvfence.prometheus import ClientCollector


def list_store_labels(registry):
    """Parse strictly, which refuses a repeated family."""
    families = text_string_to_metric_families(generate_latest(registry).decode())
    calls = next(family for family in families if family.name == "kvfence_client_calls")
    return [
        {name: text for name, text in sample.labels.items() if name != "operation"}
        for sample in calls.samples
    ]


def test_clients_of_one_registry_share_their_families(cluster, client, identity):
    registry, other_registry = prometheus_client.CollectorRegistry(), prometheus_client.CollectorRegistry()
    store_prompt(client, identity, 1)
    with kvfence.Client(cluster.seeds) as first_client:
        store_prompt(first_client, identity, 1, 2)
        first = ClientCollector(first_client, {"engine": "chat"})
        registry.register(first)
        other_registry.register(ClientCollector(client, {"engine": "other"}))
        for _ in range(2):
            registry.register(ClientCollector(client, {"engine": "code"}))
        expected = [{"engine": "code"}, {"engine": "code", "duplicate": "1"}]
        assert list_store_labels(registry) == [{"engine": "chat"}, *expected]
        assert list_store_labels(other_registry) == [{"engine": "other"}]
    assert list_store_labels(registry) == expected
    registry.unregister(first)
    assert list_store_labels(registry) == expected


def test_multiprocess_collector_exports_the_sum_of_the_clients(cluster, tenant, tmp_path):
    source = """
import sys, threading, time, kvfence, prometheus_client.multiprocess
from kvfence.prometheus import ClientCollector
keys = kvfence.Identity(sys.argv[2], "v1", "layout").derive_keys(range(256))
clients = [kvfence.Client([sys.argv[1]]) for _ in range(2)]
collectors = [ClientCollector(client, {"engine": "chat"}) for client in clients]
registry = prometheus_client.CollectorRegistry()
prometheus_client.multiprocess.MultiProcessCollector(registry)
labels = {"engine": "chat", "operation": "lookup"}
for expected in (2, 4):
    for client in clients:
        client.lookup(keys)
    for name in ("calls_total", "call_duration_seconds_count"):
        while registry.get_sample_value(f"kvfence_client_{name}", labels) != expected:
            time.sleep(0.01)
clients[0].close()
del collectors[1]
while any(thread.name == "kvfence-metrics" for thread in threading.enumerate()):
    time.sleep(0.01)
"""
    result = run_python(source, cluster.seeds[0], tenant, PROMETHEUS_MULTIPROC_DIR=str(tmp_path))
    assert (result.returncode, result.stderr) == (0, "")
