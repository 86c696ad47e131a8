"""A store and a prefetch can each stage a copy of one key in L1, which keeps the first to finish."""

import itertools
import subprocess
import time
from contextlib import closing
from dataclasses import replace
from types import SimpleNamespace

from support import wait_until
from test_lmcache import CHUNKS, LAYOUT, create_keys, settings, start_manager, write_chunks  # noqa: F401

# isort: split
from lmcache.v1.distributed.api import GroupedObjectKeys, PrefetchTaskSpec
from lmcache.v1.distributed.key_codec import encode_storage_key
from lmcache.v1.distributed.storage_manager import l1_owners_of

from kvfence.adapters.common import view_bytes
from kvfence.adapters.lmcache import KvfenceConnector
from kvfence.adapters.lmcache.chunk_times import STATE_TIME_OPTION, ChunkTimes, install_chunk_times
from kvfence.adapters.state_time import PortableTime
from kvfence.testing import find_executable

# The plugin assigns the time 0 to engine state from before the server's start.
OLD_STATE_ATTRIBUTES = {STATE_TIME_OPTION: list(PortableTime.from_state_time(0.0))}


def get_state_time(key):
    return install_chunk_times().get_time([encode_storage_key(key)])


def test_prefetch_does_not_renew_the_state_time_of_a_concurrent_store(settings, monkeypatch):  # noqa: F811
    key = create_keys(cache_salt="concurrent")[0]
    write_chunks(settings, [key])
    with start_manager(settings) as manager:
        chunks = manager.reserve_write([replace(key, extra_attributes=OLD_STATE_ATTRIBUTES)], LAYOUT)
        chunks[key].tensor.copy_(CHUNKS[1])
        submit_batch_get = KvfenceConnector.submit_batch_get

        def finish_store_and_submit(*arguments):
            manager.finish_write([key], l1_owners_of(chunks))
            return submit_batch_get(*arguments)

        monkeypatch.setattr(KvfenceConnector, "submit_batch_get", finish_store_and_submit)
        handle = manager.submit_prefetch_task(PrefetchTaskSpec([GroupedObjectKeys([key], 0, LAYOUT)]))
        assert manager.wait_prefetch_status(handle, settings["timeout"])
        with manager.read_prefetched_results([key]) as (chunk,):
            assert chunk.tensor.equal(CHUNKS[1])
        assert get_state_time(key) == 0


def test_chunk_does_not_inherit_the_state_time_of_a_deleted_one(settings):  # noqa: F811
    key = create_keys(cache_salt="deleted")[0]
    with start_manager(settings) as manager:
        chunks = manager.reserve_write([replace(key, extra_attributes=OLD_STATE_ATTRIBUTES)], LAYOUT)
        manager.finish_write([key], l1_owners_of(chunks))
        wait_until(lambda: manager.delete_l1_keys([key])[0])
        start_time = time.monotonic()
        assert manager.reserve_write([key], LAYOUT)
        assert get_state_time(key) >= start_time


def test_cutoff_advances_only_once_the_cluster_accepts_new_state(cluster, settings, monkeypatch):  # noqa: F811
    """A clock that stays before a purge makes the cluster refuse new state, as a waiting purge does."""
    with closing(KvfenceConnector(**settings)) as connector:
        times = connector._times = ChunkTimes()
        clock = SimpleNamespace(monotonic=itertools.count(time.monotonic(), 1e-6).__next__)
        command = [find_executable(), "purge", "--seeds", ",".join(cluster.seeds)]
        subprocess.run([*command, "--tenant", settings["tenant"]], check=True)

        def is_stored():
            connector.submit_batch_set([encode_storage_key(create_keys()[0])], [view_bytes(CHUNKS[0])])
            completions = []
            wait_until(lambda: completions.extend(connector.drain_completions()) or completions)
            wait_until(
                lambda: connector.drain_completions() or not connector._outdated_state.has_pending_refusals()
            )
            return completions[0].is_ok

        with monkeypatch.context() as patch:
            patch.setattr("kvfence.adapters.outdated_state.time", clock)
            assert (is_stored(), times.cutoff_unix_milliseconds) == (False, 0)
        assert not is_stored()
        cutoff = times.cutoff_unix_milliseconds
        assert cutoff > 0
        # An engine can have loaded an earlier chunk since, and evicts its pages only for a later cutoff.
        wait_until(lambda: not is_stored() and times.cutoff_unix_milliseconds > cutoff)
