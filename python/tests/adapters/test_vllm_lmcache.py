"""vLLM's scheduler, a simulated forward pass, the connector, a real LMCache server and the plugin."""

import json
import os
import random
import signal
import socket
import subprocess
import sys
import time
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from unittest import mock

import pytest
from lossy_proxy import LossyProxy
from support import LONG_TIMEOUT, wait_until

os.environ["LMCACHE_TRACK_USAGE"] = "false"
pytest.importorskip("lmcache")

import vllm_setup as setup
from models import create_model, create_overflowing_model
from test_vllm_finite import FP8_ACTIVATIONS, run_overflowing_prompt
from vllm_replicas import UPDATES, join_ranks, update_weights
from vllm_simulation import Engine, create_prompt, generate_tokens, run_random_workload

# isort: split
from lmcache.v1.multiprocess.transport.zmq_impl.mq import MessageQueueClient
from vllm.lora.request import LoRARequest
from vllm.v1.request import RequestStatus
from vllm.v1.worker.gpu_worker import Worker

from kvfence.adapters.status import BYPASSES_METRIC, DISABLED_METRIC

pytestmark = pytest.mark.skipif(setup.HAS_OFFLOADING, reason="the connector accepts only vLLM 0.33")

CHUNK_TOKENS = 64
PROMPT = list(range(3, 100)) * 3
HIT_TOKENS = len(PROMPT) // CHUNK_TOKENS * CHUNK_TOKENS


def close_queue_client(client, close=MessageQueueClient.close):
    """LMCache closes the monitor's reader first. A disconnect then blocks ZeroMQ's I/O thread forever."""
    client.socket.disable_monitor()
    close(client)


# All engines of this process share that thread.
MessageQueueClient.close = close_queue_client


class LMCacheEngine(Engine):
    def _list_lookups(self, request_id):
        return []

    def _execute_plan(self, plan):
        # The server copies pages in the background, so a later step could hide a store that came too early.
        for transfer in plan.kv_connector_metadata.requests:
            if transfer.direction == "STORE":
                assert transfer.op.end <= self.scheduler.requests[transfer.request_id].num_computed_tokens
        return super()._execute_plan(plan)


@contextmanager
def start_server(cluster, tenant, model_directory, store_policy="skip_l1", port=0, flags=()):
    """Yield a server's port and process. With `skip_l1`, every hit comes from the cluster."""
    # A bound socket that does not listen keeps the kernel from giving the port to another process.
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", port))
    port = reservation.getsockname()[1]
    settings = {"seeds": cluster.seeds, "tenant": tenant, "timeout": LONG_TIMEOUT, "model_version": "v1"}
    settings |= {"engine_connector": "KvfenceLMCacheConnector", "model_name": str(model_directory)}
    adapter = {"type": "native_plugin", "module_path": "kvfence.adapters.lmcache"}
    adapter |= {
        "class_name": "KvfenceConnector",
        "adapter_params": settings | {"chunk_bytes": CHUNK_TOKENS * 128},
    }
    command = [
        sys.executable,
        "-m",
        "lmcache.v1.multiprocess.server",
        "--host",
        "127.0.0.1",
        "--port",
        str(port),
    ]
    command += [
        "--chunk-size",
        str(CHUNK_TOKENS),
        "--supported-transfer-mode",
        "auto",
        "--l1-size-gb",
        "0.05",
    ]
    command += ["--no-l1-use-lazy", "--eviction-policy", "LRU", "--l2-store-policy", store_policy]
    command += ["--disable-observability", "--disable-metrics", "--l2-adapter", json.dumps(adapter)]
    with reservation, subprocess.Popen([*command, *flags]) as process:
        try:
            yield port, process
        finally:
            process.send_signal(signal.SIGCONT)
            process.terminate()


@pytest.fixture(scope="module")
def model_directory(tmp_path_factory):
    return setup.save_model(tmp_path_factory.mktemp("model"))


@pytest.fixture(scope="module")
def port(cluster, model_directory):
    with start_server(cluster, "lmcache-connector", model_directory) as (port, _):
        yield port


def create_transfer(port, settings=None):
    transfer = {"kv_connector": "KvfenceLMCacheConnector", "kv_role": "kv_both"}
    transfer |= {"kv_connector_module_path": "kvfence.adapters.lmcache.connector"}
    values = {"lmcache.mp.host": "tcp://127.0.0.1", "lmcache.mp.port": port, "lmcache.mp.mq_timeout": 120}
    return transfer | {
        "kv_load_failure_policy": "recompute",
        "kv_connector_extra_config": values | (settings or {}),
    }


def create_config(model_directory, port, settings=None, **arguments):
    config = setup.create_config(model_directory, create_transfer(port, settings), **arguments)
    config.cache_config.kv_cache_layout = "LBHNC"
    return config


def count_hit_tokens(config, prompt=PROMPT, **fields):
    with LMCacheEngine(config, [["full"]] * config.parallel_config.tensor_parallel_size) as engine:
        return engine.run_prompt(prompt, **fields)


def store_prompt(config, salt):
    assert count_hit_tokens(config, cache_salt=salt) == 0
    wait_until(lambda: count_hit_tokens(config, cache_salt=salt) == HIT_TOKENS)


def test_other_weights_behind_the_same_server_miss(model_directory, port, tenant):
    store_prompt(create_config(model_directory, port), tenant)
    try:
        setup.save_model(model_directory, seed=2)
        store_prompt(create_config(model_directory, port), tenant)
    finally:
        setup.save_model(model_directory)
    assert count_hit_tokens(create_config(model_directory, port), cache_salt=tenant) == HIT_TOKENS


def test_producer_stores_but_does_not_load(model_directory, port, tenant):
    config, producer_config = (create_config(model_directory, port) for _ in range(2))
    producer_config.kv_transfer_config.kv_role = "kv_producer"
    config.kv_transfer_config.kv_role = "kv_consumer"
    with LMCacheEngine(producer_config) as producer:
        producer.run_prompt(PROMPT[:100], cache_salt=tenant)
        assert producer.run_prompt(PROMPT, cache_salt=tenant) == 96
    wait_until(lambda: count_hit_tokens(config, cache_salt=tenant) == HIT_TOKENS)
    assert count_hit_tokens(producer_config, cache_salt=tenant) == 0


@pytest.mark.parametrize("rank_count", [1, 2])
def test_no_rank_stores_the_prefix_of_an_overflow(model_directory, port, tenant, rank_count):
    """With several ranks, only an engine whose weights exclude an overflow stores at all."""
    config = create_config(model_directory, port, tensor_parallel_size=rank_count, **FP8_ACTIVATIONS)
    stages = [["full"]] * rank_count
    models = [create_model()] * (rank_count - 1) + [create_overflowing_model()]
    with LMCacheEngine(config, stages, models=models) as writer:
        submit_methods = []
        for adapter in (worker.worker_adapter for worker in writer.workers):
            adapter.batched_submit_store_requests = mock.Mock(wraps=adapter.batched_submit_store_requests)
            submit_methods.append(adapter.batched_submit_store_requests)
        run_overflowing_prompt(writer, cache_salt=tenant)
        calls = [call for method in submit_methods for call in method.call_args_list]
        assert tenant not in [salt for call in calls for salt in call.kwargs["cache_salts"]]
        writer.run_prompt(PROMPT, cache_salt=tenant)
        calls = [call for method in submit_methods for call in method.call_args_list]
        assert any(tenant in call.kwargs["cache_salts"] for call in calls) == (rank_count == 1)
    assert (writer.get_metric(DISABLED_METRIC, "hidden_overflow") or 0) == (rank_count > 1)

    def has_hit():
        with LMCacheEngine(config, stages, models=[create_model()] * rank_count) as reader:
            return reader.run_prompt(PROMPT, cache_salt=tenant) == HIT_TOKENS

    wait_until(has_hit)


def test_other_settings_miss(model_directory, port, tenant):
    store_prompt(create_config(model_directory, port), tenant)
    for arguments in ({"hf_overrides": {"rms_norm_eps": 0.1}}, {"max_model_len": 512}):
        assert count_hit_tokens(create_config(model_directory, port, **arguments), cache_salt=tenant) == 0


def test_parallel_size_is_in_the_name(model_directory, port):
    names = set()
    for size in (1, 2):
        with LMCacheEngine(create_config(model_directory, port, tensor_parallel_size=size)) as engine:
            names.add(engine.scheduler.connector.scheduler_adapter.model_name)
    assert len(names) == 2


def test_each_tensor_parallel_rank_loads_its_own_shard(model_directory, port, tenant):
    for size in (1, 2, 4):
        store_prompt(create_config(model_directory, port, tensor_parallel_size=size), tenant)


def test_data_parallel_replicas_share(model_directory, port, tenant):
    config = create_config(model_directory, port, data_parallel_size=2)
    store_prompt(config, tenant)
    config.parallel_config.data_parallel_rank = config.parallel_config.data_parallel_index = 1
    assert count_hit_tokens(config, cache_salt=tenant) == HIT_TOKENS


def test_each_number_format_hits_only_its_own_state(model_directory, port, tenant):
    for arguments in setup.NUMBER_FORMATS:
        store_prompt(create_config(model_directory, port, **arguments), tenant)


def test_rope_factors_are_in_the_name_or_refused(model_directory, port, tenant, monkeypatch):
    monkeypatch.setenv("VLLM_ALLOW_LONG_MAX_MODEL_LEN", "1")
    try:
        with pytest.raises(ValueError, match="rope_type is 'dynamic'"):
            LMCacheEngine(create_config(setup.save_rope_model(model_directory, "dynamic"), port))
        store_prompt(create_config(setup.save_rope_model(model_directory, "longrope"), port), tenant)
        short_factors = create_config(model_directory, port, max_model_len=288)
        assert count_hit_tokens(short_factors, PROMPT[:280], cache_salt=tenant) == 0
    finally:
        setup.save_model(model_directory)


def test_next_turn_loads_the_generated_tokens(model_directory, port, tenant):
    config = create_config(model_directory, port, {"lmcache.mp.save_decode_cache": True})
    assert count_hit_tokens(config, output_count=2 * CHUNK_TOKENS, cache_salt=tenant) == 0
    next_turn = generate_tokens(PROMPT, 2 * CHUNK_TOKENS)
    wait_until(
        lambda: count_hit_tokens(config, next_turn, cache_salt=tenant) == HIT_TOKENS + 2 * CHUNK_TOKENS
    )


def test_child_of_multi_connector_is_refused(model_directory, port):
    child = create_transfer(port)
    transfer = {"kv_connector": "MultiConnector", "kv_role": "kv_both", "kv_load_failure_policy": "recompute"}
    transfer["kv_connector_extra_config"] = {"connectors": [child]}
    with pytest.raises(ValueError, match="child of MultiConnector"):
        LMCacheEngine(setup.create_config(model_directory, transfer))


def test_lora_request_neither_loads_nor_stores(model_directory, port, tenant):
    config = create_config(model_directory, port)
    lora = {"lora_request": LoRARequest("adapter", 1, "adapter"), "content": "adapter", "cache_salt": tenant}
    assert count_hit_tokens(config, **lora) == 0
    store_prompt(config, tenant)
    assert count_hit_tokens(config, **lora) == 0


@pytest.mark.parametrize(
    ("reason", "options", "salt_suffix"),
    [
        ("kv_transfer_params", {"lmcache.max_offload_tokens": "64"}, ""),
        ("kv_transfer_params", {"lmcache.tag.user": {"name": 1}}, ""),
        ("kv_transfer_params", {"max_offload_tokens": 0}, ""),
        ("cache_salt", None, "@"),
    ],
)
def test_unsafe_request_affects_no_other(model_directory, port, tenant, reason, options, salt_suffix):
    config = create_config(model_directory, port)
    unsafe = {"extra_args": {"kv_transfer_params": options}, "cache_salt": tenant + salt_suffix}
    with LMCacheEngine(config) as engine:
        assert engine.run_prompt(PROMPT, content="unsafe", **unsafe) == 0
        assert engine.run_prompt(PROMPT, cache_salt=tenant) == 0
    assert engine.get_metric(BYPASSES_METRIC, reason) == 1
    wait_until(lambda: count_hit_tokens(config, cache_salt=tenant) == HIT_TOKENS)
    assert count_hit_tokens(config, content="unsafe", **unsafe) == 0


def test_request_for_statistics_can_be_aborted_before_its_lookup(model_directory, port):
    with LMCacheEngine(create_config(model_directory, port)) as engine:
        run = engine.add_request(PROMPT, extra_args={"kv_transfer_params": {"cached_token_stats": True}})
        engine.scheduler.finish_requests(run.request.request_id, RequestStatus.FINISHED_ABORTED)
        engine.run_until_idle()
        assert not engine.scheduler.requests


def test_weight_update_stops_loads_and_stores(model_directory, port, tenant, monkeypatch):
    config = create_config(model_directory, port)
    store_prompt(config, tenant)
    monkeypatch.setattr(Worker, "reload_weights", lambda _: None)
    for salt in (tenant, f"{tenant}-new"):
        with LMCacheEngine(config) as engine:
            Worker.reload_weights(None)
            engine.weights += 1
            assert engine.run_prompt(PROMPT, cache_salt=salt) == 0
        assert engine.get_metric(DISABLED_METRIC, "weights_changed") == 1
    store_prompt(config, f"{tenant}-new")


@pytest.mark.parametrize("update", UPDATES)
def test_weight_update_of_another_replica_stops_stores(model_directory, port, tenant, update):
    config = create_config(model_directory, port)
    with LMCacheEngine(config) as engine, LMCacheEngine(config) as other:
        _, worker = join_ranks([engine.workers[0], other.workers[0]], replica_count=2)
        update_weights(worker, update)
        worker.execute_dummy_batch()
        engine.weights += 1
        engine.run_prompt(PROMPT, cache_salt=tenant)
    assert engine.get_metric(DISABLED_METRIC, "weights_changed") == 1
    store_prompt(config, tenant)


def test_no_unwritten_page_is_stored_after_a_failed_load(model_directory, port, tenant, monkeypatch):
    # Behind a local hit of 64 tokens, the second step ends at token 312, in the last page of a chunk.
    config = create_config(model_directory, port, max_num_batched_tokens=124)
    store_prompt(config, tenant)
    long_prompt = PROMPT + PROMPT[:100]
    with LMCacheEngine(config) as engine:
        engine.run_prompt(PROMPT[:65], cache_salt=tenant)
        monkeypatch.setattr(engine.workers[0]._worker_guard, "may_load", lambda _: False)
        assert engine.run_prompt(long_prompt, cache_salt=tenant) == 64
    wait_until(lambda: count_hit_tokens(config, long_prompt, cache_salt=tenant) == 6 * CHUNK_TOKENS)


def test_failed_load_keeps_the_pages_of_a_local_hit_within_its_chunk(
    model_directory, port, tenant, monkeypatch
):
    """vLLM zeroes the pages that a failed load reports, and other requests may read these."""
    config, local_tokens = create_config(model_directory, port), CHUNK_TOKENS + 3 * setup.PAGE_TOKENS
    store_prompt(config, tenant)
    with LMCacheEngine(config) as engine:
        engine.run_prompt(PROMPT[: local_tokens + 1], cache_salt=tenant)
        monkeypatch.setattr(engine.workers[0]._worker_guard, "may_load", lambda _: False)
        assert engine.run_prompt(PROMPT, cache_salt=tenant) == local_tokens


def schedule_first_chunk(engine, **fields):
    engine.add_request(PROMPT, **fields)
    while not (plan := engine.scheduler.schedule()).kv_connector_metadata.requests:
        pass
    return plan


@pytest.mark.parametrize("lost_part", ["request", "answer"])
@pytest.mark.parametrize("direction", ["STORE", "RETRIEVE"])
def test_pages_are_freed_after_a_closed_connection(
    model_directory, port, tenant, monkeypatch, direction, lost_part
):
    from lmcache.integration.vllm.vllm_multi_process_adapter import HeartbeatThread

    heartbeats = []
    # The test runs each heartbeat itself, so the interval is only a timeout.
    monkeypatch.setattr(HeartbeatThread, "start", lambda thread: heartbeats.append(thread))
    settings = {"lmcache.mp.mp_transfer_mode": "lmcache_driven", "lmcache.mp.heartbeat_interval": 120}
    # This engine waits for the server's start.
    count_hit_tokens(create_config(model_directory, port), [3, 4])
    if direction == "RETRIEVE":
        store_prompt(create_config(model_directory, port, settings), tenant)
    heartbeats.clear()
    with (
        closing(LossyProxy(port)) as proxy,
        LMCacheEngine(create_config(model_directory, proxy.port, settings)) as engine,
    ):
        pool = engine.scheduler.kv_cache_manager.block_pool
        request_client = engine.workers[0].worker_adapter.req_client
        free_page_count = pool.get_num_free_blocks()
        plan = schedule_first_chunk(engine, cache_salt=tenant)
        assert [each.direction for each in plan.kv_connector_metadata.requests] == [direction]
        proxy.start_discarding(only_answers=lost_part == "answer")
        engine.scheduler.update_from_output(plan, engine._execute_plan(plan))
        request_client.query_prefetch_status("after the store")
        marker = b"after the store" if lost_part == "request" else b""
        wait_until(lambda: proxy.discarded_bytes and marker in proxy.discarded_bytes)
        proxy.close_connections()
        wait_until(lambda: request_client.get_chunk_size().wait(0.5))
        deadline = time.monotonic() + 2
        while time.monotonic() < deadline:
            for heartbeat in heartbeats:
                heartbeat._execute()
            engine.run_prompt([3, 4])
            if pool.get_num_free_blocks() == free_page_count:
                return
        pytest.fail(f"{pool.get_num_free_blocks()} pages are free; expected {free_page_count}")


def test_forward_pass_that_raises_stores_nothing(model_directory, port, tenant, monkeypatch):
    # Only vLLM 0.33 has this module.
    from vllm.v1.worker import kv_connector_model_runner_mixin as runner

    config = create_config(model_directory, port)
    with LMCacheEngine(config) as engine:
        plan = schedule_first_chunk(engine, cache_salt=tenant)
        monkeypatch.setattr(runner, "get_kv_transfer_group", lambda: engine.workers[0])
        monkeypatch.setattr(runner, "get_forward_context", lambda: None)
        with pytest.raises(MemoryError), runner.KVConnectorModelRunnerMixin._get_kv_connector_output(plan):
            raise MemoryError
    store_prompt(config, tenant)


def test_step_behind_a_failed_step_stores_nothing(model_directory, port, tenant):
    """With asynchronous scheduling, a worker runs the next step before the engine learns of a failure."""
    config = create_config(model_directory, port)
    with LMCacheEngine(config) as engine:
        schedule_first_chunk(engine, cache_salt=tenant)
        engine._execute_plan(engine.scheduler.schedule())
        assert engine.wrong_reads
    store_prompt(config, tenant)


@pytest.mark.parametrize("direction", ["STORE", "RETRIEVE"])
def test_paused_server_does_not_access_reused_pages(cluster, model_directory, tenant, direction):
    """With this transfer mode, the default on a GPU, the server itself copies the engine's pages."""
    settings = {"lmcache.mp.mp_transfer_mode": "lmcache_driven", "lmcache.mp.heartbeat_interval": 1}
    with start_server(cluster, tenant, model_directory) as (port, server):
        config = create_config(model_directory, port, settings)
        if direction == "RETRIEVE":
            store_prompt(config, None)
        with LMCacheEngine(config, page_count=40) as engine:
            pool = engine.scheduler.kv_cache_manager.block_pool
            free_page_count = pool.get_num_free_blocks()
            # The first transfer starts the worker's heartbeat.
            engine.run_prompt(PROMPT[:70], cache_salt="other")
            plan = schedule_first_chunk(engine)
            assert [each.direction for each in plan.kv_connector_metadata.requests] == [direction]
            server.send_signal(signal.SIGSTOP)
            os.waitpid(server.pid, os.WUNTRACED)
            engine.scheduler.update_from_output(plan, engine._execute_plan(plan))
            engine.run_until_idle()
            adapters = engine.scheduler.connector.scheduler_adapter, engine.workers[0].worker_adapter
            wait_until(lambda: not any(each.is_healthy for each in adapters))
            other_prompts = [create_prompt(seed, 300) for seed in range(3)]
            for prompt in other_prompts:
                engine.run_prompt(prompt)
            server.send_signal(signal.SIGCONT)
            wait_until(lambda: all(each.is_healthy for each in adapters))

            def is_released():
                engine.run_prompt(other_prompts[-1])
                return pool.get_num_free_blocks() == free_page_count

            wait_until(is_released)
            engine.run_prompt(other_prompts[-2])
        wait_until(lambda: count_hit_tokens(config) >= 2 * CHUNK_TOKENS)


def test_pages_of_a_killed_server_are_released_after_its_restart(cluster, model_directory, tenant):
    settings = {"lmcache.mp.mp_transfer_mode": "lmcache_driven", "lmcache.mp.heartbeat_interval": 1}
    with (
        start_server(cluster, tenant, model_directory) as (port, server),
        # The second server must outlive the engine, which unregisters when it stops.
        ExitStack() as stack,
        LMCacheEngine(create_config(model_directory, port, settings), page_count=40) as engine,
    ):
        pool, adapter = engine.scheduler.kv_cache_manager.block_pool, engine.workers[0].worker_adapter
        free_page_count = pool.get_num_free_blocks()
        engine.run_prompt(PROMPT[:70], cache_salt="other")
        plan = schedule_first_chunk(engine)
        server.send_signal(signal.SIGSTOP)
        os.waitpid(server.pid, os.WUNTRACED)
        engine.scheduler.update_from_output(plan, engine._execute_plan(plan))
        engine.run_until_idle()
        wait_until(lambda: not adapter.is_healthy)
        server.kill()
        server.wait()
        assert pool.get_num_free_blocks() < free_page_count
        stack.enter_context(start_server(cluster, tenant, model_directory, port=port))
        assert adapter._health_event.wait(120)
        engine.run_prompt([3, 4])
        assert pool.get_num_free_blocks() == free_page_count


def test_pages_of_a_cancelled_chunk_are_not_read(model_directory, port):
    """With some of these pool sizes, vLLM preempts a request in the step that scheduled its chunk."""
    arguments = {"scheduling_policy": "priority", "long_prefill_token_threshold": 128}
    config = create_config(model_directory, port, max_num_batched_tokens=256, max_model_len=1100, **arguments)
    for page_count in range(84, 100):
        with LMCacheEngine(config, page_count=page_count) as engine:
            # An immediate miss makes the schedule deterministic.
            engine.scheduler.connector.scheduler_adapter.check_lookup_result = lambda _: 0
            engine.add_request([page_count, *create_prompt(1, 1024)], priority=1)
            engine.run_step()
            engine.add_request([page_count, *create_prompt(2, 575)], 40, priority=0)
            engine.run_until_idle()
            assert not engine.wrong_reads


@pytest.mark.parametrize("seed", range(3))
def test_random_workload_with_preemption_reads_only_correct_state(model_directory, port, seed):
    generator = random.Random(seed)
    prompts = [[generator.randrange(3, 100) for _ in range(400)] for _ in range(3)]
    config = create_config(
        model_directory, port, scheduling_policy="priority", long_prefill_token_threshold=48
    )
    for _ in range(2):
        with LMCacheEngine(config, page_count=48) as engine:
            run_random_workload(engine, prompts, generator)
            assert not engine.wrong_reads
    with LMCacheEngine(config) as engine:
        assert sum(engine.run_prompt(prompt) for prompt in prompts) > 0


def test_unsafe_engine_is_refused(model_directory, port):
    for settings, arguments, message in (
        ({"lmcache.mp.server_urls": [f"tcp://127.0.0.1:{port}"] * 2}, {"tensor_parallel_size": 2}, "several"),
        ({"lmcache.mp.lazy_offload": True}, {}, "lazy_offload"),
        ({}, {"pipeline_parallel_size": 2}, "pipeline_parallel_size"),
    ):
        with pytest.raises(ValueError, match=message):
            LMCacheEngine(create_config(model_directory, port, settings, **arguments))


def test_server_that_shares_its_memory_with_engines_is_refused(cluster, model_directory, capfd):
    pool_path = Path(f"/dev/shm/lmcache_l1_pool_test_{os.getpid()}")
    flags = ["--shm-name", pool_path.name, "--l1-size-gb", "0.002"]
    try:
        with start_server(cluster, "lmcache-pool", model_directory, flags=flags) as (_, process):
            assert process.wait(120) != 0
    finally:
        pool_path.unlink(missing_ok=True)
    assert "remove --shm-name" in capfd.readouterr().err
