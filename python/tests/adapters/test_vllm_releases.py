"""The connectors on a release that has not been tested."""

import logging
import subprocess
import sys

import pytest
import vllm_setup as setup
from engine_releases import replace_version
from vllm_setup import BLOCK_TOKENS, ROUTES
from vllm_simulation import Engine, create_prompt

from kvfence.adapters.status import DISABLED_METRIC
from kvfence.adapters.vllm import selection

PROMPT = create_prompt(1, 2 * BLOCK_TOKENS + 1)
LMCACHE = {
    "kv_connector": "KvfenceLMCacheConnector",
    "kv_connector_module_path": "kvfence.adapters.lmcache.connector",
}


@pytest.fixture
def create_config(cluster, tenant, tmp_path):
    directory = setup.save_model(tmp_path / "model")
    return lambda route, **values: setup.create_config(
        directory, setup.create_transfer(cluster, tenant, route, **values)
    )


@pytest.mark.parametrize("route", [*ROUTES, pytest.param(LMCACHE, id="lmcache")])
@pytest.mark.parametrize("verified_version", [None, "9.0.0"])
def test_engine_serves_without_the_cache(create_config, monkeypatch, caplog, route, verified_version):
    replace_version(monkeypatch, "vllm", "9.0.1")
    selection._log_error_once.cache_clear()
    monkeypatch.setattr(logging.getLogger("vllm"), "propagate", True)
    config = create_config(route, verified_engine_version=verified_version)
    for _ in range(2):
        with Engine(config) as engine:
            assert engine.get_metric(DISABLED_METRIC, "untested_release") == 1
            assert engine.run_prompt(PROMPT, extra_args={"kv_transfer_params": "text"}) == 0
            run = engine.add_request([5, 6], extra_args={"kv_transfer_params": {"mrope_position_delta": 1}})
            assert run.request.sampling_params.extra_args == {"kv_transfer_params": {}}
    (record,) = {each for each in caplog.records if each.name == "vllm.kvfence"}
    assert record.levelname == "ERROR"
    assert "set verified_engine_version to '9.0.1'" in record.message


@pytest.mark.parametrize("route", ROUTES)
def test_setting_makes_an_untested_release_fatal(create_config, monkeypatch, route):
    create_config(route, fail_on_untested_release=True)
    replace_version(monkeypatch, "vllm", "9.0.1")
    with pytest.raises(ValueError, match=r"the version of vllm is '9\.0\.1'"):
        Engine(create_config(route, fail_on_untested_release=True))


@pytest.mark.parametrize("route", ROUTES)
def test_verified_release_hits_only_its_own_blocks(create_config, monkeypatch, route):
    with Engine(create_config(route)) as engine:
        engine.run_prompt(PROMPT)
    replace_version(monkeypatch, "vllm", "9.0.1")
    config = create_config(route, verified_engine_version="9.0.1", fail_on_untested_release=True)
    for expected_tokens in (0, 2 * BLOCK_TOKENS):
        with Engine(config) as engine:
            assert engine.run_prompt(PROMPT) == expected_tokens
            assert engine.get_metric(DISABLED_METRIC, "untested_release") is None


def test_untested_release_imports_no_module_that_needs_its_internals():
    code = """
import importlib.metadata, sys
get_version = importlib.metadata.version
importlib.metadata.version = lambda name: "9.0.1" if name == "vllm" else get_version(name)
from kvfence.adapters.lmcache.connector import KvfenceLMCacheConnector
from kvfence.adapters.vllm.connector import KvfenceConnector
from kvfence.adapters.vllm.offloading import KvfenceOffloadingConnector
assert not {"kvfence.adapters.vllm.identity", "kvfence.adapters.vllm.metrics", "lmcache"} & set(sys.modules)
"""
    subprocess.run([sys.executable, "-c", code], check=True)
