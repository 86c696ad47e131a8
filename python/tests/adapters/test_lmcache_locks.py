"""Locked chunks of L1: a forced removal must not free them, and outdated ones must miss."""

import time

import pytest
from test_lmcache import LAYOUT, create_keys, settings, start_manager  # noqa: F401

# isort: split
from lmcache.v1.distributed.api import GroupedObjectKeys, PrefetchTaskSpec
from lmcache.v1.distributed.storage_manager import l1_owners_of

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
