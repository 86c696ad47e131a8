"""State that an engine or an LMCache server holds from before a purge."""

import itertools
import time
from unittest import mock

import pytest

pytest.importorskip("lmcache")

from lmcache.integration.vllm.vllm_multi_process_adapter import HeartbeatThread
from support import wait_until
from test_vllm_guards import purge_tenant
from test_vllm_lmcache import (  # noqa: F401
    CHUNK_TOKENS,
    LMCacheEngine,
    RequestStatus,
    count_hit_tokens,
    create_config,
    model_directory,
    pytestmark,
    start_server,
)
from vllm_simulation import create_prompt

PREFIX = create_prompt(1, 2 * CHUNK_TOKENS)
PROMPT = PREFIX + create_prompt(2, 2 * CHUNK_TOKENS + 5)


def store_whole_prompt(config):
    # This engine waits for the server's start, which must not count against the timeout of the store.
    count_hit_tokens(config, PROMPT)
    wait_until(lambda: count_hit_tokens(config, PROMPT) == 4 * CHUNK_TOKENS)


def test_only_state_from_after_a_purge_is_stored(cluster, tenant, model_directory):  # noqa: F811
    with (
        start_server(cluster, tenant, model_directory, "default") as (port, _),
        start_server(cluster, tenant, model_directory) as (reader_port, _),
    ):
        config, reader_config = (create_config(model_directory, each) for each in (port, reader_port))

        def read_prompt(salt):
            options = {"kv_transfer_params": {"lmcache.max_offload_tokens": 0}}
            return count_hit_tokens(reader_config, PROMPT, cache_salt=salt, extra_args=options)

        with LMCacheEngine(config) as engine:
            engine.run_prompt([*PREFIX, 3], cache_salt="pages")
            count_hit_tokens(config, [*PREFIX, 3], cache_salt="l1")
            wait_until(lambda: read_prompt("pages") == read_prompt("l1") == len(PREFIX))
            purge_tenant(cluster, tenant)
            for salt in ("pages", "l1"):
                # With a new prefix in the cluster, a stored continuation would be a hit.
                count_hit_tokens(reader_config, [*PREFIX, 3], cache_salt=salt)
            runs = [engine.add_request(PROMPT, cache_salt=salt) for salt in ("pages", "l1")]
            engine.run_until_idle()
            assert [run.hit_tokens for run in runs] == [len(PREFIX)] * 2
            # The server's stores start in order.
            wait_until(lambda: engine.run_prompt(PROMPT, cache_salt="new") >= 0 and read_prompt("new"))
            assert read_prompt("pages") == read_prompt("l1") == len(PREFIX)
            # The engine and the server discard the outdated prefix.
            for salt in ("pages", "l1"):
                prompts = (PROMPT[:-5] + create_prompt(seed, CHUNK_TOKENS + 5) for seed in range(1 << 20))
                wait_until(
                    lambda salt=salt, prompts=prompts: (
                        engine.run_prompt(next(prompts), cache_salt=salt) >= 0
                        and read_prompt(salt) == 4 * CHUNK_TOKENS
                    )
                )


def test_abort_releases_the_locks_of_its_lookup(cluster, tenant, model_directory):  # noqa: F811
    """With `skip_l1`, L1 keeps a chunk only while it is locked."""
    with start_server(cluster, tenant, model_directory) as (port, _):
        config = create_config(model_directory, port)
        store_whole_prompt(config)
        with LMCacheEngine(config) as engine:
            request, connector = engine.add_request(PROMPT).request, engine.scheduler.connector
            wait_until(lambda: connector.get_num_new_matched_tokens(request, 0)[0] is not None)
            assert connector.get_num_new_matched_tokens(request, 0)[0] > 0
            engine.scheduler.finish_requests(request.request_id, RequestStatus.FINISHED_ABORTED)
            engine.run_until_idle()
        purge_tenant(cluster, tenant)
        assert count_hit_tokens(config, PROMPT) == 0


def test_stop_ends_the_locks_of_a_failed_release(cluster, tenant, model_directory):  # noqa: F811
    """The server cannot resolve the keys of a release once the model's last worker has unregistered."""
    with start_server(cluster, tenant, model_directory) as (port, _):
        config = create_config(model_directory, port)
        store_whole_prompt(config)
        with LMCacheEngine(config) as engine:
            request_id = lock_prompt(engine).request.request_id
            engine.scheduler.finish_requests(request_id, RequestStatus.FINISHED_ABORTED)
            for worker in engine.workers:
                worker.shutdown()
            engine.workers = []
            engine.scheduler.connector._aborted_lookups.release_locks()
        purge_tenant(cluster, tenant)
        assert count_hit_tokens(config, PROMPT) == 0


def test_abort_before_the_lookup_result_releases_only_its_own_locks(cluster, tenant, model_directory):  # noqa: F811
    with start_server(cluster, tenant, model_directory) as (port, _):
        config = create_config(model_directory, port)
        store_whole_prompt(config)
        with LMCacheEngine(config) as reader, LMCacheEngine(config) as engine:
            run, connector = reader.add_request(PROMPT), reader.scheduler.connector
            wait_until(lambda: connector.get_num_new_matched_tokens(run.request, 0)[0] is not None)
            # The engines must not share a request id.
            next(engine._request_ids)
            request = engine.add_request(PROMPT).request
            adapter = engine.scheduler.connector.scheduler_adapter
            with mock.patch.object(adapter, "check_lookup_result", return_value=None):
                engine.run_step()
                engine.scheduler.finish_requests(request.request_id, RequestStatus.FINISHED_ABORTED)
                engine.run_step()
            engine.run_until_idle()
            reader.run_until_idle()
            assert (run.hit_tokens, reader.wrong_reads) == (4 * CHUNK_TOKENS, [])
            purge_tenant(cluster, tenant)
            wait_until(lambda: count_hit_tokens(config, PROMPT) == 0)


def test_locks_of_a_stopped_engine_are_released(cluster, tenant, model_directory):  # noqa: F811
    with start_server(cluster, tenant, model_directory) as (port, _):
        config = create_config(model_directory, port)
        store_whole_prompt(config)
        with LMCacheEngine(config) as engine:
            request, connector = engine.add_request(PROMPT).request, engine.scheduler.connector
            wait_until(lambda: connector.get_num_new_matched_tokens(request, 0)[0])
        purge_tenant(cluster, tenant)
        assert count_hit_tokens(config, PROMPT) == 0


@pytest.mark.parametrize("mode", ["engine_driven", "lmcache_driven"])
def test_locks_expire_without_a_heartbeat(cluster, tenant, model_directory, mode):  # noqa: F811
    with (
        start_server(cluster, tenant, model_directory) as (port, _),
        mock.patch.object(HeartbeatThread, "start"),
    ):
        settings = {"lmcache.mp.mp_transfer_mode": mode, "lmcache.mp.heartbeat_interval": 120}
        config = create_config(model_directory, port, settings)
        store_whole_prompt(config)
        with LMCacheEngine(config) as reader, LMCacheEngine(config) as engine:
            # The engines must not share a request id.
            reader._request_ids, engine._request_ids = itertools.count(100), itertools.count(200)
            reader_run, late_run = (lock_prompt(each) for each in (reader, engine))
            # The engine's last heartbeat renews its lease for 0.2 s.
            leases = engine.scheduler.connector._leases
            leases._send_renewal = lambda *_, send=leases._send_renewal: (
                (future := send(0.2)) and future.result(60)
            )
            (heartbeat,) = engine.scheduler.connector.scheduler_adapter._heartbeats.values()
            heartbeat._execute()
            time.sleep(0.5)
            # The late load fails, and does not release the reader's locks.
            engine.run_until_idle()
            reader.run_until_idle()
            assert (late_run.hit_tokens, reader_run.hit_tokens) == (0, 4 * CHUNK_TOKENS)
            assert engine.wrong_reads == reader.wrong_reads == []
            purge_tenant(cluster, tenant)
            wait_until(lambda: count_hit_tokens(config, PROMPT) == 0)


def lock_prompt(engine):
    """Complete the lookup of a new request, but do not start its load."""
    run = engine.add_request(PROMPT)
    wait_until(lambda: engine.scheduler.connector.get_num_new_matched_tokens(run.request, 0)[0])
    return run
