"""The host cache and the metrics, through the Python API."""

import os
import subprocess

import prometheus_client
import pytest
from support import BLOCK_BYTES, wait_until

import kvfence
from kvfence.prometheus import ClientCollector
from kvfence.testing import LocalCluster, find_executable

BLOCK_COUNT = 12


@pytest.fixture
def create_client(cluster, tmp_path):
    def create(**options):
        options = {"host_cache_bytes": 64 << 20, "host_cache_directory": tmp_path, **options}
        return kvfence.Client(cluster.seeds, default_timeout=10.0, stall_timeout=10.0, **options)

    return create


def list_sources(client, keys, expected):
    buffer = bytearray(len(expected))
    outcome = client.restore(keys, buffer)
    assert buffer[: outcome.prefix_blocks * BLOCK_BYTES] == expected[: outcome.prefix_blocks * BLOCK_BYTES]
    return [block.source for block in outcome.blocks]


def store_and_cache(client, identity, writer=None):
    keys, state = identity.derive_keys(list(range(256 * BLOCK_COUNT))), os.urandom(BLOCK_COUNT * BLOCK_BYTES)
    assert (writer or client).store(keys, state).statuses == ["committed"] * BLOCK_COUNT
    assert list_sources(client, keys, state) == ["node"] * BLOCK_COUNT
    wait_until(lambda: list_sources(client, keys, state) == ["host_cache"] * BLOCK_COUNT)
    return keys, state


def test_later_client_of_the_same_directory_restores_from_the_cache(create_client, identity, tmp_path):
    with create_client() as client:
        keys, state = store_and_cache(client, identity)
    (tmp_path / "other").mkdir()
    for options in ({"host_cache_bytes": 0}, {"host_cache_directory": tmp_path / "other"}):
        with create_client(**options) as client:
            assert list_sources(client, keys, state) == ["node"] * BLOCK_COUNT
    with create_client() as client:
        wait_until(lambda: list_sources(client, keys, state) == ["host_cache"] * BLOCK_COUNT)


def test_purged_and_rewritten_blocks_do_not_come_from_the_cache(cluster, create_client, identity, tenant):
    with create_client() as client:
        keys, state = store_and_cache(client, identity)
        subprocess.run(
            [find_executable(), "purge", "--seeds", cluster.seeds[0], "--tenant", tenant], check=True
        )
        assert client.restore(keys, bytearray(len(state))).statuses[0] == "miss"
        # The reader itself would keep its new blocks, because it has restored the earlier ones.
        with create_client(host_cache_bytes=0) as writer:
            store_and_cache(client, identity, writer)


def test_cache_follows_the_tenants_of_a_replaced_token_file(identity, tmp_path):
    secret_file, token_file, directory = tmp_path / "secret", tmp_path / "token", tmp_path / "cache"
    secret_file.write_text("0123456789abcdef0123456789abcdef\n")
    directory.mkdir()

    def write_token(tenant):
        command = [find_executable(), "token", "--secret-file", secret_file, "--tenant", tenant]
        (tmp_path / "new").write_bytes(subprocess.check_output(command))
        (tmp_path / "new").rename(token_file)

    write_token("other")
    options = {"host_cache_bytes": 64 << 20, "host_cache_directory": directory, "stall_timeout": 10.0}
    with (
        LocalCluster(1, "64MiB", ["--secret-file", str(secret_file)]) as cluster,
        kvfence.Client(cluster.seeds, token_file=token_file, default_timeout=10.0, **options) as client,
    ):
        write_token(identity.tenant)
        wait_until(lambda: client.lookup_blocks(identity.derive_keys(range(256))).statuses == ["miss"])
        store_and_cache(client, identity)


def test_malformed_size_in_the_environment_raises(cluster, monkeypatch):
    monkeypatch.setenv("KVFENCE_HOST_CACHE", "large")
    with pytest.raises(ValueError, match="KVFENCE_HOST_CACHE"):
        kvfence.Client(cluster.seeds)


def test_collector_exports_latency_and_sources_until_the_client_closes(create_client, identity):
    registry = prometheus_client.CollectorRegistry()
    with create_client() as client:
        registry.register(ClientCollector(client, {"engine": "chat"}))
        store_and_cache(client, identity)
        cached = {"engine": "chat", "source": "host_cache"}
        assert registry.get_sample_value("kvfence_client_restored_blocks_total", cached) >= BLOCK_COUNT
        stores = {"engine": "chat", "operation": "store"}
        assert registry.get_sample_value("kvfence_client_call_duration_seconds_count", stores) == 1
        assert b"kvfence_client_host_cache_capacity_bytes" in prometheus_client.generate_latest(registry)
    assert prometheus_client.generate_latest(registry) == b""
