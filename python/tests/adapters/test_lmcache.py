"""Drives the adapter through LMCache's own `StorageManager` and token hasher."""

import json
import os
import select
import signal
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from typing import Any
from unittest import mock

import pytest
from engine_releases import get_metric, replace_version
from support import LONG_TIMEOUT, pause_process, wait_until

from kvfence.adapters.lmcache import KvfenceConnector
from kvfence.adapters.lmcache.plugin import create_key_model_name
from kvfence.testing import LocalCluster

os.environ["LMCACHE_TRACK_USAGE"] = "false"
pytest.importorskip("lmcache")

import prometheus_client
import torch
from lmcache.v1.distributed.api import GroupedObjectKeys, MemoryLayoutDesc, ObjectKey, PrefetchTaskSpec
from lmcache.v1.distributed.config import parse_args
from lmcache.v1.distributed.key_codec import encode_storage_key
from lmcache.v1.distributed.storage_manager import StorageManager, l1_owners_of
from lmcache.v1.multiprocess.modules.engine_driven_transfer import EngineDrivenTransferModule
from lmcache.v1.multiprocess.modules.management import ManagementModule
from lmcache.v1.multiprocess.session import Session
from lmcache.v1.multiprocess.token_codec import pack_token_ids
from lmcache.v1.multiprocess.token_hasher import TokenHasher

from kvfence.adapters.lmcache.chunk_times import ChunkTimes
from kvfence.adapters.state_time import PortableTime

CHUNK_COUNT = 4
KEY_MODEL_NAME = create_key_model_name("model", "a" * 64, "bfloat16")
CHUNK_SHAPE = torch.Size([2, 4, 256, 64])
LAYOUT = MemoryLayoutDesc([CHUNK_SHAPE], [torch.bfloat16])
CHUNKS = torch.randn(CHUNK_COUNT, *CHUNK_SHAPE, generator=torch.Generator().manual_seed(1)).bfloat16()


@pytest.fixture
def settings(cluster: LocalCluster, tenant: str) -> dict[str, Any]:
    return {
        "seeds": cluster.seeds,
        "timeout": LONG_TIMEOUT,
        "tenant": tenant,
        "model_name": "model",
        "model_version": "v1",
        "chunk_bytes": CHUNKS[0].nbytes,
        "engine_connector": "KvfenceLMCacheConnector",
    }


@contextmanager
def start_manager(settings: dict[str, Any], **options: Any) -> Iterator[StorageManager]:
    adapter = {"type": "native_plugin", "module_path": "kvfence.adapters.lmcache"}
    adapter |= {"class_name": "KvfenceConnector", "adapter_params": settings, **options}
    arguments = ["--l1-size-gb", "0.05", "--no-l1-use-lazy", "--eviction-policy", "LRU"]
    manager = StorageManager(parse_args([*arguments, "--l2-adapter", json.dumps(adapter)]))
    try:
        yield manager
    finally:
        manager.close()


def create_keys(hash_algorithm: str = "blake3", **fields: Any) -> list[ObjectKey]:
    hashes = TokenHasher(256, hash_algorithm).compute_chunk_hashes(list(range(CHUNK_COUNT * 256)))
    return [
        ObjectKey(chunk_hash, **{"model_name": KEY_MODEL_NAME, "kv_rank": 0} | fields)
        for chunk_hash in hashes
    ]


def write_chunks(settings: dict[str, Any], keys: list[ObjectKey]) -> None:
    with start_manager(settings) as manager:
        objects = manager.reserve_write(keys, LAYOUT)
        for key, chunk in zip(keys, CHUNKS, strict=False):
            objects[key].tensor.copy_(chunk)
        manager.finish_write(keys, l1_owners_of(objects))
        ((_, adapter),) = manager.l2_adapters()
        wait_until(lambda: adapter.get_usage().total_bytes_used == len(keys) * CHUNKS[0].nbytes)


def read_chunks(manager: StorageManager, keys: list[ObjectKey]) -> int:
    """Prefetch `keys`, compare the loaded chunks and return their number."""
    handle = manager.submit_prefetch_task(PrefetchTaskSpec([GroupedObjectKeys(keys, 0, LAYOUT)]))
    assert manager.wait_prefetch_status(handle, LONG_TIMEOUT)
    hit_count: int = manager.query_prefetch_status(handle).l2_hit_count
    if hit_count:
        with manager.read_prefetched_results(keys[:hit_count]) as objects:
            assert torch.equal(torch.stack([each.tensor for each in objects]), CHUNKS[:hit_count])
        manager.finish_read_prefetched(keys[:hit_count])
    return hit_count


def test_second_server_loads_the_prefix_and_only_under_the_same_key(settings: dict[str, Any]) -> None:
    write_chunks(settings, create_keys()[:3])
    with start_manager(settings) as manager:
        other_engine = {"model_name": create_key_model_name("model", "b" * 64, "bfloat16")}
        for fields in (other_engine, {"kv_rank": 1}, {"cache_salt": "salt"}, {"object_group_id": 1}):
            assert read_chunks(manager, create_keys(**fields)) == 0
        assert read_chunks(manager, create_keys()) == 3


def test_copies_of_a_model_share_chunks(settings: dict[str, Any]) -> None:
    write_chunks(settings, create_keys())
    with start_manager(settings | {"model_name": "/copy"}) as manager:
        keys = create_keys(model_name=create_key_model_name("/copy", "a" * 64, "bfloat16"))
        assert read_chunks(manager, keys) == CHUNK_COUNT


def test_other_l2_adapter_is_refused(settings: dict[str, Any], tmp_path: Any) -> None:
    adapter = {"type": "native_plugin", "module_path": "kvfence.adapters.lmcache"}
    adapter |= {"class_name": "KvfenceConnector", "adapter_params": settings}
    arguments = ["--l1-size-gb", "0.05", "--no-l1-use-lazy", "--eviction-policy", "LRU"]
    for each in (adapter, {"type": "fs", "base_path": str(tmp_path)}):
        arguments += ["--l2-adapter", json.dumps(each)]
    with pytest.raises(ValueError, match="another L2 adapter"):
        StorageManager(parse_args(arguments)).close()


def test_other_l2_adapter_is_refused_at_run_time(settings: dict[str, Any], tmp_path: Any) -> None:
    arguments = ["--l1-size-gb", "0.05", "--eviction-policy", "LRU"]
    arguments += ["--l2-adapter", json.dumps({"type": "fs", "base_path": str(tmp_path)})]
    [config] = parse_args(arguments).l2_adapter_config.adapters
    with start_manager(settings) as manager, pytest.raises(ValueError, match="another L2 adapter"):
        manager.add_l2_adapter(config)


def test_engine_state_from_before_the_server_has_no_known_age() -> None:
    earlier_time = PortableTime.from_state_time(time.monotonic() - 1)
    times = ChunkTimes()
    times.record_store(["earlier"], earlier_time)
    times.record_store(["later"], PortableTime.from_state_time(time.monotonic() + 1))
    assert times.get_time(["earlier"]) == 0 < times.get_time(["later"])


def test_other_identity_misses(settings: dict[str, Any]) -> None:
    write_chunks(settings, create_keys())
    for name in ("tenant", "model_version"):
        with start_manager(settings | {name: "other"}) as manager:
            assert read_chunks(manager, create_keys()) == 0


@pytest.mark.parametrize("name", ["tenant", "model_name", "model_version", "chunk_bytes", "engine_connector"])
def test_start_is_refused_without_a_required_setting(settings: dict[str, Any], name: str) -> None:
    del settings[name]
    with pytest.raises(ValueError, match=name):
        KvfenceConnector(**settings)


def test_serializer_is_refused(settings: dict[str, Any]) -> None:
    with pytest.raises(ValueError, match="serde"), start_manager(settings, serde={"type": "fp8"}):
        pass


def test_client_metrics_are_in_the_servers_registry(settings: dict[str, Any]) -> None:
    with start_manager(settings):
        assert b"kvfence_client_" in prometheus_client.generate_latest()
    assert b"kvfence_client_" not in prometheus_client.generate_latest()


def test_unsafe_batch_completes_as_failed(settings: dict[str, Any]) -> None:
    connector = KvfenceConnector(**settings)
    chunk = memoryview(bytes(settings["chunk_bytes"]))
    batches = [
        (create_keys("builtin")[0], chunk, "256 bits"),
        (create_keys(model_name=f"other-{KEY_MODEL_NAME}")[0], chunk, "model_name"),
        (create_keys(model_name="model")[0], chunk, "KvfenceLMCacheConnector"),
        (create_keys()[0], chunk[1:], "chunk_bytes"),
    ]
    for key, buffer, message in batches:
        batch_id = connector.submit_batch_set([encode_storage_key(key)], [buffer])
        assert select.select([connector.event_fd()], [], [], LONG_TIMEOUT)[0]
        (completion,) = connector.drain_completions()
        assert (completion.batch_id, completion.is_ok, completion.key_results) == (batch_id, False, [False])
        assert message in completion.error


def test_paused_node_is_a_miss(settings: dict[str, Any]) -> None:
    with LocalCluster(1, "64MiB") as cluster:
        settings["seeds"] = cluster.seeds
        write_chunks(settings, create_keys())
        with start_manager(settings | {"timeout": 0.2}) as manager:
            pause_process(cluster.nodes[0].pid)
            try:
                assert read_chunks(manager, create_keys()) == 0
            finally:
                os.kill(cluster.nodes[0].pid, signal.SIGCONT)


def test_untested_release_serves_without_the_cache(settings, monkeypatch):
    replace_version(monkeypatch, "lmcache", "9.0.1")
    verified = settings | {"verified_engine_version": "9.0.1"}
    write_chunks(verified, create_keys())
    with start_manager(settings) as manager:
        assert read_chunks(manager, create_keys()) == 0
        assert get_metric("lmcache", "untested_release") == 1
    with start_manager(verified) as manager:
        assert read_chunks(manager, create_keys()) == CHUNK_COUNT
        assert get_metric("lmcache", "untested_release") == 0
    with pytest.raises(ValueError, match="fail_on_untested_release"):
        KvfenceConnector(**settings, fail_on_untested_release=True)


def test_one_ping_of_a_reaped_worker_fails(settings: dict[str, Any]) -> None:
    """A worker registers again only after a failed ping."""
    KvfenceConnector(**settings).close()
    module = EngineDrivenTransferModule(mock.Mock())
    module._engine_driven_contexts[1] = mock.Mock(last_seen=0.0)
    assert module.reap_stale_instances(0, 0) == [1]
    management = mock.Mock(_liveness_targets=[module])
    assert [ManagementModule.ping(management, instance_id) for instance_id in (2, 1, 1)] == [
        True,
        False,
        True,
    ]
    module.close()


def test_earlier_store_of_another_rank_does_not_truncate_the_session(settings: dict[str, Any]) -> None:
    KvfenceConnector(**settings).close()
    session = Session("request", TokenHasher(256, "blake3"))
    for token_count in (512, 256):
        session.set_tokens(pack_token_ids(list(range(token_count))))
    assert len(session.get_hashes(256, 512)) == 1


@pytest.mark.parametrize("expected", [[True, False, True, False], [False] * CHUNK_COUNT])
def test_only_the_finite_chunks_of_a_batch_are_stored(settings: dict[str, Any], expected: list[bool]) -> None:
    keys, chunks = list(map(encode_storage_key, create_keys())), CHUNKS.clone()
    chunks.view(CHUNK_COUNT, -1)[~torch.tensor(expected), -1] = torch.inf
    with closing(KvfenceConnector(**settings)) as connector:

        def wait_for_results() -> list[bool]:
            select.select([connector.event_fd()], [], [], LONG_TIMEOUT)
            (completion,) = connector.drain_completions()
            return completion.key_results

        connector._times.reset_time(keys)
        connector._times.set_time(keys, time.monotonic())
        connector.submit_batch_set(keys, [each.view(torch.uint8).numpy().data for each in chunks])
        assert wait_for_results() == expected
        connector.submit_batch_exists(keys)
        assert wait_for_results() == expected
