"""Configurations, requests and faults that must not fail or delay an engine."""

import os
import signal
import time
from concurrent.futures import Future
from types import SimpleNamespace

import pytest
import vllm_setup as setup
from support import pause_process
from test_vllm_scheduler import PERIODIC, create_config, model_directory  # noqa: F401
from vllm_simulation import Engine, create_prompt

from kvfence.adapters.vllm.rows import RowCall, RowClient
from kvfence.adapters.vllm.window_layers import keep_window_pages
from kvfence.testing import LocalCluster

# ruff: noqa: F811

PROMPT = create_prompt(1, 12 * setup.BLOCK_TOKENS + 5)


def create_multi_config(directory, child, **fields):
    transfer = {"kv_connector": "MultiConnector", "kv_role": "kv_both", **fields}
    return setup.create_config(directory, transfer | {"kv_connector_extra_config": {"connectors": [child]}})


@setup.requires_offloading
@pytest.mark.parametrize("route", setup.ROUTES)
def test_multi_connector_decodes_statistics(cluster, tenant, model_directory, route):
    child = setup.create_transfer(cluster, tenant, route)
    with Engine(create_multi_config(model_directory, child, kv_load_failure_policy="recompute")) as engine:
        engine.run_prompt(PROMPT)
        stats = engine.scheduler.connector.build_kv_connector_stats({route["kv_connector"]: {}})
        assert stats.data[route["kv_connector"]].is_empty()


@setup.requires_offloading
def test_multi_connector_needs_the_failure_policy_at_the_top_level(cluster, tenant, model_directory):
    config = create_multi_config(model_directory, setup.create_transfer(cluster, tenant, setup.DIRECT))
    with pytest.raises(ValueError, match="kv_load_failure_policy is 'fail'"), Engine(config):
        pass


@setup.requires_offloading
@pytest.mark.parametrize("limit", [0, 64])
def test_offload_limit_covers_a_mamba_state_within_a_page(create_config, limit):
    config = create_config(setup.OFFLOADING, {"block_tokens": None}, prefix_match_unit=4)
    with Engine(config, [["full", "mamba"]]) as writer:
        writer.run_prompt(PROMPT, 8, extra_args={"kv_transfer_params": {"max_offload_tokens": limit}})
    with Engine(config, [["full", "mamba"]]) as reader:
        assert reader.run_prompt(PROMPT) <= limit


@setup.requires_offloading
def test_request_waits_for_only_one_window_that_times_out(model_directory, monkeypatch):
    start_transfer, loaded_names = RowClient.start_transfer, []

    def record_transfer(rows, chain, first_index, names, *arguments, is_load):
        loaded_names.extend(names if is_load else ())
        return start_transfer(rows, chain, first_index, names, *arguments, is_load=is_load)

    monkeypatch.setattr(RowClient, "start_transfer", record_transfer)
    with LocalCluster(node_count=1) as cluster:

        def create_engine(**settings):
            transfer = setup.create_transfer(cluster, "acme", setup.OFFLOADING, **settings)
            return Engine(setup.create_config(model_directory, transfer, **PERIODIC), [["window"]])

        with create_engine() as writer:
            writer.run_prompt(PROMPT)
        with create_engine(timeout=0.001) as reader:
            run = reader.add_request(PROMPT)
            pause_process(cluster.nodes[0].pid)
            try:
                reader.run_until_idle()
            finally:
                os.kill(cluster.nodes[0].pid, signal.SIGCONT)
    # A window spans two chunks.
    assert (len(loaded_names), run.request.is_finished()) == (2, True)


@setup.requires_offloading
def test_request_does_not_wait_for_another_load_after_its_timeout(create_config, monkeypatch):
    config, loads = create_config(setup.OFFLOADING, **PERIODIC), []
    with Engine(config, [["window"]]) as writer:
        writer.run_prompt(PROMPT)

    def start_held_load(rows, chain, first_index, names, *arguments, is_load):
        statuses = ["timeout"] * len(names)
        handle = Future()
        loads.append(lambda: handle.done() or handle.set_result(SimpleNamespace(statuses=statuses)))
        return RowCall(names, handle, 1)

    with Engine(config, [["window"]]) as reader:
        monkeypatch.setattr(RowClient, "start_transfer", start_held_load)
        first = reader.add_request(PROMPT)
        for _ in range(3):
            reader.run_step()
        reader.add_request(PROMPT[: 6 * setup.BLOCK_TOKENS + 5])
        for _ in range(3):
            reader.run_step()
        assert (len(loads), first.hit_tokens) == (2, None)
        monkeypatch.setattr(
            "kvfence.adapters.vllm.tier.time", SimpleNamespace(monotonic=lambda: time.monotonic() + 21)
        )
        loads[0]()
        for _ in range(3):
            reader.run_step()
        hit_tokens = first.hit_tokens
        for end_load in loads:
            end_load()
    assert hit_tokens == 0


@setup.requires_offloading
@pytest.mark.parametrize("stages", [[["window"]], [["full", "window"]]], ids=["window", "mixed"])
def test_prompt_of_whole_chunks_reads_its_whole_window(create_config, monkeypatch, stages):
    """The 16 tokens before a chunk's end fill one page, and the window of its last token needs one more."""
    for module_name in ("vllm_setup", "vllm_simulation"):
        monkeypatch.setattr(f"{module_name}.WINDOW_TOKENS", setup.PAGE_TOKENS + 1)
    config = create_config(setup.OFFLOADING, **PERIODIC)
    with Engine(config, stages) as writer:
        writer.run_prompt(PROMPT[:129], extra_args={"kv_transfer_params": {"max_offload_tokens": 0}})
        assert writer.run_prompt(PROMPT) == 128
    for token_count in (128, 256):
        with Engine(config, stages) as reader:
            hit_tokens = reader.run_prompt(PROMPT[:token_count])
    assert hit_tokens == 255


@pytest.mark.parametrize("route", setup.ROUTES)
def test_text_model_reads_no_nan_from_a_reused_page(create_config, route):
    with Engine(create_config(route)) as engine:
        ((_, _, words),) = engine._layers
        words[:] = -1  # NaN in bfloat16.
        engine.run_prompt(PROMPT[:5])
        (page,) = words[words[:, 0, 0] != -1]
        assert not page[5:].any()


@setup.requires_offloading
def test_direct_connector_accepts_a_model_with_only_window_layers(create_config):
    for expected_tokens in (0, 12 * setup.BLOCK_TOKENS):
        with Engine(create_config(setup.DIRECT), [["window"]]) as engine:
            assert engine.run_prompt(PROMPT) == expected_tokens


@pytest.mark.skipif(setup.HAS_OFFLOADING, reason="with vLLM 0.36, every simulation groups its layers")
def test_older_release_groups_layers_with_the_direct_connector(create_config):
    from vllm.v1.core import kv_cache_planning

    config = create_config(setup.DIRECT)
    keep_window_pages()
    (group,) = setup.create_caches(config, [["full"]], 8, 32)[0].kv_cache_groups
    (actual,) = kv_cache_planning.get_kv_cache_groups(config, {"layers.0.full": group.kv_cache_spec})
    assert actual.kv_cache_spec == group.kv_cache_spec
