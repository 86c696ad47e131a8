"""Which requests of an engine with quantized activations are cached, with or without a check of the pages."""

from types import SimpleNamespace

import pytest
import vllm_setup as setup
from models import MLA, create_model, create_overflowing_model
from test_vllm_finite import FP8_ACTIVATIONS, PROMPT, run_overflowing_prompt
from test_vllm_guards import AdapterManager, create_image
from test_vllm_scheduler import create_config, model_directory  # noqa: F401
from vllm_simulation import Engine

# isort: split
from vllm.lora.request import LoRARequest

from kvfence.adapters.status import BYPASSES_METRIC, DISABLED_METRIC
from kvfence.adapters.vllm import overflow

# ruff: noqa: F811

HIT_TOKENS = 2 * setup.BLOCK_TOKENS
OPAQUE_KINDS = pytest.mark.parametrize("kinds", [["mla"], ["full", "mamba"]], ids=str)


def create_tier_config(create_config, kinds, **arguments):
    settings = {"block_tokens": None} if "mamba" in kinds else {}
    return create_config(setup.OFFLOADING, settings, **FP8_ACTIVATIONS | arguments)


def accept_media(engine):
    """The simulated model has no encoder. Return the scheduler's guard."""
    guard = engine.get_connector()._scheduler_guard
    guard._can_hash_media = True
    engine.scheduler._try_schedule_encoder_inputs = lambda _, __, count, budget, **___: (
        [],
        count,
        budget,
        [],
        [],
    )
    return guard


def count_hit_tokens(config, stages=(("full",),), **fields):
    with Engine(config, stages, models=[create_model()] * len(stages)) as engine:
        return engine.run_prompt(PROMPT, **fields)


@pytest.mark.parametrize("route", setup.ROUTES)
@pytest.mark.parametrize("is_bounded", [False, True])
def test_pages_are_checked_only_if_a_rank_fails_the_bound(create_config, route, is_bounded):
    # The simulation gives all ranks of the direct connector the same identity.
    stages = [["full"]] * (2 if route is setup.OFFLOADING else 1)
    config = create_config(route, pipeline_parallel_size=len(stages), **FP8_ACTIVATIONS)
    models = [create_model()] * (len(stages) - 1) + [
        create_model() if is_bounded else create_overflowing_model()
    ]
    with Engine(config, stages, models=models) as writer:
        run_overflowing_prompt(writer)
    assert count_hit_tokens(config, stages) == is_bounded * HIT_TOKENS


@pytest.mark.parametrize("route", setup.ROUTES)
@pytest.mark.parametrize("input_kind", ["lora", "media"])
def test_pages_of_a_request_outside_the_bound_are_checked(create_config, route, input_kind):
    fields = {"lora_request": LoRARequest("adapter", 1, "adapter")}
    fields = fields if input_kind == "lora" else create_image(1, "image")
    with Engine(create_config(route, **FP8_ACTIVATIONS), models=[create_model()]) as engine:
        guard = accept_media(engine)
        AdapterManager().load(1, 1.0)
        run_overflowing_prompt(engine, **fields)
        assert not guard.status.bypass_counts.keys() - {"non_finite_state"}
        assert guard.may_depend_on_nan(0)


@setup.requires_offloading
@OPAQUE_KINDS
def test_model_whose_pages_show_no_overflow_is_cached_only_within_the_bound(create_config, kinds):
    config = create_tier_config(create_config, kinds)
    with Engine(config, [kinds], models=[create_overflowing_model()]) as engine:
        engine.run_prompt(PROMPT)
    assert engine.get_metric(DISABLED_METRIC, "hidden_overflow") == 1
    assert [count_hit_tokens(config, [kinds]) for _ in range(2)] == [0, HIT_TOKENS]


@setup.requires_offloading
@OPAQUE_KINDS
def test_request_outside_the_bound_bypasses_pages_that_show_no_overflow(create_config, kinds):
    with Engine(create_tier_config(create_config, kinds), [kinds], models=[create_model()]) as engine:
        accept_media(engine)
        engine.run_prompt(PROMPT, **create_image(1, "image"))
        engine.run_prompt(PROMPT, lora_request=LoRARequest("adapter", 1, "adapter"))
        assert engine.run_prompt(PROMPT) == 0
    assert engine.get_metric(BYPASSES_METRIC, "hidden_overflow") == 2


def test_bound_covers_a_drafter_with_normalized_input(create_config):
    config = create_config(setup.DIRECT, **FP8_ACTIVATIONS)
    results = []
    for method, drafter in [
        ("mtp", create_model()),
        ("mtp", create_overflowing_model()),
        ("eagle", create_model()),
    ]:
        config.speculative_config = SimpleNamespace(method=method)
        results.append(overflow.is_worker_bounded(config, create_model(), drafter))
    assert results == [True, False, False]


def test_router_that_can_divide_by_zero_is_not_covered(create_config, monkeypatch):
    config, model = create_config(setup.DIRECT, **FP8_ACTIVATIONS), create_model("deepseek_v3", **MLA)
    router = model.model.layers[1].mlp.gate
    router.e_score_correction_bias = setup.torch.nn.Parameter(router.e_score_correction_bias)
    assert not overflow.is_worker_bounded(config, model, None)
    monkeypatch.setattr(overflow, "current_platform", SimpleNamespace(is_cuda=lambda: True))
    assert overflow.is_worker_bounded(config, model, None)


@setup.requires_offloading
def test_packed_indexer_needs_the_bound_without_any_other_quantizer(create_config):
    config, stages = create_config(setup.OFFLOADING), [["mla", "packed"]]
    config.model_config.hf_text_config.index_topk = 16
    with Engine(config, stages, models=[create_overflowing_model()]) as engine:
        engine.run_prompt(PROMPT)
    assert engine.get_metric(DISABLED_METRIC, "hidden_overflow") == 1
    assert [count_hit_tokens(config, stages) for _ in range(2)] == [0, HIT_TOKENS]
