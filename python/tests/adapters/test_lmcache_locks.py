"""Locked chunks of L1: a forced removal must not free them, and outdated or unwritten ones must miss."""

import time
from contextlib import suppress
from types import SimpleNamespace
from unittest import mock

import pytest
from test_lmcache import CHUNKS, LAYOUT, create_keys, settings, start_manager  # noqa: F401

# isort: split
from lmcache.v1.distributed.api import GroupedObjectKeys, PrefetchTaskSpec
from lmcache.v1.distributed.storage_manager import l1_owners_of
from lmcache.v1.multiprocess.modules.server_transfer import InlineTransferStrategy

from kvfence.adapters.lmcache import lock_leases
from kvfence.adapters.lmcache.chunk_times import install_chunk_times


@pytest.mark.parametrize(
    "remove_chunks",
    [lambda manager, _: manager.clear(force=True), lambda manager, keys: manager.delete_l1_keys(keys, True)],
    ids=["clear", "delete"],
)
def test_memory_of_a_locked_chunk_is_not_reused(settings, remove_chunks):  # noqa: F811
    locked_key, next_key = create_keys()[:2]
    with start_manager(settings) as manager:
        address = manager.reserve_write([locked_key], LAYOUT)[locked_key].tensor.data_ptr()
        remove_chunks(manager, [locked_key])
        assert manager.reserve_write([next_key], LAYOUT)[next_key].tensor.data_ptr() != address


def test_outdated_chunk_misses_while_it_is_locked(settings, monkeypatch):  # noqa: F811
    keys = create_keys()
    with start_manager(settings) as manager:

        def lock_chunks():
            handle = manager.submit_prefetch_task(PrefetchTaskSpec([GroupedObjectKeys(keys, 0, LAYOUT)]))
            assert manager.wait_prefetch_status(handle, settings["timeout"])
            return manager.query_prefetch_status(handle).l1_hit_count

        manager.finish_write(keys, l1_owners_of(manager.reserve_write(keys, LAYOUT)))
        assert lock_chunks() == len(keys)
        monkeypatch.setattr(install_chunk_times(), "_cutoff_time", time.monotonic())
        assert lock_chunks() == 0


@pytest.mark.parametrize(
    "invalid_chunks",
    [[], [CHUNKS[1][:1]], [SimpleNamespace(shape=CHUNKS[1].shape)]],
    ids=["missing", "wrong_shape", "failed_copy"],
)
def test_inline_store_publishes_no_unwritten_chunk(settings, invalid_chunks):  # noqa: F811
    keys = create_keys()[:2]
    with start_manager(settings) as manager:
        manager.finish_write = mock.Mock(wraps=manager.finish_write)
        with suppress(TypeError):
            assert not InlineTransferStrategy(manager)._write_chunks(
                1, keys, [CHUNKS[0], *invalid_chunks], LAYOUT
            )
        assert all(keys[1] not in call.args[0] for call in manager.finish_write.call_args_list)


@pytest.fixture
def lookup(monkeypatch):
    """A lookup at time 0, with a lease of 30 s and a TTL of 300 s. Its result has not been fetched."""
    clock = mock.Mock(return_value=0)
    monkeypatch.setattr(lock_leases, "time", SimpleNamespace(monotonic=clock))
    table, module = lock_leases._LeaseTable(), mock.Mock(_prefetch_jobs={"request": None})
    module.context.storage_manager._l1_managers = [mock.Mock(**{"config.read_ttl_seconds": 300})]

    def fetch_result(request_id):
        table.add_locks(request_id, {"first": 0, "second": 0})
        del module._prefetch_jobs[request_id]

    def list_released_keys(now):
        clock.return_value = now
        table.release_expired_locks()
        return [call.args[0] for call in module.context.storage_manager.finish_read_prefetched.mock_calls]

    module.query_prefetch_status = fetch_result
    options = {lock_leases.LEASE_OPTION: 30}
    table.start_lookup(
        module, SimpleNamespace(request_id="request", num_kv_readers=1, request_configs=options)
    )
    return SimpleNamespace(table=table, fetch_result=fetch_result, list_released_keys=list_released_keys)


def test_locks_of_an_unfetched_result_are_released_once_after_the_lease(lookup):
    assert lookup.list_released_keys(29) == []
    lookup.table.renew_leases(30, ["request"])
    assert lookup.list_released_keys(58) == []
    assert lookup.list_released_keys(59) == lookup.list_released_keys(60) == [["first", "second"]]
    assert lookup.table.take_locks("request", ["first"], 1) == []


def test_expiry_does_not_release_the_locks_of_a_load(lookup):
    lookup.fetch_result("request")
    assert lookup.table.take_locks("request", ["first", "first", "other"], 1) == ["first"]
    assert lookup.list_released_keys(30) == [["second"]]


def test_locks_are_neither_used_nor_released_after_their_ttl(lookup):
    """LMCache has reset the counts, which can now belong to other readers."""
    lookup.fetch_result("request")
    lookup.table.renew_leases(400, ["request"])
    assert lookup.list_released_keys(300) == lookup.table.take_locks("request", ["first"], 1) == []
    assert lookup.list_released_keys(400) == []


@pytest.mark.parametrize(
    "payload", ["x", '[0, ["request"]]', "[" * 100_000], ids=["text", "valid_renewal", "nested"]
)
def test_request_id_of_a_caller_is_not_a_lease_renewal(monkeypatch, payload):
    table, module_class, client = mock.Mock(), mock.Mock(), mock.Mock()
    query_status = module_class.query_prefetch_status
    monkeypatch.setattr(lock_leases, "LookupModule", module_class)
    monkeypatch.setattr(lock_leases, "StorageManager", mock.Mock())
    lock_leases._wrap_lookups(table)
    client.query_prefetch_status = lambda request_id: module_class.query_prefetch_status(None, request_id)
    # vLLM appends 8 random hexadecimal digits to a caller's id.
    request_id = f"kvfence: leases {payload}-0123abcd"

    assert client.query_prefetch_status(request_id) is query_status.return_value
    table.renew_leases.assert_not_called()

    adapter = mock.Mock(req_clients={"server": client}, _heartbeat_interval=10, _lookups=[request_id])
    lock_leases.LeaseHolder(adapter, set())
    client.ping(None)
    table.renew_leases.assert_called_once_with(30, [request_id])
    query_status.assert_called_once_with(None, request_id)
