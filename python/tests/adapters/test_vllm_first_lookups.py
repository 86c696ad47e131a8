"""Lookups that start in vLLM's input thread, before the scheduler gets their request."""

import gc
import os
import signal
import weakref
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest
import vllm_setup as setup
from support import pause_process
from test_vllm_scheduler import create_config, model_directory  # noqa: F401
from vllm_simulation import Engine, create_prompt

# isort: split
from vllm.v1.request import RequestStatus

from kvfence.testing import LocalCluster

# ruff: noqa: F811

PROMPT = create_prompt(1, 4 * setup.BLOCK_TOKENS + 1)


class EngineCore(Engine):
    """The connectors find vLLM's class by this name."""

    def __init__(self, config):
        super().__init__(config)
        self.waits_for_lookups = False
        self.connector = self.get_connector()
        owner = getattr(self.connector, "_tier", None) or self.connector._planner
        self.early_lookups = owner._first_lookups._early_lookups

    def preprocess_add_request(self, request):
        return request, 0

    def preprocess_prompt(self, **fields):
        """Return the run of a request that the scheduler does not have yet."""
        with mock.patch.object(self.scheduler, "add_request"), ThreadPoolExecutor(1) as input_thread:
            run = self.add_request(PROMPT, **fields)
            assert input_thread.submit(self.preprocess_add_request, run.request).result() == (run.request, 0)
        return run


@pytest.mark.parametrize("route", setup.ROUTES)
def test_load_starts_in_the_first_step(model_directory, route):
    with LocalCluster(node_count=1) as cluster:
        transfer = setup.create_transfer(cluster, "acme", route, stall_timeout=20, host_cache_bytes=0)
        config = setup.create_config(model_directory, transfer)
        with Engine(config) as writer:
            writer.run_prompt(PROMPT)
        with EngineCore(config) as engine:
            run = engine.preprocess_prompt()
            lookups = engine.early_lookups[run.request]
            (handle,) = lookups if route is setup.DIRECT else [each.handle for each in lookups[0]]
            handle.result()
            # A lookup that started only now could not end.
            pause_process(cluster.nodes[0].pid)
            try:
                engine.scheduler.add_request(run.request)
                engine.run_step()
                if route is setup.DIRECT:
                    assert run.request.status == RequestStatus.WAITING_FOR_REMOTE_KVS
                else:
                    assert [job.transfer.is_promotion for job in engine.connector._tier._jobs] == [True]
            finally:
                os.kill(cluster.nodes[0].pid, signal.SIGCONT)
            engine.run_until_idle()
            assert (run.hit_tokens, engine.wrong_reads) == (len(PROMPT) - 1, [])


@pytest.mark.parametrize("route", setup.ROUTES)
def test_bypassing_request_starts_no_lookup(create_config, route):
    with EngineCore(create_config(route)) as engine:
        engine.run_prompt(PROMPT)
        run = engine.preprocess_prompt(extra_args={"unknown": 1})
        assert not engine.early_lookups
        engine.scheduler.add_request(run.request)
        engine.run_until_idle()
        assert run.hit_tokens == 0


@pytest.mark.parametrize("route", setup.ROUTES)
def test_request_that_never_reaches_the_scheduler_is_freed(create_config, route):
    with EngineCore(create_config(route)) as engine:
        reference = weakref.ref(engine.preprocess_prompt().request)
        assert len(engine.early_lookups) == 1
        engine._runs.clear()
        gc.collect()
        assert reference() is None
        assert not engine.early_lookups
