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
