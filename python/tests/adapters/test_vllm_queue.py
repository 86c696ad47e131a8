"""Requests whose cached prompts, alone or together, exceed the tier's host buffer."""

import random

import pytest
import vllm_setup as setup
from test_vllm_scheduler import PERIODIC, PRIORITY, SEED_COUNT, create_config, model_directory  # noqa: F401
from vllm_simulation import Engine, create_prompt, run_random_workload

# isort: split
from vllm.v1.request import RequestStatus

from kvfence.adapters.vllm.row_reservations import RowReservations

# ruff: noqa: F811

BLOCK_COUNT, BLOCK_BYTES = 8, setup.BLOCK_TOKENS * 128
PROMPTS = [create_prompt(seed, BLOCK_COUNT * setup.BLOCK_TOKENS + 1) for seed in range(16)]


@setup.requires_offloading
@pytest.mark.parametrize("aborted_count", [0, 6])
def test_each_waiting_request_loads_its_prompt(create_config, aborted_count):
    config = create_config(setup.OFFLOADING, {"host_buffer_bytes": 4 * BLOCK_COUNT * BLOCK_BYTES})
    with Engine(config) as writer:
        for prompt in PROMPTS:
            writer.run_prompt(prompt)
    with Engine(config) as engine:
        runs = [engine.add_request(prompt, 10) for prompt in PROMPTS]
        engine.run_step()
        aborted_ids = [run.request.request_id for run in runs[:aborted_count]]
        engine.scheduler.finish_requests(aborted_ids, RequestStatus.FINISHED_ABORTED)
        engine.run_until_idle()
        assert not engine.wrong_reads
    assert {run.hit_tokens for run in runs[aborted_count:]} == {BLOCK_COUNT * setup.BLOCK_TOKENS}


@setup.requires_offloading
@pytest.mark.parametrize(("request_count", "overlap"), [(1, 1), (3, 1), (3, 2)])
def test_prompt_that_exceeds_the_buffer_loads_in_segments(create_config, request_count, overlap):
    settings = {"host_buffer_bytes": 5 * BLOCK_BYTES}
    config = create_config(setup.OFFLOADING, settings, async_scheduling=overlap > 1)
    token_count = 14 * setup.BLOCK_TOKENS
    prompts = [create_prompt(seed, token_count + 2 * setup.BLOCK_TOKENS + 1) for seed in range(request_count)]
    with Engine(create_config(setup.OFFLOADING, async_scheduling=overlap > 1)) as writer:
        for prompt in prompts:
            writer.run_prompt(prompt[: token_count + 1])
    with Engine(config, overlap=overlap) as engine:
        runs = [engine.add_request(prompt, 10) for prompt in prompts]
        engine.run_until_idle()
        assert not engine.wrong_reads
        pool = engine.scheduler.kv_cache_manager.block_pool
        assert pool.get_num_free_blocks() == len(pool.blocks) - 1
    assert {run.hit_tokens for run in runs} == {token_count}
    labels = {"engine": "0", "operation": "load", "status": "hit"}
    assert (
        engine.collect_metrics().get_sample_value("vllm:kvfence_blocks_total", labels) == 14 * request_count
    )
    with Engine(config) as reader:
        assert reader.run_prompt(prompts[-1]) == len(prompts[-1]) - 1


@setup.requires_offloading
@pytest.mark.parametrize("request_count", [1, 3])
def test_prompt_that_fills_the_device_loads_in_segments(create_config, request_count):
    config = create_config(setup.OFFLOADING, {"host_buffer_bytes": 5 * BLOCK_BYTES})
    token_count = 14 * setup.BLOCK_TOKENS
    prompts = [create_prompt(seed, token_count + 1) for seed in range(request_count)]
    with Engine(create_config(setup.OFFLOADING)) as writer:
        for prompt in prompts:
            writer.run_prompt(prompt)
    with Engine(config, page_count=40) as engine:
        runs = [engine.add_request(prompt) for prompt in prompts]
        engine.run_until_idle()
        assert not engine.wrong_reads
    assert {run.hit_tokens for run in runs} == {token_count}


@setup.requires_offloading
def test_segments_end_when_the_engine_evicts_the_earlier_ones(create_config):
    config = create_config(setup.OFFLOADING, {"host_buffer_bytes": 5 * BLOCK_BYTES})
    with Engine(config) as writer:
        writer.run_prompt(PROMPTS[0])
    with Engine(config) as engine:
        manager = engine.scheduler.kv_cache_manager
        free_pages = manager.free

        def free_and_evict(request):
            free_pages(request)
            manager.evict_blocks(set(range(1, len(manager.block_pool.blocks))))

        manager.free = free_and_evict
        assert engine.run_prompt(PROMPTS[0]) == 5 * setup.BLOCK_TOKENS


@setup.requires_offloading
@pytest.mark.parametrize(
    ("layers", "arguments"),
    [(["full"], PRIORITY), (["full", "window"], PRIORITY | PERIODIC), (["full", "mamba"], {})],
    ids=["full", "window", "mamba"],
)
def test_segments_hold_only_correct_state_under_preemption_and_aborts(create_config, layers, arguments):
    settings = {"block_tokens": None} if "mamba" in layers else {}
    writer_config = create_config(setup.OFFLOADING, settings, **arguments)
    config = create_config(setup.OFFLOADING, settings | {"host_buffer_bytes": 6 * BLOCK_BYTES}, **arguments)
    config.scheduler_config.async_scheduling = True
    prompts = [create_prompt(seed, 400) for seed in range(3)]
    with Engine(writer_config, [layers]) as writer:
        for prompt in prompts:
            writer.run_prompt(prompt)
    for seed in range(SEED_COUNT // 2):
        with Engine(config, [layers], 34 + 16 * len(layers), overlap=2, seed=seed) as engine:
            run_random_workload(engine, prompts, random.Random(seed))
            assert not engine.wrong_reads, f"seed {seed}"
            pool = engine.scheduler.kv_cache_manager.block_pool
            assert pool.get_num_free_blocks() == len(pool.blocks) - 1


@setup.requires_offloading
@pytest.mark.parametrize("seed", range(2 * SEED_COUNT))
def test_segmented_loads_end_under_the_limits_of_the_scheduler(create_config, seed):
    generator = random.Random(seed)
    arguments = {
        "scheduling_policy": generator.choice(["priority", "priority", "fcfs"]),
        "max_num_inflight_kv_loads": generator.choice([None, 1, 1, 2]),
        "max_async_kv_loads_per_step": generator.choice([None, None, 1]),
        "max_num_seqs": generator.choice([1, 2, 4]),
    }
    settings = {"host_buffer_bytes": generator.choice([3, 5, 8, 14]) * BLOCK_BYTES}
    shared = create_prompt(seed, generator.choice([0, 200, 400]))
    prompts = [(shared + create_prompt(f"{seed} {index}", 450))[:450] for index in range(3)]
    with Engine(create_config(setup.OFFLOADING)) as writer:
        for prompt in prompts:
            writer.run_prompt(prompt)
    overlap, config = generator.choice([1, 2]), create_config(setup.OFFLOADING, settings, **arguments)
    config.scheduler_config.async_scheduling = overlap > 1
    with Engine(config, page_count=generator.randrange(38, 70), overlap=overlap) as engine:
        for _ in range(3):
            run_random_workload(engine, prompts, generator)
            engine.scheduler.reset_prefix_cache()
        assert not engine.wrong_reads


@setup.requires_offloading
def test_request_between_segments_is_no_load_in_flight(create_config):
    arguments = {"scheduling_policy": "priority", "max_num_inflight_kv_loads": 1}
    config = create_config(setup.OFFLOADING, {"host_buffer_bytes": 3 * BLOCK_BYTES}, **arguments)
    with Engine(create_config(setup.OFFLOADING)) as writer:
        writer.run_prompt(PROMPTS[0])
    with Engine(config) as engine:
        runs = [engine.add_request(PROMPTS[0], priority=1)]
        while runs[0].request.status != RequestStatus.WAITING_FOR_REMOTE_KVS:
            engine.run_step()
        runs.append(engine.add_request(PROMPTS[0], priority=0))
        engine.run_until_idle()
    assert all(run.request.is_finished() for run in runs)


@setup.requires_offloading
@pytest.mark.parametrize("limit", ["all", [1], {"tokens": 1}, float("nan"), float("inf")], ids=repr)
def test_malformed_limit_is_answered_while_all_rows_are_pinned(create_config, monkeypatch, limit):
    with Engine(create_config(setup.OFFLOADING)) as engine:
        buffer = engine.get_connector().scheduler.manager.primary_tier
        monkeypatch.setattr(buffer, "get_num_available_chunks", lambda: 0)
        assert (
            engine.run_prompt(PROMPTS[0], extra_args={"kv_transfer_params": {"max_load_tokens": limit}}) == 0
        )


def test_only_a_request_that_needs_further_rows_waits_behind_a_deferred_one():
    reservations = RowReservations(lambda: 3)
    requests = {
        "first": [b"a", b"b"],
        "long": [b"c", b"d", b"e", b"f"],
        "short": [b"g"],
        "same": [b"a"],
        "cold": [],
    }

    def list_admitted_ids():
        reservations.finish_step()
        return [name for name, rows in requests.items() if reservations.reserve_rows(name, rows)]

    assert list_admitted_ids() == ["first", "same", "cold"]
    for name in ("first", "same", "cold"):
        reservations.release_rows(name)
        del requests[name]
    assert list_admitted_ids() == ["long"]
