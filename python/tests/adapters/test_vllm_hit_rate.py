"""The nodes' prefix hit rate counts only the blocks that an engine asked the cache to supply."""

import pytest
import vllm_setup as setup
from test_lookup_modes import wait_for_totals
from test_vllm_scheduler import create_config, model_directory  # noqa: F401
from vllm_setup import BLOCK_TOKENS
from vllm_simulation import Engine, create_prompt

# ruff: noqa: F811

PROMPT = create_prompt(1, 8 * BLOCK_TOKENS + 1)


@pytest.mark.parametrize("route", setup.ROUTES)
def test_hits_in_the_engines_own_cache_do_not_count(cluster, tenant, create_config, route):
    config = create_config(route)
    with Engine(config) as writer, Engine(config) as reader:
        for _ in range(5):
            writer.run_prompt(PROMPT[: 6 * BLOCK_TOKENS + 1])
        wait_for_totals(cluster, tenant, requested=6, hit=0)
        # The reader loads 6 blocks and computes 2, and then holds all.
        for _ in range(5):
            reader.run_prompt(PROMPT)
        wait_for_totals(cluster, tenant, requested=6 + 8, hit=6)
        # The writer holds 6 blocks and loads 2.
        writer.run_prompt(PROMPT)
        wait_for_totals(cluster, tenant, requested=6 + 8 + 2, hit=6 + 2)


@setup.requires_offloading
def test_window_layers_count_only_the_chunks_of_their_window(cluster, tenant, create_config):
    config, stages = create_config(setup.OFFLOADING), [["full", "window"]]
    with Engine(config, stages) as writer, Engine(config, stages) as reader:
        writer.run_prompt(PROMPT)
        wait_for_totals(cluster, tenant, requested=8 + 2, hit=0)
        assert reader.run_prompt(PROMPT) == 8 * BLOCK_TOKENS
        wait_for_totals(cluster, tenant, requested=2 * (8 + 2), hit=8 + 2)
