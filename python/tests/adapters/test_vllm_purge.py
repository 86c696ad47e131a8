"""State that an engine holds from before a purge."""

import pytest
from test_vllm_guards import purge_tenant
from test_vllm_scheduler import create_config, model_directory  # noqa: F401
from vllm_setup import ROUTES
from vllm_simulation import Engine, create_prompt


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the pages of a local hit are stored again")
@pytest.mark.parametrize("route", ROUTES)
def test_local_hit_does_not_store_purged_state(cluster, tenant, create_config, route):  # noqa: F811
    config, prompt = create_config(route), create_prompt(1, 133)
    with Engine(config) as writer:
        writer.run_prompt(prompt)
        purge_tenant(cluster, tenant)
        reused_tokens = writer.run_prompt(prompt)
    with Engine(config) as reader:
        assert min(reused_tokens, reader.run_prompt(prompt)) == 0
