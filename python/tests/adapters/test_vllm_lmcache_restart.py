"""An LMCache server that dies, restarts between two heartbeats, or drops a worker's registration."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from types import SimpleNamespace
from unittest import mock

import pytest

pytest.importorskip("lmcache")

import test_vllm_lmcache as base
from lmcache.integration.vllm.vllm_multi_process_adapter import HeartbeatThread
from lmcache.v1.multiprocess.futures import MessagingFuture
from support import wait_until
from test_vllm_lmcache import model_directory, pytestmark  # noqa: F401

from kvfence.adapters.lmcache import cutoff
from kvfence.adapters.lmcache.pins import PendingTransfers


def test_engine_recovers_without_a_missed_heartbeat(cluster, model_directory, tenant, monkeypatch):  # noqa: F811
    heartbeats = []
    # The test runs each heartbeat itself, so the interval is only a timeout.
    monkeypatch.setattr(HeartbeatThread, "start", lambda thread: heartbeats.append(thread))
    settings = {"lmcache.mp.mp_transfer_mode": "lmcache_driven", "lmcache.mp.heartbeat_interval": 120}
    with (
        base.start_server(cluster, tenant, model_directory) as (port, server),
        # The second server must outlive the engine, which unregisters when it stops.
        ExitStack() as stack,
        base.LMCacheEngine(config := base.create_config(model_directory, port, settings)) as engine,
    ):
        pool, worker_adapter = engine.scheduler.kv_cache_manager.block_pool, engine.workers[0].worker_adapter
        scheduler_adapter = engine.scheduler.connector.scheduler_adapter
        free_page_count = pool.get_num_free_blocks()
        plan = base.schedule_first_chunk(engine)
        server.send_signal(signal.SIGSTOP)
        os.waitpid(server.pid, os.WUNTRACED)
        engine.scheduler.update_from_output(plan, engine._execute_plan(plan))
        while engine.scheduler.running:
            engine.run_step()
        scheduler_adapter.maybe_submit_lookup_request("lost", bytes(4 * base.CHUNK_TOKENS))
        server.kill()
        server.wait()
        assert pool.get_num_free_blocks() < free_page_count
        stack.enter_context(base.start_server(cluster, tenant, model_directory, port=port))
        assert any(worker_adapter.req_client.get_chunk_size().wait(1) for _ in range(120))
        for expected_health in (False, True, True):
            for heartbeat in heartbeats:
                heartbeat._execute()
            assert worker_adapter.is_healthy == scheduler_adapter.is_healthy == expected_health
        assert not scheduler_adapter._lookups
        engine.run_prompt(base.PROMPT, cache_salt="new")
        wait_until(lambda: engine.run_prompt([3, 4]) == 0 and pool.get_num_free_blocks() == free_page_count)
        wait_until(lambda: base.count_hit_tokens(config, cache_salt="new") == base.HIT_TOKENS)


def test_unanswered_cutoff_query_is_repeated(monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: 100, time=lambda: 1000)
    monkeypatch.setattr(cutoff, "time", clock)
    futures = [MessagingFuture(), MessagingFuture()]
    futures[1].set_result(1_000_000)
    poller = cutoff.CutoffPoller(SimpleNamespace(query_prefetch_status=lambda _: futures.pop(0)))
    for _ in range(2):
        poller.start_query()
    assert not poller.is_outdated(50)
    clock.monotonic = lambda: 111
    poller.start_query()
    assert poller.is_outdated(50)


def test_engine_driven_step_does_not_wait_for_a_dead_server(cluster, model_directory, tenant):  # noqa: F811
    timeout = 4
    settings = {"lmcache.mp.mp_transfer_mode": "engine_driven", "lmcache.mp.heartbeat_interval": 1}
    with base.start_server(cluster, tenant, model_directory) as (port, server):
        # The first engine waits for the server's start with a longer `mq_timeout`.
        base.count_hit_tokens(base.create_config(model_directory, port), [3, 4])
        config = base.create_config(model_directory, port, settings | {"lmcache.mp.mq_timeout": timeout})
        with base.LMCacheEngine(config) as engine:
            plan = base.schedule_first_chunk(engine)
            server.kill()
            server.wait()
            start_time = time.monotonic()
            engine._execute_plan(plan)
            assert time.monotonic() - start_time < timeout


def test_preemption_does_not_wait_for_the_stores_of_a_paused_server(cluster, model_directory, tenant):  # noqa: F811
    settings = {"lmcache.mp.mp_transfer_mode": "lmcache_driven", "lmcache.mp.heartbeat_interval": 120}
    with (
        mock.patch.object(HeartbeatThread, "start"),
        base.start_server(cluster, tenant, model_directory) as (port, server),
        base.LMCacheEngine(base.create_config(model_directory, port, settings)) as engine,
        ThreadPoolExecutor() as executor,
        ExitStack() as stack,
    ):
        plan = base.schedule_first_chunk(engine)
        server.send_signal(signal.SIGSTOP)
        stack.callback(server.send_signal, signal.SIGCONT)
        os.waitpid(server.pid, os.WUNTRACED)
        engine.scheduler.update_from_output(plan, engine._execute_plan(plan))
        plan.kv_connector_metadata.need_flush_before_forward = True
        flush = executor.submit(engine.workers[0].handle_preemptions, plan.kv_connector_metadata)
        # The effect of a failed heartbeat.
        engine.workers[0].worker_adapter._health_event.clear()
        flush.result(timeout=30)


@pytest.mark.parametrize(
    "method_name", ["query_prefetch_status", "get_chunk_size", "negotiate_chunk_size", "register_kv_cache"]
)
def test_recovery_does_not_wait_for_a_server_that_restarts_again(method_name):
    server_ids = [1]

    def answer_query(_):
        future = MessagingFuture()
        if server_id := server_ids.pop() if len(server_ids) > 1 else server_ids[0]:
            future.set_result(server_id)
        return future

    def register_worker():
        server_ids[0] = 2
        return getattr(client, method_name)().wait(adapter._mq_timeout)

    client = mock.Mock(**{method_name: MessagingFuture, "query_prefetch_status": answer_query})
    adapter = SimpleNamespace(req_client=client, is_healthy=False, _mq_timeout=30, _heartbeat_interval=0.01)
    adapter._reregister_kv_caches_callback = register_worker
    PendingTransfers(adapter)
    if method_name == "query_prefetch_status":
        server_ids.append(None)
    start_time = time.monotonic()
    assert not adapter._reregister_kv_caches_callback()
    assert time.monotonic() - start_time < adapter._mq_timeout
