"""Both connectors under vLLM's real scheduler, with a simulated forward pass and a real cluster."""

import itertools
import os
import random
from collections import Counter

import pytest
import vllm_setup as setup
from models import EXPERTS
from vllm_setup import BLOCK_TOKENS, DIRECT, OFFLOADING, ROUTES, requires_offloading
from vllm_simulation import Engine, create_prompt, generate_tokens, run_random_workload

from kvfence.adapters.vllm.scheduler_guard import SchedulerGuard

SEED_COUNT = int(os.environ.get("KVFENCE_FUZZ_SEEDS", "6"))
FULL = [["full"]]
PRIORITY = {"scheduling_policy": "priority", "long_prefill_token_threshold": 48}
NGRAM = {"speculative_config": setup.NGRAM}


@pytest.fixture(scope="module")
def model_directory(tmp_path_factory):
    return setup.save_model(tmp_path_factory.mktemp("model"))


@pytest.fixture
def create_config(cluster, tenant, model_directory):
    def create(route, settings=None, directory=model_directory, **arguments):
        transfer = setup.create_transfer(cluster, tenant, route, **settings or {})
        return setup.create_config(directory, transfer, **arguments)

    return create


def create_case(name, route, stages=FULL, overlap=1, **arguments):
    marks = [requires_offloading] if route is OFFLOADING or stages != FULL else []
    return pytest.param(route, stages, overlap, arguments, id=name, marks=marks)


# By default vLLM keeps a window only at the end of a prompt.
PERIODIC = {"prefix_cache_retention_interval": BLOCK_TOKENS}
CASES = [
    create_case("direct", DIRECT),
    create_case("direct_priority", DIRECT, **PRIORITY),
    create_case("direct_async", DIRECT, overlap=2, **PRIORITY),
    create_case("direct_window", DIRECT, [["full", "window"]], **PRIORITY),
    create_case("direct_only_window", DIRECT, [["window"]], **PRIORITY),
    create_case("direct_mla", DIRECT, [["mla", "mla"]], **PRIORITY),
    create_case("direct_pipeline", DIRECT, [["full"], ["full", "full"]], overlap=2, **PRIORITY),
    create_case("tier", OFFLOADING),
    create_case("tier_priority", OFFLOADING, **PRIORITY),
    create_case("tier_async", OFFLOADING, overlap=2, **PRIORITY),
    create_case("tier_mla", OFFLOADING, [["mla", "mla"]], **PRIORITY),
    create_case("tier_window", OFFLOADING, [["window"]], **PRIORITY, **PERIODIC),
    create_case("tier_full_and_window", OFFLOADING, [["full", "window"]], overlap=2, **PRIORITY),
    create_case("tier_chunked", OFFLOADING, [["full", "chunked"]], overlap=2, **PRIORITY),
    create_case("direct_chunked", DIRECT, [["full", "chunked"]], **PRIORITY),
    create_case("tier_sparse", OFFLOADING, [["mla", "indexer"]], **PRIORITY),
    create_case("tier_mamba", OFFLOADING, [["full", "mamba"]]),
    create_case("tier_mamba_async", OFFLOADING, [["full", "mamba"]], overlap=2),
    create_case("tier_mamba_fine_hashes", OFFLOADING, [["full", "mamba"]], prefix_match_unit=4),
    create_case("tier_ngram", OFFLOADING, [["full", "window"]], **NGRAM, **PRIORITY, **PERIODIC),
    create_case("tier_eagle", OFFLOADING, drafter="eagle", **PRIORITY),
    create_case("tier_eagle3", OFFLOADING, drafter="eagle3", **PRIORITY),
    create_case("tier_mtp", OFFLOADING, drafter="mtp", **PRIORITY),
    create_case("tier_pipeline", OFFLOADING, [["full", "window"], ["full", "window"]], overlap=2, **PRIORITY),
]


@pytest.fixture
def create_case_config(create_config, tmp_path):
    def create(route, stages, overlap, arguments):
        arguments = dict(arguments)
        drafter = arguments.pop("drafter", None)
        if drafter == "mtp":
            fields = EXPERTS | {"num_nextn_predict_layers": 1}
            arguments["directory"] = setup.save_model(tmp_path / "model", model_type="glm4_moe", **fields)
            arguments["speculative_config"] = {"method": "mtp", "num_speculative_tokens": 2}
        elif drafter:
            draft = str(setup.save_model(tmp_path / "draft", seed=2, num_hidden_layers=1))
            arguments["speculative_config"] = {"method": drafter, "model": draft, "num_speculative_tokens": 2}
        settings = {"block_tokens": None} if "mamba" in stages[0] else {}
        config = create_config(route, settings, pipeline_parallel_size=len(stages), **arguments)
        # The CPU platform turns it off.
        config.scheduler_config.async_scheduling = overlap > 1 and len(stages) == 1
        return config

    return create


@pytest.mark.parametrize(("route", "stages", "overlap", "arguments"), CASES)
def test_second_engine_restores_prompt_and_answer(create_case_config, route, stages, overlap, arguments):
    config = create_case_config(route, stages, overlap, arguments)
    prompt = create_prompt(1, 6 * BLOCK_TOKENS + 5)
    with Engine(config, stages, overlap=overlap) as writer:
        assert writer.run_prompt(prompt, 3 * BLOCK_TOKENS) == 0
    with Engine(config, stages, overlap=overlap) as reader:
        assert reader.run_prompt(prompt) >= 6 * BLOCK_TOKENS
    with Engine(config, stages, overlap=overlap) as reader:
        next_turn = generate_tokens(prompt, 3 * BLOCK_TOKENS) + create_prompt(2, 20)
        keeps_answer = "window" not in stages[0] or route is DIRECT or PERIODIC.items() <= arguments.items()
        assert reader.run_prompt(next_turn) >= (9 if keeps_answer else 6) * BLOCK_TOKENS
        assert reader.run_prompt(prompt, cache_salt="other") == 0


@pytest.mark.parametrize(("route", "stages", "overlap", "arguments"), CASES)
def test_random_workloads_read_only_correct_state(create_case_config, route, stages, overlap, arguments):
    config = create_case_config(route, stages, overlap, arguments)
    counts = Counter()
    for seed in range(SEED_COUNT):
        generator = random.Random(seed)
        shared = create_prompt(seed, generator.randrange(100))
        prompts = [
            shared + create_prompt(f"{seed} {index}", generator.randrange(100, 400)) for index in range(4)
        ]
        # The second engine loads what the first stored, under preemption too.
        for _ in range(2):
            page_count = generator.randrange(44, 56) + 16 * (len(stages[0]) - 1)
            with Engine(config, stages, page_count, overlap=overlap, seed=seed) as engine:
                counts += run_random_workload(engine, prompts, generator)
                assert not engine.wrong_reads, f"seed {seed}"
        with Engine(config, stages, overlap=overlap) as reader:
            counts["hit_tokens"] += sum(reader.run_prompt(generate_tokens(each, 71)) for each in prompts)
    assert counts["hit_tokens"] > 300 * SEED_COUNT
    assert counts["preemptions"] > 0 or stages == [["window"]]


def count_wrong_readers(config):
    """Preempt a request in the step that scheduled its chunk, with several pool sizes."""
    wrong_reader_count = 0
    for page_count, first_token in zip(range(84, 100), itertools.count(3), strict=False):
        prompt = [first_token, *create_prompt(1, 1024)]
        with Engine(config, page_count=page_count) as writer:
            writer.add_request(prompt, priority=1)
            writer.run_step()
            writer.add_request([first_token, *create_prompt(2, 575)], 40, priority=0)
            writer.run_until_idle()
        with Engine(config) as reader:
            run = reader.add_request(prompt)
            reader.run_until_idle()
            assert run.hit_tokens == 1024
            wrong_reader_count += bool(reader.wrong_reads)
    return wrong_reader_count


@pytest.mark.parametrize("route", ROUTES)
@pytest.mark.parametrize("has_guard", [True, False], ids=["guarded", "control"])
def test_pages_of_cancelled_chunk_are_not_stored(create_config, monkeypatch, route, has_guard):
    if not has_guard:
        monkeypatch.setattr(SchedulerGuard, "finish_schedule", lambda *_: None)
    config = create_config(
        route,
        scheduling_policy="priority",
        long_prefill_token_threshold=128,
        max_num_batched_tokens=256,
        max_model_len=1100,
    )
    assert (count_wrong_readers(config) == 0) == has_guard
