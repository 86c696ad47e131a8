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

# ruff: noqa: F811

PROMPT = create_prompt(1, 2 * setup.BLOCK_TOKENS + 5)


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
