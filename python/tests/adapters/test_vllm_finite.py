"""No vLLM connector stores NaN or infinity."""

from types import SimpleNamespace

import numpy as np
import pytest
import vllm_setup as setup
from test_vllm_scheduler import PERIODIC, create_config, model_directory  # noqa: F401
from vllm_simulation import Engine, create_prompt

# isort: split
import torch

from kvfence.adapters.vllm.state_dtypes import RowChecker, RowRange, get_attention_dtype
from kvfence.adapters.vllm.written_pages import read_pages

# ruff: noqa: F811

PROMPT = create_prompt(1, 2 * setup.BLOCK_TOKENS + 5)
FP8_ACTIVATIONS = {"quantization": "fp8_per_block"}


def inject_nan(engine, layer_index, token_index):
    """Make each forward pass write NaN to a word of the token's state that the simulation does not verify."""
    run_forward, (_, group_id, words) = engine._run_forward, engine._layers[layer_index]
    page_index, slot = divmod(token_index, setup.PAGE_TOKENS)

    def run_faulty_forward(plan, request_id):
        tokens = run_forward(plan, request_id)
        page_ids = engine.scheduler.kv_cache_manager.get_block_ids(request_id)[group_id]
        words[page_ids[page_index : page_index + 1], slot, -2] = -1
        return tokens

    engine._run_forward = run_faulty_forward


def assert_only_first_block_hits(config, stages, layer_index):
    with Engine(config, stages) as writer:
        writer.run_prompt(PROMPT[: setup.BLOCK_TOKENS + 1])
        inject_nan(writer, layer_index, 2 * setup.BLOCK_TOKENS - 1)
        writer.run_prompt(PROMPT)
    with Engine(config, stages) as reader:
        assert reader.run_prompt(PROMPT) == setup.BLOCK_TOKENS


@pytest.mark.parametrize("force_staging", [False, True])
def test_direct_connector_stores_no_nan(create_config, force_staging):
    assert_only_first_block_hits(create_config(setup.DIRECT, {"force_staging": force_staging}), [["full"]], 0)


@setup.requires_offloading
@pytest.mark.parametrize("layer_index", [0, 1])
@pytest.mark.parametrize(
    "stages", [[["mla", "mla"]], [["full", "window"]], [["full", "mamba"]], [["full"], ["full"]]], ids=str
)
def test_tier_stores_no_nan_of_any_layer_or_rank(create_config, stages, layer_index):
    settings = {"block_tokens": None} if "mamba" in stages[0] else {}
    arguments = PERIODIC if "window" in stages[0] else {}
    config = create_config(setup.OFFLOADING, settings, pipeline_parallel_size=len(stages), **arguments)
    assert_only_first_block_hits(config, stages, layer_index)


def run_overflowing_prompt(engine, layer_index=0, **fields):
    """Only the partial last page of `PROMPT` gets NaN, as if a quantizer had clamped it in the others."""
    run_forward = engine._run_forward
    inject_nan(engine, layer_index, len(PROMPT) - 1)
    engine.run_prompt(PROMPT, **fields)
    engine._run_forward = run_forward


def count_hit_tokens(config, prompt, stages=(("full",),)):
    with Engine(config, stages) as reader:
        return reader.run_prompt(prompt)


@pytest.mark.parametrize("route", setup.ROUTES)
@pytest.mark.parametrize("overlap", [1, 2])
@pytest.mark.parametrize("has_local_hit", [False, True])
def test_prefix_of_an_overflow_is_not_stored_with_a_quantizer(create_config, route, overlap, has_local_hit):
    config = create_config(route, async_scheduling=overlap > 1, **FP8_ACTIVATIONS)
    other_prompt = create_prompt(2, len(PROMPT))
    with Engine(config, overlap=overlap) as writer:
        if has_local_hit:
            writer.run_prompt(PROMPT[: setup.BLOCK_TOKENS + 1])
        run_overflowing_prompt(writer)
        writer.run_prompt(other_prompt)
    assert count_hit_tokens(config, PROMPT) == has_local_hit * setup.BLOCK_TOKENS
    assert count_hit_tokens(config, other_prompt) == 2 * setup.BLOCK_TOKENS


@pytest.mark.parametrize("route", setup.ROUTES)
def test_local_hit_on_the_prefix_of_an_overflow_is_not_stored_until_it_is_computed_again(
    create_config, route
):
    config = create_config(route, **FP8_ACTIVATIONS)
    longer_prompt = PROMPT[: 2 * setup.BLOCK_TOKENS] + create_prompt(2, setup.BLOCK_TOKENS + 1)
    with Engine(config) as writer:
        inject_nan(writer, 0, len(PROMPT) - 1)
        writer.run_prompt(PROMPT, extra_args={"kv_transfer_params": {"max_offload_tokens": 0}})
        del writer._run_forward
        assert writer.run_prompt(longer_prompt) == 2 * setup.BLOCK_TOKENS
        # The tier evicts in the next step.
        writer.run_prompt(create_prompt(3, 5))
        # A hit would come from the engine's own caches or from the cluster.
        assert writer.run_prompt(longer_prompt) == 0
    assert count_hit_tokens(config, longer_prompt) == 3 * setup.BLOCK_TOKENS


@setup.requires_offloading
@pytest.mark.parametrize(
    ("stages", "kind"),
    [([["full", "window"]], "window"), ([["full"], ["full"]], "full")],
    ids=str,
)
def test_tier_finds_an_overflow_in_each_group_and_rank(create_config, stages, kind):
    arguments = FP8_ACTIVATIONS | (PERIODIC if "window" in stages[0] else {})
    config = create_config(setup.OFFLOADING, pipeline_parallel_size=len(stages), **arguments)
    other_prompt = create_prompt(2, len(PROMPT))
    with Engine(config, stages) as writer:
        indices = [index for index, layer in enumerate(writer._layers) if layer[0].endswith(kind)]
        writer.run_prompt(other_prompt)
        run_overflowing_prompt(writer, indices[-1])
    assert count_hit_tokens(config, PROMPT, stages) == 0
    assert count_hit_tokens(config, other_prompt, stages) == 2 * setup.BLOCK_TOKENS


@pytest.mark.parametrize("route", setup.ROUTES)
def test_written_pages_are_not_checked_without_a_quantizer(create_config, route):
    config = create_config(route)
    with Engine(config) as writer:
        run_overflowing_prompt(writer)
    assert count_hit_tokens(config, PROMPT) == 2 * setup.BLOCK_TOKENS


@pytest.mark.parametrize(("dtype", "nan"), [(torch.bfloat16, torch.nan), (torch.uint8, 0x7F)])
def test_page_check_reads_each_kernel_page_of_a_page(dtype, nan):
    tensor = torch.ones(8, 2, 16, 4, dtype=dtype)
    tensor[5, 1, 15, 3] = nan
    pages = [next(read_pages([tensor], torch.float8_e4m3fn, 32, [page_id])) for page_id in range(4)]
    assert [each.isfinite().all() for each in pages] == [True, True, False, True]


def test_row_check_uses_the_dtype_of_each_range_and_skips_padding():
    rows = np.full((2, 4), -1, np.int32)
    checker = RowChecker(rows.data, 16, [RowRange(0, "float32", 4, 4), RowRange(1, "bfloat16", 4, 4)])
    # The low half of this float32 is NaN as a bfloat16.
    rows[1, 1] = 0x3F80_7FFF
    assert checker.is_finite(0, 1)
    assert not checker.is_finite(1, 1)
    assert not checker.is_finite(0, 0)


@pytest.mark.parametrize(("cache_dtype", "expected"), [("fp8", "float8_e4m3fn"), ("fp8_e5m2", "float8_e5m2")])
def test_uint8_state_has_the_configured_fp8_dtype(cache_dtype, expected):
    config = SimpleNamespace(cache_config=SimpleNamespace(cache_dtype=cache_dtype))
    assert get_attention_dtype(config, [SimpleNamespace(dtype=torch.uint8)]) == expected
    assert get_attention_dtype(config, [SimpleNamespace(dtype=torch.float16)]) == "float16"
