"""State that an engine holds from before a purge."""

import itertools
import time
from contextlib import ExitStack
from types import SimpleNamespace

from test_vllm_guards import purge_tenant
from test_vllm_scheduler import create_config, model_directory  # noqa: F401
from vllm_setup import BLOCK_TOKENS, DIRECT, HAS_OFFLOADING, OFFLOADING
from vllm_simulation import Engine, create_prompt

# ruff: noqa: F811

PREFIX = create_prompt(1, 2 * BLOCK_TOKENS)
PROMPT = PREFIX + create_prompt(2, 2 * BLOCK_TOKENS + 5)
OTHER_PROMPT = create_prompt(3, len(PROMPT))
HIT_TOKENS = 4 * BLOCK_TOKENS


def count_hit_tokens(config, stages, prompt, salt):
    """The reader stores nothing."""
    options = {"kv_transfer_params": {"max_offload_tokens": 0}}
    with Engine(config, stages) as reader:
        return reader.run_prompt(prompt, cache_salt=salt, extra_args=options)


def test_only_state_from_after_a_purge_is_stored(cluster, tenant, create_config, subtests):
    # By salt: the connector, the layers and the origin of the prefix. One purge serves all cases.
    cases = {f"direct_{origin}": (DIRECT, [["full"]], origin) for origin in ("computed", "loaded")}
    if HAS_OFFLOADING:
        cases |= {f"tier_{each}": (OFFLOADING, [["full"]], each) for each in ("computed", "loaded", "buffer")}
        cases["tier_mamba"] = OFFLOADING, [["full", "mamba"]], "computed"
    with ExitStack() as stack:
        engines = {}
        for salt, (route, stages, origin) in cases.items():
            settings = {"constant_weights": True} | ({"block_tokens": None} if "mamba" in salt else {})
            config = create_config(route, settings)
            if origin == "loaded":
                with Engine(config, stages) as writer:
                    writer.run_prompt([*PREFIX, 3], cache_salt=salt)
            engine = stack.enter_context(Engine(config, stages))
            assert engine.run_prompt([*PREFIX, 3], cache_salt=salt) == (origin == "loaded") * len(PREFIX)
            if origin == "buffer":
                assert engine.scheduler.reset_prefix_cache()
            engines[salt] = engine, config, stages
        purge_tenant(cluster, tenant)
        for salt, (engine, config, stages) in engines.items():
            with subtests.test(salt):
                engine.run_prompt(OTHER_PROMPT, cache_salt=salt)
                assert count_hit_tokens(config, stages, OTHER_PROMPT, salt) == HIT_TOKENS
                assert engine.run_prompt(PROMPT, cache_salt=salt) == len(PREFIX)
                assert count_hit_tokens(config, stages, PROMPT, salt) == 0
                # The refusal has evicted the prefix, and no other state.
                assert engine.run_prompt(PROMPT, cache_salt=salt) == 0
                assert count_hit_tokens(config, stages, PROMPT, salt) == HIT_TOKENS


def test_continuation_of_a_purged_prefix_is_not_stored(cluster, tenant, create_config):
    config = create_config(OFFLOADING if HAS_OFFLOADING else DIRECT)
    with Engine(config) as engine:
        engine.run_prompt([*PREFIX, 3])
        purge_tenant(cluster, tenant)
        with Engine(config) as writer:
            writer.run_prompt([*PREFIX, 3])
        engine.run_prompt(PROMPT)
    assert count_hit_tokens(config, [["full"]], PROMPT, None) == len(PREFIX)


def test_state_is_evicted_only_once_the_cluster_accepts_new_state(
    cluster, tenant, create_config, monkeypatch, subtests
):
    """A clock that stays before a purge makes the cluster refuse new state, as a waiting purge does."""
    with ExitStack() as stack:
        routes = {"direct": DIRECT} | ({"tier": OFFLOADING} if HAS_OFFLOADING else {})
        engines = {name: stack.enter_context(Engine(create_config(each))) for name, each in routes.items()}
        clock = SimpleNamespace(monotonic=itertools.count(time.monotonic(), 1e-6).__next__)
        purge_tenant(cluster, tenant)
        for name, engine in engines.items():
            with subtests.test(name):
                with monkeypatch.context() as patch:
                    for module_name in ("vllm.page_times", "outdated_state"):
                        patch.setattr(f"kvfence.adapters.{module_name}.time", clock)
                    assert [engine.run_prompt(PROMPT) for _ in range(3)] == [0, HIT_TOKENS, HIT_TOKENS]
                # The purge has ended. No other prompt shows that, and the old state is still not stored.
                assert engine.run_prompt(PROMPT) == HIT_TOKENS
                assert count_hit_tokens(engine.config, [["full"]], PROMPT, None) == 0
                assert engine.run_prompt(PROMPT) == 0
                assert count_hit_tokens(engine.config, [["full"]], PROMPT, None) == HIT_TOKENS
