"""The nodes' prefix hit rate counts only the blocks that an engine asked the cache to supply."""

import json
import os
import subprocess
from types import SimpleNamespace
from unittest import mock

import pytest
import vllm_setup as setup
from support import wait_until
from test_lookup_modes import sum_series, wait_for_totals
from test_vllm_scheduler import create_config, model_directory  # noqa: F401
from vllm_setup import BLOCK_TOKENS
from vllm_simulation import Engine, create_prompt

from kvfence.adapters.vllm.prefill_meter import PrefillMeter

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
        wait_until(
            lambda: sum_series(cluster, tenant=tenant)["kvfence_served_tokens_total"] == 8 * BLOCK_TOKENS
        )
        wait_until(lambda: sum_series(cluster, tenant=tenant)["kvfence_prefill_tokens_total"] > 0)


@pytest.mark.parametrize("route", setup.ROUTES)
def test_diagnosis_names_the_variable_that_splits_two_engines(
    cluster, tenant, create_config, route, monkeypatch
):
    for value in ("first-secret", "second-secret"):
        monkeypatch.setenv("VLLM_UNDECLARED_KERNEL", value)
        with Engine(create_config(route)) as engine:
            engine.run_prompt(PROMPT)
            wait_for_totals(cluster, tenant, requested=8 if value == "first-secret" else 16, hit=0)
    command = [
        os.environ["KVFENCE_EXECUTABLE"],
        "diagnose",
        "--json",
        "--tenant",
        tenant,
        "--seeds",
        cluster.seeds[0],
    ]
    wait_until(lambda: b"split_identity" in subprocess.check_output(command))
    output = subprocess.check_output(command, text=True)
    assert json.loads(output)["findings"][0]["fields"] == ["environment.VLLM_UNDECLARED_KERNEL"]
    assert "-secret" not in output


def test_prefill_rate_omits_decoding_and_the_wait_for_an_earlier_step():
    requests = {
        "prompt": SimpleNamespace(num_prompt_tokens=1000, num_computed_tokens=0),
        "decoding": SimpleNamespace(num_prompt_tokens=10, num_computed_tokens=20),
    }
    scheduler, client = (
        SimpleNamespace(requests=requests, update_from_output=lambda *_: "output"),
        mock.Mock(),
    )
    meter = PrefillMeter(scheduler, client, "identity", 4, iter([1.0, 2.0, 3.0, 3.5, 9.0]).__next__)
    token_counts = [{"prompt": 500, "decoding": 1}, {"prompt": 200}, {"prompt": 200, "decoding": 100}]
    steps = [SimpleNamespace(num_scheduled_tokens=each) for each in token_counts]
    for step in steps:
        meter.start_step(step)
    assert [scheduler.update_from_output(step, None) for step in steps] == ["output"] * 3
    assert client.report_prefill.call_args_list == [
        mock.call("identity", 500, 8.0),
        mock.call("identity", 200, 2.0),
    ]


@setup.requires_offloading
def test_window_layers_count_only_the_chunks_of_their_window(cluster, tenant, create_config):
    config, stages = create_config(setup.OFFLOADING), [["full", "window"]]
    with Engine(config, stages) as writer, Engine(config, stages) as reader:
        writer.run_prompt(PROMPT)
        wait_for_totals(cluster, tenant, requested=8 + 2, hit=0)
        assert reader.run_prompt(PROMPT) == 8 * BLOCK_TOKENS
        wait_for_totals(cluster, tenant, requested=2 * (8 + 2), hit=8 + 2)
