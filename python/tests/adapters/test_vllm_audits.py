"""Audits of both connectors under vLLM's real scheduler, with a simulated forward pass."""

import logging
import random
import re
from collections import Counter
from types import SimpleNamespace

import pytest
import vllm_setup as setup
from test_vllm_guards import AdapterManager, LoRARequest
from test_vllm_lora_restarts import remove_adapter_hooks  # noqa: F401
from test_vllm_scheduler import CASES, create_config, model_directory  # noqa: F401
from vllm_setup import BLOCK_TOKENS, OFFLOADING, PAGE_TOKENS, ROUTES
from vllm_simulation import Engine, create_prompt, run_random_workload

from kvfence.adapters import audits
from kvfence.adapters.status import AUDITS_METRIC, BYPASSES_METRIC
from kvfence.adapters.vllm import audit_pages

# ruff: noqa: F811

ALWAYS = {"audit_fraction": 1}
HIT_TOKENS = 6 * BLOCK_TOKENS
PROMPT = create_prompt(1, HIT_TOKENS + 1)


def get_results(engine):
    samples = (sample for family in engine.collect_metrics().collect() for sample in family.samples)
    return {each.labels["result"]: each.value for each in samples if each.name == AUDITS_METRIC}


def plant_fault(engine, fault):
    """Make `engine` write wrong state into its last layer, or with "weights" into all."""
    compute_states, names = engine._compute_states, [each[0] for each in engine._layers]

    def compute_wrong_states(run, name):
        if name != names[-1]:
            return compute_states(run, name)
        return compute_states(run, names[0]) if fault == "layer" else compute_states(run, name)[1:]

    if fault == "weights":
        engine.weights += 1
    else:
        engine._compute_states = compute_wrong_states


@pytest.fixture(params=[0, -1], ids=["first_block", "last_block"])
def choose_block(request, monkeypatch):
    """Only the first block is recomputed without wrong predecessors."""
    generator = SimpleNamespace(random=lambda: 0.5, choice=lambda indices: indices[request.param])
    monkeypatch.setattr(audits, "random", SimpleNamespace(Random=lambda: generator))


@pytest.fixture
def messages():
    messages, logger = [], logging.getLogger("vllm.kvfence")
    handler = logging.Handler()
    handler.emit = lambda record: messages.append(record.getMessage())
    logger.addHandler(handler)
    logger.setLevel(logging.INFO)
    yield messages
    logger.setLevel(logging.NOTSET)
    logger.removeHandler(handler)


@pytest.mark.parametrize("route", ROUTES)
def test_audit_recomputes_one_block_and_leaves_the_hit(create_config, route):
    config = create_config(route, ALWAYS)
    with Engine(config) as writer, Engine(config) as reader:
        writer.run_prompt(PROMPT)
        assert reader.run_prompt(PROMPT) == HIT_TOKENS
        _, audit = reader._runs.values()
        assert audit.request.num_prompt_tokens - audit.hit_tokens == BLOCK_TOKENS
        assert reader.run_prompt(PROMPT) == HIT_TOKENS
        assert get_results(reader) == {"passed": 1}
        assert not get_results(writer)
        assert reader.scheduler.kv_cache_manager.usage == 0


@pytest.mark.parametrize("fault", ["weights", "positions", *(["layer"] if setup.HAS_OFFLOADING else [])])
@pytest.mark.parametrize("route", ROUTES)
def test_failed_audit_ends_the_use_of_the_prefix(create_config, tenant, messages, choose_block, route, fault):
    stages = [["full", "full"]] if setup.HAS_OFFLOADING else [["full"]]
    config, other_prompt = create_config(route, ALWAYS), create_prompt(2, HIT_TOKENS + 1)
    with Engine(config, stages) as writer, Engine(config, stages) as reader:
        writer.run_prompt(other_prompt)
        plant_fault(writer, fault)
        messages.clear()
        writer.run_prompt(PROMPT)
        written_names = " ".join(messages).split()
        reader.add_request(PROMPT)
        reader.run_until_idle()
        assert reader.wrong_reads
        reader.wrong_reads.clear()
        assert reader.run_prompt(PROMPT) == 0
        assert reader.run_prompt(PROMPT[: PAGE_TOKENS + 1]) == 0
        assert reader.run_prompt(other_prompt) == HIT_TOKENS
        assert get_results(reader) == {"failed": 1, "passed": 1}
        assert reader.get_metric(BYPASSES_METRIC, "failed_audit") == 1
    (error,) = (each for each in messages if "audit failed" in each)
    assert re.search(r"block (\w+)", error)[1] in written_names
    assert f"kvfence purge --tenant {tenant} --model-version " in error


@setup.requires_offloading
@pytest.mark.parametrize("route", ROUTES)
def test_fault_of_one_worker_fails_the_audit(create_config, choose_block, route):
    config, stages = create_config(route, ALWAYS, pipeline_parallel_size=2), [["full"], ["full"]]
    with Engine(config, stages) as writer, Engine(config, stages) as reader:
        plant_fault(writer, "positions")
        writer.run_prompt(PROMPT)
        reader.add_request(PROMPT)
        reader.run_until_idle()
        assert get_results(reader) == {"failed": 1}


@pytest.mark.parametrize(
    ("route", "stages", "overlap", "arguments"),
    [each for each in CASES if re.search("async|mla|window|chunked|ngram|priority", each.id)],
)
def test_honest_audits_pass_under_preemptions(create_config, route, stages, overlap, arguments):
    if overlap > 1:
        arguments = arguments | {"async_scheduling": True}
    settings = ALWAYS | ({"block_tokens": None} if "mamba" in stages[0] else {})
    config, generator, results = create_config(route, settings, **arguments), random.Random(1), Counter()
    prompts = [create_prompt(seed, 200) for seed in range(4)]
    for _ in range(3):
        with Engine(config, stages, 48 * len(stages[0]), overlap=overlap) as engine:
            # After the first round, this is an audit that no preemption disturbs.
            engine.run_prompt(PROMPT)
            run_random_workload(engine, prompts, generator)
            engine.run_prompt([3, 4])
            assert engine.scheduler.kv_cache_manager.usage == 0
            results.update(get_results(engine))
    assert not results["failed"]
    if "mamba" in stages[0]:
        assert set(results) == {"skipped"}
    elif route is OFFLOADING and stages == [["window"]]:
        # The tier loads only the last window, without the one that precedes its blocks.
        assert results["skipped"]
    else:
        assert results["passed"]


@pytest.mark.parametrize("route", ROUTES)
def test_failed_comparison_is_not_counted_as_passed(create_config, monkeypatch, route):
    config = create_config(route, ALWAYS)
    monkeypatch.setattr(audit_pages, "get_attention_dtype", lambda *_: "unknown")
    with Engine(config) as writer, Engine(config) as reader:
        writer.run_prompt(PROMPT)
        assert [reader.run_prompt(PROMPT) for _ in range(2)] == [HIT_TOKENS] * 2
        assert get_results(reader) == {"skipped": 1}


@pytest.mark.parametrize("route", ROUTES)
def test_audit_of_a_reused_page_is_skipped(create_config, route):
    config = create_config(route, ALWAYS)
    with Engine(config) as writer, Engine(config) as reader:
        writer.run_prompt(PROMPT)
        run = reader.add_request(PROMPT)
        while run.hit_tokens is None:
            reader.run_step()
        reader.scheduler.kv_cache_manager.evict_blocks(set(range(1, 128)))
        reader.run_prompt([3, 4])
        assert get_results(reader) == {"skipped": 1}


@pytest.mark.parametrize("route", ROUTES)
def test_audit_request_has_sampling_parameters_that_the_front_end_accepted(create_config, route):
    """With `return_sampling_mask`, it rejects greedy requests and those without `top_k`."""
    config = create_config(route, ALWAYS)
    with Engine(config) as writer, Engine(config) as reader:
        writer.run_prompt(PROMPT)
        reader.run_prompt(PROMPT, sampling={"temperature": 0.5, "top_k": 7})
        _, audit = reader._runs.values()
        assert (audit.request.sampling_params.temperature, audit.request.sampling_params.top_k) == (0.5, 7)
        assert get_results(reader) == {"passed": 1}


@pytest.mark.parametrize(("max_num_seqs", "expected_result"), [(1, "skipped"), (4, "passed")])
@pytest.mark.parametrize("route", ROUTES)
def test_audit_request_uses_no_adapter_after_its_caller(create_config, route, max_num_seqs, expected_result):
    """The operator may delete the adapter's files after the last answer."""
    config = create_config(route, ALWAYS, enable_lora=True, max_num_seqs=max_num_seqs)
    lora_request = LoRARequest("name", 1, "/adapter")
    for _ in range(2):
        with Engine(config) as engine:
            AdapterManager().load(1, 1.0)
            engine.run_prompt([5, 6])
            run = engine.add_request(PROMPT, 4, lora_request=lora_request)
            while not run.request.is_finished():
                engine.run_step()
            started_ids = set(engine._runs)
            engine.run_until_idle()
            assert set(engine._runs) == started_ids
            engine.run_prompt([3, 4])
    assert (run.hit_tokens, get_results(engine)) == (HIT_TOKENS, {expected_result: 1})


@setup.requires_offloading
def test_rows_that_the_engine_computed_are_not_audited(create_config):
    with Engine(create_config(OFFLOADING, ALWAYS | {"constant_weights": True})) as engine:
        engine.run_prompt(PROMPT)
        assert engine.scheduler.reset_prefix_cache()
        assert engine.run_prompt(PROMPT) == HIT_TOKENS
        assert len(engine._runs) == 2
